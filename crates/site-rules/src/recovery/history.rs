//! How a site checks that the hub's history continues its own.

use std::collections::BTreeSet;
use std::sync::Arc;

use tamsin_protocol::{
    Endorsement, Pseudonym, Receipt, RosterStatus, SignedHead, Start, Subject, Welcome,
};
use tamsin_tables::Set;
use tamsin_transparency::{Hash, Head, verify_consistency};

use crate::core::Core;
use crate::interface::{Output, Trouble, Verdict};
use crate::memory::Note;

/// The ledger as one session shows it.
pub(crate) struct History {
    pub(crate) head: SignedHead,
    /// Whether `head` extends the site's own. While it does not, the site holds on to its own.
    consistent: bool,
    /// Whether the site accepted this history earlier, and its disk has gone back since.
    endorsed: bool,
}

pub(crate) fn extends(old: Option<Head>, new: SignedHead, proof: &[Hash]) -> bool {
    old.is_none_or(|old| {
        old.watermark <= new.head.watermark
            && old.epoch <= new.head.epoch
            && verify_consistency(old.size, old.root, new.head.size, new.head.root, proof)
    })
}

/// Whether the welcome continues a head that this site endorsed, in a later epoch than it
/// remembers. The hub's word would not do, since it could then fork any site unnoticed.
fn is_endorsed(core: &Core, welcome: &Welcome) -> bool {
    let (Some((shown, proof)), Some(own)) = (&welcome.endorsement, core.memory.head) else {
        return false;
    };
    *shown == Endorsement::sign(shown.head, &core.settings.origin, &core.settings.signer)
        && own.head.epoch < shown.head.epoch
        && extends(Some(shown.head), welcome.head, proof)
}

/// Whether the site's disk may have gone back, and the ledger has lost what would show how far. A
/// ledger that has lost entries can show that again only once the site has given it all back.
/// A disk that `knew_of_removal` before this welcome is from after the hospital's last load.
fn may_have_lost_records(core: &Core, welcome: &Welcome, knew_of_removal: bool) -> bool {
    let own = core.memory.head.map(|signed| signed.head.epoch);
    let endorsed = welcome.endorsement.as_ref().map(|(it, _)| it.head.epoch);
    let is_later_epoch = own.max(endorsed).unwrap_or(0) < welcome.head.head.epoch;
    let has_yet_to_vouch = !welcome.vouched && !welcome.unheard && is_later_epoch;
    let is_awaited = has_yet_to_vouch || welcome.lacks_seals;
    match own {
        // Any records are those of a mirror, and nothing shows that it is current.
        None => is_awaited,
        Some(_) if core.is_removed() => core.memory.may_be_old && !knew_of_removal && is_awaited,
        Some(_) => core.memory.may_be_old && (welcome.halted || is_awaited),
    }
}

impl History {
    /// Checks a welcome, and saves what it tells. The site has records of the `stored` patients. It once
    /// held the `forgotten` ones too, who are erased and whom the welcome's roster leaves out.
    pub(crate) fn open(
        core: &mut Core,
        welcome: &Welcome,
        stored: &BTreeSet<Pseudonym>,
        mut forgotten: Set<Pseudonym>,
    ) -> Verdict<Self> {
        let own = core.memory.head.map(|signed| signed.head);
        let consistent = extends(own, welcome.head, &welcome.proof);
        let endorsed = is_endorsed(core, welcome);
        let knew_of_removal = core.is_removed();
        // The hospitals' decisions stand in any history, so they can be taken in first.
        let shown = core.memory.configuration.as_ref();
        let configuration = welcome.configuration.as_ref().or(shown).ok_or(None)?;
        core.configure(Arc::clone(configuration))?;
        if !(consistent || endorsed || core.recovery.is_some() || core.is_removed()) {
            return Err(Some(Trouble::Forked));
        }
        let has_unknown_loss = may_have_lost_records(core, welcome, knew_of_removal);
        let mut history = Self {
            head: welcome.head,
            consistent,
            endorsed,
        };
        history.accept(core, welcome.head);
        // A patient of whom nothing is confirmed or stored was enrolled by a load that was refused.
        let was_held = |&(pseudonym, status): &(Pseudonym, RosterStatus)| {
            let was_held = status != RosterStatus::Held(None) || stored.contains(&pseudonym);
            (was_held && !pseudonym.is_stay()).then_some(pseudonym)
        };
        let held = welcome.roster.iter().filter_map(was_held);
        let held = Vec::from_iter(held.filter(|&id| !core.has_never_stored(id)));
        let mut notes = core.enrol(held.into_iter());
        if has_unknown_loss {
            core.memory.recall(Note::UnknownLoss(true));
            notes.push(Note::UnknownLoss(true));
        }
        if !forgotten.is_empty() {
            (core.never_stored().iter()).for_each(|id| forgotten.remove(id));
            core.memory.roster.extend(forgotten.iter());
            core.outputs.push(Output::SaveRoster(forgotten));
        }
        core.save(notes);
        Ok(history)
    }

    /// Whether a welcome extends the head that the site has.
    pub(crate) fn is_continued_by(core: &Core, welcome: &Welcome) -> bool {
        let own = core.memory.head.map(|signed| signed.head);
        own.is_some() && extends(own, welcome.head, &welcome.proof)
    }

    /// Saves `receipts`. Returns whether they show that the site's disk has gone back past one of its own
    /// runs, although its witness vouched for it, and that the ledger has been lost since. The site then
    /// has an unknown loss, since nobody knows what that run confirmed.
    pub(crate) fn take_receipts(&self, core: &mut Core, receipts: Vec<Receipt>) -> bool {
        let (memory, own) = (&core.memory, core.settings.incarnation.site);
        let is_forgotten = |start: Start| {
            start.site == own
                && start.epoch < self.head.head.epoch
                && memory.starts.get(&own) < Some(&start)
        };
        let is_forgotten_run = |receipt: &Receipt| matches!(receipt.subject, Subject::Start(start) if is_forgotten(start));
        // A disk that is doubted already has been judged by the welcome.
        let is_news = !memory.may_be_old && !memory.has_unknown_loss;
        let has_loss = is_news && receipts.iter().any(is_forgotten_run);
        if has_loss {
            core.set_unknown_loss(true);
            core.forget_unwritten();
        }
        core.save_receipts(receipts);
        has_loss
    }

    pub(crate) fn is_consistent(&self) -> bool {
        self.consistent
    }

    pub(crate) fn is_endorsed(&self) -> bool {
        self.endorsed
    }

    /// Whether the site's operator has consented to this history, now or earlier.
    pub(crate) fn is_consented_to(&self, core: &Core) -> bool {
        core.recovery.is_some() || self.endorsed
    }

    /// Whether this history may end before the write-off of the site's unknown loss. A disk that may be
    /// older than the history does not count, since a further loss may have followed.
    pub(crate) fn may_lack_write_off(&self, core: &Core) -> bool {
        let memory = &core.memory;
        memory.has_written_off && !memory.may_be_old && !self.consistent && !self.endorsed
    }

    pub(crate) fn extend(&mut self, core: &mut Core, head: SignedHead, proof: &[Hash]) -> Verdict {
        if !extends(Some(self.head.head), head, proof) {
            return Err(Some(Trouble::Forked));
        }
        self.accept(core, head);
        Ok(())
    }

    /// The site's acceptance of this history, if it comes after a loss. A member is in a session
    /// only with a history that it accepts.
    pub(crate) fn endorsement(&self, core: &Core) -> Option<Endorsement> {
        let (head, settings) = (self.head.head, &core.settings);
        let may_endorse = !core.is_removed() || self.consistent || self.is_consented_to(core);
        (head.epoch > 0 && may_endorse)
            .then(|| Endorsement::sign(head, &settings.origin, &settings.signer))
    }

    /// Lets go of the lost history, now that this one has all that the site remembered of it, if an
    /// operator has consented now or earlier.
    pub(crate) fn adopt(&mut self, core: &mut Core) {
        if core.recovery.take().is_none() && !self.endorsed {
            return;
        }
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
