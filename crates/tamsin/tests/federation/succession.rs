//! An id keeps its meaning while hospitals leave, come back, and are given each other's numbers.

use std::fs;

use anyhow::{Result, bail, ensure};
use futures_util::future::join_all;
use serde_json::json;
use tamsin_client::{Client, Method};
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete, erase, eventually};

use crate::TAMSIN;
use crate::identifiers::{holds, ids, load, refused, try_to_erase};
use crate::support::tamsin;

/// Waits until the site's status has `words` in its trouble.
async fn trouble(site: &Client, words: &str) -> Result<()> {
    eventually(words, PATIENCE, || async {
        let trouble = site.status().await?.trouble.unwrap_or_default();
        ensure!(trouble.contains(words), "{trouble}");
        Ok(())
    })
    .await
}

async fn forget(site: &Client, id: &str) -> Result<()> {
    complete(site, &erase(site, &ids(&[id])).await?).await?;
    Ok(())
}

/// Admits and starts a hospital, invited with these flags.
async fn admit(cluster: &Cluster, inviter: &str, flags: &str) -> Result<Client> {
    let newcomer = cluster.admit_with(inviter, flags).await?;
    cluster.start(newcomer.name())?;
    Ok(newcomer)
}

#[tokio::test]
async fn a_successor_takes_over_the_ids_suppressions_links_and_form() -> Result<()> {
    let spec = Spec::new(2).with(["--ids=local", "--approvals=1"]);
    let cluster = Cluster::launch(TAMSIN, spec).await?;
    let (founder, run) = (cluster.site(1), |line: &str| tamsin(cluster.dir(), line));
    let export = ["ERASED,1,80", "LINKED,1,90", "KEPT,1,70"];
    run("systems declare site-2 site-2 --case upper").succeeds();
    load(cluster.site(2), &export).await?;
    founder.link(&[ids(&["A", "site-2|LINKED"])]).await?;
    forget(cluster.site(2), "ERASED").await?;

    run("invite site-1 --output ../early").succeeds();
    run("invite site-1 --output ../refused --succeeds site-2").fails(1, "has been removed");
    run("remove site-1 site-2 --yes").succeeds();
    run("join ../too-late --invitation ../early").fails(1, "ask for a new one");
    run("invite site-1 --output ../refused").fails(1, "`--succeeds site-N` or `--new`");
    run("invite site-1 --output ../rival --succeeds site-2").succeeds();

    let third = admit(&cluster, "site-1", "--succeeds site-2").await?;
    assert!(
        run("proposals list site-1 --all")
            .succeeds()
            .contains("ids of site-2")
    );
    run("join ../second-heir --invitation ../rival").fails(1, "ask for a new one");
    run("invite site-1 --output ../refused --succeeds site-2").fails(1, "a successor already");
    assert_eq!(load(&third, &export).await?.suppressed, 1);
    refused(load(&third, &["lower,1,80"]).await, 1, "upper case");
    forget(founder, "A").await?;
    assert!(!holds(&third, "LINKED").await?);
    run("systems declare site-3 urn:mrn --same-as site-3").succeeds();

    run("remove site-1 site-3 --yes").succeeds();
    let stranger = admit(&cluster, "site-1", "--new").await?;
    assert_eq!(load(&stranger, &export).await?.suppressed, 0);
    let fifth = admit(&cluster, "site-1", "--succeeds site-3").await?;
    assert_eq!(load(&fifth, &export).await?.suppressed, 2);
    for system in ["site-2", "site-3", "site-5", "urn:mrn"] {
        assert!(holds(&fifth, &format!("{system}|KEPT")).await?);
    }
    Ok(())
}

/// Only site 1 sees Riverside join as site-3. The hub is then restored from before that, while both
/// are away, and the others remove site 1 so that Lakeside can join.
#[tokio::test]
async fn two_hospitals_that_were_given_one_number_keep_their_patients_apart() -> Result<()> {
    let spec = Spec::new(2).with(["--ids=local", "--approvals=1"]);
    let cluster = Cluster::launch(TAMSIN, spec).await?;
    let (founder, run) = (cluster.site(2), |line: &str| tamsin(cluster.dir(), line));
    cluster.kill_all();
    let backup = cluster.backup("hub-1")?;
    cluster.start("hub-1")?;
    cluster.start("site-1")?;
    let riverside = admit(&cluster, "site-1", "--new").await?;
    load(&riverside, &["123,1,80", "124,1,90"]).await?;
    forget(cluster.site(1), "site-3|123").await?;

    cluster.kill_all();
    fs::rename(
        cluster.dir().join("site-3"),
        cluster.dir().join("riverside"),
    )?;
    cluster.restore("hub-1", &backup)?;
    cluster.start("hub-1")?;
    cluster.start("site-2")?;
    run("invite site-2 --new --output ../file").succeeds();
    run("join ../refused --invitation ../file").fails(3, "nobody is admitted until site-1");
    run("remove site-2 site-1 --yes").succeeds();
    let lakeside = admit(&cluster, "site-2", "--new").await?;
    assert_eq!(lakeside.name(), "site-3");
    load(&lakeside, &["123,1,70", "124,1,60"]).await?;

    cluster.start("site-1")?;
    cluster.start("riverside")?;
    trouble(&riverside, "set `site = 4`").await?;
    cluster.kill("riverside");
    cluster.edit("riverside", "site.toml", |text| {
        text.replace("site = 3", "site = 4")
    })?;
    cluster.start("riverside")?;
    let sites = [founder, &lakeside, &riverside, cluster.site(1)];
    eventually("the recovery", PATIENCE, || async {
        join_all(sites.map(follow_advice))
            .await
            .into_iter()
            .collect::<Result<()>>()
    })
    .await?;

    forget(founder, "site-4|123").await?;
    assert!(holds(&lakeside, "123").await? && holds(&riverside, "124").await?);
    refused(
        try_to_erase(founder, &["site-3|124"]).await,
        1,
        "two meanings",
    );
    forget(founder, "site-4|124").await?;
    assert!(holds(&lakeside, "124").await? && !holds(&riverside, "124").await?);
    let permanent_name = lakeside.systems().await?.bare;
    forget(founder, &format!("{permanent_name}|124")).await?;
    assert!(!holds(&lakeside, "124").await?);
    Ok(())
}

/// Consents to a recovery, and accepts whatever the site contests. Fails until the site is in an
/// ordinary session.
async fn follow_advice(site: &Client) -> Result<()> {
    let status = site.status().await?;
    if status.leader.is_some() {
        return Ok(());
    }
    let trouble = status.trouble.unwrap_or_default();
    let fingerprint = trouble
        .split_once("--accept ")
        .map(|(_, rest)| rest.trim_end_matches('`'));
    let consent = site.request(Method::POST, "/v1/recovery");
    site.send(consent.json(&json!({"without": [], "accept": fingerprint})))
        .await?;
    bail!("{}: {trouble}", site.name())
}
