//! Records what clients see while nodes fail, and judges the record against each promise.
//!
//! [`run`] drives real processes and writes a [`record`]. [`judge`] reads nothing but that record,
//! and knows of Tamsin only what `docs/guarantees.md` tells a client. Keep it so: a judge that
//! shares the system's reasoning shares its mistakes.

mod judge;
pub mod record;
mod run;

pub use judge::{Promise, Verdict, judge};
pub use run::{Fault, Python, Settings, Subject, run};
