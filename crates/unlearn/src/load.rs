//! Taking in records: merging them with what is held, and making them durable a portion at a time.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tamsin_protocol::holding::{Corrections, Load};
use tamsin_protocol::{Holding, Pseudonym};
use tamsin_records::Stay;
use tamsin_store::{Entry, Frame};

use crate::error::Error;
use crate::resources::Resources;
use crate::stored::Stored;
use crate::train::trainer::{Before, Change};
use crate::visits::Visits;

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
    /// A patient for [`LoadMode::Compare`].
    pub(crate) fn without_stays((pseudonym, confirmed): (Pseudonym, Option<Holding>)) -> Self {
        Self {
            pseudonym,
            stays: Vec::new(),
            confirmed,
        }
    }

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
    /// Stored values that a load of whole stays took out.
    pub values_removed: u64,
    /// The stays that [`LoadMode::WholeStays`] refused, each as an index into its patient's stays.
    pub refused: Vec<(Pseudonym, usize)>,
    /// What the disk now has of each patient who was not suppressed.
    pub holdings: Vec<(Pseudonym, Holding)>,
}

/// A patient's records merged with those on disk.
struct Merged {
    frame: Frame,
    before: Before,
    rows_sent: u64,
    rows_changed: u64,
    values_removed: u64,
    refused: Vec<(Pseudonym, usize)>,
    needs_writing: bool,
}

/// What a load does to the records that are held.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LoadMode {
    /// Each row takes the place of the stored row of its hour, and other hours stay.
    Rows,
    /// As [`Self::Rows`], and whatever is then still missing of the patients is given up for good.
    WriteOff,
    /// Each stay takes the place of the stored stay. One that would change a value without showing
    /// that it knows that value's past is refused; see [`tamsin_store::Chart::revise`].
    WholeStays,
    /// As [`Self::WholeStays`], but no stay is refused.
    ReplaceStays,
    /// The patients bring no stays. Their rival frames are joined, as by any load, and their rows are
    /// set against what was confirmed.
    Compare,
}

impl LoadMode {
    /// Whether each stay takes the place of the stored one.
    pub fn is_whole(self) -> bool {
        matches!(self, Self::WholeStays | Self::ReplaceStays)
    }
}

/// Carries out loads, on the threads of their callers.
pub(crate) struct Loader {
    /// Lets one portion at a time read, merge and write, so that two loads of a patient both count.
    turn: Mutex<()>,
    /// Names this process in the holdings that it makes.
    run: u64,
    pub visits: Visits,
}

impl Loader {
    pub fn new(run: u64) -> Self {
        Self {
            turn: Mutex::default(),
            run,
            visits: Visits::default(),
        }
    }

    pub fn load(
        &self,
        resources: &Resources,
        scheduler: &mut dyn Intake,
        patients: Vec<Patient>,
        mode: LoadMode,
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
            rows += patient
                .rows()
                .max(resources.records(patient.pseudonym) as usize);
            portion.push(patient);
            if rows >= PORTION_ROWS || distinct.is_empty() {
                scheduler.await_room()?;
                let _turn = self.turn.lock();
                let merged = portion
                    .iter()
                    .filter_map(|patient| self.merge(resources, patient, mode).transpose());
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

    /// Nothing, if a comparison leaves the patient as they are.
    fn merge(
        &self,
        resources: &Resources,
        patient: &Patient,
        mode: LoadMode,
    ) -> Result<Option<Merged>, Error> {
        let Resources { store, secret, .. } = resources;
        let pseudonym = patient.pseudonym;
        let Stored {
            in_use: old,
            unreadable,
            has_rivals,
            mut chart,
            notes,
            before,
            joined,
        } = Stored::read(resources, pseudonym, patient.confirmed.as_ref())?;
        let history = chart.history.clone();
        let (mut rows_sent, mut rows_changed, mut values_removed) = (0, 0, 0);
        let mut refused = Vec::new();
        for (index, stay) in patient.stays.iter().enumerate() {
            let encounter = secret.encounter(pseudonym, &stay.encounter);
            if !mode.is_whole() {
                rows_changed += chart.merge(encounter, &stay.rows);
                rows_sent += stay.rows.len() as u64;
                continue;
            }
            let revision = chart.revise(encounter, &stay.rows);
            if revision.is_blind && mode == LoadMode::WholeStays {
                refused.push((pseudonym, index));
                continue;
            }
            values_removed += revision.values_removed;
            rows_changed += chart.apply(revision);
            rows_sent += stay.records_that_count();
            if chart.stays.contains_key(&encounter) {
                chart.history.visits.insert(encounter, secret.visit(stay));
            }
        }

        let frameless = || {
            store
                .index
                .read()
                .frameless
                .get(&pseudonym)
                .map(|last| (last.clone(), Corrections::default()))
        };
        let last = notes.or_else(frameless);
        let (after, write_off) = (chart.hashes(secret), mode == LoadMode::WriteOff);
        let notes = Load {
            run: self.run,
            confirmed: patient.confirmed.clone(),
            joined: &joined,
            last,
            before: &before,
            after: &after,
            write_off,
        }
        .holding();
        // A frame that is only old stays as it is, so that a newer one which turns up later still
        // descends from it.
        let may_join = has_rivals && unreadable.is_none();
        if mode == LoadMode::Compare && notes.0.has_lost() && !may_join {
            return Ok(None);
        }
        if let Some(file) = unreadable {
            // Only a load that brings every row back may take the place of records that may be sound.
            if notes.0.has_lost() {
                return Err(tamsin_store::Error::Unreadable(file).into());
            } else if write_off {
                store.index.write().give_up(pseudonym);
            }
        }
        let frame = store.frame(pseudonym, &chart, &notes);
        if after.is_empty() {
            store
                .index
                .write()
                .frameless
                .insert(pseudonym, frame.summary.holding.clone());
        }
        let is_held = old.as_ref().is_some_and(|old| old.summary == frame.summary)
            && chart.history == history
            && !has_rivals
            && store.is_fully_held(pseudonym);
        Ok(Some(Merged {
            frame,
            before: old.map_or(Before::Nothing, Before::Records),
            rows_sent,
            rows_changed,
            values_removed,
            refused,
            needs_writing: !is_held && !after.is_empty(),
        }))
    }
}

fn write(
    resources: &Resources,
    scheduler: &mut dyn Intake,
    merged: &[Merged],
    loaded: &mut StoredLoad,
) -> Result<(), Error> {
    resources.store.clear_leftovers()?;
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
        values_removed,
        refused,
        ..
    } in merged
    {
        if index.suppressed.contains(&frame.pseudonym) {
            loaded.suppressed += rows_sent;
        } else {
            loaded.stored += rows_changed;
            loaded.values_removed += values_removed;
            loaded.refused.extend(refused);
            loaded.unchanged += rows_sent - rows_changed;
            loaded
                .holdings
                .push((frame.pseudonym, frame.summary.holding.clone()));
        }
    }
    Ok(())
}
