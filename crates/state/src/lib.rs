//! What the ledger adds up to. Every hub computes the same state from the same entries.

mod addenda;
mod aliases;
mod before_keepers;
mod carriers;
mod completions;
mod drafts;
mod earlier_completions;
mod eras;
mod erasures;
mod feed_links;
mod guards;
mod held_back;
mod history;
mod keepers;
mod last_steps;
mod late_holdings;
mod lease;
mod lease_lengths;
mod legacy;
mod links;
mod long_requests;
mod lost_leases;
mod lost_steps;
mod matches;
mod member;
mod membership;
mod neighbours;
mod numbers;
mod outlooks;
mod pair;
mod persons;
mod position_times;
mod predecessors;
mod previews;
mod proposals;
mod read_ahead;
mod receipts;
mod recorded_persons;
mod recovery;
mod removed_rosters;
mod reports;
mod reprieves;
mod reprieving;
mod reserves;
mod retractions;
mod returned_drafts;
mod samples;
mod set_aside;
mod starts;
mod stated;
mod timeline;
mod trail;
mod unenrolling;
mod unexplained;
mod unsure;
mod versions;
mod waiting_charts;

use std::collections::{BTreeMap, BTreeSet};

use earlier_completions::EarlierCompletions;
pub use erasures::{Age, Erasure, ErasureKey, Erasures, Fence, OwedListing, STEP_ERASURES};
pub(crate) use erasures::{Hold, Located};
pub use guards::Guard;
use guards::{Guards, KeepersWord};
use imbl::OrdMap;
pub use keepers::{KEEPERS_MAX, is_quorum, meets_every_quorum, quorum_of};
use late_holdings::{Addenda, Moment};
use lease_lengths::{LeaseLengths, LostLeases};
pub(crate) use links::Carrier;
use links::Links;
pub use links::{Graph, ends};
pub use lost_leases::lease_witnesses;
use member::Invited;
pub use member::Member;
pub use numbers::Reached;
pub use pair::Pair;
pub use reprieves::Allowance;
use reprieves::Reprieves;
use serde::{Deserialize, Serialize};
pub use stated::Identities;
use tamsin_protocol::governance::{Governance, OpenProposal, Record};
use tamsin_protocol::systems::Declarations;
use tamsin_protocol::trail::Deposited;
use tamsin_protocol::{
    AddedLogs, Digest, Entry, ErasureRequest, Event, Fact, Genesis, Header, Incarnation, LastEra,
    LogIndex, PairRemark, PatientLink, Position, Provenance, Pseudonym, Publication, Remark,
    SignedHead, SiteId, SlotChange, Start, TrainingPlans, Vocabulary,
};
use tamsin_tables::{List, Map, tables};
use tamsin_transparency::{Branch, Hash, Head, Tree, root_of};
use timeline::{Timeline, as_of};
use unsure::{Doubts, UnexplainedPatients};
use versions::Versions;
use waiting_charts::SetAside;

/// Each entry [sweeps](Erasures::sweep) the rows of this many erasures away, in a millisecond at most.
const SWEPT_AN_ENTRY: usize = 64;

/// Why a leader listens to the members before it acts.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Survey {
    /// See [`Event::Survey`].
    Cold,
    /// See [`Event::Restored`].
    Restored,
}

/// The fold of the ledger. A clone shares almost all of its memory.
///
/// Whatever grows with the patients or the years is a [`Map`] or a [`List`], and is named in its owner's
/// [`tables!`]. Hubs store it all, so a change to any field needs a new format number there.
#[derive(Clone, Serialize, Deserialize)]
pub struct State {
    governance: Governance,
    /// Those neither decided nor withdrawn, by id.
    proposals: OrdMap<Digest, OpenProposal>,
    lease: LeaseLengths,
    lost_leases: LostLeases,
    vocabulary: Vocabulary,
    plans: TrainingPlans,
    systems: Declarations,
    /// The head just after the last change to the [`Configuration`](tamsin_protocol::Configuration).
    configured: Head,
    members: Vec<Member>,
    /// The approved ones, by ticket.
    invitations: BTreeMap<[u8; 32], Invited>,
    incarnations: BTreeSet<Incarnation>,
    starts: BTreeMap<SiteId, Start>,
    erasures: Erasures,
    addenda: Addenda,
    earlier_completions: EarlierCompletions,
    last_era: LastEra,
    /// The erased identifiers that hospitals held in a lost history.
    held_earlier: Map<Pseudonym, ()>,
    links: Links,
    long_requests: long_requests::LongRequests,
    /// No link that an earlier release wrote [without its source](feed_links) is ahead of this.
    last_unsourced: Option<Position>,
    /// The last withdrawal of each pair, and the last cancellation of each of its lists, that were
    /// written in doubt since the last cold start.
    fresh_retractions: OrdMap<([Pseudonym; 2], Option<[u8; 4]>), PatientLink>,
    /// The log index of the last cold start.
    started_at: LogIndex,
    /// Whether there has been any survey. Only release 9c4fe45 started without one.
    has_surveyed: bool,
    first_release_until: Position,
    /// The hub that leads. During a survey, also all that led since just before it.
    leaders: Vec<u8>,
    /// What those were at the last cold start.
    leaders_before_start: Vec<u8>,
    /// Whether a hospital was removed that had not been heard since a cold start.
    has_removed_unheard: bool,
    /// The links that wait in drafts, by site, position and ends.
    drafts: Map<(SiteId, Position, [Pseudonym; 2]), ()>,
    /// The id of every draft that has ever waited, and whether the first vocabulary has seen it decided.
    draft_ids: Map<Position, bool>,
    /// The ids that were decided so, and that other drafts had when the second vocabulary began.
    /// Also those that a recovery has [left ambiguous](returned_drafts).
    reused_draft_ids: BTreeSet<Position>,
    set_aside: SetAside,
    inferred: legacy::Inferred,
    reprieves: Reprieves,
    /// No link or request is ahead of this.
    last_position: Position,
    versions: Versions,
    watermark: LogIndex,
    fenced_watermark: LogIndex,
    /// Each log index at which an epoch began, and its number.
    epochs: Timeline<u32>,
    /// During a halt, the sites that it still waits for.
    halt: Option<BTreeSet<SiteId>>,
    /// The survey that a leader has begun, and that whoever leads must finish.
    survey: Option<Survey>,
    /// Where the last survey ended that did not hear every member.
    unheard_at: LogIndex,
    /// The sites that have been [absent](Event::Absent) since a cold start.
    absent: BTreeSet<SiteId>,
    guards: Guards,
    unknown_losses: Doubts,
    tree: Tree,
    times_ms: List<u64>,
    /// Each log index at which [`Header::rosters`] changed, and to what.
    rosters_roots: Timeline<Hash>,
    header: Option<Header>,
    /// The entry that published the newest version, and the way to its name among the facts.
    publication: Option<(Header, Branch)>,
    unexplained: UnexplainedPatients,
    keepers_word: KeepersWord,
    /// See [`Event::LinksToShow`].
    unshown_trails: BTreeSet<SiteId>,
    spent_reserves: BTreeMap<SiteId, reserves::Spent>,
    /// See [`Event::UnexplainedNumbers`].
    sites_with_unexplained_numbers: BTreeSet<SiteId>,
    spent_quotas: BTreeMap<(SiteId, tamsin_protocol::Quota), reserves::Spent>,
    position_times: position_times::PositionTimes,
}

tables!(
    State:
    members,
    erasures,
    earlier_completions,
    held_earlier,
    links,
    long_requests,
    drafts,
    draft_ids,
    set_aside,
    inferred,
    versions,
    epochs,
    tree,
    times_ms,
    rosters_roots,
    position_times,
);

impl State {
    /// The state before any entry.
    pub fn new(genesis: &Genesis) -> Self {
        let mut state = Self {
            governance: genesis.governance(),
            proposals: OrdMap::new(),
            lease: LeaseLengths::settled(genesis.lease_ms),
            lost_leases: LostLeases::default(),
            vocabulary: Vocabulary::FIRST,
            plans: TrainingPlans {
                serving: genesis.plan.clone(),
                candidate: None,
            },
            systems: Declarations::default(),
            configured: Head::default(),
            members: Vec::new(),
            invitations: BTreeMap::new(),
            incarnations: BTreeSet::new(),
            starts: BTreeMap::new(),
            erasures: Erasures::default(),
            addenda: Addenda::default(),
            earlier_completions: EarlierCompletions::default(),
            last_era: LastEra::default(),
            held_earlier: Map::default(),
            links: Links::default(),
            long_requests: Default::default(),
            last_unsourced: None,
            fresh_retractions: OrdMap::new(),
            started_at: 1,
            has_surveyed: false,
            first_release_until: Position::default(),
            leaders: Vec::new(),
            leaders_before_start: Vec::new(),
            has_removed_unheard: false,
            drafts: Map::default(),
            draft_ids: Map::default(),
            reused_draft_ids: BTreeSet::new(),
            set_aside: SetAside::default(),
            inferred: Default::default(),
            reprieves: Reprieves::default(),
            last_position: Position::default(),
            position_times: Default::default(),
            versions: Versions::default(),
            watermark: 0,
            fenced_watermark: 0,
            epochs: List::default(),
            halt: None,
            survey: None,
            unheard_at: 0,
            absent: BTreeSet::new(),
            guards: Guards::default(),
            unknown_losses: Doubts::default(),
            tree: Tree::default(),
            times_ms: List::default(),
            rosters_roots: List::default(),
            header: None,
            publication: None,
            unexplained: UnexplainedPatients::default(),
            sites_with_unexplained_numbers: BTreeSet::new(),
            keepers_word: KeepersWord::default(),
            unshown_trails: BTreeSet::new(),
            spent_reserves: BTreeMap::new(),
            spent_quotas: BTreeMap::new(),
        };
        for &key in &genesis.sites {
            // A ledger that is new cannot be told from one that was lost whole.
            let site = state.add_member(key);
            state.erasures.doubt_roster(site);
        }
        state
    }

    /// Applies the next entry.
    pub fn apply(&mut self, entry: &Entry) {
        let log_index = self.last_index() + 1;
        let now = Moment {
            log_index,
            time_ms: entry.time_ms,
        };
        let (_, completions_before) = self.erasures.changes_counted();
        let unvouched_before = self.unvouched_count();
        let had_unsure_member = !self.unsure_members().is_empty();
        let named_drafts = self.names_drafts();
        let position_before = self.last_position;
        // The root of all rosters is recomputed only when an event may have changed one.
        let mut rosters = self.header.map(|header| header.rosters);
        self.set_aside.begin_entry();
        self.erasures.sweep(SWEPT_AN_ENTRY);
        let mut to_reprieve = Vec::new();
        for event in &entry.events {
            if let Event::Erase { requests, .. } = event {
                to_reprieve.extend(self.holders_to_reprieve(requests));
            }
            if matches!(
                event,
                Event::Enrol { .. } | Event::Unenrol { .. } | Event::Admit(_) | Event::Reinstate(_)
            ) {
                rosters = None;
            }
            self.read_ahead_for(event);
            self.apply_event(now, event);
            self.guards.note(log_index, event);
            self.note_unexplained(log_index, event);
        }
        self.find_ambiguous_draft_ids(log_index, &entry.events, named_drafts);
        self.settle_set_aside(log_index);
        self.take_last_steps(log_index, had_unsure_member);
        self.settle_reprieves(log_index, to_reprieve);
        if self.unvouched_count() != unvouched_before {
            self.confirm_addenda(now);
        }
        let fenced = self.erasures.take_newly_fenced();
        self.settle_addenda(now, fenced.into_iter());
        self.conclude(now, completions_before);
        self.erasures.note_steps(self.guards.named_at > 0);
        self.migrate_to_keepers(&entry.events);
        self.extend_era(now, entry.events.contains(&Event::BeginEra));
        self.expire_invitations(entry.time_ms);
        self.position_times
            .note(position_before, self.last_position, entry.time_ms);
        let facts = entry.facts();
        let leaves = Vec::from_iter(facts.iter().map(Fact::leaf));
        let header = Header {
            log_index,
            time_ms: entry.time_ms,
            facts: root_of(&leaves),
            rosters: rosters.unwrap_or_else(|| self.rosters_root()),
            epoch: self.epoch(),
        };
        self.tree.push(header.leaf());
        self.times_ms.push(entry.time_ms);
        if rosters.is_none() {
            self.rosters_roots.push((log_index, header.rosters));
        }
        self.header = Some(header);
        if let Some(place) = (facts.iter()).position(|fact| matches!(fact, Fact::Version { .. })) {
            let fact_tree = Tree::from_iter(leaves);
            self.publication = Some((header, fact_tree.branch(place as u64)));
        }
        if entry
            .events
            .iter()
            .any(|event| self.is_reconfigured_by(event))
        {
            self.configured = self.head();
        }
    }

    fn apply_event(&mut self, now: Moment, event: &Event) {
        let log_index = now.log_index;
        match event {
            // The ledger's genesis overrules this hub's own settings.
            Event::Genesis(genesis) => *self = Self::new(genesis),
            Event::Lead { hub, .. } => self.note_leader(*hub),
            Event::Vocabulary(vocabulary) => self.take_up(log_index, *vocabulary),
            Event::LeaseSettled { changed_at } => self.settle_lease(*changed_at),
            Event::Describe { .. } | Event::Resign { .. } | Event::Unexplained { .. } => {}
            Event::UnexplainedNumbers { .. } | Event::Unsearched => {}
            Event::Join(incarnation) => {
                self.incarnations.insert(*incarnation);
                self.member_mut(incarnation.site).last_run = Some(incarnation.run);
            }
            Event::Starts(starts) => starts.iter().for_each(|&start| self.note_start(start)),
            Event::Lapse(incarnation) => _ = self.incarnations.remove(incarnation),
            Event::Enrol {
                site,
                pseudonyms,
                commitment,
            } => {
                let member = self.member_mut(*site);
                member.roster.extend(
                    &pseudonyms
                        .iter()
                        .map(|pseudonym| pseudonym.0)
                        .collect::<Vec<_>>(),
                );
                member.commitment = Some(*commitment);
                let gained = self.erasures.enrol(log_index, *site, pseudonyms);
                self.find_late_holders(now, &gained);
                self.reconsider_enrolled(pseudonyms);
            }
            Event::Unenrol {
                site,
                pseudonyms,
                commitment,
            } => self.unenrol(log_index, *site, pseudonyms, *commitment),
            Event::Confirm { site, seals } => {
                seals
                    .iter()
                    .for_each(|&(pseudonym, seal)| self.erasures.confirm(*site, pseudonym, seal));
            }
            Event::Erase {
                site,
                requests,
                restored,
            } => {
                self.accept(log_index, *site, requests, *restored);
                // An erasure that has no holder would be fenced as soon as it is assigned.
                self.settle_set_aside(log_index);
                // In a halt, versions from the lost history may still be leased, so nothing can be
                // fenced.
                if !self.is_halted() {
                    self.erasures.assign(log_index);
                }
            }
            Event::Attribute(origins) => self.erasures.attribute(origins),
            Event::Person(identifiers) => {
                self.note_listed_apart(identifiers);
                self.erasures.resolve(log_index, identifiers);
                self.find_late_holders(now, identifiers);
                self.amend_those_not_found(now, identifiers);
                self.amend_stays(now, identifiers);
            }
            Event::Link(links) => {
                self.link(log_index, links);
                self.amend_those_linked(now, links);
            }
            Event::LongRequest(request) => self.take_rows(log_index, request),
            Event::BeginEra => {}
            Event::RowsWritten(rows) => self.note_rows_written(log_index, rows),
            Event::RowsEnded(request) => self.end_rows(log_index, *request),
            Event::ShowDrafts { site, links } => self.show_drafts(log_index, *site, links),
            Event::EarlierRemarks(remarks) => self.remark(log_index, remarks),
            Event::Remarks(remarks) => self.reorder(log_index, remarks),
            Event::WereComplete(completions) => {
                self.note_given_back(completions.iter().map(|each| each.pseudonym));
                for &completion in completions {
                    self.restore_completion(completion);
                }
            }
            Event::CompletionDetails(details) => {
                for &detail in details {
                    self.restore_detail(now, detail);
                }
                self.confirm_addenda(now);
                self.note_given_back(details.iter().filter_map(|detail| detail.erasure()));
            }
            Event::Accounts { site, accounts } => self.adopt(log_index, *site, accounts),
            Event::WereHeld(pseudonyms) => {
                self.note_given_back(pseudonyms.iter().copied());
                for &pseudonym in pseudonyms {
                    self.held_earlier.insert(pseudonym, ());
                }
            }
            Event::Publish(publication) => self.publish(log_index, publication),
            Event::Fence {
                watermark,
                departures,
            } => {
                self.note_who_knows_the_members(departures);
                self.fenced_watermark = *watermark;
                self.erasures.fence(log_index, *watermark);
                self.fence_set_aside(log_index, *watermark);
            }
            Event::Attest { site, attestation } => self.attest(now, *site, attestation),
            Event::Reconfigure { site, change } => self.reconfigure(*site, change),
            Event::Admit(admission) => _ = self.record(&Record::Admission(admission.clone())),
            Event::Enact(ballot) => self.enact(log_index, ballot),
            Event::Halt { epoch } => self.halt(log_index, *epoch),
            Event::Reinstate(configuration) => self.reinstate(log_index, configuration),
            Event::Doubt { site } => self.erasures.doubt_roster(*site),
            Event::Vouch { site } => self.vouch(log_index, *site),
            Event::Excuse { site } => {
                self.excuse(*site);
                self.erasures.leave_out(log_index, *site);
            }
            Event::Assign(count) => {
                self.erasures.judges_in_steps = true;
                self.assign_restored(now, *count);
            }
            Event::Judge(count) => self.erasures.judge(log_index, *count),
            &Event::ReserveSpent { site, bytes } => {
                self.note_spent_reserve(now.time_ms, site, bytes)
            }
            &Event::QuotaSpent { site, quota, bytes } => {
                self.note_spent_quota(now.time_ms, (site, quota), bytes)
            }
            Event::HoldFences => self.hold_fences(),
            Event::ReleaseFences => self.release_fences(log_index),
            Event::EarlierFenceHolds(holds) => self.inherit_fence_holds(*holds),
            Event::Resume => self.resume(now),
            Event::BeginSettingAside => self.begin_setting_aside(),
            Event::LinksToShow { site, stands: true } => _ = self.unshown_trails.insert(*site),
            Event::LinksToShow { site, .. } => _ = self.unshown_trails.remove(site),
            Event::MarkTrail { site, mark } => self.member_mut(*site).trail = *mark,
            Event::NoteRuns { site, news } => news.apply(&mut self.member_mut(*site).runs),
            Event::Deposit { site, deposit } => {
                let prefix = deposit.prefix;
                let member = self.member_mut(*site);
                member.deposited = Deposited { log_index, prefix };
                member
                    .deposits
                    .push((log_index, deposit.may_have_requests()));
            }
            Event::Survey => self.begin_survey(log_index, self.survey.unwrap_or(Survey::Cold)),
            Event::Restored => self.begin_survey(log_index, Survey::Restored),
            Event::Surveyed { unheard } => self.end_survey(log_index, unheard),
            Event::UnknownLoss { site, stands } => {
                self.note_unknown_loss(log_index, *site, *stands)
            }
            Event::Absent(sites) => self.note_absent(sites),
            Event::Keepers(keepers) => self.name_keepers(log_index, keepers),
            Event::HandedOver => self.end_handover(),
            Event::Saved { size, reach } => self.keepers_word.saved = Some((*size, *reach)),
            Event::HoldLastSteps(holds) => self.hold_last_steps(log_index, *holds),
            Event::SpokenFor(sites) => self.keepers_word.spoken_for.extend(sites),
            Event::CopyRoster { site } => self.copy_roster(*site),
            Event::RosterReturned { site } => self.trust_returned_roster(log_index, *site),
            Event::RemovalsKept(sites) => self.guards.kept_removals.extend(sites),
            Event::Heard { site } => {
                self.end_absence(*site);
                self.erasures.hear(log_index, *site);
                self.settle_retractions();
            }
            Event::Endorse { site, endorsement } => {
                self.member_mut(*site).endorsement = Some(*endorsement);
            }
        }
    }

    fn take_up(&mut self, log_index: LogIndex, vocabulary: Vocabulary) {
        if self.vocabulary == Vocabulary::FIRST {
            self.find_reused_draft_ids();
        }
        let before = std::mem::replace(&mut self.vocabulary, vocabulary);
        self.list_omitted_addenda();
        if vocabulary >= Vocabulary::THIRD {
            self.record_listed_apart();
        }
        self.erasures.has_holds = vocabulary >= Vocabulary::SECOND;
        if before < Vocabulary::THIRD && vocabulary >= Vocabulary::THIRD {
            self.stop_inferring(log_index);
        }
    }

    fn accept(
        &mut self,
        log_index: LogIndex,
        site: SiteId,
        requests: &[ErasureRequest],
        restored: bool,
    ) {
        let mut pairs = Vec::new();
        for &(mut request) in requests {
            for pair in self.links.pairs_of(request.pseudonym) {
                // A restored request may meet links that its own history did not have.
                request.linked |= restored && pair.is_followed_at(request.position);
                pairs.push(pair);
            }
            self.last_position = self.last_position.join(request.position);
            // This entry may have replaced the request since the leader copied it to mark it as asked.
            let adopted_ms = self.adopted_acceptance_ms(request.pseudonym);
            request.accepted_ms = adopted_ms.unwrap_or(request.accepted_ms);
            self.list_addenda_if_newly_asked(&request);
            self.erasures.accept(log_index, site, request, restored);
        }
        for pair in pairs {
            for link in pair.lists_in_drafts() {
                match self.as_waiting(link) {
                    Some(_) => self.file_draft(&pair, link),
                    None => self.unfile_draft(link, true),
                }
                self.reconsider(&link.ends);
            }
        }
    }

    fn remark(&mut self, log_index: LogIndex, remarks: &[PairRemark]) {
        for &remark in remarks {
            self.links.note(log_index, self.started_at, remark);
            if let Remark::Evidence(evidence) = remark.remark {
                self.last_position = self.last_position.join(evidence.position);
                self.reconsider(&remark.ends);
            }
            if let Remark::Unsourced { until } = remark.remark {
                self.last_position = self.last_position.join(until);
            }
            if matches!(
                remark.remark,
                Remark::Repeated { .. } | Remark::Local(_) | Remark::Enrolled
            ) && self.vocabulary >= Vocabulary::SECOND
            {
                self.reconsider(&remark.ends);
            }
            if let Remark::Repeated { .. } | Remark::Enrolled = remark.remark {
                let pair = self.links.pair(remark.ends);
                pair.lists_in_drafts()
                    .for_each(|link| self.file_draft(&pair, link));
            }
        }
    }

    /// Notes `remarks`, and acts on what they change as on a new word.
    fn reorder(&mut self, log_index: LogIndex, remarks: &[PairRemark]) {
        let pairs = BTreeSet::from_iter(remarks.iter().map(|each| each.ends));
        let pairs = Vec::from_iter(pairs.into_iter().map(|ends| (ends, self.links.pair(ends))));
        self.remark(log_index, remarks);
        let mut overtaken = Vec::new();
        for (ends, before) in pairs {
            let after = self.links.pair(ends);
            overtaken.extend(self.overtaken(ends, &before, &after));
            if !before.lists_in_drafts().eq(after.lists_in_drafts()) {
                self.reconsider(&ends);
                self.refile_drafts(&before, &after);
                self.links.set(log_index, &after);
            }
        }
        if !overtaken.is_empty() {
            self.erasures.doubt_persons(overtaken.into_iter());
        }
    }

    /// The erased `ends` whose requests follow their pair only `after` a change. Only a recovery
    /// writes a link after an erasure that it precedes.
    fn overtaken(
        &self,
        ends: [Pseudonym; 2],
        before: &Pair,
        after: &Pair,
    ) -> impl Iterator<Item = Pseudonym> {
        ends.into_iter().filter(|&end| {
            self.erasures
                .get(end)
                .is_some_and(|Erasure { position, .. }| {
                    let is_news = |seen| {
                        after.is_surely_followed_at(position, seen)
                            && !before.is_surely_followed_at(position, seen)
                    };
                    is_news(LogIndex::MAX) || is_news(self.erasures.taken_from_client(end))
                })
        })
    }

    /// Only such a pair can be in a draft, or change what an erasure reaches.
    pub fn has_erased_end(&self, ends: [Pseudonym; 2]) -> bool {
        ends.iter().any(|&end| self.erasures.locate(end).is_some())
    }

    fn link(&mut self, log_index: LogIndex, links: &[PatientLink]) {
        let mut overtaken = Vec::new();
        for &link in links {
            let before = self.links.pair(link.ends);
            let after = before.with(link);
            if self.has_erased_end(link.ends) {
                overtaken.extend(self.overtaken(link.ends, &before, &after));
                self.refile_drafts(&before, &after);
            }
            self.links.set(log_index, &after);
            self.note_retraction(link);
            self.note_source(link);
            self.reconsider(&link.ends);
            self.last_position = self.last_position.join(link.position);
        }
        self.erasures.doubt_persons(overtaken.into_iter());
    }

    fn publish(&mut self, log_index: LogIndex, publication: &Publication) {
        self.versions.insert(publication.name, log_index);
        for &SlotChange { site, slot, .. } in &publication.changes {
            let member = self.member_mut(site);
            member.contributions.push((log_index, slot.contribution));
            let before = std::mem::replace(&mut member.slot, slot);
            if slot.clean_through > before.clean_through {
                self.watermark = log_index;
                self.erasures.clear(log_index, site, slot.clean_through);
                self.set_aside.clear(log_index, site, slot.clean_through);
                self.reprieves.clear(site, slot.clean_through);
            }
        }
    }

    fn rosters_root(&self) -> Hash {
        Header::rosters_root(self.members.iter().map(|member| member.roster.root()))
    }

    /// The log index of the last entry.
    pub fn last_index(&self) -> LogIndex {
        self.tree.len()
    }

    /// The federation's name.
    pub fn origin(&self) -> &str {
        self.governance.origin()
    }

    /// The kinds of event that every hub can read.
    pub fn vocabulary(&self) -> Vocabulary {
        self.vocabulary
    }

    /// What sites train.
    pub fn plans(&self) -> &TrainingPlans {
        &self.plans
    }

    /// What has been declared of identifier systems.
    pub fn systems(&self) -> &Declarations {
        &self.systems
    }

    /// The processes that may hold a lease.
    pub fn incarnations(&self) -> &BTreeSet<Incarnation> {
        &self.incarnations
    }

    /// Every erasure ever accepted.
    pub fn erasures(&self) -> &Erasures {
        &self.erasures
    }

    /// No link or request is ahead of this position.
    pub fn last_position(&self) -> Position {
        self.last_position
    }

    /// The links between identifiers.
    pub fn links(&self) -> &Links {
        &self.links
    }

    /// The log index of the oldest version that may be granted a lease.
    pub fn watermark(&self) -> LogIndex {
        self.watermark
    }

    /// The highest low watermark that every site is known to have reached.
    pub fn fenced_watermark(&self) -> LogIndex {
        self.fenced_watermark
    }

    /// The Merkle tree of all entries' headers.
    pub fn tree(&self) -> &Tree {
        &self.tree
    }

    /// The last entry's header.
    pub fn header(&self) -> Option<Header> {
        self.header
    }

    /// [`Header::rosters`] of the entry at `log_index`.
    pub fn rosters_root_at(&self, log_index: LogIndex) -> Hash {
        as_of(&self.rosters_roots, log_index).map_or(Hash::EMPTY, |(_, root)| root)
    }

    /// The ledger's head.
    pub fn head(&self) -> Head {
        Head {
            size: self.tree.len(),
            root: self.tree.root(),
            watermark: self.watermark,
            epoch: self.epoch(),
        }
    }

    /// Whether this ledger extends `head`.
    pub fn contains(&self, head: &Head) -> bool {
        head.size <= self.tree.len() && self.tree.root_at(head.size) == head.root
    }

    /// Whether one of the `added` logs may have something that this ledger lacks.
    pub fn may_lack_some_of(&self, added: &AddedLogs) -> bool {
        let is_contained =
            |head: &Option<SignedHead>| head.is_some_and(|it| self.contains(&it.head));
        !added.heads.iter().all(is_contained)
    }

    /// The wall time of the entry at `log_index`; nothing for log index zero.
    pub fn time_ms(&self, log_index: LogIndex) -> Option<u64> {
        self.times_ms.get(log_index.checked_sub(1)? as usize)
    }

    /// Shows that the ledger, as it is now, has the newest version.
    pub fn provenance(&self) -> Option<Provenance> {
        let (header, fact) = self.publication.clone()?;
        let inclusion = self.tree.inclusion(header.log_index - 1, self.tree.len());
        Some(Provenance {
            header,
            fact,
            inclusion,
        })
    }

    /// The contributions in any version ever published.
    pub fn version(&self, name: Digest) -> Option<Vec<(SiteId, Digest)>> {
        let log_index = self.versions.get(name)?;
        let slots = self
            .members()
            .filter_map(|(site, member)| Some((site, member.slot_at(log_index)?.1?)));
        Some(slots.collect())
    }
}
