//! The oracle's checks on one run of an engine. They go by the bytes of files and checkpoints,
//! never by what the engine believes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tamsin_protocol::{Contribution, Digest, Part, Pseudonym, Purge};
use tamsin_unlearn::{Inspection, Report, Settings, TrainingPlan};

use crate::disk::Disk;
use crate::learner::{Made, seen_in};
use crate::{Patients, Violation, stays};

pub(crate) struct Inspector {
    settings: Settings,
    pub made: Made,
    contribution: Option<Arc<Contribution>>,
    /// Whether that has been set against training from nothing.
    is_audited: bool,
    /// The checkpoints that each pending erasure has to retire.
    due: BTreeMap<Pseudonym, BTreeSet<Digest>>,
    /// Being erased, and not yet reported retrained.
    pub pending: Patients,
    purged: Patients,
    /// Whom the engine has been told to leave out of the model.
    pub set_aside: Patients,
    /// Whom each batch has erased.
    batches: BTreeMap<u64, Patients>,
    /// Who has a reprieve now.
    pub reprieved: Patients,
    /// How many contributions have used one.
    pub reprieved_members: u64,
    /// Whether tainted members have served since the last contribution that lacked any member.
    is_handing_over: bool,
    /// How often clean members have then taken their place.
    pub handovers: u64,
}

impl Inspector {
    pub fn new(settings: Settings) -> Self {
        let (made, contribution, is_audited, due, pending, purged) = Default::default();
        Self {
            settings,
            made,
            contribution,
            is_audited,
            due,
            pending,
            purged,
            set_aside: Patients::default(),
            batches: BTreeMap::new(),
            reprieved: Patients::default(),
            reprieved_members: 0,
            is_handing_over: false,
            handovers: 0,
        }
    }

    /// Learns whom the checkpoints saw that have been trained since the last call.
    pub fn learn(&mut self, disk: &Disk) {
        for state in self.take_made() {
            let digest = self.settings.checkpoint_digest(&state);
            disk.saw.borrow_mut().insert(digest, seen_in(&state));
        }
    }

    /// An erasure must retire what saw the patient, of what is on the disk now and of the last
    /// contribution.
    pub fn erasing(&mut self, batch: u64, pseudonyms: &[Pseudonym], disk: &Disk) {
        self.batches
            .insert(batch, pseudonyms.iter().copied().collect());
        self.pending |= pseudonyms.iter().copied().collect();
        let new = Vec::from_iter(
            pseudonyms
                .iter()
                .copied()
                .filter(|pseudonym| !self.due.contains_key(pseudonym)),
        );
        if new.is_empty() {
            return;
        }
        let mut had = Inspection::checkpoints_on(&*disk.files.0.after_kill(), &self.settings)
            .unwrap_or_default();
        had.extend(
            self.contribution
                .iter()
                .flat_map(|it| it.manifest.heads())
                .map(|(_, head)| head.checkpoint),
        );
        let saw = disk.saw.borrow();
        for pseudonym in new {
            let saw_them =
                |digest: &Digest| saw.get(digest).is_some_and(|seen| seen.has(pseudonym));
            self.due
                .insert(pseudonym, had.iter().copied().filter(saw_them).collect());
        }
    }

    pub fn attested(&mut self, pseudonyms: &[Pseudonym]) {
        pseudonyms
            .iter()
            .for_each(|pseudonym| _ = self.due.remove(pseudonym));
    }

    pub fn reported(&mut self, report: &Report, disk: &Disk) -> Result<(), Violation> {
        match report {
            Report::Contribution {
                batch,
                contribution,
            } => {
                self.is_audited &= self.contribution.as_ref() == Some(contribution);
                self.contribution = Some(contribution.clone());
                self.judge_contribution(*batch, contribution)
            }
            Report::Purged(purges) => purges.iter().try_for_each(|purge| self.judge(purge, disk)),
            Report::Retrained(purges) => purges.iter().try_for_each(|purge| {
                self.pending -= purge.pseudonyms.iter().copied().collect();
                self.judge(purge, disk)
            }),
            Report::StaysToRemove(_) | Report::Damaged(_) => Ok(()),
        }
    }

    /// Only members may have seen an erased patient, and only one who has a reprieve and is named.
    fn judge_contribution(
        &mut self,
        batch: u64,
        contribution: &Contribution,
    ) -> Result<(), Violation> {
        let union = |all: Patients, some: Patients| all | some;
        let erased = self
            .batches
            .range(..=batch)
            .map(|(_, &some)| some)
            .fold(Patients::default(), union);
        let erased_in = |parts: &[Part]| erased & Patients::in_parts(parts.iter());
        let (base, members) = contribution.parts.shared.split_at(contribution.base_parts);
        let in_members = erased_in(members) | erased_in(&contribution.parts.home);
        self.reprieved_members += u64::from(!in_members.is_empty());
        let is_whole = (contribution.report.as_ref()).is_some_and(|it| it.slices_lacking == 0);
        self.handovers += u64::from(self.is_handing_over && is_whole && in_members.is_empty());
        self.is_handing_over = is_whole && !in_members.is_empty();
        let excused = self.reprieved & contribution.reprieved.iter().copied().collect();
        let wrong = erased_in(base) | (in_members - excused);
        match wrong.is_empty() {
            true => Ok(()),
            false => Err(Violation::ContributesErased(self.settings.site, wrong)),
        }
    }

    /// No file may ever again have a trace of a patient who was reported purged.
    pub fn watch(&self, disk: &Disk) -> Result<(), Violation> {
        let kept = disk.traces() & self.purged;
        (kept.is_empty().then_some(())).ok_or(Violation::PurgedEarly(self.settings.site, kept))
    }

    /// An engine at rest must have contributed what training from nothing gives.
    pub fn at_rest(&mut self, plan: &TrainingPlan, disk: &Disk) -> Result<(), Violation> {
        if std::mem::replace(&mut self.is_audited, true) {
            return Ok(());
        }
        let shards = plan.shards();
        // On a copy, so that the audit uses up none of the failures that are meant for the engine.
        let retrained = Inspection::read_on(
            disk.files.0.after_kill(),
            &self.settings,
            plan.clone(),
            &shards,
        )
        .map(|inspection| inspection.without(self.set_aside.pseudonyms()))
        .and_then(|inspection| inspection.contribution(|_| ()));
        self.take_made();
        let is_exact = retrained.ok().as_ref() == self.contribution.as_deref();
        is_exact
            .then_some(())
            .ok_or(Violation::Inexact(self.settings.site))
    }

    fn judge(&mut self, purge: &Purge, disk: &Disk) -> Result<(), Violation> {
        let (site, patients) = (
            self.settings.site,
            Patients::from_iter(purge.pseudonyms.iter().copied()),
        );
        self.purged |= patients;
        self.watch(disk)?;
        let heads = purge
            .retirements
            .iter()
            .flat_map(|retirement| &retirement.retired);
        let retired: BTreeSet<Digest> = heads.map(|head| head.checkpoint).collect();
        let saw = disk.saw.borrow();
        // A label does not list stays, so a stay's erasure may retire all that saw its patient.
        let unseen = |digest: &Digest| {
            stays::as_patients(patients) - saw.get(digest).copied().unwrap_or_default()
        };
        if let Some(unseen) = retired.iter().map(unseen).find(|unseen| !unseen.is_empty()) {
            return Err(Violation::RetiresTooMany(site, unseen));
        }
        let is_short = |pseudonym: &Pseudonym| {
            self.due
                .get(pseudonym)
                .is_some_and(|due| !due.is_subset(&retired))
        };
        let short: Patients = patients.pseudonyms().filter(is_short).collect();
        short
            .is_empty()
            .then_some(())
            .ok_or(Violation::RetiresTooFew(site, short))
    }

    fn take_made(&self) -> Vec<Vec<u8>> {
        std::mem::take(&mut self.made.lock().expect("a simulation has one thread"))
    }
}
