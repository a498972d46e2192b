//! Removing values keeps the promises that were made of a store which only grows.

use anyhow::Result;
use tamsin_client::shapes::{Action, Outcome, StaysOptions, StaysReply, Timestamp};
use tamsin_client::{Client, retry};
use tamsin_records::{Columns, Format, Labels, Schema, parse};
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete};

use crate::links::forget;
use crate::support::{MLP, SMALL_LAYOUT, tamsin};

async fn hospital(flags: &[&str]) -> Result<Cluster> {
    let spec = Spec::new(1).with(SMALL_LAYOUT).with(flags.iter().copied());
    Cluster::launch(crate::TAMSIN, spec).await
}

async fn send(site: &Client, rows: &str) -> Result<StaysReply> {
    let reply = offer(site, rows, false).await?;
    assert!(reply.refused.is_empty());
    Ok(reply)
}

async fn offer(site: &Client, rows: &str, replace: bool) -> Result<StaysReply> {
    let schema = Schema {
        whole_stays: true,
        ..Columns::default().schema(Labels::Required)
    };
    let table = format!("patient_id,encounter_id,hour,HR,SepsisLabel\n{rows}");
    let stays = parse(Format::Csv, table.into(), schema)?.stays;
    let options = StaysOptions {
        replace,
        ..StaysOptions::default()
    };
    Ok(retry(PATIENCE, || site.load_whole_stays(&stays, options)).await?)
}

#[tokio::test]
async fn a_removal_that_a_backup_undoes_is_missing_until_it_is_sent_again() -> Result<()> {
    let cluster = hospital(&[]).await?;
    let site = cluster.site(1);
    send(site, "p,e1,1,80,0\np,e1,2,250,0\n").await?;
    cluster.kill("site-1");
    let backup = cluster.backup("site-1")?;
    cluster.start_all().await?;
    let retraction = "p,e1,1,80,0\np,e1,2,withdrawn,0\n";
    send(site, retraction).await?;

    cluster.kill("site-1");
    cluster.restore("site-1", &backup)?;
    cluster.start_all().await?;
    send(site, "p,e2,1,70,0\n").await?;
    assert!(site.status().await?.records_missing);

    assert_eq!(send(site, retraction).await?.values_removed, 1);
    let status = site.status().await?;
    assert_eq!((status.records, status.records_missing), (2, false));
    Ok(())
}

#[tokio::test]
async fn a_site_that_removed_values_equals_a_twin_that_never_had_them() -> Result<()> {
    check_twin(&[]).await
}

#[tokio::test]
async fn and_so_does_one_whose_learner_replays() -> Result<()> {
    check_twin(&[MLP[0]]).await
}

async fn check_twin(flags: &[&str]) -> Result<()> {
    let cluster = hospital(flags).await?;
    let twin = cluster.twin()?;
    let site = cluster.site(1);
    send(site, "p,e1,1,80,0\nq,e3,1,120,1\n").await?;
    cluster.settle().await?;
    let removals = "p,e1,1,withdrawn,0\np,e2,1,90,0\nq,e3,1,120,1\nq,e3,1,,1\n";
    assert_eq!(send(site, removals).await?.values_removed, 2);
    let status = site.status().await?;
    assert_eq!((status.patients, status.records), (1, 1));

    twin.start_all().await?;
    send(twin.site(1), "p,e2,1,90,0\n").await?;
    assert_eq!(cluster.settle().await?, twin.settle().await?);

    forget(&cluster, "q").await?;
    assert_eq!(cluster.settle().await?, twin.settle().await?);
    tamsin(cluster.dir(), "audit site-1").succeeds();
    Ok(())
}

#[tokio::test]
async fn a_stay_without_values_does_not_make_the_site_a_holder() -> Result<()> {
    let cluster = hospital(&[]).await?;
    let site = cluster.site(1);
    send(site, "p,e1,1,,0\n").await?;
    let id = forget(&cluster, "p").await?;
    let erasure = complete(site, &[id]).await?.remove(0);
    assert_eq!(erasure.outcome, Some(Outcome::NotFound));
    Ok(())
}

#[tokio::test]
async fn a_stay_goes_to_no_other_patient_however_spelt_even_once_it_is_emptied() -> Result<()> {
    let cluster = hospital(&["--ids=local"]).await?;
    let site = cluster.site(1);
    for first in ["wrong,e,1,140,0\n", "wrong,e,1,withdrawn,0\n"] {
        send(site, first).await?;
        cluster.kill("site-1");
        cluster.start_all().await?;
        for right in ["right", "site-1|right"] {
            let reply = offer(site, &format!("{right},e,1,140,0\n"), true).await?;
            assert_eq!(reply.under_another_patient, [1], "{right} after {first}");
        }
    }
    assert_eq!(site.status().await?.records, 0);
    Ok(())
}

#[tokio::test]
async fn each_way_to_remove_a_value_is_in_the_trail_of_a_site_that_dies_at_once() -> Result<()> {
    let cluster = hospital(&[]).await?;
    let site = cluster.site(1);
    send(site, "p,e1,1,80,0\np,e2,1,80,0\np,e3,1,80,0\n").await?;
    let removals = [
        ("p,e1,1,,0\n", true),
        ("p,e2,1,withdrawn,0\n", false),
        ("p,e3,1,80,0\np,e3,1,,0\n", false),
    ];
    for (earlier, (rows, replace)) in removals.into_iter().enumerate() {
        assert_eq!(offer(site, rows, replace).await?.values_removed, 1);
        cluster.kill("site-1");
        cluster.start_all().await?;
        let mut trail = retry(PATIENCE, || site.audit_trail(Timestamp(0))).await?;
        trail.retain(|event| event.action == Action::StaysReplaced);
        assert!(trail.len() > earlier, "no line for {rows}");
    }
    Ok(())
}

#[tokio::test]
async fn an_older_export_does_not_bring_back_a_stay_that_was_retracted_before_its_first_load()
-> Result<()> {
    for flags in [&[][..], &[MLP[0]]] {
        let cluster = hospital(flags).await?;
        let (twin, site) = (cluster.twin()?, cluster.site(1));
        twin.start_all().await?;
        for each in [site, twin.site(1)] {
            send(each, "p,e1,1,80,0\n").await?;
        }
        let without = twin.settle().await?;
        cluster.settle().await?;
        send(site, "q,e2,1,120,1\nq,e2,1,,1\nr,e3,1,90,0\nr,e3,1,,0\n").await?;
        for restarts in [false, true] {
            if restarts {
                cluster.kill("site-1");
                cluster.start_all().await?;
            }
            assert_eq!(offer(site, "q,e2,1,120,1\n", false).await?.refused, [1]);
            assert_eq!(cluster.settle().await?, without);
            let status = site.status().await?;
            assert_eq!((status.patients, status.records), (1, 1));
            assert!(!status.records_missing);
        }

        // One of them is erased straight away, and a newer export gives the other a value again.
        send(site, "s,e4,1,70,0\ns,e4,1,,0\n").await?;
        forget(&cluster, "s").await?;
        assert_eq!(cluster.settle().await?, without);
        send(site, "r,e3,1,90,0\nr,e3,1,,0\nr,e3,1,95,0\n").await?;
        send(twin.site(1), "r,e3,1,95,0\n").await?;
        assert_eq!(cluster.settle().await?, twin.settle().await?);
        tamsin(cluster.dir(), "audit site-1").succeeds();
    }
    Ok(())
}
