//! Seals each stretch of the ledger's history once, however many keepers fetch it and when.

use std::collections::VecDeque;

use crate::{Reach, ReceiptKey, SealedCopies, State};

/// A page takes no further stretch once it has this many bytes.
const PAGE_BYTES: usize = 128 << 10;
/// How many stretches the leader keeps for keepers that are behind. Each has about 200 kB at most.
const STRETCHES_MAX: usize = 128;

/// A stretch stays true for keepers that come later, because whatever has changed since is in a
/// later stretch again.
struct Stretch {
    start: Reach,
    end: Reach,
    copies: Vec<SealedCopies>,
}

pub(super) struct Pages {
    key: ReceiptKey,
    /// The newest comes first.
    stretches: VecDeque<Stretch>,
}

impl Pages {
    pub(super) fn new(key: ReceiptKey) -> Self {
        let stretches = VecDeque::new();
        Self { key, stretches }
    }

    /// The copies that follow `reach`, and where they end. Sealing a long stretch holds the leader
    /// up, so this seals one only if `may_seal`, which it then clears.
    pub(super) fn after(
        &mut self,
        state: &State,
        mut reach: Reach,
        may_seal: &mut bool,
    ) -> (Vec<SealedCopies>, Reach) {
        let mut copies = Vec::new();
        while reach != state.reach() && SealedCopies::bytes_of(&copies) < PAGE_BYTES {
            let sealed = self.stretches.iter().find(|known| known.start == reach);
            if let Some(stretch) = sealed {
                copies.extend_from_slice(&stretch.copies);
                reach = stretch.end;
            } else if std::mem::take(may_seal) {
                self.seal(state, reach);
            } else {
                break;
            }
        }
        (copies, reach)
    }

    fn seal(&mut self, state: &State, start: Reach) {
        let (subjects, end) = state.page_after(start);
        let membership = state.governance().membership();
        let with_senders = subjects
            .into_iter()
            .map(|subject| (subject, subject.sender_key(membership)));
        let copies = self.key.seal(with_senders);
        self.stretches.truncate(STRETCHES_MAX - 1);
        self.stretches.push_front(Stretch { start, end, copies });
    }
}
