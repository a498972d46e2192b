//! Hubs and sites that are lost, or that come back with an empty or an old disk and are not told
//! so.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use tamsin_client::shapes::{State, Status};
use tamsin_client::{Client, retry};
use tamsin_records::{PatientId, Row, Stay};
use tamsin_testbed::{PATIENCE, Spec, complete, erase, eventually, load};

use crate::support::Region;

const MARK: [f32; 3] = [173.4321, 61.98765, 41.23457];

async fn with_hubs(hubs: usize) -> Result<Region> {
    Region::launch(Spec {
        hubs,
        ..Spec::new(3)
    })
    .await
}

/// A stay of each of the first patients whom only the first site holds.
fn stays_of_first_site<const N: usize>(region: &Region) -> [Stay; N] {
    let (patients, stays) = (region.held_by(&[1]), region.stays(1));
    std::array::from_fn(|index| {
        stays
            .iter()
            .find(|stay| stay.patient == patients[index])
            .unwrap()
            .clone()
    })
}

async fn until(site: &Client, what: &str, holds: impl Fn(&Status) -> bool) -> Result<Status> {
    eventually(what, PATIENCE, || async {
        let status = site.status().await?;
        ensure!(holds(&status), "{status:?}");
        Ok(status)
    })
    .await
}

async fn erase_fully(site: &Client, patient: &PatientId) -> Result<tamsin_protocol::Pseudonym> {
    let ids = erase(site, std::slice::from_ref(patient)).await?;
    complete(site, &ids).await?;
    Ok(ids[0])
}

#[tokio::test]
async fn the_leading_hub_can_be_killed_paused_wiped_or_restored() -> Result<()> {
    let region = with_hubs(3).await?;
    let mut erased = Vec::new();
    for (fault, stay) in ["kill", "pause", "wipe", "restore"]
        .into_iter()
        .zip(stays_of_first_site::<4>(&region))
    {
        let healthy = |status: &Status| status.hubs_voting == 3 && status.leader.is_some();
        let leader = until(region.site(2), "three hubs to vote", healthy)
            .await?
            .leader
            .unwrap();
        match fault {
            "pause" => region.pause(&leader),
            _ => region.kill(&leader),
        }
        erased.push(erase_fully(region.site(2), &stay.patient).await?);
        until(region.site(2), "the loss to be noticed", |status| {
            status.hubs_voting == 2
        })
        .await?;
        match fault {
            "wipe" => region.wipe(&leader)?,
            "restore" => region.restore(&leader, &region.backup(&leader)?)?,
            _ => {}
        }
        match fault {
            "pause" => region.resume(&leader),
            _ => region.start(&leader)?,
        }
    }
    until(region.site(2), "three hubs to vote", |status| {
        status.hubs_voting == 3
    })
    .await?;
    complete(region.site(3), &erased).await.map(drop)
}

#[tokio::test]
async fn without_a_quorum_nothing_is_acknowledged_and_serving_stops() -> Result<()> {
    let region = with_hubs(3).await?;
    let [stay] = stays_of_first_site(&region);
    region.kill("hub-1");
    region.kill("hub-2");
    let refusal = region
        .site(1)
        .erase(std::slice::from_ref(&stay.patient), State::Accepted)
        .await
        .unwrap_err();
    assert!(refusal.is_transient(), "{refusal}");
    assert!(
        region
            .site(1)
            .predict(&stay.rows)
            .await
            .unwrap_err()
            .to_string()
            .contains("no lease")
    );

    region.start("hub-2")?;
    erase_fully(region.site(1), &stay.patient).await?;
    until(region.site(1), "serving to resume", |status| status.serving)
        .await
        .map(drop)
}

async fn check_rollback(hubs: usize, wipe: bool) -> Result<()> {
    let region = with_hubs(hubs).await?;
    let hubs: Vec<String> = (1..=hubs).map(|hub| format!("hub-{hub}")).collect();
    hubs.iter().for_each(|hub| region.kill(hub));
    let backups: Vec<_> = hubs
        .iter()
        .map(|hub| region.backup(hub))
        .collect::<Result<_>>()?;
    hubs.iter().try_for_each(|hub| region.start(hub))?;

    // The lost entries hold a complete erasure, an enrolment, and an erasure that its holder never
    // heard of.
    let [gone] = stays_of_first_site(&region);
    let (kept, owed) = (
        region.population.arrival(0).1,
        region.population.arrival(1).1,
    );
    let mut ids = vec![erase_fully(region.site(2), &gone.patient).await?];
    load(region.site(1), std::slice::from_ref(&kept)).await?;
    let expected = region.settle().await?;
    load(region.site(1), std::slice::from_ref(&owed)).await?;
    region.kill("site-1");
    ids.extend(erase(region.site(3), std::slice::from_ref(&owed.patient)).await?);
    let accepted_at = region.site(3).erasure(ids[1]).await?.accepted_at;

    region.kill_all();
    for (hub, backup) in hubs.iter().zip(&backups) {
        if wipe {
            region.wipe(hub)?
        } else {
            region.restore(hub, backup)?
        }
    }
    region
        .nodes()
        .iter()
        .try_for_each(|node| region.start(node))?;
    for site in region.sites() {
        let noticed = |status: &Status| {
            status
                .trouble
                .as_ref()
                .is_some_and(|text| text.contains("tamsin recover"))
        };
        assert!(
            !until(site, "the rollback to be noticed", noticed)
                .await?
                .serving
        );
        assert!(site.erasure(ids[0]).await.unwrap_err().is_transient());
    }

    assert!(
        region
            .command()
            .arg("recover")
            .arg(region.dir())
            .output()?
            .status
            .success()
    );
    assert_eq!(
        complete(region.site(2), &ids).await?[1].accepted_at,
        accepted_at
    );
    assert_eq!(region.settle().await?, expected);
    assert!(!region.site(1).status().await?.records_missing);
    assert_eq!(load(region.site(2), &[gone, owed]).await?.stored, 0);
    Ok(())
}

#[tokio::test]
async fn a_lone_hub_restored_from_a_backup_is_noticed_and_recovered() -> Result<()> {
    check_rollback(1, false).await
}

#[tokio::test]
async fn a_lone_hub_that_was_wiped_is_noticed_and_recovered() -> Result<()> {
    check_rollback(1, true).await
}

#[tokio::test]
async fn three_hubs_restored_together_are_noticed_and_recovered() -> Result<()> {
    check_rollback(3, false).await
}

#[tokio::test]
async fn a_restored_site_purges_the_erased_and_asks_for_a_lost_correction() -> Result<()> {
    let region = with_hubs(1).await?;
    let (site, [gone, mut corrected]) = (region.site(1), stays_of_first_site(&region));
    region.kill("site-1");
    let backup = region.backup("site-1")?;
    region.start("site-1")?;
    erase_fully(site, &gone.patient).await?;
    corrected.rows.truncate(1);
    corrected.rows[0].values[0] = 187.0;
    assert_eq!(
        load(site, std::slice::from_ref(&corrected)).await?.stored,
        1
    );
    let expected = region.settle().await?;

    region.kill("site-1");
    region.restore("site-1", &backup)?;
    region.start("site-1")?;
    assert!(
        until(site, "it to serve", |status| status.serving)
            .await?
            .records_missing
    );
    assert!(site.placements(&[gone.patient]).await?[0].is_empty());

    assert_eq!(load(site, &[corrected]).await?.stored, 1);
    assert!(!site.status().await?.records_missing);
    assert_eq!(region.settle().await?, expected);
    Ok(())
}

#[tokio::test]
async fn a_restored_site_says_nothing_of_whom_it_holds_until_it_has_caught_up() -> Result<()> {
    let region = with_hubs(1).await?;
    let (site, [gone]) = (region.site(1), stays_of_first_site(&region));
    region.kill("site-1");
    let backup = region.backup("site-1")?;
    region.start("site-1")?;
    erase_fully(site, &gone.patient).await?;

    region.kill("hub-1");
    region.kill("site-1");
    region.restore("site-1", &backup)?;
    region.start("site-1")?;
    until(site, "it to start", |_| true).await?;
    let patients = [gone.patient];
    assert!(
        site.placements(&patients)
            .await
            .is_err_and(|error| error.is_transient())
    );

    region.start("hub-1")?;
    assert_eq!(retry(PATIENCE, || site.placements(&patients)).await?, [[]]);
    Ok(())
}

#[tokio::test]
async fn a_wiped_site_says_so_and_takes_a_resend_without_the_erased() -> Result<()> {
    let region = with_hubs(1).await?;
    let (site, [gone]) = (region.site(1), stays_of_first_site(&region));
    erase_fully(site, &gone.patient).await?;
    let expected = region.settle().await?;

    region.kill("site-1");
    region.wipe("site-1")?;
    region.start("site-1")?;
    until(site, "the loss to be noticed", |status| {
        status.records_missing
    })
    .await?;
    let stays: Vec<Stay> = region.stays(1);
    let (first_half, second_half) = stays.split_at(stays.len() / 2);
    let mut suppressed = load(site, first_half).await?.suppressed;
    assert!(site.status().await?.records_missing);
    suppressed += load(site, second_half).await?.suppressed;
    assert!(suppressed > 0 && !site.status().await?.records_missing);
    assert_eq!(region.settle().await?, expected);
    Ok(())
}

/// A new patient's first two hours, which have a mark to find them by, and the hour after.
fn stay_in_two_parts(region: &Region) -> [Stay; 2] {
    let stay = region.population.arrival(0).1;
    let mut values = stay.rows[0].values;
    values[..MARK.len()].copy_from_slice(&MARK);
    let rows: Vec<Row> = (1..=3)
        .map(|hour| Row {
            hour,
            values,
            label: Some(false),
        })
        .collect();
    [&rows[..2], &rows[2..]].map(|part| Stay {
        rows: part.to_vec(),
        ..stay.clone()
    })
}

/// Damages the frame that has the mark.
fn rot(region: &Region) -> Result<()> {
    for segment in std::fs::read_dir(region.data("site-1").join("records"))? {
        let path = segment?.path();
        if let Some(at) =
            memchr::memmem::find(&std::fs::read(&path)?, &MARK.map(f32::to_le_bytes).concat())
        {
            std::fs::File::options()
                .write(true)
                .open(path)?
                .write_all_at(&[0; 4], at as u64)?;
        }
    }
    Ok(())
}

/// Restarts the first site on a backup, or else on an empty disk, and says whether it then lacks
/// records.
async fn lose_disk(region: &Region, backup: Option<&Path>) -> Result<bool> {
    region.kill("site-1");
    backup.map_or_else(
        || region.wipe("site-1"),
        |backup| region.restore("site-1", backup),
    )?;
    region.start("site-1")?;
    Ok(
        until(region.site(1), "it to serve", |status| status.serving)
            .await?
            .records_missing,
    )
}

fn back_up(region: &Region) -> Result<PathBuf> {
    region.kill("site-1");
    let backup = region.backup("site-1")?;
    region.start("site-1").map(|()| backup)
}

#[tokio::test]
async fn rows_that_came_while_others_were_missing_are_missed_in_their_turn() -> Result<()> {
    let region = with_hubs(1).await?;
    let (site, [early, late]) = (region.site(1), stay_in_two_parts(&region));
    load(site, std::slice::from_ref(&early)).await?;
    let backup = back_up(&region)?;
    assert!(lose_disk(&region, None).await?);
    load(site, std::slice::from_ref(&late)).await?;

    assert!(lose_disk(&region, Some(&backup)).await?);
    let [whole] = stays_of_first_site(&region);
    let reply = site.missing(&[whole.patient, early.patient]).await?;
    assert_eq!(
        (reply.missing, reply.patients_missing),
        (vec![false, true], 1)
    );
    load(site, &[late]).await?;
    assert!(!site.status().await?.records_missing);
    Ok(())
}

#[tokio::test]
async fn an_old_export_does_not_pass_for_a_lost_correction_unless_an_operator_says_so() -> Result<()>
{
    let region = with_hubs(1).await?;
    let (site, [old]) = (region.site(1), stays_of_first_site(&region));
    let backup = back_up(&region)?;
    let mut corrected = old.clone();
    corrected.rows[0].values[0] = 187.0;
    load(site, &[corrected]).await?;
    assert!(lose_disk(&region, Some(&backup)).await?);
    assert_eq!(load(site, &region.stays(1)).await?.stored, 0);
    assert!(site.status().await?.records_missing);

    let missing = |flags: &[&str]| -> Result<String> {
        let output = region
            .command()
            .arg("missing")
            .arg(region.dir().join("site-1"))
            .args(flags)
            .output()?;
        ensure!(output.status.success(), "{output:?}");
        Ok(String::from_utf8(output.stdout)?)
    };
    assert_eq!(
        missing(&["nobody", old.patient.expose()])?.trim(),
        old.patient.expose()
    );
    missing(&[old.patient.expose(), "--write-off"])?;
    assert!(!site.status().await?.records_missing);

    assert!(lose_disk(&region, None).await?);
    missing(&["--write-off-all"])?;
    assert!(
        !lose_disk(&region, None).await?,
        "the ledger remembers a write-off"
    );
    assert_eq!(site.status().await?.patients, 0);
    Ok(())
}

#[tokio::test]
async fn rot_is_found_although_nothing_reads_the_records() -> Result<()> {
    let region = with_hubs(1).await?;
    let (site, [stay, _]) = (region.site(1), stay_in_two_parts(&region));
    let without = region.settle().await?;
    load(site, &[stay]).await?;
    region.settle().await?;
    rot(&region)?;
    until(site, "the scrub to find it", |status| {
        status.records_missing
    })
    .await?;
    assert_eq!(region.settle().await?, without);
    Ok(())
}

#[tokio::test]
async fn damage_that_a_load_finds_is_reported_until_the_records_are_back() -> Result<()> {
    let region = with_hubs(1).await?;
    let (site, [lost, later]) = (region.site(1), stay_in_two_parts(&region));
    load(site, std::slice::from_ref(&lost)).await?;
    region.settle().await?;
    rot(&region)?;

    load(site, &[later]).await?;
    assert!(site.status().await?.records_missing);
    load(site, &[lost]).await?;
    assert!(!site.status().await?.records_missing);
    Ok(())
}

#[tokio::test]
async fn either_of_a_sites_two_folders_restores_the_other() -> Result<()> {
    let region = with_hubs(1).await?;
    let (site, mirror) = (region.site(1), region.scratch().join("mirror"));
    region.kill("site-1");
    region.edit("site-1", "site.toml", |settings| {
        format!("mirror = {mirror:?}\n{settings}")
    })?;
    region.start("site-1")?;
    load(site, &[region.population.arrival(0).1]).await?;
    let [gone] = stays_of_first_site(&region);
    erase_fully(site, &gone.patient).await?;
    let (expected, records) = (region.settle().await?, site.status().await?.records);

    for lost in [region.data("site-1"), mirror] {
        region.kill("site-1");
        std::fs::remove_dir_all(lost)?;
        region.start("site-1")?;
        assert_eq!(region.settle().await?, expected);
        let status = site.status().await?;
        assert_eq!((status.records, status.records_missing), (records, false));
    }
    Ok(())
}

#[tokio::test]
async fn an_etcd_member_dies_with_a_hub_that_alone_is_killed() -> Result<()> {
    let region = with_hubs(3).await?;
    let folder = region.data("hub-2").join("ledger/etcd");
    let is_member = |process: std::fs::DirEntry| {
        let command = std::fs::read_to_string(process.path().join("cmdline")).unwrap_or_default();
        command
            .split('\0')
            .any(|argument| argument == folder.as_os_str())
    };
    let members = || {
        std::fs::read_dir("/proc").map(|all| all.flatten().map(is_member).filter(|&is| is).count())
    };
    assert_eq!(members()?, 1);
    let hub = region.pid("hub-2").unwrap().to_string();
    ensure!(
        std::process::Command::new("bash")
            .args(["-c", "kill -KILL $0", &hub])
            .status()?
            .success()
    );
    eventually("the member is gone", PATIENCE, || async {
        ensure!(members()? == 0, "it still runs");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn a_wiped_site_relearns_its_requests_in_time_for_the_ledger_to_be_lost_too() -> Result<()> {
    let region = with_hubs(1).await?;
    let (site, [gone]) = (region.site(1), stays_of_first_site(&region));
    let id = erase_fully(site, &gone.patient).await?;
    region.kill("site-1");
    region.wipe("site-1")?;
    region.start("site-1")?;
    load(site, &region.stays(1)).await?;

    region.kill("hub-1");
    region.wipe("hub-1")?;
    region.start("hub-1")?;
    assert!(
        region
            .command()
            .arg("recover")
            .arg(region.dir())
            .output()?
            .status
            .success()
    );
    complete(site, &[id]).await.map(drop)
}

#[tokio::test]
async fn a_running_site_outlives_the_deletion_of_its_checkpoints_folder() -> Result<()> {
    let region = Region::launch(Spec::new(1)).await?;
    let [stay] = stays_of_first_site(&region);
    std::fs::remove_dir_all(region.data("site-1").join("checkpoints"))?;
    erase_fully(region.site(1), &stay.patient).await?;
    let version = region.settle().await?;
    assert_eq!(
        version,
        region.twin_without(&[stay.patient]).await?.settle().await?
    );
    Ok(())
}
