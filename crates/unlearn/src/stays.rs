//! Single stays in the store: finding one, and rewriting its patient's frame without it.
//!
//! The rewriting is a load that brings nothing. Like any load, it makes the new frame durable before
//! the old one is wiped, so no crash can cost the patient's other stays.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

use tamsin_protocol::{Holding, Pseudonym};
use tamsin_records::{Day, Encounter, Stay};
use tamsin_store::{AsOf, Chart};

use crate::error::Error;
use crate::load::{Intake, LoadMode, Loader, Patient};
use crate::resources::Resources;
use crate::spellings::StayKeys;

/// What a site has of one stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoredStay {
    /// The id that its erasure has, or would have.
    pub id: Pseudonym,
    /// How many records it has. Checkpoints may have seen a stay whose records were all removed.
    pub records: u32,
    /// Its date of admission, if a load gave one.
    pub admitted: Option<Day>,
    /// Whether it is erased or being erased.
    pub is_erased: bool,
}

impl StoredStay {
    fn in_chart(resources: &Resources, patient: Pseudonym, chart: &Chart, encounter: u128) -> Self {
        let id = patient.stay(encounter);
        Self {
            id,
            records: chart
                .stays
                .get(&encounter)
                .map_or(0, |rows| rows.len() as u32),
            admitted: chart.history.admitted.get(&encounter).copied(),
            is_erased: resources.store.index.read().erased_stays.contains(&id),
        }
    }

    /// For each patient and encounter id, the stay under each spelling that is stored or erased. Each
    /// patient's records are read once.
    pub(crate) fn find<'a>(
        resources: &Resources,
        names: impl Iterator<Item = (Pseudonym, &'a str)>,
    ) -> Result<Vec<Vec<Self>>, Error> {
        let (mut wanted, mut found) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (place, (patient, encounter_id)) in names.enumerate() {
            wanted
                .entry(patient)
                .or_default()
                .push((place, encounter_id));
            found.push(Vec::new());
        }
        for (patient, encounters) in wanted {
            let (charts, empty) = (resources.charts(patient)?, Chart::default());
            let keys = StayKeys::of(resources, patient, &charts);
            let held = Vec::from_iter(charts.iter().map(Chart::known_stays));
            let describe = |key| {
                let holder = held.iter().position(|stays| stays.contains(&key));
                let chart = holder.map_or(&empty, |holder| &charts[holder]);
                Self::in_chart(resources, patient, chart, key)
            };
            for (place, encounter_id) in encounters {
                let mut seen = BTreeSet::new();
                let known = keys.known(encounter_id).filter(|&key| seen.insert(key));
                found[place].extend(known.map(describe));
            }
        }
        Ok(found)
    }
}

impl Resources {
    fn stays_left_of(&self, stays: &BTreeSet<Pseudonym>) -> BTreeSet<Pseudonym> {
        let patients = |&stay: &Pseudonym| self.store.index.read().patients_of_stay(stay);
        let patients = stays.iter().flat_map(patients);
        let _turn = self.turn_to_decode(patients.map(|patient| self.frame_bytes(patient)));
        self.store.stays_left_of(stays.iter().copied())
    }

    /// The id that a load gives a stay which the patient does not have yet.
    pub(crate) fn new_stay(&self, patient: Pseudonym, encounter: &str) -> Pseudonym {
        let bare = Encounter::of(encounter).as_str();
        patient.stay(self.secret.encounter(patient, bare))
    }

    pub(crate) fn is_stay_left(&self, stay: Pseudonym) -> bool {
        let index = self.store.index.read();
        !index.erased_stays.contains(&stay) && !index.patients_of_stay(stay).is_empty()
    }

    /// A stay's id is a hash of its patient's too, so each erased stay has to be tried.
    pub(crate) fn erased_stays_called(&self, encounter: &str) -> Vec<Pseudonym> {
        let erased = self.store.index.read().erased_stays.clone();
        let spellings = BTreeSet::from([encounter, Encounter::of(encounter).as_str()]);
        let is_called = |&stay: &Pseudonym| {
            let patients = self.store.index.read().patients_of_stay(stay);
            patients.into_iter().any(|patient| {
                let mut keys = spellings
                    .iter()
                    .map(|id| self.secret.encounter(patient, id));
                keys.any(|key| patient.stay(key) == stay)
            })
        };
        erased.iter().filter(is_called).collect()
    }
}

/// A stay that somebody wants to store or use.
pub struct NamedStay {
    /// Whose it is said to be.
    pub patient: Pseudonym,
    /// The same person's other ids, under which its encounter's id would mean the same stay.
    pub other_ids: Vec<Pseudonym>,
    /// Its encounter's id.
    pub encounter: String,
}

/// An erased stay that a [`NamedStay`] may be, although it has another id.
#[derive(Clone, Copy)]
pub struct ErasedNamesake {
    /// Under which of the person's ids it was erased.
    pub patient: Pseudonym,
    /// The id that the named stay has, or would have once it is stored.
    pub copy: Pseudonym,
    /// Whether the site has that copy, or has erased it too.
    pub is_known: bool,
}

impl ErasedNamesake {
    /// For each of `stays`, the stay that was erased under another name. Each patient's records are read once.
    pub(crate) fn find(
        resources: &Resources,
        stays: &[NamedStay],
    ) -> Result<Vec<Option<Self>>, Error> {
        let erased = |stay: &NamedStay| {
            resources.erased_otherwise(stay.patient, &stay.other_ids, &stay.encounter)
        };
        let erased = Vec::from_iter(stays.iter().map(erased));
        let concerned = zip(stays, &erased).filter(|(_, erased)| erased.is_some());
        let names = concerned.map(|(stay, _)| (stay.patient, stay.encounter.as_str()));
        let mut copies = StoredStay::find(resources, names)?.into_iter();
        let describe = |(stay, erased): (&NamedStay, Option<_>)| {
            let patient = erased?;
            let known = copies.next()?.first().map(|copy| copy.id);
            Some(Self {
                patient,
                copy: known.unwrap_or_else(|| resources.new_stay(stay.patient, &stay.encounter)),
                is_known: known.is_some(),
            })
        };
        Ok(zip(stays, erased).map(describe).collect())
    }
}

/// The ids of the stored stays to which a load may give an earlier date of admission, or their first.
pub(crate) fn backdated<'a>(
    resources: &Resources,
    stays: impl Iterator<Item = (Pseudonym, &'a Stay)>,
    mode: LoadMode,
    as_of: AsOf,
) -> Result<Vec<Pseudonym>, Error> {
    let (mut dated, mut ids) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for (patient, stay) in stays.filter(|(_, stay)| stay.admitted.is_some()) {
        dated.entry(patient).or_default().push(stay);
    }
    for (patient, stays) in dated {
        let Some(frame) = resources.store.read(patient)? else {
            continue;
        };
        let chart = frame.chart_with_history();
        let keys = StayKeys::of(resources, patient, [&chart]);
        for stay in stays {
            let key = keys.for_load(&stay.encounter);
            let key = key.filter(|&key| chart.may_backdate(key, stay, mode.sent(), as_of));
            ids.extend(key.map(|key| patient.stay(key)));
        }
    }
    Ok(ids)
}

/// The stays that began before some day.
#[derive(Default)]
pub struct OldStays {
    /// Those that are not erased yet, in order of pseudonym, so that neighbours share their shards.
    pub stays: Vec<StoredStay>,
    /// How many patients they are of.
    pub patients: u64,
    /// How many of the site's records are of stays without a date, which may be as old.
    pub undated_records: u64,
}

impl OldStays {
    pub(crate) fn find(resources: &Resources, admitted_before: Day) -> Result<Self, Error> {
        let (mut old, mut patients) = (Self::default(), Vec::new());
        for (&patient, entry) in &resources.store.index.read().entries {
            let ages = entry.summary.ages;
            old.undated_records += u64::from(ages.undated_rows);
            if ages.earliest.is_some_and(|day| day < admitted_before) {
                patients.push(patient);
            }
        }
        for patient in patients {
            let Some(frame) = resources.store.read(patient)? else {
                continue;
            };
            let (chart, count_before) = (frame.chart_with_history(), old.stays.len());
            let dates = chart
                .history
                .admitted
                .iter()
                .filter(|&(_, &day)| day < admitted_before && !day.is_placeholder());
            let stays = dates
                .map(|(&encounter, _)| StoredStay::in_chart(resources, patient, &chart, encounter));
            old.stays.extend(stays.filter(|stay| !stay.is_erased));
            old.patients += u64::from(old.stays.len() > count_before);
        }
        Ok(old)
    }
}

/// How one try at removing erased stays has ended.
pub(crate) struct Removal {
    /// The stays that only dead frames have now, which the next purge wipes.
    pub removed: Vec<Pseudonym>,
    pub error: Option<Error>,
}

impl Removal {
    /// Rewrites the frames that have any of `stays`, and also returns their new holdings.
    pub fn carry_out(
        resources: &Resources,
        loader: &Loader,
        scheduler: &mut dyn Intake,
        stays: Vec<Pseudonym>,
        confirmed: &BTreeMap<Pseudonym, Holding>,
    ) -> (Self, Vec<(Pseudonym, Holding)>) {
        let store = &resources.store;
        // A portion may have been merged before the stays were suppressed, and be a patient's first frame.
        loader.await_portion();
        let present = resources.stays_left_of(&stays.iter().copied().collect());
        let patients_of = |&stay: &Pseudonym| store.index.read().patients_of_stay(stay);
        let patients = BTreeSet::from_iter(present.iter().flat_map(patients_of));
        let (readable, unreadable): (BTreeSet<_>, BTreeSet<_>) = patients
            .into_iter()
            .partition(|&patient| store.read_with_rivals(patient).is_ok());
        // A frame that cannot be read fails its load, which must not hold up the others.
        let alone = unreadable
            .into_iter()
            .map(|patient| BTreeSet::from([patient]));
        let (mut holdings, mut error) = (Vec::new(), None);
        for patients in std::iter::once(readable).chain(alone) {
            let patient =
                |patient| Patient::without_stays((patient, confirmed.get(&patient).cloned()));
            let (patients, mode) = (
                patients.into_iter().map(patient).collect(),
                LoadMode::RemoveErasedStays,
            );
            match loader.load(resources, scheduler, patients, mode, AsOf::default()) {
                Ok(loaded) => holdings.extend(loaded.holdings),
                Err(failure) => error = Some(failure),
            }
        }
        let left = resources.stays_left_of(&present);
        let mut removed = stays;
        removed.retain(|stay| !left.contains(stay));
        (Self { removed, error }, holdings)
    }
}
