//! Ordered tables whose rows can lie in a database, for whatever grows with the years.
//!
//! A [`Map`] or a [`List`] that is never saved is an ordinary collection, and does no I/O. A hub
//! saves all the tables of its state together, in three steps of which only the second is slow:
//!
//! 1. [`freeze`] sets the changed rows apart. The state goes on changing, and a clone of it goes to
//!    another thread.
//! 2. That thread calls [`write`], commits the batch, and calls [`attach`] with a new [`Snapshot`].
//! 3. The state [adopts](adopt) the saved rows from the clone, and forgets the frozen ones.
//!
//! A clone reads from the snapshot that it was made with, so later saves never change its answers.
//!
//! A site has no database, and builds its tables anew at each start. Each of those moves its rows to a
//! [`Scratch`] space by itself, once it has many.

mod encoding;
mod list;
mod map;
mod memory;
mod parts;
#[cfg(test)]
mod read_ahead_tests;
mod recent;
mod saved;
mod saving;
mod scratch;
mod set;
#[cfg(test)]
mod tests;

pub use encoding::{Key, Value};
pub use list::List;
pub use map::Map;
pub use memory::{MemoryDatabase, MemoryShelf};
pub use parts::{
    PART_ROWS, THREADS_MAX, both, filter_map_in_parts, in_parts, map_in_parts, on_threads,
};
pub use saving::{
    Batch, RawRow, Snapshot, Table, TableId, Tables, adopt, attach, freeze, take_ids, unsaved_rows,
    write,
};
pub use scratch::{Scratch, Shelf};
pub use set::Set;
