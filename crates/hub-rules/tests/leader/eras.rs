//! What a client was shown stands, whatever comes back from a history that nobody was told of.

use itertools::Itertools;
use tamsin_protocol::*;

use crate::completions::{BOTH, completed, finish, recovered};
use crate::keepers::{hello_of, kill};
use crate::resumption::running;
use crate::script::*;

/// All that must never change once the erasure is complete.
pub fn verdict(script: &Script) -> impl PartialEq + std::fmt::Debug + use<> {
    let status = script.status(PATIENT).unwrap();
    let status = status.as_reported();
    let times = [status.fenced_ms, status.purged_ms, status.completed_ms];
    let period = status.accepted_ms..status.accepted_ms + 1;
    let exported = script.hub.overview(script.now, 0).received(&period, 0);
    assert_eq!(exported.erasures.len(), 1, "the export's line has moved");
    (status.asker.site, status.accepted_ms, times, status.outcome)
}

/// A hub that starts cold on `entries` when the clock shows `wall_ms`, and finds nothing lost.
pub fn restarted(entries: &[Entry], wall_ms: u64) -> Script {
    let mut script = Script::started(2, entries, false);
    script.wall_ahead_ms = wall_ms;
    for site in BOTH {
        script.hello(site, 0, Some(script.head(99)));
    }
    script.pass(1_000, &BOTH);
    script
}

/// A hub that starts cold on `entries`, and is shown that it lacks the history `lost`.
fn halted(entries: &[Entry], lost: &Script) -> Script {
    let mut script = Script::started(2, entries, false);
    for site in BOTH {
        script.show(lost.memory(site));
    }
    assert!(script.hub.state().is_halted());
    script
}

/// A history in which the holder asked and was never answered, and the one that replaced it, in which
/// the bystander asked. The clock is set back in between if `wall_ms` is small.
fn rivals(wall_ms: u64) -> [Script; 2] {
    let mut unreported = Script::new();
    let mut reported = restarted(&unreported.entries, wall_ms);
    unreported.wall_ahead_ms = 500_000;
    unreported.call(HOLDER, Call::erase([PATIENT]));
    finish(&mut unreported, &[HOLDER]);
    reported.erase();
    [unreported, reported]
}

const CLOCKS_MS: [u64; 2] = [1_000_000, 10_000];

#[test]
fn an_unreported_completion_that_returns_does_not_backdate_an_open_erasure() {
    for wall_ms in CLOCKS_MS {
        let [unreported, mut script] = rivals(wall_ms);
        let shown = verdict(&script);
        script.show(unreported.memory(HOLDER));
        assert!(script.hub.state().is_halted());
        script.call(HOLDER, Call::RestoreRequests(unreported.receipts(HOLDER)));
        assert_eq!(verdict(&script), shown);
    }
}

#[test]
fn an_empty_ledger_takes_the_reported_history_in_whatever_order_the_two_return() {
    for wall_ms in CLOCKS_MS {
        let [unreported, mut reported] = rivals(wall_ms);
        finish(&mut reported, &[HOLDER]);
        let kept = reported.receipts(BYSTANDER);
        for stale in [unreported.receipts(HOLDER), unreported.readable(HOLDER)] {
            for [first, second] in [[&stale, &kept], [&kept, &stale]] {
                let together = recovered(&reported, [&first[..], second].concat(), &[]);
                assert_eq!(verdict(&together), verdict(&reported));

                let mut in_turn = halted(&[], &reported);
                in_turn.call(HOLDER, Call::RestoreRequests(first.clone()));
                in_turn.call(HOLDER, Call::RestoreRequests(second.clone()));
                assert_eq!(verdict(&in_turn), verdict(&reported));
            }
        }
    }
}

#[test]
fn a_backup_of_the_unreported_history_gives_way_to_the_reported_one() {
    for wall_ms in CLOCKS_MS {
        let [unreported, mut reported] = rivals(wall_ms);
        finish(&mut reported, &[HOLDER]);
        let mut script = halted(&unreported.entries, &reported);
        script.call(HOLDER, Call::RestoreRequests(reported.receipts(HOLDER)));
        assert_eq!(verdict(&script), verdict(&reported));
    }
}

#[test]
fn an_erasure_that_was_last_reported_open_takes_no_unreported_completion() {
    let unreported = completed();
    let erasure = unreported.hub.state().erasures().get(PATIENT).unwrap();
    let mut reported = Script::started(2, &unreported.entries[..erasure.accepted as usize], false);
    // The bystander has saved the request already, but not the completion.
    let pages = unreported.said.iter().filter_map(|said| match said {
        (BYSTANDER, ToSite::Page { page, .. }) => Some(page.next),
        _ => None,
    });
    let saved = pages.filter(|bookmark| bookmark.head.size <= erasure.accepted);
    reported
        .bookmarks
        .extend(saved.map(|bookmark| (BYSTANDER, bookmark)));
    for site in BOTH {
        reported.hello(site, 0, Some(reported.head(99)));
    }
    reported.pass(1_000, &BOTH);
    let kept = [unreported.receipts(HOLDER), reported.receipts(BYSTANDER)];
    let script = recovered(&reported, kept.concat(), &[HOLDER]);
    assert_eq!(script.status(PATIENT).unwrap().earlier_completion, None);
}

#[test]
fn a_backup_from_before_the_completion_takes_that_back() {
    let lost = completed();
    let erasure = lost.hub.state().erasures().get(PATIENT).unwrap();
    let mut script = halted(&lost.entries[..erasure.accepted as usize], &lost);
    script.call(HOLDER, Call::RestoreRequests(lost.receipts(HOLDER)));
    assert_eq!(verdict(&script), verdict(&lost));
}

#[test]
fn a_completion_that_only_a_left_out_quorum_had_saved_comes_back_with_it() {
    let lost = completed();
    let mut script = halted(&[], &lost);
    script.call(BYSTANDER, Call::RestoreRequests(lost.readable(BYSTANDER)));
    let excused = vec![SiteId(HOLDER)];
    script.call(BYSTANDER, Call::Vouch { excused });
    script.pass(LEASE_MS + 500, &[]);
    script.decide(BYSTANDER, removal(HOLDER));
    assert!(!script.hub.state().is_halted());
    script.show(lost.memory(HOLDER));
    script.call(HOLDER, Call::RestoreRequests(lost.receipts(HOLDER)));
    assert_eq!(verdict(&script), verdict(&lost));
}

#[test]
fn an_open_erasure_keeps_the_time_of_a_fence_that_the_ledger_has_lost() {
    let mut lost = Script::new();
    lost.erase();
    lost.pass(3 * LEASE_MS, &BOTH);
    assert_eq!(lost.stage(), Stage::Fenced);
    let script = recovered(&lost, lost.receipts(BYSTANDER), &[HOLDER]);
    assert_eq!(
        verdict(&script),
        verdict(&lost),
        "the fence was taken again"
    );
}

/// The holder's request is never answered, and the bystander's is. The holder then returns.
fn require_reported_times_to_stand(mut unreported: Script, mut reported: Script) {
    unreported.call(HOLDER, Call::erase([PATIENT]));
    finish(&mut unreported, &[HOLDER]);
    reported.wall_ahead_ms = 1_000_000;
    reported.erase();
    let shown = verdict(&reported);
    reported.show(unreported.memory(HOLDER));
    reported.call(HOLDER, Call::RestoreRequests(unreported.receipts(HOLDER)));
    assert_eq!(verdict(&reported), shown, "the times have changed");
}

#[test]
fn times_that_nobody_was_told_give_way_after_a_hub_was_resumed() {
    require_reported_times_to_stand(Script::new(), Script::new());
}

#[test]
fn times_that_nobody_was_told_give_way_after_two_cold_starts_were_lost() {
    let entries = Script::new().entries;
    let unreported = restarted(&restarted(&entries, 100_000).entries, 200_000);
    require_reported_times_to_stand(unreported, restarted(&entries, 900_000));
}

/// Three hospitals, of which the holder has the patient.
fn three() -> Script {
    let mut script = running(3);
    script.enrol(HOLDER, PATIENT);
    script
}

/// Only the holder is there, so it does all its part and nobody is told.
fn unreported_of_three(mut script: Script) -> Script {
    script.stalled.extend([2, 3]);
    kill(&mut script, 2..=3);
    script.call(HOLDER, Call::erase([PATIENT]));
    let erased_at = script.hub.state().erasures().last_erasure(SiteId(HOLDER));
    script.offer(HOLDER, erased_at, "without the patient");
    script.attest(HOLDER);
    script.pass(3 * LEASE_MS, &[HOLDER]);
    assert_eq!(script.stage(), Stage::Complete);
    script
}

/// The hub is resumed with its clock at `wall_ms`, and the other two hospitals connect to it.
fn resumed_without_the_holder(mut script: Script, wall_ms: u64, has_leases: bool) -> Script {
    kill(&mut script, 1..=3);
    script.pass(50, &[]);
    (script.wall_ahead_ms, script.sites_ahead_ms) = (wall_ms, 60_000);
    for site in 2..=3 {
        match has_leases {
            true => script.hello_with_lease(site),
            false => script.show(hello_of(&script, site)),
        }
    }
    script
}

/// The two histories come back to an empty ledger in either order.
fn require_an_empty_ledger_to_take(reported: &Script, unreported: &Script) {
    let [stale, kept] = [unreported.receipts(HOLDER), reported.receipts(BYSTANDER)];
    for [first, second] in [[&stale, &kept], [&kept, &stale]] {
        let mut script = Script::started(3, &[], false);
        (1..=3).for_each(|site| script.show(reported.memory(site)));
        script.call(HOLDER, Call::RestoreRequests(first.clone()));
        script.call(HOLDER, Call::RestoreRequests(second.clone()));
        assert_eq!(
            verdict(&script),
            verdict(reported),
            "the times have changed"
        );
    }
}

#[test]
fn what_a_resumed_hub_has_reported_stands_in_an_empty_ledger_whatever_its_clock() {
    for (wall_ms, has_leases) in CLOCKS_MS.into_iter().cartesian_product([false, true]) {
        let mut unreported = three();
        unreported.wall_ahead_ms = 500_000;
        let mut reported = resumed_without_the_holder(three(), wall_ms, has_leases);
        reported.erase();
        require_an_empty_ledger_to_take(&reported, &unreported_of_three(unreported));
    }
}

#[test]
fn so_does_what_was_reported_after_cold_starts_that_no_quorum_had_saved() {
    let cold = |entries: &[Entry], stalled: &[u16]| {
        let mut script = Script::started(3, entries, false);
        script.stalled.extend(stalled);
        (1..=3).for_each(|site| script.hello(site, 0, Some(script.head(99))));
        script.pass(1_000, &[1, 2, 3]);
        script
    };
    let entries = three().entries;
    let unreported = cold(&cold(&entries, &[2, 3]).entries, &[2, 3]);
    let mut reported = cold(&entries, &[HOLDER]);
    reported.wall_ahead_ms = 1_000_000;
    reported.erase();
    require_an_empty_ledger_to_take(&reported, &unreported_of_three(unreported));
}

#[test]
fn a_later_leader_knows_which_request_and_which_fence_a_quorum_has_saved() {
    for is_same_request in [false, true] {
        let [mut unreported, mut reported] = [three(), three()];
        if is_same_request {
            unreported.erase();
            reported.erase();
        }
        let unreported = unreported_of_three(unreported);
        reported.wall_ahead_ms = 1_000_000;
        kill(&mut reported, 1..=1);
        reported.erase();
        reported.pass(3 * LEASE_MS, &[2, 3]);
        assert_eq!(reported.stage(), Stage::Fenced);
        let mut script = reported.successor();
        script.show(unreported.memory(HOLDER));
        script.call(HOLDER, Call::RestoreRequests(unreported.receipts(HOLDER)));
        assert_eq!(verdict(&script), verdict(&reported));
    }
}

#[test]
fn a_request_that_a_resumed_hub_took_without_the_keepers_gives_way_to_the_reported_one() {
    let mut reported = three();
    reported.erase();
    reported.pass(3 * LEASE_MS, &[2, 3]);
    let mut script = three();
    kill(&mut script, 2..=3);
    script.wall_ahead_ms = 1_000_000;
    script.call(HOLDER, Call::erase([PATIENT]));
    script.show(reported.memory(BYSTANDER));
    script.call(
        BYSTANDER,
        Call::RestoreRequests(reported.receipts(BYSTANDER)),
    );
    assert_eq!(verdict(&script), verdict(&reported));
}

#[test]
fn what_a_resumed_hubs_successor_has_reported_stands_in_an_empty_ledger() {
    for wall_ms in CLOCKS_MS {
        let mut unreported = three();
        unreported.wall_ahead_ms = 500_000;
        let mut reported = three().successor();
        reported.wall_ahead_ms = wall_ms;
        (2..=3).for_each(|site| reported.hello_with_lease(site));
        reported.erase();
        require_an_empty_ledger_to_take(&reported, &unreported_of_three(unreported));
    }
}

#[test]
fn so_does_what_a_hub_has_reported_that_was_resumed_just_after_its_survey() {
    let surveyed = || {
        let mut script = Script::founded(3);
        script.enrol(HOLDER, PATIENT);
        script
    };
    let mut reported = resumed_without_the_holder(surveyed(), 1_000_000, false);
    reported.erase();
    require_an_empty_ledger_to_take(&reported, &unreported_of_three(surveyed()));
}

/// The third keeper is away, and may know better than these two.
#[test]
fn keepers_that_were_restored_confirm_a_decision_but_no_request_until_an_era_begins() {
    let mut script = three();
    kill(&mut script, 1..=3);
    script.pass(50, &[]);
    for site in BOTH {
        script.show(Hello {
            may_have_forgotten: true,
            ..hello_of(&script, site)
        });
    }
    assert_eq!(script.propose(HOLDER, training(1)).1, Some(Reply::Done));
    assert_eq!(script.call(HOLDER, Call::erase([PATIENT])), None);
    assert_eq!(script.stage(), Stage::Accepted);

    script.show(hello_of(&script, 3));
    let is_told = |(_, said): &(_, ToSite)| matches!(said, ToSite::Reply(_, Reply::Accepted(_)));
    assert!(script.said.iter().any(is_told));
}

/// The request is written before the second keeper connects, and so before the new leader's era.
#[test]
fn a_request_that_precedes_its_era_is_reported_only_once_the_keepers_have_it_in_that_era() {
    let mut script = three().successor();
    script.wall_ahead_ms = 1_000_000;
    script.hello_with_lease(BYSTANDER);
    assert_eq!(script.call(BYSTANDER, Call::erase([PATIENT])), None);
    script.hello_with_lease(3);

    // The ledger is lost as soon as the client is told.
    let is_told = |(_, said): &(_, ToSite)| matches!(said, ToSite::Reply(_, Reply::Accepted(_)));
    let told_at = script.said.iter().position(is_told).unwrap();
    script.said.truncate(told_at);
    require_an_empty_ledger_to_take(&script, &unreported_of_three(three()));
}

/// A history that has completed the erasure, and has stood by that through a recovery.
fn completed_and_recovered() -> Script {
    let first = completed();
    let mut script = recovered(&first, first.receipts(HOLDER), &[HOLDER]);
    script.pass(2 * LEASE_MS, &BOTH);
    finish(&mut script, &[HOLDER]);
    script
}

/// Every copy of the first completion was out of reach, so clients have been told of both.
#[test]
fn a_saved_completion_stands_against_one_that_returns_from_a_later_epoch() {
    let lost = completed_and_recovered();
    for mut script in [Script::new(), three()] {
        script.wall_ahead_ms = 1_000_000;
        script.erase();
        finish(&mut script, &[HOLDER]);
        assert!(script.hub.state().epoch() < lost.hub.state().epoch());
        let shown = verdict(&script);
        script.show(lost.memory(HOLDER));
        assert!(script.hub.state().is_halted());
        let reply = script.call(HOLDER, Call::RestoreRequests(lost.receipts(HOLDER)));
        assert_eq!(reply, Some(Reply::Done));
        assert_eq!(verdict(&script), shown);
    }
}
