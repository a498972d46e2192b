//! Whether a site still has every record that it acknowledged, judged by content.
//!
//! The ledger keeps one [`Holding`] for each patient of a site: a checksum of what the site held
//! after its last load, and of what it had lost by then. A lost checksum is carried from load to
//! load until the very rows that it was made of turn up among those on the disk. Everything here
//! errs towards "missing".
//!
//! Invariant: a patient's rows only grow, or this check would take a lost removal for nothing lost.
//! The store therefore gives a removed hour a hash too.

mod checksum;
mod seal;
#[cfg(test)]
mod tests;

use std::cmp::Ordering;

use checksum::Checksum;
pub use checksum::RowHash;
pub use seal::Seal;
use serde::{Deserialize, Serialize};

/// How many losses of one patient's records are kept apart. Further ones are added to the last.
const LOSSES_MAX: usize = 3;
/// How many corrections are remembered while records are missing.
const CORRECTIONS_MAX: usize = 32;
/// Each epoch of the ledger has this many revisions to itself. A site and the ledger may both lose
/// count, and no holding from the lost history may then pass for later than a new one.
const REVISIONS_PER_EPOCH: u32 = 1 << 20;
/// Later epochs share the revisions of this one, which leaves room to count on.
const EPOCH_MAX: u32 = 4_000;

/// All that a site has acknowledged of one patient, in a fixed size. It lies beside the records,
/// and in the ledger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holding {
    /// One more than that of the holding that it was built on, or than the start of its epoch.
    revision: u32,
    /// Names the process that made it. A restored disk can count to the same revision by another
    /// way.
    run: u32,
    /// The revision that the ledger had when that process first loaded the patient, or the start of
    /// its epoch if that is more.
    since: u32,
    held: Checksum,
    /// Records that were acknowledged, and are not known to be among those held. Unused places are
    /// empty.
    lost: [Checksum; LOSSES_MAX],
}

/// How rows were corrected while others were missing. A lost checksum has the old values, and a
/// resend the new ones. Only the disk keeps this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Corrections(Vec<u128>);

/// One load of one patient.
pub struct Load<'a> {
    /// Names this process, at random.
    pub run: u32,
    /// The ledger's epoch, at the same moment as `confirmed`.
    pub epoch: u32,
    /// What the ledger had at some moment since this process began.
    pub confirmed: Option<Holding>,
    /// What the disk has. If that is nothing, the last holding that this process read or made, if
    /// any.
    pub last: Option<(Holding, Corrections)>,
    /// The rows on the disk, in order of stay and hour.
    pub before: &'a [RowHash],
    /// The same, with the load's rows merged in.
    pub after: &'a [RowHash],
    /// An operator has given up whatever is still missing.
    pub write_off: bool,
}

impl<'a> Load<'a> {
    /// A load as the process that made `last` would have gone on to do it.
    pub fn continuing(
        last: (Holding, Corrections),
        before: &'a [RowHash],
        after: &'a [RowHash],
    ) -> Self {
        Self {
            run: last.0.run,
            epoch: 0,
            confirmed: None,
            last: Some(last),
            before,
            after,
            write_off: false,
        }
    }

    /// What to write beside the merged rows, and to confirm. It is `last` if the load changes
    /// nothing.
    pub fn holding(self) -> (Holding, Corrections) {
        let confirmed = self.confirmed.unwrap_or_default();
        let (base, Corrections(mut corrections)) = self
            .last
            .filter(|(last, _)| last.follows(&confirmed))
            .unwrap_or((confirmed, Corrections::default()));
        corrections.extend(checksum::corrections(self.before, self.after));
        corrections.drain(..corrections.len().saturating_sub(CORRECTIONS_MAX));

        let is_back = |sum: &Checksum| {
            sum.is_among(self.before, &[]) || sum.is_among(self.after, &corrections)
        };
        let mut next = Holding {
            held: Checksum::of(self.after),
            lost: Default::default(),
            ..base
        };
        base.checksums()
            .filter(|sum| !self.write_off && !is_back(sum))
            .for_each(|sum| next.lose(sum));
        if next != base {
            let epoch_start = self.epoch.min(EPOCH_MAX) * REVISIONS_PER_EPOCH;
            next.revision = base.revision.max(epoch_start) + 1;
            if base.run != self.run {
                (next.run, next.since) = (self.run, confirmed.revision);
            }
            next.since = next.since.max(epoch_start);
        }
        (
            next,
            Corrections(if next.has_lost() {
                corrections
            } else {
                Vec::new()
            }),
        )
    }
}

impl Holding {
    /// Whether a disk with this holding lacks any record that was acknowledged when the ledger took
    /// `confirmed`. A disk with nothing of the patient has the default holding.
    pub fn lacks(&self, confirmed: &Self) -> bool {
        if self.follows(confirmed) {
            self.has_lost()
        } else {
            confirmed.checksums().any(|sum| sum != self.held)
        }
    }

    /// Whether this should take the place of `confirmed` in the ledger.
    pub fn supersedes(&self, confirmed: &Self) -> bool {
        self.revision > confirmed.revision && self.follows(confirmed)
    }

    /// The same content, at a revision that `other` cannot seem to be built on. An earlier release
    /// counted from one again once a site and the ledger had both lost their revisions.
    pub(crate) fn ahead_of(self, other: &Self) -> Self {
        let seems_later = other.run != self.run && other.follows(&self);
        let revision = match seems_later {
            true => other.revision + 1,
            false => self.revision,
        };
        Self { revision, ..self }
    }

    /// Orders the holdings of two disks by how much of the ledger each has built on, which no
    /// restore of a site's disk sets back. A ledger that has lost loads can make it wrong.
    pub fn recency(&self, other: &Self) -> Ordering {
        let by_descent = self.supersedes(other).cmp(&other.supersedes(self));
        by_descent.then((self.since, self.revision).cmp(&(other.since, other.revision)))
    }

    /// Whether this is `other` or was built on it, and so accounts for all that it does.
    fn follows(&self, other: &Self) -> bool {
        self == other
            || self.since >= other.revision
            || (self.run == other.run && self.revision > other.revision)
    }

    /// Whether it knows of acknowledged records that it does not hold.
    pub fn has_lost(&self) -> bool {
        self.lost.iter().any(Checksum::has_rows)
    }

    /// Oldest first.
    fn checksums(&self) -> impl Iterator<Item = Checksum> {
        self.lost
            .into_iter()
            .chain([self.held])
            .filter(Checksum::has_rows)
    }

    fn lose(&mut self, sum: Checksum) {
        match self
            .lost
            .iter()
            .position(|lost| !lost.has_rows() || *lost == sum)
        {
            Some(place) => self.lost[place] = sum,
            None => self.lost[LOSSES_MAX - 1] = self.lost[LOSSES_MAX - 1].join(sum),
        }
    }
}
