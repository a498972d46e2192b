//! The clock by which a site's leases end.
//!
//! A hypervisor can stop [`clock::now`] together with its guest. The pause then shows only in another
//! clock: the hardware clock, which the host keeps, or the wall clock once that is corrected. Each leap
//! forward of either counts as time for which the machine slept. A leap that was no pause only ends a
//! lease early, so a hub must never wait by this clock.

use std::fs;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::sync::{LazyLock, Mutex, PoisonError};
use std::thread;
use std::time::Duration;

use tamsin_protocol::Millis;

use crate::clock;

const HARDWARE_CLOCK: &str = "/sys/class/rtc/rtc0/since_epoch";
/// Reading the hardware clock can take milliseconds, so a thread does that.
const HARDWARE_PERIOD: Duration = Duration::from_millis(100);
/// The hardware clock has whole seconds, and a thread can be held up between two readings.
const LEAP_MIN_MS: i64 = 2_000;
/// A comparison that took longer than this says nothing.
const READING_MAX_MS: Millis = 500;

static SLEPT_MS: AtomicU64 = AtomicU64::new(0);
static WALL: LazyLock<Lead> = LazyLock::new(|| {
    if let Some(lead_ms) = lead_of(hardware_ms) {
        // Without the thread, the wall clock still counts.
        _ = thread::Builder::new()
            .name("hardware-clock".into())
            .spawn(move || {
                let hardware = Lead::new(lead_ms);
                loop {
                    thread::sleep(HARDWARE_PERIOD);
                    hardware.follow(|| lead_of(hardware_ms), &SLEPT_MS);
                }
            });
    }
    Lead::new(clock::wall_ms() as i64 - clock::now() as i64)
});

/// Like [`clock::now`], and it also runs on by any leap of the machine's other clocks.
pub fn now() -> Millis {
    let slept_ms = slept_ms();
    clock::now() + slept_ms
}

/// The sum of those leaps since the first call of either function.
pub fn slept_ms() -> Millis {
    WALL.follow(|| lead_of(|| Some(clock::wall_ms())), &SLEPT_MS);
    SLEPT_MS.load(Ordering::SeqCst)
}

fn hardware_ms() -> Option<u64> {
    let seconds: u64 = fs::read_to_string(HARDWARE_CLOCK)
        .ok()?
        .trim()
        .parse()
        .ok()?;
    Some(seconds * 1_000)
}

/// How far another clock is ahead of [`clock::now`].
fn lead_of(read: impl Fn() -> Option<u64>) -> Option<i64> {
    let (before, other, after) = (clock::now(), read()?, clock::now());
    (after - before <= READING_MAX_MS).then_some(other as i64 - before as i64)
}

/// That lead, as of the other clock's last leap. Drift adds up to a leap too, which does no harm.
struct Lead {
    known_ms: AtomicI64,
    turn: Mutex<()>,
}

impl Lead {
    fn new(lead_ms: i64) -> Self {
        Self {
            known_ms: lead_ms.into(),
            turn: Mutex::default(),
        }
    }

    /// Adds any leap forward to `slept_ms`, before any thread can take that leap for old news.
    fn follow(&self, read: impl Fn() -> Option<i64>, slept_ms: &AtomicU64) {
        let leap_ms = || {
            let leap_ms = read()? - self.known_ms.load(Ordering::SeqCst);
            (leap_ms.abs() >= LEAP_MIN_MS).then_some(leap_ms)
        };
        if leap_ms().is_none() {
            return;
        }
        let _turn = self.turn.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(leap_ms) = leap_ms() {
            slept_ms.fetch_add(leap_ms.max(0) as u64, Ordering::SeqCst);
            self.known_ms.fetch_add(leap_ms, Ordering::SeqCst);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_leap_forward_counts_once_and_none_backward_gives_time_back() {
        let (lead, slept_ms) = (Lead::new(0), AtomicU64::new(0));
        let totals = [999, 30_000, 30_000, -60_000, -50_000].map(|lead_ms| {
            lead.follow(|| Some(lead_ms), &slept_ms);
            slept_ms.load(Ordering::SeqCst)
        });
        assert_eq!(totals, [0, 30_000, 30_000, 30_000, 40_000]);
    }
}
