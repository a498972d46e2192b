//! That `trees` learn, keep directions, and give the same bits whatever the order and the processor.

use proptest::prelude::*;

use super::counting::{Answers, Block, CUTS, Choice, Counts, QUESTIONS};
use super::*;
use crate::features::DEFAULT_FEATURES;
use crate::fixtures::{FEATURES, absurd_stay, stay};
use crate::{Members, Model, default_spec, metrics};

fn trees(features: &str, changes: &str) -> Result<Trees, Error> {
    let mut settings: toml::Table = DEFAULT_SETTINGS.parse().unwrap();
    settings.extend(changes.replace(',', "\n").parse::<toml::Table>().unwrap());
    Trees::new(&ModelSpec {
        features: features.into(),
        settings: settings.to_string(),
        ..default_spec("trees", 0).unwrap()
    })
}

fn trained(trees: &Trees, slices: &[&[Vec<Row>]]) -> Vec<u8> {
    let mut run = trees.run(slices.len() as u32);
    let slice = |checkpoint, stays: &&[Vec<Row>]| {
        run.read(stays.to_vec());
        run.train(checkpoint, [2; 32], &Stop::default()).unwrap()
    };
    slices.iter().fold(trees.start([1; 32]).unwrap(), slice)
}

fn model(trees: &Trees, stays: &[Vec<Row>]) -> Option<Arc<dyn Model>> {
    let mut tally = trees.tally();
    tally.insert(0, &trained(trees, &[stays])).unwrap();
    let parts = tally.parts([0; 32]);
    assert!(parts.shared.is_empty(), "trees left their hospital");
    trees.combiner().combine(&Members::alone(&parts)).model
}

fn stays(seeds: std::ops::Range<u8>) -> Vec<Vec<Row>> {
    seeds.map(stay).collect()
}

/// Stays with every signal, whose septic hours the label of [`stay`] picks.
fn wide_stays(trees: &Trees) -> Vec<Vec<Row>> {
    let with_fever = |number| {
        let mut wide = trees.features.made_up_stay(number);
        for (row, narrow) in std::iter::zip(&mut wide, stay(number)) {
            (row.values[2], row.label) = (narrow.values[2], narrow.label);
        }
        wide
    };
    (0..=u8::MAX).map(with_fever).collect()
}

#[test]
fn they_learn_what_no_line_separates_at_the_rate_at_which_it_happens() {
    for features in [FEATURES, DEFAULT_FEATURES] {
        let model = model(&trees(features, "").unwrap(), &stays(0..100)).unwrap();
        let unseen = stays(100..120);
        let labels = unseen.iter().flatten().map(|row| row.label == Some(true));
        let risks = Vec::from_iter(unseen.iter().flat_map(|stay| model.risks(stay)));
        let areas = metrics::areas(risks.iter().copied().zip(labels.clone())).unwrap();
        assert!(areas.auroc > 0.99, "{}", areas.auroc);
        let expected = risks.iter().sum::<f64>() / labels.filter(|&it| it).count() as f64;
        assert!((0.8..1.2).contains(&expected), "{expected}");
    }
}

#[test]
fn looking_ahead_finds_two_inputs_that_tell_only_together() {
    let features = Features::parse(DEFAULT_FEATURES).unwrap();
    let stay = |number: u8| {
        let mut stay = features.made_up_stay(number);
        for row in &mut stay {
            let dice = mix(number.into(), row.hour.into());
            let [chloride, magnesium] = [dice & 1, dice >> 1 & 1].map(|it| it as f32);
            (row.values[18], row.values[23]) = (95.0 + 15.0 * chloride, 1.5 + magnesium);
            row.label = Some(chloride != magnesium);
        }
        stay
    };
    let auroc = |changes| {
        let trees = trees(DEFAULT_FEATURES, changes).unwrap();
        let model = model(&trees, &Vec::from_iter((0..200).map(stay))).unwrap();
        let scored = (200..250).map(stay).flat_map(|stay| {
            std::iter::zip(model.risks(&stay), stay)
                .map(|(risk, row)| (risk, row.label == Some(true)))
        });
        metrics::areas(scored).unwrap().auroc
    };
    assert!(auroc("trees=10,depth=2") > 0.99);
    assert!(auroc("trees=10,depth=2,look_ahead_every=0") < 0.6);
}

#[test]
fn where_inputs_tell_nothing_the_risk_is_the_rate_of_sepsis() {
    let mut stays = stays(0..250);
    for (number, row) in (0..).zip(stays.iter_mut().flatten()) {
        row.label = Some(mix(1, number).is_multiple_of(25));
    }
    let model = model(&trees(FEATURES, "depth=1,trees=100").unwrap(), &stays).unwrap();
    let mean = model.risks(&stay(255)).iter().sum::<f64>() / 50.0;
    assert!((0.032..0.048).contains(&mean), "{mean}");
}

#[test]
fn stays_that_begin_alike_are_thinned_each_in_its_own_way() {
    let mut stays = stays(0..250);
    let padding = stay(0)[..4].to_vec();
    for stay in &mut stays {
        stay[..4].copy_from_slice(&padding);
    }
    for (number, row) in (0..).zip(stays.iter_mut().flatten()) {
        row.label = Some(mix(1, number).is_multiple_of(25));
    }
    let keys =
        std::collections::BTreeSet::from_iter(stays.iter().map(|it| crate::hashing::key_of(it)));
    assert_eq!(keys.len(), stays.len());
    let model = model(&trees(FEATURES, "depth=1,trees=100").unwrap(), &stays).unwrap();
    let mean = model.risks(&stays[1]).iter().sum::<f64>() / 50.0;
    assert!((0.032..0.048).contains(&mean), "{mean}");
}

#[test]
fn the_bits_depend_on_no_order_and_on_no_slices() {
    let trees = trees(DEFAULT_FEATURES, "trees=40,draws=256").unwrap();
    let mut stays = wide_stays(&trees);
    let whole = trained(&trees, &[&stays]);
    stays.reverse();
    stays.rotate_left(77);
    let (first, rest) = stays.split_at(100);
    assert_eq!(trained(&trees, &[first, &[], rest]), whole);
    assert_ne!(trained(&trees, &[&stays[1..]]), whole);
}

#[test]
fn a_held_out_stay_changes_every_checkpoint_and_no_member() {
    let trees = trees(FEATURES, "trees=20").unwrap();
    let train = |held_out: &[Vec<Row>]| {
        let (mut run, mut tally) = (trees.run(2), trees.tally());
        held_out.iter().for_each(|stay| run.note_held_out(stay));
        let checkpoints = [0..10, 10..20].map(|seeds| {
            run.read(stays(seeds));
            run.train(trees.start([1; 32]).unwrap(), [2; 32], &Stop::default())
                .unwrap()
        });
        tally.insert(0, &checkpoints[1]).unwrap();
        (checkpoints, tally.parts([0; 32]))
    };
    let [(before, member), (after, successor)] = [30..32, 30..31].map(|it| train(&stays(it)));
    assert!(before[0] != after[0] && before[1] != after[1]);
    assert_eq!(member, successor);
}

#[test]
fn hours_without_a_measurement_change_no_bit() {
    let trees = trees(FEATURES, "trees=20").unwrap();
    let mut sparse = stays(0..20);
    sparse
        .iter_mut()
        .flatten()
        .for_each(|row| row.hour = 2 * row.hour + 1);
    let empty_before = |row: &Row| Row {
        label: Some(true),
        ..Row::empty(row.hour - 1)
    };
    let filled = |stay: &Vec<Row>| stay.iter().flat_map(|it| [empty_before(it), *it]).collect();
    let full = Vec::from_iter(sparse.iter().map(filled));
    assert_eq!(trained(&trees, &[&full]), trained(&trees, &[&sparse]));
}

#[test]
fn every_processor_gives_the_same_bits() {
    let widest = trees(DEFAULT_FEATURES, "trees=30,depth=6").unwrap();
    let stays = wide_stays(&widest);
    let mut others = vec![Arch::Scalar];
    #[cfg(target_arch = "x86_64")]
    others.extend(pulp::x86::V3::try_new().map(Arch::V3));
    for arch in others {
        let narrower = Trees {
            arch,
            ..widest.clone()
        };
        assert_eq!(trained(&narrower, &[&stays]), trained(&widest, &[&stays]));
    }
}

/// A twin runs the same code, so only fixed figures show that the trees have come to compute something
/// else. If that is meant, raise [`CODE_VERSION`].
#[test]
fn the_checkpoint_and_the_risks_are_those_of_the_first_version() {
    let settings = "trees=50,depth=5,learning_rate=0.05,septic_weight=20,one_in=4,draws=512,\
                    smoothing=20,input_share=0.5,look_ahead_every=20";
    // These are more inputs than one block holds, and stay as they are when the shipped features change.
    let signal = |(name, low, high)| {
        format!(
            r#"[[signal]]
            name = "{name}"
            normal = [{low}, {high}]
            summaries = ["last", "step", "short", "long", "rise", "high", "low", "spread", "freshness", "count"]
            "#
        )
    };
    let vitals = [
        ("HR", 60, 100),
        ("O2Sat", 94, 100),
        ("SBP", 100, 140),
        ("MAP", 70, 100),
    ];
    let others = [
        ("DBP", 50, 80),
        ("Resp", 12, 20),
        ("Glucose", 70, 140),
        ("Temp", 36, 38),
    ];
    let signals: String = vitals.into_iter().chain(others).map(signal).collect();
    let trees = trees(&format!("format = 1\n{signals}"), settings).unwrap();
    let stays = wide_stays(&trees);
    let (unseen, stays) = stays.split_first().unwrap();
    let digest = Digest::of("checkpoint", &[&trained(&trees, &[stays])]);
    let risks = model(&trees, stays).unwrap().risks(unseen);
    assert_eq!(
        (
            digest.to_string().as_str(),
            Vec::from_iter(risks.iter().map(|&risk| risk as f32))
        ),
        (
            "8295b2828088ac5df93665cdaa8c71e31c054918013f639506971fbc9a1a0b08",
            vec![0.015090071, 0.0379222, 0.37367666, 0.6838816]
        )
    );
}

#[test]
fn a_risk_is_the_same_alone_and_in_a_batch() {
    let trees = trees(DEFAULT_FEATURES, "trees=30").unwrap();
    let model = model(&trees, &wide_stays(&trees)).unwrap();
    for stay in [stay(9), absurd_stay()] {
        let alone = (1..=stay.len()).map(|hours| model.risk(&stay[..hours]));
        assert_eq!(model.risks(&stay), Vec::from_iter(alone));
    }
}

/// The labels rise at both ends of the temperature, and at both ends of the heart rate.
#[test]
fn declared_directions_are_kept_where_the_labels_go_against_them() {
    let features = |heart: &str, fever: &str| {
        format!(
            r#"format = 1
            signal = [
                {{ name = "HR", normal = [60, 100], risk = "{heart}", summaries = ["last", "high", "step"] }},
                {{ name = "Temp", normal = [36, 38], risk = "{fever}", summaries = ["last", "short", "rise"] }},
            ]"#
        )
    };
    let mut stays = stays(0..60);
    for row in stays.iter_mut().flatten() {
        row.label = row
            .label
            .map(|it| it ^ ((row.values[0] - 85.0).abs() > 28.0));
    }
    // Whether the risk ever falls and ever rises, as one hour's heart rate or temperature rises.
    let moves = |features: &str| {
        let model = model(&trees(features, "trees=100,depth=6").unwrap(), &stays).unwrap();
        [(0, 45.0, 2.0), (2, 33.0, 0.2)].map(|(column, lowest, step)| {
            let (mut falls, mut rises) = (false, false);
            for (seed, hour) in (100..130).zip([5, 4, 0].into_iter().cycle()) {
                let mut stay = stay(seed)[..6].to_vec();
                let risks = Vec::from_iter((0..40_u8).map(|steps| {
                    stay[hour].values[column] = lowest + step * f32::from(steps);
                    model.risk(&stay)
                }));
                falls |= risks.windows(2).any(|pair| pair[1] < pair[0]);
                rises |= risks.windows(2).any(|pair| pair[1] > pair[0]);
            }
            (falls, rises)
        })
    };
    assert_eq!(moves(&features("free", "free")), [(true, true); 2]);
    assert_eq!(
        moves(&features("never_rises", "never_falls")),
        [(true, false), (false, true)]
    );
}

#[test]
fn odd_shards_give_probabilities() {
    let trees = trees(DEFAULT_FEATURES, "trees=20,draws=64").unwrap();
    let all = |label| Vec::from_iter(stay(1).iter().map(|row| Row { label, ..*row }));
    assert!(model(&trees, &[]).is_none() && model(&trees, &[all(None)]).is_none());
    for stays in [
        vec![all(Some(false))],
        vec![all(Some(true))],
        vec![absurd_stay()],
        // Equal hours are drawn together, and these are more than a count can hold.
        vec![stay(3)[..8].to_vec(); 70_000],
    ] {
        let risks = model(&trees, &stays).unwrap().risks(&absurd_stay());
        assert!(risks.iter().all(|risk| *risk > 0.0 && *risk < 1.0));
    }
}

#[test]
fn a_run_that_is_stopped_gives_up() {
    let trees = trees(FEATURES, "").unwrap();
    let (mut run, stop) = (trees.run(1), Stop::default());
    run.read(stays(0..5));
    stop.request();
    let result = run.train(trees.start([1; 32]).unwrap(), [2; 32], &stop);
    assert!(matches!(result, Err(Error::Stopped)));
}

#[test]
fn a_setting_out_of_range_is_refused_by_name() {
    for change in [
        "trees=0",
        "trees=10001",
        "depth=7",
        "learning_rate=nan",
        "septic_weight=0",
        "one_in=21",
        "draws=16385",
        "smoothing=0",
        "input_share=0",
        "leaves=31",
    ] {
        let refusal = trees(FEATURES, change).err().unwrap().to_string();
        assert!(
            refusal.contains(change.split('=').next().unwrap()),
            "{refusal}"
        );
    }
}

#[test]
fn a_damaged_checkpoint_is_refused() {
    let trees = trees(FEATURES, "trees=2").unwrap();
    let sound = trained(&trees, &[&stays(0..5)]);
    let mut unknown_input = sound.clone();
    unknown_input[19] = 4;
    for damaged in [&sound[..sound.len() - 1], &sound[..17], &[], &unknown_input] {
        assert!(matches!(
            trees.tally().insert(0, damaged),
            Err(Error::Malformed(_))
        ));
    }
}

proptest! {
    #[test]
    fn counted_bits_are_the_counts_of_plain_comparisons(seed: u64, hours in 0..200_u16) {
        let block = |number: u64| -> Block {
            std::array::from_fn(|lane| mix(mix(seed, number), lane as u64) as u8)
        };
        let cuts: [Block; CUTS] = std::array::from_fn(|cut| block(1000 + cut as u64));
        let answers = Vec::from_iter((0..200).map(|hour| Answers::of(&block(hour), &cuts)));
        let chosen = Vec::from_iter((0..hours).filter(|hour| hour % 3 > 0));
        let codes = Vec::from_iter(chosen.iter().map(|&hour| block(hour.into())));
        let counts = Counts::of(&answers, &chosen);
        for question in 0..QUESTIONS {
            let choice @ Choice { input, cut } = Choice::at(0, question);
            let above = codes.iter().filter(|codes| codes[input] > cuts[cut][input]);
            let ayes = chosen.iter().filter(|&&hour| answers[usize::from(hour)].is_yes(choice));
            prop_assert_eq!(usize::from(counts.0[question]), ayes.count());
            prop_assert_eq!(usize::from(counts.0[question]), above.count());
        }
    }
}
