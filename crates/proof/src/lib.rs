//! Erasure certificates and audit reports, and how to check them offline.
//!
//! The leading hub gathers [`Evidence`] from the ledger with a [`Notary`]. The site that was asked checks
//! it and signs it as a [`Certificate`]. Anyone with `trust.json` can then [`verify`] the file.

mod certificate;
mod document;
mod explanation;
mod invalid;
#[cfg(test)]
mod story;

pub use certificate::{Archive, Certificate, Docket, Evidence, Notary, Summary, Unprovable};
pub use document::{Content, Signed, verify};
pub use explanation::Explanation;
pub use invalid::Invalid;
