//! The promises about links, held against the oracle's own idea of who is one person.
//!
//! The other promises are about single identifiers, and are checked against disks and models. They
//! extend to persons once linked identifiers are known to take every step together.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_protocol::{
    Event, Identifier, LinkAction, LinkChange, Linked, PatientLink, Position, Pseudonym, State,
    Subject, Tag,
};

use crate::Patients;
use crate::dice::Dice;
use crate::disk::Disk;
use crate::oracle::Told;

type Ends = [Pseudonym; 2];

/// A broken promise about links.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message covers its variant")]
pub enum LinkViolation {
    #[error("{0:?} are erased, though they are not linked to anyone whose erasure was asked for")]
    Stranger(Patients),
    #[error("{0:?} lag behind an identifier of the same person")]
    LeftBehind(Patients),
    #[error("the link of {0:?} was acknowledged before it was durable at the site")]
    NotDurable(Patients),
    #[error("the ledger lacks the latest word on the link of {0:?}")]
    Lost(Patients),
    #[error("{0:?} are linked to an erased person, and are neither erased nor a draft")]
    NoDraft(Patients),
}

#[derive(Default)]
pub(crate) struct Persons {
    /// As the ledger has them now.
    links: BTreeMap<Ends, PatientLink>,
    /// Whom clients have asked to erase.
    asked: Patients,
    /// The links that clients have asked for, and those that they have asked to withdraw.
    made: BTreeSet<Ends>,
    withdrawn: BTreeSet<Ends>,
    /// The links that were acknowledged.
    acknowledged: BTreeSet<Ends>,
    /// Every word on a link in any history, and those of them from before the last rollback.
    written: BTreeSet<(Ends, Position)>,
    restorable: BTreeSet<(Ends, Position)>,
    /// Those whose person a restored link enlarged after they were fenced. They stay fenced, and
    /// only their completion waits for the new identifiers.
    grown: Patients,
}

/// What a client might send. Most lists are of near numbers, so that withdrawals find their links.
pub(crate) fn draw_change(dice: &mut Dice, patients: u64) -> LinkChange {
    let first = dice.within(0..=patients - 1);
    let others = (0..dice.pick(&[1, 1, 2])).map(|_| (first + dice.within(1..=3)) % patients);
    let person = Patients(others.fold(1 << first, |set, number| set | 1 << number));
    let system = Tag::default();
    let list = person
        .pseudonyms()
        .map(|pseudonym| Identifier { pseudonym, system });
    let lists = vec![list.collect()];
    let action = match dice.within(0..=9) {
        0 => LinkAction::Restore(lists),
        1..=3 => LinkAction::Withdraw(lists),
        _ => LinkAction::Add(lists),
    };
    let author = Tag::default();
    LinkChange { author, action }
}

fn is_active(link: &PatientLink) -> bool {
    link.holds() && !link.late
}

fn pairs(persons: &[Vec<Identifier>]) -> impl Iterator<Item = Ends> {
    persons.iter().flat_map(|person| {
        let with_each = |&one: &Identifier| {
            person
                .iter()
                .map(move |other| [one.pseudonym, other.pseudonym])
        };
        person.iter().flat_map(with_each).filter(|[a, b]| a < b)
    })
}

fn set(ends: Ends) -> Patients {
    ends.into_iter().collect()
}

/// `patients`, and all who are joined to them.
fn closure(mut patients: Patients, links: impl Iterator<Item = Ends> + Clone) -> Patients {
    loop {
        let touching = links
            .clone()
            .map(set)
            .filter(|&ends| !(ends & patients).is_empty());
        let more = touching.fold(patients, |all, ends| all | ends);
        if std::mem::replace(&mut patients, more) == more {
            return patients;
        }
    }
}

fn forbid(
    patients: Patients,
    violation: fn(Patients) -> LinkViolation,
) -> Result<(), LinkViolation> {
    patients.is_empty().then_some(()).ok_or(violation(patients))
}

impl Persons {
    pub fn ask(&mut self, pseudonyms: &[Pseudonym]) {
        self.asked |= pseudonyms.iter().copied().collect();
    }

    pub fn send(&mut self, change: &LinkChange) {
        match &change.action {
            LinkAction::Add(lists) | LinkAction::Restore(lists) => self.made.extend(pairs(lists)),
            LinkAction::Withdraw(lists) => self.withdrawn.extend(pairs(lists)),
            LinkAction::Cancel(_) => {}
        }
    }

    pub fn acknowledge(
        &mut self,
        change: &LinkChange,
        reply: &Linked,
        disk: &Disk,
    ) -> Result<(), LinkViolation> {
        let (persons, is_add) = match &change.action {
            _ if !reply.withdrawn.is_empty() => return Ok(()),
            LinkAction::Add(lists) | LinkAction::Restore(lists) => (lists, true),
            LinkAction::Withdraw(lists) => (lists, false),
            LinkAction::Cancel(_) => return Ok(()),
        };
        let saved: BTreeSet<Ends> = saved_links(disk).map(|link| link.ends).collect();
        self.acknowledged.extend(pairs(persons).filter(|_| is_add));
        let unsaved = pairs(persons).filter(|ends| !saved.contains(ends));
        forbid(unsaved.flatten().collect(), LinkViolation::NotDurable)
    }

    /// The ledger has gone back, and what is left of it will be followed again.
    pub fn roll_back(&mut self) {
        self.restorable.clone_from(&self.written);
        self.acknowledged.clear();
        self.links.clear();
        self.grown = Patients::default();
    }

    /// Takes in an event, of an entry before which `fenced` were fenced.
    pub fn follow(&mut self, event: &Event, fenced: Patients) {
        let Event::Link(links) = event else {
            return;
        };
        for link in links {
            let was = self.links.insert(link.ends, *link);
            let is_restored = self.restorable.contains(&(link.ends, link.position));
            self.written.insert((link.ends, link.position));
            if is_restored && is_active(link) && !was.as_ref().is_some_and(is_active) {
                let active = self.ends(is_active);
                self.grown |= closure(set(link.ends), active) & fenced;
            }
        }
    }

    /// Judges an event by the links before it. A restored request may rest on links that are lost.
    pub fn judge(&self, event: &Event, erased: Patients) -> Result<(), LinkViolation> {
        let Event::Erase {
            requests, restored, ..
        } = event
        else {
            return Ok(());
        };
        let ids = |asked: bool| {
            let requests = requests
                .iter()
                .filter(move |request| request.asked == asked);
            requests
                .map(|request| request.pseudonym)
                .collect::<Patients>()
        };
        forbid(ids(true) - self.asked, LinkViolation::Stranger)?;
        // No erasure crosses a late link: its other end waits to be asked for.
        let active = |start| closure(start, self.ends(is_active));
        let persons = match restored {
            true => active(erased),
            false => {
                let joined = closure(ids(true), self.ends(PatientLink::holds));
                joined & active(ids(true) | erased)
            }
        };
        let linked = closure(self.asked, self.made.iter().copied());
        forbid(ids(false) - (persons & linked), LinkViolation::Stranger)
    }

    /// Whoever is linked to somebody at some stage must be at that stage too.
    pub fn check_together(&self, stages: Told) -> Result<(), LinkViolation> {
        let persons = |start| closure(start, self.ends(is_active));
        let unfenced = persons(stages.fenced - self.grown) - stages.fenced;
        let incomplete = persons(stages.complete) - stages.complete;
        forbid(unfenced | incomplete, LinkViolation::LeftBehind)
    }

    /// Once all is calm, no word on a link may be lost, and no late link overlooked.
    pub fn conclude<'a>(
        &self,
        ledger: &State,
        erased: Patients,
        disks: impl Iterator<Item = &'a Disk>,
    ) -> Result<(), LinkViolation> {
        let is_lost = |saved: &PatientLink| {
            let known = self.links.get(&saved.ends);
            known.is_none_or(|known| known.rank() < saved.rank())
        };
        let lost = disks
            .flat_map(saved_links)
            .filter(is_lost)
            .map(|link| link.ends);
        let unknown = self.acknowledged.iter().copied().filter(|ends| {
            // A late link may have been dismissed.
            let may_be_gone = self.withdrawn.contains(ends) || !(set(*ends) & erased).is_empty();
            !may_be_gone && self.links.get(ends).is_some_and(|link| !link.holds())
        });
        forbid(lost.chain(unknown).flatten().collect(), LinkViolation::Lost)?;

        let holding = self.links.values().filter(|link| link.holds());
        holding
            .filter(|link| !(set(link.ends) & erased).is_empty())
            .try_for_each(|link| {
                let drafts = ledger.waiting_links(link.author.site).into_iter();
                let drafts: Patients = drafts.map(|draft| draft.waiting().pseudonym).collect();
                forbid(set(link.ends) - erased - drafts, LinkViolation::NoDraft)
            })
    }

    fn ends(&self, wanted: fn(&PatientLink) -> bool) -> impl Iterator<Item = Ends> + Clone {
        let links = self.links.values().filter(move |link| wanted(link));
        links.map(|link| link.ends)
    }
}

fn saved_links(disk: &Disk) -> impl Iterator<Item = PatientLink> {
    let receipts = disk.recovery_log.requests.iter();
    receipts.filter_map(|receipt| match receipt.subject {
        Subject::Link(link) => Some(link),
        Subject::Request(_) | Subject::Completion(_) => None,
    })
}
