//! What a replicated ledger survives. `Hubs::expect` fails on any entry that should not be there,
//! so each of these also checks that nothing wrong is handed out on the way.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tamsin_ledger::{Backend, Error};

use crate::hubs::{Hubs, back_up, grow, large_entry, restore, stays_unavailable, until};
use crate::rollback::generations_pass;

#[tokio::test]
async fn the_first_start_waits_for_every_hub() {
    let mut hubs = Hubs::unstarted_members(3);
    hubs.start(0).await;
    hubs.start(1).await;
    stays_unavailable(&hubs, 0, 0).await;
    hubs.start_all().await;
    grow(&hubs, 0, &mut Vec::new(), "first", 1).await;
}

/// Starts the hubs that are down, and stops hub 0 while another's member has caught up as a learner
/// but has not been promoted.
async fn stop_the_first_hub_beside_a_learner(hubs: &mut Hubs, down: &[usize]) {
    let [program, hold] = ["held-etcd", "hold"].map(|name| hubs.folder(0).with_file_name(name));
    let script = format!(
        "#!/bin/sh\ncase \"$*\" in *state=existing*)\n\
         while [ -e {} ]; do sleep 0.05; done;;\nesac\nexec etcd \"$@\"\n",
        hold.display()
    );
    fs::write(&program, script).unwrap();
    fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();
    fs::write(&hold, "").unwrap();
    hubs.use_program(&program);
    for &hub in down {
        hubs.start(hub).await;
    }
    let learner = until("a hub joins", async || {
        (down.iter().copied()).find(|&hub| hub != 0 && hubs.member(hub).is_some())
    })
    .await;
    // The hubs run on this thread. While it does not yield, none asks for the promotion.
    fs::remove_file(&hold).unwrap();
    let mut status = hubs.etcdctl_at(learner);
    status.args(["endpoint", "status"]);
    let answers = (0..20).any(|_| status.output().unwrap().status.success());
    assert!(answers, "the learner never caught up");
    hubs.signal_member(0, Signal::KILL);
    hubs.stop(0).await;
}

#[tokio::test]
async fn the_founding_outlasts_a_restart_of_the_first_hub_beside_a_learner() {
    let mut hubs = Hubs::unstarted_members(3);
    stop_the_first_hub_beside_a_learner(&mut hubs, &[0, 1, 2]).await;
    hubs.start_all().await;
    grow(&hubs, 0, &mut Vec::new(), "first", 1).await;
}

#[tokio::test]
async fn a_second_disk_can_be_lost_beside_a_learner() {
    let (mut hubs, mut log) = (Hubs::with_members(3).await, Vec::new());
    grow(&hubs, 1, &mut log, "before", 5).await;
    hubs.stop(2).await;
    fs::remove_dir_all(hubs.folder(2)).unwrap();
    stop_the_first_hub_beside_a_learner(&mut hubs, &[2]).await;
    fs::remove_dir_all(hubs.folder(0)).unwrap();
    hubs.start_all().await;
    grow(&hubs, 1, &mut log, "after", 1).await;
    hubs.expect_everywhere(&log).await;
}

#[tokio::test]
async fn any_one_hub_can_be_lost() {
    let (mut hubs, mut log) = (Hubs::with_members(3).await, Vec::new());
    for lost in hubs.all() {
        grow(&hubs, lost, &mut log, "before", 5).await;
        hubs.stop(lost).await;
        let (survivor, start) = ((lost + 1) % 3, Instant::now());
        grow(&hubs, survivor, &mut log, "after", 1).await;
        assert!(
            start.elapsed() < Duration::from_secs(5),
            "stalled for {:?}",
            start.elapsed()
        );
        until("the loss is noticed", async || {
            (hubs.get(survivor).voting() == 2).then_some(())
        })
        .await;
        hubs.start_all().await;
    }
    hubs.expect_everywhere(&log).await;
}

#[tokio::test]
async fn a_member_that_is_frozen_is_bypassed_and_one_that_dies_is_restarted() {
    let (hubs, mut log) = (Hubs::with_members(3).await, Vec::new());
    let first = hubs.member(0);
    hubs.signal_member(0, Signal::STOP);
    grow(&hubs, 0, &mut log, "frozen", 5).await;
    hubs.signal_member(0, Signal::KILL);
    until("another member runs", async || {
        hubs.member(0).filter(|&pid| Some(pid) != first)
    })
    .await;
    hubs.signal_member(1, Signal::STOP);
    grow(&hubs, 0, &mut log, "needs the restarted member", 5).await;
    hubs.expect_everywhere(&log).await;
}

#[tokio::test]
async fn a_voter_that_merely_has_no_leader_keeps_its_data_and_its_vote() {
    let (mut hubs, mut log) = (Hubs::with_members(3).await, Vec::new());
    let (frozen, members) = (hubs.member(2), hubs.etcdctl(&["member", "list"]));
    hubs.signal_member(2, Signal::STOP);
    until("its hub acts", async || {
        hubs.member(2).filter(|&pid| Some(pid) != frozen)
    })
    .await;
    hubs.start_all().await;
    assert_eq!(hubs.etcdctl(&["member", "list"]), members);
    hubs.stop(0).await;
    grow(&hubs, 2, &mut log, "needs that vote", 1).await;
}

#[tokio::test]
async fn a_hung_voter_does_not_pass_for_receiving_since_it_last_had_no_leader() {
    let (mut hubs, mut log) = (Hubs::with_members(3).await, Vec::new());
    hubs.stop(0).await;
    hubs.stop(1).await;
    for _ in 0..2 {
        assert!(hubs.get(2).touch(0).await.is_err());
    }
    hubs.start_all().await;
    grow(&hubs, 0, &mut log, "since", 5).await;
    generations_pass(&hubs, 3).await;
    let frozen = hubs.member(2);
    hubs.signal_member(2, Signal::STOP);
    until("its hub acts", async || {
        hubs.member(2).filter(|&pid| Some(pid) != frozen)
    })
    .await;
}

#[tokio::test]
async fn a_hub_that_died_as_a_learner_keeps_no_other_from_joining() {
    let (mut hubs, mut log) = (Hubs::with_members(5).await, Vec::new());
    grow(&hubs, 0, &mut log, "before", 5).await;
    for hub in [3, 4] {
        hubs.stop(hub).await;
        fs::remove_dir_all(hubs.folder(hub)).unwrap();
    }
    let program = hubs.folder(3).with_extension("sh");
    let script = "#!/bin/sh\n[ $1 = --help ] || exec sleep 600\nexec etcd \"$@\"\n";
    fs::write(&program, script).unwrap();
    fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();
    hubs.use_program(&program);
    hubs.start(3).await;
    let has_learner = async || hubs.etcdctl(&["member", "list"]).find("true");
    until("it is a learner", has_learner).await;
    hubs.stop(3).await;

    hubs.use_program("etcd".as_ref());
    hubs.start(4).await;
    let has_joined = async || (hubs.get(4).voting() == 4).then_some(());
    until("the other votes", has_joined).await;
    hubs.stop(2).await;
    grow(&hubs, 4, &mut log, "with three of five", 1).await;
    hubs.start_all().await;
    hubs.expect_everywhere(&log).await;
}

#[tokio::test]
async fn a_majority_restarts_by_itself_after_every_hub_crashed() {
    let (mut hubs, mut log) = (Hubs::with_members(3).await, Vec::new());
    grow(&hubs, 0, &mut log, "before", 20).await;
    hubs.stop_all().await;
    hubs.start(1).await;
    hubs.start(2).await;
    hubs.expect(1, &log).await;
    grow(&hubs, 1, &mut log, "after", 1).await;
}

#[tokio::test]
async fn two_wiped_hubs_of_five_fetch_what_etcd_has_trimmed() {
    let (mut hubs, mut log) = (Hubs::with_members(5).await, vec![large_entry(6 << 20)]);
    hubs.append(0, 0, &log).await;
    grow(&hubs, 0, &mut log, "old", 50).await;
    hubs.expect_everywhere(&log).await;
    until("etcd is trimmed", async || {
        (hubs.entries_in_etcd() == 0).then_some(())
    })
    .await;
    for hub in [0, 3] {
        hubs.stop(hub).await;
        fs::remove_dir_all(hubs.folder(hub)).unwrap();
    }
    grow(&hubs, 1, &mut log, "new", 5).await;
    hubs.start_all().await;
    hubs.stop(1).await;
    hubs.stop(2).await;
    grow(&hubs, 0, &mut log, "needs both of their votes", 1).await;
    hubs.expect(3, &log).await;
}

#[tokio::test]
async fn etcd_is_trimmed_while_a_hub_is_down() {
    let (mut hubs, mut log) = (Hubs::with_members(3).await, Vec::new());
    hubs.stop(2).await;
    let began_at = Instant::now();
    grow(&hubs, 0, &mut log, "missed first", 10).await;
    assert_eq!(hubs.entries_in_etcd(), 10);
    grow(&hubs, 0, &mut log, "missed", 90).await;
    // etcd keeps what a minority lacks for nine seconds, and a busy machine can take longer to write all.
    let kept = hubs.entries_in_etcd();
    assert!(kept == 100 || began_at.elapsed() >= Duration::from_secs(9));
    until("etcd is trimmed", async || {
        (hubs.entries_in_etcd() == 0).then_some(())
    })
    .await;
    hubs.start_all().await;
    hubs.expect(2, &log).await;
}

/// Hubs 0 and 1 acknowledge entries; then 1 forgets them and meets 2, which never had them.
#[tokio::test]
async fn an_old_copy_cannot_outvote_what_it_forgot() {
    let (mut hubs, mut log) = (Hubs::with_members(3).await, Vec::new());
    grow(&hubs, 0, &mut log, "everywhere", 5).await;
    hubs.stop(1).await;
    back_up(&hubs.folder(1));
    hubs.start_all().await;
    hubs.stop(2).await;
    grow(&hubs, 0, &mut log, "on two hubs", 5).await;
    hubs.stop_all().await;
    restore(&hubs.folder(1));

    hubs.start(1).await;
    hubs.start(2).await;
    stays_unavailable(&hubs, 2, 5).await;
    hubs.start_all().await;
    hubs.expect_everywhere(&log).await;
}

#[tokio::test]
async fn a_lone_survivor_gives_the_ledger_back_to_a_wiped_majority() {
    let (mut hubs, mut log) = (Hubs::with_members(3).await, Vec::new());
    grow(&hubs, 2, &mut log, "before", 20).await;
    for hub in [0, 1] {
        hubs.stop(hub).await;
        fs::remove_dir_all(hubs.folder(hub)).unwrap();
    }
    hubs.start_all().await;
    grow(&hubs, 2, &mut log, "after", 1).await;
    hubs.expect_everywhere(&log).await;
}

#[tokio::test]
async fn copies_of_different_ages_come_up_as_the_newest_of_them() {
    let (mut hubs, mut log) = (Hubs::with_members(3).await, Vec::new());
    for hub in hubs.all() {
        grow(&hubs, hub, &mut log, "kept", 5).await;
        hubs.stop(hub).await;
        back_up(&hubs.folder(hub));
        hubs.start_all().await;
    }
    grow(&hubs, 0, &mut log.clone(), "lost", 5).await;
    hubs.stop_all().await;
    hubs.all().for_each(|hub| restore(&hubs.folder(hub)));
    hubs.start_all().await;
    grow(&hubs, 0, &mut log, "anew", 1).await;
    hubs.expect_everywhere(&log).await;
}

#[tokio::test]
async fn an_archive_from_an_abandoned_history_is_never_handed_out() {
    for length in [3, 10, 30] {
        let mut hubs = Hubs::with_external(3).await;
        grow(&hubs, 0, &mut Vec::new(), "abandoned", 10).await;
        hubs.stop_all().await;
        hubs.stop_external();
        back_up(&hubs.folder(0));
        hubs.all()
            .for_each(|hub| fs::remove_dir_all(hubs.folder(hub)).unwrap());
        fs::remove_dir_all(hubs.external_folder()).unwrap();
        hubs.start_external();
        hubs.start_all().await;
        let mut log = Vec::new();
        grow(&hubs, 1, &mut log, "true", length).await;

        hubs.stop(0).await;
        restore(&hubs.folder(0));
        hubs.start(0).await;
        hubs.expect(0, &log).await;
    }
}

#[tokio::test]
async fn a_rollback_under_a_running_hub_is_reported() {
    let (mut hubs, mut log) = (Hubs::with_external(1).await, Vec::new());
    grow(&hubs, 0, &mut log, "kept", 5).await;
    hubs.stop_external();
    back_up(&hubs.external_folder());
    hubs.start_external();
    grow(&hubs, 0, &mut log.clone(), "lost", 5).await;
    hubs.stop_external();
    restore(&hubs.external_folder());
    hubs.start_external();
    let rewound = async || matches!(hubs.get(0).read(1).await, Err(Error::Rewound)).then_some(());
    until("the hub notices", rewound).await;
    hubs.stop(0).await;
    hubs.start(0).await;
    hubs.expect(0, &log).await;
}

#[tokio::test]
async fn an_etcd_that_went_back_or_was_lost_while_the_hubs_were_stopped_gets_a_mark() {
    let mark = || bytes::Bytes::from_static(b"mark");
    let (mut hubs, mut log) = (Hubs::with_external(1).await, Vec::new());
    grow(&hubs, 0, &mut log, "kept", 5).await;
    hubs.stop_external();
    back_up(&hubs.external_folder());
    hubs.start_external();
    grow(&hubs, 0, &mut log.clone(), "lost", 5).await;
    hubs.dialect = Some(tamsin_ledger::Dialect {
        mark,
        epoch_begun_by: |_| None,
    });
    for is_emptied in [false, true] {
        hubs.stop(0).await;
        hubs.stop_external();
        match is_emptied {
            false => restore(&hubs.external_folder()),
            true => fs::remove_dir_all(hubs.external_folder()).unwrap(),
        }
        hubs.start_external();
        hubs.start(0).await;
        log.push(mark());
        hubs.expect(0, &log).await;
    }
}

/// Entries may have been written and lost again meanwhile, and nobody is there to warn of that.
#[tokio::test]
async fn a_hub_that_was_out_of_touch_with_an_external_etcd_doubts_it() {
    let (mut hubs, mut log) = (Hubs::with_external(3).await, Vec::new());
    grow(&hubs, 0, &mut log, "entry", 1).await;
    hubs.expect_everywhere(&log).await;
    hubs.stop_external();
    let is_warned = async || hubs.get(0).take_warning().then_some(());
    until("the hub to doubt", is_warned).await;
    until("the next to doubt", async || {
        hubs.get(1).take_warning().then_some(())
    })
    .await;
    hubs.start_external();
    grow(&hubs, 1, &mut log, "later", 1).await;
    assert!(
        hubs.get(1).take_warning(),
        "the end of an absence counts too"
    );
    let is_calm = async || (!hubs.get(1).take_warning()).then_some(());
    until("the doubt to end", is_calm).await;
}

#[tokio::test]
async fn one_of_five_hubs_doubts_a_quorum_that_it_was_out_of_touch_with() {
    let mut hubs = Hubs::with_members(5).await;
    grow(&hubs, 0, &mut Vec::new(), "entry", 1).await;
    for hub in 1..5 {
        hubs.stop(hub).await;
    }
    let is_warned = async || hubs.get(0).take_warning().then_some(());
    until("the hub to doubt", is_warned).await;
}

#[tokio::test]
async fn a_damaged_entry_is_fetched_again() {
    let (hubs, mut log) = (Hubs::with_external(3).await, Vec::new());
    grow(&hubs, 0, &mut log, "entry", 20).await;
    let segment = fs::read_dir(hubs.folder(0).join("archive"))
        .unwrap()
        .next()
        .unwrap()
        .unwrap()
        .path();
    File::options()
        .write(true)
        .open(segment)
        .unwrap()
        .write_all_at(b"?", 66)
        .unwrap();
    assert!(matches!(
        hubs.get(0).archived(1),
        Err(Error::Damaged { log_index: 1, .. })
    ));
    hubs.expect(0, &log).await;
}

/// The members are the only holders of entries for which the archives had no room.
#[tokio::test]
async fn members_that_find_their_disks_full_are_kept_and_resume() {
    let (mut hubs, mut log) = (Hubs::with_members(3).await, Vec::new());
    grow(&hubs, 0, &mut log, "before", 5).await;
    hubs.stop_all().await;
    let [program, full, failures] =
        ["sh", "full", "failures"].map(|extension| hubs.folder(0).with_extension(extension));
    let fail =
        format!("echo >> {failures:?}; echo 'failed to save: no space left on device' >&2; exit 1");
    let script = format!(
        "#!/bin/sh\nif [ $1 != --help -a -e {full:?} ]; then {fail}; fi\nexec etcd \"$@\"\n"
    );
    fs::write(&program, script).unwrap();
    fs::set_permissions(&program, fs::Permissions::from_mode(0o755)).unwrap();
    fs::write(&full, "").unwrap();
    hubs.use_program(&program);
    for hub in hubs.all() {
        hubs.start(hub).await;
    }
    until("they have failed 30 times", async || {
        (failures.metadata().ok()?.len() >= 30).then_some(())
    })
    .await;
    fs::remove_file(&full).unwrap();
    hubs.start_all().await;
    assert!(
        hubs.all()
            .all(|hub| !hubs.folder(hub).join("etcd.replaced").exists())
    );
    grow(&hubs, 0, &mut log, "after", 1).await;
}

#[tokio::test]
async fn a_missing_etcd_is_explained() {
    let hubs = Hubs::unstarted_members(3);
    let mut settings = hubs.settings(0);
    let Backend::Member(member) = &mut settings.backend else {
        unreachable!()
    };
    member.program = "no-such-etcd".into();
    let error = tamsin_ledger::open(settings)
        .await
        .err()
        .unwrap()
        .to_string();
    assert!(error.contains("apt-get install etcd-server"), "{error}");
}
