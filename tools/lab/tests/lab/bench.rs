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
        let longest = |field: &str| outcome[field]["max"].as_f64().unwrap();
        assert!(
            longest("acknowledged_ms") <= longest("fenced_ms"),
            "{outcome}"
        );
        assert!(longest("purged_ms") <= longest("wait_ms"), "{outcome}");
        assert_ne!(outcome["auroc"]["samples_during"], 0);
    }
    assert_ne!(scenarios["hospital-down"]["held_up"], 0);
    assert_eq!(report["full_retrain"]["same_version"], true);
}

#[test]
#[ignore = "needs root"]
fn on_a_regional_network_erasures_take_round_trips_and_the_leaders_bytes_are_counted() {
    let line = "bench --network regional --hub-mbit 1000 --sites 3 --hubs 3 --records 45k \
        --storm 50 --singles 3 --rate 100 --held-out 0 --scenarios single,hub-killed";
    let report = report(Path::new("."), line);
    assert_eq!(
        report["setting"]["network"],
        json!({"round_trip_ms": 40, "site_mbit": 50, "hub_mbit": 1000})
    );
    for outcome in report["scenarios"].as_object().unwrap().values() {
        // An acknowledgement takes a trip to the leader, and one from there to another hub.
        assert!(outcome["acknowledged_ms"]["p50"].as_f64() > Some(80.0));
        assert!(outcome["network"]["leader_sent_mb"].as_f64() > Some(0.0));
    }
    assert_eq!(report["full_retrain"]["same_version"], true);
}

#[test]
#[ignore = "needs root"]
fn a_regional_network_names_the_rights_that_it_lacks() -> Result<()> {
    let output = std::process::Command::new("setpriv")
        .args([
            "--bounding-set=-sys_admin",
            "--inh-caps=-sys_admin",
            crate::LAB,
        ])
        .args(["bench", "--network", "regional"])
        .output()?;
    let said = String::from_utf8(output.stderr)?;
    assert!(
        !output.status.success() && said.contains("run this as root"),
        "{said}"
    );
    Ok(())
}

const BRIEF_FAULTS: &str = "bench --sites 3 --hubs 3 --records 45k --storm 20 --rate 100 \
    --held-out 0 --lease 3s --calm 500ms";

#[test]
fn faults_take_their_turns_under_steady_erasures_and_certificates_are_timed() {
    let scenarios =
        "hubs-killed,hubs-paused,hubs-away,leader-restarted,site-restarted,certificates";
    let line = format!("{BRIEF_FAULTS} --outage 1s --scenarios {scenarios}");
    let scenarios = &report(Path::new("."), &line)["scenarios"];
    let victims = |scenario: &str| {
        let turns = scenarios[scenario]["faults"].as_array().unwrap();
        Value::from_iter(turns.iter().map(|turn| turn["nodes"].clone()))
    };
    let each_hub = json!([["hub-1"], ["hub-2"], ["hub-3"]]);
    assert_eq!(victims("hubs-killed"), each_hub);
    assert_eq!(victims("hubs-paused"), each_hub);
    assert_eq!(victims("hubs-away"), json!([["hub-1", "hub-2", "hub-3"]]));
    assert_eq!(victims("site-restarted"), json!([["site-3"]]));
    // Fourteen a second, for half a second and then for three turns of one and a half.
    assert_eq!(scenarios["hubs-killed"]["erasures"], 70);
    assert!(scenarios["hubs-away"]["wait_ms"]["max"].as_f64() > Some(900.0));
    assert!(scenarios["certificates"]["certificates"]["bytes"].as_u64() > Some(20_000));
}

#[test]
#[ignore = "needs root"]
fn on_a_regional_network_a_hospital_that_is_cut_off_beyond_its_lease_shows_an_outage() {
    let line =
        format!("{BRIEF_FAULTS} --network regional --outage 6s --scenarios site-cut,hub-emptied");
    let scenarios = &report(Path::new("."), &line)["scenarios"];
    let predictions = &scenarios["site-cut"]["predictions"];
    assert!(predictions["hospitals_out"].as_u64() >= Some(1));
    assert!(
        predictions["longest_outage_s"].as_f64() > Some(2.0),
        "{predictions}"
    );
    assert!(scenarios["hub-emptied"]["faults"][0]["received_mb"].as_f64() > Some(0.0));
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
    let second = report(cluster.dir(), &format!("{line} --loaded --poll"));
    assert_eq!(first["setting"]["following"], "waiting");
    assert_eq!(second["setting"]["following"], "polling");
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
