//! An earlier release did not record whether a link came from a data feed.

use tamsin_protocol::*;

use crate::charts::{assertion, id, with_charts};
use crate::links::by_somebody;
use crate::script::*;

pub fn link(ids: [u8; 2]) -> Call {
    let identifier = |each| assertion(each, 0, &[], Relation::Own).chart.identifier;
    by_somebody(LinkAction::Add(vec![ids.map(identifier).into()]))
}

/// The same call to link, from a hospital's data feed.
pub fn limited(mut call: Call) -> Call {
    if let Call::Link(change) = &mut call {
        change.is_limited = true;
    }
    call
}

/// Under an earlier release, two hospitals have given the number 1 to their charts 10 and 20, and the
/// first has merged its charts 10 and 11.
fn upgraded() -> Script {
    let mut script = with_charts(&[]);
    for (site, chart, other) in [(1, 10, 1), (2, 20, 1), (1, 11, 10)] {
        script.enrol(site, id(chart));
        script.call(site, link([chart, other]));
    }
    let mut entries = script.entries.clone();
    for entry in &mut entries {
        let is_new =
            |event: &Event| matches!(event, Event::BeginSettingAside | Event::Vocabulary(_));
        entry.events.retain(|event| !is_new(event));
    }
    let mut script = Script::started(3, &entries, false);
    (1..=3).for_each(|site| script.hello(site, 2, None));
    script.pass(1_000, &[1, 2, 3]);
    script
}

#[test]
fn its_link_to_another_hospitals_chart_leads_to_a_draft_and_its_merge_is_followed() {
    upgraded().check_erasing(10, &[10, 11], &[20]);
}

#[test]
fn its_links_are_followed_once_an_index_has_sent_them_again() {
    let mut script = upgraded();
    for (site, chart) in [(1, 10), (2, 20)] {
        script.call(site, link([chart, 1]));
    }
    script.check_erasing(10, &[10, 11, 20], &[]);
}

#[test]
fn a_recovery_does_not_make_its_links_trusted() {
    let lost = upgraded();
    let mut script = Script::founded(3);
    for chart in [10, 11, 20] {
        script.enrol((chart / 10).into(), id(chart));
    }
    script.pass(1_000, &[1, 2, 3]);
    script.call(2, Call::RestoreCopies(lost.copies(2)));
    script.check_erasing(10, &[10, 11], &[20]);
}
