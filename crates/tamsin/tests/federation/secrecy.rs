//! Who may ask what, and where ids and measurements never go.

use std::fs;
use std::sync::{Arc, Mutex};

use anyhow::{Result, bail};
use reqwest::Method;
use serde_json::{Value, json};
use tamsin_client::{Client, Error, retry};
use tamsin_node::link::{self, FrameReader, FrameWriter, Listener};
use tamsin_node::{Node, SiteConfig};
use tamsin_records::{MEASUREMENT_COUNT, PatientId, Row, Stay, to_csv};
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete, erase, load};

use crate::TAMSIN;
use crate::support::{stays, tamsin};

const PATIENT: &str = "MRN-planted-70319";
const ENCOUNTER: &str = "visit-planted-91248";

/// A stay in which every value is one that nothing else would produce.
fn planted() -> Stay {
    let row = |hour| {
        let mut values = [f32::NAN; MEASUREMENT_COUNT];
        (values[0], values[3]) = (81.37291 + hour as f32, 113.58173 + hour as f32);
        Row {
            hour,
            values,
            label: Some(hour > 10),
        }
    };
    Stay {
        patient: PatientId::new(PATIENT).unwrap(),
        encounter: ENCOUNTER.into(),
        admitted: None,
        rows: (1..=12).map(row).collect(),
    }
}

fn contains(bytes: &[u8], needle: &[u8]) -> bool {
    bytes.windows(needle.len()).any(|window| window == needle)
}

/// What `bytes` give away of the planted stay.
fn leaks(bytes: &[u8]) -> Vec<String> {
    let values: Vec<f32> = planted()
        .rows
        .iter()
        .flat_map(|row| row.values)
        .filter(|value| !value.is_nan())
        .collect();
    let ids = [PATIENT, ENCOUNTER]
        .into_iter()
        .flat_map(|id| [id.into(), hex::encode(id)]);
    let texts = ids.chain(values.iter().map(|value| value.to_string()[..7].into()));
    let mut leaks: Vec<String> = texts
        .filter(|text: &String| contains(bytes, text.as_bytes()))
        .collect();
    let in_binary = |value: &&f32| {
        let forms = [
            &value.to_le_bytes()[..],
            &value.to_be_bytes(),
            &f64::from(**value).to_le_bytes(),
        ];
        forms.iter().any(|form| contains(bytes, form))
    };
    // Any four bytes turn up by chance in a few gigabytes, so one or two prove nothing.
    let binary = values.iter().filter(in_binary).count();
    leaks.extend((binary > 4).then(|| format!("{binary} values in binary")));
    leaks
}

#[test]
fn the_search_for_leaks_finds_them() {
    assert_eq!(leaks(&to_csv(&[planted()])).len(), 2 + 24);
    let one_column: Vec<u8> = planted()
        .rows
        .iter()
        .flat_map(|row| row.values[0].to_le_bytes())
        .collect();
    assert_eq!(leaks(&one_column), ["12 values in binary"]);
}

/// Stands between a site and the hub with the keys of both, and keeps all that the site says.
async fn tap(cluster: &Cluster, name: &str) -> Result<Arc<Mutex<Vec<u8>>>> {
    async fn relay(
        mut from: FrameReader,
        mut to: FrameWriter,
        note: impl Fn(&[u8]),
    ) -> std::io::Result<()> {
        while let Some(frame) = from.recv().await? {
            note(&frame);
            to.feed(&frame).await?;
            to.flush().await?;
        }
        Ok(())
    }
    let Node::Hub(hub) = Node::open(&cluster.dir().join("hub-1"))? else {
        bail!("not a hub")
    };
    let site = SiteConfig::open(&cluster.dir().join(name))?;
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &hub.signing_key).await?;
    let address = listener.local_addr()?.to_string();
    cluster.edit(name, "site.toml", |settings| {
        settings.replace(&site.hubs[0], &address)
    })?;
    let heard = Arc::new(Mutex::new(Vec::new()));
    let record = Arc::clone(&heard);
    tokio::spawn(async move {
        loop {
            let (_, from_site, to_site) = listener.accept().await;
            let Ok((from_hub, to_hub)) = link::dial(&site, 1).await else {
                continue;
            };
            tokio::select! {
                _ = relay(from_site, to_hub, |frame| record.lock().unwrap().extend(frame)) => {}
                _ = relay(from_hub, to_site, |_| ()) => {}
            }
        }
    });
    Ok(heard)
}

#[tokio::test]
async fn hubs_are_sent_no_id_no_record_and_no_key() -> Result<()> {
    for learner in ["ridge", "mlp"] {
        let cluster = Cluster::init(
            TAMSIN,
            Spec::new(2).with(["--learner", learner, "--shards=2", "--slices=2"]),
        )?;
        let taps = [
            tap(&cluster, "site-1").await?,
            tap(&cluster, "site-2").await?,
        ];
        cluster.start_all().await?;
        // Alone at one hospital, where nobody else's records could mask it.
        load(cluster.site(1), &[planted()]).await?;
        load(cluster.site(2), &[stays(10), vec![planted()]].concat()).await?;
        cluster.settle().await?;
        cluster.site(1).predict(&planted().rows).await?;
        let ids = erase(cluster.site(1), &[planted().patient]).await?;
        complete(cluster.site(2), &ids).await?;
        retry(PATIENCE, || cluster.site(2).certificate(ids[0])).await?;

        for (tap, name) in taps.iter().zip(["site-1", "site-2"]) {
            let heard = tap.lock().unwrap();
            assert!(
                contains(&heard, &ids[0].0) && heard.len() > 4_000,
                "the tap missed the pseudonym or the model"
            );
            assert_eq!(leaks(&heard), [""; 0]);
            for file in ["pseudonym.key", "secret.key", "identity.key"] {
                let key = fs::read_to_string(cluster.dir().join(name).join(file))?;
                assert!(!contains(&heard, &hex::decode(key.trim())?), "{file}");
            }
        }
    }
    Ok(())
}

/// The status and the text of a reply.
async fn call(
    site: &Client,
    method: Method,
    path: &str,
    media_type: &str,
    body: &str,
) -> Result<(u16, String)> {
    let request = site
        .request(method, path)
        .header("content-type", media_type)
        .body(body.to_owned());
    match site.send(request).await {
        Ok(reply) => Ok((200, String::from_utf8_lossy(&reply).into())),
        Err(Error::Refused { problem, .. }) => {
            Ok((problem.status, serde_json::to_string(&problem)?))
        }
        Err(error) => Err(error.into()),
    }
}

/// Every method and path in the site's own OpenAPI document, and whether it is declared to need a
/// token.
async fn routes(site: &Client) -> Result<Vec<(Method, String, bool)>> {
    let document: Value = site.get("/openapi.json").await?;
    let mut routes = Vec::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            routes.push((
                method.to_uppercase().parse()?,
                path.clone(),
                operation.get("security").is_some(),
            ));
        }
    }
    Ok(routes)
}

fn fill(path: &str, parameter: &str) -> String {
    path.split('/')
        .map(|part| {
            if part.starts_with('{') {
                parameter
            } else {
                part
            }
        })
        .collect::<Vec<_>>()
        .join("/")
}

#[tokio::test]
async fn no_log_metric_or_error_quotes_an_id_or_a_measurement() -> Result<()> {
    let spec = Spec {
        env: vec![("TAMSIN_LOG".into(), "debug".into())],
        ..Spec::new(1)
    };
    let cluster = Cluster::launch(TAMSIN, spec).await?;
    let (site, value) = (cluster.site(1), planted().rows[0].values[0]);
    load(site, &[planted()]).await?;
    cluster.settle().await?;
    site.explain(&planted().rows).await?;
    site.placements(&[planted().patient]).await?;

    let header = "patient_id,encounter_id,hour,HR,SepsisLabel\n";
    let row = format!("{PATIENT},{ENCOUNTER},1,{value},0\n");
    let tables = [
        row.clone(),
        format!("{header}{row}{PATIENT},{ENCOUNTER},1,{value}1e1,0\n"),
        format!("{header}{value},{ENCOUNTER},{PATIENT},1,0\n"),
        format!("{header}{PATIENT},{ENCOUNTER},1,{value}x,0\n"),
        format!("{header}{PATIENT},{ENCOUNTER},1,1,{value}\n"),
        format!("{header}{},{ENCOUNTER},1,{value},0\n", PATIENT.repeat(10)),
        format!("{header}{PATIENT},{ENCOUNTER},{value}\n"),
        // A file with bare carriage returns, or none at all, reads as one long header.
        format!("{},{row}", header.trim()),
    ];
    let objects = [
        json!(PATIENT),
        json!({"patient_ids": PATIENT, "ids": value, "hours": PATIENT, "valid_for_seconds": value}),
        json!({"patient_ids": [PATIENT, value], "hours": [{"hour": value}]}),
        json!({"patient_ids": [PATIENT.repeat(10)], "hours": [{"hour": 1, "HR": PATIENT}]}),
        json!({"hours": [{"hour": 1, PATIENT: value}]}),
        json!({"hook": PATIENT, "context": {"patientId": PATIENT}, "prefetch": {"patient": value}}),
    ];
    let mut bodies: Vec<_> = tables
        .iter()
        .map(|table| ("text/csv", table.clone()))
        .collect();
    bodies.extend(
        objects
            .iter()
            .map(|object| ("application/json", object.to_string())),
    );
    bodies.extend([
        ("application/json", row.clone()),
        ("application/vnd.apache.parquet", row),
        (PATIENT, "".into()),
    ]);

    let mut refusals = 0;
    for (method, path, _) in
        routes(site)
            .await?
            .into_iter()
            .chain([(Method::GET, "/{}".into(), false)])
    {
        assert!(!path.contains("patient"), "{path} would put an id in a URL");
        for query in [String::new(), format!("?wait={PATIENT}&offset={value}")] {
            for (media_type, body) in &bodies {
                let url = fill(&path, PATIENT) + &query;
                let (status, mut reply) =
                    call(site, method.clone(), &url, media_type, body).await?;
                // This route's purpose is to hand a list's ids back. Its faults must still quote none.
                if path == "/v1/lists/read" && status == 200 {
                    let mut list: serde_json::Value = reply.parse()?;
                    list["patients"].take();
                    reply = list.to_string();
                }
                assert_eq!(
                    leaks(reply.as_bytes()),
                    [""; 0],
                    "{method} {path} said {reply}"
                );
                refusals += u32::from(status >= 400);
            }
        }
    }
    assert!(refusals > 100);
    complete(site, &erase(site, &[planted().patient]).await?).await?;
    let (_, metrics) = call(site, Method::GET, "/metrics", "", "").await?;
    for text in [metrics, cluster.log("site-1"), cluster.log("hub-1")] {
        assert!(text.contains("tamsin"));
        assert_eq!(leaks(text.as_bytes()), [""; 0]);
    }
    Ok(())
}

#[tokio::test]
async fn a_token_opens_what_its_role_allows_until_it_is_revoked() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(2)).await?;
    let admin = cluster.site(1);
    let bearer = |role| {
        admin.with_token(
            &tamsin(
                cluster.dir(),
                &format!("token create site-1 {role}-user --role {role}"),
            )
            .succeeds(),
        )
    };
    let foreign = admin.with_token_file(&cluster.dir().join("site-2/admin.token"))?;
    let anonymous = Client::new(admin.url(), &cluster.dir().join("ca.pem"))?;
    let (predictor, loader, eraser, auditor) = (
        bearer("predict")?,
        bearer("load")?,
        bearer("erase")?,
        bearer("audit")?,
    );

    // Every route that is not named here, present or future, is closed to the roles that may not
    // learn who holds whom.
    let for_all = [
        "/v1/status",
        "/v1/me",
        "/v1/systems",
        "/v1/columns",
        "/metrics",
    ];
    let for_predictors = [
        "/v1/predict",
        "/v1/predict/batch",
        "/cds-services/sepsis-risk",
    ];
    let for_admins = [
        "/v1/invitations",
        "/v1/sites",
        "/v1/model",
        "/v1/recovery",
        "/v1/systems",
        "/v1/records/write-off",
        "/v1/records/known",
        "/v1/workers/write-off",
    ];
    for (method, path, guarded) in routes(admin).await? {
        let status = async |site| {
            call(site, method.clone(), &fill(&path, "0"), "", "")
                .await
                .unwrap()
                .0
        };
        assert_eq!(
            guarded,
            !["/healthz", "/readyz", "/cds-services"].contains(&&*path),
            "{path}"
        );
        if guarded {
            assert_eq!(
                [status(&anonymous).await, status(&foreign).await],
                [401; 2],
                "{path}"
            );
            let open = method == Method::GET && for_all.contains(&&*path);
            assert_eq!(
                status(&predictor).await != 403,
                open || for_predictors.contains(&&*path),
                "{path}"
            );
            assert_eq!(
                status(&loader).await != 403,
                open || ["/v1/records", "/v1/stays", "/v1/charts", "/v1/systems/use"]
                    .contains(&&*path)
                    || path.starts_with("/v1/links"),
                "{path}"
            );
            // An officer, and not only an admin, confirms the erasures that a ledger has lost.
            let governs = path != "/v1/recovery/lost"
                && method != Method::GET
                && for_admins.iter().any(|start| path.starts_with(start));
            assert!(
                !governs || [status(&eraser).await, status(&auditor).await] == [403; 2],
                "{path}"
            );
        }
    }
    assert_eq!(
        call(&auditor, Method::POST, "/v1/erasures", "", "")
            .await?
            .0,
        403
    );

    let id = erase(&eraser, &[planted().patient]).await?[0];
    auditor.placements(&[planted().patient]).await?;
    let logged = |words: [&str; 2]| {
        cluster
            .log("site-1")
            .lines()
            .any(|line| words.iter().all(|word| line.contains(word)))
    };
    assert!(logged(["erase-user", &id.to_string()]) && logged(["audit-user", "placements"]));

    // Not even yesterday's data folder brings a token back.
    cluster.kill("site-1");
    let backup = cluster.backup("site-1")?;
    cluster.start_all().await?;
    eraser.erasure(id).await?;
    tamsin(cluster.dir(), "token revoke site-1 erase-user").succeeds();
    assert_eq!(
        call(&eraser, Method::GET, "/v1/status", "", "").await?.0,
        401
    );
    cluster.kill("site-1");
    cluster.restore("site-1", &backup)?;
    cluster.start_all().await?;
    assert_eq!(
        call(&eraser, Method::GET, "/v1/status", "", "").await?.0,
        401
    );
    assert!(
        !tamsin(cluster.dir(), "token list site-1")
            .succeeds()
            .contains("erase-user")
    );
    Ok(())
}
