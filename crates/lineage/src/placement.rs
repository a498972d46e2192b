//! Where a patient belongs: a function of their token and the layout, and of nothing else.
//!
//! The space of tokens is cut into equal ranges, one for each slice of each shard. A slice is thus a
//! range of the store's index under any layout, and changing the layout moves no record.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tamsin_protocol::{Layout, Token};

/// A slice of a shard, both counted from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Placement {
    /// Which shard.
    pub shard: u32,
    /// Which of its slices.
    pub slice: u32,
}

impl Placement {
    /// Where `layout` puts a patient.
    pub fn of(token: Token, layout: Layout) -> Self {
        let cell = ((u128::from_be_bytes(token.0) >> 64) * cells(layout)) >> 64;
        let slices = u128::from(layout.slices);
        Self { shard: (cell / slices) as u32, slice: (cell % slices) as u32 }
    }

    /// All the tokens that `layout` puts here.
    pub(crate) fn tokens(self, layout: Layout) -> RangeInclusive<Token> {
        let cell = u128::from(self.shard) * u128::from(layout.slices) + u128::from(self.slice);
        // The bound after the last cell wraps to zero, so that the token before it is the greatest.
        let bound = |cell: u128| (cell << 64).div_ceil(cells(layout)) << 64;
        Token(bound(cell).to_be_bytes())..=Token(bound(cell + 1).wrapping_sub(1).to_be_bytes())
    }
}

fn cells(layout: Layout) -> u128 {
    u128::from(layout.shards) * u128::from(layout.slices)
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn a_placement_and_its_range_agree(token: [u8; 16], shards in 1..300u32, slices in 1..60u32) {
            let layout = Layout { shards, slices };
            for token in [token, [0; 16], [255; 16]].map(Token) {
                let placement = Placement::of(token, layout);
                let range = placement.tokens(layout);
                assert!(placement.shard < shards && range.contains(&token));
                assert_eq!(Placement::of(*range.start(), layout), placement);
                assert_eq!(Placement::of(*range.end(), layout), placement);
            }
        }
    }
}
