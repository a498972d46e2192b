//! The privacy office: who asked and why, what was found, drafts, and the audit trail.

use anyhow::{Result, ensure};
use serde_json::json;
use tamsin_client::shapes::{
    Action, DraftKind, Event, Forecast, Outcome, Receipts, State, Timestamp,
};
use tamsin_client::{Client, retry};
use tamsin_node::access::{self, Role};
use tamsin_protocol::Pseudonym;
use tamsin_records::{Format, PatientId};
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete, erase, eventually};

use crate::TAMSIN;
use crate::support::{Region, SMALL_LAYOUT, tamsin};

/// A client of the first site, with a token of its own.
fn person(cluster: &Cluster, name: &str, role: Role) -> Result<Client> {
    let token = access::create(&cluster.dir().join("site-1"), name, &[role], None)?;
    std::fs::write(cluster.dir().join(format!("{name}.token")), &token)?;
    Ok(cluster.site(1).with_token(&token)?)
}

fn ids<const N: usize>(texts: [&str; N]) -> [PatientId; N] {
    texts.map(|text| PatientId::new(text).unwrap())
}

async fn ask(site: &Client, reference: &str, patient: &PatientId) -> Result<Pseudonym> {
    let patients = std::slice::from_ref(patient);
    let call = || site.erase_under(Some(reference), patients, None, State::Accepted);
    Ok(retry(PATIENCE, call).await?[0].id)
}

/// The draft that a list must become.
async fn draft(site: &Client, patients: &[PatientId]) -> String {
    let call = || site.erase_under(Some("DSR-9"), patients, None, State::Accepted);
    let refusal = retry(PATIENCE, call).await.unwrap_err();
    assert_eq!(refusal.status(), Some(409));
    refusal.draft().unwrap().into()
}

async fn crash(cluster: &Cluster) -> Result<()> {
    cluster.kill("site-1");
    cluster.start("site-1")?;
    cluster.ready().await
}

async fn with_settings(sites: usize, change: impl FnOnce(String) -> String) -> Result<Cluster> {
    let cluster = Cluster::init(TAMSIN, Spec::new(sites))?;
    cluster.edit("site-1", "site.toml", change)?;
    cluster.start_all().await?;
    Ok(cluster)
}

fn above_two(settings: String) -> String {
    settings + "\n[approval]\nabove = 2\n"
}

#[tokio::test]
async fn who_asked_survives_a_kill_and_the_loss_of_either_disk() -> Result<()> {
    let cluster = with_settings(2, |text| format!("mirror = \"second-disk\"\n{text}")).await?;
    let ann = person(&cluster, "ann", Role::Erase)?;
    let [patient] = ids(["MRN-4711"]);
    let id = ask(&ann, "=DSR-42", &patient).await?;
    crash(&cluster).await?;
    ask(&ann, "=DSR-42", &patient).await?;
    ask(cluster.site(1), "DSR-43", &patient).await?;

    let mirror = cluster.dir().join("site-1/second-disk");
    for lost in [cluster.data("site-1"), mirror] {
        cluster.kill("site-1");
        std::fs::remove_dir_all(lost)?;
        crash(&cluster).await?;
        let erasure = complete(&ann, &[id]).await?.remove(0);
        assert_eq!(erasure.reference.as_deref(), Some("=DSR-42"));
        assert_eq!(erasure.requested_by.as_deref(), Some("ann"));
        let [later] = &erasure.later_requests[..] else {
            panic!("{erasure:?}")
        };
        assert_eq!(later.reference.as_deref(), Some("DSR-43"));
        assert_eq!(later.requested_by, "admin");
    }
    let elsewhere = cluster.site(2).erasure(id).await?;
    assert_eq!((elsewhere.reference, elsewhere.requested_by), (None, None));

    let page = format!("/v1/erasures/{id}/certificate.html");
    let page = retry(PATIENCE, || ann.get_bytes(&page)).await?;
    assert!(str::from_utf8(&page)?.contains("<dd>=DSR-42</dd><dt>Requested by</dt><dd>ann"));
    tamsin(cluster.dir(), "export site-1 --csv out.csv").succeeds();
    let csv = std::fs::read_to_string(cluster.dir().join("out.csv"))?;
    assert!(csv.contains("Z,'=DSR-42,ann,,DSR-43,,request,"), "{csv}");
    assert!(
        csv.ends_with("Z,DSR-43,admin,,,,repeat,site-1,,,,admin,,false\n"),
        "{csv}"
    );
    Ok(())
}

#[tokio::test]
async fn a_site_without_a_mirror_takes_its_trail_back_from_the_ledger() -> Result<()> {
    let cluster = with_settings(1, above_two).await?;
    let (site, ann) = (cluster.site(1), person(&cluster, "annabel", Role::Erase)?);
    let [first, second] = ids(["MRN-4711", "MRN-4712"]);
    // It takes several deposits.
    let list = (0..40_000).map(|number| PatientId::new(format!("L-{number}")).unwrap());
    let list = Vec::from_iter(list);
    cluster.kill("site-1");
    let backup = cluster.backup("site-1")?;
    crash(&cluster).await?;
    let id = ask(&ann, "DSR-4242", &first).await?;
    let waiting = draft(&ann, &list).await;
    witnessed(site).await?;

    for is_emptied in [true, false] {
        cluster.kill("site-1");
        match is_emptied {
            true => cluster.wipe("site-1")?,
            false => cluster.roll_back("site-1", &backup)?,
        }
        crash(&cluster).await?;
        ask(site, "DSR-4343", &first).await?;
        assert_eq!(site.latest_events(None).await?.gaps, []);
        let erasure = site.erasure(id).await?;
        assert_eq!(erasure.reference.as_deref(), Some("DSR-4242"));
        assert_eq!(erasure.requested_by.as_deref(), Some("annabel"));
        assert_eq!(erasure.later_requests.len(), 1);
        let [draft] = &site.drafts().await?[..] else {
            panic!("expected the list to wait")
        };
        assert_eq!((&draft.id, draft.patients), (&waiting, 40_000));
    }

    // A ledger that is lost is given the trail again.
    cluster.kill("hub-1");
    cluster.wipe("hub-1")?;
    cluster.start("hub-1")?;
    cluster.operate("recover site-1").await?;
    ask(site, "DSR-4444", &second).await?;
    witnessed(site).await?;
    cluster.kill("site-1");
    cluster.wipe("site-1")?;
    crash(&cluster).await?;
    assert!(site.latest_events(None).await?.gaps.is_empty());
    assert_eq!(site.search("DSR-4242").await?.erasures, [id]);
    Ok(())
}

/// A site that has just begun to deposit a trail of a little more than a day's quota.
async fn with_a_trail_over_quota(patients: usize) -> Result<Cluster> {
    const MIRROR: &str = "mirror = \"data/mirror\"\n";
    let cluster = Cluster::init(TAMSIN, Spec::new(1))?;
    cluster.edit("hub-1", "hub.toml", |rest| {
        format!("site_quota_mib = 1\n{rest}")
    })?;
    cluster.edit("site-1", "site.toml", |rest| format!("{MIRROR}{rest}"))?;
    cluster.start_all().await?;
    let list = (0..patients).map(|number| PatientId::new(format!("L-{number}")).unwrap());
    let list = Vec::from_iter(list);
    for _ in 0..2 {
        retry(PATIENCE, || cluster.site(1).preview(&list)).await?;
    }
    cluster.edit("site-1", "site.toml", |all| all.replacen(MIRROR, "", 1))?;
    crash(&cluster).await?;
    witnessed(cluster.site(1)).await?;
    Ok(cluster)
}

async fn witnessed(site: &Client) -> Result<()> {
    eventually(
        "the ledger to hear of the whole trail",
        PATIENCE,
        || async {
            ensure!(site.latest_events(None).await?.is_witnessed);
            Ok(())
        },
    )
    .await
}

#[tokio::test]
async fn deposits_take_no_quota_from_loads() -> Result<()> {
    let cluster = with_a_trail_over_quota(35_000).await?;
    let rows = String::from_iter((0..2_500).map(|number| format!("P-{number},1,1,80,0\n")));
    let table = format!("patient_id,encounter_id,hour,HR,SepsisLabel\n{rows}");
    let load = || cluster.site(1).load(Format::Csv, table.clone());
    retry(PATIENCE, load).await?;
    Ok(())
}

#[tokio::test]
async fn events_that_could_not_be_deposited_are_missed() -> Result<()> {
    let cluster = with_a_trail_over_quota(35_000).await?;
    cluster.kill("site-1");
    cluster.wipe("site-1")?;
    crash(&cluster).await?;
    witnessed(cluster.site(1)).await?;
    assert_eq!(cluster.site(1).latest_events(None).await?.gaps.len(), 1);
    Ok(())
}

#[tokio::test]
async fn a_request_has_its_second_copy_although_the_trails_quota_is_used_up() -> Result<()> {
    let cluster = with_a_trail_over_quota(40_000).await?;
    let (site, [first, second]) = (cluster.site(1), ids(["MRN-1", "MRN-2"]));
    let (trail, backup) = (
        cluster.data("site-1").join("office"),
        cluster.scratch().join("office"),
    );
    let copy = |from, to| {
        std::process::Command::new("cp")
            .arg("-aT")
            .args([from, to])
            .status()
    };
    let first = ask(site, "DSR-1", &first).await?;
    cluster.kill("site-1");
    assert!(copy(&trail, &backup)?.success());
    crash(&cluster).await?;
    let second = ask(site, "DSR-2", &second).await?;
    // First the trail goes back to before the second request, and then it is lost.
    for has_backup in [true, false] {
        cluster.kill("site-1");
        cluster.wipe("site-1")?;
        if has_backup {
            std::fs::create_dir_all(&trail)?;
            assert!(copy(&backup, &trail)?.success());
        }
        crash(&cluster).await?;
        witnessed(site).await?;
        assert_eq!(site.search("DSR-1").await?.erasures, [first]);
        assert_eq!(site.search("DSR-2").await?.erasures, [second]);
    }
    Ok(())
}

#[tokio::test]
async fn a_deposit_that_ran_out_of_quota_goes_on_where_it_stopped() -> Result<()> {
    // Beginning again would not fit even with the eighth of a quota that a new leader may forget.
    let cluster = with_a_trail_over_quota(40_000).await?;
    let (site, [patient]) = (cluster.site(1), ids(["MRN-4711"]));
    // That gives it one more mebibyte, as if a day had passed.
    cluster.kill("hub-1");
    let path = cluster.dir().join("hub-1/hub.toml");
    let settings = std::fs::read_to_string(&path)?;
    std::fs::write(
        path,
        settings.replace("site_quota_mib = 1\n", "site_quota_mib = 2\n"),
    )?;
    cluster.start("hub-1")?;
    let id = ask(site, "DSR-4242", &patient).await?;
    retry(PATIENCE, || site.preview(std::slice::from_ref(&patient))).await?;
    witnessed(site).await?;

    cluster.kill("site-1");
    cluster.wipe("site-1")?;
    crash(&cluster).await?;
    witnessed(site).await?;
    assert_eq!(site.search("DSR-4242").await?.erasures, [id]);
    Ok(())
}

#[tokio::test]
async fn an_export_has_the_events_that_were_stamped_while_the_clock_was_ahead() -> Result<()> {
    let cluster = with_settings(1, |settings| settings).await?;
    cluster.kill("site-1");
    let event = Event {
        at: Timestamp(Timestamp::now().0 + 3_600_000),
        ..Event::new(Action::SignedIn, "ann")
    };
    let config = tamsin_node::SiteConfig::open(&cluster.dir().join("site-1"))?;
    let owner = tamsin_office::Owner::of(config.signing_key.verifying_key().as_bytes());
    let office = tamsin_office::Office::open(&[cluster.data("site-1")], owner, None)?;
    office.record(event.clone()).await?;
    drop(office);
    cluster.start("site-1")?;
    let trail = retry(PATIENCE, || cluster.site(1).audit_trail(Timestamp(0))).await?;
    assert!(trail.contains(&event));
    Ok(())
}

#[tokio::test]
async fn an_acknowledged_reference_survives_a_kill_at_once() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(1)).await?;
    let site = cluster.site(1);
    for round in 0..5 {
        let ([patient], reference) = (ids([&format!("p{round}")]), format!("DSR-{round}"));
        let id = ask(site, &reference, &patient).await?;
        crash(&cluster).await?;
        let erasure = retry(PATIENCE, || site.erasure(id)).await?;
        assert_eq!(erasure.reference, Some(reference));
    }
    Ok(())
}

#[tokio::test]
async fn a_bad_reference_or_an_unknown_field_erases_nobody() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(1)).await?;
    let site = cluster.site(1);
    for (field, text) in [
        ("refrence", "DSR-42"),
        ("reference", " "),
        ("reference", "DSR\u{1b}[2J"),
        ("reference", "about mrn-4711"),
        ("reference", &"x".repeat(129)),
    ] {
        let body = json!({"patient_ids": ["MRN-4711"], field: text});
        let reply = site.post::<Receipts>("/v1/erasures", &body).await;
        assert_eq!(reply.unwrap_err().status(), Some(422), "{body}");
    }
    assert_eq!(site.find(&ids(["MRN-4711"])).await?, [None]);
    Ok(())
}

#[tokio::test]
async fn a_preview_foretells_the_outcome_across_the_network() -> Result<()> {
    let region = Region::launch(Spec::new(2).with(SMALL_LAYOUT)).await?;
    let site = region.site(1);
    let (far, gone) = (&region.held_by(&[2])[0], &region.held_by(&[1])[0]);
    let [alias, typo] = ids(["alias", "typo"]);
    let shared = region.held_by(&[1, 2]).remove(0);
    site.link(&[vec![alias.clone(), shared]]).await?;
    region.forget(std::slice::from_ref(gone)).await?;

    let list = [far.clone(), alias, typo, gone.clone()];
    let preview = site.preview(&list).await?;
    let seen = preview.patients.iter();
    let seen = seen.map(|one| (one.forecast, one.identifiers, one.hospitals));
    assert_eq!(
        Vec::from_iter(seen.take(3)),
        [
            (Forecast::Found, 1, 1),
            (Forecast::Found, 2, 2),
            (Forecast::NotFound, 1, 0)
        ]
    );
    let counts = (preview.found, preview.not_found, preview.already_requested);
    assert_eq!(counts, (2, 1, 1));
    let dry_run = tamsin(region.dir(), "erase site-1 alias typo --dry-run").succeeds();
    assert!(dry_run.contains("typo  NOT FOUND"), "{dry_run}");
    assert_eq!(site.find(&list[..3]).await?, [None, None, None]);

    let erasures = complete(site, &erase(site, &list[..3]).await?).await?;
    let outcomes = Vec::from_iter(erasures.iter().map(|erasure| erasure.outcome.unwrap()));
    assert_eq!(
        outcomes,
        [Outcome::Erased, Outcome::Erased, Outcome::NotFound]
    );
    let purged_at = erasures[0].purged_at.unwrap();
    assert!((erasures[0].accepted_at..=erasures[0].completed_at.unwrap()).contains(&purged_at));

    let said = tamsin(region.dir(), "erase site-1 alias typo").succeeds();
    let (found, missed) = (erasures[1].id, erasures[2].id);
    let warning = "complete, but NOT FOUND: nobody held this identifier";
    assert_eq!(said, format!("{found}  complete\n{missed}  {warning}\n"));
    assert_eq!(
        tamsin(region.dir(), "export site-1 --json").json()["not_found"],
        1
    );
    assert!(
        tamsin(region.dir(), "status site-1")
            .out
            .contains("NOT FOUND: 1 of")
    );
    Ok(())
}

#[tokio::test]
async fn a_long_list_waits_for_a_second_person_even_in_parts() -> Result<()> {
    let cluster = with_settings(1, above_two).await?;
    let ann = person(&cluster, "ann", Role::Erase)?;
    let bob = person(&cluster, "bob", Role::Erase)?;
    let list = ids(["a", "b", "c"]);
    assert!(retry(PATIENCE, || ann.preview(&list)).await?.needs_approval);
    let id = draft(&ann, &list).await;
    crash(&cluster).await?;
    assert_eq!(draft(&ann, &list).await, id);
    assert_eq!(ann.find(&list).await?, [None, None, None]);
    assert_eq!(
        ann.approve_draft(&id, None).await.unwrap_err().status(),
        Some(403)
    );
    tamsin(cluster.dir(), "status site-1").fails(4, "drafts that wait for approval (1)");
    let listed = tamsin(cluster.dir(), "drafts list site-1").succeeds();
    assert!(
        listed.contains("a list of 3, from ann, reference DSR-9"),
        "{listed}"
    );

    // An approval that no hub heard of stays on the list until it is repeated.
    cluster.kill("hub-1");
    assert!(
        bob.approve_draft(&id, None)
            .await
            .unwrap_err()
            .is_transient()
    );
    cluster.start("hub-1")?;
    crash(&cluster).await?;
    let waiting = retry(PATIENCE, || ann.drafts()).await?;
    assert_eq!(waiting[0].approved_by.as_deref(), Some("bob"));
    assert_eq!(ann.cancel_draft(&id).await.unwrap_err().status(), Some(409));
    let approve = format!("drafts approve site-1 {id} --token-file bob.token --allow-unmatched");
    tamsin(cluster.dir(), &approve).succeeds();
    let erasure = ann.find(&list).await?.remove(2).unwrap();
    let people = [erasure.requested_by, erasure.approved_by].map(Option::unwrap);
    assert_eq!(people, ["ann", "bob"]);

    let parts = ids(["d", "e", "f"]);
    erase(&ann, &parts[..1]).await?;
    erase(&ann, &parts[1..2]).await?;
    crash(&cluster).await?;
    let id = draft(&ann, &parts[2..]).await;
    erase(&ann, &parts[..2]).await?;
    tamsin(cluster.dir(), &format!("drafts cancel site-1 {id}")).succeeds();
    crash(&cluster).await?;
    assert_eq!(
        bob.approve_draft(&id, None).await.unwrap_err().status(),
        Some(409)
    );
    assert_eq!(retry(PATIENCE, || ann.drafts()).await?, []);
    assert_eq!(ann.find(&parts[2..]).await?, [None]);
    tamsin(cluster.dir(), "erase site-1 x y z").fails(4, "3 were NOT requested");
    Ok(())
}

#[tokio::test]
async fn a_late_link_is_a_draft_like_any_other() -> Result<()> {
    let cluster = with_settings(2, above_two).await?;
    let ann = person(&cluster, "ann", Role::Erase)?;
    let bob = person(&cluster, "bob", Role::Erase)?;
    let [gone, right, wrong] = ids(["gone", "right", "wrong"]);
    let erased = ask(&bob, "DSR-1", &gone).await?;
    // She uses up her limit, and so needs a second person for her own link.
    for id in ids(["first", "second"]) {
        ask(&ann, "DSR-2", &id).await?;
    }
    ann.link(&[vec![gone.clone(), right.clone()]]).await?;
    assert_eq!(ann.status().await?.drafts, 1);
    let token = access::create(&cluster.dir().join("site-2"), "index", &[Role::Index], None)?;
    let index = cluster.site(2).with_token(&token)?;
    index.link(&[vec![gone, wrong.clone()]]).await?;
    eventually("the other site's link is noticed", PATIENCE, || async {
        let metrics = ann.get_bytes("/metrics").await?;
        ensure!(str::from_utf8(&metrics)?.contains("tamsin_drafts 2"));
        Ok(())
    })
    .await?;

    let mut drafts = bob.drafts().await?;
    drafts.sort_by_key(|draft| draft.linked_at_site.clone());
    let [own, other] = drafts.try_into().unwrap();
    assert_eq!(
        (own.kind, own.linked_to),
        (DraftKind::LateLink, Some(erased))
    );
    assert_eq!(
        ann.approve_draft(&own.id, None).await.unwrap_err().status(),
        Some(403)
    );
    let receipts = bob.approve_draft(&own.id, None).await?;
    assert_eq!(
        bob.approve_draft(&own.id, None).await?[0].id,
        receipts[0].id
    );
    ann.cancel_draft(&other.id).await?;
    let [right, wrong] = bob.find(&[right, wrong]).await?.try_into().unwrap();
    assert_eq!(right.unwrap().approved_by.as_deref(), Some("bob"));
    assert_eq!((wrong, bob.drafts().await?), (None, Vec::new()));
    Ok(())
}

#[tokio::test]
async fn the_trail_says_who_did_what_and_names_no_patient() -> Result<()> {
    let cluster = with_settings(1, above_two).await?;
    let ann = person(&cluster, "ann", Role::Erase)?;
    let ward = person(&cluster, "ward", Role::Predict)?;
    let stranger = ann.with_token("MRN-4711")?;
    let list = ids(["MRN-4711", "MRN-4712", "MRN-4713", "MRN-4714"]);

    ann.get_bytes("/v1/me").await?;
    retry(PATIENCE, || ann.preview(&list)).await?;
    ann.link(&[list[..2].to_vec()]).await?;
    ann.withdraw_links(&[list[..2].to_vec()]).await?;
    let id = ask(&ann, "DSR-1", &list[0]).await?;
    ann.cancel_draft(&draft(&ann, &list).await).await?;
    complete(&ann, &[id]).await?;
    retry(PATIENCE, || ann.certificate(id)).await?;
    retry(PATIENCE, || ann.placements(&list)).await?;
    for _ in 0..1000 {
        stranger
            .get_bytes("/v1/erasures/MRN-4711")
            .await
            .unwrap_err();
    }
    ward.preview(&list).await.unwrap_err();
    ann.audit_trail(Timestamp(0)).await?;
    crash(&cluster).await?;

    let trail = ann.audit_trail(Timestamp(0)).await?;
    let by = |who| {
        trail
            .iter()
            .filter(move |event| event.who.as_deref() == who)
    };
    let mut actions = Vec::from_iter(by(Some("ann")).map(|event| event.action.to_string()));
    actions.dedup();
    assert_eq!(
        actions.join(" "),
        "signed_in previewed linked unlinked withdrawal_confirmed erasure_requested draft_opened draft_cancelled \
         certificate_issued looked_up exported"
    );
    let refusal = by(Some("ward")).next().unwrap();
    assert_eq!(
        refusal.detail.as_deref(),
        Some("403 at /v1/erasures/preview")
    );
    let strangers = || by(None).filter(|event| event.action == Action::Refused);
    assert_eq!(strangers().map(|event| event.count).sum::<u64>(), 1000);
    assert!(strangers().count() < 70);
    let is_request = |event: &&Event| event.action == Action::ErasureRequested;
    let request = trail.iter().find(is_request).unwrap();
    assert_eq!(request.pseudonyms, [id]);
    let later = ann.audit_trail(Timestamp(request.at.0 + 1)).await?;
    assert_eq!(later.iter().find(is_request), None);

    let mut page = ann.latest_events(None).await?;
    let mut paged = page.events;
    while let Some(before) = page.older {
        page = ann.latest_events(Some(before)).await?;
        paged.extend(page.events);
    }
    let gist = |event: &Event| (event.at, event.action, event.count);
    let oldest_first = paged.iter().rev().map(gist).take(trail.len());
    assert!(oldest_first.eq(trail.iter().map(gist)));
    assert!(paged.iter().all(|event| event.pseudonyms.len() <= 1));
    assert!(ann.people().await?.is_empty());

    let csv = tamsin(cluster.dir(), "trail site-1 --csv").succeeds();
    assert!(csv.contains(&format!(",ann,erasure_requested,1,DSR-1,,,{id},false\n")));
    let files = cluster.files().into_iter().flat_map(std::fs::read);
    let texts: Vec<_> = files.chain([csv.into_bytes()]).collect();
    let holders = |word: &str| {
        let has = |text: &&Vec<u8>| text.windows(word.len()).any(|at| at == word.as_bytes());
        texts.iter().filter(has).count()
    };
    assert!(holders("DSR-1") >= 2, "the scan can see into the trail");
    assert_eq!(holders("MRN-471"), 0);
    Ok(())
}

#[tokio::test]
#[ignore = "needs the right to mount a file system"]
async fn a_full_disk_keeps_who_asked_and_stops_no_erasure() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(1)).await?;
    let site = cluster.site(1);
    cluster.kill("site-1");
    let disk = cluster.small_disk("site-1")?.expect("a mounted disk");
    crash(&cluster).await?;
    disk.fill()?;
    let mut asked = Vec::new();
    for number in 0..1000 {
        let [patient] = ids([&format!("p{number}")]);
        asked.push(ask(site, "DSR-1", &patient).await?);
        disk.fill()?;
    }
    crash(&cluster).await?;
    asked.push(ask(site, "DSR-1", &ids(["last"])[0]).await?);
    for erasure in complete(site, &asked).await? {
        assert_eq!(erasure.reference.as_deref(), Some("DSR-1"));
    }
    retry(PATIENCE, || site.certificate(asked[0])).await?;
    cluster.kill("site-1");
    Ok(())
}
