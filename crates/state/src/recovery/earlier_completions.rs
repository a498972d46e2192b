//! The tables of the [completions](crate::across::recovery::completions) that a ledger has lost and taken back.

use imbl::Vector;
use serde::{Deserialize, Serialize};
use tamsin_protocol::{
    CompletionTimes, Era, Finding, LogIndex, Millis, PersonMark, Pseudonym, SiteId, Steps,
};
use tamsin_tables::{Map, tables};

/// What the ledger keeps of an [`Account`](tamsin_protocol::Account) besides its request.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Returned {
    /// Where the ledger adopted it.
    pub(crate) log_index: LogIndex,
    pub(crate) era: Era,
    pub(crate) ending: Option<(CompletionTimes, Finding)>,
    pub(crate) steps: Steps,
    pub(crate) serve_while_retraining_ms: Option<Millis>,
}

/// What sites have given back of the erasures that were complete in lost entries.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct EarlierCompletions {
    /// The earliest times for each identifier and holder.
    pub(crate) times: Map<(Pseudonym, Option<SiteId>), CompletionTimes>,
    /// The [account](crate::across::recovery::eras) that stands for each identifier.
    pub(crate) accounts: Map<Pseudonym, Returned>,
    /// See [`CompletionDetail::Unsure`]. Each has the log index at which it came back.
    pub(crate) unsure: Map<(u64, SiteId), LogIndex>,
    /// See [`CompletionDetail::Purged`](tamsin_protocol::CompletionDetail::Purged).
    pub(crate) purges: Map<(Pseudonym, SiteId), ()>,
    /// See [`CompletionDetail::Member`](tamsin_protocol::CompletionDetail::Member).
    pub(crate) members: Map<(PersonMark, Pseudonym), ()>,
    /// See [`CompletionDetail::StoredNothing`](tamsin_protocol::CompletionDetail::StoredNothing).
    pub(crate) stored_nothing: Map<(Pseudonym, SiteId), ()>,
    /// See [`CompletionDetail::OnlyEnrolled`](tamsin_protocol::CompletionDetail::OnlyEnrolled).
    pub(crate) only_enrolled: Map<(Pseudonym, SiteId), ()>,
    /// See [`CompletionDetail::Unwritten`](tamsin_protocol::CompletionDetail::Unwritten). Each has the epoch in
    /// which it was said.
    pub(crate) unwritten: Map<(Pseudonym, SiteId), u32>,
    /// The erasures that an earlier release listed apart from the rest of their call.
    pub(crate) listed_apart: Vector<Pseudonym>,
    /// The open erasures that have gained a holder or a purge in this halt. Their holders are checked at its end.
    pub(crate) unchecked_purges: Vector<Pseudonym>,
}

tables!(EarlierCompletions: times, accounts, unsure, purges, members, stored_nothing, only_enrolled, unwritten);

impl EarlierCompletions {
    /// The unsure sites of a lost completion, as far as the entries `through` a log index show them.
    pub(crate) fn unsure_at(
        &self,
        completed_ms: u64,
        through: LogIndex,
    ) -> impl Iterator<Item = SiteId> {
        let sites = self.unsure.group((completed_ms, SiteId(0)), |key| key.0);
        sites.filter_map(move |((_, site), returned)| (returned <= through).then_some(site))
    }

    pub(crate) fn of(
        &self,
        pseudonym: Pseudonym,
    ) -> impl Iterator<Item = (Option<SiteId>, CompletionTimes)> {
        let entries = self.times.group((pseudonym, None), |key| key.0);
        entries.map(|((_, holder), times)| (holder, times))
    }

    /// Reads ahead the accounts of these identifiers, and the times of their holders.
    pub(crate) fn read_ahead(&self, identifiers: impl Iterator<Item = Pseudonym> + Clone) {
        self.accounts.read_ahead(identifiers.clone());
        (self.times).read_groups_ahead(identifiers.map(|id| (id, None)), |key| key.0);
    }

    /// When `holder` had done its part for `pseudonym`. This reads all its holders, whom other questions need too.
    pub(crate) fn times_of(
        &self,
        pseudonym: Pseudonym,
        holder: Option<SiteId>,
    ) -> Option<CompletionTimes> {
        let mut holders = self.of(pseudonym);
        holders.find_map(|(other, times)| (other == holder).then_some(times))
    }
}
