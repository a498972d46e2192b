//! When an erasure was complete, if the ledger has since lost that.
//!
//! A recovered erasure takes its steps again, which must not make it late. Sites therefore keep a
//! hub's receipt for each [`Completion`], and give it back. A receipt never completes anything. It
//! only supplies the times, and only while receipts cover every identifier and every holder that
//! the erasure has now.

use std::collections::BTreeSet;

use itertools::Itertools;

use super::State;
use crate::{Completion, CompletionTimes, Pseudonym, SiteId};

impl State {
    pub(super) fn restore_completion(&mut self, completion: Completion) {
        if self.lacks_completion(&completion) {
            let key = (completion.pseudonym, completion.holder);
            self.earlier_completions.insert(key, completion.times);
        }
    }

    /// The holders and the persons of these erasures are settled, so it can be told which of them
    /// were complete in a lost history.
    pub(super) fn note_earlier_completions(&mut self, pseudonyms: &[Pseudonym]) {
        for &pseudonym in pseudonyms {
            if self.earlier_completion(pseudonym).is_some() {
                self.erasures.stop_aging(pseudonym);
            }
        }
    }

    /// Whether `completion` is earlier than any that the ledger knows of.
    pub(crate) fn lacks_completion(&self, completion: &Completion) -> bool {
        let key = (completion.pseudonym, completion.holder);
        let restored_ms = self
            .earlier_completions
            .get(key)
            .map(|times| times.completed_ms);
        let erasure = self.erasures.get(completion.pseudonym);
        let written_ms = erasure.and_then(|erasure| self.time_ms(erasure.completed));
        let mut known_ms = restored_ms.into_iter().chain(written_ms);
        known_ms.all(|known_ms| completion.times.completed_ms < known_ms)
    }

    /// When the erasure of `pseudonym` was complete in a lost history, unless it has gained a holder
    /// or an identifier since. Identifiers that later requests erased do not count as gained.
    pub(crate) fn earlier_completion(&self, pseudonym: Pseudonym) -> Option<CompletionTimes> {
        let mut latest = self.earlier_completion_at_every_holder(pseudonym)?;
        let accepted_ms = self.erasures.get(pseudonym)?.accepted_ms;
        for &(member, erasure) in self.erasures.members(pseudonym) {
            // The ledger takes no receipt for an erasure whose completion it has not lost.
            let was_kept = self
                .time_ms(erasure.completed)
                .is_some_and(|completed_ms| completed_ms <= latest.completed_ms);
            if member == pseudonym || erasure.accepted_ms > accepted_ms || was_kept {
                continue;
            }
            let times = self.earlier_completion_at_every_holder(member)?;
            if erasure.accepted_ms == accepted_ms {
                latest = latest.max(times);
            }
        }
        Some(latest)
    }

    fn earlier_completion_at_every_holder(&self, pseudonym: Pseudonym) -> Option<CompletionTimes> {
        let first = self
            .earlier_completions_of(pseudonym)
            .map(|(_, times)| times)
            .min()?;
        self.holders_of(pseudonym)
            .try_fold(first, |latest, holder| {
                let times = self.earlier_completions.get((pseudonym, Some(holder)))?;
                Some(latest.max(times))
            })
    }

    fn earlier_completions_of(
        &self,
        pseudonym: Pseudonym,
    ) -> impl Iterator<Item = (Option<SiteId>, CompletionTimes)> {
        let entries = self.earlier_completions.starting_at((pseudonym, None));
        entries.map_while(move |((found, holder), times)| {
            (found == pseudonym).then_some((holder, times))
        })
    }

    /// The completions of `pseudonym` that sites have given back. Those sites may drop their copies, so
    /// the keepers need these even while the erasure is taking its steps again.
    pub(super) fn given_back_of(
        &self,
        pseudonym: Pseudonym,
    ) -> impl Iterator<Item = crate::Subject> {
        let completions = self.earlier_completions_of(pseudonym);
        completions.map(move |(holder, times)| {
            crate::Subject::Completion(Completion {
                pseudonym,
                holder,
                times,
            })
        })
    }

    /// Whether a hospital held `pseudonym` in a lost history. It may have lost its disk since.
    pub(super) fn was_held_earlier(&self, pseudonym: Pseudonym) -> bool {
        let mut completions = self.earlier_completions_of(pseudonym);
        self.held_earlier.get(pseudonym).is_some()
            || completions.any(|(holder, _)| holder.is_some())
    }

    /// The same, in any history.
    pub(crate) fn was_ever_held(&self, pseudonym: Pseudonym) -> bool {
        self.holders_of(pseudonym).next().is_some() || self.was_held_earlier(pseudonym)
    }

    fn holders_of(&self, pseudonym: Pseudonym) -> impl Iterator<Item = SiteId> {
        let attested = self.erasures.attestations(pseudonym).map(|(site, _)| site);
        attested.chain(self.erasures.waiting_for(pseudonym))
    }

    /// One for each holder of each complete identifier of these persons, or one without a holder.
    /// Identifiers that earlier requests erased are included, because [`Self::earlier_completion`]
    /// needs their receipts too.
    pub(crate) fn completions(&self, erased: Vec<Pseudonym>) -> Vec<Completion> {
        let mut seen = BTreeSet::new();
        let persons = erased.into_iter().filter(|&pseudonym| {
            let person = self.erasures.person_number(pseudonym);
            person.is_none_or(|person| seen.insert(person))
        });
        let members = persons.flat_map(|pseudonym| self.erasures.members(pseudonym));
        let pseudonyms = members.map(|&(member, _)| member).unique().collect_vec();
        let mut completions = Vec::new();
        for status in self.statuses(&pseudonyms).into_iter().flatten() {
            let (Some(completed_ms), Some(purged_ms), Some(fenced_ms)) =
                (status.completed_ms, status.purged_ms, status.fenced_ms)
            else {
                continue;
            };
            let mut holders: Vec<_> = self.holders_of(status.pseudonym).map(Some).collect();
            if holders.is_empty() {
                holders.push(None);
            }
            completions.extend(holders.into_iter().map(|holder| Completion {
                pseudonym: status.pseudonym,
                holder,
                times: CompletionTimes {
                    completed_ms,
                    purged_ms,
                    fenced_ms,
                },
            }));
        }
        completions
    }
}

#[cfg(test)]
mod tests {
    use ed25519_dalek::SigningKey;

    use super::*;
    use crate::{Budget, Entry, ErasureRequest, Event, Genesis, Layout, ModelSpec, TrainingPlan};

    #[test]
    fn counting_the_overdue_does_not_go_through_the_erasures_that_were_complete_before() {
        let spec = ModelSpec {
            learner: String::new(),
            seed: 0,
            features: String::new(),
            settings: String::new(),
            base: None,
        };
        let (layout, budget) = (
            Layout {
                shards: 1,
                slices: 1,
            },
            Budget::NONE,
        );
        let mut state = State::new(&Genesis {
            origin: "test".into(),
            sites: vec![SigningKey::from_bytes(&[1; 32]).verifying_key()],
            plan: TrainingPlan {
                spec,
                layout,
                budget,
            },
            lease_ms: 1,
            approvals: None,
        });
        let [complete, open] = [1, 2].map(|number| Pseudonym([number; 16]));
        let completion = Completion {
            pseudonym: complete,
            holder: None,
            times: CompletionTimes {
                completed_ms: 1,
                purged_ms: 1,
                fenced_ms: 1,
            },
        };
        let erase = Event::Erase {
            site: SiteId(1),
            requests: vec![
                ErasureRequest::new(complete, 0),
                ErasureRequest::new(open, 0),
            ],
            restored: true,
        };
        let halt = Event::Halt { epoch: 1 };
        let events = vec![
            halt,
            erase,
            Event::WereComplete(vec![completion]),
            Event::Resume,
        ];
        state.apply(&Entry { time_ms: 2, events });
        assert_eq!(state.erasures.open().len(), 2);
        assert_eq!(Vec::from_iter(state.erasures.aging()), [&(0, 1)]);
    }
}
