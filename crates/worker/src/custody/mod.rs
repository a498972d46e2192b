//! Which workers may still have which patients.
//!
//! A run is in a site's *custody* from before it is sent a record until it is known to be gone. That
//! is when its supervisor says so, or when a sweep of its machine has ended its processes and removed
//! its folder. A run whose worker was lost before that is *away*, like a holder that is down: the
//! site attests no retraining for its patients until it is swept, or an operator writes it off.
//!
//! A run that a restart would not end is noted on disk, with its patients, and in the ledger, without
//! them. Each of the two is filled in again from the other. After the disk was lost or restored, a
//! run may have anyone.
//!
//! An audit has patients too, and the site waits for its readings in the same way. It lists the audit's
//! runs in the ledger as well, before they are sent a record.

mod memory_locks;
mod notes;
mod readings;
mod run_marks;
mod sweeper;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread;
use std::time::{Duration, Instant};

use tamsin_learn::{Error, Stop};
use tamsin_protocol::Pseudonym;
use tamsin_protocol::runs::{RUNS_MAX, RunNews};

use self::notes::Notes;
pub use self::readings::Reading;
use self::readings::Readings;
use self::run_marks::RunMarks;
use self::sweeper::{Lost, Sweeper};
use crate::cluster::Cluster;
use crate::whereabouts::Whereabouts;

/// How often the sweeper looks for work.
const ROUND: Duration = Duration::from_millis(100);

/// How often a run looks whether the ledger has it yet.
const GLANCE: Duration = Duration::from_millis(2);

/// The runs that one site answers for. The default keeps no notes and has no sweeper, and is for a
/// command that trains by itself.
#[derive(Default)]
pub struct Custody {
    runs: Mutex<BTreeMap<u64, Run>>,
    notes: Option<Notes>,
    /// Called when there is [news](Self::news) for the ledger.
    on_news: Option<Box<dyn Fn() + Send + Sync>>,
    /// Whether the site has yet to hear which runs the ledger knows. One without a learner waits too,
    /// since it may have lost that with its notes.
    awaits_ledger: AtomicBool,
    /// At a site, the audits that its erasures wait for.
    readings: Readings,
    /// In an audit, the reading whose runs these are.
    own_reading: Mutex<Weak<Reading>>,
}

/// Where a run stands with the ledger.
#[derive(Clone, Copy, PartialEq)]
enum Listing {
    Needless,
    Due,
    Listed,
    /// Nothing is left of the run. It stays in custody until the ledger knows that, so that no
    /// restart finds it away after its patients' erasures are complete.
    Gone,
}

struct Run {
    whereabouts: Whereabouts,
    /// `None` if its note cannot be read, so that it may have anyone.
    patients: Option<Arc<BTreeSet<Pseudonym>>>,
    away_since: Option<Instant>,
    listing: Listing,
    /// The cluster that placed it, which is the quickest way to sweep it.
    cluster: Option<Arc<Cluster>>,
    /// At a site, the folder of the reading that answers for it. The site then only keeps it listed.
    reading: Option<PathBuf>,
}

impl Run {
    /// One that another process has left behind.
    fn noted((whereabouts, patients): (Whereabouts, Option<BTreeSet<Pseudonym>>)) -> Self {
        Self {
            whereabouts,
            patients: patients.map(Arc::new),
            away_since: Some(Instant::now()),
            listing: Listing::Due,
            cluster: None,
            reading: None,
        }
    }

    /// One of an audit that is under way. Its patients wait for the reading in `folder`.
    fn of_reading(whereabouts: Whereabouts, folder: &Path) -> Self {
        Self {
            away_since: None,
            reading: Some(folder.to_owned()),
            ..Self::noted((whereabouts, Some(BTreeSet::new())))
        }
    }
}

/// A machine with workers that have not confirmed that they are clean.
pub struct Away {
    /// Its address on the Ray cluster, or else its name.
    pub host: String,
    /// How many patients they were sent, if that is known.
    pub patients: Option<u64>,
    /// Since the first of them was lost, or since the site started.
    pub duration: Duration,
}

impl Custody {
    /// Takes up what the site's earlier processes noted in `data` and `mirror`, and starts the
    /// sweeper. That runs the commands in `site_folder`. If `data` `may_be_old`, its runs may have
    /// been sent more patients than its notes name. Audits keep locks beside the site's `witness`.
    pub fn open(
        site_folder: &Path,
        data: &Path,
        witness: &Path,
        mirror: Option<&Path>,
        may_be_old: bool,
        on_news: impl Fn() + Send + Sync + 'static,
    ) -> io::Result<Arc<Self>> {
        let notes = Notes::new(data, mirror);
        if crate::Launch::all(site_folder).is_ok_and(|launches| !launches.is_empty()) {
            notes.prepare();
        }
        let mut runs = notes.read()?;
        if may_be_old {
            for (whereabouts, patients) in &mut runs {
                notes.write_for_everyone(whereabouts)?;
                *patients = None;
            }
        }
        let runs = runs.into_iter().map(Run::noted);
        let custody = Arc::new(Self {
            runs: Mutex::new(runs.map(|run| (run.whereabouts.number, run)).collect()),
            notes: Some(notes),
            on_news: Some(Box::new(on_news)),
            awaits_ledger: true.into(),
            readings: Readings::new(site_folder, data, witness)?,
            own_reading: Mutex::default(),
        });
        // Otherwise the ledger's list would have the runs of a living audit swept.
        custody.follow_audits();
        // A sweep can take long, so the audits are watched by another thread.
        let watched = Arc::downgrade(&custody);
        let watch = move || {
            while let Some(custody) = watched.upgrade() {
                custody.follow_audits();
                custody.readings.review(|folder| custody.take_over(folder));
                thread::sleep(ROUND);
            }
        };
        thread::Builder::new()
            .name("tamsin-audits".into())
            .spawn(watch)?;
        let (kept, mut sweeper) = (
            Arc::downgrade(&custody),
            Sweeper::new(PathBuf::from(site_folder)),
        );
        let sweep = move || {
            while let Some(custody) = kept.upgrade() {
                for number in sweeper.sweep(&custody.lost()) {
                    custody.release(number);
                }
                thread::sleep(ROUND);
            }
        };
        thread::Builder::new()
            .name("tamsin-sweep".into())
            .spawn(sweep)?;
        Ok(custody)
    }

    /// Whether a file in the folder `workers` has a note's name.
    pub fn is_note(name: &str) -> bool {
        Whereabouts::from_name(name).is_some()
    }

    /// Whether a file in the folder of a reading has the name of a run's note or mark.
    pub fn is_note_of_reading(name: &str) -> bool {
        RunMarks::run_of(name).is_some()
    }

    /// Whether any worker or audit may still have this patient. Given the id of a stay, it answers
    /// for the stay's patient.
    pub fn holds(&self, patient: Pseudonym) -> bool {
        let has = |run: &Run| {
            run.patients
                .as_ref()
                .is_none_or(|sent| sent.range(patient.patient_range()).next().is_some())
        };
        // In this order, since a reading's runs are taken over before the reading is let go.
        self.awaits_ledger.load(Ordering::SeqCst)
            || self.readings.holds(patient)
            || self.runs().values().any(has)
    }

    /// These patients are gone from the site's files, so only the audits that are reading now can
    /// have them. Call it before [`Self::holds`] is asked about them.
    pub fn purged(&self, patients: impl IntoIterator<Item = Pseudonym>) {
        if let Err(error) = self.readings.assign(patients) {
            tracing::warn!(%error, "cannot tell whether an audit is under way, so erasures wait");
        }
    }

    /// The process ids of the audits that erasures have waited for longer than `patience`.
    pub fn awaited_audits(&self, patience: Duration) -> Vec<String> {
        self.readings.awaited_for(patience)
    }

    /// Has the site in `data` wait for this process, and for the runs that it begins from now on.
    pub fn begin_reading(
        &self,
        site_folder: &Path,
        data: &Path,
        witness: &Path,
        site_lists_runs: bool,
    ) -> io::Result<Arc<Reading>> {
        let reading = Reading::begin(site_folder, data, witness, site_lists_runs)?;
        *self.own_reading() = Arc::downgrade(&reading);
        Ok(reading)
    }

    /// The names of the readings' folders in the site's `data/`, if that can be listed.
    pub fn names_of_readings(&self) -> Option<Vec<String>> {
        let name = |folder: PathBuf| Some(folder.file_name()?.to_str()?.to_owned());
        self.readings
            .folders()
            .ok()?
            .into_iter()
            .map(name)
            .collect()
    }

    /// The reading that this process has under way.
    pub fn reading(&self) -> Option<Arc<Reading>> {
        self.own_reading().upgrade()
    }

    fn own_reading(&self) -> MutexGuard<'_, Weak<Reading>> {
        self.own_reading
            .lock()
            .expect("nothing panics while it holds this")
    }

    fn notes_of_reading(&self) -> Option<Notes> {
        let reading = self.reading()?;
        Some(Notes::of_reading(&reading.folder))
    }

    /// Keeps the ledger's list in step with the runs of the audits that are under way.
    fn follow_audits(&self) {
        let mut folders = BTreeSet::from_iter(self.readings.marked_folders());
        folders.extend(self.runs().values().filter_map(|run| run.reading.clone()));
        folders
            .iter()
            .for_each(|folder| self.follow_reading(folder));
    }

    /// Does the site's part of what [`RunMarks`] describes.
    fn follow_reading(&self, folder: &Path) {
        let marks = RunMarks(folder);
        let is_of_reading = |run: &Run| run.reading.as_deref() == Some(folder);
        let mut all = BTreeSet::from_iter(marks.runs());
        all.extend(
            self.runs()
                .values()
                .filter(|run| is_of_reading(run))
                .map(|run| run.whereabouts.clone()),
        );
        for whereabouts in all {
            let (is_clean, is_lost) = (marks.is_clean(&whereabouts), marks.is_lost(&whereabouts));
            let mut runs = self.runs();
            if !is_lost && !runs.contains_key(&whereabouts.number) {
                runs.insert(
                    whereabouts.number,
                    Run::of_reading(whereabouts.clone(), folder),
                );
            }
            let Some(run) = runs
                .get_mut(&whereabouts.number)
                .filter(|run| is_of_reading(run))
            else {
                continue;
            };
            if is_clean {
                run.listing = Listing::Gone;
            } else if is_lost && run.listing != Listing::Gone {
                *run = Run::noted((whereabouts.clone(), None));
            }
            let is_listed = run.listing == Listing::Listed;
            drop(runs);
            match is_listed {
                true => marks.mark_listed(&whereabouts),
                false => self.announce(),
            }
        }
    }

    /// Answers from now on for the runs that an audit has left in the `folder` of its reading.
    fn take_over(&self, folder: &Path) -> io::Result<()> {
        self.follow_audits();
        for run in Notes::of_reading(folder)
            .read()?
            .into_iter()
            .map(Run::noted)
        {
            match (&self.notes, &run.patients) {
                (Some(notes), Some(patients)) => notes.write(&run.whereabouts, patients)?,
                (Some(notes), None) => notes.write_for_everyone(&run.whereabouts)?,
                (None, _) => {}
            }
            let (mut runs, number) = (self.runs(), run.whereabouts.number);
            if runs
                .get(&number)
                .is_none_or(|known| known.reading.is_some())
            {
                runs.insert(number, run);
            }
            drop(runs);
            self.announce();
        }
        Ok(())
    }

    /// Takes up the runs that only the ledger lists, and has those listed again that it has lost. No
    /// [news](Self::news) may be on its way meanwhile.
    pub fn compare(&self, names: &[String]) {
        let listed = names.iter().filter_map(|name| Whereabouts::from_name(name));
        let mut unknown = BTreeMap::from_iter(listed.map(|run| (run.number, run)));
        for (number, run) in self.runs().iter_mut() {
            if unknown.remove(number).is_none() && run.listing == Listing::Listed {
                run.listing = Listing::Due;
            }
        }
        for (number, whereabouts) in unknown {
            let noted = self
                .notes
                .as_ref()
                .map(|notes| notes.write_for_everyone(&whereabouts));
            if let Some(Err(error)) = noted {
                tracing::warn!(%error, "cannot note a run that only the ledger knows");
            }
            let run = Run {
                listing: Listing::Listed,
                ..Run::noted((whereabouts, None))
            };
            self.runs().insert(number, run);
        }
        self.awaits_ledger.store(false, Ordering::SeqCst);
    }

    /// What the ledger should be told next.
    pub fn news(&self) -> Option<RunNews> {
        let runs = self.runs();
        let names = |listing| {
            let runs = runs.values().filter(|run| run.listing == listing);
            let names = Vec::from_iter(runs.map(|run| run.whereabouts.name()).take(RUNS_MAX));
            (!names.is_empty()).then_some(names)
        };
        let gone = names(Listing::Gone).map(RunNews::Gone);
        gone.or_else(|| names(Listing::Due).map(RunNews::Begun))
    }

    /// The ledger has `news`.
    pub fn confirm(&self, news: &RunNews) {
        let names = news.names().iter();
        for Whereabouts { number, .. } in names.filter_map(|name| Whereabouts::from_name(name)) {
            if let RunNews::Gone(_) = news {
                self.remove(number);
            } else if let Some(run) = self.runs().get_mut(&number)
                && run.listing == Listing::Due
            {
                run.listing = Listing::Listed;
            }
        }
    }

    /// The ledger will never take `news`, so the site relies on its notes. An audit's run is not
    /// listed on that ground, and so is sent no record.
    pub fn do_without_ledger(&self, mut news: RunNews) {
        if let RunNews::Begun(names) = &mut news {
            for run in self.runs().values().filter(|run| run.reading.is_some()) {
                names.retain(|name| *name != run.whereabouts.name());
            }
        }
        self.confirm(&news);
    }

    /// The machines whose workers are away, in order of name.
    pub fn away(&self) -> Vec<Away> {
        let mut hosts: BTreeMap<String, Vec<_>> = BTreeMap::new();
        for run in self.runs().values() {
            if let Some(since) = run.away_since {
                let runs = hosts.entry(run.whereabouts.host.clone()).or_default();
                runs.push((since.elapsed(), run.patients.clone()));
            }
        }
        let away = |(host, runs): (String, Vec<_>)| {
            let (durations, sent): (Vec<Duration>, Vec<Option<Arc<BTreeSet<_>>>>) =
                runs.into_iter().unzip();
            let sent: Option<Vec<_>> = sent.into_iter().collect();
            let count = |sent: Vec<Arc<BTreeSet<_>>>| {
                BTreeSet::from_iter(sent.iter().flat_map(|set| set.iter())).len()
            };
            Away {
                host,
                patients: sent.map(|sent| count(sent) as u64),
                duration: durations.into_iter().max().unwrap_or_default(),
            }
        };
        hosts.into_iter().map(away).collect()
    }

    /// Takes an operator's word that the workers which are away on `host` are gone. Says how many
    /// there were.
    pub fn write_off(&self, host: &str) -> usize {
        let mut lost = self.lost();
        lost.retain(|lost| lost.whereabouts.host == host);
        for lost in &lost {
            self.release(lost.whereabouts.number);
        }
        lost.len()
    }

    /// Begins to answer for a run, which has been sent nothing yet.
    pub(crate) fn take(
        self: &Arc<Self>,
        whereabouts: Whereabouts,
        cluster: Option<Arc<Cluster>>,
    ) -> Charge {
        Charge {
            custody: Arc::clone(self),
            whereabouts,
            cluster: cluster.filter(|_| self.notes.is_some()),
            noted: None,
            is_clean: false,
        }
    }

    fn lost(&self) -> Vec<Lost> {
        let runs = self.runs();
        let lost = |run: &Run| Lost {
            whereabouts: run.whereabouts.clone(),
            cluster: run.cluster.clone(),
        };
        runs.values()
            .filter(|run| run.away_since.is_some())
            .map(lost)
            .collect()
    }

    fn release(&self, number: u64) {
        if let Some(run) = self.runs().get_mut(&number)
            && run.listing != Listing::Needless
        {
            (run.listing, run.away_since, run.cluster) = (Listing::Gone, None, None);
            return self.announce();
        }
        self.remove(number);
    }

    fn announce(&self) {
        self.on_news.iter().for_each(|call| call());
    }

    /// The note goes first, so that no restart finds it after its patients' erasures are complete.
    fn remove(&self, number: u64) {
        let found = self
            .runs()
            .get(&number)
            .map(|run| (run.whereabouts.clone(), run.reading.clone()));
        match (found, &self.notes, self.reading()) {
            (Some((run, Some(folder))), ..) => RunMarks(&folder).remove(&run),
            (Some((run, None)), Some(notes), _) => notes.remove(&run),
            (Some((run, None)), None, Some(own_reading)) => own_reading.note_clean(&run),
            _ => {}
        }
        self.runs().remove(&number);
    }

    fn runs(&self) -> MutexGuard<'_, BTreeMap<u64, Run>> {
        self.runs
            .lock()
            .expect("nothing panics while it holds this")
    }
}

/// One run in custody. If it is dropped without being [cleared](Self::clear), the run is swept or is away.
pub(crate) struct Charge {
    custody: Arc<Custody>,
    whereabouts: Whereabouts,
    cluster: Option<Arc<Cluster>>,
    noted: Option<Arc<BTreeSet<Pseudonym>>>,
    is_clean: bool,
}

impl Charge {
    /// Must return before the run is sent anything of these patients. The first call for a run on
    /// another machine waits for the ledger.
    pub fn add(&mut self, patients: &BTreeSet<Pseudonym>, stop: &Stop) -> Result<(), Error> {
        let all = Arc::new(match &self.noted {
            Some(noted) if noted.is_superset(patients) => return Ok(()),
            Some(noted) => &**noted | patients,
            None => patients.clone(),
        });
        let (custody, number) = (&self.custody, self.whereabouts.number);
        let notes = custody.notes.as_ref();
        let notes = notes.filter(|_| !self.whereabouts.ends_with_a_restart());
        let listing = match (notes, &self.noted) {
            (None, _) => Listing::Needless,
            (Some(_), None) => Listing::Due,
            (Some(_), Some(_)) => Listing::Listed,
        };
        let run = Run {
            whereabouts: self.whereabouts.clone(),
            patients: Some(Arc::clone(&all)),
            away_since: None,
            listing,
            cluster: self.cluster.clone(),
            reading: None,
        };
        custody.runs().insert(number, run);
        if let Some(notes) = notes.or(custody.notes_of_reading().as_ref()) {
            notes.write(&self.whereabouts, &all).map_err(|error| {
                Error::Training(format!("cannot note whom a worker is sent: {error}"))
            })?;
            custody.announce();
        }
        while custody.runs().get(&number).map(|run| run.listing) == Some(Listing::Due) {
            stop.check()?;
            thread::sleep(GLANCE);
        }
        if let Some(reading) = custody.reading() {
            reading.await_listing(&self.whereabouts, stop)?;
        }
        self.noted = Some(all);
        Ok(())
    }

    /// Whether the run is clean, or the site or its Ray cluster can sweep it without the learner's
    /// command.
    pub fn needs_no_last_word(&self) -> bool {
        self.is_clean || self.whereabouts.on_ray || self.whereabouts.is_here()
    }

    /// Nothing is left of the run, so it leaves custody once this is dropped.
    pub fn clear(&mut self) {
        self.is_clean = true;
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let (number, host) = (self.whereabouts.number, &self.whereabouts.host);
        if self.is_clean || self.noted.is_none() || self.whereabouts.sweep_if_here() {
            self.custody.release(number);
        } else if let Some(run) = self.custody.runs().get_mut(&number) {
            tracing::info!(
                host,
                "a worker was lost before it had confirmed that it is clean"
            );
            run.away_since = Some(Instant::now());
        }
    }
}
