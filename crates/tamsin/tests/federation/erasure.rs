//! What an erasure promises while nodes are killed, paused, restored or emptied.

use std::fs;

use anyhow::{Result, ensure};
use tamsin_client::retry;
use tamsin_client::shapes::State;
use tamsin_records::Stay;
use tamsin_testbed::{PATIENCE, Spec, complete, erase, eventually, load};

use crate::support::{MLP, Region, SMALL_LAYOUT, fenced};

#[tokio::test]
async fn an_acknowledged_erasure_survives_killing_every_node_and_keeps_resent_records_out()
-> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    let patient = &region.held_by(&[1, 2])[..1];
    let ids = erase(region.site(1), patient).await?;
    region.kill_all();

    region.start_all().await?;
    complete(region.site(2), &ids).await?;
    let version = region.settle().await?;
    for site in 1..=2 {
        let stays = region.stays(site);
        let rows_of = |erased| {
            stays
                .iter()
                .filter(|stay| patient.contains(&stay.patient) == erased)
                .map(|stay| stay.rows.len() as u64)
                .sum()
        };
        let resent = load(region.site(site), &stays).await?;
        assert_eq!(
            (resent.stored, resent.unchanged, resent.suppressed),
            (0, rows_of(false), rows_of(true))
        );
        assert_eq!(region.site(site).placements(patient).await?, [[]]);
    }
    assert_eq!(region.settle().await?, version);
    Ok(())
}

#[tokio::test]
async fn a_paused_bystander_never_answers_from_a_fenced_version() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    let (tainted, hours) = (region.settle().await?, region.population.held_out(0).rows);
    // Leaves a connection open, so that the next request is already in the site's socket when it
    // wakes.
    retry(PATIENCE, || region.site(2).predict(&hours)).await?;
    region.pause("site-2");
    complete(
        region.site(1),
        &erase(region.site(1), &region.held_by(&[1])[..1]).await?,
    )
    .await?;

    // With the hub frozen too, only the site's own clock can tell it that its lease is over.
    region.pause("hub-1");
    let wake = async {
        tokio::task::yield_now().await;
        region.resume("site-2");
    };
    let (first_answer, ()) = tokio::join!(region.site(2).predict(&hours), wake);
    assert_eq!(first_answer.unwrap_err().status(), Some(503));

    region.resume("hub-1");
    assert_ne!(
        retry(PATIENCE, || region.site(2).predict(&hours))
            .await?
            .model_version,
        tainted
    );
    Ok(())
}

#[tokio::test]
async fn a_lookup_at_any_site_waits_for_the_state_that_it_names() -> Result<()> {
    let region = Region::launch(Spec::new(3)).await?;
    region.kill("site-3");
    let ids = erase(region.site(1), &region.held_by(&[2, 3])[..1]).await?;
    let state_after = async |wait| -> Result<_> {
        let mut erasures = retry(PATIENCE, || region.site(2).lookup_after(&ids, wait)).await?;
        Ok(erasures.remove(0).map(|erasure| erasure.state))
    };
    // The fence waits for the dead site's lease, and the completion for the site itself.
    assert_eq!(state_after(State::Fenced).await?, Some(State::Fenced));
    region.start("site-3")?;
    assert_eq!(state_after(State::Complete).await?, Some(State::Complete));
    Ok(())
}

#[tokio::test]
async fn a_holder_that_is_down_delays_only_its_own_patients_and_is_named() -> Result<()> {
    let region = Region::launch(Spec::new(3)).await?;
    let (office, hours) = (region.site(1), region.population.held_out(0).rows);
    region.kill("site-3");
    let ids = erase(
        office,
        &[
            region.held_by(&[2, 3])[0].clone(),
            region.held_by(&[1, 2])[0].clone(),
        ],
    )
    .await?;
    complete(office, &ids[1..]).await?;
    fenced(office, ids[0]).await?;
    region.settle().await?;

    let held_up = office.erasure(ids[0]).await?;
    assert_eq!(
        (held_up.state, held_up.waiting_for),
        (State::Fenced, vec!["site-3".to_owned()])
    );
    assert_eq!(
        office.certificate(ids[0]).await.unwrap_err().status(),
        Some(409)
    );
    let answer = retry(PATIENCE, || office.predict(&hours)).await?;
    assert!(answer.shards_serving < answer.shards_total);
    let slots = office.version(answer.model_version).await?.sites;
    assert_eq!(
        Vec::from_iter(slots.iter().map(|slot| &slot.site)),
        ["site-1", "site-2"]
    );

    region.start("site-3")?;
    complete(office, &ids).await?;
    region.settle().await?;
    let answer = retry(PATIENCE, || office.predict(&hours)).await?;
    assert_eq!(answer.shards_serving, answer.shards_total);
    Ok(())
}

#[tokio::test]
async fn with_too_little_model_or_no_lease_predictions_are_refused_with_the_reason() -> Result<()> {
    let region = Region::init(Spec::new(2))?;
    region.edit("site-1", "site.toml", |text| {
        format!("min_serving_share = 0.8\n{text}")
    })?;
    region.fill().await?;
    let (site, hours) = (region.site(1), &region.population.held_out(0).rows);
    let refused_for = |reason: &'static str| {
        eventually(reason, PATIENCE, move || async move {
            let answer = site.predict(hours).await;
            ensure!(
                answer.as_ref().is_err_and(
                    |error| error.status() == Some(503) && error.to_string().contains(reason)
                ),
                "{answer:?}"
            );
            Ok(())
        })
    };
    retry(PATIENCE, || site.predict(hours)).await?;

    region.kill("site-2");
    fenced(site, erase(site, &region.held_by(&[2])[..1]).await?[0]).await?;
    assert_eq!(site.predict(hours).await.unwrap_err().status(), Some(503));
    refused_for("too little").await?;

    region.start("site-2")?;
    retry(PATIENCE, || site.predict(hours)).await?;
    region.kill("hub-1");
    refused_for("lease").await?;
    assert!(!site.status().await?.serving);
    Ok(())
}

#[tokio::test]
async fn a_hospital_may_be_empty_or_become_so() -> Result<()> {
    let region = Region::init(Spec::new(3))?;
    region.start_all().await?;
    load(region.site(1), &region.stays(1)).await?;
    let only_the_first = region.settle().await?;
    assert_eq!(
        region.answers(region.site(3)).await?,
        region.answers(region.site(2)).await?
    );

    let (patients, mut stays) = (region.held_by(&[2]), region.stays(2));
    stays.retain(|stay| patients.contains(&stay.patient));
    load(region.site(2), &stays).await?;
    assert_ne!(region.settle().await?, only_the_first);

    complete(region.site(3), &erase(region.site(3), &patients).await?).await?;
    assert_eq!(region.settle().await?, only_the_first);
    let status = region.site(2).status().await?;
    assert_eq!(
        (status.patients, status.records, status.serving),
        (0, 0, true)
    );
    Ok(())
}

#[tokio::test]
async fn a_site_restored_from_a_backup_purges_who_was_erased_since_and_asks_for_what_it_lost()
-> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    let (site, patient) = (region.site(2), &region.held_by(&[2])[..1]);
    region.kill("site-2");
    let backup = region.backup("site-2")?;
    region.start("site-2")?;
    let newcomer = [region.population.arrival(0).1];
    load(site, &newcomer).await?;
    complete(site, &erase(site, patient).await?).await?;
    let version = region.settle().await?;

    region.kill("site-2");
    region.restore("site-2", &backup)?;
    region.start("site-2")?;
    eventually("the loss to show", PATIENCE, || async {
        ensure!(site.status().await?.records_missing);
        Ok(())
    })
    .await?;
    load(site, &newcomer).await?;
    assert_eq!(region.settle().await?, version);
    assert_eq!(site.placements(patient).await?, [[]]);
    assert!(!site.status().await?.records_missing);
    Ok(())
}

#[tokio::test]
async fn disk_use_stays_level_through_thousands_of_erasures() -> Result<()> {
    let region = Region::launch(Spec::new(1).with(SMALL_LAYOUT).with(MLP)).await?;
    let (site, version) = (region.site(1), region.settle().await?);
    let bytes = || -> u64 {
        let files = region
            .files()
            .into_iter()
            .filter(|file| file.starts_with(region.data("site-1")));
        files
            .filter_map(|file| fs::metadata(file).ok())
            .map(|file| file.len())
            .sum()
    };
    let (bytes_before, checkpoints_before) = (bytes(), site.status().await?.checkpoints);
    let mut ids = Vec::new();
    // Nothing waits, so each round's training and collection race the last round's.
    for round in 0..20 {
        let stays: Vec<Stay> = (0..100)
            .map(|number| region.population.arrival(100 * round + number).1)
            .collect();
        load(site, &stays).await?;
        ids.extend(
            erase(
                site,
                &Vec::from_iter(stays.into_iter().map(|stay| stay.patient)),
            )
            .await?,
        );
    }
    complete(site, &ids).await?;
    assert_eq!(region.settle().await?, version);
    assert_eq!(site.status().await?.checkpoints, checkpoints_before);
    // Sixteen times its own records have passed through; what remains of them is a pseudonym each.
    assert!(
        bytes() < 2 * bytes_before,
        "{bytes_before} bytes became {}",
        bytes()
    );
    Ok(())
}
