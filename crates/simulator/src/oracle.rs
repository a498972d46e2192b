//! The promises, and the truth to hold them against.
//!
//! An erasure counts as fenced or complete from the instant that the ledger says so, since a client
//! could be told from then on.

use tamsin_protocol::{Entry, ErasureStatus, Event, SiteId, Stage, State, Token};

use crate::workshop::Disk;
use crate::{Patients, Scenario, Tally};

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message covers its variant")]
pub enum Violation {
    #[error("{0} can answer from a model of {1:?}, who are fenced")]
    ServesFenced(SiteId, Patients),
    #[error("{0} has records or checkpoints of {1:?}, whose erasure is complete")]
    KeepsErased(SiteId, Patients),
    #[error("{0} serves or contributes before purging {1:?}, who came back with a backup")]
    UnpurgedBackup(SiteId, Patients),
    #[error("the erasure of {0:?} was acknowledged before it was durable in the ledger and at the site")]
    NotDurable(Patients),
    #[error("a client was told more than is true, or less than was told before, about {0:?}")]
    WrongStatus(Patients),
    #[error("{0} stopped serving, though only a minority of hubs was lost")]
    Refuses(SiteId),
    #[error("a hub acted on a rolled-back ledger, though {0} was there to tell it so")]
    UnheardWitness(SiteId),
    #[error("a rollback or fork was reported where there was none")]
    FalseAlarm,
    #[error("{0} lacks the confirmed records of {1:?}, and does not say so")]
    SilentLoss(SiteId, Patients),
    #[error("the faults are long over, but {0}")]
    Stuck(String),
    #[error("the code panicked")]
    Panic,
}

/// For each stage, the patients who have reached it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Told {
    pub accepted: Patients,
    pub fenced: Patients,
    pub complete: Patients,
}

impl Told {
    fn of(stages: impl Iterator<Item = (Token, Stage)> + Clone) -> Self {
        let reached =
            |least| stages.clone().filter(|&(_, stage)| stage >= least).map(|(token, _)| token).collect();
        Self {
            accepted: reached(Stage::Accepted),
            fenced: reached(Stage::Fenced),
            complete: reached(Stage::Complete),
        }
    }

    fn add(&mut self, other: Self) {
        self.accepted |= other.accepted;
        self.fenced |= other.fenced;
        self.complete |= other.complete;
    }

    fn keep(&mut self, patients: Patients) {
        self.accepted &= patients;
        self.fenced &= patients;
        self.complete &= patients;
    }

    /// The patients who are further on here than in `other`.
    fn beyond(self, other: Self) -> Patients {
        (self.accepted - other.accepted) | (self.fenced - other.fenced) | (self.complete - other.complete)
    }
}

pub(crate) struct Oracle {
    /// The fold of the ledger as it is now.
    pub ledger: State,
    /// What the ledger has said that must still hold.
    pub promised: Told,
    /// What clients have been told.
    pub told: Told,
    /// Requests that were acknowledged, and so must complete.
    pub acknowledged: Patients,
    /// By site: loads that were acknowledged.
    pub confirmed: Vec<Patients>,
    /// By site: patients on its disk through no fault of the protocol, who must only never be served.
    pub excused: Vec<Patients>,
    pub rolled_back: bool,
    /// A site that knows of a rollback which the ledger has yet to halt for. Faults spare it.
    pub witness: Option<usize>,
    pub violation: Option<Violation>,
    /// The run of the hub that last took the lead.
    leader: Option<u64>,
}

impl Oracle {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            ledger: State::new(&scenario.charter()),
            promised: Told::default(),
            told: Told::default(),
            acknowledged: Patients::default(),
            confirmed: vec![Patients::default(); scenario.sites],
            excused: vec![Patients::default(); scenario.sites],
            rolled_back: false,
            witness: None,
            violation: None,
            leader: None,
        }
    }

    pub fn in_ledger(&self) -> Told {
        Told::of(self.ledger.erasures().all().iter().map(|(token, erasure)| (token, erasure.stage())))
    }

    pub fn committed(&mut self, entry: &Entry, tally: &mut Tally) {
        let was_halted = self.ledger.is_halted();
        self.ledger.apply(entry);
        self.promised.add(self.in_ledger());
        if let Some(&Event::Lead { run, .. }) = entry.events.last() {
            tally.takeovers += u64::from(self.leader.replace(run) != Some(run));
        }
        tally.recoveries += u64::from(self.ledger.is_halted() && !was_halted);
        if self.ledger.is_halted() && !self.rolled_back {
            self.violation = Some(Violation::FalseAlarm);
        }
        self.witness.take_if(|_| self.ledger.is_halted());
        if !entry.events.iter().all(|event| matches!(event, Event::Found(_) | Event::Lead { .. })) {
            self.hub_acts();
        }
    }

    /// A hub builds on the ledger, or grants a lease from it.
    pub fn hub_acts(&mut self) {
        if let Some(witness) = self.witness {
            self.violation = Some(Violation::UnheardWitness(site_id(witness)));
        }
    }

    pub fn acknowledged(&mut self, patients: Patients, disk: &Disk) {
        self.acknowledged |= patients;
        let saved: Patients = disk.requests.iter().map(|request| request.token).collect();
        let in_ledger = if self.rolled_back { Patients::ALL } else { self.promised.accepted };
        self.forbid(patients - (saved & in_ledger), Violation::NotDurable);
    }

    /// A client that asked about `tokens`, when `before` had been told, has its answer.
    pub fn answered<'a>(
        &mut self,
        tokens: &[Token],
        statuses: impl Iterator<Item = &'a ErasureStatus> + Clone,
        mut before: Told,
    ) {
        let answer = Told::of(statuses.map(|status| (status.token, status.stage)));
        before.keep(tokens.iter().copied().collect());
        // A recovered request takes its steps again.
        if !self.rolled_back {
            self.forbid(before.beyond(answer) | answer.beyond(self.promised), Violation::WrongStatus);
        }
        self.told.add(answer);
    }

    /// A site asks for a lease or offers a contribution.
    pub fn takes_part(&mut self, site: usize, disk: &Disk) {
        if !self.rolled_back {
            let lingering = disk.held & self.promised.complete;
            self.forbid(lingering, |patients| Violation::UnpurgedBackup(site_id(site), patients));
        }
    }

    /// The checks that follow every step.
    pub fn watch(&mut self, site: usize, exposed: Patients, disk: &Disk) {
        self.forbid(exposed & self.promised.fenced, |patients| {
            Violation::ServesFenced(site_id(site), patients)
        });
        let kept = (disk.traces() & self.promised.complete) - self.excused[site];
        self.forbid(kept, |patients| Violation::KeepsErased(site_id(site), patients));
    }

    /// Releases the promises of which every copy is gone: from the ledger and from all the sites' disks.
    pub fn forgive(&mut self, disks: &[Disk]) {
        let saved: Patients =
            disks.iter().flat_map(|disk| &disk.requests).map(|request| request.token).collect();
        let remembered = saved | self.in_ledger().accepted;
        self.acknowledged &= remembered;
        self.promised.keep(remembered);
    }

    fn forbid(&mut self, patients: Patients, violation: impl FnOnce(Patients) -> Violation) {
        if !patients.is_empty() {
            self.violation.get_or_insert_with(|| violation(patients));
        }
    }
}

pub(crate) fn site_id(site: usize) -> SiteId {
    SiteId(site as u16 + 1)
}
