//! An audit's readings of a site's records, which keep patients in another process's memory.
//!
//! Before an audit reads a record, it makes a folder in the site's `data/` and locks it. The system
//! holds that lock for exactly as long as the reading or its process lasts, whether or not the site
//! restarts. So a patient who is purged waits for the folders that are there at that moment. Each
//! new session with the hubs purges again, so the audit also lists whom it has found, and nobody else
//! waits for it. It notes its workers' runs in the folder too, and the site takes over those that are
//! left when the lock is free.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use tamsin_learn::{Error, Stop};
use tamsin_protocol::Pseudonym;

use super::memory_locks::{self, MemoryLock};
use super::notes::{Notes, decode, encode, make_folder};
use super::run_marks::RunMarks;
use crate::whereabouts::Whereabouts;

/// A folder's name is this, the audit's process id and the time.
const PREFIX: &str = "reading-";

/// Ends the name of a folder whose audit keeps [`RunMarks`]. That of an earlier release does not.
const SUFFIX: &str = "-marked";

/// An empty file, which the site puts in the folder when an erasure begins to wait.
const AWAITED: &str = "awaited";

/// The patients whom the audit has found. While it is missing or damaged, the audit may have anyone.
const FOUND: &str = "found";

/// A file in the site's folder that only a restore replaces. Each audit also holds a shared lock on it, which
/// outlasts the loss of `data/` even if the audit has no [`MemoryLock`] that the site can see.
const ANCHOR: &str = "trust.json";

/// How long an audit waits for the site to list one of its runs in the ledger.
const LISTING_WAIT_MAX: Duration = Duration::from_secs(600);

/// How long a reading that is over waits for the site to remove its marks. The site can also do that later.
const TIDYING_WAIT_MAX: Duration = Duration::from_secs(2);

/// How often an audit looks for the site's marks.
const GLANCE: Duration = Duration::from_millis(10);

/// The audit's side. Drop it only after all that was read under it.
pub struct Reading {
    pub(super) folder: PathBuf,
    _lock: File,
    _anchor: File,
    _in_memory: Option<MemoryLock>,
    /// False if the records are those of a copy, for which no running site answers.
    site_lists_runs: bool,
    is_listing_overdue: AtomicBool,
}

impl Reading {
    /// How long an erasure may wait for a reading. That leaves a day of its 72 hours.
    pub const WAIT_MAX: Duration = Duration::from_secs(48 * 3600);

    pub(super) fn begin(
        site_folder: &Path,
        data: &Path,
        witness: &Path,
        site_lists_runs: bool,
    ) -> io::Result<Arc<Self>> {
        let _anchor = File::open(site_folder.join(ANCHOR))?;
        loop {
            // Without this, a missing `data/` would be tried for ever.
            fs::metadata(data)?;
            let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let suffix = if site_lists_runs { SUFFIX } else { "" };
            let name = format!("{PREFIX}{}-{}{suffix}", std::process::id(), time.as_nanos());
            let folder = data.join(&name);
            let lock = || {
                make_folder(&folder)?;
                let lock = File::open(&folder)?;
                lock.lock()?;
                fs::metadata(&folder).map(|_| lock)
            };
            match lock() {
                Ok(_lock) => {
                    _anchor.lock_shared()?;
                    return Ok(Arc::new(Self {
                        folder,
                        _lock,
                        _anchor,
                        _in_memory: MemoryLock::take(witness, &name),
                        site_lists_runs,
                        is_listing_overdue: false.into(),
                    }));
                }
                // The site found it before it was locked, and took it for a dead audit's.
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Whether its site, which [finds](super::Custody::names_of_readings) only these readings, runs in another folder.
    pub fn is_of_a_copy(&self, found_by_site: &[String]) -> bool {
        !found_by_site.iter().any(|name| self.folder.ends_with(name)) && self.folder.exists()
    }

    /// Whether a folder in `data/` has the name of a reading's.
    pub fn is_folder(name: &str) -> bool {
        name.starts_with(PREFIX)
    }

    /// Whether a file in that folder has the name of the site's mark that an erasure waits.
    pub fn is_mark(name: &str) -> bool {
        name == AWAITED
    }

    /// Whether a file in that folder has the name of the list of those who were found.
    pub fn is_list(name: &str) -> bool {
        name == FOUND
    }

    /// Says that the reading has no patients but these, and will keep no others. If that cannot be
    /// written, more erasures wait.
    pub fn has_found(&self, patients: &BTreeSet<Pseudonym>) {
        _ = fs::write(self.folder.join(FOUND), encode(patients));
    }

    /// Returns once the site has listed in the ledger a run that is noted here.
    pub(super) fn await_listing(&self, run: &Whereabouts, stop: &Stop) -> Result<(), Error> {
        let began = Instant::now();
        while self.site_lists_runs && !RunMarks(&self.folder).is_listed(run) {
            stop.check()?;
            if began.elapsed() > LISTING_WAIT_MAX {
                self.is_listing_overdue.store(true, Ordering::SeqCst);
            }
            thread::sleep(GLANCE);
        }
        Ok(())
    }

    /// Nothing is left of a run that is noted here.
    pub(super) fn note_clean(&self, run: &Whereabouts) {
        match self.site_lists_runs {
            true => RunMarks(&self.folder).mark_clean(run),
            false => Notes::of_reading(&self.folder).remove(run),
        }
    }

    /// How long the reading may still last, if an erasure waits for it or begins to now.
    pub fn time_left(&self) -> Duration {
        let since = fs::metadata(self.folder.join(AWAITED)).and_then(|mark| mark.modified());
        let waited = since.ok().and_then(|since| since.elapsed().ok());
        Self::WAIT_MAX.saturating_sub(waited.unwrap_or_default())
    }

    /// Why the audit must end at once, if it must.
    pub fn reason_to_end(&self) -> Option<&'static str> {
        if self.time_left().is_zero() {
            return Some("an erasure has waited two days for it; audit fewer shards with --sample");
        }
        if self.is_listing_overdue.load(Ordering::SeqCst) {
            return Some(
                "its site has not been able to write to the ledger for ten minutes, or has been removed",
            );
        }
        let is_lost = fs::exists(&self.folder).is_ok_and(|exists| !exists);
        is_lost.then_some("the site's data folder has been emptied or replaced")
    }
}

impl Drop for Reading {
    /// A folder that still has a run's note stays, for the site to take over.
    fn drop(&mut self) {
        let (marks, began) = (RunMarks(&self.folder), Instant::now());
        while marks.runs().any(|run| marks.is_clean(&run)) && began.elapsed() < TIDYING_WAIT_MAX {
            thread::sleep(GLANCE);
        }
        _ = fs::remove_file(self.folder.join(FOUND));
        _ = fs::remove_file(self.folder.join(AWAITED));
        _ = fs::remove_dir(&self.folder);
    }
}

/// The site's side: the readings that erasures wait for.
#[derive(Default)]
pub struct Readings {
    data: PathBuf,
    state: Mutex<State>,
    /// The folders that were there at the last look. They stay open, so that their locks outlast their disk.
    open: Mutex<BTreeMap<PathBuf, File>>,
}

#[derive(Default)]
struct State {
    /// Patients who were purged, until the folders have been listed for them.
    unassigned: BTreeSet<Pseudonym>,
    awaited: BTreeMap<PathBuf, Wait>,
    /// Folders that were taken over and could not be removed.
    stuck: BTreeSet<PathBuf>,
    /// The locks of the audits whose folders were lost. Those audits may have anyone.
    lost: Vec<File>,
}

struct Wait {
    patients: BTreeSet<Pseudonym>,
    since: Instant,
    /// Whether all of them are among those whom the audit has found.
    are_found: bool,
}

impl Readings {
    /// Fails if it cannot tell whether an audit still runs.
    pub fn new(site_folder: &Path, data: &Path, witness: &Path) -> io::Result<Self> {
        let readings = Self {
            data: data.to_owned(),
            ..Self::default()
        };
        let is_in_use = |folder| File::open(folder).is_ok_and(|lock| is_locked(&lock));
        let mut held = memory_locks::held(witness)?;
        held.retain(|(name, _)| !is_in_use(data.join(name)));
        let mut lost = Vec::from_iter(held.into_iter().map(|(_, lock)| lock));
        if !readings.folders().into_iter().flatten().any(is_in_use) {
            let anchor = tamsin_files::if_present(File::open(site_folder.join(ANCHOR)))?;
            lost.extend(anchor.filter(is_locked));
        }
        readings.state().lost = lost;
        readings.notice_losses();
        Ok(readings)
    }

    pub fn holds(&self, patient: Pseudonym) -> bool {
        let state = self.state();
        let mut waits = state.awaited.values();
        !state.lost.is_empty()
            || state.unassigned.contains(&patient)
            || waits.any(|wait| wait.patients.contains(&patient))
    }

    /// Has these patients, and any for whom this failed before, wait for the readings under way.
    pub fn assign(&self, purged: impl IntoIterator<Item = Pseudonym>) -> io::Result<()> {
        let patients = {
            let mut state = self.state();
            state.unassigned.extend(purged);
            state.unassigned.clone()
        };
        if patients.is_empty() {
            return Ok(());
        }
        let folders = self.folders()?;
        self.notice_losses();
        let mut state = self.state();
        for folder in folders {
            let wait = state.awaited.entry(folder).or_insert(Wait {
                patients: BTreeSet::new(),
                since: Instant::now(),
                are_found: false,
            });
            wait.patients.extend(&patients);
            wait.are_found = false;
        }
        state.unassigned = &state.unassigned - &patients;
        Ok(())
    }

    /// Has everyone wait for each audit whose folder has vanished or been replaced since the last call.
    fn notice_losses(&self) {
        let place =
            |found: io::Result<fs::Metadata>| found.ok().map(|found| (found.dev(), found.ino()));
        let is_gone =
            |path: &PathBuf, lock: &mut File| place(fs::metadata(path)) != place(lock.metadata());
        let mut open = self
            .open
            .lock()
            .expect("nothing panics while it holds this");
        let gone = open.extract_if(.., is_gone).map(|(_, lock)| lock);
        let lost = Vec::from_iter(gone.filter(is_locked));
        self.state().lost.extend(lost);
        for folder in self.folders().into_iter().flatten() {
            if let Ok(lock) = File::open(&folder) {
                open.entry(folder).or_insert(lock);
            }
        }
    }

    /// The folders whose audits keep [`RunMarks`], but for those that are done with and cannot be removed.
    pub fn marked_folders(&self) -> impl Iterator<Item = PathBuf> {
        let folders = self.folders().into_iter().flatten();
        folders
            .filter(|folder| folder.to_string_lossy().ends_with(SUFFIX) && !self.is_stuck(folder))
    }

    pub(super) fn folders(&self) -> io::Result<Vec<PathBuf>> {
        let names = fs::read_dir(&self.data)?.map(|entry| Ok(entry?.file_name()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.retain(|name| name.to_str().is_some_and(Reading::is_folder));
        Ok(names.iter().map(|name| self.data.join(name)).collect())
    }

    /// Gives `take_over` the folder of each reading that has ended, and then stops waiting for it.
    /// Whatever fails is tried again at the next call.
    pub fn review(&self, take_over: impl Fn(&Path) -> io::Result<()>) {
        _ = self.assign([]);
        self.notice_losses();
        self.state().lost.retain(is_locked);
        let has_ended = |folder: &Path| -> io::Result<bool> {
            let lock = match File::open(folder) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(true),
                lock => lock?,
            };
            match lock.try_lock() {
                Ok(()) => {
                    take_over(folder)?;
                    if fs::remove_dir_all(folder).is_err() {
                        self.state().stuck.insert(folder.to_owned());
                    }
                    Ok(true)
                }
                Err(TryLockError::WouldBlock) => Ok(false),
                Err(TryLockError::Error(error)) => Err(error),
            }
        };
        let mut folders = BTreeSet::from_iter(self.state().awaited.keys().cloned());
        // An empty one has no run, and may be about to be locked.
        let has_files =
            |folder: &Path| fs::read_dir(folder).is_ok_and(|mut it| it.next().is_some());
        let is_due = |folder: &PathBuf| has_files(folder) && !self.is_stuck(folder);
        folders.extend(self.folders().into_iter().flatten().filter(is_due));
        for folder in folders {
            if has_ended(&folder).unwrap_or(false) {
                self.notice_losses();
                self.state().awaited.remove(&folder);
            } else if self.is_awaited(&folder) {
                _ = File::create_new(folder.join(AWAITED));
            }
        }
    }

    /// Whether that folder was taken over, and could not be removed.
    fn is_stuck(&self, folder: &Path) -> bool {
        self.state().stuck.contains(folder)
    }

    /// Lets go of the patients whom a reading has not found, and says whether any are left.
    fn is_awaited(&self, folder: &Path) -> bool {
        let are_found = self.state().awaited.get(folder).map(|wait| wait.are_found);
        if are_found == Some(false)
            && let Some(found) = fs::read(folder.join(FOUND)).ok().and_then(|it| decode(&it))
            && let Some(wait) = self.state().awaited.get_mut(folder)
        {
            wait.patients
                .retain(|id| found.range(id.patient_range()).next().is_some());
            wait.are_found = true;
        }
        let mut state = self.state();
        state.awaited.retain(|_, wait| !wait.patients.is_empty());
        state.awaited.contains_key(folder)
    }

    /// The process ids of the audits that erasures have waited for longer than `patience`.
    pub fn awaited_for(&self, patience: Duration) -> Vec<String> {
        let state = self.state();
        let process = |(folder, wait): (&PathBuf, &Wait)| {
            let name = folder.file_name()?.to_str()?.strip_prefix(PREFIX)?;
            let process = name.split('-').next()?;
            (wait.since.elapsed() > patience).then(|| process.to_owned())
        };
        let lost = state.lost.first().map(|_| "unknown".to_owned());
        state
            .awaited
            .iter()
            .filter_map(process)
            .chain(lost)
            .collect()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state
            .lock()
            .expect("nothing panics while it holds this")
    }
}

/// Whether somebody else may hold a lock on it. If not, the caller does until it drops the file.
fn is_locked(file: &File) -> bool {
    file.try_lock().is_err()
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENT: Pseudonym = Pseudonym([1; 16]);

    fn begin(folder: &Path) -> io::Result<Arc<Reading>> {
        fs::write(folder.join(ANCHOR), [])?;
        Reading::begin(folder, folder, &folder.join("witness"), true)
    }

    fn watch(folder: &Path) -> Readings {
        Readings::new(folder, folder, &folder.join("witness")).unwrap()
    }

    #[test]
    fn a_lock_that_cannot_be_opened_does_not_count_as_free() -> io::Result<()> {
        for name in [ANCHOR, "witness.reading-1"] {
            let data = tempfile::tempdir()?;
            let (data, lock) = (data.path(), data.path().join(name));
            std::os::unix::fs::symlink(&lock, &lock)?;
            assert!(Readings::new(data, data, &data.join("witness")).is_err());
        }
        Ok(())
    }

    #[test]
    fn neither_a_new_anchor_nor_a_second_reading_hides_one_whose_folder_was_lost() -> io::Result<()>
    {
        let data = tempfile::tempdir()?;
        let first = begin(data.path())?;
        fs::remove_dir(&first.folder)?;
        fs::remove_file(data.path().join(ANCHOR))?;
        let _second = begin(data.path())?;
        let readings = watch(data.path());
        readings.review(|_| Ok(()));
        assert!(readings.holds(PATIENT));
        drop(first);
        readings.review(|_| Ok(()));
        assert!(!readings.holds(PATIENT));
        Ok(())
    }

    #[test]
    fn everyone_waits_for_a_reading_whose_folder_was_lost_before_the_site_started() -> io::Result<()>
    {
        let data = tempfile::tempdir()?;
        let reading = begin(data.path())?;
        assert!(!watch(data.path()).holds(PATIENT));
        fs::remove_dir(&reading.folder)?;
        let readings = watch(data.path());
        readings.review(|_| Ok(()));
        assert!(readings.holds(PATIENT));
        drop(reading);
        readings.review(|_| Ok(()));
        assert!(!readings.holds(PATIENT));
        Ok(())
    }

    #[test]
    fn a_patient_waits_for_the_readings_that_began_before_the_purge_and_no_other() -> io::Result<()>
    {
        let data = tempfile::tempdir()?;
        let readings = watch(data.path());
        let earlier = begin(data.path())?;
        readings.assign([PATIENT])?;
        let _later = begin(data.path())?;
        readings.review(|_| Ok(()));
        assert!(readings.holds(PATIENT));
        drop(earlier);
        readings.review(|_| Ok(()));
        assert!(!readings.holds(PATIENT));
        Ok(())
    }

    #[test]
    fn a_reading_is_waited_for_when_its_disk_goes_while_the_site_runs() -> io::Result<()> {
        let machine = tempfile::tempdir()?;
        let data = machine.path().join("data");
        fs::create_dir(&data)?;
        let (readings, reading) = (watch(&data), begin(&data)?);
        readings.assign([PATIENT])?;
        fs::rename(&data, machine.path().join("unmounted"))?;
        fs::create_dir(&data)?;
        readings.review(|_| Ok(()));
        assert!(readings.holds(PATIENT));
        drop(reading);
        readings.review(|_| Ok(()));
        assert!(!readings.holds(PATIENT));
        Ok(())
    }

    #[test]
    fn only_those_whom_a_reading_has_found_wait_for_it() -> io::Result<()> {
        let (data, other) = (tempfile::tempdir()?, Pseudonym([2; 16]));
        let (readings, reading) = (watch(data.path()), begin(data.path())?);
        reading.has_found(&[PATIENT].into());
        for patient in [other, PATIENT, other] {
            readings.assign([patient])?;
            readings.review(|_| Ok(()));
            assert_eq!(readings.holds(patient), patient == PATIENT);
        }
        fs::write(reading.folder.join(FOUND), [])?;
        readings.assign([other])?;
        readings.review(|_| Ok(()));
        assert!(readings.holds(PATIENT) && readings.holds(other));
        Ok(())
    }

    #[test]
    fn a_reading_must_end_once_an_erasure_has_waited_two_days_or_its_folder_is_gone()
    -> io::Result<()> {
        let data = tempfile::tempdir()?;
        let (readings, reading) = (watch(data.path()), begin(data.path())?);
        readings.assign([PATIENT])?;
        readings.review(|_| Ok(()));
        assert_eq!(reading.reason_to_end(), None);
        let long_ago = SystemTime::now() - Reading::WAIT_MAX - Duration::from_secs(1);
        File::open(reading.folder.join(AWAITED))?.set_modified(long_ago)?;
        readings.review(|_| Ok(()));
        assert!(reading.reason_to_end().unwrap().contains("two days"));
        fs::remove_dir_all(&reading.folder)?;
        assert!(reading.reason_to_end().unwrap().contains("emptied"));
        Ok(())
    }
}
