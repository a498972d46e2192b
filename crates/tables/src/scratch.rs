//! Where a table that is never saved keeps the rows for which it has no memory.

use std::io;
use std::sync::Arc;

use crate::encoding::{decode_row, decode_value, encode_key, encode_value};
use crate::saved::Changes;
use crate::{Key, RawRow, Value};

/// Rows that never change, and that last no longer than the process. If one cannot be read, the shelf
/// stops the process, since any answer could be wrong.
pub trait Shelf: Send + Sync {
    /// Another shelf, with these ordered `rows` too. They replace any that have the same keys.
    fn with(&self, rows: &mut dyn Iterator<Item = RawRow>) -> io::Result<Arc<dyn Shelf>>;

    /// The value of `key`.
    fn get(&self, key: &[u8]) -> Option<Vec<u8>>;

    /// The rows from `least` on, in order.
    fn starting_at(&self, least: &[u8]) -> Box<dyn Iterator<Item = RawRow> + '_>;

    /// The most rows that any table may keep in memory. Tests lower it.
    fn kept_rows_max(&self) -> usize {
        usize::MAX
    }
}

/// Gives tables a place for their rows. With the default, they keep them all in memory.
#[derive(Clone, Default)]
pub struct Scratch(Option<Arc<dyn Shelf>>);

impl Scratch {
    /// Each table begins with this `empty` shelf.
    pub fn new(empty: impl Shelf + 'static) -> Self {
        Self(Some(Arc::new(empty)))
    }
}

/// The rows that one table has moved out of memory. A row that was removed has the value `None`.
#[derive(Clone)]
pub(crate) struct Spill {
    shelf: Arc<dyn Shelf>,
    pub(crate) has_rows: bool,
    kept_rows: usize,
    /// The number of rows in memory at which they are next moved.
    pub(crate) due_at_rows: usize,
}

impl Spill {
    pub(crate) fn new(scratch: &Scratch, kept_rows: usize) -> Option<Self> {
        let shelf = scratch.0.clone()?;
        let kept_rows = kept_rows.min(shelf.kept_rows_max());
        Some(Self {
            shelf,
            has_rows: false,
            kept_rows,
            due_at_rows: kept_rows,
        })
    }

    /// Empties `rows`, unless the shelf refuses them, as on a full disk.
    pub(crate) fn take<K: Key, V: Value>(&mut self, rows: &mut Arc<Changes<K, V>>) {
        let encode = |(key, value): (&K, &Option<V>)| (encode_key(0, key), encode_value(value));
        if let Ok(shelf) = self.shelf.with(&mut rows.iter().map(encode)) {
            (self.shelf, self.has_rows, *rows) = (shelf, true, Arc::default());
        }
        self.due_at_rows = rows.len() + self.kept_rows;
    }

    pub(crate) fn get<K: Key, V: Value>(&self, key: K) -> Option<V> {
        let bytes = self.shelf.get(&encode_key(0, &key))?;
        decode_value(&bytes).expect("this process has encoded the row")
    }

    pub(crate) fn starting_at<K: Key, V: Value>(
        &self,
        least: K,
    ) -> Box<dyn Iterator<Item = (K, V)> + '_> {
        let rows = self.shelf.starting_at(&encode_key(0, &least));
        Box::new(rows.filter_map(|row| {
            let (key, value): (K, Option<V>) =
                decode_row(Ok(row)).expect("this process has encoded the row");
            Some((key, value?))
        }))
    }
}
