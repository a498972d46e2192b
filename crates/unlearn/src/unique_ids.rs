//! Finds the other patients who have an encounter's id, at a hospital that has declared its ids unique.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tamsin_protocol::Pseudonym;
use tamsin_records::Encounter;

use crate::error::Error;
use crate::resources::Resources;
use crate::spellings::StayKeys;

/// A stay of a load whose encounter's id another patient has too, in the store or in the same load.
#[derive(Debug)]
pub struct Clash {
    /// Its place in the load.
    pub place: usize,
    /// The id that its erasure would have.
    pub id: Pseudonym,
    /// Whether the site has the stay under its own patient already.
    pub is_stored: bool,
    /// The other patients.
    pub others: BTreeSet<Pseudonym>,
    /// The ids of their stored copies.
    pub copies: Vec<Pseudonym>,
}

/// Read from the frames at the first load, and kept up by each later one.
#[derive(Default)]
pub(crate) struct UniqueIds(Mutex<Option<Owners>>);

/// Who may have which encounter. An entry is only a hint, and is checked against its patient's frame.
#[derive(Default)]
struct Owners {
    /// By [`Secret::encounter_name`](tamsin_store::Secret::encounter_name).
    named: BTreeSet<(u128, Pseudonym)>,
    /// The keys of the stays that an earlier release stored, and that nobody has sent since. Each of
    /// these patients costs one hash for each new stay.
    unnamed: BTreeMap<Pseudonym, BTreeSet<u128>>,
}

impl Owners {
    fn read(resources: &Resources) -> Result<Self, Error> {
        let mut owners = Self::default();
        for (patient, _) in resources.holdings() {
            let frame = resources.store.read(patient)?;
            let chart = frame.map(|frame| frame.chart_with_history());
            let chart = chart.unwrap_or_default();
            for key in chart.known_stays() {
                match chart.history.names.get(&key) {
                    Some(&name) => _ = owners.named.insert((name, patient)),
                    None => _ = owners.unnamed.entry(patient).or_default().insert(key),
                }
            }
        }
        Ok(owners)
    }

    /// Notes that a load has this stay. Returns whether it is new.
    fn note(&mut self, name: u128, patient: Pseudonym, key: u128) -> bool {
        let mut is_new = self.named.insert((name, patient));
        if let Some(keys) = self.unnamed.get_mut(&patient) {
            is_new &= !keys.remove(&key);
            if keys.is_empty() {
                self.unnamed.remove(&patient);
            }
        }
        is_new
    }

    fn of(&self, name: u128) -> impl Iterator<Item = Pseudonym> {
        let patients = (name, Pseudonym([0; 16]))..=(name, Pseudonym([u8::MAX; 16]));
        self.named.range(patients).map(|&(_, patient)| patient)
    }
}

/// No stay is moved between more charts than this. The limit bounds the work for a table that gives all
/// its patients one encounter id.
const COPIES_MAX: usize = 4;

impl UniqueIds {
    /// Each of `stays` is a place in the load, a patient and an encounter's id.
    pub fn clashes(
        &self,
        resources: &Resources,
        stays: &[(usize, Pseudonym, String)],
    ) -> Result<Vec<Clash>, Error> {
        let secret = &resources.secret;
        let mut guard = self.0.lock();
        let owners = match &mut *guard {
            Some(owners) => owners,
            unread => unread.insert(Owners::read(resources)?),
        };
        let (mut sent, mut new) = (BTreeMap::<&str, BTreeSet<Pseudonym>>::new(), Vec::new());
        let is_erased = |patient, id| {
            let erased = StayKeys::of(resources, patient, []);
            erased.known(id).next().is_some()
        };
        let stays = stays.iter();
        let stays = stays.map(|(place, patient, id)| (*place, *patient, Encounter::of(id)));
        let stays =
            Vec::from_iter(stays.filter(|(_, patient, id)| !is_erased(*patient, id.as_str())));
        for &(_, patient, id) in &stays {
            sent.entry(id.as_str()).or_default().insert(patient);
            let key = secret.encounter(patient, id.as_str());
            if owners.note(secret.encounter_name(id), patient, key) {
                new.push(id);
            }
        }
        for id in new {
            for (&patient, keys) in &owners.unnamed {
                if keys.contains(&secret.encounter(patient, id.as_str())) {
                    owners.named.insert((secret.encounter_name(id), patient));
                }
            }
        }

        let (mut clashes, mut holders) = (Vec::new(), BTreeMap::new());
        for (place, patient, id) in stays {
            let name = secret.encounter_name(id);
            if owners.of(name).all(|owner| owner == patient) {
                continue;
            }
            let stored = match holders.entry(name) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(unknown) => {
                    let mut stored = BTreeMap::new();
                    for owner in owners.of(name) {
                        stored.extend(resources.held_stay(owner, id)?.map(|stay| (owner, stay)));
                    }
                    unknown.insert(stored)
                }
            };
            let copies = stored.iter().filter(|(owner, _)| **owner != patient);
            let (mut others, copies): (BTreeSet<_>, _) = copies.take(COPIES_MAX).unzip();
            let in_load = sent[id.as_str()].iter().filter(|&&other| other != patient);
            let own = stored.get(&patient).copied();
            others.extend(in_load.take(COPIES_MAX).filter(|_| own.is_none()));
            if !others.is_empty() {
                clashes.push(Clash {
                    place,
                    id: own.unwrap_or(patient.stay(secret.encounter(patient, id.as_str()))),
                    is_stored: own.is_some(),
                    others,
                    copies,
                });
            }
        }
        Ok(clashes)
    }
}

impl Resources {
    /// The id of the patient's stay with this encounter, if it has or once had records and is not erased.
    fn held_stay(&self, patient: Pseudonym, id: Encounter) -> Result<Option<Pseudonym>, Error> {
        let frame = self.store.read(patient)?;
        let chart = frame.map(|frame| frame.chart_with_history());
        let keys = StayKeys::of(self, patient, &chart);
        let key = keys.known(id.as_str()).find(|&key| !keys.is_erased(key));
        Ok(key.map(|key| patient.stay(key)))
    }
}
