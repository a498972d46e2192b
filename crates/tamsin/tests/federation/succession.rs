//! An id keeps its meaning while hospitals leave, come back, and are given each other's numbers.

use std::fs;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use serde_json::json;
use tamsin_client::shapes::Action;
use tamsin_client::{Client, Error, Method};
use tamsin_node::SiteConfig;
use tamsin_protocol::SiteId;
use tamsin_site::saved_governance;
use tamsin_testbed::{Cluster, MachineSnapshot, PATIENCE, Spec, complete, erase, eventually};

use crate::TAMSIN;
use crate::identifiers::{holds, ids, load, refused, try_to_erase};
use crate::registers::events;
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

/// The hub is not restarted, since it would admit nobody before it had heard the other sites again.
async fn snapshot_and_go_on_with_first_site(cluster: &Cluster) -> Result<MachineSnapshot> {
    cluster.settle().await?;
    (cluster.sites().iter()).for_each(|site| cluster.kill(site.name()));
    cluster.pause("hub-1");
    let snapshot = cluster.snapshot_machine("hub-1")?;
    cluster.resume("hub-1");
    cluster.start("site-1").map(|()| snapshot)
}

/// Only site 1 sees Riverside join as site-3. The hub is then rolled back to before that, while both
/// are away, and the others remove site 1 so that Lakeside can join.
#[tokio::test]
async fn two_hospitals_that_were_given_one_number_keep_their_patients_apart() -> Result<()> {
    let spec = Spec::new(2).with(["--ids=local", "--approvals=1"]);
    let cluster = Cluster::launch(TAMSIN, spec).await?;
    let (founder, run) = (cluster.site(2), |line: &str| tamsin(cluster.dir(), line));
    let backup = snapshot_and_go_on_with_first_site(&cluster).await?;
    let riverside = admit(&cluster, "site-1", "--new").await?;
    load(&riverside, &["123,1,80", "124,1,90"]).await?;
    forget(cluster.site(1), "site-3|123").await?;

    cluster.kill_all();
    fs::rename(
        cluster.dir().join("site-3"),
        cluster.dir().join("riverside"),
    )?;
    cluster.roll_back_machine("hub-1", &backup)?;
    cluster.start("hub-1")?;
    cluster.start("site-2")?;
    run("invite site-2 --new --output ../file").succeeds();
    run("join ../refused --invitation ../file").fails(3, "nobody is admitted until site-1");
    run("remove site-2 site-1 --yes").succeeds();
    let lakeside = admit(&cluster, "site-2", "--new").await?;
    // Lakeside runs in Riverside's former folder, whose witness shows that something was lost.
    trouble(&lakeside, "no operator has consented").await?;
    run("recover site-2").succeeds();
    assert_eq!(lakeside.name(), "site-3");
    load(&lakeside, &["123,1,70", "124,1,60"]).await?;

    cluster.start("site-1")?;
    cluster.start("riverside")?;
    renumber(&cluster, &riverside, "riverside", 4).await?;
    recover(&[founder, &lakeside, &riverside, cluster.site(1)]).await?;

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

/// The lost history went on after Riverside had joined as site-4: Quayside joined, and site 3 was
/// removed. The surviving one knows of none of that, and gives number 4 to Lakeside.
#[tokio::test]
async fn all_that_followed_a_displaced_newcomer_is_recovered() -> Result<()> {
    let spec = Spec::new(3).with(["--ids=local", "--approvals=1"]);
    let cluster = Cluster::launch(TAMSIN, spec).await?;
    let (founder, run) = (cluster.site(2), |line: &str| tamsin(cluster.dir(), line));
    load(founder, &["1,1,80", "2,1,90"]).await?;
    let backup = snapshot_and_go_on_with_first_site(&cluster).await?;
    // Nothing is confirmed without a second keeper. This one will go back together with the hub.
    let third = cluster.backup("site-3")?;
    cluster.start("site-3")?;
    let riverside = admit(&cluster, "site-1", "--new").await?;
    load(&riverside, &["1,1,80"]).await?;
    let quayside = admit(&cluster, "site-1", "--new").await?;
    load(&quayside, &["1,1,70", "2,1,60"]).await?;
    let asked = erase(&quayside, &ids(&["site-2|1"])).await?;
    run("remove site-1 site-3 --yes").succeeds();
    eventually("site 1 to hear of the removal", PATIENCE, || async {
        let site = SiteConfig::open(&cluster.dir().join("site-1"))?;
        let saved = saved_governance(&site).context("nothing is saved")?;
        ensure!(saved.membership().is_removed(SiteId(3)));
        Ok(())
    })
    .await?;

    cluster.kill_all();
    for (number, name) in [("site-4", "riverside"), ("site-5", "quayside")] {
        fs::rename(cluster.dir().join(number), cluster.dir().join(name))?;
    }
    cluster.roll_back_machine("hub-1", &backup)?;
    cluster.restore("site-3", &third)?;
    cluster.reboot("site-3")?;
    for node in ["hub-1", "site-2", "site-3"] {
        cluster.start(node)?;
    }
    run("remove site-2 site-1 --yes").succeeds();
    let lakeside = admit(&cluster, "site-2", "--new").await?;
    // Lakeside runs in Riverside's former folder, whose witness shows that something was lost.
    trouble(&lakeside, "no operator has consented").await?;
    run("recover site-2").succeeds();
    load(&lakeside, &["1,1,50"]).await?;

    for node in ["site-1", "riverside", "quayside"] {
        cluster.start(node)?;
    }
    renumber(&cluster, &riverside, "riverside", 5).await?;
    renumber(&cluster, &quayside, "quayside", 6).await?;
    let (first, removed) = (cluster.site(1), cluster.site(3));
    recover(&[first, founder, removed, &lakeside, &riverside, &quayside]).await?;

    complete(founder, &asked).await?;
    forget(founder, "site-6|1").await?;
    assert!(!holds(&quayside, "1").await? && holds(&quayside, "2").await?);
    assert!(holds(&riverside, "1").await? && holds(&lakeside, "1").await?);
    let refusal = try_to_erase(removed, &["site-2|2"]).await;
    assert!(matches!(refusal, Err(Error::Refused { problem, .. }) if problem.status == 403));
    let line = eventually("the holder's line", PATIENCE, || async {
        let lines = events(founder, Action::PatientsErased).await?;
        lines.into_iter().next().context("none yet")
    });
    assert_eq!(line.await?.asked_at_site.as_deref(), Some("site-6"));
    Ok(())
}

/// Gives the site in `folder` the number that its status asks for.
async fn renumber(cluster: &Cluster, site: &Client, folder: &str, number: u16) -> Result<()> {
    let setting = format!("site = {number}");
    trouble(site, &format!("set `{setting}`")).await?;
    cluster.kill(folder);
    let old_setting = site.name().replace('-', " = ");
    cluster.edit(folder, "site.toml", |text| {
        text.replace(&old_setting, &setting)
    })?;
    cluster.start(folder)
}

async fn recover(sites: &[&Client]) -> Result<()> {
    eventually("the recovery", PATIENCE, || async {
        let outcomes = join_all(sites.iter().map(|site| follow_advice(site))).await;
        outcomes.into_iter().collect::<Result<()>>()
    })
    .await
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
