//! The links between identifiers, and the drafts and charts that wait for a decision.

mod carriers;
pub(crate) mod cut_requests;
pub(crate) mod links;
pub(crate) mod long_requests;
pub(crate) mod pair;
pub(crate) mod position_times;
pub(crate) mod waiting_charts;

use std::collections::BTreeSet;

use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use tamsin_protocol::{
    LinkState, ListStep, LogIndex, LongRequest, PatientLink, Position, Pseudonym, SiteId, Tag,
};
use tamsin_tables::{Map, tables};

use self::cut_requests::CutRequests;
use self::links::Links;
use self::long_requests::LongRequests;
use self::position_times::PositionTimes;
use self::waiting_charts::SetAside;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Persons {
    pub(crate) links: Links,
    pub(crate) long_requests: LongRequests,
    pub(crate) cut_requests: CutRequests,
    /// For the position of each later step of a list, that of its first.
    list_starts: Map<Position, Position, { 1 << 10 }>,
    /// The case of the requests at each position, if they have one.
    pub(crate) cases: Map<Position, Tag, { 1 << 10 }>,
    /// The links that wait in drafts, by site, position and ends.
    pub(crate) drafts: Map<(SiteId, Position, [Pseudonym; 2]), ()>,
    /// The id of every draft that has ever waited, and whether the first vocabulary has seen it decided.
    pub(crate) draft_ids: Map<Position, bool>,
    /// The ids that were decided so, and that other drafts had when the second vocabulary began.
    /// Also those that a recovery has [left ambiguous](crate::across::persons::returned_drafts).
    pub(crate) reused_draft_ids: BTreeSet<Position>,
    pub(crate) set_aside: SetAside,
    pub(crate) position_times: PositionTimes,
    /// No link that an earlier release wrote [without its source](crate::across::persons::feed_links) is ahead of this.
    last_unsourced: Option<Position>,
    /// The last withdrawal of each pair, and the last cancellation of each of its lists, that were
    /// written in doubt since the last cold start.
    fresh_retractions: OrdMap<([Pseudonym; 2], Option<[u8; 4]>), PatientLink>,
    first_release_until: Position,
    /// No link or request is ahead of this.
    last_position: Position,
}

tables!(Persons: links, long_requests, list_starts, cases, drafts, draft_ids, set_aside, position_times);

impl Persons {
    pub(crate) fn note_position(&mut self, position: Position) {
        self.last_position = self.last_position.join(position);
    }

    pub(crate) fn note_list_step(&mut self, time_ms: u64, step: &ListStep) {
        self.note_position(step.last);
        let start = self.cut_requests.note_step(time_ms, step);
        if start != step.first {
            self.list_starts.insert(step.first, start);
        }
    }

    /// Where the list began that made the request at `position`.
    pub(crate) fn start_of_list(&self, position: Position) -> Position {
        self.list_starts.get(position).unwrap_or(position)
    }

    pub(crate) fn note_unsourced(&mut self, position: Position) {
        let last = self.last_unsourced.unwrap_or_default();
        self.last_unsourced = Some(last.join(position));
    }

    pub(crate) fn note_from_first_release(&mut self, position: Position) {
        self.first_release_until = self.first_release_until.join(position);
    }

    pub(crate) fn note_fresh_retraction(&mut self, link: PatientLink) {
        let list = (link.state == LinkState::Cancelled).then_some(link.list.hash);
        self.fresh_retractions.insert((link.ends, list), link);
    }

    pub(crate) fn forget_fresh_retractions(&mut self) {
        self.fresh_retractions = OrdMap::new();
    }

    pub(crate) fn take_rows(&mut self, log_index: LogIndex, part: &LongRequest) {
        self.note_position(part.terms.last);
        self.long_requests
            .take_rows(&mut self.links, log_index, part);
    }

    pub(crate) fn note_rows_written(&mut self, log_index: LogIndex, rows: &[Position]) {
        self.long_requests
            .note_rows_written(&mut self.links, log_index, rows);
    }

    pub(crate) fn end_rows(&mut self, log_index: LogIndex, request: Position) {
        self.long_requests
            .end_rows(&mut self.links, log_index, request);
    }

    pub(crate) fn last_unsourced(&self) -> Option<Position> {
        self.last_unsourced
    }

    pub(crate) fn fresh_retractions(
        &self,
    ) -> &OrdMap<([Pseudonym; 2], Option<[u8; 4]>), PatientLink> {
        &self.fresh_retractions
    }

    pub(crate) fn first_release_until(&self) -> Position {
        self.first_release_until
    }

    pub(crate) fn last_position(&self) -> Position {
        self.last_position
    }
}
