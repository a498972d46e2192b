//! Identifiers that are one person, and numbers that only look the same.

use std::fs;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tamsin_client::shapes::{Erasure, LinkReply, State};
use tamsin_client::{Client, Error, retry};
use tamsin_node::access::{self, Role};
use tamsin_protocol::Pseudonym;
use tamsin_records::{PatientId, Stay};
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete, erase, eventually, load};

use crate::support::{fenced, stays, tamsin};

/// What sites 1 to 3 hold. The first at sites 1 and 2 are one person, whose number at site 1 is a
/// stranger's at site 3.
const HELD: [[&str; 2]; 3] = [
    ["100234", "100235"],
    ["B-77120", "B-77121"],
    ["100234", "100236"],
];
const PERSON: [&str; 2] = ["site-1|100234", "site-2|B-77120"];

pub fn ids(texts: &[&str]) -> Vec<PatientId> {
    texts
        .iter()
        .map(|&text| PatientId::new(text).unwrap())
        .collect()
}

fn stays_at(number: usize) -> Vec<Stay> {
    let stays = stays(6).into_iter().skip(2 * (number - 1));
    let named = stays.zip(ids(&HELD[number - 1]));
    named
        .map(|(stay, patient)| Stay { patient, ..stay })
        .collect()
}

async fn fill(cluster: &Cluster) -> Result<()> {
    cluster.start_all().await?;
    for (number, site) in (1..).zip(cluster.sites()) {
        load(site, &stays_at(number)).await?;
    }
    cluster.settle().await.map(drop)
}

async fn hospitals() -> Result<Cluster> {
    let cluster = Cluster::init(crate::TAMSIN, Spec::new(3).with(["--ids=local"]))?;
    fill(&cluster).await?;
    Ok(cluster)
}

pub async fn link(site: &Client, person: &[&str]) -> Result<LinkReply, Error> {
    let persons = [ids(person)];
    retry(PATIENCE, || site.link(&persons)).await
}

/// Erases one identifier at site 1, and waits until that is complete.
pub async fn forget(cluster: &Cluster, id: &str) -> Result<Pseudonym> {
    let erasures = erase(cluster.site(1), &ids(&[id])).await?;
    complete(cluster.site(1), &erasures).await?;
    Ok(erasures[0])
}

/// The same for an erasure that must stay open, since a draft has records that may be the patient's.
pub async fn forget_but_for_drafts(cluster: &Cluster, id: &str) -> Result<Pseudonym> {
    let erasures = erase(cluster.site(1), &ids(&[id])).await?;
    finish_but_for_drafts(cluster.site(1), &erasures).await?;
    Ok(erasures[0])
}

/// Erases `id`, and returns the drafts that keep this open.
pub async fn drafts_awaited_by(cluster: &Cluster, id: &str) -> Result<Vec<String>> {
    let erasure = forget_but_for_drafts(cluster, id).await?;
    Ok(cluster.site(1).erasure(erasure).await?.drafts)
}

/// Waits until each erasure is open only because its drafts are not decided.
pub async fn finish_but_for_drafts(site: &Client, ids: &[Pseudonym]) -> Result<()> {
    eventually("erasures to finish", PATIENCE, || async {
        for erasure in site.lookup(ids).await? {
            ensure!(
                erasure.as_ref().is_some_and(Erasure::awaits_decision),
                "{erasure:?}"
            );
        }
        Ok(())
    })
    .await
}

/// Whether `site` has records under each of `patients`.
pub async fn holds(site: &Client, patients: &[&str]) -> Result<Vec<bool>> {
    let patients = ids(patients);
    let placements = retry(PATIENCE, || site.placements(&patients)).await?;
    Ok(placements.iter().map(|places| !places.is_empty()).collect())
}

/// Those of [`HELD`] that are gone.
async fn gone(cluster: &Cluster) -> Result<Vec<String>> {
    let mut gone = Vec::new();
    for (site, patients) in cluster.sites().iter().zip(HELD) {
        let held = patients.iter().zip(holds(site, &patients).await?);
        gone.extend(
            held.filter(|(_, held)| !held)
                .map(|(id, _)| format!("{}|{id}", site.name())),
        );
    }
    Ok(gone)
}

/// The status and the row of a refusal.
fn refusal<T>(outcome: Result<T, Error>) -> (u16, Option<u64>) {
    match outcome {
        Err(Error::Refused { problem, .. }) => (problem.status, problem.row),
        _ => panic!("it was not refused"),
    }
}

#[tokio::test]
async fn erasing_one_identifier_erases_the_person_and_no_stranger() -> Result<()> {
    let cluster = hospitals().await?;
    let reply = link(cluster.site(1), &["100234", "site-2|B-77120"]).await?;
    assert_eq!(reply, LinkReply::default());
    let id = forget(&cluster, "100234").await?;
    assert_eq!(gone(&cluster).await?, PERSON);
    for (number, site) in (1..).zip(cluster.sites()) {
        let stays = stays_at(number);
        let expected = if number == 3 {
            0
        } else {
            stays[0].rows.len() as u64
        };
        assert_eq!(load(site, &stays).await?.suppressed, expected);
    }

    let other = &cluster
        .site(2)
        .erase(&ids(&["B-77120"]), State::Accepted)
        .await?[0];
    assert!(other.id != id && other.state == State::Complete);
    for id in [id, other.id] {
        let certificate = retry(PATIENCE, || cluster.site(3).certificate(id)).await?;
        fs::write(cluster.scratch().join("proof.json"), &certificate)?;
        tamsin(cluster.dir(), "verify ../proof.json --trust trust.json").succeeds();
        let summary = serde_json::from_slice::<Value>(&certificate)?["content"]["summary"].take();
        assert_eq!(summary["holders"], json!(["site-1", "site-2"]));
        assert_eq!(
            (&summary["outcome"], &summary["identifiers"]),
            (&json!("erased"), &json!(2))
        );
    }
    tamsin(cluster.dir(), "audit site-2 --certificate ../proof.json").succeeds();
    Ok(())
}

#[tokio::test]
async fn a_holder_that_is_away_keeps_every_identifier_from_completing() -> Result<()> {
    let cluster = hospitals().await?;
    let site = cluster.site(1);
    link(site, &PERSON).await?;
    cluster.kill("site-2");
    let mut erasures = erase(site, &ids(&PERSON[..1])).await?;
    erasures.extend(erase(site, &ids(&PERSON[1..])).await?);
    for &id in &erasures {
        eventually("site 1 to attest", PATIENCE, || async {
            let erasure = fenced(site, id).await?;
            assert_eq!(erasure.state, State::Fenced);
            ensure!(erasure.waiting_for == ["site-2"]);
            Ok(())
        })
        .await?;
        assert_eq!(refusal(site.certificate(id).await), (409, None));
    }
    cluster.start("site-2")?;
    complete(site, &erasures).await?;
    assert_eq!(gone(&cluster).await?, PERSON);
    Ok(())
}

#[tokio::test]
async fn a_late_link_waits_in_a_draft_whoever_sends_it() -> Result<()> {
    let cluster = hospitals().await?;
    let site = cluster.site(2);
    let token = access::create(&cluster.dir().join("site-2"), "ehr", &[Role::Index], None)?;
    forget(&cluster, "100234").await?;

    let held = link(&site.with_token(&token)?, &PERSON).await?;
    assert_eq!((held.erasures.len(), held.drafts.len()), (0, 1));
    let waiting = site.draft(&held.drafts[0]).await?.erasures;
    assert_eq!(site.lookup(&waiting).await?, [None]);
    assert_eq!(gone(&cluster).await?, PERSON[..1]);

    let again = link(site, &PERSON).await?;
    assert_eq!((again.erasures.len(), &again.drafts), (0, &held.drafts));
    site.approve_draft(&held.drafts[0], None).await?;
    complete(site, &waiting).await?;
    assert_eq!(gone(&cluster).await?, PERSON);
    retry(PATIENCE, || site.certificate(waiting[0])).await?;
    Ok(())
}

#[tokio::test]
async fn a_link_can_be_withdrawn_until_an_end_is_erased() -> Result<()> {
    let cluster = hospitals().await?;
    let site = cluster.site(1);
    let persons = [ids(&["100235", "site-2|B-77121"]), ids(&PERSON)];
    site.link(&persons).await?;
    assert_eq!(
        site.withdraw_links(&persons[..1]).await?.still_linked,
        [0; 0]
    );
    link(site, &["100234", "site-3|X"]).await?;
    link(site, &["site-2|B-77120", "site-3|X"]).await?;
    assert_eq!(site.withdraw_links(&persons).await?.still_linked, [2]);

    forget(&cluster, "100234").await?;
    assert_eq!(refusal(site.withdraw_links(&persons).await), (409, Some(2)));
    forget(&cluster, "100235").await?;
    assert_eq!(
        gone(&cluster).await?,
        [PERSON[0], "site-1|100235", PERSON[1]]
    );
    Ok(())
}

#[tokio::test]
async fn a_bad_row_is_named_and_links_nobody() -> Result<()> {
    let cluster = hospitals().await?;
    let site = cluster.site(1);
    let ward = |numbers: std::ops::Range<u32>| {
        Vec::from_iter(numbers.map(|number| format!("ward-{number}")))
    };
    site.post::<Value>("/v1/links", &json!({"links": [ward(0..40)]}))
        .await?;
    for row in [
        json!(["100235"]),
        json!(["100235", "site-1|100235"]),
        json!(["100235", ""]),
        json!(["100235", "nowhere|1"]),
        json!(ward(100..165)),
        json!(ward(39..79)),
    ] {
        let body = json!({"links": [PERSON, row]});
        let outcome = site.post::<Value>("/v1/links", &body).await;
        assert_eq!(refusal(outcome), (422, Some(2)), "{row}");
    }
    forget(&cluster, "100234").await?;
    assert_eq!(gone(&cluster).await?, PERSON[..1]);
    Ok(())
}

#[tokio::test]
async fn links_change_no_bit_of_the_model() -> Result<()> {
    let unlinked = hospitals().await?;
    let linked = unlinked.twin()?;
    linked.start_all().await?;
    link(linked.site(1), &PERSON).await?;
    for (number, site) in (1..).zip(linked.sites()) {
        load(site, &stays_at(number)).await?;
    }
    link(linked.site(1), &["100235", "site-3|100236"]).await?;
    assert_eq!(linked.settle().await?, unlinked.settle().await?);

    forget(&linked, PERSON[0]).await?;
    for id in PERSON {
        forget(&unlinked, id).await?;
    }
    assert_eq!(linked.settle().await?, unlinked.settle().await?);
    Ok(())
}

#[tokio::test]
async fn links_and_withdrawals_outlive_the_ledger() -> Result<()> {
    let cluster = hospitals().await?;
    let wrong = [ids(&["site-1|100234", "site-3|100234"])];
    link(cluster.site(2), &PERSON).await?;
    cluster.site(3).link(&wrong).await?;
    cluster.site(1).withdraw_links(&wrong).await?;

    cluster.kill_all();
    cluster.wipe("hub-1")?;
    cluster
        .nodes()
        .iter()
        .try_for_each(|node| cluster.start(node))?;
    tamsin(cluster.dir(), "recover .").succeeds();
    forget(&cluster, "100234").await?;
    assert_eq!(gone(&cluster).await?, PERSON);
    Ok(())
}

#[tokio::test]
async fn synthetic_hospitals_come_with_their_index() -> Result<()> {
    let cluster = Cluster::launch(crate::TAMSIN, Spec::new(3).with(["--ids=local"])).await?;
    let run = |line: &str| tamsin(cluster.dir(), line);
    run("synth ../made --sites 3 --records 5k --linked 0.3").succeeds();
    for site in ["site-1", "site-2", "site-3"] {
        run(&format!("load {site} ../made/{site}.parquet")).succeeds();
    }
    run("link site-1 ../made/links.csv").succeeds();

    let index = fs::read_to_string(cluster.scratch().join("made/links.csv"))?;
    let lines = index.lines().filter_map(|line| line.strip_prefix("E1,"));
    let person: Vec<_> = lines.map(|line| line.replace(',', "|")).collect();
    assert!(person.len() > 1, "{index}");
    forget(&cluster, &person[0]).await?;
    let numbers = Vec::from_iter(person.iter().filter_map(|id| id.rsplit('|').next()));
    for site in cluster.sites() {
        for &number in &numbers {
            let is_theirs = person.contains(&format!("{}|{number}", site.name()));
            assert_eq!(holds(site, &[number]).await?, [!is_theirs]);
        }
    }
    Ok(())
}

#[tokio::test]
async fn a_master_patient_index_is_read_from_its_export() -> Result<()> {
    let cluster = hospitals().await?;
    let run = |text: &str, flags: &str| {
        fs::write(cluster.scratch().join("mpi.csv"), text).unwrap();
        tamsin(cluster.dir(), &format!("link site-1 ../mpi.csv{flags}"))
    };
    let index = "EMPI,Facility,MRN\nE2,site-1,100235\nE1,site-1,100234\nE2,site-3,100236\n\
                 E1,STMARY,B-77120\nE1,INSURER,7\nE2,INSURER,7\nE3,STMARY,B-77121\n";
    let flags = " --system STMARY=site-2 --ignore-system INSURER --json";
    run(index, " --ignore-system INSURER").fails(1, "line 5: no hospital or system has");
    let shared_by_a_family = " --system STMARY=site-2 --system INSURER=site-3";
    run(index, shared_by_a_family).fails(1, "line 6: this person and that of line 2 share");
    assert_eq!(run(index, flags).json()["persons"], 2);
    run("site-1,site-3\n100235,100236\n", " --withdraw").succeeds();

    forget(&cluster, "100234").await?;
    forget(&cluster, "100235").await?;
    assert_eq!(
        gone(&cluster).await?,
        [PERSON[0], "site-1|100235", PERSON[1]]
    );
    run("1,site-2|2\n100234,site-2|B-77120\n", " --withdraw").fails(1, "line 2: one of these");
    Ok(())
}

#[tokio::test]
async fn the_link_command_exits_with_4_unless_it_has_done_all() -> Result<()> {
    let cluster = Cluster::launch(crate::TAMSIN, Spec::new(1).with(["--ids=local"])).await?;
    let run = |text: &str, flags: &str| {
        fs::write(cluster.scratch().join("mpi.csv"), text).unwrap();
        tamsin(cluster.dir(), &format!("link site-1 ../mpi.csv{flags}"))
    };
    run("site-1|A1,B1,C1\n", "").succeeds();
    run("site-1|A1,B1\n", " --withdraw").fails(4, "still one person");
    run("site-1|A1,B1,D1\n", "").fails(4, "NOT linked");

    forget(&cluster, "E1").await?;
    let token = access::create(&cluster.dir().join("site-1"), "feed", &[Role::Load], None)?;
    fs::write(cluster.scratch().join("feed.token"), token)?;
    run("site-1|E1,F1\n", " --token-file ../feed.token").fails(4, "1 wait as drafts");
    Ok(())
}
