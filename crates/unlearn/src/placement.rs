//! Where a patient belongs: a function of their pseudonym and the layout, and of nothing else.
//!
//! The space of pseudonyms is cut into equal ranges, one for each slice of each shard. A slice is
//! thus a range of the store's index under any layout, and changing the layout moves no record.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tamsin_protocol::{Layout, Pseudonym};

/// A slice of a shard, both counted from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Placement {
    /// Which shard.
    pub shard: u32,
    /// Which of its slices.
    pub slice: u32,
}

/// Where a training plan has a patient.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Whereabouts {
    /// In its own layout.
    pub placement: Placement,
    /// In its base, if it has one. Slices do not matter there, since a base subtracts.
    pub base_shard: Option<u32>,
}

impl Placement {
    /// Where `layout` puts a patient.
    pub fn of(pseudonym: Pseudonym, layout: Layout) -> Self {
        let cell = ((u128::from_be_bytes(pseudonym.0) >> 64) * cells(layout)) >> 64;
        let slices = u128::from(layout.slices);
        Self {
            shard: (cell / slices) as u32,
            slice: (cell % slices) as u32,
        }
    }

    /// All the pseudonyms that `layout` puts here.
    pub(crate) fn pseudonyms(self, layout: Layout) -> RangeInclusive<Pseudonym> {
        let cell = u128::from(self.shard) * u128::from(layout.slices) + u128::from(self.slice);
        // The bound after the last cell wraps to zero, so that the pseudonym before it is the
        // greatest.
        let bound = |cell: u128| (cell << 64).div_ceil(cells(layout)) << 64;
        Pseudonym(bound(cell).to_be_bytes())
            ..=Pseudonym(bound(cell + 1).wrapping_sub(1).to_be_bytes())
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
        fn a_placement_and_its_range_agree(
            pseudonym: [u8; 16],
            shards in 1..300u32,
            slices in 1..60u32,
        ) {
            let layout = Layout { shards, slices };
            for pseudonym in [pseudonym, [0; 16], [255; 16]].map(Pseudonym) {
                let placement = Placement::of(pseudonym, layout);
                let range = placement.pseudonyms(layout);
                assert!(placement.shard < shards && range.contains(&pseudonym));
                assert_eq!(Placement::of(*range.start(), layout), placement);
                assert_eq!(Placement::of(*range.end(), layout), placement);
            }
        }
    }
}
