//! What a site remembers of the ledger, and how it checks that the hub's history continues its own.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tamsin_transparency::{Hash, verify_consistency};

use super::session::Verdict;
use super::{Core, Output, Trouble};
use crate::{Pseudonym, Receipt, Seal, SignedConfiguration, SignedHead, Welcome};

/// All that exposes a ledger which has lost entries, and, with the saved requests, all that
/// recovers it.
#[derive(Clone, Default)]
pub struct Memory {
    /// The newest head that the site has accepted.
    pub head: Option<SignedHead>,
    /// The newest configuration.
    pub configuration: Option<Arc<SignedConfiguration>>,
    /// Everyone whom it has ever enrolled. Records alone would not tell of patients who are erased,
    /// or who are only in a backup.
    pub roster: BTreeSet<Pseudonym>,
    /// What was confirmed of the patients whose records it lacks. Otherwise only the ledger would
    /// know.
    pub losses: Vec<(Pseudonym, Seal)>,
}

/// Something to keep for good.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// A request that the site took, or that names it.
    ErasureRequest(Receipt),
    /// A patient on its roster.
    Enrolled(Pseudonym),
}

/// The ledger as one session shows it.
pub(super) struct History {
    pub(super) head: SignedHead,
    /// Whether `head` extends the site's own. While it does not, the site holds on to its own.
    consistent: bool,
}

fn extends(old: Option<SignedHead>, new: SignedHead, proof: &[Hash]) -> bool {
    old.is_none_or(|SignedHead { head: old, .. }| {
        old.watermark <= new.head.watermark
            && old.epoch <= new.head.epoch
            && verify_consistency(old.size, old.root, new.head.size, new.head.root, proof)
    })
}

impl History {
    /// Checks a welcome, and saves what it tells.
    pub(super) fn open(
        core: &mut Core,
        welcome: &Welcome,
        receipts: Vec<Receipt>,
    ) -> Verdict<Self> {
        let consistent = extends(core.memory.head, welcome.head, &welcome.proof);
        if !(consistent || core.recovery.is_some() || welcome.removed) {
            return Err(Some(Trouble::Forked));
        }
        let mut history = Self {
            head: welcome.head,
            consistent,
        };
        history.accept(core, welcome.head);
        core.configure(Arc::clone(&welcome.configuration));
        let mut notes = core.enrol(welcome.roster.iter().map(|&(pseudonym, _)| pseudonym));
        notes.extend(receipts.into_iter().map(Note::ErasureRequest));
        core.save(notes);
        Ok(history)
    }

    pub(super) fn is_consistent(&self) -> bool {
        self.consistent
    }

    pub(super) fn extend(&mut self, core: &mut Core, head: SignedHead, proof: &[Hash]) -> Verdict {
        if !extends(Some(self.head), head, proof) {
            return Err(Some(Trouble::Forked));
        }
        self.accept(core, head);
        Ok(())
    }

    /// Lets go of the lost history, now that this one has all that the site remembered of it.
    pub(super) fn adopt(&mut self, core: &mut Core) {
        self.consistent = true;
        self.accept(core, self.head);
        core.save(Vec::new());
    }

    fn accept(&mut self, core: &mut Core, head: SignedHead) {
        self.head = head;
        if self.consistent {
            core.memory.head = Some(head);
        }
    }
}

impl Core {
    /// The hub has taken in the configuration that the hello showed, so its own is never the older.
    pub(super) fn configure(&mut self, signed: Arc<SignedConfiguration>) {
        if self
            .memory
            .configuration
            .as_ref()
            .is_none_or(|kept| kept.configuration != signed.configuration)
        {
            self.outputs.push(Output::Remember(Arc::clone(&signed)));
            self.memory.configuration = Some(signed);
        }
    }

    /// Adds to the roster, and returns what must be saved of that.
    pub(super) fn enrol(&mut self, pseudonyms: impl Iterator<Item = Pseudonym>) -> Vec<Note> {
        pseudonyms
            .filter(|&pseudonym| self.memory.roster.insert(pseudonym))
            .map(Note::Enrolled)
            .collect()
    }

    pub(super) fn save(&mut self, notes: Vec<Note>) {
        self.saved = self.memory.head;
        self.outputs
            .extend(self.memory.head.map(|head| Output::Save {
                head,
                notes,
                then: None,
            }));
    }
}
