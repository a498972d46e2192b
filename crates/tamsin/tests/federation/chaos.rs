//! A short run of `tamsin chaos` with each kind of learner.

use std::process::Command;

use serde_json::Value;

fn keeps_every_promise(learner: &str, seed: &str) {
    let scratch = tempfile::tempdir().unwrap();
    let output = Command::new(crate::TAMSIN)
        .args(
            "chaos --json --sites 4 --records 120k --hubs 3 --shards 4 --slices 4 --lease 1500ms".split(' '),
        )
        .args("--duration 30s --rate 200 --erasures 8 --storm 40".split(' '))
        .args(["--learner", learner, "--seed", seed])
        .current_dir(scratch.path())
        .output()
        .unwrap();
    let [said, verdict] = [&output.stderr, &output.stdout].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{said}\n{verdict}\nThe record and logs are in {:?}", scratch.keep());

    let verdict: Value = serde_json::from_str(&verdict).unwrap();
    assert!(verdict["faults"].as_u64() > Some(0), "{verdict:#}");
    for promise in ["durable", "forward", "fenced", "one-function", "gone", "certified", "recovers", "twin"] {
        assert!(
            verdict["promises"][promise]["checked"].as_u64() > Some(0),
            "{promise} was not tested: {verdict:#}"
        );
    }
}

#[test]
fn a_learner_that_subtracts_keeps_every_promise() {
    keeps_every_promise("curvature", "1");
}

#[test]
fn a_learner_that_replays_keeps_every_promise() {
    keeps_every_promise("mlp", "2");
}
