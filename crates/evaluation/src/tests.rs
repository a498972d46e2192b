//! The measures against cases worked by hand, and how their intervals behave.

use tamsin_records::{MEASUREMENT_COUNT, MEASUREMENTS, PatientId, Row, Stay};

use super::*;

const SETTINGS: Settings = Settings {
    threshold: 0.5,
    resamples: 200,
};

fn stay(patient: usize, labels: impl IntoIterator<Item = bool>) -> Stay {
    let mut values = [f32::NAN; MEASUREMENT_COUNT];
    let column = |name| {
        MEASUREMENTS
            .iter()
            .position(|known| *known == name)
            .unwrap()
    };
    values[column("Age")] = [44.9, 45.0, 80.0][patient % 3];
    values[column("Gender")] = [0.0, 1.0, 1.0, f32::NAN][patient % 4];
    let rows = (0..)
        .zip(labels)
        .map(|(hour, label)| Row {
            hour,
            values,
            label: Some(label),
        })
        .collect();
    Stay {
        patient: PatientId::new(patient.to_string()).unwrap(),
        encounter: String::new(),
        admitted: None,
        rows,
    }
}

fn judged(stays: Vec<Stay>, models: &[Vec<f64>]) -> Evaluation {
    let mut cohort = Cohort::default();
    cohort.add("<St Mary's>".into(), stays, |_| "shared".into());
    let models: Vec<_> = models
        .iter()
        .map(|risks| Scored {
            name: "model".into(),
            risks: risks.clone(),
        })
        .collect();
    evaluate(&cohort, "version".into(), &models, SETTINGS)
}

fn overall(evaluation: &Evaluation, measure: Measure) -> Estimate {
    evaluation.groups[0].models[0].estimates[&measure]
}

/// Every other patient is septic, and has a somewhat higher risk, the same in each of `hours`.
fn noisy(patients: usize, hours: usize) -> (Vec<Stay>, Vec<f64>) {
    let risk = |patient: usize| {
        vec![(patient * 37 % 101) as f64 / 200.0 + 0.2 * (patient % 2) as f64; hours]
    };
    (
        (0..patients)
            .map(|patient| stay(patient, vec![patient % 2 == 1; hours]))
            .collect(),
        (0..patients).flat_map(risk).collect(),
    )
}

#[test]
fn measures_match_a_case_worked_by_hand() {
    let stays = vec![stay(0, [false, false, false, false, true, true])];
    let evaluation = judged(stays, &[vec![0.0, 0.0, 0.5, 0.5, 1.0, 0.25]]);
    let expected = [
        (Measure::Auroc, 0.75),
        (Measure::Auprc, 0.75),
        (Measure::PredictedOverObserved, 1.125),
        (Measure::Brier, 1.0625 / 6.0),
        (Measure::AlertRate, 0.5),
        (Measure::Sensitivity, 0.5),
        (Measure::Precision, 1.0 / 3.0),
    ];
    for (measure, value) in expected {
        assert!(
            (overall(&evaluation, measure).value - value).abs() < 1e-12,
            "{measure:?}"
        );
    }
}

#[test]
fn utility_matches_the_example_in_the_challenges_scoring_code() {
    // There, these labels with the alerts 0 0 1 1 1 1 earn 3.3889. By hand, silence earns -2/9 and
    // the best alerts 38/9.
    let stays = vec![stay(0, [false, false, false, false, true, true])];
    let evaluation = judged(stays, &[vec![0.0, 0.0, 1.0, 1.0, 1.0, 1.0]]);
    let expected = (3.388888888888889 + 2.0 / 9.0) / (38.0 / 9.0 + 2.0 / 9.0);
    assert!((overall(&evaluation, Measure::Utility).value - expected).abs() < 1e-12);

    let gain = |hour| utility::alert_gain(hour, Some(20.0));
    assert_eq!([0, 8, 14, 23, 24].map(gain), [-0.05, 0.0, 1.0, 2.0, 0.0]);
    assert_eq!(utility::alert_gain(5, None), -0.05);
}

#[test]
fn intervals_narrow_with_more_patients_but_not_with_more_hours_of_each() {
    let width = |patients, hours| {
        let (stays, risks) = noisy(patients, hours);
        let Estimate { value, interval } = overall(&judged(stays, &[risks]), Measure::Auroc);
        let [low, high] = interval.unwrap();
        assert!(low < value && value < high);
        high - low
    };
    assert!((width(200, 1) - width(200, 16)).abs() < 1e-9);
    assert!((3.0..5.0).contains(&(width(200, 1) / width(3200, 1))));
}

#[test]
fn models_are_compared_on_the_same_resamples() {
    let (stays, risks) = noisy(100, 2);
    let halved = risks.iter().map(|risk| risk / 2.0).collect();
    let differences = &judged(stays, &[risks, halved]).groups[0].models[1].first_minus_this;
    assert_eq!(
        differences[&Measure::Auroc],
        Estimate {
            value: 0.0,
            interval: Some([0.0, 0.0])
        }
    );
    assert!(
        differences[&Measure::PredictedOverObserved]
            .interval
            .unwrap()[0]
            > 0.0
    );
}

#[test]
fn groups_count_patients_and_not_stays() {
    let stays: Vec<_> = (0..24)
        .map(|index| stay(index % 12, [index == 0]))
        .collect();
    let evaluation = judged(stays, &[vec![0.1; 24]]);
    let found: Vec<_> = evaluation
        .groups
        .iter()
        .map(|group| (&*group.name, group.patients))
        .collect();
    let sexes = [("female", 3), ("male", 6), ("not recorded", 3)];
    let ages = [("under 45", 4), ("45 to 64", 4), ("80 and over", 4)];
    assert_eq!(
        found,
        [&[("everyone", 12), ("<St Mary's>", 12)][..], &sexes, &ages].concat()
    );
    assert_eq!(
        overall(&evaluation, Measure::Auroc).interval,
        None,
        "one septic patient is too few"
    );
    assert!(
        !evaluation.groups[3].models[0]
            .estimates
            .contains_key(&Measure::Auroc)
    );
}

#[test]
fn the_report_stands_alone_even_without_sepsis() {
    let (stays, risks) = noisy(100, 2);
    for evaluation in [
        judged(stays, &[risks]),
        judged(vec![stay(0, [false])], &[vec![0.0]]),
    ] {
        let html = evaluation.html();
        assert!(html.contains("&lt;St Mary's&gt;") && html.matches("<figure>").count() == 4);
        assert!(
            ["NaN", "src=", "href=", "url("]
                .iter()
                .all(|word| !html.contains(word))
        );
    }
}

#[test]
fn members_get_a_weight_only_if_they_clearly_beat_the_base() {
    let (stays, risks) = noisy(400, 1);
    let mut cohort = Cohort::default();
    cohort.add("one".into(), stays, |_| "shared".into());
    let base = Vec::from_iter(risks.iter().map(|risk| risk + 0.1));
    let weighing = |members: &[f64]| weigh(&cohort, &base, members, SETTINGS).unwrap();

    let perfect = Vec::from_iter((0..400).map(|patient| [0.49, 0.51][patient % 2]));
    assert_eq!(weighing(&perfect).suggested_weight, 1.0);
    let backwards = Vec::from_iter(perfect.iter().map(|risk| 1.0 - risk));
    assert_eq!(weighing(&backwards).suggested_weight, 0.0);

    // These are better on one septic patient alone, which could be chance.
    let mut lucky = base.clone();
    lucky[1] = 0.99;
    let lucky = weighing(&lucky);
    assert!(lucky.weights[5].gain_over_base.unwrap().value > 0.0);
    assert_eq!(lucky.suggested_weight, 0.0);
}
