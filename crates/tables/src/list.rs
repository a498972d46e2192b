//! A list that only grows.

use std::any::Any;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};

use crate::{Batch, Map, Snapshot, Table, TableId, Tables, Value};

/// This many items share a row, since most are smaller than a row's key.
const ROW_ITEMS: usize = 32;

type Row<T> = Arc<Vec<T>>;

/// A list that only grows. Its last `KEPT` saved rows, of 32 items each, stay in memory too.
///
/// A storm asks for each of its items over a hundred times. So as many of the newest rows also lie in an
/// array, where they need no search. Changes to those reach the map only when the list is frozen.
#[derive(Clone, Deserialize)]
#[serde(bound = "T: Value")]
pub struct List<T, const KEPT: usize = { 1 << 12 }> {
    len: usize,
    rows: Map<usize, Row<T>, KEPT>,
    /// The last rows, each with whether `rows` lacks its latest change.
    #[serde(skip)]
    newest: Arc<VecDeque<(Row<T>, bool)>>,
    /// Of how many it does.
    #[serde(skip)]
    changed_rows: usize,
}

impl<T, const KEPT: usize> Default for List<T, KEPT> {
    fn default() -> Self {
        Self {
            len: 0,
            rows: Map::default(),
            newest: Arc::default(),
            changed_rows: 0,
        }
    }
}

impl<T: Value, const KEPT: usize> List<T, KEPT> {
    /// How many items it has.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether it has no items.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The item at `index`, counted from 0.
    #[inline]
    pub fn get(&self, index: usize) -> Option<T> {
        (index < self.len).then(|| self.at(index))
    }

    /// The item at `index`, which must be in the list.
    #[inline]
    pub fn at(&self, index: usize) -> T {
        match (index / ROW_ITEMS).checked_sub(self.first_newest()) {
            Some(place) => self.newest[place].0[index % ROW_ITEMS].clone(),
            None => self.older_at(index),
        }
    }

    #[inline(never)]
    fn older_at(&self, index: usize) -> T {
        let row = self.rows.find(index / ROW_ITEMS);
        row.expect("the index is in the list")[index % ROW_ITEMS].clone()
    }

    /// The same, to be changed.
    pub fn at_mut(&mut self, index: usize) -> &mut T {
        &mut self.row_mut(index)[index % ROW_ITEMS]
    }

    /// The number of the first row in `newest`.
    #[inline]
    fn first_newest(&self) -> usize {
        self.len.div_ceil(ROW_ITEMS) - self.newest.len()
    }

    fn row_mut(&mut self, index: usize) -> &mut Vec<T> {
        let Some(place) = (index / ROW_ITEMS).checked_sub(self.first_newest()) else {
            let row = self.rows.get_mut(index / ROW_ITEMS);
            return Arc::make_mut(row.expect("the index is in the list"));
        };
        let (row, is_changed) = &mut Arc::make_mut(&mut self.newest)[place];
        self.changed_rows += usize::from(!std::mem::replace(is_changed, true));
        Arc::make_mut(row)
    }

    /// Appends an item.
    pub fn push(&mut self, item: T) {
        if !self.len.is_multiple_of(ROW_ITEMS) {
            self.row_mut(self.len).push(item);
        } else {
            let mut row = Vec::with_capacity(ROW_ITEMS);
            row.push(item);
            let first = self.first_newest();
            let newest = Arc::make_mut(&mut self.newest);
            newest.push_back((Arc::new(row), true));
            self.changed_rows += 1;
            if newest.len() > KEPT
                && let Some((row, true)) = newest.pop_front()
            {
                self.rows.insert(first, row);
                self.changed_rows -= 1;
            }
        }
        self.len += 1;
    }

    /// Gives the map every change that it lacks.
    fn write_back(&mut self) {
        if std::mem::take(&mut self.changed_rows) > 0 {
            let first = self.first_newest();
            for (number, (row, is_changed)) in (first..).zip(Arc::make_mut(&mut self.newest)) {
                if std::mem::take(is_changed) {
                    self.rows.insert(number, Arc::clone(row));
                }
            }
        }
    }

    /// The items, oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = T> + ExactSizeIterator + Clone {
        (0..self.len).map(|index| self.at(index))
    }
}

impl<T: Value, const KEPT: usize> Serialize for List<T, KEPT> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut whole = self.clone();
        whole.write_back();
        (whole.len, whole.rows).serialize(serializer)
    }
}

impl<T: Value, const KEPT: usize> Extend<T> for List<T, KEPT> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, items: I) {
        items.into_iter().for_each(|item| self.push(item));
    }
}

impl<T: Value, const KEPT: usize> Table for List<T, KEPT> {
    fn id(&self) -> Option<TableId> {
        self.rows.id()
    }

    fn take_id(&mut self) -> Option<TableId> {
        self.rows.take_id()
    }

    fn unsaved_rows(&self) -> usize {
        self.rows.unsaved_rows() + self.changed_rows
    }

    fn freeze(&mut self, last_id: &mut TableId) {
        self.write_back();
        self.rows.freeze(last_id);
    }

    fn write(&self, batch: &mut dyn Batch) -> io::Result<()> {
        self.rows.write(batch)
    }

    fn attach(&mut self, snapshot: &Arc<dyn Snapshot>) -> io::Result<()> {
        self.rows.attach(snapshot)
    }

    fn adopt(&mut self, clone: &dyn Any) {
        self.rows.adopt(clone);
    }

    fn as_any(&self) -> &dyn Any {
        self.rows.as_any()
    }
}

impl<T: Value, const KEPT: usize> Tables for List<T, KEPT> {
    fn list_tables<'a>(&'a mut self, found: &mut Vec<&'a mut dyn Table>) {
        found.push(self);
    }
}
