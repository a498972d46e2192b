//! What the ledger adds up to. Every hub computes the same state from the same entries.
//!
//! [`State`] is made of six parts, each with a folder: `log`, `federation`, `serving`, `erasures`,
//! `persons` and `recovery`. A part knows nothing of `State`. Whatever needs several parts is a method
//! of `State`, and lies in `across`, under the name of the part that it is mainly about.

mod across;
mod erasures;
mod federation;
mod identities;
mod legacy;
mod log;
mod persons;
mod recovery;
mod serving;

use std::collections::BTreeSet;

pub use across::erasures::further_holders::FurtherHolder;
pub use across::recovery::keepers::{KEEPERS_MAX, is_quorum, meets_every_quorum, quorum_of};
pub use across::recovery::restating::RESTATED_MAX;
pub use across::serving::lost_leases::lease_witnesses;
use erasures::late_holdings::Moment;
pub use erasures::{Age, Erasure, ErasureKey, Erasures, Fence, OwedListing, STEP_ERASURES};
use federation::Federation;
pub use federation::member::Member;
pub use identities::reach::Reached;
pub use identities::rivals::Rivals;
pub use identities::stated::Identities;
use log::Log;
use log::timeline::as_of;
use persons::Persons;
pub use persons::cut_requests::{CutRequests, EarlierSteps};
use persons::links::Links;
pub use persons::links::{Graph, ends};
use persons::long_requests::LongRequests;
pub use persons::pair::Pair;
pub use recovery::guards::Guard;
use recovery::{Recovery, Survey};
use serde::{Deserialize, Serialize};
use serving::Serving;
pub use serving::reprieves::Allowance;
use tamsin_protocol::governance::Record;
use tamsin_protocol::systems::Declarations;
use tamsin_protocol::trail::Deposited;
use tamsin_protocol::{
    AddedLogs, Digest, Entry, ErasureRequest, Event, Fact, Genesis, Header, Incarnation, LogIndex,
    PairRemark, PatientLink, Position, Provenance, Pseudonym, Publication, Remark, SignedHead,
    SiteId, SlotChange, TrainingPlans, Vocabulary,
};
use tamsin_tables::{both, map_in_parts, tables};
use tamsin_transparency::{Hash, Head, Tree, root_of};

/// The fold of the ledger. A clone shares almost all of its memory.
///
/// Whatever grows with the patients or the years is a [`Map`](tamsin_tables::Map) or a
/// [`List`](tamsin_tables::List), and is named in its owner's [`tables!`].
/// Hubs store it all, so a change to any field needs a new format number there.
#[derive(Clone, Serialize, Deserialize)]
pub struct State {
    log: Log,
    federation: Federation,
    serving: Serving,
    erasures: Erasures,
    persons: Persons,
    recovery: Recovery,
    inferred: legacy::Inferred,
}

tables!(State: log, federation, serving, erasures, persons, recovery, inferred);

impl State {
    /// The state before any entry.
    pub fn new(genesis: &Genesis) -> Self {
        let mut state = Self {
            log: Log::new(),
            federation: Federation::new(genesis),
            serving: Serving::new(genesis),
            erasures: Erasures::default(),
            persons: Persons::default(),
            recovery: Recovery::new(),
            inferred: Default::default(),
        };
        for &key in &genesis.sites {
            // A ledger that is new cannot be told from one that was lost whole.
            let site = state.federation.add_member(key);
            state.erasures.doubt_roster(site);
        }
        state
    }

    /// Applies the next entry.
    pub fn apply(&mut self, entry: &Entry) {
        let log_index = self.last_index() + 1;
        let requests = entry.events.iter().map(|event| match event {
            Event::Erase { requests, .. } => requests.len(),
            _ => 0,
        });
        let hash_facts = || {
            let facts = entry.facts();
            let leaves = map_in_parts(&facts, Fact::leaf);
            let version = (facts.iter()).position(|fact| matches!(fact, Fact::Version { .. }));
            (root_of(&leaves), leaves, version)
        };
        let ((facts, leaves, version), rosters) = both(requests.sum(), hash_facts, || {
            self.take_steps(log_index, entry)
        });
        let header = Header {
            log_index,
            time_ms: entry.time_ms,
            facts,
            rosters: rosters.unwrap_or_else(|| self.rosters_root()),
            epoch: self.epoch(),
        };
        self.log.append(header, rosters.is_none());
        if let Some(place) = version {
            let fact_tree = Tree::from_iter(leaves);
            self.serving
                .note_publication(header, fact_tree.branch(place as u64));
        }
        if entry
            .events
            .iter()
            .any(|event| self.is_reconfigured_by(event))
        {
            self.federation.note_configured(self.head());
        }
    }

    /// Applies the events of `entry`, and all that follows from them. Returns the root of all rosters, unless
    /// that may have changed.
    fn take_steps(&mut self, log_index: LogIndex, entry: &Entry) -> Option<Hash> {
        let now = Moment {
            log_index,
            time_ms: entry.time_ms,
        };
        let (_, completions_before) = self.erasures.changes_counted();
        let unvouched_before = self.unvouched_count();
        let had_unsure_member = !self.unsure_members().is_empty();
        let named_drafts = self.names_drafts();
        let position_before = self.persons.last_position();
        let shared_before = self.federation.shared_systems().len();
        // The root of all rosters is recomputed only when an event may have changed one.
        let mut rosters = self.log.header().map(|header| header.rosters);
        self.persons.set_aside.begin_entry();
        let mut to_reprieve = Vec::new();
        self.read_attested_ahead(entry);
        for event in &entry.events {
            self.read_ahead_for(event);
            if let Event::Erase { site, requests, .. } = event {
                to_reprieve.extend(self.holders_to_reprieve(*site, requests));
            }
            if matches!(
                event,
                Event::Enrol { .. } | Event::Unenrol { .. } | Event::Admit(_) | Event::Reinstate(_)
            ) {
                rosters = None;
            }
            self.apply_event(now, event);
            self.recovery.guards.note(log_index, event);
            self.note_unexplained(log_index, event);
        }
        if self.vocabulary() >= Vocabulary::FOURTH
            && self.federation.shared_systems().len() != shared_before
        {
            self.reconsider_all();
        }
        self.find_ambiguous_draft_ids(log_index, &entry.events, named_drafts);
        self.settle_approvals();
        self.settle_set_aside(log_index);
        self.take_last_steps(log_index, had_unsure_member);
        self.settle_reprieves(log_index, to_reprieve);
        if self.unvouched_count() != unvouched_before {
            self.confirm_addenda(now);
        }
        let fenced = self.erasures.take_newly_fenced();
        self.settle_addenda(now, fenced.into_iter());
        self.conclude(now, completions_before);
        self.erasures.note_steps(self.recovery.guards.named_at > 0);
        self.migrate_to_keepers(&entry.events);
        self.extend_era(now, entry.events.contains(&Event::BeginEra));
        self.federation.expire_invitations(entry.time_ms);
        self.persons.position_times.note(
            position_before,
            self.persons.last_position(),
            entry.time_ms,
        );
        rosters
    }

    fn apply_event(&mut self, now: Moment, event: &Event) {
        let log_index = now.log_index;
        match event {
            // The ledger's genesis overrules this hub's own settings.
            Event::Genesis(genesis) => *self = Self::new(genesis),
            Event::Lead { hub, .. } => self.recovery.note_leader(*hub),
            Event::Vocabulary(vocabulary) => self.take_up(now, *vocabulary),
            Event::LeaseSettled { changed_at } => self.settle_lease(*changed_at),
            Event::Describe { .. } | Event::Resign { .. } | Event::Unexplained { .. } => {}
            Event::UnexplainedNumbers { .. } | Event::Unsearched => {}
            Event::Join(incarnation) => {
                self.serving.join(*incarnation);
                self.federation.member_mut(incarnation.site).last_run = Some(incarnation.run);
            }
            Event::Starts(starts) => starts.iter().for_each(|&start| self.note_start(start)),
            Event::Lapse(incarnation) => self.serving.lapse(*incarnation),
            Event::Enrol {
                site,
                pseudonyms,
                commitment,
            } => {
                let member = self.federation.member_mut(*site);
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
            Event::Confirm { site, seals } => self.erasures.confirm(*site, seals),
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
                self.amend_earlier(now, identifiers);
                self.amend_stays(now, identifiers);
            }
            Event::Link(links) => {
                self.link(log_index, links);
                self.amend_those_linked(now, links);
            }
            Event::LongRequest(request) => self.persons.take_rows(log_index, request),
            Event::ListStep(step) => self.persons.note_list_step(now.time_ms, step),
            Event::Approved(orders) => (self.persons.cut_requests.approved).extend(orders.clone()),
            &Event::Case(position, case) => self.persons.cases.insert(position, case),
            Event::BeginEra => {}
            Event::Restate(batch) => self.restate_more(*batch),
            Event::RestateAhead(erasures) => self.restate_ahead(erasures),
            Event::RowsWritten(rows) => self.persons.note_rows_written(log_index, rows),
            Event::RowsEnded(request) => self.persons.end_rows(log_index, *request),
            Event::ShowDrafts { site, links } => self.show_drafts(log_index, *site, links),
            Event::EarlierRemarks(remarks) => self.remark(log_index, remarks),
            Event::Remarks(remarks) => self.reorder(log_index, remarks),
            Event::WereComplete(completions) => {
                self.note_given_back(completions.iter().map(|each| each.pseudonym));
                self.restore_completions(completions);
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
                    self.recovery.held_earlier.insert(pseudonym, ());
                }
            }
            Event::Publish(publication) => self.publish(log_index, publication),
            Event::Fence {
                watermark,
                departures,
            } => {
                self.note_who_knows_the_members(departures);
                self.serving.fence(*watermark);
                self.erasures.fence(log_index, *watermark);
                self.fence_set_aside(log_index, *watermark);
            }
            Event::Attest { site, attestation } => self.attest(now, *site, attestation),
            Event::Reconfigure { site, change } => self.federation.reconfigure(*site, change),
            Event::Admit(admission) => _ = self.record(&Record::Admission(admission.clone())),
            Event::Enact(ballot) => self.enact(log_index, ballot),
            Event::Halt { epoch } => self.halt(log_index, *epoch),
            Event::Reinstate(configuration) => self.reinstate(log_index, configuration),
            Event::Doubt { site } => self.erasures.doubt_roster(*site),
            Event::Vouch { site } => self.vouch(log_index, *site),
            Event::Excuse { site } => {
                self.recovery.excuse(*site);
                self.erasures.leave_out(log_index, *site);
            }
            Event::Assign(count) => {
                self.erasures.judges_in_steps = true;
                self.assign_restored(now, *count);
            }
            Event::Judge(count) => self.erasures.judge(log_index, *count),
            &Event::ReserveSpent { site, bytes } => {
                self.federation.note_spent_reserve(now.time_ms, site, bytes)
            }
            &Event::QuotaSpent { site, quota, bytes } => {
                self.federation
                    .note_spent_quota(now.time_ms, (site, quota), bytes)
            }
            Event::Moved(run) => self.note_move(log_index, *run),
            Event::LeftOldHubs(runs) => self.leave_old_hubs(runs),
            Event::WriteOff { site } => self.write_off(log_index, *site),
            Event::HoldFences => self.hold_fences(),
            Event::ReleaseFences => self.release_fences(log_index),
            Event::EarlierFenceHolds(holds) => self.inherit_fence_holds(*holds),
            Event::Resume => self.resume(now),
            Event::BeginSettingAside => self.begin_setting_aside(),
            Event::LinksToShow { site, stands: true } => {
                _ = self.recovery.unshown_trails.insert(*site)
            }
            Event::LinksToShow { site, .. } => _ = self.recovery.unshown_trails.remove(site),
            Event::MarkTrail { site, mark } => self.federation.member_mut(*site).trail = *mark,
            Event::NoteRuns { site, news } => {
                news.apply(&mut self.federation.member_mut(*site).runs)
            }
            Event::Deposit { site, deposit } => {
                let prefix = deposit.prefix;
                let member = self.federation.member_mut(*site);
                member.deposited = Deposited { log_index, prefix };
                member.last_deposit = Some(deposit.name());
                member
                    .deposits
                    .push((log_index, deposit.may_have_requests()));
            }
            Event::Survey => {
                self.begin_survey(log_index, self.recovery.survey().unwrap_or(Survey::Cold))
            }
            Event::Restored => self.begin_survey(log_index, Survey::Restored),
            Event::Surveyed { unheard } => self.end_survey(log_index, unheard),
            Event::UnknownLoss { site, stands } => {
                self.note_unknown_loss(log_index, *site, *stands)
            }
            Event::SealsDue { site, stands } => {
                self.federation.member_mut(*site).has_seals_due = *stands
            }
            Event::Absent(sites) => self.note_absent(sites),
            Event::Keepers(keepers) => self.name_keepers(log_index, keepers),
            Event::HandedOver => self.end_handover(),
            Event::Saved { size, reach } => {
                self.recovery.keepers_word.saved = Some((*size, *reach))
            }
            Event::HoldLastSteps(holds) => self.hold_last_steps(log_index, *holds),
            Event::SpokenFor(sites) => self.recovery.keepers_word.spoken_for.extend(sites),
            Event::CopyRoster { site } => self.copy_roster(*site),
            Event::RosterReturned { site } => self.trust_returned_roster(log_index, *site),
            Event::RemovalsKept(sites) => self.recovery.guards.note_kept_removals(sites),
            Event::Heard { site } => {
                self.end_absence(*site);
                self.erasures.hear(log_index, *site);
                self.settle_retractions();
            }
            Event::Endorse { site, endorsement } => {
                self.federation.member_mut(*site).endorsement = Some(*endorsement);
            }
        }
    }

    fn take_up(&mut self, now: Moment, vocabulary: Vocabulary) {
        if self.log.vocabulary() == Vocabulary::FIRST {
            self.find_reused_draft_ids();
        }
        let before = self.log.take_up(vocabulary);
        if vocabulary <= Vocabulary::THIRD {
            self.list_omitted_addenda();
        }
        if vocabulary == Vocabulary::THIRD {
            self.record_listed_apart();
        }
        self.erasures.has_holds = vocabulary >= Vocabulary::SECOND;
        if before < Vocabulary::THIRD && vocabulary >= Vocabulary::THIRD {
            self.stop_inferring(now.log_index);
        }
        if before < Vocabulary::FOURTH && vocabulary >= Vocabulary::FOURTH {
            self.give_back_drafts(now);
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
        let count_before = self.erasures.all().len();
        let found = self.erasures.begin_accepting(requests);
        let ids = Vec::from_iter(requests.iter().map(|request| request.pseudonym));
        let linked = self.persons.links.linked_among(&ids);
        for (&(mut request), before) in requests.iter().zip(found) {
            let own = linked.get(&request.pseudonym).into_iter();
            for pair in own.flat_map(|&id| self.persons.links.pairs_of(id)) {
                // A restored request may meet links that its own history did not have.
                request.linked |= restored && pair.is_followed_at(request.position);
                pairs.push(pair);
            }
            self.persons.note_position(request.position);
            // This entry may have replaced the request since the leader copied it to mark it as asked.
            let adopted_ms = self.adopted_acceptance_ms(request.pseudonym);
            request.accepted_ms = adopted_ms.unwrap_or(request.accepted_ms);
            self.list_addenda_if_newly_asked(&request);
            (self.erasures).accept(log_index, site, (request, before), restored);
        }
        self.erasures.end_accepting(log_index, count_before);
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
            self.persons
                .links
                .note(log_index, self.recovery.started_at(), remark);
            if let Remark::Evidence(evidence) = remark.remark {
                self.persons.note_position(evidence.position);
                self.reconsider(&remark.ends);
            }
            if let Remark::Unsourced { until } = remark.remark {
                self.persons.note_position(until);
            }
            let files_draft = matches!(
                remark.remark,
                Remark::Repeated { .. } | Remark::Enrolled | Remark::EnrolledEnd { .. }
            );
            if (files_draft || matches!(remark.remark, Remark::Local(_)))
                && self.log.vocabulary() >= Vocabulary::SECOND
            {
                self.reconsider(&remark.ends);
            }
            if files_draft {
                let pair = self.persons.links.pair(remark.ends);
                pair.lists_in_drafts()
                    .for_each(|link| self.file_draft(&pair, link));
            }
        }
    }

    /// Notes `remarks`, and acts on what they change as on a new word.
    fn reorder(&mut self, log_index: LogIndex, remarks: &[PairRemark]) {
        let pairs = BTreeSet::from_iter(remarks.iter().map(|each| each.ends));
        let pairs = Vec::from_iter(
            pairs
                .into_iter()
                .map(|ends| (ends, self.persons.links.pair(ends))),
        );
        self.remark(log_index, remarks);
        let mut overtaken = Vec::new();
        for (ends, before) in pairs {
            let after = self.persons.links.pair(ends);
            overtaken.extend(self.overtaken(ends, &before, &after));
            if !before.lists_in_drafts().eq(after.lists_in_drafts()) {
                self.reconsider(&ends);
                self.refile_drafts(&before, &after);
                self.persons.links.set(log_index, &after);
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
            let before = self.persons.links.pair(link.ends);
            let after = before.with(link);
            if self.has_erased_end(link.ends) {
                overtaken.extend(self.overtaken(link.ends, &before, &after));
                self.refile_drafts(&before, &after);
            }
            self.persons.links.set(log_index, &after);
            self.note_retraction(link);
            self.note_source(link);
            self.reconsider(&link.ends);
            self.persons.note_position(link.position);
        }
        self.erasures.doubt_persons(overtaken.into_iter());
    }

    fn publish(&mut self, log_index: LogIndex, publication: &Publication) {
        self.serving.note_version(publication.name, log_index);
        for &SlotChange { site, slot, .. } in &publication.changes {
            let member = self.federation.member_mut(site);
            member.contributions.push((log_index, slot.contribution));
            let before = std::mem::replace(&mut member.slot, slot);
            if slot.clean_through > before.clean_through {
                self.serving.raise_watermark(log_index);
                self.erasures.clear(log_index, site, slot.clean_through);
                self.persons
                    .set_aside
                    .clear(log_index, site, slot.clean_through);
                self.serving.reprieves.clear(site, slot.clean_through);
            }
        }
    }

    fn rosters_root(&self) -> Hash {
        Header::rosters_root(
            self.federation
                .members()
                .iter()
                .map(|member| member.roster.root()),
        )
    }

    /// The log index of the last entry.
    pub fn last_index(&self) -> LogIndex {
        self.log.tree().len()
    }

    /// The federation's name.
    pub fn origin(&self) -> &str {
        self.federation.governance().origin()
    }

    /// The kinds of event that every hub can read.
    pub fn vocabulary(&self) -> Vocabulary {
        self.log.vocabulary()
    }

    /// What sites train.
    pub fn plans(&self) -> &TrainingPlans {
        self.federation.plans()
    }

    /// What has been declared of identifier systems.
    pub fn systems(&self) -> &Declarations {
        self.federation.systems()
    }

    /// The processes that may hold a lease.
    pub fn incarnations(&self) -> &BTreeSet<Incarnation> {
        self.serving.incarnations()
    }

    /// Every erasure ever accepted.
    pub fn erasures(&self) -> &Erasures {
        &self.erasures
    }

    /// No link or request is ahead of this position.
    pub fn last_position(&self) -> Position {
        self.persons.last_position()
    }

    /// The links between identifiers.
    pub fn links(&self) -> &Links {
        &self.persons.links
    }

    /// The requests of links that are too long for one entry.
    pub fn long_requests(&self) -> &LongRequests {
        &self.persons.long_requests
    }

    /// The log index of the oldest version that may be granted a lease.
    pub fn watermark(&self) -> LogIndex {
        self.serving.watermark()
    }

    /// The highest low watermark that every site is known to have reached.
    pub fn fenced_watermark(&self) -> LogIndex {
        self.serving.fenced_watermark()
    }

    /// The Merkle tree of all entries' headers.
    pub fn tree(&self) -> &Tree {
        self.log.tree()
    }

    /// The last entry's header.
    pub fn header(&self) -> Option<Header> {
        self.log.header()
    }

    /// [`Header::rosters`] of the entry at `log_index`.
    pub fn rosters_root_at(&self, log_index: LogIndex) -> Hash {
        as_of(self.log.rosters_roots(), log_index).map_or(Hash::EMPTY, |(_, root)| root)
    }

    /// The ledger's head.
    pub fn head(&self) -> Head {
        Head {
            size: self.log.tree().len(),
            root: self.log.tree().root(),
            watermark: self.serving.watermark(),
            epoch: self.epoch(),
        }
    }

    /// Whether this ledger extends `head`.
    pub fn contains(&self, head: &Head) -> bool {
        head.size <= self.log.tree().len() && self.log.tree().root_at(head.size) == head.root
    }

    /// Whether one of the `added` logs may have something that this ledger lacks.
    pub fn may_lack_some_of(&self, added: &AddedLogs) -> bool {
        let is_contained =
            |head: &Option<SignedHead>| head.is_some_and(|it| self.contains(&it.head));
        !added.heads.iter().all(is_contained)
    }

    /// The wall time of the entry at `log_index`; nothing for log index zero.
    pub fn time_ms(&self, log_index: LogIndex) -> Option<u64> {
        self.log.times_ms().get(log_index.checked_sub(1)? as usize)
    }

    /// Shows that the ledger, as it is now, has the newest version.
    pub fn provenance(&self) -> Option<Provenance> {
        let (header, fact) = self.serving.publication().clone()?;
        let inclusion = self
            .log
            .tree()
            .inclusion(header.log_index - 1, self.log.tree().len());
        Some(Provenance {
            header,
            fact,
            inclusion,
        })
    }

    /// The contributions in any version ever published.
    pub fn version(&self, name: Digest) -> Option<Vec<(SiteId, Digest)>> {
        let log_index = self.serving.versions().get(name)?;
        let slots = self
            .members()
            .filter_map(|(site, member)| Some((site, member.slot_at(log_index)?.1?)));
        Some(slots.collect())
    }
}
