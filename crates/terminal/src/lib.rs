//! What `tamsin` and `tamsin-lab` share, so that they look and behave alike at a terminal.

pub mod exit;
pub mod flags;
pub mod interrupt;
mod program;
pub mod progress;
pub mod reference;

pub use program::{Logging, run};
