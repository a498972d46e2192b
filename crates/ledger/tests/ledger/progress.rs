//! Slow links, slow members and lost entries cost time, but the ledger always comes back.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;

use tamsin_ledger::{Dialect, Outcome};
use tokio::sync::Semaphore;

use crate::hubs::{Hubs, answered, back_up, grow, large_entry, restore, until};
use crate::rot::{flip_near, segments};

#[tokio::test]
async fn the_heartbeat_goes_on_while_a_large_entry_is_on_its_way() {
    let (mut hubs, log) = (Hubs::with_external(2).await, [large_entry(3 << 20)]);
    let permits = Arc::new(Semaphore::new(900 << 10));
    hubs.stop(0).await;
    hubs.ration(0, permits.clone()).await;
    hubs.start_all().await;
    let read = async || answered(async || hubs.get(1).read(1).await).await;
    let before = read().await.heartbeat;
    let watch = async {
        let changed = async || Some(read().await).filter(|page| page.heartbeat != before);
        assert_eq!(until("the heartbeat changes", changed).await.length, 0);
        permits.add_permits(1 << 28);
    };
    tokio::join!(hubs.append(0, 0, &log), watch);
    hubs.expect_everywhere(&log).await;
}

/// A broken connection stands for a read that a narrow link does not carry in time.
#[tokio::test]
async fn a_hub_gets_an_entry_that_is_too_large_for_its_link_to_carry_in_one_read() {
    let mut hubs = Hubs::with_external(2).await;
    let log = [large_entry(2 << 20), large_entry((2 << 20) + 1)];
    hubs.stop(1).await;
    hubs.break_links_after(1, 1 << 20).await;
    hubs.start_all().await;
    hubs.append(0, 0, &log).await;
    hubs.expect_everywhere(&log).await;
}

#[tokio::test]
async fn a_hub_learns_how_many_sites_reach_another_for_as_long_as_that_one_says_so() {
    let hubs = Hubs::with_external(2).await;
    until("the report arrives", async || {
        hubs.get(0).report_sites_linked(7);
        (hubs.get(1).sites_linked_elsewhere() == 7).then_some(())
    })
    .await;
    assert_eq!(hubs.get(0).sites_linked_elsewhere(), 0);
    let lapsed = async || (hubs.get(1).sites_linked_elsewhere() == 0).then_some(());
    until("the report lapses", lapsed).await;
}

/// Of five hubs, a majority is still waiting when the second joins.
#[tokio::test]
async fn members_that_are_slow_to_open_their_ports_form_a_cluster() {
    let mut hubs = Hubs::unstarted_members(5);
    let program = hubs.folder(0).with_extension("sh");
    let script = "#!/bin/sh\n[ $1 = --help ] || sleep 0.4\nexec etcd \"$@\"\n";
    fs::write(&program, script).unwrap();
    fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();
    hubs.use_program(&program);
    hubs.start_all().await;
    grow(&hubs, 0, &mut Vec::new(), "first", 1).await;
}

/// A member that is slow to start stands for one whose link is slow to bring it the ledger.
#[tokio::test]
async fn an_emptied_hub_that_needs_longer_than_its_first_try_joins_in_the_end() {
    let (mut hubs, mut log) = (Hubs::with_members(3).await, Vec::new());
    grow(&hubs, 0, &mut log, "before", 5).await;
    hubs.stop(2).await;
    fs::remove_dir_all(hubs.folder(2)).unwrap();
    let program = hubs.folder(2).with_extension("sh");
    let script = "#!/bin/sh\n[ $1 = --help ] || sleep 18\nexec etcd \"$@\"\n";
    fs::write(&program, script).unwrap();
    fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();
    hubs.use_program(&program);
    hubs.start_all().await;
    hubs.expect_everywhere(&log).await;
}

/// Hub 0 ends up with an old copy, and any others with nothing, while etcd lives on.
async fn outlive_every_archive(count: u8) {
    let (mut hubs, mut log) = (Hubs::with_external(count).await, Vec::new());
    grow(&hubs, 0, &mut log, "kept", 5).await;
    hubs.stop(0).await;
    back_up(&hubs.folder(0));
    hubs.start_all().await;
    grow(&hubs, 0, &mut log.clone(), "lost", 5).await;
    let trimmed = async || (hubs.entries_in_etcd() == 0).then_some(());
    until("etcd is trimmed", trimmed).await;
    hubs.stop_all().await;
    restore(&hubs.folder(0));
    (1..count.into()).for_each(|hub| fs::remove_dir_all(hubs.folder(hub)).unwrap());

    hubs.start_all().await;
    grow(&hubs, 0, &mut log, "anew", 1).await;
    hubs.expect_everywhere(&log).await;
}

#[tokio::test]
async fn a_head_that_no_hub_can_reach_gives_way_to_the_longest_archive() {
    tokio::join!(outlive_every_archive(1), outlive_every_archive(3));
}

#[tokio::test]
async fn emptied_hubs_wait_for_an_absent_one_that_may_have_the_entries() {
    let (mut hubs, mut log) = (Hubs::with_external(3).await, Vec::new());
    grow(&hubs, 2, &mut log, "kept", 5).await;
    let trimmed = async || (hubs.entries_in_etcd() == 0).then_some(());
    until("etcd is trimmed", trimmed).await;
    hubs.stop_all().await;
    for hub in [0, 1] {
        fs::remove_dir_all(hubs.folder(hub)).unwrap();
        hubs.start(hub).await;
    }
    crate::hubs::stays_unavailable(&hubs, 0, 0).await;
    hubs.start_all().await;
    hubs.expect_everywhere(&log).await;
}

#[tokio::test]
async fn a_long_archive_from_before_a_recovery_loses_to_a_short_one_from_after_it() {
    found_from_two_histories(&[]).await;
}

#[tokio::test]
async fn rot_in_one_archive_does_not_let_an_abandoned_history_win() {
    found_from_two_histories(&[(2, "recovered")]).await;
    found_from_two_histories(&[(0, "ended 1"), (2, "halt")]).await;
}

#[tokio::test]
async fn a_hub_that_is_too_far_behind_to_lead_does_not_count_as_voting() {
    let hubs = Hubs::with_external(3).await;
    let counts = async |voting| {
        let is_counted = async || (hubs.get(0).voting() == voting).then_some(());
        until("the count of voters", is_counted).await;
    };
    counts(3).await;
    hubs.get(2).report_behind(true);
    counts(2).await;
    hubs.get(2).report_behind(false);
    counts(3).await;
}

/// Hub 0 has a long archive of a history that was abandoned. Each of `rotten` names a hub, and the label
/// of its entries that are damaged.
async fn found_from_two_histories(rotten: &[(usize, &str)]) {
    let mut hubs = Hubs::with_external(3).await;
    hubs.dialect = Some(Dialect {
        mark: || "restored".into(),
        epoch_begun_by: |entry| entry.starts_with(b"halt").then_some(1),
    });
    let lose_etcd = async |hubs: &mut Hubs| {
        hubs.stop_all().await;
        hubs.stop_external();
        fs::remove_dir_all(hubs.external_folder()).unwrap();
        hubs.start_external();
    };
    grow(&hubs, 0, &mut Vec::new(), "ended", 20).await;
    lose_etcd(&mut hubs).await;
    back_up(&hubs.folder(0));
    (hubs.all()).for_each(|hub| fs::remove_dir_all(hubs.folder(hub)).unwrap());
    hubs.start_all().await;
    let mut log = Vec::new();
    grow(&hubs, 1, &mut log, "halt", 1).await;
    grow(&hubs, 1, &mut log, "recovered", 5).await;
    grow(&hubs, 1, &mut log, "last", 1).await;
    hubs.expect_everywhere(&log).await;
    until("every archive is synced", async || {
        (hubs.entries_in_etcd() == 0).then_some(())
    })
    .await;

    lose_etcd(&mut hubs).await;
    restore(&hubs.folder(0));
    for &(hub, label) in rotten {
        flip_near(&segments(&hubs, hub)[0], label.as_bytes(), 0);
    }
    hubs.start_all().await;
    for hub in hubs.all() {
        // A read fails until the damage is mended.
        let page = until("a page", async || hubs.get(hub).read(1).await.ok()).await;
        assert!(page.entries.starts_with(&log), "{page:?}");
    }
}

#[tokio::test]
async fn the_member_of_the_hub_that_writes_leads_etcd_until_that_hub_hands_over() {
    let hubs = Hubs::with_members(3).await;
    let orders_writes = |hub| (hubs.get(hub).orders_writes() == Some(true)).then_some(());
    until("the writer's member leads", async || {
        _ = hubs.get(2).touch(0).await;
        orders_writes(2)
    })
    .await;
    until("the report arrives", async || {
        hubs.get(1).report_sites_linked(7);
        (hubs.get(2).sites_linked_elsewhere() == 7).then_some(())
    })
    .await;
    assert_eq!(hubs.get(2).hand_over().await, Some(2));
    until("the successor's member leads", async || orders_writes(1)).await;
}

#[tokio::test]
async fn a_claim_fails_if_the_leader_has_touched_the_ledger_since_the_claimant_read_it() {
    let hubs = Hubs::with_external(2).await;
    let heartbeat = async || answered(async || hubs.get(1).read(1).await).await.heartbeat;
    let claim =
        async |seen| answered(async || hubs.get(1).claim(1, "claim".into(), seen).await).await;
    let stale = heartbeat().await;
    answered(async || hubs.get(0).touch(0).await).await;
    assert_eq!(claim(stale).await, Outcome::Overtaken);
    // A slow touch is sent more than once, and a copy may still arrive.
    let has_won = async || (claim(heartbeat().await).await == Outcome::Written).then_some(());
    until("a claim that has seen the last touch wins", has_won).await;
    assert_eq!(
        claim(stale).await,
        Outcome::Written,
        "this repeats the winner"
    );
}

#[tokio::test]
async fn a_ledger_is_founded_anew_from_an_archive_that_is_larger_than_etcds_quota() {
    let mut hubs = Hubs::with_external(2).await;
    let mut log = Vec::from_iter((0..64).map(|extra| large_entry((1 << 20) + extra)));
    hubs.append(0, 0, &log).await;
    hubs.expect(0, &log).await;
    hubs.stop_all().await;
    hubs.stop_external();
    for lost in [hubs.external_folder(), hubs.folder(1)] {
        fs::remove_dir_all(lost).unwrap();
    }
    hubs.start_external_with(&["--quota-backend-bytes=50000000"]);
    hubs.start_all().await;
    grow(&hubs, 1, &mut log, "anew", 1).await;
}

#[tokio::test]
async fn an_etcd_that_has_reached_its_quota_takes_writes_again_without_an_operator() {
    let (mut hubs, mut log) = (Hubs::with_external(2).await, Vec::new());
    grow(&hubs, 0, &mut log, "before", 3).await;
    hubs.stop_all().await;
    hubs.stop_external();
    hubs.start_external_with(&["--quota-backend-bytes=3000000"]);
    let filler = "x".repeat(100_000);
    until("etcd raises its alarm", async || {
        let put = hubs.etcdctl_at(0).args(["put", "filler", &filler]).output();
        let refusal = String::from_utf8(put.unwrap().stderr).unwrap();
        refusal.contains("space exceeded").then_some(())
    })
    .await;
    assert!(hubs.etcdctl(&["alarm", "list"]).contains("NOSPACE"));

    hubs.start_all().await;
    grow(&hubs, 0, &mut log, "after", 3).await;
    hubs.expect_everywhere(&log).await;
}
