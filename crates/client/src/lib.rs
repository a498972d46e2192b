//! The shapes of a site's HTTP interface, and a client for it.

mod hour;
pub mod shapes;
mod timestamp;
