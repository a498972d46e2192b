//! The text formats of C2SP, in which other people's tools read our heads and proofs.

use std::fmt;

use base64::prelude::{BASE64_STANDARD, Engine};
use ed25519_dalek::{Signature, VerifyingKey};

use crate::Hash;

/// How <https://c2sp.org/signed-note> numbers plain Ed25519.
const ED25519: u8 = 1;

/// A public key under its name. It prints as a signed-note verifier key.
#[derive(Clone, Debug)]
pub struct NoteKey {
    /// Without spaces or plus signs.
    pub name: String,
    /// Checks the signatures.
    pub key: VerifyingKey,
}

impl NoteKey {
    fn id(&self) -> [u8; 4] {
        let Hash([a, b, c, d, ..]) =
            Hash::of(&[self.name.as_bytes(), &[b'\n', ED25519], self.key.as_bytes()]);
        [a, b, c, d]
    }
}

impl fmt::Display for NoteKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let key = BASE64_STANDARD.encode([&[ED25519][..], self.key.as_bytes()].concat());
        write!(f, "{}+{}+{key}", self.name, hex::encode(self.id()))
    }
}

/// Joins `text`, which ends in a newline, with signatures over it: <https://c2sp.org/signed-note>.
pub fn signed_note(text: &str, signatures: impl IntoIterator<Item = (NoteKey, Signature)>) -> String {
    signatures.into_iter().fold(format!("{text}\n"), |note, (signer, signature)| {
        let encoded = BASE64_STANDARD.encode([&signer.id()[..], &signature.to_bytes()].concat());
        note + &format!("\u{2014} {} {encoded}\n", signer.name)
    })
}

/// Shows that `leaf` is in the log whose head is the signed `note`: <https://c2sp.org/tlog-proof>.
pub fn tlog_proof(leaf: &[u8], index: u64, inclusion: &[Hash], note: &str) -> String {
    let hashes: String = inclusion.iter().map(|hash| format!("{hash}\n")).collect();
    format!("c2sp.org/tlog-proof@v1\nextra {}\nindex {index}\n{hashes}\n{note}", BASE64_STANDARD.encode(leaf))
}
