//! Two federations that are pointed at one external etcd.

use std::fs;
use std::sync::Arc;

use tamsin_ledger::{Backend, Error, Ledger};

use crate::hubs::{Hubs, grow, until};

/// The lone hub of `stranger`, pointed at the etcd of `owner`.
async fn intrude(stranger: &Hubs, owner: &Hubs) -> Arc<dyn Ledger> {
    let mut settings = owner.settings(0);
    settings.dir = stranger.folder(0);
    let Backend::External(external) = &mut settings.backend else {
        panic!("these hubs run their own members")
    };
    (external.hubs, external.federation) = (1, "another".into());
    tamsin_ledger::open(settings).await.unwrap()
}

async fn is_refused(stranger: Arc<dyn Ledger>) {
    let refusal = async || match stranger.read(1).await {
        Err(Error::Unavailable(_)) => None,
        other => Some(other),
    };
    let refusal = until("the stranger is refused", refusal).await;
    assert!(
        matches!(&refusal, Err(Error::Foreign { owner }) if owner == "test"),
        "{refusal:?}"
    );
}

/// Another federation's stopped hub, whose archive has `entries`.
async fn stranger(entries: usize) -> Hubs {
    let mut hubs = Hubs::with_external(1).await;
    grow(&hubs, 0, &mut Vec::new(), "theirs", entries).await;
    hubs.stop_all().await;
    hubs.stop_external();
    hubs
}

async fn trimmed(hubs: &Hubs) {
    let is_trimmed = async || (hubs.entries_in_etcd() == 0).then_some(());
    until("etcd is trimmed", is_trimmed).await;
}

#[tokio::test]
async fn another_federations_hub_is_refused_and_changes_nothing_in_etcd() {
    let (mut hubs, mut log) = (Hubs::with_external(1).await, Vec::new());
    grow(&hubs, 0, &mut log, "ours", 5).await;
    trimmed(&hubs).await;
    hubs.stop_all().await;
    for entries in [0, 9] {
        let stranger = stranger(entries).await;
        let everything = || hubs.etcdctl(&["get", "--prefix", "tamsin/", "--hex"]);
        let untouched = everything();
        is_refused(intrude(&stranger, &hubs).await).await;
        assert_eq!(everything(), untouched);
    }
    hubs.start_all().await;
    grow(&hubs, 0, &mut log, "more", 1).await;
    hubs.expect_everywhere(&log).await;
}

#[tokio::test]
async fn a_ledger_without_a_name_goes_only_to_a_hub_that_shares_its_history() {
    let (mut hubs, mut log) = (Hubs::with_external(3).await, Vec::new());
    grow(&hubs, 0, &mut log, "ours", 5).await;
    trimmed(&hubs).await;
    hubs.stop(2).await;
    grow(&hubs, 0, &mut log, "later", 5).await;
    hubs.stop_all().await;
    hubs.etcdctl(&["del", "tamsin/owner"]);

    // The strangers come first, and an emptied hub of its own can show no more than they can.
    let (empty, longer) = tokio::join!(stranger(0), stranger(20));
    let strangers = [intrude(&empty, &hubs).await, intrude(&longer, &hubs).await];
    fs::remove_dir_all(hubs.folder(1)).unwrap();
    hubs.start(1).await;
    crate::hubs::stays_unavailable(&hubs, 1, 0).await;
    assert_eq!(hubs.etcdctl(&["get", "tamsin/owner"]), "");

    // This hub lacks the head.
    hubs.start(2).await;
    for stranger in strangers {
        is_refused(stranger).await;
    }
    hubs.start_all().await;
    hubs.expect_everywhere(&log).await;
}
