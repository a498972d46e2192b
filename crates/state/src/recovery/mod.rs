//! What the ledger records of its keepers, of cold starts and halts, and of the histories that it has lost.

pub(crate) mod earlier_completions;
pub(crate) mod guards;
pub(crate) mod unsure;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use tamsin_protocol::{LastEra, LogIndex, Pseudonym, Reach, SiteId};
use tamsin_tables::{List, Map, tables};

use self::earlier_completions::EarlierCompletions;
use self::guards::{Guards, KeepersWord};
use self::unsure::{Doubts, UnexplainedPatients};
use crate::log::timeline::Timeline;

/// Why a leader listens to the members before it acts.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Survey {
    /// See [`Event::Survey`](tamsin_protocol::Event::Survey).
    Cold,
    /// See [`Event::Restored`](tamsin_protocol::Event::Restored).
    Restored,
}

/// How far the last era has come with [restating](crate::across::recovery::restating) the open erasures.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Restating {
    /// The index of the newest erasure that is left.
    pub(crate) next: Option<usize>,
    /// The size of a batch, if a leader has named one.
    pub(crate) batch: Option<usize>,
    /// No erasure that was left for a later batch than the first was accepted after this.
    pub(crate) last_late: LogIndex,
    /// The end of the history after the last batch so far, unless the first had all.
    pub(crate) end: Reach,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Recovery {
    pub(crate) earlier_completions: EarlierCompletions,
    /// The erased identifiers that hospitals held in a lost history.
    pub(crate) held_earlier: Map<Pseudonym, ()>,
    pub(crate) last_era: LastEra,
    pub(crate) restating: Restating,
    /// Where the last halt ended.
    pub(crate) resumed_at: LogIndex,
    pub(crate) guards: Guards,
    pub(crate) keepers_word: KeepersWord,
    pub(crate) unknown_losses: Doubts,
    /// See [`Event::WriteOff`](tamsin_protocol::Event::WriteOff).
    pub(crate) written_off: Doubts,
    pub(crate) unexplained: UnexplainedPatients,
    /// See [`Event::UnexplainedNumbers`](tamsin_protocol::Event::UnexplainedNumbers).
    pub(crate) sites_with_unexplained_numbers: BTreeSet<SiteId>,
    /// See [`Event::LinksToShow`](tamsin_protocol::Event::LinksToShow).
    pub(crate) unshown_trails: BTreeSet<SiteId>,
    /// The log index of the last cold start.
    started_at: LogIndex,
    /// Whether there has been any survey. Only release 9c4fe45 started without one.
    has_surveyed: bool,
    /// The hub that leads. During a survey, also all that led since just before it.
    leaders: Vec<u8>,
    /// What those were at the last cold start.
    leaders_before_start: Vec<u8>,
    /// Whether a hospital was removed that had not been heard since a cold start.
    has_removed_unheard: bool,
    /// Each log index at which an epoch began, and its number.
    epochs: Timeline<u32>,
    /// During a halt, the sites that it still waits for.
    halt: Option<BTreeSet<SiteId>>,
    /// The survey that a leader has begun, and that whoever leads must finish.
    survey: Option<Survey>,
    /// Whether an earlier release had led last when that survey began.
    pub(crate) is_survey_of_upgrade: bool,
    /// Where the last survey ended that did not hear every member.
    unheard_at: LogIndex,
    /// The sites that have been [absent](tamsin_protocol::Event::Absent) since a cold start.
    absent: BTreeSet<SiteId>,
}

tables!(Recovery: earlier_completions, held_earlier, epochs);

impl Recovery {
    pub(crate) fn new() -> Self {
        Self {
            earlier_completions: EarlierCompletions::default(),
            held_earlier: Map::default(),
            last_era: LastEra::default(),
            restating: Restating::default(),
            resumed_at: 0,
            guards: Guards::default(),
            keepers_word: KeepersWord::default(),
            unknown_losses: Doubts::default(),
            written_off: Doubts::default(),
            unexplained: UnexplainedPatients::default(),
            sites_with_unexplained_numbers: BTreeSet::new(),
            unshown_trails: BTreeSet::new(),
            started_at: 1,
            has_surveyed: false,
            leaders: Vec::new(),
            leaders_before_start: Vec::new(),
            has_removed_unheard: false,
            epochs: List::default(),
            halt: None,
            survey: None,
            is_survey_of_upgrade: false,
            unheard_at: 0,
            absent: BTreeSet::new(),
        }
    }

    pub(crate) fn note_leader(&mut self, hub: u8) {
        let is_surveying = self.survey.is_some();
        self.leaders.retain(|&other| is_surveying && other != hub);
        self.leaders.push(hub);
    }

    pub(crate) fn begin_survey(&mut self, log_index: LogIndex, survey: Survey) {
        (self.survey, self.started_at) = (Some(survey), log_index);
        self.has_surveyed = true;
        self.leaders_before_start.clone_from(&self.leaders);
    }

    pub(crate) fn end_survey(&mut self, log_index: LogIndex, unheard: &[SiteId]) {
        self.survey = None;
        self.keepers_word.spoken_for.clear();
        self.leaders = Vec::from_iter(self.leaders.pop());
        if !unheard.is_empty() {
            self.unheard_at = log_index;
        }
    }

    pub(crate) fn note_absent(&mut self, sites: &[SiteId]) {
        self.absent.extend(sites);
    }

    pub(crate) fn end_absence(&mut self, site: SiteId) {
        self.absent.remove(&site);
        self.keepers_word.spoken_for.remove(&site);
    }

    pub(crate) fn begin_halt(&mut self, log_index: LogIndex, epoch: u32) {
        self.epochs.push((log_index, epoch));
        self.keepers_word.spoken_for.clear();
        self.halt = Some(BTreeSet::new());
        self.guards.dismiss();
        // The halt takes over the wait for every member, and operators can excuse some from that.
        self.survey = self.survey.and(Some(Survey::Cold));
    }

    pub(crate) fn await_vouch(&mut self, site: SiteId) {
        self.halt
            .iter_mut()
            .for_each(|awaited| _ = awaited.insert(site));
    }

    pub(crate) fn excuse(&mut self, site: SiteId) {
        self.halt
            .iter_mut()
            .for_each(|awaited| _ = awaited.remove(&site));
    }

    pub(crate) fn end_halt(&mut self, log_index: LogIndex) {
        (self.halt, self.resumed_at) = (None, log_index);
    }

    pub(crate) fn note_removal(&mut self, was_unheard: bool) {
        self.has_removed_unheard |= was_unheard;
    }

    pub(crate) fn started_at(&self) -> LogIndex {
        self.started_at
    }

    pub(crate) fn has_surveyed(&self) -> bool {
        self.has_surveyed
    }

    pub(crate) fn leaders_before_start(&self) -> &[u8] {
        &self.leaders_before_start
    }

    pub(crate) fn has_removed_unheard(&self) -> bool {
        self.has_removed_unheard
    }

    pub(crate) fn epochs(&self) -> &Timeline<u32> {
        &self.epochs
    }

    pub(crate) fn halt(&self) -> &Option<BTreeSet<SiteId>> {
        &self.halt
    }

    pub(crate) fn survey(&self) -> Option<Survey> {
        self.survey
    }

    pub(crate) fn unheard_at(&self) -> LogIndex {
        self.unheard_at
    }

    pub(crate) fn absent(&self) -> &BTreeSet<SiteId> {
        &self.absent
    }
}
