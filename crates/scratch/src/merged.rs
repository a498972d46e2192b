//! The rows of several files in one order, without a copy of each.

use std::sync::Arc;

use crate::sorted_file::{Cursor, SortedFile};

/// Has only the newest row of each key.
pub(crate) struct Merged<'a> {
    /// With the age of each file. They are in falling order of their keys, and no two are at one key.
    cursors: Vec<(Cursor<'a>, usize)>,
}

impl<'a> Merged<'a> {
    /// The `files` are given newest first.
    pub(crate) fn starting_at(files: &'a [Arc<SortedFile>], least: &[u8]) -> Self {
        let mut merged = Self {
            cursors: Vec::new(),
        };
        for (age, file) in files.iter().enumerate() {
            merged.add(file.cursor_at(least), age);
        }
        merged
    }

    /// The key and the value of the first row.
    pub(crate) fn first(&self) -> Option<(&[u8], &[u8])> {
        let (cursor, _) = self.cursors.last()?;
        Some((cursor.key(), cursor.value()))
    }

    pub(crate) fn drop_first(&mut self) {
        if let Some((cursor, age)) = self.cursors.pop() {
            self.add(cursor.next(), age);
        }
    }

    fn add(&mut self, mut cursor: Option<Cursor<'a>>, mut age: usize) {
        while let Some(next) = cursor {
            let order = |(other, _): &(Cursor, _)| next.key().cmp(other.key());
            match self.cursors.binary_search_by(order) {
                Err(place) => return self.cursors.insert(place, (next, age)),
                // The older of the two passes over its row.
                Ok(place) => {
                    let mut older = (next, age);
                    if age < self.cursors[place].1 {
                        std::mem::swap(&mut older, &mut self.cursors[place]);
                    }
                    (cursor, age) = (older.0.next(), older.1);
                }
            }
        }
    }
}
