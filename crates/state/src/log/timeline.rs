//! A value that changes over the log, kept as the list of its changes.

use tamsin_protocol::LogIndex;
use tamsin_tables::{List, Value};

/// Each log index at which a value changed, and to what. Every site has some, so each keeps few rows
/// in memory.
pub(crate) type Timeline<T> = List<(LogIndex, T), 16>;

/// The last change at or before `log_index`.
pub(crate) fn as_of<T: Value>(history: &Timeline<T>, log_index: LogIndex) -> Option<(LogIndex, T)> {
    // Most questions are about the present, and a search would begin with rows that are on the disk.
    let last = history.get(history.len().checked_sub(1)?)?;
    if last.0 <= log_index {
        return Some(last);
    }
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
