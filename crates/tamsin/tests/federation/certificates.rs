//! Certificates from running sites, checked offline.

use std::fs;
use std::process::Output;

use anyhow::Result;
use serde_json::{Value, json};
use tamsin_client::shapes::CERTIFICATES_MAX;
use tamsin_client::{Client, retry};
use tamsin_protocol::Pseudonym;
use tamsin_records::{PatientId, Stay};
use tamsin_testbed::synth::{Population, Settings};
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete, erase, load};

/// Three sites with 40 stays each. The first stay is also at site 3.
pub async fn federation(spec: Spec) -> Result<(Cluster, Vec<Stay>)> {
    let cluster = Cluster::launch(crate::TAMSIN, spec).await?;
    let population = Population::new(Settings::new(1, 10_000));
    let stays: Vec<Stay> = (0..120).map(|number| population.held_out(number)).collect();
    for (site, stays) in cluster.sites().iter().zip(stays.chunks(40)) {
        load(site, stays).await?;
    }
    load(cluster.site(3), &stays[..1]).await?;
    cluster.settle().await?;
    Ok((cluster, stays))
}

pub async fn erased(cluster: &Cluster, patient: &PatientId) -> Result<Pseudonym> {
    let ids = erase(cluster.site(1), std::slice::from_ref(patient)).await?;
    complete(cluster.site(1), &ids).await?;
    Ok(ids[0])
}

pub async fn certificate(site: &Client, id: Pseudonym) -> Result<Value> {
    Ok(serde_json::from_slice(
        &retry(PATIENCE, || site.certificate(id)).await?,
    )?)
}

pub fn verify(cluster: &Cluster, document: &Value, flags: &[&str]) -> Output {
    let file = cluster.scratch().join("document.json");
    fs::write(&file, document.to_string()).unwrap();
    let trust = cluster.dir().join("trust.json");
    cluster
        .command()
        .arg("verify")
        .arg(file)
        .arg("--trust")
        .arg(trust)
        .args(flags)
        .output()
        .unwrap()
}

pub async fn text(site: &Client, path: &str) -> Result<String> {
    let body = retry(PATIENCE, || site.get_bytes(path)).await?;
    Ok(String::from_utf8(body.into())?)
}

/// A roster snapshot waits only a second for each site, which a busy machine can outlast.
async fn unanimous(cluster: &Cluster, id: Pseudonym) -> Result<Value> {
    tamsin_testbed::eventually("every site to sign a roster snapshot", PATIENCE, || async {
        let certificate = certificate(cluster.site(2), id).await?;
        anyhow::ensure!(!certificate.to_string().contains("silent"));
        Ok(certificate)
    })
    .await
}

#[tokio::test]
async fn a_certificate_agrees_with_the_status_and_verifies_with_every_node_gone() -> Result<()> {
    let (cluster, stays) =
        federation(Spec::new(3).with(["--learner=mlp", "--shards=2", "--slices=3"])).await?;
    let before = cluster.settle().await?;
    let slots = cluster.site(1).version(before).await?.sites;
    let shard = cluster
        .site(1)
        .placements(&[stays[0].patient.clone()])
        .await?[0][0]
        .shard as usize;
    let tainted = cluster
        .site(1)
        .contribution(slots[0].contribution)
        .await?
        .shards[shard]
        .checkpoint;

    let id = erased(&cluster, &stays[0].patient).await?;
    let slots = cluster
        .site(1)
        .version(cluster.settle().await?)
        .await?
        .sites;
    let clean = cluster
        .site(1)
        .contribution(slots[0].contribution)
        .await?
        .shards[shard]
        .checkpoint;
    let status = serde_json::to_value(cluster.site(2).erasure(id).await?)?;
    let mut certificate = unanimous(&cluster, id).await?;
    let page = text(
        cluster.site(2),
        &format!("/v1/erasures/{id}/certificate.html"),
    )
    .await?;
    cluster.kill_all();

    let (summary, holder) = (
        &certificate["content"]["summary"],
        &certificate["content"]["evidence"]["holders"][0],
    );
    assert_eq!(summary["holders"], json!(["site-1", "site-3"]));
    assert_ne!(summary["first_clean_version"], json!(before));
    for field in ["id", "accepted_at", "fenced_at", "completed_at"] {
        assert_eq!(summary[field], status[field]);
    }
    let last = |list: &str| {
        holder["retirements"][0][list]
            .as_array()
            .unwrap()
            .last()
            .unwrap()["checkpoint"]
            .clone()
    };
    assert_eq!(
        [last("retired"), last("replacements")],
        [json!(tainted), json!(clean)]
    );
    assert!(
        page.contains(&id.to_string()) && page.contains("site-1, site-3") && !page.contains("http")
    );
    assert!(!(certificate.to_string() + &page).contains(stays[0].patient.expose()));

    let verdict = verify(&cluster, &certificate, &["--strict"]);
    assert!(verdict.status.success(), "{verdict:?}");
    assert!(String::from_utf8(verdict.stdout)?.contains("held by site-1, site-3 and no other"));
    certificate["content"]["evidence"]["holders"]
        .as_array_mut()
        .unwrap()
        .pop();
    assert_eq!(verify(&cluster, &certificate, &[]).status.code(), Some(1));
    Ok(())
}

#[tokio::test]
async fn a_silent_holder_withholds_the_certificate_and_a_silent_bystander_is_named_in_it()
-> Result<()> {
    let (cluster, stays) = federation(Spec::new(3)).await?;
    cluster.pause("site-3");
    let blocked = erase(cluster.site(1), &[stays[0].patient.clone()]).await?[0];
    let id = erased(&cluster, &stays[1].patient).await?;
    for (id, status) in [(blocked, 409), (Pseudonym::default(), 404)] {
        let refusal = retry(PATIENCE, || cluster.site(2).certificate(id))
            .await
            .unwrap_err();
        assert_eq!(refusal.status(), Some(status));
    }

    let without = certificate(cluster.site(2), id).await?;
    let verdict = verify(&cluster, &without, &[]);
    assert_eq!(verdict.status.code(), Some(4), "{verdict:?}");
    assert!(String::from_utf8(verdict.stdout)?.contains("site-3 did not answer"));
    let strict = verify(&cluster, &without, &["--strict"]);
    assert_eq!(strict.status.code(), Some(1));

    // A hub that has restarted has only its archive to go by.
    cluster.kill("hub-1");
    cluster.resume("site-3");
    cluster.start_all().await?;
    complete(cluster.site(2), &[blocked]).await?;
    let unknown = erased(&cluster, &PatientId::new("nobody").unwrap()).await?;
    for id in [id, blocked, unknown] {
        assert!(
            verify(&cluster, &unanimous(&cluster, id).await?, &["--strict"])
                .status
                .success()
        );
    }
    Ok(())
}

#[tokio::test]
async fn an_export_accounts_for_exactly_the_requests_of_its_period() -> Result<()> {
    let (cluster, stays) = federation(Spec::new(3)).await?;
    let accepted = async |id| anyhow::Ok(cluster.site(1).erasure(id).await?.accepted_at);
    erased(&cluster, &stays[1].patient).await?;
    // More than the hub gives in one page.
    let many: Vec<PatientId> = (0..12_000)
        .filter_map(|number| PatientId::new(format!("nobody-{number}")))
        .collect();
    let from = accepted(erase(cluster.site(1), &many).await?[0]).await?;
    cluster.kill("site-3");
    let blocked = erase(cluster.site(1), &[stays[0].patient.clone()]).await?[0];
    erased(&cluster, &stays[2].patient).await?;
    let to = accepted(erased(&cluster, &stays[3].patient).await?).await?;

    let file = cluster.scratch().join("export.csv");
    let mut export = cluster.command();
    export
        .arg("export")
        .arg(cluster.dir().join("site-2"))
        .arg("--json")
        .arg("--csv")
        .arg(&file);
    let account: Value = serde_json::from_slice(
        &export
            .args([format!("--from={from}"), format!("--to={to}")])
            .output()?
            .stdout,
    )?;
    assert_eq!(
        ["received", "completed", "overdue"].map(|field| account[field].as_u64()),
        [12_002, 12_001, 0].map(Some)
    );
    let lines = fs::read_to_string(file)?;
    assert_eq!(lines.lines().count(), 1 + 12_002);
    assert!(
        lines
            .lines()
            .any(|line| line.starts_with(&blocked.to_string())
                && line.ends_with(",,false,site-3,,,,,,,,request,site-1,,,,,,false"))
    );
    Ok(())
}

#[tokio::test]
async fn verify_takes_several_files_and_fails_if_any_of_them_does() -> Result<()> {
    let (cluster, stays) = federation(Spec::new(3)).await?;
    for (name, stay) in ["a.json", "b.json"].into_iter().zip(&stays) {
        let id = erased(&cluster, &stay.patient).await?;
        let certificate = certificate(cluster.site(1), id).await?;
        fs::write(cluster.dir().join(name), certificate.to_string())?;
    }
    fs::write(cluster.dir().join("bad.json"), "{}")?;
    let run = |files| {
        crate::support::tamsin(cluster.dir(), &format!("verify {files} --trust trust.json"))
    };
    assert_eq!(run("a.json b.json").succeeds().matches("Valid:").count(), 2);
    let mixed = run("a.json bad.json b.json");
    assert_eq!(mixed.out.matches("Valid:").count(), 2);
    mixed.fails(1, "bad.json");
    Ok(())
}

#[tokio::test]
async fn many_certificates_are_fetched_together_and_each_is_judged_alone() -> Result<()> {
    let (cluster, stays) = federation(Spec::new(3)).await?;
    let patients = Vec::from_iter(stays[..70].iter().map(|stay| stay.patient.clone()));
    let ids = erase(cluster.site(1), &patients).await?;
    let names = Vec::from_iter(patients.iter().map(PatientId::expose)).join(" ");
    cluster
        .operate(&format!("erase site-1 {names} --certificates proofs"))
        .await?;

    let site = cluster.site(2);
    let fetched = retry(PATIENCE, || site.certificates(&ids[..CERTIFICATES_MAX])).await?;
    let files = Vec::from_iter(
        ids.iter()
            .map(|id| cluster.dir().join(format!("proofs/{id}.json"))),
    );
    let subject = |file: &[u8]| -> Result<Value> {
        Ok(serde_json::from_slice::<Value>(file)?["content"]["summary"]["id"].take())
    };
    for (id, certificate) in ids.iter().zip(&fetched) {
        assert_eq!(subject(certificate)?, json!(id));
    }
    for (id, file) in ids.iter().zip(&files) {
        assert_eq!(subject(&fs::read(file)?)?, json!(id));
    }
    let with_stranger = [ids[0], Pseudonym([7; 16])];
    for (ids, status) in [(&ids[..=CERTIFICATES_MAX], 422), (&with_stranger, 404)] {
        let refusal = retry(PATIENCE, || site.certificates(ids))
            .await
            .unwrap_err();
        assert_eq!(refusal.status(), Some(status));
    }

    // Both forgeries keep the layout in which a site writes.
    let forgeries = [
        (20, r#""outcome": "erased""#, r#""outcome": "not_found""#),
        (50, r#""summary": {"#, "\"summary\": {\n      \"note\": 1,"),
    ];
    for (place, genuine, forged) in forgeries {
        let text = fs::read_to_string(&files[place])?;
        fs::write(&files[place], text.replace(genuine, forged))?;
    }
    let mut command = cluster.command();
    command.args(["verify", "--json", "--trust"]);
    let output = command
        .arg(cluster.dir().join("trust.json"))
        .args(&files)
        .output()?;
    let verdicts = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    let verdicts: Vec<Value> = verdicts.collect::<Result<_, _>>()?;
    assert!(!output.status.success());
    assert_eq!(verdicts.len(), files.len());
    for (place, verdict) in verdicts.iter().enumerate() {
        assert_eq!(verdict["file"], json!(files[place]));
        assert_eq!(verdict["valid"], ![20, 50].contains(&place), "{verdict}");
    }
    Ok(())
}
