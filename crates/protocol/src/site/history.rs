//! How a site checks that the hub's history continues its own.

use std::sync::Arc;

use tamsin_transparency::{Hash, verify_consistency};

use super::core::Core;
use super::interface::{Trouble, Verdict};
use crate::{Receipt, SignedHead, Welcome};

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
        // The hospitals' decisions stand in any history, so they can be taken in first.
        core.configure(Arc::clone(&welcome.configuration))?;
        if !(consistent || core.recovery.is_some() || core.is_removed()) {
            return Err(Some(Trouble::Forked));
        }
        let mut history = Self {
            head: welcome.head,
            consistent,
        };
        history.accept(core, welcome.head);
        let mut notes = core.enrol(welcome.roster.iter().map(|&(pseudonym, _)| pseudonym));
        notes.extend(core.keep(receipts));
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
