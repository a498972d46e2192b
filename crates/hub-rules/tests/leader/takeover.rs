//! Which hub takes over from a silent leader.

use tamsin_protocol::*;

use crate::script::*;

/// After how long a silence hub `index` of three claims the lead.
fn claims_after_ms(index: u8, orders_writes: Option<bool>, has_seen_a_leader: bool) -> Millis {
    let mut hub = hub(index, 3, 2, false);
    hub.observe(0, &Script::founded(2).entries, 0);
    if has_seen_a_leader {
        (1..20).for_each(|heartbeat| hub.observe(0, &[], heartbeat));
    }
    hub.set_orders_writes(0, orders_writes);
    (0..10_000)
        .find(|&now| hub.next_write(now, now).is_some())
        .unwrap()
}

#[test]
fn the_hub_whose_member_leads_etcd_takes_over_first_but_never_within_a_second() {
    assert_eq!(claims_after_ms(3, Some(true), true), 1_000);
    assert!(claims_after_ms(1, Some(false), true) > 1_000);
    assert_eq!(claims_after_ms(1, None, true), 1_000);
}

#[test]
fn a_hub_that_has_just_started_takes_over_last_even_if_its_member_leads_etcd() {
    assert!(claims_after_ms(1, Some(true), false) > claims_after_ms(3, Some(false), true));
}

/// When hub 2 claims the lead, if it sees the leader's writes at these times, and its member begins to
/// lead etcd at `won_at`.
fn claims_at(writes_at: &[Millis], won_at: Millis) -> Millis {
    let mut hub = hub(2, 3, 2, false);
    hub.observe(0, &Script::founded(2).entries, 0);
    (1..20).for_each(|heartbeat| hub.observe(0, &[], heartbeat));
    let claims = |&now: &Millis| {
        hub.set_orders_writes(now, Some(now >= won_at));
        if writes_at.contains(&now) {
            hub.observe(now, &[], now);
        }
        hub.next_write(now, now).is_some()
    };
    (0..10_000).find(claims).unwrap()
}

#[test]
fn a_write_that_etcds_election_commits_does_not_start_the_wait_for_the_leader_anew() {
    assert_eq!(claims_at(&[650], 600), 1_000);
    assert_eq!(claims_at(&[650], 670), 1_000);
    assert_eq!(claims_at(&[950], 900), 1_250);
}

#[test]
fn a_slow_leader_has_a_whole_second_if_etcd_held_no_election_or_it_has_written_since() {
    assert_eq!(claims_at(&[900], 0), 1_900);
    assert_eq!(claims_at(&[650, 900], 600), 1_900);
}

#[test]
fn a_message_that_is_read_just_after_a_pause_does_not_make_a_dead_site_count_as_heard() {
    let mut script = Script::new();
    script.now += 60_000;
    script.say(HOLDER, tamsin_protocol::ToHub::Ping);
    script.pass(3_000, &[BYSTANDER]);
    let holder = tamsin_protocol::SiteId(HOLDER);
    assert_eq!(script.hub.silence_ms(script.now, holder), Some(3_000));
}
