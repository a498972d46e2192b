//! The patients whom the ward knows: whose message each one is, merges, and forgetting.

use std::collections::{BTreeSet, HashMap};
use std::io;
use std::path::Path;
use std::sync::Arc;

use rayon::prelude::*;
use tamsin_fhir::Mapping;

use crate::alerting::Alerting;
use crate::event::{Event, Identifier, Millis, Place, agree, now};
use crate::files::{Folder, Key, Record, Unlinked, Unsynced};
use crate::forgetting::{self, Due};
use crate::hl7::fault::{Code, Fault};
use crate::monitors::Monitors;
use crate::patient::Patient;
use crate::registration::{Objection, Registration};
use crate::visits::{Evidence, Visit};

const PATIENTS_MAX: usize = 100_000;

/// What a patient can be looked up by.
#[derive(PartialEq, Eq, Hash)]
enum Handle {
    Id(String),
    Bed(Place),
}

impl Handle {
    fn bed(place: &Place) -> Self {
        Self::Bed(place.without_facility())
    }

    fn all_of(patient: &Patient) -> impl Iterator<Item = Self> {
        let bed = patient
            .registration
            .visits
            .current()
            .map(|visit| Self::bed(visit.place()));
        let Registration {
            person, retired, ..
        } = &patient.registration;
        (person.ids.iter().chain(retired))
            .map(|id| Self::Id(id.value.clone()))
            .chain(bed)
    }
}

/// An event that is in its patient's file.
pub struct Recorded {
    pub key: Key,
    pub file: Unsynced,
    /// Why its results are no part of the stay. A later message may change that.
    pub objection: Option<Objection>,
}

pub struct Census {
    folder: Folder,
    mapping: Arc<Mapping>,
    patients: HashMap<Key, Patient>,
    index: HashMap<Handle, BTreeSet<Key>>,
    monitors: Monitors,
    /// Files that are to be overwritten, which is too slow to do while others wait for the census.
    pub unlinked: Vec<Unlinked>,
}

impl Census {
    /// If the folder was last in use more than `absence_max` ago, every stay gets a warning.
    pub fn open(path: &Path, mapping: Arc<Mapping>, absence_max: Millis) -> anyhow::Result<Self> {
        let (folder, keys) = Folder::open(path)?;
        if !folder.was_in_use_within(absence_max) {
            let note = |&key| folder.append(key, &Record::Gap(now()))?.sync();
            keys.par_iter().try_for_each(note)?;
        }
        let read = |key| Ok((key, Patient::read(&folder, key, &mapping)?));
        let patients: Vec<_> = keys.into_par_iter().map(read).collect::<io::Result<_>>()?;
        let mut census = Self {
            folder,
            mapping,
            patients: HashMap::new(),
            index: HashMap::new(),
            monitors: Monitors::default(),
            unlinked: Vec::new(),
        };
        if patients.iter().any(|(_, it)| it.has_results_without_id) {
            census.monitors.forget(now());
        }
        for (key, patient) in patients {
            census.insert(key, patient);
        }
        let absorbed = census
            .patients
            .values()
            .flat_map(|patient| patient.absorbed.clone());
        for key in Vec::from_iter(absorbed.filter(|key| census.patients.contains_key(key))) {
            census.remove(key)?;
        }
        Ok(census)
    }

    pub fn patients(&self) -> &HashMap<Key, Patient> {
        &self.patients
    }

    /// The patient with this key, if their stay is in progress.
    pub fn present(&self, key: Key) -> Option<&Patient> {
        self.patients
            .get(&key)
            .filter(|patient| patient.is_present())
    }

    fn insert(&mut self, key: Key, patient: Patient) {
        self.drop_from_memory(key);
        for handle in Handle::all_of(&patient) {
            self.index.entry(handle).or_default().insert(key);
        }
        self.patients.insert(key, patient);
    }

    fn drop_from_memory(&mut self, key: Key) {
        for handle in self.patients.remove(&key).iter().flat_map(Handle::all_of) {
            if self
                .index
                .get_mut(&handle)
                .is_some_and(|keys| keys.remove(&key) && keys.is_empty())
            {
                self.index.remove(&handle);
            }
        }
    }

    fn reread(&mut self, key: Key) -> io::Result<()> {
        let patient = Patient::read(&self.folder, key, &self.mapping)?;
        self.insert(key, patient);
        Ok(())
    }

    fn remove(&mut self, key: Key) -> io::Result<()> {
        self.unlinked.push(self.folder.remove(key)?);
        self.drop_from_memory(key);
        Ok(())
    }

    fn under(&self, handle: Handle) -> impl Iterator<Item = (Key, &Patient)> {
        let keys = self.index.get(&handle).into_iter().flatten();
        keys.map(|key| (*key, &self.patients[key]))
    }

    /// The patients whom these ids name best, by the ids that `of` gives of each.
    fn named(&self, ids: &[Identifier], of: fn(&Registration) -> &[Identifier]) -> BTreeSet<Key> {
        let mut matches = Vec::new();
        for id in ids {
            for (key, patient) in self.under(Handle::Id(id.value.clone())) {
                let known = of(&patient.registration).iter();
                matches.extend(known.filter_map(|known| Some((likeness(id, known)?, key))));
            }
        }
        let best = matches.iter().map(|(likeness, _)| *likeness).max();
        matches.retain(|(likeness, _)| Some(*likeness) == best);
        matches.into_iter().map(|(_, key)| key).collect()
    }

    /// The one patient who has these ids now, if any. They stand in the given field.
    fn bearer(
        &self,
        ids: &[Identifier],
        segment: &str,
        field: usize,
    ) -> Result<Option<Key>, Fault> {
        let keys = self.named(ids, |known| &known.person.ids);
        if keys.len() > 1 {
            let reason = "several patients have this id; give its assigning authority";
            return Err(Fault::in_field(segment, field, Code::DuplicateKey, reason));
        }
        Ok(keys.first().copied())
    }

    /// The patients who had these ids before a merge.
    fn former_bearers(&self, ids: &[Identifier]) -> BTreeSet<Key> {
        self.named(ids, |known| &known.retired)
    }

    /// The survivor of a merge and the patient whom it retires, as far as the ward knows them.
    fn parties(&self, merge: &Event) -> Result<(Option<Key>, Option<Key>), Fault> {
        let survivor = self.bearer(&merge.person.ids, "PID", 3)?;
        let former = self.former_bearers(&merge.person.ids);
        let has_had_it = |key: &Key| self.patients[key].merges.contains(&merge.digest);
        match survivor.into_iter().chain(former).find(has_had_it) {
            Some(key) => Ok((Some(key), None)),
            None => Ok((survivor, self.bearer(&merge.retired, "MRG", 1)?)),
        }
    }

    /// Whose event it is, if the ward knows them. A retired id may be a stranger's own, so it names its
    /// former bearer only together with their visit or their bed.
    fn addressee(&mut self, event: &Event) -> Result<Option<Key>, Fault> {
        let bearer = self.bearer(&event.person.ids, "PID", 3)?;
        let mut former = self.former_bearers(&event.person.ids);
        former.retain(|&key| Some(key) != bearer);
        if former.is_empty() {
            return Ok(bearer);
        }
        let registration = |key: &Key| &self.patients[key].registration;
        let mut confirmed = Vec::from_iter(bearer.iter().chain(&former).copied());
        confirmed.retain(|key| registration(key).is_confirmed_by(event));
        let is_strangers = former
            .iter()
            .all(|key| registration(key).was_born_otherwise(event));
        let is_placed = !event.setting.visit.is_empty() || event.setting.bed.is_some();
        let is_admitted = |key| {
            let visit = registration(key).visits.current();
            visit.is_some_and(|visit| visit.evidence > Evidence::Results)
        };
        let outcome = match &confirmed[..] {
            [key] if former.contains(key) || is_admitted(key) => return Ok(Some(*key)),
            [] | [_] if is_strangers => return Ok(bearer),
            [] | [_] if is_placed => Ok(bearer),
            _ => Err(Objection::RetiredId.into()),
        };
        // The results may be the former bearer's after all, whose nurse must know that they are missing.
        for (key, time) in former
            .into_iter()
            .filter_map(|key| Some((key, event.measured()?)))
        {
            self.folder.append(key, &Record::Withheld(time))?.sync()?;
            (self.patients.entry(key)).and_modify(|it| it.withhold(time, Objection::RetiredId));
        }
        outcome
    }

    /// Whose results a monitor has sent under a bed alone. It never chooses between two patients.
    /// A monitor repeats its last blood pressure, so readings from before the arrival are dropped.
    fn occupant(&mut self, event: &mut Event) -> Result<Key, Fault> {
        let Some(place) = &event.setting.bed.clone() else {
            return Err(Fault::in_field(
                "PID",
                3,
                Code::Missing,
                "the message names no patient, and no bed in PV1-3",
            ));
        };
        let visits = self
            .under(Handle::bed(place))
            .filter_map(|(key, patient)| Some((key, patient.registration.visits.current()?)));
        let is_there =
            |visit: &Visit| visit.evidence > Evidence::Results && visit.place().is_same_bed(place);
        let newest = event.readings.iter().map(|reading| reading.time).max();
        let there = visits.filter(|(_, visit)| is_there(visit));
        let there = Vec::from_iter(there.map(|(key, visit)| (key, visit.arrived())));
        let reason = match there[..] {
            [(key, arrived)] if arrived <= newest.or(Some(event.sent)) => {
                event
                    .readings
                    .retain(|reading| arrived <= Some(reading.time));
                return Ok(key);
            }
            [_] => {
                "the message names no patient, and is older than the arrival of the one in this bed"
            }
            [] => "the message names no patient, and nobody is admitted to this bed",
            _ => {
                let time = event.measured().unwrap_or(event.sent);
                for (key, _) in there {
                    self.folder.append(key, &Record::SharedBed(time))?.sync()?;
                    (self.patients.entry(key))
                        .and_modify(|it| it.withhold(time, Objection::SharedBed));
                }
                "the message names no patient, and several are admitted to this bed"
            }
        };
        Err(Fault::in_field("PV1", 3, Code::UnknownKey, reason))
    }

    /// Writes an event to its patient's file, unless it is of no use. Sync the file before the
    /// message is acknowledged.
    pub fn record(&mut self, mut event: Event) -> Result<Option<Recorded>, Fault> {
        let has_results = event.has_results();
        let (known, retired) = match event.person.ids.is_empty() {
            true if !has_results => return Ok(None),
            true => {
                let (time, occupant) = (event.measured(), self.occupant(&mut event));
                if let Some((bed, time)) = event.setting.bed.as_ref().zip(time) {
                    let recipient = occupant.as_ref().ok().copied();
                    self.monitors.note(bed, time, recipient, now());
                }
                (Some(occupant?), None)
            }
            false if event.retired.is_empty() => (self.addressee(&event)?, None),
            false => self.parties(&event)?,
        };
        let begins_stay = event
            .movement
            .as_ref()
            .is_some_and(|movement| event.is_adt && movement.is_inpatient);
        let key = match (known, retired) {
            (Some(survivor), Some(retired)) if survivor != retired => {
                self.absorb(survivor, retired)?;
                survivor
            }
            (Some(key), _) | (None, Some(key)) => key,
            (None, None) if !has_results && !begins_stay => return Ok(None),
            (None, None) if self.patients.len() >= PATIENTS_MAX => {
                let reason = format!(
                    "the ward has its limit of {PATIENTS_MAX} patients; send it only inpatients"
                );
                return Err(Fault::of_message(Code::Internal, reason));
            }
            (None, None) => {
                let key = self.folder.create()?;
                self.insert(key, Patient::default());
                key
            }
        };
        let bed_before = self.whereabouts(key).map(|(bed, _)| bed);
        let file = self
            .folder
            .append(key, &Record::Event(Box::new(event.clone())))?;
        if !self
            .patients
            .get_mut(&key)
            .is_some_and(|patient| patient.take(&event, &self.mapping))
        {
            self.reread(key)?;
        }
        // A merge brings the other id's results along.
        if let Some((bed, arrived)) = self.whereabouts(key)
            && event.retired.is_empty()
            && bed_before.is_none_or(|before| !before.is_same_bed(&bed))
            && let Some(time) = self.monitors.missed_by(key, &bed, arrived)
        {
            self.folder
                .append(key, &Record::EarlyResult(time))?
                .sync()?;
            (self.patients.entry(key)).and_modify(|it| it.withhold(time, Objection::EarlyResult));
        }
        let patient = &self.patients[&key];
        let fits = event.measured().is_some_and(|time| patient.covers(time));
        let objection = patient.registration.objection(&event).filter(|_| fits);
        Ok(Some(Recorded {
            key,
            file,
            objection,
        }))
    }

    /// The bed to which a patient is admitted, and since when.
    fn whereabouts(&self, key: Key) -> Option<(Place, Millis)> {
        let visit = self.patients.get(&key)?.registration.visits.current()?;
        let arrived = visit.arrived().unwrap_or(Millis::MIN);
        (visit.evidence > Evidence::Results && visit.place().is_bed())
            .then(|| (visit.place().clone(), arrived))
    }

    /// Moves one patient's records into another's file. That file then names the retired one, so
    /// that a restart can finish the move.
    fn absorb(&mut self, survivor: Key, retired: Key) -> io::Result<()> {
        if !self.folder.is_on_disk(retired) {
            self.evacuate(survivor)?;
        }
        // The survivor's records come last, so its state of alert is the one that will stand.
        let [kept, other] = [survivor, retired].map(|key| &self.patients[&key]);
        if other.is_present() && (!kept.is_present() || kept.alerting.yields_to(&other.alerting)) {
            let alerting = other.alerting.clone();
            let record = Record::Alerting(alerting);
            self.folder.append(survivor, &record)?.sync()?;
        }
        self.unlinked
            .push(self.folder.rewrite(survivor, &[retired, survivor], Some)?);
        self.drop_from_memory(retired);
        self.reread(survivor)?;
        self.remove(retired)
    }

    /// Changes a patient's state of alert. The change holds even if it cannot be saved, since a full disk
    /// must not silence an alert.
    pub fn change_alerting(
        &mut self,
        key: Key,
        change: impl FnOnce(&mut Alerting),
    ) -> io::Result<Option<Unsynced>> {
        let Some(Patient { alerting, .. }) = self.patients.get_mut(&key) else {
            return Ok(None);
        };
        let before = alerting.clone();
        change(alerting);
        (*alerting != before)
            .then(|| self.folder.append(key, &Record::Alerting(alerting.clone())))
            .transpose()
    }

    /// Forgets what is [due](forgetting::due) of a patient.
    pub fn forget_if_due(&mut self, key: Key, now: Millis, keep: Millis) -> io::Result<()> {
        let patient = self.patients.get(&key);
        match patient.map(|patient| forgetting::due(patient, now, keep)) {
            None | Some(Due::Nothing) => Ok(()),
            Some(Due::Patient) => self.remove(key),
            Some(Due::Stays(pruning)) => {
                let old = self.folder.rewrite(key, &[key], |it| pruning.keep(it))?;
                self.unlinked.push(old);
                self.reread(key)
            }
        }
    }

    /// Takes an erased patient's file off the disk. Their care goes on.
    pub fn evacuate(&mut self, key: Key) -> io::Result<()> {
        if self.patients.contains_key(&key) && self.folder.is_on_disk(key) {
            self.unlinked.push(self.folder.evacuate(key)?);
        }
        Ok(())
    }

    pub fn folder(&self) -> &Folder {
        &self.folder
    }
}

/// How surely two ids name one patient, if they do. Ids that are nobody's record number never do.
fn likeness(one: &Identifier, other: &Identifier) -> Option<u8> {
    let has_same_authority = one.authority == other.authority;
    match (one.is_record_number, other.is_record_number) {
        _ if one.value != other.value => None,
        (false, false) => None,
        (true, true) if has_same_authority => Some(3),
        (true, true) => agree(&one.authority, &other.authority).then_some(1),
        _ if one.authority.is_empty() => {
            (has_same_authority && !one.kind.is_empty() && one.kind == other.kind).then_some(2)
        }
        _ => (has_same_authority && agree(&one.kind, &other.kind)).then_some(2),
    }
}
