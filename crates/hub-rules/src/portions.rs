//! How much of a request one step takes. Its site cannot know what links add, and sends the rest again.
//!
//! A request may be cut anywhere, because the ledger keeps what its later steps need. Those of a list are judged as
//! if the earlier ones had not been taken. An approval is decided by its first step, and later ones only carry it out.

use std::collections::{BTreeSet, HashSet};

use itertools::Itertools;
use tamsin_protocol::{
    ApprovedOrder, Call, ErasureOrder, Event, InList, ListStep, Position, Pseudonym, SiteId,
};
use tamsin_state::{EarlierSteps, Identities};

use super::entry_builder::EntryBuilder;
use super::recovery::may_follow_links;
use super::work::{LINKED_WORK, PAIR_WORK, Work, least_work_of_order};

/// Judging reads so many pairs for one unit of work.
const PAIRS_READ: usize = 6;
/// The rows of so many orders are read side by side at first, and then those of as many as are likely to fit.
const FIRST_READ_ORDERS: usize = 4_096;

/// The beginning of a request, which goes into one step.
#[derive(Default)]
pub(super) struct Portion {
    pub(super) orders: usize,
    pub(super) work: Work,
}

/// Counts the work of orders for linked identifiers.
struct Tally<'a> {
    entry: &'a EntryBuilder<'a>,
    identities: Identities<'a>,
    reached: HashSet<Pseudonym>,
}

impl Tally<'_> {
    /// What an order for `asked` adds.
    fn add(&mut self, asked: Pseudonym) -> Work {
        let links = &self.entry.links;
        // Only numbers can lead one identifier of a person further than another.
        let was_reached = self.reached.contains(&asked);
        if was_reached && !links.may_have_numbers() {
            return 0;
        }
        let read_before = self.identities.pairs_read();
        let ways = self.identities.reach(asked).ways_from(asked, |_| true);
        let person = BTreeSet::from_iter(ways.into_iter().flatten().chain([asked]));
        let read = (self.identities.pairs_read() - read_before) / PAIRS_READ;
        let news = person.iter().filter(|&&id| self.reached.insert(id)).count();
        if was_reached {
            // The order that took it along has counted its person's pairs and carriers.
            return read + news * (LINKED_WORK + PAIR_WORK);
        }
        // Each chart with one of a new person's numbers is looked at, for a draft.
        let carriers = match self.entry.is_erased(asked) && news == 1 {
            true => 0,
            false => self.entry.carriers_around(&person),
        };
        read + (news + carriers) * LINKED_WORK + links.links_among(person.into_iter()) * PAIR_WORK
    }
}

impl EntryBuilder<'_> {
    /// As many of `orders` as are no more work than `limit`, and at least one.
    pub(super) fn portion_of(&self, site: SiteId, orders: &[ErasureOrder], limit: Work) -> Portion {
        let mut tally = Tally {
            entry: self,
            identities: self.identities().before(self.earlier_steps(site, orders)),
            reached: HashSet::new(),
        };
        let (mut portion, mut are_linked) = (Portion::default(), Vec::new());
        for (place, order) in orders.iter().enumerate() {
            if place == are_linked.len() {
                let count = match portion.work {
                    0 => FIRST_READ_ORDERS,
                    work => FIRST_READ_ORDERS.max(place * limit.saturating_sub(work) / work),
                };
                are_linked.extend(self.are_linked(&orders[place..orders.len().min(place + count)]));
            }
            let mut work = least_work_of_order(order);
            if are_linked[place] {
                work += tally.add(order.pseudonym);
            }
            if place > 0 && portion.work + work > limit {
                break;
            }
            portion.orders += 1;
            portion.work += work;
        }
        portion
    }

    fn are_linked(&self, orders: &[ErasureOrder]) -> Vec<bool> {
        self.state.read_ahead(orders.iter().map(|it| it.pseudonym));
        let is_linked = |order: &ErasureOrder| !self.links.is_alone(order.pseudonym);
        orders.iter().map(is_linked).collect()
    }

    /// The steps that the list of these `orders` has taken, under any leader.
    pub(super) fn earlier_steps(&self, site: SiteId, orders: &[ErasureOrder]) -> EarlierSteps {
        let Some(list) = orders.first().and_then(|order| order.occasion.list) else {
            return EarlierSteps::default();
        };
        let mut steps = (self.state.cut_requests()).steps_of(site, list.name, self.wall_ms);
        for event in &self.events {
            match event {
                Event::ListStep(it) if (it.site, it.list) == (site, list.name) => steps.add(it),
                _ => {}
            }
        }
        steps
    }

    /// Notes that `orders` were taken at the position `first`, if their list takes several steps. Without numbers, an erasure
    /// has no bearing on whom a later one reaches.
    pub(super) fn note_step(&mut self, site: SiteId, orders: &[ErasureOrder], first: Position) {
        let list = orders.last().and_then(|order| order.occasion.list);
        let is_cut = |list: &InList| !list.is_last || !self.earlier_steps(site, orders).is_empty();
        if let Some(list) = list.filter(|list| self.links.may_have_numbers() && is_cut(list)) {
            self.events.push(Event::ListStep(ListStep {
                site,
                list: list.name,
                first,
                last: self.position,
            }));
        }
    }

    /// The orders of approvals that have begun, in the ledger or in this entry.
    pub(super) fn approved(&self) -> impl Iterator<Item = &ApprovedOrder> {
        let unwritten = self.events.iter().flat_map(|event| match event {
            Event::Approved(orders) => &orders[..],
            _ => &[],
        });
        self.state.cut_requests().approved().chain(unwritten)
    }

    /// Writes down those of the `orders` of approvals which this step has left.
    pub(super) fn note_approved<'o>(
        &mut self,
        site: SiteId,
        orders: impl Iterator<Item = &'o ErasureOrder>,
    ) {
        let known = HashSet::<_>::from_iter(self.approved().map(|order| order.waiting));
        let left =
            orders.filter(|it| !self.is_erased(it.pseudonym) && !known.contains(&it.pseudonym));
        let left = Vec::from_iter(left.filter_map(|order| ApprovedOrder::of(site, order)));
        self.events
            .extend((!left.is_empty()).then_some(Event::Approved(left)));
    }

    /// Goes on with the oldest approval that has begun, whose site may be gone. Returns the work of that.
    pub(super) fn carry_out_approved(&mut self, limit: Work) -> Work {
        let mut due = self.state.cut_requests().approved().peekable();
        let site = due.peek().map(|first| first.site);
        let Some(site) = site.filter(|_| !self.sealed && may_follow_links(self.state)) else {
            return 0;
        };
        let orders = due.take_while(|order| order.site == site);
        let orders = orders.map(ApprovedOrder::order).collect_vec();
        if !self.make_way_for(&Call::Erase(orders.clone())) {
            return 0;
        }
        let portion = self.portion_of(site, &orders, limit);
        // Its first step has been paid for. After a refusal, the next step tries again.
        let outcome = self.erase(None, site, orders.split_at(portion.orders));
        outcome.map_or(0, |()| portion.work)
    }
}
