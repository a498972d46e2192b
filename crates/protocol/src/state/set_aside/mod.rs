//! The identifiers that wait for a decision on a draft, and add nothing to the model meanwhile.
//!
//! An identifier is *set aside* while approving some draft would erase it. Its holders keep its
//! records, and train as if they had none. The set follows from the links and the erasures alone, so
//! a recovery that brings those back brings it back too.
//!
//! A change to the set reaches a holder as an erasure does: the holder's slot is no longer clean,
//! the next version raises the low watermark, and a fence follows. An erasure that is not fenced yet
//! waits for that fence as well as for its own.
//!
//! One entry judges only so many drafts. It [postpones](postponed) the rest.

mod postponed;
mod spared;

use std::collections::BTreeSet;

use spared::OutOfEffort;

use super::waiting_charts::SetAside;
use super::{Effort, Graph, State};
use crate::{CARRIERS_MAX, LogIndex, Pseudonym, SiteId, Vocabulary};

/// An identifier with more pairs than this is a placeholder, across which nothing is judged.
pub(super) const NEIGHBOURS_MAX: usize = 4 * CARRIERS_MAX;

impl State {
    /// Whether the ledger has had its [`Event::BeginSettingAside`](crate::Event::BeginSettingAside).
    pub(crate) fn sets_aside(&self) -> bool {
        self.set_aside.has_begun
    }

    /// The identifiers that `site` holds and must not train on, in order.
    pub fn set_aside_at(&self, site: SiteId) -> Vec<Pseudonym> {
        let first = (site, Pseudonym::default());
        let held = self.set_aside.held.group(first, |(holder, _)| holder);
        held.map(|((_, pseudonym), _)| pseudonym).collect()
    }

    /// What the last entry changed of those: true for set aside, and false for taken back.
    pub(crate) fn set_aside_changes(&self, site: SiteId) -> Option<Vec<(Pseudonym, bool)>> {
        Some(Vec::from_iter(self.set_aside.changes.get(&site)?.clone()))
    }

    pub(super) fn begin_setting_aside(&mut self) {
        self.set_aside.has_begun = true;
        for ends in self.waiting_pairs() {
            self.reconsider(&ends);
        }
    }

    /// Something has changed between these identifiers, or one of them has been erased.
    pub(super) fn reconsider(&mut self, identifiers: &[Pseudonym]) {
        self.note_changed(identifiers);
        let matters =
            |&id: &Pseudonym| self.set_aside.concerns(id) || self.erasures.get(id).is_some();
        if self.set_aside.has_begun && identifiers.iter().any(matters) {
            let SetAside {
                touched,
                behind_drafts,
                ..
            } = &mut self.set_aside;
            touched.extend(identifiers);
            touched.extend(
                identifiers
                    .iter()
                    .flat_map(|&id| behind_drafts.waiting_ahead_of(id)),
            );
        }
    }

    fn note_changed(&mut self, identifiers: &[Pseudonym]) {
        if self.set_aside.count > 0
            && self.vocabulary() >= Vocabulary::SECOND
            && self.links.graph().has_charts()
        {
            self.set_aside.changed.extend(identifiers);
        }
    }

    /// What a draft would erase also depends on the other carriers of its numbers, on their links, and on
    /// who holds those numbers. So a change has every draft within two pairs of it judged again.
    fn touch_drafts_near_changes(&mut self) {
        let mut near = std::mem::take(&mut self.set_aside.changed);
        let mut frontier = Vec::from_iter(near.iter().copied());
        for _ in 0..2 {
            let around = |id| Vec::from_iter(self.links.neighbours(id).take(NEIGHBOURS_MAX + 1));
            let next = frontier.into_iter().map(around);
            let next = next.filter(|ids| ids.len() <= NEIGHBOURS_MAX).flatten();
            frontier = next.filter(|&id| near.insert(id)).collect();
        }
        near.retain(|&id| self.set_aside.concerns(id));
        let SetAside {
            touched,
            behind_drafts,
            ..
        } = &mut self.set_aside;
        for id in near {
            touched.extend(behind_drafts.waiting_ahead_of(id).chain([id]));
        }
    }

    /// These identifiers have gained a holder.
    pub(super) fn reconsider_enrolled(&mut self, pseudonyms: &[Pseudonym]) {
        self.note_changed(pseudonyms);
        for &pseudonym in pseudonyms {
            if self.set_aside.concerns(pseudonym) {
                self.set_aside.touched.insert(pseudonym);
            }
        }
    }

    /// `site` has turned out not to hold this identifier.
    pub(super) fn reconsider_unenrolled(
        &mut self,
        log_index: LogIndex,
        site: SiteId,
        id: Pseudonym,
    ) {
        if self.set_aside.held.get((site, id)).is_some() {
            self.set_aside.held.remove((site, id));
            self.tell_holder(log_index, site, id, false);
        }
        self.reconsider(&[id]);
    }

    /// The identifiers that erasing `start` would erase, itself among them, and the erased
    /// identifiers to which any of those is linked.
    pub(super) fn waiting_with(
        &self,
        graph: &Graph,
        start: Pseudonym,
    ) -> (BTreeSet<Pseudonym>, BTreeSet<Pseudonym>) {
        let mut erased = BTreeSet::new();
        let group = graph.reach_with_numbers(start, |link, to| {
            let is_erased = self.erasures.get(to).is_some();
            erased.extend(is_erased.then_some(to));
            !is_erased && !link.late
        });
        (group, erased)
    }

    /// Brings the set up to date with every call of [`Self::reconsider`] so far.
    pub(super) fn settle_set_aside(&mut self, log_index: LogIndex) {
        self.touch_drafts_near_changes();
        let effort = Effort::default();
        self.settle_touched(log_index, &effort);
        self.judge_postponed(log_index, &effort);
    }

    fn settle_touched(&mut self, log_index: LogIndex, effort: &Effort) {
        while let Some(start) = self.set_aside.touched.pop_first() {
            if self.erasures.get(start).is_some() {
                self.erasures.note_news(start);
                self.forget_set_aside(start);
                self.note_spared(start, false);
                self.note_behind_draft(effort, &BTreeSet::from([start]), &BTreeSet::new());
                continue;
            }
            let (group, erased) = self.waiting_with(&self.links.graph(), start);
            erased.iter().for_each(|&id| self.erasures.note_news(id));
            let mut orders = BTreeSet::new();
            let (behind, reached) = self.note_behind_draft(effort, &group, &erased);
            if self.reprieves.duration_ms() > 0 && !erased.is_empty() {
                let causes = &mut self.set_aside.causes;
                causes.push((reached.as_ref().unwrap_or(&group) | &behind, erased.clone()));
            }
            for pseudonym in behind {
                orders.extend(self.put_aside(log_index, pseudonym));
            }
            for pseudonym in group {
                let is_behind = self
                    .set_aside
                    .behind_drafts
                    .waiting_ahead_of(pseudonym)
                    .next()
                    .is_some();
                self.set_aside.touched.remove(&pseudonym);
                let is_spared = reached
                    .as_ref()
                    .is_some_and(|all| !all.contains(&pseudonym));
                self.note_spared(pseudonym, is_spared);
                match (erased.is_empty() || is_spared) && !is_behind {
                    true => self.take_back(log_index, pseudonym),
                    false => orders.extend(self.put_aside(log_index, pseudonym)),
                }
            }
            self.delay_fences(&erased, orders);
        }
    }

    /// Finds and returns the charts behind the draft of `group`, which has none unless it is linked to
    /// some `erased` identifiers. If a feed's link stops the approval short, it also returns all that is reached.
    fn note_behind_draft(
        &mut self,
        effort: &Effort,
        group: &BTreeSet<Pseudonym>,
        erased: &BTreeSet<Pseudonym>,
    ) -> (BTreeSet<Pseudonym>, Option<BTreeSet<Pseudonym>>) {
        let search = || effort.search(&self.links.graph(), |graph| self.behind_draft(graph, group));
        let may_postpone = effort.is_low() && self.vocabulary() >= Vocabulary::SECOND;
        let found = (!erased.is_empty()).then(search);
        // This comes second, or the effort that it takes could have the draft postponed in every entry.
        let reached = self.reach_short_of_bridges(effort, group);
        let behind = match (found, &reached) {
            (_, Ok(Some(reached))) => reached - group,
            (Some(None), _) | (Some(_), Err(OutOfEffort)) if may_postpone => {
                self.postpone(group, erased)
            }
            (found, _) => found.flatten().unwrap_or_default(),
        };
        let reached = reached.ok().flatten();
        let freed = self.set_aside.behind_drafts.replace(group, &behind);
        self.set_aside.touched.extend(freed);
        (behind, reached)
    }

    /// Returns each holder, with the log index at which it was told.
    fn put_aside(&mut self, log_index: LogIndex, pseudonym: Pseudonym) -> Vec<(SiteId, LogIndex)> {
        self.set_aside.count += u64::from(!self.set_aside.contains(pseudonym));
        self.set_aside.identifiers.insert(pseudonym, ());
        let mut orders = Vec::new();
        for site in Vec::from_iter(self.erasures.waiting_for(pseudonym)) {
            let told_at = self.set_aside.held.get((site, pseudonym));
            if told_at.is_none() {
                self.set_aside.held.insert((site, pseudonym), log_index);
                let unfenced = self.set_aside.unfenced.entry(site).or_default();
                unfenced.orders.entry(log_index).or_default();
                self.tell_holder(log_index, site, pseudonym, true);
            }
            orders.push((site, told_at.unwrap_or(log_index)));
        }
        orders
    }

    fn take_back(&mut self, log_index: LogIndex, pseudonym: Pseudonym) {
        for site in self.forget_set_aside(pseudonym) {
            self.tell_holder(log_index, site, pseudonym, false);
        }
    }

    /// Takes `pseudonym` out of the set, and returns the holders that had set it aside.
    fn forget_set_aside(&mut self, pseudonym: Pseudonym) -> Vec<SiteId> {
        if !self.set_aside.contains(pseudonym) {
            return Vec::new();
        }
        self.set_aside.count -= 1;
        self.set_aside.identifiers.remove(pseudonym);
        let holders = Vec::from_iter(self.erasures.waiting_for(pseudonym));
        for &site in &holders {
            self.set_aside.held.remove((site, pseudonym));
        }
        holders
    }

    fn tell_holder(&mut self, log_index: LogIndex, site: SiteId, id: Pseudonym, is_aside: bool) {
        let changes = self.set_aside.changes.entry(site).or_default();
        changes.insert(id, is_aside);
        self.erasures.ask_for_new_offer(log_index, site);
    }

    /// Has the erasures of `erased` wait for those of the holders' `orders` that are not fenced yet.
    fn delay_fences(&mut self, erased: &BTreeSet<Pseudonym>, orders: BTreeSet<(SiteId, LogIndex)>) {
        let open = erased
            .iter()
            .filter_map(|&id| self.erasures.member_to_delay(id));
        let open = BTreeSet::from_iter(open);
        for (site, told_at) in orders {
            let unfenced = self.set_aside.unfenced.get_mut(&site);
            let Some(waiting) = unfenced.and_then(|holder| holder.orders.get_mut(&told_at)) else {
                continue;
            };
            for &pseudonym in &open {
                if waiting.insert(pseudonym) {
                    self.erasures.delay_fence(pseudonym);
                }
            }
        }
    }

    /// No site serves a version from before `watermark` any more.
    pub(super) fn fence_set_aside(&mut self, log_index: LogIndex, watermark: LogIndex) {
        let mut freed = Vec::new();
        self.set_aside.unfenced.retain(|_, holder| {
            while let Some((_, through)) = holder.versions.pop_front_if(|(at, _)| *at <= watermark)
            {
                let done = holder.orders.extract_if(..=through, |_, _| true);
                freed.extend(done.flat_map(|(_, waiting)| waiting));
            }
            !holder.orders.is_empty()
        });
        self.erasures.end_fence_delays(log_index, freed);
    }
}
