//! What a site has saved of the ledger.

use tamsin_protocol::site::{Memory, Note};
use tamsin_protocol::{Configuration, PatientLink, Receipt, SignedHead, Subject};

use crate::Patients;

#[derive(Clone, Default)]
pub(crate) struct RecoveryLog {
    pub memory: Memory,
    pub requests: Vec<Receipt>,
}

impl RecoveryLog {
    pub fn save(&mut self, head: SignedHead, notes: &[Note]) {
        self.memory.head = Some(head);
        for &note in notes {
            self.memory.recall(note);
            if let Note::Receipt(receipt) = note
                && !self.requests.contains(&receipt)
            {
                self.requests.push(receipt);
            }
        }
    }

    pub fn requested(&self) -> Patients {
        self.requests
            .iter()
            .filter_map(|receipt| Some(receipt.request()?.pseudonym))
            .collect()
    }

    pub fn links(&self) -> Vec<PatientLink> {
        let links = self
            .requests
            .iter()
            .filter_map(|receipt| match receipt.subject {
                Subject::Link(link) => Some(link),
                _ => None,
            });
        links.collect()
    }

    pub fn enrolled(&self) -> Patients {
        self.memory.roster.iter().copied().collect()
    }

    pub fn configuration(&self) -> Option<&Configuration> {
        self.memory
            .configuration
            .as_ref()
            .map(|signed| &signed.configuration)
    }
}
