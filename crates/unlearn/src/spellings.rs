//! Which stored or erased stay an encounter's id means, however it is written and whichever of the
//! patient's ids it comes under.

use std::collections::BTreeSet;

use tamsin_protocol::Pseudonym;
use tamsin_records::Encounter;
use tamsin_store::{Chart, Secret};

use crate::error::Error;
use crate::resources::Resources;

/// The stays that one patient has or had. Earlier releases hashed an encounter's id with its padding, so
/// one stay may have several keys.
pub(crate) struct StayKeys<'a> {
    secret: &'a Secret,
    patient: Pseudonym,
    stored: BTreeSet<u128>,
    erased: BTreeSet<Pseudonym>,
    may_have_padding: bool,
}

impl<'a> StayKeys<'a> {
    pub fn of<'c>(
        resources: &'a Resources,
        patient: Pseudonym,
        charts: impl IntoIterator<Item = &'c Chart>,
    ) -> Self {
        let erased = resources.store.erased_stays_of(patient);
        let (mut stored, mut may_have_padding) = (BTreeSet::new(), !erased.is_empty());
        for chart in charts {
            stored.extend(chart.known_stays());
            may_have_padding |= chart.history.may_have_padding;
        }
        Self {
            secret: &resources.secret,
            patient,
            stored,
            erased,
            may_have_padding,
        }
    }

    pub fn is_erased(&self, key: u128) -> bool {
        self.erased.contains(&self.patient.stay(key))
    }

    /// Each key under which the encounter `id` is stored or erased, some more than once.
    pub fn known(&self, id: &str) -> impl Iterator<Item = u128> {
        let encounter = Encounter::of(id);
        let padded = self.may_have_padding.then(|| encounter.paddings());
        let spellings = [id, encounter.as_str()].map(String::from).into_iter();
        spellings
            .chain(padded.into_iter().flatten())
            .map(|spelling| self.secret.encounter(self.patient, &spelling))
            .filter(|&key| self.stored.contains(&key) || self.is_erased(key))
    }

    /// The key under which a load files the encounter `id`, unless the stay is new.
    pub fn for_load(&self, id: &str) -> Option<u128> {
        let bare = Encounter::of(id).as_str();
        let bare = Some(self.secret.encounter(self.patient, bare));
        bare.filter(|&key| self.is_erased(key))
            .or_else(|| self.known(id).next())
    }
}

impl Resources {
    /// Every chart of a patient, with the one in use first.
    pub fn charts(&self, patient: Pseudonym) -> Result<Vec<Chart>, Error> {
        let frames = self.store.read_with_rivals(patient)?;
        Ok(Vec::from_iter(
            frames.iter().map(|frame| frame.chart_with_history()),
        ))
    }

    /// Under whom the encounter `id` is erased in a way that [`StayKeys`] does not know of: by a hospital that
    /// this one succeeds, under one of the patient's `other_ids`, or with other capitals or zeros.
    pub fn erased_otherwise(
        &self,
        patient: Pseudonym,
        other_ids: &[Pseudonym],
        id: &str,
    ) -> Option<Pseudonym> {
        let encounter = Encounter::of(id);
        let is_erased_under = |&holder: &Pseudonym| {
            let erased = self.store.erased_stays_of(holder);
            if erased.is_empty() {
                return false;
            }
            let is_erased = |secret: &Secret, spelling: &str| {
                erased.contains(&holder.stay(secret.encounter(holder, spelling)))
            };
            let is_erased_rewritten = |secret: &Secret| {
                let mut rewritings = encounter.rewritings().into_iter();
                let plain = secret.plain_encounter(holder, encounter);
                plain.is_some_and(|key| erased.contains(&holder.stay(key)))
                    || rewritings
                        .any(|other| other != encounter.as_str() && is_erased(secret, &other))
            };
            let is_erased_at_all = |secret| {
                is_erased(secret, id)
                    || is_erased(secret, encounter.as_str())
                    || is_erased_rewritten(secret)
                    || encounter.paddings().any(|other| is_erased(secret, &other))
            };
            self.former_secrets.iter().any(is_erased_at_all)
                || match holder == patient {
                    true => is_erased_rewritten(&self.secret),
                    false => is_erased_at_all(&self.secret),
                }
        };
        let mut holders = [patient].into_iter().chain(other_ids.iter().copied());
        holders.find(is_erased_under)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stay_that_an_earlier_release_stored_with_padding_is_found_by_any_spelling() {
        let (secret, patient) = (Secret([1; 32]), Pseudonym([2; 16]));
        let [bare, padded, alone] =
            ["V-1", "V-1    ", "\tV-2"].map(|id| secret.encounter(patient, id));
        let mut keys = StayKeys {
            secret: &secret,
            patient,
            stored: [bare, padded, alone].into(),
            erased: BTreeSet::new(),
            may_have_padding: true,
        };
        assert_eq!(
            BTreeSet::from_iter(keys.known(" V-1")),
            [bare, padded].into()
        );
        assert_eq!(keys.for_load("V-2"), Some(alone));
        assert_eq!(keys.for_load("V-1    "), Some(padded));
        assert_eq!(keys.for_load("V-3 "), None);
        keys.erased.insert(patient.stay(bare));
        assert_eq!(keys.for_load("V-1    "), Some(bare));
    }
}
