//! A few keepers guard the ledger: who they are, what waits for them, and what they can vouch for.

use std::ops::RangeInclusive;

use tamsin_protocol::Precautions;
use tamsin_protocol::*;
use tamsin_site_rules as site;
use tamsin_site_rules::{ClientRequest, Outcome};

use crate::copies::{numbered, replies, vouch};
use crate::doubts::is_welcomed;
use crate::links::*;
use crate::real_site::RealSite;
use crate::script::*;

const SITES: u16 = 12;

fn sites(numbers: RangeInclusive<u16>) -> Vec<u16> {
    numbers.collect()
}

fn keepers(script: &Script) -> Vec<u16> {
    let keepers = script.hub.state().keepers().iter();
    keepers.map(|site| site.0).collect()
}

/// Sites 1 to 7 are the keepers.
fn founded() -> Script {
    let script = Script::founded(SITES);
    assert_eq!(keepers(&script), sites(1..=7));
    script
}

pub fn kill(script: &mut Script, numbers: RangeInclusive<u16>) {
    numbers.for_each(|site| script.hub.disconnect(site.into()));
}

/// What `site` shows if it knows all that `past` does, and no operator has spoken to it.
pub fn hello_of(past: &Script, site: u16) -> Hello {
    Hello {
        recovering: false,
        ..past.memory(site)
    }
}

/// A hub that cannot vouch for the ledger of `past`, and has listened to these sites for 3 seconds.
fn rebooted(past: &Script, heard: &[u16]) -> Script {
    let mut script = Script::of(unvouched_hub(1, 1, SITES, false), &past.entries);
    script.bookmarks.clone_from(&past.bookmarks);
    for &site in heard {
        script.show(hello_of(past, site));
    }
    script.pass(3_200, &[]);
    script
}

#[test]
fn nothing_is_reported_until_four_of_seven_keepers_have_saved_it() {
    let calls = [
        Call::erase([PATIENT]),
        Call::MarkTrail(Default::default()),
        add(&[&[ALIAS, UNHELD]]),
        withdraw(&[PATIENT, ALIAS]),
        Call::Confirm(vec![(PATIENT, Holding::default().seal(&[0; 32]))]),
    ];
    for call in calls {
        let mut script = founded();
        script.call(SITES, add(&[&[PATIENT, ALIAS]]));
        script.stalled.extend(4..=7);
        script.said.clear();
        assert_eq!(script.call(SITES, call), None);
        script.stalled.remove(&4);
        script.hello(4, 0, None);
        let said = replies(&mut script, SITES);
        let is_confirmed = matches!(
            said[..],
            [Reply::Accepted(_) | Reply::Linked(_) | Reply::Done]
        );
        assert!(is_confirmed, "{said:?}");
    }
}

#[test]
fn a_request_that_too_few_keepers_can_save_is_carried_out_and_refused() {
    let mut script = Script::founded(3);
    script.enrol(1, PATIENT);
    kill(&mut script, 2..=3);
    script.said.clear();
    script.call(1, Call::erase([PATIENT]));
    let statuses = Answer::Erasures(script.hub.state().status_list(SiteId(1), &[PATIENT]));
    script.hub.answer(script.now, 1, 1, Reply::Answer(statuses));
    script.pass(6_000, &[1]);
    assert_eq!(replies(&mut script, 1), [Reply::Unkept, Reply::Unkept]);
    let was_sent = |kind: fn(&ToSite) -> bool| script.said.iter().any(|(_, said)| kind(said));
    assert!(was_sent(|said| matches!(said, ToSite::Erase { .. })));
    assert!(was_sent(|said| matches!(said, ToSite::Grant { .. })));
}

#[test]
fn one_of_two_hospitals_hears_of_a_completion_only_once_a_copy_of_it_is_saved() {
    let mut script = Script::founded(2);
    script.stalled.extend([1, 2]);
    script.call(1, Call::erase([UNHELD]));
    assert_eq!(script.status(UNHELD).unwrap().stage, Stage::Complete);
    let statuses = Reply::Answer(Answer::Erasures(
        script.hub.state().status_list(SiteId(1), &[UNHELD]),
    ));
    script.hub.answer(script.now, 1, 1, statuses.clone());
    script.pass(100, &[1, 2]);
    assert!(!replies(&mut script, 1).contains(&statuses));

    script.stalled.clear();
    script.hello(2, 0, None);
    assert!(replies(&mut script, 1).contains(&statuses));
}

#[test]
fn no_record_may_be_written_until_the_keepers_have_a_head_that_covers_its_enrolment() {
    let mut script = Script::founded(3);
    script.stalled.extend([2, 3]);
    let mut site = RealSite::remembering(&script, 1);
    site.connect(&mut script);
    let mut load = |script: &mut Script| {
        site.rules
            .submit(script.now, ClientRequest::Enrol(vec![PATIENT]));
        while site.outcomes.is_empty() {
            script.pass(50, &[]);
            site.rules.advance(script.now, &Empty);
            site.step(script);
        }
        matches!(site.outcomes.remove(0), (_, Outcome::Enrolled(..)))
    };
    assert!(!load(&mut script));
    assert!(!load(&mut script), "being on the roster is not enough");
    script.stalled.clear();
    script.hello(2, 0, None);
    assert!(load(&mut script));
}

#[test]
fn a_storm_costs_each_keeper_about_forty_bytes_a_request_and_the_others_nothing() {
    const STORM: usize = 5_000;
    let random = |number: usize| {
        let hash = blake3::hash(&number.to_le_bytes());
        Pseudonym(*hash.as_bytes().first_chunk().unwrap())
    };
    let mut script = founded();
    script.said.clear();
    script.call(SITES, Call::erase((0..STORM).map(random)));
    script.pass(2_050, &sites(1..=SITES));
    for site in 1..=SITES {
        let bytes = encoded_bytes(&script.copies(site)) / STORM;
        let expected = if site <= 7 { 32..=42 } else { 0..=0 };
        assert!(expected.contains(&bytes), "{bytes} for site {site}");
    }
    let is_page = |said: &&(u16, ToSite)| matches!(said, (1, ToSite::Page { .. }));
    assert!(script.said.iter().filter(is_page).count() <= 2);
}

#[test]
fn a_keeper_that_dies_or_stops_saving_holds_up_no_reply_and_is_replaced() {
    let mut script = founded();
    script.hub.disconnect(1);
    script.stalled.insert(2);
    let reply = script.call(SITES, Call::erase([PATIENT]));
    assert!(matches!(reply, Some(Reply::Accepted(_))));
    script.pass(9_000, &sites(2..=SITES));
    assert_eq!(
        keepers(&script),
        sites(1..=7),
        "a restart may take this long"
    );
    script.pass(5_000, &sites(2..=SITES));
    assert_eq!(keepers(&script), sites(3..=9));
    assert!(
        script
            .receipts(9)
            .iter()
            .any(|copy| copy.request().is_some())
    );
}

#[test]
fn most_members_can_replace_a_quorum_of_keepers_before_a_request_is_refused() {
    let mut script = founded();
    kill(&mut script, 1..=4);
    script.said.clear();
    script.call(SITES, Call::erase([PATIENT]));
    script.pass(2_500, &sites(5..=SITES));
    assert!(matches!(
        replies(&mut script, SITES)[..],
        [Reply::Accepted(_)]
    ));
    assert_eq!(keepers(&script), sites(5..=11));
}

/// Sites 8 to 11 stand in for new keepers that have a long history to fetch. The first to return makes a quorum.
#[test]
fn keepers_that_return_with_the_history_take_back_their_places_if_replies_wait_for_it() {
    for (dead, expected) in [(1..=4, vec![1, 5, 6, 7, 9, 10, 11]), (1..=3, sites(4..=10))] {
        let mut script = founded();
        let (step, short_call) = (20, 4);
        (script.hub).work_within(tamsin_hub_rules::Budget { step, short_call });
        for id in crate::list_receipts::patients(0..100) {
            script.call(SITES, Call::erase([id]));
        }
        script.pass(500, &sites(1..=SITES));
        kill(&mut script, dead.clone());
        script.stalled.extend(8..=SITES);
        while keepers(&script) == sites(1..=7) {
            script.pass(50, &sites(dead.end() + 1..=SITES));
        }
        dead.for_each(|site| script.hello(site, 0, None));
        script.said.clear();
        script.call(SITES, Call::erase([PATIENT]));
        script.pass(500, &sites(1..=SITES));
        assert_eq!(keepers(&script), expected);
        let replies = replies(&mut script, SITES);
        assert!(matches!(replies[..], [Reply::Accepted(_)]), "{replies:?}");
    }
}

/// A ledger that had lost their naming could be surveyed without any of these six.
#[test]
fn new_keepers_confirm_nothing_until_the_former_keepers_or_most_members_know_of_them() {
    let mut script = founded();
    kill(&mut script, 1..=6);
    script.said.clear();
    script.call(SITES, Call::erase([PATIENT]));
    script.pass(6_000, &sites(7..=SITES));
    assert!(keepers(&script).ends_with(&sites(7..=SITES)));
    assert_eq!(replies(&mut script, SITES), [Reply::Unkept]);

    script.hello(1, 0, None);
    let reply = script.call(SITES, Call::erase([PATIENT]));
    assert!(matches!(reply, Some(Reply::Accepted(_))));
}

#[test]
fn a_removal_while_another_keeper_is_down_holds_up_no_request() {
    let mut script = Script::founded(4);
    script.stalled.insert(4);
    script.decide(1, removal(3));
    let reply = script.call(1, Call::erase([PATIENT]));
    assert!(matches!(reply, Some(Reply::Accepted(_))));
    assert_eq!(keepers(&script), [1, 2, 4]);
}

#[test]
fn removing_keepers_that_are_down_does_not_lower_the_quorum() {
    let mut script = Script::founded(7);
    script.stalled.extend(4..=7);
    for site in [6, 7] {
        let (proposal, _) = script.propose(1, removal(site));
        (2..=5).for_each(|site| _ = script.approve(site, proposal));
    }
    assert!(!script.hub.state().belongs(SiteId(7)));
    assert_eq!(script.call(1, Call::erase([PATIENT])), None);
}

/// Three of the five that remain could have recovered a lost history, and one of those may have gone back with it.
#[test]
fn a_survey_just_after_a_removal_hears_enough_of_the_remaining_members() {
    let mut past = Script::founded(6);
    let (proposal, _) = past.propose(1, removal(6));
    (2..=5).for_each(|site| _ = past.approve(site, proposal));
    let removes = |entry: &Entry| {
        entry
            .events
            .iter()
            .any(|event| matches!(event, Event::Enact(_)))
    };
    let length = past.entries.iter().position(removes).unwrap() + 1;
    let mut script = Script::of(unvouched_hub(1, 1, 6, false), &past.entries[..length]);
    assert_eq!(keepers(&script), sites(1..=6));

    let founded = Script::founded(6);
    (3..=6).for_each(|site| script.show(hello_of(&founded, site)));
    script.pass(3 * LEASE_MS, &[]);
    assert!(!is_welcomed(&script, 3));
    script.show(hello_of(&founded, 2));
    assert!(is_welcomed(&script, 3));
}

/// A backup of the lost ledger could be surveyed without any of them.
#[test]
fn a_minority_that_has_recovered_the_ledger_confirms_nothing() {
    let (past, mut lost) = (founded(), founded());
    lost.enrol(1, PATIENT);
    for left in [&[][..], &past.entries] {
        let mut script = Script::started(SITES, left, true);
        (1..=5).for_each(|site| script.show(lost.memory(site)));
        script.pass(LEASE_MS + 500, &[]);
        for site in 1..=5 {
            script.show(lost.memory(site));
            vouch(&mut script, site, &sites(6..=SITES));
        }
        script.pass(LEASE_MS + 500, &[]);
        assert!(script.hub.state().is_halted());
        let reply = script.call(1, Call::erase([PATIENT]));
        assert!(matches!(reply, Some(Reply::Unavailable(_))));
    }
}

#[test]
fn after_a_reboot_five_keepers_and_most_members_go_on_without_the_others() {
    let mut past = founded();
    past.enrol(1, ALIAS);
    past.call(3, add(&[&[PATIENT, UNHELD]]));
    let mut script = rebooted(&past, &sites(3..=9));
    script.call(3, Call::erase([PATIENT, ALIAS]));
    let status = script.status(PATIENT).unwrap();
    assert_eq!((status.stage, status.identifiers), (Stage::Complete, 2));
    assert_eq!(script.status(ALIAS).unwrap().waiting_for, [SiteId(1)]);
}

#[test]
fn a_survey_needs_five_keepers_and_most_members() {
    let past = founded();
    for heard in [sites(4..=SITES), sites(1..=6)] {
        let mut script = rebooted(&past, &heard);
        script.pass(3 * LEASE_MS, &[]);
        assert!(!is_welcomed(&script, 5));
    }
}

#[test]
fn keepers_whose_machines_were_rebooted_end_a_survey_only_all_together() {
    let past = founded();
    let mut script = rebooted(&past, &sites(5..=SITES));
    for site in (1..=4).rev() {
        script.pass(3 * LEASE_MS, &[]);
        assert!(!is_welcomed(&script, 5));
        script.show(Hello {
            witnessed: None,
            ..hello_of(&past, site)
        });
    }
    assert!(is_welcomed(&script, 5));
}

#[test]
fn half_the_hospitals_go_on_once_they_have_removed_the_others() {
    let mut script = Script::founded(4);
    script.stalled.extend(3..=4);
    for site in [4, 3] {
        assert_eq!(script.call(1, Call::erase([PATIENT])), None);
        let (proposal, _) = script.propose(1, removal(site));
        (2..site).for_each(|other| _ = script.approve(other, proposal));
    }
    let reply = script.call(1, Call::erase([PATIENT]));
    assert!(matches!(reply, Some(Reply::Accepted(_))), "{reply:?}");
}

#[test]
fn an_emptied_keeper_is_not_told_that_it_is_whole_until_it_has_its_copies_again() {
    let mut script = Script::founded(3);
    script.call(1, Call::erase([PATIENT]));
    script.bookmarks.remove(&3);
    for is_stalled in [true, false] {
        script.stalled = is_stalled.then_some(3).into_iter().collect();
        script.said.clear();
        script.hello(3, 0, None);
        script.pass(500, &[3]);
        assert_eq!(script.said.contains(&(3, ToSite::Whole)), !is_stalled);
    }
}

#[test]
fn a_newcomer_is_whole_before_it_has_the_copies_only_if_a_quorum_has_them_without_it() {
    for has_every_founder_saved in [true, false] {
        let mut script = Script::founded(3);
        let ticket = crate::histories::invite(&mut script, 4);
        crate::histories::join(&mut script, 4, &ticket);
        script
            .stalled
            .extend((!has_every_founder_saved).then_some(3));
        let reply = script.call(1, Call::erase([PATIENT]));
        assert!(matches!(reply, Some(Reply::Accepted(_))));
        script.stalled.insert(4);
        script.hello(4, 0, None);
        vouch(&mut script, 4, &[]);
        script.pass(500, &[1, 2, 3]);
        assert_eq!(keepers(&script), sites(1..=4));
        script.said.clear();
        script.hello(4, 0, None);
        script.pass(500, &[1, 2, 3, 4]);
        let is_whole = script.said.contains(&(4, ToSite::Whole));
        assert_eq!(is_whole, has_every_founder_saved);
    }
}

#[test]
fn a_newcomer_may_store_nothing_before_it_can_be_told_that_its_disk_is_whole() {
    let mut script = Script::founded(3);
    let ticket = crate::histories::invite(&mut script, 4);
    crate::histories::join(&mut script, 4, &ticket);
    script.hello(4, 0, None);
    vouch(&mut script, 4, &[]);
    script.pass(500, &[1, 2, 3, 4]);
    assert_eq!(keepers(&script), sites(1..=4));
    // The keepers have every head that a load needs, and lack only the copy of a request.
    script.stalled.extend([2, 3, 4]);
    assert_eq!(script.call(1, Call::erase([PATIENT])), None);
    script.said.clear();
    script.hello(4, 0, None);
    assert_eq!(script.call(4, Call::CheckLoad(Vec::new())), None);
    assert!(!script.said.contains(&(4, ToSite::Whole)));
    script.stalled.clear();
    (1..=4).for_each(|site| script.hello(site, 0, None));
    assert_eq!(
        script.call(4, Call::CheckLoad(Vec::new())),
        Some(Reply::Done)
    );
    assert!(script.said.contains(&(4, ToSite::Whole)));
}

#[test]
fn a_restored_site_assumes_a_loss_unless_every_quorum_has_a_site_that_was_not_restored() {
    let past = Script::founded(5);
    for (is_ledger_a_copy, restored, assumes_loss) in
        [(true, 3, true), (true, 2, false), (false, 5, false)]
    {
        let mut script = Script::started(5, &past.entries, is_ledger_a_copy);
        for site in 1..=5 {
            let hello = hello_of(&past, site);
            script.show(Hello {
                may_have_forgotten: site <= restored,
                witnessed: None,
                ..hello
            });
        }
        let state = script.hub.state();
        assert!(!state.is_surveying());
        for site in 1..=5 {
            let is_stale = state.member(SiteId(site)).unwrap().trail.is_stale;
            let expected = assumes_loss && site <= restored;
            assert_eq!(
                (state.has_unknown_loss(SiteId(site)), is_stale),
                (expected, expected)
            );
        }
    }
}

#[test]
fn a_keeper_that_has_yet_to_catch_up_is_not_kept_waiting_as_a_spare() {
    let mut script = Script::founded(7);
    let patients = (0..=u8::MAX).map(|number| Pseudonym([number; 16]));
    script.call(1, Call::erase(patients));
    script.pass(3_000, &[1, 2, 3, 4, 5, 6, 7]);
    script.bookmarks.remove(&7);
    script.said.clear();
    script.hello(7, 0, None);
    script.pass(500, &[1, 2, 3, 4, 5, 6, 7]);
    assert!(script.said.contains(&(7, ToSite::Whole)));
}

#[test]
fn a_keeper_that_was_emptied_or_restored_does_not_count_in_a_survey() {
    let past = founded();
    let emptied = Hello {
        head: None,
        ..hello_of(&past, 3)
    };
    let restored = Hello {
        may_have_forgotten: true,
        ..hello_of(&past, 3)
    };
    for hello in [emptied, restored] {
        let mut script = rebooted(&past, &sites(4..=SITES));
        script.show(hello);
        script.pass(3 * LEASE_MS, &[]);
        assert!(!is_welcomed(&script, 5));
        script.show(hello_of(&past, 2));
        assert!(is_welcomed(&script, 5));
    }
}

#[test]
fn a_loss_is_found_although_one_keeper_went_back_with_the_ledger_and_two_are_down() {
    let (past, mut lost) = (founded(), founded());
    kill(&mut lost, 5..=SITES);
    assert!(lost.call(1, Call::erase([PATIENT])).is_some());
    let mut script = rebooted(&past, &sites(4..=SITES));
    script.show(hello_of(&lost, 3));
    assert!(script.hub.state().is_halted());
}

#[test]
fn hubs_that_are_set_to_wait_for_all_sites_do_not_take_the_keepers_word() {
    let (past, mut hub) = (founded(), hub(1, 1, SITES, false));
    hub.take_precautions(Precautions {
        waits_for_all_sites: true,
        ..Precautions::default()
    });
    let mut script = Script::of(hub, &past.entries);
    (1..SITES).for_each(|site| script.show(hello_of(&past, site)));
    script.pass(3 * LEASE_MS, &[]);
    assert!(!is_welcomed(&script, 1));
}

/// The ledger does not list the absent site's process, which may have joined in lost entries.
#[test]
fn no_fence_is_written_until_any_lease_of_an_absent_site_has_run_out() {
    let mut past = founded();
    past.enrol(SITES, PATIENT);
    let mut script = rebooted(&past, &sites(1..=SITES - 1));
    script.call(1, Call::erase([PATIENT]));
    while script.stage() == Stage::Accepted {
        script.pass(50, &sites(1..=SITES - 1));
        (1..SITES).for_each(|site| script.cosign(site));
    }
    assert!(
        (LEASE_MS..LEASE_MS + 500).contains(&script.now),
        "{}",
        script.now
    );
}

#[test]
fn a_fifth_keeper_that_is_heard_after_the_survey_ends_the_wait_for_the_others() {
    let past = founded();
    let mut script = Script::started(SITES, &past.entries, false);
    (4..=SITES).for_each(|site| script.show(hello_of(&past, site)));
    script.pass(LEASE_MS + 500, &[]);
    script.call(4, Call::erase([PATIENT]));
    assert_eq!(script.stage(), Stage::Fenced);
    script.show(hello_of(&past, 3));
    assert_eq!(script.stage(), Stage::Complete);
}

#[test]
fn a_former_keeper_drops_its_copies_only_once_all_the_keepers_have_them() {
    let is_relieved = |script: &Script| {
        let mut said = script.said.iter();
        said.any(|said| {
            matches!(
                said,
                (
                    1,
                    ToSite::Page {
                        replaces_all: true,
                        ..
                    }
                )
            )
        })
    };
    let mut script = founded();
    script.call(SITES, Call::erase((0..10).map(numbered)));
    script.hub.disconnect(1);
    script.stalled.insert(8);
    script.pass(10_500, &sites(2..=SITES));
    assert_eq!(keepers(&script), sites(2..=8));
    script.hello(1, 0, None);
    assert!(!is_relieved(&script));
    script.stalled.clear();
    script.hello(8, 0, None);
    assert!(is_relieved(&script));
}

#[test]
fn keepers_are_spread_over_the_groups_that_fail_together() {
    let (past, mut hub) = (founded(), hub(1, 1, SITES, false));
    let groups = [1..=6, 7..=9, 10..=12];
    hub.take_precautions(Precautions {
        fail_together: Vec::from(groups.clone().map(|group| group.map(SiteId).collect())),
        ..Precautions::default()
    });
    let mut script = Script::of(hub, &past.entries);
    (1..=SITES).for_each(|site| script.show(hello_of(&past, site)));
    script.pass(20_000, &sites(1..=SITES));
    let chosen = keepers(&script);
    for group in groups {
        let count = chosen.iter().filter(|site| group.contains(site)).count();
        assert!((2..=3).contains(&count), "{chosen:?}");
    }
    script.pass(20_000, &sites(1..=SITES));
    assert_eq!(keepers(&script), chosen);
}

#[test]
fn a_hospital_that_once_failed_to_save_a_page_can_still_become_a_keeper() {
    let mut script = Script::founded(8);
    script.stalled.insert(8);
    script.bookmarks.remove(&8);
    script.hello(8, 0, None);
    script.stalled.clear();
    script.say(8, ToHub::Kept(None));
    script.hub.disconnect(1);
    script.pass(11_000, &sites(2..=8));
    assert_eq!(keepers(&script), sites(2..=8));
}

#[test]
fn hospitals_that_are_gone_for_good_can_be_removed_if_the_hubs_wait_for_all_sites() {
    for waits_for_all_sites in [false, true] {
        let (past, mut hub) = (Script::founded(7), hub(1, 1, 7, false));
        hub.take_precautions(Precautions {
            waits_for_all_sites,
            ..Precautions::default()
        });
        let mut script = Script::of(hub, &past.entries);
        (1..=7).for_each(|site| script.show(hello_of(&past, site)));
        script.stalled.extend(3..=7);
        for site in (3..=7).rev() {
            assert_eq!(script.call(1, Call::erase([PATIENT])), None);
            let (proposal, _) = script.propose(1, removal(site));
            (2..site).for_each(|other| _ = script.approve(other, proposal));
        }
        let reply = script.call(1, Call::erase([PATIENT]));
        assert_eq!(reply.is_some(), waits_for_all_sites, "{reply:?}");
    }
}

#[test]
fn a_storms_copies_go_to_five_keepers_first_and_to_a_sixth_as_soon_as_one_is_slow() {
    let mut script = founded();
    let served = |script: &Script| {
        let has_copies = |&site: &u16| !script.copies(site).is_empty();
        Vec::from_iter((1..=7).filter(has_copies))
    };
    script.stalled.extend([1, 2]);
    assert_eq!(
        script.call(SITES, Call::erase((0..1_000).map(numbered))),
        None
    );
    assert_eq!(served(&script), sites(1..=5));
    script.pass(550, &sites(1..=SITES));
    assert!(matches!(
        replies(&mut script, SITES)[..],
        [.., Reply::Accepted(_)]
    ));

    let mut script = founded();
    let reply = script.call(SITES, Call::erase((0..1_000).map(numbered)));
    assert!(matches!(reply, Some(Reply::Accepted(_))));
    assert_eq!(served(&script), sites(1..=5));
    script.pass(2_050, &sites(1..=SITES));
    assert_eq!(served(&script), sites(1..=7));
}

#[test]
fn while_a_handover_is_stuck_the_status_names_the_former_keepers_that_could_end_it() {
    let mut script = Script::founded(4);
    let (proposal, _) = script.propose(1, removal(4));
    script.approve(3, proposal);
    kill(&mut script, 3..=4);
    script.approve(2, proposal);
    let keepers = script.hub.keepers(script.now).unwrap();
    assert_eq!(
        (keepers.failing, keepers.quorum),
        (vec![SiteId(3), SiteId(4)], 3)
    );
}

/// The hub is asked `query` by site 1, and answers with `answer`. Returns what the site hears in 6 s.
pub fn reply_to(script: &mut Script, query: Query, answer: Answer) -> Reply {
    script.said.clear();
    script.call(1, Call::Query(query));
    script.hub.answer(script.now, 1, 0, Reply::Answer(answer));
    script.pass(6_000, &[1]);
    replies(script, 1).remove(0)
}

/// One erasure is complete and saved. Then two of three hospitals die, and another becomes complete.
fn with_an_unsaved_erasure() -> Script {
    let mut script = Script::founded(3);
    script.call(1, Call::erase([UNHELD]));
    kill(&mut script, 2..=3);
    script.call(1, Call::erase([PATIENT]));
    assert_eq!(script.stage(), Stage::Complete);
    script
}

#[test]
fn what_a_quorum_has_saved_is_still_reported_after_a_request_that_none_could_save() {
    let mut script = with_an_unsaved_erasure();
    for (erasure, is_saved) in [(UNHELD, true), (PATIENT, false), (ALIAS, false)] {
        let (pseudonyms, wait) = (vec![erasure], None);
        let statuses = script.hub.state().status_list(SiteId(1), &pseudonyms);
        let lookup = (
            Query::Erasures { pseudonyms, wait },
            Answer::Erasures(statuses),
        );
        let proof = Answer::Proof(Default::default());
        for (query, answer) in [lookup, (Query::Proof(Wanted::Certificate(erasure)), proof)] {
            let reply = reply_to(&mut script, query, answer);
            assert_eq!(reply != Reply::Unkept, is_saved, "{erasure}");
        }
    }
}

#[test]
fn no_count_trail_or_list_of_drafts_shows_an_erasure_that_no_quorum_has_saved() {
    let mut script = with_an_unsaved_erasure();
    let counts = |script: &Script| {
        let network = script.hub.overview(script.now, script.now).network();
        let charted = network.waits.iter().map(|period| period.completed);
        (network.backlog.complete, charted.sum::<u64>())
    };
    assert_eq!(counts(&script), (1, 1));
    let page = script.hub.state().trail_page(SiteId(1), None).unwrap();
    for (query, answer) in [
        (Query::Trail(None), Answer::Trail(page)),
        (Query::Drafts(None), Answer::Drafts(Vec::new())),
    ] {
        assert_eq!(reply_to(&mut script, query, answer), Reply::Unkept);
    }
    script.hello(2, 0, None);
    assert_eq!(counts(&script), (2, 2));
}

pub fn is_granted_a_lease(script: &mut Script, site: u16, awake: &[u16]) -> bool {
    script.said.clear();
    script.pass(20_000, awake);
    let mut said = script.said.iter();
    said.any(|(to, message)| *to == site && matches!(message, ToSite::Grant { .. }))
}

/// To itself, a hub that was resumed from a snapshot of its memory is one whose sessions have all fallen
/// silent. Site 1 was down while the lost entries fenced an erasure, and the other two are down now.
#[test]
fn a_hub_that_is_resumed_with_its_memory_grants_no_lease_until_it_has_heard_the_keepers() {
    let running = || {
        let mut script = Script::founded(3);
        script.enrol(2, PATIENT);
        script.pass(15_000, &[1, 2, 3]);
        script
    };
    let mut lost = running();
    lost.call(2, Call::erase([PATIENT]));
    for is_lost in [true, false] {
        let mut resumed = running();
        resumed.pass(50, &[]);
        resumed.show(hello_of(&resumed, 1));
        assert!(!is_granted_a_lease(&mut resumed, 1, &[1]));
        let unknown = resumed.hub.state().status_list(SiteId(1), &[PATIENT]);
        let (pseudonyms, wait) = (vec![PATIENT], None);
        let lookup = Query::Erasures { pseudonyms, wait };
        assert_eq!(
            reply_to(&mut resumed, lookup, Answer::Erasures(unknown)),
            Reply::Unkept
        );
        let keeper = hello_of(if is_lost { &lost } else { &resumed }, 2);
        resumed.show(keeper);
        assert_eq!(resumed.hub.state().is_halted(), is_lost);
        assert_eq!(is_granted_a_lease(&mut resumed, 1, &[1, 2]), !is_lost);
    }
}

#[test]
fn without_the_keepers_a_site_whose_lease_or_whose_peers_link_is_unbroken_goes_on_serving() {
    let mut script = Script::founded(5);
    script.pass(15_000, &sites(1..=5));
    kill(&mut script, 1..=3);
    script.show(hello_of(&script, 4));
    assert!(is_granted_a_lease(&mut script, 4, &[4, 5]));

    kill(&mut script, 4..=5);
    script.hub.connect(5, key(5).verifying_key());
    let asked_at = script.now;
    script.say(5, ToHub::Renew { asked_at });
    script.say(5, ToHub::Hello(hello_of(&script, 5)));
    assert!(is_granted_a_lease(&mut script, 5, &[5]));
}

#[test]
fn a_site_that_cannot_read_its_copies_says_so_and_does_not_vouch() {
    let past = Script::founded(3);
    let mut script = Script::started(3, &[], true);
    script.show(past.memory(2));
    let mut site = RealSite::remembering(&past, 1);
    crate::real_site::consent(&mut site.rules, &[]);
    site.connect(&mut script);
    site.step(&mut script);
    let unreadable = site::Recalled::Unreadable("copies".into());
    site.rules.recalled(unreadable);
    let trouble = site::Trouble::Unreadable("copies".into());
    assert_eq!(site.rules.trouble(), Some(trouble));
    assert!(matches!(
        site.rules.take_outputs().pop(),
        Some(site::Output::Hangup)
    ));
    assert!(script.hub.state().awaited().any(|site| site == SiteId(1)));
}

#[test]
fn an_emptied_keeper_does_not_vouch_for_a_resumed_hub_even_once_it_has_saved_its_pages() {
    let mut resumed = Script::founded(3);
    resumed.pass(15_000, &[1, 2, 3]);
    resumed.pass(50, &[]);
    for may_have_forgotten in [true, false] {
        resumed.show(Hello {
            may_have_forgotten,
            ..hello_of(&resumed, 2)
        });
        resumed.show(hello_of(&resumed, 1));
        assert!(!is_granted_a_lease(&mut resumed, 1, &[1, 2]));
    }
    resumed.show(hello_of(&resumed, 3));
    assert!(is_granted_a_lease(&mut resumed, 1, &[1, 2, 3]));
}

#[test]
fn a_new_leader_that_hears_no_quorum_counts_no_complete_erasure_as_open() {
    let mut past = Script::founded(3);
    past.call(1, Call::erase([UNHELD]));
    let mut script = Script::started(3, &past.entries, false);
    script.bookmarks.clone_from(&past.bookmarks);
    script.show(hello_of(&past, 1));
    script.pass(500, &[]);
    let backlog = script.hub.overview(script.now, script.now).backlog();
    assert_eq!((backlog.complete, backlog.open), (1, 0));
}

#[test]
fn an_old_status_does_not_show_that_an_unsaved_erasure_has_ended_its_draft() {
    let mut script = Script::founded(3);
    script.call(1, Call::erase([PATIENT]));
    script.call(1, add(&[&[PATIENT, ALIAS]]));
    kill(&mut script, 2..=3);
    for (erased, is_answered) in [(UNHELD, true), (ALIAS, false)] {
        script.call(1, Call::erase([erased]));
        script.pass(6_000, &[1]);
        let certificate = Query::Proof(Wanted::Certificate(PATIENT));
        let reply = reply_to(&mut script, certificate, Answer::Proof(Default::default()));
        assert_eq!(reply != Reply::Unkept, is_answered);
    }
}

#[test]
fn a_site_that_gets_no_lease_for_want_of_keepers_says_so_and_still_sends_its_requests() {
    let mut script = Script::founded(3);
    script.pass(15_000, &[1, 2, 3]);
    kill(&mut script, 1..=3);
    script.pass(50, &[]);
    let mut site = RealSite::remembering(&script, 1);
    site.connect(&mut script);
    site.rules.purged(script.now, Vec::new());
    let trouble_after_a_while = |site: &mut RealSite, script: &mut Script| {
        for _ in 0..80 {
            script.pass(50, &[]);
            site.rules.advance(script.now, &Empty);
            site.step(script);
        }
        site.rules.trouble().map(|it| it.to_string())
    };
    let trouble = trouble_after_a_while(&mut site, &mut script);
    assert!(trouble.is_some_and(|trouble| trouble.contains("start site-2,site-3")));
    let request = ClientRequest::Erase(vec![PATIENT.into()]);
    site.rules.submit(script.now, request);
    assert!(trouble_after_a_while(&mut site, &mut script).is_some());
    assert!(script.status(PATIENT).is_some());

    script.show(hello_of(&script, 2));
    assert_eq!(trouble_after_a_while(&mut site, &mut script), None);
}

#[test]
fn the_keepers_get_a_receipt_for_a_sites_start() {
    let mut script = Script::founded(3);
    kill(&mut script, 3..=3);
    script.hub.connect(3, key(3).verifying_key());
    script.say(3, ToHub::Hello(hello_of(&script, 3)));
    assert!(is_granted_a_lease(&mut script, 3, &[3]));
    let mut receipts = script.readable(1).into_iter();
    assert!(receipts.any(|receipt| matches!(receipt.subject, Subject::Start(_))));
}

#[test]
fn the_last_keeper_gets_a_lease_again_once_the_removed_ones_are_heard_though_they_save_nothing() {
    let mut script = Script::founded(3);
    script.pass(15_000, &[1, 2, 3]);
    script.stalled.extend(2..=3);
    for removed in [3, 2] {
        let (proposal, _) = script.propose(1, removal(removed));
        script.approve(2, proposal);
        assert!(!script.hub.state().belongs(SiteId(removed)));
    }
    kill(&mut script, 1..=3);
    script.pass(3 * LEASE_MS, &[]);
    for site in 1..=3 {
        script.show(hello_of(&script, site));
        let awake = Vec::from_iter(1..=site);
        assert_eq!(is_granted_a_lease(&mut script, 1, &awake), site == 3);
    }
}
