//! The edge of a site: who gets in, what a refusal looks like, and what happens under overload.

use std::collections::BTreeMap;
use std::convert::Infallible;

use bytes::Bytes;
use http_body_util::channel::Channel;
use reqwest::{Body, RequestBuilder, Response};
use serde_json::{Value, json};
use tamsin_client::shapes::{BODY_BYTES_MAX, IDS_MAX, Problem, State};
use tamsin_client::{Client, Method};
use tamsin_node::access::{self, Role};
use tamsin_records::{Format, ParquetWriter, PatientId, Row, Stay};
use tamsin_testbed::{Cluster, Spec};
use tokio::task::JoinSet;

const JSON: &str = "application/json";
const CSV: &str = "text/csv";

fn stay(patient: &str, hours: u32, septic: bool) -> Stay {
    let row = |hour| {
        let mut row = Row {
            label: Some(septic),
            ..Row::empty(hour)
        };
        row.values[0] = (70 + 50 * u32::from(septic) + hour % 9) as f32;
        row
    };
    Stay {
        patient: PatientId::new(patient).unwrap(),
        encounter: "1".into(),
        admitted: None,
        rows: (1..=hours).map(row).collect(),
    }
}

async fn serving() -> Cluster {
    let cluster = Cluster::launch(crate::TAMSIN, Spec::new(1)).await.unwrap();
    let stays: Vec<Stay> = (0..40)
        .map(|number| stay(&format!("p{number}"), 8, number % 4 == 0))
        .collect();
    tamsin_client::retry(tamsin_testbed::PATIENCE, || {
        cluster.site(1).load_stays(&stays)
    })
    .await
    .unwrap();
    cluster.settle().await.unwrap();
    cluster
}

fn post(site: &Client, path: &str, media_type: &str, body: impl Into<Body>) -> RequestBuilder {
    site.request(Method::POST, path)
        .header("content-type", media_type)
        .body(body)
}

async fn problem(response: Response) -> Problem {
    assert_eq!(
        response.headers()["content-type"],
        "application/problem+json",
        "{response:?}"
    );
    let status = response.status().as_u16();
    let problem: Problem = response.json().await.unwrap();
    assert_eq!(problem.status, status);
    problem
}

/// Each route in the served OpenAPI document, so that a new one cannot be forgotten here.
#[tokio::test]
async fn each_route_admits_only_its_roles() {
    let cluster = Cluster::launch(crate::TAMSIN, Spec::new(1)).await.unwrap();
    let site = cluster.site(1);
    let mut callers = vec![(
        "stranger".to_owned(),
        site.with_token("tamsin_guess").unwrap(),
    )];
    for role in [
        Role::Predict,
        Role::Load,
        Role::Index,
        Role::Erase,
        Role::Audit,
    ] {
        let token = access::create(
            &cluster.dir().join("site-1"),
            &role.to_string(),
            &[role],
            None,
        )
        .unwrap();
        callers.push((role.to_string(), site.with_token(&token).unwrap()));
    }

    let document: Value = site.get("/openapi.json").await.unwrap();
    let mut admitted = BTreeMap::<String, Vec<String>>::new();
    for (path, methods) in document["paths"].as_object().unwrap() {
        for method in methods
            .as_object()
            .unwrap()
            .keys()
            .map(|method| method.to_uppercase())
        {
            let mut names = Vec::new();
            for (name, caller) in &callers {
                let request = caller
                    .request(method.parse().unwrap(), &path.replace(['{', '}'], ""))
                    .body("?");
                if ![401, 403].contains(&request.send().await.unwrap().status().as_u16()) {
                    names.push(name.as_str());
                }
            }
            admitted
                .entry(names.join(" "))
                .or_default()
                .push(format!("{method} {path}"));
        }
    }

    let mut check =
        |callers: &str, routes: &[&str]| assert_eq!(admitted.remove(callers).unwrap(), routes);
    check(
        "stranger predict load index erase audit",
        &["GET /cds-services", "GET /healthz", "GET /readyz"],
    );
    check(
        "predict load index erase audit",
        &[
            "GET /metrics",
            "GET /v1/columns",
            "GET /v1/me",
            "GET /v1/status",
            "GET /v1/systems",
        ],
    );
    check(
        "predict",
        &[
            "POST /cds-services/sepsis-risk",
            "POST /v1/predict",
            "POST /v1/predict/batch",
        ],
    );
    check(
        "load",
        &["POST /v1/records", "POST /v1/stays", "POST /v1/systems/use"],
    );
    check(
        "load index erase",
        &[
            "POST /v1/charts",
            "POST /v1/links",
            "POST /v1/links/withdraw",
        ],
    );
    check(
        "erase",
        &[
            "POST /v1/drafts/approve",
            "POST /v1/drafts/cancel",
            "POST /v1/drafts/{id}/approve",
            "POST /v1/drafts/{id}/cancel",
            "POST /v1/erasure-lists",
            "POST /v1/erasures",
            "POST /v1/erasures/preview",
            "POST /v1/erasures/stays",
            "POST /v1/erasures/stays/preview",
            "POST /v1/recovery/lost",
            "POST /v1/registries/{name}/decisions",
            "POST /v1/registries/{name}/departures/name",
            "POST /v1/registries/{name}/list",
            "POST /v1/retention/limit",
            "POST /v1/retention/preview",
        ],
    );
    // All else can show which hospitals hold a patient, or is for admins.
    assert!(
        admitted
            .keys()
            .all(|callers| ["erase audit", "audit", ""].contains(&callers.as_str())),
        "{admitted:?}"
    );
}

#[tokio::test]
async fn every_refusal_is_a_problem_that_quotes_nothing() {
    let cluster = Cluster::launch(crate::TAMSIN, Spec::new(1)).await.unwrap();
    let site = cluster.site(1);
    let get = |path: &str| site.request(Method::GET, path);
    let erase = |body: Value| post(site, "/v1/erasures", JSON, body.to_string());
    let table =
        "patient_id,encounter_id,hour,HR,SepsisLabel\nMRN-4711,1,1,80,0\nMRN-4711,1,2,4711x,0\n";
    let refusals = [
        (
            400,
            post(site, "/v1/erasures", JSON, r#"{"patient_ids": ["MRN-4711""#),
        ),
        (
            400,
            post(
                site,
                "/v1/erasures?wait=4711",
                JSON,
                r#"{"patient_ids": []}"#,
            ),
        ),
        (400, erase(json!([["MRN-4711"]]))),
        (
            401,
            site.with_token("4711")
                .unwrap()
                .request(Method::GET, "/v1/status"),
        ),
        (404, get("/v1/patients/MRN-4711")),
        (404, get("/v1/erasures/MRN-4711")),
        (404, get(&format!("/v1/erasures/{}", "4711".repeat(8)))),
        (404, get(&format!("/v1/versions/{}", "4711".repeat(16)))),
        (405, get("/v1/records")),
        (
            413,
            post(site, "/v1/records", CSV, vec![b'a'; BODY_BYTES_MAX + 1]),
        ),
        (415, post(site, "/v1/records", JSON, table)),
        (
            415,
            post(site, "/v1/records", CSV, table).header("content-encoding", "gzip"),
        ),
        (415, post(site, "/v1/predict", CSV, table)),
        (422, post(site, "/v1/records", CSV, table)),
        (
            422,
            post(
                site,
                "/v1/predict",
                JSON,
                r#"{"hours": [{"hour": "4711", "HR": 92}]}"#,
            ),
        ),
        (422, erase(json!({"patient_ids": [4711]}))),
        (422, erase(json!({"patient_ids": ["MRN-4711", ""]}))),
        (
            422,
            erase(json!({"patient_ids": vec!["MRN-4711"; IDS_MAX + 1]})),
        ),
        (
            503,
            post(
                site,
                "/v1/predict",
                JSON,
                r#"{"hours": [{"hour": 1, "HR": 4711}]}"#,
            ),
        ),
    ];
    for (status, request) in refusals {
        let problem = problem(request.send().await.unwrap()).await;
        assert!(
            problem.status == status && !format!("{problem:?}").contains("4711"),
            "{status}: {problem:?}"
        );
    }
    assert!(!cluster.log("site-1").contains("MRN-4711"));
    assert_eq!(site.status().await.unwrap().records, 0);
    assert_eq!(site.get::<Value>("/v1/erasures").await.unwrap()["total"], 0);
}

#[tokio::test]
async fn a_full_lane_turns_away_only_its_own_kind() {
    const PLACES: usize = 64;
    let cluster = serving().await;
    let (site, probe) = (cluster.site(1), stay("probe", 3, false));

    // One more batch than there are places, each with a body that does not end.
    let (mut senders, mut replies) = (Vec::new(), JoinSet::new());
    for _ in 0..=PLACES {
        let (mut sender, body) = Channel::<Bytes, Infallible>::new(1);
        sender
            .send_data("patient_id,encounter_id,hour\np,1,1\n".into())
            .await
            .unwrap();
        senders.push(sender);
        replies.spawn(post(site, "/v1/predict/batch", CSV, Body::wrap(body)).send());
    }
    let turned_away = replies.join_next().await.unwrap().unwrap().unwrap();
    assert_eq!(turned_away.headers()["retry-after"], "1");
    assert_eq!(
        problem(turned_away).await.kind,
        "urn:tamsin:problem:overloaded"
    );

    site.predict(&probe.rows).await.unwrap();
    site.erase(&[probe.patient], State::Accepted).await.unwrap();
    drop(senders);
    assert!(
        replies
            .join_all()
            .await
            .into_iter()
            .all(|reply| reply.unwrap().status() == 200)
    );
}

#[tokio::test]
async fn a_small_file_of_many_rows_is_given_more_room() {
    let cluster = serving().await;
    let stays = vec![stay("same", 1, false); 200_000];
    let mut file = ParquetWriter::new(Vec::new()).unwrap();
    stays
        .iter()
        .flat_map(Stay::records)
        .for_each(|record| file.write(record).unwrap());
    let file = file.finish().unwrap();
    assert!(
        file.len() < stays.len(),
        "it is meant to inflate, but has {} bytes",
        file.len()
    );

    let batch = cluster
        .site(1)
        .predict_batch(Format::Parquet, file)
        .await
        .unwrap();
    let single = cluster.site(1).predict(&stays[0].rows).await.unwrap();
    assert!(batch.risks == vec![single.risk; stays.len()]);
}
