use super::*;

/// The gains of members that have found a pattern, at each of [`Score::SHARES`].
const STRONG: [i16; 8] = [24, 53, 84, 101, 113, 114, 110, 105];
/// Those of members that only add noise, as on real records.
const WEAK: [i16; 8] = [0, 0, 0, -1, -3, -13, -27, -42];

fn score(gains: [i16; 8]) -> Score {
    Score {
        records: 262_144,
        septic_patients: 40,
        gains,
        errors: [1, 2, 3, 5, 8, 14, 18, 22],
    }
}

/// So many like hospitals with all their members. The first is the site's own.
fn hospitals(count: usize, gains: Option<[i16; 8]>) -> Vec<Hospital> {
    let hospital = |place| Hospital {
        is_own: place == 0,
        records: 262_144,
        members: 1,
        lacking: 0.0,
        stalled: 0.0,
        score: gains.map(score),
    };
    (0..count).map(hospital).collect()
}

fn without_last(mut hospitals: Vec<Hospital>, count: usize) -> Vec<Hospital> {
    let last = hospitals.iter_mut().rev().take(count);
    last.for_each(|hospital| hospital.lacking = 1.0);
    hospitals
}

const AUTO: Blending = Blending {
    heeds_scores: true,
    ..Blending::MLP
};

fn answers(hospitals: &[Hospital]) -> bool {
    Worth::of(hospitals, AUTO, true).allows_answers()
}

#[test]
fn weak_members_may_all_be_out_and_strong_ones_may_not() {
    for count in [1, 2, 4, 40] {
        assert!(answers(&without_last(hospitals(count, Some(WEAK)), count)));
        assert!(!answers(&without_last(
            hospitals(count, Some(STRONG)),
            count
        )));
        assert!(answers(&hospitals(count, Some(STRONG))));
    }
}

#[test]
fn a_few_strong_members_may_be_out_since_the_rest_bring_nearly_all_the_gain() {
    let answers_without = |out| answers(&without_last(hospitals(40, Some(STRONG)), out));
    assert_eq!([1, 10, 32].map(answers_without), [true, true, false]);
}

#[test]
fn a_gain_under_a_point_refuses_if_its_interval_reaches_over_one() {
    let answers_with_error = |error| {
        let mut alone = without_last(hospitals(1, Some([5; 8])), 1);
        alone[0].score.as_mut().unwrap().errors = [error; 8];
        Worth::of(&alone, Blending::SHARED.chosen(0.25), true).allows_answers()
    };
    assert_eq!([2, 4].map(answers_with_error), [true, false]);
}

#[test]
fn unmeasured_members_count_by_their_share_of_the_records() {
    for has_base in [true, false] {
        let answers_with = |records| {
            let mut two = without_last(hospitals(2, None), 1);
            (two[0].records, two[1].records) = (90_000, records);
            Worth::of(&two, AUTO, has_base).allows_answers()
        };
        assert_eq!([10_000, 11_000].map(answers_with), [true, false]);
    }
}

#[test]
fn weak_members_at_a_small_hospital_say_nothing_of_a_large_ones() {
    let answers_with = |records| {
        let mut two = without_last(hospitals(2, Some(WEAK)), 1);
        (two[1].records, two[1].score) = (records, None);
        answers(&two)
    };
    let answers = [20_000, 30_000, 3_000_000].map(answers_with);
    assert_eq!(answers, [true, false, false]);
}

#[test]
fn a_hospital_that_has_lost_its_score_in_a_restart_may_be_the_one_whose_members_found_something() {
    let answers_without = |count, out: usize, blending| {
        let mut all = hospitals(count, Some(WEAK));
        (all[out].lacking, all[out].score) = (1.0, None);
        Worth::of(&all, blending, true).allows_answers()
    };
    for out in [0, 1] {
        let answers_among = |count| answers_without(count, out, Blending::SHARED.chosen(0.5));
        assert_eq!([4, 9, 40].map(answers_among), [false, false, true]);
    }
    let answers_at_home = |out| answers_without(40, out, Blending::HOME);
    assert_eq!([0, 1].map(answers_at_home), [false, true]);
}

#[test]
fn scores_of_a_few_septic_patients_measure_nothing() {
    let mut two = without_last(hospitals(2, Some(WEAK)), 2);
    for hospital in &mut two {
        hospital.score.as_mut().unwrap().septic_patients = 4;
    }
    assert_eq!(Worth::of(&two, AUTO, true).measured, None);
    assert!(!answers(&two));
}

#[test]
fn no_one_hospital_can_talk_strong_members_down() {
    for count in [3, 4, 40] {
        let mut all = without_last(hospitals(count, Some(STRONG)), count);
        all[1].records = u64::MAX;
        all[1].score = Some(Score {
            records: u64::MAX,
            septic_patients: u64::MAX,
            gains: [i16::MIN; 8],
            errors: [0; 8],
        });
        assert!(!answers(&all), "{count}");
    }
}

#[test]
fn no_one_hospital_among_many_can_stop_predictions_or_raise_the_weight() {
    let absurd = Score {
        records: u64::MAX,
        septic_patients: u64::MAX,
        gains: [i16::MAX; 8],
        errors: [u16::MAX; 8],
    };
    for claim in [
        None,
        Some(absurd),
        Some(Score {
            errors: [0; 8],
            ..absurd
        }),
    ] {
        let mut all = without_last(hospitals(40, Some(WEAK)), 40);
        (all[1].records, all[1].score) = (u64::MAX, claim);
        assert!(answers(&all));
        let scores = all.iter().filter_map(|hospital| hospital.score);
        assert_eq!(weighed(AUTO, None, scores), Blending::UNPROVEN);
    }
}

#[test]
fn one_of_a_few_hospitals_cannot_raise_the_weight() {
    for count in [3, 4, 9] {
        let mut scores = vec![score(WEAK); count];
        (scores[0].records, scores[0].gains) = (u64::MAX, [i16::MAX; 8]);
        assert_eq!(weighed(AUTO, None, scores), Blending::UNPROVEN, "{count}");
    }
}

#[test]
fn members_that_stay_at_home_are_missed_only_there_and_count_for_what_they_proved_there() {
    let at_home = |all: &[Hospital]| Worth::of(all, Blending::HOME, true).allows_answers();
    assert!(at_home(&without_last(hospitals(4, Some(STRONG)), 3)));
    let mut all = without_last(hospitals(40, Some(WEAK)), 40);
    assert!(at_home(&all));
    all[0].score = Some(score(STRONG));
    assert!(!at_home(&all));
}

#[test]
fn a_stalled_hospital_is_awaited_only_if_it_has_most_of_the_members_or_they_are_known_to_matter() {
    let stalled = |mut all: Vec<Hospital>, count| {
        all = without_last(all, count);
        all.iter_mut().for_each(|it| it.stalled = it.lacking);
        all
    };
    assert!(answers(&stalled(hospitals(3, None), 1)));
    assert!(!answers(&stalled(hospitals(3, None), 2)));
    let mut large = stalled(hospitals(3, None), 1);
    large[2].records *= 3;
    assert!(!answers(&large));
    let strong = stalled(hospitals(2, Some(STRONG)), 1);
    assert!(!Worth::of(&strong, Blending::SHARED.chosen(0.05), true).allows_answers());
}

#[test]
fn members_earn_a_large_weight_only_by_more_than_a_small_base_flatters_them() {
    let weight = |gains, records| {
        weighed(
            AUTO,
            None,
            [Score {
                records,
                ..score(gains)
            }; 40],
        )
        .weight
    };
    let flattered = [2, 6, 10, 13, 17, 13, 1, -9];
    assert_eq!(weight(STRONG, 20_000), 0.75);
    assert_eq!(weight(flattered, 300_000), 0.5);
    assert_eq!(weight(flattered, 20_000), Blending::UNPROVEN.weight);
    assert_eq!(weighed(AUTO, None, [score(STRONG); 4]).weight, 0.5);
    assert_eq!(weight(WEAK, 300_000), Blending::UNPROVEN.weight);
}

#[test]
fn scores_change_no_weight_that_the_hospitals_or_an_earlier_release_chose() {
    for blending in [Blending::MLP, AUTO.chosen(0.05)] {
        assert_eq!(weighed(blending, None, [score(STRONG); 4]), blending);
    }
    assert_eq!(weighed(AUTO, None, []), AUTO);
}

#[test]
fn one_hospitals_strong_members_count_although_three_others_have_found_nothing() {
    let mut all = without_last(hospitals(4, Some(WEAK)), 4);
    all[1].score = Some(score(STRONG.map(|gain| gain / 4)));
    assert!(!Worth::of(&all, Blending::SHARED.chosen(0.15), true).allows_answers());
}

#[test]
fn it_matters_whether_the_hospital_that_is_out_is_the_one_whose_members_found_something() {
    let answers_if_found_at = |place: usize| {
        let mut all = without_last(hospitals(4, Some(WEAK)), 1);
        all[place].score = Some(score(STRONG));
        Worth::of(&all, Blending::SHARED.chosen(0.5), true).allows_answers()
    };
    assert_eq!([1, 3].map(answers_if_found_at), [true, false]);
}

#[test]
fn one_hospital_among_many_cannot_claim_that_its_absent_members_are_the_only_strong_ones() {
    let mut all = without_last(hospitals(40, Some(STRONG)), 1);
    all[39].score = Some(score([i16::MAX; 8]));
    assert!(answers(&all));
}

#[test]
fn a_weight_that_two_of_four_hospitals_have_earned_outlasts_the_noise_of_retraining() {
    for percent in (70..=130).step_by(5) {
        let found = score(STRONG.map(|gain| gain * percent / 100));
        let missed = score(WEAK.map(|gain| gain * 4));
        let weight = weighed(AUTO, Some(missed), [found, found, missed]).weight;
        assert!(weight >= 0.35, "{percent}: {weight}");
    }
}

#[test]
fn a_site_believes_its_own_score_alone_unless_its_member_would_be_drowned() {
    let (found, missed) = (score(STRONG), score(WEAK));
    assert_eq!(weighed(AUTO, Some(found), [missed; 3]).weight, 0.35);
    let by_another = weighed(AUTO, Some(missed), [found, missed, missed]);
    assert_eq!(by_another, Blending::UNPROVEN);
    let lucky = score([3, 7, 12, 13, 12, 5, -5, -20]);
    assert_eq!(weighed(AUTO, Some(lucky), [missed]), Blending::UNPROVEN);
    assert_eq!(weighed(AUTO, Some(found), [missed; 39]), Blending::UNPROVEN);
}

#[test]
fn members_in_several_shards_are_judged_at_the_share_that_they_have_since_they_earn_none() {
    let mut all = hospitals(4, Some(STRONG));
    for hospital in &mut all {
        (hospital.members, hospital.lacking) = (20, 0.4);
    }
    let worth = Worth::of(&all, AUTO, true);
    assert_eq!(worth, Worth::of(&all, Blending::MLP, true));
    assert!(!worth.allows_answers());
}

#[test]
fn a_small_hospitals_lucky_score_causes_no_refusal_and_a_certain_one_does() {
    let answers_with = |errors| {
        let mut two = without_last(hospitals(2, Some(WEAK)), 2);
        two[1].records = 114_688;
        two[1].score = Some(Score {
            records: 114_688,
            septic_patients: 20,
            gains: [7, 16, 28, 36, 44, 48, 47, 45],
            errors,
        });
        answers(&two)
    };
    assert!(answers_with([3, 7, 13, 18, 24, 33, 37, 39]));
    assert!(!answers_with([1, 3, 6, 9, 12, 16, 18, 19]));
}
