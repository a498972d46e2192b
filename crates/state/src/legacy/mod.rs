//! How the first two vocabularies inferred who is one person.
//!
//! What is set aside, and when an erasure is purged or complete, is derived while entries are applied. So
//! entries from before [`Vocabulary::THIRD`](tamsin_protocol::Vocabulary::THIRD) are replayed by the rules that
//! were in force then. Do not change them, and call them from nothing new.
//!
//! This module is a child of `state`, since it works on that module's private fields.

mod behind_drafts;
mod bridges;
mod crossing;
mod effort;
mod likely_matches;
mod lost_drafts;
mod outlooks;
mod set_aside;
mod unclaimed;
mod upgrade;

use effort::Effort;
pub(super) use outlooks::Outlooks;
pub(super) use upgrade::Inferred;

use crate::persons::links::Carrier;
use crate::{Graph, Pair, State, ends};
