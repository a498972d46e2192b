//! What a load builds on: a patient's frame, or their frames from several histories joined.

use std::collections::BTreeSet;
use std::path::PathBuf;

use tamsin_protocol::holding::{Checksum, Corrections, RowHash};
use tamsin_protocol::{Holding, Pseudonym};
use tamsin_store::{Chart, Disputes, Frame, Held, SinceLoss, date_key};

use crate::error::Error;
use crate::resources::Resources;

/// All that the disks have of one patient.
#[derive(Default)]
pub(crate) struct Stored {
    /// The frame that training reads.
    pub in_use: Option<Frame>,
    /// A file with a frame that cannot be read, and may be sound.
    pub unreadable: Option<PathBuf>,
    pub has_rivals: bool,
    /// The records of the leading frame, and those of the others that it lacks or that are newer.
    pub chart: Chart,
    /// The notes of the leading frame.
    pub notes: Option<(Holding, Corrections)>,
    /// The rows of the leading frame.
    pub before: Vec<RowHash>,
    /// The holdings of the other frames.
    pub joined: Vec<Holding>,
    /// What the leading frame had missed, if one of those has it.
    pub found: Option<Holding>,
    /// The rows of those that were not taken, although they may be newer than the leading frame's.
    pub disputed: Vec<RowHash>,
}

impl Stored {
    /// Where frames disagree, the one that was `confirmed` or descends from it leads.
    pub fn read(
        resources: &Resources,
        pseudonym: Pseudonym,
        confirmed: Option<&Holding>,
    ) -> Result<Self, Error> {
        let in_use = resources.store.read_to_change(pseudonym)?;
        let rivals = resources.store.read_rivals(pseudonym)?;
        let mut stored = Self {
            has_rivals: !rivals.is_empty(),
            ..Self::default()
        };
        if let Held::Intact(frame) = &in_use {
            stored.in_use = Some(frame.clone());
        }
        let mut frames = Vec::new();
        for held in std::iter::once(in_use).chain(rivals) {
            match held {
                Held::Nothing => {}
                Held::Intact(frame) => frames.push(frame),
                Held::Unreadable(file) => stored.unreadable = Some(file),
            }
        }
        if frames.is_empty() {
            return Ok(stored);
        }
        let chosen = confirmed.and_then(|confirmed| position_of(confirmed, &frames));
        let leading = frames.remove(chosen.unwrap_or(0));
        stored.chart = leading.chart_with_history();
        stored.notes = Some(leading.notes());
        stored.before = stored.chart.hashes(&resources.secret);
        let own = &leading.summary.holding;
        let newest = confirmed.filter(|confirmed| !own.follows(confirmed));
        match newest {
            Some(confirmed) => stored.note_missed_loads(own, confirmed),
            None => stored.chart.assume_sent_up_to(own.stamp()),
        }
        for other in frames {
            stored.join(resources, own, newest.unwrap_or(own), other);
        }
        stored.disputed.sort_by_key(|row| (row.stay, row.hour));
        stored.disputed.dedup_by_key(|row| (row.stay, row.hour));
        if !stored.disputed.is_empty() {
            let loss = Checksum::of(&stored.disputed);
            stored.chart.history.disputes.add_loss(loss);
        }
        Ok(stored)
    }

    /// Loads were `confirmed` of which the leading frame, whose holding is `own`, has no notes.
    fn note_missed_loads(&mut self, own: &Holding, confirmed: &Holding) {
        self.chart.history.since_loss = None;
        self.chart.history.disputes = Disputes::default();
        self.chart.assume_all_sent_up_to(confirmed.stamp());
        if may_be_ancestor(own, confirmed) {
            self.doubt_hours(self.chart.hours().collect(), own, confirmed);
        }
    }

    /// Only an `old` copy has these `hours`. If it has missed a write-off, they stay out of the model
    /// until they are sent again, or the checksum of `newest` shows which of them it has.
    fn doubt_hours(&mut self, hours: BTreeSet<(u128, u32)>, old: &Holding, newest: &Holding) {
        if old.has_missed_write_off(newest) {
            self.chart.history.given_up.extend(&hours);
        }
        self.chart.history.unvouched.extend(hours);
    }

    /// Joins `other` to the leading frame, whose holding is `own`. `newest` is that holding too,
    /// unless it does not descend from the confirmed one.
    fn join(&mut self, resources: &Resources, own: &Holding, newest: &Holding, other: Frame) {
        let (secret, runs) = (&resources.secret, resources.runs_since_boot.read());
        let (mut chart, holding) = (other.chart_with_history(), other.summary.holding);
        let since_loss = &mut self.chart.history.since_loss;
        // A frame of an earlier release does not say what it has missed, so any row may be of that.
        let is_loss_unexplained = own == newest && own.has_lost() && since_loss.is_none();
        // A frame that has a loss of its own may have outdated rows, so it can only add hours.
        let has_what_is_missed =
            |since: &mut SinceLoss| !holding.has_lost() && !holding.lacks(&since.missed);
        if let Some(since) = since_loss.take_if(has_what_is_missed) {
            self.chart.restore_from(&mut chart, &since);
            self.found = Some(since.missed);
        } else {
            let earlier_hours = BTreeSet::from_iter(self.chart.hours());
            let may_be_old = may_be_ancestor(&holding, newest) || !holding.is_whole();
            let is_earlier = runs.is_later(newest.stamp(), holding.stamp()) == Some(true);
            let dates = self.chart.adopt_newer_dates(&chart, may_be_old, is_earlier);
            let dates = dates.into_iter().filter(|_| !newest.follows(&holding));
            let mut disputed = BTreeSet::from_iter(dates.map(|stay| (date_key(stay), 0)));
            if !own.lacks(newest) {
                chart.assume_sent_up_to(holding.stamp());
                disputed.extend(
                    self.chart
                        .adopt_newer_hours(newest, &chart, &holding, &runs),
                );
            }
            let mut rows = chart.hashes(secret);
            rows.retain(|row| disputed.contains(&(row.stay, row.hour)));
            self.chart.history.disputes.add_rows(&chart, &rows);
            self.disputed.extend(rows);
            self.chart.fill_from(&chart);
            if let Some(loss) = newest.loss_of(&holding) {
                let kept =
                    BTreeSet::from_iter(self.chart.hashes(secret).iter().map(|row| row.hash));
                let mut dropped = chart.hashes(secret);
                dropped.retain(|row| !kept.contains(&row.hash));
                self.chart.history.disputes.add_rows(&chart, &dropped);
                self.chart.history.disputes.add_loss(loss);
            }
            let added = &BTreeSet::from_iter(self.chart.hours()) - &earlier_hours;
            let given_up = &added & &chart.history.given_up;
            self.chart.history.unvouched.extend(&given_up);
            self.chart.history.given_up.extend(given_up);
            if may_be_ancestor(&holding, newest) && !is_loss_unexplained {
                self.doubt_hours(added, &holding, newest);
            }
        }
        self.chart.join_sources(&chart, secret);
        self.joined.push(holding);
    }

    /// Has the chart note what is loaded from now on, unless its frame is the newest known one.
    /// `last` is the holding of the leading frame, or of one that was found damaged.
    pub fn note_loss(&mut self, last: Option<&Holding>, confirmed: Option<&Holding>) {
        let is_current = |last: &&Holding| confirmed.is_none_or(|known| last.follows(known));
        let own = self.notes.as_ref().map(|(holding, _)| holding);
        if let Some(newest) = last.filter(is_current).or(confirmed)
            && own != Some(newest)
        {
            self.chart.history.since_loss = Some(SinceLoss::new(newest.clone()));
            self.chart.history.forgotten_ms = newest.stamp().stated_ms();
        }
    }
}

/// The first of `frames` that descends from `confirmed`, or else has its rows.
fn position_of(confirmed: &Holding, frames: &[Frame]) -> Option<usize> {
    let holdings = || frames.iter().map(|frame| &frame.summary.holding);
    let descendant = holdings().position(|holding| holding.follows(confirmed));
    descendant.or_else(|| holdings().position(|holding| holding.has_rows_of(confirmed)))
}

fn may_be_ancestor(holding: &Holding, newest: &Holding) -> bool {
    newest.supersedes(holding) || newest.may_follow(holding)
}
