//! Reads what is left of a damaged copy of the audit trail.
//!
//! SQLite finds rows through a tree of pages, so one bad page hides all that lie beneath it, and a scan
//! ends there. This reads every page by itself instead, as [the file format](https://sqlite.org/fileformat.html)
//! describes. Each row has its own checksum, so nothing else can pass for one.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use tamsin_files::if_present;

use crate::database::{FILE, Fault, LOG_FILE, PAGE_BYTES, Row};

/// The size of SQLite's pages, which every release has set.
const PAGE: usize = 1_024;
/// The first byte of a page that has rows.
const LEAF: u8 = 13;
/// The most and the least of a long row that lies in its own page.
const LOCAL_MAX: usize = PAGE - 35;
const LOCAL_MIN: usize = (PAGE - 12) * 32 / 255 - 23;
const LOG_HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;

/// Shows `visit` every sound row in `folder`, some at a time, in no order and perhaps more than once.
/// It changes nothing there.
pub(crate) fn each_sound_row(
    folder: &Path,
    mut visit: impl FnMut(&[Row]) -> Result<(), Fault>,
) -> Result<(), Fault> {
    let pages = Pages::open(folder)?;
    let (mut rows, mut bytes) = (Vec::new(), 0);
    for page in pages.all().filter(|page| page[0] == LEAF) {
        let count = usize::from(u16::from_be_bytes([page[3], page[4]]));
        for &start in page[8..].as_chunks().0.iter().take(count) {
            let cell = page.get(usize::from(u16::from_be_bytes(start))..);
            if let Some(row) = cell.and_then(|cell| pages.row_in(cell)) {
                bytes += row.bytes();
                rows.push(row);
            }
            if bytes >= PAGE_BYTES {
                visit(&std::mem::take(&mut rows))?;
                bytes = 0;
            }
        }
    }
    visit(&rows)
}

/// The pages of a database and of its write-ahead log.
struct Pages {
    database: Option<File>,
    database_pages: u64,
    log: Option<File>,
    /// Where each committed page lies in the log, and where the latest of each number does.
    logged: Vec<u64>,
    latest: HashMap<u32, u64>,
}

impl Pages {
    fn open(folder: &Path) -> Result<Self, Fault> {
        let open = |name| if_present(File::open(folder.join(name)));
        let length = |file: &Option<File>| {
            file.as_ref()
                .map_or(Ok(0), |it| it.metadata().map(|it| it.len()))
        };
        let (database, log) = (open(FILE)?, open(LOG_FILE)?);
        let (mut frames, mut committed) = (Vec::new(), 0);
        // The log's header and each of its present frames have the same salt.
        let header = read::<LOG_HEADER_BYTES>(&log, 0).unwrap_or_default();
        for offset in (LOG_HEADER_BYTES as u64..length(&log)?).step_by(FRAME_HEADER_BYTES + PAGE) {
            let frame = read::<FRAME_HEADER_BYTES>(&log, offset);
            if let Some(frame @ [a, b, c, d, ..]) = frame.filter(|it| it[8..16] == header[16..24]) {
                let place = offset + FRAME_HEADER_BYTES as u64;
                frames.push((u32::from_be_bytes([a, b, c, d]), place));
                if frame[4..8] != [0; 4] {
                    committed = frames.len();
                }
            }
        }
        frames.truncate(committed);
        Ok(Self {
            database_pages: length(&database)? / PAGE as u64,
            database,
            log,
            logged: frames.iter().map(|&(_, place)| place).collect(),
            latest: frames.into_iter().collect(),
        })
    }

    /// Every version of every page that can be read.
    fn all(&self) -> impl Iterator<Item = [u8; PAGE]> {
        let stored = (0..self.database_pages).map(|it| read(&self.database, it * PAGE as u64));
        let logged = self.logged.iter().map(|&place| read(&self.log, place));
        stored.chain(logged).flatten()
    }

    fn get(&self, number: u32) -> Option<[u8; PAGE]> {
        match self.latest.get(&number) {
            Some(&place) => read(&self.log, place),
            None => read(
                &self.database,
                u64::from(number.checked_sub(1)?) * PAGE as u64,
            ),
        }
    }

    /// The row that begins with these bytes, if it is sound.
    fn row_in(&self, mut cell: &[u8]) -> Option<Row> {
        let (length, id) = (varint(&mut cell)?, varint(&mut cell)?);
        let pages = self.database_pages + self.logged.len() as u64;
        let length = (length <= pages * PAGE as u64).then_some(length as usize)?;
        let local = match length {
            ..=LOCAL_MAX => length,
            _ => Some(LOCAL_MIN + (length - LOCAL_MIN) % (PAGE - 4))
                .filter(|&local| local <= LOCAL_MAX)
                .unwrap_or(LOCAL_MIN),
        };
        let mut record = cell.split_off(..local)?.to_vec();
        let mut next = cell.first_chunk().copied();
        while record.len() < length {
            let page = self.get(u32::from_be_bytes(next?))?;
            record.extend(page[4..].iter().take(length - record.len()));
            next = page.first_chunk().copied();
        }
        // The first column is the id, which the record does not repeat.
        let [_, at_ms, checksum, json, pseudonyms] = columns(&record)?;
        let row = Row {
            id: id as i64,
            at_ms: at_ms
                .iter()
                .fold(0, |high, &low| high << 8 | i64::from(low)),
            checksum: checksum.try_into().ok()?,
            json: String::from_utf8(json.into()).ok()?,
            pseudonyms: pseudonyms.into(),
        };
        row.is_sound().then_some(row)
    }
}

fn read<const BYTES: usize>(file: &Option<File>, offset: u64) -> Option<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    let read = file.as_ref()?.read_exact_at(&mut bytes, offset);
    read.ok().map(|()| bytes)
}

/// The bytes of each of a record's five columns.
fn columns(record: &[u8]) -> Option<[&[u8]; 5]> {
    let mut types = record;
    let mut values = record.get(varint(&mut types)? as usize..)?;
    let mut column = || match varint(&mut types)? {
        kind @ 0..=4 => values.split_off(..kind as usize),
        5 => values.split_off(..6),
        6 | 7 => values.split_off(..8),
        8 => Some(&[0][..]),
        9 => Some(&[1][..]),
        kind => values.split_off(..(kind.checked_sub(12)? / 2) as usize),
    };
    Some([column()?, column()?, column()?, column()?, column()?])
}

/// Takes one of SQLite's numbers of up to nine bytes off the front.
fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for _ in 0..8 {
        let &byte = bytes.split_off_first()?;
        number = number << 7 | u64::from(byte & 127);
        if byte < 128 {
            return Some(number);
        }
    }
    Some(number << 8 | u64::from(*bytes.split_off_first()?))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::fs;

    use tamsin_client::shapes::{Action, Event};
    use tamsin_protocol::Pseudonym;

    use super::*;
    use crate::database::Database;

    fn salvaged(folder: &Path) -> BTreeSet<i64> {
        let mut ids = BTreeSet::new();
        let note = |rows: &[Row]| {
            ids.extend(rows.iter().map(|row| row.id));
            Ok(())
        };
        each_sound_row(folder, note).unwrap();
        ids
    }

    /// Rows of every length up to four pages. The last fifty are only in the write-ahead log.
    fn trail_in(folder: &Path) -> BTreeSet<i64> {
        let row = |number: i64| {
            let mut event = Event::anonymous(Action::Started);
            event.pseudonyms = vec![Pseudonym([7; 16]); number as usize];
            Row::new(1_800_000_000_000_000 + number, event)
        };
        let (database, rows) = (
            Database::open(folder).unwrap(),
            Vec::from_iter((0..250).map(row)),
        );
        database.insert(&rows[..200]).unwrap();
        database.checkpoint_now();
        database.insert(&rows[200..]).unwrap();
        rows.iter().map(|row| row.id).collect()
    }

    #[test]
    fn a_bad_page_costs_only_the_rows_that_lie_in_it() {
        let folder = tempfile::tempdir().unwrap();
        let (all, path) = (trail_in(folder.path()), folder.path().join(FILE));
        assert_eq!(salvaged(folder.path()), all);
        let sound = fs::read(&path).unwrap();
        // The header and the root come first, and have no rows.
        for (page, lost_max) in [(0, 0), (1, 0)]
            .into_iter()
            .chain((2..60).map(|it| (it, 8)))
        {
            for filling in [0, LEAF, 255] {
                let mut damaged = sound.clone();
                damaged[page * PAGE..][..PAGE].fill(filling);
                fs::write(&path, damaged).unwrap();
                let found = salvaged(folder.path());
                assert!(
                    found.is_subset(&all) && found.len() + lost_max >= all.len(),
                    "{page}"
                );
            }
        }
    }
}
