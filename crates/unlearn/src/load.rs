//! Taking in records: merging them with what is held, and making them durable a portion at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::iproduct;
use parking_lot::Mutex;
use tamsin_protocol::holding::{Checksum, Corrections, Load, RowHash};
use tamsin_protocol::{Holding, Pseudonym};
use tamsin_records::{Encounter, Series, Stay};
use tamsin_store::{AsOf, Chart, Entry, Exported, Frame, Secret, Sent, StayRefusal, date_key};
use tamsin_tables::{PART_ROWS, on_threads};

use crate::duplicates::Duplicate;
use crate::error::Error;
use crate::resources::Resources;
use crate::spellings::StayKeys;
use crate::stored::Stored;
use crate::train::trainer::{Before, Change};
use crate::unique_ids::UniqueIds;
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
    /// The encounters of those stays that were erased under another name. They are left out, unless the
    /// checksum of lost records shows that the site held them.
    pub barred: BTreeSet<String>,
    /// Where whole stays came from, if their load says.
    pub series: Option<Arc<Series>>,
    /// What the ledger says that the site holds of them.
    pub confirmed: Option<Holding>,
}

impl Patient {
    /// A patient for [`LoadMode::Compare`] or [`LoadMode::RemoveErasedStays`].
    pub(crate) fn without_stays((pseudonym, confirmed): (Pseudonym, Option<Holding>)) -> Self {
        Self {
            pseudonym,
            stays: Vec::new(),
            barred: BTreeSet::new(),
            series: None,
            confirmed,
        }
    }

    /// Gives the chart the patient's stays, and says what became of them. The `erased` ones are
    /// entered too, for [`drop_erased_stays`] to hash.
    fn enter_into(
        &self,
        chart: &mut Chart,
        resources: &Resources,
        keys: &StayKeys,
        reading: &Reading,
        mode: LoadMode,
        as_of: AsOf,
    ) -> StoredLoad {
        let (mut outcome, secret) = (StoredLoad::default(), &resources.secret);
        let new_ids = reading.new_ids;
        chart.history.is_unexplained &= self.stays.is_empty() && mode != LoadMode::Explain;
        for (index, stay) in self.stays.iter().enumerate() {
            let rows_sent = match mode.is_whole() {
                true => stay.records_that_count(),
                false => stay.rows.len() as u64,
            };
            let overlapping = self.overlapping(stay, mode, chart, keys);
            let revives = overlapping.iter().any(|&key| keys.is_erased(key));
            if reading.barred.contains(&stay.encounter) || revives {
                outcome.suppressed += rows_sent;
                outcome.erased_stays.push((self.pseudonym, index));
                continue;
            }
            if overlapping.iter().any(|key| chart.stays.contains_key(key)) {
                (outcome.refused).push((self.pseudonym, index, StayRefusal::Overlapping));
                continue;
            }
            let as_sent = secret.encounter(self.pseudonym, &stay.encounter);
            let encounter = keys.for_load(&stay.encounter).unwrap_or_else(|| {
                chart.history.may_have_padding |= new_ids == NewIds::AsSent;
                match new_ids {
                    NewIds::AsSent => as_sent,
                    _ => secret.encounter(self.pseudonym, Encounter::of(&stay.encounter).as_str()),
                }
            });
            if encounter != as_sent && chart.history.since_loss.is_some() {
                chart.history.padded_keys.insert(encounter, as_sent);
            }
            let former_date = chart.history.admitted.get(&encounter).copied();
            let taken = match self.exported(stay, mode) {
                Some(exported) => chart.take_exported(secret, encounter, &exported, as_of),
                None => chart.take(encounter, stay, mode.sent(), as_of),
            };
            if let Some(day) = stay.admitted.filter(|_| reading.redates_removed) {
                chart.redate_removed(encounter, day);
            }
            if chart.history.admitted.get(&encounter) != former_date.as_ref() {
                for copy in keys.known(&stay.encounter) {
                    chart.share_date(encounter, copy);
                }
            }
            if keys.is_erased(encounter) {
                outcome.suppressed += rows_sent;
                outcome.erased_stays.push((self.pseudonym, index));
                continue;
            }
            let taken = match taken {
                Ok(taken) => taken,
                Err(refusal) => {
                    outcome.refused.push((self.pseudonym, index, refusal));
                    continue;
                }
            };
            if mode.is_whole() && chart.stays.contains_key(&encounter) {
                chart.history.visits.insert(encounter, secret.visit(stay));
            }
            let id = self.pseudonym.stay(encounter);
            if chart.stays.contains_key(&encounter) {
                let name = secret.encounter_name(Encounter::of(&stay.encounter));
                chart.history.names.insert(encounter, name);
                let keys = resources.other_keys(self.pseudonym, &stay.encounter, id);
                keys.note_in(&mut chart.history, encounter);
            }
            chart.note_likenesses(secret, encounter, stay);
            let likenesses = Vec::from_iter(chart.likenesses_of(encounter));
            if !likenesses.is_empty() {
                outcome.duplicated.push(Duplicate {
                    patient: self.pseudonym,
                    index,
                    id,
                    copies: Vec::new(),
                    likenesses,
                    namesake: secret.likeness_by_id(stay),
                    is_distinctive: Encounter::of(&stay.encounter).is_distinctive(),
                });
            }
            outcome.stored += taken.rows_changed;
            outcome.unchanged += rows_sent - taken.rows_changed - taken.rows_left_out;
            outcome.values_removed += taken.values_removed;
            if taken.needs_time {
                outcome.needing_time.push((self.pseudonym, index));
            }
            if taken.rows_left_out > 0 || taken.is_date_left_out {
                outcome
                    .left_out
                    .push((self.pseudonym, index, taken.rows_left_out));
            }
        }
        outcome
    }

    /// The keys of the stored or erased stays that have some of the results of a new `stay`. One that the
    /// site may have lost is not new.
    fn overlapping(
        &self,
        stay: &Stay,
        mode: LoadMode,
        chart: &Chart,
        keys: &StayKeys,
    ) -> Vec<u128> {
        let is_new =
            || chart.history.since_loss.is_none() && keys.for_load(&stay.encounter).is_none();
        let sent = self
            .exported(stay, mode)
            .filter(|_| stay.records_that_count() > 0 && is_new());
        let ids = sent.iter().flat_map(|it| &it.provenance.overlapping);
        ids.flat_map(|id| keys.known(id)).collect()
    }

    fn exported<'a>(&'a self, stay: &'a Stay, mode: LoadMode) -> Option<Exported<'a>> {
        let series = self.series.as_ref()?;
        Some(Exported {
            stay,
            provenance: series.stays.get(&stay.encounter)?,
            export_times_ms: &series.times_ms,
            is_vouched_for: mode == LoadMode::ReplaceStays,
        })
    }

    fn rows(&self) -> usize {
        self.stays.iter().map(|stay| stay.rows.len()).sum()
    }
}

/// One way to take a patient's load. While records are missing, a load is tried in several, since only
/// the lost checksum knows how its rows were once stored.
#[derive(Clone)]
struct Reading {
    new_ids: NewIds,
    /// The encounters that are left out.
    barred: BTreeSet<String>,
    /// Whether a table without a time counts as newer than all that the disk has.
    is_newest: bool,
    /// Whether a removed stay takes the date that it is sent with. It keeps its date, so the lost
    /// checksum has one, but a removal may have been sent with another.
    redates_removed: bool,
}

/// How a load spells the encounters of the stays that the site does not have.
#[derive(Clone, Copy, PartialEq, Eq)]
enum NewIds {
    Bare,
    /// With their padding, as earlier releases did.
    AsSent,
    /// Bare, but a lost checksum may have any of the patient's stays with their padding.
    BareForEither,
}

/// What became of a load's rows.
#[derive(Debug, Default)]
pub struct StoredLoad {
    /// New, or corrections.
    pub stored: u64,
    /// Held already.
    pub unchanged: u64,
    /// Of erased patients and stays.
    pub suppressed: u64,
    /// Stored values that a load of whole stays took out.
    pub values_removed: u64,
    /// The whole stays that were refused, each as an index into its patient's stays.
    pub refused: Vec<(Pseudonym, usize, StayRefusal)>,
    /// Likewise the stays of which single rows or the date were left out as outdated, and how many rows.
    pub left_out: Vec<(Pseudonym, usize, u64)>,
    /// Those of them that came without a time, and would have changed what a dated load has sent.
    pub needing_time: Vec<(Pseudonym, usize)>,
    /// The stays that another patient seems to have too.
    pub duplicated: Vec<Duplicate>,
    /// Likewise the stays that are erased.
    pub erased_stays: Vec<(Pseudonym, usize)>,
    /// What the disk now has of each patient who was not suppressed.
    pub holdings: Vec<(Pseudonym, Holding)>,
}

impl StoredLoad {
    /// Counts another part of the same load in.
    pub fn add(&mut self, part: Self) {
        self.stored += part.stored;
        self.unchanged += part.unchanged;
        self.suppressed += part.suppressed;
        self.values_removed += part.values_removed;
        self.refused.extend(part.refused);
        self.left_out.extend(part.left_out);
        self.needing_time.extend(part.needing_time);
        self.duplicated.extend(part.duplicated);
        self.erased_stays.extend(part.erased_stays);
        self.holdings.extend(part.holdings);
    }

    /// How many rows were left out as outdated.
    pub fn rows_left_out(&self) -> u64 {
        self.left_out.iter().map(|&(_, _, rows)| rows).sum()
    }
}

/// A patient's records merged with those on disk.
struct Merged {
    frame: Frame,
    before: Before,
    outcome: StoredLoad,
    needs_writing: bool,
    /// Whether any stay has come with padding since records went missing.
    has_padded_keys: bool,
    /// Whether any stay has a date and no records.
    has_removed_dates: bool,
}

impl Merged {
    fn holding(&self) -> &Holding {
        &self.frame.summary.holding
    }

    /// Whether the same table may count as the newest, which gives `other`. Its rows must be the very
    /// ones that were lost. That makes them newer than an old copy, but older than any load since the loss.
    fn yields_to(&self, other: &Self, secret: &Secret) -> bool {
        let [own, theirs] = [self, other].map(|merged| merged.frame.chart_with_history());
        let kept = BTreeSet::from_iter(theirs.hashes(secret).iter().map(|row| row.hash));
        let mut undone = own.hashes(secret);
        undone.retain(|row| !kept.contains(&row.hash));
        let since_loss = own.history.since_loss;
        self.holding().loss_of(other.holding()).is_some()
            && since_loss.is_some_and(|since| !undone.iter().any(|row| since.has_stated(row)))
    }
}

/// What a load does to the records that are held.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LoadMode {
    /// Each row takes the place of the stored row of its hour, and other hours stay. See
    /// [`Chart::take_rows`] for the rows that are left out.
    Rows,
    /// As [`Self::Rows`], and whatever is then still missing of the patients is given up for good.
    WriteOff,
    /// Each stay takes the place of the stored stay. One that would change a value without showing
    /// that it knows that value's past is refused; see [`Chart::take_stay`] and [`Chart::take_exported`].
    WholeStays,
    /// As [`Self::WholeStays`], but a stay is refused only if it states too early a time.
    ReplaceStays,
    /// The patients bring no stays. Their rival frames are joined, as by any load, and their rows are
    /// set against what was confirmed.
    Compare,
    /// The patients bring no stays, and lose their erased ones as in any load. An erasure waits for
    /// this, so it may use a full disk's slack and reserve, and does not wait for training.
    RemoveErasedStays,
    /// The patients bring no stays. The hospital knows their ids, so they are no longer unexplained.
    Explain,
    /// The patients bring no stays. Those who are unexplained leave the model until that ends.
    Withhold,
}

impl LoadMode {
    /// Whether each stay takes the place of the stored one.
    pub fn is_whole(self) -> bool {
        self.sent() != Sent::Rows
    }

    pub(crate) fn sent(self) -> Sent {
        match self {
            Self::WholeStays => Sent::Whole,
            Self::ReplaceStays => Sent::VouchedFor,
            _ => Sent::Rows,
        }
    }
}

/// Carries out loads, on the threads of their callers.
pub(crate) struct Loader {
    /// Lets one portion at a time read, merge and write, so that two loads of a patient both count.
    turn: Mutex<()>,
    /// Names this process in the holdings that it makes.
    pub run: u64,
    pub visits: Visits,
    pub unique_ids: UniqueIds,
}

impl Loader {
    pub fn new(run: u64) -> Self {
        Self {
            turn: Mutex::default(),
            run,
            visits: Visits::default(),
            unique_ids: UniqueIds::default(),
        }
    }

    /// Returns once the portion that is under way, if any, is in the index.
    pub fn await_portion(&self) {
        drop(self.turn.lock());
    }

    pub fn load(
        &self,
        resources: &Resources,
        scheduler: &mut dyn Intake,
        patients: Vec<Patient>,
        mode: LoadMode,
        as_of: AsOf,
    ) -> Result<StoredLoad, Error> {
        let mut distinct = BTreeMap::<Pseudonym, Patient>::new();
        for patient in patients {
            match distinct.get_mut(&patient.pseudonym) {
                Some(same) => {
                    same.stays.extend(patient.stays);
                    same.barred.extend(patient.barred);
                }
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
                if mode != LoadMode::RemoveErasedStays {
                    scheduler.await_room()?;
                }
                let _turn = self.turn.lock();
                // The patients are distinct, so no merge reads what another changes.
                let shared_rows = rows.min(resources.threads * PART_ROWS);
                let merged = on_threads(&portion, shared_rows, |patient| {
                    self.merge(resources, patient, mode, as_of)
                });
                let written = (merged.into_iter().filter_map(Result::transpose))
                    .collect::<Result<Vec<_>, _>>()
                    .and_then(|merged| write(resources, scheduler, merged, mode, &mut loaded));
                // Even a portion that fails may have found damage, or left bytes to clear away.
                written.inspect_err(|_| scheduler.wake())?;
                (portion, rows) = (Vec::new(), 0);
            }
        }
        // Until all were written, this listed every stay that has a likeness.
        let habit = resources.store.index.read().id_habit();
        for stay in &mut loaded.duplicated {
            stay.find_copies(&resources.store, habit)?;
        }
        loaded.duplicated.retain(|stay| !stay.copies.is_empty());
        Ok(loaded)
    }

    /// Nothing, if a comparison leaves the patient as they are.
    fn merge(
        &self,
        resources: &Resources,
        patient: &Patient,
        mode: LoadMode,
        as_of: AsOf,
    ) -> Result<Option<Merged>, Error> {
        let _turn = resources.turn_to_decode([resources.frame_bytes(patient.pseudonym)]);
        let merge = |reading: &Reading| self.merge_with(resources, patient, reading, mode, as_of);
        let usual = Reading {
            new_ids: NewIds::Bare,
            barred: patient.barred.clone(),
            is_newest: false,
            redates_removed: false,
        };
        let merged = match merge(&usual)? {
            Some(merged) if merged.holding().has_lost() && !patient.stays.is_empty() => merged,
            other => return Ok(other),
        };
        let ends_loss = |reading: &Reading| {
            Ok::<_, Error>(merge(reading)?.filter(|other| {
                !other.holding().has_lost()
                    && (!reading.is_newest || merged.yields_to(other, &resources.secret))
            }))
        };
        // A stay's former key is tried first, since an old copy that returns has it.
        let spellings = match merged.has_padded_keys {
            true => &[NewIds::Bare, NewIds::AsSent, NewIds::BareForEither][..],
            false => &[NewIds::Bare],
        };
        let may_be_newest = as_of.values_ms.is_none() && !merged.outcome.left_out.is_empty();
        let bars = BTreeSet::from([usual.barred, BTreeSet::new()]);
        let ages = BTreeSet::from([false, may_be_newest]);
        let dates = BTreeSet::from([false, merged.has_removed_dates]);
        let readings = iproduct!(&dates, bars.iter().rev(), &ages, spellings);
        for (&redates_removed, barred, &is_newest, &new_ids) in readings.skip(1) {
            let mut reading = Reading {
                new_ids,
                barred: barred.clone(),
                is_newest,
                redates_removed,
            };
            let Some(mut whole) = ends_loss(&reading)? else {
                continue;
            };
            // Only the barred stays that the checksum needs come back.
            for encounter in &patient.barred - barred {
                let mut stricter = reading.clone();
                stricter.barred.insert(encounter);
                if stricter.barred != patient.barred
                    && let Some(other) = ends_loss(&stricter)?
                {
                    (reading, whole) = (stricter, other);
                }
            }
            return Ok(Some(whole));
        }
        Ok(Some(merged))
    }

    fn merge_with(
        &self,
        resources: &Resources,
        patient: &Patient,
        reading: &Reading,
        mode: LoadMode,
        as_of: AsOf,
    ) -> Result<Option<Merged>, Error> {
        let Resources { store, secret, .. } = resources;
        let pseudonym = patient.pseudonym;
        let confirmed = patient.confirmed.as_ref();
        let mut stored = Stored::read(resources, pseudonym, confirmed)?;
        let history = &stored.chart.history;
        let (former_digest, former_loss) = (history.digest(), history.since_loss.clone());
        let stated_ms = as_of.values_ms.max(as_of.labels_ms);
        let former_times = stated_ms.map(|_| history.digest_of_times());
        let last = stored.notes.clone().or_else(|| {
            let frameless = store.index.read().frameless.get(&pseudonym).cloned();
            Some((frameless?, Corrections::default()))
        });
        stored.note_loss(last.as_ref().map(|(holding, _)| holding), confirmed);
        let Stored {
            in_use: old,
            unreadable,
            has_rivals,
            mut chart,
            ..
        } = stored;
        // While records are missing, the loads that bring them back may be of any age.
        let is_whole = |(own, _): &(Holding, _)| !own.lacks(confirmed.unwrap_or(own));
        if !patient.stays.is_empty() && stored.notes.as_ref().is_some_and(is_whole) {
            chart.assume_forgotten_time();
        }
        chart.is_overruled = reading.is_newest;
        let keys = StayKeys::of(resources, pseudonym, [&chart]);
        let outcome = patient.enter_into(&mut chart, resources, &keys, reading, mode, as_of);
        let with_erased_stays = drop_erased_stays(&mut chart, secret, |key| keys.is_erased(key));
        let is_erased =
            |row: &RowHash| keys.is_erased(row.stay) || keys.is_erased(date_key(row.stay));
        stored.disputed.retain(|row| !is_erased(row));
        resources.stays_aside.apply(pseudonym, &mut chart);

        let (after, write_off) = (chart.hashes(secret), mode == LoadMode::WriteOff);
        match (as_of.values_ms, mode.sent()) {
            (Some(time_ms), _) => chart.vouch_for_changes(time_ms),
            (None, _) if chart.history.forgotten_ms.is_some() => {
                chart.doubt_changes(&stored.before, &after)
            }
            (None, Sent::VouchedFor) => chart.vouch_for_changes(u64::MAX),
            (None, _) => {}
        }
        let rows_of = |hours: &BTreeSet<(u128, u32)>| {
            let is_listed = |row: &RowHash| hours.contains(&(row.stay, row.hour));
            Vec::from_iter(after.iter().copied().filter(is_listed))
        };
        let settled = chart.history.disputes.take_settled();
        let (notes, given_up) = Load {
            run: self.run,
            confirmed: confirmed.cloned(),
            last,
            joined: &stored.joined,
            found: stored.found.as_ref(),
            before: &stored.before,
            after: &after,
            with_erased_stays: &with_erased_stays,
            lists_more_hours: chart.history.since_loss != former_loss,
            has_hours_new_to_run: chart.has_hours_new_to(self.run),
            later_time_ms: stated_ms
                .filter(|_| Some(chart.history.digest_of_times()) != former_times),
            erased_stays: &Vec::from_iter(chart.history.erased_stays.values().copied()),
            is_outdated: as_of.values_ms.is_some() && as_of.values_ms < chart.history.forgotten_ms,
            doubtful_corrections: &chart.doubtful_corrections(secret),
            other_keys: &match reading.new_ids {
                NewIds::BareForEither => chart.other_keys(secret),
                _ => Vec::new(),
            },
            disputed: &stored.disputed,
            settled: &settled,
            unvouched: &rows_of(&chart.history.unvouched),
            given_up: &rows_of(&(&chart.history.given_up & &chart.history.unvouched)),
            missed: chart.history.since_loss.as_ref().map(|since| &since.missed),
            write_off,
            withhold: match mode {
                LoadMode::Explain => Some(false),
                LoadMode::Withhold => Some(chart.history.is_unexplained),
                _ => (!patient.stays.is_empty()).then_some(false),
            },
        }
        .holding_and_given_up();
        chart.history.given_up = given_up.iter().map(|row| (row.stay, row.hour)).collect();
        chart.sign(notes.0.stamp(), self.run, as_of);
        if notes.0.is_whole() {
            chart.end_loss();
            chart.history.forgotten_ms.take_if(|_| write_off);
        }
        // A frame that is only old keeps its holding, so that a newer one which turns up later still
        // descends from it.
        let may_join = has_rivals && unreadable.is_none();
        let is_only_old = !notes.0.is_whole()
            || Option::zip(old.as_ref(), confirmed).is_some_and(|(old, confirmed)| {
                old.summary.holding.may_precede_write_off(confirmed)
            });
        // Only its holding can withhold a frame from training, so an old one must take that on.
        let is_withheld = old.as_ref().map(|old| old.summary.holding.is_withheld());
        let must_change = unreadable.is_none() && is_withheld == Some(!notes.0.is_withheld());
        if mode == LoadMode::Compare && is_only_old && !may_join && !must_change {
            let old = old.filter(|_| !has_rivals);
            return Ok(old.and_then(|old| with_given_up(resources, old, chart.history.given_up)));
        }
        if let Some(file) = unreadable {
            // Only a load that brings every row back may take the place of records that may be sound.
            if notes.0.has_lost() {
                return Err(tamsin_store::Error::Unreadable(file).into());
            } else if write_off {
                store.index.write().give_up(pseudonym);
            }
        }
        let is_empty = after.is_empty();
        // The frame of a patient with very many stays needs this memory.
        drop((after, with_erased_stays, keys, stored.before));
        let frame = store.frame(pseudonym, &chart, &notes);
        if is_empty {
            store
                .index
                .write()
                .frameless
                .insert(pseudonym, frame.summary.holding.clone());
        }
        let is_held = old.as_ref().is_some_and(|old| old.summary == frame.summary)
            && chart.history.digest() == former_digest
            && !has_rivals
            && store.is_fully_held(pseudonym);
        // A patient whose last stay is erased keeps an empty frame, whose holding shows that no record
        // was lost.
        let needs_frame = !is_empty || old.is_some() || has_rivals;
        Ok(Some(Merged {
            frame,
            before: old.map_or(Before::Nothing, Before::Records),
            outcome,
            needs_writing: !is_held && needs_frame,
            has_padded_keys: !chart.history.padded_keys.is_empty(),
            has_removed_dates: (chart.history.admitted.keys())
                .any(|it| !chart.stays.contains_key(it)),
        }))
    }
}

/// The `old` frame with just these `hours` kept from training, unless it is so already.
fn with_given_up(
    resources: &Resources,
    old: Frame,
    hours: BTreeSet<(u128, u32)>,
) -> Option<Merged> {
    let mut chart = old.chart_with_history();
    if chart.history.given_up == hours {
        return None;
    }
    chart.history.given_up = hours;
    Some(Merged {
        frame: resources.store.frame(old.pseudonym, &chart, &old.notes()),
        before: Before::Records(old),
        outcome: StoredLoad::default(),
        needs_writing: true,
        has_padded_keys: false,
        has_removed_dates: false,
    })
}

/// Takes the erased stays out of a chart. Returns the hashes that it had with them, if it had any.
fn drop_erased_stays(
    chart: &mut Chart,
    secret: &Secret,
    is_erased: impl Fn(u128) -> bool,
) -> Vec<RowHash> {
    let mut erased = chart.known_stays();
    erased.retain(|&encounter| is_erased(encounter));
    if erased.is_empty() {
        return Vec::new();
    }
    let hashes = chart.hashes(secret);
    for encounter in erased {
        chart.forget_stay(encounter);
        let is_its = |row: &RowHash| [encounter, date_key(encounter)].contains(&row.stay);
        let rows = Vec::from_iter(hashes.iter().copied().filter(is_its));
        chart
            .history
            .erased_stays
            .insert(encounter, Checksum::of(&rows));
    }
    hashes
}

fn write(
    resources: &Resources,
    scheduler: &mut dyn Intake,
    merged: Vec<Merged>,
    mode: LoadMode,
    loaded: &mut StoredLoad,
) -> Result<(), Error> {
    resources.store.clear_leftovers()?;
    let changed = || merged.iter().filter(|merged| merged.needs_writing);
    if changed().next().is_some() {
        let befores: BTreeMap<Pseudonym, &Before> = changed()
            .map(|merged| (merged.frame.pseudonym, &merged.before))
            .collect();
        let frames = Vec::from_iter(changed().map(|merged| merged.frame.clone()));
        let remove_stays = mode == LoadMode::RemoveErasedStays;
        if !remove_stays {
            resources.store.ensure_room_for(&frames)?;
        }
        resources.store.append(frames, remove_stays, |entries| {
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
        })?;
    }
    let index = resources.store.index.read();
    for Merged { frame, outcome, .. } in merged {
        if index.suppressed.contains(&frame.pseudonym) {
            loaded.suppressed +=
                outcome.suppressed + outcome.stored + outcome.unchanged + outcome.rows_left_out();
        } else {
            loaded.add(outcome);
            loaded
                .holdings
                .push((frame.pseudonym, frame.summary.holding));
        }
    }
    Ok(())
}
