//! What the leader may do in one step, in which it builds an entry, applies it and answers.
//!
//! It grants no lease and hears no call meanwhile. So each kind of work has a [`Lane`] with a budget, and
//! what does not fit waits for the next step.

use tamsin_protocol::sealing::Sampling;
use tamsin_protocol::{
    Attestation, Call, ErasureOrder, LinkAction, Pseudonym, Query, SealedCopies, SiteId, Wanted,
};
use tamsin_state::State;

use super::entry_builder::EntryBuilder;

/// One unit takes a step a few microseconds.
pub(super) type Work = usize;

/// How much one step of the leader takes on. It is counted in requests for patients who have no links.
#[derive(Clone, Copy)]
pub struct Budget {
    /// For long calls and attestations together. Short calls have a quarter of that besides.
    pub step: Work,
    /// A call is short if it is no more work than this.
    pub short_call: Work,
}

impl Budget {
    /// The longest list fits into one step, unless links make it longer.
    pub const DEFAULT: Self = Self {
        step: 1 << 16,
        short_call: 1 << 10,
    };

    /// The lane of a call that is so much `work`.
    pub(super) fn lane_of(self, call: &Call, work: Work) -> Lane {
        match call {
            Call::Query(Query::Trail(_)) => Lane::Following,
            Call::Query(_) if work >= self.short_call => Lane::Questions,
            // An acknowledgement waits for it.
            Call::Deposit(_) => Lane::Short,
            _ if work <= self.short_call => Lane::Short,
            _ => Lane::Long,
        }
    }

    /// What any call takes.
    pub(super) fn call(self) -> Work {
        self.short_call.div_ceil(128)
    }
}

/// The rows, the request, the receipts and the copies of an identifier that has links.
pub(super) const LINKED_WORK: Work = 8;
/// The rows and the receipts of a link.
pub(super) const PAIR_WORK: Work = 3;
const ENROLMENT_WORK: Work = 2;
const STATUS_WORK: Work = 8;
/// A question that takes a pass over many erasures, or a read of the disk.
const SCAN_WORK: Work = 1 << 10;
/// Writing so many bytes to the ledger is one unit of work.
const WRITTEN_BYTES: usize = 64;
/// So is opening so many bytes of compressed copies, and putting back what they have.
const COPIED_BYTES: usize = 4;
/// Checking a receipt, and putting back what it has.
const RECEIPT_WORK: Work = 3;

/// A hub has the rows of about this many of the newest erasures in memory.
const RECENT_ERASURES: usize = 1 << 17;
/// Attesting an erasure whose rows must be read from the disk.
const OLD_ATTESTATION_WORK: Work = 4;

/// The calls that share a budget, so that no other kind can keep them waiting.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lane {
    /// Single erasures, small loads, deposits, and whatever else is soon done.
    Short,
    /// Lists, large loads, and what a recovery gives back. Attestations have the same budget.
    Long,
    /// Long questions that a client waits for.
    Questions,
    /// The questions with which each site follows the ledger, and that it asks after every storm.
    Following,
}

impl Lane {
    pub(super) const COUNT: usize = 4;
}

/// The work that a call of so many `bytes` is at least. This reads no row.
pub(super) fn least_work(state: &State, site: SiteId, call: &Call, bytes: usize) -> Work {
    let named = call.pseudonyms();
    let work = match call {
        Call::Query(Query::Proof(Wanted::Extract { part: 0, .. })) => {
            state.member(site).map_or(0, |it| it.roster.len() / 2)
        }
        Call::Query(
            Query::Backlog
            | Query::Drafts(_)
            | Query::LinksOfDraft(_)
            | Query::ChartAuthors(_)
            | Query::DraftsFrom(_)
            | Query::Network
            | Query::Proposals
            | Query::Sampling(Sampling::Fetch(_))
            | Query::Page { .. }
            | Query::OpenAddenda { .. }
            | Query::Feed { .. }
            | Query::Received { .. }
            | Query::Trail(_)
            | Query::Deposits(_)
            | Query::Proof(Wanted::Extract { .. })
            | Query::Contribution(_),
        ) => SCAN_WORK,
        // No lease or client waits for a step of a halt, and each step costs a write.
        Call::CheckTrail(_) if state.is_halted() => named,
        Call::RestoreRoster { .. } if state.is_halted() => named.div_ceil(3),
        Call::Query(Query::Erasures { .. }) | Call::CheckTrail(_) => named * STATUS_WORK,
        Call::Query(_) | Call::Link(_) => named * PAIR_WORK,
        Call::Enrol { .. } => named * ENROLMENT_WORK,
        Call::RestoreRequests(_) | Call::RestoreLists(_) => named * RECEIPT_WORK,
        Call::RestoreCopies(copies) => SealedCopies::bytes_of(copies) / COPIED_BYTES,
        Call::Erase(orders) => orders.iter().map(least_work_of_order).sum(),
        _ => named,
    };
    work.max(bytes / WRITTEN_BYTES)
}

pub(super) fn least_work_of_order(order: &ErasureOrder) -> Work {
    1 + (order.identifiers() - 1) * LINKED_WORK
}

/// Whether the rows of the erasure at `index` are in memory.
pub(super) fn is_recent(state: &State, index: usize) -> bool {
    index + RECENT_ERASURES >= state.erasures().all().len()
}

/// What it takes to apply `attestation`, and to give the keepers the completions that follow.
pub(super) fn work_of_attestation(state: &State, attestation: &Attestation) -> Work {
    let (erasures, all) = (state.erasures(), state.erasures().all());
    let last_old = all.len().checked_sub(RECENT_ERASURES + 1);
    let is_old = |pseudonym: &Pseudonym| {
        let both = last_old.and_then(|index| Some((erasures.get(*pseudonym)?, all.at(index).1)));
        both.is_some_and(|(erasure, last_old)| erasure.accepted < last_old.accepted)
    };
    let of_purge = |pseudonyms: &[Pseudonym]| match pseudonyms.first().is_some_and(is_old) {
        true => pseudonyms.len() * OLD_ATTESTATION_WORK,
        false => pseudonyms.len().div_ceil(2),
    };
    let purges = attestation.purges.iter();
    purges.map(|purge| of_purge(&purge.pseudonyms)).sum()
}

impl EntryBuilder<'_> {
    /// What links add to the [least work](least_work) of a call that is no list. One identifier stands for its
    /// whole person, and may bring back a receipt for each link.
    pub(super) fn work_of_links(&self, call: &Call) -> Work {
        let links = |named: &[Pseudonym]| self.links.links_among(named.iter().copied());
        let pairs = match call {
            Call::Query(
                Query::Erasures {
                    pseudonyms: named, ..
                }
                | Query::Preview(named)
                | Query::PreviewInList(_, named)
                | Query::PreviewApprovals(named)
                | Query::Namesakes(named),
            )
            | Call::CheckLoad(named) => links(named),
            Call::Query(Query::Grounds(pairs)) => links(pairs.as_flattened()),
            Call::Link(change) => links(&change.pseudonyms()),
            _ => 0,
        };
        pairs * PAIR_WORK
    }

    /// Reads side by side the rows by which `call` will be judged.
    pub(super) fn read_ahead_for(&self, call: &Call) {
        let state = self.state;
        match call {
            Call::Enrol { pseudonyms, .. } | Call::CheckLoad(pseudonyms) => {
                state.read_ends_ahead(pseudonyms.iter().copied());
            }
            Call::Link(change) => match &change.action {
                LinkAction::Add(lists)
                | LinkAction::AddForErasure(lists)
                | LinkAction::Restore(lists)
                | LinkAction::Long(_, lists)
                | LinkAction::Withdraw(lists) => state.read_lists_ahead(lists),
                LinkAction::Assert(_) => state.read_ahead(change.pseudonyms().into_iter()),
                LinkAction::Cancel(_) | LinkAction::Report(..) => {}
            },
            _ => {}
        }
    }
}
