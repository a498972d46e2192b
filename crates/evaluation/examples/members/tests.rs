//! Small synthetic versions of the measurements.

use tamsin_learn::{Members, ridge};

use super::leak::Scene;
use super::world::Risks;
use super::*;

fn lab(hospitals: usize, changes: &[&str]) -> Lab {
    Lab::new(spec(hospitals, changes).unwrap()).unwrap()
}

#[test]
fn ten_small_hospitals_come_close_to_the_pool() {
    let records = Records::synthetic(10, 300_000, 1500);
    let figures = accuracy::measure(&lab(10, &[]), &records.deal(10, 1.0, 1)).unwrap();
    let figure = |name| figures.iter().find(|figure| figure.0 == name).unwrap().1;
    assert!(figure("AUROC less pooled") > -1.0, "{figures:?}");
    // These few held-out stays favour the pool by half a point, over members and newcomer alike.
    let newcomer_less_member = figure("newcomer: AUROC less pooled") - figure("AUROC less pooled");
    assert!(newcomer_less_member > -0.2, "{figures:?}");
    assert!(figure("alone: AUROC less pooled") < -2.0, "{figures:?}");
    assert!(
        (0.85..1.15).contains(&figure("predicted / observed")),
        "{figures:?}"
    );
}

#[test]
fn a_hospital_without_records_is_within_a_point_of_the_pool() {
    let (lab, records) = (lab(10, &[]), Records::synthetic(10, 300_000, 10_000));
    let world = records.deal(10, 1.0, 1);
    let members = lab.members(&world, 0).unwrap();
    let newcomer = lab.combine(&Members::among(&members, None)).unwrap();
    let pooled = ridge::pooled(&lab.spec, &world.hospitals.concat()).unwrap();
    let [newcomer, pooled] =
        [newcomer, pooled].map(|model| Risks::new(&*model, &world.held_out[0]).auroc());
    assert!(newcomer > pooled - 1.0, "{newcomer} against {pooled}");
}

#[test]
fn no_crafted_member_costs_another_hospital_a_point() {
    let records = Records::synthetic(10, 200_000, 800);
    let figures = crafted::measure(&lab(10, &[]), &records.deal(10, 1.0, 1)).unwrap();
    assert!(figures.iter().all(|(_, lost)| *lost < 1.0), "{figures:?}");
    assert!(figures.iter().any(|(_, lost)| *lost > 0.05), "{figures:?}");
}

#[test]
fn the_default_noise_hides_a_septic_stay_that_is_otherwise_given_away() {
    let records = Records::synthetic(1, 400_000, 0);
    let scene = Scene::new(records.deal(1, 1.0, 1).hospitals.remove(0), 7500, 50);
    let attack = |changes| scene.attack(&lab(4, changes), 1, 0).unwrap();
    let [_, exposed] = attack(&["noise=0"]);
    assert!(
        exposed.picked > 90.0 && exposed.rebuilt > 0.2,
        "{exposed:?}"
    );
    for hidden in attack(&[]) {
        assert!(hidden.picked < 25.0 && hidden.rebuilt < 0.15, "{hidden:?}");
    }
}
