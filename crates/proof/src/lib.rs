//! Erasure certificates and audit reports, and how to check them offline.
//!
//! The leading hub gathers [`Evidence`] from the ledger with a [`Prover`]. The site that was asked
//! checks it and signs it as a [`Certificate`]. Anyone with `trust.json` can then [`verify`] the
//! file.

mod archive;
pub mod audit;
mod certificate;
mod document;
mod explanation;
mod invalid;
mod notes;
mod prover;
#[cfg(test)]
mod story;

pub use archive::{Source, Unprovable};
pub use certificate::{Certificate, Evidence, PRINT_STYLE, Summary};
pub use document::{Content, Signed, verify};
pub use explanation::Explanation;
pub use invalid::Invalid;
pub use notes::hub_keys;
pub use prover::{ProofTask, Prover};

/// The one spelling of a value, in which it is signed and sent between nodes.
fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("every sequence has a known length")
}

/// Reads what a [`Prover`] made.
pub fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T, Invalid> {
    postcard::from_bytes(bytes).map_err(|problem| Invalid::Malformed(problem.to_string()))
}
