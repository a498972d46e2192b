//! Identifiers that wait in drafts are left out of the model, and fences wait for that.

use tamsin_protocol::*;

use crate::drafts::erase_reviewed;
use crate::links::*;
use crate::script::*;

impl Script {
    fn set_aside(&self, site: u16) -> Vec<Pseudonym> {
        self.hub.state().set_aside_at(SiteId(site))
    }
}

#[test]
fn an_erasure_is_not_fenced_before_the_chart_in_its_draft_is_unlearned() {
    for asked in [PATIENT, UNHELD] {
        let mut script = with_alias();
        script.call(HOLDER, add(&[&[asked, ALIAS]]));
        script.call(HOLDER, erase_reviewed(asked, &[]));
        assert_eq!(script.set_aside(BYSTANDER), [ALIAS]);
        script.retrain(HOLDER);
        assert_eq!(script.status(asked).unwrap().stage, Stage::Accepted);
        script.retrain(BYSTANDER);
        assert!(script.status(asked).unwrap().stage >= Stage::Fenced);
    }
}

#[test]
fn a_link_that_comes_between_the_request_and_its_fence_delays_the_fence() {
    let mut script = with_alias();
    script.erase();
    script.link_late(HOLDER, &[PATIENT, ALIAS]);
    script.retrain(HOLDER);
    assert_eq!(script.stage(), Stage::Accepted);
    script.retrain(BYSTANDER);
    assert_eq!(script.stage(), Stage::Fenced);
}

#[test]
fn a_silent_holder_of_a_waiting_chart_loses_its_slot_and_holds_up_no_fence() {
    let mut script = with_alias();
    script.call(HOLDER, add(&[&[UNHELD, ALIAS]]));
    script.call(HOLDER, erase_reviewed(UNHELD, &[]));
    script.pass(2 * LEASE_MS, &[HOLDER]);
    assert!(!script.is_included(BYSTANDER));
    assert_eq!(script.status(UNHELD).unwrap().stage, Stage::Fenced);
}

#[test]
fn all_that_approving_would_erase_is_set_aside_until_the_draft_is_cancelled() {
    let mut script = Script::new();
    script.call(BYSTANDER, add(&[&[UNHELD, ALIAS]]));
    script.erase();
    let draft = script.link_late(HOLDER, &[PATIENT, UNHELD]);
    script.enrol(BYSTANDER, ALIAS);
    assert_eq!(script.set_aside(BYSTANDER), [ALIAS]);
    script.cancel_whole(draft);
    assert_eq!(script.set_aside(BYSTANDER), []);
}

#[test]
fn an_earlier_releases_drafts_delay_no_past_fence_and_are_set_aside_from_now_on() {
    let mut script = with_alias();
    script.call(HOLDER, add(&[&[UNHELD, ALIAS]]));
    script.call(HOLDER, erase_reviewed(UNHELD, &[]));
    let mut entries = script.entries.clone();
    for entry in &mut entries {
        entry
            .events
            .retain(|event| !matches!(event, Event::BeginSettingAside | Event::Vocabulary(_)));
    }
    let mut script = Script::started(2, &entries, false);
    assert_eq!(script.status(UNHELD).unwrap().stage, Stage::Complete);
    for site in [HOLDER, BYSTANDER] {
        script.hello(site, 2, None);
    }
    script.pass(1_000, &[HOLDER, BYSTANDER]);
    assert_eq!(script.set_aside(BYSTANDER), [ALIAS]);
}
