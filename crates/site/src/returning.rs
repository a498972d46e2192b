//! Erased stays that come again under another id of their patient.
//!
//! A load keeps such a stay out if the ids are linked already, and the hospital has had no copy of it. A copy
//! that is stored, or that a predecessor may have, can be the right one of two. Unless the site can tell, that is
//! neither dropped nor trained on until an officer has decided.
//!
//! A stay's id is a hash of its patient's too. So two stays are compared by a *name*, which is a hash of the
//! encounter's id alone. It is kept in the form of a stay's id, which begins like its own patient's.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::{once, zip};
use std::sync::Arc;

use tamsin_protocol::Pseudonym;
use tamsin_records::{Encounter, PatientId, Stay};
use tamsin_unlearn::{LoadMode, Secret};

use crate::systems::Systems;
use crate::work::read_records;
use crate::{Error, Site};

/// For each patient, what becomes their [`Patient::barred`](tamsin_unlearn::Patient::barred).
pub(crate) type Barred = BTreeMap<Pseudonym, BTreeSet<String>>;

/// What a load does with its stays that match erased ones.
#[derive(Default)]
pub(crate) struct Bars {
    /// For each stay, whether it is kept out.
    pub revivals: Vec<bool>,
    pub barred: Barred,
    pub returned: Vec<Returned>,
}

/// A stay of a load that is stored, although it matches one that is erased under a linked id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Returned {
    /// Its own id.
    pub id: Pseudonym,
    /// The names that the erased stay may have been noted under.
    pub erased_names: Vec<Pseudonym>,
    /// Whether the load has set it aside.
    pub is_aside: bool,
}

/// Encounters are compared within a system, however its name was spelt.
pub(crate) fn with_permanent_system(systems: &Systems, id: &PatientId) -> PatientId {
    match systems.key(id) {
        (Some(system), value) => PatientId::new(format!("{system}|{value}"))
            .expect("neither a system's name nor a value is too long for its part"),
        (None, _) => id.clone(),
    }
}

impl Site {
    /// Judges a load's stays. If a patient is missing, their stay may be a copy that the erasure had spared, so
    /// it is only barred, for the engine to judge.
    pub(crate) async fn bar(
        &self,
        patients: &[Pseudonym],
        stays: &[Stay],
        are_whole: bool,
    ) -> Result<Bars, Error> {
        let erased = self.erased_namesakes(patients, stays, are_whole).await?;
        let mut bars = Bars {
            revivals: vec![false; stays.len()],
            ..Bars::default()
        };
        if erased.iter().all(Option::is_none) {
            return Ok(bars);
        }
        let matches = || zip(patients, &erased).enumerate();
        let matches = || matches().filter_map(|(place, (&id, it))| Some((place, id, (*it)?)));
        // A predecessor can have kept the other of two copies only if it has had both ids.
        let linked = matches().filter(|(_, patient, it)| it.patient != *patient && !it.is_known);
        let ids = linked.flat_map(|(_, patient, erased)| [patient, erased.patient]);
        let inherited = self.held_by_predecessors(ids.collect()).await?;
        let missing = match matches().any(|(.., erased)| !erased.is_known) {
            true => self.missing().await?,
            false => BTreeSet::new(),
        };
        let names = self.stay_namer();
        for (place, patient, erased) in matches() {
            let (stay, id) = (&stays[place], erased.copy);
            let has_had = erased.is_known || self.engine.is_stay_aside(id).is_some();
            let may_be_kept = erased.patient != patient
                && [patient, erased.patient]
                    .iter()
                    .all(|id| inherited.contains(id));
            if !has_had && may_be_kept {
                self.engine.set_stays_aside([(id, true)]);
            } else if !has_had {
                match missing.contains(&patient) {
                    true => {
                        _ = (bars.barred.entry(patient).or_default()).insert(stay.encounter.clone())
                    }
                    false => bars.revivals[place] = true,
                }
                continue;
            }
            if erased.patient != patient {
                let names = names(&stay.patient, &stay.encounter, are_whole).into_iter();
                bars.returned.push(Returned {
                    id,
                    erased_names: names.map(|name| erased.patient.stay(name)).collect(),
                    is_aside: self.engine.is_stay_aside(id) == Some(true),
                });
            }
        }
        Ok(bars)
    }

    /// Gives the names of a patient's stay, if it has come whole or not. The first covers most spellings. A short
    /// id has a name only within its identifier system, and only as a whole stay.
    fn stay_namer(&self) -> impl Fn(&PatientId, &str, bool) -> Vec<u128> + Send + use<> {
        let (secret, systems) = (Secret(self.config.secret), self.known_systems());
        move |patient, encounter, is_whole| {
            let id = Encounter::of(encounter);
            match id.plain() {
                Some(plain) => {
                    let names = [Encounter::of(&plain), id].map(|id| secret.encounter_name(id));
                    // Stored records have no other name that covers several spellings.
                    let patient = match is_whole {
                        true => with_permanent_system(&systems, patient),
                        false => patient.clone(),
                    };
                    let likeness = secret.likeness_by_id(&Stay::named(patient, encounter.into()));
                    names.into_iter().chain(likeness.map(u128::from)).collect()
                }
                None if is_whole => {
                    vec![secret.visit_of(&with_permanent_system(&systems, patient), id.as_str())]
                }
                None => Vec::new(),
            }
        }
    }

    /// Each of these stays that a request has named, with its name.
    pub fn name_stays<'a>(
        &self,
        stays: impl Iterator<Item = (Pseudonym, &'a PatientId, &'a str)>,
    ) -> Vec<[Pseudonym; 2]> {
        let names = self.stay_namer();
        let name = |(id, patient, encounter): (Pseudonym, _, _)| {
            Some([id, id.stay(*names(patient, encounter, true).first()?)])
        };
        stays.filter_map(name).collect()
    }

    /// Each of these stays with each name that its records give it.
    pub async fn name_stored_stays(&self, ids: &[Pseudonym]) -> Result<Vec<[Pseudonym; 2]>, Error> {
        let stays = BTreeSet::from_iter(ids.iter().copied().filter(|id| id.is_stay()));
        if stays.is_empty() {
            return Ok(Vec::new());
        }
        let engine = Arc::clone(&self.engine);
        let names = read_records(move || engine.stay_names(&stays)).await??;
        Ok(Vec::from_iter(
            names.into_iter().map(|(id, name)| [id, id.stay(name)]),
        ))
    }

    /// The patients of these stays, as far as the roster of this site or of a predecessor has them.
    pub async fn enrolled_patients_of(
        &self,
        stays: BTreeSet<Pseudonym>,
    ) -> Result<BTreeSet<Pseudonym>, Error> {
        let mut patients = self.held_by_predecessors(stays.clone()).await?;
        let own = self.with_rules(move |rules| {
            Vec::from_iter(stays.into_iter().filter_map(|it| rules.patient_of(it)))
        });
        patients.extend(own.await?);
        Ok(patients)
    }

    /// Tries each stay that a load would store anew on the erased stays of the `others`, who are patients. Returns
    /// those that have its encounter's id, each with its name. A short id is not tried, since their systems are unknown.
    pub async fn name_erased_stays(
        &self,
        others: BTreeSet<Pseudonym>,
        patients: &[Pseudonym],
        stays: &[Stay],
    ) -> Result<Vec<[Pseudonym; 2]>, Error> {
        let sent = zip(patients, stays)
            .filter(|(_, stay)| Encounter::of(&stay.encounter).is_distinctive())
            .map(|(&id, stay)| {
                (
                    id,
                    Stay::named(stay.patient.clone(), stay.encounter.clone()),
                )
            });
        let (sent, names) = (Vec::from_iter(sent), self.stay_namer());
        let engine = Arc::clone(&self.engine);
        read_records(move || {
            let known = engine.stays(sent.iter().map(|(id, stay)| (*id, &*stay.encounter)))?;
            let new = zip(&sent, known).filter(|(_, known)| known.is_empty());
            let new = Vec::from_iter(new.map(|((_, stay), _)| stay));
            let encounters = Vec::from_iter(new.iter().map(|stay| &*stay.encounter));
            let mut pairs = Vec::new();
            for (stay, erased) in zip(new, engine.erased_stays_among(&others, &encounters)) {
                let name = || names(&stay.patient, &stay.encounter, false)[0];
                pairs.extend(erased.into_iter().map(|id| [id, id.stay(name())]));
            }
            Ok(pairs)
        })
        .await?
    }

    /// The stays that a load would store anew, each with every stay that is `erased_elsewhere` under one of its names.
    pub async fn latecomers(
        &self,
        patients: &[Pseudonym],
        stays: &[Stay],
        are_whole: bool,
        erased_elsewhere: impl Fn(Pseudonym) -> Vec<Pseudonym>,
    ) -> Result<Vec<[Pseudonym; 2]>, Error> {
        let (names, mut found) = (self.stay_namer(), Vec::new());
        for (&patient, stay) in zip(patients, stays) {
            let names = names(&stay.patient, &stay.encounter, are_whole).into_iter();
            let namesakes =
                BTreeSet::from_iter(names.flat_map(|name| erased_elsewhere(patient.stay(name))));
            if !namesakes.is_empty() {
                let stay = Stay::named(stay.patient.clone(), stay.encounter.clone());
                found.push((patient, stay, namesakes));
            }
            // This runs on the threads that serve predictions.
            tokio::task::coop::consume_budget().await;
        }
        if found.is_empty() {
            return Ok(Vec::new());
        }
        let (patients, stays, namesakes): (Vec<_>, Vec<_>, Vec<_>) = found.into_iter().collect();
        let erased = self.erased_namesakes(&patients, &stays, are_whole).await?;
        let engine = Arc::clone(&self.engine);
        read_records(move || {
            let sent = || zip(&patients, &stays).map(|(&id, stay)| (id, stay.encounter.as_str()));
            let mut pairs = Vec::new();
            for (((patient, encounter), namesakes), (known, erased)) in
                zip(zip(sent(), namesakes), zip(engine.stays(sent())?, erased))
            {
                if known.is_empty() && erased.is_none() {
                    let id = engine.new_stay(patient, encounter);
                    pairs.extend(namesakes.into_iter().map(|erased| [id, erased]));
                }
            }
            Ok(pairs)
        })
        .await?
    }

    /// For each patient, their own id and all under which this hospital may send the same stays.
    pub async fn ids_of_persons(
        &self,
        patients: &[Pseudonym],
    ) -> Result<Vec<Vec<Pseudonym>>, Error> {
        let with_own = |(&own, others): (&Pseudonym, Vec<tamsin_protocol::Identifier>)| {
            Vec::from_iter(once(own).chain(others.into_iter().map(|it| it.pseudonym)))
        };
        Ok(zip(patients, self.namesakes(patients).await?)
            .map(with_own)
            .collect())
    }

    /// Those of `stays` that the site has, and that are not erased.
    pub async fn stored_among(
        &self,
        stays: BTreeSet<Pseudonym>,
    ) -> Result<BTreeSet<Pseudonym>, Error> {
        let engine = Arc::clone(&self.engine);
        read_records(move || engine.stored_among(stays)).await
    }

    /// The stays that the disk has as set aside.
    pub async fn stays_aside(&self) -> Result<Vec<Pseudonym>, Error> {
        let engine = Arc::clone(&self.engine);
        Ok(read_records(move || engine.stays_aside()).await??)
    }

    /// Leaves stays out of the model (true), or takes them back (false), and returns once the disk says so.
    pub async fn set_stays_aside(&self, stays: &[(Pseudonym, bool)]) -> Result<(), Error> {
        let (engine, ids) = (
            Arc::clone(&self.engine),
            Vec::from_iter(stays.iter().map(|it| it.0)),
        );
        engine.set_stays_aside(stays.iter().copied());
        let patients = read_records(move || engine.awaiting_load(&ids)).await??;
        self.rewrite(patients, LoadMode::RemoveErasedStays).await?;
        Ok(())
    }
}
