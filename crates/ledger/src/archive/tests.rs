//! The archive under reopening, torn writes and flipped bits.

use tempfile::TempDir;

use super::*;

fn entry(position: u64) -> Vec<u8> {
    format!("entry {position};").repeat(position as usize % 7 + 1).into_bytes()
}

/// A closed archive of `length` entries, and its newest segment.
fn written(length: u64) -> (TempDir, PathBuf) {
    let dir = tempfile::tempdir().unwrap();
    let archive = Archive::open(dir.path(), Role::Original).unwrap();
    for position in 1..=length {
        assert!(archive.append(archive.tip(), &entry(position)).unwrap());
    }
    let newest = Segment::list(&archive.dir).unwrap().pop().unwrap().path;
    (dir, newest)
}

fn read_all(archive: &Archive) -> Result<Vec<Bytes>, Error> {
    let (mut entries, length) = (Vec::new(), archive.tip().length);
    while (entries.len() as u64) < length {
        entries.extend(archive.page(entries.len() as u64 + 1, length)?);
    }
    Ok(entries)
}

#[test]
fn entries_survive_reopening_across_segments() {
    let (dir, _) = written(200);
    let archive = Archive::open(dir.path(), Role::Original).unwrap();
    assert!(Segment::list(&archive.dir).unwrap().len() > 3);
    assert_eq!(read_all(&archive).unwrap(), (1..=200).map(entry).collect::<Vec<_>>());
    assert!((1..=200).all(|position| archive.entry(position).unwrap() == entry(position)));
}

#[test]
fn a_write_cut_short_at_any_byte_is_dropped() {
    let (dir, path) = written(3);
    let whole = fs::read(&path).unwrap();
    let start = whole.len() - segment::record(&entry(3), Tip::default()).len();
    for cut in start..whole.len() - 4 {
        for zero_filled in [false, true] {
            let mut bytes = whole[..cut].to_vec();
            bytes.resize(if zero_filled { whole.len() } else { cut }, 0);
            fs::write(&path, bytes).unwrap();
            let archive = Archive::open(dir.path(), Role::Original).unwrap();
            assert_eq!(archive.tip().length, 2, "cut at {cut}");
            assert!(archive.append(archive.tip(), b"another").unwrap());
        }
    }
}

#[test]
fn a_flipped_bit_in_any_byte_is_reported() {
    let (dir, path) = written(3);
    let whole = fs::read(&path).unwrap();
    for at in 0..whole.len() {
        let mut bytes = whole.clone();
        bytes[at] ^= 0x10;
        fs::write(&path, bytes).unwrap();
        let opened = Archive::open(dir.path(), Role::Original);
        assert!(matches!(opened, Err(Error::Damaged { .. })), "flipped byte {at}");
    }
}

#[test]
fn opening_leaves_old_segments_unread_and_reading_finds_their_damage() {
    let (dir, newest) = written(200);
    let oldest = &Segment::list(newest.parent().unwrap()).unwrap()[0];
    File::options().write(true).open(&oldest.path).unwrap().write_all_at(b"?", 70).unwrap();
    let archive = Archive::open(dir.path(), Role::Original).unwrap();
    assert_eq!(archive.entry(2).unwrap(), entry(2));
    assert!(matches!(read_all(&archive), Err(Error::Damaged { position: 1, .. })));
}

#[test]
fn an_unknown_format_is_refused() {
    let (dir, path) = written(1);
    let format = [2u32.to_le_bytes(), (!2u32).to_le_bytes()].concat();
    File::options().write(true).open(path).unwrap().write_all_at(&format, 8).unwrap();
    let opened = Archive::open(dir.path(), Role::Original);
    assert!(matches!(opened, Err(Error::UnknownFormat { found: 2, .. })));
}

#[test]
fn a_folder_is_opened_by_one_at_a_time() {
    let (dir, _) = written(0);
    let _first = Archive::open(dir.path(), Role::Original).unwrap();
    assert!(matches!(Archive::open(dir.path(), Role::Original), Err(Error::Locked(_))));
}

#[test]
fn a_cut_archive_grows_again_from_where_it_was_cut() {
    for length in [0, 1, 41, 42, 43, 199] {
        let (dir, _) = written(200);
        let archive = Archive::open(dir.path(), Role::Replica).unwrap();
        let (whole, kept) = (archive.tip(), archive.tip_at(length).unwrap());
        archive.cut(length).unwrap();
        assert_eq!(archive.tip(), kept);
        for position in length + 1..=200 {
            assert!(archive.append(archive.tip(), &entry(position)).unwrap());
        }
        assert_eq!(archive.tip(), whole);
        assert_eq!(read_all(&archive).unwrap().len(), 200);
    }
}

#[test]
fn an_entry_that_cannot_be_synced_is_not_appended() {
    let (dir, _) = written(1);
    let archive = Archive::open(dir.path(), Role::Original).unwrap();
    // This file takes every write and fails every sync.
    *locked(&archive.writer) = File::options().write(true).open("/dev/null").unwrap();
    assert!(archive.append(archive.tip(), &entry(2)).is_err(), "appended without a sync");
    assert_eq!(archive.tip().length, 1);
}
