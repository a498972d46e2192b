//! A site saves a loss of records wherever it sees one, since the ledger may forget that it had them.

use tamsin_protocol::holding::{Load, RowHash};
use tamsin_protocol::*;
use tamsin_site_rules::{ClientRequest, Disk, Memory, Note, Output, Recalled, Settings, Site};

use crate::real_site::consent;
use crate::script::*;

pub const SECRET: [u8; 32] = [0; 32];

pub struct WithThePatient;

impl Disk for WithThePatient {
    fn holdings(&self) -> Vec<(Pseudonym, Holding)> {
        vec![(PATIENT, one_row())]
    }

    fn holding(&self, pseudonym: Pseudonym) -> Option<Holding> {
        (pseudonym == PATIENT).then(one_row)
    }
}

pub fn one_row() -> Holding {
    let after = &[RowHash {
        stay: 1,
        hour: 1,
        hash: 1,
    }];
    Load {
        run: 1,
        after,
        ..Load::default()
    }
    .holding()
    .0
}

pub fn holder(script: &Script, memory: Memory) -> Site {
    let settings = Settings {
        incarnation: script.memory(HOLDER).incarnation,
        origin: "test".into(),
        founding: script.hub.state().governance().replay(&[]).unwrap(),
        signer: Box::new(key(HOLDER)),
        identity: Box::new(key(HOLDER)),
        secret: SECRET,
        lease_ms: LEASE_MS,
    };
    Site::new(settings, memory)
}

/// The holder, once it has been welcomed with this disk.
fn welcomed(script: &mut Script, disk: &dyn Disk, edit: impl Fn(&mut Welcome)) -> Site {
    script.said.clear();
    script.hello(HOLDER, 0, None);
    let mut site = holder(script, Memory::default());
    site.greeted();
    for (to, message) in script.said.drain(..) {
        if let (HOLDER, ToSite::Welcome(mut welcome)) = (to, message) {
            edit(&mut welcome);
            site.receive(0, ToSite::Welcome(welcome), disk);
        }
    }
    site
}

/// A ledger which says that the holder has the patient's row.
fn confirmed() -> Script {
    let mut script = Script::new();
    let seals = vec![(PATIENT, one_row().seal(&SECRET))];
    assert_eq!(script.call(HOLDER, Call::Confirm(seals)), Some(Reply::Done));
    script
}

fn saves_the_loss(site: &mut Site) -> bool {
    site.take_outputs().iter().any(|output| match output {
        Output::RememberLosses(losses) => losses.iter().any(|&(it, _)| it == PATIENT),
        _ => false,
    })
}

#[test]
fn a_removed_hospital_saves_a_loss_that_it_is_shown_in_a_halt() {
    let mut script = confirmed();
    script.decide(BYSTANDER, removal(HOLDER));
    let mut site = welcomed(&mut script, &Empty, |welcome| welcome.halted = true);
    assert!(site.is_connected() && saves_the_loss(&mut site));
}

#[test]
fn a_member_saves_a_loss_that_it_is_shown_in_a_recovery() {
    let mut site = welcomed(&mut confirmed(), &Empty, |welcome| welcome.halted = true);
    assert!(!site.is_connected() && saves_the_loss(&mut site));
}

#[test]
fn a_site_saves_a_loss_that_it_finds_with_no_hub_in_reach() {
    let mut site = welcomed(&mut confirmed(), &WithThePatient, |_| ());
    site.advance(0, &WithThePatient);
    assert!(!saves_the_loss(&mut site));
    site.disconnected();
    site.damaged(vec![PATIENT]);
    site.advance(0, &Empty);
    assert!(saves_the_loss(&mut site));
}

#[test]
fn a_removed_hospital_saves_that_it_lacks_a_stray_before_it_drops_them() {
    let mut script = Script::founded(2);
    script.decide(BYSTANDER, removal(HOLDER));
    let mut site = welcomed(&mut script, &WithThePatient, |_| ());
    let steps = site
        .take_outputs()
        .into_iter()
        .filter_map(|output| match output {
            Output::RememberLosses(losses) => Some(("lost", losses[0].0)),
            Output::Erase { pseudonyms, .. } => Some(("dropped", pseudonyms[0])),
            _ => None,
        });
    assert_eq!(
        Vec::from_iter(steps),
        [("lost", PATIENT), ("dropped", PATIENT)]
    );
    assert!(site.records_missing());
}

#[test]
fn a_returning_holder_saves_a_request_that_no_keeper_has_before_it_purges() {
    let mut script = Script::founded(3);
    script.enrol(HOLDER, PATIENT);
    script.hub.disconnect(HOLDER.into());
    script.stalled.extend(1..=3);
    script.erase();
    script.said.clear();
    script.hello(HOLDER, 0, None);
    let mut site = holder(&script, Memory::default());
    site.greeted();
    for (_, message) in script.said.drain(..).filter(|(to, _)| *to == HOLDER) {
        site.receive(0, message, &WithThePatient);
    }
    let is_request = |note: &Note| matches!(note, Note::Receipt(it) if it.request().is_some());
    let steps = site
        .take_outputs()
        .into_iter()
        .filter_map(|output| match output {
            Output::Save { notes, .. } if notes.iter().any(is_request) => Some("saved"),
            Output::Erase { pseudonyms, .. } if pseudonyms == [PATIENT] => Some("purged"),
            _ => None,
        });
    assert_eq!(Vec::from_iter(steps), ["saved", "purged"]);
}

/// Another row of the patient's, as this run would have stored it on an empty disk.
fn rival_row(run: u64) -> Holding {
    let after = &[RowHash {
        stay: 1,
        hour: 2,
        hash: 2,
    }];
    let load = Load {
        run,
        after,
        ..Load::default()
    };
    load.holding().0
}

#[test]
fn a_load_that_another_machine_has_overtaken_is_not_acknowledged() {
    for (stored, is_refused) in [(one_row(), false), (rival_row(2), true)] {
        let mut site = welcomed(&mut confirmed(), &WithThePatient, |_| ());
        let load = site.submit(0, ClientRequest::Confirm(vec![(PATIENT, stored)]));
        site.advance(0, &WithThePatient);
        site.receive(0, ToSite::Reply(load, Reply::Done), &WithThePatient);
        let is_acknowledged =
            |output: &Output| matches!(output, Output::Save { then: Some(_), .. });
        assert_eq!(site.take_outputs().iter().any(is_acknowledged), !is_refused);
    }
}

#[test]
fn a_site_offers_nothing_while_it_cannot_compare_records_that_may_have_been_written_off() {
    let (mut script, confirmed) = (Script::new(), one_row());
    let write_off = Load {
        run: 2,
        confirmed: Some(confirmed),
        write_off: true,
        ..Load::default()
    };
    let seals = vec![(PATIENT, write_off.holding().0.seal(&SECRET))];
    script.call(HOLDER, Call::Confirm(seals));
    for has_failed in [false, true] {
        let mut site = welcomed(&mut script, &WithThePatient, |_| ());
        assert!(
            site.take_outputs()
                .iter()
                .any(|it| matches!(it, Output::Compare(_)))
        );
        if has_failed {
            assert_eq!(site.comparison_failed(&[PATIENT], &WithThePatient).len(), 1);
        }
        site.purged(0, Vec::new());
        let contribution = Contribution {
            manifest: Manifest::default(),
            parts: Parts::default(),
            base_parts: 0,
            reprieved: Vec::new(),
            report: None,
            is_withheld: false,
            percent_unlearned: 0,
        };
        site.contributed(1, contribution.into());
        site.advance(0, &WithThePatient);
        let is_offer = |output: &Output| matches!(output, Output::Send(ToHub::Offer { .. }));
        assert_eq!(site.take_outputs().iter().any(is_offer), !has_failed);
        // The next session offers again.
        site.compared(&[]);
        assert_eq!(site.is_connected(), !has_failed);
    }
}

/// Has the holder start with its operator's consent, and make so many calls at most. Returns whether
/// it has noted a loss that covers the patient.
fn recovers(script: &mut Script, memory: Memory, disk: &dyn Disk, calls: usize) -> bool {
    recovers_without(&[], script, memory, disk, calls)
}

fn recovers_without(
    excused: &[SiteId],
    script: &mut Script,
    memory: Memory,
    disk: &dyn Disk,
    calls: usize,
) -> bool {
    goes_through_recovery(holder(script, memory), excused, script, disk, calls)
}

fn goes_through_recovery(
    mut site: Site,
    excused: &[SiteId],
    script: &mut Script,
    disk: &dyn Disk,
    mut calls: usize,
) -> bool {
    consent(&mut site, excused);
    site.advance(0, disk);
    site.take_outputs();
    site.greeted();
    script.said.clear();
    let mut has_saved_loss = false;
    while let outputs = site.take_outputs()
        && !outputs.is_empty()
    {
        for output in outputs {
            match output {
                Output::Send(ToHub::Hello(hello)) => script.show(hello),
                Output::Send(call @ ToHub::Call(..)) if calls > 0 => {
                    calls -= 1;
                    script.say(HOLDER, call);
                }
                Output::Recall(_) => {
                    site.recalled(Recalled::Receipts(Vec::new(), Vec::new(), None))
                }
                Output::RecallCopies(..) => site.recalled(Recalled::Copies(Vec::new(), None)),
                Output::RememberLosses(losses) => has_saved_loss = !losses.is_empty(),
                _ => {}
            }
        }
        for (_, message) in script.said.drain(..).filter(|(to, _)| *to == HOLDER) {
            site.receive(0, message, disk);
        }
    }
    has_saved_loss || site.has_unknown_loss()
}

#[test]
fn a_disk_that_is_lost_at_any_step_of_a_recovery_is_missed() {
    let mut lost = Script::founded(3);
    lost.enrol(HOLDER, PATIENT);
    lost.call(
        HOLDER,
        Call::Confirm(vec![(PATIENT, one_row().seal(&SECRET))]),
    );
    let backup = Memory {
        head: Some(Script::founded(3).head(99)),
        may_be_old: true,
        ..Memory::default()
    };
    let whole = Memory {
        head: Some(lost.head(99)),
        confirmed: [(PATIENT, one_row())].into(),
        ..Memory::default()
    };
    // An earlier release saved no confirmations.
    let upgraded = Memory {
        head: whole.head,
        ..Memory::default()
    };
    for (before, after) in [&whole, &upgraded]
        .into_iter()
        .flat_map(|before| [(before, Memory::default()), (before, backup.clone())])
    {
        for calls in 0..=5 {
            let mut script = Script::started(3, &[], true);
            (BYSTANDER..=3).for_each(|site| script.show(lost.memory(site)));
            assert!(!recovers(
                &mut script,
                before.clone(),
                &WithThePatient,
                calls
            ));
            assert!(calls < 5 || script.hub.state().knows_roster(SiteId(HOLDER)));
            (BYSTANDER..=3).for_each(|site| crate::copies::vouch(&mut script, site, &[HOLDER]));
            script.pass(LEASE_MS + 500, &[]);
            assert!(!script.hub.state().is_halted());
            let is_backup = after.head.is_some();
            assert!(
                recovers(&mut script, after.clone(), &Empty, 0),
                "the loss is silent after {calls} calls; from a backup: {is_backup}"
            );
        }
    }
}

/// Records without a head are those of a mirror, which may have come from a snapshot.
#[test]
fn a_mirror_that_meets_a_recovery_is_not_taken_for_current() {
    let mut script = Script::started(2, &[], true);
    script.show(confirmed().memory(BYSTANDER));
    assert!(recovers(&mut script, Memory::default(), &WithThePatient, 0));
}

struct Has(Holding);

impl Disk for Has {
    fn holdings(&self) -> Vec<(Pseudonym, Holding)> {
        vec![(PATIENT, self.0.clone())]
    }

    fn holding(&self, pseudonym: Pseudonym) -> Option<Holding> {
        (pseudonym == PATIENT).then(|| self.0.clone())
    }
}

/// The holding after the process `run` has lengthened the stay from `had` hours to `has`.
fn loaded(run: u64, last: Option<Holding>, had: usize, has: usize) -> Holding {
    let rows = [1, 2, 3].map(|hour| RowHash {
        stay: 1,
        hour,
        hash: 1 << hour,
    });
    let load = Load {
        run,
        confirmed: last.clone(),
        last: last.map(|last| (last, Default::default())),
        before: &rows[..had],
        after: &rows[..has],
        ..Load::default()
    };
    load.holding().0
}

/// The holding after the process `run` has put a row of another stay on an empty disk.
fn another_stay(run: u64, confirmed: Option<Holding>) -> Holding {
    let after = &[RowHash {
        stay: 2,
        hour: 9,
        hash: 1 << 9,
    }];
    let load = Load {
        run,
        confirmed,
        after,
        ..Load::default()
    };
    load.holding().0
}

/// The old holding may come back on a mirror, or in a backup of the hub.
#[test]
fn a_higher_revision_from_a_lost_history_is_not_newer() {
    let old = loaded(2, Some(loaded(1, None, 0, 1)), 1, 2);
    let resent = loaded(3, None, 0, 3);
    assert!(old.lacks(&resent));
    assert!(!old.supersedes(&resent) && !resent.supersedes(&old));
}

#[test]
fn new_rows_do_not_make_up_for_rows_that_the_ledger_knows_of() {
    let had = loaded(1, None, 0, 2);
    assert!(another_stay(2, Some(had.clone())).lacks(&had));
}

/// The site and the ledger were both lost, so revisions were counted from one again.
#[test]
fn a_backup_from_a_lost_history_does_not_pass_for_newer_than_the_ledger() {
    let (old, resent) = (
        loaded(2, Some(loaded(1, None, 0, 1)), 1, 2),
        loaded(3, None, 0, 3),
    );
    let lost = confirmed();
    let mut script = Script::started(2, &[], true);
    script.show(lost.memory(BYSTANDER));
    let memory = Memory {
        head: Some(lost.head(99)),
        ..Memory::default()
    };
    recovers(&mut script, memory, &Has(resent.clone()), usize::MAX);
    let excused = Vec::new();
    script.call(BYSTANDER, Call::Vouch { excused });
    script.pass(LEASE_MS + 500, &[]);
    let lacks_records = |script: &mut Script, head, holding: &Holding| {
        let memory = Memory {
            head: Some(head),
            confirmed: [(PATIENT, holding.clone())].into(),
            ..Memory::default()
        };
        recovers(script, memory, &Has(holding.clone()), usize::MAX)
    };
    assert!(lacks_records(&mut script, lost.head(99), &old));
    // That lasts after the site has taken the ledger's head, and until the rows are back.
    let head = script.head(99);
    assert!(lacks_records(&mut script, head, &old));
    assert!(!lacks_records(&mut script, head, &resent));
}

/// A restored backup would otherwise pass for newer than the mirror that went on from it.
#[test]
fn a_load_that_changes_nothing_makes_no_new_holding() {
    let held = loaded(3, None, 0, 3);
    assert_eq!(loaded(4, Some(held.clone()), 3, 3), held);
    assert_eq!(loaded(4, None, 0, 0), Holding::default());
}

#[test]
fn a_mirror_from_an_abandoned_history_does_not_pass_for_newer() {
    let old = loaded(2, Some(loaded(1, None, 0, 1)), 1, 2);
    let resent = loaded(3, None, 0, 3);
    let mut script = Script::new();
    script.call(HOLDER, Call::Confirm(vec![(PATIENT, resent.seal(&SECRET))]));
    let mut lacks = |holding| recovers(&mut script, Memory::default(), &Has(holding), usize::MAX);
    assert!(
        lacks(old.clone()) && lacks(old),
        "the old mirror passes for current"
    );
    assert!(!lacks(resent));
}

#[test]
fn a_site_expects_what_it_remembers_as_well_as_what_a_diverged_ledger_has() {
    let (in_ledger, remembered) = (loaded(1, None, 0, 2), another_stay(2, None));
    for on_disk in [&in_ledger, &remembered] {
        let mut script = Script::new();
        script.call(
            HOLDER,
            Call::Confirm(vec![(PATIENT, in_ledger.seal(&SECRET))]),
        );
        let memory = Memory {
            head: Some(confirmed().head(99)),
            confirmed: [(PATIENT, remembered.clone())].into(),
            ..Memory::default()
        };
        assert!(recovers(
            &mut script,
            memory,
            &Has(on_disk.clone()),
            usize::MAX
        ));
    }
}

/// A quota can stop the site before its last call.
#[test]
fn a_site_that_cannot_give_everything_back_still_excuses_another() {
    let (lost, gone) = (confirmed(), SiteId(BYSTANDER));
    let mut script = Script::started(2, &[], true);
    script.show(lost.memory(BYSTANDER));
    let memory = Memory {
        head: Some(lost.head(99)),
        ..Memory::default()
    };
    recovers_without(&[gone], &mut script, memory, &WithThePatient, 2);
    assert!(script.hub.state().is_halted());
    let waits = script.hub.state().awaited().any(|site| site == gone);
    assert!(!waits, "the halt still waits");
}

/// The holder's machine is saved with its memory, confirms a load, and is resumed while the ledger is lost.
/// Returns whether the site notes a loss.
pub fn resumed_site_misses_its_load(has_clock_leapt: bool) -> bool {
    let mut lost = Script::founded(3);
    let memory = Memory {
        head: Some(lost.head(99)),
        ..Memory::default()
    };
    let mut resumed = holder(&lost, memory);
    lost.enrol(HOLDER, PATIENT);
    let seals = vec![(PATIENT, one_row().seal(&SECRET))];
    assert_eq!(lost.call(HOLDER, Call::Confirm(seals)), Some(Reply::Done));
    let mut script = Script::started(3, &[], true);
    for site in 1..=3 {
        script.show(lost.memory(site));
    }
    script.call(BYSTANDER, Call::RestoreRequests(lost.receipts(BYSTANDER)));
    if has_clock_leapt {
        resumed.note_clock_leap();
    }
    goes_through_recovery(resumed, &[], &mut script, &Empty, 5)
}

#[test]
fn a_site_whose_clock_has_leapt_does_not_vouch_for_its_disk_in_a_recovery() {
    assert!(resumed_site_misses_its_load(true));
}

#[test]
fn a_whole_ledger_ends_the_doubt_after_a_leap_in_the_next_session() {
    let mut script = Script::founded(3);
    let mut site = crate::real_site::RealSite::remembering(&script, HOLDER);
    for _ in 0..2 {
        site.rules.note_clock_leap();
        assert!(site.rules.may_be_old() && !site.rules.is_connected());
        site.connect(&mut script);
        site.rules.purged(script.now, Vec::new());
        for _ in 0..20 {
            script.pass(50, &[]);
            site.rules.advance(script.now, &Empty);
            site.step(&mut script);
        }
        assert!(!site.rules.may_be_old());
    }
}
