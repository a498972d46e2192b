//! The shapes of a site's HTTP interface, and a client for it.

pub mod shapes;
mod timestamp;
