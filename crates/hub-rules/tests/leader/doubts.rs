//! A hub that cannot be sure that its ledger is whole.

use tamsin_protocol::*;

use crate::copies::with_two_away;
use crate::links::{UNHELD, add, change, withdraw};
use crate::script::*;

const ABSENT: u16 = 3;

/// A hub has started on `entries`, and has listened for a whole lease to all sites but the third.
pub fn started_without_a_site(entries: &[Entry], restored: bool) -> Script {
    let mut script = Script::started(3, entries, restored);
    for site in [HOLDER, BYSTANDER] {
        match restored {
            true => greet_without_being_a_copy(&mut script, site),
            false => script.hello(site, 0, None),
        }
    }
    script.pass(LEASE_MS + 500, &[]);
    script
}

/// `site` counts as no keeper, but its witness shows that it was not restored along with the hub.
fn greet_without_being_a_copy(script: &mut Script, site: u16) {
    script.show(Hello {
        configuration: None,
        recovering: false,
        may_have_forgotten: true,
        ..script.memory(site)
    });
}

pub fn is_welcomed(script: &Script, site: u16) -> bool {
    (script.said.iter()).any(|(to, said)| *to == site && matches!(said, ToSite::Welcome(_)))
}

pub fn vouch(script: &mut Script, site: u16, excused: &[u16]) {
    let excused = excused.iter().copied().map(SiteId).collect();
    script.call(site, Call::Vouch { excused });
}

#[test]
fn a_hub_that_knows_itself_for_a_copy_answers_nobody_until_it_has_heard_every_member() {
    let mut script = started_without_a_site(&Script::founded(3).entries, true);
    script.pass(10 * LEASE_MS, &[]);
    assert!(!is_welcomed(&script, HOLDER) && !is_welcomed(&script, BYSTANDER));

    // Nothing was lost, so no operator is needed, and no certificate will speak of a recovery.
    script.hello(ABSENT, 0, None);
    script.erase();
    assert_eq!(script.stage(), Stage::Complete);
    assert_eq!(script.hub.state().epoch(), 0);
}

#[test]
fn the_wait_of_a_copy_outlasts_the_hub_that_began_it() {
    let copy = Script::started(3, &Script::founded(3).entries, true);
    let script = started_without_a_site(&copy.entries, false);
    assert!(!is_welcomed(&script, HOLDER));
}

#[test]
fn an_operator_can_end_the_wait_of_a_copy_and_the_absent_site_then_holds_everyone() {
    let mut script = started_without_a_site(&Script::founded(3).entries, true);
    script.show(script.memory(HOLDER));
    assert!(script.hub.state().is_halted());
    vouch(&mut script, BYSTANDER, &[]);
    vouch(&mut script, HOLDER, &[ABSENT]);
    script.pass(LEASE_MS + 500, &[]);
    script.hello(HOLDER, 0, None);
    script.hello(BYSTANDER, 0, None);
    script.erase();
    script.decide(HOLDER, removal(ABSENT));
    assert_eq!(script.stage(), Stage::Fenced);
}

/// It cannot start before its application is answered, and a leader that waits answers none.
#[test]
fn a_newcomer_that_never_heard_of_its_admission_ends_the_wait_of_a_copy_by_joining_again() {
    let (ticket, newcomer) = (Ticket(key(103)), key(ABSENT).verifying_key());
    let join = |script: &mut Script, has_never_run| {
        let mut application = ticket.application("test", &newcomer, None);
        application.has_never_run = has_never_run;
        script.hub.disconnect(ABSENT.into());
        script.hub.connect(ABSENT.into(), newcomer);
        script.say(ABSENT, ToHub::Apply(application));
        let mut said = script.said.iter();
        said.any(|said| matches!(said, (ABSENT, ToSite::Decision(Ok(_)))))
    };
    let copy_of = |before: &Script| {
        let mut script = Script::started(2, &before.entries, true);
        script.hello(HOLDER, 0, None);
        script.hello(BYSTANDER, 0, None);
        script.pass(LEASE_MS + 500, &[]);
        script
    };
    let mut before = Script::founded(2);
    before.decide(HOLDER, ticket.invitation(None, Succession::New, [0; 32]));
    assert!(join(&mut before, true));

    // A site that has run may have seen entries that the copy lacks.
    let mut script = copy_of(&before);
    assert!(!join(&mut script, false) && !is_welcomed(&script, HOLDER));
    assert!(join(&mut script, true) && is_welcomed(&script, HOLDER));
    assert_eq!(script.hub.state().epoch(), 0);
    // Only its site can say whom it holds.
    script.erase();
    assert_eq!(script.stage(), Stage::Fenced);

    // Here the ledger knows better than the applicant, whose folder must be an old one.
    before.hello(ABSENT, 0, None);
    assert_eq!(before.enrol(ABSENT, PATIENT), Some(Reply::Done));
    let mut script = copy_of(&before);
    assert!(!join(&mut script, true) && !is_welcomed(&script, HOLDER));
}

#[test]
fn a_first_start_is_no_copy() {
    assert!(is_welcomed(&started_without_a_site(&[], true), HOLDER));
}

#[test]
fn after_any_cold_start_a_site_that_is_not_heard_holds_everyone_until_it_is() {
    let before = Script::founded(3);
    let mut script = started_without_a_site(&before.entries, false);
    script.erase();
    script.pass(10 * LEASE_MS, &[HOLDER, BYSTANDER]);
    let status = script.hub.state().status(PATIENT).unwrap();
    assert_eq!(
        (status.stage, status.purged_ms, status.waiting_for),
        (Stage::Fenced, None, vec![SiteId(ABSENT)])
    );
    script.hello(ABSENT, 0, Some(before.head(99)));
    assert_eq!(script.stage(), Stage::Complete);
}

/// Its mirror may have records that the lost entries enrolled.
#[test]
fn a_site_that_was_not_heard_and_has_lost_its_memory_must_say_whom_it_holds() {
    let (mut before, earlier) = (Script::founded(3), Pseudonym([8; 16]));
    before.call(BYSTANDER, Call::erase([earlier]));
    let mut script = started_without_a_site(&before.entries, false);
    script.erase();
    script.hello(ABSENT, 0, None);
    assert_eq!(script.stage(), Stage::Fenced);
    let refusal = Reply::Erased(vec![earlier]);
    assert_eq!(script.restore(ABSENT, earlier), Some(refusal));
    assert_eq!(script.restore(ABSENT, PATIENT), Some(Reply::Done));
    vouch(&mut script, ABSENT, &[]);
    let status = script.hub.state().status(PATIENT).unwrap();
    assert_eq!(
        (status.waiting_for, status.unknown),
        (vec![SiteId(ABSENT)], vec![])
    );
}

#[test]
fn a_site_with_records_that_its_head_does_not_cover_is_not_taken_for_heard() {
    let before = Script::founded(3);
    let hello = Hello {
        recovering: false,
        has_unnoted_records: true,
        ..before.memory(ABSENT)
    };
    let mut in_time = Script::started(3, &before.entries, true);
    greet_without_being_a_copy(&mut in_time, HOLDER);
    greet_without_being_a_copy(&mut in_time, BYSTANDER);
    for mut script in [in_time, started_without_a_site(&before.entries, false)] {
        script.show(hello.clone());
        script.erase();
        assert_eq!(script.stage(), Stage::Fenced);
        vouch(&mut script, ABSENT, &[]);
        assert_eq!(script.stage(), Stage::Complete);
    }
}

#[test]
fn a_leader_that_doubts_the_ledger_listens_to_the_members_again() {
    let mut script = Script::founded(3);
    script.hub.doubt_ledger();
    script.write_all();
    assert!(!script.hub.is_leading());
    script.hub.observe(script.now, &[], 0);
    script.write_all();
    assert!(script.hub.state().is_surveying());
}

/// What it read last is from before its pause, and says nothing of the leader.
#[test]
fn a_follower_that_doubts_the_ledger_looks_for_a_leader_before_it_takes_over() {
    const WAKES_AT: Millis = 10_000;
    let mut hub = hub(2, 5, 3, false);
    hub.observe(0, &Script::founded(3).entries, 0);
    (1..20).for_each(|heartbeat| hub.observe(0, &[], heartbeat));
    hub.doubt_ledger();
    for now in [WAKES_AT, WAKES_AT + 100] {
        hub.observe(now, &[], 19);
        assert!(hub.next_write(now, now).is_none(), "it starts cold");
    }
    assert!(hub.next_write(2 * WAKES_AT, 2 * WAKES_AT).is_some());
}

#[test]
fn a_site_that_was_not_heard_and_shows_a_loss_is_not_taken_for_heard() {
    let mut lost = Script::founded(3);
    let snapshot = lost.entries.clone();
    lost.enrol(ABSENT, PATIENT);
    let mut script = started_without_a_site(&snapshot, false);
    script.erase();
    script.show(lost.memory(ABSENT));
    assert!(script.hub.state().is_halted());
    assert_eq!(script.stage(), Stage::Fenced);
}

#[test]
fn removing_a_hospital_that_died_before_a_restart_lets_erasures_complete_again() {
    let mut before = Script::founded(3);
    let its_own = Pseudonym([8; 16]);
    before.enrol(ABSENT, its_own);
    let mut script = started_without_a_site(&before.entries, false);
    script.call(BYSTANDER, Call::erase([PATIENT, its_own]));
    assert_eq!(script.stage(), Stage::Fenced);
    script.decide(HOLDER, removal(ABSENT));
    assert_eq!(script.stage(), Stage::Complete);

    let mut script = started_without_a_site(&script.entries, true);
    let later = Pseudonym([9; 16]);
    script.call(BYSTANDER, Call::erase([later]));
    let stage = |id| script.hub.state().status(id).unwrap().stage;
    assert_eq!(stage(later), Stage::Complete);
    assert!(stage(its_own) < Stage::Complete);
}

/// No lost entry can have enrolled a patient whom the surviving ones had erased.
#[test]
fn a_cold_start_holds_up_no_erasure_whose_holders_were_settled() {
    let mut before = Script::founded(3);
    before.enrol(HOLDER, PATIENT);
    before.erase();
    let mut script = started_without_a_site(&before.entries, false);
    script.attest(HOLDER);
    script.pass(3 * LEASE_MS, &[HOLDER, BYSTANDER]);
    assert_eq!(script.stage(), Stage::Complete);
}

#[test]
fn a_hub_that_saw_heartbeats_while_it_replayed_finishes_the_survey_of_the_last_leader() {
    let founded = Script::founded(3).entries;
    let surveying = Script::started(3, &founded, false).entries;
    let mut script = Script {
        wall_ahead_ms: 0,
        bookmarks: Default::default(),
        unanswered: Default::default(),
        queries: Vec::new(),
        orders: Vec::new(),
        sites_ahead_ms: 0,
        stalled: Default::default(),
        real: Default::default(),
        hub: hub(2, 3, 3, false),
        now: 0,
        said: Vec::new(),
        entries: surveying.clone(),
    };
    script.hub.observe(0, &founded, 0);
    (1..20).for_each(|heartbeat| script.hub.observe(0, &[], heartbeat));
    script.hub.observe(0, &surveying[founded.len()..], 20);
    script.pass(3_000, &[]);
    assert!(script.hub.is_leading());
    script.hello(HOLDER, 0, None);
    assert!(!is_welcomed(&script, HOLDER));
}

/// The oldest version that the newest lease of `site` covers, if it has been granted one.
fn leased_from(script: &Script, site: u16) -> Option<LogIndex> {
    script.said.iter().rev().find_map(|said| match said {
        (to, ToSite::Grant { watermark, .. }) if *to == site => Some(*watermark),
        _ => None,
    })
}

/// The log index of the newest version that was sent.
fn newest_version(script: &Script) -> Option<LogIndex> {
    script.said.iter().rev().find_map(|(_, said)| match said {
        ToSite::Version { version, .. } => Some(version.log_index),
        _ => None,
    })
}

/// Lost entries may have completed an erasure at the holder, while the bystander was cut off.
#[test]
fn no_lease_covers_a_version_with_the_shards_of_a_site_that_was_not_heard() {
    let before = Script::new();
    let mut script = Script::started(2, &before.entries, false);
    script.hello(BYSTANDER, 0, Some(before.head(99)));
    script.pass(LEASE_MS + 500, &[]);
    script.offer(BYSTANDER, 0, "without");
    script.pass(500, &[BYSTANDER]);
    let leased_from = leased_from(&script, BYSTANDER);
    assert!(newest_version(&before) < leased_from, "the old one serves");
    assert!(leased_from <= newest_version(&script) && !script.is_included(HOLDER));
}

/// A hub has started cold on a ledger of four sites, and has heard only the first two.
fn started_with_half_the_sites() -> (Script, Script) {
    let mut before = Script::founded(4);
    before.enrol(HOLDER, PATIENT);
    let mut script = Script::started(4, &before.entries, false);
    (1..=2).for_each(|site| script.hello(site, 0, Some(before.head(99))));
    script.pass(2 * LEASE_MS, &[]);
    (before, script)
}

#[test]
fn nothing_is_served_or_loaded_after_a_cold_start_until_most_members_are_heard() {
    let (before, mut script) = started_with_half_the_sites();
    let newcomer = Pseudonym([8; 16]);
    assert!(!is_welcomed(&script, HOLDER) && !is_welcomed(&script, BYSTANDER));

    script.hello(3, 0, Some(before.head(99)));
    script.pass(500, &[BYSTANDER]);
    assert!(leased_from(&script, BYSTANDER).is_some());
    assert_eq!(script.enrol(BYSTANDER, newcomer), Some(Reply::Done));
}

#[test]
fn operators_cannot_go_on_without_half_the_members() {
    let (_, mut script) = started_with_half_the_sites();
    script.show(script.memory(HOLDER));
    assert!(script.hub.state().is_halted());
    script.hello(BYSTANDER, 0, None);
    (1..=2).for_each(|site| vouch(&mut script, site, &[3, 4]));
    script.pass(LEASE_MS + 500, &[]);
    assert!(script.hub.state().is_halted());
    script.hello(3, 0, None);
    vouch(&mut script, 3, &[]);
    script.hello(HOLDER, 0, None);
    script.pass(500, &[HOLDER]);
    assert!(leased_from(&script, HOLDER).is_some());
}

#[test]
fn consent_to_go_on_without_most_members_outlasts_the_survey() {
    let before = Script::founded(3);
    let mut script = Script::started(3, &before.entries, false);
    script.show(before.memory(HOLDER));
    script.pass(LEASE_MS + 500, &[]);
    assert!(script.hub.state().is_halted(), "the consent was dropped");

    // With most members there, nothing needs it.
    let mut script = Script::started(3, &before.entries, false);
    (1..=2).for_each(|site| script.show(before.memory(site)));
    script.pass(LEASE_MS + 500, &[]);
    assert!(is_welcomed(&script, HOLDER) && !script.hub.state().is_halted());
}

#[test]
fn a_survey_goes_on_without_a_member_only_once_the_hubs_vouch_for_that_very_start() {
    let first = Script::started(3, &Script::founded(3).entries, false);
    let (earlier_start, _) = first.hub.state().to_vouch_for().unwrap();
    let mut script = Script::of(unvouched_hub(1, 1, 3, false), &first.entries);
    script.hub.vouch(earlier_start);
    script.hello(HOLDER, 0, None);
    script.hello(BYSTANDER, 0, None);
    script.pass(10 * LEASE_MS, &[]);
    assert!(!is_welcomed(&script, HOLDER) && !script.hub.trusts_ledger());

    let (start, _) = script.hub.state().to_vouch_for().unwrap();
    script.hub.vouch(start);
    script.pass(100, &[]);
    assert!(is_welcomed(&script, HOLDER) && script.hub.trusts_ledger());
}

/// Any of them may have gone on to end an earlier survey, in entries that are lost. One that leads
/// only after the last cold start cannot have, and may have been rebooted.
#[test]
fn every_hub_that_led_from_just_before_a_survey_until_the_last_cold_start_must_vouch() {
    let mut state = Script::founded(3).hub.state().clone();
    let mut leaders_after = |events| {
        state.apply(&Entry { time_ms: 0, events });
        state.to_vouch_for().map(|(_, leaders)| leaders.to_vec())
    };
    let lead = |hub| Event::Lead { hub, run: 0 };
    assert_eq!(leaders_after(vec![lead(2)]), None);
    assert_eq!(leaders_after(vec![Event::Survey, lead(3)]).unwrap(), [2]);
    assert_eq!(leaders_after(vec![lead(4)]).unwrap(), [2]);
    let again = leaders_after(vec![Event::Survey, lead(5)]);
    assert_eq!(again.unwrap(), [2, 3, 4]);
    assert_eq!(
        leaders_after(vec![Event::Surveyed { unheard: vec![] }]),
        None
    );
    assert_eq!(leaders_after(vec![Event::Survey, lead(1)]).unwrap(), [5]);
}

#[test]
fn a_hub_that_was_rolled_back_in_place_serves_no_fenced_patient() {
    let mut lost = Script::new();
    let snapshot = lost.entries.clone();
    lost.hub.disconnect(HOLDER.into());
    lost.erase();
    lost.pass(2 * LEASE_MS, &[BYSTANDER]);
    assert_eq!(lost.stage(), Stage::Fenced);

    let mut script = Script::of(unvouched_hub(1, 1, 2, false), &snapshot);
    script.hello(HOLDER, 0, None);
    script.pass(LEASE_MS + 500, &[]);
    script.offer(HOLDER, 0, "with the patient");
    script.pass(2 * LEASE_MS, &[HOLDER]);
    let is_leased = (script.said.iter()).any(|(_, said)| matches!(said, ToSite::Grant { .. }));
    assert!(
        !(is_leased && script.is_included(HOLDER)),
        "a site is leased a version that saw a fenced patient"
    );
}

/// It went on as a member once its removal was lost, so newer lost entries may have enrolled for it.
#[test]
fn a_lost_removal_that_returns_in_a_survey_does_not_end_the_wait_for_that_hospital() {
    let mut lost = Script::founded(3);
    let backup = lost.entries.clone();
    lost.decide(HOLDER, removal(ABSENT));
    let mut recovered = Script::started(3, &backup, false);
    recovered.show(Hello {
        configuration: None,
        ..lost.memory(BYSTANDER)
    });
    for site in [HOLDER, ABSENT] {
        recovered.hello(site, 0, None);
    }
    (1..=3).for_each(|site| vouch(&mut recovered, site, &[]));
    recovered.pass(LEASE_MS + 500, &[]);
    assert!(!recovered.hub.state().is_halted());

    let mut script = Script::started(3, &recovered.entries, false);
    script.show(lost.memory(HOLDER));
    script.hello(BYSTANDER, 0, None);
    vouch(&mut script, HOLDER, &[]);
    script.erase();
    script.pass(2 * LEASE_MS, &[HOLDER, BYSTANDER]);
    let status = script.hub.state().status(PATIENT).unwrap();
    assert_eq!(
        (status.stage, status.waiting_for),
        (Stage::Fenced, vec![SiteId(ABSENT)])
    );
}

/// A site stamps its folder then, and must not be taken for a copy once it has confirmed records.
#[test]
fn a_site_hears_that_the_ledger_is_whole_before_its_first_load() {
    let mut script = Script::founded(2);
    script.hello(HOLDER, 0, None);
    script.said.clear();
    script.call(HOLDER, Call::CheckLoad(Vec::new()));
    let said = script.said.iter().filter(|(to, _)| *to == HOLDER);
    let mut before = said.take_while(|(_, said)| !matches!(said, ToSite::Reply(..)));
    assert!(before.any(|(_, said)| matches!(said, ToSite::Whole)));
}

/// The ledger of five hospitals is lost, and only what the bystander can read of it returns.
pub fn recovered_without_the_holder(lost: &Script) -> Script {
    let mut script = Script::started(5, &[], false);
    (1..=5).for_each(|site| script.show(lost.memory(site)));
    script.call(BYSTANDER, Call::RestoreRequests(lost.readable(BYSTANDER)));
    (2..=5).for_each(|site| vouch(&mut script, site, &[HOLDER]));
    script.pass(LEASE_MS + 500, &[]);
    script
}

/// The links were made in a time of doubt, so only a remark can show that they precede the request.
#[test]
fn a_request_that_returns_alone_follows_its_links_to_an_earlier_erasure_and_beyond() {
    let beyond = Pseudonym([77; 16]);
    let mut lost = with_two_away(&Script::founded(5));
    lost.call(BYSTANDER, add(&[&[PATIENT, UNHELD], &[UNHELD, beyond]]));
    lost.call(HOLDER, Call::erase([UNHELD]));
    lost.erase();

    let script = recovered_without_the_holder(&lost);
    assert!(script.hub.state().erasures().is_resolved(PATIENT));
    assert!(script.status(UNHELD).is_some() && script.status(beyond).is_some());
}

/// When the request was made, the first link still stood, since the ledger had lost its withdrawal.
#[test]
fn a_request_follows_a_restored_link_although_an_older_withdrawal_returns_with_it() {
    let mut first = Script::founded(5);
    first.call(BYSTANDER, add(&[&[PATIENT, UNHELD]]));
    let mut lost = with_two_away(&first);
    first.call(ABSENT, withdraw(&[PATIENT, UNHELD]));
    lost.call(BYSTANDER, change(LinkAction::Restore, &[[PATIENT, UNHELD]]));
    lost.erase();

    let mut script = Script::started(5, &[], false);
    (1..=5).for_each(|site| script.show(lost.memory(site)));
    script.call(ABSENT, Call::RestoreRequests(first.readable(ABSENT)));
    script.call(BYSTANDER, Call::RestoreRequests(lost.readable(BYSTANDER)));
    (1..=5).for_each(|site| vouch(&mut script, site, &[]));
    script.pass(LEASE_MS + 500, &[]);
    assert!(script.hub.state().erasures().is_resolved(PATIENT));
    assert!(script.status(UNHELD).is_some(), "the link became a draft");
}
