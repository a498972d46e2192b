//! An approval that takes several steps is all or nothing.

use itertools::iproduct;
use tamsin_protocol::*;

use crate::charts::id;
use crate::links::{add, by_somebody};
use crate::script::*;
use crate::turns::send;

const NUMBERS: [u8; 4] = [1, 2, 3, 4];

/// A leader that takes one linked order in a step.
fn tight_leader_after(earlier: &Script) -> Script {
    let mut hub = hub(1, 1, 3, false);
    hub.work_within(tamsin_hub_rules::Budget {
        step: 4,
        short_call: 1,
    });
    hub.observe(0, &earlier.entries, 0);
    (1..16).for_each(|heartbeat| hub.observe(0, &[], heartbeat));
    let mut script = Script::of(hub, &[]);
    script.entries.splice(..0, earlier.entries.clone());
    script
}

/// An erased chart had the numbers of four others, each of whom has a chart too. Returns the orders that approve its draft.
fn with_draft() -> (Script, Vec<ErasureOrder>) {
    let mut script = Script::founded(3);
    script.chart(10, 50, &NUMBERS);
    for number in NUMBERS {
        script.enrol(2, id(20 + number));
        script.call(2, add(&[&[id(number), id(20 + number)]]));
    }
    script.call(1, Call::erase([id(10)]));
    let order = |each: &WaitingLink| {
        let waiting = each.waiting().pseudonym;
        let shown = script
            .hub
            .state()
            .previews_of_approvals(&[waiting])
            .remove(0);
        ErasureOrder {
            reviewed: Some(shown.linked.iter().map(|it| it.0.pseudonym).collect()),
            approves: Some(Box::new(each.link)),
            ..waiting.into()
        }
    };
    let orders = Vec::from_iter(
        script
            .hub
            .state()
            .waiting_links(SiteId(1))
            .iter()
            .map(order),
    );
    assert!(orders.len() == 4 && orders.iter().all(|it| it.shares_draft_with(&orders[0])));
    let mut script = tight_leader_after(&script);
    (1..=3).for_each(|site| script.hello(site, 0, None));
    (script, orders)
}

fn erased(script: &Script) -> usize {
    let all = NUMBERS.into_iter().flat_map(|it| [it, 20 + it]);
    all.filter(|&it| script.status(id(it)).is_some()).count()
}

/// The approver's site never sends the rest.
#[test]
fn the_first_step_of_an_approval_decides_and_any_leader_carries_out_the_rest() {
    for (steps, has_new_leader) in iproduct!(0..=3, [false, true]) {
        let (mut script, orders) = with_draft();
        let draft = orders[0].draft().unwrap();
        if steps > 0 {
            send(&mut script, 1, 1, Call::Erase(orders.clone()));
        }
        for step in 1..=steps {
            script.write_once();
            assert_eq!(erased(&script), 2 * step, "one person is a step's work");
        }
        // The other officer has opened the draft only now, and sees what is left of it.
        let cancel = by_somebody(LinkAction::Cancel(script.hub.state().links_of_draft(draft)));
        if has_new_leader {
            script = tight_leader_after(&script);
            (1..=3).for_each(|site| script.hello(site, 0, None));
        }
        let is_cancelled = matches!(script.call(2, cancel), Some(Reply::Linked(_)));
        assert_eq!(is_cancelled, steps == 0);
        if is_cancelled {
            let refusal = Reply::LinkRefused(0, LinkRefusal::Decided);
            assert_eq!(script.call(2, Call::Erase(orders)), Some(refusal));
        }
        assert_eq!(erased(&script), if is_cancelled { 0 } else { 8 });
        assert!(!script.hub.state().is_approval_under_way(draft));
    }
}

#[test]
fn an_approval_erases_nobody_if_only_its_last_link_was_cancelled() {
    let (mut script, orders) = with_draft();
    let last = **orders[3].approves.as_ref().unwrap();
    script.call(2, by_somebody(LinkAction::Cancel(vec![last])));
    let refusal = Reply::LinkRefused(3, LinkRefusal::Decided);
    assert_eq!(script.call(1, Call::Erase(orders)), Some(refusal));
    assert_eq!(erased(&script), 0);
}

#[test]
fn the_approval_of_one_draft_is_taken_in_one_call_however_many_it_names() {
    let (mut script, mut orders) = with_draft();
    for order in &mut orders {
        let more = crate::list_receipts::patients(0..CALL_PATIENTS_MAX);
        order.reviewed.as_mut().unwrap().extend(more);
    }
    script.call(1, Call::Erase(orders));
    assert_eq!(erased(&script), 8);
}

/// See the known issues.
#[test]
#[should_panic(expected = "BUG")]
fn a_narrower_request_between_the_steps_of_an_approval_spares_nobody_whom_that_showed() {
    let (mut script, orders) = with_draft();
    let last = orders[3].pseudonym;
    send(&mut script, 1, 1, Call::Erase(orders));
    script.write_once();
    script.call(2, crate::drafts::erase_reviewed(last, &[]));
    assert_eq!(erased(&script), 8, "BUG");
}

/// Anna's chart has two erased numbers, and a stranger's has the second. A recovery judges the two decisions in turn.
#[test]
fn a_cancellation_and_an_approval_leave_the_same_drafts_in_one_entry_as_in_two() {
    let fates = [false, true].map(|share_an_entry| {
        let mut script = crate::charts::with_charts(&[]);
        script.call(1, Call::erase([id(1), id(2)]));
        script.chart(10, 50, &[1, 2]);
        script.chart(20, 90, &[2]);
        let state = script.hub.state();
        let link_of = |chart| {
            let mut all = state.waiting_links(SiteId(1)).into_iter();
            all.find(|it| it.waiting().pseudonym == id(chart))
                .unwrap()
                .link
        };
        let cancel = by_somebody(LinkAction::Cancel(
            state.links_of_draft(link_of(20).position),
        ));
        let approval = ErasureOrder {
            approves: Some(Box::new(link_of(10))),
            ..id(10).into()
        };
        send(&mut script, 1, 1, cancel);
        if !share_an_entry {
            script.write_all();
        }
        script.call(1, Call::Erase(vec![approval]));
        script.fates()
    });
    assert_eq!(fates, [[[10], [20]]; 2]);
}
