use std::os::unix::fs::MetadataExt;

use tamsin_protocol::{
    ErasureRequest, Evidence, Holding, PairRemark, Position, Pseudonym, ReceiptKey, Relation,
    Remark, SiteId, Subject, Tag, Traits,
};
use tamsin_transparency::{Hash, Head};

use super::*;
use crate::log_format::PIECE_BYTES;
use crate::paired_file::tests::make_unreadable;

fn open_on(disks: &[PathBuf], witness: &Path) -> Result<(RecoveryLog, Memory), StartError> {
    RecoveryLog::open(&Places {
        disks,
        witness,
        marker: TrailMarker::of(&[1; 32]),
        is_by_a_hub: &|_| true,
    })
}

/// Without the log's twin, which would make up for the damage that these tests do.
fn open_at(data_dir: &Path, witness: &Path) -> Result<(RecoveryLog, Memory), StartError> {
    _ = fs::remove_dir_all(data_dir.join("office"));
    open_on(&[data_dir.into()], witness)
}

/// On a machine that can keep no witness.
fn start(data_dir: &Path) -> Result<(RecoveryLog, Memory), StartError> {
    open_at(data_dir, &data_dir.join("missing/witness"))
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

/// The spare is taken away, since it would make up for that.
fn flip(path: &Path, offset: usize) {
    _ = fs::remove_file(path.with_extension("spare"));
    rot(path, offset);
}

fn rot(path: &Path, offset: usize) {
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
    let may_be_old = || open_at(dir.path(), &witness).unwrap().1.may_be_old;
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
        let start = || open_at(dir.path(), &memory.path().join("witness")).unwrap();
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
    let start = || open_at(dir.path(), &witness).unwrap();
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
    write_whole(dir.path(), &[], LOSSES, &losses).unwrap();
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
fn rot_in_either_copy_of_a_file_never_reaches_the_other() {
    let dir = tempfile::tempdir().unwrap();
    let (mut recovery_log, _) = start(dir.path()).unwrap();
    let losses = vec![(Pseudonym([9; 16]), Holding::default().seal(&[0; 32]))];
    write_whole(dir.path(), &[], LOSSES, &losses).unwrap();
    let requests = [1, 2, 3].map(request);
    recovery_log.save(head(1), &requests, true).unwrap();
    for file in [
        "notes",
        "notes.spare",
        "heads",
        "losses",
        "losses.spare",
        "losses",
    ] {
        rot(&dir.path().join(FOLDER).join(file), 5);
        if file == "heads" {
            rot(&dir.path().join(FOLDER).join(file), SLOT_BYTES + 5);
        }
        rot(&dir.path().join(FOLDER).join("notes.spare"), NOTE_BYTES + 5);
        let (recovery_log, memory) = start(dir.path()).unwrap();
        assert_eq!(
            (memory.head, &memory.losses),
            (Some(head(1)), &losses),
            "{file}"
        );
        assert_eq!(recalled(&recovery_log), requests, "{file}");
    }
}

#[test]
fn a_disk_whose_list_of_losses_is_damaged_is_doubted() {
    let (dir, memory) = (tempfile::tempdir(), tempfile::tempdir_in("/dev/shm"));
    let (dir, memory) = (dir.unwrap(), memory.unwrap());
    let may_be_old = || {
        open_at(dir.path(), &memory.path().join("witness"))
            .unwrap()
            .1
            .may_be_old
    };
    may_be_old();
    write_whole(dir.path(), &[], LOSSES, &Losses::default()).unwrap();
    tamsin_ledger::stamp_as_current(dir.path()).unwrap();
    assert!(!may_be_old());
    flip(&dir.path().join(FOLDER).join(LOSSES), 1);
    assert!(may_be_old());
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
    fs::remove_file(dir.path().join(FOLDER).join("notes.spare")).unwrap();
    assert_eq!(start(dir.path()).unwrap().1.head, Some(head(1)));
}

#[test]
fn saves_need_no_more_of_the_disk_than_was_set_aside() {
    let dir = tempfile::tempdir().unwrap();
    let (mut recovery_log, _) = start(dir.path()).unwrap();
    let blocks = |recovery_log: &RecoveryLog| {
        [&recovery_log.heads, &recovery_log.notes].map(|file| file.own.metadata().unwrap().blocks())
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

fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for name in crate::KEPT_LOG_FILES {
        _ = fs::copy(from.join(name), to.join(name));
    }
}

fn recalled(recovery_log: &RecoveryLog) -> Vec<Note> {
    let requests = recovery_log.requests().unwrap().into_iter();
    requests.map(Note::Receipt).collect()
}

#[test]
fn an_ordinary_start_adds_no_log_and_either_twin_outlasts_the_sites_own() {
    for kept in 0..2 {
        let dir = tempfile::tempdir().unwrap();
        let disks = ["data", "mirror"].map(|name| dir.path().join(name));
        let start = || open_on(&disks, &dir.path().join("missing/witness")).unwrap();
        start().0.save(head(1), &[request(1)], true).unwrap();
        let (mut recovery_log, memory) = start();
        assert_eq!(memory.added.heads, []);
        recovery_log.save(head(2), &[request(2)], true).unwrap();

        fs::remove_dir_all(disks[0].join(FOLDER)).unwrap();
        fs::remove_dir_all(disks[1 - kept].join("office")).unwrap();
        // No start deletes a log until the ledger has been shown its head.
        for _ in 0..2 {
            let (recovery_log, memory) = start();
            assert_eq!(
                (memory.head, memory.added.heads),
                (None, vec![Some(head(2))])
            );
            assert_eq!(recalled(&recovery_log), [request(1), request(2)]);
        }
        start().0.forget_added();
        let (recovery_log, memory) = start();
        assert_eq!(memory.added.heads, []);
        assert_eq!(recalled(&recovery_log), [request(1), request(2)]);
    }
}

#[test]
fn a_log_that_knows_more_casts_doubt_on_the_disk_and_an_older_one_does_not() {
    for (added, may_be_old) in [(1, false), (3, true)] {
        let (dir, memory) = (tempfile::tempdir(), tempfile::tempdir_in("/dev/shm"));
        let (dir, memory) = (dir.unwrap(), memory.unwrap());
        let other = tempfile::tempdir().unwrap();
        let (mut other_log, _) = start(other.path()).unwrap();
        other_log.save(head(1), &[request(added)], true).unwrap();
        let start = || open_on(&[dir.path().into()], &memory.path().join("witness")).unwrap();
        start().0.save(head(2), &[request(1)], true).unwrap();
        tamsin_ledger::stamp_as_current(dir.path()).unwrap();

        let restored = dir.path().join("office/restored-1/restored-2").join(FOLDER);
        copy_folder(&other.path().join(FOLDER), &restored);
        for _ in 0..2 {
            let (_, memory) = start();
            assert_eq!(
                (memory.head, memory.may_be_old),
                (Some(head(2)), may_be_old)
            );
            assert_eq!(memory.added.heads, [Some(head(1))]);
        }
        assert!(!restored.exists());
    }
}

#[test]
fn an_added_log_that_cannot_be_read_stops_no_start_and_is_never_deleted() {
    let dir = tempfile::tempdir().unwrap();
    let start = || open_on(&[dir.path().into()], &dir.path().join("missing/witness")).unwrap();
    let added = dir.path().join("office/added-log-1");
    fs::create_dir_all(added.join(NOTES)).unwrap();
    fs::write(added.join(NOTES).join("gives it a length"), "").unwrap();
    start().0.forget_added();
    assert_eq!(start().1.added.heads, [None]);
}

impl RecoveryLog {
    /// The single receipts that it would give back.
    fn requests(&self) -> io::Result<Vec<tamsin_protocol::Receipt>> {
        Ok(self.pages()?.into_iter().flat_map(|page| page.0).collect())
    }

    fn pages(
        &self,
    ) -> io::Result<
        Vec<(
            Vec<tamsin_protocol::Receipt>,
            Vec<tamsin_protocol::ListReceipt>,
        )>,
    > {
        let (mut pages, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next {
            let Recalled::Receipts(receipts, lists, rest) = self.recall_receipts(from)? else {
                unreachable!("it was asked for receipts");
            };
            pages.push((receipts, lists));
            next = rest;
        }
        Ok(pages)
    }
}

fn receipts_for_a_list(count: u128) -> Vec<tamsin_protocol::ListReceipt> {
    let pseudonyms = (0..count).map(|number| Pseudonym(number.to_le_bytes()));
    let origin = tamsin_protocol::Origin {
        requester: Tag::default(),
        erased_with: None,
    };
    let requests = pseudonyms.clone().enumerate();
    let requests = requests.map(|(place, id)| (place, ErasureRequest::new(id, u64::MAX), origin));
    let governance = Governance::new("test", &[], None, Default::default());
    let stubs = ReceiptKey([0; 32]).issue_stubs(requests, governance.membership());
    let orders = Vec::from_iter(pseudonyms.map(Into::into));
    Vec::from_iter(stubs.iter().map(|stub| stub.fill_in(&orders).unwrap()))
}

/// Each of these takes several records, and the last are not durable yet.
#[test]
fn receipts_are_recalled_a_page_at_a_time_and_none_is_cut() {
    let (dir, lists) = (tempfile::tempdir().unwrap(), receipts_for_a_list(50_000));
    let notes = Vec::from_iter(lists.iter().cloned().map(Note::List));
    let (mut recovery_log, _) = start(dir.path()).unwrap();
    recovery_log.save(head(1), &notes, true).unwrap();
    recovery_log.save(head(2), &notes, true).unwrap();
    recovery_log.save(head(3), &notes[..2], false).unwrap();
    let pages = Vec::from_iter(recovery_log.pages().unwrap().into_iter().map(|page| page.1));
    assert!(pages.len() > 2 && pages.concat() == [&lists, &lists, &lists[..2]].concat());
}

#[test]
fn a_long_roster_is_durable_with_the_next_head() {
    let (dir, ids) = (tempfile::tempdir().unwrap(), 0..40_001_u128);
    let patients = Set::from_iter(ids.map(|number| Pseudonym(number.to_le_bytes())));
    let (mut recovery_log, _) = start(dir.path()).unwrap();
    recovery_log.add_to_roster(&patients);
    recovery_log.save(head(1), &[], true).unwrap();
    assert!(
        start(dir.path())
            .unwrap()
            .1
            .roster
            .iter()
            .eq(patients.iter())
    );
}

#[test]
fn damage_to_the_receipts_of_a_list_costs_only_the_one_hit() {
    let mut lists = receipts_for_a_list(256);
    let notes = Vec::from_iter(lists.iter().cloned().map(Note::List));

    let dir = tempfile::tempdir().unwrap();
    (start(dir.path()).unwrap().0.save(head(1), &notes, true)).unwrap();
    let path = dir.path().join(FOLDER).join(NOTES);
    let bytes = fs::read(&path).unwrap().len();
    assert!(bytes < 22 * 256);
    flip(&path, bytes * 3 / 8);

    let (recovery_log, memory) = start(dir.path()).unwrap();
    let lacking = Vec::from_iter(notes.iter().map(|note| memory.lacks(note)));
    assert_eq!(lacking, [false, true, false, false]);
    lists.remove(1);
    assert_eq!(recovery_log.pages().unwrap(), [(Vec::new(), lists)]);
}
