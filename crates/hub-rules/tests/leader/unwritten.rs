//! A site that has restarted disowns an enrolment only if no load can have written under it.

use tamsin_protocol::*;
use tamsin_site_rules::{Disk, Memory, Output, Unwritten};

use crate::losses::{SECRET, WithThePatient, holder, one_row};
use crate::script::*;

const LAST_RUN: u64 = 77;

/// Starts the holder after a run that had enrolled the patient and written nothing. Returns whether it
/// takes that enrolment back, and checks that it leaves the next process the same belief.
fn disowns(may_be_old: bool, disk: &dyn Disk, edit: impl Fn(&mut Welcome)) -> bool {
    let mut script = Script::new();
    let mut kept = vec![PATIENT];
    let unwritten = Unwritten {
        runs: vec![LAST_RUN],
        patients: kept.clone(),
    };
    let memory = Memory {
        may_be_old,
        unwritten,
        ..Memory::default()
    };
    script.said.clear();
    script.hello(HOLDER, 0, None);
    let mut site = holder(&script, memory);
    site.greeted();
    for (to, message) in script.said.drain(..) {
        if let (HOLDER, ToSite::Welcome(mut welcome)) = (to, message) {
            welcome.last_run = Some(LAST_RUN);
            edit(&mut welcome);
            site.receive(0, ToSite::Welcome(welcome), disk);
        }
    }
    site.advance(0, disk);
    let mut unenrols = false;
    for output in site.take_outputs() {
        match output {
            Output::WitnessUnwritten(unwritten) => kept = unwritten.patients,
            Output::Send(ToHub::Call(_, Call::Unenrol { .. })) => unenrols = true,
            _ => {}
        }
    }
    assert_eq!(kept.contains(&PATIENT), unenrols);
    unenrols
}

#[test]
fn a_site_takes_back_what_its_last_process_left_unwritten() {
    assert!(disowns(false, &Empty, |_| ()));
}

#[test]
fn a_site_whose_disk_may_be_old_stays_a_holder() {
    assert!(!disowns(true, &Empty, |_| ()));
}

#[test]
fn a_site_that_has_run_elsewhere_meanwhile_stays_a_holder() {
    for run in [None, Some(LAST_RUN + 1)] {
        assert!(!disowns(false, &Empty, |welcome| welcome.last_run = run));
    }
}

#[test]
fn records_on_the_disk_or_in_the_ledger_overrule_what_the_last_process_knew() {
    assert!(!disowns(false, &WithThePatient, |_| ()));
    let confirmed = (PATIENT, RosterStatus::Held(Some(one_row().seal(&SECRET))));
    assert!(!disowns(false, &Empty, |welcome| welcome.roster = vec![confirmed]));
}
