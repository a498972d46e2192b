//! What the site has confirmed of each patient, kept apart from the records and from the ledger. So
//! records that are damaged are missed even if the ledger has lost their confirmation.
//!
//! Each patient has one place in the file, which is overwritten, so it does not grow with the loads.
//! Whatever is damaged or unreadable here comes back from the ledger with the next welcome.
//!
//! The first place has the last two marks, by which the [witness](crate::witness) knows this disk,
//! and the number of patients. A file that has lost one of them is vouched for by nobody.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use tamsin_protocol::{Holding, Pseudonym, SignedHead};

use crate::log_record::{decode, encode};
use crate::witness::{Mark, Witness};

const FILE: &str = "confirmed";
/// Room for the largest holding.
const PLACE_BYTES: usize = 192;

/// What is now confirmed of a patient. Nothing, if the patient is erased.
pub(crate) type Confirmation = (Pseudonym, Option<Holding>);

pub(crate) struct Confirmed {
    file: File,
    witness: Witness,
    marks: [Mark; 2],
    /// Each patient's offset.
    places: HashMap<Pseudonym, u64>,
    /// The other offsets before `end`.
    free: Vec<u64>,
    end: u64,
    /// Whether it was opened with fewer patients than it had.
    has_lost_some: bool,
    /// Whether a sync has failed. The kernel may then have dropped writes that no later sync repeats.
    has_failed: bool,
}

/// What the file in `dir` has, while a site may be writing to it.
pub(crate) fn read(dir: &Path) -> io::Result<BTreeMap<Pseudonym, Holding>> {
    let bytes = tamsin_files::if_present(fs::read(dir.join(FILE)))?.unwrap_or_default();
    let places = bytes.chunks(PLACE_BYTES).skip(1);
    places.filter_map(|it| decode(it).transpose()).collect()
}

impl Confirmed {
    /// Also returns what the file has. The caller syncs the folder.
    pub(crate) fn open(
        dir: &Path,
        witness: &Path,
    ) -> io::Result<(Self, Vec<(Pseudonym, Holding)>)> {
        let path = dir.join(FILE);
        let bytes = match fs::read(&path) {
            Ok(bytes) => bytes,
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            Err(error) => {
                tracing::error!(%error, file = %path.display(), "cannot read a file; making it anew");
                fs::remove_file(&path).map(|()| Vec::new())?
            }
        };
        let mut records = bytes.chunks(PLACE_BYTES);
        let first: Option<([Mark; 2], usize)> = decode(records.next().unwrap_or_default())?;
        let (marks, patients) = first.unwrap_or_default();
        let mut this = Self {
            witness: Witness::open(witness, &marks),
            marks,
            has_lost_some: false,
            has_failed: false,
            file: (File::options().write(true).create(true).truncate(false)).open(path)?,
            places: HashMap::new(),
            free: Vec::new(),
            end: PLACE_BYTES as u64,
        };
        let mut holdings = Vec::new();
        for record in records {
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
        this.has_lost_some = holdings.len() < patients;
        Ok((this, holdings))
    }

    /// Whether the witness shows that this disk has every load that was acknowledged.
    pub(crate) fn is_witnessed(&self) -> bool {
        self.witness.mark().is_some() && !self.has_lost_some
    }

    /// The ledger's head at the last acknowledgement, on whichever disk.
    pub(crate) fn witnessed_head(&self) -> Option<SignedHead> {
        self.witness.head()
    }

    /// Notes the head of an acknowledgement other than a load's. No request is refused for want of that.
    pub(crate) fn witness_head(&mut self, head: SignedHead) {
        _ = self.witness.move_to(self.witness.mark(), Some(head));
    }

    /// Has the witness vouch for the disk as it is now, if that can be written.
    pub(crate) fn begin_anew(&mut self, head: Option<SignedHead>) -> io::Result<()> {
        self.witness.move_to(None, head)?;
        if let Err(error) = self.sync_with_new_mark(head) {
            tracing::warn!(%error, "cannot mark this site's disk, so the next start will doubt it");
        }
        Ok(())
    }

    /// Writes, and for a load, which names its head, also waits for the disk. A failed write holds up
    /// no other.
    pub(crate) fn save(
        &mut self,
        news: &[Confirmation],
        loaded_at: Option<SignedHead>,
    ) -> io::Result<()> {
        let mut outcome = Ok(());
        for &(pseudonym, ref holding) in news {
            outcome = outcome.and(match holding {
                Some(holding) => self.put(pseudonym, holding),
                None => self.forget(pseudonym),
            });
        }
        outcome.and(match loaded_at {
            Some(_) => self.sync_with_new_mark(loaded_at),
            None if news.is_empty() => Ok(()),
            None => self.write_first_place(),
        })
    }

    /// The last mark stays beside the new one, since a kill can come before the witness has that.
    fn sync_with_new_mark(&mut self, head: Option<SignedHead>) -> io::Result<()> {
        let mut mark = Mark::default();
        getrandom::fill(&mut mark).map_err(|error| io::Error::other(error.to_string()))?;
        self.marks = [mark, self.witness.mark().unwrap_or(mark)];
        self.write_first_place()?;
        let synced = self.file.sync_data();
        self.has_failed |= synced.is_err();
        let head = if synced.is_ok() {
            head
        } else {
            self.witness.head()
        };
        // Without its witness, the next start sets the whole file against the ledger.
        let mark = Some(mark).filter(|_| !self.has_failed);
        synced.and(self.witness.move_to(mark, head))
    }

    fn write_first_place(&self) -> io::Result<()> {
        let record = encode(&(self.marks, self.places.len()), PLACE_BYTES);
        self.file.write_all_at(&record, 0)
    }

    fn put(&mut self, pseudonym: Pseudonym, holding: &Holding) -> io::Result<()> {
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
    use std::path::PathBuf;

    use tempfile::TempDir;

    use super::*;
    use crate::paired_file::tests::make_unreadable;
    use crate::recovery_log::tests::head;

    struct Machine {
        disk: TempDir,
        memory: TempDir,
    }

    impl Machine {
        fn new() -> Self {
            Self {
                disk: tempfile::tempdir().unwrap(),
                memory: tempfile::tempdir_in("/dev/shm").unwrap(),
            }
        }

        fn file(&self) -> PathBuf {
            self.disk.path().join("confirmed")
        }

        fn witness(&self) -> PathBuf {
            self.memory.path().join("witness")
        }

        fn start(&self) -> (Confirmed, Vec<(Pseudonym, Holding)>) {
            Confirmed::open(self.disk.path(), &self.witness()).unwrap()
        }

        fn is_witnessed(&self) -> bool {
            self.start().0.is_witnessed()
        }

        /// Returns a snapshot of the disk after it.
        fn load(&self) -> Vec<u8> {
            let news = [(patient(1), Some(Holding::default()))];
            self.start().0.save(&news, Some(head(1))).unwrap();
            fs::read(self.file()).unwrap()
        }
    }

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
        let machine = Machine::new();
        let bytes = || fs::read(machine.file()).unwrap();
        let save = |news: &[Confirmation]| {
            let (mut confirmed, _) = machine.start();
            confirmed.save(news, Some(head(1))).unwrap();
            machine.start().1
        };
        let first = Holding::default;
        save(&[(patient(1), Some(first())), (patient(2), Some(first()))]);
        let kept = save(&[(patient(1), None), (patient(2), Some(largest()))]);
        assert_eq!(kept, [(patient(2), largest())]);
        assert_eq!(bytes()[PLACE_BYTES..2 * PLACE_BYTES], [0; PLACE_BYTES]);
        let kept = save(&[(patient(3), Some(largest()))]);
        assert_eq!(kept, [(patient(3), largest()), (patient(2), largest())]);
        assert_eq!(bytes().len(), 3 * PLACE_BYTES);
    }

    #[test]
    fn a_file_that_cannot_be_read_is_made_anew() {
        let machine = Machine::new();
        machine.start();
        make_unreadable(&machine.file());
        let (mut confirmed, _) = machine.start();
        let news = [(patient(1), Some(largest()))];
        confirmed.save(&news, Some(head(1))).unwrap();
        assert_eq!(machine.start().1.len(), 1);
    }

    #[test]
    fn only_the_disk_with_the_last_load_is_witnessed_and_none_after_a_reboot() {
        let machine = Machine::new();
        let (old, new) = (machine.load(), machine.load());
        assert!(machine.is_witnessed());
        fs::write(machine.file(), &old).unwrap();
        assert!(!machine.is_witnessed());

        // The site goes on from the snapshot, and neither earlier disk passes for that one.
        machine.start().0.begin_anew(None).unwrap();
        assert!(machine.is_witnessed());
        for earlier in [old, new] {
            fs::write(machine.file(), earlier).unwrap();
            assert!(!machine.is_witnessed());
        }
        machine.load();
        fs::remove_file(machine.witness()).unwrap();
        assert!(!machine.is_witnessed());
    }

    #[test]
    fn a_file_that_has_lost_a_patient_is_not_witnessed_unless_by_an_erasure() {
        let machine = Machine::new();
        let sound = machine.load();
        let (mut flipped, mut zeroed) = (sound.clone(), sound.clone());
        flipped[PLACE_BYTES + 30] ^= 1;
        zeroed[PLACE_BYTES..].fill(0);
        for damaged in [&flipped, &zeroed, &sound[..PLACE_BYTES]] {
            fs::write(machine.file(), damaged).unwrap();
            assert!(!machine.is_witnessed() && !machine.is_witnessed());
        }
        fs::write(machine.file(), sound).unwrap();
        machine.start().0.save(&[(patient(1), None)], None).unwrap();
        assert!(machine.is_witnessed());
    }

    #[test]
    fn a_sync_that_follows_a_failed_one_vouches_for_nothing() {
        let machine = Machine::new();
        let (mut confirmed, _) = machine.start();
        // This file takes every write and fails every sync.
        let sound = std::mem::replace(&mut confirmed.file, File::create("/dev/null").unwrap());
        confirmed.save(&[], Some(head(1))).unwrap_err();
        confirmed.file = sound;
        confirmed.save(&[], Some(head(2))).unwrap();
        assert!(!machine.is_witnessed());
    }

    #[test]
    fn a_kill_between_the_disk_and_the_witness_raises_no_doubt() {
        let machine = Machine::new();
        machine.load();
        let witness = fs::read(machine.witness()).unwrap();
        for _ in 0..2 {
            machine.load();
            fs::write(machine.witness(), &witness).unwrap();
            assert!(machine.is_witnessed());
        }
    }
}
