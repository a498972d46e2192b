//! What a restore has done to the trail, until the ledger has been searched for all that the trail remembers.
//!
//! Each copy notes the events that return to it in the same commit that adds them, so no restart loses the note.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tamsin_protocol::trail::TrailMark;

use crate::originals::Originals;
use crate::{Error, Event, Office};

/// Is noted in place of an event's id if the site's whole folder was restored.
pub(crate) const FOLDER_RESTORED: i64 = 0;

#[derive(Default)]
pub(crate) struct Returns {
    /// The oldest event that the copy in the data folder has gained.
    first: Option<i64>,
    /// The events that every copy had lacked, and that a mark may therefore have passed over.
    new_to_site: BTreeSet<i64>,
    pub(crate) follows_restore: bool,
    /// The events of earlier processes that changed links.
    link_calls: BTreeSet<i64>,
    /// The ledger's mark before each gap, by the id of the gap's line.
    marks_before_gaps: BTreeMap<i64, TrailMark>,
    pub(crate) has_links_to_show: Arc<AtomicBool>,
}

/// Where the trail may know more than the ledger.
pub struct Unwitnessed {
    /// Whether the site's folder or its trail was restored. Otherwise a call beyond the mark was only cut off.
    pub follows_restore: bool,
    /// The ledger has witnessed every event up to this id.
    pub after: i64,
    /// The oldest event that has returned to the data folder, from a backup or the mirror.
    pub first_returned: Option<i64>,
    /// The events of earlier processes that changed links, and that no mark in the ledger has counted.
    pub link_calls: BTreeSet<i64>,
}

impl Returns {
    /// Takes in an event of an earlier process.
    pub(crate) fn replay(&mut self, id: i64, event: &Event) {
        if event.changes_links() {
            self.link_calls.insert(id);
        }
        if let Some(mark) = event.witnessed {
            self.marks_before_gaps.insert(id, mark);
        }
    }

    /// Takes in the ids that each copy has `noted` as returned.
    pub(crate) fn read(&mut self, noted: Vec<BTreeSet<i64>>) {
        // A mirror also lacks events if it is new, or if a crash came between the two writes.
        if let Some(in_data_folder) = noted.first() {
            self.follows_restore |= !in_data_folder.is_empty();
            self.first = in_data_folder.range(FOLDER_RESTORED + 1..).next().copied();
        }
        let in_all = noted.into_iter().reduce(|one, other| &one & &other);
        self.new_to_site = in_all.unwrap_or_default();
        let has_links = self.follows_restore && !self.link_calls.is_empty();
        self.has_links_to_show.store(has_links, Ordering::SeqCst);
    }

    fn beyond(&self, mark: TrailMark, originals: &Originals) -> Unwitnessed {
        // A mark that followed a gap passes over the lost events, although the ledger had witnessed them.
        let earlier = self.marks_before_gaps.range(..=mark.last_id);
        let earlier = earlier.filter(|(gap, _)| !self.new_to_site.contains(gap));
        let marks = earlier.map(|(_, &mark)| mark).chain([mark]);
        let counts_all =
            |mark: &TrailMark| originals.range(0..=mark.last_id).count() as u64 <= mark.events;
        let counted = marks.filter(counts_all).map(|mark| mark.last_id).max();
        let counted = counted.unwrap_or(FOLDER_RESTORED);
        // After a further restore, nothing says any more which events were merged since the mark.
        let old = originals.range(0..=mark.last_id);
        let old = old.filter(|id| !self.new_to_site.contains(id));
        let are_merged_known = old.count() as u64 <= mark.events;
        let is_passed_over = |id: &i64| match are_merged_known {
            true => self.new_to_site.contains(id),
            false => originals.contains(id),
        };
        let is_uncounted = |id: &i64| *id > mark.last_id || (*id > counted && is_passed_over(id));
        let first_passed_over = match are_merged_known {
            true => self.new_to_site.range(counted + 1..).next().copied(),
            false => originals.range(counted + 1..=i64::MAX).next(),
        };
        Unwitnessed {
            follows_restore: self.follows_restore,
            after: first_passed_over.map_or(mark.last_id, |id| mark.last_id.min(id - 1)),
            first_returned: self.first,
            link_calls: BTreeSet::from_iter(self.link_calls.iter().copied().filter(is_uncounted)),
        }
    }
}

/// The trail after a restore.
impl Office {
    /// What the trail has besides the events that the ledger has `witnessed`.
    pub async fn beyond_mark(&self, witnessed: TrailMark) -> Result<Unwitnessed, Error> {
        self.with_replicas(move |replicas| {
            Ok(replicas.returns.beyond(witnessed, &replicas.originals))
        })
        .await
    }

    /// Whether the trail was opened after a restore, and had events by then.
    pub fn has_outlasted_restore(&self) -> bool {
        self.has_outlasted_restore
    }

    /// Whether a restored trail has changes to links, and has yet to be compared with the ledger.
    pub fn has_links_to_show(&self) -> bool {
        self.has_links_to_show.load(Ordering::SeqCst)
    }

    /// Notes that the ledger has been given all that it lacked, or that the trail has named it as lost.
    pub async fn end_comparison(&self) -> Result<(), Error> {
        self.with_replicas(|replicas| {
            replicas.forget_returned();
            let returns = &mut replicas.returns;
            (returns.first, returns.new_to_site) = Default::default();
            returns.has_links_to_show.store(false, Ordering::SeqCst);
            Ok(())
        })
        .await
    }
}
