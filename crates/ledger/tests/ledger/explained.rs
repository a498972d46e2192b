//! Mistakes of an operator, which a hub must name instead of failing obscurely.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use tamsin_ledger::{Backend, Settings};

use crate::hubs::{Hubs, grow, until};

async fn refusal(settings: Settings) -> String {
    let opened = tamsin_ledger::open(settings).await;
    opened.err().unwrap().to_string()
}

/// The program only has the help of etcd 3.6, which is how a hub knows that release.
#[tokio::test]
async fn etcd_3_6_is_not_run_on_data_whose_promotions_may_be_unsaved() {
    let (mut hubs, mut log) = (Hubs::with_members(3).await, Vec::new());
    grow(&hubs, 0, &mut log, "before", 1).await;
    let note = hubs.folder(1).join("etcd/last-run-by");
    let is_version = |text: &String| text.starts_with("3.");
    until("the note", async || {
        fs::read_to_string(&note).ok().filter(is_version)
    })
    .await;
    hubs.stop(1).await;

    let program = hubs.folder(1).with_extension("sh");
    let script = "#!/bin/sh\necho --peer-skip-client-san-verification\n";
    fs::write(&program, script).unwrap();
    fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();
    hubs.use_program(&program);
    for version in ["3.5.1", "3.5.16", "3.5.25"] {
        fs::write(&note, version).unwrap();
        let error = refusal(hubs.settings(1)).await;
        assert!(
            error.contains(version) && error.contains("3.5.26"),
            "{error}"
        );
    }

    hubs.use_program("etcd".as_ref());
    hubs.start(1).await;
    hubs.stop(0).await;
    grow(&hubs, 1, &mut log, "after", 1).await;
    assert!(!hubs.folder(1).join("etcd.replaced").exists());

    hubs.stop(1).await;
    hubs.use_program(&program);
    fs::write(&note, "3.5.26").unwrap();
    assert!(tamsin_ledger::open(hubs.settings(1)).await.is_ok());
}

#[tokio::test]
async fn a_renamed_hub_is_told_to_take_its_name_back() {
    let hubs = Hubs::unstarted_members(3);
    let mut settings = hubs.settings(0);
    let Backend::Member(member) = &mut settings.backend else {
        unreachable!()
    };
    member.members[0].host = "127.0.0.9".into();
    let error = refusal(settings).await;
    assert!(
        error.contains("127.0.0.9") && error.contains("cannot be renamed"),
        "{error}"
    );
}
