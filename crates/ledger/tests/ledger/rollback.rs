//! Disks that go back in time as under a snapshot, where every file is still the file that it was.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use bytes::Bytes;

use crate::hubs::{Hubs, grow, stays_unavailable, until};

/// Each file's path, a second link that keeps its inode alive, and its contents.
struct Snapshot(Vec<(PathBuf, PathBuf, Vec<u8>)>);

fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder)
        .unwrap()
        .map(|file| file.unwrap().path());
    paths
        .flat_map(|path| {
            if path.is_dir() {
                files(&path)
            } else {
                vec![path]
            }
        })
        .collect()
}

impl Snapshot {
    fn take(folder: &Path) -> Self {
        let keep = |path: PathBuf| {
            let link = folder.with_extension(path.metadata().unwrap().ino().to_string());
            fs::hard_link(&path, &link).unwrap();
            let bytes = fs::read(&path).unwrap();
            (path, link, bytes)
        };
        Self(files(folder).into_iter().map(keep).collect())
    }

    fn roll_back(self, folder: &Path) {
        files(folder)
            .into_iter()
            .for_each(|path| fs::remove_file(path).unwrap());
        for (path, link, bytes) in self.0 {
            fs::write(&link, bytes).unwrap();
            fs::rename(link, path).unwrap();
        }
    }
}

async fn has_voted(hubs: &Hubs, hub: usize) {
    let stamp = hubs.folder(hub).join("etcd/stamp");
    until("it has voted", async || stamp.exists().then_some(())).await;
}

/// Waits until each of the first `count` hubs has stamped its member thrice, and so has saved a new
/// generation of each other.
pub async fn generations_pass(hubs: &Hubs, count: usize) {
    for _ in 0..3 {
        for hub in 0..count {
            let stamp = || fs::read(hubs.folder(hub).join("etcd/stamp")).unwrap();
            let before = stamp();
            until("its stamp changes", async || {
                (stamp() != before).then_some(())
            })
            .await;
        }
    }
}

/// Hubs 0 and 1 acknowledge entries that 2 never had. Then all stop, and 1 is rolled back to before
/// those.
async fn forgetful() -> (Hubs, Vec<Bytes>) {
    let (mut hubs, mut log) = (Hubs::with_members(3).await, Vec::new());
    grow(&hubs, 0, &mut log, "everywhere", 5).await;
    hubs.stop(1).await;
    let snapshot = Snapshot::take(&hubs.folder(1));
    hubs.start_all().await;
    generations_pass(&hubs, 3).await;
    hubs.stop(2).await;
    grow(&hubs, 0, &mut log, "on two hubs", 5).await;
    hubs.stop_all().await;
    snapshot.roll_back(&hubs.folder(1));
    (hubs, log)
}

#[tokio::test]
async fn a_hub_rolled_back_in_place_cannot_outvote_what_it_forgot() {
    for order in [[1, 2], [2, 1]] {
        let (mut hubs, log) = forgetful().await;
        for hub in order {
            hubs.start(hub).await;
        }
        stays_unavailable(&hubs, 2, 5).await;
        hubs.start_all().await;
        hubs.expect_everywhere(&log).await;
    }
}

#[tokio::test]
async fn a_hub_rolled_back_in_place_rejoins_a_quorum_as_a_learner() {
    let (mut hubs, log) = forgetful().await;
    hubs.start(0).await;
    hubs.start(2).await;
    hubs.expect(2, &log).await;
    hubs.start_all().await;
    assert!(
        hubs.folder(1).join("etcd.replaced").exists(),
        "its old member voted"
    );
    hubs.expect(1, &log).await;
}

/// etcd takes these zeros for a write that a crash cut short.
#[tokio::test]
async fn a_member_whose_write_ahead_log_lost_its_end_does_not_vote() {
    let (mut hubs, mut log) = (Hubs::with_members(3).await, Vec::new());
    grow(&hubs, 0, &mut log, "everywhere", 5).await;
    hubs.stop(2).await;
    grow(&hubs, 0, &mut log, "on two hubs", 5).await;
    generations_pass(&hubs, 2).await;
    hubs.stop_all().await;
    let wal = hubs
        .folder(1)
        .join(format!("etcd/member/wal/{0:016}-{0:016}.wal", 0));
    let mut bytes = fs::read(&wal).unwrap();
    let lost = bytes
        .windows(11)
        .position(|window| window == b"on two hubs")
        .unwrap();
    bytes[lost / 512 * 512..].fill(0);
    fs::write(wal, bytes).unwrap();

    hubs.start(1).await;
    hubs.start(2).await;
    stays_unavailable(&hubs, 2, 5).await;
    hubs.start_all().await;
    hubs.expect_everywhere(&log).await;
}

#[tokio::test]
async fn a_hub_that_only_crashed_keeps_its_member() {
    let mut hubs = Hubs::with_members(3).await;
    for stopped in [0..1, 1..3, 0..3] {
        generations_pass(&hubs, 3).await;
        for hub in stopped {
            hubs.stop(hub).await;
        }
        hubs.start_all().await;
    }
    assert!(
        hubs.all()
            .all(|hub| !hubs.folder(hub).join("etcd.replaced").exists())
    );
}

/// Hub 2 never votes in the second cluster, so no generation shows that its first member is outdated.
#[tokio::test]
async fn members_of_two_clusters_and_an_empty_hub_found_a_third_from_the_longest_archive() {
    let (mut hubs, mut log) = (Hubs::with_members(3).await, Vec::new());
    grow(&hubs, 0, &mut log, "in the first", 5).await;
    hubs.expect_everywhere(&log).await;
    has_voted(&hubs, 2).await;
    hubs.stop_all().await;
    let first_disk = hubs.folder(2).with_extension("first");
    fs::rename(hubs.folder(2), &first_disk).unwrap();
    for hub in [0, 1] {
        fs::remove_dir_all(hubs.folder(hub).join("etcd")).unwrap();
        hubs.start(hub).await;
    }
    let idle = hubs.folder(2).with_extension("sh");
    fs::write(&idle, "#!/bin/sh\n[ $1 = --help ] || exec sleep 600\n").unwrap();
    fs::set_permissions(&idle, fs::Permissions::from_mode(0o755)).unwrap();
    hubs.use_program(&idle);
    hubs.start(2).await;
    has_voted(&hubs, 0).await;
    hubs.stop(2).await;
    has_voted(&hubs, 1).await;
    hubs.stop(1).await;

    for hub in [1, 2] {
        fs::remove_dir_all(hubs.folder(hub)).unwrap();
    }
    fs::rename(first_disk, hubs.folder(2)).unwrap();
    hubs.use_program("etcd".as_ref());
    hubs.start(2).await;
    // The hub that is down might still have its member.
    until("it resumes", async || hubs.member(2)).await;
    stays_unavailable(&hubs, 0, 5).await;
    assert!(hubs.folder(0).join("etcd/stamp").exists());

    hubs.start_all().await;
    grow(&hubs, 1, &mut log, "in the third", 5).await;
    hubs.expect_everywhere(&log).await;
}
