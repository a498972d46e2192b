//! The model, and the lease that is the only way to it.
//!
//! A prediction holds on to the version that it started with. The site signs that it has left a
//! version only when the last such holder lets go, so a fence needs no lock. Only a long batch is
//! asked to let go early, and start again on the new version.

mod answering;
mod gauge;
mod installer;
mod leased;
mod stopgap;
#[cfg(test)]
mod tests;

pub(crate) use self::answering::{Installed, Serving};
pub use self::answering::{MustGiveWay, Served};
pub(crate) use self::gauge::gauged_combining;
pub(crate) use self::installer::Installer;
