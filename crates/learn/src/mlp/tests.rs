//! That `mlp` learns, and gives the same bits however it is stopped and resumed.

use tamsin_protocol::Part;
use tamsin_records::Row;

use super::*;
use crate::features::DEFAULT_FEATURES;
use crate::fixtures::{FEATURES, absurd_stay, stay};
use crate::{Members, Model, Stop, metrics};

const SETTINGS: &str = "width = 32\nepochs = 8\nbatch_rows = 16\nlearning_rate = 0.01";

fn mlp(features: &str, settings: &str) -> Result<Mlp, Error> {
    Mlp::new(&ModelSpec {
        learner: "mlp".into(),
        seed: 0,
        features: features.into(),
        settings: settings.into(),
        base: None,
    })
}

/// Each stay is a slice.
fn trained(mlp: &Mlp, stays: &[Vec<Row>]) -> Vec<u8> {
    let mut run = mlp.run(stays.len() as u32);
    let slice = |checkpoint, stay: &Vec<Row>| {
        run.read(vec![stay.clone()]);
        run.train(checkpoint, [2; 32], &Stop::default()).unwrap()
    };
    stays.iter().fold(mlp.start([1; 32]).unwrap(), slice)
}

fn parts(mlp: &Mlp, shards: &[&[Vec<Row>]]) -> Vec<Part> {
    let mut tally = mlp.tally();
    for (shard, stays) in (0..).zip(shards) {
        tally.insert(shard, &trained(mlp, stays)).unwrap();
    }
    tally.parts([0; 32]).shared
}

fn combine(mlp: &Mlp, theirs: &[Part]) -> crate::Combined {
    let others = vec![theirs];
    mlp.combiner().combine(&Members {
        own: None,
        others,
        budget: Budget::WHOLE,
    })
}

fn model(mlp: &Mlp, parts: &[Part]) -> Option<Arc<dyn Model>> {
    combine(mlp, parts).model
}

#[test]
fn a_slice_that_would_take_years_can_be_stopped() {
    let mlp = mlp(
        FEATURES,
        &SETTINGS.replace("32\nepochs = 8", "128\nepochs = 4000000000"),
    )
    .unwrap();
    let (stop, mut run) = (Stop::default(), mlp.run(1));
    run.use_cores(2);
    run.read(vec![stay(1)]);
    std::thread::scope(|scope| {
        let training = scope.spawn(|| run.train(mlp.start([1; 32]).unwrap(), [2; 32], &stop));
        stop.request();
        assert!(matches!(training.join().unwrap(), Err(Error::Stopped)));
    });
}

#[test]
fn golden_digests_pin_the_arithmetic() {
    let mlp = mlp(FEATURES, SETTINGS).unwrap();
    let stays = [stay(1), stay(2), stay(3)];
    let model = model(&mlp, &parts(&mlp, &[&stays, &stays[1..]])).unwrap();
    let risks: Vec<u8> = model
        .risks(&stay(4))
        .into_iter()
        .flat_map(f64::to_le_bytes)
        .collect();
    let digests = [trained(&mlp, &stays), risks]
        .map(|bytes| format!("{:?}", Digest::of("golden", &[&bytes])));
    assert_eq!(
        digests,
        ["11b2c174", "126bf01a"],
        "if this change is meant, change CODE_VERSION too"
    );
}

#[test]
fn every_instruction_set_gives_the_same_bits() {
    let widest = mlp(FEATURES, SETTINGS).unwrap();
    let stays = [stay(1), stay(2), stay(3)];
    for arch in crate::vectors::every_arch() {
        let other = Mlp {
            arch,
            ..widest.clone()
        };
        assert_eq!(
            trained(&other, &stays),
            trained(&widest, &stays),
            "{arch:?}"
        );
    }
}

/// The digests are of a release that worked out every unit for every record.
#[test]
fn leaving_out_dead_and_inactive_units_changes_no_bit() {
    let names = "HR O2Sat Temp SBP MAP DBP Resp EtCO2 BaseExcess HCO3 FiO2 pH PaCO2 SaO2 AST BUN Calcium \
                 Chloride Creatinine Glucose Lactate Magnesium Phosphate Potassium Hct";
    let summaries =
        "'last', 'step', 'short', 'long', 'rise', 'high', 'low', 'seen', 'count', 'rate'";
    let signal =
        |name| format!("{{ name = '{name}', normal = [1, 9], summaries = [{summaries}] }},");
    let signals = String::from_iter(names.split(' ').map(signal));
    let features = format!("format = 1\nsignal = [{signals}]");
    for (batch_rows, golden) in [(5, "4dc8f90e"), (32, "80fb63a9"), (45, "bd276587")] {
        let settings = format!(
            "width = 80\nepochs = {}\nbatch_rows = {batch_rows}\nlearning_rate = 0.02\nshrinkage = 0.1",
            64 * batch_rows
        );
        let widest = mlp(&features, &settings).unwrap();
        for (arch, cores) in crate::vectors::every_arch().zip([1, 2, 1]) {
            let mlp = Mlp {
                arch,
                ..widest.clone()
            };
            let (mut run, mut checkpoint) = (mlp.run(3), mlp.start([1; 32]).unwrap());
            run.use_cores(cores);
            for number in 0..3 {
                let mut stay = mlp.features.made_up_stay(number);
                (stay.iter_mut()).for_each(|row| row.label = Some(row.hour.is_multiple_of(4)));
                run.read(vec![stay]);
                checkpoint = run.train(checkpoint, [2; 32], &Stop::default()).unwrap();
            }
            let state = State::decode(&checkpoint, mlp.shape.weight_count()).unwrap();
            let is_still =
                |block: &[network::Lanes], unit: usize| block.iter().all(|it| it[unit] == 0.0);
            let blocks = mlp.shape.blocks(&state.momentum);
            let still = blocks.flat_map(|it| (0..BLOCK).filter(move |&unit| is_still(it, unit)));
            let still = still.count();
            // Twenty are never active, and the others must die on the way.
            assert!((40..80).contains(&still), "{still} units are dead");
            let digest = format!("{:?}", Digest::of("golden", &[&checkpoint]));
            assert_eq!(digest, golden, "{arch:?}, {batch_rows} rows");
        }
    }
}

#[test]
fn a_held_out_stay_changes_no_member_and_only_the_checkpoints_of_a_model_spec_that_says_so() {
    let train = |settings: &str, held_out: &[Vec<Row>]| {
        let mlp = mlp(FEATURES, settings).unwrap();
        let (mut run, mut tally) = (mlp.run(2), mlp.tally());
        held_out.iter().for_each(|stay| run.note_held_out(stay));
        let mut checkpoint = mlp.start([1; 32]).unwrap();
        for seed in [1, 2] {
            run.read(vec![stay(seed)]);
            checkpoint = run.train(checkpoint, [2; 32], &Stop::default()).unwrap();
        }
        tally.insert(0, &checkpoint).unwrap();
        (checkpoint, tally.parts([0; 32]))
    };
    let (traced, held_out) = (
        format!("{SETTINGS}\ntrace_held_out = true"),
        [stay(3), stay(4)],
    );
    let [before, after] = [&held_out[..], &held_out[..1]].map(|it| train(&traced, it));
    let earlier = train(SETTINGS, &held_out);
    assert!(before.0 != after.0 && before.1 == after.1 && after.1 == earlier.1);
    assert!(earlier == train(SETTINGS, &[]));
}

#[test]
fn any_number_of_cores_gives_the_same_bits() {
    for batch_rows in [3, 32, 2 * passes::PART_ROWS + 13] {
        let settings = format!(
            "width = 272\nepochs = 8\nbatch_rows = {batch_rows}\nlearning_rate = 0.01\nshrinkage = 0.01"
        );
        let mlp = mlp(FEATURES, &settings).unwrap();
        let on = |cores| {
            let mut run = mlp.run(1);
            run.use_cores(cores);
            run.read(vec![stay(1), stay(2)]);
            let checkpoint = mlp.start([1; 32]).unwrap();
            run.train(checkpoint, [2; 32], &Stop::default()).unwrap()
        };
        for cores in [2, 3, 5, 64] {
            assert!(on(cores) == on(1), "{cores} cores, {batch_rows} rows");
        }
    }
}

#[test]
fn training_resumes_from_a_checkpoint_as_if_it_had_never_stopped() {
    let settings = Settings::parse(SETTINGS).unwrap();
    let step = |state: &mut State, gradient: f32| {
        state.steps += 1;
        let before = [state.weights[0], state.momentum[0], state.variance[0]];
        [state.weights[0], state.momentum[0], state.variance[0]] =
            adam::Adam::at(state.steps, &settings).step(before, gradient);
    };
    let mut unbroken = State::new(vec![0.5]);
    step(&mut unbroken, 1.0);
    let mut resumed = State::decode(&unbroken.encode(), 1).unwrap();
    for state in [&mut unbroken, &mut resumed] {
        step(state, -0.5);
    }
    assert_eq!(
        resumed.weights, unbroken.weights,
        "the checkpoint lost some of the optimizer's state"
    );
}

#[test]
fn a_step_draws_on_the_slices_before_its_own() {
    let mlp = mlp(FEATURES, SETTINGS).unwrap();
    let second_step = |first: Vec<Row>| {
        let mut run = mlp.run(2);
        run.read(vec![first]);
        run.read(vec![stay(2)]);
        let checkpoint = mlp.start([1; 32]).unwrap();
        run.train(checkpoint, [2; 32], &Stop::default()).unwrap()
    };
    assert_ne!(second_step(stay(1)), second_step(stay(3)));
}

#[test]
fn learns_a_signal_that_is_not_linear() {
    let mlp = mlp(FEATURES, SETTINGS).unwrap();
    let stays: Vec<_> = (0..20).map(stay).collect();
    let model = model(&mlp, &parts(&mlp, &[&stays[..10], &stays[10..]])).unwrap();
    let unseen = stay(99);
    let labels = unseen.iter().map(|row| row.label.unwrap());
    assert!(
        metrics::areas(model.risks(&unseen).into_iter().zip(labels))
            .unwrap()
            .auroc
            > 0.98
    );
}

#[test]
fn shrinkage_takes_useless_weights_to_zero() {
    let zeros = |shrinkage: &str| {
        let mlp = mlp(DEFAULT_FEATURES, &format!("{SETTINGS}\n{shrinkage}")).unwrap();
        let checkpoint = trained(&mlp, &[stay(1), stay(2)]);
        let state = State::decode(&checkpoint, mlp.shape.weight_count()).unwrap();
        let zeros = state.weights.iter().filter(|&&weight| weight == 0.0);
        zeros.count() as f64 / state.weights.len() as f64
    };
    assert!(zeros("") < 0.01);
    assert!((0.5..1.0).contains(&zeros("shrinkage = 0.1")));
}

#[test]
fn a_batch_has_the_bits_of_single_predictions() {
    let mlp = mlp(DEFAULT_FEATURES, DEFAULT_SETTINGS).unwrap();
    let model = model(&mlp, &parts(&mlp, &[&[stay(1)], &[stay(2)]])).unwrap();
    let unseen = stay(3);
    let singly: Vec<_> = (1..=unseen.len())
        .map(|hours| model.risk(&unseen[..hours]))
        .collect();
    assert_eq!(model.risks(&unseen), singly);
}

#[test]
fn shards_weigh_as_their_rows_and_empty_ones_are_left_out() {
    let mlp = mlp(FEATURES, SETTINGS).unwrap();
    let parts = parts(&mlp, &[&[stay(1)], &[], &[stay(2), stay(3), stay(4)]]);
    assert_eq!(parts.len(), 2);
    let risk = |parts: &[Part]| model(&mlp, parts).unwrap().risk(&stay(5));
    assert!((risk(&parts) - (0.25 * risk(&parts[..1]) + 0.75 * risk(&parts[1..]))).abs() < 1e-12);
    assert!(model(&mlp, &[]).is_none());
}

#[test]
fn absurd_records_give_a_probability() {
    let mlp = mlp(DEFAULT_FEATURES, &SETTINGS.replace("0.01", "0.1")).unwrap();
    let absurd = absurd_stay();
    let model = model(&mlp, &parts(&mlp, &[std::slice::from_ref(&absurd)])).unwrap();
    assert!(
        model
            .risks(&absurd)
            .iter()
            .all(|risk| (0.0..=1.0).contains(risk))
    );
}

#[test]
fn a_contribution_that_training_could_not_have_made_is_refused() {
    let mlp = mlp(FEATURES, SETTINGS).unwrap();
    let sound = parts(&mlp, &[&[stay(1)]])[0].bytes().to_vec();
    let accepts = |bytes: &[u8]| {
        combine(&mlp, &[Part::new(bytes.to_vec())])
            .refused
            .is_empty()
    };
    let with = |at: usize, patch: [u8; 4]| [&sound[..at], &patch, &sound[at + 4..]].concat();
    assert!(accepts(&sound));
    assert!(!accepts(&sound[..sound.len() - 1]));
    assert!(!accepts(&with(12, f32::NAN.to_le_bytes())));
    assert!(!accepts(&with(16, 1e9f32.to_le_bytes())));
}

#[test]
fn features_that_all_have_a_direction_are_refused() {
    let features = "format = 1\n[[signal]]\nname = 'Lactate'\nnormal = [0.5, 2.0]\n\
                    risk = 'never_falls'\nsummaries = ['last']";
    assert!(mlp(&features.replace("never_falls", "free"), SETTINGS).is_ok());
    assert!(mlp(features, SETTINGS).is_err());
}

#[test]
fn wrong_settings_are_refused() {
    for (right, wrong) in [
        ("32", "20"),
        ("= 8", "= 0"),
        ("0.01", "nan"),
        ("width", "depth"),
    ] {
        assert!(
            mlp(FEATURES, &SETTINGS.replace(right, wrong)).is_err(),
            "{wrong}"
        );
    }
}

#[test]
fn the_same_model_spec_with_other_inputs_behaves_otherwise() {
    let sound = mlp(FEATURES, SETTINGS).unwrap();
    let swapped = FEATURES.replace(r#""last", "rise""#, r#""rise", "last""#);
    let scrambled = Mlp {
        features: Arc::new(Features::parse(&swapped).unwrap()),
        ..sound.clone()
    };
    let scalar = Mlp {
        arch: Arch::Scalar,
        ..sound.clone()
    };
    assert_ne!(sound.behaviour().unwrap(), scrambled.behaviour().unwrap());
    assert_eq!(sound.behaviour().unwrap(), scalar.behaviour().unwrap());
}

#[test]
fn members_pass_neither_from_nor_to_a_release_that_knows_no_makes() {
    let mlp = mlp(DEFAULT_FEATURES, SETTINGS).unwrap();
    let mut bytes = parts(&mlp, &[&[stay(1)]])[0].bytes().to_vec();
    let (rows, _) = bytes.split_first_chunk_mut().unwrap();
    assert!(u64::from_le_bytes(*rows) >= 1 << 40);
    *rows = 50_u64.to_le_bytes();
    let combined = combine(&mlp, &[Part::new(bytes)]);
    assert!(combined.model.is_none());
    assert!(matches!(combined.refused[..], [(0, Error::OtherMake)]));
}

#[test]
fn in_several_shards_it_has_the_settings_and_slices_of_earlier_releases() {
    let (spec, slices) = crate::suited_to_shards(20, crate::default_spec("mlp", 1).unwrap());
    let settings = Settings::parse(&spec.settings).unwrap();
    assert_eq!((settings.width, settings.draws_min, slices), (16, 0, 50));
    assert_eq!(settings.shrinkage, 0.0);
}
