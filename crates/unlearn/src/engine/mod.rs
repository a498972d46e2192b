//! The handle through which a site stores, trains and erases.

mod copies;
mod inbox;
mod runner;
mod sample;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};

use tamsin_protocol::{Holding, Layout, Pseudonym};
use tamsin_records::{Day, Stay};
use tamsin_store::{AsOf, Disk, Scrub, SystemDisk};

use self::inbox::Inbox;
use crate::aliases::Aliases;
use crate::error::Error;
use crate::load::{LoadMode, Loader, Patient, StoredLoad};
use crate::placement::{Placement, Whereabouts};
use crate::report::Report;
use crate::resources::Resources;
use crate::scheduler::batch::ErasureBatch;
use crate::scheduler::{CandidateSample, Scheduler};
use crate::settings::Settings;
use crate::spellings::StayKeys;
use crate::status::{ChainEntry, Status};
use crate::stays::{OldStays, Removal, StoredStay, backdated};
use crate::train::lineages::TrainingPlans;
use crate::training_plan::TrainingPlan;
use crate::unique_ids::Clash;

/// A site's records, checkpoints and training threads. Dropping it stops the slices under way, and
/// waits for that.
pub struct Engine {
    resources: Arc<Resources>,
    inbox: Arc<Inbox>,
    loader: Arc<Loader>,
    scheduler: Option<JoinHandle<()>>,
    /// Other processes are kept out while these are open.
    locks: Vec<File>,
    /// Found before the first purge, which may take one of the two patients.
    earlier_copies: Vec<[Pseudonym; 2]>,
}

impl Engine {
    /// Reads what is on disk. Nothing is trained or reported before both [`Self::follow`] and a
    /// first [`Self::erase`], so that a restored backup is purged before it is used.
    ///
    /// `report` is called on the engine's own thread, and must not wait for the engine.
    pub fn open(
        settings: Settings,
        report: impl Fn(Report) + Send + Sync + 'static,
    ) -> Result<Self, Error> {
        let locks = settings
            .record_folders()
            .iter()
            .map(|folder| SystemDisk.lock(folder))
            .collect::<Result<_, _>>()?;
        let mut engine = Self::open_on(Arc::new(SystemDisk), settings, Box::new(report))?;
        engine.locks = locks;
        engine.earlier_copies = crate::duplicates::stored_earlier(&engine.resources.store)?;
        Ok(engine)
    }

    pub(crate) fn open_on(
        disk: Arc<dyn Disk>,
        settings: Settings,
        report: Box<dyn Fn(Report) + Send + Sync>,
    ) -> Result<Self, Error> {
        let (mut scheduler, inbox) = (
            Scheduler::open(disk, &settings)?,
            Arc::new(Inbox::default()),
        );
        scheduler.spill_to(&tamsin_scratch::in_folder(&settings.dir));
        let (resources, loader, its_inbox) = (
            scheduler.resources.clone(),
            scheduler.loader.clone(),
            inbox.clone(),
        );
        let thread = thread::Builder::new().name("tamsin-scheduler".to_owned());
        let scheduler = thread.spawn(move || runner::run(scheduler, &its_inbox, &report));
        let scheduler = Some(scheduler.expect("the system has room for a thread"));
        Ok(Self {
            resources,
            inbox,
            loader,
            scheduler,
            locks: Vec::new(),
            earlier_copies: Vec::new(),
        })
    }

    /// Names this process in the holdings that it makes.
    pub fn run(&self) -> u64 {
        self.loader.run
    }

    /// These are the site's [runs](Self::run) since its machine was started, oldest first. Without them, no
    /// two histories' corrections of one hour can be ordered unless both state a time.
    pub fn note_runs_since_boot(&self, runs: Vec<u64>) {
        self.resources.runs_since_boot.write().0 = runs;
    }

    /// See [`Store::write_ahead_with`](tamsin_store::Store::write_ahead_with). No contribution waits for
    /// `save_requests`, unless a stay is erased.
    pub fn write_ahead_with(&self, save_requests: impl Fn() + Send + Sync + 'static) {
        self.resources.store.write_ahead_with(save_requests);
    }

    /// Contributes for `serving`, trains `candidate` beside it, and collects all other lineages.
    ///
    /// A new layout of the same model spec is trained beside the old one, which contributes until
    /// the new one is whole; so too if the old one is only found on disk.
    pub fn follow(&self, serving: TrainingPlan, candidate: Option<TrainingPlan>) {
        self.inbox.follow(TrainingPlans { serving, candidate });
    }

    /// Begins to erase these patients, and returns at once. From now on, loads suppress them.
    ///
    /// `batch` numbers the calls, and must grow from one to the next. Each call is answered by a
    /// [`Report::Contribution`] with that number or a later one. Each pseudonym is answered by a
    /// [`Report::Purged`], which waits for no learner, and after both by a [`Report::Retrained`].
    /// The pseudonyms may be none, repeated or not held, and may be the ids of single stays.
    pub fn erase(&self, batch: u64, pseudonyms: Vec<Pseudonym>) {
        self.resources.suppress(&pseudonyms);
        self.inbox.post(|requests| {
            ErasureBatch {
                number: batch,
                pseudonyms,
            }
            .merge_into(&mut requests.queued)
        });
    }

    /// Answers [`Report::StaysToRemove`]. It rewrites the frames that have these stays, given what was
    /// `confirmed` of their patients. `confirm` gets the new holdings before the stays are reported
    /// purged, so that the ledger has them first. The engine asks again for any stays that remain.
    pub fn remove_stays(
        &self,
        stays: Vec<Pseudonym>,
        confirmed: &BTreeMap<Pseudonym, Holding>,
        confirm: impl FnOnce(Vec<(Pseudonym, Holding)>),
    ) {
        // After a crash the new frames would count, so writing them destroys the stays.
        self.resources.store.await_saved_requests();
        let (removal, holdings) = Removal::carry_out(
            &self.resources,
            &self.loader,
            &mut &*self.inbox,
            stays,
            confirmed,
        );
        confirm(holdings);
        self.inbox.post(|requests| requests.removal = Some(removal));
    }

    /// For each patient and encounter id, that stay under each spelling that the site has or has been
    /// told to erase.
    pub fn stays<'a>(
        &self,
        names: impl Iterator<Item = (Pseudonym, &'a str)>,
    ) -> Result<Vec<Vec<StoredStay>>, Error> {
        StoredStay::find(&self.resources, names)
    }

    /// Notes the encounter's id by which a request has named a patient's stored `stay`.
    pub fn name_stay(&self, patient: Pseudonym, encounter: &str, stay: Pseudonym) {
        let keys = self.resources.other_keys(patient, encounter, stay);
        self.resources.named_aliases.note(stay, keys);
    }

    /// For each of these stays that is not erased yet, the other keys that its erasure must take along.
    pub fn aliases(&self, stays: &[Pseudonym]) -> Result<Aliases, Error> {
        self.resources.named_aliases.of(&self.resources, stays)
    }

    /// The patients of these stays who have a frame.
    pub fn patients_of_stays(&self, stays: &[Pseudonym]) -> BTreeSet<Pseudonym> {
        let index = self.resources.store.index.read();
        let stays = stays.iter().filter(|id| id.is_stay());
        stays
            .flat_map(|&stay| index.patients_of_stay(stay))
            .collect()
    }

    /// The stays that an earlier release stored under two patients, in pairs, unless either was erased by itself.
    pub fn earlier_copies(&self) -> Vec<[Pseudonym; 2]> {
        let index = self.resources.store.index.read();
        let is_open =
            |pair: &[Pseudonym; 2]| !pair.iter().any(|id| index.erased_stays.contains(id));
        self.earlier_copies
            .iter()
            .copied()
            .filter(is_open)
            .collect()
    }

    /// Whether the site has been told of any erased stay.
    pub fn has_erased_stays(&self) -> bool {
        !self.resources.store.index.read().erased_stays.is_empty()
    }

    /// The same for one patient.
    pub fn has_erased_stay_of(&self, patient: Pseudonym) -> bool {
        !self.resources.store.erased_stays_of(patient).is_empty()
    }

    /// The ids of the stored stays to which a load may give an earlier date of admission, or their first.
    pub fn backdated<'a>(
        &self,
        stays: impl Iterator<Item = (Pseudonym, &'a Stay)>,
        mode: LoadMode,
        as_of: AsOf,
    ) -> Result<Vec<Pseudonym>, Error> {
        backdated(&self.resources, stays, mode, as_of)
    }

    /// Whether any stay began before a day. It reads no frame.
    pub fn has_stay_before(&self, day: Day) -> bool {
        let index = self.resources.store.index.read();
        let mut ages = index.entries.values().map(|entry| entry.summary.ages);
        ages.any(|ages| ages.earliest.is_some_and(|earliest| earliest < day))
    }

    /// The stays that began before a day. It reads only the frames that have one.
    pub fn old_stays(&self, admitted_before: Day) -> Result<OldStays, Error> {
        OldStays::find(&self.resources, admitted_before)
    }

    /// How many of `stays`, which were all stored once, are not erased and have not gone with their patients.
    pub fn count_stored_stays<'a>(&self, stays: impl Iterator<Item = &'a Pseudonym>) -> u64 {
        let is_stored = |stay: &&Pseudonym| self.resources.is_stay_left(**stay);
        stays.filter(is_stored).count() as u64
    }

    /// The erased stays with this encounter's id, among those whose patients the site still has.
    pub fn erased_stays_called(&self, encounter: &str) -> Vec<Pseudonym> {
        self.resources.erased_stays_called(encounter)
    }

    /// Leaves patients out of the model (true), or takes them back (false). Their records are kept,
    /// and loads still change them. The patients may be not held, or not held yet.
    ///
    /// Nobody who is set aside has any part in the contribution that answers the next
    /// [`Self::erase`]. The engine does not save who they are, so each process must be told.
    pub fn set_aside(&self, changes: Vec<(Pseudonym, bool)>) {
        self.inbox
            .post(|requests| requests.set_aside.extend(changes));
    }

    /// These patients have a [reprieve](tamsin_protocol::Reprieve) now, and no others. Say so before they
    /// are erased or set aside.
    ///
    /// A member that saw such a patient then stays in the contributions until it is replaced, and
    /// their purge waits for that. Each contribution names those for whom that is so. The engine does
    /// not save who they are, so each process must be told.
    pub fn reprieve(&self, patients: BTreeSet<Pseudonym>) {
        self.inbox
            .post(|requests| requests.reprieved = Some(patients));
    }

    /// The ledger has these patients' purges. Until then, erasing them again reports the same
    /// retired checkpoints, even after a crash.
    ///
    /// A backup may have brought one of them back in a frame that cannot be read just now, which
    /// [`Self::holdings`] leaves out. Such a patient is erased with the next batch.
    /// So is a stay that the disk has again, and loads suppress every stay among these.
    pub fn attested(&self, pseudonyms: &[Pseudonym]) {
        self.resources.suppress_stays(pseudonyms);
        self.inbox
            .post_quietly(|requests| requests.attested.extend(pseudonyms));
    }

    /// The same for more than the memory may have room for.
    pub fn attested_earlier(&self, ids: tamsin_tables::Set<Pseudonym>) {
        ids.parts()
            .for_each(|part| self.resources.suppress_stays(&part));
        self.inbox
            .post_quietly(|requests| requests.attested_earlier.push(ids));
    }

    /// Stores records, and returns once they are durable. After an error some may be stored;
    /// sending them all again is safe.
    pub fn load(&self, patients: Vec<Patient>) -> Result<StoredLoad, Error> {
        self.load_as(LoadMode::Rows, AsOf::default(), patients)
    }

    /// Refuses now if a load of any new records would be refused for lack of room.
    pub fn ensure_room(&self) -> Result<(), Error> {
        Ok(self.resources.store.ensure_room()?)
    }

    /// As [`Self::load`], in any mode and with any times.
    pub fn load_as(
        &self,
        mode: LoadMode,
        as_of: AsOf,
        patients: Vec<Patient>,
    ) -> Result<StoredLoad, Error> {
        self.loader
            .load(&self.resources, &mut &*self.inbox, patients, mode, as_of)
    }

    /// For each of these whole stays, whether another patient has that encounter. The answers hold
    /// until the next call, so the caller must load the others before then.
    pub fn claim_visits(&self, stays: &[(Pseudonym, Stay)]) -> Result<Vec<bool>, Error> {
        self.loader.visits.claim(&self.resources, stays)
    }

    /// Those of a load's stays, each a place in it with a patient and an encounter's id, whose encounter
    /// another patient has. Every load of this process must ask, and be stored before the next one does.
    pub fn clashes(&self, stays: &[(usize, Pseudonym, String)]) -> Result<Vec<Clash>, Error> {
        self.loader.unique_ids.clashes(&self.resources, stays)
    }

    /// Checks the next few megabytes of records, and says how many bytes that was. What is damaged
    /// is restored from the mirror, or else dropped from training and reported.
    pub fn scrub(&self, scrub: &mut Scrub) -> Result<u64, Error> {
        let read = self.resources.store.scrub(scrub);
        if self.resources.store.has_damage() {
            self.inbox.recheck();
        }
        Ok(read?)
    }

    /// Wipes now the frames that later ones have superseded, which otherwise wait for upkeep.
    pub fn wipe_superseded(&self) -> Result<(), Error> {
        Ok(self.resources.store.purge(Vec::new())?)
    }

    /// What is durable and not known to be damaged, in order of pseudonym.
    pub fn holdings(&self) -> Vec<(Pseudonym, Holding)> {
        self.resources.holdings()
    }

    /// One patient's entry in [`Self::holdings`].
    pub fn holding(&self, pseudonym: Pseudonym) -> Option<Holding> {
        self.resources.holding(pseudonym)
    }

    /// The holdings of frames that are not in use, but may be the ones that were confirmed.
    pub fn rivals(&self) -> Vec<(Pseudonym, Holding)> {
        self.resources.rivals()
    }

    /// Sets each patient's frames against what was confirmed, as [`LoadMode::Compare`] says, and
    /// returns the holdings to confirm.
    pub fn compare(
        &self,
        patients: Vec<(Pseudonym, Option<Holding>)>,
    ) -> Result<Vec<(Pseudonym, Holding)>, Error> {
        let patients = patients.into_iter().map(Patient::without_stays).collect();
        Ok(self
            .load_as(LoadMode::Compare, AsOf::default(), patients)?
            .holdings)
    }

    /// How many patients an earlier release has stored under an id that no load has named since.
    pub fn patients_unexplained(&self) -> u64 {
        self.resources.store.index.read().unexplained
    }

    /// Who those patients are.
    pub fn unexplained(&self) -> BTreeSet<Pseudonym> {
        let index = self.resources.store.index.read();
        let entries = index.entries.iter();
        let unexplained = entries.filter(|(_, entry)| entry.has_unexplained_rows());
        unexplained.map(|(&patient, _)| patient).collect()
    }

    /// How many intact records of a patient are held.
    pub fn records(&self, pseudonym: Pseudonym) -> u32 {
        self.resources.records(pseudonym)
    }

    /// How many of these hours, which are listed by encounter, the patient has no record of. Those of
    /// an erased stay do not count.
    pub fn count_new_hours(
        &self,
        pseudonym: Pseudonym,
        stays: Vec<(String, BTreeSet<u32>)>,
    ) -> Result<usize, Error> {
        let frame = self.resources.store.read(pseudonym)?;
        let chart = frame
            .map(|frame| frame.chart_with_history())
            .unwrap_or_default();
        let keys = StayKeys::of(&self.resources, pseudonym, [&chart]);
        let count_new = |(encounter, mut hours): (String, BTreeSet<u32>)| {
            let Some(key) = keys.for_load(&encounter) else {
                return hours.len();
            };
            for row in chart.stays.get(&key).into_iter().flatten() {
                hours.remove(&row.hour);
            }
            if keys.is_erased(key) { 0 } else { hours.len() }
        };
        Ok(stays.into_iter().map(count_new).sum())
    }

    /// Where the lineages that contribute have each patient; nowhere if they are not held.
    pub fn placements(&self, pseudonyms: &[Pseudonym]) -> Vec<Vec<Whereabouts>> {
        let plan = self.inbox.plan();
        let place = |&pseudonym| {
            let entry = self.resources.store.index.read().intact(pseudonym)?;
            let plan = plan.as_ref().filter(|_| entry.summary.rows > 0)?;
            let in_base = Placement::of(pseudonym, Layout::BASE);
            Some(Whereabouts {
                placement: Placement::of(pseudonym, plan.layout),
                base_shard: plan.spec.base.as_ref().map(|_| in_base.shard),
            })
        };
        pseudonyms
            .iter()
            .map(|pseudonym| Vec::from_iter(place(pseudonym)))
            .collect()
    }

    /// The engine at this moment. It is not idle from the moment that a load or an erasure returns.
    pub fn status(&self) -> Status {
        let status = self.inbox.status();
        let (checkpoints, checkpoint_bytes) = self.resources.checkpoint_store.usage();
        let rows_trained = self.resources.rows_trained.load(Ordering::Relaxed);
        let plan = self.inbox.plan().filter(|_| self.resources.contribute);
        let index = self.resources.store.index.read();
        let (patients, records) = (index.patients, index.rows);
        let set_aside = index.set_aside.iter();
        let set_aside = set_aside.filter(|pseudonym| index.entries.contains_key(pseudonym));
        let set_aside = set_aside.filter(|pseudonym| !index.suppressed.contains(pseudonym));
        Status {
            too_small_to_hide: status.too_small_to_hide
                || plan.is_some_and(|plan| plan.is_too_small(records)),
            patients,
            patients_set_aside: set_aside.count() as u64,
            records,
            rows_trained,
            checkpoints,
            checkpoint_bytes,
            ..status
        }
    }

    /// The checkpoints that a shard of the contributing lineage has, in order. Waits a moment for
    /// the answer.
    pub fn chain(&self, shard: u32) -> Vec<ChainEntry> {
        let (answer, answered) = mpsc::sync_channel(1);
        self.inbox
            .post_quietly(|requests| requests.chains.push((shard, answer)));
        answered.recv().unwrap_or_default()
    }

    /// What it trains as a candidate, if anything.
    pub fn candidate_plan(&self) -> Option<TrainingPlan> {
        self.inbox.candidate_plan()
    }

    /// The candidate's learner, and a contribution to it that owes nothing to anyone whom
    /// [`Self::erase`] has been given. Nothing while some of it is still to be trained. Waits a
    /// moment for the answer.
    pub fn candidate(&self) -> Option<CandidateSample> {
        let (answer, answered) = mpsc::sync_channel(1);
        self.inbox
            .post_quietly(|requests| requests.samples.push(answer));
        answered.recv().unwrap_or_default()
    }

    /// Reads every record, so that any damage is noticed.
    #[cfg(test)]
    pub(crate) fn read_all(&self) -> u64 {
        let patients = self
            .resources
            .store
            .read_range(Pseudonym([0; 16])..=Pseudonym([255; 16]))
            .unwrap();
        self.inbox.recheck();
        patients
            .iter()
            .map(|patient| u64::from(patient.summary.rows))
            .sum()
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        self.inbox.post_quietly(|requests| requests.stop = true);
        // The last handle may be dropped by `report`, on the scheduler's own thread.
        if let Some(scheduler) = self
            .scheduler
            .take()
            .filter(|scheduler| scheduler.thread().id() != thread::current().id())
        {
            drop(scheduler.join());
        }
    }
}
