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
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use tamsin_protocol::Pseudonym;

use super::notes::{decode, encode, make_folder};

/// A folder's name is this, the audit's process id and the time.
const PREFIX: &str = "reading-";

/// An empty file, which the site puts in the folder when an erasure begins to wait.
const AWAITED: &str = "awaited";

/// The patients whom the audit has found. While it is missing or damaged, the audit may have anyone.
const FOUND: &str = "found";

/// A file in the site's folder that is never replaced. Each audit also holds a shared lock on it, which
/// outlasts the loss of `data/`.
const ANCHOR: &str = "trust.json";

/// The audit's side. Drop it only after all that was read under it.
pub struct Reading {
    pub(super) folder: PathBuf,
    _lock: File,
    _anchor: File,
}

impl Reading {
    /// How long an erasure may wait for a reading. That leaves a day of its 72 hours.
    pub const WAIT_MAX: Duration = Duration::from_secs(48 * 3600);

    pub(super) fn begin(site_folder: &Path, data: &Path) -> io::Result<Arc<Self>> {
        let _anchor = File::open(site_folder.join(ANCHOR))?;
        loop {
            // Without this, a missing `data/` would be tried for ever.
            fs::metadata(data)?;
            let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let name = format!("{PREFIX}{}-{}", std::process::id(), time.as_nanos());
            let folder = data.join(name);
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
                    }));
                }
                // The site found it before it was locked, and took it for a dead audit's.
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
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
        let is_lost = fs::exists(&self.folder).is_ok_and(|exists| !exists);
        is_lost.then_some("the site's data folder has been emptied or replaced")
    }
}

impl Drop for Reading {
    /// A folder that still has a run's note stays, for the site to take over.
    fn drop(&mut self) {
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
}

#[derive(Default)]
struct State {
    /// Patients who were purged, until the folders have been listed for them.
    unassigned: BTreeSet<Pseudonym>,
    awaited: BTreeMap<PathBuf, Wait>,
    /// Folders that were taken over and could not be removed.
    stuck: BTreeSet<PathBuf>,
    /// The [`ANCHOR`], while an audit whose folder was lost may hold it. That audit may have anyone.
    lost: Option<File>,
}

struct Wait {
    patients: BTreeSet<Pseudonym>,
    since: Instant,
    /// Whether all of them are among those whom the audit has found.
    are_found: bool,
}

impl Readings {
    pub fn new(site_folder: &Path, data: &Path) -> Self {
        let readings = Self {
            data: data.to_owned(),
            state: Mutex::default(),
        };
        let mut folders = readings.folders().into_iter().flatten();
        if !folders.any(|folder| File::open(folder).is_ok_and(|lock| is_locked(&lock))) {
            readings.state().lost = File::open(site_folder.join(ANCHOR)).ok().filter(is_locked);
        }
        readings
    }

    pub fn holds(&self, patient: Pseudonym) -> bool {
        let state = self.state();
        let mut waits = state.awaited.values();
        state.lost.is_some()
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

    fn folders(&self) -> io::Result<Vec<PathBuf>> {
        let names = fs::read_dir(&self.data)?.map(|entry| Ok(entry?.file_name()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.retain(|name| name.to_str().is_some_and(Reading::is_folder));
        Ok(names.iter().map(|name| self.data.join(name)).collect())
    }

    /// Gives `take_over` the folder of each reading that has ended, and then stops waiting for it.
    /// Whatever fails is tried again at the next call.
    pub fn review(&self, take_over: impl Fn(&Path) -> io::Result<()>) {
        _ = self.assign([]);
        self.state().lost.take_if(|anchor| !is_locked(anchor));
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
        let is_due = |folder: &PathBuf| has_files(folder) && !self.state().stuck.contains(folder);
        folders.extend(self.folders().into_iter().flatten().filter(is_due));
        for folder in folders {
            if has_ended(&folder).unwrap_or(false) {
                self.state().awaited.remove(&folder);
            } else if self.is_awaited(&folder) {
                _ = File::create_new(folder.join(AWAITED));
            }
        }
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
        let lost = state.lost.as_ref().map(|_| "unknown".to_owned());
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

/// Whether somebody else holds a lock on it. If not, the caller does until it drops the file.
fn is_locked(file: &File) -> bool {
    matches!(file.try_lock(), Err(TryLockError::WouldBlock))
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENT: Pseudonym = Pseudonym([1; 16]);

    fn begin(folder: &Path) -> io::Result<Arc<Reading>> {
        fs::write(folder.join(ANCHOR), [])?;
        Reading::begin(folder, folder)
    }

    #[test]
    fn everyone_waits_for_a_reading_whose_folder_was_lost_before_the_site_started() -> io::Result<()>
    {
        let data = tempfile::tempdir()?;
        let reading = begin(data.path())?;
        assert!(!Readings::new(data.path(), data.path()).holds(PATIENT));
        fs::remove_dir(&reading.folder)?;
        let readings = Readings::new(data.path(), data.path());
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
        let readings = Readings::new(data.path(), data.path());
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
    fn only_those_whom_a_reading_has_found_wait_for_it() -> io::Result<()> {
        let (data, other) = (tempfile::tempdir()?, Pseudonym([2; 16]));
        let (readings, reading) = (Readings::new(data.path(), data.path()), begin(data.path())?);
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
        let (readings, reading) = (Readings::new(data.path(), data.path()), begin(data.path())?);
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
