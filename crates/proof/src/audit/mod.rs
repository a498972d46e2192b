//! What an audit starts from, and what it ends in.

mod extract;

pub(crate) use extract::Draft;
pub use extract::{Annex, Extract, SignedExtract};
