//! The rule of the blend, on learners whose members are constants.

use tamsin_protocol::Parts;

use super::*;
use crate::ensemble::read_member;
use crate::ensemble::tests::{Constants, UNSERVABLE, hospital as constants_of};
use crate::{Combined, Members, Model, ensemble};

const FULL: u64 = 1000;

/// Always gives these log-odds.
struct Constant(f64);

impl Model for Constant {
    fn risk(&self, _: &[Row]) -> f64 {
        1.0 / (1.0 + libm::exp(-self.0))
    }

    fn risks(&self, stay: &[Row]) -> Vec<f64> {
        vec![self.risk(stay); stay.len()]
    }
}

fn constants() -> Box<dyn Combiner> {
    ensemble::combiner(Constants::default())
}

fn probability(log_odds: f64) -> f32 {
    Constant(log_odds).risk(&[]) as f32
}

/// A hospital of four shards whose base says -4, with members that say 4 and have these records.
fn hospital(records: &[u64]) -> Parts {
    let members = records.iter().map(|&rows| (rows, probability(4.0)));
    over_base(&Vec::from_iter(members))
}

fn over_base(members: &[(u64, f32)]) -> Parts {
    let base = constants_of(&[(1, probability(-4.0))]);
    let (members, shards) = (constants_of(members), 4);
    let bundle = Bundle {
        score: None,
        scarcity: None,
        base,
        members,
        shards,
    };
    assert_eq!(
        Bundle::unpack(&bundle.clone().pack()).as_ref(),
        Some(&bundle)
    );
    bundle.pack()
}

fn combine(shared: bool, all: &[Parts]) -> Combined {
    let blending = Blending {
        heeds_scores: false,
        trusts_scores: false,
        weight: 0.5,
        share_max: 1.0,
        full_at_records: FULL,
        shared,
    };
    Blender::new(Arc::new(constants), constants(), blending).combine(&Members::among(all, Some(0)))
}

/// The members' share at the first hospital, in hundredths.
fn share(shared: bool, all: &[Parts]) -> f64 {
    let risk = combine(shared, all).model.unwrap().risk(&[]);
    (1e4 * (libm::log(risk / (1.0 - risk)) + 4.0) / 8.0).round() / 100.0
}

#[test]
fn the_share_falls_with_the_clean_shards_and_rises_with_their_records() {
    for (records, expected) in [
        (&[FULL; 4][..], 50.0),
        (&[9 * FULL; 4], 50.0),
        (&[FULL; 2], 25.0),
        (&[FULL / 10; 4], 5.0),
        (&[], 0.0),
    ] {
        assert_eq!(share(true, &[hospital(records)]), expected, "{records:?}");
    }
}

#[test]
fn without_members_the_model_is_the_base_to_the_bit() {
    let model = combine(true, &[hospital(&[]), hospital(&[])])
        .model
        .unwrap();
    assert_eq!(model.risk(&[]), f64::from(probability(-4.0)));
    assert_eq!(model.drivers(&[]), []);
}

#[test]
fn where_the_members_fail_the_risk_is_the_bases_to_the_bit() {
    let model = combine(true, &[over_base(&[(FULL, f32::NAN); 4])])
        .model
        .unwrap();
    assert_eq!(model.risk(&[]), f64::from(probability(-4.0)));
    assert_eq!(model.risks(&[Row::empty(1)]), [model.risk(&[])]);
    assert_eq!(model.drivers(&[]), []);
}

#[test]
fn a_member_that_is_left_out_has_no_standing() {
    let members = [(FULL, probability(4.0)), (FULL, UNSERVABLE)];
    assert_eq!(share(true, &[over_base(&members)]), 12.5);
}

#[test]
fn one_hospital_in_ten_moves_the_share_by_a_tenth_at_most() {
    let mut all = vec![hospital(&[]); 10];
    all[9] = hospital(&[1 << 39; 100]);
    assert_eq!(share(true, &all), 5.0);
}

#[test]
fn members_that_stay_at_home_owe_their_share_to_no_other_hospital() {
    let all = [hospital(&[FULL; 2]), hospital(&[]), hospital(&[FULL; 4])];
    assert_eq!(share(false, &all), 25.0);
    assert_eq!(share(false, &all[1..]), 0.0);
}

#[test]
fn a_hospital_that_is_refused_is_named_and_counts_for_nothing() {
    let damaged = |change: fn(&mut Vec<Part>)| {
        let mut parts = hospital(&[FULL; 4]);
        change(&mut parts.shared);
        parts
    };
    let all = [
        hospital(&[FULL; 2]),
        Parts::default(),
        damaged(|parts| parts.truncate(1)),
        damaged(|parts| parts[0] = Part::new(vec![1])),
        damaged(|parts| parts[1] = Part::new(vec![1])),
        damaged(|parts| parts[2] = Part::new(vec![1])),
    ];
    let refused = combine(true, &all).refused;
    assert_eq!(Vec::from_iter(refused.iter().map(|it| it.0)), [1, 2, 3, 4]);
    assert_eq!(share(true, &all), 25.0);
}

#[test]
fn the_members_are_one_driver_of_the_size_that_they_add() {
    let model = mix(Arc::new(Constant(-4.0)), Arc::new(Constant(4.0)), 0.5);
    let [driver] = &model.drivers(&[])[..] else {
        panic!("constants have no drivers of their own")
    };
    assert!((driver.effect - 4.0).abs() < 1e-9, "{driver:?}");
    let stay = crate::fixtures::stay(1);
    assert_eq!(model.risks(&stay).last(), Some(&model.risk(&stay)));
}

#[test]
fn a_hospital_that_does_not_contribute_takes_nothing_from_the_share() {
    let mut silent = Bundle::unpack(&hospital(&[])).unwrap();
    silent.base.home = std::mem::take(&mut silent.base.shared);
    let parts = silent.clone().pack();
    assert_eq!(Bundle::unpack(&parts), Some(silent));
    assert_eq!(share(true, &[hospital(&[FULL; 4]), parts]), 50.0);
}

/// A version must mean the same function in every release that serves it.
#[test]
fn a_header_that_d5d8d780_sent_without_any_part_counts_as_it_did_there() {
    let header_alone = Parts {
        shared: vec![Part::new(vec![0, 1, 4, 0, 0, 0])],
        home: Vec::new(),
    };
    assert_eq!(share(true, &[hospital(&[FULL; 4]), header_alone]), 25.0);
}

#[test]
fn members_that_have_seen_no_sepsis_leave_the_base_to_serve_at_any_weight() {
    let mut bundle = Bundle::unpack(&hospital(&[FULL; 4])).unwrap();
    for part in &mut bundle.members.shared {
        let mut member = read_member(part).unwrap();
        member.has_seen_sepsis = false;
        *part = member.part();
    }
    let parts = bundle.pack();
    let risk = |weight| {
        let blending = Blending::SHARED.chosen(weight);
        Blender::new(Arc::new(constants), constants(), blending)
            .combine(&Members::alone(&parts))
            .model
            .unwrap()
            .risk(&[])
    };
    assert_eq!([0.9, 1.0].map(risk), [f64::from(probability(-4.0)); 2]);
}

#[test]
fn the_members_of_mlp_get_a_large_share_only_if_the_hospitals_choose_it() {
    let spec = crate::default_spec("mlp", 1).unwrap();
    let usual = crate::learner(&spec).unwrap().blending();
    let parts = hospital(&[1_000_000; 4]);
    let percent = |blending| {
        let mut blender = Blender::new(Arc::new(constants), constants(), blending);
        let risk = blender
            .combine(&Members::alone(&parts))
            .model
            .unwrap()
            .risk(&[]);
        (100.0 * (libm::log(risk / (1.0 - risk)) + 4.0) / 8.0).round()
    };
    assert_eq!([usual, usual.chosen(0.5)].map(percent), [15.0, 50.0]);
}

/// A hospital of 200,000 hours with one member, which says these log-odds.
fn having_seen(septic_hours: u64, log_odds: f64, are_shared: bool) -> Parts {
    let seen = SepsisSeen {
        hours: 200_000,
        septic_hours,
    };
    let bundle = Bundle {
        shards: 1,
        scarcity: Scarcity::of(seen, are_shared),
        ..Bundle::unpack(&over_base(&[(FULL, probability(log_odds))])).unwrap()
    };
    assert_eq!(Bundle::unpack(&bundle.clone().pack()), Some(bundle.clone()));
    bundle.pack()
}

fn log_odds_at_the_first(shared: bool, all: &[Parts]) -> f64 {
    log_odds(combine(shared, all).model.unwrap().risk(&[]))
}

#[test]
fn a_hospital_that_has_seen_enough_sepsis_states_nothing_and_so_keeps_its_bytes() {
    for are_shared in [false, true] {
        let bundle = Bundle::unpack(&having_seen(2_000, 0.0, are_shared)).unwrap();
        assert_eq!(bundle.scarcity, None);
    }
}

#[test]
fn a_hospital_without_sepsis_changes_no_other_hospitals_risks_and_is_named() {
    let alone = log_odds_at_the_first(true, &[having_seen(4_000, 0.0, true)]);
    let all = [having_seen(4_000, 0.0, true), having_seen(0, -12.0, true)];
    assert_eq!(log_odds_at_the_first(true, &all), alone);
    let complaints = combine(true, &all).members;
    assert!(
        complaints[1]
            .complaint()
            .unwrap()
            .contains("too few septic")
    );
}

#[test]
fn a_hospital_where_sepsis_is_rare_does_not_become_the_median_by_its_size() {
    let all = [having_seen(4_000, 0.0, true), having_seen(500, -8.0, true)];
    let log_odds = log_odds_at_the_first(true, &all);
    assert!((-2.3..-1.7).contains(&log_odds), "{log_odds}");
}

#[test]
fn members_at_home_that_have_seen_a_few_septic_patients_leave_the_base_as_it_is() {
    for septic_hours in [0, 10, 60] {
        let all = [
            having_seen(septic_hours, -12.0, false),
            having_seen(4_000, 0.0, false),
        ];
        let risk = combine(false, &all).model.unwrap().risk(&[]);
        assert_eq!(risk, f64::from(probability(-4.0)));
    }
}

#[test]
fn members_that_have_learned_a_low_rate_are_raised_to_the_bases_level_and_lower_a_risk_by_little() {
    for shared in [false, true] {
        let at = |log_odds| log_odds_at_the_first(shared, &[having_seen(500, log_odds, shared)]);
        assert!((at(-6.0) + 4.0).abs() < 0.1, "{}", at(-6.0));
        assert!((at(0.0) - at(-5.0) - 2.5).abs() < 1e-3);
        assert!((at(-7.0) - at(-12.0) - 1.0).abs() < 1e-3);
    }
}
