//! A removed hospital that never says whom it holds keeps no erasure open for good, and is named as unsure.

use tamsin_protocol::*;

use crate::copies::vouch;
use crate::script::*;

const GONE: u16 = 3;
const OTHERS: [u16; 2] = [1, 2];

/// Erases the patient, whom neither of the others holds, and waits out every lease.
fn erase(script: &mut Script) {
    script.erase();
    for _ in 0..3 {
        script.pass(LEASE_MS, &OTHERS);
        OTHERS.iter().for_each(|&site| script.cosign(site));
    }
    assert_eq!(script.stage(), Stage::Fenced);
}

fn write_off(script: &mut Script) {
    script.say(1, ToHub::WriteOff(SiteId(GONE)));
    script.pass(500, &OTHERS);
}

#[test]
fn a_founder_that_never_started_holds_up_nothing_once_it_is_removed() {
    let mut script = Script::started(GONE, &[], false);
    OTHERS.iter().for_each(|&site| script.hello(site, 0, None));
    script.pass(2 * LEASE_MS, &[]);
    OTHERS.iter().for_each(|&it| vouch(&mut script, it, &[]));
    erase(&mut script);
    assert_eq!(script.decide(1, removal(GONE)), Some(Reply::Done));
    script.pass(500, &OTHERS);
    let status = script.status(PATIENT).unwrap();
    assert_eq!(status.stage, Stage::Complete);
    assert_eq!(status.unsure, [SiteId(GONE)]);
}

#[test]
fn one_that_a_recovery_left_out_needs_its_removal_and_an_operators_word_and_may_still_return() {
    let mut lost = Script::founded(GONE);
    lost.enrol(GONE, PATIENT);
    let mut script = Script::started(GONE, &[], true);
    OTHERS.iter().for_each(|&it| script.show(lost.memory(it)));
    script.pass(LEASE_MS + 500, &[]);
    (OTHERS.iter()).for_each(|&site| vouch(&mut script, site, &[GONE]));
    script.pass(2 * LEASE_MS, &[]);
    OTHERS.iter().for_each(|&site| script.hello(site, 0, None));
    erase(&mut script);
    write_off(&mut script);
    assert_eq!(script.decide(1, removal(GONE)), Some(Reply::Done));
    script.pass(500, &OTHERS);
    assert_eq!(script.stage(), Stage::Fenced);

    write_off(&mut script);
    let status = script.status(PATIENT).unwrap();
    assert_eq!(status.stage, Stage::Complete);
    assert_eq!(status.unsure, [SiteId(GONE)]);

    script.show(lost.memory(GONE));
    assert_eq!(script.restore(GONE, PATIENT), Some(Reply::Done));
    vouch(&mut script, GONE, &[]);
    let status = script.status(PATIENT).unwrap();
    assert_eq!(status.unsure, [SiteId(GONE)]);
    let late = Vec::from_iter(status.addenda.iter().map(|it| it.site));
    assert_eq!(late, [SiteId(GONE)]);

    let later = Pseudonym([8; 16]);
    script.call(1, Call::erase([later]));
    script.pass(500, &OTHERS);
    let status = script.status(later).unwrap();
    assert_eq!((status.stage, status.unsure), (Stage::Complete, vec![]));
}
