//! What the earlier rules keep in the state, and how the third vocabulary takes over from them.

use std::collections::BTreeSet;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tamsin_protocol::{LogIndex, Pseudonym, Vocabulary};
use tamsin_tables::{Map, tables};

use super::State;
use super::behind_drafts::BehindDrafts;
use crate::ends;
use crate::erasures::Hold;
use crate::identities::stated::Identities;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Inferred {
    pub(super) behind_drafts: BehindDrafts,
    /// The identifiers that links join to a draft whose approval would not erase them.
    pub(super) spared: Map<Pseudonym, ()>,
    pub(super) postponed: Postponed,
    /// The identifiers to look at again before the entry ends.
    pub(super) touched: BTreeSet<Pseudonym>,
    /// The pairs that were drafts when the third vocabulary began. Each stays one until it is decided.
    pub(super) drafts: Map<[Pseudonym; 2], ()>,
    /// The identifiers that it took out of their drafts, each with an erased one that it had waited for.
    pub(super) dropped: Map<[Pseudonym; 2], ()>,
}

tables!(Inferred: behind_drafts, spared, drafts, dropped);

/// The drafts that later entries must judge.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Postponed {
    /// A waiting identifier of each draft, with the erasures whose fences wait for its judgement.
    pub(super) drafts: OrdMap<Pseudonym, Vec<Pseudonym>>,
    /// Nothing until the second vocabulary, which changed the rules.
    pub(super) premises: Option<Premises>,
    /// The last entry that took some up.
    pub(super) judged_at: LogIndex,
}

/// What the judgement of any draft rests on, besides the links and charts near it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Premises {
    pub(super) lacks_a_member: bool,
    /// How many declarations of identifier systems there are.
    pub(super) declarations: usize,
}

impl Inferred {
    pub(crate) fn was_draft(&self, ends: [Pseudonym; 2]) -> bool {
        self.drafts.get(ends).is_some()
    }
}

impl Identities<'_> {
    /// Whether `number` waited in a draft of the `erased` chart under the earlier rules, and a feed has linked
    /// it to records that have no draft of their own yet. Those rules kept such records in the number's draft.
    pub(crate) fn has_unasked_carrier(&self, erased: Pseudonym, number: Pseudonym) -> bool {
        let is_unasked = |chart| {
            !self.is_erased(chart)
                && self.holders(chart).next().is_some()
                && self.pair(chart, number).has_link()
                && self.graph.get(ends(chart, erased)).is_none()
        };
        self.state.vocabulary() == Vocabulary::THIRD
            && self.state.inferred.was_draft(ends(erased, number))
            && self.carries(erased, number)
            && self.charts_with(number).into_iter().any(is_unasked)
    }
}

impl State {
    /// Has the third vocabulary's rules judge every draft, and every erasure that waits for one. Call it as soon as
    /// the ledger has named the third vocabulary.
    pub(crate) fn stop_inferring(&mut self, log_index: LogIndex) {
        for ends in self.waiting_pairs() {
            self.inferred.drafts.insert(ends, ());
            self.reconsider(&ends);
        }
        self.note_what_drafts_lose(log_index);
        let postponed = std::mem::take(&mut self.inferred.postponed).drafts;
        let delayed = postponed.into_iter().flat_map(|(_, erasures)| erasures);
        self.erasures.end_fence_delays(log_index, delayed.collect());
        self.erasures.release(log_index, Hold::Draft);
        self.erasures.release(log_index, Hold::LinkedErasure);
    }
}
