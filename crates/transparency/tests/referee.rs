//! An implementation that we did not write checks our proofs and signatures.

#![cfg(test)]

use std::fs::{self, File};
use std::process::Command;

use ed25519_dalek::{Signer, SigningKey};
use serde_json::{Value, json};
use tamsin_transparency::{Head, NoteKey, Tree, leaf_hash, signed_note, tlog_proof};

const ORIGIN: &str = "tamsin/test";

fn signers() -> [(NoteKey, SigningKey); 2] {
    [(ORIGIN.to_owned(), 1), (format!("{ORIGIN}/site-1"), 2)].map(|(name, seed)| {
        let secret = SigningKey::from_bytes(&[seed; 32]);
        (
            NoteKey {
                name,
                key: secret.verifying_key(),
            },
            secret,
        )
    })
}

fn leaf(index: u64) -> Vec<u8> {
    format!("entry {index}").into_bytes()
}

fn signed_head(tree: &Tree, size: u64) -> String {
    let text = Head {
        size,
        root: tree.root_at(size),
        watermark: 1,
        epoch: 0,
    }
    .text(ORIGIN);
    signed_note(
        &text,
        signers().map(|(key, secret)| (key, secret.sign(text.as_bytes()))),
    )
}

/// Claims that leaf `index` is in the log of `size`, and that this extends the log that ended with
/// it.
fn case(tree: &Tree, index: u64, size: u64) -> Value {
    json!({
        "keys": signers().map(|(key, _)| key.to_string()),
        "proof": tlog_proof(&leaf(index), index, &tree.inclusion(index, size), &signed_head(tree, size)),
        "earlier": signed_head(tree, index + 1),
        "consistency": tree.consistency(index + 1, size),
    })
}

fn referee(cases: &[Value]) -> Vec<String> {
    let scratch = tempfile::tempdir().unwrap();
    let input = scratch.path().join("cases");
    fs::write(
        &input,
        cases
            .iter()
            .map(|case| format!("{case}\n"))
            .collect::<String>(),
    )
    .unwrap();
    let output = Command::new("tests/referee")
        .env("GOCACHE", concat!(env!("CARGO_TARGET_TMPDIR"), "/go-cache"))
        .stdin(File::open(input).unwrap())
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout)
        .unwrap()
        .lines()
        .map(str::to_owned)
        .collect()
}

#[test]
#[ignore = "needs Go, which scripts/test installs"]
fn go_accepts_our_proofs_and_signatures() {
    let tree: Tree = (0..2_500).map(|index| leaf_hash(&leaf(index))).collect();
    let places = (1..=33)
        .chain([2_500])
        .flat_map(|size| (0..size).map(move |index| (index, size)));
    let cases: Vec<_> = places
        .map(|(index, size)| case(&tree, index, size))
        .collect();
    assert_eq!(referee(&cases), vec!["ok"; cases.len()]);
}

#[test]
#[ignore = "needs Go, which scripts/test installs"]
fn go_refuses_a_moved_leaf_a_changed_head_and_a_fork() {
    let tree: Tree = (0..20).map(|index| leaf_hash(&leaf(index))).collect();
    let fork: Tree = (1..21).map(|index| leaf_hash(&leaf(index))).collect();
    let with = |field: &str, value: String| {
        let mut case = case(&tree, 6, 20);
        case[field] = value.into();
        case
    };
    let proof = case(&tree, 6, 20)["proof"].as_str().unwrap().to_owned();
    let verdicts = referee(&[
        with("proof", proof.replace("index 6", "index 7")),
        with("proof", proof.replace("watermark 1", "watermark 2")),
        with("earlier", signed_head(&fork, 7)),
    ]);
    assert_eq!(verdicts[0], "invalid transparency proof");
    assert!(verdicts[1].starts_with("invalid signature"), "{verdicts:?}");
    assert_eq!(verdicts[2], "invalid transparency proof");
}
