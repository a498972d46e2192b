//! What an engine tells its site, as it happens.

use std::sync::Arc;

use tamsin_protocol::{Contribution, Pseudonym, Purge};

/// What an engine has to tell the hubs.
#[derive(Clone, Debug)]
pub enum Report {
    /// What the site's shards can serve now.
    Contribution {
        /// The number of a call of [`Engine::erase`](crate::Engine::erase). No patient of that
        /// call, or of an earlier one, has any part in the contribution, but for those whom
        /// it names as [reprieved](Contribution::reprieved).
        batch: u64,
        /// The contribution, which may be the same as the last.
        contribution: Arc<Contribution>,
    },
    /// These patients are durably gone from all files, and nothing that saw them will be written
    /// again. It names the checkpoints retired so far, and no replacements.
    ///
    /// The first such report covers the whole first batch, even an empty one. So a backup that the
    /// process began with has then been purged.
    Purged(Vec<Purge>),
    /// These patients were purged, nothing in memory has seen them either, and the lineage that
    /// contributes has been retrained without them.
    Retrained(Vec<Purge>),
    /// These erased stays may still be in their patients' frames, and are not purged until the site
    /// has answered with [`Engine::remove_stays`](crate::Engine::remove_stays).
    StaysToRemove(Vec<Pseudonym>),
    /// No copy of these patients' records is intact and readable, so they are held no longer.
    /// Those that were only unreadable may come back.
    Damaged(Vec<Pseudonym>),
}
