//! A stay is the same stay whether or not its hours without a measurement have rows.

use anyhow::Result;
use tamsin_client::Client;
use tamsin_records::{Row, Stay};
use tamsin_testbed::{Cluster, Spec, load};

use crate::TAMSIN;
use crate::support::{MLP, SMALL_LAYOUT, SUBTRACTING, stays};

/// The columns before `Age`.
const MEASURED_COLUMNS: usize = 34;

/// The stay as if it were measured in two hours of five: with a row for every hour, and without.
fn both_forms(stay: &Stay) -> [Stay; 2] {
    let is_kept = |row: &Row| {
        let measurements = &row.values[..MEASURED_COLUMNS];
        row.hour % 5 >= 3 && measurements.iter().any(|value| !value.is_nan())
    };
    let (mut padded, mut short) = (stay.clone(), stay.clone());
    short.rows.retain(is_kept);
    for row in padded.rows.iter_mut().filter(|row| !is_kept(row)) {
        row.values[..MEASURED_COLUMNS].fill(f32::NAN);
    }
    [padded, short]
}

/// Both forms get the same bits, singly and in a batch.
pub async fn gets_one_risk(site: &Client, stay: &Stay) -> Result<()> {
    let [padded, short] = both_forms(stay);
    let of_padded = site.predict_stays(std::slice::from_ref(&padded)).await?;
    let of_short = site.predict_stays(std::slice::from_ref(&short)).await?;
    for (place, (row, risk)) in padded.rows.iter().zip(of_padded.risks).enumerate() {
        let mut others = vec![site.predict(&padded.rows[..=place]).await?.risk];
        if let Some(place) = short.rows.iter().position(|kept| kept.hour == row.hour) {
            others.push(of_short.risks[place]);
            others.push(site.predict(&short.rows[..=place]).await?.risk);
        }
        assert_eq!(others, vec![risk; others.len()], "hour {}", row.hour);
    }
    Ok(())
}

#[tokio::test]
async fn empty_hours_change_neither_the_model_nor_a_risk() -> Result<()> {
    let all = stays(100);
    for learner in [SUBTRACTING, MLP] {
        let first = Cluster::launch(TAMSIN, Spec::new(1).with(SMALL_LAYOUT).with(learner)).await?;
        let second = first.twin()?;
        second.start_all().await?;
        for (form, cluster) in [&first, &second].into_iter().enumerate() {
            let stays = all.iter().map(|stay| both_forms(stay)[form].clone());
            load(cluster.site(1), &Vec::from_iter(stays)).await?;
        }
        let version = first.settle().await?;
        gets_one_risk(first.site(1), &all[0]).await?;
        assert_eq!(version, second.settle().await?);
    }
    Ok(())
}

#[tokio::test]
async fn patients_and_hours_without_a_measurement_have_no_say_in_who_is_held_out() -> Result<()> {
    let mut forms = Vec::from_iter(stays(600).iter().map(both_forms));
    for [padded, short] in forms.iter_mut().step_by(3) {
        (padded.rows.iter_mut()).for_each(|row| row.values[..MEASURED_COLUMNS].fill(f32::NAN));
        short.rows.clear();
    }
    for learner in ["--learner=trees", "--learner=mlp"] {
        let first = Cluster::launch(TAMSIN, Spec::new(1).with([learner])).await?;
        let second = first.twin()?;
        second.start_all().await?;
        for (form, cluster) in [&first, &second].into_iter().enumerate() {
            let stays = forms.iter().map(|both| both[form].clone());
            let stays = Vec::from_iter(stays.filter(|stay| !stay.rows.is_empty()));
            load(cluster.site(1), &stays).await?;
        }
        assert_eq!(first.settle().await?, second.settle().await?, "{learner}");
    }
    Ok(())
}

#[tokio::test]
async fn empty_rows_do_not_make_a_hospital_large_enough_to_hide_a_patient() {
    let cluster = Cluster::launch(TAMSIN, Spec::new(1)).await.unwrap();
    let (site, mut stays) = (cluster.site(1), stays(30));
    load(site, &stays).await.unwrap();
    cluster.settle().await.unwrap();
    assert!(site.status().await.unwrap().too_small_to_hide);

    for stay in &mut stays {
        let mut empty = *stay.rows.last().unwrap();
        empty.values[..MEASURED_COLUMNS].fill(f32::NAN);
        for _ in 0..10_000 {
            empty.hour += 1;
            stay.rows.push(empty);
        }
    }
    load(site, &stays).await.unwrap();
    cluster.settle().await.unwrap();
    let is_warned = site.status().await.unwrap().too_small_to_hide;
    assert!(is_warned, "empty rows have silenced the warning");
}
