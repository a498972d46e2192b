//! What clients and sites are told of the erasures in the ledger.

use std::collections::BTreeMap;

use itertools::Itertools;

use super::State;
use super::previews::Remainders;
use crate::{Asker, ErasureStatus, Pseudonym, Remainder, RosterStatus, SiteId, Stage};

impl State {
    /// What a client is told of the erasure of `pseudonym`, and so of its whole person.
    pub fn status(&self, pseudonym: Pseudonym) -> Option<ErasureStatus> {
        self.status_with(pseudonym, &mut Remainders::new(self))
    }

    /// What is left of the person whom the erasure of `pseudonym` belongs to.
    pub fn remainder(&self, pseudonym: Pseudonym) -> Remainder {
        let members = self.erasures.covered_members(pseudonym);
        let mut members = members.map(|&(member, _)| member);
        let mut remainder = Remainders::new(self).of(members.clone());
        // Its holders may have lost their disks together with the ledger.
        remainder.found |= members.any(|member| self.was_held_earlier(member));
        remainder
    }

    fn asker(&self, pseudonym: Pseudonym) -> Option<Asker> {
        let erasure = self.erasures.get(pseudonym)?;
        let origin = self.erasures.origin(pseudonym);
        Some(Asker {
            site: erasure.asked_at,
            erased_with: origin.and_then(|origin| origin.erased_with),
            mark: origin.map(|origin| Asker::mark(pseudonym, origin.requester)),
        })
    }

    fn status_with(
        &self,
        pseudonym: Pseudonym,
        remainders: &mut Remainders,
    ) -> Option<ErasureStatus> {
        let erasures = &self.erasures;
        let (erasure, stage) = (erasures.get(pseudonym)?, erasures.stage(pseudonym)?);
        let (person, is_open) = (erasures.covered_members(pseudonym), stage < Stage::Complete);
        let unknown = erasures.unknown_holders(pseudonym).filter(|_| is_open);
        let unknown: Vec<SiteId> = unknown.collect();
        let addenda = self.addenda_of(pseudonym);
        let is_late = |site: &SiteId| addenda.iter().any(|addendum| addendum.site == *site);
        let holders = person.clone().flat_map(|&(member, _)| {
            let holders = erasures.waiting_for(member);
            holders.filter(move |&site| {
                is_open || !self.had_attested_in_lost_entries(pseudonym, member, site)
            })
        });
        let holders = holders.filter(|site| is_open || !is_late(site));
        let waiting_for: Vec<SiteId> = holders.chain(unknown.clone()).sorted().dedup().collect();
        assert!(
            is_open || waiting_for.is_empty(),
            "invariant 3: no erasure is complete until every holder has attested"
        );

        // Wall clocks jump, but an erasure's times should still read in order.
        let time_ms = |log_index| Some(self.time_ms(log_index)?.max(erasure.accepted_ms));
        let fenced = person.clone().map(|(_, member)| member.first_fenced).max();
        let fenced_ms = fenced.filter(|_| stage >= Stage::Fenced).and_then(time_ms);
        let purges =
            (person.clone()).flat_map(|&(member, _)| erasures.purges(member, erasure.completed));
        let purges: Option<Vec<_>> = purges.collect();
        let are_all_known = !is_open || (unknown.is_empty() && erasures.is_resolved(pseudonym));
        let purges = purges.filter(|_| are_all_known);
        let last_purge = purges.map(|purges| purges.into_iter().max());
        let purged_ms = last_purge.and_then(|last| time_ms(last.unwrap_or(erasure.accepted)));
        let completed_ms =
            time_ms(erasure.completed).and_then(|ms| fenced_ms.max(purged_ms).max(Some(ms)));
        let remainder = remainders.of(person.clone().map(|&(member, _)| member));
        let earlier = self.earlier_completion(pseudonym);
        let removed = waiting_for.iter().filter(|&&site| !self.belongs(site));
        Some(ErasureStatus {
            pseudonym,
            asker: self.asker(pseudonym)?,
            stage,
            outcome: erasure.outcome,
            unsure: self.unsure_sites(pseudonym, erasure.completed),
            addenda,
            identifiers: person.count() as u32,
            drafts: remainder.drafts,
            unfinished: remainder.unfinished,
            removed: removed.copied().collect(),
            unknown,
            waiting_for,
            accepted_ms: self
                .earlier_outcome(pseudonym)
                .map_or(erasure.accepted_ms, |(_, accepted_ms)| accepted_ms),
            fenced_ms: fenced_ms.map(|ms| earlier.map_or(ms, |times| times.fenced_ms)),
            purged_ms: purged_ms.map(|ms| earlier.map_or(ms, |times| times.purged_ms)),
            completed_ms: completed_ms.map(|ms| earlier.map_or(ms, |times| times.completed_ms)),
            earlier_completion: earlier
                .filter(|_| is_open)
                .map(|times| (times, self.find_outcome(pseudonym, remainders))),
        })
    }

    /// The same for many. A person is looked at once, however many of its identifiers are named.
    pub fn statuses(&self, pseudonyms: &[Pseudonym]) -> Vec<Option<ErasureStatus>> {
        let (mut found, mut remainders) = (BTreeMap::new(), Remainders::new(self));
        let status = |&pseudonym| {
            let person = self.erasures.covered_number(pseudonym);
            let Some(person) = person.filter(|_| !self.addenda.has_any(pseudonym)) else {
                return self.status_with(pseudonym, &mut remainders);
            };
            let own = self.erasures.get(pseudonym)?;
            let steps = (own.accepted, own.accepted_ms, own.completed);
            let alike = found.entry((
                person,
                steps,
                own.outcome,
                self.earlier_completion(pseudonym),
            ));
            let status = alike.or_insert_with(|| self.status_with(pseudonym, &mut remainders));
            let status = status.clone()?;
            Some(ErasureStatus {
                pseudonym,
                asker: self.asker(pseudonym)?,
                ..status
            })
        };
        pseudonyms.iter().map(status).collect()
    }

    /// Where each pseudonym of a site's roster stands.
    pub fn listings(&self, site: SiteId) -> Vec<(Pseudonym, RosterStatus)> {
        let pseudonyms = self
            .member(site)
            .into_iter()
            .flat_map(|member| member.roster.iter());
        pseudonyms
            .map(|bytes| Pseudonym(*bytes))
            .map(|pseudonym| (pseudonym, self.erasures.listing(site, pseudonym)))
            .collect()
    }
}
