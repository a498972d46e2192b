//! What survives a loss of the ledger, and what erasures wait for afterwards.

use std::fs;

use anyhow::{Result, ensure};
use serde_json::Value;
use tamsin_client::shapes::{Action, Outcome, State};
use tamsin_client::{Client, retry};
use tamsin_protocol::{Pseudonym, Version};
use tamsin_records::PatientId;
use tamsin_testbed::{PATIENCE, Spec, complete, erase, eventually, load};

use crate::support::{Region, fenced, stays, tamsin};

fn lose_the_ledger(region: &Region) -> Result<()> {
    region.kill("hub-1");
    region.wipe("hub-1")?;
    region.start("hub-1")
}

/// The certificate's summary, and whether `verify --strict` passes it.
async fn certified(region: &Region, id: Pseudonym) -> Result<(Value, bool)> {
    let certificate = retry(PATIENCE, || region.site(1).certificate(id)).await?;
    fs::write(region.scratch().join("proof.json"), &certificate)?;
    let verify = |flags| {
        tamsin(
            region.dir(),
            &format!("verify ../proof.json --trust trust.json{flags}"),
        )
    };
    let said = verify("").succeeds();
    let summary = serde_json::from_slice::<Value>(&certificate)?["content"]["summary"].take();
    assert_eq!(
        summary["recovered"],
        said.contains("The ledger lost entries")
    );
    Ok((summary, verify(" --strict").code == 0))
}

pub async fn waits_for(site: &Client, id: Pseudonym, absent: &str) -> Result<()> {
    eventually("all but the absent site to attest", PATIENCE, || async {
        let erasure = fenced(site, id).await?;
        assert_eq!(erasure.state, State::Fenced);
        ensure!(
            erasure.waiting_for == [absent]
                && erasure
                    .reason
                    .is_some_and(|why| why.contains("may hold anyone"))
        );
        Ok(())
    })
    .await
}

#[tokio::test]
async fn the_name_of_a_versions_base_is_traced_too_before_and_after_a_loss() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    let name = region.settle().await?;
    let trace = async |name| retry(PATIENCE, || region.site(1).version(name)).await;
    let whole = trace(name).await?;
    assert_eq!(trace(Version::name_of_base(name)).await?, whole);

    let ids = erase(region.site(1), &region.held_by(&[2])[..1]).await?;
    complete(region.site(1), &ids).await?;
    lose_the_ledger(&region)?;
    tamsin(region.dir(), "recover .").succeeds();
    assert_eq!(trace(Version::name_of_base(name)).await?, whole);
    Ok(())
}

#[tokio::test]
async fn a_version_that_only_lost_entries_named_can_be_traced() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    region.settle().await?;
    let name = region.site(1).status().await?.model_version.unwrap();
    let trace = async || {
        let version = retry(PATIENCE, || region.site(1).version(name)).await?;
        let contribution = version.sites[1].contribution;
        let heads = retry(PATIENCE, || region.site(2).contribution(contribution)).await?;
        anyhow::Ok(serde_json::to_value((version, heads))?)
    };
    let traced = trace().await?;
    // Names recur with their checkpoints, so these must change for good.
    let ids = erase(region.site(1), &region.held_by(&[2])[..1]).await?;
    complete(region.site(1), &ids).await?;

    lose_the_ledger(&region)?;
    tamsin(region.dir(), "recover .").succeeds();
    assert_eq!(trace().await?, traced);
    let unknown = region.site(1).version(Default::default()).await;
    assert_eq!(unknown.err().and_then(|error| error.status()), Some(404));
    let theirs = serde_json::from_value(traced[0]["sites"][1]["contribution"].clone())?;
    let foreign = region.site(1).contribution(theirs).await;
    assert_eq!(foreign.err().and_then(|error| error.status()), Some(404));
    Ok(())
}

#[tokio::test]
async fn so_can_a_contribution_that_its_maker_never_served() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    region.settle().await?;
    let name = region.site(1).status().await?.model_version.unwrap();
    let version = retry(PATIENCE, || region.site(1).version(name)).await?;
    let contribution = version.sites[1].contribution;
    let trace = async || {
        let heads = retry(PATIENCE, || region.site(2).contribution(contribution)).await?;
        anyhow::Ok(serde_json::to_value(heads)?)
    };
    let traced = trace().await?;
    region.forget(&region.held_by(&[2])[..1]).await?;
    // As if none of those versions had reached it.
    fs::remove_file(region.data("site-2").join("served-versions"))?;

    lose_the_ledger(&region)?;
    tamsin(region.dir(), "recover .").succeeds();
    assert_eq!(trace().await?, traced);
    Ok(())
}

#[tokio::test]
async fn erasures_wait_for_a_site_that_a_recovery_left_out() -> Result<()> {
    let region = Region::launch(Spec::new(3)).await?;
    let patients = [
        region.held_by(&[1, 3]).remove(0),
        region.held_by(&[1]).remove(0),
    ];
    region.kill("site-3");
    lose_the_ledger(&region)?;
    tamsin(region.dir(), "recover . --without site-3").succeeds();
    let ids = erase(region.site(1), &patients).await?;
    waits_for(region.site(1), ids[0], "site-3").await?;
    waits_for(region.site(1), ids[1], "site-3").await?;

    region.start("site-3")?;
    tamsin(region.dir(), "recover site-3").succeeds();
    let erasures = complete(region.site(1), &ids).await?;
    assert_eq!(region.site(3).placements(&patients[..1]).await?, [[]]);
    for (erasure, holders) in erasures
        .iter()
        .zip([&["site-1", "site-3"][..], &["site-1"]])
    {
        let (summary, _) = certified(&region, erasure.id).await?;
        assert_eq!(
            (&summary["holders"], &summary["recovered"]),
            (&holders.into(), &false.into())
        );
        assert_eq!(
            summary["completed_at"],
            serde_json::to_value(erasure.completed_at)?
        );
    }
    Ok(())
}

#[tokio::test]
async fn a_hub_rolled_back_in_place_completes_nothing_while_the_site_that_knows_better_is_down()
-> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    region.kill_all();
    let backup = region.snapshot_machine("hub-1")?;
    let stay = region.population.arrival(0).1;
    ["hub-1", "site-2"]
        .into_iter()
        .try_for_each(|node| region.start(node))?;
    load(region.site(2), std::slice::from_ref(&stay)).await?;
    let lost = erase(region.site(2), &[region.population.arrival(1).1.patient]).await?;
    region.kill_all();

    region.roll_back_machine("hub-1", &backup)?;
    ["hub-1", "site-1"]
        .into_iter()
        .try_for_each(|node| region.start(node))?;
    let ids = erase(region.site(1), &[stay.patient]).await?;
    waits_for(region.site(1), ids[0], "site-2").await?;
    // Nor does it deny a request that the absent site may have acknowledged.
    let refusals = [
        region.site(1).erasure(lost[0]).await.err(),
        region.site(1).lookup(&lost).await.err(),
        region.site(1).certificate(lost[0]).await.err(),
    ];
    for refusal in refusals {
        assert_eq!(refusal.and_then(|it| it.status()), Some(503));
    }
    Ok(())
}

/// Waits until `site` names `absent` as what the hubs wait for. It must not serve before.
pub async fn hubs_wait_for(site: &Client, absent: &str) -> Result<()> {
    eventually("the hubs to name whom they await", PATIENCE, || async {
        let status = site.status().await?;
        assert!(!status.serving, "it serves from a ledger that may be old");
        let named = format!("wait to hear from {absent};");
        ensure!(status.trouble.is_some_and(|it| it.contains(&named)));
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_restored_hub_answers_nothing_while_the_only_site_that_knows_better_is_down() -> Result<()>
{
    let region = Region::launch(Spec::new(2)).await?;
    let patients = &region.held_by(&[1])[..1];
    region.kill_all();
    let backup = region.backup("hub-1")?;
    region.start("hub-1")?;
    region.start("site-2")?;
    let ids = erase(region.site(2), patients).await?;
    fenced(region.site(2), ids[0]).await?;
    region.kill_all();

    region.restore("hub-1", &backup)?;
    region.start("hub-1")?;
    region.start("site-1")?;
    hubs_wait_for(region.site(1), "site-2").await?;
    let refusal = region.site(1).erasure(ids[0]).await.unwrap_err();
    assert!(refusal.is_transient(), "{refusal}");

    region.start("site-2")?;
    tamsin(region.dir(), "recover .").succeeds();
    complete(region.site(1), &ids).await.map(drop)
}

#[tokio::test]
async fn a_hub_that_is_set_to_wait_for_all_sites_serves_nothing_after_a_rollback_in_place()
-> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    let patients = &region.held_by(&[1])[..1];
    region.kill_all();
    let settings = region.dir().join("hub-1/hub.toml");
    let rest = fs::read_to_string(&settings)?;
    fs::write(settings, format!("wait_for_all_sites = true\n{rest}"))?;
    let snapshot = region.backup("hub-1")?;
    region.roll_back("hub-1", &snapshot)?;
    region.start("hub-1")?;
    region.start("site-1")?;
    hubs_wait_for(region.site(1), "site-2").await?;

    region.start("site-2")?;
    region.forget(patients).await
}

#[derive(Clone, Copy, PartialEq)]
enum Setback {
    InPlace,
    InPlaceWithReboot,
    Emptied,
    EmptiedAndAllButOneRebooted,
}

/// Only the second site sees a request. It is down when the hubs have lost that, and restart twice.
async fn check_unseen_loss(hubs: usize, setback: Setback) -> Result<()> {
    let region = Region::launch(Spec {
        hubs,
        ..Spec::new(2)
    })
    .await?;
    let hubs = Vec::from_iter((1..=hubs).map(|hub| format!("hub-{hub}")));
    region.kill_all();
    let snapshots: Vec<_> = hubs.iter().map(|hub| region.backup(hub)).collect();
    hubs.iter().try_for_each(|hub| region.start(hub))?;
    region.start("site-2")?;
    let ids = erase(region.site(2), &region.held_by(&[1])[..1]).await?;
    fenced(region.site(2), ids[0]).await?;
    region.kill_all();

    let is_emptied = !matches!(setback, Setback::InPlace | Setback::InPlaceWithReboot);
    for (hub, snapshot) in hubs.iter().zip(snapshots) {
        match is_emptied {
            true => region.wipe(hub)?,
            false => region.roll_back(hub, &snapshot?)?,
        }
        if setback == Setback::InPlaceWithReboot
            || (setback == Setback::EmptiedAndAllButOneRebooted && hub != "hub-3")
        {
            region.reboot(hub)?;
        }
    }
    // A site that has seen no entry cannot show that an empty ledger is no first start.
    if is_emptied {
        region.wipe("site-1")?;
        region.reboot("site-1")?;
    }
    for _ in 0..2 {
        region.kill_all();
        hubs.iter().try_for_each(|hub| region.start(hub))?;
        region.start("site-1")?;
        hubs_wait_for(region.site(1), "site-2").await?;
    }
    region.start("site-2")?;
    tamsin(region.dir(), "recover .").succeeds();
    complete(region.site(1), &ids).await.map(drop)
}

#[tokio::test]
async fn a_hub_that_was_rolled_back_in_place_waits_for_the_site_that_knows_better() -> Result<()> {
    check_unseen_loss(1, Setback::InPlace).await
}

#[tokio::test]
async fn a_hub_that_was_rolled_back_and_rebooted_waits_for_every_site() -> Result<()> {
    check_unseen_loss(1, Setback::InPlaceWithReboot).await
}

#[tokio::test]
async fn a_hub_that_was_emptied_does_not_take_that_for_a_first_start() -> Result<()> {
    check_unseen_loss(1, Setback::Emptied).await
}

#[tokio::test]
async fn one_emptied_hub_that_remembers_a_ledger_tells_the_others_so() -> Result<()> {
    check_unseen_loss(3, Setback::EmptiedAndAllButOneRebooted).await
}

#[tokio::test]
async fn three_hubs_that_were_rolled_back_in_place_wait_for_every_site() -> Result<()> {
    check_unseen_loss(3, Setback::InPlace).await
}

#[tokio::test]
async fn three_hubs_that_were_rolled_back_and_rebooted_wait_for_every_site() -> Result<()> {
    check_unseen_loss(3, Setback::InPlaceWithReboot).await
}

#[tokio::test]
async fn the_wait_after_a_reboot_ends_by_itself_and_does_not_return_with_a_restart() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    region.kill_all();
    region.reboot("hub-1")?;
    region.start("hub-1")?;
    region.start("site-1")?;
    hubs_wait_for(region.site(1), "site-2").await?;
    region.start("site-2")?;
    region.answers(region.site(1)).await?;

    region.kill_all();
    region.start("hub-1")?;
    region.start("site-1")?;
    region.answers(region.site(1)).await.map(drop)
}

#[tokio::test]
async fn a_site_that_is_alone_after_a_cold_start_names_the_others_and_can_go_on() -> Result<()> {
    let region = Region::launch(Spec::new(3)).await?;
    region.kill_all();
    region.start("hub-1")?;
    region.start("site-1")?;
    hubs_wait_for(region.site(1), "site-2,site-3").await?;
    let patients = &region.held_by(&[1])[..1];
    let reply = region.site(1).erase(patients, State::Accepted).await;
    assert!(
        matches!(&reply, Err(tamsin_client::Error::Refused { problem, .. }) if problem.status == 503),
        "{reply:?}"
    );

    tamsin(region.dir(), "recover site-1 --nothing-restored").succeeds();
    eventually("the site to serve", PATIENCE, || async {
        let status = region.site(1).status().await?;
        ensure!(status.serving && status.trouble.is_none());
        Ok(())
    })
    .await
}

#[tokio::test]
async fn the_command_that_a_restored_hub_advises_ends_its_wait() -> Result<()> {
    let region = Region::launch(Spec::new(3)).await?;
    is_stamped(&region, "site-1").await?;
    is_stamped(&region, "site-3").await?;
    region.kill_all();
    region.restore("hub-1", &region.backup("hub-1")?)?;
    region.start("hub-1")?;
    region.start("site-1")?;
    region.start("site-3")?;
    hubs_wait_for(region.site(1), "site-2").await?;
    tamsin(region.dir(), "recover site-1 --without site-2").succeeds();
    region.answers(region.site(1)).await?;

    // It saw nothing that was lost, so it needs no operator.
    region.start("site-2")?;
    region.forget(&region.held_by(&[2])[..1]).await
}

#[tokio::test]
async fn voters_are_told_of_a_roster_that_is_unconfirmed_and_its_removal_ends_the_wait()
-> Result<()> {
    let region = Region::launch(Spec::new(3)).await?;
    let patients = &region.held_by(&[1])[..1];
    region.kill("site-3");
    region.kill("hub-1");
    region.start("hub-1")?;
    let ids = erase(region.site(1), patients).await?;
    waits_for(region.site(1), ids[0], "site-3").await?;

    let run = |line| tamsin(region.dir(), line);
    run("remove site-1 site-3 --yes").fails(3, "roster is unconfirmed");
    let listed = run("proposals list site-2").succeeds();
    assert!(listed.contains("roster is unconfirmed"), "{listed}");
    run("remove site-2 site-3 --yes").succeeds();
    complete(region.site(1), &ids).await.map(drop)
}

#[tokio::test]
async fn every_hospital_is_told_whom_a_recovery_left_out() -> Result<()> {
    let region = Region::launch(Spec::new(3)).await?;
    let run = |line| tamsin(region.dir(), line);
    region.kill("site-3");
    lose_the_ledger(&region)?;
    run("recover site-1 --without site-3 --wait 0s");
    let said = run("recover site-2").succeeds();
    assert!(said.contains("site-3") && !said.contains("whole"), "{said}");

    // The site is up, and no erasure is open, but none could complete.
    region.start("site-3")?;
    region.answers(region.site(2)).await?;
    run("status site-2").fails(4, "site-3 has not given back its roster");
    Ok(())
}

#[tokio::test]
async fn a_backup_from_before_a_recovery_catches_up_with_no_operator() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    region.kill("site-2");
    let backup = region.backup("site-2")?;
    region.start("site-2")?;
    lose_the_ledger(&region)?;
    tamsin(region.dir(), "recover .").succeeds();
    let patients = &region.held_by(&[2])[..2];
    region.forget(&patients[..1]).await?;

    region.kill("site-2");
    region.restore("site-2", &backup)?;
    region.start("site-2")?;
    region.forget(&patients[1..]).await?;
    assert_eq!(region.site(2).placements(patients).await?, [[], []]);
    Ok(())
}

#[tokio::test]
async fn the_model_the_holders_and_a_loss_of_records_outlive_the_ledger() -> Result<()> {
    let region = Region::launch(Spec::new(3)).await?;
    let propose = "model propose site-1 --learner mlp --shards 2 --slices 2";
    region.decide(propose).await?;
    region.decide("model switch site-1 --wait").await?;
    let ids = erase(region.site(1), &region.held_by(&[1, 2])[..1]).await?;
    complete(region.site(1), &ids).await?;
    region.kill("site-3");
    region.wipe("site-3")?;
    region.start("site-3")?;
    let version = region.settle().await?;
    let (before, _) = certified(&region, ids[0]).await?;

    region.kill_all();
    region.wipe("hub-1")?;
    region
        .nodes()
        .iter()
        .try_for_each(|node| region.start(node))?;
    tamsin(region.dir(), "recover .").succeeds();
    complete(region.site(1), &ids).await?;
    assert_eq!(region.settle().await?, version);
    let (after, strictly_valid) = certified(&region, ids[0]).await?;
    assert_eq!(
        (&after["holders"], &after["accepted_at"]),
        (&before["holders"], &before["accepted_at"])
    );
    assert_eq!(
        (&before["recovered"], &after["recovered"], strictly_valid),
        (&false.into(), &true.into(), false)
    );
    assert!(
        region.site(3).status().await?.records_missing
            && !region.site(2).status().await?.records_missing
    );
    Ok(())
}

#[tokio::test]
async fn a_removed_hospital_halts_nobody_and_attests_without_its_operator() -> Result<()> {
    let region = Region::launch(Spec::new(3)).await?;
    let patients = &region.held_by(&[3])[..2];
    let taken_there = erase(region.site(3), &[stays(1).remove(0).patient]).await?;
    region.decide("remove site-1 site-3 --yes").await?;
    region.forget(&patients[..1]).await?;

    lose_the_ledger(&region)?;
    tamsin(region.dir(), "recover . --without site-3").succeeds();
    region.kill("site-3");
    region.start("site-3")?;
    region.forget(patients).await?;
    complete(region.site(1), &taken_there).await?;
    assert_eq!(
        retry(PATIENCE, || region.site(3).placements(patients)).await?,
        [[], []]
    );
    region.answers(region.site(2)).await.map(drop)
}

#[tokio::test]
async fn a_removed_hospital_asks_for_the_consent_that_its_audit_needs() -> Result<()> {
    let region = Region::launch(Spec::new(3)).await?;
    let patients = &region.held_by(&[3])[..2];
    region.decide("remove site-1 site-3 --yes").await?;
    region.forget(&patients[..1]).await?;
    let asks = async |expected: bool| {
        eventually("its status", PATIENCE, || async {
            let trouble = region.site(3).status().await?.trouble.unwrap_or_default();
            ensure!(trouble.contains("was removed"), "{trouble}");
            ensure!(
                trouble.contains("`tamsin recover`") == expected,
                "{trouble}"
            );
            Ok(())
        })
        .await
    };
    asks(false).await?;

    lose_the_ledger(&region)?;
    tamsin(region.dir(), "recover . --without site-3").succeeds();
    asks(true).await?;
    tamsin(region.dir(), "recover site-3").succeeds();
    asks(false).await?;
    let ids = erase(region.site(1), &patients[1..]).await?;
    complete(region.site(1), &ids).await?;
    tamsin(region.dir(), "audit site-3").succeeds();
    assert!(certified(&region, ids[0]).await?.1, "strictly valid");
    Ok(())
}

#[tokio::test]
async fn a_recovery_need_not_be_told_of_a_removed_hospital_that_is_down() -> Result<()> {
    let region = Region::launch(Spec::new(3)).await?;
    region.decide("remove site-1 site-2 --yes").await?;
    region.kill("site-2");
    lose_the_ledger(&region)?;
    tamsin(region.dir(), "recover .").succeeds();
    region.answers(region.site(3)).await.map(drop)
}

#[tokio::test]
async fn a_recovery_leaves_the_times_of_a_complete_erasure_as_they_were() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    let patient = region.held_by(&[2]).remove(0);
    let alias = PatientId::new("held by nobody").unwrap();
    region.site(1).link(&[vec![patient, alias.clone()]]).await?;
    let ids = erase(region.site(1), &[alias]).await?;
    let before = complete(region.site(1), &ids).await?;

    for _ in 0..2 {
        lose_the_ledger(&region)?;
        tamsin(region.dir(), "recover .").succeeds();
        assert_eq!(complete(region.site(1), &ids).await?, before);
    }
    Ok(())
}

#[tokio::test]
async fn a_request_outlives_the_ledger_and_the_site_that_took_it_at_a_site_that_cannot_read_it()
-> Result<()> {
    let region = Region::launch(Spec::new(3)).await?;
    let patients = &region.held_by(&[2])[..1];
    region.kill("site-2");
    let ids = erase(region.site(1), patients).await?;
    fenced(region.site(3), ids[0]).await?;
    // A link is confirmed only once the bystander has saved the page that has it.
    let person = [crate::links::ids(&["one", "other"])];
    retry(PATIENCE, || region.site(1).link(&person)).await?;
    for file in ["notes", "copies"] {
        let kept = fs::read(region.data("site-3").join("recovery-log").join(file))?;
        assert!(!kept.windows(16).any(|bytes| bytes == ids[0].0));
    }

    region.kill("site-1");
    region.wipe("site-1")?;
    lose_the_ledger(&region)?;
    region.start("site-1")?;
    region.start("site-2")?;
    tamsin(region.dir(), "recover .").succeeds();
    complete(region.site(3), &ids).await?;
    assert_eq!(region.site(2).placements(patients).await?, [[]]);
    Ok(())
}

async fn lose_the_ledger_and_the_second_site(region: &Region) -> Result<()> {
    region.kill("site-2");
    region.wipe("site-2")?;
    lose_the_ledger(region)?;
    eventually("the first site to show the loss", PATIENCE, || async {
        let trouble = region.site(1).status().await?.trouble;
        ensure!(trouble.is_some_and(|text| text.contains("tamsin recover")));
        Ok(())
    })
    .await?;
    region.start("site-2")?;
    tamsin(region.dir(), "recover .").succeeds();
    Ok(())
}

#[tokio::test]
async fn a_site_that_lost_only_its_disk_is_not_said_to_have_lost_the_ledger() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    region.kill("site-2");
    region.wipe("site-2")?;
    region.start("site-2")?;
    region.answers(region.site(2)).await?;
    let patients = region.held_by(&[2]);
    let count = retry(PATIENCE, || region.site(2).missing(&patients[..1])).await?;
    let repeats = vec![patients[0].expose(); count.patients_missing as usize + 1];
    let said = tamsin(
        region.dir(),
        &format!("missing site-2 {}", repeats.join(" ")),
    )
    .err;
    assert!(said.contains("lacks records of"), "{said}");
    Ok(())
}

#[tokio::test]
async fn a_site_that_lost_its_disk_together_with_the_ledger_says_so() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    let says_so = async |site| -> Result<bool> {
        region.answers(region.site(site)).await?;
        Ok(region.site(site).status().await?.records_missing)
    };
    lose_the_ledger_and_the_second_site(&region).await?;
    assert_eq!((says_so(1).await?, says_so(2).await?), (false, true));
    let (site, patients) = (region.site(2), region.held_by(&[2]));
    let asked = retry(PATIENCE, || site.missing(&patients[..1])).await?;
    assert_eq!((asked.missing, asked.may_lack_anyone), (vec![true], true));

    // It cannot know that this is all, so an operator must say so.
    load(site, &region.stays(2)).await?;
    region.kill("site-2");
    region.start("site-2")?;
    assert!(says_so(2).await?);
    tamsin(region.dir(), "missing site-2 --write-off-all").succeeds();
    assert!(!says_so(2).await?);
    Ok(())
}

#[tokio::test]
async fn a_site_that_lost_its_disk_with_the_ledger_and_then_again_still_says_so() {
    let says_so = async || -> Result<bool> {
        let region = Region::launch(Spec::new(2)).await?;
        lose_the_ledger_and_the_second_site(&region).await?;
        region.answers(region.site(2)).await?;
        region.kill("site-2");
        region.wipe("site-2")?;
        region.start("site-2")?;
        region.answers(region.site(2)).await?;
        Ok(region.site(2).status().await?.records_missing)
    };
    assert!(
        says_so().await.unwrap(),
        "the site has forgotten that it lacks records"
    );
}

#[tokio::test]
async fn a_site_that_went_back_to_a_backup_together_with_the_ledger_says_so() {
    let says_so = async || -> Result<bool> {
        let region = Region::launch(Spec::new(2)).await?;
        region.kill("site-2");
        let backup = region.backup("site-2")?;
        region.start("site-2")?;
        load(region.site(2), &[region.population.arrival(0).1]).await?;
        region.kill("site-2");
        region.restore("site-2", &backup)?;
        lose_the_ledger(&region)?;
        region.start("site-2")?;
        tamsin(region.dir(), "recover .").succeeds();
        region.answers(region.site(2)).await?;
        Ok(region.site(2).status().await?.records_missing)
    };
    assert!(
        says_so().await.unwrap(),
        "the site does not say that it lacks records"
    );
}

/// The rest of `data/` is current, so nothing but their revisions shows that the records are old.
#[tokio::test]
async fn records_from_before_a_joint_loss_do_not_pass_for_current() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    let (site, stay) = (region.site(2), region.population.arrival(0).1);
    let first_hours = |hours| {
        let mut stay = stay.clone();
        stay.rows.truncate(hours);
        [stay]
    };
    load(site, &first_hours(1)).await?;
    region.kill("site-2");
    region.start("site-2")?;
    load(site, &first_hours(2)).await?;
    region.kill("site-2");
    let backup = region.backup("site-2")?;
    lose_the_ledger_and_the_second_site(&region).await?;
    load(site, &first_hours(3)).await?;
    tamsin(region.dir(), "missing site-2 --write-off-all").succeeds();

    region.kill("site-2");
    let records = region.data("site-2").join("records");
    fs::remove_dir_all(&records)?;
    fs::rename(backup.join("records"), records)?;
    region.start("site-2")?;
    let patients = [stay.patient.clone()];
    let asked = retry(PATIENCE, || site.missing(&patients)).await?;
    assert_eq!((asked.missing, asked.may_lack_anyone), (vec![true], false));
    Ok(())
}

#[tokio::test]
async fn an_empty_site_that_was_left_out_does_not_trust_the_roster_in_a_backup() -> Result<()> {
    let region = Region::launch(Spec::new(3)).await?;
    region.kill("hub-1");
    let backup = region.backup("hub-1")?;
    region.start("hub-1")?;
    let (site, stay) = (region.site(2), [region.population.arrival(0).1]);
    load(site, &stay).await?;
    region.kill("hub-1");
    region.kill("site-2");
    region.restore("hub-1", &backup)?;
    region.wipe("site-2")?;
    region.start("hub-1")?;
    tamsin(region.dir(), "recover . --without site-2").succeeds();
    region.start("site-2")?;
    let patients = [stay[0].patient.clone()];
    let asked = retry(PATIENCE, || site.missing(&patients)).await?;
    assert_eq!((asked.missing, asked.may_lack_anyone), (vec![true], true));
    Ok(())
}

/// The ledger has all that it confirmed, though it has not heard the site since its cold start.
#[tokio::test]
async fn an_empty_site_that_was_only_unheard_after_a_recovery_knows_whom_it_lacks() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    is_stamped(&region, "site-2").await?;
    lose_the_ledger(&region)?;
    tamsin(region.dir(), "recover .").succeeds();
    region.kill("site-2");
    region.wipe("site-2")?;
    region.kill("hub-1");
    region.start("hub-1")?;
    retry(PATIENCE, || region.site(1).proposals()).await?;
    region.start("site-2")?;
    let (site, patients) = (region.site(2), region.held_by(&[2]));
    let asked = retry(PATIENCE, || site.missing(&patients[..1])).await?;
    assert_eq!((asked.missing, asked.may_lack_anyone), (vec![true], false));
    Ok(())
}

#[tokio::test]
async fn records_that_rot_while_the_ledger_loses_their_confirmation_are_missed() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    is_stamped(&region, "site-2").await?;
    region.kill("site-2");
    let segments = || -> Result<Vec<_>> {
        let files = fs::read_dir(region.data("site-2").join("records"))?;
        Ok(files.flatten().map(|file| file.path()).collect())
    };
    let (sound, stay) = (segments()?, [region.population.arrival(0).1]);
    // Each run begins a segment of its own.
    region.start("site-2")?;
    load(region.site(2), &stay).await?;
    region.kill("site-2");
    for segment in segments()?.iter().filter(|path| !sound.contains(path)) {
        let mut bytes = fs::read(segment)?;
        bytes[0] ^= 1;
        fs::write(segment, bytes)?;
    }
    lose_the_ledger(&region)?;
    region.start("site-2")?;
    tamsin(region.dir(), "recover .").succeeds();
    let site = region.site(2);
    region.answers(site).await?;
    assert!(site.status().await?.records_missing);
    let patients = [stay[0].patient.clone(), region.held_by(&[2])[0].clone()];
    let asked = retry(PATIENCE, || site.missing(&patients)).await?;
    assert_eq!(asked.missing, [true, false]);

    load(site, &stay).await?;
    eventually("the records to be back", PATIENCE, || async {
        ensure!(!site.status().await?.records_missing);
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_site_that_was_rolled_back_in_place_while_the_ledger_was_lost_says_so() {
    let says_so = async || -> Result<bool> {
        let region = Region::launch(Spec::new(2)).await?;
        is_stamped(&region, "site-2").await?;
        region.kill("site-2");
        let snapshot = region.backup("site-2")?;
        region.start("site-2")?;
        load(region.site(2), &[region.population.arrival(0).1]).await?;
        region.kill("site-2");
        region.roll_back("site-2", &snapshot)?;
        lose_the_ledger(&region)?;
        region.start("site-2")?;
        tamsin(region.dir(), "recover .").succeeds();
        region.answers(region.site(2)).await?;
        Ok(region.site(2).status().await?.records_missing)
    };
    assert!(
        says_so().await.unwrap(),
        "the site does not say that it lacks records"
    );
}

/// No disk is left with a later head than the ledger's.
#[tokio::test]
async fn a_site_that_goes_back_to_the_same_moment_as_the_ledger_says_so() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    is_stamped(&region, "site-1").await?;
    is_stamped(&region, "site-2").await?;
    let nodes = ["site-2", "hub-1"];
    region.kill("site-1");
    nodes.iter().for_each(|node| region.kill(node));
    let snapshots = [region.backup(nodes[0])?, region.backup(nodes[1])?];
    nodes.iter().try_for_each(|node| region.start(node))?;
    load(region.site(2), &[region.population.arrival(0).1]).await?;
    for (node, snapshot) in nodes.iter().zip(&snapshots) {
        region.kill(node);
        region.roll_back(node, snapshot)?;
    }
    region.start_stopped()?;
    recover_when_asked(&region).await?;
    region.ready().await?;
    for (site, lacks_records) in [(region.site(1), false), (region.site(2), true)] {
        region.answers(site).await?;
        assert_eq!(site.status().await?.records_missing, lacks_records);
    }
    Ok(())
}

/// Only the memory of the site's machine is left to show that the ledger has lost a load.
#[tokio::test]
async fn a_site_that_is_emptied_while_the_ledger_goes_back_says_so() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    let (site, stay) = (region.site(2), [region.population.arrival(0).1]);
    let nodes = ["site-2", "hub-1"];
    region.kill_all();
    let backup = region.backup("hub-1")?;
    nodes.iter().try_for_each(|node| region.start(node))?;
    load(site, &stay).await?;
    nodes.iter().for_each(|node| region.kill(node));
    region.restore("hub-1", &backup)?;
    region.wipe("site-2")?;
    region.start_stopped()?;
    recover_when_asked(&region).await?;
    region.ready().await?;
    let patients = [stay[0].patient.clone()];
    let asked = retry(PATIENCE, || site.missing(&patients)).await?;
    assert_eq!((asked.missing, asked.may_lack_anyone), (vec![true], true));
    Ok(())
}

/// Every copy of the request is gone, so all that can be done is to tell the privacy office.
#[tokio::test]
async fn a_request_that_goes_back_with_the_ledger_leaves_a_mark_in_the_trail() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    is_stamped(&region, "site-2").await?;
    let nodes = ["site-2", "hub-1"];
    region.kill("site-1");
    nodes.iter().for_each(|node| region.kill(node));
    let snapshots = [region.backup(nodes[0])?, region.backup(nodes[1])?];
    nodes.iter().try_for_each(|node| region.start(node))?;
    let patient = [PatientId::new("MRN-4711").unwrap()];
    retry(PATIENCE, || region.site(2).erase(&patient, State::Accepted)).await?;
    for (node, snapshot) in nodes.iter().zip(&snapshots) {
        region.kill(node);
        region.roll_back(node, snapshot)?;
    }
    region.start_stopped()?;
    recover_when_asked(&region).await?;
    region.ready().await?;
    eventually("a mark in the trail", PATIENCE, || async {
        let events = region.site(2).latest_events(None).await?.events;
        ensure!(
            events
                .iter()
                .any(|event| event.action == Action::Unwitnessed)
        );
        Ok(())
    })
    .await
}

/// No other node sees the load, and it adds no patient.
#[tokio::test]
async fn a_correction_that_a_lone_site_took_is_missed_after_a_rollback_and_a_reboot() -> Result<()>
{
    let region = Region::launch(Spec::new(2)).await?;
    is_stamped(&region, "site-1").await?;
    is_stamped(&region, "site-2").await?;
    region.kill("site-1");
    region.kill("site-2");
    let snapshot = region.backup("site-2")?;
    region.start("site-2")?;
    let mut stay = region.stays(2).remove(0);
    stay.rows[0].values[0] = 187.0;
    load(region.site(2), &[stay]).await?;
    region.kill("site-2");
    region.roll_back("site-2", &snapshot)?;
    region.reboot("site-2")?;
    lose_the_ledger(&region)?;
    region.start("site-1")?;
    region.start("site-2")?;
    tamsin(region.dir(), "recover .").succeeds();
    // The first site was merely down.
    for (site, lacks_records) in [(region.site(1), false), (region.site(2), true)] {
        region.answers(site).await?;
        assert_eq!(site.status().await?.records_missing, lacks_records);
    }
    Ok(())
}

async fn is_stamped(region: &Region, site: &str) -> Result<()> {
    eventually("the site's folder to be stamped", PATIENCE, || async {
        ensure!(region.data(site).join("stamp").exists());
        Ok(())
    })
    .await
}

/// Only the second site's witness shows the loss, and the halt must still wait for an operator.
async fn recover_when_asked(region: &Region) -> Result<()> {
    eventually("the first site to ask for consent", PATIENCE, || async {
        let trouble = region.site(1).status().await?.trouble;
        ensure!(trouble.is_some_and(|text| text.contains("no operator has consented")));
        Ok(())
    })
    .await?;
    tamsin(region.dir(), "recover site-1").succeeds();
    Ok(())
}

#[tokio::test]
async fn an_empty_site_that_was_welcomed_before_the_loss_was_shown_says_so() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    is_stamped(&region, "site-1").await?;
    region.kill_all();
    for node in ["hub-1", "site-2"] {
        region.reboot(node)?;
        region.wipe(node)?;
    }
    // The hub is rebuilt from a copy of its new folder, whose permit has yet to expire.
    fs::create_dir_all(region.data("hub-1"))?;
    fs::write(
        region.data("hub-1").join("first-start"),
        u64::MAX.to_string(),
    )?;
    region.start("hub-1")?;
    region.start("site-2")?;
    // An answer shows that it has been welcomed.
    retry(PATIENCE, || region.site(2).proposals()).await?;
    region.kill("site-2");
    region.start("site-2")?;
    region.start("site-1")?;
    tamsin(region.dir(), "recover .").succeeds();
    region.answers(region.site(2)).await?;
    assert!(region.site(2).status().await?.records_missing);
    assert!(!region.site(1).status().await?.records_missing);

    // The ledger forgets the loss too.
    tamsin(region.dir(), "missing site-2 --write-off-all").succeeds();
    region.kill("site-2");
    region.start("site-2")?;
    region.answers(region.site(2)).await?;
    assert!(!region.site(2).status().await?.records_missing);
    Ok(())
}

/// While a member is away, no ledger is whole enough to set the site's disk against.
#[tokio::test]
async fn a_loss_that_was_written_off_does_not_return_with_the_next_recovery() -> Result<()> {
    write_off_between_recoveries("", |region, hub| region.wipe(hub)).await
}

#[tokio::test]
async fn a_loss_that_was_written_off_does_not_return_if_the_ledger_was_kept() -> Result<()> {
    write_off_between_recoveries("wait_for_all_sites = true", |_, _| Ok(())).await
}

/// Each start of the hub needs a recovery, after `harm` has been done to it.
async fn write_off_between_recoveries(
    hub_setting: &str,
    harm: fn(&Region, &str) -> Result<()>,
) -> Result<()> {
    let region = Region::launch(Spec::new(5)).await?;
    let settings = region.dir().join("hub-1/hub.toml");
    let rest = fs::read_to_string(&settings)?;
    fs::write(settings, format!("{hub_setting}\n{rest}"))?;
    for node in ["hub-1", "site-1", "site-2"] {
        region.kill(node);
    }
    fs::remove_file(region.data("site-1").join("stamp")).ok();
    region.start("site-1")?;
    let lacks_records_after_a_recovery = async || {
        region.kill("hub-1");
        harm(&region, "hub-1")?;
        region.start("hub-1")?;
        tamsin(region.dir(), "recover . --without site-2").succeeds();
        let status = retry(PATIENCE, || region.site(1).status()).await?;
        anyhow::Ok(status.records_missing)
    };
    assert!(lacks_records_after_a_recovery().await?);
    tamsin(region.dir(), "missing site-1 --write-off-all").succeeds();
    assert!(!lacks_records_after_a_recovery().await?, "it has returned");
    Ok(())
}

#[tokio::test]
async fn an_outcome_outlives_the_ledger_and_the_only_site_that_held_and_asked() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    let ids = erase(region.site(2), &region.held_by(&[2])[..1]).await?;
    let before = complete(region.site(2), &ids).await?;
    // The first site has had its copies by the time that it has erased a patient of its own.
    region.forget(&region.held_by(&[1])[..1]).await?;
    region.settle().await?;
    lose_the_ledger_and_the_second_site(&region).await?;
    let after = complete(region.site(1), &ids).await?;
    assert_eq!(after[0].outcome, before[0].outcome);
    Ok(())
}

/// The holder's `data/` goes back too, so that only its mirror knows of the patient.
#[tokio::test]
async fn a_patient_whom_only_a_mirror_remembers_is_found() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    region.kill_all();
    let (settings, mirror) = (
        region.dir().join("site-2/site.toml"),
        region.dir().join("mirror"),
    );
    let rest = fs::read_to_string(&settings)?;
    fs::write(settings, format!("mirror = {mirror:?}\n{rest}"))?;
    let (snapshot, backup) = (region.snapshot_machine("hub-1")?, region.backup("site-2")?);
    region.start("hub-1")?;
    region.start("site-2")?;
    let stay = region.population.arrival(0).1;
    load(region.site(2), std::slice::from_ref(&stay)).await?;
    region.kill_all();

    region.roll_back_machine("hub-1", &snapshot)?;
    region.restore("site-2", &backup)?;
    region.start("hub-1")?;
    region.start("site-1")?;
    let ids = erase(region.site(1), &[stay.patient]).await?;
    region.start("site-2")?;
    recover_when_asked(&region).await?;
    let outcome = complete(region.site(1), &ids).await?[0].outcome;
    assert_eq!(outcome, Some(Outcome::Erased));
    Ok(())
}

#[tokio::test]
async fn a_risk_says_that_it_lacks_a_hospital_that_a_recovery_has_left_out() -> Result<()> {
    let region = Region::launch(Spec::new(3)).await?;
    region.kill("site-3");
    lose_the_ledger(&region)?;
    tamsin(region.dir(), "recover . --without site-3").succeeds();
    // Once this is fenced, no version from before the loss can answer.
    let ids = erase(region.site(1), &region.held_by(&[1])[..1]).await?;
    crate::support::fenced(region.site(1), ids[0]).await?;
    region.settle_among(&region.sites()[..2]).await?;
    let hours = region.population.held_out(0).rows;
    let prediction = retry(PATIENCE, || region.site(1).predict(&hours)).await?;
    let codes = Vec::from_iter(prediction.warnings.iter().map(|warning| &warning.code));
    assert_eq!(codes, ["partial_model"]);
    Ok(())
}

#[tokio::test]
async fn a_prediction_that_a_halt_refuses_says_why() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    region.settle().await?;
    lose_the_ledger(&region)?;
    eventually("a refusal that names the remedy", PATIENCE, || async {
        let refusal = region.site(1).predict_stays(&stays(1)).await.err();
        ensure!(refusal.is_some_and(|it| it.to_string().contains("tamsin recover")));
        Ok(())
    })
    .await
}
