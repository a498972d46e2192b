//! How a hospital joins a running federation.
//!
//! A site vouches for a one-time *ticket* key and hands its private half to the newcomer, who signs
//! its own new identity and its name with it. The hub only keeps order: it lets each ticket be used
//! once, and can invent nobody.

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::encoding::encode;
use crate::{Digest, HospitalName, SiteId};

/// The private half of a ticket. Whoever holds it may join, once.
pub struct Ticket(pub SigningKey);

impl Ticket {
    /// What `inviter` puts in the ledger to let this ticket's holder join until `expires_ms`.
    pub fn invitation(
        &self,
        origin: &str,
        inviter: &SigningKey,
        pseudonym_key: [u8; 32],
        expires_ms: u64,
    ) -> Invitation {
        let ticket = self.0.verifying_key().to_bytes();
        let signature = inviter.sign(&statement(INVITING, origin, &ticket));
        Invitation {
            ticket,
            signature,
            expires_ms,
            masked_pseudonym_key: self.mask(pseudonym_key),
        }
    }

    /// Asks that `key` be admitted, under `name`.
    pub fn application(
        &self,
        origin: &str,
        key: &VerifyingKey,
        name: Option<HospitalName>,
    ) -> Application {
        let signature = self
            .0
            .sign(&statement(APPLYING, origin, &(key.as_bytes(), &name)));
        Application {
            name,
            ticket: self.0.verifying_key().to_bytes(),
            signature,
        }
    }

    /// Hides the pseudonym key, or uncovers it again. Hubs hold only the masked key and an
    /// invitation file only the mask, so neither a hub nor whoever finds a used invitation learns
    /// it.
    pub fn mask(&self, pseudonym_key: [u8; 32]) -> [u8; 32] {
        let mask = Digest::of("tamsin token key mask 1", &[self.0.as_bytes()]).0;
        std::array::from_fn(|index| pseudonym_key[index] ^ mask[index])
    }
}

/// A site's word that the holder of a ticket may join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation {
    /// The ticket's public half.
    pub ticket: [u8; 32],
    signature: Signature,
    /// By the hub's wall clock, since 1970.
    pub expires_ms: u64,
    /// For the newcomer; see [`Ticket::mask`].
    pub masked_pseudonym_key: [u8; 32],
}

impl Invitation {
    /// Whether the site with this key issued it.
    pub fn is_by(&self, inviter: &VerifyingKey, origin: &str) -> bool {
        inviter
            .verify_strict(&statement(INVITING, origin, &self.ticket), &self.signature)
            .is_ok()
    }
}

/// A newcomer's only message, about the key with which it made the link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Application {
    name: Option<HospitalName>,
    pub(crate) ticket: [u8; 32],
    signature: Signature,
}

impl Application {
    /// The chain of signatures that it completes. Nothing is checked yet.
    pub(crate) fn admission(
        &self,
        inviter: SiteId,
        invitation: &Invitation,
        key: VerifyingKey,
    ) -> Admission {
        Admission {
            inviter,
            name: self.name.clone(),
            ticket: self.ticket,
            invited: invitation.signature,
            key: key.to_bytes(),
            applied: self.signature,
        }
    }
}

/// The chain of signatures from a site to a newcomer. With it, `trust.json` vouches for the
/// newcomer too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// Who invited it.
    pub inviter: SiteId,
    /// What it calls itself.
    pub name: Option<HospitalName>,
    #[serde(with = "hex")]
    pub(crate) ticket: [u8; 32],
    #[serde(with = "tamsin_transparency::signature")]
    invited: Signature,
    #[serde(with = "hex")]
    pub(crate) key: [u8; 32],
    #[serde(with = "tamsin_transparency::signature")]
    applied: Signature,
}

impl Admission {
    /// The newcomer's key, provided that the chain starts at the key `inviter`.
    pub fn vouched_key(&self, inviter: &VerifyingKey, origin: &str) -> Option<VerifyingKey> {
        inviter
            .verify_strict(&statement(INVITING, origin, &self.ticket), &self.invited)
            .ok()?;
        let ticket = VerifyingKey::from_bytes(&self.ticket).ok()?;
        ticket
            .verify_strict(
                &statement(APPLYING, origin, &(&self.key, &self.name)),
                &self.applied,
            )
            .ok()?;
        VerifyingKey::from_bytes(&self.key).ok()
    }
}

/// What a newcomer learns once it is in the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admitted {
    /// Its number.
    pub site: SiteId,
    /// From its invitation.
    pub masked_pseudonym_key: [u8; 32],
}

/// Why an applicant is not admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Denial {
    #[error("the federation has issued no such invitation")]
    Unknown,
    #[error("the invitation has been used")]
    Used,
    #[error("the invitation has expired")]
    Expired,
    #[error("the hospital that issued the invitation has been removed")]
    InviterRemoved,
    #[error("the federation has no number left for another site")]
    Full,
    #[error("a hospital has yet to run `tamsin recover`; have it do so, or remove it")]
    Recovering,
}

const INVITING: &str = "tamsin invitation 1";
const APPLYING: &str = "tamsin application 1";

fn statement(purpose: &str, origin: &str, subject: &impl Serialize) -> Vec<u8> {
    encode(&(purpose, origin, subject))
}

#[cfg(test)]
mod tests;
