//! Takes back, after a halt, the seals that sites have [put off](tamsin_protocol::Event::SealsDue).
//!
//! They are most of a ledger's bytes, and no prediction, request or completion needs them. The leader asks
//! for a few small batches at a time. So none queue up in its memory, or ahead of a client's call.

use std::collections::{BTreeMap, VecDeque};

use tamsin_protocol::{Millis, SiteId, ToSite};
use tamsin_state::State;

use crate::output::{LinkId, Output};
use crate::work::Budget;

/// A batch is this fraction of a step's budget.
const BATCHES_A_STEP: usize = 8;
/// So many batches are under way at once. Beside other work it is only one.
const ASKED_MAX: usize = 6;
/// A site that has not come back for more by then no longer keeps the others waiting.
const PATIENCE_MS: Millis = 3_000;

#[derive(Default)]
pub(crate) struct DueSeals {
    /// The sites that wait to be asked, in turn.
    ready: VecDeque<(SiteId, LinkId)>,
    asked_at: BTreeMap<SiteId, Millis>,
}

impl DueSeals {
    /// A site that has just given a batch keeps its turn, so that one after another has all its seals back.
    pub(crate) fn note_ready(&mut self, site: SiteId, link: LinkId) {
        self.ready.retain(|&(other, _)| other != site);
        match self.asked_at.remove(&site) {
            Some(_) => self.ready.push_front((site, link)),
            None => self.ready.push_back((site, link)),
        }
    }

    pub(crate) fn end_session(&mut self, site: SiteId) {
        self.ready.retain(|&(other, _)| other != site);
        self.asked_at.remove(&site);
    }

    /// Asks as many sites as there is room for.
    pub(crate) fn ask(
        &mut self,
        state: &State,
        now: Millis,
        budget: Budget,
        has_other_work: impl FnOnce() -> bool,
    ) -> Vec<Output> {
        (self.asked_at).retain(|&site, at| now < *at + PATIENCE_MS && state.lacks_seals(site));
        let (mut outputs, batch) = (Vec::new(), budget.step.div_ceil(BATCHES_A_STEP));
        let asked_max = match self.ready.is_empty() || has_other_work() {
            true => 1,
            false => ASKED_MAX,
        };
        while self.asked_at.len() < asked_max
            && let Some((site, link)) = self.ready.pop_front()
        {
            self.asked_at.insert(site, now);
            outputs.push(Output::Send(link, ToSite::WantsSeals(batch)));
        }
        outputs
    }
}
