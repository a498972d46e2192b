//! Members that do not get through, on their way to the hub or from it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Result, ensure};
use tamsin_client::shapes::Prediction;
use tamsin_protocol::{Digest, SiteId, SlotUpdate, ToHub, ToSite};
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete, erase, eventually, load};

use crate::TAMSIN;
use crate::changeover::model;
use crate::sealing::intercept;
use crate::support::stays;

const LAYOUT: [&str; 3] = ["--learner=mlp", "--shards=4", "--slices=2"];

#[derive(Clone, Copy, PartialEq)]
enum Stuck {
    Uploads,
    Downloads,
}

/// While the result is true, no byte of a member gets from site 2 to site 1.
async fn valve(cluster: &Cluster, stuck: Stuck) -> Result<Arc<AtomicBool>> {
    let is_shut = Arc::new(AtomicBool::new(false));
    let flag = Arc::clone(&is_shut);
    let empty = move |pieces: &mut Vec<_>| pieces.retain(|_| !flag.load(Ordering::SeqCst));
    if stuck == Stuck::Uploads {
        let to_hub = move |message: &mut ToHub| {
            if let ToHub::Pieces(pieces) = message {
                empty(pieces);
            }
        };
        intercept(cluster, "site-2", to_hub, |_| ()).await?;
    } else {
        let to_site = move |message: &mut ToSite| {
            if let ToSite::Pieces(pieces) = message {
                empty(pieces);
            }
        };
        intercept(cluster, "site-1", |_| (), to_site).await?;
    }
    Ok(is_shut)
}

async fn check_erasure_without_members(stuck: Stuck, flags: &[&'static str]) -> Result<()> {
    check_erasure(stuck, flags, true).await?;
    check_erasure(stuck, flags, false).await
}

async fn check_erasure(stuck: Stuck, flags: &[&'static str], needs_members: bool) -> Result<()> {
    // No lease runs out in this test, so only the sites' signatures can fence the erasure.
    let mut spec = Spec::new(2).with(LAYOUT);
    spec.lease = Duration::from_secs(600);
    let cluster = Cluster::init(TAMSIN, spec.with(flags.iter().copied()))?;
    if !needs_members {
        cluster.edit("site-1", "site.toml", |text| {
            format!("min_serving_share = 0\n{text}")
        })?;
    }
    let is_shut = valve(&cluster, stuck).await?;
    cluster.start_all().await?;
    let (stays, site) = (stays(80), cluster.site(1));
    load(cluster.site(2), &stays).await?;
    cluster.settle().await?;

    is_shut.store(true, Ordering::SeqCst);
    complete(site, &erase(site, &[stays[0].patient.clone()]).await?).await?;
    let whole = cluster.settle_among(&[cluster.site(2).clone()]).await?;
    let partial = eventually("the newest version, in part", PATIENCE, || async {
        let prediction = site.predict(&stays[1].rows).await.inspect_err(|refusal| {
            // By default site 1 refuses while a quarter of the only hospital's members is being retrained.
            let is_for_members = refusal.to_string().contains("too little of the model");
            assert!(needs_members && is_for_members, "{refusal}");
        })?;
        ensure!(site.version(prediction.model_version).await? == site.version(whole).await?);
        Ok(prediction)
    })
    .await?;
    assert_ne!(partial.model_version, whole);
    assert_eq!(partial.shards_serving + 1, partial.shards_total);
    assert!(!site.status().await?.settled);

    is_shut.store(false, Ordering::SeqCst);
    assert_eq!(cluster.settle().await?, whole);
    assert_ne!(site.predict(&stays[1].rows).await?.risk, partial.risk);
    Ok(())
}

#[tokio::test]
async fn an_erasure_completes_and_sites_serve_while_no_member_reaches_the_hub() -> Result<()> {
    check_erasure_without_members(Stuck::Uploads, &[]).await
}

#[tokio::test]
async fn an_erasure_completes_and_a_site_serves_while_no_member_reaches_it() -> Result<()> {
    check_erasure_without_members(Stuck::Downloads, &[]).await
}

#[tokio::test]
async fn without_a_base_the_untainted_members_serve_meanwhile() -> Result<()> {
    check_erasure_without_members(Stuck::Downloads, &["--no-base"]).await
}

/// Asks for predictions until site 1 has combined a newer version and put it off. None is refused, and
/// each must pass `check`.
async fn until_site_1_puts_a_version_off(
    cluster: &Cluster,
    check: impl Fn(&Prediction),
) -> Result<()> {
    let hours = &stays(1)[0].rows;
    eventually("a version to be put off", PATIENCE, || async {
        let log = cluster.log("site-1");
        let prediction = cluster.site(1).predict(hours).await;
        let prediction = prediction.expect("no prediction is refused");
        check(&prediction);
        ensure!(log.contains(&format!("keeping version {}", prediction.model_version)));
        Ok(())
    })
    .await?;
    assert!(!cluster.site(1).status().await?.settled);
    Ok(())
}

/// Predictions come from `version` until site 1 has put a newer one off, and after that.
async fn check_that_site_1_keeps(cluster: &Cluster, version: Digest) -> Result<()> {
    until_site_1_puts_a_version_off(cluster, |it| assert_eq!(it.model_version, version)).await
}

/// Three hospitals with 80 stays each, and the valve before site 1. No lease runs out.
async fn launch_with_valve(flags: &[&'static str]) -> Result<(Cluster, Arc<AtomicBool>)> {
    let mut spec = Spec::new(3).with(flags.iter().copied());
    spec.lease = Duration::from_secs(600);
    let cluster = Cluster::init(TAMSIN, spec)?;
    let is_shut = valve(&cluster, Stuck::Downloads).await?;
    cluster.start_all().await?;
    for (site, stays) in cluster.sites().iter().zip(stays(240).chunks(80)) {
        load(site, stays).await?;
    }
    Ok((cluster, is_shut))
}

#[tokio::test]
async fn the_whole_model_serves_while_a_loads_members_travel_but_holds_up_no_fence() -> Result<()> {
    let (cluster, is_shut) = launch_with_valve(&LAYOUT).await?;
    let (before, stays) = (cluster.settle().await?, stays(400));
    is_shut.store(true, Ordering::SeqCst);
    load(cluster.site(2), &stays[240..320]).await?;
    load(cluster.site(3), &stays[320..]).await?;
    // A load's base may be served before its members are trained, so the version can change. No new
    // member gets through, so these are the twelve old ones.
    let is_whole = |it: &Prediction| assert_eq!((it.shards_serving, it.shards_total), (12, 12));
    until_site_1_puts_a_version_off(&cluster, is_whole).await?;

    let site = cluster.site(1);
    complete(site, &erase(site, &[stays[0].patient.clone()]).await?).await?;
    let refusal = site.predict(&stays[1].rows).await.unwrap_err();
    assert_eq!(refusal.status(), Some(503));
    is_shut.store(false, Ordering::SeqCst);
    assert_ne!(cluster.settle().await?, before);
    Ok(())
}

#[tokio::test]
async fn by_default_a_site_serves_without_the_members_that_one_hospital_has_yet_to_send()
-> Result<()> {
    let (cluster, is_shut) = launch_with_valve(&LAYOUT).await?;
    cluster.settle().await?;
    is_shut.store(true, Ordering::SeqCst);
    let (site, stays) = (cluster.site(1), stays(120));
    let at_site_2 = Vec::from_iter(stays[80..].iter().map(|stay| stay.patient.clone()));
    complete(site, &erase(site, &at_site_2).await?).await?;
    let prediction = tamsin_client::retry(PATIENCE, || site.predict(&stays[0].rows)).await?;
    assert_eq!(
        (prediction.shards_serving, prediction.shards_total),
        (8, 12)
    );
    Ok(())
}

#[tokio::test]
async fn the_old_model_serves_after_a_switch_until_the_new_members_have_arrived() -> Result<()> {
    let (cluster, is_shut) = launch_with_valve(&LAYOUT[1..]).await?;
    let before = cluster.settle().await?;
    is_shut.store(true, Ordering::SeqCst);
    model(&cluster, "propose", &LAYOUT).await?;
    model(&cluster, "switch", &["--wait"]).await?;
    check_that_site_1_keeps(&cluster, before).await?;
    is_shut.store(false, Ordering::SeqCst);
    assert_ne!(cluster.settle().await?, before);
    Ok(())
}

#[tokio::test]
async fn the_others_old_members_serve_on_if_a_hospital_dies_while_new_ones_travel() -> Result<()> {
    let cluster = Cluster::init(TAMSIN, Spec::new(4).with(LAYOUT))?;
    let is_shut = valve(&cluster, Stuck::Downloads).await?;
    cluster.start_all().await?;
    let (site, stays) = (cluster.site(1), stays(480));
    for (site, stays) in cluster.sites().iter().zip(stays.chunks(80)) {
        load(site, stays).await?;
    }
    cluster.settle().await?;
    let without_site_4 = async || {
        cluster.kill("site-4");
        eventually("a risk without site 4", PATIENCE, || async {
            let prediction = site.predict(&stays[0].rows).await?;
            ensure!((prediction.shards_serving, prediction.shards_total) == (12, 16));
            Ok(prediction)
        })
        .await
    };
    let expected = without_site_4().await?;
    cluster.start("site-4")?;
    let before = cluster.settle().await?;

    is_shut.store(true, Ordering::SeqCst);
    // A new layout replaces all of a hospital's members at once and leaves its base alone. After a
    // load, site 1 could rightly take up the new base first, and its risks would change.
    for hospital in ["site-2", "site-3"] {
        let own_layout = "[training]\nlayout = { shards = 4, slices = 3 }";
        cluster.edit(hospital, "site.toml", |it| {
            it.replace("[training]", own_layout)
        })?;
    }
    check_that_site_1_keeps(&cluster, before).await?;
    let served = without_site_4().await?;
    assert_eq!(served.risk, expected.risk);
    assert_ne!(served.model_version, before);
    assert_eq!(
        site.version(served.model_version).await?,
        site.version(before).await?
    );
    Ok(())
}

#[tokio::test]
async fn a_new_leader_sends_a_site_no_key_base_or_member_that_it_has() -> Result<()> {
    let cluster = Cluster::init(TAMSIN, Spec::new(2).with(LAYOUT))?;
    let [versions, resent] = [(); 2].map(|()| Arc::new(AtomicUsize::new(0)));
    let counts = [&versions, &resent].map(Arc::clone);
    let count = move |message: &mut ToSite| {
        let is_cover = |slot: &SlotUpdate| matches!(slot, SlotUpdate::Changed(presence, _) if presence.site == SiteId(2));
        let brings_bytes = match message {
            ToSite::Version { version, .. } => version.slots.iter().any(is_cover),
            _ => matches!(message, ToSite::Keys(_) | ToSite::Pieces(_)),
        };
        counts[1].fetch_add(brings_bytes.into(), Ordering::SeqCst);
        let is_version = matches!(message, ToSite::Version { .. });
        counts[0].fetch_add(is_version.into(), Ordering::SeqCst);
    };
    intercept(&cluster, "site-1", |_| (), count).await?;
    cluster.start_all().await?;
    load(cluster.site(2), &stays(80)).await?;
    let before = cluster.settle().await?;

    cluster.kill("hub-1");
    assert!(resent.swap(0, Ordering::SeqCst) > 0 && versions.swap(0, Ordering::SeqCst) > 0);
    cluster.start("hub-1")?;
    eventually("a version from the new leader", PATIENCE, || async {
        ensure!(versions.load(Ordering::SeqCst) > 0);
        Ok(())
    })
    .await?;
    assert_eq!(cluster.settle().await?, before);
    assert_eq!(resent.load(Ordering::SeqCst), 0);
    Ok(())
}
