//! How a hospital joins a running federation.
//!
//! Hospitals approve a one-time *ticket* key. The one that proposed it hands the private half to
//! the newcomer, who signs its own new identity and its name with it. The hub only keeps order: it
//! lets each ticket be used once, and can invent nobody.

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::encoding::encode;
use crate::{Digest, HospitalName, SiteId};

/// The private half of a ticket. Once it is approved, whoever holds it may join, once.
pub struct Ticket(pub SigningKey);

impl Ticket {
    /// Asks that `key` be admitted, under `name`.
    pub fn application(
        &self,
        origin: &str,
        key: &VerifyingKey,
        name: Option<HospitalName>,
    ) -> Application {
        Application {
            signature: self.0.sign(&statement(origin, key.as_bytes(), &name)),
            name,
            ticket: self.0.verifying_key().to_bytes(),
            has_never_run: false,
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

/// Leave for the holder of a ticket to join.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Invitation {
    /// The ticket's public half.
    #[serde(with = "hex")]
    pub ticket: [u8; 32],
    /// Whom the proposer says that it is for.
    pub name: Option<HospitalName>,
    /// Whether the newcomer takes the place of a removed hospital.
    pub succession: Succession,
    /// The most hospitals, the newcomer included, whose members fit the training plans that were in
    /// force when it was proposed. Hubs cannot read a model spec, so the proposer works this out.
    pub hospitals_max: Option<u32>,
}

/// Whose ids a newcomer's patients have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Succession {
    /// As [`Self::New`], but good only while every removed hospital has a successor.
    Unstated,
    /// The newcomer numbers its patients apart from every other hospital.
    New,
    /// The newcomer takes over the identifier system of this removed hospital.
    Succeeds(SiteId),
}

/// A newcomer's only message, about the key with which it made the link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Application {
    name: Option<HospitalName>,
    /// The public half of the ticket that signed it.
    pub ticket: [u8; 32],
    signature: Signature,
    /// The applicant's word that no site has run with its key, and so that it holds nobody.
    pub has_never_run: bool,
}

impl Application {
    /// The record that it would become. Nothing is checked yet.
    pub fn admission(&self, key: VerifyingKey) -> Admission {
        Admission {
            name: self.name.clone(),
            ticket: self.ticket,
            key: key.to_bytes(),
            signature: self.signature,
        }
    }
}

/// A ticket's signature on the newcomer that used it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// What it calls itself.
    pub name: Option<HospitalName>,
    /// The public half of the ticket that it used.
    #[serde(with = "hex")]
    pub ticket: [u8; 32],
    /// The newcomer's identity.
    #[serde(with = "hex")]
    pub key: [u8; 32],
    #[serde(with = "tamsin_transparency::signature")]
    signature: Signature,
}

impl Admission {
    /// The newcomer's key, provided that the ticket signed it.
    pub fn signed_key(&self, origin: &str) -> Option<VerifyingKey> {
        let ticket = VerifyingKey::from_bytes(&self.ticket).ok()?;
        let statement = statement(origin, &self.key, &self.name);
        ticket.verify_strict(&statement, &self.signature).ok()?;
        VerifyingKey::from_bytes(&self.key).ok()
    }
}

/// Why an applicant is not admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Denial {
    #[error("the federation has issued no such invitation; ask for a new one")]
    Unknown,
    #[error("the invitation still waits for the approval of other hospitals")]
    Unapproved,
    #[error("the invitation has been used; ask for a new one")]
    Used,
    #[error("the invitation has expired; ask for a new one")]
    Expired,
    #[error("the hospital that issued the invitation has been removed; ask for a new one")]
    InviterRemoved,
    #[error("the federation has no number left for another site")]
    Full,
    #[error(
        "nobody is admitted until {0} has told the hubs what it remembers; have it start, and run \
         `tamsin recover` if its status says so, or remove it"
    )]
    RosterInDoubt(SiteId),
    #[error(
        "a hospital has been removed or succeeded since the invitation was made; ask for a new one"
    )]
    SuccessionChanged,
    #[error(
        "the model's members would not fit one more hospital; switch to fewer shards or a smaller \
         model, and ask for a new invitation"
    )]
    NoRoom,
    #[error(
        "an earlier attempt in this folder was admitted as {0}, on an invitation that differs in \
         whom it succeeds; have {0} removed, then join again, with a new invitation if this one \
         is refused"
    )]
    AdmittedWithOtherIds(SiteId),
    #[error("an earlier attempt in this folder was admitted as {0}, which has been removed")]
    Removed(SiteId),
    #[error(
        "nobody is admitted while no hospital's site is running, since one must save the \
         admission; have one start, and join again"
    )]
    NoWitness,
}

fn statement(origin: &str, key: &[u8; 32], name: &Option<HospitalName>) -> Vec<u8> {
    encode(&("tamsin application 1", origin, key, name))
}
