//! Whether a site still has every record that it acknowledged, judged by content.
//!
//! The ledger keeps one [`Holding`] for each patient of a site: a checksum of what the site held
//! after its last load, and of what it had lost by then. A lost checksum is carried from load to
//! load until the very rows that it was made of turn up among those on the disk. Everything here
//! errs towards "missing".
//!
//! One holding is newer than another only if it names that one as its ancestor. If neither names the
//! other, they are compared by content.
//!
//! Invariant: a patient's rows only grow, or this check would take a lost removal for nothing lost.
//! The store therefore gives a removed hour a hash too. An erased stay leaves no hash, because the ledger
//! has it removed again from any disk.

mod ancestry;
mod checksum;
#[cfg(test)]
mod histories;
mod losses;
mod seal;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

pub use ancestry::{Ancestors, Stamp};
pub use checksum::{Checksum, RowHash};
use losses::{LOSSES_MAX, Losses};
pub use seal::Seal;
use serde::{Deserialize, Serialize};

/// How many corrections are remembered while records are missing.
const CORRECTIONS_MAX: usize = 32;

/// All that a site has acknowledged of one patient. It lies beside the records, and in a fixed size,
/// without its ancestors, in the ledger.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Holding {
    stamp: Stamp,
    held: Checksum,
    /// Records that were acknowledged, and are not known to be among those held. Unused places are
    /// empty, except that the last has the [mark](Checksum::write_off_mark) of the latest write-off, if any.
    lost: Losses,
    /// Only a frame keeps these, so they take no part in telling whether two holdings are the same.
    #[serde(skip)]
    pub ancestors: Ancestors,
    /// Likewise known only of a frame: it keeps some rows from training, because they were written off.
    /// They are in no checksum, so the ledger never comes to expect them.
    #[serde(skip)]
    pub has_given_up_rows: bool,
    /// Likewise: it was written by a release whose write-offs left no mark.
    #[serde(skip)]
    pub predates_marks: bool,
}

impl PartialEq for Holding {
    fn eq(&self, other: &Self) -> bool {
        (self.stamp, self.held, &*self.lost) == (other.stamp, other.held, &*other.lost)
    }
}

impl Eq for Holding {}

/// How rows were corrected while others were missing. A lost checksum has the old values, and a
/// resend the new ones. Only the disk keeps this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Corrections(Vec<u128>);

/// One load of one patient.
#[derive(Default)]
pub struct Load<'a> {
    /// Names this process, at random.
    pub run: u64,
    /// What the ledger had at some moment since this process began.
    pub confirmed: Option<Holding>,
    /// What the disk has. If that is nothing, the last holding that this process read or made, if
    /// any.
    pub last: Option<(Holding, Corrections)>,
    /// The holdings of frames from other histories, whose rows the load merges in.
    pub joined: &'a [Holding],
    /// A holding whose rows were missed, until one of those frames brought them back.
    pub found: Option<&'a Holding>,
    /// The rows on the disk, in order of stay and hour.
    pub before: &'a [RowHash],
    /// The same, with the load's rows merged in.
    pub after: &'a [RowHash],
    /// The same before any erased stays were dropped, or nothing if there were none. What was confirmed
    /// before their erasure includes them.
    pub with_erased_stays: &'a [RowHash],
    /// The checksums of the erased stays that earlier loads have shown while records were missing.
    pub erased_stays: &'a [Checksum],
    /// The load states an earlier time than one that was confirmed. It may thus have put old versions in
    /// place of confirmed ones, so none of its corrections makes up for a loss.
    pub is_outdated: bool,
    /// Corrections, each as the XOR of a row's two hashes, that may have put an old version in place of
    /// the confirmed one. They are remembered, but make up for no loss.
    pub doubtful_corrections: &'a [u128],
    /// For each stay that a lost checksum may have under another key, the XOR of its hashes under both.
    pub other_keys: &'a [u128],
    /// The frame lists further hours as sent while records are missing. Even if no row has changed,
    /// a frame without them must not pass for this one.
    pub lists_more_hours: bool,
    /// The load has an hour that this process had not been sent before. Even if no row has changed, a
    /// copy from an abandoned history that has changed the hour must not pass for a descendant.
    pub has_hours_new_to_run: bool,
    /// The time that the load stated, if that has made any hour's or date's time later. Even if no row
    /// has changed, a frame without it would take older rows.
    pub later_time_ms: Option<u64>,
    /// Rows of the `joined` frames that were not merged in, although they may be the newer ones. They
    /// count as lost.
    pub disputed: &'a [RowHash],
    /// Lost checksums of whose rows each is held, or has been replaced by a later load.
    pub settled: &'a [Checksum],
    /// Those of `after` that came back with an old copy, and that no load has sent since.
    pub unvouched: &'a [RowHash],
    /// Those of them that an earlier load has found to be written off.
    pub given_up: &'a [RowHash],
    /// What had been confirmed when that copy came back, unless another frame has shown its rows.
    pub missed: Option<&'a Holding>,
    /// An operator has given up whatever is still missing.
    pub write_off: bool,
    /// Whether the patient is [withheld](Holding::is_withheld) from now on, if the load decides that.
    pub withhold: Option<bool>,
}

impl Load<'_> {
    /// What to write beside the merged rows, and to confirm. It is `last` if the load only
    /// repeats what this process has been sent.
    pub fn holding(self) -> (Holding, Corrections) {
        self.holding_and_given_up().0
    }

    /// The same, with the rows that an old copy has brought back although they were written off.
    pub fn holding_and_given_up(self) -> ((Holding, Corrections), Vec<RowHash>) {
        let confirmed = self.confirmed.unwrap_or_default();
        let (last, Corrections(earlier_corrections)) = self.last.unwrap_or_default();
        let (base, mut corrections) = match last.follows(&confirmed) {
            true => (&last, earlier_corrections),
            false => (&confirmed, Vec::new()),
        };
        if !self.is_outdated {
            corrections.extend(checksum::corrections(self.before, self.after));
        }
        corrections.drain(..corrections.len().saturating_sub(CORRECTIONS_MAX));
        let sure = (corrections.iter()).filter(|term| !self.doubtful_corrections.contains(term));
        let terms = Vec::from_iter(sure.chain(self.other_keys).copied().take(CORRECTIONS_MAX));

        let is_back = |sum: &Checksum| {
            self.found.is_some_and(|found| found.held == *sum)
                || self.settled.contains(sum)
                || (last.has_given_up_rows && last.held == *sum && !self.before.is_empty())
                || sum.is_among(self.before, &[])
                || sum.is_among(self.after, &terms)
                || sum.is_among(self.with_erased_stays, &terms)
                || (sum.without_some_of(self.erased_stays))
                    .any(|rest| rest.is_among(self.after, &terms))
        };
        let is_lost = |sum: &Checksum| !self.write_off && !is_back(sum);
        let mut next = Holding {
            held: Checksum::of(self.after),
            lost: Default::default(),
            predates_marks: false,
            ..base.clone()
        };
        let gives_up_rows = self.write_off && !base.checksums().all(|sum| is_back(&sum));
        let is_withheld = self.withhold.unwrap_or(base.is_withheld());
        let needs_mark = gives_up_rows || is_withheld != base.is_withheld();
        let mark = needs_mark.then(|| Checksum::write_off_mark(base.stamp, is_withheld));
        if let Some(mark) = mark.or(base.write_off_mark()) {
            next.lost[LOSSES_MAX - 1] = mark;
        }
        for sum in base.checksums().filter(is_lost) {
            next.lose(sum);
        }
        let mut parents = vec![base];
        for other in std::iter::once(&last).chain(self.joined) {
            if base.follows(other) {
                parents.push(other);
                continue;
            }
            // An old disk's losses may have been written off since. They are left behind, so its
            // holding cannot be an ancestor. A holding of this run is one in any case.
            let lost = Vec::from_iter(other.losses().filter(is_lost));
            if lost.is_empty() || other.stamp.is_of_run(self.run) {
                lost.into_iter().for_each(|sum| next.lose(sum));
                parents.push(other);
            }
        }
        let disputed = Some(Checksum::of(self.disputed)).filter(Checksum::has_rows);
        if let Some(sum) = disputed.filter(is_lost) {
            next.lose(sum);
        }
        let mut given_up = self.given_up.to_vec();
        if self.write_off {
            given_up.clear();
        } else if !next.has_lost() && !self.unvouched.is_empty() {
            // Rows only grow, so an old copy has more than was confirmed only after a write-off,
            // which may have given up their removal. The alarm lasts until a load speaks of them.
            given_up = surplus(self.unvouched, self.after, self.missed, &terms)
                .or_else(|| surplus(self.unvouched, self.before, self.missed, &[]))
                .unwrap_or(given_up);
        }
        next.has_given_up_rows = !given_up.is_empty();
        if next.has_given_up_rows {
            let apart = BTreeSet::from_iter(given_up.iter().map(|row| row.hash));
            let rest = self.after.iter().filter(|row| !apart.contains(&row.hash));
            next.held = Checksum::of(&Vec::from_iter(rest.copied()));
        }
        let is_merger = parents.iter().any(|parent| !base.follows(parent));
        let has_new_notes =
            self.has_hours_new_to_run || (self.lists_more_hours && !next.is_whole());
        if next != *base || is_merger || has_new_notes || self.later_time_ms.is_some() {
            next.descend_from(&parents, self.run);
            next.stamp = next.stamp.dated(self.later_time_ms.unwrap_or(0));
        }
        if !next.has_lost() {
            corrections.clear();
        }
        ((next, Corrections(corrections)), given_up)
    }
}

/// Those of the `unvouched` rows that `missed` was not made of, if it can be found among `rows`.
fn surplus(
    unvouched: &[RowHash],
    rows: &[RowHash],
    missed: Option<&Holding>,
    corrections: &[u128],
) -> Option<Vec<RowHash>> {
    let mut confirmed = BTreeSet::new();
    for sum in missed.into_iter().flat_map(Holding::checksums) {
        let is_inside = sum.find_among(rows, corrections)?;
        let inside = std::iter::zip(rows, is_inside).filter(|&(_, is_inside)| is_inside);
        confirmed.extend(inside.map(|(row, _)| row.hash));
    }
    let is_surplus = |row: &RowHash| !confirmed.contains(&row.hash);
    Some(unvouched.iter().copied().filter(is_surplus).collect())
}

impl Holding {
    /// Whether a disk with this holding lacks any record that was acknowledged when the ledger took
    /// `confirmed`. A disk with nothing of the patient has the default holding.
    pub fn lacks(&self, confirmed: &Self) -> bool {
        if self.follows(confirmed) || self.has_given_up_rows {
            !self.is_whole()
        } else if confirmed.is_empty() {
            // Everything was written off, perhaps with the removal of these very rows.
            self.held.has_rows() && self.stamp.may_precede(confirmed.stamp)
        } else {
            confirmed.checksums().any(|sum| sum != self.held)
        }
    }

    /// Whether this should take the place of `confirmed` in the ledger.
    pub fn supersedes(&self, confirmed: &Self) -> bool {
        self != confirmed && self.follows(confirmed)
    }

    /// Whether this is `other` or was built on it.
    pub fn follows(&self, other: &Self) -> bool {
        self == other || self.stamp.is_after(other.stamp) || self.ancestors.contains(other.stamp)
    }

    /// Whether `other` could be one of the ancestors that this holding's list lacks.
    pub fn may_follow(&self, other: &Self) -> bool {
        self.may_have_seen(other.stamp)
    }

    /// Whether it came with a list of its ancestors, which seals and frames of the first format lack.
    pub fn lists_ancestors(&self) -> bool {
        self.ancestors.are_listed()
    }

    /// The holding's name.
    pub fn stamp(&self) -> Stamp {
        self.stamp
    }

    /// Whether this is the holding named `stamp` or was built on it.
    pub fn has_seen(&self, stamp: Stamp) -> bool {
        self.stamp == stamp || self.stamp.is_after(stamp) || self.ancestors.contains(stamp)
    }

    /// Whether `stamp` could name one of the ancestors that this holding's list lacks.
    pub fn may_have_seen(&self, stamp: Stamp) -> bool {
        self.ancestors.may_lack(self.stamp, stamp)
    }

    /// Whether the two were made of the same rows.
    pub fn has_rows_of(&self, other: &Self) -> bool {
        self.held == other.held
    }

    /// Whether every record that `other` knows of is held or noted as lost here.
    pub fn accounts_for(&self, other: &Self) -> bool {
        let is_known = |sum| self.checksums().any(|own| own == sum);
        self.follows(other) || other.checksums().all(is_known)
    }

    /// Whether reading the rows may show that they include all of `confirmed`, although this does
    /// not descend from it. Rows that an ancestor has beyond those were written off, perhaps because
    /// they had been removed, so a holding that may be an ancestor does not pass for whole.
    pub fn may_include(&self, confirmed: &Self) -> bool {
        let may_be_among = |sum: Checksum| sum == self.held || sum.rows < self.held.rows;
        let may_be_given_up = confirmed.may_follow(self) && !confirmed.has_lost();
        !self.accounts_for(confirmed) && !may_be_given_up && confirmed.checksums().all(may_be_among)
    }

    /// Whether this may be from before a write-off of `confirmed`. Earlier releases left no mark of one,
    /// so fewer rows are a sign of it too.
    pub fn may_precede_write_off(&self, confirmed: &Self) -> bool {
        let has_more_rows = !confirmed.has_lost() && confirmed.held.rows < self.held.rows;
        (confirmed.may_follow(self) && has_more_rows) || self.has_missed_write_off(confirmed)
    }

    /// Whether `confirmed` may have had a write-off that this lacks, and which may have given up any of its
    /// rows. Nothing rules that out for a frame from before the marks, unless it has the confirmed rows.
    pub fn has_missed_write_off(&self, confirmed: &Self) -> bool {
        let mark = confirmed.write_off_mark();
        let may_be_ancestor = confirmed.may_follow(self) || confirmed.supersedes(self);
        let is_marked = mark.is_some() && mark != self.write_off_mark();
        may_be_ancestor && (is_marked || (self.predates_marks && self.lacks(confirmed)))
    }

    /// Whether training leaves all the records out, because no id explains the patient. It is part of the
    /// mark of a write-off, so that the ledger keeps it, and any copy from before it is read at a welcome.
    pub fn is_withheld(&self) -> bool {
        self.write_off_mark().is_some_and(Checksum::withholds)
    }

    fn write_off_mark(&self) -> Option<Checksum> {
        Some(self.lost[LOSSES_MAX - 1]).filter(|last| last.is_in_use() && !last.has_rows())
    }

    /// A holding that asks for all the records of two, of which neither is known to be the newer.
    pub fn joint(self, other: Self) -> Self {
        if self.accounts_for(&other) {
            return self;
        } else if other.follows(&self) {
            return other;
        }
        let mut joint = self.clone();
        for sum in other.checksums().filter(|&sum| sum != self.held) {
            joint.lose(sum);
        }
        joint.descend_from(&[&self, &other], self.stamp.joint_run(other.stamp));
        joint
    }

    /// Gives this holding a new name in `run`, and makes `parents` and their ancestors its own.
    fn descend_from(&mut self, parents: &[&Self], run: u64) {
        let stamps = parents.iter().map(|parent| parent.stamp);
        self.stamp = Stamp::after(stamps, run);
        let parents = Vec::from_iter(
            parents
                .iter()
                .map(|parent| (parent.stamp, &parent.ancestors)),
        );
        self.ancestors = Ancestors::of(self.stamp, &parents);
    }

    /// Whether it neither holds nor misses a record, as after the write-off of a whole patient.
    pub fn is_empty(&self) -> bool {
        self.checksums().next().is_none()
    }

    /// Whether it knows of acknowledged records that it does not hold.
    pub fn has_lost(&self) -> bool {
        self.lost.iter().any(Checksum::has_rows)
    }

    /// Whether it has neither lost any rows, nor any that were given up.
    pub fn is_whole(&self) -> bool {
        !self.has_lost() && !self.has_given_up_rows
    }

    /// The checksum of all that `other` holds, if this holding notes just that as lost.
    pub fn loss_of(&self, other: &Self) -> Option<Checksum> {
        self.losses().find(|&sum| sum == other.held)
    }

    fn losses(&self) -> impl Iterator<Item = Checksum> {
        self.lost.iter().copied().filter(Checksum::has_rows)
    }

    /// Oldest first.
    fn checksums(&self) -> impl Iterator<Item = Checksum> {
        self.losses()
            .chain(Some(self.held).filter(Checksum::has_rows))
    }

    fn lose(&mut self, sum: Checksum) {
        let places = LOSSES_MAX - usize::from(self.write_off_mark().is_some());
        match self.lost[..places]
            .iter()
            .position(|lost| !lost.has_rows() || *lost == sum)
        {
            Some(place) => self.lost[place] = sum,
            None => self.lost[places - 1] = self.lost[places - 1].join(sum),
        }
    }
}
