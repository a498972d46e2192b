//! An absent hospital returns with an entry that the ledger lost before anybody was told of it.

use tamsin_protocol::*;

use crate::script::*;

const SITES: u16 = 5;
const ABSENT: u16 = 5;

fn founded() -> Script {
    let mut script = Script::founded(SITES);
    script.pass(200, &[1, 2, 3, 4, 5]);
    script
}

fn hello_of(past: &Script, site: u16) -> Hello {
    Hello {
        recovering: false,
        ..past.memory(site)
    }
}

/// What the absent hospital shows after a request that no other keeper has saved.
fn hello_with_lost_entry() -> Hello {
    let mut lost = founded();
    lost.stalled.extend(1..ABSENT);
    assert_eq!(lost.call(ABSENT, Call::erase([PATIENT])), None);
    hello_of(&lost, ABSENT)
}

/// A cold start that hears all the others. If they were rebooted, it needs an operator's word.
fn surveyed(past: &Script, were_rebooted: bool) -> Script {
    let mut script = Script::of(unvouched_hub(1, 1, SITES, false), &past.entries);
    for site in 1..ABSENT {
        let mut hello = hello_of(past, site);
        hello.witnessed.take_if(|_| were_rebooted);
        script.show(hello);
    }
    if were_rebooted {
        script.say(1, ToHub::NothingRestored);
    }
    script.pass(3_200, &[]);
    assert!(!script.hub.state().is_surveying() && !script.hub.state().is_halted());
    script
}

#[test]
fn a_lost_entry_that_no_quorum_can_have_saved_stops_only_its_site_until_an_operator_consents() {
    let mut script = surveyed(&founded(), false);
    for _ in 0..2 {
        script.said.clear();
        script.show(hello_with_lost_entry());
        assert!(script.said.contains(&(ABSENT, ToSite::Diverged)));
        assert!(!script.hub.state().is_halted());
        let reply = script.call(1, Call::erase([PATIENT]));
        assert!(matches!(reply, Some(Reply::Accepted(_))));
    }
    script.show(Hello {
        recovering: true,
        ..hello_with_lost_entry()
    });
    assert!(script.hub.state().is_halted());
}

#[test]
fn it_halts_everybody_if_any_survey_since_it_left_has_rested_on_an_operators_word() {
    for [first, second] in [[true, false], [false, true]] {
        let mut script = surveyed(&surveyed(&founded(), first), second);
        script.show(hello_with_lost_entry());
        assert!(script.hub.state().is_halted());
    }
}

#[test]
fn it_halts_everybody_if_it_has_seen_a_recovery_that_the_ledger_lacks() {
    let (mut script, mut hello) = (surveyed(&founded(), false), hello_with_lost_entry());
    hello.head.as_mut().unwrap().head.epoch = 1;
    script.show(hello);
    assert_eq!(script.hub.state().epoch(), 2);
}

fn is_turned_away(mut script: Script) -> bool {
    script.show(hello_with_lost_entry());
    assert!(script.said.contains(&(ABSENT, ToSite::Diverged)));
    !script.hub.state().is_halted()
}

#[test]
fn it_stops_only_its_site_under_later_leaders_and_after_later_surveys_too() {
    let first = surveyed(&founded(), false);
    assert!(is_turned_away(first.successor()));
    assert!(is_turned_away(surveyed(&first, false)));
}

#[test]
fn during_a_later_survey_it_halts_everybody_only_if_the_hubs_may_have_gone_back_again() {
    let past = surveyed(&founded(), false);
    for (hub, must_halt) in [
        (hub(1, 1, SITES, false), false),
        (hub(1, 1, SITES, true), true),
        (unvouched_hub(1, 1, SITES, false), true),
    ] {
        let mut script = Script::of(hub, &past.entries);
        script.show(hello_with_lost_entry());
        (1..ABSENT).for_each(|site| script.show(hello_of(&past, site)));
        script.pass(3_200, &[]);
        assert_eq!(script.hub.state().is_halted(), must_halt);
        assert!(must_halt || is_turned_away(script));
    }
}
