//! Reading every record in turn, so that rot is found while a mirror or the source still has a good
//! copy.

use crate::Error;
use crate::Store;
use crate::folders::SegmentId;

/// How far a scrub has come. It goes round and round the segments.
#[derive(Default)]
pub struct Scrub {
    last: Option<SegmentId>,
}

impl Store {
    /// Reads the next segment's records from the device, and says how many bytes they take. It does
    /// not take the writer's lock, so no purge waits for it. It also tries again the frames that
    /// were unreadable.
    pub fn scrub(&self, scrub: &mut Scrub) -> Result<u64, Error> {
        let retried = self.retry_unreadable();
        retried.and(self.scrub_next_segment(scrub))
    }

    fn scrub_next_segment(&self, scrub: &mut Scrub) -> Result<u64, Error> {
        let index = self.index.read();
        let segments = || index.entries.values().map(|entry| entry.extent.segment);
        let next = segments()
            .filter(|&segment| Some(segment) > scrub.last)
            .min();
        scrub.last = next.or_else(|| segments().min());
        let Some(segment) = scrub.last else {
            return Ok(0);
        };
        let inside = index
            .entries
            .iter()
            .filter(|(_, entry)| entry.extent.segment == segment);
        let mut frames: Vec<_> = inside
            .map(|(&pseudonym, entry)| (entry.extent, pseudonym))
            .collect();
        drop(index);

        let folders = &self.folders;
        // A copy that cannot be opened is for the reads to judge.
        folders
            .files(segment)
            .for_each(|file| _ = folders.disk.drop_cache(&file));
        frames.sort_unstable();
        frames
            .iter()
            .map(|&(extent, pseudonym)| self.read(pseudonym).map(|_| u64::from(extent.length)))
            .sum()
    }

    /// Whether reads have found damage, or the end of a fault, that has yet to be dealt with.
    pub fn has_damage(&self) -> bool {
        let index = self.index.read();
        !index.damaged.is_empty() || !index.degraded.is_empty() || !index.readable_again.is_empty()
    }
}
