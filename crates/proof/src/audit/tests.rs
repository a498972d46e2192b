//! What an audit report shows, and that a forged one is refused.

use serde_json::{to_value, to_vec};
use tamsin_protocol::Wanted;

use super::*;
use crate::story::*;

fn report() -> Report {
    let mut story = Story::new();
    story.enrol(ISSUER, 0..5);
    story.publish_clean(ISSUER);
    let (extract, _) = extract_of(&story);
    let replays = [0, 1]
        .map(tamsin_protocol::ShardId::Member)
        .map(|shard| Replay {
            shard,
            rows: 4,
            head: extract.extract.committed(shard).unwrap(),
        })
        .into();
    let contribution = extract.extract.slot.as_ref().map(|(name, _)| *name);
    let files = Files {
        patients: 5,
        ..Files::default()
    };
    Report {
        scope: Scope::All,
        members_on_trust: false,
        membership: Vec::new(),
        readings: vec![Reading {
            extract,
            files,
            replays,
            contribution,
        }],
    }
}

/// Whether the report passes after `change`, which the site signs.
fn passes(change: fn(&mut Reading)) -> Result<bool, Invalid> {
    let mut report = report();
    change(&mut report.readings[0]);
    crate::verify(issue(report).to_json().as_bytes(), &trust())
        .map(|explanation| explanation.favourable)
}

#[test]
fn a_member_cannot_have_itself_judged_as_a_removed_hospital() {
    let report = Report {
        scope: Scope::Removed,
        ..report()
    };
    let verdict = crate::verify(issue(report).to_json().as_bytes(), &trust());
    assert_eq!(
        verdict.err(),
        Some(Invalid::Unproven("its issuer was removed"))
    );
}

#[test]
fn the_verdict_is_worked_out_from_the_findings() {
    assert_eq!(passes(|_| ()), Ok(true));
    assert_eq!(
        passes(|reading| reading.replays[1].head.checkpoint.0[31] ^= 1),
        Ok(false)
    );
    assert_eq!(
        passes(|reading| reading.contribution = Some(Digest::default())),
        Ok(false)
    );
    assert_eq!(
        passes(|reading| reading.files.erased_patients = 1),
        Ok(false)
    );
    assert_eq!(
        passes(|reading| reading.files.unlisted_patients = 1),
        Ok(false)
    );
    assert_eq!(passes(|reading| reading.files.stray_bytes = 1), Ok(false));
    assert_eq!(
        passes(|reading| reading.files.stray_checkpoints = Some(1)),
        Ok(false)
    );
}

#[test]
fn members_that_the_sites_worker_retrained_are_never_listed_as_checked() {
    let explain = |members_on_trust| {
        let report = Report {
            members_on_trust,
            ..report()
        };
        crate::verify(issue(report).to_json().as_bytes(), &trust()).unwrap()
    };
    let about_checkpoints = |points: &[String]| {
        let points = points.iter();
        points.filter(|point| point.contains("checkpoint")).count()
    };
    let (brought, on_trust) = (explain(false), explain(true));
    assert_eq!(about_checkpoints(&brought.checked), 2);
    assert_eq!(about_checkpoints(&on_trust.checked), 0);
    assert!(on_trust.trusted[0].contains("own worker retrained 2 members"));
    assert!(on_trust.verdict.contains("taken on trust") && on_trust.members_on_trust);
}

#[test]
fn the_audit_of_an_erasure_vouches_only_for_the_checkpoints_that_its_certificate_names() {
    let explain = |scope| {
        let mut report = Report { scope, ..report() };
        report.readings[0].files.stray_checkpoints = Some(0);
        crate::verify(issue(report).to_json().as_bytes(), &trust()).unwrap()
    };
    let whole_claim = "It has kept no retired checkpoint.".to_owned();
    assert!(explain(Scope::All).checked.contains(&whole_claim));
    let narrow = explain(Scope::Erasure(patient(0)));
    assert!(narrow.trusted.contains(&whole_claim) && !narrow.checked.contains(&whole_claim));
    assert!(narrow.checked.concat().contains("the certificate names"));
    assert!(narrow.trusted.concat().contains("was not retrained"));
    assert!(narrow.verdict.contains("in the shards that were retrained"));
}

#[test]
fn a_patient_counts_as_erased_from_the_purge_on_though_the_retraining_may_take_days() {
    let mut story = Story::new();
    story.enrol(ISSUER, 0..2);
    story.request([0]);
    let is_erased = |story: &Story| {
        let (_, annex) = extract_of(story);
        [0, 1].map(|number| annex.is_erased(&patient(number)))
    };
    assert_eq!(is_erased(&story), [false, false]);
    story.claim(ISSUER, tamsin_protocol::Claim::Purged);
    assert_eq!(is_erased(&story), [true, false]);
}

#[test]
fn a_site_can_neither_skip_a_shard_nor_change_what_the_ledger_had() {
    assert!(passes(|reading| reading.replays[1] = reading.replays[0]).is_err());
    assert!(
        passes(|reading| reading
            .extract
            .extract
            .slot
            .as_mut()
            .unwrap()
            .1
            .shards
            .truncate(1))
        .is_err()
    );
}

#[test]
fn any_change_to_the_file_is_refused() {
    for (change, mutant) in mutants(&to_value(issue(report())).unwrap()) {
        assert!(
            crate::verify(&to_vec(&mutant).unwrap(), &trust()).is_err(),
            "{change} went unnoticed"
        );
    }
}

#[test]
fn an_audit_of_every_shard_that_skipped_a_check_has_passed_only_in_part() {
    let verdict = |change: fn(&mut Reading)| {
        let mut report = report();
        report.readings[0].files.stray_checkpoints = Some(0);
        change(&mut report.readings[0]);
        let explanation = crate::verify(issue(report).to_json().as_bytes(), &trust());
        explanation.unwrap().verdict
    };
    assert!(verdict(|_| ()).starts_with("Passed: every bit"));
    assert!(verdict(|reading| reading.contribution = None).starts_with("Passed in part"));
    assert!(
        verdict(|reading| reading.files.stray_checkpoints = None).starts_with("Passed in part")
    );
}

const NONCE: Digest = Digest([7; 32]);

fn extract_of(story: &Story) -> (SignedExtract, Annex) {
    let wanted = Wanted::Extract {
        nonce: NONCE,
        part: 0,
    };
    let mut part: ExtractPart = story.prove(wanted, &story.roster_snapshot(&SITES));
    part.take_whole().unwrap()
}

#[test]
fn a_long_extract_comes_in_short_parts_that_are_all_of_one_moment() {
    let mut story = Story::new();
    let count = 2 * PART_PATIENTS as u32 + 1;
    story.enrol(ISSUER, 0..count);
    let mut many = Vec::from_iter((0..count).map(patient));
    many.sort();
    let (snapshot, mut prover) = (story.roster_snapshot(&SITES), story.prover());
    let mut ask = |story: &Story, part, sweeps| {
        (0..sweeps).for_each(|_| prover.forget_idle_extracts());
        let wanted = Wanted::Extract { nonce: NONCE, part };
        let (task, _) = crate::ProofTask::new(&story.state, ISSUER, wanted).unwrap();
        let bytes = prover.fulfil(task, &snapshot).ok()?;
        assert!(bytes.len() < 600_000);
        crate::decode::<ExtractPart>(&bytes).ok()
    };
    let mut parts = ask(&story, 0, 0).unwrap();
    story.enrol(ISSUER, count..count + 5);
    assert!(ask(&story, 2, 0).is_none(), "no part can be left out");
    for part in [1, 2] {
        assert!(parts.take_whole().is_none());
        parts.extend(ask(&story, part, 1).unwrap());
    }
    let (signed, annex) = parts.take_whole().unwrap();
    assert!(annex.held == many && annex.digest() == signed.extract.annex);

    ask(&story, 0, 0).unwrap();
    assert!(
        ask(&story, 1, 2).is_none(),
        "an abandoned extract is dropped"
    );
}
