//! Seals each stretch of the ledger's history once, however many keepers fetch it and when.

use std::collections::VecDeque;
use std::ops::Range;

use tamsin_protocol::{Millis, Reach, ReceiptKey, SealedCopies};
use tamsin_state::State;

/// A page takes no further stretch once it has this many bytes, unless its keeper is quick.
const PAGE_BYTES: usize = 128 << 10;
const QUICK_PAGE_BYTES_MAX: usize = 1 << 20;
/// A quick keeper's pages are about as long as it can fetch and save in this time.
const QUICK_PAGE_MS: Millis = 250;
/// Fewer changes than this take no time to seal, and may yet be joined by others.
const SEALED_AHEAD_CHANGES_MIN: usize = 2_000;
const SEALED_AHEAD_STRETCHES_MAX: usize = 8;
/// How many stretches the leader keeps for keepers that are behind. Each has about 200 kB at most.
const STRETCHES_MAX: usize = 128;

/// A stretch stays true for keepers that come later, because whatever has changed since is in a
/// later stretch again.
struct Stretch {
    start: Reach,
    end: Reach,
    copies: Vec<SealedCopies>,
}

/// How long one keeper's pages may be. Each costs a round trip, and a storm has dozens of stretches.
#[derive(Default)]
pub(super) struct PageLength {
    last_bytes: usize,
    quick_bytes: usize,
}

impl PageLength {
    /// The keeper has saved its last page, `took_ms` after that was sent.
    pub(super) fn note_saved(&mut self, took_ms: Millis) {
        self.quick_bytes = self.last_bytes * QUICK_PAGE_MS as usize / took_ms.max(1) as usize;
    }

    fn bytes(&self) -> usize {
        self.quick_bytes.clamp(PAGE_BYTES, QUICK_PAGE_BYTES_MAX)
    }
}

pub(super) struct Pages {
    key: ReceiptKey,
    /// The newest comes first.
    stretches: VecDeque<Stretch>,
    /// The requests of the stretches that were just sealed, and that end before the history does.
    pub(super) cut_short: Vec<Range<usize>>,
}

impl Pages {
    pub(super) fn new(key: ReceiptKey) -> Self {
        Self {
            key,
            stretches: VecDeque::new(),
            cut_short: Vec::new(),
        }
    }

    /// The copies that follow `reach`, and where they end. Sealing a long stretch holds the leader
    /// up, so this seals one only if `may_seal`, which it then clears.
    pub(super) fn after(
        &mut self,
        state: &State,
        mut reach: Reach,
        length: &mut PageLength,
        may_seal: &mut bool,
    ) -> (Vec<SealedCopies>, Reach) {
        let mut copies = Vec::new();
        while reach != state.reach() && SealedCopies::bytes_of(&copies) < length.bytes() {
            if let Some(stretch) = self.sealed_after(reach) {
                copies.extend_from_slice(&stretch.copies);
                reach = stretch.end;
            } else if std::mem::take(may_seal) {
                self.seal(state, reach);
            } else {
                break;
            }
        }
        *length = PageLength {
            last_bytes: SealedCopies::bytes_of(&copies),
            quick_bytes: 0,
        };
        (copies, reach)
    }

    /// Seals one stretch of the page that will follow `reach`, while the page before it is on its way.
    /// Returns whether there was one to seal.
    pub(super) fn seal_ahead(&mut self, state: &State, mut reach: Reach) -> bool {
        let mut bytes = 0;
        // The bound keeps this from pushing the stretches that keepers still need out of the cache.
        for _ in 0..SEALED_AHEAD_STRETCHES_MAX {
            let changes_left = state.reach().changes().saturating_sub(reach.changes());
            if bytes >= QUICK_PAGE_BYTES_MAX || changes_left < SEALED_AHEAD_CHANGES_MIN {
                break;
            }
            let Some(stretch) = self.sealed_after(reach) else {
                self.seal(state, reach);
                return true;
            };
            bytes += SealedCopies::bytes_of(&stretch.copies);
            reach = stretch.end;
        }
        false
    }

    fn sealed_after(&self, reach: Reach) -> Option<&Stretch> {
        self.stretches.iter().find(|known| known.start == reach)
    }

    fn seal(&mut self, state: &State, start: Reach) {
        let (subjects, end) = state.page_after(start);
        let membership = state.governance().membership();
        let with_senders = subjects
            .into_iter()
            .map(|subject| (subject, subject.sender_key(membership)));
        let copies = self.key.seal(with_senders);
        if end != state.reach() {
            self.cut_short.push(start.requests..end.requests);
        }
        self.stretches.truncate(STRETCHES_MAX - 1);
        self.stretches.push_front(Stretch { start, end, copies });
    }
}
