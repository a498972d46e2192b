//! Seals each stretch of the ledger's history once, however many keepers fetch it and when.

use std::collections::VecDeque;
use std::ops::Range;

use tamsin_protocol::{CALL_PATIENTS_MAX, Millis, Reach, ReceiptKey, SealedCopies, Subject};
use tamsin_state::State;
use tamsin_tables::{PART_ROWS, THREADS_MAX, on_threads};

/// A page takes no further stretch once it has this many bytes, unless its keeper is quick.
const PAGE_BYTES: usize = 128 << 10;
const QUICK_PAGE_BYTES_MAX: usize = 1 << 20;
/// A quick keeper's pages are about as long as it can fetch and save in this time.
const QUICK_PAGE_MS: Millis = 250;
/// What a keeper has shown of its speed lasts from a storm's requests to its completions.
const MEASURE_LASTS_MS: Millis = 3_000;
/// Fewer changes than this take no time to seal, and may yet be joined by others.
const SEALED_AHEAD_CHANGES_MIN: usize = 2_000;
const SEALED_AHEAD_STRETCHES_MAX: usize = 8;
/// How many stretches the leader keeps for keepers that are behind. Each has about 200 kB at most.
const STRETCHES_MAX: usize = 128;
/// The most changes in a stretch that is sealed beside others. One step then seals the longest list, with
/// room for a few other requests.
const SPAN_CHANGES_MAX: usize = CALL_PATIENTS_MAX / THREADS_MAX + 256;
const SPAN_CHANGES_MIN: usize = 512;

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
    /// When that was measured.
    measured_at: Millis,
}

impl PageLength {
    /// The keeper has saved its last page, which was `sent_at`.
    pub(super) fn note_saved(&mut self, sent_at: Millis, now: Millis) {
        let took_ms = now.saturating_sub(sent_at).max(1);
        let quick_bytes = self.last_bytes * QUICK_PAGE_MS as usize / took_ms as usize;
        // A short page takes a round trip however wide the link is.
        let is_telling = self.last_bytes >= PAGE_BYTES || took_ms > QUICK_PAGE_MS;
        if is_telling || quick_bytes >= self.bytes(now) {
            (self.quick_bytes, self.measured_at) = (quick_bytes, now);
        }
    }

    fn bytes(&self, now: Millis) -> usize {
        match now < self.measured_at + MEASURE_LASTS_MS {
            true => self.quick_bytes.clamp(PAGE_BYTES, QUICK_PAGE_BYTES_MAX),
            false => PAGE_BYTES,
        }
    }
}

pub(super) struct Pages {
    key: ReceiptKey,
    /// The end of the history when this leader took office.
    inherited: Reach,
    /// The newest comes first.
    stretches: VecDeque<Stretch>,
    /// How many changes are likely to fit into a stretch. Those of large persons take more room.
    span_changes: usize,
    /// The requests of the stretches that were just sealed, and that end before the history does.
    pub(super) cut_short: Vec<Range<usize>>,
}

impl Pages {
    pub(super) fn new(key: ReceiptKey, inherited: Reach) -> Self {
        Self {
            key,
            inherited,
            stretches: VecDeque::new(),
            span_changes: SPAN_CHANGES_MAX,
            cut_short: Vec::new(),
        }
    }

    /// The copies that follow `reach`, and where they end. Sealing long stretches holds the leader
    /// up, so this seals only if `may_seal`, which it then clears.
    pub(super) fn after(
        &mut self,
        state: &State,
        now: Millis,
        mut reach: Reach,
        length: &mut PageLength,
        may_seal: &mut bool,
    ) -> (Vec<SealedCopies>, Reach) {
        let mut copies = Vec::new();
        while reach != state.reach() && SealedCopies::bytes_of(&copies) < length.bytes(now) {
            if let Some(stretch) = self.sealed_after(reach) {
                copies.extend_from_slice(&stretch.copies);
                reach = stretch.end;
            } else if std::mem::take(may_seal) {
                self.seal(state, reach);
            } else {
                break;
            }
        }
        length.last_bytes = SealedCopies::bytes_of(&copies);
        (copies, reach)
    }

    /// Seals some of the page that will follow `reach`, while the page before it is on its way. Returns
    /// whether there was anything to seal.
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

    /// Seals the stretch that follows `start`, and in the same time as many of the next as there are threads.
    fn seal(&mut self, state: &State, start: Reach) {
        let left = state.reach().changes() - start.changes();
        // A new leader has every site to welcome, and may have to read its history from the disk.
        let cuts = match left < SEALED_AHEAD_CHANGES_MIN || !start.covers(self.inherited) {
            true => vec![state.reach()],
            false => {
                let even_share = left.div_ceil(THREADS_MAX).max(PART_ROWS);
                state.cuts_after(start, even_share.min(self.span_changes), THREADS_MAX)
            }
        };
        let starts = std::iter::once(start).chain(cuts.iter().copied());
        let spans = Vec::from_iter(starts.zip(cuts.iter().copied()));
        let (key, membership) = (self.key, state.governance().membership());
        let sealed = on_threads(&spans, left, |&(start, cut)| {
            let (subjects, end) = state.page_after(start, cut);
            let with_sender = |subject: Subject| (subject, subject.sender_key(membership));
            let copies = key.seal(subjects.into_iter().map(with_sender));
            Stretch { start, end, copies }
        });
        for (stretch, cut) in sealed.into_iter().zip(cuts) {
            let Stretch { start, end, .. } = stretch;
            if end != state.reach() {
                self.cut_short.push(start.requests..end.requests);
            }
            self.stretches.truncate(STRETCHES_MAX - 1);
            self.stretches.push_front(stretch);
            // No keeper's page would end where the other stretches begin.
            if end != cut && spans.len() > 1 {
                let fitted = end.changes() - start.changes();
                self.span_changes = SPAN_CHANGES_MIN.max(fitted * 3 / 4);
                return;
            }
        }
        self.span_changes = SPAN_CHANGES_MAX.min(2 * self.span_changes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_keepers_speed_outlasts_quick_short_pages_for_a_while_but_no_slow_one() {
        let after = |pages: &[(usize, Millis)], pause_ms: Millis| {
            let (mut length, mut now) = (PageLength::default(), 0);
            for &(bytes, took_ms) in pages {
                length.last_bytes = bytes;
                length.note_saved(now, now + took_ms);
                now += took_ms;
            }
            length.bytes(now + pause_ms)
        };
        let (long, short) = ((400_000, 125), (100, 50));
        assert_eq!(after(&[short], 0), PAGE_BYTES);
        assert_eq!(after(&[long, short, short], 0), 800_000);
        assert_eq!(after(&[long, short], MEASURE_LASTS_MS), PAGE_BYTES);
        assert_eq!(after(&[long, (100, 300)], 0), PAGE_BYTES);
        assert_eq!(after(&[long, (200_000, 200)], 0), 250_000);
    }
}
