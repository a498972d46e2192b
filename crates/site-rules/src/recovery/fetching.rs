//! How a keeper takes the pages of copies that a leader sends it.
//!
//! Pages come without waiting for the disk, and those that have come during one write share the next.
//! A page is saved only if it follows what is saved, so a failed write leaves no gap.

use std::collections::VecDeque;

use tamsin_protocol::{
    Bookmark, KnownIds, Millis, Omission, PAGES_AHEAD_MAX, Page, SealedCopies, SignedHead, ToHub,
};

use crate::core::Core;
use crate::interface::{Output, Verdict};

/// After a page could not be saved, it is asked for again this much later.
const RETRY_MS: Millis = 2_000;
/// Pages share a write up to this size. Damage costs whatever shared a write.
const JOINED_BYTES_MAX: usize = 1 << 20;

/// What outlasts a session.
#[derive(Default)]
pub(crate) struct Fetched {
    is_saving: bool,
    retry_at: Millis,
    known: KnownIds,
    /// The end of the last page that added to `known`.
    known_through: Option<Bookmark>,
}

impl Fetched {
    /// The disk has saved a page, or has failed to.
    pub(crate) fn note_kept(&mut self, now: Millis, is_saved: bool) {
        self.is_saving = false;
        self.retry_at = if is_saved { 0 } else { now + RETRY_MS };
    }
}

/// One session's pages.
#[derive(Default)]
pub(crate) struct Fetching {
    has_begun: bool,
    /// Whether the leader has been told how the last write ended.
    has_reported: bool,
    /// Each with whether it replaces all earlier pages.
    waiting: VecDeque<(Box<Page>, bool)>,
}

impl Fetching {
    pub(crate) fn receive(
        &mut self,
        core: &mut Core,
        mut page: Box<Page>,
        replaces_all: bool,
        omissions: &[Omission],
    ) -> Verdict {
        // Pages that were under way when a write failed come on top of those that the leader sends again.
        let has_room = self.has_begun && self.waiting.len() < 2 * usize::from(PAGES_AHEAD_MAX);
        if !has_room || !core.fetched.known.fill_in(&mut page, omissions) {
            return Err(None);
        }
        core.fetched.known_through = Some(page.next);
        self.waiting.push_back((page, replaces_all));
        Ok(())
    }

    /// Tells the leader how far the disk has come, and gives that the pages which wait. `head` is the newest.
    pub(crate) fn advance(&mut self, core: &mut Core, now: Millis, head: SignedHead) {
        if core.fetched.is_saving || now < core.fetched.retry_at {
            return;
        }
        let saved = core.memory.bookmark;
        if !std::mem::replace(&mut self.has_begun, true) {
            // The leader checks only that the bookmark is of its history, so what lies beyond may be of another.
            if core.fetched.known_through != saved {
                core.fetched.known = KnownIds::default();
            }
            let known = core.fetched.known.places();
            core.send(ToHub::RoomForPages(PAGES_AHEAD_MAX, known));
        }
        if !std::mem::replace(&mut self.has_reported, true) {
            core.send(ToHub::Kept(saved));
        }
        if let Some((page, replaces_all)) = self.take_page_after(saved) {
            (self.has_reported, core.fetched.is_saving) = (false, true);
            // The copies may be gone even if the page is never saved.
            core.memory.bookmark.take_if(|_| replaces_all);
            core.outputs.push(Output::Keep {
                head,
                page,
                replaces_all,
            });
        }
    }

    /// Joins the waiting pages that follow `saved`, and drops any before them.
    fn take_page_after(&mut self, saved: Option<Bookmark>) -> Option<(Box<Page>, bool)> {
        let mut waiting = std::iter::from_fn(|| self.waiting.pop_front());
        let (mut page, replaces_all) =
            waiting.find(|(page, _)| page.after.is_none() || page.after == saved)?;
        while let Some((next, _)) = self.waiting.pop_front_if(|(next, replaces_all)| {
            let bytes = SealedCopies::bytes_of(&page.copies) + SealedCopies::bytes_of(&next.copies);
            next.after == Some(page.next) && !*replaces_all && bytes <= JOINED_BYTES_MAX
        }) {
            // The disk takes the last page for the sign that a history which was sent again has ended.
            (page.next, page.is_last) = (next.next, page.is_last || next.is_last);
            page.copies.extend(next.copies);
        }
        Some((page, replaces_all))
    }
}
