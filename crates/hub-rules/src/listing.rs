//! When a version only lists its covers, and the sites collect them from the hubs' [shelves](crate::Shelf).
//!
//! A storm changes every base, and every site needs them all before it signs. Collecting them costs one
//! more round trip, but they then cross all hubs' lines side by side, and the leader's thread has no part in it.

use tamsin_protocol::ShelvedCover;

use super::round::HOLDERS_DIVISOR;

/// Shorter versions, to all sites together, cross even a narrow line in two round trips.
const BYTES_MIN: usize = 512 << 10;
/// Longer ones take over a round trip on a gigabit line.
const BYTES_MAX: usize = 8 << 20;
/// Between those, covers are listed if they would keep the leader's line busy for this long.
const BUSY_MS: usize = 75;

#[derive(Clone, Copy, Default)]
pub(super) struct Listing {
    pub(super) other_hubs: usize,
    /// See [`Hub::list_covers_from`](crate::Hub::list_covers_from).
    pub(super) chosen_bytes: Option<usize>,
}

impl Listing {
    /// Whether so many sites can make a version that is worth listing.
    pub(super) fn needs_shelves(self, sites: usize) -> bool {
        let round_bytes = sites * sites * ShelvedCover::USUAL_BYTES;
        self.other_hubs > 0 && round_bytes >= self.chosen_bytes.unwrap_or(BYTES_MIN)
    }

    /// Whether the new bases of so many holders call for a [round](crate::round).
    pub(super) fn needs_round(self, holders: usize, sites: usize, line_bytes_a_ms: usize) -> bool {
        self.needs_shelves(sites)
            && holders * HOLDERS_DIVISOR >= sites
            && self.is_worth(holders * sites * ShelvedCover::USUAL_BYTES, line_bytes_a_ms)
    }

    /// Whether to list covers of so many bytes, to all sites together.
    pub(super) fn is_worth(self, bytes: usize, line_bytes_a_ms: usize) -> bool {
        let fitting_bytes = (BUSY_MS * line_bytes_a_ms).clamp(BYTES_MIN, BYTES_MAX);
        bytes > self.chosen_bytes.unwrap_or(fitting_bytes)
    }
}
