//! How much each hospital's member counts.

use super::*;
use crate::Combined;

/// The members of a hospital that gives every hour the same score.
fn constant(learner: &Ridge, records: u64, score: f64, habit: f64) -> Parts {
    let mut weights = vec![0.0; learner.form.basis.width()];
    weights[0] = score;
    let member = Member {
        records,
        has_seen_sepsis: true,
        weights,
        habits: vec![habit; learner.form.habits.len()],
    };
    Parts {
        shared: vec![member.write()],
        home: vec![member.write()],
    }
}

/// Checks the score that the first of these hospitals serves.
#[track_caller]
fn check(hospitals: &[(u64, f64, f64)], expected: f64) {
    let learner = small();
    let risk = |hospitals: &[(u64, f64, f64)]| {
        let site = |&(records, score, habit)| constant(&learner, records, score, habit);
        let sites: Vec<_> = hospitals.iter().map(site).collect();
        served(&learner, &sites, Some(0)).risk(&stay(0))
    };
    let (found, expected) = (risk(hospitals), risk(&[(1, expected, 0.0)]));
    assert!(
        (found / expected - 1.0).abs() < 1e-3,
        "{found}, not {expected}"
    );
}

#[test]
fn a_hospital_leans_on_itself_as_it_grows() {
    for (own, share) in [(100, 0.1), (900, 0.5), (8100, 0.9)] {
        let others = [(50, 0.0, 0.0); 18];
        check(&[&[(own, 0.2, 0.0)], &others[..]].concat(), share * 0.2);
    }
}

#[test]
fn a_hospital_that_charts_differently_counts_for_less() {
    let likeness = 1.0 / (1.0 + (0.25_f64 / 0.12).powi(2));
    check(
        &[(1, 0.0, 0.0), (1, 0.2, 0.25)],
        0.2 * likeness / (1.0 + likeness),
    );
}

#[test]
fn a_liar_among_ten_moves_a_score_by_a_ninth_of_the_reach() {
    for (lie, moved) in [(99.0, 0.15 / 9.0), (-99.0, -0.15 / 9.0)] {
        let mut hospitals = [(1000, 0.1, 0.0); 10];
        hospitals[4] = (u64::MAX, lie, 0.0);
        check(&hospitals, 0.1 + moved);
    }
}

#[test]
fn every_one_of_four_hundred_hospitals_counts() {
    let hospitals: Vec<_> = (0..400)
        .map(|n| (10, f64::from(n / 300) * 0.2, 0.0))
        .collect();
    check(&hospitals, 0.05);
}

#[test]
fn a_hospital_without_records_has_no_member_and_is_served_by_the_others() {
    let learner = small();
    let sites = [site(&learner, &[]), site(&learner, &stays(0..9))];
    assert_eq!(sites[0], Parts::default());
    let risks = |place| served(&learner, &sites, place).risks(&stay(20));
    assert_eq!(risks(Some(0)), risks(None));
    assert_ne!(risks(Some(1)), risks(None));
    assert!(
        learner
            .combiner()
            .combine(&Members::alone(&sites[0]))
            .model
            .is_none()
    );
}

#[test]
fn a_member_that_no_records_could_make_is_left_out() {
    let learner = small();
    let own = site(&learner, &stays(0..4));
    let sound = own.shared[0].bytes();
    let patched = |at: usize, patch: &[u8]| {
        vec![Part::new(
            [&sound[..at], patch, &sound[at + patch.len()..]].concat(),
        )]
    };
    for (parts, complaint) in [
        (patched(6, b"02"), "format is unknown"),
        (site(&shipped(), &stays(0..1)).shared, "its size"),
        (
            [own.shared.clone(), own.shared.clone()].concat(),
            "one part",
        ),
        (patched(8, &[0; 8]), "no records"),
        (patched(16, &f32::NAN.to_le_bytes()), "not finite"),
        (patched(16, &1e30_f32.to_le_bytes()), "absurdly large"),
        (patched(16, &(-0.01_f32).to_le_bytes()), "absurdly large"),
    ] {
        let members = Members {
            budget: tamsin_protocol::Budget::NONE,
            own: Some(&own),
            others: vec![&[], &parts],
        };
        let Combined { model, refused, .. } = learner.combiner().combine(&members);
        let [(1, error)] = &refused[..] else {
            panic!("{complaint}: {refused:?}");
        };
        assert!(error.to_string().contains(complaint), "{error}");
        let alone = served(&learner, std::slice::from_ref(&own), Some(0));
        assert_eq!(model.unwrap().risks(&stay(9)), alone.risks(&stay(9)));
    }
}
