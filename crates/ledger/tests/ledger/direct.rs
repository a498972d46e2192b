//! A hub fetches what etcd has trimmed straight from another hub.

use std::fs;

use bytes::Bytes;

use crate::hubs::{Hubs, back_up, grow, large_entry, restore, until};
use crate::rot::{flip_near, segments};

/// Stops the last hub, and waits until etcd has none of the `log`.
async fn leave_behind(hubs: &mut Hubs, log: &[Bytes]) {
    hubs.expect_everywhere(log).await;
    let trimmed = async || (hubs.entries_in_etcd() == 0).then_some(());
    until("etcd is trimmed", trimmed).await;
    hubs.stop(2).await;
}

/// How often the first hub's member has logged these bytes.
fn times_through_etcd(hubs: &Hubs, bytes: &[u8]) -> usize {
    let files = fs::read_dir(hubs.folder(0).join("etcd/member/wal")).unwrap();
    let logs = files.map(|file| file.unwrap().path());
    logs.filter(|path| path.extension().is_some_and(|it| it == "wal"))
        .map(|path| fs::read(path).unwrap())
        .map(|log| log.windows(bytes.len()).filter(|it| *it == bytes).count())
        .sum()
}

#[tokio::test]
async fn an_emptied_hub_gets_the_ledger_without_burdening_etcd() {
    let (mut hubs, mut log) = (Hubs::with_members(3).await, Vec::new());
    grow(&hubs, 0, &mut log, "early", 20).await;
    // These fill more than one segment.
    for extra in 0..6 {
        let entry = [large_entry((3 << 20) + extra)];
        hubs.append(0, log.len(), &entry).await;
        log.extend(entry);
    }
    leave_behind(&mut hubs, &log).await;
    let before = times_through_etcd(&hubs, &log[19]);
    assert!(before > 0);

    fs::remove_dir_all(hubs.folder(2)).unwrap();
    hubs.start_all().await;
    hubs.expect(2, &log).await;
    assert_eq!(times_through_etcd(&hubs, &log[19]), before);
}

/// Damage at both other hubs holds up the fetch. It also makes the hub fall back on the relay.
#[tokio::test]
async fn the_first_entries_are_handed_out_before_the_rest_has_come_but_the_hub_does_not_vote() {
    let (mut hubs, mut log) = (Hubs::with_members(3).await, vec![large_entry(5 << 20)]);
    hubs.append(0, 0, &log).await;
    grow(&hubs, 0, &mut log, "held up", 1).await;
    grow(&hubs, 0, &mut log, "last", 1).await;
    leave_behind(&mut hubs, &log).await;
    let files = [0, 1].map(|hub| segments(&hubs, hub).remove(0));
    let sound = fs::read(&files[0]).unwrap();
    for file in &files {
        flip_near(file, b"held up", 0);
    }

    fs::remove_dir_all(hubs.folder(2)).unwrap();
    hubs.start(2).await;
    let ledger = hubs.get(2);
    let page = until("a page", async || ledger.read(1).await.ok()).await;
    assert!(page.entries == log[..1] && page.length == 3);
    assert_eq!(
        ledger.fingerprint(1).unwrap(),
        hubs.get(0).fingerprint(1).unwrap()
    );
    assert!(ledger.read(2).await.is_err() && ledger.touch(1).await.is_err());
    assert!(!ledger.is_voting());

    for file in &files {
        let file = fs::File::options().write(true).open(file).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, &sound, 0).unwrap();
    }
    hubs.start_all().await;
    hubs.expect(2, &log).await;
}

#[tokio::test]
async fn nothing_of_an_abandoned_history_is_handed_out_on_another_hubs_word() {
    let mut hubs = Hubs::with_members(3).await;
    let mut abandoned = Vec::new();
    grow(&hubs, 2, &mut abandoned, "abandoned", 10).await;
    hubs.stop_all().await;
    back_up(&hubs.folder(2));
    (hubs.all()).for_each(|hub| fs::remove_dir_all(hubs.folder(hub)).unwrap());
    hubs.start_all().await;
    let mut log = abandoned[..3].to_vec();
    hubs.append(0, 0, &log).await;
    grow(&hubs, 0, &mut log, "true", 30).await;
    leave_behind(&mut hubs, &log).await;

    restore(&hubs.folder(2));
    hubs.start(2).await;
    hubs.expect(2, &log).await;
}
