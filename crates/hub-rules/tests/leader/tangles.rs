//! Charts that name each other so often that judging them would hold up every hub.

use tamsin_protocol::*;

use crate::charts::{UNSTATED, assertion, id};
use crate::links::{ALIAS, add, by_somebody, linked};
use crate::script::{PATIENT, Script};
use crate::unsourced_links::limited;

fn serial_id(serial: u16) -> Pseudonym {
    let mut pseudonym = id(10);
    pseudonym.0[1..3].copy_from_slice(&serial.to_be_bytes());
    pseudonym
}

/// A chart of the first hospital that has the identifier 1 in this relation.
fn naming_one(serial: u16, relation: Relation) -> Assertion {
    let mut chart = assertion(10, UNSTATED, &[1], relation);
    chart.chart.identifier.pseudonym = serial_id(serial);
    chart
}

fn send(script: &mut Script, charts: impl Iterator<Item = Assertion>) -> Option<Reply> {
    script.call(1, by_somebody(LinkAction::Assert(charts.collect())))
}

/// A ledger with so many charts, each of which is merged with all the others.
fn tangled(charts: u16) -> Script {
    let merged_with_all = |serial| {
        let mut chart = naming_one(serial, Relation::Former);
        let others = (0..charts).filter(|&other| other != serial);
        chart.others.extend(others.map(|other| Asserted {
            relation: Relation::Merged,
            ..naming_one(other, Relation::Former).chart
        }));
        chart
    };
    let mut script = Script::founded(3);
    linked(send(&mut script, (0..charts).map(merged_with_all)));
    script
}

#[test]
fn merges_join_no_more_identifiers_than_links_may() {
    for (charts, linked_ids) in [(64, 63), (65, 0)] {
        let mut script = Script::founded(3);
        let merged_into_first = |serial| {
            let mut chart = naming_one(serial, Relation::Former);
            chart.others = vec![Asserted {
                relation: Relation::Merged,
                ..naming_one(0, Relation::Former).chart
            }];
            chart
        };
        linked(send(&mut script, (1..charts).map(merged_into_first)));
        let preview = script.hub.state().previews(&[serial_id(1)]).remove(0);
        assert_eq!(preview.linked.len(), linked_ids);
        script.call(1, Call::erase([serial_id(1)]));
        let status = script.status(serial_id(1)).unwrap();
        assert_eq!(status.identifiers as usize, 1 + linked_ids);
        assert_eq!(status.drafts.is_empty(), linked_ids > 0);
    }
}

#[test]
fn a_draft_of_many_merged_charts_sets_no_stranger_aside() {
    for charts in [3, 63] {
        let mut script = tangled(charts);
        script.enrol(2, ALIAS);
        script.call(1, Call::erase([PATIENT]));
        for other in [ALIAS, PATIENT] {
            script.call(1, limited(add(&[&[serial_id(0), other]])));
        }
        assert_eq!(script.hub.state().set_aside_at(SiteId(2)), []);
    }
}

#[test]
fn every_chart_that_names_a_placeholder_gets_a_draft_or_is_refused() {
    for relation in [Relation::Number, Relation::Merged, Relation::Former] {
        let mut script = Script::founded(3);
        let charts = |count| (0..count).map(move |serial| naming_one(serial, relation));
        let refusal = Reply::LinkRefused(1_024, LinkRefusal::TooMany);
        assert!(send(&mut script, charts(1_025)) == Some(refusal));
        linked(send(&mut script, charts(1_024)));
        script.send_chart(assertion(20, 50, &[1], relation), false);
        script.call(1, Call::erase([id(1)]));
        assert_eq!(script.hub.state().waiting_links(SiteId(1)).len(), 1_025);
    }
}

#[test]
fn one_entry_takes_only_some_of_a_list_of_charts_that_share_a_placeholder() {
    let mut script = Script::founded(3);
    let charts = (0..1_024).map(|serial| naming_one(serial, Relation::Number));
    linked(send(&mut script, charts));
    script.call(1, Call::erase([serial_id(0)]));
    let reply = script.call(1, Call::erase((1..=100).map(serial_id)));
    let Some(Reply::Accepted(taken)) = reply else {
        panic!("{reply:?}");
    };
    assert!((1..100).contains(&taken.len()));
}
