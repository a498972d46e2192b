//! What a site's disk must hold of one patient, when the ledger and the site's memory disagree.

use tamsin_protocol::Holding;

use super::memory::Memory;

/// How the ledger of a welcome stands to the one that the site remembers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Standing {
    /// It continues the site's head, or one that the site endorsed later. So it has every
    /// confirmation that the site remembers, or a later one.
    Whole,
    /// It continues the site's head, but the site may have yet to give back what it lost.
    Incomplete,
    /// It lacks the site's head.
    Diverged,
    /// It continues only a head that the site once endorsed, although the site's disk shows no sign
    /// of having gone back. So the ledger is from an abandoned history.
    Abandoned,
    /// The same after a reboot, which hides whether the disk has gone back in place.
    Contested,
    /// It continues the site's head, but takes no more notes from it, because the hospital is removed.
    Closed,
}

impl Standing {
    /// An endorsement's higher epoch does not make it the later one, since epochs recur when every
    /// node goes back. It counts only as far as the site's own disk may have gone back.
    pub(super) fn of(
        is_consistent: bool,
        is_endorsed: bool,
        has_given_back: bool,
        memory: &Memory,
    ) -> Self {
        if !is_consistent && !is_endorsed {
            Self::Diverged
        } else if !is_consistent && !memory.may_be_old {
            Self::Abandoned
        } else if !is_consistent && !memory.may_have_forgotten {
            Self::Contested
        } else if has_given_back {
            Self::Whole
        } else {
            Self::Incomplete
        }
    }
}

/// Every note of what was confirmed of one patient. None of them lists its ancestors.
pub(super) struct Confirmations {
    pub(super) in_ledger: Option<Holding>,
    /// From [`Memory::confirmed`].
    pub(super) remembered: Option<Holding>,
    /// From [`Memory::losses`]. It is saved without a head, so no ledger can
    /// show that it includes this one, unless it is also the one that is remembered.
    pub(super) missed: Option<Holding>,
    /// From [`Memory::losses_may_have_ended`].
    pub(super) loss_may_have_ended: bool,
    /// From [`Memory::may_be_old`]. The ledger may then have gone back
    /// too, unnoticed, so that every note is out of date.
    pub(super) may_be_old: bool,
}

impl Confirmations {
    /// Whether a later note includes the `missed` one, or has given it up. Neither a frame of the first
    /// format nor the write-off of a whole patient lists its ancestors. So these end a loss by their
    /// revision alone, but only a loss that an earlier release may have left on file.
    fn has_ended(&self, missed: &Holding, frames: &[Holding]) -> bool {
        let ends_it = |last: &Holding| {
            let is_its_frame = |frame: &Holding| !frame.lists_ancestors() && frame.follows(last);
            last.may_follow(missed) && (last.is_empty() || frames.iter().any(is_its_frame))
        };
        // The first release remembered no confirmations.
        let last = self.remembered.as_ref().or(self.in_ledger.as_ref());
        self.remembered.as_ref() == Some(missed)
            || (self.loss_may_have_ended && last.is_some_and(ends_it))
    }

    /// The holding that counts as confirmed from now on. `frames` are the holdings on the disk, with
    /// the one in use first.
    pub(super) fn expected(self, ledger: Standing, frames: &[Holding]) -> Option<Holding> {
        let missed = self.missed.as_ref();
        let missed = missed.filter(|it| !self.has_ended(it, frames)).cloned();
        let is_alarm_certain = match (frames, &self.in_ledger) {
            ([] | [_], Some(note)) => !frames.iter().any(|frame| frame.accounts_for(note)),
            _ => false,
        };
        // A patient who is wholly written off has no frame that could show it.
        let is_written_off_here = Option::zip(self.remembered.as_ref(), self.in_ledger.as_ref())
            .is_some_and(|(own, note)| own.is_empty() && own.may_follow(note));
        let most_trusted_first = match ledger {
            // No frame can give way to another, and one set of values can still end the alarm.
            Standing::Abandoned | Standing::Contested if is_alarm_certain => [self.in_ledger, None],
            Standing::Whole => [self.in_ledger.or(self.remembered), None],
            Standing::Closed if is_written_off_here => [self.remembered, None],
            Standing::Incomplete | Standing::Contested | Standing::Closed => {
                [self.in_ledger, self.remembered]
            }
            Standing::Diverged | Standing::Abandoned => {
                // If only the ledger has gone back, its note may be in a gap of the current frame's
                // list. No resend would bring back the values that were corrected since.
                let is_outgrown = |note: &Holding| {
                    let own = self.remembered.as_ref().filter(|_| !self.may_be_old);
                    let is_current = |frame: &Holding| own.is_some_and(|own| frame.follows(own));
                    frames
                        .iter()
                        .any(|frame| is_current(frame) && frame.may_follow(note))
                };
                let in_ledger = self.in_ledger.filter(|note| !is_outgrown(note));
                [self.remembered, in_ledger]
            }
        };
        let mut notes = most_trusted_first.into_iter().flatten().chain(missed);
        let Some(trusted) = notes.next() else {
            return frames.first().cloned();
        };
        let descendant = frames.iter().find(|frame| frame.follows(&trusted));
        let mut newest = descendant.cloned().unwrap_or(trusted);
        // A mirror may have gone on from the restored frame although its list cannot show that. Its
        // values are kept, and the site says that it lacks the other frame's where they differ.
        if let [in_use, rivals @ ..] = frames
            && self.may_be_old
            && in_use.may_follow(&newest)
            && rivals.iter().any(|rival| rival.accounts_for(&newest))
        {
            newest = in_use.clone().joint(newest);
        }
        // The other notes may be from an old backup, so they only ever add to what is expected.
        // A contested one is not met by a frame that is about to give way to another.
        let leading = frames.iter().find(|frame| frame.accounts_for(&newest));
        let counting = leading
            .filter(|_| ledger == Standing::Contested)
            .map_or(frames, std::slice::from_ref);
        let unmet = notes.filter(|note| !counting.iter().any(|frame| frame.accounts_for(note)));
        Some(unmet.fold(newest, Holding::joint))
    }
}
