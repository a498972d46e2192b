//! The promises, and the truth to hold them against.
//!
//! An erasure counts as fenced, purged or complete from the instant that the ledger says so, since
//! a client could be told from then on. The one exception is an entry that the ledger loses before
//! any leader may report it, if the hubs then go on without a halt. The oracle lets go of it when the
//! keepers end a survey, and at the first lease or load that resumed hubs allow, whether or not they have
//! heard any keeper.

use std::collections::{BTreeMap, BTreeSet};

use tamsin_hub_rules::LinkId;
use tamsin_protocol::governance::{Change, Record, Unsound};
use tamsin_protocol::{
    Claim, Configuration, Entry, ErasureRequest, ErasureStatus, Event, Finding, Genesis, Pseudonym,
    RosterStatus, SiteId, Stage, Vocabulary,
};
use tamsin_state::State;

use crate::completions::{self, Completions};
use crate::disk::Disk;
use crate::keepers::{Copies, Guarded, never_stored};
use crate::persons::{LinkViolation, Persons, forbid};
use crate::reprieves::TimeLimits;
use crate::rounds::Bases;
use crate::{Counts, Patients, Scenario, stays};

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message covers its variant")]
pub enum Violation {
    #[error("{0} can answer from a model of {1:?}, who are fenced")]
    ServesFenced(SiteId, Patients),
    #[error("{0} keeps a base that it collected ahead, of {1:?}, who are fenced")]
    KeepsFencedBase(SiteId, Patients),
    #[error("{0} can answer from a model of {1:?}, who wait in the draft of a fenced erasure")]
    ServesWaiting(SiteId, Patients),
    #[error("{0} can answer from a model of {1:?}, whose time of serving while retraining is over")]
    ServesTooLong(SiteId, Patients),
    #[error("{0} has the erased {1:?} in its base, or in a member without a reprieve")]
    ContributesErased(SiteId, Patients),
    #[error("{0} has records or checkpoints of {1:?}, who are said to be purged")]
    KeepsErased(SiteId, Patients),
    #[error("{0} serves or contributes before purging {1:?}, who came back with a backup")]
    UnpurgedBackup(SiteId, Patients),
    #[error(
        "the erasure of {0:?} was acknowledged before it was durable in the ledger and at the site"
    )]
    NotDurable(Patients),
    #[error("one step of the leader took {0} units of work, which is over its budget")]
    OverBudget(usize),
    #[error("a client was told of {0}, and only {1} disks have it")]
    TooFewCopies(String, usize),
    #[error("a survey ended on the keepers' word, though the ledger had lost what they guarded")]
    LossOverlooked,
    #[error("{0} may write records of {1:?}, whose enrolment the keepers do not guard")]
    UnguardedEnrolment(SiteId, Patients),
    #[error("{0} took {1:?} off its roster, though it may have written their records")]
    UnenrolledWritten(SiteId, Patients),
    #[error("{0} attested that it never stored {1:?}, though it may have written their records")]
    DeniedWritten(SiteId, Patients),
    #[error("a client was told more than is true, or less than was told before, about {0:?}")]
    WrongStatus(Patients),
    #[error(
        "the erasure of {0:?} was purged or complete and is so no longer, though the ledger lost nothing"
    )]
    Reopened(Patients),
    #[error("the completion of {0:?}, or a complete addendum to it, has changed")]
    CompletionChanged(Patients),
    #[error("the purge of {0:?} is dated before the end of its wait")]
    PurgeDatedEarly(Patients),
    #[error("an addendum to the erasure of {0:?} names a hospital that never listed them")]
    FalseAddendum(Patients),
    #[error("{0} stopped serving, though only a minority of hubs was lost")]
    Refuses(SiteId),
    #[error("a hub acted on a rolled-back ledger, though {0} was there to tell it so")]
    UnheardWitness(SiteId),
    #[error("a rollback or fork was reported where there was none")]
    FalseAlarm,
    #[error("{0} lacks the confirmed records of {1:?}, and does not say so")]
    SilentLoss(SiteId, Patients),
    #[error("{0} has destroyed the records of {1:?}, though its disk lost nothing")]
    DestroyedRecords(SiteId, Patients),
    #[error("{0} says that it lacks records, though its disk lost nothing")]
    FalseLoss(SiteId),
    #[error("the erasure of {1:?} is complete without {0}, which held them")]
    HolderOmitted(SiteId, Patients),
    #[error("a recovery lost a change of membership or of model that a site knew of")]
    ConfigurationLost,
    #[error("{0} refused what an honest hub showed it: {1}")]
    RefusedDecisions(SiteId, Unsound),
    #[error("the ledger took more than what was owed from {0}, which was removed")]
    RemovedSiteActed(SiteId),
    #[error("{0} reported {1:?} purged, and a file still has a trace of them")]
    PurgedEarly(SiteId, Patients),
    #[error("{0} retired a checkpoint that never saw {1:?}")]
    RetiresTooMany(SiteId, Patients),
    #[error("{0} did not retire a checkpoint that saw {1:?}")]
    RetiresTooFew(SiteId, Patients),
    #[error("{0} is at rest with another contribution than training from nothing gives")]
    Inexact(SiteId),
    #[error("{0} has served two different sets of members under one name")]
    AmbiguousName(SiteId),
    #[error("{0} took an honest version for forged: {1}")]
    RefusedVersion(SiteId, &'static str),
    #[error("{0} took a welcome to show another roster than the ledger had")]
    WrongRoster(SiteId),
    #[error(transparent)]
    Link(#[from] LinkViolation),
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
    pub purged: Patients,
    pub complete: Patients,
}

impl Told {
    fn of<'a>(statuses: impl Iterator<Item = &'a ErasureStatus> + Clone) -> Self {
        let those = |is_so: fn(&&ErasureStatus) -> bool| {
            statuses
                .clone()
                .filter(is_so)
                .map(|it| it.pseudonym)
                .collect()
        };
        Self {
            accepted: those(|_| true),
            fenced: those(|status| status.stage >= Stage::Fenced),
            purged: those(|status| status.purged_ms.is_some()),
            complete: those(|status| status.stage == Stage::Complete),
        }
    }

    fn add(&mut self, other: Self) {
        self.accepted |= other.accepted;
        self.fenced |= other.fenced;
        self.purged |= other.purged;
        self.complete |= other.complete;
    }

    pub fn keep_within(&mut self, other: Self) {
        self.accepted &= other.accepted;
        self.fenced &= other.fenced;
        self.purged &= other.purged;
        self.complete &= other.complete;
    }

    pub fn keep(&mut self, patients: Patients) {
        self.accepted &= patients;
        self.fenced &= patients;
        self.purged &= patients;
        self.complete &= patients;
    }

    /// Who is purged, and who is complete: the two claims that every holder has done its part.
    pub fn claims(self) -> [Patients; 2] {
        [self.purged, self.complete]
    }

    /// The patients who are further on here than in `other`.
    fn beyond(self, other: Self) -> Patients {
        (self.accepted - other.accepted)
            | (self.fenced - other.fenced)
            | (self.purged - other.purged)
            | (self.complete - other.complete)
    }
}

pub(crate) struct Oracle {
    /// The fold of the ledger as it is now.
    pub ledger: State,
    /// For each welcome on its way, the site's whole roster as the leader had it then.
    pub welcomed_with: BTreeMap<LinkId, Vec<(Pseudonym, RosterStatus)>>,
    /// What it says of each erasure.
    in_ledger: Told,
    /// The open erasures that it calls fenced because a lost history had fenced them.
    fenced_earlier: Patients,
    completions: Completions,
    /// What the ledger has said that must still hold.
    pub promised: Told,
    /// What it said after each entry.
    said_at: Vec<Told>,
    /// What any leader has been free to tell clients, unless that promise has been released since.
    pub reportable: Told,
    pub guarded: Guarded,
    pub copies: Copies,
    pub bases: Bases,
    /// What it has said in any history.
    pub ever: Told,
    /// Those who have waited in a draft ever since the erasure that caused it was fenced.
    waiting: Patients,
    /// The sites that have said in this history that they cannot tell whom they have lost.
    unsure: BTreeSet<SiteId>,
    /// Whom each site has attested that it had only enrolled, in the ledger as it is now.
    never_stored: BTreeSet<(SiteId, Pseudonym)>,
    /// The erasures that were purged in this history when [`Self::check_last_steps`] last looked.
    purges_checked: BTreeSet<Pseudonym>,
    /// What clients have been told.
    pub told: Told,
    /// Requests that were acknowledged, and so must complete.
    pub acknowledged: Patients,
    /// By site: loads that were acknowledged.
    pub confirmed: Vec<Patients>,
    /// By site: those of them whose records it must have, or else say that it lacks.
    pub accountable: Vec<Patients>,
    /// By site: those of them whose records it must have, or name as missing, or else say that it
    /// may lack anyone. Less excuses these, since it need not know whom it has lost.
    pub answerable: Vec<Patients>,
    /// By site: everyone on its roster, in any history, and all its single stays.
    pub enrolled: Vec<Patients>,
    /// By site: everyone without whom it has attested its retraining, in any history.
    retrained: Vec<Patients>,
    /// By site: erased patients whom a backup has brought back. The site must purge them before it
    /// takes part.
    pub restored: Vec<Patients>,
    /// By site: the patients of its last restored disk whom it had attested before that restore, and has
    /// not enrolled since. Their requests may have been out of every ledger's reach at that moment.
    attested_before_restore: Vec<Patients>,
    /// By site: patients whose enrolment the ledger has lost with no copy at hand, and has yet to
    /// be told of again. Each of [`Told::claims`] has its own, so that what excuses an early
    /// `purged_at` excuses no `complete`.
    pub forgotten: Vec<[Patients; 2]>,
    /// By site: those of them of whom the ledger has ever made that claim meanwhile.
    pub missed: Vec<[Patients; 2]>,
    /// By site: whether it was removed, in any history.
    pub removed: Vec<bool>,
    /// By site: whether an operator has ever said to recover without it.
    pub given_up: Vec<bool>,
    /// What the witness of the last rollback knew, until the ledger resumes.
    pub owed_configuration: Option<Configuration>,
    pub persons: Persons,
    pub time_limits: TimeLimits,
    pub rolled_back: bool,
    /// A site that knows of a rollback which the ledger has yet to learn all of. Faults spare it.
    pub witness: Option<usize>,
    /// Whether the hubs know that they have a copy, and a member has yet to show what it lacks.
    pub is_unexposed_copy: bool,
    /// Whether the ledger has halted since the last rollback.
    pub heard: bool,
    /// Whether the hubs were resumed, and no leader has begun a write since it got the witness's hello.
    /// Such hubs make no survey, so nothing else can tell them of the loss.
    pub is_resumed_unaware: bool,
    /// Whether the hubs were resumed, and have since allowed no lease or load, and begun no survey.
    pub is_just_resumed: bool,
    pub violation: Option<Violation>,
    /// The run of the hub that last took the lead.
    leader: Option<u64>,
}

impl Oracle {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            ledger: State::new(&scenario.genesis()),
            welcomed_with: BTreeMap::new(),
            in_ledger: Told::default(),
            fenced_earlier: Patients::default(),
            completions: Completions::default(),
            promised: Told::default(),
            said_at: Vec::new(),
            reportable: Told::default(),
            guarded: Guarded::default(),
            bases: Bases::default(),
            copies: Copies::default(),
            ever: Told::default(),
            waiting: Patients::default(),
            told: Told::default(),
            acknowledged: Patients::default(),
            confirmed: vec![Patients::default(); scenario.sites],
            accountable: vec![Patients::default(); scenario.sites],
            answerable: vec![Patients::default(); scenario.sites],
            enrolled: (0..scenario.sites).map(stays::at).collect(),
            retrained: vec![Patients::default(); scenario.sites],
            restored: vec![Patients::default(); scenario.sites],
            attested_before_restore: vec![Patients::default(); scenario.sites],
            forgotten: vec![Default::default(); scenario.sites],
            missed: vec![Default::default(); scenario.sites],
            is_unexposed_copy: false,
            heard: false,
            is_resumed_unaware: false,
            is_just_resumed: false,
            removed: vec![false; scenario.sites],
            given_up: vec![false; scenario.sites],
            owed_configuration: None,
            persons: Persons::new(scenario.charts),
            time_limits: TimeLimits::default(),
            rolled_back: false,
            witness: None,
            unsure: BTreeSet::new(),
            never_stored: BTreeSet::new(),
            purges_checked: BTreeSet::new(),
            violation: None,
            leader: None,
        }
    }

    pub fn in_ledger(&self) -> Told {
        self.in_ledger
    }

    fn apply(&mut self, entry: &Entry) {
        self.ledger.apply(entry);
        for event in &entry.events {
            self.is_resumed_unaware &= !matches!(event, Event::Survey);
            if let Event::Accounts { accounts, .. } = event {
                for account in accounts {
                    self.persons.restate(&self.ledger, &account.request);
                }
            } else if let Event::UnknownLoss { site, stands } = *event {
                self.unsure.remove(&site);
                self.unsure.extend(stands.then_some(site));
            } else if let Event::Attest { site, attestation } = event
                && attestation.claim == Claim::Retrained
            {
                self.retrained[usize::from(site.0) - 1] |= attestation.pseudonyms().collect();
                let unstored = never_stored(attestation).pseudonyms();
                self.never_stored.extend(unstored.map(|id| (*site, id)));
            }
        }
        let erasures = self.ledger.erasures().all().iter();
        let statuses = Vec::from_iter(erasures.filter_map(|(id, _)| self.ledger.status(id)));
        self.in_ledger = Told::of(statuses.iter());
        let fenced_earlier = statuses
            .iter()
            .filter(|status| status.earlier_steps.fenced_ms.is_some());
        self.fenced_earlier = fenced_earlier.map(|status| status.pseudonym).collect();
        let changed = self.completions.changed(&statuses, self.ledger.is_halted());
        self.forbid(changed, Violation::CompletionChanged);
        let early = self.completions.dated_early(&self.ledger, &statuses);
        self.forbid(early, Violation::PurgeDatedEarly);
        let falsely_named = completions::with_false_addenda(&self.ledger, &statuses);
        self.forbid(falsely_named, Violation::FalseAddendum);
        self.ever.add(self.in_ledger);
        completions::qualify(&mut self.in_ledger, &self.ledger, &statuses);
        self.said_at.push(self.in_ledger);
        let is_wrong = |status: &&ErasureStatus| match (status.purged_ms, status.completed_ms) {
            (Some(purged), completed) => {
                completed.is_some_and(|completed| completed < purged || !status.unknown.is_empty())
            }
            (None, completed) => completed.is_some(),
        };
        let wrong = statuses.iter().filter(is_wrong).map(|it| it.pseudonym);
        self.forbid(wrong.collect(), Violation::WrongStatus);
    }

    /// The complete erasures that now name as unfinished a request which `entry` has brought back. Their
    /// statuses stay complete, but [`completions::qualify`] takes them for growing from here on, though
    /// their links may have returned in an earlier entry.
    fn naming_returned_requests(&self, entry: &Entry) -> Patients {
        let mut returned = Patients::default();
        for event in &entry.events {
            if let Event::Erase {
                requests,
                restored: true,
                ..
            } = event
            {
                returned |= requests.iter().map(|request| request.pseudonym).collect();
            }
        }
        if returned.is_empty() {
            return returned;
        }
        let names_one = |status: ErasureStatus| {
            status.stage == Stage::Complete && status.unfinished.iter().any(|&id| returned.has(id))
        };
        let fenced = self.ever.fenced.pseudonyms();
        fenced
            .filter(|&id| self.ledger.status(id).is_some_and(names_one))
            .collect()
    }

    /// Everybody whom a hospital's roster lists.
    fn on_rosters(&self) -> Patients {
        let rosters = self.ledger.members().map(|(_, member)| &member.roster);
        rosters.flat_map(|it| it.iter().map(Pseudonym)).collect()
    }

    /// Those of them whom a hospital has not attested that it never stored.
    fn held(&self) -> Patients {
        let listings = self
            .ledger
            .members()
            .flat_map(|(site, member)| member.roster.iter().map(move |id| (site, Pseudonym(id))));
        let held = listings.filter(|listing| !self.never_stored.contains(listing));
        held.map(|(_, id)| id).collect()
    }

    pub fn has_unsure_member(&self) -> bool {
        self.unsure.iter().any(|&site| self.ledger.belongs(site))
    }

    /// Those whom a hospital holds, or may have in a backup.
    fn maybe_stored(&self) -> Patients {
        match self.has_unsure_member() {
            true => Patients(u128::MAX),
            false => self.on_rosters(),
        }
    }

    /// The last entry must not have finished an erasure that has to wait for a draft, nor have found
    /// nobody while a hospital is unsure. A completion of a lost history stands.
    fn check_last_steps(&mut self) {
        let (ledger, erasures) = (&self.ledger, self.ledger.erasures());
        let (mut stepped, mut not_found) = (Patients::default(), Patients::default());
        for (id, erasure) in erasures.all().iter() {
            let only = Patients::from_iter([id]);
            let is_purged = erasure.purged != 0 && self.purges_checked.insert(id);
            let is_complete = erasure.completed == ledger.last_index();
            if (is_purged || is_complete) && !self.completions.was_complete_in_lost_history(id) {
                stepped |= only;
                if is_complete && erasure.outcome == Some(Finding::NotFound) {
                    not_found |= only;
                }
            }
        }
        if stepped.is_empty() || ledger.vocabulary() == Vocabulary::FIRST {
            return;
        }
        let [ahead, _] = self
            .persons
            .awaiting_drafts(stepped, self.maybe_stored(), ledger);
        self.require(forbid(ahead, LinkViolation::AheadOfDraft));
        if self.has_unsure_member() {
            self.forbid(not_found, Violation::WrongStatus);
        }
    }

    /// The erasures that have yet to complete.
    pub fn open(&self) -> Patients {
        (self.acknowledged | self.in_ledger.accepted) - self.in_ledger.complete
    }

    /// Those of the `open` erasures that have done all that they can until a person decides a draft, or
    /// writes a hospital's lost records off.
    pub fn awaiting_people(&self, open: Patients) -> Patients {
        let (ledger, stored) = (&self.ledger, self.held());
        let [_, drafted] = self
            .persons
            .awaiting_drafts(open, self.maybe_stored(), ledger);
        let awaits = |&id: &Pseudonym| {
            ledger.status(id).is_some_and(|status| {
                let mut members = ledger.erasures().members(id);
                let awaits_write_off = self.has_unsure_member()
                    && !members.any(|(member, _)| stored.has(member))
                    && !status.waiting_for.is_empty()
                    && match status.earlier_completion {
                        // A reported completion keeps the names that it had.
                        Some(_) => status.waiting_for.iter().all(|it| self.unsure.contains(it)),
                        None => status.waiting_for == status.unsure,
                    };
                let awaits_decision = drafted.has(id) && status.waiting_for.is_empty();
                status.stage == Stage::Fenced && (awaits_decision || awaits_write_off)
            })
        };
        // A complete erasure counts as open while a link that has returned joins it to open ones.
        let awaits_through_others = |&id: &Pseudonym| {
            let is_done = |status: ErasureStatus| {
                let mut addenda = status.addenda.iter();
                status.stage == Stage::Complete && addenda.all(|late| late.completed_ms.is_some())
            };
            let members = ledger.erasures().members(id);
            let others = members.filter(|(_, erasure)| erasure.completed == 0);
            let others = Vec::from_iter(others.map(|(other, _)| other));
            ledger.status(id).is_some_and(is_done)
                && !others.is_empty()
                && others.iter().all(awaits)
        };
        let open = open.pseudonyms();
        open.filter(|id| awaits(id) || awaits_through_others(id))
            .collect()
    }

    /// A leader holds that the keepers guard this many entries.
    pub fn may_report(&mut self, size: u64) {
        self.guarded.extend_to(size);
        if let Some(&said) = self.said_at[..size as usize].last() {
            self.reportable.add(said);
        }
    }

    /// A site's disk has been replaced by one with these `traces`.
    pub fn restore_disk(&mut self, site: usize, traces: Patients) {
        self.restored[site] = traces & self.promised.accepted;
        self.attested_before_restore[site] = traces & self.retrained[site];
    }

    /// The ledger has gone back to these entries.
    pub fn roll_back(&mut self, genesis: &Genesis, entries: &[Entry]) {
        self.persons.roll_back();
        (self.ledger, self.rolled_back, self.heard) = (State::new(genesis), true, false);
        self.in_ledger = Told::default();
        self.completions.roll_back();
        self.waiting = Patients::default();
        self.unsure.clear();
        self.never_stored.clear();
        self.said_at.clear();
        self.guarded.roll_back(entries.len() as u64);
        for entry in entries {
            for event in &entry.events {
                let verdict = self.persons.follow(event);
                self.require(verdict);
            }
            self.persons.note_joined();
            self.apply(entry);
        }
        let erasures = self.ledger.erasures().all().iter();
        let purged = erasures.filter(|(_, erasure)| erasure.purged != 0);
        self.purges_checked = purged.map(|(id, _)| id).collect();
        self.time_limits.roll_back(&self.ledger);
    }

    pub fn committed(&mut self, entry: &Entry, counts: &mut Counts) {
        let (was_halted, before) = (self.ledger.is_halted(), self.in_ledger());
        let order = self.persons.order();
        // A link that shares an entry with a fence comes after that fence.
        let is_fence = |event: &Event| matches!(event, Event::Fence { .. });
        let unfenced = (before.accepted - self.ever.fenced).pseudonyms();
        let unfenced = unfenced.filter(|_| entry.events.iter().any(is_fence));
        let mut waited = BTreeMap::from_iter(unfenced.map(|id| (id, self.waiting_on(id))));
        entry
            .events
            .iter()
            .for_each(|event| self.judge(event, counts));
        self.persons.in_doubt = self.ledger.is_in_doubt();
        let mut grown = Patients::default();
        for event in &entry.events {
            let verdict = self.persons.follow(event);
            self.require(verdict);
            if let Event::Erase { requests, .. } = event {
                // One that nobody holds may be fenced at once, ahead of the entry's later links.
                for &ErasureRequest { pseudonym, .. } in requests {
                    waited
                        .entry(pseudonym)
                        .or_insert_with(|| self.waiting_on(pseudonym));
                }
                counts.linked += requests.iter().filter(|request| !request.asked).count() as u64;
            } else if let Event::Link(_) | Event::Remarks(_) = event {
                // Another site may bring the link's withdrawal in the same entry.
                grown |= self.persons.grown_since(order);
            }
        }
        grown |= self.persons.grown_since(order);
        let ever_before = self.ever;
        self.apply(entry);
        self.check_last_steps();
        grown |= self.naming_returned_requests(entry);
        let after = self.in_ledger();
        let verdict = self.guarded.follow(&self.ledger, &entry.events);
        self.violation = self.violation.take().or(verdict.err());
        self.copies.follow(&self.ledger, &entry.events, after);
        self.require(self.persons.check_together(after));
        // A fence that a lost history had promised already says nothing of later links.
        let newly_fenced = after.fenced - ever_before.fenced;
        if !(newly_fenced | self.waiting).is_empty() {
            self.waiting &= self.persons.waiting_on(after.accepted);
        }
        for id in newly_fenced.pseudonyms() {
            let waiting = self.waiting_on(id);
            let waiting = waiting & waited.get(&id).copied().unwrap_or(waiting);
            counts.kept_waiting += u64::from((waiting - self.waiting).0.count_ones());
            self.waiting |= waiting;
        }
        let bears_on_drafts = |event: &Event| {
            matches!(
                event,
                Event::Link(_)
                    | Event::Remarks(_)
                    | Event::Erase { .. }
                    | Event::Enact(_)
                    | Event::Admit(_)
                    | Event::Reinstate(_)
                    | Event::Resume
            )
        };
        self.require(self.persons.check_renamed(&self.ledger, &entry.events));
        if entry.events.iter().any(bears_on_drafts) {
            let verdict = self.persons.check_drafts(&self.ledger, self.ever.accepted);
            self.require(verdict);
        }
        self.forbid(
            (before.fenced - grown) - after.fenced,
            Violation::WrongStatus,
        );
        // An erasure that has gained a holder has an open addendum. Only a rollback can have hidden one.
        let (reopened, doubted) = (
            before.complete - after.complete,
            before.purged - after.purged,
        );
        if !self.rolled_back {
            self.forbid(reopened | doubted, Violation::Reopened);
        } else {
            self.promised.purged -= doubted;
        }
        self.promised.complete -= reopened;
        for (missed, forgotten) in self.missed.iter_mut().zip(&self.forgotten) {
            for claim in 0..missed.len() {
                missed[claim] |=
                    forgotten[claim] & (after.claims()[claim] - before.claims()[claim]);
            }
        }
        counts.early_purges += u64::from(
            ((after.purged - before.purged) - after.complete)
                .0
                .count_ones(),
        );
        self.promised.add(after);
        if !self.ledger.is_halted() {
            self.promised.fenced |= self.fenced_earlier;
            if was_halted {
                counts.returned_fences +=
                    u64::from((self.fenced_earlier - after.fenced).0.count_ones());
            }
        }
        self.ever.add(after);
        let mut completed = after.complete - before.complete;
        if !self.rolled_back {
            // An addendum excuses no holder of which the ledger knew in time.
            completed |= self.ever.complete - ever_before.complete;
        }
        completed
            .pseudonyms()
            .for_each(|pseudonym| self.check_holders(pseudonym));
        if let Some(&Event::Lead { run, .. }) = entry.events.last() {
            counts.takeovers += u64::from(self.leader.replace(run) != Some(run));
        }
        counts.recoveries += u64::from(self.ledger.is_halted() && !was_halted);
        if self.ledger.is_halted() && !self.rolled_back {
            self.violation = Some(Violation::FalseAlarm);
        }
        self.heard |= entry
            .events
            .iter()
            .any(|event| matches!(event, Event::Halt { .. }));
        if self.heard && self.has_configuration() {
            self.witness = None;
        }
        // A claim to the lead may name the vocabulary, which decides nothing and is told to nobody.
        let is_claim = matches!(entry.events.last(), Some(Event::Lead { .. }));
        if !entry.events.iter().all(|event| {
            is_claim && matches!(event, Event::Vocabulary(_))
                || matches!(
                    event,
                    Event::Genesis(_)
                        | Event::Lead { .. }
                        | Event::Survey
                        | Event::Restored
                        | Event::Doubt { .. }
                        | Event::Heard { .. }
                        | Event::Reinstate(_)
                )
        }) {
            self.hub_acts();
        }
    }

    fn waiting_on(&self, erased: Pseudonym) -> Patients {
        self.persons.waiting_on(Patients::from_iter([erased]))
    }

    /// Judges an event by the ledger before it.
    fn judge(&mut self, event: &Event, counts: &mut Counts) {
        let index = |site: &SiteId| usize::from(site.0) - 1;
        match event {
            Event::Erase {
                requests,
                restored: true,
                ..
            } if requests.iter().all(|it| {
                it.accepted_ms > 0 && (self.ever.accepted.has(it.pseudonym) || !it.asked)
            }) => {}
            // The leader follows links that it has held back, whatever has become of the taker.
            Event::Erase { requests, .. } if requests.iter().all(|it| !it.asked) => {}
            // Until it has vouched, a removed hospital gives back the checksums of its own patients.
            Event::Confirm { site, seals }
                if !self.ledger.knows_roster(*site)
                    && (seals.iter())
                        .all(|&(patient, _)| self.enrolled[index(site)].has(patient)) => {}
            Event::Erase { site, .. }
            | Event::Confirm { site, .. }
            | Event::Reconfigure { site, .. }
                if self.knows_removed(index(site)) =>
            {
                self.violation = Some(Violation::RemovedSiteActed(*site));
            }
            Event::Attest { site, attestation }
                if attestation
                    .pseudonyms()
                    .any(|pseudonym| !self.enrolled[index(site)].has(pseudonym)) =>
            {
                self.violation = Some(Violation::RemovedSiteActed(*site));
            }
            Event::Enrol {
                site, pseudonyms, ..
            } => {
                let (site, patients): (_, Patients) =
                    (index(site), pseudonyms.iter().copied().collect());
                self.enrolled[site] |= patients;
                self.restored[site] |=
                    patients & self.attested_before_restore[site] & self.in_ledger.complete;
                self.attested_before_restore[site] -= patients;
            }
            Event::Enact(ballot) => {
                counts.joint_decisions += u64::from(ballot.approvals.len() > 1);
                if let Change::Remove(site) = &ballot.proposal.change {
                    self.removed[index(site)] = true;
                    // The voters were told, and answer for it if the hubs did lose entries.
                    if self.rolled_back && self.ledger.erasures().is_unheard(*site) {
                        let (forgotten, site) = (&mut self.forgotten, index(site));
                        forgotten[site] = forgotten[site].map(|it| it | self.enrolled[site]);
                    }
                }
            }
            Event::Keepers(keepers) => {
                let replaced = self.ledger.keepers().iter();
                let replaced = replaced.filter(|site| !keepers.contains(site));
                counts.replaced_keepers += replaced.count() as u64;
            }
            // A halt takes back all that any site has, whether or not it was reported.
            Event::Absent(_) if !self.ledger.is_halted() => {
                counts.starts_by_keepers += 1;
                self.forget_unreportable_losses();
            }
            Event::Survey | Event::Restored => self.is_just_resumed = false,
            Event::HoldFences => counts.fence_holds += 1,
            Event::Excuse { .. } => counts.excuses += 1,
            Event::SealsDue { stands, .. } => counts.put_off_seals += u64::from(*stands),
            Event::Resume if !self.has_configuration() => {
                self.violation = Some(Violation::ConfigurationLost)
            }
            Event::Resume => self.owed_configuration = None,
            _ => {}
        }
    }

    fn forget_unreportable_losses(&mut self) {
        let mut binding = self.reportable;
        binding.add(self.in_ledger);
        self.promised.keep_within(binding);
    }

    pub fn hub_grants_lease(&mut self) {
        self.hub_acts();
        self.hubs_go_on();
    }

    /// The hubs grant a lease, or let a load through.
    pub fn hubs_go_on(&mut self) {
        if std::mem::take(&mut self.is_just_resumed) && !self.heard {
            self.forget_unreportable_losses();
        }
    }

    fn has_configuration(&self) -> bool {
        (self.owed_records()).all(|record| self.ledger.governance().has(record))
    }

    fn owed_records(&self) -> impl Iterator<Item = &Record> {
        self.owed_configuration.iter().flat_map(|it| &it.records)
    }

    /// Whether the ledger says that a site was removed, or is about to be told so.
    pub fn knows_removed(&self, site: usize) -> bool {
        let removes_it = |record: &Record| match record {
            Record::Decision(ballot) => ballot.proposal.change == Change::Remove(site_id(site)),
            Record::Admission(_) | Record::History(_) => false,
        };
        let membership = self.ledger.governance().membership();
        membership.is_removed(site_id(site)) || self.owed_records().any(removes_it)
    }

    /// A certificate names the sites that attested.
    fn check_holders(&mut self, pseudonym: Pseudonym) {
        for site in 0..self.confirmed.len() {
            if !self
                .ledger
                .erasures()
                .attestations(pseudonym)
                .any(|(attester, _)| attester == site_id(site))
            {
                // An addendum stays complete if the ledger loses the attestation that completed it.
                let addenda = self.ledger.addenda_of(pseudonym);
                let is_named = addenda
                    .iter()
                    .any(|late| late.site == site_id(site) && late.completed_ms.is_some());
                if is_named && self.retrained[site].has(pseudonym) {
                    continue;
                }
                let [_, forgotten] = self.forgotten[site];
                let omitted =
                    (self.confirmed[site] - forgotten) & [pseudonym].into_iter().collect();
                self.forbid(omitted, |patients| {
                    Violation::HolderOmitted(site_id(site), patients)
                });
            }
        }
    }

    /// A hub builds on the ledger, or grants a lease from it.
    pub fn hub_acts(&mut self) {
        if let Some(witness) = self
            .witness
            .filter(|_| !self.heard && !self.is_resumed_unaware)
        {
            self.violation = Some(Violation::UnheardWitness(site_id(witness)));
        }
    }

    pub fn acknowledged(&mut self, patients: Patients, disk: &Disk) {
        self.acknowledged |= patients;
        let saved = disk.recovery_log.requested();
        self.forbid(
            patients - (saved & self.ever.accepted),
            Violation::NotDurable,
        );
    }

    /// A client that asked about `pseudonyms`, when `before` had been told, has its answer.
    pub fn answered<'a>(
        &mut self,
        pseudonyms: &[Pseudonym],
        statuses: impl Iterator<Item = &'a ErasureStatus> + Clone,
        mut before: Told,
    ) {
        let answer = Told::of(statuses);
        before.keep(pseudonyms.iter().copied().collect());
        self.forbid(answer.beyond(self.ever), Violation::WrongStatus);
        // A recovered request takes its steps again.
        if !self.rolled_back {
            self.forbid(before.beyond(answer), Violation::WrongStatus);
        }
        self.told.add(answer);
        self.reportable.add(answer);
        self.copies.confirm(answer);
    }

    /// A site asks for a lease or offers a contribution.
    pub fn takes_part(&mut self, site: usize, disk: &Disk) {
        // Not before now: a job that was under way may yet write a checkpoint, which the purge then
        // deletes.
        self.restored[site] &= disk.traces();
        self.attested_before_restore[site] &= disk.traces();
        let mut gone = self.promised;
        if self.rolled_back {
            gone.purged &= self.in_ledger.purged;
            gone.complete &= self.in_ledger.complete;
        }
        let kept = disk.traces() & self.gone_from(site, gone);
        self.forbid(kept, |patients| {
            Violation::UnpurgedBackup(site_id(site), patients)
        });
    }

    /// The checks that follow every step.
    pub fn watch(&mut self, site: usize, exposed: Patients, disk: &Disk) {
        self.forbid(exposed & self.promised.fenced, |patients| {
            Violation::ServesFenced(site_id(site), patients)
        });
        self.forbid(exposed & self.waiting, |patients| {
            Violation::ServesWaiting(site_id(site), patients)
        });
        let kept = (disk.traces() & self.gone_from(site, self.promised)) - self.restored[site];
        self.forbid(kept, |patients| {
            Violation::KeepsErased(site_id(site), patients)
        });
    }

    /// Whom a site may have no trace of, if `told` is true.
    fn gone_from(&self, site: usize, told: Told) -> Patients {
        let [before_purge, before_completion] = self.forgotten[site];
        (told.purged - before_purge) | (told.complete - before_completion)
    }

    pub fn require(&mut self, verdict: Result<(), LinkViolation>) {
        self.violation = self.violation.take().or(verdict.err().map(Violation::Link));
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
