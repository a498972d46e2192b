//! A long lease lengthens the wait for a fence, and no other wait.

use tamsin_protocol::*;

use crate::doubts::{is_welcomed, started_without_a_site};
use crate::script::*;

const LONG_LEASE_MS: Millis = 60_000;

/// Every site has offered and has a lease, and the first holds the patient.
pub fn serving(sites: u16, lease_ms: Millis) -> Script {
    let mut script = Script::founded_with_lease(sites, lease_ms);
    script.enrol(HOLDER, PATIENT);
    (1..=sites).for_each(|site| script.offer(site, 0, "before"));
    script.pass(1_000, &Vec::from_iter(1..=sites));
    script
}

#[test]
fn a_silent_site_leaves_the_model_after_five_seconds() {
    let mut script = serving(2, LONG_LEASE_MS);
    script.pass(4_500, &[BYSTANDER]);
    assert!(script.is_included(HOLDER));
    script.pass(1_000, &[BYSTANDER]);
    assert!(!script.is_included(HOLDER));
}

#[test]
fn a_survey_goes_on_without_a_site_after_five_seconds_and_fences_only_after_a_whole_lease() {
    let mut before = Script::founded_with_lease(3, LONG_LEASE_MS);
    before.enrol(HOLDER, PATIENT);
    // The ledger knows of no lease, but entries that it has lost may have granted one to the third site.
    assert!(before.hub.state().incarnations().is_empty());
    let mut script = started_without_a_site(&before.entries, false);
    assert!(is_welcomed(&script, HOLDER));

    let erased_at = script.erase();
    script.offer(HOLDER, erased_at, "after");
    while script.stage() == Stage::Accepted && script.now < 2 * LONG_LEASE_MS {
        script.pass(100, &[HOLDER, BYSTANDER]);
        script.cosign(HOLDER);
        script.cosign(BYSTANDER);
    }
    assert!(
        (LONG_LEASE_MS..LONG_LEASE_MS + 500).contains(&script.now),
        "fenced after {} ms",
        script.now
    );
}
