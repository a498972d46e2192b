//! Every request that the site has taken, and whom each concerns. Only the latest are in memory.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};
use tamsin_client::shapes::{Request, Timestamp};
use tamsin_protocol::Pseudonym;
use tamsin_tables::{Map, Scratch};

use crate::Patients;

/// An erasure shows this many of its requests. The trail has them all.
const REQUESTS_SHOWN_MAX: usize = 16;
/// So many identifiers of a list share a row.
const ROW_IDS: usize = 32;
/// How many rows a table keeps in memory, so that each takes about a megabyte.
pub(crate) const KEPT_SMALL_ROWS: usize = 1 << 14;
pub(crate) const KEPT_LARGE_ROWS: usize = 1 << 11;

/// A request's place in the order of the trail.
pub(crate) type Number = u64;

/// Stands for a text or a list in a key.
pub(crate) type Name = [u8; 16];

pub(crate) fn name_of(bytes: &[u8]) -> Name {
    let hash = blake3::hash(bytes);
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// In this order, asking the office about a long list costs a read for each block of its scratch files,
/// and not for each identifier.
pub fn in_file_order(ids: impl IntoIterator<Item = Pseudonym>) -> std::vec::IntoIter<Pseudonym> {
    let mut ids = Vec::from_iter(ids);
    ids.sort_unstable();
    ids.into_iter()
}

/// Maps `items`, and keeps their order, but does the work [in the order of their ids](in_file_order).
pub fn map_by_id<T, K: Ord, R>(
    items: &[T],
    id: impl Fn(&T) -> K,
    mut work: impl FnMut(&T) -> R,
) -> Vec<R> {
    let mut order = Vec::from_iter(items.iter().map(id).zip(0..));
    order.sort_unstable();
    let mut results = Vec::from_iter(items.iter().map(|_| None));
    for (_, place) in order {
        results[place] = Some(work(&items[place]));
    }
    results.into_iter().flatten().collect()
}

/// A list of identifiers in [`Taken`].
#[derive(Clone, Copy, Serialize, Deserialize)]
struct KeptList {
    name: Name,
    rows: usize,
}

#[derive(Clone, Serialize, Deserialize)]
struct Row {
    reference: Option<String>,
    requested_by: String,
    approved_by: Option<String>,
    requested_ms: u64,
    on_behalf_of: Option<String>,
    all: KeptList,
    /// How many at the start of `all` were asked for.
    asked: usize,
    /// Whether the others count as [named](Taken::named) too.
    names_all: bool,
}

/// A clone costs next to nothing.
#[derive(Clone, Default)]
pub(crate) struct Taken {
    next: Number,
    rows: Map<Number, Row>,
    /// A job may send the same list every night, and it is kept only once.
    lists: Map<(Name, usize), Vec<Pseudonym>>,
    /// Nearly every erasure is asked for once, so the first request has a map of its own.
    first: Map<Pseudonym, Number>,
    later: Map<Pseudonym, Vec<Number>>,
}

impl Taken {
    pub(crate) fn on(scratch: &Scratch) -> Self {
        Self {
            next: 0,
            rows: Map::on(scratch, KEPT_LARGE_ROWS),
            lists: Map::on(scratch, KEPT_LARGE_ROWS),
            first: Map::on(scratch, KEPT_SMALL_ROWS),
            later: Map::on(scratch, KEPT_SMALL_ROWS),
        }
    }

    pub(crate) fn add(&mut self, request: Request, patients: &Patients) -> Number {
        let (number, all) = (self.next, self.keep(patients.all()));
        self.next += 1;
        let row = Row {
            reference: request.reference,
            requested_by: request.requested_by,
            approved_by: request.approved_by,
            requested_ms: request.requested_at.0,
            on_behalf_of: request.on_behalf_of,
            all,
            asked: patients.asked().len(),
            names_all: false,
        };
        self.rows.insert(number, row);
        self.attribute(patients.all(), number);
        number
    }

    /// Counts the linked identifiers of a request as named too.
    pub(crate) fn name_all(&mut self, number: Number) {
        let row = Row {
            names_all: true,
            ..self.row(number)
        };
        self.rows.insert(number, row);
    }

    pub(crate) fn retract(&mut self, number: Number) {
        for &id in self.patients(number).all() {
            let numbers = self.numbers_of(id);
            self.first.remove(id);
            self.later.remove(id);
            for other in numbers.into_iter().filter(|&other| other != number) {
                self.attribute(&[id], other);
            }
        }
        self.rows.remove(number);
    }

    /// All the requests, oldest first.
    pub(crate) fn all(&self) -> impl DoubleEndedIterator<Item = (Number, Request)> + use<> {
        let rows = self.rows.clone();
        (0..self.next).filter_map(move |number| Some((number, rows.get(number)?.into())))
    }

    pub(crate) fn request(&self, number: Number) -> Request {
        self.row(number).into()
    }

    pub(crate) fn patients(&self, number: Number) -> Patients {
        let Row { all, asked, .. } = self.row(number);
        let rows = (0..all.rows).map(|row| self.lists.get((all.name, row)));
        let ids = Vec::from_iter(rows.flat_map(|row| row.expect("no list is ever removed")));
        Patients::new(&ids[..asked], ids[asked..].iter().copied())
    }

    /// The identifiers that a request named, each once.
    pub(crate) fn named(&self, number: Number) -> Vec<Pseudonym> {
        let (patients, mut seen) = (self.patients(number), HashSet::new());
        let mut named = match self.row(number).names_all {
            true => patients.all().to_vec(),
            false => patients.asked().to_vec(),
        };
        named.retain(|&id| seen.insert(id));
        named
    }

    pub(crate) fn concerns(&self, id: Pseudonym) -> bool {
        self.first.find(id).is_some()
    }

    /// The requests for an erasure, oldest first.
    pub(crate) fn numbers_of(&self, id: Pseudonym) -> Vec<Number> {
        let first = self.first.get(id);
        let later = first.and_then(|_| self.later.get(id));
        first.into_iter().chain(later.unwrap_or_default()).collect()
    }

    fn row(&self, number: Number) -> Row {
        self.rows
            .get(number)
            .expect("nothing refers to a request that was retracted")
    }

    fn keep(&mut self, ids: &[Pseudonym]) -> KeptList {
        let name = name_of(&Vec::from_iter(ids.iter().flat_map(|id| id.0)));
        if self.lists.find((name, 0)).is_none() {
            for (row, some) in ids.chunks(ROW_IDS).enumerate() {
                self.lists.insert((name, row), some.to_vec());
            }
        }
        KeptList {
            name,
            rows: ids.len().div_ceil(ROW_IDS),
        }
    }

    fn attribute(&mut self, ids: &[Pseudonym], number: Number) {
        let (request, mut repeats) = (self.row(number), HashMap::new());
        let mut ids = Vec::from_iter(in_file_order(ids.iter().copied()));
        ids.dedup();
        // All are read before any is written, or the later ones would search the files of the earlier ones.
        let earlier = Vec::from_iter(ids.iter().map(|&id| self.numbers_of(id)));
        for (id, mut numbers) in ids.into_iter().zip(earlier) {
            let is_repeated = |&earlier: &Number| {
                *repeats.entry(earlier).or_insert_with(|| {
                    let earlier = self.row(earlier);
                    earlier.requested_by == request.requested_by
                        && earlier.reference == request.reference
                })
            };
            if numbers.is_empty() {
                self.first.insert(id, number);
            } else if numbers.len() < REQUESTS_SHOWN_MAX && !numbers.iter().any(is_repeated) {
                numbers.push(number);
                self.later.insert(id, numbers.split_off(1));
            }
        }
    }
}

impl From<Row> for Request {
    fn from(row: Row) -> Self {
        Self {
            reference: row.reference,
            requested_by: row.requested_by,
            approved_by: row.approved_by,
            requested_at: Timestamp(row.requested_ms),
            on_behalf_of: row.on_behalf_of,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::sync::{Arc, Mutex};

    use tamsin_tables::{MemoryShelf, RawRow, Shelf};

    use super::*;
    use crate::lock;

    /// The longest list that a request may have, in no order.
    fn long_list() -> Vec<Pseudonym> {
        Vec::from_iter((0..50_000_u32).map(|number| Pseudonym(name_of(&number.to_le_bytes()))))
    }

    /// A scratch space, and how often a table has asked it for a lesser key than the last. A file keeps only
    /// the block that it last read, so between two such jumps it reads no block twice.
    fn counting_jumps() -> (Scratch, impl Fn() -> usize) {
        let jumps = Arc::<AtomicUsize>::default();
        let scratch = Scratch::new(Counting {
            rows: Arc::new(MemoryShelf::new(usize::MAX)),
            last_key: Mutex::default(),
            jumps: Arc::clone(&jumps),
        });
        (scratch, move || jumps.load(Ordering::SeqCst))
    }

    struct Counting {
        rows: Arc<dyn Shelf>,
        last_key: Mutex<Vec<u8>>,
        jumps: Arc<AtomicUsize>,
    }

    impl Shelf for Counting {
        fn with(&self, rows: &mut dyn Iterator<Item = RawRow>) -> std::io::Result<Arc<dyn Shelf>> {
            Ok(Arc::new(Self {
                rows: self.rows.with(rows)?,
                last_key: Mutex::default(),
                jumps: Arc::clone(&self.jumps),
            }))
        }

        fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
            let last = std::mem::replace(&mut *lock(&self.last_key), key.to_vec());
            self.jumps
                .fetch_add((*key < *last).into(), Ordering::SeqCst);
            self.rows.get(key)
        }

        fn starting_at(&self, least: &[u8]) -> Box<dyn Iterator<Item = RawRow> + '_> {
            self.rows.starting_at(least)
        }
    }

    #[test]
    fn a_long_list_that_is_sent_again_takes_no_read_for_each_identifier() {
        let (scratch, jumps) = counting_jumps();
        let (mut taken, ids) = (Taken::on(&scratch), long_list());
        for night in 0..3 {
            let request = Request {
                reference: Some(format!("night {night}")),
                requested_by: "job".into(),
                approved_by: None,
                requested_at: Timestamp(night),
                on_behalf_of: None,
            };
            taken.add(request, &Patients::new(&ids, []));
        }
        let jumps = jumps();
        assert!((1..100).contains(&jumps), "{jumps} reads went backwards");
        assert_eq!(taken.named(2), ids);
        assert!(ids.iter().all(|&id| taken.numbers_of(id) == [0, 1, 2]));
    }

    #[test]
    fn a_list_that_is_sent_again_is_kept_once() {
        let (mut taken, patients) = (Taken::default(), Patients::new(&[Pseudonym([1; 16])], []));
        for night in 0..2 {
            let request = Request {
                reference: None,
                requested_by: "job".into(),
                approved_by: None,
                requested_at: Timestamp(night),
                on_behalf_of: None,
            };
            let number = taken.add(request, &patients);
            assert_eq!(taken.patients(number), patients);
        }
        assert_eq!(taken.lists.starting_at(Default::default()).count(), 1);
    }
}
