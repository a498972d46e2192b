//! The pages that are on their way to one site's disk.
//!
//! A page need not wait for the answer to the one before. But the news of a fence queues behind pages on the
//! site's link, so only as many bytes are under way as the site has lately saved in a quarter of a second.

use std::collections::VecDeque;

use tamsin_protocol::{Bookmark, KnownPlaces, Millis, PAGES_AHEAD_MAX};

/// No further stretch is sent while this many bytes are under way, unless the keeper is quick.
pub(super) const PAGE_BYTES: usize = 128 << 10;
pub(super) const QUICK_BYTES_MAX: usize = 1 << 20;
/// A quick keeper has as much under way as it can fetch and save in this time.
const QUICK_MS: Millis = 250;
/// What a keeper has shown of its speed lasts from a storm's requests to its completions.
const MEASURE_LASTS_MS: Millis = 3_000;

struct Sent {
    end: Bookmark,
    at: Millis,
    bytes: usize,
    /// The same together with the pages that were ahead of it.
    queued_bytes: usize,
}

#[derive(Default)]
pub(super) struct Flight {
    /// The oldest comes first.
    pages: VecDeque<Sent>,
    /// How many more pages than one the site has room for.
    more_pages: usize,
    /// The sealed ids that the site will know once it has all these pages, if it keeps any.
    pub(super) known: Option<KnownPlaces>,
    /// The page that the site has failed to save, and when that was first sent, until it has saved one.
    failed: Option<(Bookmark, Millis)>,
    /// When it last saved a page.
    saved_at: Millis,
    quick_bytes: usize,
    /// When that was measured.
    measured_at: Millis,
}

impl Flight {
    pub(super) fn note_room(&mut self, pages: u8, known: KnownPlaces) {
        self.more_pages = usize::from(pages.clamp(1, PAGES_AHEAD_MAX)) - 1;
        self.known = Some(known);
    }

    /// The site has saved its copies up to `bookmark`. Returns whether it has failed to save a page, and
    /// will therefore drop all that are under way.
    pub(super) fn note_kept(&mut self, now: Millis, bookmark: Option<Bookmark>) -> bool {
        let mut ends = self.pages.iter().map(|page| Some(page.end));
        let Some(last) = ends.position(|end| end == bookmark) else {
            self.failed = self.unsaved();
            self.pages.clear();
            self.quick_bytes = 0;
            return self.failed.is_some();
        };
        self.saved_at = now;
        self.pages.drain(..last);
        let page = self.pages.pop_front().expect("it was found");
        let sent_at = self.failed.take().map_or(page.at, |(_, since)| since);
        let took_ms = now.saturating_sub(sent_at).max(1);
        let quick_bytes = page.queued_bytes * QUICK_MS as usize / took_ms as usize;
        // A short page takes a round trip however wide the link is.
        let is_telling = page.queued_bytes >= PAGE_BYTES || took_ms > QUICK_MS;
        if is_telling || quick_bytes >= self.allowed_bytes(now) {
            (self.quick_bytes, self.measured_at) = (quick_bytes, now);
        }
        false
    }

    pub(super) fn note_sent(&mut self, now: Millis, end: Bookmark, bytes: usize) {
        self.pages.push_back(Sent {
            end,
            at: now,
            bytes,
            queued_bytes: self.bytes() + bytes,
        });
    }

    /// The end of the last page that is under way.
    pub(super) fn end(&self) -> Option<Bookmark> {
        self.pages.back().map(|page| page.end)
    }

    /// The end of the last page that the site has yet to save, and since when it could have been saving the first.
    pub(super) fn unsaved(&self) -> Option<(Bookmark, Millis)> {
        let first = (self.pages.front()).map(|page| (page.end, page.at.max(self.saved_at)));
        let (end, since) = self.failed.or(first)?;
        Some((self.end().unwrap_or(end), since))
    }

    /// Whether the site takes another page. One that only brings a head needs no more than this.
    pub(super) fn has_room(&self) -> bool {
        self.pages.is_empty() || (self.pages.len() <= self.more_pages && self.failed.is_none())
    }

    /// The next page takes no further stretch once it has this many bytes.
    pub(super) fn page_bytes(&self, now: Millis) -> usize {
        let left = self.allowed_bytes(now).saturating_sub(self.bytes());
        match self.more_pages {
            0 => left,
            // Short pages are answered sooner, and each answer makes room for more.
            _ => left.min(PAGE_BYTES / 2),
        }
    }

    fn bytes(&self) -> usize {
        self.pages.iter().map(|page| page.bytes).sum()
    }

    fn allowed_bytes(&self, now: Millis) -> usize {
        match now < self.measured_at + MEASURE_LASTS_MS {
            true => self.quick_bytes.clamp(PAGE_BYTES, QUICK_BYTES_MAX),
            false => PAGE_BYTES,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_not_late_for_the_time_that_the_one_ahead_of_it_took() {
        let (mut flight, (head, mut reach)) = (Flight::default(), Default::default());
        let first = Bookmark { head, reach };
        reach.requests += 1;
        flight.note_sent(0, first, 100);
        flight.note_sent(10, Bookmark { head, reach }, 100);
        assert!(!flight.note_kept(2_000, Some(first)));
        assert_eq!(flight.unsaved(), Some((Bookmark { head, reach }, 2_000)));
    }

    #[test]
    fn a_keepers_speed_outlasts_quick_short_pages_for_a_while_but_no_slow_one() {
        let after = |pages: &[(usize, Millis)], pause_ms: Millis| {
            let (mut flight, mut now) = (Flight::default(), 0);
            let (head, reach) = Default::default();
            for &(bytes, took_ms) in pages {
                flight.note_sent(now, Bookmark { head, reach }, bytes);
                now += took_ms;
                flight.note_kept(now, flight.end());
            }
            flight.page_bytes(now + pause_ms)
        };
        let (long, short) = ((400_000, 125), (100, 50));
        assert_eq!(after(&[short], 0), PAGE_BYTES);
        assert_eq!(after(&[long, short, short], 0), 800_000);
        assert_eq!(after(&[long, short], MEASURE_LASTS_MS), PAGE_BYTES);
        assert_eq!(after(&[long, (100, 300)], 0), PAGE_BYTES);
        assert_eq!(after(&[long, (200_000, 200)], 0), 250_000);
    }
}
