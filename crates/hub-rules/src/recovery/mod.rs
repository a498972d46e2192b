//! All that a leader does so that the federation survives the loss of its ledger.
//!
//! The ledger names a few hospitals as its *keepers*, and two rules make their quorums meet:
//!
//! 1. Nothing is reported until a quorum of the keepers has saved it. [`keeping`] follows what they
//!    have, [`pages`] seals it, [`confirming`] holds back the replies that are not [`saved`], and [`naming`] chooses them.
//! 2. After a cold start, the leader does nothing until the [`survey`] has heard so many keepers that
//!    two of them were in every such quorum.
//!
//! So if anything that was reported is lost, the survey finds [`evidence`] of that, and the federation
//! halts until, with an operator's [`consent`], the sites have given it back, even those that were [`left_out`] if only they may have it.
//! When hospitals that may know more are away and the
//! keepers cannot speak for them, linked identifiers are [`held_back`]. Removed hospitals need not
//! run, since the keepers have their [rosters](returning_rosters).
//!
//! A hub that is resumed from a snapshot of its memory has no cold start. So a site whose lease has
//! ended gets another only once [`continuity`] is shown, and until then no erasure completes.

mod confirming;
mod consent;
mod continuity;
mod due_seals;
mod earlier_persons;
mod evidence;
mod flight;
mod held_back;
mod keeping;
mod left_out;
mod naming;
mod pages;
mod progress;
mod returning_rosters;
mod saved;
mod spares;
mod survey;

pub(super) use confirming::{Confirmations, Report};
pub(super) use consent::Consent;
pub(super) use due_seals::DueSeals;
pub(super) use earlier_persons::parts_completed_first;
pub(super) use evidence::RollbackEvidence;
pub(super) use held_back::{HeldBack, may_follow_links};
pub(super) use keeping::Keeping;
pub(super) use left_out::{LeftOut, removed_by};
pub(super) use naming::Naming;
pub(super) use returning_rosters::ReturningRosters;
pub(super) use saved::Questions;
pub(super) use survey::Survey;
