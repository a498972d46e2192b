//! The further keys under which a stay must be erased: those that it may have at the hospital's predecessors,
//! and that of its plain form if no search would find its spelling.
//!
//! They can be made only while the encounter's id is at hand, which is during a load or a request.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tamsin_protocol::Pseudonym;
use tamsin_records::Encounter;
use tamsin_store::{Alias, Chart, History, Secret};

use crate::error::Error;
use crate::resources::Resources;

/// Aliases by the id of their stay.
pub type Aliases = BTreeMap<Pseudonym, BTreeSet<Alias>>;

/// All that can be made of an encounter's id for the sake of its stay's erasure.
#[derive(Clone, Default)]
pub(crate) struct OtherKeys {
    aliases: BTreeSet<Alias>,
    /// The keys of its other usual spellings at each predecessor, which may have been sent any of them.
    spellings: BTreeSet<Alias>,
}

impl OtherKeys {
    fn in_history(history: &History, encounter: u128) -> Self {
        let of = |keys: &BTreeMap<u128, BTreeSet<Alias>>| keys.get(&encounter).cloned();
        Self {
            aliases: of(&history.aliases).unwrap_or_default(),
            spellings: of(&history.spellings).unwrap_or_default(),
        }
    }

    pub fn note_in(self, history: &mut History, encounter: u128) {
        for (known, keys) in [
            (&mut history.aliases, self.aliases),
            (&mut history.spellings, self.spellings),
        ] {
            if !keys.is_empty() {
                known.entry(encounter).or_default().extend(keys);
            }
        }
    }

    fn add(&mut self, other: Self) {
        self.aliases.extend(other.aliases);
        self.spellings.extend(other.spellings);
    }
}

/// The part of an alias that a stay's id is made of. A stay has dozens of spellings, so only that is stored.
fn shortened(Alias { secret, key }: Alias) -> Alias {
    let key = key & Pseudonym::STAY_KEY_MASK;
    Alias { secret, key }
}

/// The keys of the stays that requests have named. A frame lacks them if an earlier release
/// wrote it, or if a former secret came later.
#[derive(Default)]
pub(crate) struct NamedAliases(Mutex<BTreeMap<Pseudonym, OtherKeys>>);

impl NamedAliases {
    pub fn note(&self, stay: Pseudonym, keys: OtherKeys) {
        if !keys.aliases.is_empty() {
            self.0.lock().entry(stay).or_default().add(keys);
        }
    }

    /// All that is known here or in a frame of `stays`. Those that are erased already are listed only if a
    /// request has named aliases, which an earlier release's erasure lacks.
    pub fn of(&self, resources: &Resources, stays: &[Pseudonym]) -> Result<Aliases, Error> {
        let (mut found, mut patients) = (BTreeMap::new(), BTreeSet::new());
        {
            let (named, index) = (self.0.lock(), resources.store.index.read());
            let is_listed =
                |id: &&Pseudonym| named.contains_key(id) || !index.erased_stays.contains(id);
            for &stay in stays.iter().filter(is_listed) {
                found.insert(stay, named.get(&stay).cloned().unwrap_or_default());
                patients.extend(index.patients_of_stay(stay));
            }
        }
        // A spelling under which this site has a stay of its own means that stay at the predecessor too.
        let mut taken = BTreeSet::new();
        for patient in patients {
            for Chart { history, .. } in resources.charts(patient)? {
                for (&key, aliases) in &history.aliases {
                    taken.extend(aliases.iter().map(|alias| patient.stay(alias.key)));
                    if let Some(keys) = found.get_mut(&patient.stay(key)) {
                        keys.add(OtherKeys::in_history(&history, key));
                    }
                }
            }
        }
        let aliases = |(stay, keys): (Pseudonym, OtherKeys)| {
            let spellings = keys.spellings.into_iter();
            let free = spellings.filter(|alias| !taken.contains(&stay.stay(alias.key)));
            (stay, free.chain(keys.aliases).collect())
        };
        Ok(found.into_iter().map(aliases).collect())
    }
}

impl Resources {
    /// The other keys of the patient's `stay`, whose encounter's id has come as `spelling`.
    pub fn other_keys(&self, patient: Pseudonym, spelling: &str, stay: Pseudonym) -> OtherKeys {
        let aliases = aliases_under(&self.secret, &self.former_secrets, patient, spelling, stay);
        let mut spellings = BTreeSet::new();
        for former in self
            .former_secrets
            .iter()
            .filter(|it| it.0 != self.secret.0)
        {
            let (id, secret) = (Encounter::of(spelling), former.name());
            let others = id
                .usual_spellings()
                .into_iter()
                .filter(|it| it != id.as_str());
            let keys = others.map(|other| former.encounter(patient, &other));
            spellings.extend(keys.map(|key| shortened(Alias { secret, key })));
        }
        for &alias in &aliases {
            spellings.remove(&shortened(alias));
        }
        OtherKeys { aliases, spellings }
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
