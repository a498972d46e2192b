//! A site's records on disk: segment files of checksummed frames, one frame for each patient. This
//! crate knows nothing of learners or checkpoints.
//!
//! A load appends frames. An erased or superseded frame is overwritten with zeros where it lies, so
//! the cost of a purge follows the patient's size and not the file's. Compaction wins the space
//! back later.
//!
//! From the top down:
//!
//! - [`Store`] reads, appends and purges, and [`Scrub`] takes it through every record to find rot.
//! - `open` decides at a start which frames count. `rivals` keeps those of which only the ledger can
//!   tell, and `unreadable` those that cannot be read.
//! - [`Index`] says in memory where each patient's frame is, and `writer` changes the segments.
//! - [`Folders`] names and scans the segment files, on the site's disk and on its mirror.
//! - [`Frame`] is a patient's [`Chart`] as bytes, checked by hashes keyed with the [`Secret`].
//! - [`History`] lies beside the records, and remembers which of them were corrected or removed, and
//!   as of when. By that, `intake` decides what a load may change, and `join` and `sendings` unite
//!   rival charts. A [`Likeness`] recognises one stay under two patients.
//! - `sources` is the part of that history which says what exports a stay came from.
//! - `erased_stays` finds one stay by the id of its erasure, and takes it out of a chart.
//! - [`Disk`] is every file call, and [`salvage`] works around blocks that cannot be read.
//!
//! Invariant: a frame leaves the index before it is wiped, so a reader that finds a bad frame under
//! an unchanged entry has found damage.

mod ages;
mod chart;
mod dates;
mod disk;
mod disputes;
mod erased_stays;
mod error;
mod folders;
mod frame;
mod history;
mod index;
mod intake;
mod join;
mod keys;
mod likeness;
mod notes;
mod open;
mod reserve;
mod rivals;
pub mod salvage;
mod scrub;
mod sendings;
mod sources;
mod stated;
mod store;
mod times;
mod unreadable;
mod writer;

pub use ages::Ages;
pub use chart::Chart;
pub use dates::date_key;
pub use disk::{Disk, SystemDisk};
pub use disputes::Disputes;
pub use error::Error;
pub use folders::{Extent, Folders, SegmentId};
pub use frame::{Frame, Summary};
pub use history::{Alias, History};
pub use index::{Entry, Index};
pub use intake::{Exported, Sent, StayRefusal, Taken};
pub use join::SinceLoss;
pub use keys::Secret;
pub use likeness::{IdHabit, Likeness};
pub use scrub::Scrub;
pub use sendings::RunsSinceBoot;
pub use store::Store;
pub use times::AsOf;
pub use unreadable::Held;
