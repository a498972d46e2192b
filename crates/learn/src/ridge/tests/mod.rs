//! That `ridge` gives the same bits by every route, and refuses what training could not have made.

mod combining;
mod directions;

use proptest::prelude::*;
use tamsin_protocol::{Part, Parts};

use super::*;
use crate::features::DEFAULT_FEATURES;
use crate::fixtures::{FEATURES, absurd_stay, stay};
use crate::{Members, metrics};

const SETTINGS: &str = r#"
    septic_weight = 3
    ridge = 10
    hospitals = 4
    half_overfitted_at = 0
    noise = 0.1
    full_noise_from = 0
    bend = [{ inputs = ["Temp.last"], own_unit = true, knots = [34, 35, 37, 39], height = 1 }]
    factor.pulse = { of = ["HR.last", "HR.rise"], span = [-2, 2], onto = [-2, 2] }
    factor.warmth = { of = ["Temp.last"], span = [-3, 3], onto = [-2, 2] }"#;

fn spec(features: &str, settings: &str) -> ModelSpec {
    ModelSpec {
        learner: "ridge".into(),
        seed: 0,
        features: features.into(),
        settings: settings.into(),
        base: None,
    }
}

fn small() -> Ridge {
    Ridge::new(&spec(FEATURES, SETTINGS)).unwrap()
}

fn shipped() -> Ridge {
    Ridge::new(&spec(DEFAULT_FEATURES, DEFAULT_SETTINGS)).unwrap()
}

fn stays(seeds: impl IntoIterator<Item = u8>) -> Vec<Vec<Row>> {
    seeds.into_iter().map(stay).collect()
}

fn borrowed(stays: &[Vec<Row>]) -> Vec<&[Row]> {
    stays.iter().map(Vec::as_slice).collect()
}

fn trained(learner: &Ridge, stays: &[Vec<Row>]) -> Vec<u8> {
    learner
        .train(learner.start([0; 32]).unwrap(), &borrowed(stays), [0; 32])
        .unwrap()
}

/// The members of a site that holds `stays`.
fn site(learner: &Ridge, stays: &[Vec<Row>]) -> Parts {
    let checkpoint = trained(learner, stays);
    let mut tally = learner.tally();
    tally.insert(0, &checkpoint).unwrap();
    tally.parts(blake3::hash(&checkpoint).into())
}

/// What the site at `place` serves, having refused nobody.
fn served(learner: &Ridge, sites: &[Parts], place: Option<usize>) -> Arc<dyn Model> {
    let combined = learner.combiner().combine(&Members::among(sites, place));
    assert!(combined.refused.is_empty(), "{:?}", combined.refused);
    combined.model.unwrap()
}

/// Short digests of a checkpoint, both its members and a model's risks.
fn digests(learner: &Ridge) -> [String; 4] {
    let stays = stays(1..9);
    let sites = [site(learner, &stays), site(learner, &stays[5..])];
    let risks = served(learner, &sites, Some(0)).risks(&stay(0));
    let risks: Vec<u8> = risks.into_iter().flat_map(f64::to_le_bytes).collect();
    [
        &trained(learner, &stays)[..],
        sites[0].shared[0].bytes(),
        sites[0].home[0].bytes(),
        &risks,
    ]
    .map(|bytes| format!("{:?}", Digest::of("golden", &[bytes])))
}

#[test]
fn golden_digests_pin_the_arithmetic() {
    let golden = [
        ["55e303f5", "283d15c6", "b64f2d73", "cf967add"],
        ["6cfe9209", "91e5a324", "fd603fa1", "5110ef7e"],
    ];
    assert_eq!(
        [digests(&small()), digests(&shipped())],
        golden,
        "if the code changed, change the identity too"
    );
}

#[test]
fn every_instruction_set_gives_the_same_bits() {
    let others = [
        Some(Arch::Scalar),
        #[cfg(target_arch = "x86_64")]
        pulp::x86::V3::try_new().map(Arch::V3),
    ];
    for arch in others.into_iter().flatten() {
        let mut learner = shipped();
        Arc::get_mut(&mut learner.form).unwrap().arch = arch;
        assert_eq!(digests(&learner), digests(&shipped()), "{arch:?}");
    }
}

#[test]
fn every_kernel_sums_exactly_at_the_largest_values() {
    let (side, weight, hours) = (75, -255, 1501);
    let value = |hour: usize, column: usize| {
        let varying = ((hour + column) % 128) as i64;
        // Some kernels pass over zeros.
        let rare = if hour.is_multiple_of(11) { -varying } else { 0 };
        [127, -127, varying, rare, 0][column % 5]
    };
    for kernel in Kernel::available() {
        let mut cells = vec![[0; 8]; triangle::cells(side)];
        let mut batch = Batch::new(kernel, side, weight);
        for hour in 0..hours {
            batch.push(
                &(0..side)
                    .map(|column| value(hour, column) as f32)
                    .collect::<Vec<_>>(),
                &mut cells,
            );
        }
        batch.flush(&mut cells);
        for row in 0..side {
            for (column, cell) in cells[triangle::row(row)].iter().enumerate() {
                let sum: i64 = (0..hours)
                    .map(|hour| value(hour, row) * value(hour, column))
                    .sum();
                assert_eq!(
                    i64::from_le_bytes(*cell),
                    sum * i64::from(weight),
                    "{kernel:?}"
                );
            }
        }
    }
}

proptest! {
    #[test]
    fn updating_equals_training_from_nothing(kept: Vec<u8>, erased: Vec<u8>, added: Vec<u8>, slices in 1..5_usize) {
        let learner = small();
        let [kept, erased, added] = [kept, erased, added].map(|seeds| stays(seeds.into_iter().take(12)));
        let held = [borrowed(&erased), borrowed(&kept)].concat();
        let train = |checkpoint, slice| learner.train(checkpoint, slice, [1; 32]).unwrap();
        let before = held.chunks(held.len() / slices + 1).fold(learner.start([1; 32]).unwrap(), train);
        let updated = learner.update(before, &borrowed(&erased), &borrowed(&added)).unwrap();
        prop_assert_eq!(updated, trained(&learner, &[added, kept].concat()));
    }

    #[test]
    fn a_damaged_member_never_stops_a_probability(damage: Vec<(prop::sample::Index, u8)>) {
        let learner = small();
        let sound = site(&learner, &stays(0..4));
        let mut bytes = sound.shared[0].bytes().to_vec();
        damage.iter().take(4).for_each(|(index, byte)| *index.get_mut(&mut bytes) = *byte);
        let damaged = [Part::new(bytes)];
        let members = Members { own: Some(&sound), others: vec![&damaged], ..Members::default() };
        let model = learner.combiner().combine(&members).model.unwrap();
        prop_assert!((0.0..1.0).contains(&model.risk(&stay(9))));
    }
}

#[test]
fn a_contribution_owes_nothing_to_the_layout_or_to_a_removed_shard() {
    let (learner, stays) = (small(), stays(0..6));
    let (mut whole, mut sharded) = (learner.tally(), learner.tally());
    whole.insert(0, &trained(&learner, &stays[..4])).unwrap();
    for (shard, stays) in (0..).zip(stays.chunks(2)) {
        sharded.insert(shard, &trained(&learner, stays)).unwrap();
    }
    assert_ne!(sharded.parts([1; 32]), whole.parts([1; 32]));
    sharded.remove(2, &trained(&learner, &stays[4..])).unwrap();
    assert_eq!(sharded.parts([1; 32]), whole.parts([1; 32]));
    assert_ne!(whole.parts([2; 32]), whole.parts([1; 32]));
}

#[test]
fn only_the_shared_member_is_noisy_and_its_count_is_coarse() {
    let learner = small();
    let mut tally = learner.tally();
    tally.insert(0, &trained(&learner, &stays(0..21))).unwrap();
    let [first, second] = [1, 2].map(|seed| tally.parts([seed; 32]));
    assert_eq!(first.home, second.home);
    let read = |parts| Member::read(&learner.form, parts).unwrap();
    let (home, shared) = (read(&first.home), read(&first.shared));
    assert_ne!(shared.weights, read(&second.shared).weights);
    assert_ne!(shared.habits, read(&second.shared).habits);
    assert_eq!((home.records, shared.records), (1050, 1024));
}

#[test]
fn noise_does_not_raise_the_level_of_risks() {
    let level = |noise: &str| {
        let settings = (DEFAULT_SETTINGS.replace("noise = 2.4", noise))
            .replace("full_noise_from = 280000", "full_noise_from = 0");
        let learner = Ridge::new(&spec(DEFAULT_FEATURES, &settings)).unwrap();
        let mut tally = learner.tally();
        tally.insert(0, &trained(&learner, &stays(0..100))).unwrap();
        let constant = |seed| {
            let shared = tally.parts([seed; 32]).shared;
            Member::read(&learner.form, &shared).unwrap().weights[0]
        };
        (0..20).map(constant).sum::<f64>() / 20.0
    };
    assert!((level("noise = 2.4") - level("noise = 0")).abs() < 0.03);
}

#[test]
fn the_shipped_member_is_under_a_kilobyte() {
    assert_eq!(site(&shipped(), &stays(0..1)).shared[0].bytes().len(), 795);
}

#[test]
fn small_sites_learn_a_bent_signal_as_well_as_the_pool() {
    let (learner, all, unseen) = (small(), stays(0..60), stays(100..140));
    let sites: Vec<_> = all.chunks(6).map(|stays| site(&learner, stays)).collect();
    for model in [
        served(&learner, &sites, Some(0)),
        served(&learner, &sites, None),
        pooled(&spec(FEATURES, SETTINGS), &borrowed(&all)).unwrap(),
    ] {
        let risks: Vec<f64> = unseen.iter().flat_map(|stay| model.risks(stay)).collect();
        let labels = || unseen.iter().flatten().map(|row| row.label == Some(true));
        assert!(
            metrics::areas(risks.iter().copied().zip(labels()))
                .unwrap()
                .auroc
                > 0.99
        );
    }
}

#[test]
fn a_batch_has_the_bits_of_single_predictions() {
    let (learner, unseen) = (shipped(), stay(9));
    let model = served(&learner, &[site(&learner, &stays(0..3))], Some(0));
    let singly = (1..=unseen.len()).map(|hours| model.risk(&unseen[..hours]));
    assert!(singly.eq(model.risks(&unseen)));
}

#[test]
fn the_first_driver_is_the_abnormal_measurement() {
    let learner = small();
    let model = served(&learner, &[site(&learner, &stays(0..30))], Some(0));
    let mut feverish = stay(99);
    feverish[49].values[2] = 40.0;
    let drivers = model.drivers(&feverish);
    assert_eq!(
        drivers
            .iter()
            .map(|driver| &driver.measurement)
            .collect::<Vec<_>>(),
        ["Temp", "HR"]
    );
    assert!(drivers[0].effect > 2.0);
}

#[test]
fn any_federation_gives_a_probability() {
    let learner = shipped();
    let labelled = |label| {
        stay(1)
            .into_iter()
            .map(|row| Row {
                label: Some(label),
                ..row
            })
            .collect()
    };
    let holdings = [
        vec![stay(1)[..1].to_vec()],
        vec![labelled(true)],
        vec![labelled(false)],
        vec![absurd_stay()],
    ];
    for stays in &holdings {
        let model = served(&learner, &[site(&learner, stays)], None);
        let risks = [model.risks(&stay(2)), model.risks(&absurd_stay())].concat();
        assert!(risks.iter().all(|risk| *risk > 0.0 && *risk < 1.0));
    }
}

#[test]
fn half_a_billion_records_do_not_overflow() {
    let learner = shipped();
    let mut checkpoint = trained(&learner, &[stay(1)]);
    let times = 10_000_000;
    for cell in &mut checkpoint.as_chunks_mut().0[1..] {
        *cell = (i64::from_le_bytes(*cell) * times).to_le_bytes();
    }
    let mut tally = learner.tally();
    tally.insert(0, &checkpoint).unwrap();
    let risks = served(&learner, &[tally.parts([0; 32])], None).risks(&stay(1));
    let labels = stay(1).into_iter().map(|row| row.label == Some(true));
    assert!(metrics::areas(risks.into_iter().zip(labels)).unwrap().auroc > 0.9);
}

#[test]
fn foreign_checkpoints_are_refused() {
    let learner = small();
    assert!(
        learner
            .train(trained(&shipped(), &[]), &[], [0; 32])
            .is_err()
    );
    assert!(
        learner
            .update(trained(&learner, &[]), &[&stay(1)], &[])
            .is_err()
    );
}

#[test]
fn mistakes_in_the_settings_are_named() {
    for (right, wrong, complaint) in [
        ("ridge = 10", "ridge = nan", "`ridge` must be"),
        ("HR.rise", "HR.fall", "no input \"HR.fall\""),
        ("35, 37", "37, 35", "not a rising span"),
    ] {
        let error = Ridge::new(&spec(FEATURES, &SETTINGS.replace(right, wrong)))
            .err()
            .unwrap();
        assert!(error.to_string().contains(complaint), "{error}");
    }
}
