//! A ledger that has lost entries.

use tamsin_protocol::*;

use crate::script::*;

fn vouch(script: &mut Script, site: u16, excused: &[u16]) {
    script.call(
        site,
        Call::Vouch {
            excused: excused.iter().copied().map(SiteId).collect(),
        },
    );
}

/// The ledger goes back to before the holder enrolled the patient, and is recovered without the
/// holder.
fn recovered_without_the_holder() -> (Script, Hello) {
    let mut lost = Script::founded(3);
    let backup = lost.entries.clone();
    lost.enrol(HOLDER, PATIENT);
    let mut script = Script::started(3, &backup, false);
    (BYSTANDER..=3).for_each(|site| script.show(lost.memory(site)));
    script.pass(LEASE_MS + 500, &[]);
    (BYSTANDER..=3).for_each(|site| vouch(&mut script, site, &[HOLDER]));
    assert!(!script.hub.state().is_halted());
    (BYSTANDER..=3).for_each(|site| script.hello(site, 0, None));
    (script, lost.memory(HOLDER))
}

#[test]
fn a_site_that_a_recovery_left_out_holds_everyone_until_it_has_restored_its_roster() {
    let (mut script, memory) = recovered_without_the_holder();
    let stranger = Pseudonym([8; 16]);
    script.call(BYSTANDER, Call::erase([PATIENT, stranger]));
    script.pass(10 * LEASE_MS, &[BYSTANDER]);
    let status = |script: &Script, pseudonym| {
        script
            .hub
            .state()
            .status(pseudonym)
            .map(|is| (is.stage, is.waiting_for))
    };
    assert_eq!(
        status(&script, PATIENT),
        Some((Stage::Fenced, vec![SiteId(HOLDER)]))
    );
    assert_eq!(status(&script, stranger), status(&script, PATIENT));

    script.show(memory);
    assert!(
        !script.hub.state().is_halted(),
        "the loss that it knows of is known"
    );
    script.restore(HOLDER, PATIENT);
    vouch(&mut script, HOLDER, &[]);
    assert_eq!(status(&script, stranger), Some((Stage::Complete, vec![])));
    assert_eq!(
        status(&script, PATIENT),
        Some((Stage::Fenced, vec![SiteId(HOLDER)]))
    );
    script.attest(HOLDER);
    script.pass(2 * LEASE_MS, &[HOLDER, BYSTANDER]);
    assert_eq!(script.stage(), Stage::Complete);
}

#[test]
fn a_founder_that_has_never_been_heard_may_hold_anyone() {
    let mut script = Script::started(2, &[], false);
    script.hello(BYSTANDER, 0, None);
    script.pass(LEASE_MS + 500, &[]);
    vouch(&mut script, BYSTANDER, &[HOLDER]);
    script.erase();
    assert_eq!(script.stage(), Stage::Fenced);
    script.hello(HOLDER, 0, None);
    vouch(&mut script, HOLDER, &[]);
    assert_eq!(script.stage(), Stage::Complete);
}

#[test]
fn an_erasure_keeps_its_times_when_a_holder_turns_up() {
    let (mut script, memory) = recovered_without_the_holder();
    script.hello(HOLDER, 0, None);
    vouch(&mut script, HOLDER, &[]);
    script.erase();
    let first = script.hub.state().status(PATIENT).unwrap();
    assert_eq!(first.outcome, Some(Finding::NotFound));

    script.pass(LEASE_MS, &[HOLDER, BYSTANDER]);
    script.show(memory);
    assert_eq!(script.restore(HOLDER, PATIENT), Some(Reply::Done));
    vouch(&mut script, HOLDER, &[]);
    let addenda = |script: &Script| {
        let mut status = script.hub.state().status(PATIENT).unwrap();
        let addenda = std::mem::take(&mut status.addenda);
        assert_eq!(status, first);
        let backlog = script.hub.overview(script.now, u64::MAX).backlog();
        assert_eq!((backlog.complete, backlog.overdue), (1, 0));
        let addenda = addenda
            .iter()
            .map(|addendum| (addendum.site.0, addendum.stage()));
        (Vec::from_iter(addenda), backlog.addenda_overdue)
    };
    assert_eq!(addenda(&script), (vec![(HOLDER, Stage::Accepted)], 1));
    script.pass(2 * LEASE_MS, &[HOLDER, BYSTANDER]);
    assert_eq!(addenda(&script), (vec![(HOLDER, Stage::Fenced)], 1));
    script.attest(HOLDER);
    script.pass(2 * LEASE_MS, &[HOLDER, BYSTANDER]);
    assert_eq!(addenda(&script), (vec![(HOLDER, Stage::Complete)], 0));
}

#[test]
fn a_member_whose_roster_is_known_cannot_open_an_erasure_again() {
    let (mut recovered, memory) = recovered_without_the_holder();
    recovered.show(memory);
    vouch(&mut recovered, HOLDER, &[]);
    for mut script in [Script::founded(2), recovered] {
        script.erase();
        let reply = script.restore(BYSTANDER, PATIENT);
        assert_eq!(reply, Some(Reply::Erased(vec![PATIENT])));
        assert_eq!(script.stage(), Stage::Complete);
        // A site that has lost only its notes can still put its patients back.
        let reply = script.restore(BYSTANDER, Pseudonym([8; 16]));
        assert_eq!(reply, Some(Reply::Done));
    }
}

#[test]
fn a_halt_outlasts_every_lease_even_if_all_vouch_at_once() {
    let (lost, mut script) = (Script::new(), Script::started(2, &[], false));
    [HOLDER, BYSTANDER]
        .into_iter()
        .for_each(|site| script.show(lost.memory(site)));
    [HOLDER, BYSTANDER]
        .into_iter()
        .for_each(|site| vouch(&mut script, site, &[]));
    script.pass(LEASE_MS - 50, &[]);
    assert!(script.hub.state().is_halted());
    script.pass(50, &[]);
    assert!(!script.hub.state().is_halted());
}

#[test]
fn the_model_and_a_removal_survive_even_if_the_removed_hospital_speaks_first() {
    let mut lost = Script::new();
    let before_its_removal = lost.memory(HOLDER);
    for change in [removal(HOLDER), training(1), switching(1)] {
        assert_eq!(lost.decide(BYSTANDER, change), Some(Reply::Done));
    }
    let mut script = Script::started(2, &[], false);
    let [victim, taken] = [9, 10].map(|number| ErasureRequest::new(Pseudonym([number; 16]), 1));
    let receipts = vec![
        ReceiptKey([2; 32]).issue(victim, None),
        RECEIPT_KEY.issue(taken, None),
    ];
    script.show(before_its_removal.clone());
    assert_eq!(
        script.call(HOLDER, Call::RestoreRequests(receipts.clone())),
        None
    );
    script.show(lost.memory(BYSTANDER));
    script.show(before_its_removal.clone());
    assert_eq!(script.hub.state().plans(), lost.hub.state().plans());
    assert_eq!(
        script.call(HOLDER, Call::RestoreRequests(receipts)),
        Some(Reply::Done)
    );
    let accepted =
        [victim, taken].map(|request| script.hub.state().status(request.pseudonym).is_some());
    assert_eq!(accepted, [false, true], "only a hub's receipt counts");

    // It may say whom it holds, once, and speaks for nobody else.
    assert_eq!(script.restore(HOLDER, PATIENT), Some(Reply::Done));
    vouch(&mut script, HOLDER, &[BYSTANDER]);
    assert_eq!(
        script.restore(HOLDER, Pseudonym([9; 16])),
        Some(Reply::Removed)
    );
    assert_eq!(
        Vec::from_iter(script.hub.state().awaited()),
        [SiteId(BYSTANDER)]
    );

    vouch(&mut script, BYSTANDER, &[]);
    script.pass(LEASE_MS, &[]);
    let log_index = script.hub.state().last_index();
    script.show(before_its_removal);
    assert_eq!(
        (
            script.hub.state().is_halted(),
            script.hub.state().last_index()
        ),
        (false, log_index)
    );
}

/// One history removed the holder. Another, which had lost that, let it enrol the patient. Both
/// are then lost, and only the first is remembered.
#[test]
fn a_removal_that_comes_back_says_nothing_of_whom_the_hospital_holds() {
    let mut lost = Script::founded(2);
    let backup = lost.entries.clone();
    lost.decide(BYSTANDER, removal(HOLDER));
    let mut script = Script::started(2, &backup, false);
    script.show(lost.memory(BYSTANDER));
    script.pass(LEASE_MS + 500, &[]);
    vouch(&mut script, BYSTANDER, &[]);
    script.hello(BYSTANDER, 0, None);
    script.call(BYSTANDER, Call::erase([PATIENT]));
    script.pass(3 * LEASE_MS, &[BYSTANDER]);
    assert_eq!(script.stage(), Stage::Fenced);
}

#[test]
fn the_requests_of_a_removed_hospital_pass_to_the_members() {
    let mut script = Script::founded(3);
    script.erase();
    let away = script.head(99);
    let (id, _) = script.propose(3, removal(BYSTANDER));
    script.hub.disconnect(3);
    script.approve(HOLDER, id);
    script.hello(3, 0, Some(away));
    for heir in [HOLDER, 3] {
        assert_eq!(requests_kept(&script, heir), [PATIENT]);
    }
}

fn requests_kept(script: &Script, site: u16) -> Vec<Pseudonym> {
    let copies = script.copies(site).into_iter();
    let receipts = copies.flat_map(|copy| RECEIPT_KEY.unseal(&copy).unwrap());
    let is_completion = |receipt: &Receipt| matches!(receipt.subject, Subject::Account(account) if account.ending.is_some());
    let requests =
        receipts.filter_map(|receipt| receipt.request().filter(|_| !is_completion(&receipt)));
    requests.map(|request| request.pseudonym).collect()
}

/// The requests that follow the welcome of a site that has seen the newest head, and saved no page.
fn requests_in_welcome(script: &mut Script, site: u16) -> Vec<Pseudonym> {
    script.said.clear();
    script.bookmarks.remove(&site);
    script.hello(site, 0, Some(script.head(99)));
    requests_kept(script, site)
}

#[test]
fn a_holder_gets_its_copy_of_a_request_even_if_its_link_broke_between_the_head_and_the_erasure() {
    let mut script = Script::new();
    script.erase();
    assert_eq!(requests_in_welcome(&mut script, HOLDER), [PATIENT]);
}

#[test]
fn a_holder_that_is_away_when_a_halt_ends_gets_its_copy_of_the_restored_requests() {
    let (lost, mut script) = (Script::new(), Script::started(2, &[], false));
    [HOLDER, BYSTANDER]
        .into_iter()
        .for_each(|site| script.show(lost.memory(site)));
    script.call(
        BYSTANDER,
        Call::RestoreRequests(vec![
            RECEIPT_KEY.issue(ErasureRequest::new(PATIENT, 1), None),
        ]),
    );
    script.restore(HOLDER, PATIENT);
    [BYSTANDER, HOLDER]
        .into_iter()
        .for_each(|site| vouch(&mut script, site, &[]));
    script.hub.disconnect(HOLDER.into());
    script.pass(LEASE_MS + 500, &[]);
    assert_eq!(requests_in_welcome(&mut script, HOLDER), [PATIENT]);
}

#[test]
fn members_inherit_the_requests_of_a_hospital_whose_removal_comes_back_late() {
    let mut lost = Script::founded(3);
    lost.erase();
    let mut script = Script::started(3, &lost.entries, false);
    lost.decide(HOLDER, removal(BYSTANDER));
    script.hello(3, 0, None);
    script.hello(BYSTANDER, 0, None);
    script.pass(LEASE_MS + 500, &[]);
    script.show(lost.memory(HOLDER));
    assert!(!script.hub.state().belongs(SiteId(BYSTANDER)));
    assert_eq!(requests_kept(&script, 3), [PATIENT]);
}

#[test]
fn a_member_that_keeps_showing_a_lost_head_holds_up_no_version() {
    let (mut script, memory) = recovered_without_the_holder();
    script.enrol(BYSTANDER, PATIENT);
    script.offer(BYSTANDER, 0, "with the patient");
    script.pass(1_000, &[BYSTANDER]);
    script
        .hub
        .receive(script.now, 2, ToHub::Call(0, Call::erase([PATIENT])));
    // A hello arrives before each of the leader's turns.
    for link in 100..2_000 {
        script.now += 20;
        script.hub.connect(link, key(HOLDER).verifying_key());
        script
            .hub
            .receive(script.now, link, ToHub::Hello(memory.clone()));
        script.hub.receive(script.now, 2, ToHub::Ping);
        script.write_once();
    }
    assert_eq!(script.stage(), Stage::Fenced);
}

#[test]
fn a_member_pays_for_vouching_again_and_again() {
    let (mut script, memory) = recovered_without_the_holder();
    script.show(memory.clone());
    // It spends all of the quota that pays for vouching, on notes of runs.
    for (count, length) in [(4_000, 250), (200, 250), (10, 250), (1, 1)] {
        let names = Vec::from_iter((0..count).map(|number| format!("{number:0length$}")));
        for news in [runs::RunNews::Begun, runs::RunNews::Gone].iter().cycle() {
            if script.call(HOLDER, Call::NoteRuns(news(names.clone()))) != Some(Reply::Done) {
                break;
            }
        }
    }
    let before = script.entries.len();
    for _ in 0..20 {
        script.show(Hello {
            recovering: true,
            has_unnoted_records: false,
            ..memory.clone()
        });
        vouch(&mut script, HOLDER, &[]);
    }
    assert!(
        script.entries.len() <= before + 4,
        "{} entries",
        script.entries.len() - before
    );
}

#[test]
fn no_version_from_before_a_halt_is_served_after_it() {
    // The patient is fenced while the holder is down. That is lost, and the holder's contribution
    // serves again.
    let (mut lost, mut script) = (Script::new(), Script::new());
    lost.erase();
    lost.pass(2 * LEASE_MS, &[BYSTANDER]);
    assert_eq!(lost.stage(), Stage::Fenced);
    script.show(lost.memory(BYSTANDER));
    script.call(
        BYSTANDER,
        Call::RestoreRequests(vec![
            RECEIPT_KEY.issue(ErasureRequest::new(PATIENT, 1), None),
        ]),
    );
    script.hello(HOLDER, 0, None);
    [HOLDER, BYSTANDER]
        .into_iter()
        .for_each(|site| vouch(&mut script, site, &[]));
    script.pass(LEASE_MS, &[HOLDER, BYSTANDER]);
    assert!(!script.hub.state().is_halted());

    let resumed = script.hub.state().last_index();
    script.said.clear();
    [HOLDER, BYSTANDER]
        .into_iter()
        .for_each(|site| script.hello(site, 0, None));
    script.offer(
        HOLDER,
        script.hub.state().erasures().last_erasure(SiteId(HOLDER)),
        "clean",
    );
    script.offer(BYSTANDER, 0, "without");
    let log_indexes = script.said.iter().filter_map(|said| match said {
        (_, ToSite::Version { version, .. }) => Some(version.log_index),
        _ => None,
    });
    assert!(log_indexes.min().unwrap() > resumed);
}

#[test]
fn forms_that_two_histories_declared_are_both_kept() {
    let upper = systems::Declaration {
        name: systems::SHARED.into(),
        meaning: systems::Meaning::System(systems::Form {
            case: Some(systems::Case::Upper),
            ..Default::default()
        }),
    };
    let any = systems::Declaration::by_use(systems::SHARED);
    let declare = |script: &mut Script, site, declaration: &systems::Declaration| {
        let change = ConfigChange::Declare(declaration.clone());
        script.call(site, Call::Reconfigure(change))
    };
    let mut lost = Script::founded(2);
    let mut script = Script::started(2, &lost.entries, false);
    assert_eq!(declare(&mut lost, HOLDER, &upper), Some(Reply::Done));
    let late = declare(&mut lost, BYSTANDER, &any);
    assert!(matches!(late, Some(Reply::Forbidden(_))));

    // The only site that is up never heard of the declaration, so nothing shows the loss.
    script.hello(BYSTANDER, 0, None);
    script.pass(LEASE_MS + 500, &[]);
    assert_eq!(declare(&mut script, BYSTANDER, &any), Some(Reply::Done));
    script.show(lost.memory(HOLDER));
    let kept = script.hub.state().systems().iter();
    assert!(kept.map(|(declaration, _)| declaration).eq([&any, &upper]));
}

#[test]
fn a_member_that_kept_a_lost_head_cannot_open_an_erasure_again() {
    let (mut script, memory) = recovered_without_the_holder();
    script.show(memory.clone());
    vouch(&mut script, HOLDER, &[]);
    let stranger = Pseudonym([8; 16]);
    script.call(BYSTANDER, Call::erase([stranger]));
    let stage = |script: &Script| script.hub.state().status(stranger).unwrap().stage;
    assert_eq!(stage(&script), Stage::Complete);
    script.show(memory);
    script.restore(HOLDER, stranger);
    assert!(
        stage(&script) == Stage::Complete,
        "a member that never held the patient opened its erasure again"
    );
    let addenda = script.hub.state().addenda_of(stranger);
    assert!(
        addenda
            .iter()
            .map(|addendum| addendum.site)
            .eq([SiteId(HOLDER)])
    );
}

#[test]
fn a_holder_whose_records_turn_up_without_its_recovery_log_is_certified() {
    // The holder's disk was empty when it vouched.
    let (mut script, memory) = recovered_without_the_holder();
    script.hello(HOLDER, 0, None);
    vouch(&mut script, HOLDER, &[]);
    script.erase();
    assert_eq!(script.stage(), Stage::Complete);

    let records_alone = Hello {
        head: None,
        configuration: None,
        recovering: false,
        has_unnoted_records: true,
        ..memory
    };
    script.show(records_alone);
    assert!(script.restore(HOLDER, PATIENT).is_some());
    vouch(&mut script, HOLDER, &[]);
    script.attest(HOLDER);
    script.pass(2 * LEASE_MS, &[HOLDER, BYSTANDER]);
    assert_eq!(script.stage(), Stage::Complete);
    let mut attestations = script.hub.state().erasures().attestations(PATIENT);
    assert!(
        attestations.any(|(site, _)| site == SiteId(HOLDER)),
        "the certificate lacks a holder"
    );
}

#[test]
fn a_repeated_join_does_not_have_a_holder_taken_for_empty() {
    const NEWCOMER: u16 = 3;
    let (ticket, key) = (Ticket(key(103)), key(NEWCOMER).verifying_key());
    let join = |script: &mut Script| {
        let application = ticket.application("test", &key, None);
        script.hub.connect(NEWCOMER.into(), key);
        script.say(NEWCOMER, ToHub::Apply(application));
    };
    let mut lost = Script::founded(2);
    lost.decide(1, ticket.invitation(None, Succession::New, [0; 32]));
    join(&mut lost);
    let backup = lost.entries.clone();
    lost.hello(NEWCOMER, 0, None);
    assert_eq!(lost.enrol(NEWCOMER, PATIENT), Some(Reply::Done));
    lost.decide(1, removal(NEWCOMER));

    let mut script = Script::started(2, &backup, false);
    (1..=2).for_each(|site| script.show(lost.memory(site)));
    script.pass(LEASE_MS + 500, &[]);
    (1..=2).for_each(|site| vouch(&mut script, site, &[]));
    (1..=2).for_each(|site| script.hello(site, 0, None));
    script.erase();
    script.pass(2 * LEASE_MS, &[1, 2]);
    let status = script.hub.state().status(PATIENT).unwrap();
    assert_eq!(status.waiting_for, [SiteId(NEWCOMER)]);

    join(&mut script);
    assert!(
        script.stage() < Stage::Complete,
        "a repeated join completed an erasure without its holder"
    );
}
