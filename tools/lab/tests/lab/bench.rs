//! Short runs of `tamsin-lab bench`.

use std::path::Path;

use anyhow::Result;
use serde_json::{Value, json};
use tamsin_testbed::{Cluster, Spec};

use crate::{lab, tamsin};

/// Runs a command line, split at spaces, in `folder`.
fn report(folder: &Path, line: &str) -> Value {
    let output = lab()
        .args(line.split(' '))
        .current_dir(folder)
        .output()
        .unwrap();
    let [out, err] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{out}{err}");
    serde_json::from_str(&out).unwrap()
}

#[test]
fn the_benchmark_runs_every_scenario_and_sees_no_promise_broken() {
    let sizes = "--sites 3 --hubs 3 --records 45k --storm 50 --singles 3 --over 200ms \
        --rate 100 --held-out 50";
    let report = report(Path::new("."), &format!("bench {sizes} --lease 3s"));
    let scenarios = report["scenarios"].as_object().unwrap();
    assert_eq!(scenarios.len(), 7);
    for outcome in scenarios.values() {
        assert_eq!(outcome["violations"], json!({}));
        assert!(
            outcome["wait_ms"]["p99"].is_f64() && outcome["rows_trained"] != 0,
            "{outcome}"
        );
    }
    assert_ne!(scenarios["hospital-down"]["held_up"], 0);
    assert_eq!(report["full_retrain"]["same_version"], true);
}

#[test]
fn linked_ids_give_the_same_work_as_shared_ones_and_spare_the_strangers() {
    let [shared, linked] = ["shared", "linked"].map(|ids| {
        let sizes = "--sites 4 --records 45k --storm 100 --rate 100 --held-out 0";
        report(
            Path::new("."),
            &format!("bench {sizes} --scenarios storm --{ids} 0.3"),
        )
    });
    assert_eq!(shared["setting"]["linked_patients"], 0);
    assert!(linked["setting"]["linked_patients"].as_u64() > Some(200));
    let [shared, linked] = [&shared, &linked].map(|report| &report["scenarios"]["storm"]);
    assert_eq!(linked["violations"], json!({}));
    assert_eq!(linked["holders"], shared["holders"]);
    assert!(linked["holders"].as_u64() > Some(120));
}

#[tokio::test]
async fn the_benchmark_runs_twice_against_a_federation_that_it_did_not_start() -> Result<()> {
    let cluster = Cluster::launch(tamsin(), Spec::new(2)).await?;
    let line =
        "bench --cluster . --records 20k --storm 100 --scenarios storm --rate 100 --held-out 0";
    let first = report(cluster.dir(), line);
    let second = report(cluster.dir(), &format!("{line} --loaded"));
    assert_eq!(
        (&first["setting"]["records"], &first["full_retrain"]),
        (&json!(20_000), &Value::Null)
    );
    assert_eq!(second["scenarios"]["storm"]["erasures"], 100);
    assert_eq!(
        cluster.site(1).get::<Value>("/v1/network").await?["backlog"]["complete"],
        200
    );
    Ok(())
}

#[test]
fn the_benchmark_runs_the_program_that_it_is_given() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let output = lab()
        .args(["bench", "--tamsin", "older"])
        .current_dir(&folder)
        .output()?;
    let said = String::from_utf8(output.stderr)?;
    assert!(
        !output.status.success() && said.contains("older; build it"),
        "{said}"
    );

    std::os::unix::fs::symlink(tamsin(), folder.path().join("older"))?;
    let line = "bench --tamsin older --sites 1 --records 10k --storm 10 \
        --scenarios storm --rate 100 --held-out 0";
    assert_eq!(
        report(folder.path(), line)["scenarios"]["storm"]["erasures"],
        10
    );
    Ok(())
}
