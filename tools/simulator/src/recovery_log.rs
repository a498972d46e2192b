//! What a site has saved of the ledger.

use std::sync::Arc;

use tamsin_protocol::{
    Configuration, ListReceipt, Page, PatientLink, Receipt, ReceiptKey, SealedCopies, SignedHead,
    Subject, Turn,
};
use tamsin_site_rules::{Memory, Note, Recalled};

use crate::Patients;

pub(crate) const RECEIPT_KEY: ReceiptKey = ReceiptKey([1; 32]);
/// So few that giving them back takes several calls, between which anything can happen.
const COPIES_RECALLED: usize = 16;

#[derive(Clone, Default)]
pub(crate) struct RecoveryLog {
    pub memory: Memory,
    requests: Vec<Receipt>,
    /// Each receipt for a list, and the single ones that it stands for.
    lists: Vec<Arc<(ListReceipt, Vec<Receipt>)>>,
    /// Whether the disk has gone back in time without a sign of that, and has saved no page since.
    pub is_old_unawares: bool,
    /// Each batch of sealed copies, and what is in it.
    copies: Vec<Arc<(SealedCopies, Vec<Receipt>)>>,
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
            } else if let Note::List(list) = note {
                let receipts = RECEIPT_KEY.open_list(list).expect("hubs are honest");
                self.lists.push(Arc::new((list.clone(), receipts)));
            }
        }
    }

    pub fn recall_receipts(&self) -> Recalled {
        let lists = self.lists.iter().map(|list| list.0.clone());
        Recalled::Receipts(self.requests.clone(), lists.collect(), None)
    }

    pub fn keep(&mut self, page: Page, replaces_all: bool) {
        if replaces_all {
            self.copies.clear();
        }
        self.is_old_unawares = false;
        self.memory.witnessed = self.memory.head;
        self.memory.bookmark = Some(page.next);
        for sealed in page.copies {
            if !self.copies.iter().any(|kept| kept.0.name == sealed.name) {
                let receipts = RECEIPT_KEY.unseal(&sealed).expect("hubs are honest");
                self.copies.push(Arc::new((sealed, receipts)));
            }
        }
    }

    pub fn recall_copies(&self, turn: Turn, from: u64) -> Recalled {
        let (mut batches, mut count, mut next) = (Vec::new(), 0, from as usize);
        while count < COPIES_RECALLED && next < self.copies.len() {
            let (sealed, receipts) = &*self.copies[next];
            if sealed.turn == turn {
                batches.push(sealed.clone());
                count += receipts.len();
            }
            next += 1;
        }
        Recalled::Copies(batches, (next < self.copies.len()).then_some(next as u64))
    }

    fn receipts(&self) -> impl Iterator<Item = &Receipt> {
        let copies = self.copies.iter().flat_map(|batch| &batch.1);
        let listed = self.lists.iter().flat_map(|list| &list.1);
        self.requests.iter().chain(listed).chain(copies)
    }

    pub fn completed(&self) -> Patients {
        let completed = self.receipts().filter_map(|receipt| match receipt.subject {
            Subject::Completion(completion) => Some(completion.pseudonym),
            _ => None,
        });
        completed.collect()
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
        self.memory.roster.iter().collect()
    }

    pub fn configuration(&self) -> Option<&Configuration> {
        self.memory
            .configuration
            .as_ref()
            .map(|signed| &signed.configuration)
    }
}
