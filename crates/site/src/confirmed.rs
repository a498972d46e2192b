//! What the site has confirmed of each patient, kept apart from the records and from the ledger. So
//! records that are damaged are missed even if the ledger has lost their confirmation.
//!
//! Each patient has one place in the file, which is overwritten, so it does not grow with the loads.
//! Whatever is damaged or unreadable here comes back from the ledger with the next welcome.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use tamsin_protocol::{Holding, Pseudonym};

use crate::log_record::{decode, encode};

/// Room for the largest holding.
const PLACE_BYTES: usize = 192;

/// What is now confirmed of a patient. Nothing, if the patient is erased.
pub(crate) type Confirmation = (Pseudonym, Option<Holding>);

pub(crate) struct Confirmed {
    file: File,
    /// Each patient's offset.
    places: HashMap<Pseudonym, u64>,
    /// The other offsets before `end`.
    free: Vec<u64>,
    end: u64,
}

impl Confirmed {
    /// Also returns what the file has. The caller syncs the folder.
    pub(crate) fn open(dir: &Path) -> io::Result<(Self, Vec<(Pseudonym, Holding)>)> {
        let path = dir.join("confirmed");
        let bytes = match fs::read(&path) {
            Ok(bytes) => bytes,
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            Err(error) => {
                tracing::error!(%error, file = %path.display(), "cannot read a file; making it anew");
                fs::remove_file(&path).map(|()| Vec::new())?
            }
        };
        let mut this = Self {
            file: (File::options().write(true).create(true).truncate(false)).open(path)?,
            places: HashMap::new(),
            free: Vec::new(),
            end: 0,
        };
        let mut holdings = Vec::new();
        for record in bytes.chunks(PLACE_BYTES) {
            match decode(record)? {
                Some((pseudonym, holding)) if !this.places.contains_key(&pseudonym) => {
                    this.places.insert(pseudonym, this.end);
                    holdings.push((pseudonym, holding));
                }
                _ => {
                    // It may be of a patient who is erased later.
                    if record.iter().any(|&byte| byte != 0) {
                        _ = this.file.write_all_at(&vec![0; record.len()], this.end);
                    }
                    this.free.push(this.end);
                }
            }
            this.end += PLACE_BYTES as u64;
        }
        Ok((this, holdings))
    }

    /// Writes, and if `durable` also waits for the disk. A failed write holds up no other.
    pub(crate) fn save(&mut self, news: &[Confirmation], durable: bool) -> io::Result<()> {
        let mut outcome = Ok(());
        for &(pseudonym, holding) in news {
            outcome = outcome.and(match holding {
                Some(holding) => self.put(pseudonym, holding),
                None => self.forget(pseudonym),
            });
        }
        if durable {
            outcome = outcome.and(self.file.sync_data());
        }
        outcome
    }

    fn put(&mut self, pseudonym: Pseudonym, holding: Holding) -> io::Result<()> {
        let place = *self.places.entry(pseudonym).or_insert_with(|| {
            self.free.pop().unwrap_or_else(|| {
                self.end += PLACE_BYTES as u64;
                self.end - PLACE_BYTES as u64
            })
        });
        let record = encode(&(pseudonym, holding), PLACE_BYTES);
        self.file.write_all_at(&record, place)
    }

    fn forget(&mut self, pseudonym: Pseudonym) -> io::Result<()> {
        let Some(place) = self.places.remove(&pseudonym) else {
            return Ok(());
        };
        self.free.push(place);
        self.file.write_all_at(&[0; PLACE_BYTES], place)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::paired_file::tests::make_unreadable;

    fn patient(number: u8) -> Pseudonym {
        Pseudonym([number; 16])
    }

    /// Every number in it takes as many bytes as it can.
    fn largest() -> Holding {
        let checksum = (u128::MAX, u64::MAX, u32::MAX);
        let bytes = postcard::to_stdvec(&([u32::MAX; 3], [checksum; 4])).unwrap();
        postcard::from_bytes(&bytes).unwrap()
    }

    #[test]
    fn each_patient_has_one_place_which_an_erasure_clears_for_the_next() {
        let dir = tempfile::tempdir().unwrap();
        let bytes = || fs::read(dir.path().join("confirmed")).unwrap();
        let save = |news: &[Confirmation]| {
            let (mut confirmed, _) = Confirmed::open(dir.path()).unwrap();
            confirmed.save(news, true).unwrap();
            Confirmed::open(dir.path()).unwrap().1
        };
        let (first, last) = (Holding::default(), largest());
        save(&[(patient(1), Some(first)), (patient(2), Some(first))]);
        let kept = save(&[(patient(1), None), (patient(2), Some(last))]);
        assert_eq!(kept, [(patient(2), last)]);
        assert_eq!(bytes()[..PLACE_BYTES], [0; PLACE_BYTES]);
        let kept = save(&[(patient(3), Some(last))]);
        assert_eq!(kept, [(patient(3), last), (patient(2), last)]);
        assert_eq!(bytes().len(), 2 * PLACE_BYTES);
    }

    #[test]
    fn a_file_that_cannot_be_read_is_made_anew() {
        let dir = tempfile::tempdir().unwrap();
        Confirmed::open(dir.path()).unwrap();
        make_unreadable(&dir.path().join("confirmed"));
        let (mut confirmed, _) = Confirmed::open(dir.path()).unwrap();
        let news = [(patient(1), Some(largest()))];
        confirmed.save(&news, true).unwrap();
        assert_eq!(Confirmed::open(dir.path()).unwrap().1.len(), 1);
    }
}
