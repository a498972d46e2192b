use std::fs;
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};

use ed25519_dalek::{Signature, SigningKey};
use tamsin_ledger::{Backend, Settings};
use tamsin_protocol::{
    Commitment, Digest, Entry, ErasureRequest, Event, Genesis, Pseudonym, SiteId, TrainingPlan,
};
use tempfile::TempDir;

use super::*;
use crate::ledger_io;

pub(crate) const SITE: SiteId = SiteId(1);
const PATIENTS_AN_ENTRY: u64 = 40;

/// A hub's ledger, state and database, beside a state that is never saved.
pub(crate) struct Rig {
    /// Rigs with different seeds have different patients.
    seed: u8,
    pub ledger: Arc<dyn Ledger>,
    pub database: Database,
    pub state: State,
    pub in_memory: State,
    pub dir: TempDir,
}

pub(crate) fn patient(seed: u8, number: u64) -> Pseudonym {
    let hash = Digest::of("test", &[&[seed], &number.to_le_bytes()]);
    Pseudonym(*hash.0.first_chunk().unwrap())
}

pub(crate) fn enrolment(pseudonyms: Vec<Pseudonym>) -> Event {
    Event::Enrol {
        site: SITE,
        pseudonyms,
        commitment: Commitment {
            root: Default::default(),
            signature: Signature::from_bytes(&[0; 64]),
        },
    }
}

impl Rig {
    pub async fn new(seed: u8) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let settings = Settings {
            dir: dir.path().join("ledger"),
            backend: Backend::Embedded,
        };
        let ledger = tamsin_ledger::open(settings).await.unwrap();
        let learner = tamsin_learn::DEFAULT_LEARNER;
        let state = State::new(&Genesis {
            origin: "test".into(),
            sites: vec![SigningKey::from_bytes(&[1; 32]).verifying_key()],
            plan: TrainingPlan {
                spec: tamsin_learn::default_spec(learner, 0).unwrap(),
                layout: tamsin_learn::default_layout(learner),
                budget: tamsin_protocol::Budget::WHOLE,
            },
            lease_ms: 1,
            approvals: None,
        });
        Self {
            seed,
            database: Database::new(dir.path().into(), Arc::clone(&ledger)),
            ledger,
            in_memory: state.clone(),
            state,
            dir,
        }
    }

    /// A rig that has saved its state after each of `entries`.
    pub async fn saved(seed: u8, entries: u64) -> Self {
        let mut rig = Self::new(seed).await;
        for _ in 0..entries {
            rig.write_entry().await;
            rig.save(FORMAT);
        }
        rig
    }

    /// Enrols new patients, and erases some of those before them.
    pub async fn write_entry(&mut self) {
        let first = self.state.last_index() * PATIENTS_AN_ENTRY;
        let patient = |number| patient(self.seed, number);
        let erased = (first.saturating_sub(PATIENTS_AN_ENTRY)..first).step_by(2);
        let events = vec![
            enrolment((first..first + PATIENTS_AN_ENTRY).map(patient).collect()),
            Event::Erase {
                site: SITE,
                requests: erased
                    .map(|number| ErasureRequest::new(patient(number), 1))
                    .collect(),
                restored: false,
            },
        ];
        self.write(events).await;
    }

    pub async fn write(&mut self, events: Vec<Event>) {
        let entry = Entry {
            time_ms: self.state.last_index() * PATIENTS_AN_ENTRY,
            events,
        };
        self.state.apply(&entry);
        self.in_memory.apply(&entry);
        let bytes = entry.to_bytes().into();
        self.ledger
            .append(self.state.last_index(), bytes)
            .await
            .unwrap();
    }

    pub fn save(&mut self, format: u32) {
        self.database
            .begin_save(&mut self.state, |state| state, format);
        _ = self.database.end_save(&mut self.state);
    }

    /// Closes the database. Returns its hub's folder, and what its state should say.
    fn stop(self) -> (TempDir, String) {
        let expected = answers(&self.in_memory, self.seed);
        drop((self.database, self.state));
        drop(snapshot::Folder::lock(&folder(self.dir.path())));
        (self.dir, expected)
    }
}

/// All that a state says of its patients and its entries.
pub(crate) fn answers(state: &State, seed: u8) -> String {
    let (entries, roster) = (state.last_index(), &state.member(SITE).unwrap().roster);
    let patients = (0..(entries + 1) * PATIENTS_AN_ENTRY).map(|number| {
        let patient = patient(seed, number);
        let holders = Vec::from_iter(state.erasures().waiting_for(patient));
        (state.status(patient), holders, roster.prove(&patient.0))
    });
    let history = (1..=entries).map(|size| (state.time_ms(size), state.tree().root_at(size)));
    let (patients, history) = (Vec::from_iter(patients), Vec::from_iter(history));
    format!("{patients:?} {history:?} {:?}", state.listings(SITE))
}

/// The files of the database under `data_dir`, relative to that.
pub(crate) fn files(data_dir: &Path) -> Vec<PathBuf> {
    let folders = [folder(data_dir), folder(data_dir).join("tables")];
    let entries = folders
        .iter()
        .flat_map(|folder| fs::read_dir(folder).unwrap());
    let files = entries
        .map(|entry| entry.unwrap().path())
        .filter(|path| path.is_file());
    files
        .map(|path| path.strip_prefix(data_dir).unwrap().into())
        .collect()
}

fn copy_database(data_dir: &Path) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    fs::create_dir_all(folder(copy.path()).join("tables")).unwrap();
    for file in files(data_dir) {
        fs::copy(data_dir.join(&file), copy.path().join(&file)).unwrap();
    }
    copy
}

pub(crate) fn flip_bit(path: &Path, at: u64) {
    let file = fs::File::options()
        .read(true)
        .write(true)
        .open(path)
        .unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, at).unwrap();
    file.write_all_at(&[byte[0] ^ (1 << (at % 8))], at).unwrap();
}

/// A stopped rig's folder with nothing in its database that a start would tidy away.
async fn stopped(seed: u8, entries: u64) -> (TempDir, String) {
    let (dir, expected) = Rig::saved(seed, entries).await.stop();
    let stored = StoredState::open(dir.path()).unwrap();
    assert_eq!(answers(&stored.state, seed), expected);
    (dir, expected)
}

#[tokio::test]
async fn a_state_and_its_clones_keep_their_answers_through_saves_merges_and_restarts() {
    let mut rig = Rig::new(0).await;
    for _ in 0..3 {
        let mut clones = Vec::new();
        for _ in 0..7 {
            rig.write_entry().await;
            rig.database
                .begin_save(&mut rig.state, |state| state, FORMAT);
            rig.write_entry().await;
            rig.database.end_save(&mut rig.state).unwrap();
            clones.push((rig.state.clone(), answers(&rig.in_memory, 0)));
        }
        rig.save(FORMAT);
        for (clone, then) in clones {
            assert!(answers(&clone, 0) == then);
        }
        rig.state = rig.in_memory.clone();
        rig.database = Database::new(rig.dir.path().into(), Arc::clone(&rig.ledger));
        rig.state = rig
            .database
            .resume(StoredState::open(rig.dir.path()).unwrap());
        assert!(answers(&rig.state, 0) == answers(&rig.in_memory, 0));
    }
    let (dir, _) = rig.stop();
    assert!(files(dir.path()).len() < 24, "no files were merged");
}

#[tokio::test]
async fn long_enrolments_that_threads_share_add_up_as_they_do_in_memory() {
    let mut rig = Rig::saved(0, 2).await;
    for first in [0, 2_000, 4_000] {
        let pseudonyms = Vec::from_iter((first..first + 3_000).map(|number| patient(0, number)));
        let seal = tamsin_protocol::Holding::default().seal(&[first as u8; 32]);
        let (site, seals) = (SITE, pseudonyms.iter().map(|&id| (id, seal)).collect());
        rig.write(vec![enrolment(pseudonyms), Event::Confirm { site, seals }])
            .await;
        rig.save(FORMAT);
    }
    assert_eq!(rig.state.member(SITE).unwrap().roster.len(), 7_000);
    assert_eq!(rig.state.head(), rig.in_memory.head());
    assert!(answers(&rig.state, 0) == answers(&rig.in_memory, 0));
}

#[tokio::test]
async fn merges_that_a_replay_has_put_off_follow_it_and_change_no_answer() {
    let mut rig = Rig::saved(0, 1).await;
    rig.database
        .engine
        .as_ref()
        .unwrap()
        .set_duty(Duty::Replaying);
    for _ in 0..20 {
        rig.write_entry().await;
        rig.save(FORMAT);
    }
    let engine = rig.database.engine.as_ref().unwrap();
    assert!(engine.unmerged_commits() >= 20);
    assert!(answers(&rig.state, 0) == answers(&rig.in_memory, 0));
    engine.set_duty(Duty::Following);
    assert_eq!(engine.unmerged_commits(), 0);
    assert!(answers(&rig.state, 0) == answers(&rig.in_memory, 0));
}

#[tokio::test]
async fn a_database_is_used_only_with_a_ledger_that_extends_it() {
    let (dir, expected) = stopped(0, 3).await;
    for (seed, entries, is_used) in [(0, 5, true), (0, 3, true), (0, 2, false), (1, 5, false)] {
        let ledger = Rig::saved(seed, entries).await;
        let restored = ledger_io::restore(Arc::clone(&ledger.ledger), dir.path().into()).await;
        let found = restored.unwrap().map(|stored| answers(&stored.state, 0));
        assert!(found.as_ref() == is_used.then_some(&expected));
    }
}

#[tokio::test]
async fn a_database_that_was_passed_over_leaves_no_row_in_the_next() {
    let ((foreign, _), mut rig) = (stopped(1, 3).await, Rig::new(0).await);
    fs::rename(folder(foreign.path()), folder(rig.dir.path())).unwrap();
    fs::write(rig.dir.path().join("snapshot"), "of an earlier release").unwrap();
    rig.write_entry().await;
    rig.save(FORMAT);
    assert!(answers(&rig.state, 1) == answers(&rig.in_memory, 1));
    assert!(!rig.dir.path().join("snapshot").exists());
}

#[tokio::test]
async fn a_database_of_another_format_is_passed_over() {
    let mut rig = Rig::saved(0, 1).await;
    rig.save(FORMAT + 1);
    assert!(StoredState::open(rig.stop().0.path()).is_none());
}

#[tokio::test]
async fn rows_that_the_disk_has_refused_are_saved_the_next_time() {
    let mut rig = Rig::new(0).await;
    fs::write(folder(rig.dir.path()), "not a folder").unwrap();
    for _ in 0..2 {
        rig.write_entry().await;
        rig.save(FORMAT);
    }
    assert!(rig.database.engine.is_none());
    fs::remove_file(folder(rig.dir.path())).unwrap();
    rig.write_entry().await;
    rig.save(FORMAT);
    let (dir, expected) = rig.stop();
    assert!(answers(&StoredState::open(dir.path()).unwrap().state, 0) == expected);
}

#[tokio::test]
async fn a_commit_that_fails_midway_leaves_no_file_and_changes_no_answer() {
    let rig = Rig::saved(0, 1).await;
    let before = files(rig.dir.path());
    let outcome = rig.database.engine.as_ref().unwrap().commit(|batch| {
        batch.put(&ROOT_KEY, Some(&[0; 100_000]))?;
        Err(io::ErrorKind::StorageFull.into())
    });
    assert!(outcome.is_err());
    assert_eq!(files(rig.dir.path()), before);
    let (dir, expected) = rig.stop();
    assert!(answers(&StoredState::open(dir.path()).unwrap().state, 0) == expected);
}

#[tokio::test]
async fn a_database_with_a_damaged_missing_or_foreign_file_is_passed_over() {
    let ((dir, _), (foreign, _)) = (stopped(0, 2).await, stopped(1, 2).await);
    for file in files(dir.path()) {
        let check = |what: &str, harm: &dyn Fn(&Path)| {
            let copy = copy_database(dir.path());
            harm(&copy.path().join(&file));
            assert!(StoredState::open(copy.path()).is_none(), "{file:?}: {what}");
        };
        let whole = fs::read(dir.path().join(&file)).unwrap();
        check("missing", &|path| fs::remove_file(path).unwrap());
        check("a folder", &|path| {
            fs::remove_file(path).unwrap();
            fs::create_dir(path).unwrap();
        });
        check("foreign", &|path| {
            _ = fs::copy(foreign.path().join(&file), path).unwrap()
        });
        // The end of a file says where its parts are, and is read before any checksum is compared.
        let places = (0..whole.len() - 1).filter(|at| at % 97 == 0 || whole.len() - at < 300);
        for at in places {
            check(&format!("byte {at}"), &|path| flip_bit(path, at as u64));
            check(&format!("cut at {at}"), &|path| {
                fs::write(path, &whole[..at]).unwrap()
            });
        }
    }
}

#[tokio::test]
async fn damage_under_a_running_hub_stops_it_or_changes_no_answer() {
    let (dir, expected) = stopped(0, 3).await;
    let mut stops = 0;
    for file in files(dir.path()) {
        for at in (0..fs::metadata(dir.path().join(&file)).unwrap().len()).step_by(23) {
            let copy = copy_database(dir.path());
            let stored = StoredState::open(copy.path()).unwrap();
            flip_bit(&copy.path().join(&file), at);
            match catch_unwind(AssertUnwindSafe(|| answers(&stored.state, 0))) {
                Ok(found) => assert!(found == expected, "{file:?}: byte {at}"),
                Err(_) => {
                    stops += 1;
                    drop(stored);
                    flip_bit(&copy.path().join(&file), at);
                    assert!(
                        StoredState::open(copy.path()).is_none(),
                        "{file:?}: byte {at}"
                    );
                }
            }
        }
    }
    assert!(stops > 100, "only {stops} of the damaged places were read");
}
