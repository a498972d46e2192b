//! A hospital that may hold rewritten numbers is named once an erasure may not have looked for them.

use tamsin_protocol::*;

use crate::completions::{BOTH, completed, finish, recovered};
use crate::links::UNHELD;
use crate::script::*;

fn admit_numbers(script: &mut Script) {
    script.say(BYSTANDER, ToHub::Unexplained(Unexplained::RewrittenNumbers));
}

fn unsure(script: &Script) -> Vec<SiteId> {
    script.hub.state().status(PATIENT).unwrap().unsure
}

#[test]
fn a_hospital_that_explains_its_patients_is_named_no_more() {
    let mut script = Script::new();
    admit_numbers(&mut script);
    script.call(HOLDER, Call::NoteUnsearched);
    script.erase();
    finish(&mut script, &[HOLDER]);
    script.say(BYSTANDER, ToHub::Unexplained(Unexplained::Nobody));
    assert!(!is_named_next(&mut script));
    assert_eq!(unsure(&script), [SiteId(BYSTANDER)]);
}

#[test]
fn only_an_erasure_that_comes_back_open_may_be_an_earlier_releases() {
    let mut open = Script::new();
    open.erase();
    for (lost, is_named) in [(open, true), (completed(), false)] {
        let mut script = recovered(&lost, lost.receipts(BYSTANDER), &[HOLDER]);
        admit_numbers(&mut script);
        assert_eq!(is_named_next(&mut script), is_named);
    }
}

/// Whether a further erasure names the hospital.
fn is_named_next(script: &mut Script) -> bool {
    let reply = script.call(BYSTANDER, Call::erase([UNHELD]));
    assert!(matches!(reply, Some(Reply::Accepted(_))), "{reply:?}");
    script.pass(5 * LEASE_MS, &BOTH);
    let status = script.hub.state().status(UNHELD).unwrap();
    assert_eq!(status.stage, Stage::Complete);
    status.unsure.contains(&SiteId(BYSTANDER))
}
