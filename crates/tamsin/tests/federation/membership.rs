//! Hospitals join and are removed while the federation runs.

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use tamsin_client::shapes::{Decision, State};
use tamsin_client::{Client, retry};
use tamsin_node::{InvitationFile, SiteConfig};
use tamsin_protocol::governance::Attachment;
use tamsin_protocol::{SiteId, Succession};
use tamsin_testbed::{Cluster, PATIENCE, Spec, complete, erase, eventually, load, settle};

use crate::TAMSIN;
use crate::keys::refuses;
use crate::support::{MLP, SMALL_LAYOUT, stays, tamsin};

/// Invites, joins and starts `site-{number}`, on a port that site 1 has and does not use.
async fn admit(cluster: &Cluster, inviter: &str, number: u16) -> Result<Client> {
    let port = SiteConfig::open(&cluster.dir().join("site-1"))?
        .listen
        .port()
        + number
        - 1;
    let invite = format!("invite {inviter} --output ../invitation-{number} --name Clinic-{number}");
    cluster.decide(&invite).await?;
    tamsin(
        cluster.dir(),
        &format!("join ../new-{number} --invitation ../invitation-{number} --port {port}"),
    )
    .succeeds();
    let (dir, name) = (
        cluster.scratch().join(format!("new-{number}")),
        format!("site-{number}"),
    );
    let client = Client::named(&dir, &name)?;
    fs::rename(dir.join(&name), cluster.dir().join(&name))?;
    cluster.start(&name)?;
    Ok(client)
}

async fn slots(site: &Client) -> Result<Vec<String>> {
    let version = site.predict(&stays(1)[0].rows).await?.model_version;
    Ok(site
        .version(version)
        .await?
        .sites
        .into_iter()
        .map(|slot| slot.site)
        .collect())
}

#[tokio::test]
async fn newcomers_train_erase_and_certify_like_founders() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(1)).await?;
    let (founder, stays) = (cluster.site(1).clone(), stays(20));
    load(&founder, &stays[..10]).await?;
    let earlier = erase(&founder, &[stays[0].patient.clone()]).await?;
    complete(&founder, &earlier).await?;

    let second = admit(&cluster, "site-1", 2).await?;
    assert_eq!(
        load(&second, &stays).await?.suppressed,
        stays[0].rows.len() as u64
    );
    let third = admit(&cluster, "site-2", 3).await?;
    load(&third, &stays[5..]).await?;
    let sites = [founder.clone(), second, third.clone()];
    settle(&sites, PATIENCE).await?;
    assert_eq!(slots(&founder).await?, ["site-1", "site-2", "site-3"]);

    // A restarted hub knows the newcomers from the ledger alone.
    cluster.kill("hub-1");
    cluster.start("hub-1")?;
    let later = erase(&founder, &[stays[5].patient.clone()]).await?;
    complete(&third, &later).await?;
    for (issuer, id, holders) in [
        (&third, later[0], "site-1, site-2, site-3"),
        (&founder, earlier[0], "site-1"),
    ] {
        fs::write(
            cluster.scratch().join("proof.json"),
            retry(PATIENCE, || issuer.certificate(id)).await?,
        )?;
        let explanation =
            tamsin(cluster.dir(), "verify ../proof.json --trust trust.json").succeeds();
        assert!(
            explanation.contains(&format!("held by {holders} and no other")),
            "{explanation}"
        );
    }
    tamsin(cluster.dir(), "audit site-3").succeeds();
    Ok(())
}

#[tokio::test]
async fn every_site_knows_the_hospitals_names_and_nobody_can_alter_them() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(2).with(["--name=site-1=St Mary's"])).await?;
    let newcomer = admit(&cluster, "site-1", 3).await?;
    let (sites, stays) = ([cluster.site(2).clone(), newcomer.clone()], stays(3));
    load(cluster.site(1), &stays).await?;
    settle(&sites, PATIENCE).await?;
    let network = tamsin(cluster.dir(), "status site-2").succeeds();
    assert!(
        network.contains("St Mary's (site-1)") && network.contains("Clinic-3 (site-3)"),
        "{network}"
    );

    let ids = erase(&newcomer, &[stays[0].patient.clone()]).await?;
    complete(&newcomer, &ids).await?;
    let certificate = retry(PATIENCE, || newcomer.certificate(ids[0])).await?;
    fs::write(cluster.scratch().join("proof.json"), certificate)?;
    let verify = |trust| {
        tamsin(
            cluster.dir(),
            &format!("verify ../proof.json --trust {trust}"),
        )
    };
    let explanation = verify("trust.json").succeeds();
    assert!(
        explanation.contains("Mary's”") && explanation.contains("“Clinic-3”"),
        "{explanation}"
    );
    let forged = fs::read_to_string(cluster.dir().join("trust.json"))?.replace("Mary", "Luke");
    fs::write(cluster.scratch().join("forged.json"), forged)?;
    verify("../forged.json").fails(1, "not those of the federation");

    cluster.kill("site-1");
    let patient = stays[1].patient.expose();
    tamsin(
        cluster.dir(),
        &format!("erase site-2 {patient} --wait complete --timeout 1s"),
    )
    .fails(3, "waiting for St Mary's (site-1)");

    cluster.kill("hub-1");
    for site in sites {
        let names = serde_json::to_value(site.status().await?.names)?;
        assert_eq!(
            names,
            serde_json::json!({"site-1": "St Mary's", "site-3": "Clinic-3"})
        );
    }
    Ok(())
}

#[tokio::test]
async fn an_invitation_works_once_and_gives_away_no_key() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(1)).await?;
    admit(&cluster, "site-1", 2).await?;
    tamsin(cluster.dir(), "join ../thief --invitation ../invitation-2").fails(1, "has been used");
    assert_eq!(fs::read_dir(cluster.scratch().join("thief"))?.count(), 0);

    let read =
        |path: &Path| String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned();
    let pseudonym_key = read(&cluster.dir().join("site-1/pseudonym.key"));
    assert_eq!(
        read(&cluster.dir().join("site-2/pseudonym.key")),
        pseudonym_key
    );
    assert!(!read(&cluster.scratch().join("invitation-2")).contains(pseudonym_key.trim()));
    let raw_key = hex::decode(pseudonym_key.trim())?;
    let hub_files: Vec<_> = cluster
        .files()
        .into_iter()
        .filter(|file| file.starts_with(cluster.data("hub-1")))
        .collect();
    assert!(!hub_files.is_empty());
    for file in hub_files {
        assert!(
            !fs::read(&file)?.windows(32).any(|bytes| bytes == raw_key),
            "{file:?}"
        );
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_newcomer_refuses_a_wrong_pseudonym_key_and_a_wrong_identity() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(1).with(["--approvals=1"])).await?;
    admit(&cluster, "site-1", 2).await?;
    cluster.kill("site-2");
    cluster.edit("site-2", "identity.key", |_| "0".repeat(64))?;
    refuses(&cluster, "site-2", "identity.key does not match").await?;

    let inviter = SiteConfig::open(&cluster.dir().join("site-1"))?;
    let (file, change, mut attachment) =
        InvitationFile::issue(&inviter, None, Succession::New, PATIENCE);
    if let Attachment::MaskedPseudonymKey(masked) = &mut attachment {
        masked[0] ^= 1;
    }
    cluster.kill("site-1");
    let site = tamsin_site::Site::start(inviter)?;
    let invite = || async {
        let unsigned = site.prepare_proposal(change.clone(), attachment.clone(), PATIENCE);
        Ok(site.sign(unsigned.await?, None).await?)
    };
    eventually("the invitation to be in the ledger", PATIENCE, invite).await?;
    fs::write(
        cluster.scratch().join("damaged"),
        serde_json::to_vec(&file)?,
    )?;
    tamsin(cluster.dir(), "join ../new-3 --invitation ../damaged").fails(1, "not the federation's");
    Ok(())
}

#[tokio::test]
async fn a_removed_hospital_stops_serving_and_its_erasures_wait_for_it() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(2)).await?;
    let (staying, leaving, stays) = (cluster.site(1), cluster.site(2), stays(20));
    load(staying, &stays[..10]).await?;
    load(leaving, &stays[10..]).await?;
    let served = staying.version(cluster.settle().await?).await?.sites[1].contribution;
    let checkpoints = leaving.contribution(served).await?;

    tamsin(cluster.dir(), "remove site-1 site-2").fails(1, "--yes");
    tamsin(cluster.dir(), "remove site-1 site-1 --yes").fails(1, "by another");
    tamsin(cluster.dir(), "remove site-1 site-9 --yes").fails(1, "no such site");
    tamsin(cluster.dir(), "remove site-1 site-2 --yes").succeeds();
    eventually("the removal to take effect", PATIENCE, || async {
        ensure!(slots(staying).await? == ["site-1"] && !leaving.status().await?.serving);
        Ok(())
    })
    .await?;
    tamsin(cluster.dir(), "remove site-2 site-1 --yes").fails(1, "was removed");
    // What it once contributed can still be traced, even if it is switched off.
    for site in [leaving, staying] {
        let traced = retry(PATIENCE, || site.contribution(served)).await?;
        assert_eq!(traced, checkpoints);
    }

    cluster.kill("site-2");
    let patients = [stays[10].patient.clone(), stays[0].patient.clone()];
    let ids = erase(staying, &patients).await?;
    complete(staying, &ids[1..]).await?;
    retry(PATIENCE, || staying.erase(&patients[..1], State::Fenced)).await?;
    let waiting = staying.erasure(ids[0]).await?;
    assert_eq!(
        (waiting.state, waiting.waiting_for),
        (State::Fenced, vec!["site-2".into()])
    );
    assert!(waiting.reason.unwrap().contains("removed"));

    cluster.start("site-2")?;
    assert_eq!(complete(staying, &ids[..1]).await?[0].reason, None);
    assert_eq!(leaving.placements(&patients[..1]).await?, [[]]);
    assert_eq!(slots(staying).await?, ["site-1"]);
    assert!(leaving.predict(&stays[0].rows).await.is_err());

    // Its keys are all that it needs to keep.
    cluster.kill("site-2");
    cluster.wipe("site-2")?;
    cluster.start("site-2")?;
    complete(
        staying,
        &erase(staying, &[stays[11].patient.clone()]).await?,
    )
    .await?;
    Ok(())
}

#[tokio::test]
async fn a_removed_hospital_can_be_audited() -> Result<()> {
    for learner in [&[][..], &MLP[..]] {
        let spec = Spec::new(2)
            .with(SMALL_LAYOUT)
            .with(learner.iter().copied());
        let cluster = Cluster::launch(TAMSIN, spec).await?;
        let (staying, leaving, stays) = (cluster.site(1), cluster.site(2), stays(10));
        for site in [staying, leaving] {
            load(site, &stays).await?;
        }
        cluster.settle().await?;
        let records = cluster.data("site-2").join("records");
        let segment = fs::read_dir(records)?.next().unwrap()?.path();
        let old_records = fs::read(&segment)?;

        tamsin(cluster.dir(), "remove site-1 site-2 --yes").succeeds();
        eventually("the removal to take effect", PATIENCE, || async {
            ensure!(slots(staying).await? == ["site-1"] && !leaving.status().await?.serving);
            Ok(())
        })
        .await?;
        complete(staying, &erase(staying, &[stays[0].patient.clone()]).await?).await?;
        let verdict = tamsin(cluster.dir(), "audit site-2").succeeds();
        assert!(
            verdict.contains("Passed: site-2, which was removed"),
            "{verdict}"
        );

        let kept = segment.with_file_name(format!("{}{:016x}", prefix_of(&segment), 1));
        fs::write(kept, old_records)?;
        let audit = tamsin(cluster.dir(), "audit site-2");
        assert!(audit.code == 1 && audit.out.contains("whom it attested it had erased"));
    }
    Ok(())
}

/// A segment's name without its number.
fn prefix_of(segment: &Path) -> String {
    let name = segment.file_name().unwrap().to_string_lossy();
    name[..name.len() - 16].into()
}

#[tokio::test]
async fn a_ledger_that_was_lost_whole_gets_back_who_joined_and_who_left() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(2)).await?;
    let (founder, newcomer, stays) = (
        cluster.site(1),
        admit(&cluster, "site-1", 3).await?,
        stays(20),
    );
    for site in [founder, cluster.site(2), &newcomer] {
        load(site, &stays).await?;
    }
    let removal = cluster.site(1).remove(SiteId(2)).await?;
    assert!(matches!(removal, Decision::Pending(_)));
    assert_eq!(newcomer.remove(SiteId(2)).await?, Decision::Made(()));
    settle(&[founder.clone(), newcomer.clone()], PATIENCE).await?;

    cluster.kill_all();
    cluster.wipe("hub-1")?;
    cluster
        .nodes()
        .iter()
        .try_for_each(|node| cluster.start(node))?;
    let noticed = async |site: &Client| {
        eventually("the loss to be noticed", PATIENCE, || async {
            ensure!(
                site.status()
                    .await?
                    .trouble
                    .is_some_and(|trouble| trouble.contains("tamsin recover"))
            );
            Ok(())
        })
        .await
    };
    noticed(founder).await?;
    noticed(cluster.site(2)).await?;
    // The founders alone cannot end it: the newcomer holds patients of whom the ledger no longer
    // knows.
    tamsin(cluster.dir(), "recover . --wait 3s").fails(3, "still waits");

    cluster.start("site-3")?;
    noticed(&newcomer).await?;
    tamsin(cluster.dir(), "recover site-3").succeeds();
    complete(founder, &erase(founder, &[stays[0].patient.clone()]).await?).await?;
    assert_eq!(
        newcomer.placements(&[stays[0].patient.clone()]).await?,
        [[]]
    );
    settle(&[founder.clone(), newcomer], PATIENCE).await?;
    assert_eq!(slots(founder).await?, ["site-1", "site-3"]);
    Ok(())
}
