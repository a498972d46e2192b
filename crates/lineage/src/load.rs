//! Taking in records: merging them with what is held, and making them durable a portion at a time.

use std::collections::BTreeMap;
use std::sync::mpsc;
use std::time::Duration;

use parking_lot::Mutex;
use tamsin_protocol::{Holding, Token};
use tamsin_records::Stay;

use crate::Error;
use crate::inbox::{Commit, Inbox};
use crate::store::{Chart, Frame};
use crate::trainer::{Before, Change, Tools};

/// Purges and other loads get their turn at the disk after this many rows, about 1 MiB.
const PORTION_ROWS: usize = 20_000;
/// Loads wait while superseded records that have yet to be subtracted take more memory than this.
const BACKLOG_BYTES: usize = 32 << 20;
const BACKLOG_PATIENCE: Duration = Duration::from_secs(10);

/// One patient's records in a load.
pub struct Patient {
    /// Whose they are.
    pub token: Token,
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
pub struct Loaded {
    /// New, or corrections.
    pub stored: u64,
    /// Held already.
    pub unchanged: u64,
    /// Of erased patients.
    pub suppressed: u64,
    /// What the disk now has of each patient who was not suppressed.
    pub holdings: Vec<(Token, Holding)>,
}

/// A patient's records merged with those on disk.
struct Merged {
    frame: Frame,
    before: Before,
    rows_sent: u64,
    rows_changed: u64,
    needs_writing: bool,
}

/// Lets one portion at a time read, merge and write, so that two loads of a patient both count.
#[derive(Default)]
pub(crate) struct Loader(Mutex<()>);

impl Loader {
    pub fn load(&self, tools: &Tools, inbox: &Inbox, patients: Vec<Patient>) -> Result<Loaded, Error> {
        let mut distinct = BTreeMap::<Token, Patient>::new();
        for patient in patients {
            match distinct.get_mut(&patient.token) {
                Some(same) => same.stays.extend(patient.stays),
                None => drop(distinct.insert(patient.token, patient)),
            }
        }
        let mut loaded = Loaded::default();
        let (mut portion, mut rows) = (Vec::new(), 0);
        while let Some((_, patient)) = distinct.pop_first() {
            rows += patient.rows();
            portion.push(patient);
            if rows >= PORTION_ROWS || distinct.is_empty() {
                if !inbox.await_backlog(BACKLOG_BYTES, BACKLOG_PATIENCE) {
                    return Err(Error::Busy);
                }
                let _turn = self.0.lock();
                // Even a portion that fails may have found damage, or left bytes to clear away.
                write(tools, inbox, &portion, &mut loaded).inspect_err(|_| inbox.post(|_| ()))?;
                (portion, rows) = (Vec::new(), 0);
            }
        }
        Ok(loaded)
    }
}

fn write(tools: &Tools, inbox: &Inbox, patients: &[Patient], loaded: &mut Loaded) -> Result<(), Error> {
    let merged: Vec<Merged> =
        patients.iter().map(|patient| merge(tools, patient)).collect::<Result<_, _>>()?;
    let changed = || merged.iter().filter(|merged| merged.needs_writing);
    if changed().next().is_some() {
        let befores: BTreeMap<Token, &Before> =
            changed().map(|merged| (merged.frame.token, &merged.before)).collect();
        tools.store.append(changed().map(|merged| merged.frame.clone()).collect(), |entries| {
            let with_change = |(token, entry)| (entry, Change { token, before: befores[&token].clone() });
            let (_done, committed) = mpsc::sync_channel(0);
            let entries = entries.into_iter().map(with_change).collect();
            inbox.post(|requests| requests.commit = Some(Commit { entries, _done }));
            committed.recv().expect_err("the foreman only ever hangs up");
        })?;
    }
    let index = tools.store.index.read();
    for Merged { frame, rows_sent, rows_changed, .. } in &merged {
        if index.suppressed.contains(&frame.token) {
            loaded.suppressed += rows_sent;
        } else {
            loaded.stored += rows_changed;
            loaded.unchanged += rows_sent - rows_changed;
            loaded.holdings.push((frame.token, frame.summary.holding()));
        }
    }
    Ok(())
}

fn merge(tools: &Tools, patient: &Patient) -> Result<Merged, Error> {
    let old = tools.store.read(patient.token)?;
    let mut chart = old.as_ref().map_or_else(Chart::default, Frame::chart);
    let (mut rows_changed, mut beginnings) = (0, 0);
    for stay in &patient.stays {
        let encounter = tools.secret.encounter(patient.token, &stay.encounter);
        rows_changed += chart.merge(encounter, &stay.rows);
        beginnings |= tools.secret.beginning(encounter, &stay.rows);
    }
    let mut frame = tools.store.frame(patient.token, &chart);
    let rows_sent = patient.rows() as u64;
    let held = old.as_ref().map(|old| old.summary);
    // A digest cannot show that a request has all that was confirmed and more, so this goes by its shape.
    let resent =
        (patient.confirmed).is_some_and(|it| rows_sent >= it.rows.into() && it.beginnings & !beginnings == 0);
    frame.summary.revision =
        revision(held.map(|held| held.holding()), patient.confirmed, frame.summary.holding(), resent);
    let needs_writing = held != Some(frame.summary) || !tools.store.is_fully_held(patient.token);
    Ok(Merged {
        frame,
        before: old.map_or(Before::Nothing, Before::Records),
        rows_sent,
        rows_changed,
        needs_writing,
    })
}

/// The revision of `merged`: zero for as long as records that were `confirmed` may be missing from it.
fn revision(held: Option<Holding>, confirmed: Option<Holding>, merged: Holding, resent: bool) -> u32 {
    let covered = confirmed.is_none_or(|confirmed| held.is_some_and(|held| held.covers(&confirmed)));
    let restored = resent || confirmed.is_some_and(|it| merged.digest == it.digest);
    match held {
        Some(held) if covered && held.digest == merged.digest => held.revision,
        _ if covered || restored => {
            held.iter().chain(&confirmed).map(|it| it.revision).max().unwrap_or(0) + 1
        }
        _ => 0,
    }
}
