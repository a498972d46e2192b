//! The bound on the work of judging charts.
//!
//! A search was charged for each row of the graph that it read. One that ran out found nothing.

use std::cell::Cell;

use super::Graph;

/// The most rows that one search reads. A person with a dozen numbers at each of forty hospitals fits.
const SEARCH_ROWS_MAX: usize = 200_000;
/// Each search may read this many, whatever the others have read. That is enough for an ordinary person.
const ORDINARY_ROWS: usize = 1_024;
/// What the searches of one entry or one answer may read beyond that, all together.
const SHARED_ROWS: usize = 3 * SEARCH_ROWS_MAX;

/// What is left of [`SHARED_ROWS`].
pub(crate) struct Effort(Cell<usize>);

impl Default for Effort {
    fn default() -> Self {
        Self(Cell::new(SHARED_ROWS))
    }
}

impl Effort {
    /// What `search` finds in `graph`, or nothing if that takes too much work.
    pub(super) fn search<T>(&self, graph: &Graph, search: impl FnOnce(&Graph) -> T) -> Option<T> {
        let allowed = SEARCH_ROWS_MAX.min(ORDINARY_ROWS + self.0.get());
        let graph = graph.limited_to(allowed);
        let found = search(&graph);
        let shared = (allowed - graph.rows_left()).saturating_sub(ORDINARY_ROWS);
        self.0.update(|left| left - shared);
        (graph.rows_left() > 0).then_some(found)
    }

    /// Whether the next search could run out only because of the earlier ones. Whoever can leave it to
    /// a later entry or answer should do so.
    pub(crate) fn is_low(&self) -> bool {
        self.0.get() < SEARCH_ROWS_MAX
    }
}
