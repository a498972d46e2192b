//! Reading ahead spares later reads, and changes no answer even when it is late or fails.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};

use crate::{Map, MemoryDatabase, RawRow, Snapshot, adopt, attach};

const ROWS: u32 = 100;
/// A table then remembers ten answers.
const KEPT_ROWS: usize = 20;

struct Disk {
    rows: MemoryDatabase,
    reads: AtomicUsize,
    is_broken: AtomicBool,
    /// Each read waits for this.
    gate: Mutex<()>,
}

impl Snapshot for Disk {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.reads.fetch_add(1, SeqCst);
        drop(self.gate.lock());
        match self.is_broken.load(SeqCst) {
            true => Err(io::ErrorKind::InvalidData.into()),
            false => self.rows.get(key),
        }
    }

    fn scan(
        &self,
        least: &[u8],
        prefix: &[u8],
    ) -> Box<dyn DoubleEndedIterator<Item = io::Result<RawRow>> + '_> {
        self.rows.scan(least, prefix)
    }

    fn give_up(&self, error: io::Error) -> ! {
        self.rows.give_up(error)
    }

    fn kept_rows_max(&self) -> usize {
        KEPT_ROWS
    }
}

/// A saved map in which each key is its own value.
fn saved() -> (Map<u32, u32>, Arc<Disk>) {
    let (mut map, mut rows) = (Map::default(), MemoryDatabase::new(KEPT_ROWS));
    (0..ROWS).for_each(|key| map.insert(key, key));
    let mut map = rows.save(&mut map, Map::clone);
    let disk = Arc::new(Disk {
        rows,
        reads: AtomicUsize::new(0),
        is_broken: AtomicBool::new(false),
        gate: Mutex::default(),
    });
    attach(&mut map, &(disk.clone() as Arc<dyn Snapshot>)).unwrap();
    (map, disk)
}

#[test]
fn a_row_that_another_thread_has_read_is_not_read_again() {
    let (map, disk) = saved();
    let reading = std::thread::spawn(map.reading_of(0..8).unwrap());
    map.read_ahead(0..8);
    reading.join().unwrap();
    (0..8).for_each(|key| assert_eq!(map.get(key), Some(key)));
    assert_eq!(disk.reads.load(SeqCst), 8);
}

#[test]
fn rows_that_another_thread_is_reading_are_waited_for() {
    let (map, disk) = saved();
    let held_up = disk.gate.lock().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(map.reading_of(0..8).unwrap());
        while disk.reads.load(SeqCst) == 0 {
            std::thread::yield_now();
        }
        scope.spawn(|| {
            map.await_reading();
            (0..8).for_each(|key| assert_eq!(map.find_once(key).as_deref(), Some(&key)));
        });
        drop(held_up);
    });
    assert_eq!(disk.reads.load(SeqCst), 8);
}

#[test]
fn making_room_for_a_batch_loses_none_of_its_rows() {
    let (map, disk) = saved();
    map.read_ahead(0..8);
    map.read_ahead(4..12);
    let reads = disk.reads.load(SeqCst);
    (4..12).for_each(|key| assert_eq!(map.get(key), Some(key)));
    assert_eq!(disk.reads.load(SeqCst), reads);
}

#[test]
fn a_reading_never_brings_back_a_row_that_has_changed() {
    for is_late in [false, true] {
        let (mut map, disk) = saved();
        let mut reading = map.reading_of(0..3);
        reading
            .take_if(|_| !is_late)
            .into_iter()
            .for_each(|read| read());
        map.insert(0, 7);
        map.remove(1);
        let expected = [Some(7), None, Some(2)];
        assert_eq!([0, 1, 2].map(|key| map.get(key)), expected);
        let mut clone = disk.rows.clone().save(&mut map, Map::clone);
        adopt(&mut map, &mut clone);
        reading.into_iter().for_each(|read| read());
        assert_eq!([0, 1, 2].map(|key| map.get(key)), expected);
    }
}

#[test]
fn a_reading_that_fails_gives_up_and_leaves_no_row_absent() {
    let (map, disk) = saved();
    disk.is_broken.store(true, SeqCst);
    let reading = std::thread::spawn(map.reading_of(0..3).unwrap());
    assert!(reading.join().is_err());
    assert!(catch_unwind(AssertUnwindSafe(|| map.read_ahead(0..3))).is_err());
    assert!(catch_unwind(AssertUnwindSafe(|| map.get(1))).is_err());
    disk.is_broken.store(false, SeqCst);
    map.read_ahead(0..3);
    assert_eq!(map.get(1), Some(1));
}
