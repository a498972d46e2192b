//! The faults that aim at the keepers, and the promise that enough disks have what was confirmed.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_protocol::{Event, Millis, PatientLink, Position, Pseudonym, State};

use crate::disk::Disk;
use crate::env::Node;
use crate::oracle::Told;
use crate::world::World;
use crate::{Patients, Violation};

/// Something of which sites keep copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fact {
    Request(Pseudonym),
    Completion(Pseudonym),
    /// A word on a link. A later word on the same link stands in for it.
    Word([Pseudonym; 2], Position),
}

/// The facts on one disk.
struct Contents {
    requested: Patients,
    completed: Patients,
    links: Vec<PatientLink>,
}

impl Contents {
    fn of(disk: &Disk) -> Self {
        Self {
            requested: disk.recovery_log.requested(),
            completed: disk.recovery_log.completed(),
            links: disk.recovery_log.links(),
        }
    }

    fn has(&self, fact: Fact) -> bool {
        match fact {
            Fact::Request(pseudonym) => self.requested.has(pseudonym),
            Fact::Completion(pseudonym) => self.completed.has(pseudonym),
            Fact::Word(ends, position) => {
                let mut links = self.links.iter();
                links.any(|link| link.ends == ends && link.position >= position)
            }
        }
    }
}

/// How many disks must have each fact that a client was told.
#[derive(Default)]
pub(crate) struct Copies {
    /// The smallest majority of keepers since the fact was written, and how many disks have lost it.
    owed: BTreeMap<Fact, (usize, usize)>,
    confirmed: BTreeSet<Fact>,
    /// Whether something has happened that could leave too few.
    pub are_due: bool,
}

impl Copies {
    /// `ledger` has taken an entry with these events, after which it says `told`.
    pub fn follow(&mut self, ledger: &State, events: &[Event], told: Told) {
        let keepers = ledger.keepers();
        let present = keepers.iter().filter(|&&site| ledger.belongs(site));
        // One or two hospitals rely on the asker's own disk, which `Violation::NotDurable` covers.
        let majority = match present.count() {
            0..=2 => 0,
            count => count / 2 + 1,
        };
        let words = events.iter().flat_map(|event| match event {
            Event::Link(links) => &links[..],
            _ => &[],
        });
        let words = words.map(|link| Fact::Word(link.ends, link.position));
        for fact in facts_in(told).chain(words) {
            self.owed.entry(fact).or_insert((majority, 0));
        }
        let unconfirmed = self.owed.iter_mut();
        for (_, (owed, _)) in unconfirmed.filter(|(fact, _)| !self.confirmed.contains(fact)) {
            *owed = majority.min(*owed);
        }
    }

    pub fn confirm(&mut self, told: Told) {
        self.confirmed.extend(facts_in(told));
        self.are_due = true;
    }

    pub fn confirm_links<'a>(&mut self, links: impl Iterator<Item = &'a PatientLink>) {
        let words = links.map(|link| Fact::Word(link.ends, link.position));
        self.confirmed.extend(words);
        self.are_due = true;
    }

    /// A fault has put the disk `after` in place of `before`.
    pub fn lose(&mut self, before: &Disk, after: &Disk) {
        let (before, after) = (Contents::of(before), Contents::of(after));
        for (&fact, (_, lost)) in &mut self.owed {
            *lost += usize::from(before.has(fact) && !after.has(fact));
        }
    }

    pub fn check(&mut self, disks: &[Disk]) -> Result<(), Violation> {
        if !std::mem::take(&mut self.are_due) {
            return Ok(());
        }
        let disks = Vec::from_iter(disks.iter().map(Contents::of));
        for &fact in &self.confirmed {
            let (owed, lost) = self.owed.get(&fact).copied().unwrap_or_default();
            let found = disks.iter().filter(|disk| disk.has(fact)).count();
            if found + lost < owed {
                return Err(Violation::TooFewCopies(format!("{fact:?}"), found));
            }
        }
        Ok(())
    }
}

fn facts_in(told: Told) -> impl Iterator<Item = Fact> {
    let requests = told.accepted.pseudonyms().map(Fact::Request);
    requests.chain(told.complete.pseudonyms().map(Fact::Completion))
}

impl World<'_> {
    /// Up to `most` of the keepers that have a machine, drawn at random.
    fn some_keepers(&mut self, most: u64) -> Vec<usize> {
        let keepers = self.env.oracle.ledger.keepers().iter();
        let mut keepers = Vec::from_iter(keepers.map(|site| usize::from(site.0) - 1));
        keepers.retain(|&site| site < self.admitted);
        let count = self.env.dice.within(1..=most) as usize;
        while keepers.len() > count {
            keepers.remove(self.env.dice.index(keepers.len()));
        }
        keepers
    }

    /// They stay down for long enough to be replaced, and some come back with another disk.
    pub(crate) fn strike_keepers(&mut self, until: Millis) {
        let until = until + self.env.dice.pick(&[0, 3_000, 12_000]);
        for site in self.some_keepers(4) {
            match self.env.dice.one_in(4) {
                true => self.swap_disk(site, until),
                false => self.crash(Node::Site(site), until),
            }
        }
    }

    pub(crate) fn reboot_hubs(&mut self, until: Millis) {
        (0..self.hubs.len()).for_each(|hub| self.crash(Node::Hub(hub), until));
        self.env.is_intact = false;
    }

    /// The ledger goes back to what some site last saw. All who know better stay down for longer than
    /// the hubs listen, but for one keeper, which goes back too and takes that for a reboot. Returns how
    /// long they stay down.
    pub(crate) fn roll_back_with_a_keeper(&mut self, until: Millis) -> Millis {
        let seen = self.sizes_seen();
        let mut sizes = seen.clone();
        sizes.sort_unstable();
        // The more sites know nothing of the loss, the likelier a survey is to end without the others.
        let rank = self
            .env
            .dice
            .within(sizes.len() as u64 / 3..=sizes.len() as u64 - 1);
        let length = sizes[rank as usize].min(self.ledger.entries().len());
        let back_at = until + 3 * self.env.scenario.lease_ms + 3_000;

        let is_old_enough = |backup: &&Disk| {
            let head = backup.recovery_log.memory.head;
            head.is_some_and(|signed| signed.head.size as usize <= length)
        };
        // The promises allow for one such disk at a time.
        let may_deceive = !self
            .disks
            .iter()
            .any(|disk| disk.recovery_log.is_old_unawares);
        let keepers = self.some_keepers(7).into_iter();
        let deceived = keepers
            .filter(|&site| may_deceive && seen[site] > length && !self.is_spared(Node::Site(site)))
            .find_map(|site| {
                Some((
                    site,
                    self.backups[site].iter().rfind(is_old_enough)?.clone(),
                ))
            });
        if let Some((site, mut backup)) = deceived {
            backup.recovery_log.is_old_unawares = true;
            self.replace_disk(site, backup, until);
        }
        for site in (0..self.admitted).filter(|&site| seen[site] > length) {
            self.crash(Node::Site(site), back_at);
        }
        self.roll_back_to(length, until);
        back_at - self.env.now
    }
}
