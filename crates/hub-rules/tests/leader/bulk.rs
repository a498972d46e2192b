//! An entry takes only so much of large loads, so that an erasure's entries are soon written.

use tamsin_protocol::*;

use crate::script::*;

/// One such load fills an entry.
const LOAD: u32 = 24_000;

fn send_load(script: &mut Script, site: u16) {
    let digests = (0..LOAD).map(|number| Digest::of("load", &[&encode(&(site, number))]));
    let pseudonyms = Vec::from_iter(digests.map(|it| Pseudonym(*it.0.first_chunk().unwrap())));
    let enrol = Call::Enrol {
        commitment: script.commitment(site, &pseudonyms),
        pseudonyms,
    };
    send(script, site, enrol);
    send(script, site, Call::CheckLoad(Vec::new()));
}

fn send(script: &mut Script, site: u16, call: Call) {
    let call = ToHub::Call(0, call);
    script.hub.receive(script.now, site.into(), call);
}

/// The sites that enrol in the next entry, and whether it has an erasure.
fn next_entry(script: &mut Script) -> (Vec<u16>, bool) {
    assert!(script.write_once());
    let events = &script.entries.last().unwrap().events;
    let enrolling = events.iter().filter_map(|event| match event {
        Event::Enrol { site, .. } => Some(site.0),
        _ => None,
    });
    let erases = events.iter().any(|it| matches!(it, Event::Erase { .. }));
    (enrolling.collect(), erases)
}

#[test]
fn an_erasure_goes_ahead_of_other_hospitals_loads_and_those_that_waited_go_first() {
    let mut script = Script::founded(5);
    (1..=3).for_each(|site| send_load(&mut script, site));
    send(&mut script, 5, Call::erase(vec![Pseudonym([9; 16])]));
    let (mut order, erases) = next_entry(&mut script);
    assert!(order.len() == 1 && erases);
    send_load(&mut script, 4);
    for _ in 0..3 {
        let (enrolling, _) = next_entry(&mut script);
        assert_eq!(enrolling.len(), 1);
        order.extend(enrolling);
    }
    order[..3].sort_unstable();
    assert_eq!(order, [1, 2, 3, 4]);
}

#[test]
fn an_erasure_does_not_wait_for_the_turn_of_its_own_hospitals_load() {
    let mut script = Script::founded(3);
    (1..=3).for_each(|site| send_load(&mut script, site));
    let (first, _) = next_entry(&mut script);
    let waiting = Vec::from_iter((1..=3).filter(|site| !first.contains(site)));
    for &site in &waiting {
        send(
            &mut script,
            site,
            Call::erase(vec![Pseudonym([site as u8; 16])]),
        );
    }
    let (mut enrolling, erases) = next_entry(&mut script);
    enrolling.sort_unstable();
    assert_eq!((enrolling, erases), (waiting, true));
}
