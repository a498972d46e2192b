//! The drafts of which later entries must find out what approving them would erase.
//!
//! Those are the drafts for which an entry had no effort left, and all that wait when something changes
//! by which every draft is judged. The leader writes entries until none is left. An erasure that is not
//! fenced yet waits for its postponed drafts, since the charts behind them must leave the model first.

use std::collections::BTreeSet;

use tamsin_protocol::{LogIndex, Pseudonym, Vocabulary};

use super::super::upgrade::Premises;
use super::{Effort, State};

/// One entry takes up at most this many, however little effort they need.
const JUDGED_MAX: usize = 1_024;

impl State {
    pub(crate) fn is_postponed(&self, waiting: Pseudonym) -> bool {
        self.inferred.postponed.drafts.contains_key(&waiting)
    }

    /// Leaves the draft between `group` and the `erased` identifiers to a later entry. Returns what was
    /// behind it so far, which stays set aside meanwhile.
    pub(super) fn postpone(
        &mut self,
        group: &BTreeSet<Pseudonym>,
        erased: &BTreeSet<Pseudonym>,
    ) -> BTreeSet<Pseudonym> {
        let open = erased.iter().map(|&id| self.erasures.member_to_delay(id));
        let open = Vec::from_iter(open.flatten());
        open.iter().for_each(|&id| self.erasures.delay_fence(id));
        let first = *group
            .first()
            .expect("a group has the identifier that it began with");
        let drafts = &mut self.inferred.postponed.drafts;
        drafts.entry(first).or_default().extend(open);
        let behind_drafts = &self.inferred.behind_drafts;
        let behind = group.iter().flat_map(|&id| behind_drafts.behind(id));
        behind
            .filter(|&id| self.erasures.get(id).is_none())
            .collect()
    }

    /// Judges as many postponed drafts as `effort` allows, once in an entry.
    pub(super) fn judge_postponed(&mut self, log_index: LogIndex, effort: &Effort) {
        self.follow_premises();
        let postponed = &mut self.inferred.postponed;
        if std::mem::replace(&mut postponed.judged_at, log_index) == log_index {
            return;
        }
        let mut freed = Vec::new();
        for _ in 0..JUDGED_MAX {
            let drafts = &mut self.inferred.postponed.drafts;
            let Some(&(waiting, _)) = drafts.get_min().filter(|_| !effort.is_low()) else {
                break;
            };
            freed.extend(drafts.remove(&waiting).into_iter().flatten());
            self.inferred.touched.insert(waiting);
            self.settle_touched(log_index, effort);
        }
        if !freed.is_empty() {
            self.erasures.end_fence_delays(log_index, freed);
        }
    }

    /// Postpones every draft if the premises have changed. While a hospital is lacking, a draft reaches
    /// less far, and what was set aside before stays so until that hospital is back.
    fn follow_premises(&mut self) {
        if self.vocabulary() < Vocabulary::SECOND {
            return;
        }
        let premises = Premises {
            lacks_a_member: self.lacks_a_member(),
            declarations: self.federation.systems().count(),
        };
        let before = self.inferred.postponed.premises.replace(premises);
        if before == Some(premises) || premises.lacks_a_member {
            return;
        }
        for end in self.waiting_pairs().into_iter().flatten() {
            if self.erasures.get(end).is_none() {
                self.inferred.postponed.drafts.entry(end).or_default();
            }
        }
    }
}
