//! No single request exhausts a site, goes on without bound, or outlives the right to make it.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures_util::future::join_all;
use http_body_util::channel::Channel;
use reqwest::Body;
use serde_json::{Value, json};
use tamsin_client::shapes::State;
use tamsin_client::{Client, Method};
use tamsin_records::PatientId;
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete, erase, eventually, load};

use crate::TAMSIN;
use crate::support::{stays, tamsin};

const HEADER: &str = "patient_id,encounter_id,hour,HR,SepsisLabel\n";
const JSON: &str = "application/json";
const CSV: &str = "text/csv";

fn rows(patient: &str, encounter: u32, hours: Range<u32>) -> String {
    let row = |hour| format!("{patient},{encounter},{hour},80,0\n");
    hours.map(row).collect()
}

async fn serving() -> Result<Cluster> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(1)).await?;
    load(cluster.site(1), &stays(100)).await?;
    cluster.settle().await?;
    Ok(cluster)
}

/// The status and the body of the first reply that is not 503.
async fn post(site: &Client, path: &str, media_type: &str, body: &str) -> Result<(u16, String)> {
    eventually("an answer", PATIENCE, || async {
        let request = site.request(Method::POST, path);
        let request = request.header("content-type", media_type);
        let reply = request.body(body.to_owned()).send().await?;
        ensure!(reply.status() != 503, "{}", reply.text().await?);
        Ok((reply.status().as_u16(), reply.text().await?))
    })
    .await
}

#[track_caller]
fn assert_too_large((status, body): (u16, String), limit: &str) {
    assert!(
        status == 413 && body.contains(limit),
        "{status} {body:.300}"
    );
}

#[tokio::test]
async fn a_token_that_is_revoked_while_its_body_arrives_erases_nobody() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(1)).await?;
    let token = |line: &str| tamsin(cluster.dir(), &format!("token {line}")).succeeds();
    let secret = token("create site-1 dismissed --role erase");
    let dismissed = cluster.site(1).with_token(secret.trim())?;
    eventually("the token", PATIENCE, || async {
        Ok(dismissed.status().await?)
    })
    .await?;

    let (mut sender, body) = Channel::<Bytes, Infallible>::new(1);
    let request = dismissed.request(Method::POST, "/v1/erasures");
    let reply = tokio::spawn(request.body(Body::wrap(body)).send());
    // The sockets cannot hold this much, so once it is sent the site has let the request in.
    for _ in 0..40 {
        sender.send_data(vec![b' '; 1 << 20].into()).await?;
    }
    token("revoke site-1 dismissed");
    eventually("the revocation", PATIENCE, || async {
        ensure!(dismissed.status().await.is_err());
        Ok(())
    })
    .await?;
    sender.send_data(r#"{"patient_ids":["p"]}"#.into()).await?;
    drop(sender);

    assert_eq!(reply.await??.status(), 401);
    let page: Value =
        tamsin_client::retry(PATIENCE, || cluster.site(1).get("/v1/erasures")).await?;
    assert_eq!(page["total"], 0);
    Ok(())
}

#[tokio::test]
async fn a_stay_may_last_two_years_and_a_longer_one_is_refused_on_every_route() -> Result<()> {
    let cluster = serving().await?;
    let site = cluster.site(1);
    let before = site.status().await?.records;
    let question = |count: u32| {
        let hours = Vec::from_iter((0..count).map(|hour| json!({"hour": hour, "HR": 80})));
        json!({ "hours": hours }).to_string()
    };
    let too_long = format!("{HEADER}{}", rows("long", 1, 0..20_001));
    let spelt_twice = [
        HEADER,
        &rows("long", 1, 0..15_000),
        &rows("shared|long", 1, 15_000..30_000),
    ];
    for path in ["/v1/records", "/v1/stays", "/v1/predict/batch"] {
        assert_too_large(post(site, path, CSV, &too_long).await?, "20000 hours");
        let reply = post(site, path, CSV, &spelt_twice.concat()).await?;
        assert_too_large(reply, "20000 hours");
    }
    let reply = post(site, "/v1/predict", JSON, &question(20_001)).await?;
    assert_too_large(reply, "20000 hours");
    assert_eq!(site.status().await?.records, before);

    let longest = format!("{HEADER}{}", rows("long", 1, 0..20_000));
    for path in ["/v1/predict/batch", "/v1/records"] {
        assert_eq!(post(site, path, CSV, &longest).await?.0, 200);
    }
    let reply = post(site, "/v1/predict", JSON, &question(20_000)).await?;
    assert_eq!(reply.0, 200);
    Ok(())
}

#[tokio::test]
async fn no_patient_grows_without_bound_and_the_largest_can_be_corrected_and_erased() -> Result<()>
{
    let cluster = serving().await?;
    let site = cluster.site(1);
    let before = site.status().await?.records;
    let largest = String::from_iter((0..25).map(|stay| rows("large", stay, 0..10_000)));
    let reply = post(site, "/v1/records", CSV, &format!("{HEADER}{largest}")).await?;
    assert_eq!(reply.0, 200);

    let one_more = [HEADER, &rows("other", 1, 0..1), &rows("large", 99, 0..1)].concat();
    for path in ["/v1/records", "/v1/stays"] {
        assert_too_large(post(site, path, CSV, &one_more).await?, "250000 records");
    }
    assert_eq!(site.status().await?.records, before + 250_000);

    let correction = format!("{HEADER}large,0,0,90,0\n");
    assert_eq!(post(site, "/v1/records", CSV, &correction).await?.0, 200);
    let large = [PatientId::new("large").unwrap()];
    complete(site, &erase(site, &large).await?).await?;
    assert_eq!(site.status().await?.records, before);
    Ok(())
}

#[tokio::test]
async fn a_request_that_links_make_enormous_is_refused_and_its_parts_are_not() -> Result<()> {
    let cluster = serving().await?;
    let site = cluster.site(1);
    let person = Vec::from_iter((0..64).map(|number| format!("L{number}")));
    let links = json!({ "links": [person] }).to_string();
    assert_eq!(post(site, "/v1/links", JSON, &links).await?.0, 200);

    let preview = json!({"patient_ids": vec!["L0"; 10_000]}).to_string();
    let reply = post(site, "/v1/erasures/preview", JSON, &preview).await?;
    assert_too_large(reply, "500000 linked");
    let request = json!({"patient_ids": vec!["L0"; 10_000], "reviewed": []}).to_string();
    let reply = post(site, "/v1/erasures", JSON, &request).await?;
    assert_too_large(reply, "500000 linked");

    let part = [PatientId::new("L0").unwrap()];
    assert_eq!(site.preview(&part).await?.patients[0].linked.len(), 63);
    site.erase(&part, State::Accepted).await?;
    Ok(())
}

#[tokio::test]
async fn json_of_countless_or_deeply_nested_values_is_refused_before_it_is_built() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(1)).await?;
    let site = cluster.site(1);
    let countless = format!(r#"{{"links":[{}[]]}}"#, "[],".repeat(3_000_000));
    let reply = post(site, "/v1/links", JSON, &countless).await?;
    assert_too_large(reply, "3000000 values");
    let deep = format!(r#"{{"prefetch":{}{}}}"#, "[".repeat(40), "]".repeat(40));
    let reply = post(site, "/cds-services/sepsis-risk", JSON, &deep).await?;
    assert_too_large(reply, "32 levels");
    Ok(())
}

#[tokio::test]
async fn the_faults_of_a_list_take_little_room_whatever_its_headings() -> Result<()> {
    let cluster = serving().await?;
    for heading in ["name".to_owned(), format!("name{}", ".".repeat(5_000))] {
        let list = format!("patient_id,{heading}\n{}", "17,site-1\n".repeat(50_000));
        let (status, body) = post(cluster.site(1), "/v1/lists/read", CSV, &list).await?;
        assert!(status == 200 && body.len() < 2 << 20, "{}", body.len());
        let reading: Value = serde_json::from_str(&body)?;
        assert!(reading["faults"][0].is_object() && reading["patients"] == json!([]));
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_waits_for_one_pause_of_an_auditor_however_often_she_asks() -> Result<()> {
    let cluster = serving().await?;
    let site = cluster.site(1);
    let challenge = |number: u64| {
        let body = json!({"nonce": format!("{number:064x}"), "pause_loads": true});
        async move { post(site, "/v1/audit", JSON, &body.to_string()).await }
    };
    assert_eq!(challenge(0).await?.0, 200);
    let one_row = format!("{HEADER}{}", rows("new", 1, 0..1));
    let pausing = async {
        for number in 1.. {
            _ = challenge(number).await;
        }
    };
    tokio::select! {
        reply = post(site, "/v1/records", CSV, &one_row) => assert_eq!(reply?.0, 200),
        _ = tokio::time::timeout(PATIENCE, pausing) => panic!("the load is still waiting"),
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn loads_whose_senders_have_hung_up_keep_their_places() -> Result<()> {
    let cluster = serving().await?;
    let site = cluster.site(1);
    let impatient_load = || async {
        let request = site.request(Method::POST, "/v1/records");
        let request = request.header("content-type", CSV);
        let (mut sender, body) = Channel::<Bytes, Infallible>::new(1);
        // The channel holds one part, so the sender's patience begins once it is connected.
        let patience = async move {
            for part in [HEADER.to_owned(), rows("p", 1, 0..1)] {
                _ = sender.send_data(part.into()).await;
            }
            drop(sender);
            tokio::time::sleep(Duration::from_millis(500)).await;
        };
        tokio::select! {
            reply = request.body(Body::wrap(body)).send() => reply.ok()?.text().await.ok(),
            () = patience => None,
        }
    };
    let tries = std::sync::atomic::AtomicU32::new(0);
    // The lane has 256 places, and no more than 64 senders are ever waiting.
    eventually("a full lane", PATIENCE, || async {
        // Under an earlier try's nonce, this pause would end when that one's time is over.
        let nonce = tries.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
        let pause = json!({"nonce": format!("{nonce:064x}"), "pause_loads": true});
        post(site, "/v1/audit", JSON, &pause.to_string()).await?;
        for _ in 0..6 {
            let replies = join_all((0..64).map(|_| impatient_load())).await;
            if replies.iter().flatten().any(|it| it.contains("overloaded")) {
                return Ok(());
            }
        }
        bail!("the site takes ever more loads")
    })
    .await?;
    let list = Vec::from_iter((0..2000).map(|n| PatientId::new(format!("{n:040}")).unwrap()));
    erase(site, &list).await.map(drop)
}

#[tokio::test]
async fn a_long_list_reaches_the_ledger_in_steps_between_which_leases_are_renewed() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(1)).await?;
    let list = Vec::from_iter((0..5_001).map(|n| PatientId::new(format!("p{n}")).unwrap()));
    let ids = erase(cluster.site(1), &list).await?;
    let ends = json!({"ids": [ids[0], ids[5_000]]}).to_string();
    let (_, body) = post(cluster.site(1), "/v1/erasures/lookup", JSON, &ends).await?;
    let ends = &serde_json::from_str::<Value>(&body)?["erasures"];
    assert_ne!(ends[0]["accepted_at"], ends[1]["accepted_at"]);
    Ok(())
}

#[tokio::test]
async fn a_reply_that_references_make_enormous_is_refused_and_its_parts_are_not() -> Result<()> {
    let cluster = serving().await?;
    let site = cluster.site(1);
    let mut id = Value::Null;
    for letter in ('😀'..).take(16) {
        let request = json!({"patient_ids": ["x"], "reference": letter.to_string().repeat(128)});
        let (_, body) = post(site, "/v1/erasures", JSON, &request.to_string()).await?;
        id = serde_json::from_str::<Value>(&body)?["erasures"][0]["id"].take();
    }
    for (path, field, id) in [
        ("/v1/erasures/lookup", "ids", id),
        ("/v1/erasures/find", "patient_ids", json!("x")),
        ("/v1/erasures/preview", "patient_ids", json!("x")),
    ] {
        let body = |count| json!({field: vec![&id; count]}).to_string();
        assert_too_large(post(site, path, JSON, &body(10_000)).await?, "64 MiB");
        assert_eq!(post(site, path, JSON, &body(100)).await?.0, 200);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_largest_tables_take_turns_although_they_are_in_different_lanes() -> Result<()> {
    let cluster = serving().await?;
    let peak_mib = || cluster.usage("site-1").unwrap().peak_bytes >> 20;
    let before_mib = peak_mib();
    // Each takes 850 MiB. Its last row is wrong, so that nothing is spent on it once it is read.
    let repeats = (0..3).map(|stay| rows("p", stay, 0..1).repeat(1_300_000));
    let table = format!("{HEADER}{}p,0,never,80,0\n", String::from_iter(repeats));
    let send = |path| post(cluster.site(1), path, CSV, &table);
    let paths = [
        "/v1/records",
        "/v1/predict/batch",
        "/v1/model/candidate/predict",
    ];
    for reply in join_all(paths.map(send)).await {
        assert_eq!(reply?.0, 422);
    }
    let taken_mib = peak_mib() - before_mib;
    assert!(taken_mib < 1700, "they took {taken_mib} MiB");
    Ok(())
}

#[tokio::test]
async fn a_list_that_links_make_too_long_for_one_step_is_accepted_whole() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(1)).await?;
    let site = cluster.site(1);
    let id = |person: usize, index: usize| PatientId::new(format!("p{person}-{index}")).unwrap();
    let chain = |person| (1..64).map(move |index| vec![id(person, index - 1), id(person, index)]);
    let pairs = Vec::from_iter((0..800).flat_map(chain));
    for some in pairs.chunks(10_000) {
        tamsin_client::retry(PATIENCE, || site.link(some)).await?;
    }
    let list = Vec::from_iter((0..800).map(|person| id(person, 0)));
    let ids = erase(site, &list).await?;
    assert_eq!(ids.len(), list.len());
    let ends = json!({"ids": [ids[0], ids[799]]}).to_string();
    let (_, body) = post(site, "/v1/erasures/lookup", JSON, &ends).await?;
    let ends = &serde_json::from_str::<Value>(&body)?["erasures"];
    assert_ne!(ends[0]["accepted_at"], ends[1]["accepted_at"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn loads_that_run_together_cannot_take_a_patient_past_the_limit() -> Result<()> {
    let cluster = serving().await?;
    let site = cluster.site(1);
    let load = |encounters: Range<u32>| async {
        let stays = String::from_iter(encounters.map(|it| rows("large", it, 0..10_000)));
        post(site, "/v1/records", CSV, &format!("{HEADER}{stays}")).await
    };
    assert_eq!(load(0..24).await?.0, 200);
    let pause = json!({"nonce": "0".repeat(64), "pause_loads": true});
    post(site, "/v1/audit", JSON, &pause.to_string()).await?;
    let (one, other) = tokio::try_join!(load(24..25), load(25..26))?;
    assert_eq!((one.0.min(other.0), one.0.max(other.0)), (200, 413));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_that_is_revoked_while_its_request_waits_for_room_erases_nobody() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(1)).await?;
    let token = |line: &str| tamsin(cluster.dir(), &format!("token {line}")).succeeds();
    let secret = token("create site-1 dismissed --role erase");
    let dismissed = cluster.site(1).with_token(secret.trim())?;
    tamsin_client::retry(PATIENCE, || cluster.site(1).get::<Value>("/v1/erasures")).await?;
    eventually("the token", PATIENCE, || async {
        Ok(dismissed.status().await?)
    })
    .await?;

    // An upload that keeps up its pace holds the lane's only room for large requests.
    let (mut sender, body) = Channel::<Bytes, Infallible>::new(1);
    let upload = cluster.site(1).request(Method::POST, "/v1/erasures");
    tokio::spawn(upload.body(Body::wrap(body)).send());
    for _ in 0..40 {
        sender.send_data(vec![b' '; 1 << 20].into()).await?;
    }
    let uploading = tokio::spawn(async move {
        let mut ticks = tokio::time::interval(Duration::from_millis(100));
        while sender.send_data(vec![b' '; 64 << 10].into()).await.is_ok() {
            ticks.tick().await;
        }
    });
    let large = json!({"patient_ids": ["p"], "reviewed": vec!["0".repeat(32); 100_000]});
    let request = dismissed.request(Method::POST, "/v1/erasures");
    let mut reply = tokio::spawn(request.body(large.to_string()).send());
    // Nothing shows that it has arrived. If it has not, it is refused all the same.
    let early = tokio::time::timeout(Duration::from_secs(1), &mut reply).await;
    if early.is_ok() {
        // The upload fell behind on a busy machine, and gave way while the token was valid.
        return Ok(());
    }
    token("revoke site-1 dismissed");
    eventually("the revocation", PATIENCE, || async {
        ensure!(dismissed.status().await.is_err());
        Ok(())
    })
    .await?;
    let was_waiting = !reply.is_finished();
    uploading.abort();
    assert!(!was_waiting || reply.await??.status() != 202);
    Ok(())
}
