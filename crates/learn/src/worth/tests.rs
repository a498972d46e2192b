use tamsin_protocol::Score;

use super::*;
use crate::blend::Blending;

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
        vote: 1.0,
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

fn lineup(hospitals: &[Hospital], blending: Blending) -> Lineup {
    Lineup::of(hospitals, hospitals.len(), blending, true)
}

fn answers(hospitals: &[Hospital]) -> bool {
    lineup(hospitals, AUTO).allows_answers()
}

/// In a version that has these hospitals and no others.
fn weighed(
    usual: Blending,
    own: Option<Score>,
    others: impl IntoIterator<Item = Score>,
) -> Blending {
    let all = others
        .into_iter()
        .map(|it| (false, it))
        .chain(own.map(|it| (true, it)));
    let voters = Vec::from_iter(all.map(|(is_own, it)| (is_own, it.records, Some(it))));
    super::weighed(usual, &Scores::of(voters.clone(), voters.len()))
}

#[test]
fn members_that_have_earned_no_weight_may_all_be_out_and_those_that_have_may_not() {
    for count in [1, 2, 4, 40] {
        let all_out = |gains| without_last(hospitals(count, Some(gains)), count);
        assert!(answers(&all_out(WEAK)) && !answers(&all_out(STRONG)));
        assert!(answers(&hospitals(count, Some(STRONG))));
    }
}

#[test]
fn a_tenth_of_the_members_that_matter_may_be_out() {
    let answers_without = |out| answers(&without_last(hospitals(40, Some(STRONG)), out));
    assert_eq!([1, 4, 5].map(answers_without), [true, true, false]);
}

#[test]
fn no_low_score_allows_an_answer_without_members_whose_weight_can_matter() {
    for blending in [Blending::TREES, Blending::SHARED.chosen(0.1)] {
        for (records, septic_patients) in [(262_144, 40), (20_480, 4)] {
            let mut all = without_last(hospitals(4, Some(WEAK)), 4);
            all[0].records = records;
            all[0].score.as_mut().unwrap().septic_patients = septic_patients;
            assert!(!lineup(&all, blending).allows_answers());
        }
    }
}

#[test]
fn members_with_next_to_no_share_are_neither_missed_nor_handed_over() {
    let mut all = without_last(hospitals(1, None), 1);
    all[0].records = 1_000;
    let lineup = lineup(&all, Blending::TREES);
    assert!(lineup.allows_answers() && !lineup.is_worth_a_handover());
}

#[test]
fn at_a_slight_weight_only_proof_causes_a_refusal() {
    for slight in [Blending::HOME, Blending::SHARED].map(|it| it.chosen(0.05)) {
        let verdict = |gains, records| {
            let mut all = without_last(hospitals(4, gains), 4);
            for hospital in &mut all {
                hospital.records = records;
                hospital.score = hospital.score.map(|it| Score { records, ..it });
            }
            let lineup = lineup(&all, slight);
            (lineup.allows_answers(), lineup.is_worth_a_handover())
        };
        assert_eq!(verdict(None, 2_000), (true, false));
        assert_eq!(verdict(Some(WEAK), 262_144), (true, false));
        // A small hospital's own base flatters any member.
        assert_eq!(verdict(Some([20; 8]), 10_000), (true, true));
        assert_eq!(verdict(Some(STRONG), 262_144), (false, true));
    }
}

#[test]
fn members_that_could_earn_a_weight_are_handed_over_although_they_have_not() {
    assert!(lineup(&hospitals(4, Some(WEAK)), AUTO).is_worth_a_handover());
}

#[test]
fn an_earlier_model_spec_goes_on_answering_without_members_that_score_low() {
    let trusting = Blending {
        trusts_scores: true,
        ..Blending::SHARED.chosen(0.25)
    };
    let verdict = |gains| {
        let lineup = lineup(&without_last(hospitals(4, gains), 4), trusting);
        (lineup.allows_answers(), lineup.is_worth_a_handover())
    };
    let verdicts = [Some(WEAK), Some(STRONG), None].map(verdict);
    assert_eq!(verdicts, [(true, true), (false, true), (false, true)]);
}

#[test]
fn a_loss_is_measured_only_if_it_is_over_a_point_and_no_chance() {
    let shows = |gain, error, septic_patients| {
        let score = Score {
            septic_patients,
            errors: [error; 8],
            ..score([gain; 8])
        };
        shows_a_loss(score, 0.5)
    };
    assert!(shows(150, 40, 20) && shows(12, 4, 20));
    assert!(!shows(9, 1, 20) && !shows(30, 15, 20) && !shows(150, 40, 8));
}

#[test]
fn unmeasured_members_count_by_their_share_of_the_records() {
    for has_base in [true, false] {
        let answers_with = |records| {
            let mut two = without_last(hospitals(2, None), 1);
            (two[0].records, two[1].records) = (90_000, records);
            Lineup::of(&two, 2, AUTO, has_base).allows_answers()
        };
        assert_eq!([10_000, 11_000].map(answers_with), [true, false]);
    }
}

#[test]
fn weak_members_at_a_small_hospital_say_nothing_of_a_large_ones() {
    let mut two = without_last(hospitals(2, Some(WEAK)), 1);
    (two[1].records, two[1].score) = (3_000_000, None);
    assert!(!answers(&two));
}

#[test]
fn members_without_a_score_are_awaited_if_they_could_earn_the_weight() {
    let answers_without = |unscored: &[usize]| {
        let mut all = hospitals(4, Some(WEAK));
        for &out in unscored {
            (all[out].lacking, all[out].score) = (1.0, None);
        }
        answers(&all)
    };
    assert_eq!(
        [&[0][..], &[1], &[1, 2]].map(answers_without),
        [false, true, false]
    );
}

#[test]
fn scores_of_a_few_septic_patients_measure_nothing() {
    let mut two = hospitals(2, Some(WEAK));
    for hospital in &mut two {
        hospital.score.as_mut().unwrap().septic_patients = 4;
    }
    assert_eq!(lineup(&two, AUTO).worth().measured, None);
}

#[test]
fn one_score_among_three_hospitals_earns_no_weight_elsewhere_even_if_it_is_the_only_one() {
    let untelling = Score {
        records: 7_168,
        ..Score::default()
    };
    for others in [Some(untelling), None] {
        for voters in [1, 2, 5] {
            let weight_at = |own: usize| {
                let score_of = |place| {
                    if place == 0 {
                        Some(score(STRONG))
                    } else {
                        others
                    }
                };
                let all = (0..voters).map(|place| (place == own, 7_168, score_of(place)));
                super::weighed(AUTO, &Scores::of(all, 5)).weight
            };
            assert_eq!(weight_at(1), Blending::UNPROVEN.weight);
            assert!(weight_at(0) >= 0.35);
        }
    }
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
fn members_that_stay_at_home_are_missed_only_there() {
    let answers_without = |out| {
        let all = without_last(hospitals(4, Some(STRONG)), out);
        lineup(&all, Blending::HOME).allows_answers()
    };
    assert_eq!([3, 4].map(answers_without), [true, false]);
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
    assert!(!lineup(&strong, Blending::SHARED.chosen(0.05)).allows_answers());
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
    assert!(!lineup(&all, Blending::SHARED.chosen(0.15)).allows_answers());
}

#[test]
fn a_hospital_that_has_found_a_pattern_is_missed_even_if_it_is_small() {
    let answers_without = |out: usize| {
        let mut all = hospitals(4, Some(WEAK));
        for (hospital, records) in std::iter::zip(&mut all, [47_000, 5_000, 43_000, 5_000]) {
            hospital.records = records;
        }
        (all[0].score, all[1].score) = (Some(score(STRONG)), Some(score(STRONG)));
        all[out].lacking = 1.0;
        answers(&all)
    };
    assert_eq!([1, 3].map(answers_without), [false, true]);
}

#[test]
fn the_last_finder_does_not_answer_without_the_other() {
    let mut all = without_last(hospitals(4, Some(WEAK)), 1);
    (all[0].score, all[3].score) = (Some(score(STRONG)), Some(score(STRONG)));
    assert!(!answers(&all));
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
    assert_eq!(
        lineup(&all, AUTO).worth(),
        lineup(&all, Blending::MLP).worth()
    );
    assert!(!answers(&all));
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

#[test]
fn members_with_next_to_no_vote_do_not_cover_for_a_small_hospitals() {
    let answers_if_the_others_keep = |vote| {
        let mut all = without_last(hospitals(3, None), 1);
        (all[0].vote, all[1].vote, all[2].records) = (vote, vote, 20_000);
        lineup(&all, Blending::SHARED.chosen(0.5)).allows_answers()
    };
    assert_eq!([1.0, 0.02].map(answers_if_the_others_keep), [true, false]);
}
