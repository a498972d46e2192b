//! Putting a value into etcd in parts, at the pace that the links between the hubs bear.
//!
//! etcd passes writes on in order, so whatever is in flight holds up every hub's signs of life, and
//! every lease. So parts go one at a time, and more at once only while each is quick.

use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tokio::task::JoinSet;

use super::owner::Guarded;
use super::wire::{Op, Txn};
use crate::{Error, locked};

pub(super) const PART_BYTES: usize = 64 << 10;
const PARTS_IN_FLIGHT_MAX: usize = 4;
/// The limit rises to this many, by one for each part that is stored within `PART_VERY_QUICK`.
const WIDE_PARTS_IN_FLIGHT_MAX: usize = 16;
const PART_VERY_QUICK: Duration = Duration::from_millis(70);
/// Old entries for another hub are not urgent, and the link of etcd's leader carries each part to
/// every member. So they leave room on it.
const OLD_PARTS_IN_FLIGHT_MAX: usize = 2;
const PART_QUICK: Duration = Duration::from_millis(250);
/// For how long the pace of one entry's parts holds for later entries, as for those of one storm.
const PACE_HOLDS_FOR: Duration = Duration::from_secs(2);

/// How many parts may be in flight at once, and when that was measured. Clones share it.
#[derive(Clone, Default)]
pub(super) struct Pace(Arc<Mutex<Option<(usize, Instant)>>>);

impl Pace {
    fn parts_at_once(&self, now: Instant) -> usize {
        let measured = locked(&self.0).filter(|&(_, at)| now < at + PACE_HOLDS_FOR);
        measured.map_or(1, |(parts, _)| parts)
    }

    /// Learns from a write with parts that began at `began_at`.
    pub fn measure(&self, began_at: Instant, now: Instant) {
        let quick_writes = PART_QUICK.div_duration_f64(now - began_at) as usize;
        let before = self.parts_at_once(now);
        let parts = match quick_writes {
            0 => 1,
            _ => quick_writes.max(before + 1),
        };
        let is_very_quick = now - began_at <= PART_VERY_QUICK;
        let limit = (before + usize::from(is_very_quick))
            .clamp(PARTS_IN_FLIGHT_MAX, WIDE_PARTS_IN_FLIGHT_MAX);
        *locked(&self.0) = Some((parts.min(limit), now));
    }
}

/// Stores the parts of old entries, or of a copy of a segment, for another hub.
pub(super) async fn put_all(client: &Guarded, parts: Vec<Op>) -> Result<(), Error> {
    let (pace, mut puts) = (Pace::default(), JoinSet::new());
    for part in parts {
        while puts.len() >= OLD_PARTS_IN_FLIGHT_MAX.min(pace.parts_at_once(Instant::now())) {
            finish_one(&mut puts).await?;
        }
        puts.spawn(put(client.clone(), part, Txn::default(), pace.clone()));
    }
    while !puts.is_empty() {
        finish_one(&mut puts).await?;
    }
    Ok(())
}

/// Stores the first parts of a new entry. Returns the last few, which save a round trip by
/// going with the swap of the head.
///
/// Each part goes in a copy of `touch`, which changes the heartbeat. So a leader is not taken for dead
/// as long as its entry is getting through, however slowly.
pub(super) async fn put_first(
    client: &Guarded,
    parts: Vec<Op>,
    touch: Txn,
    pace: &Pace,
) -> Result<Vec<Op>, Error> {
    let (mut parts, mut puts) = (parts.into_iter(), JoinSet::new());
    loop {
        let at_once = pace.parts_at_once(Instant::now());
        if parts.len() > at_once.min(PARTS_IN_FLIGHT_MAX)
            && puts.len() < at_once
            && let Some(part) = parts.next()
        {
            puts.spawn(put(client.clone(), part, touch.clone(), pace.clone()));
        } else if puts.is_empty() {
            return Ok(parts.collect());
        } else {
            finish_one(&mut puts).await?;
        }
    }
}

/// Stores `part` together with `request`, or by itself if that is refused.
async fn put(client: Guarded, part: Op, mut request: Txn, pace: Pace) -> Result<(), Error> {
    // Raft carries both branches of a transaction, so the part must be in only one.
    request.success.push(part.clone());
    let began_at = Instant::now();
    if !client.call_patiently(request).await?.succeeded {
        client.call_patiently(Txn::of([part])).await?;
    }
    pace.measure(began_at, Instant::now());
    Ok(())
}

async fn finish_one(puts: &mut JoinSet<Result<(), Error>>) -> Result<(), Error> {
    let finished = puts.join_next().await;
    finished.map_or(Ok(()), |put| put.expect("a panic ends the process"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn more_than_four_parts_go_at_once_only_on_a_wide_link() {
        let (pace, start) = (Pace::default(), Instant::now());
        for (took_ms, parts) in [(100, 4), (45, 16), (200, 16), (251, 1)] {
            let now = start + Duration::from_millis(took_ms);
            (0..20).for_each(|_| pace.measure(start, now));
            assert_eq!(pace.parts_at_once(now), parts, "after {took_ms} ms");
        }
    }

    #[test]
    fn several_parts_go_at_once_only_just_after_a_quick_one() {
        let (pace, start) = (Pace::default(), Instant::now());
        assert_eq!(pace.parts_at_once(start), 1);
        for (took_ms, parts) in [(200, 2), (300, 1), (60, 4), (0, 5), (251, 1), (60, 4)] {
            let now = start + Duration::from_millis(took_ms);
            pace.measure(start, now);
            assert_eq!(pace.parts_at_once(now), parts, "after {took_ms} ms");
            assert_eq!(pace.parts_at_once(now + PACE_HOLDS_FOR), 1);
        }
    }
}
