//! Taking in records, and noticing when the disk has lost some.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tamsin_protocol::{Answer, CALL_PATIENTS_MAX, Pseudonym, Query};
use tamsin_records::{Batch, PATIENT_RECORDS_MAX, Row, Series, Stay};
use tamsin_site_rules::{ClientRequest, Outcome};
use tamsin_unlearn::{AsOf, Engine, LoadMode, Patient, Scrub, StayRefusal, StoredLoad};

use crate::arriving::Arrival;
use crate::returning::{Barred, Bars, Returned, with_permanent_system};
use crate::work::spawn_blocking;
use crate::{Error, Site};

/// The average pace of the scrub, in each copy of the records.
const SCRUB_BYTES_PER_SECOND: u64 = 256 << 10;
const SCRUB_PAUSE_MIN: Duration = Duration::from_secs(2);
/// How long the reply to a stay's erasure waits for its patient's new checksum.
const REWRITE_PATIENCE: Duration = Duration::from_secs(5);

/// What became of the rows of a load.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LoadCounts {
    /// New or corrected.
    pub stored: u64,
    /// Held already.
    pub unchanged: u64,
    /// Of erased patients and stays.
    pub suppressed: u64,
    /// Older than what the site has.
    pub left_out: u64,
    /// The first row, counted from 1, of each stay that has such a row, or such a date of admission.
    pub stays_left_out: Vec<u64>,
    /// Those of them that came without a time, and would have changed what a dated load has sent.
    pub stays_needing_as_of: Vec<u64>,
    /// The first row of each stay that another patient seems to have too.
    pub stays_duplicated: Vec<u64>,
    /// The id of each stay that another patient seems to have too, with that of the copy.
    pub copies: Vec<[Pseudonym; 2]>,
    /// The stays that were not kept out, although they match one that is erased under a linked id.
    pub returned: Vec<Returned>,
    /// Stored values that a load of whole stays took out.
    pub values_removed: u64,
    /// The first row, counted from 1, of each whole stay that was refused.
    pub refused: Vec<u64>,
    /// Those of `refused` or `stays_left_out` whose encounter is or was stored under another patient.
    pub under_another_patient: Vec<u64>,
    /// Those of `refused` whose values or labels are older than the stored ones.
    pub outdated: Vec<u64>,
    /// Those of `refused` whose results are stored under another of the patient's encounters.
    pub overlapping: Vec<u64>,
}

impl LoadCounts {
    /// `sent` has how many records of each patient the request had. `stays` has the first row and the
    /// number of records of each of their stays.
    fn of(
        loaded: &StoredLoad,
        mut sent: BTreeMap<Pseudonym, u64>,
        stays: &BTreeMap<Pseudonym, Vec<(u64, u64)>>,
    ) -> Self {
        let erased = loaded.erased_stays.iter();
        let of_erased_stays: u64 = erased
            .map(|(pseudonym, stay)| stays[pseudonym][*stay].1)
            .sum();
        let kept = loaded.holdings.iter();
        let held: u64 = kept
            .filter_map(|(pseudonym, _)| sent.remove(pseudonym))
            .sum();
        Self {
            stored: loaded.stored,
            unchanged: held - of_erased_stays - loaded.stored - loaded.rows_left_out(),
            left_out: loaded.rows_left_out(),
            suppressed: of_erased_stays + sent.values().sum::<u64>(),
            values_removed: loaded.values_removed,
            copies: (loaded.duplicated.iter())
                .flat_map(|stay| stay.copies.iter().map(|&copy| [stay.id, copy]))
                .collect(),
            ..Self::default()
        }
    }
}

impl Site {
    /// Refuses a batch that [`Self::load`] would refuse for one of its `patients`, and changes nothing.
    pub async fn check_load(&self, batch: Batch, patients: &[Pseudonym]) -> Result<(), Error> {
        self.refuse_stays_of_standby(&batch)?;
        let mut stays: BTreeMap<Pseudonym, Vec<Stay>> = BTreeMap::new();
        for (&patient, stay) in std::iter::zip(patients, batch.stays) {
            stays.entry(patient).or_default().push(stay);
        }
        self.limit_patients(&stays).await?;
        let new = patients.iter().filter(|&&id| self.engine.records(id) == 0);
        for some in Vec::from_iter(new.copied()).chunks(CALL_PATIENTS_MAX) {
            match self.ask(Query::Unclaimed(some.to_vec())).await {
                Ok(Answer::Unclaimed(numbers)) if numbers.is_empty() => {}
                Ok(Answer::Unclaimed(numbers)) => return Err(Error::Unclaimed(numbers)),
                // A hub of the previous release refuses no number.
                Err(Error::NotFound) => {}
                other => return Err(other?.into()),
            }
        }
        Ok(())
    }

    /// Stores records, and returns once they and the ledger's note of them are durable.
    /// `pseudonyms` has one for each stay, from [`Site::identify`].
    pub async fn load(
        &self,
        batch: Batch,
        pseudonyms: Vec<Pseudonym>,
        as_of: AsOf,
    ) -> Result<LoadCounts, Error> {
        self.refuse_stays_of_standby(&batch)?;
        let mut patients: BTreeMap<Pseudonym, Vec<Stay>> = BTreeMap::new();
        let mut sent: BTreeMap<Pseudonym, u64> = BTreeMap::new();
        // For each of a patient's stays, its first row in the request and how many rows it has.
        let mut stay_rows: BTreeMap<Pseudonym, Vec<(u64, u64)>> = BTreeMap::new();
        let places = std::iter::zip(batch.first_rows(), batch.rows_sent());
        let _turn = match self.config.unique_encounter_ids {
            true => Some(self.whole_stays_turn.lock().await),
            false => None,
        };
        let Bars {
            revivals,
            barred,
            returned,
        } = self.bar(&pseudonyms, &batch.stays, false).await?;
        let copies = self.second_copies(&pseudonyms, &batch.stays, &revivals, false);
        let copies = copies.await?;
        let (mut kept_out, mut refused, mut duplicated) = (0, Vec::new(), BTreeSet::new());
        let stays = std::iter::zip(pseudonyms, batch.stays);
        for (index, ((pseudonym, stay), (first_row, rows))) in stays.zip(places).enumerate() {
            if revivals[index] {
                kept_out += rows;
                continue;
            }
            if copies.refused.contains(&index) {
                // The stored copy may be this patient's, so their erasure must reach this site.
                patients.entry(pseudonym).or_default();
                refused.push((first_row, rows));
                continue;
            }
            duplicated.extend(copies.stored.contains(&index).then_some(first_row));
            *sent.entry(pseudonym).or_default() += rows;
            stay_rows
                .entry(pseudonym)
                .or_default()
                .push((first_row, rows));
            patients.entry(pseudonym).or_default().push(stay);
        }
        let loaded = self.store(patients, barred, LoadMode::Rows, as_of).await?;
        let mut counts = LoadCounts::of(&loaded, sent, &stay_rows);
        counts.suppressed += kept_out;
        counts.returned = returned;
        for (pseudonym, stay, _) in loaded.left_out {
            counts.stays_left_out.push(stay_rows[&pseudonym][stay].0);
        }
        for (pseudonym, stay) in loaded.needing_time {
            let (first_row, _) = stay_rows[&pseudonym][stay];
            counts.stays_needing_as_of.push(first_row);
        }
        for stay in loaded.duplicated {
            duplicated.insert(stay_rows[&stay.patient][stay.index].0);
        }
        counts.stays_duplicated = duplicated.into_iter().collect();
        counts.copies.extend(copies.pairs);
        for (first_row, rows) in refused {
            counts.left_out += rows;
            counts.stays_left_out.push(first_row);
            counts.under_another_patient.push(first_row);
        }
        counts.stays_left_out.sort_unstable();
        counts.stays_needing_as_of.sort_unstable();
        Ok(counts)
    }

    /// As [`Self::load`], but each stay takes the place of the stored one, or is refused.
    pub async fn load_whole(
        &self,
        mut batch: Batch,
        pseudonyms: Vec<Pseudonym>,
        mut series: Option<Series>,
        mode: LoadMode,
        as_of: AsOf,
    ) -> Result<LoadCounts, Error> {
        self.refuse_stays_of_standby(&batch)?;
        // Encounters are compared within a system, however its name was spelt.
        let systems = self.known_systems();
        for stay in &mut batch.stays {
            stay.patient = with_permanent_system(&systems, &stay.patient);
        }
        let _turn = self.whole_stays_turn.lock().await;
        let Bars {
            revivals,
            barred,
            returned,
        } = self.bar(&pseudonyms, &batch.stays, true).await?;
        let copies = self.second_copies(&pseudonyms, &batch.stays, &revivals, true);
        let copies = copies.await?;
        let mut kept_out = 0;
        for (stay, _) in batch
            .stays
            .iter_mut()
            .zip(revivals)
            .filter(|&(_, revives)| revives)
        {
            // A whole stay without rows leaves no trace in a chart that lacks it.
            kept_out += stay.records_that_count();
            stay.rows.clear();
            if let Some(series) = &mut series {
                series.stays.remove(&stay.encounter);
            }
        }
        let (engine, first_rows) = (Arc::clone(&self.engine), batch.first_rows());
        let stays = Vec::from_iter(pseudonyms.into_iter().zip(batch.stays));
        let (taken, stays) = spawn_blocking(move || (engine.claim_visits(&stays), stays))
            .await
            .map_err(|_| Error::stopping())?;
        let mut taken = taken?;
        copies.refused.iter().for_each(|&place| taken[place] = true);

        let mut patients: BTreeMap<Pseudonym, Vec<Stay>> = BTreeMap::new();
        // For each of a patient's stays, its first row in the request and how many records it has.
        let mut places: BTreeMap<Pseudonym, Vec<(u64, u64)>> = BTreeMap::new();
        let mut sent: BTreeMap<Pseudonym, u64> = BTreeMap::new();
        let mut under_another_patient = Vec::new();
        for (((pseudonym, stay), row), is_taken) in stays.into_iter().zip(first_rows).zip(taken) {
            if is_taken {
                under_another_patient.push(row);
                continue;
            }
            let records = stay.records_that_count();
            *sent.entry(pseudonym).or_default() += records;
            places.entry(pseudonym).or_default().push((row, records));
            patients.entry(pseudonym).or_default().push(stay);
        }
        // Enrolling says that the site may hold something of a patient, so it takes a value, sent or
        // stored, or a removal. The site must remember a removal even if it never had the values.
        patients.retain(|&patient, stays| {
            let says_something =
                |stay: &Stay| stay.rows.iter().any(Row::has_values) || stay.takes_values_back();
            mode == LoadMode::ReplaceStays
                || stays.iter().any(says_something)
                || self.engine.holding(patient).is_some()
        });

        let series = series.map(Arc::new);
        let loaded = self
            .store_series(patients, barred, series, mode, as_of)
            .await?;
        let mut counts = LoadCounts::of(&loaded, sent, &places);
        counts.suppressed += kept_out;
        counts.returned = returned;
        for (pseudonym, stay, refusal) in loaded.refused {
            let (row, records) = places[&pseudonym][stay];
            counts.refused.push(row);
            counts.unchanged -= records;
            match refusal {
                StayRefusal::Outdated => counts.outdated.push(row),
                StayRefusal::Overlapping => counts.overlapping.push(row),
                StayRefusal::Blind => {}
            }
        }
        let duplicated = loaded.duplicated.iter();
        counts.stays_duplicated = duplicated
            .map(|it| places[&it.patient][it.index].0)
            .collect();
        counts.stays_duplicated.sort_unstable();
        counts.overlapping.sort_unstable();
        counts.refused.extend(&under_another_patient);
        counts.refused.sort_unstable();
        counts.outdated.sort_unstable();
        counts.under_another_patient = under_another_patient;
        Ok(counts)
    }

    /// The patients of whom the site lacks a row or a correction that it acknowledged, or cannot
    /// tell.
    pub async fn missing(&self) -> Result<BTreeSet<Pseudonym>, Error> {
        let engine = Arc::clone(&self.engine);
        let missing = self
            .with_rules(move |rules| rules.missing(|pseudonym| engine.holding(pseudonym)))
            .await?;
        missing
            .ok_or_else(|| Error::unavailable("this site needs the ledger to tell what it lacks"))
    }

    /// Whether the site lost its disks together with the ledger, and so may lack anyone's records.
    pub async fn has_unknown_loss(&self) -> Result<bool, Error> {
        self.with_rules(|rules| rules.has_unknown_loss()).await
    }

    /// Gives up whatever the site may still lack of that loss.
    pub async fn write_off_unknown_loss(&self) -> Result<(), Error> {
        self.done(ClientRequest::WriteOffUnknownLoss).await
    }

    /// Gives up for good what is missing of these patients. Says how many lacked
    /// something.
    pub async fn write_off(&self, pseudonyms: BTreeSet<Pseudonym>) -> Result<usize, Error> {
        if self.with_rules(|rules| rules.is_removed()).await? {
            return self.write_off_here(Vec::from_iter(pseudonyms)).await;
        }
        self.rewrite(pseudonyms, LoadMode::WriteOff).await
    }

    /// Carries out a load that brings no stays. Says how many of the patients are not erased.
    pub(crate) async fn rewrite(
        &self,
        patients: BTreeSet<Pseudonym>,
        mode: LoadMode,
    ) -> Result<usize, Error> {
        let patients = patients.into_iter().map(|patient| (patient, Vec::new()));
        let stored = self.store(patients.collect(), Barred::new(), mode, AsOf::default());
        Ok(stored.await?.holdings.len())
    }

    /// The ledger takes no checksum from a removed hospital, so only its own disk notes a write-off.
    async fn write_off_here(&self, pseudonyms: Vec<Pseudonym>) -> Result<usize, Error> {
        let mut count = 0;
        for some in pseudonyms.chunks(CALL_PATIENTS_MAX) {
            let some = some.to_vec();
            let enrolled = self.with_rules(move |rules| rules.enrolled(&some)).await?;
            let patients = enrolled.into_iter().map(|(pseudonym, confirmed)| Patient {
                pseudonym,
                stays: Vec::new(),
                barred: BTreeSet::new(),
                series: None,
                confirmed,
            });
            let patients = Vec::from_iter(patients);
            let written = self.write(patients, LoadMode::WriteOff, AsOf::default());
            let holdings = written.await?.holdings;
            count += holdings.len();
            self.done(ClientRequest::ConfirmHere(holdings)).await?;
        }
        Ok(count)
    }

    async fn write(
        &self,
        enrolled: Vec<Patient>,
        mode: LoadMode,
        as_of: AsOf,
    ) -> Result<StoredLoad, Error> {
        let (engine, entered) = (Arc::clone(&self.engine), self.loads.enter().await);
        let loading = spawn_blocking(move || {
            let _entered = entered;
            engine.load_as(mode, as_of, enrolled)
        });
        Ok(loading.await.map_err(|_| Error::stopping())??)
    }

    /// Takes these stays, whose erasures are accepted, out of the checksums that the ledger has of their
    /// patients. If the disk were lost before that, no resend without the stays would end the alarm.
    ///
    /// The engine does the same by itself, so this waits only briefly, and a failure does no harm.
    pub(crate) async fn confirm_without(&self, stays: &[Pseudonym]) {
        let patients = self.engine.patients_of_stays(stays).into_iter();
        let patients = patients.map(|patient| (patient, Vec::new())).collect();
        let site = self.clone();
        let rewriting = tokio::spawn(async move {
            site.store(
                patients,
                Barred::new(),
                LoadMode::RemoveErasedStays,
                AsOf::default(),
            )
            .await
        });
        _ = tokio::time::timeout(REWRITE_PATIENCE, rewriting).await;
    }

    /// Refuses a load that would take a patient past the limit. One who is past it already can
    /// still be corrected.
    async fn limit_patients(
        &self,
        patients: &BTreeMap<Pseudonym, Vec<Stay>>,
    ) -> Result<Arrival<'_>, Error> {
        let mut arrival = self.rows_arriving.begin();
        for (&pseudonym, stays) in patients {
            let sent: usize = stays.iter().map(|stay| stay.rows.len()).sum();
            // In this order, another load's rows are counted at least once.
            let arriving = arrival.add(pseudonym, sent);
            let held = self.engine.records(pseudonym) as usize;
            if held + arriving + sent <= PATIENT_RECORDS_MAX {
                continue;
            }
            let hours = |stay: &Stay| {
                let hours = stay.rows.iter().map(|row| row.hour);
                (stay.encounter.clone(), hours.collect())
            };
            let (engine, hours) = (
                Arc::clone(&self.engine),
                Vec::from_iter(stays.iter().map(hours)),
            );
            let added = spawn_blocking(move || engine.count_new_hours(pseudonym, hours)).await;
            let added = added.map_err(|_| Error::stopping())??;
            if added > 0 && held + added > PATIENT_RECORDS_MAX {
                // An erased patient's rows are dropped, however many they are.
                if let [Some(_)] = self.lookup(vec![pseudonym]).await?[..] {
                    continue;
                }
                return Err(Error::TooMuch(format!(
                    "one patient may have at most {PATIENT_RECORDS_MAX} records at a hospital, so \
                     nothing was stored; check that the patient's id is no placeholder"
                )));
            } else if added > 0 && held + arriving + added > PATIENT_RECORDS_MAX {
                let reason = "other loads of a patient with very many records are under way";
                return Err(Error::unavailable(reason));
            }
        }
        Ok(arrival)
    }

    /// Enrols, writes and confirms. The result has a holding for each patient who is not erased.
    /// It does not count the rows of those whom the ledger would not enrol.
    async fn store(
        &self,
        patients: BTreeMap<Pseudonym, Vec<Stay>>,
        barred: Barred,
        mode: LoadMode,
        as_of: AsOf,
    ) -> Result<StoredLoad, Error> {
        self.store_series(patients, barred, None, mode, as_of).await
    }

    /// The same for stays that may have come from a `series` of exports.
    async fn store_series(
        &self,
        mut patients: BTreeMap<Pseudonym, Vec<Stay>>,
        mut barred: Barred,
        series: Option<Arc<Series>>,
        mode: LoadMode,
        as_of: AsOf,
    ) -> Result<StoredLoad, Error> {
        let _arrival = self.limit_patients(&patients).await?;
        let mut total = StoredLoad::default();
        while !patients.is_empty() {
            let pseudonyms: Vec<Pseudonym> =
                patients.keys().copied().take(CALL_PATIENTS_MAX).collect();
            // Enrolments go in the recovery log, whose reserve is for erasures.
            if pseudonyms
                .iter()
                .any(|&pseudonym| self.engine.holding(pseudonym).is_none())
            {
                self.engine.ensure_room()?;
            }
            let enrolled = match self.run(ClientRequest::Enrol(pseudonyms.clone())).await? {
                Outcome::Enrolled(enrolled) => enrolled,
                Outcome::Reply(reply) => return Err(reply.into()),
            };
            let enrolled: Vec<Patient> = (enrolled.into_iter())
                .filter_map(|(pseudonym, confirmed)| {
                    Some(Patient {
                        pseudonym,
                        stays: patients.remove(&pseudonym)?,
                        barred: barred.remove(&pseudonym).unwrap_or_default(),
                        series: series.clone(),
                        confirmed,
                    })
                })
                .collect();
            // The others are erased.
            pseudonyms
                .iter()
                .for_each(|pseudonym| drop(patients.remove(pseudonym)));

            let loaded = self.write(enrolled, mode, as_of).await?;
            let confirmation = ClientRequest::Confirm(loaded.holdings.clone());
            self.done(confirmation).await?;
            total.add(loaded);
        }
        Ok(total)
    }
}

/// Reads all the records over and over, slowly.
pub(crate) async fn scrub(engine: Arc<Engine>) {
    let (mut scrub, mut pause) = (Scrub::default(), SCRUB_PAUSE_MIN);
    loop {
        tokio::time::sleep(pause).await;
        let engine = Arc::clone(&engine);
        let Ok((read, next)) = spawn_blocking(move || (engine.scrub(&mut scrub), scrub)).await
        else {
            return;
        };
        let bytes = read
            .inspect_err(|error| tracing::warn!(%error, "cannot scrub the records"))
            .unwrap_or(0);
        (scrub, pause) = (
            next,
            SCRUB_PAUSE_MIN.max(Duration::from_secs(bytes / SCRUB_BYTES_PER_SECOND)),
        );
    }
}
