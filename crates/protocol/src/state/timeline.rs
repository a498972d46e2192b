//! A value that changes over the log, kept as the list of its changes.

use std::cmp::Ordering;

use imbl::Vector;

use crate::LogIndex;

/// The last change at or before `log_index`, in a history that is in order.
pub(super) fn as_of<T: Copy>(
    history: &Vector<(LogIndex, T)>,
    log_index: LogIndex,
) -> Option<(LogIndex, T)> {
    // No change compares as equal, so the search ends after the last of several at one index.
    let (Ok(passed) | Err(passed)) =
        history.binary_search_by(|(changed, _)| changed.cmp(&log_index).then(Ordering::Less));
    history.get(passed.checked_sub(1)?).copied()
}
