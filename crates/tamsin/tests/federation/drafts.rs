//! What an officer is shown is what is approved, counted and erased, whatever links do meanwhile.

use std::fs;

use anyhow::{Result, ensure};
use serde_json::Value;
use tamsin_client::shapes::{Action, Outcome, State, Timestamp};
use tamsin_client::{Client, Error, retry};
use tamsin_node::access::{self, Role};
use tamsin_records::{PatientId, Stay};
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete, erase, eventually, load};

use crate::links::{finish_but_for_drafts, forget, holds, ids, link};
use crate::support::{stays, tamsin};

/// Every hospital has a patient of its own under each of these numbers.
const NUMBERS: [&str; 4] = ["A", "B", "C", "D"];

/// Hospitals with local ids. At the first, one person may erase `alone` identifiers, if that is set.
pub async fn hospitals(sites: usize, alone: Option<u32>) -> Result<Cluster> {
    hospitals_with(sites, alone, "").await
}

/// With this, the first site deposits no trail in the ledger, and so can lose every copy of it.
const MIRROR_IN_DATA: &str = "mirror = \"data/mirror\"\n";

async fn hospitals_with(sites: usize, alone: Option<u32>, setting: &str) -> Result<Cluster> {
    let cluster = Cluster::init(crate::TAMSIN, Spec::new(sites).with(["--ids=local"]))?;
    cluster.edit("site-1", "site.toml", |rest| format!("{setting}{rest}"))?;
    if let Some(above) = alone {
        let approval = format!("\n[approval]\nabove = {above}\n");
        cluster.edit("site-1", "site.toml", |settings| settings + &approval)?;
    }
    cluster.start_all().await?;
    let named = stays(NUMBERS.len() as u32).into_iter().zip(ids(&NUMBERS));
    let stays = Vec::from_iter(named.map(|(stay, patient)| Stay { patient, ..stay }));
    for site in cluster.sites() {
        load(site, &stays).await?;
    }
    cluster.settle().await?;
    Ok(cluster)
}

pub fn caller(cluster: &Cluster, site: usize, name: &str, role: Role) -> Result<Client> {
    let folder = cluster.dir().join(format!("site-{site}"));
    let token = access::create(&folder, name, &[role], None)?;
    fs::write(cluster.dir().join(format!("{name}.token")), &token)?;
    Ok(cluster.site(site).with_token(&token)?)
}

/// The numbers that `site` still holds, run together.
pub async fn held(site: &Client) -> Result<String> {
    let held = NUMBERS.into_iter().zip(holds(site, &NUMBERS).await?);
    Ok(held
        .filter_map(|(number, held)| held.then_some(number))
        .collect())
}

/// The last part of a refusal's type.
pub fn refusal<T>(outcome: Result<T, Error>) -> String {
    match outcome {
        Err(Error::Refused { problem, .. }) => problem.kind.replace("urn:tamsin:problem:", ""),
        _ => panic!("it was not refused"),
    }
}

pub async fn approve(site: &Client, draft: &str, review: Option<&str>) -> Result<()> {
    let receipts = site.approve_draft(draft, review).await?;
    let erasures = Vec::from_iter(receipts.iter().map(|receipt| receipt.id));
    complete(site, &erasures).await?;
    Ok(())
}

#[tokio::test]
async fn nobody_approves_her_own_link_even_if_the_trail_has_lost_her_name() -> Result<()> {
    let cluster = hospitals_with(2, Some(0), MIRROR_IN_DATA).await?;
    let mallory = caller(&cluster, 1, "mallory", Role::Erase)?;
    erase(cluster.site(2), &ids(&["A"])).await?;
    let reply = link(&mallory, &["site-2|A", "decoy", "site-2|B", "site-2|C"]).await?;
    let [draft] = mallory.drafts().await?.try_into().unwrap();
    assert_eq!(
        (reply.drafts, reply.erasures),
        (vec![draft.id.clone()], vec![])
    );
    assert_eq!(
        (draft.patients, draft.requested_by.as_deref()),
        (3, Some("mallory"))
    );
    assert_eq!(
        refusal(mallory.approve_draft(&draft.id, None).await),
        "own-draft"
    );

    cluster.kill("site-1");
    cluster.wipe("site-1")?;
    cluster.start("site-1")?;
    let shown = retry(PATIENCE, || mallory.draft(&draft.id)).await?;
    assert_eq!(shown.requested_by, None);
    assert_eq!(
        refusal(mallory.approve_draft(&draft.id, None).await),
        "own-draft"
    );
    assert_eq!(held(cluster.site(2)).await?, "BCD");
    Ok(())
}

#[tokio::test]
async fn a_limit_counts_linked_identifiers_and_an_approval_covers_only_those_shown() -> Result<()> {
    let cluster = hospitals(2, Some(1)).await?;
    let feed = caller(&cluster, 1, "feed", Role::Index)?;
    let [ann, bob, eve] = ["ann", "bob", "eve"].map(|name| caller(&cluster, 1, name, Role::Erase));
    let (ann, bob, eve) = (ann?, bob?, eve?);
    link(&feed, &["A", "site-2|A"]).await?;
    assert!(ann.preview(&ids(&["A"])).await?.needs_approval);
    let refused = ann.erase(&ids(&["A"]), State::Accepted).await.unwrap_err();
    let id = refused.draft().unwrap();
    let first = bob.draft(id).await?;
    assert_eq!(first.patients, 2);

    link(&eve, &["A", "site-2|B"]).await?;
    for review in [None, first.review.as_deref()] {
        assert_eq!(
            refusal(bob.approve_draft(id, review).await),
            "draft-changed"
        );
    }
    let second = bob.draft(id).await?;
    let review = second.review.as_deref();
    assert_eq!(refusal(eve.approve_draft(id, review).await), "own-draft");
    assert_eq!(held(cluster.site(2)).await?, "ABCD");

    let shown = tamsin(cluster.dir(), &format!("drafts show site-1 {id}")).succeeds();
    assert!(
        shown.contains("a number of site-2, linked by eve at site-1"),
        "{shown}"
    );
    let review = review.unwrap();
    let line = format!("drafts approve site-1 {id} --review {review} --token-file bob.token");
    tamsin(cluster.dir(), &line).succeeds();
    complete(&bob, &second.erasures).await?;
    assert_eq!(held(cluster.site(2)).await?, "CD");
    let trail = bob.audit_trail(Timestamp(0)).await?;
    let approval = trail
        .iter()
        .find(|event| event.action == Action::DraftApproved);
    assert_eq!(approval.unwrap().pseudonyms, second.erasures);
    Ok(())
}

#[tokio::test]
async fn nobody_passes_her_limit_by_leaving_links_out_of_a_review_and_approving_them() -> Result<()>
{
    let cluster = hospitals(2, Some(1)).await?;
    let feed = caller(&cluster, 1, "feed", Role::Index)?;
    let mallory = caller(&cluster, 1, "mallory", Role::Erase)?;
    link(&feed, &["A", "site-2|A", "site-2|B"]).await?;
    let patients = ids(&["A"]);
    let erasure = mallory.erase_under(None, &patients, Some(&[]), State::Complete);
    let draft = erasure.await?.remove(0).drafts.remove(0);
    assert_eq!(
        refusal(mallory.approve_draft(&draft, None).await),
        "own-draft"
    );

    let bob = caller(&cluster, 1, "bob", Role::Erase)?;
    approve(&bob, &draft, None).await?;
    let erasure = bob.find(&ids(&["site-2|B"])).await?.remove(0).unwrap();
    assert_eq!(
        [erasure.requested_by, erasure.approved_by].map(Option::unwrap),
        ["mallory", "bob"]
    );
    Ok(())
}

#[tokio::test]
async fn a_later_asker_does_not_stand_in_for_a_reviewer_whom_the_trail_has_lost() -> Result<()> {
    let cluster = hospitals_with(2, Some(1), MIRROR_IN_DATA).await?;
    let (site, patients) = (cluster.site(1), ids(&["A"]));
    let mallory = caller(&cluster, 1, "mallory", Role::Erase)?;
    link(site, &["A", "site-2|A", "site-2|B"]).await?;
    let erasure = mallory.erase_under(None, &patients, Some(&[]), State::Complete);
    let draft = erasure.await?.remove(0).drafts.remove(0);
    eventually("the ledger to witness the request", PATIENCE, || async {
        ensure!(site.latest_events(None).await?.is_witnessed);
        Ok(())
    })
    .await?;

    cluster.kill("site-1");
    cluster.wipe("site-1")?;
    cluster.start("site-1")?;
    retry(PATIENCE, || site.erase(&patients, State::Accepted)).await?;
    assert_eq!(
        refusal(retry(PATIENCE, || mallory.approve_draft(&draft, None)).await),
        "own-draft"
    );
    Ok(())
}

#[tokio::test]
async fn nobody_is_her_own_second_person_at_another_hospital() -> Result<()> {
    let cluster = hospitals(2, Some(0)).await?;
    let there = caller(&cluster, 2, "mallory", Role::Erase)?;
    let here = caller(&cluster, 1, "mallory", Role::Erase)?;
    link(cluster.site(2), &["A", "B"]).await?;
    let patients = ids(&["A"]);
    let erasure = there.erase_under(None, &patients, Some(&[]), State::Complete);
    let left_out = erasure.await?.remove(0).drafts.remove(0);
    // Her token at the second hospital may only load by now, so her late link waits.
    access::revoke(&cluster.dir().join("site-2"), "mallory")?;
    let there = caller(&cluster, 2, "mallory", Role::Index)?;
    let late = link(&there, &["A", "C"]).await?.drafts.remove(0);
    for draft in [late, left_out] {
        assert_eq!(refusal(here.approve_draft(&draft, None).await), "own-draft");
    }
    assert_eq!(held(cluster.site(2)).await?, "BCD");
    Ok(())
}

#[tokio::test]
async fn a_cancellation_is_confirmed_only_once_the_ledger_would_show_its_loss() -> Result<()> {
    cancel_while_the_hub_is_down(MIRROR_IN_DATA).await?;
    cancel_while_the_hub_is_down("").await
}

async fn cancel_while_the_hub_is_down(setting: &str) -> Result<()> {
    let cluster = hospitals_with(1, Some(0), setting).await?;
    let (site, ann) = (cluster.site(1), caller(&cluster, 1, "ann", Role::Erase)?);
    let refused = ann.erase(&ids(&["A"]), State::Accepted).await.unwrap_err();
    let id = refused.draft().unwrap();
    cluster.kill("site-1");
    let backup = cluster.backup("site-1")?;
    cluster.start("site-1")?;
    retry(PATIENCE, || site.drafts()).await?;
    cluster.kill("hub-1");
    assert_eq!(refusal(ann.cancel_draft(id).await), "unavailable");
    cluster.start("hub-1")?;
    retry(PATIENCE, || ann.cancel_draft(id)).await?;

    cluster.kill("site-1");
    cluster.restore("site-1", &backup)?;
    cluster.start("site-1")?;
    let approval = retry(PATIENCE, || site.approve_draft(id, None)).await;
    assert_eq!(refusal(approval), "draft-decided");
    Ok(())
}

#[tokio::test]
async fn no_try_at_cancelling_a_list_is_confirmed_until_the_keepers_would_miss_it() -> Result<()> {
    let cluster = hospitals_with(3, Some(0), MIRROR_IN_DATA).await?;
    let ann = caller(&cluster, 1, "ann", Role::Erase)?;
    let refused = ann.erase(&ids(&["A"]), State::Accepted).await.unwrap_err();
    let id = refused.draft().unwrap();
    cluster.kill("site-2");
    cluster.kill("site-3");
    for _ in 0..2 {
        assert_eq!(refusal(ann.cancel_draft(id).await), "unavailable");
    }
    cluster.start("site-2")?;
    retry(PATIENCE, || ann.cancel_draft(id)).await?;
    Ok(())
}

#[tokio::test]
async fn the_cancellation_of_a_links_draft_is_safe_to_send_again() {
    cancel_twice(false).await;
}

#[tokio::test]
async fn the_cancellation_of_a_links_draft_is_safe_to_send_again_after_a_restart() {
    cancel_twice(true).await;
}

async fn cancel_twice(restarts: bool) {
    let cluster = hospitals(2, None).await.unwrap();
    let (site, feed) = (cluster.site(1), caller(&cluster, 1, "feed", Role::Index));
    complete(site, &erase(site, &ids(&["A"])).await.unwrap())
        .await
        .unwrap();
    let drafts = link(&feed.unwrap(), &["A", "B"]).await.unwrap().drafts;
    cluster.kill("site-2");
    eventually("the cancellation to reach the ledger", PATIENCE, || async {
        assert_eq!(refusal(site.cancel_draft(&drafts[0]).await), "unavailable");
        ensure!(retry(PATIENCE, || site.drafts()).await?.is_empty());
        Ok(())
    })
    .await
    .unwrap();
    if restarts {
        cluster.kill("site-1");
        cluster.start("site-1").unwrap();
    }
    cluster.start("site-2").unwrap();
    let again = retry(PATIENCE, || site.cancel_draft(&drafts[0])).await;
    assert!(
        again.is_ok(),
        "a cancellation that got 503 cannot be confirmed: {again:?}"
    );
}

#[tokio::test]
async fn an_executed_list_that_a_restored_trail_brings_back_cannot_be_cancelled() -> Result<()> {
    cancel_after_a_restore(MIRROR_IN_DATA).await?;
    cancel_after_a_restore("").await
}

async fn cancel_after_a_restore(setting: &str) -> Result<()> {
    let cluster = hospitals_with(1, Some(0), setting).await?;
    let (site, ann) = (cluster.site(1), caller(&cluster, 1, "ann", Role::Erase)?);
    let refused = ann.erase(&ids(&["A"]), State::Accepted).await.unwrap_err();
    let id = refused.draft().unwrap();
    cluster.kill("site-1");
    let backup = cluster.backup("site-1")?;
    cluster.start("site-1")?;
    retry(PATIENCE, || site.approve_draft(id, None)).await?;

    cluster.kill("site-1");
    cluster.restore("site-1", &backup)?;
    cluster.start("site-1")?;
    for _ in 0..2 {
        let cancellation = retry(PATIENCE, || ann.cancel_draft(id)).await;
        assert_eq!(refusal(cancellation), "draft-decided");
    }
    assert!(site.drafts().await?.is_empty());
    Ok(())
}

#[tokio::test]
async fn nobody_approves_a_list_that_her_earlier_link_adds_to_even_while_no_hub_answers()
-> Result<()> {
    let cluster = hospitals(2, Some(0)).await?;
    let mallory = caller(&cluster, 1, "mallory", Role::Erase)?;
    link(&mallory, &["A", "site-2|B"]).await?;
    let refused = cluster
        .site(1)
        .erase(&ids(&["A"]), State::Accepted)
        .await
        .unwrap_err();
    let id = refused.draft().unwrap();
    assert_eq!(refusal(mallory.approve_draft(id, None).await), "own-draft");
    cluster.kill("hub-1");
    assert_eq!(
        refusal(mallory.approve_draft(id, None).await),
        "unavailable"
    );
    cluster.start("hub-1")?;
    assert_eq!(
        retry(PATIENCE, || mallory.drafts()).await?[0].approved_by,
        None
    );
    Ok(())
}

#[tokio::test]
async fn a_cancelled_list_that_a_restored_trail_brings_back_cannot_be_approved() -> Result<()> {
    approve_after_a_restore(MIRROR_IN_DATA).await?;
    approve_after_a_restore("").await
}

async fn approve_after_a_restore(setting: &str) -> Result<()> {
    let cluster = hospitals_with(1, Some(0), setting).await?;
    let (site, ann) = (cluster.site(1), caller(&cluster, 1, "ann", Role::Erase)?);
    let patients = ids(&["A"]);
    let ask = || retry(PATIENCE, || ann.erase(&patients, State::Accepted));
    let id = ask().await.unwrap_err().draft().unwrap().to_owned();
    cluster.kill("site-1");
    let backup = cluster.backup("site-1")?;
    cluster.start("site-1")?;
    retry(PATIENCE, || ann.cancel_draft(&id)).await?;
    eventually(
        "the ledger to witness the cancellation",
        PATIENCE,
        || async {
            ensure!(site.latest_events(None).await?.is_witnessed);
            Ok(())
        },
    )
    .await?;

    cluster.kill("site-1");
    cluster.restore("site-1", &backup)?;
    cluster.start("site-1")?;
    assert_eq!(
        refusal(retry(PATIENCE, || site.approve_draft(&id, None)).await),
        "draft-decided"
    );
    let again = ask().await.unwrap_err();
    approve(site, again.draft().unwrap(), None).await
}

#[tokio::test]
async fn a_link_draft_that_has_grown_is_approved_only_as_it_is_now() -> Result<()> {
    let cluster = hospitals(2, None).await?;
    let (site, feed) = (cluster.site(1), caller(&cluster, 1, "feed", Role::Index)?);
    forget(&cluster, "A").await?;
    let id = link(&feed, &["A", "B"]).await?.drafts.remove(0);
    link(&feed, &["B", "site-2|C", "site-2|D"]).await?;
    assert_eq!(
        refusal(site.approve_draft(&id, None).await),
        "draft-changed"
    );
    assert_eq!(site.drafts().await?[0].patients, 3);
    approve(site, &id, site.draft(&id).await?.review.as_deref()).await?;
    assert_eq!(
        [held(site).await?, held(cluster.site(2)).await?],
        ["CD", "AB"]
    );
    Ok(())
}

#[tokio::test]
async fn approving_one_person_of_a_split_list_never_erases_another() -> Result<()> {
    let cluster = hospitals(2, None).await?;
    let site = cluster.site(1);
    let [a, b, c, d] = ["A", "site-2|B", "C", "site-2|D"];
    link(site, &[a, b, c, d]).await?;
    let wrong = [[a, c], [a, d], [b, c], [b, d]].map(|pair| ids(&pair));
    site.withdraw_links(&wrong).await?;
    let ask = async |number| {
        let patients = ids(&[number]);
        let erasure = site.erase_under(None, &patients, Some(&[]), State::Accepted);
        anyhow::Ok(erasure.await?.remove(0).drafts.remove(0))
    };
    let id = ask(a).await?;
    let shown = site.draft(&id).await?.review;
    let other = ask(c).await?;
    assert_ne!(other, id);
    for (draft, review) in [(&id, None), (&other, None), (&other, shown.as_deref())] {
        let approval = site.approve_draft(draft, review).await;
        assert_eq!(refusal(approval), "draft-changed");
    }
    for review in [shown.as_deref(), shown.as_deref(), None] {
        approve(site, &id, review).await?;
    }
    assert_eq!(held(cluster.site(2)).await?, "ACD");
    assert_eq!(
        refusal(site.approve_draft(&other, shown.as_deref()).await),
        "draft-changed"
    );
    approve(site, &other, site.draft(&other).await?.review.as_deref()).await
}

#[tokio::test]
async fn a_split_lists_draft_passes_to_nobody_once_its_person_is_erased_by_name() -> Result<()> {
    let cluster = hospitals(2, None).await?;
    let site = cluster.site(1);
    let [a, b, c, d] = ["A", "site-2|B", "C", "site-2|D"];
    link(site, &[a, b, c, d]).await?;
    let wrong = [[a, c], [a, d], [b, c], [b, d]].map(|pair| ids(&pair));
    site.withdraw_links(&wrong).await?;
    let asked = ids(&[a, c]);
    let receipts = site.erase_under(None, &asked, Some(&[]), State::Accepted);
    let receipts = receipts.await?;
    let [first, second] = [0, 1].map(|place| &receipts[place].drafts[0]);
    let shown = site.draft(first).await?.review;

    forget(&cluster, b).await?;
    for review in [None, shown.as_deref()] {
        assert_eq!(refusal(site.approve_draft(first, review).await), "unknown");
    }
    assert_eq!(held(cluster.site(2)).await?, "ACD");
    approve(site, second, site.draft(second).await?.review.as_deref()).await?;
    assert_eq!(held(cluster.site(2)).await?, "AC");
    Ok(())
}

#[tokio::test]
async fn a_link_that_arrives_after_the_review_waits_and_the_request_goes_ahead() -> Result<()> {
    let cluster = hospitals(2, None).await?;
    let (site, patients) = (cluster.site(1), ids(&["A"]));
    link(site, &["A", "site-2|A"]).await?;
    let shown = site.preview(&patients).await?.patients.remove(0).linked;
    assert_eq!(shown[0].system.as_deref(), Some("site-2"));
    link(site, &["A", "site-2|B"]).await?;
    let reviewed = [shown[0].id];
    let erasure = site.erase_under(None, &patients, Some(&reviewed), State::Fenced);
    let drafts = erasure.await?.remove(0).drafts;
    assert_eq!(link(site, &["A", "site-2|B"]).await?.drafts, drafts);
    finish_but_for_drafts(site, &reviewed).await?;
    assert_eq!(held(cluster.site(2)).await?, "BCD");
    approve(site, &drafts[0], None).await?;
    complete(site, &reviewed).await?;
    assert_eq!(held(cluster.site(2)).await?, "CD");
    Ok(())
}

#[tokio::test]
async fn of_an_approval_and_a_cancellation_at_two_sites_exactly_one_succeeds() -> Result<()> {
    let cluster = hospitals(2, None).await?;
    let feed = caller(&cluster, 2, "feed", Role::Index)?;
    for round in 0..20 {
        let person = [
            format!("site-1|gone-{round}"),
            format!("site-2|late-{round}"),
        ];
        let person = person.each_ref().map(String::as_str);
        erase(cluster.site(1), &ids(&person[..1])).await?;
        let id = link(&feed, &person).await?.drafts.remove(0);
        let (approval, cancellation) = tokio::join!(
            cluster.site(1).approve_draft(&id, None),
            cluster.site(2).cancel_draft(&id)
        );
        let is_erased = cluster.site(1).find(&ids(&person[1..])).await?[0].is_some();
        assert_eq!(
            (approval.is_ok(), cancellation.is_ok()),
            (is_erased, !is_erased)
        );
    }
    Ok(())
}

#[tokio::test]
async fn a_withdrawn_or_cancelled_link_stays_so_until_it_is_restored() -> Result<()> {
    let cluster = hospitals(2, None).await?;
    let site = cluster.site(1);
    let index = "site-1|A,site-2|A\nsite-1|B,site-2|B\n";
    fs::write(cluster.scratch().join("mpi.csv"), index)?;
    let send = |flags: &str| tamsin(cluster.dir(), &format!("link site-1 ../mpi.csv {flags}"));
    let wrong: [Vec<PatientId>; 1] = [ids(&["site-1|A", "A"])];
    cluster.site(2).link(&wrong).await?;
    cluster.site(2).withdraw_links(&wrong).await?;
    forget(&cluster, "A").await?;
    forget(&cluster, "B").await?;
    let feed = caller(&cluster, 2, "feed", Role::Index)?;
    site.cancel_draft(&link(&feed, &["site-1|B", "B"]).await?.drafts[0])
        .await?;

    send("--json").fails(4, r#""withdrawn":[1,2]"#);
    send("--system X=site-1").fails(4, "line 2: NOT linked");
    assert_eq!(
        site.find(&ids(&["site-2|A", "site-2|B"])).await?,
        [None, None]
    );
    send("--restore").fails(4, "A link to an erased person is the draft");
    for draft in site.drafts().await? {
        approve(site, &draft.id, None).await?;
    }
    eventually("both to be erased", PATIENCE, || async {
        ensure!(held(cluster.site(2)).await? == "CD");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn status_preview_and_certificate_say_that_a_linked_identifier_waits() -> Result<()> {
    let cluster = hospitals(3, None).await?;
    let (elsewhere, feed) = (cluster.site(3), caller(&cluster, 2, "feed", Role::Index)?);
    let id = forget(&cluster, "nobody").await?;
    let drafts = link(&feed, &["site-1|nobody", "B"]).await?.drafts;
    let certify = |id| async move {
        let certificate = retry(PATIENCE, || elsewhere.certificate(id)).await?;
        let summary = serde_json::from_slice::<Value>(&certificate)?["content"]["summary"].take();
        anyhow::Ok((certificate, summary))
    };
    let verify = |certificate, flags: &str| {
        fs::write(cluster.scratch().join("proof.json"), certificate).unwrap();
        tamsin(
            cluster.dir(),
            &format!("verify ../proof.json --trust trust.json{flags}"),
        )
    };

    let again = ids(&["site-1|nobody"]);
    assert_eq!(elsewhere.preview(&again).await?.patients[0].drafts, drafts);
    assert_eq!(
        elsewhere.erase(&again, State::Complete).await?[0].drafts,
        drafts
    );
    assert_eq!(elsewhere.erasure(id).await?.drafts, drafts);
    let (certificate, summary) = certify(id).await?;
    assert_eq!(summary["identifiers_remain"], true);
    verify(certificate.clone(), "").fails(4, &drafts[0]);
    verify(certificate, " --strict").fails(1, "is not erased yet");

    approve(elsewhere, &drafts[0], None).await?;
    let draft = link(cluster.site(2), &["B", "unheld"])
        .await?
        .drafts
        .remove(0);
    let late = elsewhere.approve_draft(&draft, None).await?[0].id;
    for erasure in complete(elsewhere, &[id, late]).await? {
        // The first keeps the outcome that it was complete with, and names the holder beside it.
        let (outcome, addenda) = if erasure.id == id {
            (Outcome::NotFound, 1)
        } else {
            (Outcome::Erased, 0)
        };
        assert_eq!(
            (erasure.outcome, erasure.drafts, erasure.addenda.len()),
            (Some(outcome), vec![], addenda)
        );
        let (certificate, summary) = certify(erasure.id).await?;
        assert_eq!(summary["outcome"], outcome.to_string());
        verify(certificate, " --strict").succeeds();
    }
    Ok(())
}

#[tokio::test]
async fn a_recovery_keeps_the_order_of_links_and_requests() -> Result<()> {
    let cluster = hospitals(3, None).await?;
    let (site, absent) = (cluster.site(1), cluster.site(3));
    let feed = caller(&cluster, 1, "feed", Role::Index)?;
    // Otherwise they would have copies of the link and the request.
    cluster.kill("site-1");
    cluster.kill("site-2");
    // The repeat finds the link in the ledger, and must not confirm it either.
    for _ in 0..2 {
        eventually("the link to go unsaved", PATIENCE, || async {
            let unconfirmed = absent.link(&[ids(&["A", "site-2|national-1"])]).await;
            let reason = unconfirmed.as_ref().err().map(ToString::to_string);
            assert_eq!(refusal(unconfirmed), "unavailable");
            ensure!(reason.is_some_and(|reason| reason.contains("have saved its latest")));
            Ok(())
        })
        .await?;
    }
    let unconfirmed = absent.erase(&ids(&["B"]), State::Accepted).await;
    assert_eq!(refusal(unconfirmed), "unavailable");
    assert_eq!(held(absent).await?, "ACD");
    cluster.kill("site-3");
    cluster.kill("hub-1");
    cluster.wipe("hub-1")?;
    for node in ["hub-1", "site-1", "site-2"] {
        cluster.start(node)?;
    }
    tamsin(cluster.dir(), "recover . --without site-3").succeeds();

    let request = erase(site, &ids(&["site-2|national-1"])).await?;
    let repeated = link(&feed, &["site-3|A", "site-2|national-1"]).await?;
    assert_eq!(
        repeated.drafts.len(),
        1,
        "the ledger takes it for a late link"
    );
    let late = link(&feed, &["site-3|B", "C"]).await?;
    assert_eq!(
        late.drafts.len(),
        0,
        "the ledger takes it for a timely link"
    );

    cluster.start("site-3")?;
    tamsin(cluster.dir(), "recover .").succeeds();
    complete(site, &request).await?;
    assert_eq!([held(site).await?, held(absent).await?], ["ABCD", "CD"]);
    let [draft] = site.drafts().await?.try_into().unwrap();
    assert_eq!(draft.linked[0].system.as_deref(), Some("site-1"));
    Ok(())
}
