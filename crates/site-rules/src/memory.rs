//! What a site keeps on its disk about the ledger.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tamsin_protocol::{
    AddedLogs, Bookmark, Holding, ListReceipt, Pseudonym, Receipt, ReceiptTag, Seal,
    SignedConfiguration, SignedHead, SiteId, Start, Subject,
};
use tamsin_tables::{Scratch, Set};

/// All that exposes a ledger which has lost entries, and, with the saved requests, all that
/// recovers it.
#[derive(Clone, Default)]
pub struct Memory {
    /// The newest head that the site has accepted.
    pub head: Option<SignedHead>,
    /// The newest configuration.
    pub configuration: Option<Arc<SignedConfiguration>>,
    /// The logs that were found beside its own, until the ledger has all of them. Their notes are
    /// among the site's own already.
    pub added: AddedLogs,
    /// Everyone whom it has ever enrolled. Records alone would not tell of patients who are erased,
    /// or who are only in a backup.
    pub roster: Set<Pseudonym>,
    /// The receipts that it has. An index may send all its links every night, and a job all its requests.
    pub receipts: Set<ReceiptTag>,
    /// The latest start of each site that it has a receipt for.
    pub starts: BTreeMap<SiteId, Start>,
    /// The erased stays that it has receipts for, which are probably those that the ledger lists for it.
    pub erased_stays: Set<Pseudonym>,
    /// How far its sealed copies go.
    pub bookmark: Option<Bookmark>,
    /// What was last confirmed of each patient who is not erased. It is durable before a load is
    /// acknowledged, so that damage to the records shows even if the ledger loses that load.
    pub confirmed: BTreeMap<Pseudonym, Holding>,
    /// The same for the patients whose records it lacks, saved at once. An old disk learns that from
    /// a ledger which may lose it in the next moment.
    pub losses: Vec<(Pseudonym, Seal)>,
    /// Whether an earlier release saved those. It left a loss on file after the loss had ended.
    pub losses_may_have_ended: bool,
    /// Whether it began empty or from a backup on a ledger that had lost entries, so that nobody
    /// knows what it had confirmed. Only an operator ends that.
    pub has_unknown_loss: bool,
    /// Whether an operator has ended the last such loss.
    pub has_written_off: bool,
    /// Whether the disk was empty, or may have been a copy or a snapshot, and since then has neither been set against a whole
    /// ledger nor had its loss written off.
    pub may_be_old: bool,
    /// Whether the disk is known to have been emptied or restored, and has saved no page since. The
    /// site may then lack a head that it once saved, so no survey counts it. A reboot does not set this.
    pub may_have_forgotten: bool,
    /// The head of the last acknowledgement or page, as noted off the disk. It shows the ledger's loss
    /// of that even if the disk has gone back too. After a reboot there is none until the next page.
    pub witnessed: Option<SignedHead>,
    /// The patients whom the last process enrolled and never stored, as noted off the disk.
    pub unwritten: Unwritten,
    /// If the audit trail has been checked against the ledger since this log was last restored: how many
    /// lines of earlier releases it had then.
    pub checked_trail: Option<u64>,
    /// Whether each copy of the trail has passed a check, and has had a log beside it since. That log is
    /// given back even if the trail cannot be read.
    pub logs_cover_trail: bool,
    /// What the next check must cover.
    pub trail_scope: super::TrailScope,
    /// Where the site keeps whatever grows with its erasures. [`Self::spill_to`] sets it.
    pub scratch: Scratch,
}

/// The patients whom a site has enrolled, and of whom it has let no load write. The machine's memory keeps
/// this for the next process. A disk must not, since an old copy would deny what was written later.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unwritten {
    /// If a run other than these has joined the ledger last, it may have written on another machine.
    pub runs: Vec<u64>,
    /// In no order.
    pub patients: Vec<Pseudonym>,
}

impl Memory {
    /// Has all that grows with the erasures kept in `scratch`.
    pub fn spill_to(&mut self, scratch: Scratch) {
        self.roster.spill_to(&scratch);
        self.receipts.spill_to(&scratch);
        self.erased_stays.spill_to(&scratch);
        self.scratch = scratch;
    }

    /// Returns whether `receipt` is new.
    pub(super) fn take_in(&mut self, receipt: &Receipt) -> bool {
        let is_new = !self.receipts.contains(&receipt.tag());
        if is_new {
            self.add(receipt);
        }
        is_new
    }

    fn add(&mut self, receipt: &Receipt) {
        if let Subject::Start(start) = receipt.subject {
            let latest = self.starts.entry(start.site).or_insert(start);
            *latest = start.max(*latest);
        }
        let erased = receipt.request().map(|request| request.pseudonym);
        self.erased_stays.extend(erased.filter(|id| id.is_stay()));
        self.receipts.extend([receipt.tag()]);
    }

    /// Whether `list` has a request that no earlier list had.
    fn lacks_part_of(&self, list: &ListReceipt) -> bool {
        list.request_tags().any(|tag| !self.receipts.contains(&tag))
    }

    /// Returns whether `list` is news.
    pub(super) fn take_in_list(&mut self, list: &ListReceipt) -> bool {
        let tags = Vec::from_iter(list.request_tags());
        let is_new = tags.iter().any(|tag| !self.receipts.contains(tag));
        if is_new {
            self.add_list(list, tags);
        }
        is_new
    }

    fn add_list(&mut self, list: &ListReceipt, tags: impl IntoIterator<Item = ReceiptTag>) {
        let stays = list.pseudonyms().iter().filter(|id| id.is_stay());
        self.erased_stays.extend(stays);
        self.receipts.extend(tags);
    }

    /// Whether the note of another log is news. Only a log's own disk can say whether it has lost records.
    pub fn lacks(&self, note: &Note) -> bool {
        match note {
            Note::Receipt(receipt) => !self.receipts.contains(&receipt.tag()),
            Note::List(list) => self.lacks_part_of(list),
            Note::Enrolled(pseudonym) => !self.roster.contains(pseudonym),
            Note::UnknownLoss(_) | Note::Confirmed(..) => false,
        }
    }

    /// Takes in a note that an earlier run saved.
    pub fn recall(&mut self, note: Note) {
        match note {
            Note::Receipt(receipt) => self.add(&receipt),
            Note::List(list) => self.add_list(&list, list.request_tags()),
            Note::Enrolled(pseudonym) => self.roster.extend([pseudonym]),
            Note::UnknownLoss(stands) => {
                (self.has_unknown_loss, self.has_written_off) = (stands, !stands)
            }
            Note::Confirmed(pseudonym, Some(it)) => _ = self.confirmed.insert(pseudonym, it),
            Note::Confirmed(pseudonym, None) => _ = self.confirmed.remove(&pseudonym),
        }
    }
}

/// Something to keep for good.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// A request or a link that the site sent, or that concerns one of its patients.
    Receipt(Receipt),
    /// A patient on its roster.
    Enrolled(Pseudonym),
    /// See [`Memory::has_unknown_loss`]. The last one counts.
    UnknownLoss(bool),
    /// A patient's entry in [`Memory::confirmed`], or nothing if they are erased. The last one counts.
    Confirmed(Pseudonym, Option<Holding>),
    /// Requests that the site sent together.
    List(ListReceipt),
}
