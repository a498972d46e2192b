//! The holders that turn up after an erasure is purged, whether or not it is complete.
//!
//! A hospital's backup can bring back a patient whom a lost ledger had forgotten, and a link can
//! bring in a further identifier. The holder then owes the same work as any other, which
//! [`Erasures`](crate::Erasures) tracks. This module only records which erasures that work
//! is reported beside, and since when. A holder is known only from its own signed roster, so no
//! hospital can open an addendum in another's name.

use itertools::Itertools;
use tamsin_protocol::{
    Addendum, CompletionDetail, CompletionTimes, Era, ErasureRequest, LateHolding, LogIndex,
    Pseudonym, SiteId, Vocabulary,
};

use crate::State;
use crate::erasures::late_holdings::{Addenda, Moment, Progress, age, first_of};

impl State {
    /// Gives `erasure` an addendum for `site`, unless it has one for `identifier`.
    pub(crate) fn open_addendum(
        &mut self,
        now: Moment,
        erasure: Pseudonym,
        site: SiteId,
        identifier: Pseudonym,
    ) {
        let root = self.log.tree().root().0;
        let mut holding = LateHolding {
            erasure,
            site,
            accepted_ms: now.time_ms.max(self.completed_ms(erasure).unwrap_or(0)),
            opened_on: std::array::from_fn(|index| root[index]),
            identifier,
        };
        if self.erasures.addenda.like(holding).next().is_some() {
            return;
        }
        // Wall clocks jump, but a hospital's addenda should still read in order.
        for (other, _) in self.erasures.addenda.of(erasure) {
            if other.site == site && other.opened_on != holding.opened_on {
                holding.accepted_ms = holding.accepted_ms.max(other.accepted_ms + 1);
            }
        }
        let round = Some(self.erasures.round(identifier));
        self.add_holding(now, holding, round);
        self.settle(now, holding);
    }

    fn add_holding(&mut self, now: Moment, holding: LateHolding, round: Option<usize>) {
        let progress = Progress {
            noted_at: now.log_index,
            round,
            times: None,
            returned: Era::default(),
        };
        let is_asked = self.is_asked(holding.erasure);
        self.erasures.addenda.insert(holding, progress, is_asked);
        self.erasures.note_amendment(holding.erasure);
    }

    fn is_asked(&self, erasure: Pseudonym) -> bool {
        let erasure = self.erasures.get(erasure);
        erasure.is_some_and(|erasure| erasure.asked)
    }

    /// Call this before `request` is accepted. Webhooks keep their places in the lists, so all hubs must
    /// make the same lists, and those of the first vocabulary leave these addenda out.
    pub(crate) fn list_addenda_if_newly_asked(&mut self, request: &ErasureRequest) {
        if self.log.vocabulary() >= Vocabulary::SECOND
            && request.asked
            && self.erasures.addenda.has_any(request.pseudonym)
            && !self.is_asked(request.pseudonym)
        {
            self.erasures.addenda.list(request.pseudonym, 0);
        }
    }

    /// Lists the addenda that the first vocabulary's rules have left out.
    pub(crate) fn list_omitted_addenda(&mut self) {
        let listed = self.erasures.addenda.opened.iter().copied().counts();
        let erasures = self
            .erasures
            .addenda
            .holdings
            .keys()
            .map(|holding| holding.erasure);
        for erasure in erasures.dedup().collect_vec() {
            if self.is_asked(erasure) {
                let listed = listed.get(&erasure).copied().unwrap_or(0);
                self.erasures.addenda.list(erasure, listed);
            }
        }
    }

    /// Whether what `era` said of `holding` [outranks](crate::across::recovery::eras) what the ledger says.
    pub(crate) fn lacks_addendum(&self, holding: LateHolding, is_complete: bool, era: Era) -> bool {
        self.erasures
            .addenda
            .holdings
            .get(&holding)
            .is_none_or(|known| {
                let standing = self.era_behind(known.noted_at, known.returned);
                let was_complete = known.times.is_some();
                self.may_replace(was_complete) && (era, is_complete) > (standing, was_complete)
            })
    }

    /// Takes back part of an addendum that the ledger had lost.
    pub(crate) fn restore_addendum(
        &mut self,
        now: Moment,
        holding: LateHolding,
        times: Option<CompletionTimes>,
        era: Era,
    ) {
        if !self.erasures.addenda.holdings.contains_key(&holding) {
            // The hospital's roster may have come back first, and opened the same addendum anew.
            // Nobody has been told of that if the halt still lasts.
            let anew = self.erasures.addenda.like(holding).find(|(_, progress)| {
                let is_unseen =
                    self.is_halted() && self.epoch_at(progress.noted_at) == self.epoch();
                is_unseen && progress.round.is_some()
            });
            match anew {
                Some((other, _)) => {
                    self.erasures.addenda.stop_waiting_for(other);
                    self.erasures.addenda.holdings.remove(&other);
                }
                None => _ = self.erasures.addenda.unconfirmed.insert(holding),
            }
            self.add_holding(now, holding, anew.and_then(|(_, progress)| progress.round));
        }
        self.erasures.addenda.holdings[&holding].returned = era;
        if let Some(times) = times {
            self.erasures.addenda.holdings[&holding].times = None;
            self.close(holding, times);
        }
    }

    /// Compares the addenda that have come back with the rosters that have. A hospital that has
    /// lost its disk once more vouches that it holds nothing, which ends its addendum.
    pub(crate) fn confirm_addenda(&mut self, now: Moment) {
        if self.is_halted() {
            return;
        }
        for holding in self.erasures.addenda.unconfirmed.clone() {
            if !self.knows_roster(holding.site) {
                continue;
            }
            self.erasures.addenda.unconfirmed.remove(&holding);
            if self.holders_of(holding.identifier).contains(&holding.site) {
                let round = self.erasures.round(holding.identifier);
                self.erasures.addenda.holdings[&holding].round = Some(round);
                self.settle(now, holding);
            } else {
                let time_ms = now.time_ms.max(holding.accepted_ms);
                let times = CompletionTimes {
                    completed_ms: time_ms,
                    purged_ms: time_ms,
                    fenced_ms: time_ms,
                };
                self.close(holding, times);
            }
        }
    }

    /// These identifiers have been fenced or attested, which may complete some addenda.
    pub(crate) fn settle_addenda(&mut self, now: Moment, stepped: impl Iterator<Item = Pseudonym>) {
        if self.erasures.addenda.waiting.is_empty() {
            return;
        }
        for identifier in stepped {
            let start = (identifier, first_of(Pseudonym::default()));
            let waiting = self.erasures.addenda.waiting.range(start..);
            let waiting = waiting.take_while(|(awaited, _)| *awaited == identifier);
            for (_, holding) in waiting.copied().collect_vec() {
                self.settle(now, holding);
            }
        }
    }

    fn settle(&mut self, now: Moment, holding: LateHolding) {
        let progress = self.erasures.addenda.holdings[&holding];
        let time_ms = |log_index| {
            let time_ms = self.time_ms(log_index).unwrap_or(now.time_ms);
            time_ms.max(holding.accepted_ms)
        };
        if self.erasures.has_attested(holding.site, holding.identifier)
            && let [Some(fenced), Some(purged)] = self.steps(holding, progress)
        {
            let (fenced_ms, purged_ms) = (time_ms(fenced), time_ms(purged));
            let times = CompletionTimes {
                completed_ms: now.time_ms.max(fenced_ms).max(purged_ms),
                purged_ms,
                fenced_ms,
            };
            self.close(holding, times);
        }
    }

    fn close(&mut self, holding: LateHolding, times: CompletionTimes) {
        let progress = &mut self.erasures.addenda.holdings[&holding];
        if progress.times.is_none() {
            progress.times = Some(times);
            if self.erasures.addenda.stop_waiting_for(holding) {
                self.erasures.addenda.closed.push_back(holding.erasure);
            }
            self.erasures.note_amendment(holding.erasure);
        }
    }

    /// Where this ledger fenced `holding`, and where its hospital first attested anything.
    fn steps(&self, holding: LateHolding, progress: Progress) -> [Option<LogIndex>; 2] {
        let mut fences = self.erasures.fences(holding.identifier);
        let fence = progress.round.and_then(|round| fences.nth(round));
        let mut attestations = self.erasures.attestations(holding.identifier);
        let retrained = attestations.find(|&(site, _)| site == holding.site);
        let purged = self.erasures.early_purge(holding.site, holding.identifier);
        [
            fence.map(|fence| fence.fenced),
            purged.or(retrained.map(|(_, log_index)| log_index)),
        ]
    }

    /// The addenda of one erasure, oldest first.
    pub fn addenda_of(&self, erasure: Pseudonym) -> Vec<Addendum> {
        let holdings = self.erasures.addenda.of(erasure).collect_vec();
        let addendum = |parts: &[(LateHolding, Progress)]| {
            let (first, _) = parts[0];
            let times = parts.iter().map(|&(holding, progress)| {
                if let Some(times) = progress.times {
                    return [times.fenced_ms, times.purged_ms, times.completed_ms].map(Some);
                }
                let time_ms = |step: Option<_>| Some(self.time_ms(step?)?.max(first.accepted_ms));
                let [fenced_ms, purged_ms] = self.steps(holding, progress).map(time_ms);
                [fenced_ms, purged_ms, None]
            });
            // A step is taken once every identifier has taken it.
            let latest = |step: usize| {
                let mut each = times.clone().map(|times| times[step]);
                each.try_fold(0, |latest, time_ms| Some(time_ms?.max(latest)))
            };
            Addendum {
                site: first.site,
                identifiers: parts.iter().map(|(part, _)| part.identifier).collect(),
                accepted_ms: first.accepted_ms,
                fenced_ms: latest(0),
                purged_ms: latest(1),
                completed_ms: latest(2),
            }
        };
        let parts = holdings.chunk_by(|(one, _), (other, _)| age(*one) == age(*other));
        let mut addenda = parts.map(addendum).collect_vec();
        addenda.sort_by_key(|addendum| (addendum.accepted_ms, addendum.site));
        addenda
    }

    /// The late holdings of `erasure` whose every step this ledger can prove, each with its fence.
    pub fn proven_late_holdings(&self, erasure: Pseudonym) -> Vec<(LateHolding, crate::Fence)> {
        let proven = self
            .erasures
            .addenda
            .of(erasure)
            .filter_map(|(holding, progress)| {
                let mut fences = self.erasures.fences(holding.identifier);
                let fence = fences.nth(progress.round?)?;
                let has_attested = self.erasures.has_attested(holding.site, holding.identifier);
                has_attested.then_some((holding, fence))
            });
        proven.collect()
    }

    /// What sites keep of the addenda of `erasure`.
    pub(crate) fn addendum_details(
        &self,
        erasure: Pseudonym,
    ) -> impl Iterator<Item = CompletionDetail> {
        self.erasures
            .addenda
            .of(erasure)
            .map(|(holding, progress)| {
                let era = self.era_behind(progress.noted_at, progress.returned);
                CompletionDetail::Addendum(holding, progress.times, era)
            })
    }

    /// The addenda to erasures.
    pub fn addenda(&self) -> &Addenda {
        &self.erasures.addenda
    }
}
