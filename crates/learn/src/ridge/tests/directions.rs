//! That a served model keeps the features file's directions, whatever the members say.

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use tamsin_records::MEASUREMENTS;

use super::*;

/// With lactate, these feed every kind of summary, derived signal, bend and product.
const DECLARED: [(&str, &str, f64); 6] = [
    ("Lactate", "never_falls", 1.0),
    ("Creatinine", "never_falls", 1.0),
    ("Temp", "never_falls", 1.0),
    ("Platelets", "never_rises", -1.0),
    ("SBP", "never_rises", -1.0),
    ("O2Sat", "never_rises", -1.0),
];

fn column(name: &str) -> usize {
    MEASUREMENTS
        .iter()
        .position(|known| *known == name)
        .unwrap()
}

/// Values from far below zero to hundreds, a third of them missing.
fn value(random: &mut ChaCha8Rng) -> f32 {
    let size = [
        0.0,
        2.0,
        12.0,
        45.0,
        130.0,
        500.0,
        -50.0,
        f32::NAN,
        f32::NAN,
        f32::NAN,
    ];
    size[random.next_u32() as usize % size.len()] * (random.next_u32() % 1000) as f32 / 1000.0
}

/// Arbitrary weights of any size, with every sign that gets them past the receiver's check.
fn crafted(learner: &Ridge, random: &mut ChaCha8Rng) -> Parts {
    let size = [0.001, 0.01, 0.03, 50.0][random.next_u32() as usize % 4];
    let weight = |direction: &Direction| {
        direction.confine(size * f64::from(random.next_u32().cast_signed()) / f64::from(i32::MAX))
    };
    let member = Member {
        weights: learner.form.basis.directions().iter().map(weight).collect(),
        records: 1 << (random.next_u32() % 20),
        has_seen_sepsis: true,
        habits: vec![0.0; learner.form.habits.len()],
    };
    Parts {
        shared: vec![member.write()],
        home: vec![],
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]
    #[test]
    fn no_members_can_turn_a_direction_round(seed: u64, declared in 1_usize..64, hospitals in 1..40) {
        let declared = || DECLARED.iter().enumerate().filter(move |(n, _)| declared >> n & 1 == 1);
        let mut features = DEFAULT_FEATURES.replace("\nrisk = ", "\n# risk = ");
        for (_, (name, risk, _)) in declared() {
            let line = format!("name = {name:?}\n");
            features = features.replace(&line, &format!("{line}risk = {risk:?}\n"));
        }
        let learner = Ridge::new(&spec(&features, DEFAULT_SETTINGS)).unwrap();
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let sites: Vec<_> = (0..hospitals).map(|_| crafted(&learner, &mut random)).collect();
        let model = served(&learner, &sites, None);
        for (_, (name, _, sign)) in declared().cycle().take(60) {
            let mut stay = stay(0)[..6].to_vec();
            stay.iter_mut().for_each(|row| row.values.fill_with(|| value(&mut random)));
            let hour = random.next_u32() as usize % stay.len();
            let mut values = [0; 2].map(|_| value(&mut random).max(-60.0));
            values.sort_by(f32::total_cmp);
            let [low, high] = values.map(|value| {
                stay[hour].values[column(name)] = value;
                model.risks(&stay)
            });
            // Opinions that change places are added in another order, which can move a last bit.
            let kept = |(low, high): (&f64, &f64)| sign * (high - low) >= -1e-12 * high;
            prop_assert!(low.iter().zip(&high).all(kept), "{name}: {low:?} {high:?}");
        }
    }
}

/// Stays in which sepsis goes with a high lactate, or with a low one.
fn by_lactate(septic_when_high: bool) -> Vec<Vec<Row>> {
    let mut stays = stays(0..40);
    for row in stays.iter_mut().flatten() {
        let high = (row.label == Some(true)) == septic_when_high;
        row.values[column("Lactate")] = if high { 8.0 } else { 1.0 };
    }
    stays
}

#[test]
fn lactate_raises_the_risk_where_the_records_say_so_and_never_lowers_it() {
    let learner = shipped();
    let risks = |stays: Vec<Vec<Row>>| {
        let model = served(&learner, &[site(&learner, &stays)], None);
        let mut stay = stay(99);
        [1.0, 8.0].map(|lactate| {
            stay[49].values[column("Lactate")] = lactate;
            model.risk(&stay)
        })
    };
    let [low, high] = risks(by_lactate(true));
    assert!(high > 2.0 * low, "{low} {high}");
    let [low, high] = risks(by_lactate(false));
    assert!(high >= low, "{low} {high}");
}

#[test]
fn a_member_that_goes_against_a_direction_is_refused() {
    let free = DEFAULT_FEATURES.replace("\nrisk = ", "\n# risk = ");
    let free = Ridge::new(&spec(&free, DEFAULT_SETTINGS)).unwrap();
    let theirs = site(&free, &by_lactate(false));
    let error = Member::read(&shipped().form, &theirs.shared).unwrap_err();
    assert!(error.to_string().contains("against a direction"), "{error}");
}
