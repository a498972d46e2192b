//! The identifiers that wait for a decision on a draft, and add nothing to the model meanwhile.
//!
//! An identifier is *set aside* while approving some draft would erase it. Its holders keep its
//! records, and train as if they had none. The set follows from the links, the rosters and the erasures
//! alone, so a recovery that brings those back brings it back too.
//!
//! A change to the set reaches a holder as an erasure does: the holder's slot is no longer clean,
//! the next version raises the low watermark, and a fence follows. An erasure that is not fenced yet
//! waits for that fence as well as for its own.

use std::collections::BTreeSet;
use std::rc::Rc;

use tamsin_protocol::{LogIndex, Pseudonym, SiteId, Vocabulary};

use crate::identities::stated::Person;
use crate::{State, ends};

/// A person who is not erased, and its pairs with erased identifiers.
struct Verdict {
    person: Rc<Person>,
    /// Each is an erased identifier and one of the person's.
    beside: Vec<[Pseudonym; 2]>,
    /// Those of them that are drafts.
    drafts: Vec<[Pseudonym; 2]>,
}

impl State {
    /// Whether the ledger has had its [`Event::BeginSettingAside`](tamsin_protocol::Event::BeginSettingAside).
    pub fn sets_aside(&self) -> bool {
        self.persons.set_aside.has_begun
    }

    /// The identifiers that `site` holds and must not train on, in order.
    pub fn set_aside_at(&self, site: SiteId) -> Vec<Pseudonym> {
        let first = (site, Pseudonym::default());
        let held = self
            .persons
            .set_aside
            .held
            .group(first, |(holder, _)| holder);
        held.map(|((_, pseudonym), _)| pseudonym).collect()
    }

    /// What the last entry changed of those: true for set aside, and false for taken back.
    pub fn set_aside_changes(&self, site: SiteId) -> Option<Vec<(Pseudonym, bool)>> {
        Some(Vec::from_iter(
            self.persons.set_aside.changes.get(&site)?.clone(),
        ))
    }

    pub(crate) fn begin_setting_aside(&mut self) {
        self.persons.set_aside.has_begun = true;
        for ends in self.waiting_pairs() {
            self.reconsider(&ends);
        }
    }

    /// Something has changed between these identifiers, or one of them has been erased.
    pub(crate) fn reconsider(&mut self, identifiers: &[Pseudonym]) {
        if self.log.vocabulary() < Vocabulary::THIRD {
            self.reconsider_by_inference(identifiers);
        } else if self.persons.set_aside.has_begun && self.persons.set_aside.has_waited {
            self.persons.set_aside.changed.extend(identifiers);
        }
    }

    /// Every identifier that is set aside, in order.
    pub(crate) fn all_set_aside(&self) -> Vec<Pseudonym> {
        let all = &self.persons.set_aside.identifiers;
        Vec::from_iter(all.starting_at(Pseudonym::default()).map(|(id, ())| id))
    }

    /// The rules have changed, or what they rest on everywhere.
    pub(crate) fn reconsider_all(&mut self) {
        self.reconsider(&self.all_set_aside());
    }

    /// These identifiers have gained a holder.
    pub(crate) fn reconsider_enrolled(&mut self, pseudonyms: &[Pseudonym]) {
        match self.log.vocabulary() < Vocabulary::THIRD {
            true => self.reconsider_enrolled_by_inference(pseudonyms),
            false => self.reconsider(pseudonyms),
        }
    }

    /// `site` has turned out not to hold this identifier.
    pub(crate) fn reconsider_unenrolled(
        &mut self,
        log_index: LogIndex,
        site: SiteId,
        id: Pseudonym,
    ) {
        if self.persons.set_aside.held.get((site, id)).is_some() {
            self.persons.set_aside.held.remove((site, id));
            self.tell_holder(log_index, site, id, false);
        }
        self.reconsider(&[id]);
    }

    /// Brings the set up to date with every call of [`Self::reconsider`] so far.
    pub(crate) fn settle_set_aside(&mut self, log_index: LogIndex) {
        if self.log.vocabulary() < Vocabulary::THIRD {
            return self.settle_by_inference(log_index);
        }
        let changed = std::mem::take(&mut self.persons.set_aside.changed);
        let verdicts = self.judge_around(&changed);
        for id in changed {
            if self.erasures.locate(id).is_some() {
                self.erasures.note_news(id);
                self.forget_set_aside(id);
            }
        }
        for verdict in verdicts {
            self.carry_out(log_index, verdict);
        }
    }

    /// Judges every person whose drafts the `changed` identifiers may have opened, closed, widened or narrowed.
    fn judge_around(&self, changed: &BTreeSet<Pseudonym>) -> Vec<Verdict> {
        let (identities, set_aside) = (self.lasting_identities(), &self.persons.set_aside);
        let is_erased = |id| self.erasures.locate(id).is_some();
        let aside_beside = |id| {
            self.persons
                .links
                .neighbours(id)
                .filter(|&it| set_aside.contains(it))
        };
        let mut open = Vec::new();
        for &id in changed {
            // A third chart or a new holder can decide whether a pair is stated.
            let near = || self.persons.links.neighbours(id);
            let matters = set_aside.contains(id)
                || near().any(|it| set_aside.has_cut_person || is_erased(it));
            open.extend(matters.then_some(id).into_iter().chain(aside_beside(id)));
            if set_aside.has_cut_person {
                open.extend(near());
            }
        }
        let (mut seen, mut verdicts) = (BTreeSet::new(), Vec::new());
        while let Some(start) = open.pop() {
            if seen.contains(&start) || is_erased(start) {
                continue;
            }
            let person = identities.person(start);
            seen.extend(person.ids.iter().copied());
            let beside = person.ids.iter().flat_map(|&id| {
                let erased = self
                    .persons
                    .links
                    .neighbours(id)
                    .filter(move |&it| is_erased(it));
                erased.map(move |erased| [erased, id])
            });
            let beside = Vec::from_iter(beside);
            let mut drafts = beside.clone();
            drafts.retain(|&[erased, id]| !identities.is_idle(erased, id));
            if drafts.is_empty() || person.is_cut {
                // Others may have been set aside only as a part of this person.
                let was_aside = person.ids.iter().filter(|&&id| set_aside.contains(id));
                open.extend(was_aside.flat_map(|&id| aside_beside(id)));
            }
            verdicts.push(Verdict {
                person,
                beside,
                drafts,
            });
        }
        verdicts
    }

    fn carry_out(&mut self, log_index: LogIndex, verdict: Verdict) {
        let (person, drafts) = (verdict.person, verdict.drafts);
        for [erased, _] in verdict.beside {
            self.erasures.note_news(erased);
        }
        if drafts.is_empty() {
            person
                .ids
                .iter()
                .for_each(|&id| self.take_back(log_index, id));
            return;
        }
        // A number that was idle has a draft from now on.
        for &[erased, id] in &drafts {
            let pair = self.persons.links.pair(ends(erased, id));
            for link in pair.lists_in_drafts() {
                self.file_draft(&pair, link);
            }
        }
        self.persons.set_aside.has_cut_person |= person.is_cut;
        let erased = BTreeSet::from_iter(drafts.iter().map(|&[erased, _]| erased));
        if self.serving.reprieves.duration_ms() > 0 {
            let causes = &mut self.persons.set_aside.causes;
            causes.push((person.ids.clone(), erased.clone()));
        }
        let orders = person.ids.iter().map(|&id| self.put_aside(log_index, id));
        let orders = orders.flatten().collect();
        self.delay_fences(&erased, orders);
    }

    /// Returns each holder, with the log index at which it was told.
    pub(crate) fn put_aside(
        &mut self,
        log_index: LogIndex,
        pseudonym: Pseudonym,
    ) -> Vec<(SiteId, LogIndex)> {
        self.persons.set_aside.count += u64::from(!self.persons.set_aside.contains(pseudonym));
        self.persons.set_aside.identifiers.insert(pseudonym, ());
        let mut orders = Vec::new();
        for site in Vec::from_iter(self.erasures.waiting_for(pseudonym)) {
            let told_at = self.persons.set_aside.held.get((site, pseudonym));
            if told_at.is_none() {
                self.persons
                    .set_aside
                    .held
                    .insert((site, pseudonym), log_index);
                let unfenced = self.persons.set_aside.unfenced.entry(site).or_default();
                unfenced.orders.entry(log_index).or_default();
                self.tell_holder(log_index, site, pseudonym, true);
            }
            orders.push((site, told_at.unwrap_or(log_index)));
        }
        orders
    }

    pub(crate) fn take_back(&mut self, log_index: LogIndex, pseudonym: Pseudonym) {
        for site in self.forget_set_aside(pseudonym) {
            self.tell_holder(log_index, site, pseudonym, false);
        }
    }

    /// Takes `pseudonym` out of the set, and returns the holders that had set it aside.
    pub(crate) fn forget_set_aside(&mut self, pseudonym: Pseudonym) -> Vec<SiteId> {
        if !self.persons.set_aside.contains(pseudonym) {
            return Vec::new();
        }
        self.persons.set_aside.count -= 1;
        self.persons.set_aside.identifiers.remove(pseudonym);
        let holders = Vec::from_iter(self.erasures.waiting_for(pseudonym));
        for &site in &holders {
            self.persons.set_aside.held.remove((site, pseudonym));
        }
        holders
    }

    fn tell_holder(&mut self, log_index: LogIndex, site: SiteId, id: Pseudonym, is_aside: bool) {
        let changes = self.persons.set_aside.changes.entry(site).or_default();
        changes.insert(id, is_aside);
        self.erasures.ask_for_new_offer(log_index, site);
    }

    /// Has the erasures of `erased` wait for those of the holders' `orders` that are not fenced yet.
    pub(crate) fn delay_fences(
        &mut self,
        erased: &BTreeSet<Pseudonym>,
        orders: BTreeSet<(SiteId, LogIndex)>,
    ) {
        let open = erased
            .iter()
            .filter_map(|&id| self.erasures.member_to_delay(id));
        let open = BTreeSet::from_iter(open);
        for (site, told_at) in orders {
            let unfenced = self.persons.set_aside.unfenced.get_mut(&site);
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
    pub(crate) fn fence_set_aside(&mut self, log_index: LogIndex, watermark: LogIndex) {
        let mut freed = Vec::new();
        self.persons.set_aside.unfenced.retain(|_, holder| {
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
