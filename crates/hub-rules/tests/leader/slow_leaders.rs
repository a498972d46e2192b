//! When a leader whose disk or line is slow hands over, and when it stays.

use tamsin_hub_rules::Rival;
use tamsin_protocol::*;

use crate::reach::leader_of;
use crate::script::*;

/// Hubs 2 and 3 with these delays, which both sites reach.
fn rivals(delays_ms: [Millis; 2]) -> [Rival; 2] {
    [2, 3].map(|hub| Rival {
        hub,
        delay_ms: delays_ms[usize::from(hub) - 2],
        sites_linked: 2,
    })
}

/// The hub to which the leader hands over within `duration_ms`, if any.
fn successor(
    script: &mut Script,
    duration_ms: Millis,
    delay_ms: Millis,
    rivals: &[Rival],
) -> Option<u8> {
    (0..duration_ms / 100).find(|_| {
        script.hub.compare_delays(script.now, delay_ms, rivals);
        script.pass(100, &[1, 2]);
        !script.hub.is_leading()
    })?;
    match script.entries.last().unwrap().events.last() {
        Some(&Event::Resign { successor }) => successor,
        other => panic!("it left without resigning: {other:?}"),
    }
}

#[test]
fn a_slow_leader_hands_over_to_the_quickest_hub() {
    let (mut script, rivals) = (leader_of(2), rivals([60, 45]));
    assert_eq!(successor(&mut script, 2_500, 345, &rivals), None);
    assert_eq!(successor(&mut script, 1_000, 345, &rivals), Some(3));
}

#[test]
fn a_leader_stays_unless_another_hub_does_clearly_better() {
    for (delay_ms, others_ms) in [(600, [500, 400]), (90, [1, 1]), (250, [100, 600])] {
        let rivals = rivals(others_ms);
        assert_eq!(
            successor(&mut leader_of(2), 60_000, delay_ms, &rivals),
            None
        );
    }
    assert_eq!(successor(&mut leader_of(2), 60_000, 600, &[]), None);
}

#[test]
fn a_leader_stays_if_fewer_sites_reach_the_quicker_hub() {
    let mut rivals = rivals([5, 600]);
    rivals[0].sites_linked = 1;
    assert_eq!(successor(&mut leader_of(2), 60_000, 600, &rivals), None);
}

#[test]
fn a_leader_outlasts_spells_of_overload_and_pauses() {
    let (mut script, rivals) = (leader_of(2), rivals([5, 5]));
    for _ in 0..20 {
        assert_eq!(successor(&mut script, 2_000, 600, &rivals), None);
        assert_eq!(successor(&mut script, 2_000, 5, &rivals), None);
    }
    script.pass(10_000, &[1, 2]);
    assert_eq!(successor(&mut script, 1_000, 600, &rivals), None);
}

#[test]
fn a_hub_rests_twice_as_long_each_time_that_it_has_handed_over() {
    let (mut script, rivals) = (leader_of(2), rivals([5, 5]));
    for rest_ms in [30_000, 60_000, 120_000] {
        assert_eq!(successor(&mut script, 10_000, 600, &rivals), Some(2));
        assert!(script.hub.is_resting(script.now + rest_ms - 200));
        assert!(!script.hub.is_resting(script.now + rest_ms));

        // The successor never comes, so this hub leads again, after the others have had their turns.
        let resigned_at = script.now;
        script.hub.observe(script.now, &[], script.now);
        while !script.hub.is_leading() {
            script.pass(50, &[]);
        }
        assert!((1_000..2_000).contains(&(script.now - resigned_at)));
        (1..=2).for_each(|site| script.hello(site, 0, None));
    }
}
