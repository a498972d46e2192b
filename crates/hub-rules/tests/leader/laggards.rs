//! A site that is heard, but is not keeping up, costs the others no more than a dead one.

use tamsin_protocol::*;

use crate::script::*;

/// The default, against which a second counts for little.
const LONG_LEASE_MS: Millis = 27_000;
const SOUND: [u16; 2] = [1, 2];
const LAGGARD: u16 = 3;
const ALL: [u16; 3] = [1, 2, LAGGARD];

fn federation() -> Script {
    let mut script = Script::founded_with_lease(3, LONG_LEASE_MS);
    for number in 0..100 {
        script.enrol(HOLDER, Pseudonym([number; 16]));
    }
    script.offer(HOLDER, 0, "with all");
    script.pass(1_000, &ALL);
    script
}

/// Erases one more patient, up to the version without them, for which `signers` sign.
fn erase(script: &mut Script, signers: &[u16]) {
    let patient = Pseudonym([script.hub.state().erasures().all().len() as u8; 16]);
    script.say(HOLDER, ToHub::Call(0, Call::erase([patient])));
    let accepted = script.hub.state().erasures().get(patient).unwrap().accepted;
    script.offer(HOLDER, accepted, &format!("after {accepted}"));
    while script.hub.state().watermark() < accepted {
        script.pass(50, signers);
    }
    signers.iter().for_each(|&site| script.cosign(site));
}

fn is_fenced(script: &Script) -> bool {
    script.hub.state().fenced_watermark() == script.hub.state().watermark()
}

/// The length of the lease that the laggard gets if it asks now.
fn next_lease_ms(script: &mut Script) -> Option<Millis> {
    script.pass(200, &SOUND);
    script.said.clear();
    script.say(
        LAGGARD,
        ToHub::Renew {
            asked_at: script.now,
        },
    );
    script.pass(200, &ALL);
    let leases_ms = script.said.iter().filter_map(|said| match said {
        (LAGGARD, ToSite::Grant { lease_ms, .. } | ToSite::Renewal { lease_ms, .. }) => {
            Some(*lease_ms)
        }
        _ => None,
    });
    leases_ms.max()
}

fn reconnect(script: &mut Script) {
    script.hub.disconnect(LAGGARD.into());
    script.hello_with_lease(LAGGARD);
}

fn lagging(script: &Script) -> Vec<u16> {
    let sites = script.hub.overview(script.now, 0).network().sites;
    let lagging = sites.iter().filter(|standing| standing.lagging);
    lagging.map(|standing| standing.site.0).collect()
}

/// The laggard has asked for leases all the time, and has signed nothing for a lease and two seconds.
fn after_a_stall() -> Script {
    let mut script = federation();
    erase(&mut script, &SOUND);
    script.pass(LONG_LEASE_MS + 2_000, &ALL);
    script
}

#[test]
fn a_site_that_asks_but_never_signs_delays_erasures_for_one_lease_only() {
    let mut script = after_a_stall();
    for _ in 0..3 {
        reconnect(&mut script);
        assert_eq!(next_lease_ms(&mut script), None);
        erase(&mut script, &SOUND);
        script.pass(200, &ALL);
        assert!(is_fenced(&script));
        assert_eq!(lagging(&script), [LAGGARD]);
    }
}

#[test]
fn no_fence_passes_the_last_lease_of_a_stalled_site() {
    let mut script = federation();
    erase(&mut script, &SOUND);
    script.pass(LONG_LEASE_MS - 500, &ALL);
    assert!(!is_fenced(&script));
}

#[test]
fn a_site_that_has_caught_up_gets_a_whole_lease_at_once() {
    let mut script = after_a_stall();
    assert_eq!(next_lease_ms(&mut script), None);
    script.cosign(LAGGARD);
    assert_eq!(next_lease_ms(&mut script), Some(LONG_LEASE_MS));
    assert!(lagging(&script).is_empty());
}

#[test]
fn a_new_leader_gives_a_stalled_site_no_fresh_start() {
    let mut script = after_a_stall().successor();
    ALL.into_iter()
        .for_each(|site| script.hello_with_lease(site));
    assert_eq!(next_lease_ms(&mut script), None);
    script.cosign(LAGGARD);
    assert_eq!(next_lease_ms(&mut script), Some(LONG_LEASE_MS));
}

#[test]
fn a_site_on_a_narrow_link_is_renewed_each_time_that_it_signs_though_it_stays_behind() {
    let mut script = federation();
    erase(&mut script, &SOUND);
    for _ in 0..20 {
        let earlier = script.head(LAGGARD);
        script.pass(LONG_LEASE_MS / 3, &ALL);
        erase(&mut script, &SOUND);
        script.say(LAGGARD, ToHub::Cosign(earlier));
        assert_eq!(next_lease_ms(&mut script), Some(LONG_LEASE_MS));
    }
}

#[test]
fn no_site_is_blamed_for_a_version_that_most_have_yet_to_sign() {
    let mut script = federation();
    erase(&mut script, &[HOLDER]);
    script.pass(LONG_LEASE_MS / 2, &ALL);
    assert_eq!(next_lease_ms(&mut script), Some(LONG_LEASE_MS));
    assert!(lagging(&script).is_empty());
}

/// The laggard is silent for four seconds, and then signs and is given a lease.
fn stutter(script: &mut Script) -> Option<Millis> {
    script.pass(4_000, &SOUND);
    script.cosign(LAGGARD);
    next_lease_ms(script)
}

#[test]
fn a_site_that_stutters_gets_brief_leases_until_it_is_steady() {
    let mut script = federation();
    assert_eq!(stutter(&mut script), Some(LONG_LEASE_MS));
    (0..7).for_each(|_| assert_eq!(stutter(&mut script), Some(1_000)));
    assert_eq!(lagging(&script), [LAGGARD]);

    let granted_by = script.now;
    erase(&mut script, &SOUND);
    while !is_fenced(&script) {
        script.pass(50, &SOUND);
    }
    let waited_ms = script.now - granted_by;
    assert!((800..=1_200).contains(&waited_ms), "{waited_ms}");

    script.cosign(LAGGARD);
    script.pass(5_000, &ALL);
    assert_eq!(next_lease_ms(&mut script), Some(LONG_LEASE_MS));
    assert!(lagging(&script).is_empty());
}

#[test]
fn a_site_whose_line_keeps_dropping_gets_whole_leases_once_it_says_that_it_was_running() {
    let mut script = federation();
    for _ in 0..3 {
        assert_eq!(stutter(&mut script), Some(LONG_LEASE_MS));
        assert_eq!(stutter(&mut script), Some(1_000));
        script.say(LAGGARD, ToHub::Unpaused);
        assert_eq!(next_lease_ms(&mut script), Some(LONG_LEASE_MS));
    }
}

#[test]
fn outages_after_which_a_running_site_connects_again_and_signs_shorten_no_lease() {
    let mut script = federation();
    for _ in 0..4 {
        erase(&mut script, &SOUND);
        script.pass(7_000, &SOUND);
        script.unanswered.remove(&LAGGARD);
        reconnect(&mut script);
        script.cosign(LAGGARD);
        script.say(LAGGARD, ToHub::Unpaused);
        assert_eq!(next_lease_ms(&mut script), Some(LONG_LEASE_MS));
    }
}

#[test]
fn a_site_that_signs_only_when_it_connects_again_gets_brief_leases() {
    let mut script = federation();
    for _ in 0..2 {
        erase(&mut script, &SOUND);
        script.pass(5_000, &ALL);
        reconnect(&mut script);
        script.cosign(LAGGARD);
    }
    script.say(LAGGARD, ToHub::Unpaused);
    assert_eq!(next_lease_ms(&mut script), Some(1_000));
}

#[test]
fn neither_rare_pauses_nor_silences_of_all_sites_shorten_a_lease() {
    let mut script = federation();
    for _ in 0..5 {
        assert_eq!(stutter(&mut script), Some(LONG_LEASE_MS));
        script.pass(5_000, &ALL);
    }
    for _ in 0..5 {
        script.pass(4_000, &[]);
        assert_eq!(next_lease_ms(&mut script), Some(LONG_LEASE_MS));
    }
}

#[test]
fn a_signature_counts_after_its_site_has_lapsed_and_joined_again() {
    let mut script = federation();
    (0..9).for_each(|_| _ = stutter(&mut script));
    erase(&mut script, &[HOLDER, LAGGARD]);
    assert_eq!(stutter(&mut script), Some(1_000));
    assert!(!is_fenced(&script));
    script.cosign(BYSTANDER);
    script.pass(200, &ALL);
    assert!(is_fenced(&script));
}

#[test]
fn no_site_lags_while_the_ledger_is_halted() {
    let (lost, mut script) = (federation(), Script::started(3, &[], true));
    for _ in 0..2 {
        ALL.iter().for_each(|&site| script.show(lost.memory(site)));
        script.pass(1_000, &[]);
    }
    assert!(script.hub.state().is_halted());
    // It reads its disk, or waits behind its own long call, while the others are heard.
    for _ in 0..5 {
        script.pass(3_000, &SOUND);
        script.say(LAGGARD, ToHub::Ping);
        assert_eq!(lagging(&script), [0; 0]);
    }
}
