//! Hashes keyed with the site's secret, which let nobody else test a guess at its records.

use tamsin_protocol::holding::RowHash;
use tamsin_protocol::{Digest, Pseudonym};
use tamsin_records::{Day, Encounter, PatientId, Row, Stay};

use crate::dates::date_key;

/// The site's secret.
#[derive(Clone)]
pub struct Secret(pub [u8; 32]);

impl Secret {
    /// Hashes `fields` unambiguously, apart from every other `purpose`.
    pub fn hash(&self, purpose: &str, fields: &[&[u8]]) -> Digest {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        for field in [purpose.as_bytes()].iter().chain(fields) {
            hasher
                .update(&(field.len() as u64).to_le_bytes())
                .update(field);
        }
        Digest(hasher.finalize().into())
    }

    /// The first half of [`Self::hash`].
    pub fn short_hash(&self, purpose: &str, fields: &[&[u8]]) -> u128 {
        let hash = self.hash(purpose, fields);
        u128::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
    }

    /// Stands for an encounter's id, which is never stored.
    pub fn encounter(&self, pseudonym: Pseudonym, id: &str) -> u128 {
        self.short_hash("encounter", &[&pseudonym.0, id.as_bytes()])
    }

    /// Stands for all spellings of an encounter's id. No stay is filed under it.
    pub fn plain_encounter(&self, pseudonym: Pseudonym, id: Encounter) -> Option<u128> {
        Some(self.short_hash("plain encounter", &[&pseudonym.0, id.plain()?.as_bytes()]))
    }

    /// Stands for an encounter's id at this hospital, whoever its patient is.
    pub fn encounter_name(&self, id: Encounter) -> u128 {
        self.short_hash("encounter name", &[id.as_str().as_bytes()])
    }

    /// Tells this secret from others, and gives nothing of it away.
    pub fn name(&self) -> u64 {
        self.short_hash("name", &[]) as u64
    }

    /// Stands for an encounter's id whoever its patient is. Each identifier system has encounters
    /// of its own, since two servers may give out the same id. The stay's patient must be spelt
    /// with the permanent name of its system.
    pub fn visit(&self, stay: &Stay) -> u128 {
        self.visit_of(&stay.patient, Encounter::of(&stay.encounter).as_str())
    }

    /// The same for one spelling of the encounter's id. Earlier releases hashed its padding too.
    pub fn visit_of(&self, patient: &PatientId, encounter: &str) -> u128 {
        let system = patient.split().0.unwrap_or_default();
        self.short_hash("visit", &[system.as_bytes(), encounter.as_bytes()])
    }

    /// Stands for a stay's date of admission, so that the check for lost records covers that too. It
    /// is filed as a stay of its own, since every hour of the real one may have a row.
    pub(crate) fn admission(&self, stay: u128, day: Day) -> RowHash {
        let fields = [&stay.to_le_bytes()[..], &day.number().to_le_bytes()];
        RowHash {
            stay: date_key(stay),
            hour: 0,
            hash: self.short_hash("admission", &fields),
        }
    }

    /// Stands for one row of the stay that has this [`Self::encounter`].
    pub fn row(&self, stay: u128, row: &Row) -> RowHash {
        let (values, label) = (
            row.values.map(f32::to_le_bytes),
            [u8::from(row.label == Some(true))],
        );
        let fields = [
            &stay.to_le_bytes()[..],
            &row.hour.to_le_bytes(),
            values.as_flattened(),
            &label,
        ];
        RowHash {
            stay,
            hour: row.hour,
            hash: self.short_hash("row", &fields),
        }
    }
}
