//! Making, withdrawing and restoring links.
//!
//! The ledger puts a link either before the erasure of one of its ends or after it. Before, the
//! erasure follows it. After, it is late, and leads to a request of its own or to a draft. So a
//! link that races an erasure is never lost.

use std::cmp::max_by_key;
use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;

use super::entry_builder::{EntryBuilder, LinkReply, Outcome};
use super::quota::{Priority, Quotas};
use crate::state::{Graph, ends};
use crate::{
    Event, LinkChange, LinkRefusal, LinkState, PERSON_IDENTIFIERS_MAX, PatientLink, Pseudonym,
    Reply, Revision, SiteId,
};

/// Links that join the entry all together, or not at all.
struct Attempt<'a> {
    graph: Graph<'a>,
    changed: Vec<PatientLink>,
}

impl Attempt<'_> {
    fn set(&mut self, link: PatientLink) {
        self.graph.set(link);
        self.changed.push(link);
    }
}

fn pairs(person: &[Pseudonym]) -> impl Iterator<Item = [Pseudonym; 2]> {
    let pairs = person.iter().tuple_combinations();
    pairs
        .filter(|(one, other)| one != other)
        .map(|(&one, &other)| ends(one, other))
}

fn refuse<T>(row: usize, refusal: LinkRefusal) -> Result<T, Reply> {
    Err(Reply::LinkRefused(row, refusal))
}

impl<'a> EntryBuilder<'a> {
    pub(super) fn change_links(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        change: &LinkChange,
    ) -> Result<LinkReply, Reply> {
        match *change {
            LinkChange::Add {
                ref persons,
                may_erase,
            } => self.link(quotas, site, persons, may_erase),
            LinkChange::Withdraw(ref persons) => self.withdraw(quotas, site, persons),
            LinkChange::Dismiss(pseudonym) => self.dismiss(quotas, site, pseudonym),
        }
    }

    fn link(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        persons: &[Vec<Pseudonym>],
        may_erase: bool,
    ) -> Result<LinkReply, Reply> {
        let (mut attempt, mut reply) = (self.attempt(), LinkReply::default());
        for ends in persons.iter().flat_map(|person| pairs(person)) {
            let was = attempt.graph.get(ends).map(|link| link.state);
            let is_late = ends.iter().any(|&end| self.is_erased(end));
            let state = match is_late && was != Some(LinkState::Active) {
                true => LinkState::Late,
                false => LinkState::Active,
            };
            self.revise(&mut attempt, site, ends, state);
            reply.links.push(ends);
        }
        // Erased identifiers count too, or a placeholder that was once erased would erase all who
        // are linked to it, one by one.
        let mut counted = BTreeSet::new();
        for (row, &first) in persons.iter().enumerate().flat_map(first_of_row) {
            if !counted.contains(&first) {
                let person = attempt.graph.person(first);
                if person.len() > PERSON_IDENTIFIERS_MAX {
                    return refuse(row, LinkRefusal::TooMany);
                }
                counted.extend(person);
            }
        }
        self.commit_links(quotas, site, attempt, Priority::Ordinary)?;

        let mut late = Vec::new();
        for person in persons {
            let (erased, others): (Vec<_>, Vec<_>) =
                person.iter().partition(|&&member| self.is_erased(member));
            // One request covers the others of the list, which are now linked to it.
            late.extend(others.first().filter(|_| !erased.is_empty()));
            reply.erased.extend(erased);
        }
        let late: Vec<Pseudonym> = late.into_iter().unique().collect();
        if may_erase {
            self.erase(quotas, site, &late)?;
            let earlier = (persons.iter()).flat_map(|person| self.opened_before(site, person));
            reply.opened = earlier.chain(late).unique().collect();
        } else {
            reply.drafts = late;
        }
        Ok(reply)
    }

    /// The requests that `site` has already opened by the late links of this list. The reply that
    /// named them may have been lost, and the audit trail with it.
    fn opened_before(&self, site: SiteId, person: &[Pseudonym]) -> impl Iterator<Item = Pseudonym> {
        let links = pairs(person).filter_map(|ends| self.links.get(ends));
        let late = links.filter(|link| link.state == LinkState::Late);
        late.filter_map(move |link| {
            let [one, other] = (link.ends).map(|end| Some((end, self.state.erasures().get(end)?)));
            let (end, erasure) = max_by_key(one?, other?, |(_, erasure)| erasure.accepted);
            let follows = erasure.accepted_ms >= link.changed_ms;
            (follows && erasure.asked && erasure.taken_at == site).then_some(end)
        })
    }

    fn withdraw(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        persons: &[Vec<Pseudonym>],
    ) -> Result<LinkReply, Reply> {
        let has_erased = |person: &Vec<_>| person.iter().any(|&member| self.is_erased(member));
        if let Some(row) = persons.iter().position(has_erased) {
            return refuse(row, LinkRefusal::Erased);
        }
        let links = persons.iter().flat_map(|person| pairs(person)).collect();
        let mut reply = self.withdraw_all(quotas, site, links)?;
        // Each identifier's person is named by its least identifier, and found only once.
        let mut names = BTreeMap::new();
        for (row, list) in persons.iter().enumerate() {
            for &member in list {
                if !names.contains_key(&member) {
                    let person = self.links.person(member);
                    names.extend(person.iter().map(|&other| (other, person.first().copied())));
                }
            }
            if !list
                .iter()
                .unique()
                .map(|member| names[member])
                .all_unique()
            {
                reply.still_linked.push(row);
            }
        }
        Ok(reply)
    }

    fn dismiss(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        pseudonym: Pseudonym,
    ) -> Result<LinkReply, Reply> {
        if self.is_erased(pseudonym) {
            return refuse(0, LinkRefusal::Erased);
        }
        // A draft stands for all who would be erased with it, so all their late links go.
        let person = (self.links).reach(pseudonym, |_, state| state == LinkState::Active);
        let late = person.iter().flat_map(|&member| {
            let neighbours = self.links.neighbours(member);
            let late = neighbours.filter(|&(_, state)| state == LinkState::Late);
            late.map(move |(other, _)| ends(member, other))
        });
        self.withdraw_all(quotas, site, late.collect())
    }

    fn withdraw_all(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        links: Vec<[Pseudonym; 2]>,
    ) -> Result<LinkReply, Reply> {
        let mut attempt = self.attempt();
        for &ends in &links {
            self.revise(&mut attempt, site, ends, LinkState::Withdrawn);
        }
        self.commit_links(quotas, site, attempt, Priority::Vital)?;
        Ok(LinkReply {
            links,
            ..LinkReply::default()
        })
    }

    /// Puts back those of `links` that are later than the ledger's own.
    pub(super) fn restore_links(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        links: Vec<PatientLink>,
    ) -> Outcome {
        let mut attempt = self.attempt();
        for link in links {
            let known = attempt.graph.get(link.ends);
            if known.is_none_or(|known| known.revision < link.revision) {
                attempt.set(link);
            }
        }
        self.commit_links(quotas, site, attempt, Priority::Vital)
    }

    fn attempt(&self) -> Attempt<'a> {
        Attempt {
            graph: self.links.clone(),
            changed: Vec::new(),
        }
    }

    /// After a recovery even a repetition is written, and so is the withdrawal of a link that the
    /// ledger does not know: a site that is still away may have an older word to the contrary.
    fn revise(&self, attempt: &mut Attempt, site: SiteId, ends: [Pseudonym; 2], state: LinkState) {
        let (known, epoch) = (attempt.graph.get(ends), self.state.epoch());
        let same = known.filter(|known| known.state == state);
        if same.is_some_and(|same| same.revision.epoch >= epoch && !self.lacks_draft(site, same)) {
            return;
        }
        let was = known.map_or_else(Revision::default, |known| known.revision);
        attempt.set(PatientLink {
            ends,
            state,
            by: site,
            changed_ms: same.map_or(self.wall_ms, |same| same.changed_ms),
            revision: Revision {
                epoch: epoch.max(was.epoch),
                changes: was.changes + 1,
            },
        });
    }

    /// Whether `link` is a draft, but not yet at `site`. It is filed with whoever writes it.
    fn lacks_draft(&self, site: SiteId, link: PatientLink) -> bool {
        let is_draft =
            link.state == LinkState::Late && !link.ends.iter().all(|&end| self.is_erased(end));
        is_draft && link.by != site && !self.state.has_draft(site, link)
    }

    fn commit_links(
        &mut self,
        quotas: &mut Quotas,
        site: SiteId,
        attempt: Attempt<'a>,
        priority: Priority,
    ) -> Outcome {
        if !attempt.changed.is_empty() {
            self.charge(quotas, site, Event::Link(attempt.changed), priority)?;
            self.links = attempt.graph;
        }
        Ok(())
    }
}

fn first_of_row((row, person): (usize, &Vec<Pseudonym>)) -> Option<(usize, &Pseudonym)> {
    Some((row, person.first()?))
}
