//! An audit's readings of a site's records, which keep patients in another process's memory.
//!
//! Before an audit reads a record, it makes a folder in the site's `data/` and locks it. The system
//! holds that lock for exactly as long as the reading or its process lasts, whether or not the site
//! restarts. So a patient who is purged waits for the folders that are there at that moment, and
//! for no later one. The audit notes its workers' runs in the folder, and the site takes over those
//! that are left when the lock is free.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use tamsin_protocol::Pseudonym;

use super::notes::make_folder;

/// A folder's name is this, the audit's process id and the time.
const PREFIX: &str = "reading-";

/// An empty file, which the site puts in the folder when an erasure begins to wait.
const AWAITED: &str = "awaited";

/// How long an erasure may wait for a reading. That leaves a day of its 72 hours.
const WAIT_MAX: Duration = Duration::from_secs(48 * 3600);

/// The audit's side. Drop it only after all that was read under it.
pub struct Reading {
    pub(super) folder: PathBuf,
    _lock: File,
}

impl Reading {
    pub(super) fn begin(data: &Path) -> io::Result<Arc<Self>> {
        let owner = fs::metadata(data)?;
        loop {
            let time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
            let name = format!("{PREFIX}{}-{}", std::process::id(), time.as_nanos());
            let folder = data.join(name);
            make_folder(&folder)?;
            let lock = || {
                // The site must be able to clear away a folder that root has made.
                _ = chown(&folder, Some(owner.uid()), Some(owner.gid()));
                let lock = File::open(&folder)?;
                lock.lock()?;
                fs::metadata(&folder).map(|_| lock)
            };
            match lock() {
                Ok(_lock) => return Ok(Arc::new(Self { folder, _lock })),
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

    /// Why the audit must end at once, if it must.
    pub fn reason_to_end(&self) -> Option<&'static str> {
        let awaited_since =
            fs::metadata(self.folder.join(AWAITED)).and_then(|mark| mark.modified());
        if awaited_since.is_ok_and(|since| since.elapsed().is_ok_and(|wait| wait > WAIT_MAX)) {
            return Some("an erasure has waited two days for it; audit fewer shards with --sample");
        }
        let is_lost = fs::exists(&self.folder).is_ok_and(|exists| !exists);
        is_lost.then_some("the site's data folder has been emptied or replaced")
    }
}

impl Drop for Reading {
    /// A folder that still has a run's note stays, for the site to take over.
    fn drop(&mut self) {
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
}

struct Wait {
    patients: BTreeSet<Pseudonym>,
    since: Instant,
}

impl Readings {
    pub fn new(data: &Path) -> Self {
        Self {
            data: data.to_owned(),
            state: Mutex::default(),
        }
    }

    pub fn holds(&self, patient: Pseudonym) -> bool {
        let state = self.state();
        let mut waits = state.awaited.values();
        state.unassigned.contains(&patient) || waits.any(|wait| wait.patients.contains(&patient))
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
        let names = fs::read_dir(&self.data)?.map(|entry| Ok(entry?.file_name()));
        let mut names = names.collect::<io::Result<Vec<_>>>()?;
        names.retain(|name| name.to_str().is_some_and(Reading::is_folder));
        let mut state = self.state();
        for name in names {
            let wait = state.awaited.entry(self.data.join(name)).or_insert(Wait {
                patients: BTreeSet::new(),
                since: Instant::now(),
            });
            wait.patients.extend(&patients);
        }
        state.unassigned = &state.unassigned - &patients;
        Ok(())
    }

    /// Stops waiting for the readings that have ended, once `take_over` has had their folders.
    /// Whatever fails is tried again at the next call.
    pub fn review(&self, take_over: impl Fn(&Path) -> io::Result<()>) {
        _ = self.assign([]);
        let has_ended = |folder: &Path| -> io::Result<bool> {
            let lock = match File::open(folder) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(true),
                lock => lock?,
            };
            match lock.try_lock() {
                Ok(()) => {
                    take_over(folder)?;
                    _ = fs::remove_dir_all(folder);
                    Ok(true)
                }
                Err(TryLockError::WouldBlock) => {
                    File::create_new(folder.join(AWAITED)).map(|_| false)
                }
                Err(TryLockError::Error(error)) => Err(error),
            }
        };
        let folders = Vec::from_iter(self.state().awaited.keys().cloned());
        for folder in folders {
            if has_ended(&folder).unwrap_or(false) {
                self.state().awaited.remove(&folder);
            }
        }
    }

    /// The process ids of the audits that erasures have waited for longer than `patience`.
    pub fn awaited_for(&self, patience: Duration) -> Vec<String> {
        let state = self.state();
        let process = |(folder, wait): (&PathBuf, &Wait)| {
            let name = folder.file_name()?.to_str()?.strip_prefix(PREFIX)?;
            let process = name.split('-').next()?;
            (wait.since.elapsed() > patience).then(|| process.to_owned())
        };
        state.awaited.iter().filter_map(process).collect()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state
            .lock()
            .expect("nothing panics while it holds this")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENT: Pseudonym = Pseudonym([1; 16]);

    #[test]
    fn a_patient_waits_for_the_readings_that_began_before_the_purge_and_no_other() -> io::Result<()>
    {
        let data = tempfile::tempdir()?;
        let readings = Readings::new(data.path());
        let earlier = Reading::begin(data.path())?;
        readings.assign([PATIENT])?;
        let _later = Reading::begin(data.path())?;
        readings.review(|_| Ok(()));
        assert!(readings.holds(PATIENT));
        drop(earlier);
        readings.review(|_| Ok(()));
        assert!(!readings.holds(PATIENT));
        Ok(())
    }

    #[test]
    fn a_reading_must_end_once_an_erasure_has_waited_two_days_or_its_folder_is_gone()
    -> io::Result<()> {
        let data = tempfile::tempdir()?;
        let (readings, reading) = (Readings::new(data.path()), Reading::begin(data.path())?);
        readings.assign([PATIENT])?;
        readings.review(|_| Ok(()));
        assert_eq!(reading.reason_to_end(), None);
        let long_ago = SystemTime::now() - WAIT_MAX - Duration::from_secs(1);
        File::open(reading.folder.join(AWAITED))?.set_modified(long_ago)?;
        readings.review(|_| Ok(()));
        assert!(reading.reason_to_end().unwrap().contains("two days"));
        fs::remove_dir_all(&reading.folder)?;
        assert!(reading.reason_to_end().unwrap().contains("emptied"));
        Ok(())
    }
}
