//! The commands, as a user at a terminal or a script meets them.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::json;
use tamsin_testbed::{Cluster, PATIENCE, Spec, eventually};

use crate::TAMSIN;
use crate::support::{Ran, Region, tamsin};

#[tokio::test]
async fn from_synthetic_records_to_a_verified_certificate() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(2)).await?;
    let run = |line: &str| tamsin(cluster.scratch(), line);
    run("synth records --sites 2 --records 10k --held-out 3").succeeds();
    run("synth records --sites 2 --records 10k").fails(1, "is not empty; name a new folder");
    assert_eq!(
        run("load federation records --json").json(),
        json!({"stored": 10_000, "unchanged": 0, "suppressed": 0})
    );
    let version = cluster.settle().await?;
    assert!(
        run("status federation")
            .succeeds()
            .starts_with("Nothing is late.")
    );

    fs::write(
        cluster.scratch().join("stay.json"),
        r#"{"hours": [{"hour": 1, "HR": 130}]}"#,
    )?;
    let access = "--ca federation/ca.pem --token-file federation/site-2/admin.token";
    let prediction = run(&format!(
        "predict {} stay.json --explain --json {access}",
        cluster.site(2).url()
    ))
    .json();
    assert_eq!(prediction["model_version"], version.to_string());
    let said = run("predict federation stay.json").err;
    assert!(said.starts_with("Asking site-1."), "{said}");
    assert!(prediction["drivers"][0]["measurement"].is_string());
    let table = run("predict federation/site-1 records/held-out.parquet").succeeds();
    assert!(table.starts_with(
        "patient_id,encounter_id,hour,risk,model_version\nheld-out-1-00000000,stay-1,1,0."
    ));

    fs::write(
        cluster.scratch().join("registry.txt"),
        "\u{feff}patient-1-00000007\r\n",
    )?;
    let erasure = &run("erase federation --file registry.txt --certificates proofs --json").json()
        ["erasures"][0];
    run(&format!(
        "verify proofs/{}.json --trust federation/trust.json",
        erasure["id"].as_str().unwrap()
    ))
    .succeeds();
    assert_ne!(
        run("load federation records --json").json()["suppressed"],
        0
    );
    Ok(())
}

#[tokio::test]
async fn a_federation_of_one_site_is_not_loaded_with_the_held_out_patients() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(1)).await?;
    let run = |line: &str| tamsin(cluster.scratch(), line);
    run("synth records --sites 1 --records 500 --held-out 300").succeeds();
    assert_eq!(run("load federation records --json").json()["stored"], 500);
    Ok(())
}

#[tokio::test]
async fn a_load_with_one_bad_row_in_its_last_file_changes_nothing() -> Result<()> {
    let cluster = Cluster::launch(TAMSIN, Spec::new(1)).await?;
    let run = |line: &str| tamsin(cluster.scratch(), line);
    // More than one request's worth.
    run("synth records --sites 1 --records 120k").succeeds();
    fs::write(
        cluster.scratch().join("records/z.psv"),
        "HR|ICULOS|SepsisLabel\n80|1|0\nfast|2|0\n",
    )?;
    run("load federation/site-1 records").fails(
        1,
        "nothing was loaded: records/z.psv: row 2, column HR: must be a number",
    );
    assert_eq!(cluster.site(1).status().await?.records, 0);

    fs::write(
        cluster.scratch().join("records/z.psv"),
        "HR|ICULOS|SepsisLabel\n80|1|0\nNaN|2|0\n",
    )?;
    assert_eq!(
        run("load federation/site-1 records --json").json()["stored"],
        120_002
    );
    Ok(())
}

#[tokio::test]
async fn erase_and_status_name_the_hospital_that_holds_things_up() -> Result<()> {
    let region = Region::launch(Spec::new(2)).await?;
    let run = |line: &str| tamsin(region.scratch(), line);
    region.kill("site-2");
    let erase = format!("erase federation {}", region.held_by(&[2])[0].expose());
    run(&format!("{erase} --wait fenced")).succeeds();
    run(&format!("{erase} --timeout 0s")).fails(3, "waiting for site-2");
    eventually("the status to say why", PATIENCE, || async {
        let Ran { code, out, .. } = run("status federation/site-1");
        ensure!(
            code == 4 && out.starts_with("1 erasure is waiting for site-2, which has been silent"),
            "{out}"
        );
        Ok(())
    })
    .await?;
    run("status federation/site-2").fails(3, "is it running");
    Ok(())
}

#[test]
fn a_taken_port_or_broken_settings_say_what_to_do_and_change_nothing() -> Result<()> {
    let cluster = Cluster::init(TAMSIN, Spec::new(1))?;
    let (files, address) = (
        cluster.files(),
        cluster.site(1).url().trim_start_matches("https://"),
    );
    let _squatter = TcpListener::bind(address)?;
    tamsin(cluster.dir(), "run site-1").fails(1, address);
    cluster.edit("hub-1", "hub.toml", |text| {
        text.replace("lease =", "leese =")
    })?;
    tamsin(cluster.dir(), "run hub-1").fails(1, "hub.toml");
    tamsin(cluster.dir(), "init . --sites 2").fails(1, "empty");
    assert_eq!(cluster.files(), files);
    Ok(())
}

#[test]
fn the_getting_started_guide_works_as_written() -> Result<()> {
    let guide = include_str!("../../../../docs/guides/getting-started.md");
    let script: String = guide
        .split("```sh\n")
        .skip(1)
        .filter_map(|rest| rest.split("```").next())
        .collect();
    // Borrows a cluster's folder and ports, in place of the usual ones.
    let unused = Cluster::init(TAMSIN, Spec::new(3))?;
    let port = unused.site(1).url().rsplit(':').next().unwrap();
    let script = script.replace("init net", &format!("init net --base-port {port}"));
    let prelude = format!(
        "tamsin=\"{TAMSIN}\"; PATH=\"${{tamsin%/*}}:$PATH\"; trap 'kill $! 2>/dev/null || :' EXIT"
    );
    let mut shell = Command::new("bash");
    let output = shell
        .args(["-euc", &format!("{prelude}\n{script}")])
        .current_dir(unused.scratch())
        .output()?;
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat())
    );
    Ok(())
}

#[test]
fn the_demonstration_tells_the_whole_story() {
    let told = tamsin(Path::new("."), "demo").succeeds();
    for part in [
        "purged",
        "were kept",
        "and refused none",
        "All of that took",
    ] {
        assert!(told.contains(part), "{told}");
    }
}

fn plan(flags: &str) -> Ran {
    tamsin(
        Path::new("."),
        &format!("plan --full-retrain 3days {flags}"),
    )
}

#[test]
fn plan_names_machines_and_says_how_much_the_members_serve() {
    let answer = plan("--learner mlp --members-add 0 --deadline 12h --json").json();
    let number = |pointer: &str| answer.pointer(pointer).unwrap().as_f64().unwrap();
    assert_eq!(answer["meets_both_promises"], true);
    assert!(number("/recommended/longest_wait_hours") <= 12.0);
    assert!(number("/recommended/cores") > 1.0);
    assert_eq!(number("/most_for_members/machines"), 4.0);
    assert!((0.5..0.9).contains(&number("/most_for_members/mean_serving")));
    assert!(number("/most_for_members/weight/mean") > number("/recommended/weight/mean"));
}

#[test]
fn plan_says_when_a_storm_would_cost_more_than_a_point() {
    let printed = |flags: &str| plan(&format!("--sites 1 --records 300k {flags}")).succeeds();
    for (flags, said) in [
        ("--learner other", "Measure what the members add"),
        (
            "--members-stay-home",
            "seldom clean.\nWith 20 shards or fewer",
        ),
        ("--members-add 0.9", "meets both promises"),
        ("--members-add 2", "it breaks the promise"),
        ("--members-add 2 --max-cores 1", "No layout meets both"),
    ] {
        let printed = printed(&format!("--requests-a-day 65 --storm 160 {flags}"));
        assert!(printed.contains(said), "{printed}");
    }
}

#[test]
fn plan_recommends_the_rule_that_keeps_the_members_and_init_takes_its_flags() {
    let answer = plan("--learner mlp --cores-a-shard 4 --json").json();
    let recommended = &answer["recommended"];
    let number = |pointer: &str| recommended.pointer(pointer).unwrap().as_f64().unwrap();
    assert_eq!(*recommended, answer["serving_while_retraining"]);
    assert_eq!(answer["meets_both_promises"], true);
    assert_eq!(number("/least_serving"), 1.0);
    assert!(number("/serve_while_retraining_hours") > number("/longest_wait_hours"));
    assert!(number("/measured_gap/points/parity") < 1.0);
    assert!(answer["strict"]["measured_gap"]["points"]["parity"].as_f64() > Some(5.0));

    let (folder, flags) = (tempfile::tempdir().unwrap(), &answer["recommended_flags"]);
    let init = format!(
        "init net --sites 2 --learner mlp {}",
        flags.as_str().unwrap()
    );
    tamsin(folder.path(), &init).succeeds();
}

#[test]
fn plan_and_init_say_what_share_of_a_day_is_refused_and_the_remedy() {
    let refused = |flags: &str, rule: &str| {
        let answer = plan(&format!("--cores-a-shard 4 --json {flags}")).json();
        answer[rule]["share_refused"].as_f64().unwrap()
    };
    assert!(refused("--members-add 5", "strict") > 0.0);
    assert_eq!(refused("--members-add 5", "serving_while_retraining"), 0.0);
    assert_eq!(refused("--members-add 0.5", "strict"), 0.0);
    let printed = plan("--sites 4 --records 1200k --members-add 5").succeeds();
    assert!(printed.contains("% of a day\n") && printed.contains("to refuse none, approve"));

    let folder = tempfile::tempdir().unwrap();
    let printed = tamsin(folder.path(), "init net --sites 4 --learner mlp").succeeds();
    let mut lines = printed.lines();
    let slowest = lines.find(|it| it.ends_with("in three days")).unwrap();
    assert!(slowest.trim_start().starts_with("100%"), "{printed}");
    assert!(printed.contains("To refuse none, approve --serve-while-retraining"));
}

#[test]
fn plan_tries_what_it_recommends_at_every_hospital() {
    let answer = plan("--sites 400 --records 120M --json").json();
    assert_eq!(answer["choices"][0]["hospitals_simulated"], 40);
    for choice in ["strict", "serving_while_retraining", "most_for_members"] {
        assert_eq!(answer[choice]["hospitals_simulated"], 400);
        assert!(answer[choice]["longest_wait_hours"].as_f64().unwrap() <= 72.0);
    }
}

#[test]
fn without_a_base_plan_names_a_layout_or_says_that_none_keeps_both_promises() {
    let plan = |flags: &str| plan(&format!("--no-base --max-cores 1 {flags}"));
    let merged = plan("--learner ridge-every-slice --deadline 30h --json").json();
    assert_eq!(
        merged["recommended"]["layout"],
        json!({ "shards": 250, "slices": 4 })
    );
    assert_eq!(merged["meets_both_promises"], true);
    assert!(
        plan("--learner mlp")
            .succeeds()
            .contains("No layout meets both")
    );
    assert!(
        plan("--learner other")
            .succeeds()
            .contains("has not been measured")
    );
    assert!(
        plan("--deadline 1s")
            .succeeds()
            .contains("No layout meets 1.00 s")
    );
    assert_eq!(
        plan("--learner ridge --json").json()["recommended"]["cores"],
        1
    );
    tamsin(Path::new("."), "plan --speed 0").fails(1, "above zero");
}
