//! A draft's id stands for one question, for good.

use tamsin_protocol::*;
use tamsin_state::State;

use crate::charts::{assertion, id, with_charts};
use crate::copies::vouch;
use crate::drafts::erase_reviewed;
use crate::links::{add, by_somebody, withdraw};
use crate::script::{LEASE_MS, Script};

fn drafts_of(script: &Script, erased: u8) -> Vec<Position> {
    let drafts = script.hub.state().waiting_links(SiteId(1)).into_iter();
    let own = drafts.filter(|each| each.erased == id(erased));
    own.map(|each| each.link.position).collect()
}

#[test]
fn the_draft_that_an_approval_leaves_has_a_new_id_which_outlives_the_ledger() {
    let mut lost = Script::founded(3);
    lost.enrol(2, id(21));
    lost.call(1, Call::erase([id(1)]));
    let mut chart = assertion(20, 50, &[1, 21], Relation::Number);
    chart.others[1].relation = Relation::Former;
    lost.send_chart(chart, false);
    let approved = lost.draft_of(20).position;
    lost.approve_draft_of(20);
    let next = lost.draft_of(21).position;
    assert_eq!(lost.hub.state().draft(approved), []);
    assert_eq!(lost.hub.state().links_of_draft(approved), []);
    assert_eq!(lost.status(id(1)).unwrap().drafts, [next]);

    let mut script = Script::founded(3);
    script.pass(1_000, &[1, 2, 3]);
    script.enrol(2, id(21));
    script.call(2, Call::RestoreCopies(lost.copies(2)));
    assert_eq!(script.draft_of(21).position, next);
    script.approve_draft_of(21);
    assert_eq!(script.fates(), [vec![20, 21], vec![]]);
}

#[test]
fn a_chart_has_a_draft_for_each_erased_person_and_cancelling_one_leaves_the_other() {
    let send: fn(&mut Script) = |script| _ = script.chart(20, 50, &[1, 2]);
    let erase: fn(&mut Script) = |script| {
        let orders = [1, 2].map(|number| ErasureOrder {
            reviewed: Some(Vec::new()),
            ..id(number).into()
        });
        script.call(1, Call::Erase(orders.into()));
    };
    for steps in [[send, erase], [erase, send]] {
        let mut script = with_charts(&[]);
        steps.iter().for_each(|step| step(&mut script));
        let [hers, his] = [1, 2].map(|number| drafts_of(&script, number));
        let links = script.hub.state().links_of_draft(his[0]);
        script.call(1, by_somebody(LinkAction::Cancel(links)));
        assert_eq!(
            [1, 2].map(|number| drafts_of(&script, number)),
            [hers, vec![]]
        );
    }
}

#[test]
fn a_recovery_gives_no_draft_the_id_of_one_that_was_approved() {
    let [a, b, c, d] = [20, 21, 22, 23].map(id);
    let mut lost = Script::founded(3);
    lost.call(2, add(&[&[a, b, c, d]]));
    for wrong in [[a, c], [a, d], [b, c], [b, d]] {
        lost.call(2, withdraw(&wrong));
    }
    lost.call(1, erase_reviewed(a, &[]));
    let approved = lost.draft_of(21).position;
    lost.approve_draft_of(21);

    let mut script = Script::founded(3);
    script.show(lost.memory(1));
    script.call(1, Call::RestoreCopies(lost.copies(1)));
    for site in 1..=3 {
        script.show(lost.memory(site));
        script.call(site, Call::Vouch { excused: vec![] });
    }
    script.pass(3 * LEASE_MS, &[1, 2, 3]);
    (1..=3).for_each(|site| script.hello(site, 0, None));
    script.call(1, erase_reviewed(c, &[]));
    assert_ne!(script.draft_of(23).position, approved);
}

#[test]
fn a_draft_that_got_an_approved_ones_id_under_the_first_vocabulary_is_renamed() {
    let mut script = Script::founded(3);
    script.call(1, Call::erase([id(1), id(2)]));
    let mut chart = assertion(20, 50, &[1, 21], Relation::Number);
    chart.others[1].relation = Relation::Former;
    script.send_chart(chart, false);
    script.chart(30, 50, &[2]);
    let [approved, other] = [20, 30].map(|chart| script.draft_of(chart).position);
    script.approve_draft_of(20);
    script.pass(2_000, &[1, 2, 3]);
    let mut entries = script.entries.clone();
    let is_drafted = |each: &PairRemark| matches!(each.remark, Remark::Drafted { .. });
    let mut earlier = crate::script::hub(1, 1, 3, false);
    for entry in &mut entries {
        entry.events.retain(|event| match event {
            Event::Remarks(remarks) => !remarks.iter().any(is_drafted),
            _ => !matches!(event, Event::Vocabulary(_)),
        });
    }
    earlier.observe(0, &entries, 0);
    let since_ms =
        |state: &State, id: Position| state.dated(state.draft(id), id.time_ms())[0].since_ms;
    let began_ms = since_ms(earlier.state(), approved);

    let mut script = Script::of(earlier, &[]);
    script.now = 2_000;
    (1..=3).for_each(|site| script.hello(site, 2, None));
    script.pass(1_000, &[1, 2, 3]);
    assert_eq!(script.hub.state().draft(approved), []);
    assert_eq!(script.fates()[1], [21, 30]);
    assert_eq!(script.draft_of(30).position, other);
    assert!(script.draft_of(21).position.time_ms() > began_ms);
    let renamed = script.draft_of(21).position;
    assert_eq!(since_ms(script.hub.state(), renamed), began_ms);
}

#[test]
fn a_request_for_a_number_asks_again_about_a_chart_whose_link_to_it_was_cancelled() {
    let give = |chart| {
        let [chart, number] = [chart, 1].map(|each| assertion(each, 0, &[], Relation::Own));
        let list = vec![chart.chart.identifier, number.chart.identifier];
        by_somebody(LinkAction::Add(vec![list]))
    };
    for is_hers_on_a_chart in [true, false] {
        let mut script = with_charts(&[(10, 50, &[]), (20, 90, &[])]);
        match is_hers_on_a_chart {
            true => _ = script.chart(10, 50, &[1]),
            false => _ = script.call(1, give(10)),
        }
        script.call(1, Call::erase([id(1)]));
        script.call(2, give(20));
        for _ in 0..2 {
            script.cancel_draft_of(20);
            script.call(2, give(20));
            script.check_erasing(10, &[10], &[]);
            script.check_erasing(1, &[10], &[20]);
        }
        script.approve_draft_of(20);
        assert_eq!(script.fates(), [vec![10, 20], vec![]]);
    }
}

#[test]
fn ids_do_not_repeat_while_the_ledgers_order_is_ahead_of_the_clock() {
    let mut script = with_charts(&[]);
    script.wall_ahead_ms = 1_000_000;
    script.call(1, Call::erase([id(1), id(2)]));
    script.wall_ahead_ms = 0;
    script.chart(20, 50, &[1, 2]);
    script.call(3, add(&[&[id(30), id(1)]]));
    let ids = [1, 2].map(|number| drafts_of(&script, number)).concat();
    assert_eq!(std::collections::BTreeSet::from_iter(ids).len(), 3);
}

/// A new ledger that has got back what the sites can read, but no sealed copy, and so no draft's own id.
fn without_sealed_copies(lost: &Script, halts: bool) -> Script {
    let mut script = Script::founded(3);
    script.pass(1_000, &[1, 2, 3]);
    if halts {
        (1..=3).for_each(|site| script.show(lost.memory(site)));
    }
    assert_eq!(script.hub.state().is_halted(), halts);
    for site in 1..=3 {
        script.call(site, Call::RestoreRequests(lost.readable(site)));
    }
    if halts {
        (1..=3).for_each(|site| vouch(&mut script, site, &[]));
        script.pass(3 * LEASE_MS, &[1, 2, 3]);
        (1..=3).for_each(|site| script.hello(site, 0, None));
    }
    script
}

#[test]
fn a_draft_that_returns_without_its_id_does_not_take_that_of_a_decided_one() {
    let decisions: [fn(&mut Script, u8); 2] = [Script::approve_draft_of, Script::cancel_draft_of];
    for (decide, halts) in itertools::iproduct!(decisions, [false, true]) {
        let mut lost = with_charts(&[]);
        lost.enrol(2, id(20));
        lost.chart(21, 50, &[]);
        lost.call(1, Call::erase([id(1)]));
        let mut chart = assertion(20, 50, &[1, 21], Relation::Number);
        chart.others[1].relation = Relation::Former;
        lost.send_chart(chart, false);
        let decided = lost.draft_of(20).position;
        decide(&mut lost, 20);
        lost.check_erasing(20, &[20], &[21]);

        let script = without_sealed_copies(&lost, halts);
        assert_eq!(script.fates(), [[20], [21]]);
        assert_eq!(script.hub.state().draft(decided), []);
    }
}

#[test]
fn two_persons_drafts_that_return_without_their_ids_stay_apart_and_others_keep_theirs() {
    for halts in [false, true] {
        let mut lost = with_charts(&[]);
        lost.call(1, Call::erase([1, 2, 3].map(id)));
        lost.chart(20, 50, &[1, 2]);
        lost.chart(30, 50, &[3]);

        let script = without_sealed_copies(&lost, halts);
        let [hers, his] = [1, 2].map(|number| drafts_of(&script, number));
        assert_ne!(hers[0], his[0]);
        assert_eq!(drafts_of(&script, 3), drafts_of(&lost, 3));
    }
}

#[test]
fn an_approval_that_comes_after_its_number_is_erased_cancels_no_other_draft() {
    let mut script = with_charts(&[(10, 50, &[1]), (20, 90, &[1])]);
    script.enrol(1, id(1));
    script.check_erasing(10, &[10], &[1, 20]);
    let approval = ErasureOrder {
        approves: Some(Box::new(script.draft_of(1))),
        ..id(1).into()
    };
    script.check_erasing(1, &[10], &[20]);
    let before = script.hub.state().waiting_links(SiteId(2));
    assert_eq!(before.len(), 2);
    script.call(1, Call::Erase(vec![approval]));
    assert_eq!(script.hub.state().waiting_links(SiteId(2)), before);
}
