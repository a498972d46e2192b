//! Which erasures give their holders a [reprieve](tamsin_protocol::Reprieve).
//!
//! None is given where a fence may have covered the patient already: for a request that came back
//! from a lost ledger, to a holder that turned up late, or for a chart that was set aside before it
//! was erased. Such a chart keeps what is left of the reprieve that it got then.

use std::collections::{BTreeMap, BTreeSet};

use itertools::{Either, Itertools};
use tamsin_protocol::{
    ErasureRequest, LogIndex, Millis, Pseudonym, Reprieve, RosterStatus, SiteId, Stage, Vocabulary,
    handover_ms,
};

use crate::serving::reprieves::{Allowance, Reprieves};
use crate::{ErasureKey, State};

impl State {
    /// The holders' reprieves.
    pub fn reprieves(&self) -> &Reprieves {
        &self.serving.reprieves
    }

    /// The patients whom the members of `site` may still have seen, oldest first. Those whose purge
    /// it has attested are left out, since only an old copy of its disk could have them. A stay is purged
    /// at once, and its member serves from memory.
    pub fn reprieves_at(&self, site: SiteId) -> impl Iterator<Item = Reprieve> {
        let reprieves = self
            .serving
            .reprieves
            .of(site)
            .map(|(reprieve, _)| reprieve);
        reprieves.filter(move |reprieve| {
            let listing = self.erasures.listing(site, reprieve.pseudonym);
            matches!(listing, RosterStatus::Held(_) | RosterStatus::Owed)
                || (reprieve.pseudonym.is_stay() && listing == RosterStatus::Purged)
        })
    }

    /// The [duration](tamsin_protocol::ModelSpec::serve_while_retraining_ms) under which an erasure was
    /// accepted. It is unknown if the request came back from a lost ledger without a keeper's account
    /// of it, unless the hospitals have never had another model than a strict one of their founding.
    pub fn serve_while_retraining_ms(&self, key: impl ErasureKey) -> Option<Millis> {
        let erasure = self.erasures.get(key)?;
        if self.serving.reprieves.was_always_strict()
            && !self.federation.governance().has_switched_models()
        {
            return Some(0);
        }
        match self
            .recovery
            .earlier_completions
            .accounts
            .get(key.pseudonym())
        {
            Some(account) => account.serve_while_retraining_ms,
            None => {
                (!erasure.restored).then(|| self.serving.reprieves.duration_at(erasure.accepted))
            }
        }
    }

    fn allowance_of(&self, pseudonym: Pseudonym) -> Option<Allowance> {
        let erasure = self.erasures.get(pseudonym)?;
        let asked_at = self.erasures.taken_from_client(pseudonym);
        let duration_ms = self.serving.reprieves.shortest_since(asked_at);
        let is_of_this_history = asked_at > 0 && self.epoch_at(asked_at) == self.epoch();
        (duration_ms > 0 && is_of_this_history && !self.is_halted()).then_some(Allowance {
            accepted_ms: erasure.accepted_ms,
            duration_ms,
            longest_lease_ms: self.longest_lease_ms(),
            away_after_ms: self.away_after_ms(),
        })
    }

    /// The holders of those of `requests` that are new and not set aside. Ask before they are accepted.
    pub(crate) fn holders_to_reprieve(
        &self,
        asker: SiteId,
        requests: &[ErasureRequest],
    ) -> Vec<(SiteId, Pseudonym)> {
        if self.serving.reprieves.duration_ms() == 0 {
            return Vec::new();
        }
        let is_new = |request: &&ErasureRequest| {
            let id = request.pseudonym;
            self.erasures.get(id).is_none() && !self.persons.set_aside.contains(id)
        };
        // Only an alias, or a request that comes back, says where it was first made.
        let new = requests.iter().filter(|it| it.asked_at.is_none());
        let (stays, patients): (BTreeSet<_>, Vec<_>) = (new.filter(is_new))
            .map(|request| request.pseudonym)
            .partition_map(|id| match id.is_stay() {
                true => Either::Left(id),
                false => Either::Right(id),
            });
        let holders = |id| self.erasures.waiting_for(id).map(move |site| (site, id));
        let mut holders = Vec::from_iter(patients.into_iter().flat_map(holders));
        // A stay gets a handover, but no approved duration. It is on no roster: its holder has asked for it.
        if !stays.is_empty() && self.serving.reprieves.duration_at(LogIndex::MAX) == 0 {
            let is_alias = |request: &ErasureRequest| {
                let mut of_patient = stays.range(request.pseudonym.patient_range());
                (!request.asked && request.asked_at == Some(asker)) && of_patient.next().is_some()
            };
            let aliases = requests.iter().filter(is_new).filter(|it| is_alias(it));
            let ids = stays.iter().copied().chain(aliases.map(|it| it.pseudonym));
            holders.extend(ids.map(|id| (asker, id)));
        }
        holders
    }

    /// Ends an entry: gives those holders their reprieves, and then takes up any new duration.
    pub(crate) fn settle_reprieves(
        &mut self,
        log_index: LogIndex,
        holders: Vec<(SiteId, Pseudonym)>,
    ) {
        for (site, pseudonym) in holders {
            if let Some(allowance) = self.allowance_of(pseudonym) {
                let reprieve = Reprieve {
                    log_index,
                    pseudonym,
                };
                self.serving.reprieves.give(site, reprieve, allowance);
            }
        }
        self.reprieve_set_aside(log_index);
        let spec = &self.federation.plans().serving.spec;
        let hands_over = spec.base.is_some() && self.vocabulary() >= Vocabulary::FOURTH;
        let handover_ms = Millis::from(hands_over) * handover_ms(self.lease_ms());
        let approved_ms = spec.serve_while_retraining_ms();
        (self.serving.reprieves).set_durations(log_index, approved_ms, handover_ms);
    }

    /// Gives a reprieve to each holder that this entry has told to set a chart aside.
    fn reprieve_set_aside(&mut self, log_index: LogIndex) {
        let mut allowances = BTreeMap::<Pseudonym, Option<Allowance>>::new();
        for (charts, erased) in std::mem::take(&mut self.persons.set_aside.causes) {
            let allowance = self.allowance_beside(&erased);
            for chart in charts {
                let first = allowances.entry(chart).or_insert(allowance);
                *first =
                    std::cmp::min_by_key(*first, allowance, |each| each.map(Allowance::end_ms));
            }
        }
        for (&site, changes) in &self.persons.set_aside.changes {
            for (&pseudonym, &is_aside) in changes {
                if is_aside && let Some(&Some(allowance)) = allowances.get(&pseudonym) {
                    let reprieve = Reprieve {
                        log_index,
                        pseudonym,
                    };
                    self.serving.reprieves.give(site, reprieve, allowance);
                }
            }
        }
    }

    /// The allowance of the charts that are set aside because they are linked to the `erased`. It is
    /// the first of theirs to end, and there is none if any of them is called fenced already.
    fn allowance_beside(&self, erased: &BTreeSet<Pseudonym>) -> Option<Allowance> {
        let if_unfenced = |&pseudonym: &Pseudonym| {
            let allowance = self.allowance_of(pseudonym)?;
            (self.erasures.stage(pseudonym)? == Stage::Accepted).then_some(allowance)
        };
        let allowances: Vec<Allowance> = erased.iter().map(if_unfenced).collect::<Option<_>>()?;
        allowances.into_iter().min_by_key(|each| each.end_ms())
    }
}
