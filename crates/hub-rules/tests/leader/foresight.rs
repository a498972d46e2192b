//! An entry is applied to a copy of the state before it is written.

use tamsin_hub_rules::Write;
use tamsin_protocol::*;

use crate::script::*;

/// A leader that is about to write the erasure of so many patients, who are all held.
fn asked_for(count: usize) -> (Script, Vec<Pseudonym>) {
    let mut script = Script::new();
    let digests = (0..count).map(|number| Digest::of("storm", &[&number.to_le_bytes()]));
    let patients = Vec::from_iter(digests.map(|it| Pseudonym(*it.0.first_chunk().unwrap())));
    let enrol = Call::Enrol {
        commitment: script.commitment(HOLDER, &patients),
        pseudonyms: patients.clone(),
    };
    assert_eq!(script.call(HOLDER, enrol), Some(Reply::Done));
    let call = ToHub::Call(0, Call::erase(patients.clone()));
    script.hub.receive(script.now, BYSTANDER.into(), call);
    (script, patients)
}

/// The state after the entry in flight, and whether that is a large one.
fn foresee(script: &Script) -> (tamsin_state::State, bool) {
    let (mut state, entry) = (
        script.hub.state().clone(),
        script.hub.entry_in_flight().unwrap(),
    );
    let is_large = state.is_worth_a_copy(entry);
    state.apply(entry);
    (state, is_large)
}

/// Takes a storm to its completion. Returns all that the leader has said, and which foreseen entries were large.
fn storm(may_foresee: bool) -> (String, Vec<&'static str>) {
    let (mut script, patients) = asked_for(5_000);
    let mut foreseen = Vec::new();
    let mut write = |script: &mut Script, name| {
        let write = script.hub.next_write(script.now, script.now);
        assert!(matches!(write, Some(Write::Append(..))));
        match may_foresee.then(|| foresee(script)) {
            Some((state, is_large)) => {
                script.hub.written_as(script.now, state, &mut |_| {});
                foreseen.extend(is_large.then_some(name));
            }
            None => script.hub.written(script.now),
        }
        script.write_all();
    };
    write(&mut script, "requests");
    let erasure = script.hub.state().erasures().get(patients[0]).unwrap();
    script.now += 500;
    for message in offer(&[HOLDER, BYSTANDER], erasure.accepted, "clean", 1) {
        script.hub.receive(script.now, HOLDER.into(), message);
    }
    write(&mut script, "version");
    let purge = Attested {
        pseudonyms: patients.clone(),
        work: Work::Listed(Vec::new()),
    };
    script.now += 500;
    let attestation = script.attestation(HOLDER, vec![purge]);
    script.hub.receive(script.now, HOLDER.into(), attestation);
    write(&mut script, "attestation");
    for site in [HOLDER, BYSTANDER] {
        let cosign = ToHub::Cosign(script.head(site));
        script.hub.receive(script.now, site.into(), cosign);
    }
    write(&mut script, "fence");
    let statuses = script.hub.state().statuses(&patients);
    assert!((statuses.iter()).all(|it| it.as_ref().unwrap().stage == Stage::Complete));
    (format!("{:?}", (script.said, statuses)), foreseen)
}

#[test]
fn a_storm_that_is_foreseen_is_told_just_as_one_that_is_not() {
    let [(in_turn, _), (ahead, foreseen)] = [false, true].map(storm);
    assert_eq!(foreseen, ["requests", "version", "attestation", "fence"]);
    assert!(ahead == in_turn);
}

#[test]
fn a_foreseen_entry_leaves_no_trace_if_its_write_fails() {
    let (mut script, patients) = asked_for(5_000);
    script.hub.next_write(script.now, script.now).unwrap();
    let head = script.hub.state().head();
    let (foreseen, _) = foresee(&script);
    assert!(foreseen.status(patients[0]).is_some());
    script.hub.overtaken(script.now);
    let (state, holder) = (script.hub.state(), SiteId(HOLDER));
    assert_eq!((state.head(), state.erasures().all().len()), (head, 0));
    let is_held = |&id: &Pseudonym| state.erasures().waiting_for(id).eq([holder]);
    assert!(patients.iter().all(is_held) && state.status(patients[0]).is_none());
}

#[test]
fn a_short_list_is_not_worth_a_copy() {
    let (mut script, _) = asked_for(500);
    script.hub.next_write(script.now, script.now).unwrap();
    assert!(!foresee(&script).1);
}
