//! A node's secrets: 32 random bytes each, kept as hexadecimal in private files.

use std::path::Path;
use std::{fmt, fs, io};

use ed25519_dalek::{SigningKey, VerifyingKey};
use tamsin_protocol::systems::SHARED;
use tamsin_protocol::{Digest, Pseudonym, Tag};

use crate::{Error, files};

/// The key that turns patient ids into pseudonyms. Every site holds it, and no hub.
#[derive(Clone)]
pub struct PseudonymKey(pub(crate) [u8; 32]);

impl PseudonymKey {
    /// What hubs are given in place of the name of an identifier system, or of a link's author.
    pub fn tag(&self, name: &str) -> Tag {
        let mut tag = Tag::default();
        // No text has the byte 0xFE, so no name is hashed as the same bytes as an identifier.
        blake3::Hasher::new_keyed(&self.0)
            .update(&[0xFE])
            .update(name.as_bytes())
            .finalize_xof()
            .fill(&mut tag.0);
        tag
    }

    /// What hubs are given in place of one trait of a chart that carries `number`, such as its sex.
    pub fn trait_tag(&self, number: Pseudonym, place: u8, value: &str) -> Tag {
        let mut tag = Tag::default();
        // No text has the byte 0xFD either.
        blake3::Hasher::new_keyed(&self.0)
            .update(&[0xFD, place])
            .update(&number.0)
            .update(value.as_bytes())
            .finalize_xof()
            .fill(&mut tag.0);
        tag
    }

    /// The pseudonym by which the whole federation knows this value of this identifier system.
    pub fn pseudonym(&self, system: &str, value: &str) -> Pseudonym {
        let mut pseudonym = Pseudonym::default();
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        if system != SHARED {
            // No text has the byte 0xFF and no system's name has a `|`, so no two identifiers are
            // hashed as the same bytes.
            hasher
                .update(&[0xFF])
                .update(system.as_bytes())
                .update(b"|");
        }
        hasher
            .update(value.as_bytes())
            .finalize_xof()
            .fill(&mut pseudonym.0);
        Pseudonym::of_patient(pseudonym.0)
    }

    /// Tells this key from any other, and gives nothing of it away.
    pub(crate) fn check_value(&self) -> Digest {
        Digest::of("tamsin token key check value 1", &[&self.0])
    }
}

impl fmt::Debug for PseudonymKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("PseudonymKey(..)")
    }
}

pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system provides randomness");
    bytes
}

pub fn encode(secret: &[u8; 32]) -> String {
    hex::encode(secret) + "\n"
}

pub fn read(path: &Path) -> Result<[u8; 32], Error> {
    // The decoder's own message would quote part of the key.
    hex::FromHex::from_hex(files::read_private(path)?.trim()).map_err(|_| {
        Error::invalid(
            path,
            "expected 64 hexadecimal digits; restore it from a backup",
        )
    })
}

/// The public key of the node whose `identity.key` has this text.
pub fn identity_of(text: &str) -> Option<VerifyingKey> {
    let secret = hex::FromHex::from_hex(text.trim()).ok()?;
    Some(SigningKey::from_bytes(&secret).verifying_key())
}

/// The key in each file of a folder, which need not exist.
pub fn read_all(folder: &Path) -> Result<Vec<[u8; 32]>, Error> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.map_err(Error::file(folder))?,
    };
    entries
        .map(|entry| read(&entry.map_err(Error::file(folder))?.path()))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Pseudonyms are in every ledger for good, so the function may never change.
    #[test]
    fn pseudonym_is_blake3_keyed() {
        let key = PseudonymKey(*b"whats the Elvish word for friend");
        // From BLAKE3's published test vectors, for the one-byte input.
        assert_eq!(
            key.pseudonym(SHARED, "\0").to_string(),
            "6d7878dfff2f485635d39013278ae14f"
        );
        let hash = blake3::keyed_hash(&key.0, b"\xFFsite-2|B-77120");
        assert_eq!(key.pseudonym("site-2", "B-77120").0, hash.as_bytes()[..16]);
    }
}
