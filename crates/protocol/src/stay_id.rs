//! The id under which one stay is erased.
//!
//! ```text
//! the patient's first bytes 6 | the encounter's keyed hash 5 | mark 5
//! ```
//!
//! It has the type of a patient's pseudonym, so requests, fences, attestations, sealed copies and
//! certificates treat it like any other erasure. It differs in two ways:
//!
//! - It is on no roster. Its one holder is the hospital that asked, which alone has the key to the
//!   encounter's hash. So a ledger that has the request knows the holder, whatever that has forgotten.
//! - It begins like its patient's pseudonym. So it falls in the same shard and slice, and a site can
//!   find the records and checkpoints that it concerns on any old disk.
//!
//! A stay may have *aliases*: further such ids, each with a holder of its own, as when the hospital's
//! predecessor has the stay under its own secret. They are erased with it, like the identifiers of a person.

use std::ops::RangeInclusive;

use crate::{ErasureOrder, Pseudonym, SiteId};

const PATIENT_BYTES: usize = 6;
const MARK: [u8; 5] = *b"/stay";
const MARK_START: usize = size_of::<Pseudonym>() - MARK.len();

impl Pseudonym {
    /// The bits of an encounter's keyed hash that [`Self::stay`] uses.
    pub const STAY_KEY_MASK: u128 = (1 << (8 * (MARK_START - PATIENT_BYTES))) - 1;

    /// The id of this patient's stay whose encounter has this keyed hash.
    pub fn stay(self, encounter: u128) -> Self {
        let Self(mut bytes) = self;
        let tag = &encounter.to_le_bytes()[..MARK_START - PATIENT_BYTES];
        bytes[PATIENT_BYTES..MARK_START].copy_from_slice(tag);
        bytes[MARK_START..].copy_from_slice(&MARK);
        Self(bytes)
    }

    /// The pseudonym of a patient whose identifier has this keyed hash. One hash in a trillion would
    /// pass for a stay's id, and has a bit changed.
    pub fn of_patient(mut hash: [u8; 16]) -> Self {
        hash[MARK_START] ^= u8::from(Self(hash).is_stay());
        Self(hash)
    }

    /// Whether this names one stay, and not a patient.
    pub fn is_stay(self) -> bool {
        self.0[MARK_START..] == MARK
    }

    /// The range in which a patient and all their stays lie, given the id of any of them. Two patients
    /// of one hospital next to never share it.
    pub fn patient_and_stays(self) -> RangeInclusive<Self> {
        let filled_with = |byte| {
            let Self(mut bytes) = self;
            bytes[PATIENT_BYTES..].fill(byte);
            Self(bytes)
        };
        filled_with(u8::MIN)..=filled_with(u8::MAX)
    }

    /// This stay's id behind the encounter's hash in `name`, and without its mark. Such keys put the stays of one name together.
    pub fn filed_under(self, name: Self) -> Self {
        let Self(mut bytes) = self;
        bytes[MARK_START..].copy_from_slice(&name.0[PATIENT_BYTES..MARK_START]);
        bytes.rotate_right(MARK.len());
        Self(bytes)
    }

    /// The id that [`Self::filed_under`] has made this of.
    pub fn unfiled(self) -> Self {
        let Self(mut bytes) = self;
        bytes.rotate_left(MARK.len());
        bytes[MARK_START..].copy_from_slice(&MARK);
        Self(bytes)
    }

    /// The range in which to look for the patient whom the erasure with this id concerns.
    pub fn patient_range(self) -> RangeInclusive<Self> {
        match self.is_stay() {
            true => self.patient_and_stays(),
            false => self..=self,
        }
    }
}

impl ErasureOrder {
    /// Has this order for a stay take along the alias with this keyed hash, which `holder` must attest.
    ///
    /// A stay has no links, so its aliases travel in the reviewed list, where a hub of the previous release
    /// passes over them. The holder's number stands in place of the patient's first bytes.
    pub fn add_alias(&mut self, holder: SiteId, encounter: u128) {
        let alias = Pseudonym(u128::from(holder.0).to_le_bytes()).stay(encounter);
        let earlier = self.reviewed.iter().flatten().copied();
        self.reviewed = Some(earlier.chain([alias]).collect());
    }

    /// The holder and the id of each alias.
    pub fn aliases(&self) -> impl Iterator<Item = (SiteId, Pseudonym)> {
        let listed = self.reviewed.iter().filter(|_| self.pseudonym.is_stay());
        listed.flatten().map(|alias| {
            let bits = u128::from_le_bytes(alias.0);
            let id = self.pseudonym.stay(bits >> (8 * PATIENT_BYTES));
            (SiteId(bits as u16), id)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stay_leads_to_its_patient_and_no_patient_passes_for_a_stay() {
        let (patient, other) = (Pseudonym::of_patient([7; 16]), Pseudonym([8; 16]));
        let stay = patient.stay(1);
        assert_eq!(patient, Pseudonym([7; 16]));
        assert!(stay.is_stay() && stay != patient.stay(2));
        assert!(stay.patient_range().contains(&patient) && !stay.patient_range().contains(&other));
        assert!(!patient.patient_range().contains(&stay));
        assert!(!Pseudonym::of_patient(stay.0).is_stay());
    }
}
