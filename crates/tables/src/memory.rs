//! A database in memory, with which tests and the simulator take the paths that a hub's disk does.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use crate::{Batch, RawRow, Shelf, Snapshot, TableId, Tables};

/// A database in memory.
#[derive(Clone)]
pub struct MemoryDatabase {
    rows: BTreeMap<Arc<[u8]>, Arc<[u8]>>,
    kept_rows_max: usize,
    last_id: TableId,
    last_key: Vec<u8>,
}

impl MemoryDatabase {
    /// An empty database. Each of its tables keeps at most this many saved rows for itself.
    pub fn new(kept_rows_max: usize) -> Self {
        Self {
            rows: BTreeMap::new(),
            kept_rows_max,
            last_id: 0,
            last_key: Vec::new(),
        }
    }

    /// Begins a save that never ends, as on a full disk.
    pub fn fail_to_save(&mut self, owner: &mut impl Tables) {
        crate::freeze(owner, &mut self.last_id);
    }

    /// Saves the tables of `owner`, which `clone` copies. Returns the clone for [`adopt`](crate::adopt).
    pub fn save<O: Tables, C: Tables>(&mut self, owner: &mut O, clone: impl Fn(&O) -> C) -> C {
        crate::freeze(owner, &mut self.last_id);
        let mut clone = clone(owner);
        self.last_key.clear();
        crate::write(&mut clone, self).expect("memory takes every row");
        self.attach(&mut clone);
        clone
    }

    /// See [`attach`](crate::attach).
    pub fn attach(&self, owner: &mut impl Tables) {
        let snapshot: Arc<dyn Snapshot> = Arc::new(self.clone());
        crate::attach(owner, &snapshot).expect("every row can be decoded");
    }
}

impl Batch for MemoryDatabase {
    fn put(&mut self, key: &[u8], value: Option<&[u8]>) -> io::Result<()> {
        assert!(*self.last_key < *key, "bytes must sort as their keys do");
        key.clone_into(&mut self.last_key);
        match value {
            Some(value) => self.rows.insert(key.into(), value.into()),
            None => self.rows.remove(key),
        };
        Ok(())
    }
}

impl Snapshot for MemoryDatabase {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.rows.get(key).map(|value| value.to_vec()))
    }

    fn scan(
        &self,
        least: &[u8],
        prefix: &[u8],
    ) -> Box<dyn DoubleEndedIterator<Item = io::Result<RawRow>> + '_> {
        let raised = prefix.iter().rposition(|&byte| byte < u8::MAX);
        let end = raised.map(|at| [&prefix[..at], &[prefix[at] + 1]].concat());
        let range = (Included(least), end.as_deref().map_or(Unbounded, Excluded));
        let rows = self.rows.range::<[u8], _>(range);
        Box::new(rows.map(|(key, value)| Ok((key.to_vec(), value.to_vec()))))
    }

    fn give_up(&self, error: io::Error) -> ! {
        panic!("a row cannot be decoded: {error}")
    }

    fn kept_rows_max(&self) -> usize {
        self.kept_rows_max
    }
}

/// A [`Shelf`] in memory.
#[derive(Clone)]
pub struct MemoryShelf {
    rows: BTreeMap<Vec<u8>, Vec<u8>>,
    kept_rows_max: usize,
}

impl MemoryShelf {
    /// An empty shelf. Each of its tables keeps at most this many rows for itself.
    pub fn new(kept_rows_max: usize) -> Self {
        Self {
            rows: BTreeMap::new(),
            kept_rows_max,
        }
    }
}

impl Shelf for MemoryShelf {
    fn with(&self, rows: &mut dyn Iterator<Item = RawRow>) -> io::Result<Arc<dyn Shelf>> {
        let mut next = self.clone();
        next.rows.extend(rows);
        Ok(Arc::new(next))
    }

    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        self.rows.get(key).cloned()
    }

    fn starting_at(&self, least: &[u8]) -> Box<dyn Iterator<Item = RawRow> + '_> {
        let rows = self.rows.range(least.to_vec()..);
        Box::new(rows.map(|(key, value)| (key.clone(), value.clone())))
    }

    fn kept_rows_max(&self) -> usize {
        self.kept_rows_max
    }
}
