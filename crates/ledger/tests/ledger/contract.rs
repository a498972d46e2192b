//! What every ledger promises, checked against each of them.

use bytes::Bytes;
use tamsin_ledger::{ENTRY_BYTES_MAX, Error, Outcome};

use crate::hubs::{Hubs, answered, entries, large_entry, until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn embedded() {
    contract(Hubs::embedded().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn own_etcd_members() {
    contract(Hubs::with_members(3).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn external_etcd() {
    contract(Hubs::with_external(3).await).await;
}

async fn contract(mut hubs: Hubs) {
    let mut log = Vec::new();
    starts_empty(&hubs).await;
    keeps_entries_of_any_size_in_order(&hubs, &mut log).await;
    appends_only_at_the_end_and_knows_a_repeat(&hubs, &log).await;
    touches_only_the_true_length(&hubs, &log).await;
    gives_each_log_index_to_one_writer(&hubs, &mut log).await;
    locks_its_folder(&hubs).await;

    hubs.stop_all().await;
    hubs.start_all().await;
    hubs.expect_everywhere(&log).await;
    appends_only_at_the_end_and_knows_a_repeat(&hubs, &log).await;
}

async fn starts_empty(hubs: &Hubs) {
    let page = answered(async || hubs.get(0).read(1).await).await;
    assert_eq!((page.length, page.entries.len()), (0, 0));
    assert!(matches!(
        hubs.get(0).archived(1),
        Err(Error::NotArchived { log_index: 1 })
    ));
}

async fn keeps_entries_of_any_size_in_order(hubs: &Hubs, log: &mut Vec<Bytes>) {
    log.extend(entries("small", 100));
    log.extend([0, 1 << 20, (1 << 20) + 1, 8 << 20, 1].map(large_entry));
    hubs.append(0, 0, log).await;
    hubs.expect_everywhere(log).await;
    for hub in hubs.all() {
        assert!(
            log.iter().zip(1..).all(|(entry, log_index)| hubs
                .get(hub)
                .archived(log_index)
                .unwrap()
                == entry)
        );
    }
    assert!(
        hubs.get(0).read(1).await.unwrap().entries.len() < log.len(),
        "a page is bounded"
    );
    let too_large = hubs
        .get(0)
        .append(log.len() as u64 + 1, vec![0; ENTRY_BYTES_MAX + 1].into())
        .await;
    assert!(matches!(too_large, Err(Error::TooLarge { .. })));
}

async fn appends_only_at_the_end_and_knows_a_repeat(hubs: &Hubs, log: &[Bytes]) {
    let length = log.len() as u64;
    for hub in hubs.all() {
        let append = async |log_index, entry: &Bytes| {
            answered(async || hubs.get(hub).append(log_index, entry.clone()).await).await
        };
        for log_index in [0, 1, length, length + 2] {
            assert_eq!(
                append(log_index, &"other".into()).await,
                Outcome::Overtaken,
                "log index {log_index}"
            );
        }
        for log_index in [1, length] {
            assert_eq!(
                append(log_index, &log[log_index as usize - 1]).await,
                Outcome::Written
            );
        }
    }
}

async fn touches_only_the_true_length(hubs: &Hubs, log: &[Bytes]) {
    let (length, watcher) = (log.len() as u64, hubs.get(hubs.all().end - 1));
    let before = answered(async || watcher.read(length + 1).await).await;
    for (claimed, outcome) in [
        (length - 1, Outcome::Overtaken),
        (length + 1, Outcome::Overtaken),
        (length, Outcome::Written),
    ] {
        assert_eq!(
            answered(async || hubs.get(0).touch(claimed).await).await,
            outcome
        );
    }
    let changed = async || {
        watcher
            .read(length + 1)
            .await
            .ok()
            .filter(|page| page.heartbeat != before.heartbeat)
    };
    assert_eq!(until("the heartbeat changes", changed).await.length, length);
}

async fn gives_each_log_index_to_one_writer(hubs: &Hubs, log: &mut Vec<Bytes>) {
    for _ in 0..20 {
        let log_index = log.len() as u64 + 1;
        let write = async |writer: usize| {
            let entry = Bytes::from(format!("writer {writer} at {log_index}"));
            let ledger = hubs.get(writer % hubs.all().end);
            let outcome = answered(async || ledger.append(log_index, entry.clone()).await).await;
            (outcome == Outcome::Written).then_some(entry)
        };
        let winners: [_; 4] = tokio::join!(write(0), write(1), write(2), write(3)).into();
        log.extend(winners.into_iter().flatten());
        assert_eq!(log.len() as u64, log_index);
    }
    hubs.expect_everywhere(log).await;
}

async fn locks_its_folder(hubs: &Hubs) {
    assert!(matches!(
        tamsin_ledger::open(hubs.settings(0)).await,
        Err(Error::Locked(_))
    ));
}
