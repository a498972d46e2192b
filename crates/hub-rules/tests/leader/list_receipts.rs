//! A site keeps one receipt for many requests of a list.

use tamsin_protocol::*;
use tamsin_site_rules::{ClientRequest, Outcome};

use crate::real_site::RealSite;
use crate::script::*;

pub fn patients(numbers: impl IntoIterator<Item = usize>) -> Vec<Pseudonym> {
    let digests = (numbers.into_iter()).map(|number| Digest::of("list", &[&number.to_le_bytes()]));
    Vec::from_iter(digests.map(|digest| Pseudonym(*digest.0.first_chunk().unwrap())))
}

pub fn connected(script: &mut Script, number: u16) -> RealSite {
    let mut site = RealSite::remembering(script, number);
    site.connect(script);
    while site.step(script) {}
    site
}

pub fn submit(site: &mut RealSite, script: &Script, list: &[Pseudonym]) {
    let orders = list.iter().map(|&pseudonym| pseudonym.into()).collect();
    site.rules.submit(script.now, ClientRequest::Erase(orders));
    site.rules.advance(script.now, &Empty);
}

fn erase(site: &mut RealSite, script: &mut Script, list: &[Pseudonym]) {
    script.pass(100, &[]);
    submit(site, script, list);
    while site.step(script) {}
    let outcome = site.outcomes.pop();
    assert!(matches!(
        outcome,
        Some((_, Outcome::Reply(Reply::Accepted(_))))
    ));
}

/// An empty ledger that has been given nothing but these `lists`.
fn given(lost: &Script, lists: Vec<ListReceipt>) -> Script {
    let mut script = Script::started(2, &[], false);
    (1..=2).for_each(|site| script.show(lost.memory(site)));
    let reply = script.call(BYSTANDER, Call::RestoreLists(lists));
    assert_eq!(reply, Some(Reply::Done));
    script
}

#[test]
fn lists_that_overlap_and_name_patients_twice_return_from_a_lost_ledger_as_they_were_accepted() {
    let mut lost = Script::founded(2);
    lost.call(HOLDER, Call::erase(patients((0..300).step_by(3))));
    let mut site = connected(&mut lost, BYSTANDER);
    erase(&mut site, &mut lost, &patients((0..200).chain(50..60)));
    erase(&mut site, &mut lost, &patients((100..300).rev()));

    let script = given(&lost, site.lists);
    for patient in patients(0..300) {
        let said = |script: &Script| script.hub.state().lone_request(patient).unwrap();
        assert_eq!(said(&script), said(&lost));
    }
    assert_eq!(script.hub.state().erasures().all().len(), 300);
}

#[test]
fn a_list_that_comes_again_in_another_order_adds_only_what_is_new() {
    let mut script = Script::founded(2);
    let mut site = connected(&mut script, BYSTANDER);
    erase(&mut site, &mut script, &patients(0..200));
    assert_eq!(site.lists.len(), 200_usize.div_ceil(LISTED_MAX));

    site.lists.clear();
    erase(&mut site, &mut script, &patients((7..202).rev()));
    let saved = Vec::from_iter(
        site.lists
            .iter()
            .flat_map(|list| list.pseudonyms().to_vec()),
    );
    assert_eq!(saved, patients([201, 200]));
}

#[test]
fn a_stub_takes_no_pseudonym_and_is_good_for_no_other_list() {
    let mut lost = Script::founded(2);
    lost.said.clear();
    lost.call(BYSTANDER, Call::erase(patients(0..1_000)));
    let stubs = lost.said.iter().find_map(|(_, message)| match message {
        ToSite::Stubs(_, stubs) => Some(stubs.clone()),
        _ => None,
    });
    let stubs = stubs.unwrap();
    assert!(encoded_bytes(&stubs) < 1_200);

    let fill_in = |list: Vec<Pseudonym>| {
        let orders = Vec::from_iter(list.into_iter().map(ErasureOrder::from));
        Option::<Vec<_>>::from_iter(stubs.iter().map(|stub| stub.fill_in(&orders)))
    };
    assert_eq!(fill_in(patients(0..999)), None);
    let forged = fill_in(patients((0..999).chain([5_000]))).unwrap();
    let script = given(&lost, forged);
    let erasures = script.hub.state().erasures();
    assert_eq!(erasures.all().len(), 1_000 - 1_000 % LISTED_MAX);
    assert_eq!(erasures.get(patients([5_000])[0]), None);
}
