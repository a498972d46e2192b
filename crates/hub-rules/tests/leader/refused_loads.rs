//! A load that was refused before it could write makes its hospital no holder.

use tamsin_protocol::*;
use tamsin_site_rules::{ClientRequest, Outcome};

use crate::real_site::RealSite;
use crate::script::*;

fn settle(site: &mut RealSite, script: &mut Script) {
    site.rules.advance(script.now, &Empty);
    while site.step(script) {
        site.rules.advance(script.now, &Empty);
    }
}

/// The holder has enrolled the patient, and its load waits for two keepers that save nothing.
fn with_waiting_load() -> (Script, RealSite) {
    let mut script = Script::founded(3);
    script.pass(1_000, &[1, 2, 3]);
    let mut site = RealSite::remembering(&script, HOLDER);
    site.connect(&mut script);
    settle(&mut site, &mut script);
    script.stalled.extend([2, 3]);
    site.rules
        .submit(script.now, ClientRequest::Enrol(vec![PATIENT]));
    settle(&mut site, &mut script);
    assert_eq!(holders(&script), [SiteId(HOLDER)]);
    (script, site)
}

fn holders(script: &Script) -> Vec<SiteId> {
    script.hub.state().erasures().waiting_for(PATIENT).collect()
}

#[test]
fn the_patient_of_a_refused_load_is_not_found() {
    let (mut script, mut site) = with_waiting_load();
    script.pass(6_000, &[2, 3]);
    settle(&mut site, &mut script);
    assert!(matches!(
        site.outcomes[..],
        [(_, Outcome::Reply(Reply::Unavailable(_)))]
    ));
    script.erase();
    assert_eq!(
        script.status(PATIENT).unwrap().outcome,
        Some(Finding::NotFound)
    );
}

#[test]
fn a_site_that_has_restarted_cannot_tell_and_stays_a_holder() {
    let (mut script, _) = with_waiting_load();
    let mut site = RealSite::remembering(&script, HOLDER);
    site.connect(&mut script);
    settle(&mut site, &mut script);
    assert_eq!(holders(&script), [SiteId(HOLDER)]);
}

#[test]
fn an_erased_patient_does_not_leave_a_roster() {
    let (mut script, mut site) = with_waiting_load();
    script.pass(6_000, &[2, 3]);
    while site.step(&mut script) {}
    site.rules.advance(script.now, &Empty);
    script.erase();
    settle(&mut site, &mut script);
    let member = script.hub.state().member(SiteId(HOLDER)).unwrap();
    assert!(member.roster.contains(&PATIENT.0));
}
