//! Copying the audit trail's database from another process, while the site writes to it.
//!
//! The site holds SQLite's lock for good, so the copy is made from the files. A checkpoint may change
//! the database meanwhile, but only to pages that the write-ahead log has too, and the log keeps those
//! until it starts afresh under a new header. So the database and then the log are a sound copy,
//! provided that the header is the same before and after.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use rusqlite::Connection;
use serde::{Deserialize, Serialize};
use tamsin_files::{exists, if_present};

use crate::database::{Database, FILE, Fault, LOG_FILE};
use crate::write_ahead_log::{self, Frames};

/// The files of a trail's database, in the order of copying.
pub const FILES: [&str; 2] = [FILE, LOG_FILE];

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

/// What a backup has got of a trail.
#[derive(Default)]
pub struct Copied {
    /// Nothing if the site has no trail.
    pub extent: Option<Extent>,
    /// The folders whose copy of the trail is damaged.
    pub damaged: Vec<PathBuf>,
    /// Whether that may have cost any line.
    pub may_lack_lines: bool,
}

/// Makes a sound database in the folder `to`, with every event that was durable in the site's `own` folder
/// or in its `mirror` when this was called. It uses the empty folder `spare`.
pub fn copy(
    own: &Path,
    mirror: Option<&Path>,
    [to, spare]: [&Path; 2],
    patience: Duration,
) -> io::Result<Copied> {
    unite(own, mirror, [to, spare], patience).map_err(io::Error::other)
}

/// What was found in one of the site's folders.
enum Found {
    Nothing,
    Sound(Database),
    Damaged,
}

fn unite(
    own: &Path,
    mirror: Option<&Path>,
    [to, spare]: [&Path; 2],
    patience: Duration,
) -> Result<Copied, Fault> {
    let fetch = |from: &Path, to: &Path| {
        let is_whole = copy_while(from, to, patience, || ())?;
        if !exists(&to.join(FILE))? {
            return Ok(Found::Nothing);
        } else if !is_whole {
            return Ok(Found::Damaged);
        }
        match Database::open_sound(to) {
            Ok(database) => Ok(Found::Sound(database)),
            Err(fault) if !fault.is_damage() => Err(fault),
            _ => Ok(Found::Damaged),
        }
    };
    let fetch_mirror = || mirror.map_or(Ok(Found::Nothing), |mirror| fetch(mirror, spare));
    let (mut second, first) = (fetch_mirror()?, fetch(own, to)?);
    if matches!(first, Found::Damaged) {
        // The sound copy must be the later one, or it would seem to lack the newest lines.
        drop(second);
        second = fetch_mirror()?;
    }
    let both = [(Some(own), &first), (mirror, &second)].into_iter();
    let damaged = both.filter(|(_, found)| matches!(found, Found::Damaged));
    let damaged = Vec::from_iter(damaged.filter_map(|(folder, _)| folder.map(Path::to_owned)));
    // A sound copy stands in for a damaged one only if it has every line that is left of that.
    let may_lack_lines = match (first, second) {
        (Found::Nothing, Found::Nothing) => return Ok(Copied::default()),
        (Found::Sound(_), Found::Nothing) => false,
        (Found::Sound(first), Found::Sound(second)) => {
            second.scan(|rows| first.insert(rows)).map(|()| false)?
        }
        (Found::Sound(first), Found::Damaged) => first.take_salvage(spare)? > 0,
        (_, Found::Sound(second)) => {
            let was_behind = second.take_salvage(to)? > 0;
            drop(second);
            take_over(spare, to).map(|()| was_behind)?
        }
        (_, _) => {
            let fresh = spare.join("salvaged");
            let database = Database::open(&fresh)?;
            database.take_salvage(to)?;
            database.take_salvage(spare)?;
            drop(database);
            take_over(&fresh, to).map(|()| true)?
        }
    };
    Ok(Copied {
        extent: Some(Extent::up_to(i64::MAX, to)?),
        damaged,
        may_lack_lines,
    })
}

/// Replaces the database in `to` by that in `from`.
fn take_over(from: &Path, to: &Path) -> io::Result<()> {
    clear(to).and_then(|()| Database::move_files(from, to))
}

fn clear(folder: &Path) -> io::Result<()> {
    (FILES.iter()).try_for_each(|name| if_present(fs::remove_file(folder.join(name))).map(drop))
}

/// Copies the files of one database, and calls `meanwhile` after each. Returns whether all of them could
/// be read, and SQLite will see every commit in them.
fn copy_while(
    from: &Path,
    to: &Path,
    patience: Duration,
    mut meanwhile: impl FnMut(),
) -> io::Result<bool> {
    let (folder, deadline) = (File::open(from)?, Instant::now() + patience);
    let mut last_break = None;
    loop {
        // This asks the site to put off its checkpoints. The copy is sound without that, but a long
        // trail of a busy site would never be finished in time.
        _ = folder.try_lock_shared();
        let (header, mut was_read) = (log_header(from)?, true);
        clear(to)?;
        for name in FILES {
            if let Some(file) = if_present(File::open(from.join(name)))? {
                tamsin_files::drop_cache(&file);
                let (bytes, mut copy) = (0..file.metadata()?.len(), File::create(to.join(name))?);
                was_read &= tamsin_files::copy_around(&file, bytes, &mut copy)?;
            }
            meanwhile();
        }
        if log_header(from)? == header {
            // The site may have written a frame just after it was read, so a break must show twice.
            let broken = Frames::of(to)?.broken_at.map(|offset| (offset, header));
            if broken.is_none() || broken == last_break {
                return Ok(was_read && broken.is_none());
            }
            if std::mem::replace(&mut last_break, broken).is_none() {
                continue;
            }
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
        let bytes = 0..write_ahead_log::HEADER_BYTES as u64;
        tamsin_files::copy_around(&log, bytes, &mut header)?;
    }
    Ok(header)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use tamsin_client::shapes::{Action, Event};

    use super::*;
    use crate::database::Row;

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
        assert!(copy_while(site.path(), copy.path(), Duration::ZERO, meanwhile).unwrap());
        assert_eq!(events_in(copy.path()), 10_001);
    }

    fn copied(own: &Path, mirror: Option<&Path>, to: &Path) -> Copied {
        let spare = tempfile::tempdir().unwrap();
        copy(own, mirror, [to, spare.path()], Duration::ZERO).unwrap()
    }

    #[test]
    fn a_copy_has_every_line_that_is_sound_somewhere_and_says_if_any_may_be_lost() {
        // How many lines each folder has, and which of its pages is damaged.
        for (own, mirror, may_lack_lines) in [
            ((300, None), (200, None), false),
            ((200, None), (300, None), false),
            ((300, Some(5)), (300, None), false),
            ((300, None), (300, Some(0)), false),
            ((300, Some(5)), (200, None), true),
            ((200, None), (300, Some(5)), true),
            ((300, Some(5)), (300, Some(9)), true),
        ] {
            let folders = [own, mirror].map(|(lines, bad_page): (i64, Option<u64>)| {
                let folder = tempfile::tempdir().unwrap();
                let database = Database::open(folder.path()).unwrap();
                add(&database, 1..lines + 1);
                database.checkpoint_now();
                drop(database);
                fs::remove_file(folder.path().join(LOG_FILE)).unwrap();
                let file = File::options().write(true).open(folder.path().join(FILE));
                if let Some(page) = bad_page {
                    file.unwrap()
                        .write_all_at(&[9; 1_024], page * 1_024)
                        .unwrap();
                }
                folder
            });
            let to = tempfile::tempdir().unwrap();
            let copy = copied(folders[0].path(), Some(folders[1].path()), to.path());
            assert_eq!(events_in(to.path()), 300, "{own:?} {mirror:?}");
            assert_eq!(copy.may_lack_lines, may_lack_lines, "{own:?} {mirror:?}");
            assert_eq!(copy.damaged.len(), own.1.iter().chain(&mirror.1).count());
        }
    }

    #[test]
    fn a_rotten_bit_in_the_log_hides_no_later_commit_from_a_backup_or_a_start() {
        const FRAME_BYTES: usize = 24 + write_ahead_log::PAGE;
        let site = tempfile::tempdir().unwrap();
        let database = Database::open(site.path()).unwrap();
        (1..9).for_each(|id| add(&database, id..id + 1));
        drop(database);
        let sound = fs::read(site.path().join(LOG_FILE)).unwrap();
        // In the header, and in the salt, the checksum and the page of the last commit but three.
        let frame = sound.len() - 4 * FRAME_BYTES;
        for place in [17, 25, frame + 9, frame + 17, frame + 900] {
            let (mut rotten, to) = (sound.clone(), tempfile::tempdir().unwrap());
            rotten[place] ^= 1;
            fs::write(site.path().join(LOG_FILE), rotten).unwrap();
            assert_eq!(copied(site.path(), None, to.path()).damaged.len(), 1);
            assert_eq!(events_in(to.path()), 8, "{place}");
            assert!(Database::open(site.path()).is_err_and(|fault| fault.is_damage()));
        }
    }

    #[test]
    fn a_trail_is_within_one_that_went_on_but_not_one_that_began_again() {
        let folders = [(); 4].map(|()| tempfile::tempdir().unwrap());
        let [site, other, first, second] = folders.each_ref().map(|it| it.path());
        let database = Database::open(site).unwrap();
        add(&database, 1..4);
        let extent = copied(site, None, first).extent.unwrap();
        add(&database, 4..9);
        copied(site, None, second);
        assert!(extent.is_within(second));
        add(&Database::open(other).unwrap(), 2..99);
        assert!(!extent.is_within(other));
    }
}
