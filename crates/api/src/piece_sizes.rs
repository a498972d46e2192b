//! How to cut the batches of the audit trail, by what earlier pieces have shown of the link.

use std::time::Duration;

use tamsin_protocol::sealing::PieceSize;

/// Pieces are large if one would cross the link in this time. Other calls wait behind it for 8 s at most.
const LARGE_PIECE_TIME_MAX: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, Default)]
pub struct PieceSizes {
    /// Nothing until a long piece has been sent.
    shown: Option<PieceSize>,
}

impl PieceSizes {
    /// A long request has just crossed the link as one call, so its line may well do the same.
    pub fn for_batch(self, has_requests: bool) -> PieceSize {
        self.shown.unwrap_or(match has_requests {
            true => PieceSize::Large,
            false => PieceSize::Small,
        })
    }

    /// The time of a short piece is all the leader's, and says nothing of the link.
    pub fn note_taken(&mut self, bytes: usize, time: Duration) {
        if bytes >= PieceSize::Small.content_bytes() {
            let times = PieceSize::Large.content_bytes() as f64 / bytes as f64;
            self.shown = Some(match time.mul_f64(times) <= LARGE_PIECE_TIME_MAX {
                true => PieceSize::Large,
                false => PieceSize::Small,
            });
        }
    }

    /// Returns whether small pieces may get through where this one has not.
    pub fn note_failure(&mut self, bytes: usize) -> bool {
        let is_large = bytes >= 2 * PieceSize::Small.content_bytes();
        if is_large {
            self.shown = Some(PieceSize::Small);
        }
        is_large
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONGEST_LIST_BYTES: usize = 800_000;

    fn is_large(sizes: PieceSizes) -> bool {
        sizes.for_batch(true) == PieceSize::Large
    }

    #[test]
    fn a_busy_leader_does_not_make_a_wide_link_pass_for_a_narrow_one() {
        let mut sizes = PieceSizes::default();
        sizes.note_taken(1_000, Duration::from_secs(7));
        assert!(!sizes.note_failure(1_000) && is_large(sizes));
        sizes.note_taken(LONGEST_LIST_BYTES, Duration::from_secs(3));
        assert!(is_large(sizes));
    }

    #[test]
    fn a_narrow_link_gets_small_pieces_until_one_of_them_is_quick() {
        let (mut sizes, small) = (PieceSizes::default(), PieceSize::Small.content_bytes());
        assert!(sizes.for_batch(false) == PieceSize::Small);
        sizes.note_taken(LONGEST_LIST_BYTES, Duration::from_secs(8));
        assert!(!is_large(sizes));
        sizes.note_taken(small, Duration::from_millis(1_300));
        assert!(!is_large(sizes));
        sizes.note_taken(small, Duration::from_millis(200));
        assert!(is_large(sizes));
        assert!(sizes.note_failure(LONGEST_LIST_BYTES) && !is_large(sizes));
    }
}
