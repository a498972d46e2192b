//! The further keys under which a stay must be erased: those that it has at the hospital's predecessors,
//! and that of its plain form if no search would find its spelling.
//!
//! They can be made only while the encounter's id is at hand, which is during a load or a request.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tamsin_protocol::Pseudonym;
use tamsin_records::Encounter;
use tamsin_store::{Alias, Secret};

use crate::error::Error;
use crate::resources::Resources;

/// Aliases by the id of their stay.
pub type Aliases = BTreeMap<Pseudonym, BTreeSet<Alias>>;

/// The aliases of the stays that requests have named. A frame lacks them if an earlier release
/// wrote it, or if a former secret came later.
#[derive(Default)]
pub(crate) struct NamedAliases(Mutex<Aliases>);

impl NamedAliases {
    pub fn note(&self, stay: Pseudonym, aliases: BTreeSet<Alias>) {
        if !aliases.is_empty() {
            self.0.lock().entry(stay).or_default().extend(aliases);
        }
    }

    /// All that is known here or in a frame of `stays`. Those that are erased already are listed only if a
    /// request has named aliases, which an earlier release's erasure lacks.
    pub fn of(&self, resources: &Resources, stays: &[Pseudonym]) -> Result<Aliases, Error> {
        let (mut found, mut patients) = (Aliases::new(), BTreeSet::new());
        {
            let (named, index) = (self.0.lock(), resources.store.index.read());
            let is_listed =
                |id: &&Pseudonym| named.contains_key(id) || !index.erased_stays.contains(id);
            for &stay in stays.iter().filter(is_listed) {
                found.insert(stay, named.get(&stay).cloned().unwrap_or_default());
                patients.extend(index.patients_of_stay(stay));
            }
        }
        for patient in patients {
            let charts = resources.charts(patient)?.into_iter();
            for (key, stored) in charts.flat_map(|chart| chart.history.aliases) {
                if let Some(aliases) = found.get_mut(&patient.stay(key)) {
                    aliases.extend(stored);
                }
            }
        }
        Ok(found)
    }
}

impl Resources {
    /// The aliases of the patient's `stay`, whose encounter's id has come as `spelling`.
    pub fn aliases(&self, patient: Pseudonym, spelling: &str, stay: Pseudonym) -> BTreeSet<Alias> {
        aliases_under(&self.secret, &self.former_secrets, patient, spelling, stay)
    }
}

fn aliases_under(
    own: &Secret,
    former_secrets: &[Secret],
    patient: Pseudonym,
    spelling: &str,
    stay: Pseudonym,
) -> BTreeSet<Alias> {
    let id = Encounter::of(spelling);
    let alias = |secret: &Secret, key| Alias {
        secret: secret.name(),
        key,
    };
    let mut aliases = BTreeSet::new();
    let is_stored_as = |id: &str| stay == patient.stay(own.encounter(patient, id));
    let is_padded = !is_stored_as(id.as_str());
    if !id.is_usual() || is_padded {
        aliases.extend(own.plain_encounter(patient, id).map(|key| alias(own, key)));
    }
    for former in former_secrets.iter().filter(|it| it.0 != own.0) {
        // A predecessor of an earlier release has kept the export's padding.
        let padded = is_padded
            .then(|| id.paddings().find(|other| is_stored_as(other)))
            .flatten();
        let spellings = [id.as_str(), spelling].into_iter().chain(padded.as_deref());
        aliases.extend(spellings.map(|id| alias(former, former.encounter(patient, id))));
    }
    aliases
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stay_that_is_stored_with_padding_has_that_padding_at_the_predecessor() {
        let (own, former, patient) = (Secret([1; 32]), [Secret([2; 32])], Pseudonym([3; 16]));
        let stay = patient.stay(own.encounter(patient, "V-7781   "));
        let aliases = aliases_under(&own, &former, patient, "V-7781", stay);
        for spelling in ["V-7781", "V-7781   "] {
            let key = former[0].encounter(patient, spelling);
            assert!(aliases.iter().any(|alias| alias.key == key), "{spelling:?}");
        }
    }
}
