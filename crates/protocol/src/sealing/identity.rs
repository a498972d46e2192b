//! The public-key operations of sealing.

use ed25519_dalek::{Signature, SigningKey, VerifyingKey};
use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as X25519;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use rand::SeedableRng;
use rand::rngs::ChaCha20Rng;
use serde::{Deserialize, Serialize};

use super::Key;
use crate::{Signer, SiteId};

const INFO: &[u8] = b"tamsin sender key 1";

/// A sender key that only one hospital can read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrappedKey(pub Vec<u8>);

impl WrappedKey {
    /// HPKE's encapsulated key, the sender key, and a tag.
    pub(super) const BYTES: usize = 32 + 32 + 16;
}

/// Who is sealing or opening.
#[derive(Clone, Copy)]
pub struct Credentials<'a> {
    /// The site.
    pub site: SiteId,
    /// Its federation's name.
    pub origin: &'a str,
    /// Its identity key.
    pub signer: &'a Signer,
    /// The same key, for all but signing.
    pub identity: &'a dyn Identity,
    /// Its own secret.
    pub secret: &'a Key,
}

/// What a site does with identity keys, besides signing. It is a trait because the real thing
/// would be most of a simulation's cost.
pub trait Identity: Send {
    /// Whether the owner of `key` signed `statement`.
    fn verify(&self, key: &VerifyingKey, statement: &[u8], signature: &Signature) -> bool;

    /// Encrypts `key` for `recipient`. `seed` is secret, and is used for nothing else.
    fn wrap(&self, recipient: &VerifyingKey, key: &Key, seed: Key) -> WrappedKey;

    /// Decrypts a key that was wrapped for this site.
    fn unwrap_key(&self, wrapped: &WrappedKey) -> Option<Key>;
}

/// RFC 9180 in base mode, on the X25519 form of the Ed25519 identities, as `age` does with SSH
/// keys. So there is no second key to distribute, or to vouch for.
impl Identity for SigningKey {
    fn verify(&self, key: &VerifyingKey, statement: &[u8], signature: &Signature) -> bool {
        key.verify_strict(statement, signature).is_ok()
    }

    fn wrap(&self, recipient: &VerifyingKey, key: &Key, seed: Key) -> WrappedKey {
        let sealed = Deserializable::from_bytes(recipient.to_montgomery().as_bytes()).and_then(
            |recipient| {
                hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519>(
                    &OpModeS::Base,
                    &recipient,
                    INFO,
                    key,
                    &[],
                    &mut ChaCha20Rng::from_seed(seed),
                )
            },
        );
        // It fails only for a key of small order, whose owner can read nothing and harms nobody.
        let bytes = sealed.map(|(encapsulated, key)| [&encapsulated.to_bytes()[..], &key].concat());
        WrappedKey(bytes.unwrap_or_default())
    }

    fn unwrap_key(&self, wrapped: &WrappedKey) -> Option<Key> {
        let (encapsulated, key) = wrapped.0.split_at_checked(32)?;
        let key = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519>(
            &OpModeR::Base,
            &<X25519 as Kem>::PrivateKey::from_bytes(&self.to_scalar_bytes()).ok()?,
            &<X25519 as Kem>::EncappedKey::from_bytes(encapsulated).ok()?,
            INFO,
            key,
            &[],
        );
        key.ok()?.try_into().ok()
    }
}
