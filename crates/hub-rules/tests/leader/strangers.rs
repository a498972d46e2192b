//! A number alone erases nobody at another hospital, and only what a draft shows is set aside.

use tamsin_protocol::*;

use crate::charts::{UNSTATED, assertion, id, with_charts};
use crate::copies::vouch;
use crate::links::{add, withdraw};
use crate::script::{LEASE_MS, Script};
use crate::unsourced_links::{limited, link};

#[test]
fn a_match_that_no_date_of_birth_confirms_is_a_draft_unless_its_number_was_asked_for() {
    for [hers, his] in [[50, UNSTATED], [UNSTATED, 50], [UNSTATED, UNSTATED]] {
        let charts = [(10, hers, &[1][..]), (20, his, &[1])];
        with_charts(&charts).check_erasing(10, &[10], &[20]);
        with_charts(&charts).check_erasing(1, &[10, 20], &[]);
        let mut late = with_charts(&charts[..1]);
        late.check_erasing(10, &[10], &[]);
        assert_eq!(late.chart(20, his, &[1]).waiting, []);
    }
}

#[test]
fn another_hospitals_records_under_a_charts_number_wait_in_a_draft() {
    for relation in [Relation::Number, Relation::Merged] {
        let mut script = with_charts(&[]);
        script.send_chart(assertion(10, 50, &[1], relation), false);
        script.enrol(2, id(1));
        script.check_erasing(10, &[10], &[1]);
    }
}

#[test]
fn a_match_that_is_linked_to_a_second_chart_of_the_patients_hospital_is_a_draft() {
    let mut script = with_charts(&[(10, 50, &[1]), (11, 90, &[2]), (20, 50, &[1])]);
    script.call(1, add(&[&[id(11), id(20)]]));
    script.check_erasing(10, &[10], &[20]);
}

#[test]
fn two_numbers_do_not_erase_two_charts_of_one_hospital() {
    let charts = [(10, 50, &[1, 2][..]), (20, 50, &[1]), (21, 50, &[2])];
    with_charts(&charts).check_erasing(10, &[10], &[20, 21]);
    let mut late = with_charts(&charts[..2]);
    late.check_erasing(10, &[10, 20], &[]);
    assert_eq!(late.chart(21, 50, &[2]).waiting, []);
}

#[test]
fn a_late_chart_is_judged_against_the_chart_that_a_link_gave_its_number() {
    for asked in [10, 1] {
        let mut script = with_charts(&[(10, 50, &[])]);
        script.call(1, add(&[&[id(10), id(1)]]));
        script.check_erasing(asked, &[10], &[]);
        assert_eq!(script.chart(20, 90, &[1]).waiting, []);
    }
}

#[test]
fn a_chart_that_an_officer_has_parted_from_a_person_needs_an_officer_again() {
    let mut script = with_charts(&[(10, 50, &[1, 2])]);
    script.call(1, Call::erase([1, 2].map(id)));
    script.chart(20, 50, &[1]);
    script.cancel_draft_of(20);
    let reply = script.chart(20, 50, &[1, 2]);
    assert_eq!((reply.waiting.len(), reply.doubtful.len()), (0, 1));
}

#[test]
fn two_charts_whose_record_numbers_were_parted_do_not_agree() {
    for asked in [10, 1] {
        let mut script = with_charts(&[(10, 50, &[1, 11]), (20, 50, &[1, 21])]);
        script.call(1, withdraw(&[id(11), id(21)]));
        script.call(1, Call::erase([id(asked)]));
        let [erased, waiting] = script.fates();
        assert!(!erased.contains(&20) && waiting.contains(&20));
    }
}

#[test]
fn a_draft_sets_aside_and_erases_what_is_stated_of_its_chart_and_crosses_no_number() {
    let mut script = with_charts(&[(10, 50, &[1]), (21, 50, &[]), (30, 50, &[2])]);
    let aside = |script: &Script| [2, 3].map(|site| script.hub.state().set_aside_at(SiteId(site)));
    script.check_erasing(10, &[10], &[]);
    script.chart(20, 50, &[1, 2]);
    for (is_merged, expected) in [(true, vec![id(21)]), (false, vec![]), (true, vec![id(21)])] {
        let merged = Vec::from_iter(is_merged.then_some(20));
        script.send_chart(assertion(21, 50, &merged, Relation::Merged), false);
        assert_eq!(aside(&script), [expected, vec![]]);
    }
    let shown = script
        .hub
        .state()
        .previews_of_approvals(&[id(20)])
        .remove(0)
        .linked;
    assert_eq!(
        Vec::from_iter(shown.iter().map(|it| it.0.pseudonym)),
        [id(21)]
    );
    script.approve_draft_of(20);
    assert_eq!(script.fates(), [vec![10, 20, 21], vec![30]]);
    assert_eq!(aside(&script), [vec![], vec![id(30)]]);
}

#[test]
fn the_carriers_of_a_number_that_a_late_link_gives_the_patient_each_get_a_draft() {
    let mut script = with_charts(&[(20, 50, &[1]), (30, 90, &[1])]);
    script.check_erasing(10, &[10], &[]);
    script.call(1, add(&[&[id(10), id(1)]]));
    assert_eq!(script.fates(), [vec![10], vec![1, 20, 30]]);
}

#[test]
fn a_status_and_a_preview_name_the_drafts_of_all_the_carriers() {
    let charts = Vec::from_iter((20..26).map(|chart| (chart, 50, &[1][..])));
    let mut script = with_charts(&charts);
    script.call(1, Call::erase([id(1)]));
    assert_eq!(script.status(id(1)).unwrap().drafts.len(), 6);
    assert_eq!(script.hub.state().previews(&[id(1)])[0].drafts.len(), 6);
}

#[test]
fn the_identifiers_of_one_approval_are_one_person() {
    let mut script = with_charts(&[(10, 50, &[])]);
    script.check_erasing(10, &[10], &[]);
    script.enrol(1, id(1));
    script.enrol(1, id(2));
    script.chart(10, 50, &[1, 2]);
    let orders = [1, 2].map(|number| ErasureOrder {
        approves: Some(Box::new(script.draft_of(number))),
        ..id(number).into()
    });
    script.call(1, Call::Erase(orders.into()));
    assert_eq!(
        [1, 2].map(|number| script.status(id(number)).unwrap().identifiers),
        [3, 3]
    );
}

#[test]
fn a_merge_by_a_shared_number_joins_no_two_charts_in_any_order_or_with_any_times() {
    let times = [None, Some(0), Some(1), Some(2)];
    let requests = [(10, &[11][..]), (11, &[10]), (1, &[10, 11])];
    for (born, hers, his, is_reversed, (asked, waiting)) in
        itertools::iproduct!([50, 90], times, times, [false, true], requests)
    {
        let mut script = with_charts(&[]);
        let mut charts = [
            (assertion(10, 50, &[1], Relation::Merged), hers),
            (assertion(11, born, &[1], Relation::Number), his),
        ];
        if is_reversed {
            charts.reverse();
        }
        for (chart, updated_s) in charts {
            script.send_chart(Assertion { updated_s, ..chart }, false);
        }
        let erased = Vec::from_iter((asked >= 10).then_some(asked));
        script.check_erasing(asked, &erased, waiting);
    }
}

#[test]
fn records_under_a_mistyped_merge_do_not_lead_to_the_chart_that_is_linked_to_it() {
    let mut script = with_charts(&[(20, 90, &[])]);
    script.call(2, add(&[&[id(20), id(1)]]));
    script.enrol(1, id(1));
    script.send_chart(assertion(10, 50, &[1], Relation::Merged), false);
    script.check_erasing(10, &[10], &[1]);
}

#[test]
fn a_preview_judges_the_charts_without_the_links_that_the_erasure_holds_back() {
    let mut script = with_charts(&[(20, 50, &[1])]);
    for (site, held) in [(1, 10), (1, 11), (2, 2)] {
        script.enrol(site, id(held));
    }
    script.send_chart(assertion(10, 50, &[1], Relation::Number), true);
    script.send_chart(assertion(11, 50, &[], Relation::Number), true);
    let list = [10, 2, 11].map(|each| assertion(each, 0, &[], Relation::Own).chart.identifier);
    let change = LinkChange {
        is_limited: true,
        ..LinkChange::new(Tag::default(), LinkAction::Add(vec![list.into()]))
    };
    script.call(1, Call::Link(change));
    let shown = script.hub.state().previews(&[id(10)]).remove(0).linked;
    script.call(1, Call::erase([id(10)]));
    for other in [1, 2, 11, 20].map(id) {
        let was_shown = shown.iter().any(|(linked, _)| linked.pseudonym == other);
        assert_eq!(script.status(other).is_some(), was_shown, "{other:?}");
    }
}

/// Ids are shared, so charts 10 and 20 are of one system. The first hospital has mistyped an id.
#[test]
fn a_request_for_another_hospitals_patient_takes_no_stranger_who_names_that_id() {
    let shared = |mut chart: Assertion| {
        for each in chart.others.iter_mut().chain([&mut chart.chart]) {
            (each.identifier.system, each.is_local) = (Tag::default(), false);
        }
        chart
    };
    let relations = [None, Some(Relation::Merged), Some(Relation::Number)];
    for (relation, has_chart) in itertools::iproduct!(relations, [false, true]) {
        let mut script = Script::founded(3);
        script.enrol(1, id(10));
        script.enrol(2, id(20));
        if has_chart {
            script.send_chart(shared(assertion(20, 90, &[], Relation::Number)), true);
        }
        let named = Vec::from_iter(relation.map(|_| 20));
        let hers = assertion(10, 50, &named, relation.unwrap_or(Relation::Number));
        script.send_chart(shared(hers), true);
        if relation.is_none() {
            script.call(1, limited(add(&[&[id(10), id(20)]])));
        }
        script.check_erasing(20, &[20], &[10]);
    }
}

#[test]
fn a_contradiction_under_another_number_outweighs_a_feeds_link() {
    let mut script = with_charts(&[(10, 50, &[1, 99]), (20, 90, &[99])]);
    script.call(2, limited(link([20, 1])));
    script.check_erasing(1, &[], &[10, 20]);
}

#[test]
fn a_chart_that_states_only_a_year_joins_no_two_who_state_more() {
    let mut script = with_charts(&[]);
    for (chart, day, numbers) in [
        (10, None, &[1, 2][..]),
        (20, Some(3), &[1]),
        (30, Some(7), &[2]),
    ] {
        let mut chart = assertion(chart, 50, numbers, Relation::Number);
        for each in chart.others.iter_mut().chain([&mut chart.chart]) {
            each.traits.0[2] = day.map(|day| Tag([day; 6]));
        }
        script.send_chart(chart, false);
    }
    script.check_erasing(10, &[10], &[20, 30]);
}

#[test]
fn a_chart_whose_number_fell_with_a_cancelled_row_gets_a_draft() {
    for asked in [2, 30] {
        let mut script = with_charts(&[(10, 50, &[]), (30, 90, &[2])]);
        script.check_erasing(10, &[10], &[]);
        script.call(1, add(&[&[10, 20, 2].map(id)]));
        script.cancel_draft_of(20);
        script.cancel_draft_of(30);
        script.chart(20, 90, &[2]);
        script.call(1, Call::erase([id(asked)]));
        let drafts = script.status(id(asked)).unwrap().drafts;
        let mut waiting = drafts
            .iter()
            .flat_map(|&draft| script.hub.state().draft(draft));
        assert!(
            waiting.any(|each| each.waiting().pseudonym == id(20)),
            "{asked}"
        );
    }
}

#[test]
fn a_corrected_typo_holds_up_none_of_the_numbers_own_charts() {
    let mut script = with_charts(&[
        (10, 50, &[1]),
        (20, 50, &[1]),
        (21, 90, &[1]),
        (30, 50, &[1]),
    ]);
    script.chart(21, 90, &[2]);
    script.check_erasing(1, &[10, 20, 30], &[21]);
}

#[test]
fn a_cancelled_draft_stands_whichever_of_two_numbers_comes_back() {
    let mut lost = with_charts(&[(10, 50, &[1]), (20, 50, &[2]), (30, 90, &[1, 2])]);
    lost.call(1, link([10, 20]));
    lost.check_erasing(10, &[10, 20], &[30]);
    lost.cancel_draft_of(30);
    let mut recovered = Script::started(3, &[], false);
    (1..=3).for_each(|site| recovered.show(lost.memory(site)));
    let receipts = Vec::from_iter((1..=3).flat_map(|site| lost.receipts(site)));
    for receipt in &receipts {
        recovered.call(1, Call::RestoreRequests(vec![*receipt]));
    }
    (1..=3).for_each(|site| vouch(&mut recovered, site, &[]));
    recovered.pass(LEASE_MS + 500, &[]);
    lost.call(1, Call::RestoreRequests(receipts));
    for script in [lost, recovered] {
        assert!(!script.hub.state().is_halted());
        assert_eq!(script.fates(), [vec![10, 20], vec![]]);
    }
}
