//! The shapes of a site's HTTP interface, and a client for it.

mod client;
mod erasure_lists;
mod error;
mod eventually;
mod office;
mod proposals;
mod registries;
pub mod shapes;
mod stays;
mod systems;

pub use client::Client;
pub use error::{Error, retry, retry_change};
pub use eventually::eventually;
pub use reqwest::Method;
