//! Which of a node's files are backed up, and where a restore puts each.
//!
//! Paths are relative to the node's folder, both here and in a backup. Whatever is not named here is
//! left out: checkpoints, a hub's database and its etcd member are made again, stamps and permits must
//! never be copied, and the checksums of patients' records come back from the ledger.

use std::path::{Path, PathBuf};

use tamsin_node::{FORMER_SECRETS, OWNER_MARK};
pub(crate) use tamsin_site::KEPT_LOG_FILES as LOG_FILES;

pub(crate) const DATA: &str = "data";
pub(crate) const OFFICE: &str = "data/office";
pub(crate) const AUDITS: &str = "data/audits";
pub(crate) const RECORDS: &str = "data/records";
pub(crate) const WORKERS: &str = "data/workers";
pub(crate) const LEDGER: &str = "data/ledger";
/// Where a restore unpacks a ledger, before that takes the place of the hub's own.
pub(crate) const UNPACKED_LEDGER: &str = "data/ledger/restore.draft";
pub(crate) const WEBHOOK: &str = "data/webhook.json";
/// A site's standby model, and the names of all that it has had.
pub(crate) const STANDBY: &str = "standby.json";
pub(crate) const STANDBY_HISTORY: &str = "standby-history.json";
/// The versions that a site has served, and the contributions that it has offered.
pub(crate) const LINEAGES: [&str; 2] = ["data/served-versions", "data/offered-contributions"];

/// The recovery log that a site works with, and its copy beside the trail.
pub(crate) const WORKING_LOG: &str = "data/recovery-log";
pub(crate) const KEPT_LOG: &str = "data/office/recovery-log";
/// Begins the name of a further log there, which a site merges into its own.
pub(crate) const ADDED_LOG: &str = "data/office/added-log";

/// Whether this file in [`RECORDS`] has records. The others are a probe and an operator's consent.
pub(crate) fn is_segment(name: &str) -> bool {
    name.starts_with('v') && name.contains('-')
}

/// The name for a backup's segment with this hash, if the site has another under its own name. A
/// segment's name may end in any sixteen hexadecimal digits.
pub(crate) fn second_name(segment: &Path, hash: &str) -> PathBuf {
    let name = segment
        .file_name()
        .unwrap_or_default()
        .display()
        .to_string();
    let (start, _) = name.rsplit_once('-').unwrap_or_default();
    segment.with_file_name(format!("{start}-{hash:.16}"))
}

pub(crate) fn is_trail_database(path: &str) -> bool {
    matches!(parts(path)[..], ["data", "office", name] if tamsin_office::backup::FILES.contains(&name))
}

/// Whether the node replaces what this file says, so that nobody needs its earlier content.
pub(crate) fn is_rewritten(path: &str) -> bool {
    path == WEBHOOK
        || matches!(
            parts(path)[..],
            ["data", "records" | "workers", _]
                | ["data", "office", _, "heads" | "configuration"]
                | ["data", "ledger", "archive.seal"]
        )
}

/// Whether this is the mark of the node that wrote the backup.
pub(crate) fn is_mark(path: &str) -> bool {
    matches!(parts(path)[..], ["data", name] | ["data", "office", name] if name.starts_with(OWNER_MARK))
}

/// What a restore does with an entry of a backup.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Place {
    /// A key or a setting, with its path in the node's folder.
    Key(String),
    /// Part of a trail or of a recovery log, with the path at which the site will find and merge it.
    Trail(String),
    /// A file of records.
    Segment,
    /// One of the [`LINEAGES`].
    Lineage,
    /// It is put back only if the node has no such file.
    IfMissing,
    /// Part of a hub's ledger, with its path in the ledger's folder.
    Ledger(String),
}

/// Nothing for an entry that is never put back. `label` tells this backup from all others.
pub(crate) fn place_of(path: &str, label: &str) -> Option<Place> {
    Some(match parts(path)[..] {
        ["data", name] if name.starts_with(OWNER_MARK) => Place::IfMissing,
        ["data", "office", ref rest @ ..] if !rest.is_empty() => {
            Place::Trail(format!("{OFFICE}/restored-{label}/{}", rest.join("/")))
        }
        // Only the shell commands of earlier releases backed this up.
        ["data", "recovery-log", name] if LOG_FILES.contains(&name) => {
            Place::Trail(format!("{OFFICE}/restored-{label}-log/recovery-log/{name}"))
        }
        ["data", "records", name] if is_segment(name) => Place::Segment,
        ["data", "audits" | "workers", _] => Place::IfMissing,
        ["data", _] if path == WEBHOOK => Place::IfMissing,
        ["data", _] if LINEAGES.contains(&path) => Place::Lineage,
        ["data", "ledger", "archive.seal"] => Place::Ledger("archive.seal".into()),
        ["data", "ledger", "archive", name] if name.ends_with(".log") => {
            Place::Ledger(format!("archive/{name}"))
        }
        ["data", ..] => return None,
        // No erasure reaches a backup, so nothing shows that all its patients may still be learned from.
        [_, STANDBY] => return None,
        // A backup of the keys has them in a folder of any name.
        [_, name] => Place::Key(name.into()),
        [_, FORMER_SECRETS, name] => Place::Key(format!("{FORMER_SECRETS}/{name}")),
        _ => return None,
    })
}

fn parts(path: &str) -> Vec<&str> {
    path.split('/').collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_put_back_that_could_vouch_for_an_old_disk() {
        for path in [
            "data/stamp",
            "data/process",
            "data/first-start",
            "data/recovery-log/stamp",
            "data/recovery-log/confirmed",
            "data/records/give-up-unreadable",
            "data/ledger/etcd/stamp",
            "site-1/mirror/records/v4-00000000-0000000000000000",
        ] {
            assert_eq!(place_of(path, "1"), None, "{path}");
        }
    }
}
