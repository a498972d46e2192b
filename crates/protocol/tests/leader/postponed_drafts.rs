//! All that approving a draft would erase is set aside, whenever and however that draft was first judged.

use tamsin_protocol::*;

use crate::charts::{UNSTATED, assertion, id, with_charts};
use crate::links::{add, by_somebody};
use crate::script::*;
use crate::unsourced_links::limited;

fn set_aside(script: &Script, site: u16) -> Vec<Pseudonym> {
    script.hub.state().set_aside_at(SiteId(site))
}

#[test]
fn the_drafts_that_one_entry_has_no_effort_for_are_judged_by_the_next() {
    check_many_large_drafts(false);
}

#[test]
fn a_feeds_link_sets_no_stranger_aside_among_many_large_drafts() {
    check_many_large_drafts(true);
}

fn check_many_large_drafts(has_wrong_links: bool) {
    const PATIENTS: u16 = 600;
    let of = |patient: u16, mut id: Pseudonym| {
        id.0[1..3].copy_from_slice(&patient.to_be_bytes());
        id
    };
    let mut script = Script::founded(6);
    for site in 1..=6 {
        let chart = |patient| {
            let mut chart = assertion(10 * site, 50, &[1, 2, 3, 4, 5, 6, 7, 8], Relation::Number);
            for each in chart.others.iter_mut().chain([&mut chart.chart]) {
                each.identifier.pseudonym = of(patient, each.identifier.pseudonym);
            }
            chart
        };
        let charts = (0..PATIENTS).map(chart).collect();
        script.call(site.into(), by_somebody(LinkAction::Assert(charts)));
        let pseudonyms = Vec::from_iter((0..PATIENTS).map(|patient| of(patient, id(10 * site))));
        let commitment = script.commitment(site.into(), &pseudonyms);
        script.call(
            site.into(),
            Call::Enrol {
                pseudonyms,
                commitment,
            },
        );
    }
    let pairs = Vec::from_iter((0..PATIENTS).map(|patient| [11, 10].map(|it| of(patient, id(it)))));
    if has_wrong_links {
        let strangers = Vec::from_iter((0..PATIENTS).map(|patient| of(patient, id(9))));
        let commitment = script.commitment(6, &strangers);
        let pseudonyms = strangers.clone();
        script.call(
            6,
            Call::Enrol {
                pseudonyms,
                commitment,
            },
        );
        let wrong = std::iter::zip(&pairs, strangers).map(|(&[_, chart], number)| [chart, number]);
        let wrong = Vec::from_iter(wrong);
        script.call(
            1,
            limited(add(&Vec::from_iter(wrong.iter().map(|pair| &pair[..])))),
        );
    }
    script.call(1, Call::erase(pairs.iter().map(|&[old, _]| old)));
    script.call(1, add(&Vec::from_iter(pairs.iter().map(|pair| &pair[..]))));
    assert_eq!(set_aside(&script, 6).len(), usize::from(PATIENTS));
}

#[test]
fn a_draft_is_judged_again_once_a_recovery_has_every_roster_back() {
    let mut lost = with_charts(&[(10, 50, &[1]), (20, 90, &[1]), (30, 90, &[1])]);
    lost.check_erasing(10, &[10], &[1, 20, 30]);
    lost.cancel_draft_of(30);
    assert_eq!(set_aside(&lost, 3), [id(30)]);

    let mut script = Script::founded(3);
    for site in 1..=3 {
        script.show(lost.memory(site));
        script.restore(site, id(10 * site as u8));
    }
    script.call(1, Call::RestoreCopies(lost.copies(1)));
    for site in 1..=3 {
        script.call(site, Call::Vouch { excused: vec![] });
    }
    script.pass(3 * LEASE_MS, &[1, 2, 3]);
    assert_eq!(set_aside(&script, 3), [id(30)]);
}

#[test]
fn the_second_vocabulary_takes_back_a_chart_that_no_draft_would_erase() {
    let mut script = with_charts(&[(10, 50, &[1]), (20, 90, &[1, 2]), (30, UNSTATED, &[2])]);
    script.check_erasing(10, &[10], &[1, 20]);
    let mut entries = script.entries.clone();
    for entry in &mut entries {
        let events = &mut entry.events;
        events.retain(|event| !matches!(event, Event::Vocabulary(_)));
    }
    let mut earlier = hub(1, 1, 3, false);
    earlier.observe(0, &entries, 0);
    assert_eq!(
        Vec::from_iter(earlier.state().set_aside_at(SiteId(3))),
        [id(30)]
    );
    let mut script = Script::of(earlier, &[]);
    (1..=3).for_each(|site| script.hello(site, 2, None));
    script.pass(1_000, &[1, 2, 3]);
    assert_eq!(set_aside(&script, 3), []);
}
