//! The archive under reopening, torn writes and flipped bits.

use tempfile::TempDir;

use super::*;

fn entry(log_index: u64) -> Vec<u8> {
    format!("entry {log_index};")
        .repeat(log_index as usize % 7 + 1)
        .into_bytes()
}

/// A closed archive of `length` entries, and its newest segment.
fn written(length: u64) -> (TempDir, PathBuf) {
    let dir = tempfile::tempdir().unwrap();
    let archive = Archive::open(dir.path(), Role::Original).unwrap();
    for log_index in 1..=length {
        assert!(archive.append(archive.tip(), &entry(log_index)).unwrap());
    }
    archive.sync().unwrap();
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
    assert_eq!(
        read_all(&archive).unwrap(),
        (1..=200).map(entry).collect::<Vec<_>>()
    );
    assert!((1..=200).all(|log_index| archive.entry(log_index).unwrap() == entry(log_index)));
}

/// Every way in which the record that starts at `start` can be left unfinished.
fn torn(whole: &[u8], start: usize) -> impl Iterator<Item = Vec<u8>> {
    (start..whole.len() - 4).flat_map(move |cut| {
        [cut, whole.len()].map(|length| {
            let mut bytes = whole[..cut].to_vec();
            bytes.resize(length, 0);
            bytes
        })
    })
}

/// The contents of all that has been cut from the archive with this segment.
fn kept(segment: &Path) -> Vec<Vec<u8>> {
    let files = fs::read_dir(segment.parent().unwrap())
        .unwrap()
        .map(|file| file.unwrap().path());
    files
        .filter(|path| path.extension().unwrap() == "cut")
        .map(|path| fs::read(path).unwrap())
        .collect()
}

/// Scrubs `archive`, mending it from `peers`. Says whether it is sound in the end.
fn scrub(archive: &Archive, peers: &[&Archive]) -> bool {
    let mut anchor = archive.anchor();
    while anchor.tip.length > 0 {
        if archive.check(anchor).is_err() {
            let copies = peers
                .iter()
                .map(|peer| peer.copy(anchor.tip.length).unwrap())
                .collect();
            if !archive.mend(anchor, copies).unwrap() {
                return false;
            }
        }
        anchor = archive.check(anchor).unwrap().unwrap().0;
    }
    true
}

fn replica(dir: &TempDir) -> Archive {
    Archive::open(dir.path(), Role::Replica).unwrap()
}

fn flip(path: &Path, at: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[at] ^= 0x10;
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_write_cut_short_at_any_byte_is_dropped() {
    let (dir, path) = written(2);
    let (whole, seal) = (
        fs::read(written(3).1).unwrap(),
        dir.path().join("archive.seal"),
    );
    let (start, sealed) = (fs::read(&path).unwrap().len(), fs::read(&seal).unwrap());
    for bytes in torn(&whole, start) {
        fs::write(&path, &bytes).unwrap();
        fs::write(&seal, &sealed).unwrap();
        let archive = Archive::open(dir.path(), Role::Original).unwrap();
        assert_eq!(archive.tip().length, 2);
        assert!(bytes.len() == start || kept(&path).contains(&bytes[start..].to_vec()));
        assert!(archive.append(archive.tip(), b"another").unwrap());
    }
}

#[test]
fn an_acknowledged_entry_is_never_taken_for_a_write_cut_short() {
    let (dir, path) = written(3);
    let refuses = || {
        matches!(
            Archive::open(dir.path(), Role::Original),
            Err(Error::Damaged { .. })
        )
    };
    for bytes in torn(&fs::read(&path).unwrap(), 0) {
        fs::write(&path, &bytes).unwrap();
        assert!(refuses());
        assert_eq!(fs::read(&path).unwrap(), bytes);
    }
    fs::remove_file(&path).unwrap();
    assert!(refuses());
}

#[test]
fn a_damaged_seal_costs_nothing_and_hides_nothing() {
    let (dir, path) = written(3);
    let seal = dir.path().join("archive.seal");
    fs::remove_file(&seal).unwrap();
    assert_eq!(
        Archive::open(dir.path(), Role::Original)
            .unwrap()
            .tip()
            .length,
        3
    );
    flip(&path, 70);
    flip(&seal, 5);
    assert_eq!(replica(&dir).tip().length, 3);
    fs::remove_file(&seal).unwrap();
    assert!(matches!(
        Archive::open(dir.path(), Role::Original),
        Err(Error::Damaged { .. })
    ));
}

#[test]
fn a_flipped_bit_in_any_byte_is_mended_while_the_log_grows() {
    let (peer, whole) = written(4);
    let (peer, whole) = (replica(&peer), fs::read(whole).unwrap());
    for at in 0..fs::read(written(3).1).unwrap().len() {
        let (dir, path) = written(3);
        flip(&path, at);
        let archive = replica(&dir);
        assert!(archive.append(archive.tip(), &entry(4)).unwrap());
        assert!(
            archive.check(archive.anchor()).is_err() && scrub(&archive, &[&peer]),
            "flipped byte {at}"
        );
        assert_eq!(fs::read(&path).unwrap(), whole);
        assert_eq!(
            read_all(&archive).unwrap(),
            (1..=4).map(entry).collect::<Vec<_>>()
        );
    }
}

#[test]
fn any_segments_that_are_gone_are_mended() {
    let (peer, _) = written(200);
    let peer = replica(&peer);
    for lost in 1..1u32 << Segment::list(&peer.dir).unwrap().len() {
        let (dir, newest) = written(200);
        for (segment, bit) in Segment::list(newest.parent().unwrap())
            .unwrap()
            .iter()
            .zip(0..)
        {
            if lost >> bit & 1 == 1 {
                fs::remove_file(&segment.path).unwrap();
            }
        }
        let archive = replica(&dir);
        assert!(scrub(&archive, &[&peer]));
        assert!(archive.append(archive.tip(), &entry(201)).unwrap());
        assert_eq!(
            read_all(&archive).unwrap(),
            (1..=201).map(entry).collect::<Vec<_>>()
        );
    }
}

#[test]
fn one_entry_damaged_in_every_copy_is_mended_unless_in_the_same_place() {
    for (places, curable) in [
        ([65, 66, 67], true),
        ([65, 65, 120], true),
        ([65, 65, 65], false),
    ] {
        let hubs = places.map(|at| {
            let (dir, path) = written(3);
            flip(&path, at);
            (replica(&dir), dir)
        });
        assert_eq!(
            scrub(&hubs[0].0, &[&hubs[1].0, &hubs[2].0]),
            curable,
            "{places:?}"
        );
        assert_eq!(hubs[0].0.tip().length, 3);
    }
}

#[test]
fn a_copy_from_another_history_is_never_taken() {
    let [(dir, path), (sound, _), (other, _)] = [3, 3, 2].map(written);
    let (sound, other) = (replica(&sound), replica(&other));
    other.append(other.tip(), b"abandoned").unwrap();
    flip(&path, fs::read(&path).unwrap().len() - 40);
    let archive = replica(&dir);
    assert!(!scrub(&archive, &[&other]));
    assert!(scrub(&archive, &[&other, &sound]));
    assert_eq!(archive.entry(3).unwrap(), entry(3));
}

#[test]
fn every_cut_keeps_its_own_copy() {
    let (dir, path) = written(200);
    let archive = replica(&dir);
    [199, 197, 100, 99, 0]
        .into_iter()
        .for_each(|length| archive.cut(length).unwrap());
    let kept = kept(&path).concat();
    assert!(
        (1..=200)
            .map(entry)
            .all(|entry| kept.windows(entry.len()).any(|window| window == entry))
    );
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
        assert!(
            matches!(opened, Err(Error::Damaged { .. })),
            "flipped byte {at}"
        );
    }
}

#[test]
fn opening_leaves_old_segments_unread_and_reading_finds_their_damage() {
    let (dir, newest) = written(200);
    let oldest = &Segment::list(newest.parent().unwrap()).unwrap()[0];
    File::options()
        .write(true)
        .open(&oldest.path)
        .unwrap()
        .write_all_at(b"?", 70)
        .unwrap();
    let archive = Archive::open(dir.path(), Role::Original).unwrap();
    assert_eq!(archive.entry(2).unwrap(), entry(2));
    assert!(matches!(
        read_all(&archive),
        Err(Error::Damaged { log_index: 1, .. })
    ));
}

#[test]
fn an_unknown_format_is_refused() {
    let (dir, path) = written(1);
    let format = [2u32.to_le_bytes(), (!2u32).to_le_bytes()].concat();
    File::options()
        .write(true)
        .open(path)
        .unwrap()
        .write_all_at(&format, 8)
        .unwrap();
    let opened = Archive::open(dir.path(), Role::Original);
    assert!(matches!(opened, Err(Error::UnknownFormat { found: 2, .. })));
}

#[test]
fn a_folder_is_opened_by_one_at_a_time() {
    let (dir, _) = written(0);
    let _first = Archive::open(dir.path(), Role::Original).unwrap();
    assert!(matches!(
        Archive::open(dir.path(), Role::Original),
        Err(Error::Locked(_))
    ));
}

#[test]
fn a_cut_archive_grows_again_from_where_it_was_cut() {
    for length in [0, 1, 41, 42, 43, 199] {
        let (dir, _) = written(200);
        let archive = Archive::open(dir.path(), Role::Replica).unwrap();
        let (whole, kept) = (archive.tip(), archive.tip_at(length).unwrap());
        archive.cut(length).unwrap();
        assert_eq!(archive.tip(), kept);
        for log_index in length + 1..=200 {
            assert!(archive.append(archive.tip(), &entry(log_index)).unwrap());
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
    *locked(&archive.writer) = writer_of(File::options().write(true).open("/dev/null").unwrap());
    assert!(
        archive.append(archive.tip(), &entry(2)).is_err(),
        "appended without a sync"
    );
    assert_eq!(archive.tip().length, 1);
}
