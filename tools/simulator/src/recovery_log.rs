//! What a site has saved of the ledger.

use tamsin_protocol::site::{Memory, Note, Recalled};
use tamsin_protocol::{
    Configuration, Page, PatientLink, Receipt, ReceiptKey, SignedHead, Subject, Turn,
};

use crate::Patients;

pub(crate) const RECEIPT_KEY: ReceiptKey = ReceiptKey([1; 32]);
/// So few that giving them back takes several calls, between which anything can happen.
const COPIES_RECALLED: usize = 16;

#[derive(Clone, Default)]
pub(crate) struct RecoveryLog {
    pub memory: Memory,
    pub requests: Vec<Receipt>,
    /// What is in the sealed copies of each page.
    pages: Vec<Vec<Receipt>>,
}

impl RecoveryLog {
    pub fn save(&mut self, head: SignedHead, notes: &[Note]) {
        self.memory.head = Some(head);
        for note in notes {
            self.memory.recall(note.clone());
            if let Note::Receipt(receipt) = *note
                && !self.requests.contains(&receipt)
            {
                self.requests.push(receipt);
            }
        }
    }

    pub fn keep(&mut self, page: &Page) {
        self.memory.bookmark = Some(page.next);
        let unseal = |copy| RECEIPT_KEY.unseal(copy).expect("hubs are honest");
        let is_new = |copy: &Receipt| !self.pages.iter().any(|page| page.contains(copy));
        let copies = Vec::from_iter(page.copies.iter().map(unseal).filter(is_new));
        self.pages.extend((!copies.is_empty()).then_some(copies));
    }

    pub fn recall_copies(&self, turn: Turn, from: u64) -> Recalled {
        let (mut copies, mut next) = (Vec::new(), from as usize);
        while copies.len() < COPIES_RECALLED && next < self.pages.len() {
            let due = self.pages[next].iter().filter(|copy| copy.turn() == turn);
            copies.extend(due.map(|copy| RECEIPT_KEY.seal(copy)));
            next += 1;
        }
        Recalled::Copies(copies, (next < self.pages.len()).then_some(next as u64))
    }

    fn receipts(&self) -> impl Iterator<Item = &Receipt> {
        self.requests.iter().chain(self.pages.iter().flatten())
    }

    pub fn requested(&self) -> Patients {
        self.receipts()
            .filter_map(|receipt| Some(receipt.request()?.pseudonym))
            .collect()
    }

    pub fn links(&self) -> Vec<PatientLink> {
        let links = self.receipts().filter_map(|receipt| match receipt.subject {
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
