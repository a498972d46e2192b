//! A table in files answers as one in memory does, or not at all.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::path::Path;

use tamsin_tables::Map;
use xxhash_rust::xxh3::xxh3_64;

use crate::filter::Probe;
use crate::in_folder;
use crate::sorted_file::Writer;

fn compare_with_memory(folder: &Path) {
    const KEYS: u64 = 30_000;
    let (mut map, mut truth) = (
        Map::<u64, u64>::on(&in_folder(folder), 100),
        BTreeMap::new(),
    );
    let mut clones = Vec::new();
    for step in 1..=60_000_u64 {
        let key = xxh3_64(&step.to_le_bytes()) % KEYS;
        assert_eq!(map.get(key), truth.get(&key).copied());
        if step % 5 == 0 {
            map.remove(key);
            truth.remove(&key);
        } else {
            map.insert(key, step);
            truth.insert(key, step);
        }
        clones.extend((step % 20_000 == 0).then(|| (map.clone(), truth.clone())));
    }
    for (map, truth) in clones {
        for least in [0, 1, KEYS / 2, KEYS - 1, KEYS] {
            let expected = truth.range(least..).map(|(&key, &value)| (key, value));
            assert!(map.starting_at(least).eq(expected));
        }
    }
}

#[test]
fn a_table_in_files_and_its_clones_answer_rightly_and_leave_no_name_behind() {
    let folder = tempfile::tempdir().unwrap();
    compare_with_memory(folder.path());
    assert_eq!(folder.path().read_dir().unwrap().count(), 0);
}

#[test]
fn rows_that_the_disk_refuses_stay_in_memory() {
    compare_with_memory(&tempfile::tempdir().unwrap().path().join("missing"));
}

#[test]
fn a_file_of_a_million_rows_is_seldom_read_for_a_key_that_it_lacks() {
    const ROWS: u32 = 1_000_000;
    let mut writer = Writer::new(tempfile::tempfile().unwrap(), ROWS as usize);
    (0..ROWS).for_each(|row| writer.add(&row.to_be_bytes(), &[]).unwrap());
    let filter = writer.finish(1).unwrap().filter;
    let passes = |row: &u32| filter.may_have(Probe::of(&row.to_be_bytes()));
    assert!((0..ROWS).all(|row| passes(&row)));
    assert!((ROWS..ROWS + 50_000).filter(passes).count() < 1_500);
}

#[test]
#[should_panic(expected = "does not match its checksum")]
fn a_damaged_row_does_not_pass_for_an_absent_one() {
    let file = tempfile::tempfile().unwrap();
    let mut writer = Writer::new(file.try_clone().unwrap(), 1);
    writer.add(b"erased", &[]).unwrap();
    let sorted = writer.finish(1).unwrap();
    file.write_all_at(b"E", 0).unwrap();
    sorted.get(b"erased");
}
