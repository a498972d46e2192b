//! The cipher of sealed members, deposits and copies, and of a standby's ids.

use chacha20poly1305::aead::Aead;
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};

use crate::model::Key;

/// The key must be derived from the one message that it encrypts, since the nonce is constant.
pub fn encrypt(key: &Key, plain: &[u8]) -> Vec<u8> {
    ChaCha20Poly1305::new(key.into())
        .encrypt(&Default::default(), plain)
        .expect("no member is near the cipher's limit of 256 GiB")
}

/// Nothing if the key or the bytes are not those of an [`encrypt`].
pub fn decrypt(key: &Key, sealed: &[u8]) -> Option<Vec<u8>> {
    let cipher = ChaCha20Poly1305::new(key.into());
    cipher.decrypt(&Default::default(), sealed).ok()
}
