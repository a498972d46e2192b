//! What a database must offer, and the steps that move a state's rows into one.

use std::any::Any;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use itertools::Itertools;

/// A table's number in its database, counted from one. No key of a table begins with four zeros.
pub type TableId = u32;

/// A key and a value, as a database has them.
pub type RawRow = (Vec<u8>, Vec<u8>);

/// A database as it was after one commit. A row that cannot be read is an error, and never absent.
pub trait Snapshot: Send + Sync {
    /// The value of `key`.
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>>;

    /// The rows from `least` on whose keys begin with `prefix`, as `least` itself does.
    fn scan(
        &self,
        least: &[u8],
        prefix: &[u8],
    ) -> Box<dyn DoubleEndedIterator<Item = io::Result<RawRow>> + '_>;

    /// Stops whoever needed a row that cannot be read, since any answer could be wrong.
    fn give_up(&self, error: io::Error) -> !;

    /// Calls `job` with each number below `count`, perhaps on several threads. Each must be worth waking one.
    fn run_jobs(&self, count: usize, job: &(dyn Fn(usize) + Sync)) {
        (0..count).for_each(job);
    }

    /// The most saved rows that any table may keep in memory. Tests lower it.
    fn kept_rows_max(&self) -> usize {
        usize::MAX
    }
}

/// Changes that a database commits all together, or not at all.
pub trait Batch {
    /// Sets a row, or removes it if there is no value. Each key is greater than the last.
    fn put(&mut self, key: &[u8], value: Option<&[u8]>) -> io::Result<()>;
}

/// A [`Map`](crate::Map) or a [`List`](crate::List) of any types. The functions of this module are its only callers.
pub trait Table {
    /// Its number, once it has been frozen.
    fn id(&self) -> Option<TableId>;
    /// See [`take_ids`].
    fn take_id(&mut self) -> Option<TableId>;
    /// See [`unsaved_rows`].
    fn unsaved_rows(&self) -> usize;
    /// See [`freeze`].
    fn freeze(&mut self, last_id: &mut TableId);
    /// See [`write`].
    fn write(&self, batch: &mut dyn Batch) -> io::Result<()>;
    /// See [`attach`].
    fn attach(&mut self, snapshot: &Arc<dyn Snapshot>) -> io::Result<()>;
    /// See [`adopt`].
    fn adopt(&mut self, clone: &dyn Any);
    /// What [`Self::adopt`] takes.
    fn as_any(&self) -> &dyn Any;
}

/// Something that has tables in it. Implement it with [`tables!`](crate::tables).
pub trait Tables {
    /// Adds all of its tables to `found`.
    fn list_tables<'a>(&'a mut self, found: &mut Vec<&'a mut dyn Table>);
}

/// Names the fields of a struct that are tables or have some: `tables!(Persons: all, of);`.
///
/// A table that is left out still gives right answers, but it stays in memory and is serialized whole
/// with its owner.
#[macro_export]
macro_rules! tables {
    ($owner:ty: $($field:ident),+ $(,)?) => {
        impl $crate::Tables for $owner {
            fn list_tables<'a>(&'a mut self, found: &mut Vec<&'a mut dyn $crate::Table>) {
                $($crate::Tables::list_tables(&mut self.$field, found);)+
            }
        }
    };
}

impl<T: Tables> Tables for Vec<T> {
    fn list_tables<'a>(&'a mut self, found: &mut Vec<&'a mut dyn Table>) {
        self.iter_mut().for_each(|item| item.list_tables(found));
    }
}

impl<K, T: Tables> Tables for BTreeMap<K, T> {
    fn list_tables<'a>(&'a mut self, found: &mut Vec<&'a mut dyn Table>) {
        self.values_mut().for_each(|item| item.list_tables(found));
    }
}

fn tables_of(owner: &mut impl Tables) -> Vec<&mut dyn Table> {
    let mut found = Vec::new();
    owner.list_tables(&mut found);
    found
}

/// Returns the tables' numbers, in an order that is the same for equal owners. Those are then serialized
/// alike, whenever each was saved. `owner` is of no other use afterwards.
pub fn take_ids(owner: &mut impl Tables) -> Vec<Option<TableId>> {
    let tables = tables_of(owner).into_iter();
    tables.map(|table| table.take_id()).collect()
}

/// How many rows have changed since the last [`freeze`].
pub fn unsaved_rows(owner: &mut impl Tables) -> usize {
    let tables = tables_of(owner);
    tables.iter().map(|table| table.unsaved_rows()).sum()
}

/// Sets the changed rows apart to be saved, together with those of any save that failed. New tables
/// get the numbers after `last_id`. Until it changes again, `owner` is serialized without any rows.
pub fn freeze(owner: &mut impl Tables, last_id: &mut TableId) {
    for table in tables_of(owner) {
        table.freeze(last_id);
    }
}

/// Puts the frozen rows into `batch`.
pub fn write(owner: &mut impl Tables, batch: &mut dyn Batch) -> io::Result<()> {
    let mut tables = tables_of(owner);
    tables.sort_by_key(|table| table.id());
    assert!(
        tables.iter().map(|table| table.id()).all_unique(),
        "a table and its clone cannot be saved in one state"
    );
    tables.iter().try_for_each(|table| table.write(batch))
}

/// Has the tables read from `snapshot`, which must be the first to have their frozen rows. An owner
/// that was deserialized needs the snapshot that it was saved with.
pub fn attach(owner: &mut impl Tables, snapshot: &Arc<dyn Snapshot>) -> io::Result<()> {
    let mut tables = tables_of(owner).into_iter();
    tables.try_for_each(|table| table.attach(snapshot))
}

/// Ends a save. `clone` was made just after the last [`freeze`], and has since been [attached](attach).
pub fn adopt(owner: &mut impl Tables, clone: &mut impl Tables) {
    let clones = tables_of(clone).into_iter();
    let clones = BTreeMap::from_iter(clones.map(|table| (table.id(), table)));
    for table in tables_of(owner) {
        if table.id().is_some() {
            table.adopt(clones[&table.id()].as_any());
        }
    }
}
