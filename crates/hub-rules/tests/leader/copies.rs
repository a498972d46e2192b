//! What is confirmed is kept by other members, in pages that no history makes larger.

use std::collections::BTreeSet;

use itertools::Itertools;
use tamsin_protocol::*;

use crate::doubts::started_without_a_site;
use crate::links::*;
use crate::script::*;

const PERSON: [Pseudonym; 2] = [PATIENT, ALIAS];

pub fn vouch(script: &mut Script, site: u16, excused: &[u16]) {
    let excused = excused.iter().copied().map(SiteId).collect();
    script.call(site, Call::Vouch { excused });
}

/// The replies that `site` has had, which are then forgotten.
pub fn replies(script: &mut Script, site: u16) -> Vec<Reply> {
    let replies = script.said.extract_if(.., |(to, message)| {
        *to == site && matches!(message, ToSite::Reply(..))
    });
    let reply = |(_, message)| match message {
        ToSite::Reply(_, reply) => reply,
        _ => unreachable!(),
    };
    replies.map(reply).collect()
}

/// An empty ledger that `heard` have recovered without the other sites, from the copies of `keeper`.
fn recovered(lost: &Script, keeper: u16, heard: &[u16]) -> Script {
    recovered_with(lost, (keeper, lost.copies(keeper)), heard)
}

/// An empty ledger that all sites have recovered from these copies alone.
pub fn recovered_from(lost: &Script, copies: Vec<SealedCopies>) -> Script {
    let sites = Vec::from_iter(lost.hub.state().members().map(|(site, _)| site.0));
    recovered_with(lost, (1, copies), &sites)
}

fn recovered_with(
    lost: &Script,
    (keeper, copies): (u16, Vec<SealedCopies>),
    heard: &[u16],
) -> Script {
    let sites = lost.hub.state().members().count() as u16;
    let mut script = Script::started(sites, &[], true);
    heard.iter().for_each(|&it| script.show(lost.memory(it)));
    script.pass(LEASE_MS + 500, &[]);
    heard.iter().for_each(|&it| script.show(lost.memory(it)));
    script.call(keeper, Call::RestoreCopies(copies));
    let away = Vec::from_iter((1..=sites).filter(|site| !heard.contains(site)));
    heard.iter().for_each(|&it| vouch(&mut script, it, &away));
    script.pass(LEASE_MS + 500, &[]);
    assert!(!script.hub.state().is_halted());
    heard.iter().for_each(|&it| script.hello(it, 0, None));
    script
}

#[test]
fn a_bystander_brings_back_a_request_and_a_link_that_it_cannot_read() {
    let mut lost = Script::founded(3);
    lost.call(1, add(&[&PERSON]));
    lost.call(1, add(&[&[UNHELD, ALIAS]]));
    lost.call(1, withdraw(&[UNHELD, ALIAS]));
    lost.call(1, Call::erase([PATIENT]));

    let heard = lost.said.iter().filter(|(to, _)| *to == 3);
    let heard = heard.flat_map(|(_, message)| postcard::to_stdvec(message).unwrap());
    let heard = Vec::from_iter(heard);
    for Pseudonym(secret) in [PATIENT, ALIAS, UNHELD] {
        assert!(!heard.windows(8).any(|bytes| bytes == &secret[..8]));
    }
    let stranger = ReceiptKey([2; 32]);
    assert!(
        lost.copies(3)
            .iter()
            .all(|it| stranger.unseal(it).is_none())
    );

    let script = recovered(&lost, 3, &[1, 2, 3]);
    let status = script.status(PATIENT).unwrap();
    assert_eq!(status.identifiers, 2);
    assert_eq!(
        status.completed_ms,
        lost.status(PATIENT).unwrap().completed_ms
    );
    assert_eq!(script.status(UNHELD), None);
}

#[test]
fn the_taker_gets_its_copy_again_whoever_gave_the_request_back() {
    let mut lost = Script::new();
    lost.erase();
    let first = recovered(&lost, HOLDER, &[HOLDER, BYSTANDER]);
    let second = recovered(&first, BYSTANDER, &[HOLDER, BYSTANDER]);
    assert!(second.status(PATIENT).is_some());
}

#[test]
fn a_bookmark_from_a_lost_history_counts_for_nothing() {
    let mut lost = Script::founded(2);
    lost.call(HOLDER, Call::erase([UNHELD]));
    let mut script = Script::founded(2);
    script.call(HOLDER, Call::erase([PATIENT, ALIAS]));
    script.said.clear();
    script.bookmarks = lost.bookmarks;
    script.hello(BYSTANDER, 0, None);
    assert_eq!(
        sealed(&script, BYSTANDER),
        6,
        "requests, completions and outcomes"
    );
}

#[test]
fn a_withdrawal_is_confirmed_only_once_a_second_member_has_saved_it() {
    for is_connected in [true, false] {
        let mut script = with_alias();
        script.call(HOLDER, add(&[&PERSON]));
        match is_connected {
            true => _ = script.stalled.insert(BYSTANDER),
            false => script.hub.disconnect(BYSTANDER.into()),
        }
        script.said.clear();
        script.call(HOLDER, withdraw(&PERSON));
        script.pass(6_000, &[HOLDER, BYSTANDER]);
        let said = replies(&mut script, HOLDER);
        assert!(matches!(said[..], [Reply::Unkept]), "{said:?}");
        // The sender's own copy is the first of the two, and must not wait for a page.
        let own = Vec::from_iter(script.readable(HOLDER).iter().map(Receipt::turn));
        assert!(own.contains(&Turn::Withdrawals));

        assert_eq!(script.call(HOLDER, withdraw(&PERSON)), None);
        script.stalled.clear();
        script.hello(BYSTANDER, 0, None);
        let said = replies(&mut script, HOLDER);
        assert!(matches!(said[..], [Reply::Linked(_)]), "{said:?}");
    }
    linked(Script::founded(1).call(1, withdraw(&PERSON)));
}

#[test]
fn a_request_waits_for_a_member_that_is_there_and_not_for_one_that_is_away() {
    let mut script = Script::new();
    script.stalled.insert(HOLDER);
    script.said.clear();
    assert_eq!(script.call(BYSTANDER, Call::erase([UNHELD])), None);
    script.pass(2_100, &[HOLDER, BYSTANDER]);
    let said = replies(&mut script, BYSTANDER);
    assert!(matches!(said[..], [Reply::Accepted(_)]), "{said:?}");

    script.hub.disconnect(HOLDER.into());
    let reply = script.call(BYSTANDER, Call::erase([ALIAS]));
    assert!(matches!(reply, Some(Reply::Accepted(_))));
    script.stalled.clear();
    script.hello(HOLDER, 0, None);
    let kept = script.receipts(HOLDER);
    assert!(
        kept.iter()
            .filter_map(Receipt::request)
            .any(|it| it.pseudonym == ALIAS)
    );
}

#[test]
fn a_newcomer_is_not_told_of_its_admission_until_a_member_has_saved_it() {
    let mut script = Script::founded(2);
    let (ticket, key) = (Ticket(key(103)), key(3).verifying_key());
    script.decide(1, ticket.invitation(None, Succession::New, [0; 32]));
    let apply = |script: &mut Script| {
        script.said.clear();
        script.hub.connect(3, key);
        script.say(3, ToHub::Apply(ticket.application("test", &key, None)));
        script.said.iter().find_map(|(_, message)| match message {
            ToSite::Decision(decision) => Some(decision.clone().map(|it| it.site)),
            _ => None,
        })
    };
    (1..=2).for_each(|link| script.hub.disconnect(link));
    assert_eq!(apply(&mut script), Some(Err(Denial::NoWitness)));
    assert_eq!(script.hub.state().members().count(), 2);

    script.hello(1, 0, None);
    script.stalled.insert(1);
    assert_eq!(apply(&mut script), None);
    script.pass(6_000, &[1]);
    script.hello(2, 0, None);
    assert_eq!(apply(&mut script), Some(Ok(SiteId(3))));
}

#[test]
fn two_newcomers_of_whom_no_member_knows_are_not_each_others_witness() {
    let mut script = Script::founded(1);
    let tickets = [3, 4].map(|number| Ticket(key(100 + number)));
    for ticket in &tickets {
        script.decide(1, ticket.invitation(None, Succession::New, [0; 32]));
    }
    script.stalled.insert(1);
    for (site, ticket) in (2..).zip(&tickets) {
        let key = key(site).verifying_key();
        script.hub.connect(site.into(), key);
        script.say(site, ToHub::Apply(ticket.application("test", &key, None)));
        script.hello(site, 0, None);
    }
    script.hub.disconnect(1);
    for site in [2, 3] {
        script.enrol(site, PATIENT);
        assert_eq!(script.call(site, Call::CheckLoad(Vec::new())), None);
    }
    script.stalled.clear();
    script.hello(1, 0, None);
    for site in [2, 3] {
        let reply = script.call(site, Call::CheckLoad(Vec::new()));
        assert_eq!(reply, Some(Reply::Done));
    }
}

#[test]
fn a_link_that_a_bystander_kept_is_followed_while_its_sender_is_left_out() {
    let mut lost = Script::founded(3);
    lost.call(3, add(&[&PERSON]));
    let mut script = recovered(&lost, 1, &[1, 2]);
    script.erase();
    assert_eq!(script.status(PATIENT).unwrap().identifiers, 2);
}

/// Sites 3 and 4 are left out, and site 1 holds the alias and serves.
pub fn with_two_away(lost: &Script) -> Script {
    let members = lost.hub.state().members().map(|(site, _)| site.0);
    let heard = members.filter(|site| ![3, 4].contains(site)).collect_vec();
    let mut script = recovered(lost, 1, &heard);
    script.enrol(1, ALIAS);
    script.offer(1, 0, "with the alias");
    script.offer(2, 0, "without");
    script.pass(4_000, &[1, 2]);
    assert!(script.is_included(1));
    script
}

#[test]
fn while_two_members_are_away_a_linked_identifier_stops_serving_and_is_not_purged() {
    for was_withdrawn in [true, false] {
        let mut lost = Script::founded(5);
        lost.call(1, add(&[&PERSON]));
        // Site 2 saves the withdrawal, but will have no copies to give back.
        lost.hub.disconnect(1);
        if was_withdrawn {
            linked(lost.call(3, withdraw(&PERSON)));
        }
        let mut script = with_two_away(&lost);
        // Site 1 answers each change to whom it sets aside, so only the hub keeps it out of the model.
        let answer = |script: &mut Script| {
            let applied = script.hub.state().erasures().last_erasure(SiteId(1));
            script.offer(1, applied, "as told");
        };
        script.erase();
        answer(&mut script);
        script.pass(3 * LEASE_MS, &[1, 2]);
        assert_eq!(
            (script.stage(), script.status(ALIAS)),
            (Stage::Accepted, None)
        );
        assert!(!script.is_included(1) && script.is_included(2));

        script.show(lost.memory(4));
        script.call(4, Call::RestoreCopies(lost.copies(4)));
        vouch(&mut script, 4, &[]);
        answer(&mut script);
        script.pass(1_000, &[1, 2]);
        assert_eq!(script.status(ALIAS).is_none(), was_withdrawn);
        if was_withdrawn {
            assert!(script.is_included(1));
            assert_eq!(script.stage(), Stage::Fenced);
        }
    }
}

#[test]
fn a_request_that_was_held_back_follows_a_link_that_was_made_in_doubt_before_it() {
    let lost = Script::founded(5);
    let mut other = with_two_away(&lost);
    other.call(1, add(&[&PERSON]));
    let mut script = with_two_away(&lost);
    script.pass(1_000, &[1, 2]);
    script.call(1, add(&[&PERSON]));
    script.erase();

    // The same list was sent in doubt in a history that the request has not seen, too.
    script.call(1, Call::RestoreCopies(other.copies(1)));
    script.show(lost.memory(4));
    vouch(&mut script, 4, &[]);
    assert!(script.status(ALIAS).is_some());
}

#[test]
fn it_does_so_if_the_ledger_is_lost_while_it_is_held_back() {
    let mut lost = with_two_away(&Script::founded(5));
    lost.call(1, add(&[&PERSON, &[ALIAS, UNHELD]]));
    lost.erase();
    lost.pass(1_000, &[1, 2]);
    assert_eq!(lost.status(ALIAS), None);
    let script = recovered(&lost, 2, &[1, 2, 3, 4, 5]);
    assert_eq!(script.status(PATIENT).unwrap().identifiers, 3);
}

#[test]
fn and_if_it_is_lost_as_soon_as_the_request_has_a_copy() {
    let mut lost = with_two_away(&Script::founded(5));
    lost.call(1, add(&[&PERSON, &[ALIAS, UNHELD]]));
    let (before, request) = (lost.copies(2).len(), Call::erase([PATIENT]));
    lost.hub.receive(lost.now, 2, ToHub::Call(0, request));
    while lost.copies(2).len() == before {
        assert!(lost.write_once());
    }
    let script = recovered(&lost, 2, &[1, 2, 3, 4, 5]);
    let status = script.status(PATIENT).unwrap();
    assert!(status.drafts.is_empty(), "the alias waits in a draft");
    assert_eq!(status.identifiers, 3);
}

#[test]
fn and_if_only_the_site_that_took_it_has_it_and_its_holder_is_first_to_give_it_back() {
    let mut lost = with_two_away(&Script::founded(5));
    lost.call(1, add(&[&PERSON, &[ALIAS, UNHELD]]));
    lost.call(2, Call::erase([PATIENT]));
    let mut script = Script::founded(5);
    let mut first = lost.readable(1);
    first.extend(lost.readable(2).iter().filter(|it| it.request().is_some()));
    script.call(1, Call::RestoreRequests(first));
    assert_eq!(script.status(ALIAS), None);
    script.call(2, Call::RestoreRequests(lost.readable(2)));
    assert_eq!(script.hub.state().erasures().members(PATIENT).count(), 3);
}

#[test]
fn and_if_only_its_holder_has_saved_it() {
    let mut lost = with_two_away(&Script::founded(5));
    lost.call(2, add(&[&PERSON, &[ALIAS, UNHELD]]));
    let links = lost.copies(2);
    lost.call(2, Call::erase([ALIAS]));
    let mut script = Script::founded(5);
    script.call(2, Call::RestoreCopies(links));
    script.call(1, Call::RestoreRequests(lost.readable(1)));
    assert_eq!(script.status(ALIAS).unwrap().identifiers, 3);
}

#[test]
fn so_does_a_request_that_was_not_held_back_if_only_its_holder_has_saved_it() {
    let mut lost = started_without_a_site(&Script::founded(3).entries, false);
    lost.enrol(1, PATIENT);
    lost.call(2, add(&[&PERSON, &[ALIAS, UNHELD]]));
    let links = lost.copies(2);
    lost.call(2, Call::erase([PATIENT]));
    assert_eq!(lost.status(PATIENT).unwrap().identifiers, 3);
    let mut script = Script::founded(3);
    script.call(2, Call::RestoreCopies(links));
    script.call(1, Call::RestoreRequests(lost.readable(1)));
    assert_eq!(script.status(PATIENT).unwrap().identifiers, 3);
}

#[test]
fn while_two_members_are_away_a_review_of_linked_identifiers_is_not_carried_out() {
    let mut lost = Script::founded(5);
    lost.call(1, add(&[&PERSON]));
    let mut script = with_two_away(&lost);
    let order = ErasureOrder {
        reviewed: Some(vec![ALIAS]),
        ..PATIENT.into()
    };
    let reply = script.call(2, Call::Erase(vec![order]));
    assert!(matches!(reply, Some(Reply::Unavailable(_))));
    assert_eq!(script.status(PATIENT), None);
}

pub fn numbered(number: u32) -> Pseudonym {
    Pseudonym(u128::from(number).to_be_bytes())
}

fn count(copies: &[SealedCopies]) -> usize {
    let receipts = copies.iter().map(|copy| RECEIPT_KEY.unseal(copy).unwrap());
    receipts.map(|receipts| receipts.len()).sum()
}

/// How many sealed copies `site` was sent.
fn sealed(script: &Script, site: u16) -> usize {
    count(&script.copies(site))
}

/// The most receipts and distinct copies that any one write was followed by, until all is sent.
fn largest_step(script: &mut Script) -> usize {
    let (mut largest, mut before) = (0, script.said.len());
    while script.write_once() {
        let mut pages = BTreeSet::new();
        let sizes = script.said[before..].iter().map(|(_, said)| match said {
            ToSite::Receipts(receipts)
            | ToSite::Erase {
                requests: receipts, ..
            } => receipts.len(),
            ToSite::Page { page, .. } if pages.insert(page.next.reach) => count(&page.copies),
            _ => 0,
        });
        largest = largest.max(sizes.sum());
        before = script.said.len();
    }
    largest
}

#[test]
fn neither_a_welcome_nor_a_removal_makes_the_leader_go_through_the_history_at_once() {
    const EACH: u32 = 48_000;
    let mut script = Script::founded(3);
    script.call(3, Call::erase((0..EACH).map(numbered)));
    let pairs = Vec::from_iter((1..=EACH).map(|n| [numbered(n << 16), numbered((n << 16) + 1)]));
    script.call(3, change(LinkAction::Add, &pairs));
    let (removal, _) = script.propose(1, removal(3));

    script.said.clear();
    let approval = governance::Approval::sign(removal, SiteId(2), &key(2));
    let approve = Call::Reconfigure(ConfigChange::Approve(removal, approval));
    script.hub.receive(script.now, 2, ToHub::Call(0, approve));
    script.write_all();
    for site in 1..=3 {
        let subjects = Vec::from_iter(script.receipts(site).iter().map(|receipt| receipt.subject));
        let roster = (site != 3).then_some(Subject::FinalRoster(SiteId(3), None));
        let news = roster.into_iter().chain([Subject::RemovalKept(SiteId(3))]);
        assert_eq!(subjects, Vec::from_iter(news), "the members have all else");
    }
    assert!(!script.hub.state().belongs(SiteId(3)));

    // A new leader has sealed nothing yet.
    let kept = script.bookmarks[&1];
    let mut script = Script::started(3, &script.entries, false);
    script.bookmarks.insert(1, kept);
    script.hello(1, 0, None);
    script.hub.connect(2, key(2).verifying_key());
    let emptied = Hello {
        head: None,
        ..script.memory(2)
    };
    script.hub.receive(script.now, 2, ToHub::Hello(emptied));
    assert!(
        largest_step(&mut script) <= 2 * 16_384,
        "two stretches at most"
    );
    // The last is the removed hospital's empty roster.
    assert_eq!(sealed(&script, 2), 4 * EACH as usize + 1);
    let copies = script.copies(2);
    let receipts = copies
        .iter()
        .flat_map(|copy| RECEIPT_KEY.unseal(copy).unwrap());
    assert!(receipts.map(|receipt| format!("{receipt:?}")).all_unique());
}

#[test]
fn members_that_fetch_the_history_one_after_the_other_share_its_sealing() {
    let mut lost = Script::founded(3);
    lost.call(1, Call::erase((0..5_000).map(numbered)));
    let mut script = Script::started(3, &lost.entries, false);
    script.stalled.extend([2, 3]);
    (1..=3).for_each(|site| script.hello(site, 0, None));
    let later = numbered(5_000);
    script.call(1, Call::erase([later]));
    script.stalled.clear();
    script.hello(2, 0, None);

    // Sealed anew, the later request would have shared a batch with the others.
    let names = |site| Vec::from_iter(script.copies(site).iter().map(|copy| copy.name).unique());
    assert_eq!(sealed(&script, 1), 15_003);
    assert_eq!(names(1), names(2));
}

#[test]
fn a_new_leader_goes_on_from_the_last_page_that_was_saved() {
    let mut lost = Script::founded(2);
    lost.stalled.insert(2);
    lost.call(1, Call::erase((0..5_000).map(numbered)));
    let (_, ToSite::Page { page: first, .. }) = lost.said.iter().rfind(|(to, _)| *to == 2).unwrap()
    else {
        panic!("a site that does not save its page is sent no other");
    };
    let mut script = Script::started(2, &lost.entries, false);
    script.bookmarks.insert(2, first.next);
    (1..=2).for_each(|site| script.hello(site, 0, None));
    assert_eq!(count(&first.copies) + sealed(&script, 2), 15_000);
}

#[test]
fn the_end_of_a_halt_assigns_the_restored_requests_in_steps_and_sends_none() {
    let patients = Vec::from_iter((0..20_000).map(numbered));
    let mut lost = Script::founded(2);
    lost.call(2, Call::erase(patients.clone()));
    let mut script = Script::started(2, &[], true);
    (1..=2).for_each(|site| script.show(lost.memory(site)));
    script.call(2, Call::RestoreCopies(lost.copies(2)));
    let commitment = script.commitment(1, &patients);
    let pseudonyms = patients.clone();
    script.call(
        1,
        Call::RestoreRoster {
            pseudonyms,
            commitment,
        },
    );
    (1..=2).for_each(|site| vouch(&mut script, site, &[]));
    assert!(script.hub.state().is_halted());

    script.now += LEASE_MS;
    assert_eq!(largest_step(&mut script), 0);
    let ends_with = |entry: &Entry| matches!(entry.events[..], [Event::Assign(_) | Event::Resume]);
    assert_eq!(script.entries.iter().filter(|it| ends_with(it)).count(), 2);
    let owed = script.hub.state().listings(SiteId(1));
    assert!(owed.iter().all(|&(_, status)| status == RosterStatus::Owed));
}

#[test]
fn a_forged_copy_does_not_make_the_leader_skip_the_sound_one_of_that_name() {
    let mut lost = Script::founded(2);
    lost.erase();
    let mut forged = lost.copies(1);
    let other = RECEIPT_KEY.seal([(Subject::Held(ALIAS), None)]).remove(0);
    for copy in &mut forged {
        let name = copy.name;
        *copy = other.clone();
        copy.name = name;
    }

    let mut script = Script::started(2, &[], true);
    (1..=2).for_each(|site| script.show(lost.memory(site)));
    script.call(1, Call::RestoreCopies(forged));
    assert_eq!(script.status(PATIENT), None);
    script.call(2, Call::RestoreCopies(lost.copies(2)));
    assert!(script.status(PATIENT).is_some());
}

#[test]
fn the_last_member_to_return_completes_a_long_history_in_steps() {
    const REQUESTS: usize = 20_000;
    let mut lost = Script::founded(3);
    lost.call(1, Call::erase((0..REQUESTS as u32).map(numbered)));
    let mut script = recovered(&lost, 1, &[1, 3]);
    script.show(lost.memory(2));
    let excused = Vec::new();
    let last_vouch = ToHub::Call(0, Call::Vouch { excused });
    script.hub.receive(script.now, 2, last_vouch);
    let open = |script: &Script| script.hub.state().erasures().open().len();
    assert_eq!(open(&script), REQUESTS);
    script.write_once();
    assert!((1..REQUESTS).contains(&open(&script)));
    script.write_all();
    assert_eq!(open(&script), 0);
}

#[test]
fn an_open_erasure_whose_only_holder_lost_its_disk_with_the_ledger_is_not_called_not_found() {
    let mut script = Script::new();
    script.erase();
    for _ in 0..2 {
        script = recovered(&script, BYSTANDER, &[HOLDER, BYSTANDER]);
        assert_eq!(
            script.status(PATIENT).unwrap().outcome,
            Some(Finding::Erased)
        );
        assert!(script.hub.state().remainder(PATIENT).found);
    }
}

#[test]
fn a_link_that_no_other_member_could_save_is_not_confirmed() {
    let mut lost = Script::founded(3);
    (1..=2).for_each(|link| lost.hub.disconnect(link));
    lost.said.clear();
    lost.call(3, add(&[&PERSON]));
    lost.pass(6_000, &[3]);
    let said = replies(&mut lost, 3);
    assert!(matches!(said[..], [Reply::Unkept]), "{said:?}");

    lost.hello(1, 0, None);
    linked(lost.call(3, add(&[&PERSON])));
    let mut script = recovered(&lost, 1, &[1, 2]);
    script.enrol(1, ALIAS);
    script.erase();
    assert_eq!(script.stage(), Stage::Accepted, "the alias serves");
}

#[test]
fn no_erasure_is_called_fenced_while_all_that_have_a_link_may_be_left_out() {
    for is_linked in [true, false] {
        let mut lost = Script::founded(5);
        // Site 2 saves the link, but will have no copies to give back.
        lost.hub.disconnect(1);
        if is_linked {
            linked(lost.call(3, add(&[&PERSON])));
        }
        let mut script = with_two_away(&lost);
        script.erase();
        let status = script.status(PATIENT).unwrap();
        assert_eq!((status.stage, status.fenced_ms), (Stage::Accepted, None));

        script.show(lost.memory(4));
        script.call(4, Call::RestoreCopies(lost.copies(4)));
        vouch(&mut script, 4, &[]);
        assert_eq!(script.stage() == Stage::Fenced, !is_linked);
    }
}

#[test]
fn a_withdrawal_stands_while_one_keeper_is_left_out_and_another_has_lost_its_disk() {
    for sites in [3, 4] {
        let mut lost = Script::founded(sites);
        lost.call(1, add(&[&PERSON]));
        (1..=sites).for_each(|site| lost.hub.disconnect(site.into()));
        (2..=3).for_each(|site| lost.hello(site, 0, None));
        replies(&mut lost, 3);
        lost.call(3, withdraw(&PERSON));
        lost.pass(6_000, &[2, 3]);
        let said = replies(&mut lost, 3);
        assert!(matches!(said[..], [Reply::Unkept]), "{said:?}");

        lost.hello(1, 0, None);
        linked(lost.call(3, withdraw(&PERSON)));
        // Site 2 takes part, but has no copies to give back.
        let heard = Vec::from_iter((1..=sites).filter(|&site| site != 3));
        let mut script = recovered(&lost, 1, &heard);
        script.erase();
        assert_eq!(script.status(ALIAS), None, "the stranger is erased");
    }
}

#[test]
fn a_draft_outlives_the_ledger_at_every_site_that_sent_its_link() {
    let mut lost = Script::founded(3);
    lost.call(1, Call::erase([PATIENT]));
    for site in [2, 3] {
        lost.link_late(site, &[PATIENT, UNHELD]);
    }
    let drafts = |script: &Script, site| script.hub.state().waiting_links(SiteId(site)).len();
    assert_eq!([1, 2, 3].map(|site| drafts(&lost, site)), [1; 3]);

    let script = recovered(&lost, 3, &[1, 2, 3]);
    let script = recovered(&script, 1, &[1, 2, 3]);
    assert_eq!([1, 2, 3].map(|site| drafts(&script, site)), [1; 3]);
}

#[test]
fn a_cancellation_can_be_repeated_after_the_ledger_is_lost() {
    let mut lost = Script::founded(3);
    lost.call(1, Call::erase([PATIENT]));
    let draft = lost.link_late(2, &[PATIENT, UNHELD]);
    lost.cancel_whole(draft);
    let mut script = recovered(&lost, 3, &[1, 2, 3]);
    let links = |script: &Script| script.hub.state().links_of_draft(draft.link.position);
    assert_eq!(links(&script).len(), 1);
    script.cancel_whole(draft);

    script.call(2, change(LinkAction::Restore, &[[PATIENT, UNHELD]]));
    assert_eq!(links(&script), [], "a repeat would undo the restoration");
}

#[test]
fn founders_that_have_yet_to_start_hold_back_no_link() {
    let mut script = Script::started(5, &[], false);
    (1..=3).for_each(|site| script.hello(site, 0, None));
    script.pass(LEASE_MS + 500, &[]);
    (1..=3).for_each(|site| vouch(&mut script, site, &[]));
    linked(script.call(1, add(&[&PERSON])));
    script.erase();
    assert_eq!(script.status(PATIENT).unwrap().identifiers, 2);
}

#[test]
fn a_batch_of_copies_is_taken_back_however_long_it_is() {
    let random = |number: u32| {
        Pseudonym(
            *blake3::hash(&number.to_le_bytes())
                .as_bytes()
                .first_chunk()
                .unwrap(),
        )
    };
    let copies = RECEIPT_KEY.seal((0..110_000).map(|number| (Subject::Held(random(number)), None)));
    assert!(SealedCopies::bytes_of(&copies) > 1_700_000);
    let reply = Script::founded(2).call(1, Call::RestoreCopies(copies));
    assert_eq!(reply, Some(Reply::Done));
}
