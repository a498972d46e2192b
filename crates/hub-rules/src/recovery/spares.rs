//! Which keepers get a storm's pages later than the others.
//!
//! The leader's link is what limits a storm, and replies wait only for a quorum of the keepers. So
//! long pages go at once to a quorum and one more. The remaining keepers, the *spares*, get theirs
//! afterwards, or as soon as one of the others is slow. Nothing is counted as saved any earlier.

use std::cmp::Reverse;

use itertools::Itertools;
use tamsin_protocol::{Millis, Reach, SiteId};
use tamsin_state::quorum_of;

/// How long a spare waits for a long page at most.
pub(super) const SPARE_WAIT_MS: Millis = 2_000;
/// A keeper that takes this long to save a page gives its place to a spare.
pub(super) const PROMPT_MS: Millis = 500;
/// A page with this many requests, links and completions is a long one.
const LONG_PAGE_CHANGES: usize = 200;

/// Whether `site` is a spare, and the page from `saved` to `end` a long one. For each keeper that
/// saves its pages promptly, `sent_to` says how far it has been sent the history.
pub(super) fn may_wait(
    site: SiteId,
    (saved, end): (Reach, Reach),
    keepers: &[SiteId],
    sent_to: impl Fn(SiteId) -> Option<Reach>,
) -> bool {
    if end.changes() < saved.changes() + LONG_PAGE_CHANGES {
        return false;
    }
    let with_rank = |&keeper| Some((Reverse(sent_to(keeper)?.changes()), keeper));
    let ranked = keepers.iter().filter_map(with_rank).sorted().collect_vec();
    let first = ranked.get(..=quorum_of(keepers));
    first.is_some_and(|first| first.iter().all(|&(_, keeper)| keeper != site))
}
