//! The site's own memory of the ledger: its newest head and configuration, and notes of the erasure
//! requests and links that it has seen and the patients whom it has enrolled.
//!
//! The head exposes a ledger that was rolled back; the rest is what such a ledger is recovered
//! from. The files are arrays of fixed-size, checksummed records, so damage costs only the note
//! hit. Each is a [`PairedFile`], so a block that cannot be read costs nothing.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tamsin_node::SiteConfig;
use tamsin_protocol::governance::Governance;
use tamsin_protocol::site::{Memory, Note};
use tamsin_protocol::{Pseudonym, Receipt, Seal, SignedConfiguration, SignedHead};

use crate::confirmed::Confirmed;
use crate::copy_log::CopyLog;
use crate::error::StartError;
use crate::log_record::{bytes_for, decode, encode};
use crate::paired_file::{self, PairedFile};

/// Under the site's data folder.
pub(crate) const FOLDER: &str = "recovery-log";
pub(crate) const CONFIGURATION: &str = "configuration";
pub(crate) const LOSSES: &str = "losses";
const NOTE_BYTES: usize = 112;
/// What a [`Record::Part`] has room for, beside its header and its checksum.
const PART_BYTES: usize = NOTE_BYTES - 12;
/// The notes are read this much at a time.
const PIECE_BYTES: usize = 8_192 * NOTE_BYTES;
/// A record must have room for a link, and so has room for this many pseudonyms.
const ENROLLED_PER_RECORD: usize = 5;
/// Notes that nobody waits for are synced once there are this many bytes of them.
const UNSYNCED_BYTES_MAX: usize = 1_365 * NOTE_BYTES;
/// A block each, so that a torn write of one slot cannot touch another.
const SLOT_BYTES: usize = 4_096;
/// Durable heads alternate between slots 0 and 1. Heads that are not waited for go here.
const LAZY_SLOT: u64 = 2;
/// Room that is set aside for requests, so that a full disk refuses none: a month's worth at 2,000
/// a day, each with the receipt for its completion.
const RESERVE_BYTES: u64 = 2 * 60_000 * NOTE_BYTES as u64;

#[derive(Serialize, Deserialize)]
struct Slot {
    sequence: u64,
    head: SignedHead,
    /// The bytes of notes that were not durable yet. The head counts only if they turned out to be.
    unsynced: Range<u64>,
}

/// Notes as they are stored.
#[derive(Serialize, Deserialize)]
enum Record {
    Receipt(Receipt),
    Enrolled(Vec<Pseudonym>),
    UnknownLoss(bool),
    /// Some of a record that is longer than [`NOTE_BYTES`]. That has its own checksum, which holds only
    /// once all of its parts are joined.
    Part {
        is_first: bool,
        bytes: Vec<u8>,
    },
}

impl Record {
    fn pack(notes: &[Note]) -> Vec<Self> {
        let mut records = Vec::new();
        for note in notes {
            match (note.clone(), records.last_mut()) {
                (Note::Receipt(receipt), _) => records.push(Self::Receipt(receipt)),
                (Note::Enrolled(pseudonym), Some(Self::Enrolled(others)))
                    if others.len() < ENROLLED_PER_RECORD =>
                {
                    others.push(pseudonym)
                }
                (Note::Enrolled(pseudonym), _) => records.push(Self::Enrolled(vec![pseudonym])),
                (Note::UnknownLoss(stands), _) => records.push(Self::UnknownLoss(stands)),
                // They have a file of their own, which does not grow with every load.
                (Note::Confirmed(..), _) => {}
            }
        }
        records
    }

    /// Takes as many times [`NOTE_BYTES`] as it needs.
    fn to_bytes(&self) -> Vec<u8> {
        let whole = encode(self, bytes_for(self).max(NOTE_BYTES));
        if whole.len() == NOTE_BYTES {
            return whole;
        }
        let part = |(at, bytes): (usize, &[u8])| Self::Part {
            is_first: at == 0,
            bytes: bytes.to_vec(),
        };
        let parts = whole.chunks(PART_BYTES).enumerate().map(part);
        parts.flat_map(|part| encode(&part, NOTE_BYTES)).collect()
    }

    /// The notes that end in this record. `joined` carries parts from one call to the next.
    fn unpack(self, joined: &mut Vec<u8>) -> io::Result<Vec<Note>> {
        Ok(match self {
            Self::Receipt(receipt) => vec![Note::Receipt(receipt)],
            Self::Enrolled(pseudonyms) => pseudonyms.into_iter().map(Note::Enrolled).collect(),
            Self::UnknownLoss(stands) => vec![Note::UnknownLoss(stands)],
            Self::Part { is_first, bytes } => {
                if is_first {
                    joined.clear();
                }
                joined.extend(bytes);
                Self::notes_in(joined, &mut Vec::new())?
            }
        })
    }

    /// The same for a record's bytes. A damaged one has none.
    fn notes_in(record: &[u8], joined: &mut Vec<u8>) -> io::Result<Vec<Note>> {
        decode::<Self>(record)?.map_or(Ok(Vec::new()), |record| record.unpack(joined))
    }
}

pub(crate) struct RecoveryLog {
    pub(crate) copies: CopyLog,
    pub(crate) confirmed: Confirmed,
    heads: PairedFile,
    notes: PairedFile,
    /// How much of the file is durable.
    notes_end: u64,
    /// The records after that. A failed sync may drop them from the cache, so they are then written
    /// again.
    unsynced: Vec<u8>,
    /// How much of `unsynced` has been written.
    written_bytes: usize,
    /// Counts heads written. Sizes cannot order them, because a recovery makes the ledger shorter.
    sequence: u64,
    durable_slot: u64,
}

impl RecoveryLog {
    pub(crate) fn open(data_dir: &Path, witness: &Path) -> Result<(Self, Memory), StartError> {
        let dir = data_dir.join(FOLDER);
        let open = || {
            let (mut recovery_log, mut memory) = Self::open_in(&dir, witness)?;
            memory.witnessed = recovery_log.confirmed.witnessed_head();
            // A backup that has no stamp for the recovery log leaves the present one in place.
            if tamsin_ledger::has_copied_stamp(data_dir) {
                tamsin_ledger::revoke_stamp(&dir).map_err(io::Error::other)?;
            }
            // The mark moves only with loads, and the head with all else that the site has answered for.
            let place = |signed: SignedHead| (signed.head.epoch, signed.head.size);
            let has_gone_back = memory.head.map(place) < memory.witnessed.map(place);
            if has_gone_back || !recovery_log.confirmed.is_witnessed() {
                // The stamp goes first, so that the doubt outlasts a restart.
                tamsin_ledger::revoke_stamp(data_dir).map_err(io::Error::other)?;
                recovery_log.confirmed.begin_anew(memory.witnessed)?;
            }
            memory.may_be_old = !tamsin_ledger::is_stamped_current(data_dir);
            // This stamp outlasts a reboot, or a power cut across a region would need an operator.
            memory.may_have_forgotten = !tamsin_ledger::is_stamped_current(&dir);
            if memory.head.is_none() {
                tamsin_ledger::revoke_stamp(&dir).map_err(io::Error::other)?;
            }
            Ok((recovery_log, memory))
        };
        open().map_err(|error| StartError::RecoveryLog(dir.clone(), error))
    }

    fn open_in(dir: &Path, witness: &Path) -> io::Result<(Self, Memory)> {
        fs::create_dir_all(dir)?;
        let heads = PairedFile::open(&dir.join("heads"))?;
        let notes = PairedFile::open(&dir.join("notes"))?;
        // Opening a file mends it and its spare.
        for path in [CONFIGURATION, LOSSES].map(|name| dir.join(name)) {
            if path.exists() {
                PairedFile::open(&path)?;
            }
        }
        let (copies, bookmark) = CopyLog::open(dir)?;
        let (confirmed, holdings) = Confirmed::open(dir, witness)?;
        // What an earlier run wrote and did not sync is about to be relied on.
        heads.sync_data()?;
        notes.sync_data()?;
        dir.ancestors()
            .take(2)
            .try_for_each(|dir| File::open(dir)?.sync_all())?;

        let slots: Vec<Option<Slot>> = heads
            .read_all()?
            .chunks(SLOT_BYTES)
            .map(decode)
            .collect::<io::Result<_>>()?;
        let sequence_in = |slot: usize| Some(slots.get(slot)?.as_ref()?.sequence);
        let is_intact = |offset| {
            let mut record = [0; NOTE_BYTES];
            notes.read_exact_at(&mut record, offset).is_ok()
                && matches!(decode::<Record>(&record), Ok(Some(_)))
        };
        let whole = slots
            .iter()
            .flatten()
            .filter(|slot| slot.unsynced.clone().step_by(NOTE_BYTES).all(is_intact));
        let head = whole.max_by_key(|slot| slot.sequence).map(|slot| slot.head);
        let recovery_log = Self {
            copies,
            confirmed,
            notes_end: notes.length()?.next_multiple_of(NOTE_BYTES as u64),
            unsynced: Vec::new(),
            written_bytes: 0,
            sequence: (0..slots.len()).filter_map(sequence_in).max().unwrap_or(0),
            durable_slot: u64::from(sequence_in(1) > sequence_in(0)),
            heads,
            notes,
        };
        let (losses, losses_may_have_ended) = read_losses(dir)?;
        let mut memory = Memory {
            head,
            bookmark,
            confirmed: holdings.into_iter().collect(),
            configuration: read_whole(dir, CONFIGURATION)?,
            losses,
            losses_may_have_ended,
            ..Memory::default()
        };
        memory.spill_to(tamsin_scratch::in_folder(dir));
        recovery_log.each_note(|note| memory.recall(note))?;
        recovery_log.top_up_reserve();
        Ok((recovery_log, memory))
    }

    fn top_up_reserve(&self) {
        let heads_bytes = (LAZY_SLOT + 1) * SLOT_BYTES as u64;
        for (file, start, bytes) in [
            (&self.heads.own, 0, heads_bytes),
            (&self.notes.own, self.notes_end, RESERVE_BYTES),
        ] {
            // This fails on a disk that is full already, and on file systems that set no room
            // aside.
            _ = fallocate(file, FallocateFlags::KEEP_SIZE, start, bytes);
        }
    }

    /// Writes, and if `durable` also waits for the disk. No head is written until the notes of every
    /// earlier call are, even of one that failed.
    pub(crate) fn save(
        &mut self,
        head: SignedHead,
        notes: &[Note],
        durable: bool,
    ) -> io::Result<()> {
        for record in Record::pack(notes) {
            self.unsynced.extend(record.to_bytes());
        }
        let start = std::mem::take(&mut self.written_bytes);
        self.notes
            .write_all_at(&self.unsynced[start..], self.notes_end + start as u64)?;
        if self.unsynced.len() > if durable { 0 } else { UNSYNCED_BYTES_MAX } {
            self.notes.sync_data()?;
            self.notes_end += std::mem::take(&mut self.unsynced).len() as u64;
            self.top_up_reserve();
        }
        self.written_bytes = self.unsynced.len();
        self.sequence += 1;
        let slot = if durable {
            1 - self.durable_slot
        } else {
            LAZY_SLOT
        };
        let unsynced = self.notes_end..self.notes_end + self.unsynced.len() as u64;
        let record = encode(
            &Slot {
                sequence: self.sequence,
                head,
                unsynced,
            },
            SLOT_BYTES,
        );
        self.heads.write_all_at(&record, slot * SLOT_BYTES as u64)?;
        if durable {
            self.heads.sync_data()?;
            self.durable_slot = slot;
        }
        Ok(())
    }

    /// Every intact request that was handed to [`Self::save`], even if that failed. Each comes once,
    /// although earlier releases saved a request as often as it was repeated.
    pub(crate) fn requests(&self) -> io::Result<Vec<Receipt>> {
        let (mut requests, mut seen) = (Vec::new(), HashSet::new());
        self.each_note(|note| {
            if let Note::Receipt(request) = note
                && seen.insert(request.tag())
            {
                requests.push(request);
            }
        })?;
        Ok(requests)
    }

    /// Shows every intact note to `visit`, and has only a piece of the file in memory at a time.
    fn each_note(&self, mut visit: impl FnMut(Note)) -> io::Result<()> {
        let mut joined = Vec::new();
        let mut visit_records = |bytes: &[u8]| {
            bytes.chunks(NOTE_BYTES).try_for_each(|record| {
                let notes = Record::notes_in(record, &mut joined)?;
                notes.into_iter().for_each(&mut visit);
                io::Result::Ok(())
            })
        };
        for start in (0..self.notes_end).step_by(PIECE_BYTES) {
            let mut piece = vec![0; PIECE_BYTES.min((self.notes_end - start) as usize)];
            // A torn file ends within a record, whose rest then stays zero.
            let (mut rest, mut offset) = (&mut piece[..], start);
            while let length @ 1.. = self.notes.read_at(rest, offset)? {
                (rest, offset) = (&mut rest[length..], offset + length as u64);
            }
            visit_records(&piece)?;
        }
        visit_records(&self.unsynced)
    }
}

/// What was last written under this name, if it is intact.
fn read_whole<T: DeserializeOwned>(dir: &Path, name: &str) -> io::Result<Option<T>> {
    match paired_file::read(&dir.join(name)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        record => decode(&record?),
    }
}

/// [`Memory::losses`] and [`Memory::losses_may_have_ended`]. Earlier releases saved only the first.
fn read_losses(dir: &Path) -> io::Result<(Vec<(Pseudonym, Seal)>, bool)> {
    let of_earlier_release = |_| io::Result::Ok(read_whole(dir, LOSSES)?.zip(Some(true)));
    let saved = read_whole(dir, LOSSES).or_else(of_earlier_release)?;
    Ok(saved.unwrap_or_default())
}

/// The hospitals' decisions, as the site in this folder last saved them. The site may be running.
pub fn saved_governance(config: &SiteConfig) -> Option<Governance> {
    let saved: SignedConfiguration =
        read_whole(&config.data_dir.join(FOLDER), CONFIGURATION).ok()??;
    config
        .trust
        .governance()
        .replay(&saved.configuration.records)
        .ok()
}

/// Durably replaces [`CONFIGURATION`] or [`LOSSES`].
pub(crate) fn write_whole(data_dir: &Path, name: &str, value: &impl Serialize) -> io::Result<()> {
    let record = encode(value, bytes_for(value));
    paired_file::write(&data_dir.join(FOLDER).join(name), &record)
}

#[cfg(test)]
pub(crate) mod tests {
    use std::os::unix::fs::MetadataExt;

    use tamsin_protocol::{
        ErasureRequest, Evidence, Holding, PairRemark, Position, Pseudonym, ReceiptKey, Relation,
        Remark, SiteId, Subject, Tag, Traits,
    };
    use tamsin_transparency::{Hash, Head};

    use super::*;
    use crate::paired_file::tests::make_unreadable;

    /// On a machine that can keep no witness.
    fn start(data_dir: &Path) -> Result<(RecoveryLog, Memory), StartError> {
        RecoveryLog::open(data_dir, &data_dir.join("missing/witness"))
    }

    pub(crate) fn head(size: u64) -> SignedHead {
        let signature = ed25519_dalek::Signature::from_bytes(&[7; 64]);
        SignedHead {
            head: Head {
                size,
                root: Hash([1; 32]),
                ..Head::default()
            },
            signature,
        }
    }

    fn request(number: u8) -> Note {
        Note::Receipt(
            ReceiptKey([0; 32]).issue(ErasureRequest::new(Pseudonym([number; 16]), u64::MAX), None),
        )
    }

    /// Takes two records.
    fn full_chart(number: u8) -> Note {
        let remark = Remark::Evidence(Evidence {
            chart_is_lesser: true,
            hospital: SiteId::UNKNOWN,
            position: Position {
                epoch: u32::MAX,
                tick: u64::MAX,
            },
            relation: Relation::Own,
            traits: Traits([Some(Tag(std::array::from_fn(|_| number))); 5]),
            names_person: true,
            is_local: true,
            is_limited: true,
            updated_s: Some(u32::MAX),
        });
        let ends = [Pseudonym([number; 16]); 2];
        Note::Receipt(ReceiptKey([0; 32]).issue(Subject::Remark(PairRemark { ends, remark }), None))
    }

    fn requests_on_disk(data_dir: &Path) -> io::Result<Vec<Note>> {
        Ok(start(data_dir)
            .unwrap()
            .0
            .requests()?
            .into_iter()
            .map(Note::Receipt)
            .collect())
    }

    fn flip(path: &Path, offset: usize) {
        let mut bytes = fs::read(path).unwrap();
        bytes[offset] ^= 1;
        fs::write(path, bytes).unwrap();
    }

    /// The backup is from before the recovery log had a stamp, so unpacking it leaves that one alone.
    #[test]
    fn an_earlier_releases_backup_is_known_for_one_when_it_is_unpacked_over_the_folder() {
        let dir = tempfile::tempdir().unwrap();
        let (dir, stamp) = (dir.path(), dir.path().join("stamp"));
        let may_have_forgotten = || start(dir).unwrap().1.may_have_forgotten;
        start(dir).unwrap().0.save(head(1), &[], true).unwrap();
        tamsin_ledger::stamp_as_current(dir).unwrap();
        let backup = fs::read(&stamp).unwrap();
        fs::hard_link(&stamp, dir.join("keeps the inode in use")).unwrap();

        tamsin_ledger::stamp_as_current(&dir.join(FOLDER)).unwrap();
        assert!(!may_have_forgotten(), "a reboot is no restore");
        tamsin_ledger::stamp_as_current(dir).unwrap();
        fs::write(&stamp, backup).unwrap();
        assert!(may_have_forgotten() && may_have_forgotten());
    }

    #[test]
    fn a_doubt_about_the_disk_lasts_until_it_is_stamped_again() {
        let (dir, memory) = (tempfile::tempdir(), tempfile::tempdir_in("/dev/shm"));
        let (dir, memory) = (dir.unwrap(), memory.unwrap());
        let witness = memory.path().join("witness");
        let may_be_old = || {
            RecoveryLog::open(dir.path(), &witness)
                .unwrap()
                .1
                .may_be_old
        };
        for _ in 0..2 {
            assert!(may_be_old() && may_be_old());
            tamsin_ledger::stamp_as_current(dir.path()).unwrap();
            assert!(!may_be_old());
            fs::remove_file(&witness).unwrap();
        }
    }

    #[test]
    fn a_disk_that_lacks_the_witnessed_head_is_doubted_though_it_has_every_load() {
        for (witnessed, may_be_old) in [(1, false), (2, false), (3, true)] {
            let (dir, memory) = (tempfile::tempdir(), tempfile::tempdir_in("/dev/shm"));
            let (dir, memory) = (dir.unwrap(), memory.unwrap());
            let start = || RecoveryLog::open(dir.path(), &memory.path().join("witness")).unwrap();
            let (mut recovery_log, _) = start();
            recovery_log.save(head(2), &[], true).unwrap();
            recovery_log.confirmed.witness_head(head(witnessed));
            tamsin_ledger::stamp_as_current(dir.path()).unwrap();
            assert_eq!(start().1.may_be_old, may_be_old);
        }
    }

    #[test]
    fn the_head_of_the_last_load_outlasts_a_rollback_restarts_and_an_empty_folder() {
        let (dir, memory) = (tempfile::tempdir(), tempfile::tempdir_in("/dev/shm"));
        let (dir, memory) = (dir.unwrap(), memory.unwrap());
        let (folder, witness) = (dir.path().join(FOLDER), memory.path().join("witness"));
        let start = || RecoveryLog::open(dir.path(), &witness).unwrap();
        let (mut recovery_log, _) = start();
        recovery_log.save(head(1), &[], true).unwrap();
        let snapshot = fs::read(folder.join("confirmed")).unwrap();
        let mut last = head(u64::MAX);
        (last.head.watermark, last.head.epoch) = (u64::MAX, u32::MAX);
        recovery_log.confirmed.save(&[], Some(last)).unwrap();
        fs::write(folder.join("confirmed"), snapshot).unwrap();
        for _ in 0..2 {
            assert_eq!(start().1.witnessed, Some(last));
        }
        fs::remove_dir_all(folder).unwrap();
        start().0.save(head(1), &[], true).unwrap();
        assert_eq!(start().1.witnessed, Some(last));
    }

    #[test]
    fn enrolments_share_records_and_come_back_in_order() {
        let dir = tempfile::tempdir().unwrap();
        let (mut recovery_log, _) = start(dir.path()).unwrap();
        let enrolled = |number| Note::Enrolled(Pseudonym([number; 16]));
        let mut notes: Vec<_> = (0..12).map(enrolled).collect();
        notes.insert(7, request(1));
        recovery_log.save(head(1), &notes, true).unwrap();
        assert_eq!(recovery_log.notes_end, 4 * NOTE_BYTES as u64);
        let (reopened, _) = start(dir.path()).unwrap();
        let mut recalled = Vec::new();
        reopened.each_note(|note| recalled.push(note)).unwrap();
        assert_eq!(recalled, notes);
    }

    #[test]
    fn a_file_that_cannot_be_read_keeps_no_site_from_starting_and_costs_it_no_memory() {
        let dir = tempfile::tempdir().unwrap();
        let (mut recovery_log, _) = start(dir.path()).unwrap();
        let patient = Pseudonym([9; 16]);
        let losses = vec![(patient, Holding::default().seal(&[0; 32]))];
        write_whole(dir.path(), LOSSES, &losses).unwrap();
        let mut requests = Vec::new();
        for (number, file) in (1..).zip(["notes", "heads", LOSSES, "copies", "notes"]) {
            requests.push(request(number));
            let notes = [Note::Enrolled(patient), request(number)];
            recovery_log
                .save(head(number.into()), &notes, true)
                .unwrap();

            make_unreadable(&dir.path().join(FOLDER).join(file));
            let memory;
            (recovery_log, memory) = start(dir.path()).expect("the site can start");
            assert_eq!(memory.head, Some(head(number.into())));
            assert!(memory.roster.contains(&patient) && memory.losses == losses);
            let recalled = recovery_log.requests().unwrap().into_iter();
            assert_eq!(Vec::from_iter(recalled.map(Note::Receipt)), requests);
        }
    }

    #[test]
    fn notes_that_become_unreadable_while_the_site_runs_are_all_recalled() {
        let dir = tempfile::tempdir().unwrap();
        let (mut recovery_log, _) = start(dir.path()).unwrap();
        let requests = Vec::from_iter((0..100).map(request));
        recovery_log.save(head(1), &requests, true).unwrap();
        recovery_log.notes.own = File::open("/proc/self/mem").unwrap();
        assert_eq!(recovery_log.requests().unwrap().len(), 100);
    }

    #[test]
    fn a_long_log_of_repeats_is_read_to_its_end_and_gives_each_request_once() {
        let dir = tempfile::tempdir().unwrap();
        let mut notes = vec![request(1); 2 * PIECE_BYTES / NOTE_BYTES + 1];
        notes.push(request(2));
        let (mut recovery_log, _) = start(dir.path()).unwrap();
        recovery_log.save(head(1), &notes, true).unwrap();
        let recalled = requests_on_disk(dir.path()).unwrap();
        assert_eq!(recalled, [request(1), request(2)]);
    }

    #[test]
    fn the_last_head_wins_even_if_smaller_and_a_damaged_one_gives_way_to_the_one_before() {
        let dir = tempfile::tempdir().unwrap();
        let (mut recovery_log, none) = start(dir.path()).unwrap();
        assert_eq!(none.head, None);
        for (size, durable) in [(8, true), (9, true), (3, false)] {
            recovery_log.save(head(size), &[], durable).unwrap();
        }
        assert_eq!(start(dir.path()).unwrap().1.head, Some(head(3)));
        flip(
            &dir.path().join(FOLDER).join("heads"),
            LAZY_SLOT as usize * SLOT_BYTES + 5,
        );
        assert_eq!(start(dir.path()).unwrap().1.head, Some(head(9)));
    }

    #[test]
    fn no_head_is_kept_without_the_requests_that_a_failed_write_or_sync_lost() {
        // The first refuses writes. The second swallows them, and refuses to sync.
        for broken in [File::open("/dev/null"), File::create("/dev/null")] {
            let dir = tempfile::tempdir().unwrap();
            let (mut recovery_log, _) = start(dir.path()).unwrap();
            let sound = std::mem::replace(&mut recovery_log.notes.own, broken.unwrap());
            _ = recovery_log.save(head(1), &[request(1)], false);
            assert!(recovery_log.save(head(2), &[request(2)], true).is_err());

            recovery_log.notes.own = sound;
            recovery_log.save(head(3), &[], true).unwrap();
            assert_eq!(
                requests_on_disk(dir.path()).unwrap(),
                [request(1), request(2)]
            );
        }
    }

    #[test]
    fn a_save_is_not_durable_unless_both_files_are_synced() {
        let dir = tempfile::tempdir().unwrap();
        let open = || start(dir.path()).unwrap().0;
        // This file takes every write and fails every sync.
        let null = || PairedFile::alone(File::options().write(true).open("/dev/null").unwrap());
        let logs = [
            (
                "notes",
                RecoveryLog {
                    notes: null(),
                    ..open()
                },
            ),
            (
                "heads",
                RecoveryLog {
                    heads: null(),
                    ..open()
                },
            ),
        ];
        for (file, mut recovery_log) in logs {
            recovery_log.save(head(1), &[request(1)], false).unwrap();
            assert!(
                recovery_log.save(head(2), &[], true).is_err(),
                "saved without syncing the {file}"
            );
        }
    }

    #[test]
    fn a_head_that_outran_its_requests_in_a_power_cut_gives_way_to_the_one_before() {
        let dir = tempfile::tempdir().unwrap();
        let (mut recovery_log, _) = start(dir.path()).unwrap();
        recovery_log.save(head(1), &[request(1)], true).unwrap();
        recovery_log.save(head(2), &[request(2)], false).unwrap();
        assert_eq!(start(dir.path()).unwrap().1.head, Some(head(2)));
        recovery_log.notes.own.set_len(NOTE_BYTES as u64).unwrap();
        assert_eq!(start(dir.path()).unwrap().1.head, Some(head(1)));
    }

    #[test]
    fn saves_need_no_more_of_the_disk_than_was_set_aside() {
        let dir = tempfile::tempdir().unwrap();
        let (mut recovery_log, _) = start(dir.path()).unwrap();
        let blocks = |recovery_log: &RecoveryLog| {
            [&recovery_log.heads, &recovery_log.notes]
                .map(|file| file.own.metadata().unwrap().blocks())
        };
        let set_aside = blocks(&recovery_log);
        recovery_log
            .save(head(1), &vec![request(1); 1_000], false)
            .unwrap();
        assert_eq!(blocks(&recovery_log), set_aside);
    }

    #[test]
    fn a_note_of_any_length_comes_back() {
        for count in 0..200 {
            let patients = Vec::from_iter((0..count).map(|number| Pseudonym([number; 16])));
            let (bytes, mut joined) = (Record::Enrolled(patients.clone()).to_bytes(), Vec::new());
            let records = bytes.chunks(NOTE_BYTES);
            let notes = records.flat_map(|record| Record::notes_in(record, &mut joined).unwrap());
            assert!(
                notes.eq(patients.into_iter().map(Note::Enrolled)),
                "{count}"
            );
        }
    }

    #[test]
    fn a_long_note_is_joined_across_the_pieces_in_which_the_file_is_read() {
        let dir = tempfile::tempdir().unwrap();
        let mut notes = vec![request(1); PIECE_BYTES / NOTE_BYTES - 1];
        notes.push(full_chart(2));
        let (mut recovery_log, _) = start(dir.path()).unwrap();
        recovery_log.save(head(1), &notes, true).unwrap();
        let recalled = requests_on_disk(dir.path()).unwrap();
        assert_eq!(recalled, [request(1), full_chart(2)]);
    }

    #[test]
    fn damaged_parts_cost_only_their_own_notes() {
        for damaged in 0..1_u8 << 6 {
            let dir = tempfile::tempdir().unwrap();
            let (mut recovery_log, _) = start(dir.path()).unwrap();
            recovery_log
                .save(head(1), &[0, 1, 2].map(full_chart), true)
                .unwrap();
            for record in (0..6).filter(|record| damaged >> record & 1 == 1) {
                let offset = record * NOTE_BYTES as u64;
                recovery_log.notes.write_all_at(&[0], offset).unwrap();
            }
            let intact = (0..3).filter(|note| damaged >> (2 * note) & 3 == 0);
            let recalled = requests_on_disk(dir.path()).unwrap();
            assert_eq!(recalled, Vec::from_iter(intact.map(full_chart)));
        }
    }

    #[test]
    fn damage_and_a_torn_tail_cost_only_the_requests_hit() {
        let dir = tempfile::tempdir().unwrap();
        let (mut recovery_log, _) = start(dir.path()).unwrap();
        recovery_log
            .save(head(1), &[request(1), request(2), request(3)], true)
            .unwrap();
        flip(&dir.path().join(FOLDER).join("notes"), 3);
        recovery_log
            .notes
            .own
            .set_len(3 * NOTE_BYTES as u64 - 5)
            .unwrap();

        let (mut recovery_log, _) = start(dir.path()).unwrap();
        recovery_log.save(head(2), &[request(4)], true).unwrap();
        assert_eq!(
            requests_on_disk(dir.path()).unwrap(),
            [request(2), request(4)]
        );
    }
}
