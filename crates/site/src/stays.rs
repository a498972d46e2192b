//! Finding the single stays that a privacy office wants erased, and keeping erased ones out.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;
use std::sync::Arc;

use tamsin_protocol::{ErasureOrder, Pseudonym};
use tamsin_records::{Encounter, PatientId, Stay};
use tamsin_unlearn::{Aliases, ErasedNamesake, NamedStay, Secret, StoredStay};

use crate::work::read_records;
use crate::{Error, Site};

impl Site {
    /// The stay that each of these patients has at this hospital under the encounter id at the same place,
    /// once for each spelling under which it is stored. It fails unless each is stored or erased, because
    /// the erasure of a mistyped id would be certified while the real stay remained.
    pub async fn find_stays(
        &self,
        pseudonyms: Vec<Pseudonym>,
        encounters: Vec<String>,
    ) -> Result<Vec<Vec<StoredStay>>, Error> {
        self.ensure_caught_up().await?;
        let (engine, asked) = (Arc::clone(&self.engine), pseudonyms.clone());
        let find = move || {
            let names = zip(asked, encounters.iter().map(String::as_str));
            engine.stays(names.clone()).inspect(|found| {
                for ((patient, encounter), copies) in zip(names, found) {
                    for copy in copies {
                        engine.name_stay(patient, encounter, copy.id);
                    }
                }
            })
        };
        let found = read_records(find).await??;
        let Some(row) = found.iter().position(Vec::is_empty) else {
            return Ok(found);
        };
        if self.missing().await?.contains(&pseudonyms[row]) || self.has_unknown_loss().await? {
            return Err(Error::unavailable(format!(
                "row {}: this site has lost records that may include the stay, so nothing was erased; \
                 have them sent again or written off, as `tamsin missing` shows, and then ask again",
                row + 1
            )));
        }
        // Without a hub it is still true that the stay is unknown.
        let erasures = self.lookup(vec![pseudonyms[row]]).await;
        match erasures.is_ok_and(|erasures| erasures.iter().any(Option::is_some)) {
            true => Err(Error::StayOfErasedPatient { row }),
            false => Err(Error::UnknownStay { row }),
        }
    }

    pub(crate) async fn aliases(&self, stays: Vec<Pseudonym>) -> Result<Aliases, Error> {
        let engine = Arc::clone(&self.engine);
        Ok(read_records(move || engine.aliases(&stays)).await??)
    }

    /// Has each order for a stay take the stay's aliases along, and refuses if one is unknown. Orders that
    /// `were_accepted` before bring the aliases that they had then, and must not wait for others.
    pub(crate) async fn add_aliases(&self, orders: &mut [ErasureOrder]) -> Result<(), Error> {
        let ids = orders.iter().map(|order| order.pseudonym);
        let stays = Vec::from_iter(ids.filter(|id| id.is_stay()));
        if stays.is_empty() {
            return Ok(());
        }
        let aliases = self.aliases(stays).await?;
        let (predecessors, obstacles) = self.former_holders(&aliases).await?;
        if let Some((_, reason)) = obstacles.into_iter().next() {
            return Err(reason);
        }
        let own_secret = Secret(self.config.secret).name();
        for order in orders {
            let stay = order.pseudonym;
            for alias in aliases.get(&stay).into_iter().flatten() {
                let former = predecessors
                    .iter()
                    .find(|former| former.secret == alias.secret && former.may_hold(stay));
                if let Some(former) = former {
                    order.add_alias(former.site, alias.key);
                } else if alias.secret == own_secret {
                    order.add_alias(self.config.id, alias.key);
                }
            }
        }
        Ok(())
    }

    /// For each patient, whether their stay with the encounter id at the same place is erased or among the
    /// `drafted`. Without `encounters`, whether any of their stays is.
    pub async fn are_stays_barred(
        &self,
        patients: &[Pseudonym],
        ids: Vec<PatientId>,
        encounters: Vec<String>,
        drafted: BTreeSet<Pseudonym>,
    ) -> Result<Vec<bool>, Error> {
        let has_any = |&patient: &Pseudonym| {
            let is_drafted = drafted.range(patient.patient_and_stays()).next().is_some();
            is_drafted || self.engine.has_erased_stay_of(patient)
        };
        let concerned = Vec::from_iter(patients.iter().map(has_any));
        if encounters.is_empty() {
            return Ok(concerned);
        }
        let name = |(patient, encounter)| Stay::named(patient, encounter);
        let stays = Vec::from_iter(zip(ids, encounters).map(name));
        let erased = self.erased_namesakes(patients, &stays, false).await?;
        let is_new = |erased: Option<ErasedNamesake>| erased.is_some_and(|it| !it.is_known);
        let mut barred = Vec::from_iter(erased.into_iter().map(is_new));
        let (engine, patients) = (Arc::clone(&self.engine), patients.to_vec());
        let look = move || {
            let places = (0..stays.len()).filter(|&place| concerned[place]);
            let name = |place: usize| (patients[place], stays[place].encounter.as_str());
            for (place, copies) in zip(places.clone(), engine.stays(places.map(name))?) {
                let is_barred = |copy: &StoredStay| copy.is_erased || drafted.contains(&copy.id);
                barred[place] |= copies.iter().any(is_barred);
            }
            Ok(barred)
        };
        read_records(look).await?
    }

    /// For each stay, the one that it may be a copy of and that was erased under another name: by a
    /// predecessor, under another id of its patient, or under a rewritten id of its encounter.
    ///
    /// Two charts of one person may each have a stay `1`. So another chart's stay counts only if the id is
    /// distinctive, or if the stays `are_whole`, whose ids are unique within their identifier system.
    pub(crate) async fn erased_namesakes(
        &self,
        patients: &[Pseudonym],
        stays: &[Stay],
        are_whole: bool,
    ) -> Result<Vec<Option<ErasedNamesake>>, Error> {
        // The question waits until the site has caught up.
        if !self.may_have_erased_stays().await {
            return Ok(vec![None; stays.len()]);
        }
        let distinct = Vec::from_iter(BTreeSet::from_iter(patients.iter().copied()));
        let persons = self.namesakes(&distinct).await?;
        if self.engine.has_erased_stays() {
            self.ensure_former_secrets().await?;
        }
        let persons = BTreeMap::from_iter(zip(distinct, persons));
        let systems = self.known_systems();
        let name = |(&patient, stay): (&Pseudonym, &Stay)| {
            let is_distinctive = Encounter::of(&stay.encounter).is_distinctive();
            let own_system = || systems.key(&stay.patient).0.map(|name| self.tag_of(name));
            let linked = persons[&patient].iter();
            let alike = linked.filter(|other| {
                is_distinctive || (are_whole && own_system() == Some(other.system))
            });
            NamedStay {
                patient,
                other_ids: alike.map(|other| other.pseudonym).collect(),
                encounter: stay.encounter.clone(),
            }
        };
        let named = Vec::from_iter(zip(patients, stays).map(name));
        let engine = Arc::clone(&self.engine);
        Ok(read_records(move || engine.erased_namesakes(&named)).await??)
    }

    /// A site that has yet to catch up does not know its erased stays.
    pub async fn may_have_erased_stays(&self) -> bool {
        self.ensure_caught_up().await.is_err() || self.engine.has_erased_stays()
    }
}
