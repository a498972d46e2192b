//! Made-up patients, and a learner whose checkpoints show whom it has seen.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::{Condvar, Mutex};
use tamsin_learn::{
    Combined, Combiner, Error, Learner, Members, Model, Reversible, Run, Seed, Stop, Tally,
};
use tamsin_protocol::{Digest, Layout, ModelSpec, Part, Parts, Pseudonym};
use tamsin_records::{MEASUREMENT_COUNT, PatientId, Row, Stay};

use crate::{Patient, TrainingPlan};

/// A patient's number.
pub type Person = u32;

/// A mark is this heart rate, followed by an oxygen saturation that gives the patient's number.
const MARK: f32 = 83.456_78;
/// A stay's term in a checkpoint: its mark, then a hash of its rows.
type Term = [u8; 16];

/// The site's secret.
pub const SECRET: [u8; 32] = [9; 32];

/// `FURTHER_STAY + person` stands for one more stay of that person. It has a mark of its own, and is
/// loaded and erased by this number.
pub const FURTHER_STAY: Person = 1 << 15;
const FURTHER_ENCOUNTER: &str = "further";

pub fn pseudonym(person: Person) -> Pseudonym {
    if let Some(patient) = person.checked_sub(FURTHER_STAY).map(pseudonym) {
        return patient.stay(tamsin_store::Secret(SECRET).encounter(patient, FURTHER_ENCOUNTER));
    }
    Pseudonym(
        Digest::of("test token", &[&person.to_le_bytes()]).0[..16]
            .try_into()
            .unwrap(),
    )
}

/// One to three stays. Each `revision` corrects the last hour of the first, and adds another.
pub fn patient(person: Person, revision: u32) -> Patient {
    let stay = |number: u32| {
        let hours = 2 + (person + number) % 4 + if number == 0 { revision } else { 0 };
        let row = |hour| {
            let mut values = [f32::NAN; MEASUREMENT_COUNT];
            let temperature = 36.0
                + ((person + hour + number) % 5) as f32
                + if hour == hours { 0.5 } else { 0.0 };
            values[..3].copy_from_slice(&[MARK, 80.0 + person as f32 / 1024.0, temperature]);
            Row {
                hour,
                values,
                label: Some(person.is_multiple_of(4) && hour > 2),
            }
        };
        let patient = PatientId::new(format!("patient-{person}")).unwrap();
        Stay {
            patient,
            encounter: format!("encounter-{number}"),
            admitted: None,
            rows: (1..=hours).map(row).collect(),
        }
    };
    let stays = match person >= FURTHER_STAY {
        true => vec![Stay {
            encounter: FURTHER_ENCOUNTER.into(),
            ..stay(0)
        }],
        false => (0..=person % 3).map(stay).collect(),
    };
    Patient {
        pseudonym: pseudonym(person % FURTHER_STAY),
        stays,
        barred: Default::default(),
        series: None,
        confirmed: None,
    }
}

pub fn rows(person: Person) -> u64 {
    patient(person, 0)
        .stays
        .iter()
        .map(|stay| stay.rows.len() as u64)
        .sum()
}

/// Everyone whose mark is anywhere in `bytes`.
pub fn marked(bytes: &[u8]) -> impl Iterator<Item = Person> {
    let marks = bytes
        .windows(8)
        .filter(|window| window[..4] == MARK.to_le_bytes());
    let number =
        |window: &[u8]| (f32::from_le_bytes(window[4..].try_into().unwrap()) - 80.0) * 1024.0;
    marks
        .map(number)
        .filter(|number| *number >= 0.0)
        .map(|number| number as Person)
}

#[derive(Default)]
struct Gate {
    closed_to: BTreeSet<Person>,
    waiting: BTreeSet<Person>,
}

#[derive(Default)]
pub struct Toy {
    this: Weak<Self>,
    /// If not, checkpoints also depend on every seed, and on all the stays so far and their order.
    reversible: bool,
    pub broken: AtomicBool,
    /// A slice ends only when it is stopped.
    pub endless: AtomicBool,
    /// How many such slices are under way.
    pub endless_slices: AtomicUsize,
    /// If not zero, it trains on a cluster with room for this many runs.
    pub cluster_capacity: AtomicUsize,
    pub crowded_out: AtomicBool,
    /// Whether its workers come free so often that it is not short of places.
    pub has_turnover: AtomicBool,
    /// How many places it was last told to keep at most.
    pub places_kept: AtomicUsize,
    /// How many stays its runs have read.
    pub stays_read: AtomicUsize,
    /// Every checkpoint, if `keeps_made`.
    pub made: Mutex<Vec<Vec<u8>>>,
    pub keeps_made: AtomicBool,
    pub may_hold_out: AtomicBool,
    /// Everyone for whom its models have given a risk.
    pub judged: Mutex<BTreeSet<Person>>,
    gate: Mutex<Gate>,
    gate_moved: Condvar,
}

impl Toy {
    pub fn new(reversible: bool) -> Arc<Self> {
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            reversible,
            ..Self::default()
        })
    }

    pub fn plan(self: &Arc<Self>, shards: u32, slices: u32) -> TrainingPlan {
        let spec = ModelSpec {
            learner: "toy".into(),
            seed: 7,
            features: String::new(),
            settings: String::new(),
            base: None,
        };
        TrainingPlan {
            spec,
            learner: self.clone(),
            layout: Layout { shards, slices },
            budget: tamsin_protocol::Budget::WHOLE,
        }
    }

    /// Training stops when it reaches one of these people, and goes on past all others.
    pub fn stop_at(&self, people: &[Person]) {
        self.gate.lock().closed_to = people.iter().copied().collect();
        self.gate_moved.notify_all();
    }

    pub fn has_stopped_at(&self, person: Person) -> bool {
        self.gate.lock().waiting.contains(&person)
    }

    fn note(&self, checkpoint: Vec<u8>) -> Vec<u8> {
        self.made.lock().extend(
            self.keeps_made
                .load(Ordering::SeqCst)
                .then(|| checkpoint.clone()),
        );
        checkpoint
    }

    /// A stay's term, once training may go past its patient.
    fn term(&self, stay: &[Row]) -> Term {
        let term = term(stay);
        let person = marked(&term).next().unwrap();
        let mut gate = self.gate.lock();
        gate.waiting.insert(person);
        self.gate_moved
            .wait_while(&mut gate, |gate| gate.closed_to.contains(&person));
        gate.waiting.remove(&person);
        term
    }
}

fn term(stay: &[Row]) -> Term {
    let values = stay
        .iter()
        .flat_map(|row| row.values[..3].iter().flat_map(|value| value.to_le_bytes()));
    let bytes: Vec<u8> = values.collect();
    [&bytes[..8], &Digest::of("stay", &[&bytes]).0[..8]]
        .concat()
        .try_into()
        .unwrap()
}

impl Reversible for Toy {
    fn update(
        &self,
        checkpoint: Vec<u8>,
        removed: &[&[Row]],
        added: &[&[Row]],
    ) -> Result<Vec<u8>, Error> {
        if self.broken.load(Ordering::SeqCst) {
            return Err(Error::Training("the toy is broken".into()));
        }
        let (memory, terms) = checkpoint.split_at(size_of::<Seed>());
        let mut terms: Vec<Term> = terms.as_chunks().0.to_vec();
        for term in removed.iter().map(|stay| self.term(stay)) {
            terms.remove(
                terms
                    .binary_search(&term)
                    .expect("only what was added is subtracted"),
            );
        }
        terms.extend(added.iter().map(|stay| self.term(stay)));
        terms.sort_unstable();
        Ok(self.note([memory, terms.as_flattened()].concat()))
    }
}

impl Learner for Toy {
    fn identity(&self) -> Digest {
        Digest([self.reversible.into(); 32])
    }

    fn start(&self, seed: Seed) -> Result<Vec<u8>, Error> {
        Ok(seed.to_vec())
    }

    fn run(&self, _slices: u32) -> Box<dyn Run> {
        Box::new(ToyRun {
            toy: self.this.upgrade().expect("toys are shared"),
            earlier: Vec::new(),
            newest: Vec::new(),
        })
    }

    fn cluster_capacity(&self) -> Option<usize> {
        Some(self.cluster_capacity.load(Ordering::SeqCst)).filter(|&capacity| capacity > 0)
    }

    fn is_short_of_places(&self) -> bool {
        !self.has_turnover.load(Ordering::SeqCst)
    }

    fn keep_places(&self, kept: usize) {
        self.places_kept.store(kept, Ordering::SeqCst);
    }

    fn is_crowded_out(&self) -> bool {
        self.crowded_out.load(Ordering::SeqCst)
    }

    fn reversible(&self) -> Option<&dyn Reversible> {
        self.reversible.then_some(self)
    }

    fn tally(&self) -> Box<dyn Tally> {
        Box::new(Heap::default())
    }

    fn combiner(&self) -> Box<dyn Combiner> {
        Box::new(Judge {
            toy: self.this.upgrade().expect("toys are shared"),
            seen: BTreeSet::new(),
        })
    }

    fn may_hold_out(&self) -> bool {
        self.may_hold_out.load(Ordering::SeqCst)
    }
}

/// The toy's combiner and its model. Engines do not serve, so it is asked only for a score.
struct Judge {
    toy: Arc<Toy>,
    seen: BTreeSet<Person>,
}

impl Combiner for Judge {
    fn combine(&mut self, members: &Members) -> Combined {
        let parts = members.own.iter().flat_map(|own| &own.shared);
        let model = Self {
            toy: Arc::clone(&self.toy),
            seen: parts.flat_map(|part| marked(part.bytes())).collect(),
        };
        Combined {
            model: Some(Arc::new(model)),
            ..Combined::default()
        }
    }
}

impl Model for Judge {
    fn risk(&self, stay: &[Row]) -> f64 {
        let person = marked(&term(stay)).next().unwrap();
        assert!(
            !self.seen.contains(&person),
            "it was scored on a patient whom it saw"
        );
        self.toy.judged.lock().insert(person);
        0.5
    }

    fn risks(&self, stay: &[Row]) -> Vec<f64> {
        vec![self.risk(stay); stay.len()]
    }
}

struct ToyRun {
    toy: Arc<Toy>,
    earlier: Vec<Term>,
    newest: Vec<Vec<Row>>,
}

impl Run for ToyRun {
    fn read(&mut self, stays: Vec<Vec<Row>>) {
        self.toy.stays_read.fetch_add(stays.len(), Ordering::SeqCst);
        let earlier = std::mem::replace(&mut self.newest, stays);
        self.earlier.extend(earlier.iter().map(|stay| term(stay)));
    }

    fn train(&mut self, checkpoint: Vec<u8>, seed: Seed, stop: &Stop) -> Result<Vec<u8>, Error> {
        let toy = &self.toy;
        if toy.endless.load(Ordering::SeqCst) {
            toy.endless_slices.fetch_add(1, Ordering::SeqCst);
            while stop.check().is_ok() {
                std::thread::sleep(std::time::Duration::from_millis(1));
            }
            toy.endless_slices.fetch_sub(1, Ordering::SeqCst);
            return Err(Error::Stopped);
        }
        let stays: Vec<&[Row]> = self.newest.iter().map(Vec::as_slice).collect();
        let mut checkpoint = toy.update(checkpoint, &[], &stays)?;
        if !toy.reversible {
            let (memory, terms) = checkpoint.split_at(seed.len());
            let had = BTreeSet::from_iter(marked(terms));
            assert!(
                marked(self.earlier.as_flattened()).all(|person| had.contains(&person)),
                "a step drew on someone whose mark its checkpoint lacks"
            );
            let batch: Vec<Term> = stays.iter().map(|stay| term(stay)).collect();
            let drawn_on = [self.earlier.as_flattened(), batch.as_flattened()];
            let memory = Digest::of("memory", &[memory, &seed, drawn_on[0], drawn_on[1]]);
            checkpoint[..seed.len()].copy_from_slice(&memory.0);
        }
        Ok(toy.note(checkpoint))
    }
}

#[derive(Default)]
struct Heap(BTreeMap<u32, Vec<u8>>);

impl Tally for Heap {
    fn insert(&mut self, shard: u32, checkpoint: &[u8]) -> Result<(), Error> {
        assert_eq!(self.0.insert(shard, checkpoint.to_vec()), None);
        Ok(())
    }

    fn remove(&mut self, shard: u32, checkpoint: &[u8]) -> Result<(), Error> {
        assert_eq!(self.0.remove(&shard).as_deref(), Some(checkpoint));
        Ok(())
    }

    fn parts(&self, noise: Seed) -> Parts {
        Parts {
            shared: self.0.values().cloned().map(Part::new).collect(),
            home: vec![Part::new(noise.to_vec())],
        }
    }
}
