//! A mistyped number erases no stranger, in whatever order charts, links and requests come.

use std::time::Duration;

use anyhow::Result;
use tamsin_client::Client;
use tamsin_client::shapes::{Chart, Charts, ChartsReply, State};
use tamsin_node::access::Role;
use tamsin_proof::{Certificate, Signed};
use tamsin_records::Stay;
use tamsin_testbed::{Cluster, complete};
use tokio::time::timeout;

use crate::drafts::{approve, caller, held, hospitals, refusal};
use crate::links::{drafts_awaited_by, forget, forget_but_for_drafts, ids, link};
use crate::support::{stays, tamsin};

const HERS: Option<&str> = Some("1950-01-01");
const HIS: Option<&str> = Some("1990-05-05");

async fn three_hospitals() -> Result<Cluster> {
    let cluster = hospitals(3, None).await?;
    tamsin(cluster.dir(), "systems declare site-1 national").succeeds();
    Ok(cluster)
}

fn chart(id: &str, born: Option<&str>, numbers: &[&str]) -> Chart {
    Chart {
        id: id.into(),
        birth_date: born.map(String::from),
        numbers: numbers.iter().copied().map(String::from).collect(),
        ..Chart::default()
    }
}

async fn send(site: &Client, chart: Chart) -> Result<ChartsReply> {
    let charts = vec![chart];
    Ok(site.assert_charts(&Charts { charts }).await?)
}

/// Erases `id`, and returns the drafts that this leaves.
async fn drafts_left_by(cluster: &Cluster, id: &str) -> Result<Vec<String>> {
    let erasure = forget(cluster, id).await?;
    Ok(cluster.site(1).erasure(erasure).await?.drafts)
}

/// He had her number by mistake and is erased. The drafts for her two charts are cancelled.
async fn after_his_erasure() -> Result<Cluster> {
    let cluster = three_hospitals().await?;
    for (site, born) in [(1, HERS), (2, HIS), (3, HERS)] {
        send(cluster.site(site), chart("A", born, &["national|1"])).await?;
    }
    for draft in drafts_left_by(&cluster, "site-2|A").await? {
        cluster.site(1).cancel_draft(&draft).await?;
    }
    Ok(cluster)
}

/// The same, but her charts come only afterwards.
async fn after_his_uncontested_erasure() -> Result<Cluster> {
    let cluster = three_hospitals().await?;
    send(cluster.site(2), chart("A", HIS, &["national|1"])).await?;
    forget(&cluster, "site-2|A").await?;
    for site in [1, 3] {
        let reply = send(cluster.site(site), chart("A", HERS, &["national|1"])).await?;
        cluster.site(site).cancel_draft(&reply.drafts[0]).await?;
    }
    Ok(cluster)
}

#[tokio::test]
async fn her_own_erasure_names_the_chart_that_was_spared_from_his() -> Result<()> {
    let cluster = after_his_uncontested_erasure().await?;
    assert_eq!(drafts_awaited_by(&cluster, "A").await?.len(), 1);
    assert_eq!(held(cluster.site(3)).await?, "ABCD");
    Ok(())
}

#[tokio::test]
async fn a_late_link_or_chart_with_a_contested_number_waits_for_an_officer() -> Result<()> {
    let cluster = after_his_uncontested_erasure().await?;
    let linked = link(cluster.site(2), &["B", "national|1"]).await?;
    assert_eq!((linked.erasures.len(), linked.drafts.len()), (0, 1));
    let sent = send(cluster.site(1), chart("C", None, &["national|1"])).await?;
    assert_eq!((sent.erasures.len(), sent.drafts.len()), (0, 1));
    Ok(())
}

/// Loads a stay under the number itself, and returns whether that was suppressed.
async fn is_the_number_suppressed(cluster: &Cluster) -> Result<bool> {
    let stay = Stay {
        patient: ids(&["national|1"]).remove(0),
        ..stays(1).remove(0)
    };
    Ok(cluster.site(1).load_stays(&[stay]).await?.suppressed > 0)
}

#[tokio::test]
async fn her_records_can_still_be_loaded_under_her_number() -> Result<()> {
    let cluster = after_his_erasure().await?;
    assert!(!is_the_number_suppressed(&cluster).await?);
    forget_but_for_drafts(&cluster, "national|1").await?;
    assert!(is_the_number_suppressed(&cluster).await?);
    Ok(())
}

#[tokio::test]
async fn every_carrier_of_a_number_that_waits_has_a_draft_too() -> Result<()> {
    let cluster = three_hospitals().await?;
    assert!(!is_the_number_suppressed(&cluster).await?);
    for (site, born) in [(1, HERS), (2, HIS), (3, HERS)] {
        send(cluster.site(site), chart("A", born, &["national|1"])).await?;
    }
    assert_eq!(drafts_awaited_by(&cluster, "A").await?.len(), 3);
    Ok(())
}

#[tokio::test]
async fn a_late_chart_without_a_birth_date_leads_no_further_than_an_early_one() -> Result<()> {
    let cluster = three_hospitals().await?;
    send(cluster.site(1), chart("A", HERS, &["national|1"])).await?;
    send(cluster.site(3), chart("A", HIS, &["national|2"])).await?;
    forget(&cluster, "A").await?;
    let late = chart("A", None, &["national|1", "national|2"]);
    let reply = send(cluster.site(2), late).await?;
    assert_eq!((reply.erasures.len(), reply.drafts.len()), (0, 1));
    assert_eq!(drafts_awaited_by(&cluster, "site-2|A").await?.len(), 1);
    assert_eq!(held(cluster.site(3)).await?, "ABCD");
    Ok(())
}

#[tokio::test]
async fn a_number_that_only_a_link_gives_to_a_chart_erases_no_chart_uncompared() -> Result<()> {
    let cluster = three_hospitals().await?;
    for (id, number, asked) in [("A", "national|1", "A"), ("B", "national|2", "site-2|B")] {
        send(cluster.site(1), chart(id, HERS, &[])).await?;
        link(cluster.site(1), &[id, number]).await?;
        send(cluster.site(2), chart(id, HIS, &[number])).await?;
        assert_eq!(drafts_awaited_by(&cluster, asked).await?.len(), 1);
    }
    assert_eq!(held(cluster.site(1)).await?, "BCD");
    assert_eq!(held(cluster.site(2)).await?, "ACD");
    Ok(())
}

#[tokio::test]
async fn an_index_that_links_two_record_numbers_joins_their_charts() -> Result<()> {
    let cluster = three_hospitals().await?;
    send(cluster.site(1), chart("A", HERS, &["100"])).await?;
    send(cluster.site(2), chart("A", HERS, &["200", "national|1"])).await?;
    link(cluster.site(1), &["100", "site-2|200", "national|1"]).await?;
    assert!(drafts_left_by(&cluster, "A").await?.is_empty());
    assert_eq!(held(cluster.site(2)).await?, "BCD");
    Ok(())
}

#[tokio::test]
async fn a_bare_chart_that_was_merged_by_a_mistyped_number_is_spared() -> Result<()> {
    let cluster = three_hospitals().await?;
    send(cluster.site(1), chart("A", HERS, &["national|1"])).await?;
    send(cluster.site(2), chart("A", HIS, &["national|1"])).await?;
    let retired = Chart {
        merged: vec!["national|1".into()],
        ..chart("B", None, &[])
    };
    send(cluster.site(2), retired).await?;
    assert_eq!(drafts_awaited_by(&cluster, "national|1").await?.len(), 3);
    assert_eq!(held(cluster.site(2)).await?, "ABCD");
    Ok(())
}

#[tokio::test]
async fn charts_that_load_tokens_have_sent_are_erased_together_if_they_match() -> Result<()> {
    let cluster = three_hospitals().await?;
    for site in 1..=3 {
        let feed = caller(&cluster, site, "feed", Role::Load)?;
        send(
            &feed,
            chart("A", HERS, &["100", "national|1", "national|2"]),
        )
        .await?;
    }
    assert!(drafts_left_by(&cluster, "A").await?.is_empty());
    assert_eq!(held(cluster.site(3)).await?, "BCD");
    Ok(())
}

#[tokio::test]
async fn an_erasure_is_complete_only_once_the_draft_of_a_likely_match_is_decided() -> Result<()> {
    let cluster = three_hospitals().await?;
    let site = cluster.site(1);
    send(site, chart("A", HERS, &["national|1"])).await?;
    send(cluster.site(2), chart("A", None, &["national|1"])).await?;
    tamsin(cluster.dir(), "erase site-1 A").fails(4, "wait as draft");
    let id = forget_but_for_drafts(&cluster, "A").await?;
    let (erasures, longest_wait) = ([id], Duration::from_secs(2));
    let waiting = site.lookup_after(&erasures, State::Complete);
    assert!(timeout(longest_wait, waiting).await.is_err());
    let erasure = site.erasure(id).await?;
    assert_eq!((erasure.state, erasure.purged_at), (State::Fenced, None));
    assert!(erasure.reason.is_some_and(|it| it.contains("draft")));
    assert_eq!(refusal(site.certificate(id).await), "not-complete");
    assert_eq!(held(site).await?, "BCD");

    while let Some(draft) = site.erasure(id).await?.drafts.first() {
        approve(site, draft, site.draft(draft).await?.review.as_deref()).await?;
    }
    complete(site, &[id]).await?;
    assert_eq!(held(cluster.site(2)).await?, "BCD");

    // The purge is dated by the end of its wait, in the certificate too.
    let purged_at = site.erasure(id).await?.purged_at.unwrap();
    let awaited = cluster.site(2).erase(&ids(&["A"]), State::Complete).await?;
    assert!(purged_at >= site.erasure(awaited[0].id).await?.purged_at.unwrap());
    let file = site.certificate(id).await?;
    let certificate = Signed::<Certificate>::parse(&file)?.content;
    assert_eq!(certificate.summary.purged_at, purged_at.to_string());
    std::fs::write(cluster.dir().join("certificate.json"), file)?;
    tamsin(cluster.dir(), "verify certificate.json --trust trust.json").succeeds();
    Ok(())
}

#[tokio::test]
async fn an_officer_is_no_second_person_to_the_reopened_draft_of_her_own_chart() -> Result<()> {
    let cluster = hospitals(2, Some(0)).await?;
    let (site, elsewhere) = (cluster.site(1), cluster.site(2));
    tamsin(cluster.dir(), "systems declare site-1 national").succeeds();
    let (officer, number) = (caller(&cluster, 1, "ann", Role::Erase)?, ["national|1"]);
    elsewhere.erase(&ids(&number), State::Complete).await?;
    let sent = send(&officer, chart("A", HERS, &number)).await?;
    site.cancel_draft(&sent.drafts[0]).await?;
    let another = caller(&cluster, 2, "ben", Role::Erase)?;
    let again = another.erase(&ids(&number), State::Complete).await?;
    let draft = &again[0].drafts[0];
    let review = site.draft(draft).await?.review;
    let approval = officer.approve_draft(draft, review.as_deref()).await;
    assert_eq!(refusal(approval), "own-draft");
    assert_eq!(held(site).await?, "ABCD");
    Ok(())
}

#[tokio::test]
async fn records_under_a_number_that_nobody_asked_for_are_kept_in_a_draft() -> Result<()> {
    let cluster = three_hospitals().await?;
    send(cluster.site(2), chart("A", HIS, &["national|1"])).await?;
    let erasure = forget(&cluster, "site-2|A").await?;
    assert!(!is_the_number_suppressed(&cluster).await?);
    let site = cluster.site(1);
    let drafts = site.erasure(erasure).await?.drafts;
    assert_eq!(drafts.len(), 1);
    approve(
        site,
        &drafts[0],
        site.draft(&drafts[0]).await?.review.as_deref(),
    )
    .await?;
    assert!(is_the_number_suppressed(&cluster).await?);
    Ok(())
}
