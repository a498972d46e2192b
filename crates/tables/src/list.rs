//! A list that only grows.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Map, Table, Tables, Value};

/// This many items share a row, since most are smaller than a row's key.
const ROW_ITEMS: usize = 32;

/// A list that only grows. Its last `KEPT` saved rows, of 32 items each, stay in memory too.
#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "T: Value")]
pub struct List<T, const KEPT: usize = { 1 << 12 }> {
    len: usize,
    rows: Map<usize, Arc<Vec<T>>, KEPT>,
}

impl<T, const KEPT: usize> Default for List<T, KEPT> {
    fn default() -> Self {
        Self {
            len: 0,
            rows: Map::default(),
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
        let row = self.rows.find(index / ROW_ITEMS);
        row.expect("the index is in the list")[index % ROW_ITEMS].clone()
    }

    /// The same, to be changed.
    pub fn at_mut(&mut self, index: usize) -> &mut T {
        &mut self.row_mut(index)[index % ROW_ITEMS]
    }

    fn row_mut(&mut self, index: usize) -> &mut Vec<T> {
        let row = self.rows.get_mut(index / ROW_ITEMS);
        Arc::make_mut(row.expect("the index is in the list"))
    }

    /// Appends an item.
    pub fn push(&mut self, item: T) {
        if self.len.is_multiple_of(ROW_ITEMS) {
            let row = Arc::new(Vec::with_capacity(ROW_ITEMS));
            self.rows.insert(self.len / ROW_ITEMS, row);
        }
        self.row_mut(self.len).push(item);
        self.len += 1;
    }

    /// The items, oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = T> + ExactSizeIterator + Clone {
        (0..self.len).map(|index| self.at(index))
    }
}

impl<T: Value, const KEPT: usize> Extend<T> for List<T, KEPT> {
    fn extend<I: IntoIterator<Item = T>>(&mut self, items: I) {
        items.into_iter().for_each(|item| self.push(item));
    }
}

impl<T: Value, const KEPT: usize> Tables for List<T, KEPT> {
    fn list_tables<'a>(&'a mut self, found: &mut Vec<&'a mut dyn Table>) {
        self.rows.list_tables(found);
    }
}
