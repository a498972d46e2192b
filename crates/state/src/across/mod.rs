//! The methods of [`State`](crate::State) that read or change several of its parts.

pub(crate) mod erasures;
pub(crate) mod federation;
pub(crate) mod persons;
pub(crate) mod read_ahead;
pub(crate) mod recovery;
pub(crate) mod serving;
