//! Keeps events that cost their sender nothing, such as refusals, from filling the disk.

use std::collections::HashMap;

use tamsin_client::shapes::{Action, Event};

const WINDOW_MS: u64 = 3_600_000;

/// So many in a window are written one by one. After that, only a count each time that it doubles.
const ONE_BY_ONE: u64 = 64;

struct Window {
    from_ms: u64,
    seen: u64,
    unwritten: u64,
}

/// Each caller has a window of their own and strangers share one, so a flood from outside cannot
/// hide what a member of staff tried.
#[derive(Default)]
pub(crate) struct Throttle(HashMap<(Option<String>, Action), Window>);

impl Throttle {
    /// What to write for `event`, if anything.
    pub(crate) fn admit(&mut self, event: Event) -> Vec<Event> {
        let fresh = || Window {
            from_ms: event.at.0,
            seen: 0,
            unwritten: 0,
        };
        let key = (event.who.clone(), event.action);
        let window = self.0.entry(key.clone()).or_insert_with(fresh);
        let mut due = Vec::new();
        if event.at.0.abs_diff(window.from_ms) >= WINDOW_MS {
            due.extend(summary(&key, window));
            *window = fresh();
        }
        window.seen += 1;
        if window.seen <= ONE_BY_ONE {
            due.push(event);
        } else {
            window.unwritten += 1;
            if window.seen.is_power_of_two() {
                due.extend(summary(&key, window));
            }
        }
        due
    }

    /// The counts that are not written yet.
    pub(crate) fn flush(&mut self) -> Vec<Event> {
        let windows = self.0.iter_mut();
        (windows.filter_map(|(key, window)| summary(key, window))).collect()
    }
}

fn summary((who, action): &(Option<String>, Action), window: &mut Window) -> Option<Event> {
    (window.unwritten > 0).then(|| Event {
        who: who.clone(),
        count: std::mem::take(&mut window.unwritten),
        ..Event::anonymous(*action).detail("too many to list one by one")
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_counted_in_few_lines_and_hides_no_one_else() {
        let mut throttle = Throttle::default();
        let refusal = Event::anonymous(Action::Refused);
        let flood = std::iter::repeat_n(refusal, 1_000_000);
        let mut lines: Vec<_> = flood.flat_map(|event| throttle.admit(event)).collect();
        let insider = Event::new(Action::Refused, "ann").detail("POST /v1/erasures");
        assert_eq!(throttle.admit(insider.clone()), [insider]);
        lines.extend(throttle.flush());
        assert_eq!(lines.len(), 78);
        assert_eq!(lines.iter().map(|line| line.count).sum::<u64>(), 1_000_000);
    }
}
