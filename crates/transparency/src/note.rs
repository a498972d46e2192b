//! The text formats of C2SP, in which other people's tools read our heads and proofs.

use std::fmt;

use base64::prelude::{BASE64_STANDARD, Engine};
use ed25519_dalek::{Signature, VerifyingKey};
use signed_note::{Note, key_id, new_ed25519_verifier_key};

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
    fn signature_line(self, signature: Signature) -> signed_note::Signature {
        let id = key_id(&self.name, &[&[ED25519][..], self.key.as_bytes()].concat());
        signed_note::Signature::new(self.name, id, signature.to_vec())
            .expect("a key's name has no spaces or plus signs")
    }
}

impl fmt::Display for NoteKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&new_ed25519_verifier_key(&self.name, &self.key))
    }
}

/// Joins `text`, which ends in a newline, with signatures over it: <https://c2sp.org/signed-note>.
pub fn signed_note(
    text: &str,
    signatures: impl IntoIterator<Item = (NoteKey, Signature)>,
) -> String {
    let lines: Vec<_> = signatures
        .into_iter()
        .map(|(key, signature)| key.signature_line(signature))
        .collect();
    let note =
        Note::new(text.as_bytes(), &lines).expect("the text is printable, and ends in a newline");
    String::from_utf8(note.to_bytes()).expect("a note is text")
}

/// Shows that `leaf` is in the log whose head is the signed `note`: <https://c2sp.org/tlog-proof>.
pub fn tlog_proof(leaf: &[u8], index: u64, inclusion: &[Hash], note: &str) -> String {
    let hashes: String = inclusion.iter().map(|hash| format!("{hash}\n")).collect();
    format!(
        "c2sp.org/tlog-proof@v1\nextra {}\nindex {index}\n{hashes}\n{note}",
        BASE64_STANDARD.encode(leaf)
    )
}
