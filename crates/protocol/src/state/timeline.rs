//! A value that changes over the log, kept as the list of its changes.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tamsin_transparency::Spool;

use crate::LogIndex;

/// The last change at or before `log_index`, in a history that is in order.
pub(super) fn as_of<T: Copy + Serialize + DeserializeOwned>(
    history: &Spool<(LogIndex, T)>,
    log_index: LogIndex,
) -> Option<(LogIndex, T)> {
    let (mut passed, mut ahead) = (0, history.len());
    while passed < ahead {
        let middle = passed.midpoint(ahead);
        if history.get(middle)?.0 <= log_index {
            passed = middle + 1;
        } else {
            ahead = middle;
        }
    }
    history.get(passed.checked_sub(1)?)
}
