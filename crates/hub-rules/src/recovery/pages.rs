//! Seals each stretch of the ledger's history once, however many keepers fetch it and when.

use std::collections::VecDeque;
use std::ops::Range;

use tamsin_protocol::{
    CALL_PATIENTS_MAX, KnownPlaces, Omission, PlacedCopies, Reach, ReceiptKey, SealedCopies,
    Subject,
};
use tamsin_state::State;
use tamsin_tables::{PART_ROWS, THREADS_MAX, on_threads};

use super::flight::QUICK_BYTES_MAX;

/// Fewer changes than this take no time to seal, and may yet be joined by others.
const SEALED_AHEAD_CHANGES_MIN: usize = 2_000;
const SEALED_AHEAD_STRETCHES_MAX: usize = 8;
/// The leader keeps this many stretches for keepers that are behind, or this many bytes of them.
const STRETCHES_MAX: usize = 1_024;
const STRETCHES_BYTES_MAX: usize = 24 << 20;
/// The most changes in a stretch that is sealed beside others. One step then seals the longest list, with
/// room for a few other requests.
const SPAN_CHANGES_MAX: usize = CALL_PATIENTS_MAX / THREADS_MAX + 256;
/// A keeper that is further behind than a few storms needs rows that are on the disk, and each takes longer.
const BACKLOG_CHANGES_MIN: usize = 3 * CALL_PATIENTS_MAX;
const BACKLOG_SPAN_CHANGES: usize = 2_048;
const SPAN_CHANGES_MIN: usize = 512;

/// A stretch stays true for keepers that come later, because whatever has changed since is in a
/// later stretch again.
struct Stretch {
    start: Reach,
    end: Reach,
    copies: Vec<PlacedCopies>,
}

impl Stretch {
    fn bytes(&self) -> usize {
        SealedCopies::bytes_of(self.copies.iter().map(|batch| &batch.sealed))
    }
}

/// What one page carries.
pub(super) struct Load {
    pub(super) copies: Vec<SealedCopies>,
    pub(super) omissions: Vec<Omission>,
    pub(super) end: Reach,
}

impl Load {
    pub(super) fn ending_at(end: Reach) -> Self {
        let (copies, omissions) = Default::default();
        Self {
            copies,
            omissions,
            end,
        }
    }
}

pub(super) struct Pages {
    key: ReceiptKey,
    /// The end of the history when this leader took office.
    inherited: Reach,
    /// The newest comes first.
    stretches: VecDeque<Stretch>,
    bytes: usize,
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
            bytes: 0,
            span_changes: SPAN_CHANGES_MAX,
            cut_short: Vec::new(),
        }
    }

    /// About `bytes` of the copies that follow `start`, for a keeper that may have `known` sealed ids. Sealing
    /// long stretches holds the leader up, so this seals only if `may_seal`, which it then clears.
    pub(super) fn after(
        &mut self,
        state: &State,
        (start, bytes): (Reach, usize),
        known: &mut Option<KnownPlaces>,
        may_seal: &mut bool,
    ) -> Load {
        let (mut load, mut whole_bytes) = (Load::ending_at(start), 0);
        while load.end != state.reach()
            && SealedCopies::bytes_of(&load.copies) < bytes
            && whole_bytes < QUICK_BYTES_MAX
        {
            if let Some(stretch) = self.sealed_after(load.end) {
                for batch in &stretch.copies {
                    let abridged = known.as_mut().map(|known| known.abridge(batch));
                    let (copies, omission) = abridged.unzip();
                    (load.copies).push(copies.unwrap_or_else(|| batch.sealed.clone()));
                    load.omissions.extend(omission);
                }
                (load.end, whole_bytes) = (stretch.end, whole_bytes + stretch.bytes());
            } else if std::mem::take(may_seal) {
                self.seal(state, load.end);
            } else {
                break;
            }
        }
        load
    }

    /// Seals some of the page that will follow `reach`, while the page before it is on its way. Returns
    /// whether there was anything to seal.
    pub(super) fn seal_ahead(&mut self, state: &State, mut reach: Reach) -> bool {
        let mut bytes = 0;
        // The bound keeps this from pushing the stretches that keepers still need out of the cache.
        for _ in 0..SEALED_AHEAD_STRETCHES_MAX {
            let changes_left = state.reach().changes().saturating_sub(reach.changes());
            if bytes >= QUICK_BYTES_MAX || changes_left < SEALED_AHEAD_CHANGES_MIN {
                break;
            }
            let Some(stretch) = self.sealed_after(reach) else {
                self.seal(state, reach);
                return true;
            };
            bytes += stretch.bytes();
            reach = stretch.end;
        }
        false
    }

    fn remember(&mut self, stretch: Stretch) {
        self.bytes += stretch.bytes();
        while (self.stretches.len() >= STRETCHES_MAX || self.bytes > STRETCHES_BYTES_MAX)
            && let Some(oldest) = self.stretches.pop_back()
        {
            self.bytes -= oldest.bytes();
        }
        self.stretches.push_front(stretch);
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
                let even_share = match left < BACKLOG_CHANGES_MIN {
                    true => left.div_ceil(THREADS_MAX).max(PART_ROWS),
                    false => BACKLOG_SPAN_CHANGES,
                };
                state.cuts_after(start, even_share.min(self.span_changes), THREADS_MAX)
            }
        };
        let starts = std::iter::once(start).chain(cuts.iter().copied());
        let spans = Vec::from_iter(starts.zip(cuts.iter().copied()));
        let (key, membership) = (self.key, state.governance().membership());
        let sealed = on_threads(&spans, left, |&(start, cut)| {
            let (subjects, end) = state.page_after(start, cut);
            let with_sender = |subject: Subject| (subject, subject.sender_key(membership));
            let places = state.places_between(start, end);
            let place_of = |pseudonym| places.get(&pseudonym).copied();
            let copies = key.seal_placed(subjects.into_iter().map(with_sender), place_of);
            Stretch { start, end, copies }
        });
        for (stretch, cut) in sealed.into_iter().zip(cuts) {
            let Stretch { start, end, .. } = stretch;
            if end != state.reach() {
                self.cut_short.push(start.requests..end.requests);
            }
            self.remember(stretch);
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
