//! A site checks its audit trail against the ledger, and only an officer has anything done again.

use tamsin_protocol::trail_check::{Deed, TrailLine};
use tamsin_protocol::*;
use tamsin_site_rules::{Memory, OpenedTrail, Output, Site, TrailPage, Trouble};

use crate::copies::vouch;
use crate::losses::holder;
use crate::script::*;

const OPENED: OpenedTrail = OpenedTrail {
    has_lines: true,
    earlier_lines: 3,
};

fn line(confirmed_by: Option<Tag>) -> TrailLine {
    TrailLine {
        id: 1,
        at_ms: 0,
        author: None,
        was_answered: true,
        passed_over_by: None,
        confirmed_by,
        deeds: vec![Deed::Erasure {
            pseudonym: PATIENT,
            was_named: true,
            was_held: true,
        }],
    }
}

fn check(script: &mut Script, site: u16, lines: Vec<TrailLine>) -> (usize, bool) {
    match script.call(site, Call::CheckTrail(lines)) {
        Some(Reply::Lacks { lines, is_final }) => (lines.len(), is_final),
        other => panic!("the check got {other:?}"),
    }
}

fn is_erased(script: &Script) -> bool {
    script.hub.state().erasures().get(PATIENT).is_some()
}

#[test]
fn a_check_writes_nothing_of_a_ledger_that_has_it_all() {
    let mut script = Script::new();
    script.erase();
    assert_eq!(check(&mut script, HOLDER, vec![line(None)]).0, 0);
    assert!(!script.hub.state().is_halted());
}

#[test]
fn a_lost_erasure_halts_the_ledger_and_returns_only_once_confirmed_after_all_have_given_back() {
    let (mut script, officer) = (Script::new(), Some(Tag::default()));
    assert_eq!(check(&mut script, HOLDER, vec![line(officer)]), (1, false));
    script.write_all();
    assert!(script.hub.state().is_halted() && !is_erased(&script));
    for site in [HOLDER, BYSTANDER] {
        script.show(script.memory(site));
    }
    assert_eq!(check(&mut script, HOLDER, vec![line(officer)]), (1, false));
    vouch(&mut script, BYSTANDER, &[]);
    assert_eq!(check(&mut script, HOLDER, vec![line(None)]), (1, true));
    assert!(!is_erased(&script));
    check(&mut script, HOLDER, vec![line(officer)]);
    assert!(is_erased(&script));
}

#[test]
fn a_removed_hospital_cannot_halt_the_ledger() {
    let mut script = Script::new();
    script.decide(BYSTANDER, removal(HOLDER));
    script.hello(HOLDER, 0, None);
    let reply = script.call(HOLDER, Call::CheckTrail(vec![line(None)]));
    assert_eq!(reply, Some(Reply::Removed));
    assert!(!script.hub.state().is_halted());
}

fn started(checked_trail: Option<u64>, trail: Option<OpenedTrail>) -> Site {
    let memory = Memory {
        checked_trail,
        ..Memory::default()
    };
    let mut site = holder(&Script::new(), memory);
    site.trail_opened(trail);
    site.purged(0, Vec::new());
    site
}

/// The round of the page that the site asks for at this time.
fn read_asked_for(site: &mut Site, now: Millis) -> Option<u64> {
    site.advance(now, &Empty);
    let mut outputs = site.take_outputs().into_iter();
    outputs.find_map(|output| match output {
        Output::ReadTrail { round, .. } => Some(round),
        _ => None,
    })
}

#[test]
fn an_ordinary_start_reads_nothing_and_any_other_waits() {
    for (checked, trail, waits) in [
        (Some(3), Some(OPENED), false),
        (Some(3), None, false),
        (Some(2), Some(OPENED), true),
        (None, Some(OPENED), true),
        (None, None, true),
    ] {
        let mut site = started(checked, trail);
        assert_eq!(read_asked_for(&mut site, 0).is_some(), waits);
        assert_eq!(site.is_caught_up(), !waits);
    }
}

#[test]
fn a_check_that_cannot_run_has_failed_however_long_that_lasts() {
    let mut site = started(None, Some(OPENED));
    for hour in 0..24 {
        let round = read_asked_for(&mut site, hour * 3_600_000).unwrap();
        site.trail_read(round, TrailPage::Unreadable("a bad disk".into()));
        assert!(matches!(site.trouble(), Some(Trouble::TrailUnchecked(_))));
        assert!(!site.is_caught_up());
    }
    let round = read_asked_for(&mut site, 24 * 3_600_000).unwrap();
    site.trail_read(round, TrailPage::End { earlier_lines: 3 });
    site.advance(24 * 3_600_000, &Empty);
    assert!(site.is_caught_up() && site.trouble().is_none());
}

#[test]
fn a_check_that_no_hub_has_answered_has_not_passed() {
    let mut site = started(None, Some(OPENED));
    let round = read_asked_for(&mut site, 0).unwrap();
    site.trail_read(round, TrailPage::Lines(vec![line(None)]));
    site.trail_read(round, TrailPage::End { earlier_lines: 3 });
    site.advance(3_600_000, &Empty);
    assert!(!site.is_caught_up());
}
