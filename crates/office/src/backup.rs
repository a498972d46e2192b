//! Copying the audit trail's database from another process, while the site writes to it.
//!
//! The site holds SQLite's lock for good, so the copy is made from the files. A checkpoint may change
//! the database meanwhile, but only to pages that the write-ahead log has too, and the log keeps those
//! until it starts afresh under a new header. So the database and then the log are a sound copy,
//! provided that the header is the same before and after.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::Path;
use std::time::{Duration, Instant};

use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use crate::database::{FILE, LOG_FILE};

/// The files of a trail's database, in the order of copying.
pub const FILES: [&str; 2] = [FILE, LOG_FILE];
const LOG_HEADER_BYTES: u64 = 32;

/// Which events a trail has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    last_id: i64,
    /// Of all the events up to that one.
    digest: String,
}

impl Extent {
    /// Whether the trail in `folder`, which no site has open, has all these events.
    pub fn is_within(&self, folder: &Path) -> bool {
        Self::up_to(self.last_id, folder).is_ok_and(|other| other == *self)
    }

    fn up_to(id_max: i64, folder: &Path) -> rusqlite::Result<Self> {
        let flags = rusqlite::OpenFlags::SQLITE_OPEN_READ_WRITE;
        let database = Connection::open_with_flags(folder.join(FILE), flags)?;
        // With this lock SQLite needs no shared memory, which a network's file system may not offer.
        database.execute_batch("PRAGMA locking_mode = EXCLUSIVE")?;
        let query = "SELECT id, checksum, json, pseudonyms FROM events WHERE id <= ? ORDER BY id";
        let mut select = database.prepare(query)?;
        let (mut rows, mut hasher, mut last_id) =
            (select.query([id_max])?, blake3::Hasher::new(), 0);
        while let Some(row) = rows.next()? {
            last_id = row.get(0)?;
            for column in 1..=3 {
                hasher.update(row.get_ref(column)?.as_bytes()?);
            }
        }
        let digest = hasher.finalize().to_string();
        Ok(Self { last_id, digest })
    }
}

/// Copies the database in the folder `from` to the folder `to`, with every event that was durable when
/// this was called. Returns its extent, unless it is damaged or there is none.
pub fn copy(from: &Path, to: &Path, patience: Duration) -> io::Result<Option<Extent>> {
    copy_while(from, to, patience, || ())
}

/// The same, and calls `meanwhile` after copying each file.
fn copy_while(
    from: &Path,
    to: &Path,
    patience: Duration,
    mut meanwhile: impl FnMut(),
) -> io::Result<Option<Extent>> {
    let (folder, deadline) = (File::open(from)?, Instant::now() + patience);
    fs::create_dir_all(to)?;
    loop {
        // This asks the site to put off its checkpoints. The copy is sound without that, but a long
        // trail of a busy site would never be finished in time.
        _ = folder.try_lock_shared();
        let header = log_header(from)?;
        for name in FILES {
            if_present(fs::copy(from.join(name), to.join(name)))?;
            meanwhile();
        }
        if log_header(from)? == header {
            drop(folder);
            return Ok(Extent::up_to(i64::MAX, to).ok());
        }
        if Instant::now() > deadline {
            return Err(io::Error::other(
                "the audit trail changed faster than it could be copied",
            ));
        }
    }
}

/// Whether a backup is copying the database in `folder`.
pub(crate) fn is_under_way(folder: &Path) -> bool {
    let is_held = |folder: File| matches!(folder.try_lock(), Err(fs::TryLockError::WouldBlock));
    File::open(folder).is_ok_and(is_held)
}

fn log_header(folder: &Path) -> io::Result<Vec<u8>> {
    let mut header = Vec::new();
    if let Some(log) = if_present(File::open(folder.join(LOG_FILE)))? {
        log.take(LOG_HEADER_BYTES).read_to_end(&mut header)?;
    }
    Ok(header)
}

fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use tamsin_client::shapes::{Action, Event};

    use super::*;
    use crate::database::{Database, Row};

    fn add(database: &Database, ids: std::ops::Range<i64>) {
        let rows = Vec::from_iter(ids.map(|id| Row::new(id, Event::anonymous(Action::Started))));
        database.insert(&rows).unwrap();
    }

    fn events_in(folder: &Path) -> usize {
        let mut count = 0;
        let copy = Database::open(folder).unwrap();
        let add = |rows: &[Row]| {
            count += rows.len();
            Ok(())
        };
        copy.scan(add).unwrap();
        count
    }

    #[test]
    fn a_copy_is_made_again_if_the_log_started_afresh_under_it() {
        let (site, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let database = Database::open(site.path()).unwrap();
        add(&database, 1..501);
        let mut once = Some(());
        // As a site of an earlier release does, which puts off nothing.
        let meanwhile = || {
            if once.take().is_some() {
                database.checkpoint_now();
                add(&database, 501..502);
            }
        };
        copy_while(site.path(), copy.path(), Duration::MAX / 4, meanwhile).unwrap();
        assert_eq!(events_in(copy.path()), 501);
    }

    #[test]
    fn a_site_that_never_rests_lets_the_copy_end() {
        let (site, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (database, mut next) = (Database::open(site.path()).unwrap(), 1);
        add(&database, 100_000..100_001);
        // Each of these commits is long enough for SQLite to make a checkpoint by itself.
        let meanwhile = || {
            database.checkpoint();
            add(&database, next..next + 10_000);
            next += 10_000;
        };
        let extent = copy_while(site.path(), copy.path(), Duration::ZERO, meanwhile);
        assert!(extent.unwrap().is_some());
        assert_eq!(events_in(copy.path()), 10_001);
    }

    #[test]
    fn a_trail_is_within_one_that_went_on_but_not_one_that_began_again() {
        let folders = [(); 4].map(|()| tempfile::tempdir().unwrap());
        let [site, other, first, second] = folders.each_ref().map(|it| it.path());
        let database = Database::open(site).unwrap();
        add(&database, 1..4);
        let extent = copy(site, first, Duration::ZERO).unwrap().unwrap();
        add(&database, 4..9);
        copy(site, second, Duration::ZERO).unwrap();
        assert!(extent.is_within(second));
        add(&Database::open(other).unwrap(), 2..99);
        assert!(!extent.is_within(other));
    }
}
