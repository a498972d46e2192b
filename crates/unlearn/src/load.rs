//! Taking in records: merging them with what is held, and making them durable a portion at a time.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tamsin_protocol::holding::{Corrections, Load};
use tamsin_protocol::{Holding, Pseudonym};
use tamsin_records::Stay;
use tamsin_store::{Chart, Entry, Frame};

use crate::error::Error;
use crate::resources::Resources;
use crate::train::trainer::{Before, Change};

/// Purges and other loads get their turn at the disk after this many rows, about 1 MiB.
const PORTION_ROWS: usize = 20_000;

/// The scheduler, as a load reaches it.
pub(crate) trait Intake {
    /// Waits until training has caught up enough to take more.
    fn await_room(&mut self) -> Result<(), Error> {
        Ok(())
    }

    /// Puts durable frames in the index, unless an erasure has overtaken them.
    fn commit(&mut self, entries: Vec<(Entry, Change)>);

    /// The store may have work for the scheduler, although nothing was committed.
    fn wake(&mut self) {}
}

/// One patient's records in a load.
pub struct Patient {
    /// Whose they are.
    pub pseudonym: Pseudonym,
    /// Neither the patient's id nor an encounter's is ever written to a disk.
    pub stays: Vec<Stay>,
    /// What the ledger says that the site holds of them.
    pub confirmed: Option<Holding>,
}

impl Patient {
    fn rows(&self) -> usize {
        self.stays.iter().map(|stay| stay.rows.len()).sum()
    }
}

/// What became of a load's rows.
#[derive(Debug, Default)]
pub struct StoredLoad {
    /// New, or corrections.
    pub stored: u64,
    /// Held already.
    pub unchanged: u64,
    /// Of erased patients.
    pub suppressed: u64,
    /// What the disk now has of each patient who was not suppressed.
    pub holdings: Vec<(Pseudonym, Holding)>,
}

/// A patient's records merged with those on disk.
struct Merged {
    frame: Frame,
    before: Before,
    rows_sent: u64,
    rows_changed: u64,
    needs_writing: bool,
}

/// What a load does about records that are still missing after it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Losses {
    /// They stay missing, and the site goes on saying so.
    Carry,
    /// They are given up for good.
    WriteOff,
}

/// Carries out loads, on the threads of their callers.
pub(crate) struct Loader {
    /// Lets one portion at a time read, merge and write, so that two loads of a patient both count.
    turn: Mutex<()>,
    /// Names this process in the holdings that it makes.
    run: u32,
}

impl Loader {
    pub fn new(run: u32) -> Self {
        Self {
            turn: Mutex::default(),
            run,
        }
    }

    pub fn load(
        &self,
        resources: &Resources,
        scheduler: &mut dyn Intake,
        patients: Vec<Patient>,
        losses: Losses,
    ) -> Result<StoredLoad, Error> {
        let mut distinct = BTreeMap::<Pseudonym, Patient>::new();
        for patient in patients {
            match distinct.get_mut(&patient.pseudonym) {
                Some(same) => same.stays.extend(patient.stays),
                None => drop(distinct.insert(patient.pseudonym, patient)),
            }
        }
        let mut loaded = StoredLoad::default();
        let (mut portion, mut rows) = (Vec::new(), 0);
        while let Some((_, patient)) = distinct.pop_first() {
            rows += patient.rows();
            portion.push(patient);
            if rows >= PORTION_ROWS || distinct.is_empty() {
                scheduler.await_room()?;
                let _turn = self.turn.lock();
                let merged = portion
                    .iter()
                    .map(|patient| self.merge(resources, patient, losses));
                let written = merged
                    .collect::<Result<Vec<_>, _>>()
                    .and_then(|merged| write(resources, scheduler, &merged, &mut loaded));
                // Even a portion that fails may have found damage, or left bytes to clear away.
                written.inspect_err(|_| scheduler.wake())?;
                (portion, rows) = (Vec::new(), 0);
            }
        }
        Ok(loaded)
    }

    fn merge(
        &self,
        resources: &Resources,
        patient: &Patient,
        losses: Losses,
    ) -> Result<Merged, Error> {
        let Resources { store, secret, .. } = resources;
        let (pseudonym, confirmed) = (patient.pseudonym, patient.confirmed);
        let old = store.read(pseudonym)?;
        let mut chart = old.as_ref().map_or_else(Chart::default, Frame::chart);
        let before = chart.hashes(secret);
        let merge =
            |stay: &Stay| chart.merge(secret.encounter(pseudonym, &stay.encounter), &stay.rows);
        let rows_changed = patient.stays.iter().map(merge).sum();

        let frameless = || {
            store
                .index
                .read()
                .frameless
                .get(&pseudonym)
                .map(|&last| (last, Corrections::default()))
        };
        let last = old.as_ref().map(Frame::notes).or_else(frameless);
        let (after, write_off) = (chart.hashes(secret), losses == Losses::WriteOff);
        let notes = Load {
            run: self.run,
            confirmed,
            last,
            before: &before,
            after: &after,
            write_off,
        }
        .holding();
        let frame = store.frame(pseudonym, &chart, &notes);
        if after.is_empty() {
            store
                .index
                .write()
                .frameless
                .insert(pseudonym, frame.summary.holding);
        }
        let is_held = old.as_ref().is_some_and(|old| old.summary == frame.summary)
            && store.is_fully_held(pseudonym);
        Ok(Merged {
            frame,
            before: old.map_or(Before::Nothing, Before::Records),
            rows_sent: patient.rows() as u64,
            rows_changed,
            needs_writing: !is_held && !after.is_empty(),
        })
    }
}

fn write(
    resources: &Resources,
    scheduler: &mut dyn Intake,
    merged: &[Merged],
    loaded: &mut StoredLoad,
) -> Result<(), Error> {
    let changed = || merged.iter().filter(|merged| merged.needs_writing);
    if changed().next().is_some() {
        let befores: BTreeMap<Pseudonym, &Before> = changed()
            .map(|merged| (merged.frame.pseudonym, &merged.before))
            .collect();
        resources.store.append(
            changed().map(|merged| merged.frame.clone()).collect(),
            |entries| {
                let with_change = |(pseudonym, entry)| {
                    (
                        entry,
                        Change {
                            pseudonym,
                            before: befores[&pseudonym].clone(),
                        },
                    )
                };
                scheduler.commit(entries.into_iter().map(with_change).collect());
            },
        )?;
    }
    let index = resources.store.index.read();
    for Merged {
        frame,
        rows_sent,
        rows_changed,
        ..
    } in merged
    {
        if index.suppressed.contains(&frame.pseudonym) {
            loaded.suppressed += rows_sent;
        } else {
            loaded.stored += rows_changed;
            loaded.unchanged += rows_sent - rows_changed;
            loaded
                .holdings
                .push((frame.pseudonym, frame.summary.holding));
        }
    }
    Ok(())
}
