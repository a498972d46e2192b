//! The commands, as a user at a terminal or a script meets them.

use std::process::Command;

use crate::TAMSIN;

#[test]
fn synth_never_overwrites() {
    let folder = tempfile::tempdir().unwrap();
    let synth =
        || Command::new(TAMSIN).args(["synth", "--sites=2", "--records=1k"]).arg(folder.path()).output();
    assert!(synth().unwrap().status.success());
    let again = synth().unwrap();
    assert_eq!(again.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&again.stderr).contains("is not empty; name a new folder"));
}
