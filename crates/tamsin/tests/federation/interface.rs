//! The routes' names, statuses and JSON, spelt out, so that a change to the shared shapes cannot
//! pass unseen.

use anyhow::Result;
use serde_json::{Value, json};
use tamsin_client::{Client, Method};
use tamsin_records::{ParquetWriter, Stay, to_csv, to_question};
use tamsin_testbed::Spec;

use crate::support::{Region, SMALL_LAYOUT};

const CSV: &str = "text/csv";
const JSON: &str = "application/json";
const PARQUET: &str = "application/vnd.apache.parquet";

/// Expects `status`, and for an error, an RFC 9457 problem.
async fn call(site: &Client, path: &str, body: Option<(&str, Vec<u8>)>, status: u16) -> Value {
    let request = match body {
        Some((kind, body)) => site
            .request(Method::POST, path)
            .header("content-type", kind)
            .body(body),
        None => site.request(Method::GET, path),
    };
    let reply = request.send().await.unwrap();
    let (answered, kind) = (reply.status(), reply.headers()["content-type"].clone());
    let json: Value = reply.json().await.unwrap();
    assert_eq!(answered, status, "{path}: {json}");
    assert_eq!(
        kind,
        if status < 400 {
            JSON
        } else {
            "application/problem+json"
        }
    );
    assert!(status < 400 || json["status"] == status && json["title"].is_string());
    json
}

async fn get(site: &Client, path: &str, status: u16) -> Value {
    call(site, path, None, status).await
}

async fn post(site: &Client, path: &str, body: Value, status: u16) -> Value {
    call(site, path, Some((JSON, body.to_string().into())), status).await
}

#[track_caller]
fn assert_fields(json: &Value, fields: &str) {
    fields
        .split(' ')
        .for_each(|field| assert!(json.get(field).is_some(), "no {field} in {json}"));
}

fn text(json: &Value) -> &str {
    json.as_str().unwrap()
}

fn to_parquet(stay: &Stay) -> Vec<u8> {
    let mut writer = ParquetWriter::new(Vec::new()).unwrap();
    stay.records()
        .for_each(|record| writer.write(record).unwrap());
    writer.finish().unwrap()
}

#[tokio::test]
async fn records_are_stored_once_corrected_by_key_and_refused_whole() -> Result<()> {
    let region = Region::launch(Spec::new(1)).await?;
    let site = region.site(1);
    let send = |lines: &str, status| {
        let body = format!("patient_id,encounter_id,hour,HR,SepsisLabel\n{lines}");
        call(site, "/v1/records", Some((CSV, body.into())), status)
    };
    let counts =
        |stored, unchanged| json!({"stored": stored, "unchanged": unchanged, "suppressed": 0});
    let records = site.status().await?.records;

    assert_eq!(
        send("\"p,1\",e,0,80,0\n\"p,1\",e,9,,1\n", 200).await,
        counts(2, 0)
    );
    assert_eq!(
        send(
            "\"p,1\",e,0,80,0\n\"p,1\",e,9,9999,1\n\"p,1\",e,0,80,0\n",
            200
        )
        .await,
        counts(1, 2)
    );
    assert_eq!(send("", 200).await, counts(0, 0));
    for bad in ["secret,e,1,inf,0", "secret,e,1,fast,0", "secret,e,0,81,0"] {
        let problem = send(&format!("secret,e,0,80,0\n{bad}\n"), 422).await;
        assert!(
            text(&problem["detail"]).contains("row 2, column HR")
                && !problem.to_string().contains("secret")
        );
    }
    call(site, "/v1/records", Some(("text/plain", Vec::new())), 415).await;
    call(
        site,
        "/v1/records",
        Some((PARQUET, b"PAR1 no PAR1".into())),
        422,
    )
    .await;
    assert_eq!(site.status().await?.records, records + 2);

    post(site, "/v1/erasures", json!({"patient_ids": ["gone"]}), 202).await;
    assert_eq!(
        send(
            "gone,e,0,80,0\ngone,e,0,80,0\nnew,e,0,80,0\nnew,e,0,80,0\n",
            200
        )
        .await,
        json!({"stored": 1, "unchanged": 1, "suppressed": 2})
    );

    let stay = region.population.arrival(0).1;
    assert_eq!(
        call(site, "/v1/records", Some((PARQUET, to_parquet(&stay))), 200).await,
        counts(stay.rows.len(), 0)
    );
    assert_eq!(
        call(site, "/v1/records", Some((CSV, to_csv([&stay]))), 200).await,
        counts(0, stay.rows.len())
    );
    Ok(())
}

#[tokio::test]
async fn a_prediction_is_the_same_by_any_route_and_leads_back_to_its_checkpoints() -> Result<()> {
    let region = Region::launch(Spec::new(2).with(SMALL_LAYOUT)).await?;
    let (first, second, stay) = (
        region.site(1),
        region.site(2),
        region.population.held_out(0),
    );
    let status = get(first, "/v1/status", 200).await;
    assert_fields(
        &status,
        "site serving settled model_version patients records records_missing rows_trained",
    );
    assert_fields(&status, "checkpoints checkpoint_bytes hubs_voting");
    assert_eq!(status["records"], region.population.records_at(0));

    let backwards = Stay {
        rows: stay.rows.iter().rev().copied().collect(),
        ..stay.clone()
    };
    let batch = call(
        first,
        "/v1/predict/batch",
        Some((PARQUET, to_parquet(&backwards))),
        200,
    )
    .await;
    for hours in 1..=stay.rows.len() {
        let answer = call(
            first,
            "/v1/predict",
            Some((JSON, to_question(&stay.rows[..hours]))),
            200,
        )
        .await;
        let (risk, model_version) = (
            &batch["risks"][stay.rows.len() - hours],
            &batch["model_version"],
        );
        assert_eq!(
            answer,
            json!({"risk": risk, "model_version": model_version, "shards_serving": 4, "shards_total": 4})
        );
    }
    post(first, "/v1/predict", json!({"hours": []}), 422).await;
    post(
        first,
        "/v1/predict",
        json!({"hours": [{"hour": 1, "Pulse": 90}]}),
        422,
    )
    .await;

    let version = get(
        first,
        &format!("/v1/versions/{}", text(&status["model_version"])),
        200,
    )
    .await;
    assert_eq!(version["sites"][1]["site"], "site-2");
    let path = format!(
        "/v1/contributions/{}",
        text(&version["sites"][1]["contribution"])
    );
    let shard = &get(second, &path, 200).await["shards"][1];
    assert_eq!(
        (
            &shard["shard"],
            &shard["slices"],
            shard["checkpoint"].is_string()
        ),
        (&json!(1), &json!(3), true)
    );
    get(first, &format!("/v1/versions/{}", "0".repeat(64)), 404).await;
    Ok(())
}

#[tokio::test]
async fn an_erasure_has_one_id_everywhere_even_for_a_stranger() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    let (first, second, patient) = (region.site(1), region.site(2), &region.held_by(&[2])[0]);
    let request = json!({"patient_ids": [patient.expose(), "stranger", patient.expose()]});
    let placed = post(second, "/v1/placements", request.clone(), 200).await;
    assert_fields(&placed["placements"][0][0], "shard slice");
    assert_eq!(placed["placements"][1], json!([]));

    let receipts = post(first, "/v1/erasures?wait=complete", request.clone(), 202).await;
    let (id, stranger) = (
        &receipts["erasures"][0]["id"],
        &receipts["erasures"][1]["id"],
    );
    assert_eq!(
        receipts,
        json!({"erasures": ([id, stranger, id].map(|id| json!({"id": id, "state": "complete"})))})
    );
    assert_eq!(
        post(second, "/v1/erasures", request.clone(), 202).await,
        receipts
    );
    assert_eq!(
        post(second, "/v1/placements", request, 200).await,
        json!({"placements": [[], [], []]})
    );

    let mut erasure = get(second, &format!("/v1/erasures/{}", text(id)), 200).await;
    // Only the site that was asked again knows of that.
    let later_requests = erasure.as_object_mut().unwrap().remove("later_requests");
    assert_eq!(later_requests.unwrap().as_array().unwrap().len(), 1);
    // And only the site that took the first request knows who made it.
    assert_eq!(erasure["requested_by"], json!(null));
    erasure["requested_by"] = json!("admin");
    assert_eq!(erasure["waiting_for"], json!([]));
    let times = ["accepted_at", "fenced_at", "completed_at", "due_at"]
        .map(|field| humantime::parse_rfc3339(text(&erasure[field])).unwrap());
    assert!(times.is_sorted());
    assert_eq!(times[3].duration_since(times[0])?.as_secs(), 72 * 3600);
    let lookup = post(
        first,
        "/v1/erasures/lookup",
        json!({"ids": ["nonsense", id, "0".repeat(32)]}),
        200,
    )
    .await;
    assert_eq!(lookup, json!({"erasures": [null, erasure, null]}));
    get(
        first,
        &format!("/v1/erasures/{}/certificate", text(stranger)),
        200,
    )
    .await;
    get(first, &format!("/v1/erasures/{}", "0".repeat(32)), 404).await;

    let late = call(
        first,
        "/v1/records",
        Some((
            CSV,
            "patient_id,encounter_id,hour,SepsisLabel\nstranger,e,0,0".into(),
        )),
        200,
    );
    assert_eq!(
        late.await,
        json!({"stored": 0, "unchanged": 0, "suppressed": 1})
    );
    post(first, "/v1/erasures", json!({"patient_ids": [""]}), 422).await;
    post(
        first,
        "/v1/erasures",
        json!({"patient_ids": vec!["p"; 50_001]}),
        422,
    )
    .await;
    Ok(())
}
