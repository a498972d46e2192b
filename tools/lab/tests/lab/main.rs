//! Tests of the lab's commands, which run both programs as real processes.
#![allow(clippy::unwrap_used, reason = "a test's helpers fail the test")]

mod bench;
mod chaos;
mod history;

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Once;

const LAB: &str = env!("CARGO_BIN_EXE_tamsin-lab");

/// The `tamsin-lab` command, with an up-to-date `tamsin` beside it.
fn lab() -> Command {
    tamsin();
    Command::new(LAB)
}

/// Cargo builds only a package's own programs for its tests, so `cargo test -p tamsin-lab` would
/// find `tamsin` missing or, worse, stale. This asks for it just as `cargo test --workspace` does,
/// after which it costs nothing.
fn tamsin() -> PathBuf {
    static BUILT: Once = Once::new();
    BUILT.call_once(|| {
        let mut cargo = Command::new(env!("CARGO"));
        cargo.args([
            "test",
            "--no-run",
            "--workspace",
            "--test",
            "layering",
            "--target-dir",
        ]);
        cargo.arg(Path::new(env!("CARGO_TARGET_TMPDIR")).parent().unwrap());
        cargo.args((!cfg!(debug_assertions)).then_some("--release"));
        // These describe this package to its tests. Some build scripts watch them, and would run
        // again.
        for (name, _) in std::env::vars_os() {
            if ["CARGO_PKG_", "CARGO_MANIFEST_"]
                .iter()
                .any(|start| name.to_string_lossy().starts_with(start))
            {
                cargo.env_remove(name);
            }
        }
        let output = cargo.output().unwrap();
        assert!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
    });
    Path::new(LAB).with_file_name("tamsin")
}
