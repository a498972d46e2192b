//! Which versions a site may answer from, and until when.

use super::Output;
use crate::{Millis, Position, Version};

/// The site gives up this share of each lease, in case its clock runs slower than the hub's.
const DRIFT_DIVISOR: Millis = 20;

#[derive(Default)]
pub(super) struct Serving {
    /// The position of the version that new predictions get.
    newest: Option<Position>,
    /// That one, and older ones that a prediction in progress still holds.
    in_use: Vec<Position>,
    leased_until: Millis,
}

impl Serving {
    /// `floor` is the highest that the site has seen, so every lease so far covers the version.
    pub(super) fn install(&mut self, outputs: &mut Vec<Output>, version: Version, floor: Position) {
        if version.position >= floor && self.newest < Some(version.position) {
            self.newest = Some(version.position);
            self.in_use.push(version.position);
            outputs.push(Output::Install { version, floor, until: self.leased_until });
        }
    }

    /// A lease counts from the asking, because the site cannot know how long the grant was under way.
    pub(super) fn grant(
        &mut self,
        outputs: &mut Vec<Output>,
        asked_at: Millis,
        lease_ms: Millis,
        floor: Position,
    ) {
        self.leased_until = self.leased_until.max(asked_at + lease_ms - lease_ms / DRIFT_DIVISOR);
        outputs.push(Output::Extend { floor, until: self.leased_until });
    }

    pub(super) fn withdraw(&mut self, outputs: &mut Vec<Output>) {
        (self.newest, self.leased_until) = (None, 0);
        outputs.push(Output::Withdraw);
    }

    pub(super) fn release(&mut self, position: Position) {
        if let Some(index) = self.in_use.iter().position(|&used| used == position) {
            self.in_use.swap_remove(index);
        }
    }

    pub(super) fn has_left(&self, floor: Position) -> bool {
        self.in_use.iter().all(|&position| position >= floor)
    }

    pub(super) fn newest(&self) -> Option<Position> {
        self.newest
    }
}
