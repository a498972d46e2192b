//! How much of a list one step takes. Its site cannot know what links add, and sends the rest again.

use std::collections::{BTreeSet, HashMap, HashSet};

use itertools::Itertools;
use tamsin_protocol::{CALL_PATIENTS_MAX, ErasureOrder, Pseudonym};
use tamsin_state::Identities;

use super::entry_builder::EntryBuilder;
use super::work::{LINKED_WORK, PAIR_WORK, Work, least_work_of_order};

/// Judging reads so many pairs for one unit of work.
const PAIRS_READ: usize = 6;
/// The rows of so many orders are read side by side at first, and then those of as many as are likely to fit.
const FIRST_READ_ORDERS: usize = 4_096;

/// The orders for connected identifiers stay together even if they are this many budgets of work. Beyond that,
/// a step takes the first of them, since it must end well within a lease.
const CONNECTED_BUDGETS_MAX: usize = 4;

/// The orders of a list that go into one step.
#[derive(Default)]
pub(super) struct Portion {
    /// How many from the beginning. The reply has only these.
    pub(super) first: usize,
    /// The places of later orders that share links or numbers with those. In a step of their own they would be
    /// judged after those erasures, so that the order of a list would decide who is erased.
    pub(super) later: BTreeSet<usize>,
    pub(super) work: Work,
}

impl Portion {
    pub(super) fn cut(&self, orders: &mut Vec<ErasureOrder>) {
        let mut places = 0..;
        orders.retain(|_| {
            (places.next()).is_some_and(|place| place < self.first || self.later.contains(&place))
        });
    }
}

/// Counts the work of orders for linked identifiers.
struct Tally<'a> {
    entry: &'a EntryBuilder<'a>,
    identities: Identities<'a>,
    reached: HashSet<Pseudonym>,
    searched: HashSet<Pseudonym>,
}

impl Tally<'_> {
    /// What an order for `asked` adds, and the identifiers that it is the first to reach.
    fn add(&mut self, asked: Pseudonym) -> (Work, Vec<Pseudonym>) {
        let links = &self.entry.links;
        // Only numbers can lead one identifier of a person further than another.
        let was_reached = self.reached.contains(&asked);
        if was_reached && !links.may_have_numbers() {
            return (0, Vec::new());
        }
        let read_before = self.identities.pairs_read();
        let ways = self.identities.reach(asked).ways_from(asked, |_| true);
        let person = BTreeSet::from_iter(ways.into_iter().flatten().chain([asked]));
        let mut work = (self.identities.pairs_read() - read_before) / PAIRS_READ;
        let news = Vec::from_iter(person.iter().copied().filter(|&id| self.reached.insert(id)));
        if was_reached {
            // The order that took it along has counted its person's pairs and carriers.
            work += news.len() * (LINKED_WORK + PAIR_WORK);
        } else {
            // Each chart with one of a new person's numbers is looked at, for a draft.
            let carriers = match self.entry.is_erased(asked) {
                true => 0,
                false => self.entry.carriers_around(&person),
            };
            work += (news.len() + carriers) * LINKED_WORK;
            work += links.links_among(person.into_iter()) * PAIR_WORK;
        }
        (work, news)
    }

    /// About `count` of the identifiers that links and numbers connect with `asked`, unless they were found before. Without
    /// numbers, an erasure has no bearing on whom a later one reaches.
    fn around(&mut self, asked: Pseudonym, count: usize) -> Vec<Pseudonym> {
        let links = &self.entry.links;
        let is_new = links.may_have_numbers() && self.searched.insert(asked);
        let (mut found, mut next) = (Vec::from_iter(is_new.then_some(asked)), 0);
        while let Some(&from) = found.get(next).filter(|_| found.len() < count) {
            let others = links.neighbours(from).take(count);
            found.extend(others.filter(|&id| self.searched.insert(id)));
            next += 1;
        }
        found
    }
}

impl EntryBuilder<'_> {
    /// As many of `orders` as are no more work than `limit`, and at least one. An approval is never cut. Only if the step `may_exceed` that
    /// limit is a portion of more work fit to be taken.
    pub(super) fn portion_of(
        &self,
        orders: &[ErasureOrder],
        limit: Work,
        may_exceed: bool,
    ) -> Portion {
        let mut tally = Tally {
            entry: self,
            identities: self.identities(),
            reached: HashSet::new(),
            searched: HashSet::new(),
        };
        let (mut portion, mut are_linked, mut places) = (Portion::default(), Vec::new(), None);
        for (place, order) in orders.iter().enumerate() {
            if place == are_linked.len() {
                let count = match portion.work {
                    0 => FIRST_READ_ORDERS,
                    work => FIRST_READ_ORDERS.max(place * limit.saturating_sub(work) / work),
                };
                are_linked.extend(self.are_linked(&orders[place..orders.len().min(place + count)]));
            }
            if portion.later.remove(&place) {
                portion.first += 1;
                continue;
            }
            let (mut work, mut later) = (least_work_of_order(order), BTreeSet::new());
            if are_linked[place] {
                let room = match place == 0 && may_exceed {
                    true => CONNECTED_BUDGETS_MAX * limit,
                    false => limit.saturating_sub(portion.work),
                };
                let (more, taken_along) = tally.add(order.pseudonym);
                work += more;
                // An order for an identifier that an earlier step has erased reaches nobody.
                if orders.len() > 1
                    && self.links.may_have_numbers()
                    && !self.is_erased(order.pseudonym)
                {
                    let around = tally.around(order.pseudonym, CALL_PATIENTS_MAX.min(room + 1));
                    work += around.len();
                    let places = places.get_or_insert_with(|| places_in(orders));
                    let orders_for = |ids: Vec<Pseudonym>| {
                        let new = ids.into_iter().filter(|&id| !self.is_erased(id));
                        let others = new.filter_map(|id| places.get(&id).copied());
                        others.filter(|&other| other > place).sorted()
                    };
                    // Even a group that is cut parts no order from those for whom it takes along.
                    let (mut due, mut others) =
                        (orders_for(taken_along).collect_vec(), orders_for(around));
                    while let Some(other) = (due.pop().filter(|_| work <= room + limit))
                        .or_else(|| others.next().filter(|_| work <= room))
                    {
                        if !portion.later.contains(&other) && later.insert(other) {
                            let (more, taken_along) = tally.add(orders[other].pseudonym);
                            work += least_work_of_order(&orders[other]) + more;
                            due.extend(orders_for(taken_along));
                        }
                    }
                }
            }
            // The rest of an approval could be cancelled before the next step.
            if place > 0 && order.approves.is_none() && portion.work + work > limit {
                break;
            }
            portion.first += 1;
            portion.later.extend(later);
            portion.work += work;
        }
        portion
    }

    fn are_linked(&self, orders: &[ErasureOrder]) -> Vec<bool> {
        self.state.read_ahead(orders.iter().map(|it| it.pseudonym));
        let is_linked = |order: &ErasureOrder| !self.links.is_alone(order.pseudonym);
        orders.iter().map(is_linked).collect()
    }
}

/// The first order for each identifier. An approval is left out, since a refusal names it by its place.
fn places_in(orders: &[ErasureOrder]) -> HashMap<Pseudonym, usize> {
    let all = orders.iter().enumerate().rev();
    let plain = all.filter(|(_, order)| order.approves.is_none());
    plain.map(|(place, it)| (it.pseudonym, place)).collect()
}
