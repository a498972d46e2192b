//! The faults that aim at the keepers, and the promises that rest on them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use tamsin_protocol::{Event, LogIndex, Millis, PatientLink, Position, Pseudonym, SiteId};
use tamsin_state::State;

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
        let hospitals = ledger.governance().membership().present().count();
        let majority = match ledger.keepers().len() {
            // One or two hospitals rely on the asker's own disk, which `Violation::NotDurable` covers.
            _ if hospitals <= 2 => 0,
            1 | 2 => 1,
            0 => hospitals.min(7) / 2 + 1,
            keepers => keepers / 2 + 1,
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

/// The decisions that a leader has held the keepers to guard, which no survey by them may overlook.
#[derive(Default)]
pub(crate) struct Guarded {
    /// The last of them in this history.
    last: LogIndex,
    /// Whether the ledger has lost one, and has neither halted nor ended a survey since.
    is_lost: bool,
    /// The later decisions, each with the site and the patients that it enrols, if any.
    later: Vec<(LogIndex, Option<(SiteId, Patients)>)>,
    /// Whose records each site has been allowed to write since it last enrolled them, in any history.
    allowed: BTreeMap<SiteId, Patients>,
}

/// The patients of whom `attestation` says that their site never stored a record.
pub fn never_stored(attestation: &tamsin_protocol::Attestation) -> Patients {
    let no_work = tamsin_protocol::Work::nothing_stored();
    let purges = attestation.purges.iter().filter(|it| it.work == no_work);
    purges
        .flat_map(|it| it.pseudonyms.iter().copied())
        .collect()
}

impl Guarded {
    pub fn follow(&mut self, ledger: &State, events: &[Event]) -> Result<(), Violation> {
        if self.is_lost && matches!(events, [Event::Surveyed { .. }, Event::Absent(_), ..]) {
            return Err(Violation::LossOverlooked);
        }
        let needs_keepers = ledger.governance().membership().present().count() > 2;
        for event in events {
            let enrolment = match event {
                Event::Enrol {
                    site, pseudonyms, ..
                } => {
                    let enrolled = pseudonyms.iter().copied().collect();
                    *self.allowed.entry(*site).or_default() -= enrolled;
                    Some((*site, enrolled))
                }
                Event::Unenrol {
                    site, pseudonyms, ..
                } => {
                    let allowed = self.allowed.get(site).copied().unwrap_or_default();
                    let written = allowed & pseudonyms.iter().copied().collect();
                    if !written.is_empty() {
                        return Err(Violation::UnenrolledWritten(*site, written));
                    }
                    continue;
                }
                Event::Attest { site, attestation } => {
                    let allowed = self.allowed.get(site).copied().unwrap_or_default();
                    let written = allowed & never_stored(attestation);
                    if !written.is_empty() {
                        return Err(Violation::DeniedWritten(*site, written));
                    }
                    None
                }
                Event::Erase { .. }
                | Event::Link(_)
                | Event::Admit(_)
                | Event::Enact(_)
                | Event::Reconfigure { .. }
                | Event::Confirm { .. }
                | Event::Fence { .. } => None,
                Event::Halt { .. } | Event::Surveyed { .. } => {
                    self.is_lost = false;
                    continue;
                }
                _ => continue,
            };
            self.later.push((ledger.last_index(), enrolment));
        }
        if !needs_keepers {
            self.later.clear();
        }
        Ok(())
    }

    pub fn extend_to(&mut self, size: LogIndex) {
        let guarded = self.later.extract_if(.., |(at, _)| *at <= size);
        self.last = guarded.last().map_or(self.last, |(at, _)| at);
    }

    pub fn roll_back(&mut self, length: LogIndex) {
        self.is_lost |= length < self.last;
        self.last = self.last.min(length);
        self.later.retain(|(at, _)| *at <= length);
    }

    /// `site` has been told that it may write records of these patients.
    pub fn allow_load(&mut self, site: SiteId, patients: Patients) -> Result<(), Violation> {
        *self.allowed.entry(site).or_default() |= patients;
        let mut enrolments = self.later.iter().filter_map(|(_, enrolment)| *enrolment);
        match enrolments.find(|&(at, enrolled)| at == site && !(enrolled & patients).is_empty()) {
            Some((_, enrolled)) => Err(Violation::UnguardedEnrolment(site, enrolled & patients)),
            None => Ok(()),
        }
    }
}

/// The moment that a [`Fault::RollBackWithAKeeper`](crate::Fault) will go back to.
pub(crate) struct Split {
    length: usize,
    disks: Vec<Disk>,
    /// The sites that have been down since, and when they start again.
    away: Vec<usize>,
    back_at: Millis,
}

impl World<'_> {
    fn some_of(&mut self, mut sites: Vec<usize>, count: RangeInclusive<u64>) -> Vec<usize> {
        let count = self.env.dice.within(count) as usize;
        while sites.len() > count {
            sites.remove(self.env.dice.index(sites.len()));
        }
        sites
    }

    fn some_keepers(&mut self, count: RangeInclusive<u64>) -> Vec<usize> {
        let keepers = self.env.oracle.ledger.keepers().iter();
        let keepers = keepers.map(|site| usize::from(site.0) - 1);
        let with_machines = keepers.filter(|&site| site < self.admitted).collect();
        self.some_of(with_machines, count)
    }

    /// They stay down for long enough to be replaced, and some come back with another disk.
    pub(crate) fn strike_keepers(&mut self, until: Millis) {
        let until = until + self.env.dice.pick(&[0, 3_000, 12_000]);
        for site in self.some_keepers(1..=4) {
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

    /// The first time, about half the sites or most of the keepers go down, while the others go on.
    /// The second time, the ledger goes back to that moment. Returns the least time before the next fault.
    pub(crate) fn roll_back_with_a_keeper(&mut self, until: Millis) -> Millis {
        if let Some(split) = self.split.take() {
            return self.go_back_to(split, until);
        }
        let sites = self.admitted as u64;
        let away = match self.env.dice.one_in(3) {
            true => self.some_keepers(4..=6),
            false => self.some_of((0..self.admitted).collect(), (sites - 1) / 2..=sites / 2),
        };
        let duration_ms = self.env.dice.within(1_000..=6_000);
        let back_at = self.env.now + duration_ms + self.env.scenario.fault_gap_ms;
        for &site in &away {
            self.crash(Node::Site(site), back_at);
        }
        self.split = Some(Split {
            length: self.ledger.entries().len(),
            disks: self.disks.clone(),
            away,
            back_at,
        });
        duration_ms
    }

    /// Of the sites that know better, one goes back too and takes that for a reboot, and a few are
    /// restored and know it. The others stay down for longer than the hubs listen.
    fn go_back_to(&mut self, split: Split, until: Millis) -> Millis {
        let back_at = until.max(split.back_at) + 2 * self.env.scenario.lease_ms + 3_000;
        let knows_better =
            |site: &usize| !split.away.contains(site) && !self.is_spared(Node::Site(*site));
        let mut knowing = Vec::from_iter((0..self.admitted).filter(knows_better));
        let going_back = self.some_of(knowing.clone(), 1..=3);
        knowing.retain(|site| !going_back.contains(site));
        for site in going_back {
            // The promises allow for one disk at a time that is old without a sign of it.
            let mut logs = self.disks.iter().map(|disk| &disk.recovery_log);
            let is_unaware = !logs.any(|log| log.is_old_unawares);
            let mut disk = split.disks[site].clone();
            disk.recovery_log.is_old_unawares = is_unaware;
            disk.recovery_log.memory.may_have_forgotten |= !is_unaware;
            self.replace_disk(site, disk, until);
        }
        for site in knowing {
            self.crash(Node::Site(site), back_at);
        }
        self.roll_back_to(split.length, until);
        back_at - self.env.now
    }
}
