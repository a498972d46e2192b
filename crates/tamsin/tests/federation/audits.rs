//! `tamsin audit`, at honest sites and at dishonest ones. The binary has no way to cheat, so the
//! tests do to a site's files what a cheating one would.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde_json::Value;
use tamsin_records::{PatientId, Stay};
use tamsin_testbed::synth::{Population, Settings};
use tamsin_testbed::{Cluster, PATIENCE, Spec, eventually, load};

use crate::certificates::{certificate, erased, federation, verify};

fn replaying() -> Spec {
    Spec::new(3).with(["--learner=mlp", "--shards=3", "--slices=2"])
}

/// Audits site 1. Returns the exit code and what was said, having checked that `verify` says the
/// same.
async fn audit(cluster: &Cluster, flags: &[&str]) -> (i32, String) {
    let file = cluster.scratch().join("report.json");
    let mut command = cluster.command();
    command
        .arg("audit")
        .arg(cluster.dir().join("site-1"))
        .arg("--report")
        .arg(&file)
        .args(flags);
    let output = tokio::task::spawn_blocking(move || command.output())
        .await
        .unwrap()
        .unwrap();
    let said = String::from_utf8_lossy(&output.stdout).into_owned();
    assert!(said.contains("The signed report is"), "{output:?}");
    let report: Value = serde_json::from_slice(&fs::read(file).unwrap()).unwrap();
    let code = output.status.code().unwrap();
    let lenient = if code == 3 { 4 } else { code };
    for (flags, wanted) in [(&[][..], lenient), (&["--strict"], code.min(1))] {
        let verdict = verify(cluster, &report, flags);
        assert_eq!(verdict.status.code(), Some(wanted), "{said}");
        assert!(said.starts_with(String::from_utf8_lossy(&verdict.stdout).trim_end()));
    }
    (code, said)
}

async fn expect(cluster: &Cluster, flags: &[&str], code: i32, phrase: &str) {
    let (given, said) = audit(cluster, flags).await;
    assert!(
        given == code && said.contains(phrase),
        "exit {given}, and no {phrase:?} in:\n{said}"
    );
}

/// The files in one of site 1's folders.
fn files(cluster: &Cluster, folder: &str) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(cluster.dir().join("site-1/data").join(folder))
        .unwrap()
        .map(|it| it.unwrap().path());
    paths
        .map(|path| (path.clone(), fs::read(path).unwrap()))
        .collect()
}

#[tokio::test]
async fn an_honest_site_passes_in_every_scope_until_it_keeps_a_retired_checkpoint() -> Result<()> {
    let (cluster, stays) = federation(replaying()).await?;
    let before = files(&cluster, "checkpoints");
    let id = erased(&cluster, &stays[0].patient).await?;
    let file = cluster.scratch().join("certificate.json");
    fs::write(&file, certificate(cluster.site(2), id).await?.to_string())?;
    let of_certificate = ["--certificate", file.to_str().unwrap()];
    cluster.settle().await?;
    expect(&cluster, &[], 0, "7 gave the very checkpoint").await;
    expect(&cluster, &["--sample=2"], 0, "2 gave the very checkpoint").await;
    expect(&cluster, &of_certificate, 0, "hold 39 patients").await;

    let (path, retired) = before.iter().rfind(|(path, _)| !path.exists()).unwrap();
    fs::write(path, retired)?;
    for flags in [&of_certificate[..], &[]] {
        expect(
            &cluster,
            flags,
            1,
            "1 checkpoint that its records do not give",
        )
        .await;
    }
    Ok(())
}

#[tokio::test]
async fn an_audit_that_cannot_judge_all_passes_in_part_and_still_finds_a_tainted_checkpoint()
-> Result<()> {
    let (cluster, stays) = federation(replaying()).await?;
    let before = files(&cluster, "checkpoints");
    erased(&cluster, &stays[0].patient).await?;
    cluster.settle().await?;
    let (path, retired) = before.iter().rfind(|(path, _)| !path.exists()).unwrap();
    // Retraining does not give a candidate's checkpoints, so they could be anything.
    cluster.decide("model propose site-1 --seed=2").await?;
    eventually("the candidate to be trained", PATIENCE, || async {
        ensure!(cluster.site(1).model().await?.waiting_for.is_empty());
        Ok(())
    })
    .await?;
    expect(&cluster, &[], 3, "Passed in part").await;

    // With a candidate that never finishes, the site says for ever that it is not settled.
    cluster.decide("model abandon site-1").await?;
    let endless = "model propose site-1 --setting=epochs=4000000000";
    cluster.decide(endless).await?;
    fs::write(path, retired)?;
    let finding = "1 checkpoint that its records do not give";
    expect(&cluster, &["--patience=0s"], 1, finding).await;
    Ok(())
}

#[tokio::test]
async fn no_audit_exits_with_0_while_a_retired_checkpoint_is_kept() -> Result<()> {
    let (cluster, mut stays) = federation(replaying()).await?;
    let mut retired = files(&cluster, "checkpoints");
    // What a correction retires lists no erased patient, and nor would a forged label.
    for row in &mut stays[0].rows {
        row.label = row.label.map(|label| !label);
    }
    load(cluster.site(1), &stays[..1]).await?;
    cluster.settle().await?;
    retired.retain(|path, _| !path.exists());
    let endless = "model propose site-1 --setting=epochs=4000000000";
    cluster.decide(endless).await?;
    // All of them, since a correction can leave a member's bits as they were.
    for (path, bytes) in retired {
        fs::write(path, bytes)?;
    }
    expect(&cluster, &[], 3, "Passed in part").await;
    Ok(())
}

#[tokio::test]
async fn a_site_that_attests_without_retraining_is_caught() -> Result<()> {
    let (cluster, stays) =
        federation(Spec::new(3).with(["--learner=mlp", "--shards=1", "--slices=2"])).await?;
    let head = async || -> Result<String> {
        let slots = cluster
            .site(1)
            .version(cluster.settle().await?)
            .await?
            .sites;
        Ok(cluster
            .site(1)
            .contribution(slots[0].contribution)
            .await?
            .shards[0]
            .checkpoint
            .to_string())
    };
    let named = |digest: &str| {
        files(&cluster, "checkpoints")
            .into_iter()
            .find(|(path, _)| path.to_string_lossy().contains(digest))
    };
    let tainted = head().await?;
    let (_, old_state) = named(&tainted).unwrap();
    erased(&cluster, &stays[0].patient).await?;
    // The hub notices a checkpoint with more records than the site claims, so a careful cheat evens
    // the count.
    let mut stand_in = Stay {
        patient: PatientId::new("stand-in").unwrap(),
        ..stays[0].clone()
    };
    // An exact copy that fell in the patient's own place would make the old checkpoint an honest
    // one.
    stand_in
        .rows
        .iter_mut()
        .for_each(|row| row.label = row.label.map(|label| !label));
    load(cluster.site(1), &[stand_in]).await?;
    let clean = head().await?;
    assert_ne!(clean, tainted);

    // The old checkpoint goes under the clean one's name, which can be had without training.
    cluster.kill("site-1");
    let (path, _) = named(&clean).unwrap();
    fs::remove_file(&path)?;
    fs::write(path.to_string_lossy().replace(&clean, &tainted), old_state)?;
    cluster.start_all().await?;
    assert_eq!(head().await?, tainted);

    expect(
        &cluster,
        &[],
        1,
        "Shard 0: the checkpoint in the ledger is not",
    )
    .await;
    Ok(())
}

#[tokio::test]
async fn a_site_that_keeps_the_records_is_caught_whichever_shards_are_drawn() -> Result<()> {
    let (cluster, stays) = federation(Spec::new(3)).await?;
    let before = files(&cluster, "records");
    erased(&cluster, &stays[0].patient).await?;
    cluster.settle().await?;
    expect(&cluster, &[], 0, "Passed").await;

    before
        .iter()
        .try_for_each(|(path, bytes)| fs::write(path, bytes))?;
    expect(
        &cluster,
        &["--sample=1"],
        1,
        "1 patient whom it attested it had erased",
    )
    .await;
    Ok(())
}

#[tokio::test]
async fn a_copy_of_records_or_checkpoints_is_caught_wherever_in_the_data_folder() -> Result<()> {
    let (cluster, stays) = federation(replaying()).await?;
    let largest = |folder| {
        let all = files(&cluster, folder).into_iter();
        all.max_by_key(|(_, bytes)| bytes.len()).unwrap()
    };
    let ((segment_path, segment), (_, checkpoint)) = (largest("records"), largest("checkpoints"));
    erased(&cluster, &stays[0].patient).await?;
    cluster.settle().await?;
    expect(&cluster, &[], 0, "data/office/audit-trail.sqlite").await;

    let data = cluster.dir().join("site-1/data");
    let archive = [b"odd", &segment[..], b"end"].concat();
    let unknown = b"compressed records".to_vec();
    let copies = [
        ("records/probe", &segment),
        ("records/give-up-unreadable", &segment),
        ("checkpoints/spare", &segment),
        ("checkpoints/packed", &unknown),
        ("contributed/spare", &checkpoint),
        ("retired/v1-draft", &checkpoint),
        ("webhook.json", &archive),
        ("office/backup.gz", &unknown),
        ("written-by-nobody", &segment),
    ];
    for (name, bytes) in copies {
        fs::write(data.join(name), bytes)?;
    }
    fs::create_dir(data.join("records.bak"))?;
    fs::write(data.join("records.bak/old"), &segment)?;
    let (code, said) = audit(&cluster, &["--sample=1"]).await;
    let fault = said.lines().find(|line| line.contains("cannot account"));
    assert_eq!(code, 1, "{said}");
    for name in copies.map(|(name, _)| name).iter().chain(&["records.bak"]) {
        assert!(fault.unwrap().contains(&format!("data/{name}")), "{said}");
    }

    // The same number in another spelling must not pass for the segment itself.
    let name = segment_path.file_name().unwrap().to_string_lossy();
    let (prefix, number) = name.rsplit_once('-').unwrap();
    fs::write(data.join(format!("records/{prefix}-0{number}")), &segment)?;
    let mut command = cluster.command();
    command.arg("audit").arg(cluster.dir().join("site-1"));
    let output = tokio::task::spawn_blocking(move || command.output()).await??;
    assert!(String::from_utf8_lossy(&output.stderr).contains(&format!("-0{number}")));
    Ok(())
}

#[tokio::test]
async fn records_are_caught_in_a_superseded_frame_in_padding_and_in_a_second_label() -> Result<()> {
    let (cluster, mut stays) = federation(Spec::new(3)).await?;
    let only_segment = || files(&cluster, "records").pop_first().unwrap();
    let (path, old_segment) = only_segment();
    stays[1].rows[0].label = stays[1].rows[0].label.map(|label| !label);
    load(cluster.site(1), &stays[1..2]).await?;
    cluster.settle().await?;
    expect(&cluster, &[], 0, "no superseded records").await;

    // Every patient of the old segment is still held, so only the corrected one's frame differs.
    let name = path.to_string_lossy();
    let copy = format!("{}-{:016x}", name.rsplit_once('-').unwrap().0, 1);
    fs::write(&copy, old_segment)?;
    expect(&cluster, &[], 1, "no patient's present, intact records").await;
    fs::remove_file(copy)?;

    let (path, segment) = only_segment();
    let number_at =
        |bytes: &[u8], at: usize| u32::from_le_bytes(*bytes[at..].first_chunk().unwrap()) as usize;
    let starts = (0..segment.len()).step_by(16);
    let padding = starts
        .filter(|&start| segment[start..].starts_with(b"TRF5"))
        .map(|start| start + 72 + number_at(&segment, start + 4) + number_at(&segment, start + 52))
        .find(|end| end % 16 != 0)
        .unwrap();
    let segment_file = fs::File::options().write(true).open(path)?;
    segment_file.write_all_at(b"x", padding as u64)?;
    expect(&cluster, &[], 1, "no patient's present, intact records").await;
    segment_file.write_all_at(&[0], padding as u64)?;

    let (path, mut checkpoint) = files(&cluster, "checkpoints").pop_first().unwrap();
    let label_end = checkpoint.len() - 4;
    let label_start = label_end - number_at(&checkpoint, label_end);
    checkpoint[label_start..label_end].fill(b'x');
    // An honest site would mend a file of its own before the auditor came to it.
    fs::write(format!("{}0", path.display()), checkpoint)?;
    expect(&cluster, &[], 1, "patients in it: data/checkpoints/").await;
    Ok(())
}

#[tokio::test]
async fn checkpoints_that_rot_while_the_site_runs_fail_no_audit() -> Result<()> {
    let (cluster, _) = federation(replaying()).await?;
    cluster.settle().await?;
    let count = files(&cluster, "checkpoints").len();
    for (place, folder) in ["checkpoints", "checkpoints", "contributed"]
        .iter()
        .enumerate()
    {
        for (path, mut bytes) in files(&cluster, folder) {
            // First in the learner's state, and then in the label.
            let at = if place == 0 { bytes.len() / 2 } else { 10 };
            bytes[at] ^= 1;
            fs::write(path, bytes)?;
        }
        expect(&cluster, &[], 0, "no superseded records").await;
        cluster.settle().await?;
        assert_eq!(files(&cluster, "checkpoints").len(), count);
    }
    Ok(())
}

#[tokio::test]
async fn loads_and_erasures_raise_no_false_alarm() -> Result<()> {
    for spec in [Spec::new(3), replaying()] {
        let (cluster, _) = federation(spec).await?;
        let population = Population::new(Settings::new(1, 10_000));
        // An audit pauses loads, so erasures draw on a stock of patients and go on regardless.
        let (loaded, mut stock) = tokio::sync::mpsc::channel(100);
        let loads = async {
            for first in (1_000..).step_by(20) {
                let mut stays: Vec<Stay> = (first..first + 20)
                    .map(|number| population.held_out(number))
                    .collect();
                load(cluster.site(1), &stays).await?;
                stays[0].rows[0].label = stays[0].rows[0].label.map(|label| !label);
                load(cluster.site(1), &stays[..1]).await?;
                for stay in stays {
                    loaded.send(stay.patient).await?;
                }
            }
            anyhow::Ok(())
        };
        let rounds = std::cell::Cell::new(0);
        let erasures = async {
            while let Some(patient) = stock.recv().await {
                erased(&cluster, &patient).await?;
                rounds.set(rounds.get() + 1);
            }
            Ok(())
        };
        let audits = async {
            let mut audits = 0;
            while audits < 3 || rounds.get() < 10 {
                let (code, said) = audit(&cluster, &[]).await;
                let expected = if said.contains("Passed in part") {
                    3
                } else {
                    0
                };
                assert!(
                    code == expected && said.contains("Passed"),
                    "{code}: {said}"
                );
                audits += 1;
            }
        };
        tokio::select! {
            ended = async { tokio::try_join!(loads, erasures) } => drop(ended?),
            () = audits => {}
        }
    }
    Ok(())
}
