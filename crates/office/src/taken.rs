//! Every request that the site has taken, and whom each concerns. Only the latest are in memory.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tamsin_client::shapes::{Request, Timestamp};
use tamsin_protocol::Pseudonym;
use tamsin_tables::{Map, Scratch};

use crate::{Office, Patients, lock};

/// An erasure shows this many of its requests. The trail has them all.
const REQUESTS_SHOWN_MAX: usize = 16;
/// So many identifiers of a list share a row.
const ROW_IDS: usize = 32;
/// A request for so many identifiers is [left unindexed](Taken::unindexed) at first.
const LONG_IDS_MIN: usize = 1_024;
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
    ids.sort_unstable_by_key(|id| u128::from_be_bytes(id.0));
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
    /// The last request, with its identifiers in order, if those two maps lack it. Filling them can take a
    /// tenth of a second, which a storm would wait for.
    unindexed: Option<(Number, Arc<[Pseudonym]>)>,
    /// For each case, in lower case, the beginning of each list that was asked for under it, and when first.
    cases: Map<(Name, Name, usize), (Number, KeptList)>,
}

impl Taken {
    pub(crate) fn on(scratch: &Scratch) -> Self {
        Self {
            next: 0,
            rows: Map::on(scratch, KEPT_LARGE_ROWS),
            lists: Map::on(scratch, KEPT_LARGE_ROWS),
            first: Map::on(scratch, KEPT_SMALL_ROWS),
            later: Map::on(scratch, KEPT_SMALL_ROWS),
            unindexed: None,
            cases: Map::on(scratch, KEPT_SMALL_ROWS),
        }
    }

    pub(crate) fn add(&mut self, request: Request, patients: &Patients) -> Number {
        self.finish_index();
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
        let mut ids = Vec::from_iter(in_file_order(patients.all().iter().copied()));
        ids.dedup();
        match ids.len() >= LONG_IDS_MIN {
            true => self.unindexed = Some((number, ids.into())),
            false => self.attribute(&ids, number),
        }
        number
    }

    fn finish_index(&mut self) {
        if let Some((number, ids)) = self.unindexed.take() {
            self.attribute(&ids, number);
        }
    }

    /// Notes that the first so many identifiers of a request were asked for under a case.
    pub(crate) fn add_to_case(&mut self, reference: &str, number: Number, named: usize) {
        let list = self.row(number).all;
        let key = (case_name(reference), list.name, named);
        if self.cases.find(key).is_none() {
            self.cases.insert(key, (number, list));
        }
    }

    fn case(&self, reference: &str) -> Vec<Pseudonym> {
        let least = (case_name(reference), Name::default(), 0);
        let mut lists = Vec::from_iter(self.cases.group(least, |(case, ..)| case));
        lists.sort_unstable_by_key(|&(_, (number, _))| number);
        let lists = lists.into_iter();
        let asked = lists.flat_map(|((.., named), (_, list))| self.list(list).take(named));
        let mut seen = HashSet::new();
        asked.filter(|&id| seen.insert(id)).collect()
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
        self.finish_index();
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
        let ids = Vec::from_iter(self.list(all));
        Patients::new(&ids[..asked], ids[asked..].iter().copied())
    }

    fn list(&self, list: KeptList) -> impl Iterator<Item = Pseudonym> {
        let rows = (0..list.rows).map(move |row| self.lists.get((list.name, row)));
        rows.flat_map(|row| row.expect("no list is ever removed"))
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
        self.unindexed_request_for(id).is_some() || self.first.find(id).is_some()
    }

    fn unindexed_request_for(&self, id: Pseudonym) -> Option<Number> {
        let (number, ids) = self.unindexed.as_ref()?;
        ids.binary_search(&id).is_ok().then_some(*number)
    }

    /// The requests for an erasure, oldest first.
    pub(crate) fn numbers_of(&self, id: Pseudonym) -> Vec<Number> {
        let mut numbers = self.indexed_numbers_of(id);
        let last = self.unindexed_request_for(id);
        let is_shown = |&last: &Number| is_shown(&numbers, |it| self.is_repeat(last, it));
        numbers.extend(last.filter(is_shown));
        numbers
    }

    fn is_repeat(&self, number: Number, earlier: Number) -> bool {
        let (request, earlier) = (self.row(number), self.row(earlier));
        earlier.requested_by == request.requested_by && earlier.reference == request.reference
    }

    fn indexed_numbers_of(&self, id: Pseudonym) -> Vec<Number> {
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

    /// The `ids` are in order, and each is there once.
    fn attribute(&mut self, ids: &[Pseudonym], number: Number) {
        let (mut first, mut later, mut repeats) = (Vec::new(), Vec::new(), HashMap::new());
        for &id in ids {
            let mut numbers = self.indexed_numbers_of(id);
            let is_repeat = |it| *(repeats.entry(it)).or_insert_with(|| self.is_repeat(number, it));
            if numbers.is_empty() {
                first.push((id, number));
            } else if is_shown(&numbers, is_repeat) {
                numbers.push(number);
                later.push((id, numbers.split_off(1)));
            }
        }
        self.first.insert_all(first);
        self.later.insert_all(later);
    }
}

/// Whether an erasure shows a further request beside the `earlier` ones.
fn is_shown(earlier: &[Number], is_repeat_of: impl FnMut(Number) -> bool) -> bool {
    earlier.len() < REQUESTS_SHOWN_MAX && !earlier.iter().copied().any(is_repeat_of)
}

fn case_name(reference: &str) -> Name {
    name_of(reference.to_lowercase().as_bytes())
}

/// Who has asked for whom.
impl Office {
    /// The requests that this site took for any of these erasures, each with those that it concerns.
    pub fn requests_among(
        &self,
        ids: impl IntoIterator<Item = Pseudonym>,
    ) -> Vec<(Request, Vec<Pseudonym>)> {
        let (ids, mut found) = (in_file_order(ids), BTreeMap::<_, Vec<_>>::new());
        let taken = &lock(&self.register).taken;
        for id in ids {
            for number in taken.numbers_of(id) {
                found.entry(number).or_default().push(id);
            }
        }
        Vec::from_iter((found.into_iter()).map(|(number, ids)| (taken.request(number), ids)))
    }

    /// What this site was asked to erase under a case reference, whatever its capitals.
    pub fn case(&self, reference: &str) -> Vec<Pseudonym> {
        let taken = lock(&self.register).taken.clone();
        taken.case(reference)
    }

    /// Work that a long request has left, and that the next request would otherwise do. It holds nobody up,
    /// and changes no answer.
    pub fn indexing(&self) -> Option<impl FnOnce() + Send + use<>> {
        let (number, ids) = lock(&self.register).taken.unindexed.clone()?;
        let register = self.register.clone();
        Some(move || {
            // Whatever changes the index finishes it first.
            let is_unchanged = |taken: &Taken| {
                (taken.unindexed.as_ref()).is_some_and(|(_, its)| Arc::ptr_eq(its, &ids))
            };
            let mut copy = lock(&register).taken.clone();
            if !is_unchanged(&copy) {
                return;
            }
            copy.attribute(&ids, number);
            let taken = &mut lock(&register).taken;
            if is_unchanged(taken) {
                std::mem::swap(&mut taken.first, &mut copy.first);
                std::mem::swap(&mut taken.later, &mut copy.later);
                taken.unindexed = None;
            }
        })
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
        taken.finish_index();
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
