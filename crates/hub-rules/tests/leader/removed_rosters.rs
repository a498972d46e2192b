//! The keepers save the roster of a removed hospital, so that a recovery can do without its site.

use tamsin_protocol::*;

use crate::copies::{numbered, vouch};
use crate::links::UNHELD;
use crate::real_site::RealSite;
use crate::script::*;

const SITES: u16 = 4;
const REMOVED: SiteId = SiteId(SITES);

/// The last hospital holds the patient.
fn before_the_removal() -> Script {
    let mut script = Script::founded(SITES);
    script.enrol(SITES, PATIENT);
    script.call(1, Call::erase([Pseudonym([201; 16])]));
    script
}

/// It then enrols enough others to fill several pages, and is removed.
fn with_removal() -> Script {
    let mut script = before_the_removal();
    let pseudonyms = Vec::from_iter((0..20_000).map(numbered));
    let commitment = script.commitment(SITES, &pseudonyms);
    let enrol = Call::Enrol {
        pseudonyms,
        commitment,
    };
    assert_eq!(script.call(SITES, enrol), Some(Reply::Done));
    script.decide(1, removal(SITES));
    script.call(1, Call::erase([Pseudonym([202; 16])]));
    script
}

/// The other hospitals recover the ledger from `entries`, and the second gives back these copies.
fn recovered(entries: &[Entry], lost: &Script, copies: Vec<SealedCopies>) -> Script {
    let mut script = Script::started(SITES, entries, true);
    (1..SITES).for_each(|site| script.show(lost.memory(site)));
    (1..SITES).for_each(|site| script.show(lost.memory(site)));
    for batch in copies {
        script.call(2, Call::RestoreCopies(vec![batch]));
    }
    (1..SITES).for_each(|site| vouch(&mut script, site, &[]));
    script.pass(LEASE_MS + 500, &[]);
    (1..SITES).for_each(|site| script.hello(site, 0, None));
    assert!(!script.hub.state().is_halted());
    script
}

fn awaited_for(script: &mut Script, patient: Pseudonym) -> Vec<SiteId> {
    script.call(1, Call::erase([patient]));
    script.status(patient).unwrap().waiting_for
}

#[test]
fn after_any_recovery_only_its_own_patients_wait_for_a_removed_hospital() {
    let lost = with_removal();
    let first = recovered(&[], &lost, lost.copies(2));
    let second = recovered(&[], &first, first.copies(2));
    let from_backup = recovered(&before_the_removal().entries, &lost, lost.copies(2));
    let commitment = |script: &Script| script.hub.state().member(REMOVED).unwrap().commitment;
    for mut script in [first, second, from_backup] {
        assert_eq!(awaited_for(&mut script, UNHELD), []);
        for erased in [UNHELD, Pseudonym([201; 16]), Pseudonym([202; 16])] {
            assert_eq!(script.status(erased).unwrap().stage, Stage::Complete);
        }
        for held in [PATIENT, numbered(0), numbered(19_999)] {
            assert_eq!(awaited_for(&mut script, held), [REMOVED]);
        }
        assert_eq!(commitment(&script), commitment(&lost));
    }
}

#[test]
fn a_roster_that_comes_back_in_part_is_not_trusted() {
    let lost = with_removal();
    let mut copies = lost.copies(2);
    let longest = (0..copies.len()).max_by_key(|&index| encoded_bytes(&copies[index]));
    copies.remove(longest.unwrap());
    let mut script = recovered(&[], &lost, copies);
    assert_eq!(awaited_for(&mut script, UNHELD), [REMOVED]);
}

#[test]
fn a_removed_hospital_that_runs_again_still_gives_back_its_checksums() {
    let lost = with_removal();
    let mut script = recovered(&[], &lost, lost.copies(2));
    script.show(lost.memory(SITES));
    while matches!(script.said.last(), Some((SITES, ToSite::RosterPart(_)))) {
        script.say(SITES, ToHub::RosterPartReceived);
    }
    let is_asked_to_vouch = |said: &(u16, ToSite)| matches!(said, (SITES, ToSite::Welcome(welcome)) if !welcome.vouched);
    assert!(script.said.iter().any(is_asked_to_vouch));
    let seals = || Call::RestoreSeals(vec![(PATIENT, Holding::default().seal(&[0; 32]))]);
    assert_eq!(script.call(SITES, seals()), Some(Reply::Done));
    vouch(&mut script, SITES, &[]);
    assert_eq!(script.call(SITES, seals()), Some(Reply::Removed));
}

/// A history that lacks the removal could let the hospital enrol more.
#[test]
fn no_roster_is_copied_until_a_quorum_has_saved_the_removal() {
    let mut lost = before_the_removal();
    lost.stalled.extend([1, 3, 4]);
    let (proposal, _) = lost.propose(1, removal(SITES));
    (2..SITES).for_each(|site| _ = lost.approve(site, proposal));
    assert!(!lost.hub.state().belongs(REMOVED));
    let mut script = recovered(&[], &lost, lost.copies(2));
    assert_eq!(awaited_for(&mut script, UNHELD), [REMOVED]);
}

#[test]
fn a_ledger_that_ends_during_a_refused_load_gets_the_final_roster_too() {
    let mut lost = before_the_removal();
    let commitment = lost.commitment(SITES, &[]);
    lost.enrol(SITES, UNHELD);
    let backup = lost.entries.clone();
    let unenrol = Call::Unenrol {
        pseudonyms: vec![UNHELD],
        commitment,
    };
    assert_eq!(lost.call(SITES, unenrol), Some(Reply::Done));
    lost.enrol(SITES, numbered(0));
    lost.decide(1, removal(SITES));
    lost.call(1, Call::erase([UNHELD]));

    let mut script = recovered(&backup, &lost, lost.copies(2));
    let status = script.status(UNHELD).unwrap();
    assert_eq!((status.stage, status.addenda), (Stage::Complete, vec![]));
    assert_eq!(awaited_for(&mut script, numbered(0)), [REMOVED]);
    let member = script.hub.state().member(REMOVED).unwrap();
    assert_eq!(member.roster.root(), member.commitment.unwrap().root);
}

fn halted(hub: tamsin_hub_rules::Hub, lost: &Script) -> Script {
    let mut script = Script::of(hub, &[]);
    for _ in 0..2 {
        (1..SITES).for_each(|site| script.show(lost.memory(site)));
    }
    script
}

#[test]
fn an_emptied_removed_hospital_is_sure_whether_it_vouches_before_or_after_its_roster_returns() {
    let lost = with_removal();
    for is_early in [true, false] {
        let mut script = halted(hub(1, 1, SITES, true), &lost);
        let vouch_for_nothing = |script: &mut Script| {
            script.hello(SITES, 1, None);
            while matches!(script.said.last(), Some((SITES, ToSite::RosterPart(_)))) {
                script.say(SITES, ToHub::RosterPartReceived);
            }
            assert_eq!(
                script.call(SITES, Call::NoteUnknownLoss(true)),
                Some(Reply::Done)
            );
            vouch(script, SITES, &[]);
        };
        if is_early {
            vouch_for_nothing(&mut script);
        }
        script.call(2, Call::RestoreCopies(lost.copies(2)));
        vouch_for_nothing(&mut script);
        (1..SITES).for_each(|site| vouch(&mut script, site, &[]));
        script.pass(LEASE_MS + 500, &[]);
        (1..SITES).for_each(|site| script.hello(site, 0, None));

        assert_eq!(awaited_for(&mut script, PATIENT), [REMOVED]);
        assert_eq!(awaited_for(&mut script, UNHELD), []);
        assert_eq!(script.status(UNHELD).unwrap().unsure, []);
    }
}

#[test]
fn the_roster_of_a_hospital_that_is_unsure_is_copied_only_after_its_write_off() {
    let mut lost = before_the_removal();
    lost.call(SITES, Call::NoteUnknownLoss(true));
    lost.decide(1, removal(SITES));
    for (stands, awaited) in [(true, &[REMOVED][..]), (false, &[])] {
        lost.call(SITES, Call::NoteUnknownLoss(stands));
        lost.call(1, Call::erase([Pseudonym([202; 16])]));
        let mut script = recovered(&[], &lost, lost.copies(2));
        assert_eq!(awaited_for(&mut script, UNHELD), awaited);
    }
}

/// An earlier rollback may have taken the enrolment of that patient.
#[test]
fn a_removed_hospital_connects_although_it_remembers_an_erased_patient_whom_its_roster_lacks() {
    let mut lost = before_the_removal();
    lost.decide(1, removal(SITES));
    lost.call(1, Call::erase([Pseudonym([202; 16])]));
    let mut script = recovered(&[], &lost, lost.copies(2));
    let mut site = RealSite::having_enrolled(&lost, SITES, &[PATIENT, Pseudonym([201; 16])]);
    site.hangups = Some(0);
    site.rules.advance(script.now, &Empty);
    while !site.rules.is_connected() {
        let before = site.hangups;
        site.connect(&mut script);
        while site.step(&mut script) {}
        assert!(site.rules.is_connected() || site.hangups > before);
        assert!(site.hangups < Some(10), "it dials for ever");
    }
}
