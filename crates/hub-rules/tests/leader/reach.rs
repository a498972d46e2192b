//! When a leader that still reaches the ledger gives way to another hub.

use tamsin_protocol::*;

use crate::script::*;

/// One hub of three, which has watched a leader and then taken over, and which all sites reach.
pub fn leader_of(sites: u16) -> Script {
    successor_in(Script::founded(sites), sites)
}

fn successor_in(mut script: Script, sites: u16) -> Script {
    script.hub = hub(1, 3, sites, false);
    script.hub.observe(0, &script.entries, 0);
    (1..20).for_each(|heartbeat| script.hub.observe(0, &[], heartbeat));
    while !script.hub.is_leading() {
        script.pass(50, &[]);
    }
    (1..=sites).for_each(|site| script.hello(site, 0, None));
    script
}

/// Whether the hub leads all through ten leases, in which it hears only the `awake`.
fn keeps_office(script: &mut Script, awake: &[u16], linked_elsewhere: u32) -> bool {
    (0..LEASE_MS / 10).all(|_| {
        (script.hub).set_sites_linked_elsewhere(script.now, linked_elsewhere);
        script.pass(100, awake);
        script.hub.is_leading()
    })
}

#[test]
fn a_leader_that_no_site_reaches_gives_way_though_no_lease_is_left() {
    let mut script = leader_of(2);
    assert!(script.hub.state().incarnations().is_empty());
    assert!(keeps_office(&mut script, &[], 0), "no site runs");
    assert!(!keeps_office(&mut script, &[], 2));
}

#[test]
fn a_leader_gives_way_to_a_hub_that_two_more_sites_reach() {
    let mut script = leader_of(4);
    script.hub.disconnect(4);
    assert!(keeps_office(&mut script, &[1, 2, 3], 4), "one is too few");
    script.hub.disconnect(3);
    assert!(keeps_office(&mut script, &[1, 2], 2), "both are down");
    assert!(!keeps_office(&mut script, &[1, 2], 4));
}

/// For how many seconds the hub goes on leading while site 4 reaches only the other hubs.
fn seconds_without_one_site(script: &mut Script) -> Option<u64> {
    script.hub.disconnect(4);
    let since = script.now;
    (0..600_000 / (10 * LEASE_MS))
        .find(|_| !keeps_office(script, &[1, 2, 3], 4))
        .map(|_| (script.now - since) / 1_000)
}

#[test]
fn a_leader_gives_way_to_a_hub_that_every_site_reaches() {
    let seconds = seconds_without_one_site(&mut leader_of(4));
    assert!(
        matches!(seconds, Some(60..65)),
        "a site that reaches a majority of hubs stays without a leader: {seconds:?}"
    );
}

#[test]
fn one_site_that_shuns_every_leader_deposes_each_ever_more_rarely() {
    let mut script = leader_of(4);
    for least in [60, 120, 240] {
        let seconds = seconds_without_one_site(&mut script);
        assert!(seconds.is_some_and(|seconds| seconds >= least));
        (script.hub).observe(script.now, &[], script.now);
        while !script.hub.is_leading() {
            script.pass(50, &[]);
        }
        (1..=3).for_each(|site| script.hello(site, 0, None));
    }
}

#[test]
fn a_hub_that_few_sites_reach_is_the_last_to_take_over() {
    let claims_at = |index, linked: u16| {
        let mut hub = hub(index, 3, 4, false);
        (0..20).for_each(|heartbeat| hub.observe(0, &[], heartbeat));
        (1..=linked).for_each(|site| hub.connect(site.into(), key(site).verifying_key()));
        hub.set_sites_linked_elsewhere(0, 4);
        (0..LEASE_MS).find(|&now| hub.next_write(now, now).is_some())
    };
    assert!(claims_at(3, 4).unwrap() < claims_at(1, 1).unwrap());
}

#[test]
fn a_hub_that_one_site_has_not_reached_for_long_is_the_last_to_take_over() {
    const START: Millis = 60_000;
    let claims_at = |index, linked: u16| {
        let mut hub = hub(index, 3, 4, false);
        (1..=linked).for_each(|site| hub.connect(site.into(), key(site).verifying_key()));
        hub.set_sites_linked_elsewhere(0, 4);
        (0..20).for_each(|heartbeat| hub.observe(START, &[], heartbeat));
        hub.set_sites_linked_elsewhere(START, 4);
        (START..START + LEASE_MS).find(|&now| hub.next_write(now, now).is_some())
    };
    assert!(claims_at(3, 4).unwrap() < claims_at(1, 3).unwrap());
}

#[test]
fn a_leader_whose_sites_are_all_sending_long_messages_keeps_office() {
    let mut script = leader_of(2);
    script.pass(500, &[1, 2]);
    for _ in 0..30 {
        script.hub.arriving(script.now, 1);
        script.pass(100, &[]);
        assert!(script.hub.is_leading());
    }
    assert_eq!(script.hub.silence_ms(script.now, SiteId(1)), Some(100));
    assert!(!keeps_office(&mut script, &[], 0));
}

#[test]
fn a_long_lease_keeps_no_leader_in_office_that_owes_no_fence() {
    let mut script = successor_in(Script::founded_with_lease(4, 600_000), 4);
    script.pass(500, &[1, 2, 3, 4]);
    (3..=4).for_each(|link| script.hub.disconnect(link));
    assert!(!keeps_office(&mut script, &[1, 2], 4));
}

#[test]
fn two_sites_that_shun_every_leader_hold_up_no_fence() {
    assert_is_fenced_though_shunned(leader_of(4));
    assert_is_fenced_though_shunned(successor_in(Script::founded_with_lease(4, 30_000), 4));
}

fn assert_is_fenced_though_shunned(mut script: Script) {
    script.enrol(HOLDER, PATIENT);
    (1..=4).for_each(|site| script.offer(site, 0, "before"));
    script.pass(500, &[1, 2, 3, 4]);
    let erased_at = script.erase();
    (3..=4).for_each(|link| script.hub.disconnect(link));
    for _term in 0..4 {
        (script.hub).observe(script.now, &[], script.now);
        while !script.hub.is_leading() {
            script.pass(50, &[]);
        }
        (1..=2).for_each(|site| script.hello(site, 0, None));
        script.offer(HOLDER, erased_at, "after");
        script.offer(BYSTANDER, 0, "before");
        assert!(!keeps_office(&mut script, &[1, 2], 4));
    }
    assert_eq!(script.stage(), Stage::Fenced);
}
