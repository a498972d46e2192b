//! How a site [checks its audit trail](tamsin_protocol::trail_check) against the ledger.
//!
//! Until the check has passed, the site does not serve, contribute or send a client's call. Only the
//! ledger's answers make it pass, so a check that cannot run has failed. Its passing is saved with the
//! site's own recovery log, which has a receipt for all that the trail gains from then on. An ordinary
//! start therefore finds nothing to ask.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tamsin_protocol::trail_check::{TrailLine, TrailStanding};
use tamsin_protocol::{Call, CallId, Millis, Pseudonym, Reply, Tag};

use super::interface::{Output, TrailScope, Trouble};
use super::memory::Memory;

/// How long a site waits before it asks again about what the ledger lacks, or tries to read again.
const PAUSE_MS: Millis = 250;

/// What the driver has found on opening the trail.
#[derive(Clone, Copy, Debug, Default)]
pub struct OpenedTrail {
    /// Whether it has any line at all.
    pub has_lines: bool,
    /// How many of its lines earlier releases wrote.
    pub earlier_lines: u64,
}

#[derive(Default)]
enum Reading {
    /// The next page may be asked for from this time on.
    Due(Millis),
    UnderWay,
    #[default]
    Over,
}

#[derive(Default)]
pub(super) struct TrailCheck {
    /// Nothing, unless the driver has a trail.
    scope: Option<TrailScope>,
    is_due: bool,
    /// Whether a check has passed with the site's present log.
    has_passed_before: bool,
    /// The epoch of the last recovery that called for a check.
    epoch: u32,
    /// Counts the times that the reading has begun.
    round: u64,
    reading: Reading,
    earlier_lines: u64,
    /// Why the last reading failed.
    failure: Option<String>,
    unasked: VecDeque<TrailLine>,
    /// The call in flight, and how many of the `unasked` it has.
    call: Option<(CallId, usize)>,
    /// What the ledger was found to lack in this pass, and whether that was its last word.
    found: Vec<TrailLine>,
    is_provisional: bool,
    /// The same for the last whole pass that was not provisional.
    lacking: Vec<TrailLine>,
    asks_again_at: Millis,
    /// Who has confirmed each line. One that is dismissed has nobody.
    decisions: BTreeMap<i64, Option<Tag>>,
}

impl TrailCheck {
    /// Takes in the trail of a site that has just started, or nothing if that cannot be opened.
    pub(super) fn open(&mut self, memory: &Memory, trail: Option<OpenedTrail>) {
        self.scope = Some(memory.trail_scope);
        self.has_passed_before = memory.checked_trail.is_some() || memory.logs_cover_trail;
        self.earlier_lines = memory.checked_trail.unwrap_or_default();
        match trail {
            Some(trail) if memory.checked_trail == Some(trail.earlier_lines) => {}
            Some(OpenedTrail {
                has_lines: false, ..
            }) => {
                (self.earlier_lines, self.has_passed_before) = (0, true);
                self.scope = Some(TrailScope::Erasures);
            }
            None if self.has_passed_before => {}
            _ => {
                self.has_passed_before = false;
                self.begin();
            }
        }
    }

    /// A recovery may have failed to bring something back, so each is followed by a check.
    pub(super) fn note_recovery(&mut self, epoch: u32) {
        if self.scope.is_some() && epoch > std::mem::replace(&mut self.epoch, epoch) {
            self.begin();
        }
    }

    fn begin(&mut self) {
        (self.is_due, self.reading, self.call) = (true, Reading::Due(0), None);
        (self.unasked, self.found, self.lacking) = Default::default();
        self.round += 1;
    }

    pub(super) fn is_due(&self) -> bool {
        self.is_due
    }

    pub(super) fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    /// What the hubs are told. They wait only for a trail that was restored.
    pub(super) fn standing(&self) -> TrailStanding {
        match self.scope {
            _ if !self.is_due => TrailStanding::Checked,
            None | Some(TrailScope::Erasures) => TrailStanding::Checked,
            Some(_) if self.has_failed() => TrailStanding::Unreadable,
            Some(_) => TrailStanding::Unchecked,
        }
    }

    pub(super) fn trouble(&self) -> Option<Trouble> {
        let ids = BTreeSet::from_iter(self.lacking.iter().map(|line| line.id));
        let ahead = (!ids.is_empty()).then_some(Trouble::TrailAhead(ids.len()));
        self.failure.clone().map(Trouble::TrailUnchecked).or(ahead)
    }

    pub(super) fn lacking(&self) -> &[TrailLine] {
        &self.lacking
    }

    /// The next page to read, if one is wanted.
    pub(super) fn next_read(&mut self, now: Millis) -> Option<Output> {
        let is_due = matches!(self.reading, Reading::Due(at) if now >= at);
        let scope = self.scope.filter(|_| is_due && self.unasked.is_empty())?;
        self.reading = Reading::UnderWay;
        let round = self.round;
        Some(Output::ReadTrail { round, scope })
    }

    pub(super) fn take_page(&mut self, now: Millis, round: u64, page: TrailPage) {
        if round != self.round {
            return;
        }
        (self.failure, self.reading) = (None, Reading::Over);
        match page {
            TrailPage::Lines(lines) => {
                self.unasked.extend(lines.into_iter().flat_map(in_parts));
                self.reading = Reading::Due(0);
            }
            TrailPage::End { earlier_lines } => self.earlier_lines = earlier_lines,
            TrailPage::Unreadable(_) if self.has_passed_before => {}
            TrailPage::Unreadable(reason) => {
                self.begin();
                (self.failure, self.reading) = (Some(reason), Reading::Due(now + PAUSE_MS));
            }
        }
    }

    /// The link has changed, so no reply will come.
    pub(super) fn forget_call(&mut self) {
        self.call = None;
    }

    /// The next question for the ledger, if there is one. It must be sent with the id that `next_id` gives.
    pub(super) fn next_call(
        &mut self,
        now: Millis,
        next_id: impl FnOnce() -> CallId,
    ) -> Option<(CallId, Call)> {
        if self.is_pass_over() && now >= self.asks_again_at {
            (self.unasked, self.is_provisional) = (std::mem::take(&mut self.found).into(), false);
        }
        if self.call.is_some() || self.unasked.is_empty() {
            return None;
        }
        let (mut lines, mut deeds, mut count) = (Vec::new(), 0, 0);
        for line in &self.unasked {
            deeds += line.deeds.len();
            if deeds > TrailLine::DEEDS_MAX {
                break;
            }
            count += 1;
            let decision = self.decisions.get(&line.id);
            lines.extend((decision != Some(&None)).then(|| TrailLine {
                confirmed_by: decision.copied().flatten(),
                ..line.clone()
            }));
        }
        let (id, _) = self.call.insert((next_id(), count));
        Some((*id, Call::CheckTrail(lines)))
    }

    fn is_pass_over(&self) -> bool {
        matches!(self.reading, Reading::Over) && self.unasked.is_empty()
    }

    pub(super) fn awaits(&self, id: CallId) -> bool {
        self.call.is_some_and(|(call, _)| call == id)
    }

    /// Returns whether the ledger lacks something, or else its refusal.
    pub(super) fn take_reply(&mut self, now: Millis, reply: Reply) -> Result<bool, Reply> {
        let count = self.call.take().map_or(0, |(_, count)| count);
        let Reply::Lacks { lines, is_final } = reply else {
            return Err(reply);
        };
        let lacks_some = !lines.is_empty();
        self.unasked.drain(..count);
        self.found.extend(lines);
        self.is_provisional |= lacks_some && !is_final;
        self.asks_again_at = now + PAUSE_MS;
        Ok(lacks_some)
    }

    /// Takes the erasures that the lines so far prove, for a hospital that can ask the ledger nothing.
    pub(super) fn take_proven_erasures(&mut self) -> Vec<Pseudonym> {
        self.call = None;
        let lines = self.unasked.drain(..).chain(self.found.drain(..));
        let deeds = lines.filter(|it| it.was_answered).flat_map(|it| it.deeds);
        deeds.filter_map(|deed| deed.erased()).collect()
    }

    /// If the check has just passed, returns what must be saved of that.
    pub(super) fn conclude(&mut self) -> Option<u64> {
        if !self.is_due || !self.is_pass_over() {
            return None;
        }
        if !self.is_provisional || self.found.is_empty() {
            self.lacking.clone_from(&self.found);
        }
        self.found.is_empty().then(|| {
            (self.is_due, self.has_passed_before) = (false, true);
            self.scope = Some(TrailScope::Erasures);
            self.decisions.clear();
            self.earlier_lines
        })
    }

    /// An `officer` wants a lacking line's deeds done again. With none the line is dismissed, if it may be.
    /// A decision on a [change](TrailLine::change) holds for every lacking line of that kind.
    pub(super) fn decide(&mut self, id: i64, officer: Option<Tag>) {
        let allows = |it: &&TrailLine| it.id == id && (officer.is_some() || it.may_be_dismissed());
        if let Some(line) = self.lacking.iter().find(allows) {
            let is_alike =
                |it: &&TrailLine| line.change().is_some() && it.change() == line.change();
            let decided = self.lacking.iter().filter(is_alike).chain([line]);
            self.decisions.extend(decided.map(|it| (it.id, officer)));
        }
    }
}

/// What the driver has read for an [`Output::ReadTrail`].
#[derive(Debug)]
pub enum TrailPage {
    /// The next lines that have deeds. There may be none, and yet more pages.
    Lines(Vec<TrailLine>),
    /// There are no more.
    End {
        /// See [`OpenedTrail::earlier_lines`].
        earlier_lines: u64,
    },
    /// Some copy of the trail cannot be read, for this reason.
    Unreadable(String),
}

/// Divides a line so that each part fits one call.
fn in_parts(mut line: TrailLine) -> Vec<TrailLine> {
    let deeds = std::mem::take(&mut line.deeds);
    let part = |some: &[_]| TrailLine {
        deeds: some.to_vec(),
        ..line.clone()
    };
    deeds.chunks(TrailLine::DEEDS_MAX).map(part).collect()
}
