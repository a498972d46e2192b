//! Stays that are erased by themselves.
//!
//! In these seeds each site may have a further stay of each patient. The oracle gives that stay a
//! number after those of the patients, and holds its erasure to the same promises as theirs.

use std::ops::Range;
use std::sync::LazyLock;

use tamsin_protocol::Pseudonym;
use tamsin_site_rules::ClientRequest;
use tamsin_store::Secret;

use crate::dice::Dice;
use crate::{Fault, Patients, Scenario};

/// The hundred million seeds from this one on erase single stays.
pub const FIRST_STAYS_SEED: u64 = 900_000_000;
pub(crate) const STAYS_SEEDS: Range<u64> = FIRST_STAYS_SEED..1_000_000_000;
/// These seeds also let members serve while they are retrained.
pub const REPRIEVES_AND_STAYS_SEEDS: Range<u64> = 750_000_000..800_000_000;

pub(crate) const ENCOUNTER: &str = "further";
pub(crate) const FIRST_NUMBER: u8 = 64;
const PATIENTS: u8 = 8;
const SITES: u8 = 5;
pub(crate) const ALL: Patients = Patients(((1 << (SITES * PATIENTS)) - 1) << FIRST_NUMBER);

/// The id of each stay, by site and then by patient.
pub(crate) static IDS: LazyLock<Vec<Pseudonym>> = LazyLock::new(|| {
    let id = |place: u8| {
        let (secret, patient) = (
            Secret([place / PATIENTS; 32]),
            Patients::pseudonym(place % PATIENTS),
        );
        patient.stay(secret.encounter(patient, ENCOUNTER))
    };
    (0..SITES * PATIENTS).map(id).collect()
});

/// The further stays that these patients may have at a site.
pub(crate) fn of(patients: Patients, site: usize) -> Patients {
    let with_stays = patients.0 & ((1 << PATIENTS) - 1);
    Patients(with_stays << FIRST_NUMBER << (site * usize::from(PATIENTS))) & ALL
}

/// All those that a site may have.
pub(crate) fn at(site: usize) -> Patients {
    of(Patients(u128::MAX), site)
}

/// The same set, with each stay's patient in its place.
pub(crate) fn as_patients(ids: Patients) -> Patients {
    let patient = |id: Pseudonym| Pseudonym([id.0[0]; 16]);
    ids.pseudonyms().map(patient).collect()
}

/// A site refuses a request for a stay that it does not have. One may still reach the ledger just after
/// the stay's patient was erased or its disk was lost, so the simulator asks for any.
pub(crate) fn request(patients: Patients, site: usize) -> ClientRequest {
    ClientRequest::Erase(of(patients, site).pseudonyms().map(Into::into).collect())
}

impl Scenario {
    /// An ordinary scenario with few patients. In a quarter of them no fault takes a byte from a disk,
    /// so that any loss of a patient's other stay is the engine's doing.
    pub(crate) fn about_stays(seed: u64) -> Self {
        let (mut dice, mut scenario) = (Dice::new(seed, 0), Self::of(seed - FIRST_STAYS_SEED));
        if dice.one_in(4) {
            scenario.faults = vec![
                Fault::LosePower,
                Fault::LosePower,
                Fault::FailDisk,
                Fault::CrashSite,
            ];
            (scenario.fault_gap_ms, scenario.fault_ms) = (1_000, 1_000);
            (scenario.always_serving, scenario.reconfigures) = (false, false);
        }
        Self {
            seed,
            patients: PATIENTS.into(),
            links: false,
            ..scenario
        }
    }

    pub(crate) fn has_stays(&self) -> bool {
        STAYS_SEEDS.contains(&self.seed) || REPRIEVES_AND_STAYS_SEEDS.contains(&self.seed)
    }
}
