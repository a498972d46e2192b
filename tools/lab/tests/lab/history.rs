//! A short run of `tamsin-lab history`.

use std::path::Path;

use serde_json::Value;

use crate::lab;

fn history(line: &str, dir: &Path) -> Value {
    let output = lab().args(line.split(' ')).arg(dir).output().unwrap();
    let [out, err] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{out}{err}");
    serde_json::from_str(&out).unwrap()
}

#[test]
fn a_hub_replays_a_written_history_and_gives_the_right_answers_about_it() {
    let scratch = tempfile::tempdir().unwrap();
    let kept = scratch.path().join("hub");
    let line = "history --sites 3 --identifiers 12k --links 1k --requests 500 --batch 5 --storm 100 --keep";
    let report = history(line, &kept);
    assert_eq!(report["entries"], 1 + 3 + 3 * 100);
    assert!(report["certificate_max_ms"].is_f64(), "{report}");
    let answers = history("history --again", &kept);
    assert!(answers["storm_ms"].is_f64(), "{answers}");
}
