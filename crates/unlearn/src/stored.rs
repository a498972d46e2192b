//! What a load builds on: a patient's frame, or their frames from several histories joined.

use std::path::PathBuf;

use tamsin_protocol::holding::{Corrections, RowHash};
use tamsin_protocol::{Holding, Pseudonym};
use tamsin_store::{Chart, Frame, Held, SinceLoss};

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
    /// The records of the leading frame, and those that only the others have.
    pub chart: Chart,
    /// The notes of the leading frame.
    pub notes: Option<(Holding, Corrections)>,
    /// The rows of the leading frame.
    pub before: Vec<RowHash>,
    /// The holdings of the other frames.
    pub joined: Vec<Holding>,
    /// What the leading frame had missed, if one of those has it.
    pub found: Option<Holding>,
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
        if confirmed.is_some_and(|confirmed| !leading.summary.holding.follows(confirmed)) {
            // Loads were confirmed that this frame's list of hours lacks.
            stored.chart.history.since_loss = None;
        }
        for other in frames {
            stored.join(other);
        }
        Ok(stored)
    }

    fn join(&mut self, other: Frame) {
        let (mut chart, holding) = (other.chart_with_history(), other.summary.holding);
        let since_loss = &mut self.chart.history.since_loss;
        // A frame that has a loss of its own may have outdated rows, so it can only add hours.
        let has_what_is_missed =
            |since: &mut SinceLoss| !holding.has_lost() && !holding.lacks(&since.missed);
        match since_loss.take_if(has_what_is_missed) {
            Some(since) => {
                self.chart.restore_from(&mut chart, &since);
                self.found = Some(since.missed);
            }
            None => self.chart.fill_from(&chart),
        }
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
        }
    }
}

/// The first of `frames` that descends from `confirmed`, or else has its rows.
fn position_of(confirmed: &Holding, frames: &[Frame]) -> Option<usize> {
    let holdings = || frames.iter().map(|frame| &frame.summary.holding);
    let descendant = holdings().position(|holding| holding.follows(confirmed));
    descendant.or_else(|| holdings().position(|holding| holding.has_rows_of(confirmed)))
}
