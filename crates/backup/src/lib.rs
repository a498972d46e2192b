//! Backing up a running node, and restoring a stopped one.
//!
//! A backup is a tar file with a checksum beside it. [`back_up`] only reads the node's folder, so the
//! node waits for nothing. [`restore`] only adds to a site, and moves a hub's ledger aside, so it loses
//! nothing that a surviving disk has.
//!
//! - `shelf` names the backups in a folder, and `archive` writes and reads one.
//! - `manifest` says what a backup has, and so which earlier ones it makes redundant.
//! - `layout` says which of a node's files are backed up, and where a restore puts each.
//! - `take` makes backups, from the copies that `live` takes of files while they change. `records` checks
//!   that it has what the site has confirmed, and `prune` deletes earlier backups.
//! - `choice` and `histories` decide which backups a restore needs, `plan` checks them once it has noted
//!   that it has `begun`, and `put_back` writes.
//! - `legacy` knows the backups that were made with the shell commands of earlier releases.

mod archive;
mod begun;
mod choice;
mod error;
mod files;
mod histories;
mod layout;
mod legacy;
mod live;
mod manifest;
mod plan;
mod prune;
mod put_back;
mod records;
mod shelf;
mod take;

pub use error::Error;
pub use plan::{Plan, Request};
pub use put_back::{LedgerOutcome, Restored, restore};
pub use shelf::Kind;
pub use take::{Options, Progress, back_up};
