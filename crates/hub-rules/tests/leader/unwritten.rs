//! A site that has restarted disowns an enrolment only if no load can have written under it.

use tamsin_protocol::*;
use tamsin_site_rules::{ClientRequest, Disk, Memory, Outcome, Output, Unwritten};

use crate::losses::{SECRET, WithThePatient, holder, one_row};
use crate::real_site::RealSite;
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

/// Has the holder begin a first load of the patient while the other keepers are silent, and gives what
/// its next welcome says that it never stored.
fn told_after(then: impl Fn(&mut Script, &mut RealSite)) -> Vec<Pseudonym> {
    let mut script = Script::founded(3);
    script.pass(1_000, &[1, 2, 3]);
    let mut site = RealSite::remembering(&script, HOLDER);
    site.connect(&mut script);
    while site.step(&mut script) {}
    script.stalled.extend([2, 3]);
    load(&mut script, &mut site);
    then(&mut script, &mut site);
    script.hub.disconnect(HOLDER.into());
    script.said.clear();
    script.hello(HOLDER, 0, None);
    let welcome = script.said.drain(..).find_map(|said| match said {
        (HOLDER, ToSite::Welcome(welcome)) => Some(welcome),
        _ => None,
    });
    welcome.unwrap().stored_nothing
}

fn load(script: &mut Script, site: &mut RealSite) {
    (site.rules).submit(script.now, ClientRequest::Enrol(vec![PATIENT]));
    site.rules.advance(script.now, &Empty);
    while site.step(script) {}
}

#[test]
fn the_leader_tells_a_site_of_a_load_that_it_never_let_through() {
    assert_eq!(told_after(|_, _| ()), [PATIENT]);
}

#[test]
fn it_says_nothing_once_any_try_may_have_been_let_through() {
    let keepers_return = |script: &mut Script, site: &mut RealSite| {
        script.stalled.clear();
        (2..=3).for_each(|keeper| script.hello(keeper, 0, None));
        script.pass(1_000, &[2, 3]);
        while site.step(script) {}
        assert!(matches!(
            site.outcomes.last(),
            Some((_, Outcome::Enrolled(_)))
        ));
    };
    assert_eq!(told_after(keepers_return), []);
    let tries_again = |script: &mut Script, site: &mut RealSite| {
        site.connect(script);
        while site.step(script) {}
        load(script, site);
        keepers_return(script, site);
    };
    assert_eq!(told_after(tries_again), []);
}

/// Or it could write on another machine, and the first machine would go on saying that nothing was stored.
#[test]
fn a_run_that_has_asked_for_no_lease_is_in_the_ledger_before_it_may_store_a_load() {
    let mut script = Script::new();
    script.hello(HOLDER, LAST_RUN, Some(script.head(99)));
    let reply = script.call(HOLDER, Call::CheckLoad(vec![PATIENT]));
    assert_eq!(reply, Some(Reply::Done));
    let holder = script.hub.state().member(SiteId(HOLDER)).unwrap();
    assert_eq!(holder.last_run, Some(LAST_RUN));
}
