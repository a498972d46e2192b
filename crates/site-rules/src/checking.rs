//! Runs the [check of the audit trail](super::trail_check::TrailCheck) beside whichever session the site is in.

use tamsin_protocol::trail_check::TrailLine;
use tamsin_protocol::{Millis, Reply, Tag, ToHub};

use super::interface::{Disk, Output, Trouble, Verdict};
use super::trail_check::{OpenedTrail, TrailPage};
use super::{Link, Site};

impl Site {
    /// Whether the hubs should hear nothing of this site before [`Self::trail_opened`].
    pub fn must_open_trail_first(&self) -> bool {
        self.core.memory.checked_trail.is_none()
    }

    /// The driver has opened the site's audit trail, or with nothing has failed to.
    pub fn trail_opened(&mut self, trail: Option<OpenedTrail>) {
        let core = &mut self.core;
        core.trail.open(&core.memory, trail);
        if core.trail.is_due() {
            core.caught_up = false;
            core.withdraw();
            self.hang_up();
        } else if let Some(trail) = trail {
            self.save_checked_trail(trail.earlier_lines);
        }
    }

    /// Answers [`Output::ReadTrail`].
    pub fn trail_read(&mut self, round: u64, page: TrailPage) {
        self.core.trail.take_page(self.advanced_at, round, page);
    }

    /// Whether the ledger has all that the audit trail shows.
    pub fn is_trail_checked(&self) -> bool {
        !self.core.trail.is_due()
    }

    /// The lines of the trail that wait for an officer, each with the deeds that the ledger lacks.
    pub fn lost_lines(&self) -> &[TrailLine] {
        self.core.trail.lacking()
    }

    /// An `officer` confirms one of those lines. With none it is dismissed, if it may be.
    pub fn decide_lost_line(&mut self, id: i64, officer: Option<Tag>) {
        self.core.trail.decide(id, officer);
    }

    pub(super) fn advance_trail_check(&mut self, now: Millis, disk: &dyn Disk) {
        let core = &mut self.core;
        match &mut self.link {
            _ if !core.trail.is_due() => {}
            // It may not ask about patients, so it takes its own trail's word.
            Link::Open(session) if core.is_removed() => {
                let erased = core.trail.take_proven_erasures();
                session.purge_unasked(core, erased, disk);
            }
            Link::Recovering(recovery) if !recovery.awaits_trail() => {}
            Link::Open(_) | Link::Recovering(_) => {
                let last_call = &mut core.last_call;
                let call = core.trail.next_call(now, || {
                    *last_call += 1;
                    *last_call
                });
                let call = call.map(|(id, call)| Output::Send(ToHub::Call(id, call)));
                core.outputs.extend(call);
            }
            Link::Down | Link::Greeted => {}
        }
        core.outputs.extend(core.trail.next_read(now));
        if let Some(earlier_lines) = core.trail.conclude() {
            // A contribution for an earlier batch may have seen a patient who has been erased again.
            core.first_batch_to_offer = core.first_batch_to_offer.max(core.last_batch);
            core.note_if_caught_up();
            self.save_checked_trail(earlier_lines);
        }
        let standing = self.core.trail.standing();
        let is_news = std::mem::replace(&mut self.told_standing, standing) != standing;
        if is_news && !matches!(self.link, Link::Down) {
            self.core.send(ToHub::Trail(standing));
        }
    }

    pub(super) fn take_trail_reply(&mut self, now: Millis, reply: Reply) -> Verdict {
        match self.core.trail.take_reply(now, reply) {
            // Only this trail shows that the ledger went back, and nobody knows what else was lost with it.
            Ok(true) if self.is_connected() => self.core.set_unknown_loss(true),
            Ok(_) => {}
            Err(Reply::Unavailable(reason)) => return Err(Some(Trouble::Unrestored(reason))),
            Err(_) => return Err(None),
        }
        Ok(())
    }

    /// A removed hospital saves nothing, since it may stop before its purges are on the disk.
    fn save_checked_trail(&mut self, earlier_lines: u64) {
        let core = &mut self.core;
        let before = core.memory.checked_trail.replace(earlier_lines);
        if before != Some(earlier_lines) && !core.is_removed() {
            (core.outputs).push(Output::RememberCheckedTrail(earlier_lines));
        }
    }
}
