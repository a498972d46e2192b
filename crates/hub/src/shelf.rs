//! The file that holds the old pages of a hub's state.
//!
//! ```text
//! page = length  checksum  bytes      (4 bytes, and 32 of BLAKE3 over the bytes)
//! ```
//!
//! It has no name, and is gone when the process ends: all that is in it follows from the ledger.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::{Duration, Instant};

use tamsin_transparency::{Shelf, Ticket};

const HEADER_BYTES: usize = 4 + blake3::OUT_LEN;
/// How long pages stay in memory after the disk has refused one.
const RETRY_AFTER: Duration = Duration::from_secs(10);

pub(crate) struct FileShelf {
    dir: PathBuf,
    /// Made with the first page, so that a hub can start on a full disk.
    file: OnceLock<File>,
    end: Mutex<End>,
}

#[derive(Default)]
struct End {
    offset: u64,
    refused_at: Option<Instant>,
}

impl FileShelf {
    pub(crate) fn new(dir: PathBuf) -> Self {
        Self {
            dir,
            file: OnceLock::new(),
            end: Mutex::default(),
        }
    }

    fn write(&self, record: &[u8], offset: u64) -> io::Result<()> {
        let file = match self.file.get() {
            Some(file) => file,
            None => {
                let file = tempfile::tempfile_in(&self.dir)?;
                self.file.get_or_init(|| file)
            }
        };
        file.write_all_at(record, offset)
    }

    fn read(&self, offset: u64) -> io::Result<Vec<u8>> {
        let file = self.file.get().ok_or(io::ErrorKind::NotFound)?;
        let mut header = [0; HEADER_BYTES];
        file.read_exact_at(&mut header, offset)?;
        let [a, b, c, d, checksum @ ..] = header;
        let mut page = vec![0; u32::from_le_bytes([a, b, c, d]) as usize];
        file.read_exact_at(&mut page, offset + HEADER_BYTES as u64)?;
        if blake3::hash(&page) == checksum {
            Ok(page)
        } else {
            Err(io::Error::other("it is damaged"))
        }
    }
}

impl Shelf for FileShelf {
    fn put(&self, page: &[u8]) -> Option<Ticket> {
        let mut end = self.end.lock().unwrap_or_else(PoisonError::into_inner);
        if end.refused_at.is_some_and(|at| at.elapsed() < RETRY_AFTER) {
            return None;
        }
        let (length, offset) = (u32::try_from(page.len()).ok()?, end.offset);
        let record = [
            &length.to_le_bytes()[..],
            blake3::hash(page).as_bytes(),
            page,
        ]
        .concat();
        if let Err(error) = self.write(&record, offset) {
            tracing::warn!(%error, "cannot move old entries' hashes to the disk; they stay in memory");
            end.refused_at = Some(Instant::now());
            return None;
        }
        end.offset += record.len() as u64;
        Some(offset)
    }

    fn get(&self, ticket: Ticket) -> Vec<u8> {
        self.read(ticket).unwrap_or_else(|error| {
            let dir = self.dir.display();
            panic!("the disk of {dir} has lost part of this hub's state: {error}. Start it again")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_damaged_page_is_never_handed_out_and_a_refused_one_is_not_taken() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(FileShelf::new(dir.path().join("absent")).put(b"page"), None);
        let shelf = FileShelf::new(dir.path().into());
        let [first, second] = [b"one", b"two"].map(|page| shelf.put(page).unwrap());
        shelf.write(b"?", second - 1).unwrap();
        assert!(shelf.read(first).is_err());
        assert_eq!(shelf.get(second), b"two");
    }
}
