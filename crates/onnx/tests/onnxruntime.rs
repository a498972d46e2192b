//! Our scores against those of onnxruntime and of PyTorch itself. Needs the environment that
//! scripts/test makes.

use std::path::Path;
use std::process::{Command, Stdio};

use serde::Deserialize;
use tamsin_onnx::Network;

#[derive(Deserialize)]
struct Case {
    name: String,
    onnx: Vec<u8>,
    records: Vec<Vec<f32>>,
    onnxruntime: Vec<f32>,
    pytorch: Vec<f32>,
}

#[test]
#[ignore = "needs the Python environment that scripts/test makes"]
fn scores_agree_with_onnxruntime_and_pytorch() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let output = Command::new(root.join("target/venv/bin/python"))
        .arg("tests/networks.py")
        .env("PYTHONPATH", root.join("python/src"))
        .stderr(Stdio::inherit())
        .output()
        .expect("scripts/test makes target/venv");
    let cases: Vec<Case> = serde_json::from_slice(&output.stdout).unwrap();
    assert!(!cases.is_empty());
    for Case {
        name,
        onnx,
        records,
        onnxruntime,
        pytorch,
    } in cases
    {
        let network =
            Network::read(&onnx, records[0].len()).unwrap_or_else(|why| panic!("{name}: {why}"));
        for (index, record) in records.iter().enumerate() {
            let ours = network.run(record, &mut Vec::new());
            for theirs in [onnxruntime[index], pytorch[index]] {
                assert!(
                    (ours - theirs).abs() < 2e-6,
                    "{name}: {ours} against {theirs}"
                );
            }
        }
    }
}
