//! A hub's permit to take an empty ledger for the federation's first start.
//!
//! Hubs that have lost their disks and their memory have the same bytes as at a first start, unless the
//! first start uses something up. The permit lies in `data/`, so no backup of the keys has it. It
//! expires, because a copy of the new folder may be kept, and be used to rebuild a machine.

use std::fs;
use std::io;
use std::path::Path;

use crate::clock;
use crate::files::{DATA, NewFolder};

/// The file has the time at which it expires, in milliseconds since 1970.
const FILE: &str = "first-start";
const LIFETIME_MS: u64 = 7 * 24 * 3_600_000;

pub(crate) fn add_to(hub_folder: &mut NewFolder) {
    let expires_ms = clock::wall_ms() + LIFETIME_MS;
    hub_folder.public(Path::new(DATA).join(FILE), format!("{expires_ms}\n"));
}

/// Whether the hub has a permit that has not expired at `wall_ms`.
pub fn is_valid(data_dir: &Path, wall_ms: u64) -> bool {
    let text = fs::read_to_string(data_dir.join(FILE)).unwrap_or_default();
    let expires_ms = text.trim().parse::<u64>();
    expires_ms.is_ok_and(|expires_ms| wall_ms < expires_ms)
}

/// Durably uses the permit up, if the hub has one.
pub fn spend(data_dir: &Path) -> io::Result<()> {
    tamsin_files::remove(&data_dir.join(FILE))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_permit_counts_until_it_expires_or_is_spent() {
        let (dir, mut folder) = (tempfile::tempdir().unwrap(), NewFolder::default());
        add_to(&mut folder);
        folder.write(dir.path()).unwrap();
        let (data_dir, now_ms) = (dir.path().join(DATA), clock::wall_ms());
        assert!(is_valid(&data_dir, now_ms));
        assert!(!is_valid(&data_dir, now_ms + LIFETIME_MS));
        spend(&data_dir).unwrap();
        assert!(!is_valid(&data_dir, now_ms));
    }
}
