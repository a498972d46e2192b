//! Erasure certificates and audit reports, and how to check them offline.
//!
//! The leading hub gathers [`Evidence`] from the ledger with a [`Prover`]. The site that was asked
//! checks it and signs it as a [`Certificate`]. Anyone with `trust.json` can then [`verify()`] the
//! file.

mod archive;
pub mod audit;
mod certificate;
mod document;
mod encoding;
mod explanation;
mod invalid;
mod notes;
mod prover;
#[cfg(test)]
mod story;
mod verify;

pub use archive::{Source, Unprovable};
pub use certificate::{
    AddendumSummary, Certificate, Evidence, FurtherSummary, Holding, PRINT_STYLE, Role, Summary,
};
pub use document::{Content, Signed};
pub use encoding::decode;
pub use explanation::Explanation;
pub use invalid::Invalid;
pub use notes::hub_keys;
pub use prover::{ProofTask, Prover};
pub use verify::verify;
