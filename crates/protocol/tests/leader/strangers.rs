//! A number alone erases nobody at another hospital, and only what a draft shows is set aside.

use tamsin_protocol::*;

use crate::charts::{UNSTATED, assertion, id, with_charts};
use crate::links::add;

#[test]
fn a_match_that_no_date_of_birth_confirms_is_a_draft_unless_its_number_was_asked_for() {
    for [hers, his] in [[50, UNSTATED], [UNSTATED, 50], [UNSTATED, UNSTATED]] {
        let charts = [(10, hers, &[1][..]), (20, his, &[1])];
        with_charts(&charts).check_erasing(10, &[10], &[1, 20]);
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
    script.check_erasing(10, &[10], &[1, 20]);
}

#[test]
fn two_numbers_do_not_erase_two_charts_of_one_hospital() {
    let charts = [(10, 50, &[1, 2][..]), (20, 50, &[1]), (21, 50, &[2])];
    with_charts(&charts).check_erasing(10, &[10], &[1, 2, 20, 21]);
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
    script.check_erasing(10, &[10], &[]);
    script.chart(20, 50, &[1]);
    script.cancel_draft_of(20);
    let reply = script.chart(20, 50, &[1, 2]);
    assert_eq!((reply.waiting.len(), reply.doubtful.len()), (0, 1));
}

#[test]
fn a_chart_is_set_aside_exactly_while_a_draft_would_erase_it() {
    let mut script = with_charts(&[(10, 50, &[1]), (30, 90, &[2])]);
    script.check_erasing(10, &[10], &[]);
    script.chart(20, 50, &[1, 2]);
    assert_eq!(script.hub.state().set_aside_at(SiteId(3)), []);
    script.chart(30, 50, &[2]);
    assert_eq!(script.hub.state().set_aside_at(SiteId(3)), [id(30)]);
    script.chart(31, 50, &[1]);
    script.approve_draft_of(31);
    assert_eq!(script.hub.state().set_aside_at(SiteId(3)), []);
}

#[test]
fn the_carriers_of_a_waiting_number_stay_in_the_model_if_its_draft_spares_them() {
    let mut script = with_charts(&[(20, 50, &[1]), (30, 90, &[1])]);
    script.check_erasing(10, &[10], &[]);
    script.call(1, add(&[&[id(10), id(1)]]));
    assert_eq!(script.hub.state().set_aside_at(SiteId(2)), []);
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
fn records_under_a_number_that_was_erased_only_for_being_on_a_chart_are_refused() {
    let mut script = with_charts(&[(10, 50, &[1, 2, 11])]);
    script.call(1, add(&[&[id(10), id(2)]]));
    script.call(1, Call::erase([id(10)]));
    assert_eq!(script.enrol(2, id(1)), Some(Reply::Unclaimed(vec![id(1)])));
    script.call(1, Call::erase([id(1)]));
    // One was asked for, one was linked, one is the hospital's own number, and one is the chart's id.
    for erased in [1, 2, 11, 10].map(id) {
        assert_eq!(script.enrol(2, erased), Some(Reply::Erased(vec![erased])));
    }
}

#[test]
fn a_merge_by_a_copied_number_joins_no_contradicting_chart_that_gets_it_later() {
    for (born, time, asked, erased) in [
        (90, 2, 10, &[10][..]),
        (90, 2, 11, &[11]),
        (50, 2, 11, &[10, 11]),
        (90, 1, 10, &[10, 11]),
    ] {
        let mut script = with_charts(&[]);
        for (chart, time) in [
            (assertion(10, 50, &[1], Relation::Merged), 1),
            (assertion(11, born, &[1], Relation::Number), time),
        ] {
            let updated_s = Some(time);
            script.send_chart(Assertion { updated_s, ..chart }, false);
        }
        script.call(1, Call::erase([id(asked)]));
        let [gone, waiting] = script.fates();
        assert_eq!(gone, erased);
        assert!(
            [10, 11]
                .iter()
                .all(|id| gone.contains(id) || waiting.contains(id))
        );
    }
}

#[test]
fn nor_does_it_if_either_chart_is_undated_or_is_dated_only_afterwards() {
    for times in [[None, None], [Some(2), None], [None, Some(1)]] {
        for (asked, spared) in [(10, 11), (11, 10)] {
            let mut script = with_charts(&[]);
            let merge = assertion(10, 50, &[1], Relation::Merged);
            let charts = [merge, assertion(11, 90, &[1], Relation::Number)];
            for times in [times, [Some(3); 2]] {
                for (chart, updated_s) in std::iter::zip(charts.clone(), times) {
                    script.send_chart(Assertion { updated_s, ..chart }, false);
                }
            }
            script.call(1, Call::erase([id(asked)]));
            let [gone, waiting] = script.fates();
            assert_eq!(gone, [asked]);
            assert!(waiting.contains(&spared));
        }
    }
}

#[test]
fn the_time_of_a_chart_that_a_load_cannot_date_does_not_show_that_it_had_the_number_first() {
    for merged_s in [0, 2] {
        for (asked, spared) in [(10, 11), (11, 10)] {
            let mut script = with_charts(&[]);
            script.version(1, merged_s, assertion(10, 50, &[1], Relation::Merged));
            script.version(1, 0, assertion(11, 90, &[1], Relation::Number));
            script.call(1, Call::erase([id(asked)]));
            let [gone, waiting] = script.fates();
            assert_eq!(gone, [asked]);
            assert!(waiting.contains(&spared));
        }
    }
}

#[test]
fn a_strangers_earlier_versions_do_not_show_that_he_had_the_number_first() {
    let his = |numbers, relation| assertion(11, 90, numbers, relation);
    for (first, updated_s) in [
        (his(&[], Relation::Number), None),
        (his(&[1], Relation::Number), Some(4)),
        (his(&[1], Relation::Former), Some(4)),
    ] {
        let mut script = with_charts(&[]);
        script.version(1, 1, first);
        script.version(1, 2, his(&[], Relation::Number));
        script.version(1, 3, assertion(10, 50, &[1], Relation::Merged));
        let chart = his(&[1], Relation::Number);
        script.send_chart(Assertion { updated_s, ..chart }, false);
        script.call(1, Call::erase([id(10)]));
        let [gone, waiting] = script.fates();
        assert_eq!(gone, [10]);
        assert!(waiting.contains(&11));
    }
}

#[test]
fn only_a_merge_that_was_never_undone_joins_a_contradicting_chart_by_its_time() {
    let hers = |numbers, relation| assertion(10, 50, numbers, relation);
    for (first, erased) in [(Relation::Merged, &[10][..]), (Relation::Number, &[10, 11])] {
        for between in [
            hers(&[1], Relation::Number),
            hers(&[1], Relation::Former),
            hers(&[], Relation::Number),
        ] {
            let mut script = with_charts(&[]);
            script.version(1, 1, hers(&[1], first));
            script.version(1, 2, assertion(11, 90, &[1], Relation::Number));
            script.version(1, 3, between);
            script.version(1, 4, hers(&[1], Relation::Number));
            script.version(1, 5, hers(&[1], Relation::Merged));
            script.call(1, Call::erase([id(10)]));
            let [gone, waiting] = script.fates();
            assert_eq!(gone, erased);
            assert_ne!(gone.contains(&11), waiting.contains(&11));
        }
    }
}

#[test]
fn a_merge_that_is_made_again_still_joins_the_duplicate_that_came_first() {
    let mut script = with_charts(&[]);
    for (time_s, relation) in (1..).zip([Relation::Merged, Relation::Number, Relation::Merged]) {
        script.version(1, 2 * time_s, assertion(11, 90, &[1], Relation::Number));
        script.version(1, 2 * time_s + 1, assertion(10, 50, &[1], relation));
    }
    script.check_erasing(10, &[10, 11], &[]);
}

#[test]
fn an_undated_merge_joins_the_charts_of_one_call_in_either_order() {
    for (order, asked) in [([0, 1], 10), ([0, 1], 11), ([1, 0], 10)] {
        let mut script = with_charts(&[]);
        let merge = assertion(10, 50, &[1], Relation::Merged);
        let charts = [merge, assertion(11, 90, &[1], Relation::Number)];
        let charts = order.map(|place: usize| charts[place].clone());
        script.call(
            1,
            crate::links::by_somebody(LinkAction::Assert(charts.into())),
        );
        script.check_erasing(asked, &[10, 11], &[]);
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

#[test]
fn later_versions_do_not_change_whether_a_number_came_after_its_merge() {
    for (got_it_at, erased) in [(2, &[11][..]), (1, &[10, 11])] {
        let mut script = with_charts(&[]);
        for [hers, his] in [[1, got_it_at], [3, 4], [5, 5]] {
            script.version(1, hers, assertion(10, 50, &[1], Relation::Merged));
            script.version(1, his, assertion(11, 90, &[1], Relation::Number));
        }
        script.call(1, Call::erase([id(11)]));
        assert_eq!(script.fates()[0], erased);
    }
}
