//! Notices a whole stay that is, or once was, stored under another patient.
//!
//! An erasure follows pseudonyms. It would not reach the other patient's copy, nor, once that is
//! removed, the checkpoints and backups that were made of it. So a stay remains its first patient's
//! until that patient is erased.

use std::collections::HashMap;

use parking_lot::Mutex;
use tamsin_protocol::Pseudonym;
use tamsin_records::Stay;
use tamsin_store::Frame;

use crate::error::Error;
use crate::resources::Resources;
use crate::spellings::StayKeys;

/// Under whom each visit was last sent. The first load of whole stays reads that from the frames.
/// An entry is only a hint, and is checked against its patient's frame.
#[derive(Default)]
pub(crate) struct Visits(Mutex<Option<HashMap<u128, Pseudonym>>>);

impl Visits {
    /// For each stay, whether another patient has it, in the store or earlier in `stays`.
    pub fn claim(
        &self,
        resources: &Resources,
        stays: &[(Pseudonym, Stay)],
    ) -> Result<Vec<bool>, Error> {
        let Resources { store, secret, .. } = resources;
        let mut guard = self.0.lock();
        let owners = match &mut *guard {
            Some(owners) => owners,
            unread => {
                let mut owners = HashMap::new();
                for (pseudonym, _) in resources.holdings() {
                    let visits = stored_visits(store.read(pseudonym)?);
                    owners.extend(visits.into_iter().map(|visit| (visit, pseudonym)));
                }
                unread.insert(owners)
            }
        };
        let (mut claimed, mut answers) = (HashMap::new(), Vec::new());
        for (pseudonym, stay) in stays {
            let erased = StayKeys::of(resources, *pseudonym, []);
            // A stay that is erased, or only removes values, makes no second copy.
            if stay.records_that_count() == 0 || erased.known(&stay.encounter).next().is_some() {
                answers.push(false);
                continue;
            }
            let visit = secret.visit(stay);
            let mut is_taken = false;
            for spelt in [visit, secret.visit_of(&stay.patient, &stay.encounter)] {
                if let Some(&owner) = owners.get(&spelt).filter(|owner| *owner != pseudonym) {
                    is_taken |= stored_visits(store.read(owner)?).contains(&spelt);
                }
            }
            answers.push(is_taken || *claimed.entry(visit).or_insert(*pseudonym) != *pseudonym);
        }
        owners.extend(claimed);
        Ok(answers)
    }
}

/// The visits of which a frame has ever had records.
fn stored_visits(frame: Option<Frame>) -> Vec<u128> {
    let chart = frame.map(|frame| frame.chart_with_history());
    Vec::from_iter(chart.unwrap_or_default().history.visits.into_values())
}
