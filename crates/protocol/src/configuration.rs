//! Who belongs to the federation and what it trains, in a form that outlives the ledger.
//!
//! Hubs sign it whenever it changes, and every site keeps the latest. A ledger that has lost
//! entries takes back what any site can show, and it does not matter who shows it, or who shows it
//! first. The hub's signature is for other hubs. A site believes only the [`Record`]s.

use ed25519_dalek::{Signature, VerifyingKey};
use serde::{Deserialize, Serialize};
use tamsin_transparency::Head;

use crate::encoding::encode;
use crate::governance::Record;
use crate::systems::Declarations;
use crate::{Signer, TrainingPlans};

/// All that operators have changed since the founding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// The ledger just after the last change.
    pub head: Head,
    /// What the hospitals have decided, and who has joined.
    pub records: Vec<Record>,
    /// The training plans that those records name.
    pub plans: TrainingPlans,
    /// The identifier systems.
    pub systems: Declarations,
}

/// A configuration under a hub's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedConfiguration {
    /// What is signed.
    pub configuration: Configuration,
    signature: Signature,
}

impl SignedConfiguration {
    /// Signs `configuration`.
    pub fn sign(configuration: Configuration, origin: &str, signer: &Signer) -> Self {
        Self {
            signature: signer.sign(&statement(&configuration, origin)),
            configuration,
        }
    }

    /// Whether `key` signed it.
    pub fn is_by(&self, key: &VerifyingKey, origin: &str) -> bool {
        key.verify_strict(&statement(&self.configuration, origin), &self.signature)
            .is_ok()
    }
}

fn statement(configuration: &Configuration, origin: &str) -> Vec<u8> {
    encode(&("tamsin configuration 1", origin, configuration))
}
