//! A disk that is unmounted under a running site. All its files then seem to be missing, and none
//! is.

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::{Duration, Instant};

use tamsin_store::{Secret, SystemDisk};
use tempfile::TempDir;

use super::rig::Setup;
use super::toy::{Person, marked, patient, pseudonym};
use crate::checkpoint::store::CheckpointStore;
use crate::{Engine, Report};

struct Site {
    engine: Engine,
    reports: Receiver<Report>,
    root: TempDir,
}

impl Site {
    fn holding_twenty(mirrored: bool) -> Self {
        let root = tempfile::tempdir().unwrap();
        let setup = Setup::replayed(2, 2).with(|settings| {
            settings.dir = root.path().join("data");
            settings.mirror = mirrored.then(|| root.path().join("mirror"));
        });
        let (report, reports) = mpsc::channel();
        let engine = Engine::open(setup.settings, move |it| _ = report.send(it)).unwrap();
        engine.follow(setup.plan, None);
        engine.erase(1, Vec::new());
        engine
            .load((0..20).map(|person| patient(person, 0)).collect())
            .unwrap();
        until(|| engine.status().idle);
        Self {
            engine,
            reports,
            root,
        }
    }

    /// Leaves an empty mount point in place of `disk` while `meanwhile` runs.
    fn without(&self, disk: &str, meanwhile: impl FnOnce()) {
        let [mounted, away] = [disk, "away"].map(|name| self.root.path().join(name));
        fs::rename(&mounted, &away)
            .and_then(|()| fs::create_dir(&mounted))
            .unwrap();
        meanwhile();
        fs::remove_dir(&mounted)
            .expect("nothing is written beneath a mount point, where no purge reaches");
        fs::rename(away, mounted).unwrap();
    }

    fn has_purged(&self) -> bool {
        self.reports
            .try_iter()
            .any(|report| matches!(report, Report::Purged(purges) if !purges.is_empty()))
    }
}

fn until(mut is_so: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !is_so() {
        assert!(Instant::now() < deadline, "waited in vain");
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn has_trace(path: &Path, person: Person) -> bool {
    match fs::read_dir(path) {
        Ok(entries) => entries
            .map(|entry| entry.unwrap().path())
            .any(|it| has_trace(&it, person)),
        Err(_) => marked(&fs::read(path).unwrap()).any(|marked| marked == person),
    }
}

#[test]
fn an_erasure_waits_for_a_disk_that_is_not_mounted() {
    for (disk, mirrored) in [("mirror", true), ("data", true), ("data", false)] {
        let site = Site::holding_twenty(mirrored);
        site.without(disk, || {
            site.engine.erase(2, vec![pseudonym(0)]);
            let is_troubled = || {
                site.engine
                    .status()
                    .trouble
                    .is_some_and(|it| it.contains("records"))
            };
            until(|| is_troubled() || site.engine.status().idle);
            assert!(!site.has_purged(), "purged without the {disk}");
        });
        until(|| site.engine.status().idle);
        assert!(site.has_purged() && !has_trace(site.root.path(), 0));
        assert_eq!(site.engine.holdings().len(), 19);
    }
}

#[test]
fn records_on_a_disk_that_is_not_mounted_do_not_count_as_damaged() {
    let site = Site::holding_twenty(false);
    site.without("data", || {
        assert!(site.engine.load(vec![patient(0, 1)]).is_err())
    });
    assert_eq!(site.engine.holdings().len(), 20);
}

#[test]
fn an_older_folder_beneath_the_mount_point_does_not_pass_for_the_disk() {
    for (disk, mirrored) in [("mirror", true), ("data", true), ("data", false)] {
        let site = Site::holding_twenty(mirrored);
        site.without(disk, || {
            let [older, away] = [disk, "away"].map(|it| site.root.path().join(it).join("records"));
            fs::create_dir(&older).unwrap();
            for segment in fs::read_dir(away).unwrap().map(Result::unwrap) {
                fs::copy(segment.path(), older.join(segment.file_name())).unwrap();
            }
            site.engine.erase(2, vec![pseudonym(0)]);
            until(|| {
                let status = site.engine.status();
                status.idle || status.trouble.is_some_and(|it| it.contains("records"))
            });
            assert!(!site.has_purged(), "purged without the {disk}");
            assert!(site.engine.load(vec![patient(20, 0)]).is_err());
            fs::remove_dir_all(older).unwrap();
        });
        until(|| site.engine.status().idle);
        assert!(site.has_purged() && !has_trace(site.root.path(), 0));
    }
}

#[test]
fn an_erasure_waits_for_a_disk_that_has_only_the_checkpoints() {
    let site = Site::holding_twenty(false);
    assert!(has_trace(&site.root.path().join("data/checkpoints"), 0));
    site.without("data/checkpoints", || {
        site.engine.erase(2, vec![pseudonym(0)]);
        until(|| {
            let status = site.engine.status();
            status.idle || status.trouble.is_some_and(|it| it.contains("checkpoints"))
        });
        assert!(!site.has_purged(), "purged without the checkpoints");
    });
    until(|| site.engine.status().idle);
    assert!(site.has_purged() && !has_trace(site.root.path(), 0));
}

#[test]
fn a_checkpoint_is_not_deleted_if_the_disk_is_detached_in_the_midst_of_a_purge() {
    let root = tempfile::tempdir().unwrap();
    let [data, away] = ["data", "away"].map(|name| root.path().join(name));
    let (folder, disk) = (data.join("checkpoints"), Arc::new(SystemDisk));
    let (store, _) = CheckpointStore::open(disk, Secret([9; 32]), folder.clone()).unwrap();
    fs::write(folder.join("file"), "tainted").unwrap();
    store.discard(folder.join("file"));
    fs::rename(&data, &away).unwrap();
    fs::create_dir(&data).unwrap();
    assert!(store.delete(store.take_trash()).is_err());
    fs::rename(&away, &data).unwrap();
    store.delete(store.take_trash()).unwrap();
    assert!(!folder.join("file").exists());
}

#[test]
fn a_folder_of_checkpoints_that_was_deleted_holds_up_no_erasure_and_is_made_again() {
    let site = Site::holding_twenty(false);
    let folder = site.root.path().join("data/checkpoints");
    fs::remove_dir_all(&folder).unwrap();
    for (log_index, person) in [(2, 0), (3, 1)] {
        site.engine.erase(log_index, vec![pseudonym(person)]);
        until(|| site.has_purged());
        until(|| site.engine.status().idle);
        assert!(!has_trace(site.root.path(), person));
    }
    assert!(folder.exists());
}

#[test]
fn what_an_erasure_retires_is_not_noted_beneath_the_mount_point() {
    let site = Site::holding_twenty(false);
    site.without("data", || {
        let older = site.root.path().join("data/retired");
        fs::create_dir(&older).unwrap();
        site.engine.erase(2, vec![pseudonym(0)]);
        let is_troubled = |it: String| it.contains("records");
        until(|| site.engine.status().trouble.is_some_and(is_troubled));
        fs::remove_dir(older).expect("a note there is lost once the disk is back");
    });
    until(|| site.has_purged());
    assert!(
        site.root
            .path()
            .join("data/retired/v1")
            .metadata()
            .unwrap()
            .len()
            > 0
    );
}
