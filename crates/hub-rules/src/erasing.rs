//! How a request for one identifier becomes the erasure of a person.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use itertools::Itertools;
use tamsin_protocol::{
    Author, ErasureOrder, ErasureRequest, Event, LinkRefusal, LogIndex, Origin, PairRemark,
    PatientLink, Position, Pseudonym, Reply, SiteId, Vocabulary,
};
use tamsin_state::{EarlierSteps, Graph, Reached, ends};
use tamsin_tables::map_in_parts;

use super::entry_builder::{EntryBuilder, Outcome, over_quota};
use super::quota::{Purpose, Quotas};
use super::recovery::{HeldBack, may_follow_links, parts_completed_first};

/// One entry erases about this many identifiers at most, and its persons list about as many, which
/// keeps it well under its limit in bytes however many of them each request brings along.
const IDENTIFIERS_MAX: usize = 300_000;
/// One write follows the links of about this many identifiers whose persons are not written down.
const RESOLVED_MAX: usize = 4_096;
/// What a hub spends on each identifier that a person lists. A late link lists the earlier ones
/// again.
const LISTING_BYTES: usize = 32;
/// A draft's word and remark take about as many bytes as this many listed identifiers.
const LISTINGS_A_DRAFT: usize = 8;

/// Requests that are about to join the entry.
#[derive(Default)]
struct Batch {
    requests: Vec<ErasureRequest>,
    /// The last of `requests` for each identifier.
    latest: HashMap<Pseudonym, ErasureRequest>,
    /// The identifiers that are new to the ledger, in order, and what caused their erasures.
    opened: Vec<Pseudonym>,
    origins: HashMap<Pseudonym, Origin>,
    persons: Vec<Vec<Pseudonym>>,
    /// The persons of a list's earlier steps that have grown, each with the position of that step.
    widened: Vec<(Position, Vec<Pseudonym>)>,
    /// The place in `persons` of the last one that lists each identifier.
    last_listed: HashMap<Pseudonym, usize>,
    /// How many identifiers they list.
    listed: usize,
    /// Which links the requests follow, where the positions alone would not show it.
    remarks: Vec<PairRemark>,
}

impl Batch {
    fn with_room_for(requests: usize) -> Self {
        Self {
            requests: Vec::with_capacity(requests),
            latest: HashMap::with_capacity(requests),
            origins: HashMap::with_capacity(requests),
            ..Self::default()
        }
    }

    fn push(&mut self, request: ErasureRequest) {
        self.latest.insert(request.pseudonym, request);
        self.requests.push(request);
    }

    /// Adds the request for an identifier that is not erased yet.
    fn open(&mut self, request: ErasureRequest, origin: Option<Origin>) {
        self.push(request);
        self.opened.push(request.pseudonym);
        if let Some(origin) = origin {
            self.origins.insert(request.pseudonym, origin);
        }
    }

    /// Notes that somebody has asked for an identifier that is erased already, if that is news.
    fn ask_by_name(&mut self, earlier: ErasureRequest) {
        if !earlier.asked {
            // A certificate may rest on either request, so this one too says that there is a person.
            self.push(ErasureRequest {
                asked: true,
                linked: true,
                ..earlier
            });
        }
    }

    /// Adds `person` in place of any part of it that an earlier order has listed. A recovery would find the
    /// whole of it for each of those orders, and take the holders of the rest for late ones.
    fn add_person(&mut self, person: BTreeSet<Pseudonym>) {
        let place = self.persons.len();
        let earlier = person
            .iter()
            .filter_map(|&id| self.last_listed.insert(id, place));
        for earlier in BTreeSet::from_iter(earlier) {
            if self.persons[earlier].iter().all(|id| person.contains(id)) {
                self.persons[earlier].clear();
            }
        }
        self.listed += person.len();
        self.persons.push(person.into_iter().collect());
    }
}

/// What the orders of one step are judged by. Each is judged as its preview was, which knew nothing of the others.
struct Basis<'a> {
    site: SiteId,
    /// The links before the step.
    links: Graph<'a>,
    /// What the steps before it have done for the same list, which does not count either.
    earlier_steps: EarlierSteps,
    position: Position,
}

impl Basis<'_> {
    /// Whether the list has made the request at `position`.
    fn has_made(&self, position: Position) -> bool {
        position == self.position || self.earlier_steps.has(position)
    }
}

/// Adds `news` to `all`, and hashes nothing for the first call of an entry.
fn merge<V>(all: &mut HashMap<Pseudonym, V>, news: HashMap<Pseudonym, V>) {
    match all.is_empty() {
        true => *all = news,
        false => all.extend(news),
    }
}

impl EntryBuilder<'_> {
    pub(super) fn is_erased(&self, pseudonym: Pseudonym) -> bool {
        self.erasing.contains_key(&pseudonym) || self.state.erasures().get(pseudonym).is_some()
    }

    /// The request that erases `pseudonym`, whether it is in the ledger, the entry or the batch.
    fn request_for(&self, batch: &Batch, pseudonym: Pseudonym) -> Option<ErasureRequest> {
        let written = || self.state.erasures().request_for(pseudonym);
        self.unwritten_request(batch, pseudonym).or_else(written)
    }

    fn unwritten_request(&self, batch: &Batch, pseudonym: Pseudonym) -> Option<ErasureRequest> {
        let latest = batch.latest.get(&pseudonym);
        latest.or_else(|| self.erasing.get(&pseudonym)).copied()
    }

    /// The origin of an identifier that the erasure of `erased` takes with it.
    fn origin_beyond(&self, batch: &Batch, erased: Pseudonym) -> Option<Origin> {
        let unwritten = batch.origins.get(&erased).or(self.origins.get(&erased));
        let written = || self.state.erasures().origin(erased);
        let mut origin = unwritten.copied().or_else(written)?;
        origin.erased_with.get_or_insert(erased);
        Some(origin)
    }

    fn is_full(&self, batch: &Batch) -> bool {
        let erased = self.erasing.len() + batch.requests.len();
        erased.max(self.listed + batch.listed) >= IDENTIFIERS_MAX
    }

    /// Carries out all the `orders`, or none if one approves a draft that has been cancelled. The `rest` of their
    /// call is left to later steps, but the drafts that `orders` approve are decided whole.
    pub(super) fn erase(
        &mut self,
        quotas: Option<&mut Quotas>,
        site: SiteId,
        (orders, rest): (&[ErasureOrder], &[ErasureOrder]),
    ) -> Outcome {
        let drafts = BTreeSet::from_iter(orders.iter().filter_map(ErasureOrder::draft));
        let is_decided =
            |order: &&ErasureOrder| order.draft().is_some_and(|it| drafts.contains(&it));
        let approvals = orders.iter().chain(rest).filter(is_decided).collect_vec();
        let is_overtaken = |order: &&ErasureOrder| {
            let link = order.approves.as_deref();
            link.is_some_and(|link| {
                !self.still_waits(link) && self.approved().all(|it| it.link != *link)
            })
        };
        if let Some(row) = approvals.iter().position(is_overtaken) {
            return Err(Reply::LinkRefused(row, LinkRefusal::Decided));
        }
        let predecessors = self.state.governance().predecessors_of(site);
        let hospital = predecessors.chain([site]).collect_vec();
        let mut aliases = orders.iter().flat_map(ErasureOrder::aliases);
        if aliases.any(|(holder, _)| !hospital.contains(&holder)) {
            let reason = "a stay can be erased only at its hospital and that one's predecessors";
            return Err(Reply::Forbidden(reason.into()));
        }
        let is_linked = |id| !self.is_erased(id) && !self.links.is_alone(id);
        self.await_trails(|| orders.iter().any(|order| is_linked(order.pseudonym)))?;
        let may_follow = may_follow_links(self.state);
        // A review cannot be carried out later, because the ledger does not keep what was shown.
        let rests_on_links = |order: &ErasureOrder| {
            (order.identifiers() > 1 && !order.pseudonym.is_stay()) || order.approves.is_some()
        };
        if !may_follow && orders.iter().any(rests_on_links) {
            let reason = "two or more hospitals have not been heard since the hubs started, and \
                          may know that a link was withdrawn; ask again once they are back or \
                          removed";
            return Err(Reply::Unavailable(reason.into()));
        }
        (self.state).begin_reading_holders(orders.iter().map(|order| order.pseudonym));
        let position = self.next_position();
        let erasures = self.state.erasures();
        let written = map_in_parts(orders, |order| erasures.request_for(order.pseudonym));
        let (mut batch, mut outcome) = (Batch::with_room_for(orders.len()), Ok(()));
        let (mut remarks, mut named_again) = (Vec::new(), Vec::new());
        let mut persons = Vec::new();
        let basis = Basis {
            site,
            links: self.links.clone(),
            earlier_steps: self.earlier_steps(site, orders),
            position,
        };
        let (events_before, has_numbers) = (self.events.len(), self.links.may_have_numbers());
        for (order, written) in orders.iter().zip(written) {
            let mut request = ErasureRequest {
                position,
                reviewed: order.reviewed.is_some(),
                ..ErasureRequest::new(order.pseudonym, self.wall_ms)
            };
            match self.unwritten_request(&batch, order.pseudonym).or(written) {
                Some(earlier) => {
                    let is_own = basis.earlier_steps.has(earlier.position);
                    if order.approves.is_none()
                        && !(earlier.asked && (is_own || self.is_repeat(order)))
                    {
                        // A draft that its own list has left, and that was cancelled since, stays so.
                        named_again.push((
                            order,
                            !earlier.asked,
                            is_own.then_some(earlier.position),
                        ));
                    }
                    batch.ask_by_name(earlier);
                    if self.has_alias(&batch, order, false) {
                        self.take_aliases(&mut batch, order, request);
                    }
                    let was_just_taken = !earlier.asked && basis.has_made(earlier.position);
                    if may_follow && was_just_taken && has_numbers {
                        let person = self.widen_person(&mut batch, &basis, order, earlier.position);
                        persons.push((order, person));
                        remarks.append(&mut batch.remarks);
                    }
                }
                None if self.is_full(&batch) => {
                    let reason = "too many identifiers are being erased at once; ask again";
                    outcome = Err(Reply::Unavailable(reason.into()));
                    break;
                }
                None => {
                    let index = batch.requests.len();
                    // See `State::stay_and_aliases`.
                    request.reviewed &= !self.has_alias(&batch, order, true);
                    let origin = Origin {
                        requester: order.requester,
                        erased_with: None,
                    };
                    let is_alone = self.links.is_alone(order.pseudonym);
                    if !is_alone && has_numbers {
                        let (reached, ways) = self.ways_of(&batch, &basis, order, position);
                        batch.listed += self.note_reach(site, order, position, &reached, ways);
                    }
                    batch.listed += self.note_approval(order, position);
                    batch.open(request, Some(origin));
                    if order.aliases().next().is_some() {
                        batch.requests[index].linked = true;
                        self.take_aliases(&mut batch, order, request);
                        continue;
                    }
                    if is_alone && !self.links.has_past(order.pseudonym) {
                        continue;
                    }
                    // Only the receipt of a linked request keeps its drafts through a lost ledger.
                    batch.requests[index].linked = true;
                    if !may_follow {
                        // This leaves it to `resolve_persons`. What it will follow is noted now,
                        // since the ledger may be lost as soon as the request has a copy.
                        persons.push((order, self.reach_of(order, position)));
                        let mut trial = Batch::default();
                        trial.push(request);
                        self.follow_links(&mut trial, order.pseudonym, &[]);
                        batch.listed += trial.remarks.len();
                        remarks.extend(trial.remarks);
                        continue;
                    }
                    let reviewed = order.reviewed.as_deref().unwrap_or_default();
                    let person = self.follow_links(&mut batch, order.pseudonym, reviewed);
                    batch.listed += LISTINGS_A_DRAFT * self.carriers_around(&person);
                    persons.push((order, person.clone()));
                    batch.add_person(person);
                    // One holder's receipt may be all that returns, and must then lead to the others.
                    batch.listed += batch.remarks.len();
                    remarks.append(&mut batch.remarks);
                }
            }
        }
        let erased = batch.opened.clone();
        if let Err(refusal) = self.commit(quotas, site, batch, false) {
            self.events.truncate(events_before);
            self.links = basis.links;
            return Err(refusal);
        }
        self.restore_links(remarks, Vec::new());
        for (order, person) in persons.into_iter().filter(|_| has_numbers) {
            let name = order.requester;
            self.question_carriers(Author { site, name }, order.pseudonym, &person);
        }
        for &(order, is_first_time, until) in &named_again {
            let name = order.requester;
            self.reopen_drafts_of(Author { site, name }, order.pseudonym, is_first_time, until);
        }
        self.note_cases(orders, named_again.iter().map(|it| it.0));
        let case = orders.iter().map(|it| it.occasion.case).all_equal_value();
        if let Some(case) = case.ok().flatten().filter(|_| !erased.is_empty()) {
            self.events.push(Event::Case(position, case));
        }
        self.name_drafts_around(&erased);
        if self.events.len() > events_before {
            self.note_step(site, orders, position);
        }
        self.note_approved(site, approvals.into_iter());
        outcome
    }

    /// Erases the aliases of a stay as a part of `request`. If that is the stay's own, it waits for their
    /// holders too. A later one gives the stay an addendum for each predecessor among them.
    fn take_aliases(&self, batch: &mut Batch, order: &ErasureOrder, request: ErasureRequest) {
        let mut ids = BTreeSet::from([order.pseudonym]);
        for (holder, pseudonym) in order.aliases() {
            ids.insert(pseudonym);
            if self.request_for(batch, pseudonym).is_none() {
                let request = ErasureRequest {
                    pseudonym,
                    asked: false,
                    linked: true,
                    reviewed: true,
                    asked_at: Some(holder),
                    ..request
                };
                batch.open(request, self.origin_beyond(batch, order.pseudonym));
            }
        }
        // Otherwise this is left to `resolve_persons`, which finds the same ones after a recovery.
        if request.reviewed {
            batch.add_person(ids);
        }
    }

    /// Whether any alias of `order` is erased already, or else whether any is not. Only hubs of the second
    /// vocabulary all know what follows from either.
    fn has_alias(&self, batch: &Batch, order: &ErasureOrder, is_erased: bool) -> bool {
        let mut aliases = order.aliases();
        self.state.vocabulary() >= Vocabulary::SECOND
            && aliases.any(|(_, alias)| self.request_for(batch, alias).is_some() == is_erased)
    }

    /// Whether the link of a draft stands as it was `shown`.
    fn still_waits(&self, shown: &PatientLink) -> bool {
        self.links
            .pair(shown.ends)
            .lists_in_drafts()
            .contains(shown)
    }

    /// Whom `order` reaches, and the steps by which its request at `position` takes those that its review allows.
    fn ways_of(
        &self,
        batch: &Batch,
        basis: &Basis,
        order: &ErasureOrder,
        position: Position,
    ) -> (Reached, Vec<[Pseudonym; 2]>) {
        let identities = (self.state).identities_in(basis.links.clone(), Some(&self.erasing));
        let identities = identities.before(basis.earlier_steps.clone());
        let reached = match order.approves {
            Some(_) => identities.reach_of_approval(order.pseudonym),
            None => identities.reach(order.pseudonym),
        };
        let may_follow = |way @ [from, _]: [Pseudonym; 2]| {
            (batch.latest.get(&from)).is_none_or(|cause| cause.position == position)
                && identities.may_follow(&reached, way, Some(position))
        };
        let ways = reached.ways_from(order.pseudonym, |way @ [_, to]| {
            (order.reviewed.as_ref()).is_none_or(|shown| shown.contains(&to))
                && (basis.earlier_steps.is_empty() || may_follow(way))
        });
        (reached, ways)
    }

    /// An earlier order of the same list has taken the identifier of `order` along, at `position`. Erases what only
    /// `order` reaches, so that the order of a list decides nothing. Returns the person, if that has grown.
    fn widen_person(
        &mut self,
        batch: &mut Batch,
        basis: &Basis,
        order: &ErasureOrder,
        position: Position,
    ) -> BTreeSet<Pseudonym> {
        let (reached, mut ways) = self.ways_of(batch, basis, order, position);
        // An earlier step's request is not joined to those that have come since.
        let is_taken = |id| match position == basis.position {
            true => batch.latest.contains_key(&id),
            false => self.request_for(batch, id).is_some(),
        };
        ways.retain(|ends| !ends.iter().copied().all(is_taken));
        if ways.is_empty() {
            return BTreeSet::new();
        }
        batch.listed += self.note_reach(basis.site, order, position, &reached, ways);
        let reviewed = order.reviewed.as_deref().unwrap_or_default();
        let person = self.follow_links(batch, order.pseudonym, reviewed);
        if position == basis.position {
            batch.add_person(person.clone());
        } else {
            batch.listed += person.len();
            batch
                .widened
                .push((position, person.iter().copied().collect()));
        }
        person
    }

    /// The identifiers that a new `order` at `position` takes, now or once it may follow links.
    fn reach_of(&self, order: &ErasureOrder, position: Position) -> BTreeSet<Pseudonym> {
        self.links.walk(order.pseudonym, |from, to| {
            order
                .reviewed
                .as_ref()
                .is_none_or(|shown| shown.contains(&to))
                && self.links.pair(ends(from, to)).is_followed_at(position)
        })
    }

    /// Erases every identifier that the erasures around `start` take with them. A reviewed erasure
    /// takes only those in `reviewed`. Returns the person: all the erased identifiers that earlier
    /// links join to `start`, whenever they were erased.
    fn follow_links(
        &self,
        batch: &mut Batch,
        start: Pseudonym,
        reviewed: &[Pseudonym],
    ) -> BTreeSet<Pseudonym> {
        let request_for = |batch: &Batch, erased| {
            let request = self.request_for(batch, erased);
            request.expect("only erased identifiers are reached")
        };
        let first = request_for(batch, start);
        let mut taken_along = BTreeSet::from([start]);
        // For each request, the last entry that it is sure to be later than. A new one follows them all.
        let mut seen = BTreeMap::new();
        if self.state.erasures().get(start).is_none() {
            seen.insert(first.position, LogIndex::MAX);
        }
        let person = self.links.reach(start, |link, to| {
            let from = link.other_end(to).pseudonym;
            let (cause, pair) = (request_for(batch, from), self.links.pair(link.ends));
            let seen = seen.entry(cause.position).or_default();
            *seen = self.state.erasures().taken_from_client(from).max(*seen);
            if let Some(other) = self.request_for(batch, to) {
                if other.position == first.position && taken_along.contains(&from) {
                    taken_along.insert(to);
                }
                // A recovery must not make a request wait for what was linked or approved after it.
                let was_known = |request: ErasureRequest| {
                    pair.holds_since(request.position) && other.position.precedes(request.position)
                };
                // The ledger does not keep a review, but it has noted the pairs that the request has crossed.
                let was_shown =
                    other.position == cause.position && pair.is_chosen_by(cause.position);
                let was_due = pair.is_followed_at(cause.position) && (!cause.reviewed || was_shown);
                let was_approved = pair.is_chosen_by(cause.position)
                    && other.position != cause.position
                    && other.position.precedes(cause.position);
                return was_approved || was_known(first) || was_known(cause) || was_due;
            }
            let was_shown = || taken_along.contains(&from) && reviewed.contains(&to);
            let follows = pair.is_surely_followed_at(cause.position, *seen)
                && (!cause.reviewed || was_shown());
            if follows {
                let (ends, remarks) = (link.ends, pair.remarks_for_request(cause.position, *seen));
                batch.remarks.extend(
                    remarks
                        .into_iter()
                        .map(|remark| PairRemark { ends, remark }),
                );
                taken_along.extend(taken_along.contains(&from).then_some(to));
                let request = ErasureRequest {
                    pseudonym: to,
                    asked: false,
                    linked: true,
                    ..cause
                };
                batch.open(request, self.origin_beyond(batch, from));
            }
            follows
        });
        // This request may return from a lost ledger without the person's other requests, and must
        // then know by itself which of the links came before it.
        let position = first.position;
        if person
            .iter()
            .any(|&member| request_for(batch, member).position != position)
        {
            let seen = seen[&position];
            self.links.walk(start, |from, to| {
                let ends = ends(from, to);
                let pair = self.links.pair(ends);
                let follows = person.contains(&to) && pair.is_surely_followed_at(position, seen);
                let mut remarks = pair.remarks_for_request(position, seen);
                remarks.retain(|_| follows);
                batch.remarks.extend(
                    remarks
                        .into_iter()
                        .map(|remark| PairRemark { ends, remark }),
                );
                follows
            });
        }
        person
    }

    /// Puts back those of `requests` that the ledger has lost. Their links are followed later, by
    /// [`Self::resolve_persons`].
    pub(super) fn restore_requests(
        &mut self,
        site: SiteId,
        requests: Vec<(ErasureRequest, Option<Origin>)>,
    ) -> Outcome {
        let mut batch = Batch::default();
        for (request, origin) in requests {
            self.position = self.position.join(request.position);
            match self.request_for(&batch, request.pseudonym) {
                None => batch.open(request, origin),
                Some(earlier) if request.asked => batch.ask_by_name(earlier),
                Some(_) => {}
            }
        }
        self.commit(None, site, batch, true)
    }

    /// Follows the links of the erasures to which a recovery has given back a request or a link, and
    /// of those that were [held back](HeldBack). This waits for the end of a halt, since
    /// any site may yet show that a link was withdrawn.
    pub(super) fn resolve_persons(&mut self, held_back: &mut HeldBack) {
        let erasures = self.state.erasures();
        let may_follow =
            may_follow_links(self.state) && self.state.unchecked_trails().next().is_none();
        let mut seen = BTreeSet::new();
        let start = held_back.next.filter(|_| !may_follow).unwrap_or_default();
        for (place, pseudonym, erasure) in erasures.unresolved_from(start) {
            if seen.len() >= RESOLVED_MAX {
                held_back.next = Some(place);
                return;
            } else if seen.contains(&pseudonym) || self.state.awaits_other_stay(pseudonym) {
                continue;
            }
            self.stop_at_guesses(pseudonym, erasure.position, true);
            let mut batch = Batch::default();
            let person = match pseudonym.is_stay() {
                true => self.state.stay_and_aliases(pseudonym),
                false => self.follow_links(&mut batch, pseudonym, &[]),
            };
            seen.extend(person.iter().copied());
            if may_follow || batch.requests.is_empty() {
                // Each erasure takes the first person that lists it.
                batch.persons = parts_completed_first(self.state, pseudonym, &person);
                batch.add_person(person.clone());
                let erased = batch.opened.clone();
                // No erasure waits for quota, and only links that were paid for lead here.
                _ = self.commit(None, erasure.taken_at, batch, self.state.epoch() > 0);
                // Charts may have come while the request was lost or held back.
                let (site, name) = (erasure.asked_at, erasure.requester.unwrap_or_default());
                self.question_carriers(Author { site, name }, pseudonym, &person);
                self.name_idle_numbers(&person);
                self.name_drafts_around(&erased);
            } else {
                let taken = batch.requests.iter().map(|request| request.pseudonym);
                held_back.add_holders(taken.flat_map(|id| erasures.waiting_for(id)));
                self.restore_links(batch.remarks, Vec::new());
            }
        }
        held_back.end_round();
    }

    fn commit(
        &mut self,
        quotas: Option<&mut Quotas>,
        site: SiteId,
        batch: Batch,
        restored: bool,
    ) -> Outcome {
        if !batch.requests.is_empty() {
            let event = Event::Erase {
                site,
                requests: batch.requests,
                restored,
            };
            match quotas {
                Some(quotas) => {
                    let bytes = batch.listed * LISTING_BYTES;
                    if !quotas.spend(self.now, site, bytes, Purpose::Erasure) {
                        return Err(over_quota());
                    }
                    self.charge(quotas, site, event, Purpose::Erasure)?;
                }
                None => self.events.push(event),
            }
        }
        if !batch.origins.is_empty() {
            let origins = batch.opened.iter().map(|id| batch.origins.get(id).copied());
            self.events
                .push(Event::Attribute(origins.dedup_with_count().collect()));
        }
        merge(&mut self.origins, batch.origins);
        merge(&mut self.erasing, batch.latest);
        self.listed += batch.listed;
        // Each erasure takes the first person that lists it, which must be the widest of its own request.
        let widened = batch.widened.into_iter().rev().sorted_by_key(|it| it.0);
        let persons = widened.map(|(_, ids)| ids).chain(batch.persons);
        (self.events).extend(persons.filter(|ids| !ids.is_empty()).map(Event::Person));
        Ok(())
    }
}
