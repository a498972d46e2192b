//! What a storm costs the leader's links, and the order in which its messages leave.

use tamsin_hub_rules::Output;
use tamsin_protocol::*;

use crate::script::*;

const STORM: usize = 2_000;

/// A storm's patients, of whom the holder has every other one.
fn enrolled(script: &mut Script) -> Vec<Pseudonym> {
    let digests = (0..STORM).map(|number| Digest::of("storm", &[&number.to_le_bytes()]));
    let patients =
        Vec::from_iter(digests.map(|digest| Pseudonym(*digest.0.first_chunk().unwrap())));
    let pseudonyms = Vec::from_iter(patients.iter().copied().step_by(2));
    let enrol = Call::Enrol {
        commitment: script.commitment(HOLDER, &pseudonyms),
        pseudonyms,
    };
    assert_eq!(script.call(HOLDER, enrol), Some(Reply::Done));
    patients
}

#[test]
fn holders_and_then_keepers_are_sent_a_storm_before_its_receipts_are_made() {
    let mut script = Script::new();
    let call = ToHub::Call(0, Call::erase(enrolled(&mut script)));
    script.hub.receive(script.now, BYSTANDER.into(), call);
    script.hub.next_write(script.now, script.now).unwrap();
    let kinds = |outputs: Vec<Output>| {
        let mut kinds = Vec::from_iter(outputs.iter().filter_map(|output| match output {
            Output::Send(_, ToSite::Erase { .. }) => Some("erasure"),
            Output::Send(_, ToSite::Page { .. }) => Some("copies"),
            Output::Send(_, ToSite::Stubs(..)) => Some("receipts"),
            _ => None,
        }));
        kinds.dedup();
        kinds
    };
    let mut turns = Vec::new();
    let mut dispatch = |outputs: &mut _| turns.push(kinds(std::mem::take(outputs)));
    script.hub.written_with(script.now, &mut dispatch);
    turns.push(kinds(script.hub.take_outputs()));
    assert_eq!(turns, [["erasure"], ["copies"], ["receipts"]]);
}

#[test]
fn a_storms_statuses_take_two_bytes_each_and_only_its_own_site_learns_who_asked() {
    let mut script = Script::new();
    let mut named = enrolled(&mut script);
    let Some(Reply::Accepted(list)) = script.call(BYSTANDER, Call::erase(named.clone())) else {
        panic!("the storm was refused");
    };
    let state = script.hub.state();
    assert!(encoded_bytes(&list) < 2 * STORM + 200);
    assert_eq!(list.of(&named), Some(state.statuses(&named)));

    named.push(Pseudonym([9; 16]));
    assert_eq!(list.of(&named), None);
    assert_eq!(list.of_accepted(&named).unwrap().len(), STORM);
    assert_eq!(list.of_accepted(&named[..1]), None);
    assert_eq!(StatusList::default().of_accepted(&named), None);

    let mut unmarked = state.statuses(&named);
    for status in unmarked.iter_mut().flatten() {
        assert!(status.asker.mark.take().is_some());
    }
    let list = state.status_list(SiteId(HOLDER), &named);
    assert_eq!(list.of(&named), Some(unmarked));
    assert_eq!(list.of_accepted(&named), None, "one of them is not erased");
}

#[test]
fn a_storms_entry_takes_little_more_than_its_pseudonyms() {
    let mut script = Script::new();
    let patients = enrolled(&mut script);
    script.entries.clear();
    script.call(BYSTANDER, Call::erase(patients));
    let bytes = script.entries[0].to_bytes();
    assert!((16 * STORM..18 * STORM).contains(&bytes.len()));
    assert!(Entry::from_bytes(&bytes).unwrap() == script.entries[0]);
    assert!(Entry::from_bytes(&bytes[..bytes.len() - 1]).is_err());
}

#[test]
fn a_trail_is_given_just_the_erasures_that_its_site_took_or_holds() {
    let mut script = Script::new();
    let patients = enrolled(&mut script);
    for (some, asker) in patients
        .chunks(STORM / 4)
        .zip([HOLDER, BYSTANDER].repeat(2))
    {
        script.call(asker, Call::erase(some.to_vec()));
    }
    let state = script.hub.state();
    for (site, member) in state.members() {
        let expected = patients.iter().filter_map(|&patient| {
            let is_held = member.roster.contains(&patient.0);
            let is_own = state.erasures().get(patient).unwrap().asked_at == site;
            (is_held || is_own).then_some((patient, is_held))
        });
        let page = state.trail_page(site, None).unwrap();
        let found = page.items.iter().map(|item| (item.pseudonym, item.is_held));
        assert!(found.eq(expected));
        let next = state.trail_page(site, Some(page.reached)).unwrap();
        assert!(next.items.is_empty());
    }
}

#[test]
fn a_trail_has_only_as_many_pages_as_its_own_erasures_fill() {
    let mut script = Script::new();
    let strangers = (1..=12_000_u128).map(|number| Pseudonym(number.to_le_bytes()));
    let named = Vec::from_iter(strangers.chain([PATIENT]));
    script.call(BYSTANDER, Call::erase(named.clone()));
    let pages = |site| {
        let page_after = |place| script.hub.state().trail_page(SiteId(site), place);
        let pages = std::iter::successors(page_after(None), |page| {
            page_after(Some(page.reached)).filter(|_| page.has_more)
        });
        let pages = pages.map(|page| Vec::from_iter(page.items.iter().map(|it| it.pseudonym)));
        Vec::from_iter(pages)
    };
    assert_eq!(pages(HOLDER), [[PATIENT]]);
    assert!(pages(BYSTANDER).iter().eq(named.chunks(5_000)));
}

#[test]
fn a_version_that_changes_a_hundred_hospitals_is_written_ahead_of_their_attestations() {
    let (mut script, sites) = (Script::founded(100), Vec::from_iter(1..=100));
    for &site in &sites {
        script.enrol(site, PATIENT);
    }
    let erased_at = script.erase();
    script.entries.clear();
    for &site in &sites {
        let purge = Attested {
            pseudonyms: vec![PATIENT],
            work: Work::Listed(Vec::new()),
        };
        let attestation = script.attestation(site, vec![purge]);
        for message in offer(&sites, erased_at, "clean", 1)
            .into_iter()
            .chain([attestation])
        {
            script.hub.receive(script.now, site.into(), message);
        }
    }
    script.write_all();
    let note = script.entries.pop().unwrap();
    assert!(matches!(note.events[..], [Event::Saved { .. }]));
    let attestations = |entry: &Entry| {
        let events = entry.events.iter();
        events
            .filter(|event| matches!(event, Event::Attest { .. }))
            .count()
    };
    assert_eq!(
        Vec::from_iter(script.entries.iter().map(attestations)),
        [0, 100]
    );
    sites.iter().for_each(|&site| script.cosign(site));
    assert_eq!(script.stage(), Stage::Complete);
}
