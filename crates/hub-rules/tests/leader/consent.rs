//! A halt lasts until some operator consents, even if no member's disk has a lost head.

use tamsin_protocol::*;

use crate::copies::vouch;
use crate::script::*;

fn is_welcomed(script: &mut Script, hello: Hello) -> bool {
    let site = hello.incarnation.site.0;
    script.said.clear();
    script.show(hello);
    let mut said = script.said.iter();
    said.any(|(to, message)| *to == site && matches!(message, ToSite::Welcome(_)))
}

#[test]
fn sites_that_went_back_with_the_ledger_wait_for_the_consent_of_one_operator() {
    let (backup, mut lost) = (Script::founded(3), Script::founded(3));
    lost.call(1, Call::erase([PATIENT]));
    let hello = |site, recovering| Hello {
        recovering,
        witnessed: lost.memory(site).head.filter(|_| site == 1),
        ..backup.memory(site)
    };
    let mut script = Script::started(3, &backup.entries, true);
    for site in [1, 2, 3, 1, 2, 3] {
        assert!(!is_welcomed(&mut script, hello(site, false)));
    }
    assert!(script.hub.state().is_halted());
    assert!(is_welcomed(&mut script, hello(2, true)));
    assert!(is_welcomed(&mut script, hello(1, false)));
    vouch(&mut script, 2, &[]);
    assert!(is_welcomed(&mut script.successor(), hello(3, false)));
}
