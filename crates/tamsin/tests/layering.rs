//! What each part links, as the architecture page promises.
#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;

/// The names of `package` and of all that it is built from, directly or not. Its tests' needs do
/// not count.
fn linked_by(package: &str) -> BTreeSet<String> {
    let output = Command::new(env!("CARGO"))
        .args([
            "tree",
            "--frozen",
            "--edges=no-dev",
            "--prefix=none",
            "--package",
            package,
        ])
        .output()
        .unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    let tree = String::from_utf8(output.stdout).unwrap();
    tree.lines()
        .filter_map(|line| line.split(' ').next())
        .map(str::to_owned)
        .collect()
}

#[track_caller]
fn assert_links_none(package: &str, unwanted: &[impl AsRef<str>]) {
    let linked = linked_by(package);
    assert!(
        linked.contains("tamsin-protocol"),
        "the tree was misread: {linked:?}"
    );
    for name in unwanted.iter().map(AsRef::as_ref) {
        assert!(
            !linked.contains(name),
            "{package} links {name}; see `cargo tree -p {package} -i {name}`"
        );
    }
}

#[test]
fn the_product_links_nothing_from_tools() {
    let folders = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../tools")
        .read_dir()
        .unwrap();
    let manifests = folders
        .flat_map(|folder| std::fs::read_to_string(folder.unwrap().path().join("Cargo.toml")));
    let name = |text: String| {
        text.parse::<toml::Table>().unwrap()["package"]["name"]
            .as_str()
            .unwrap()
            .into()
    };
    let tools: Vec<String> = manifests.map(name).collect();
    assert!(tools.contains(&"tamsin-testbed".into()), "{tools:?}");
    assert_links_none("tamsin", &tools);
}

#[test]
fn verifying_a_certificate_needs_no_node_ledger_or_network() {
    assert_links_none(
        "tamsin-proof",
        &["tamsin-node", "tamsin-ledger", "tonic", "rustls", "tokio"],
    );
}

#[test]
fn a_client_needs_no_node_or_ledger() {
    assert_links_none("tamsin-client", &["tamsin-node", "tamsin-ledger", "tonic"]);
}

#[test]
fn only_a_hub_needs_the_hubs_rules() {
    for package in [
        "tamsin-proof",
        "tamsin-node",
        "tamsin-client",
        "tamsin-state",
        "tamsin-site-rules",
    ] {
        assert_links_none(package, &["tamsin-hub-rules"]);
    }
}

#[test]
fn a_sites_rules_and_a_hubs_meet_only_in_the_protocol() {
    assert_links_none("tamsin-site-rules", &["tamsin-state"]);
    assert_links_none("tamsin-hub-rules", &["tamsin-site-rules"]);
}
