//! Merkle logs, signed heads and roster commitments that outsiders can check.
//!
//! The log follows RFC 9162 and its heads follow C2SP, so tools written for certificate
//! transparency can check them too. Nothing here knows what the leaves mean.

mod hash;
mod head;
mod note;
mod roster;
pub mod signature;
mod tree;

pub use hash::{Hash, leaf_hash};
pub use head::Head;
pub use note::{NoteKey, signed_note, tlog_proof};
pub use roster::{Growth, Roster, RosterProof};
pub use tree::{Branch, Tree, root_of, verify_consistency, verify_inclusion};
