//! Retraining that the site does not attest yet, because a worker or an audit may still have the patient.
//!
//! The fence and the purge wait for neither. Only `complete` does.

use tamsin_protocol::{Pseudonym, Purge};

#[derive(Default)]
pub(crate) struct Withheld(Vec<Purge>);

impl Withheld {
    pub(crate) fn add(&mut self, purges: Vec<Purge>) {
        self.0.extend(purges);
    }

    /// Takes out the patients whom none holds.
    pub(crate) fn release(&mut self, is_held: impl Fn(Pseudonym) -> bool) -> Vec<Purge> {
        let mut released = Vec::new();
        for purge in &mut self.0 {
            let free = purge
                .pseudonyms
                .extract_if(.., |patient| !is_held(*patient));
            let pseudonyms = Vec::from_iter(free);
            if !pseudonyms.is_empty() {
                let retirements = purge.retirements.clone();
                released.push(Purge {
                    pseudonyms,
                    retirements,
                });
            }
        }
        self.0.retain(|purge| !purge.pseudonyms.is_empty());
        released
    }
}
