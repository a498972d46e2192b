//! Links from callers that speak only for their own hospital.

use itertools::Itertools;
use tamsin_protocol::*;

use crate::doubts::started_without_a_site;
use crate::links::*;
use crate::script::*;

/// The charts of three hospitals, and two shared numbers.
const CHARTS: [Pseudonym; 3] = [id(1), id(2), id(3)];
const NUMBERS: [Pseudonym; 2] = [id(4), id(5)];

const fn id(number: u8) -> Pseudonym {
    Pseudonym([number; 16])
}

fn hospitals() -> Script {
    let mut script = Script::founded(3);
    for (site, chart) in (1..).zip(CHARTS) {
        script.enrol(site, chart);
    }
    script
}

fn by_feed(action: fn(Vec<Vec<Identifier>>) -> LinkAction, person: &[Pseudonym]) -> Call {
    // Each of these identifiers is in a system of its own.
    let identifier = |&pseudonym: &Pseudonym| Identifier {
        pseudonym,
        system: Tag([pseudonym.0[0]; 6]),
    };
    let lists = vec![person.iter().map(identifier).collect()];
    let change = LinkChange::new(Tag::default(), action(lists));
    let author = Tag(change.author.0.map(|byte| !byte));
    Call::Link(LinkChange {
        author,
        is_limited: true,
        ..change
    })
}

fn feed(script: &mut Script, site: u16, person: &[Pseudonym]) -> Linked {
    linked(script.call(site, by_feed(LinkAction::Add, person)))
}

fn erased(script: &Script) -> [bool; 3] {
    CHARTS.map(|chart| script.status(chart).is_some())
}

#[test]
fn a_feed_that_joins_two_other_hospitals_charts_causes_a_draft_in_any_order() {
    let ([own, second, third], [one, other]) = (CHARTS, NUMBERS);
    let ways: [&[&[Pseudonym]]; 3] = [
        &[&[one, other]],
        &[&[own, one, other]],
        &[&[own, one], &[own, other]],
    ];
    for lists in ways {
        let lists = lists.iter().map(|list| (1, list.to_vec()));
        let calls = Vec::from_iter(lists.chain([(2, vec![second, one]), (3, vec![third, other])]));
        for order in calls.iter().permutations(calls.len()) {
            let mut script = hospitals();
            for (site, list) in order {
                assert_eq!(feed(&mut script, *site, list), Linked::default());
            }
            let shown = script.hub.state().previews(&[second]).remove(0).linked;
            assert!(shown.iter().all(|(linked, _)| linked.pseudonym != third));
            script.call(2, Call::erase([one]));
            assert_eq!(erased(&script)[1..], [true, false]);
            assert_eq!(script.status(second).unwrap().drafts.len(), 1);
        }
    }
}

#[test]
fn feeds_links_lead_from_a_number_to_its_charts_but_from_a_chart_only_to_drafts() {
    for asked in CHARTS.into_iter().chain(NUMBERS) {
        let mut script = hospitals();
        feed(&mut script, 1, &[CHARTS[0], NUMBERS[0], NUMBERS[1]]);
        feed(&mut script, 2, &[CHARTS[1], NUMBERS[0], NUMBERS[1]]);
        feed(&mut script, 3, &[CHARTS[2], NUMBERS[1]]);
        script.call(1, Call::erase([asked]));
        let expected = match NUMBERS.iter().position(|&number| number == asked) {
            Some(place) => [true, true, place == 1],
            None => CHARTS.map(|chart| chart == asked),
        };
        assert_eq!(erased(&script), expected);
        let aside = [1, 2, 3].map(|site| !script.hub.state().set_aside_at(SiteId(site)).is_empty());
        assert_eq!(aside, expected.map(|is_erased| !is_erased));
        let drafts = script.status(asked).unwrap().drafts;
        assert_eq!(drafts.len(), aside.iter().filter(|&&waits| waits).count());
    }
}

#[test]
fn a_list_that_an_index_has_sent_too_is_followed_and_no_feed_withdraws_it() {
    let mut script = hospitals();
    feed(&mut script, 1, &CHARTS[1..]);
    script.call(1, add(&[&CHARTS[1..]]));
    let reply = script.call(1, by_feed(LinkAction::Withdraw, &CHARTS[1..]));
    assert_eq!(linked(reply), Linked::default());
    script.call(2, Call::erase([CHARTS[1]]));
    assert_eq!(erased(&script), [false, true, true]);
}

#[test]
fn a_feed_is_told_if_its_own_chart_stays_linked_by_an_officers_list() {
    let (mut script, person) = (hospitals(), [CHARTS[0], NUMBERS[0]]);
    script.call(1, add(&[&person]));
    let reply = script.call(1, by_feed(LinkAction::Withdraw, &person));
    assert_eq!(linked(reply).still_linked, [0]);
}

#[test]
fn a_feeds_withdrawal_bars_its_own_hospitals_feeds_and_no_others() {
    let mut script = hospitals();
    feed(&mut script, 1, &NUMBERS);
    linked(script.call(1, by_feed(LinkAction::Withdraw, &NUMBERS)));
    let with = |chart| [chart, NUMBERS[0], NUMBERS[1]];
    assert_eq!(feed(&mut script, 1, &with(CHARTS[0])).withdrawn, [0]);
    assert_eq!(feed(&mut script, 2, &with(CHARTS[1])), Linked::default());
    script.call(2, Call::erase([NUMBERS[0]]));
    assert_eq!(erased(&script), [false, true, false]);
}

#[test]
fn a_feed_restores_what_it_has_withdrawn_and_nothing_that_an_officer_has() {
    let (mut script, person) = (hospitals(), [CHARTS[0], NUMBERS[0]]);
    feed(&mut script, 1, &person);
    for (withdrawal, skipped) in [
        (by_feed(LinkAction::Withdraw, &person), 0),
        (withdraw(&person), 1),
    ] {
        linked(script.call(1, withdrawal));
        assert_eq!(script.hub.state().lists_joining(person), []);
        let reply = linked(script.call(1, by_feed(LinkAction::Restore, &person)));
        assert_eq!(reply.withdrawn.len(), skipped);
        assert_eq!(script.hub.state().lists_joining(person).len(), 1 - skipped);
    }
}

#[test]
fn the_limit_of_identifiers_is_counted_for_each_hospital_and_no_erasure_exceeds_it() {
    let mut script = hospitals();
    feed(&mut script, 2, &[CHARTS[1], NUMBERS[0]]);
    let made_up = (100..).map(id).take(PERSON_IDENTIFIERS_MAX - 1);
    let guess = Vec::from_iter(made_up.chain([NUMBERS[0]]));
    assert_eq!(feed(&mut script, 1, &guess), Linked::default());
    assert_eq!(
        script.call(1, by_feed(LinkAction::Add, &[CHARTS[0], NUMBERS[0]])),
        Some(Reply::LinkRefused(0, LinkRefusal::TooMany))
    );
    linked(script.call(3, add(&[&[CHARTS[2], NUMBERS[0]]])));

    script.call(3, Call::erase([NUMBERS[0]]));
    let status = script.status(NUMBERS[0]).unwrap();
    assert_eq!((status.identifiers, status.drafts.len()), (3, 1));
}

#[test]
fn a_feeds_withdrawal_bars_no_other_hospital_while_a_third_is_unheard() {
    let mut before = hospitals();
    feed(&mut before, 1, &NUMBERS);
    linked(before.call(1, by_feed(LinkAction::Withdraw, &NUMBERS)));
    let mut script = started_without_a_site(&before.entries, false);
    assert!(script.hub.state().is_in_doubt());
    script.call(2, by_feed(LinkAction::Add, &NUMBERS));
    assert_eq!(script.hub.state().lists_joining(NUMBERS).len(), 1);
    script.call(2, by_feed(LinkAction::Withdraw, &NUMBERS));
    script.call(2, by_feed(LinkAction::Add, &NUMBERS));
    assert_eq!(script.hub.state().lists_joining(NUMBERS), []);
}

#[test]
fn a_feed_merges_two_shared_ids_unless_the_second_is_another_hospitals_too() {
    // The hospitals that hold the first id and the second, and whether both are erased.
    let cases: [([&[u16]; 2], bool); 5] = [
        ([&[1], &[1]], true),
        ([&[1, 2], &[1]], true),
        ([&[1], &[1, 2]], false),
        ([&[1], &[2]], false),
        ([&[2], &[1]], false),
    ];
    for (holders, is_followed) in cases {
        let mut script = hospitals();
        for (number, sites) in std::iter::zip(NUMBERS, holders) {
            for &site in sites {
                script.enrol(site, number);
            }
        }
        let Call::Link(mut merge) = add(&[&NUMBERS]) else {
            unreachable!();
        };
        merge.is_limited = true;
        script.call(1, Call::Link(merge));
        let shown = script.hub.state().previews(&NUMBERS[..1]).remove(0).linked;
        assert_eq!(!shown.is_empty(), is_followed, "{holders:?}");
        script.call(1, Call::erase([NUMBERS[0]]));
        assert_eq!(script.status(NUMBERS[1]).is_some(), is_followed);
        assert_eq!(
            script.status(NUMBERS[0]).unwrap().drafts.is_empty(),
            is_followed
        );
    }
}

#[test]
fn records_under_a_feeds_number_are_set_aside_only_once_an_index_or_an_erasure_leads_there() {
    for is_indexed in [true, false] {
        let mut script = hospitals();
        script.enrol(2, NUMBERS[0]);
        script.call(1, Call::erase([id(6)]));
        feed(&mut script, 1, &[CHARTS[0], NUMBERS[0]]);
        feed(&mut script, 1, &[CHARTS[0], id(6)]);
        let is_aside = |script: &Script| {
            let aside = script.hub.state().set_aside_at(SiteId(2));
            aside.contains(&NUMBERS[0])
        };
        assert!(!is_aside(&script));
        match is_indexed {
            true => script.call(1, add(&[&[CHARTS[0], NUMBERS[0]]])),
            false => script.call(1, Call::erase([CHARTS[0]])),
        };
        assert!(is_aside(&script));
    }
}

#[test]
fn an_upgrade_gives_a_draft_of_its_own_to_whom_a_feeds_link_had_taken_into_a_draft() {
    let mut script = hospitals();
    script.enrol(2, NUMBERS[0]);
    script.call(1, Call::erase([id(6)]));
    feed(&mut script, 1, &[CHARTS[0], NUMBERS[0]]);
    feed(&mut script, 1, &[CHARTS[0], id(6)]);
    let mut entries = script.entries.clone();
    for entry in &mut entries {
        (entry.events).retain(|event| !matches!(event, Event::Vocabulary(_)));
    }
    let mut script = Script::started(3, &entries, false);
    (1..=3).for_each(|site| script.hello(site, 2, None));
    script.pass(1_000, &[1, 2, 3]);
    let aside = [1, 2].map(|site| script.hub.state().set_aside_at(SiteId(site)));
    assert_eq!(aside.concat(), [CHARTS[0], NUMBERS[0]]);
    let shown = script.hub.state().previews_of_approvals(&[CHARTS[0]]);
    assert_eq!(shown[0].linked, []);
    assert_eq!(script.status(id(6)).unwrap().drafts.len(), 2);
}

#[test]
fn a_feeds_link_sets_no_stranger_aside_while_a_recovery_lacks_a_hospital() {
    let mut script = crate::doubts::recovered_without_the_holder(&Script::founded(5));
    (2..=5).for_each(|site| script.hello(site, 0, None));
    script.enrol(2, CHARTS[1]);
    script.enrol(3, NUMBERS[0]);
    script.call(2, Call::erase([id(6)]));
    feed(&mut script, 2, &[CHARTS[1], NUMBERS[0]]);
    feed(&mut script, 2, &[CHARTS[1], id(6)]);
    let aside = [2, 3].map(|site| script.hub.state().set_aside_at(SiteId(site)));
    assert_eq!(aside.concat(), [CHARTS[1]]);
}
