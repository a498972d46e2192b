//! Shows the ledger the changes to links that it has lost, and that the audit trail remembers. The hubs
//! see to it that they lead to drafts.
//!
//! A call is in the trail before the ledger hears of it, and may have been refused. So it undoes an earlier
//! call only where the trail has its confirmation. Anywhere else both are shown.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;
use tamsin_office::{Action, Event};
use tamsin_protocol::{Identifier, LinkAction, LinkChange, Pseudonym, RecalledChart, Tag};
use tamsin_site::Error;

use super::lost_links::Lost;
use crate::app::App;
use crate::problem::Result;

/// The leader does nothing else while it takes a call.
const LINKS_AT_ONCE: usize = 10_000;

type List = Vec<Identifier>;
type Pair = (Pseudonym, Pseudonym);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Sender {
    who: String,
    is_limited: bool,
}

/// The sender and the lists of a call, unless it sent charts or its lists are not known.
fn call_in(event: &Event) -> Option<(Sender, Vec<List>)> {
    // An earlier release kept no lists, but fewer than four identifiers were in one.
    if event.link_call.is_none() && event.action == Action::Unlinked && event.pseudonyms.len() < 4 {
        let (who, is_limited, system) = (event.who.clone()?, false, Tag::default());
        let ids = event.pseudonyms.iter().sorted();
        let list = ids.map(|&pseudonym| Identifier { pseudonym, system });
        return Some((Sender { who, is_limited }, vec![list.collect()]));
    }
    let call = event.link_call.as_ref().filter(|call| !call.has_charts)?;
    let mut lists = call.lists(&event.pseudonyms);
    lists.iter_mut().for_each(|list| list.sort());
    let (who, is_limited) = (event.who.clone()?, call.is_limited);
    Some((Sender { who, is_limited }, lists))
}

/// Whether `event` has lists that somebody has said to be one person each.
pub fn makes_links(event: &Event) -> bool {
    matches!(event.action, Action::Linked | Action::LinksRestored)
        && event
            .link_call
            .as_ref()
            .is_some_and(|call| !call.has_charts)
}

fn pairs_in(list: &List) -> impl Iterator<Item = Pair> {
    list.iter().map(|id| id.pseudonym).tuple_combinations()
}

/// Whose links a pair is known to have lost.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Parting {
    Unconfirmed,
    OfLimitedSenders,
    OfEverybody,
}

impl Sender {
    /// What a withdrawal by this sender does, and the least that it takes to end its own links.
    fn parting(&self) -> Parting {
        match self.is_limited {
            true => Parting::OfLimitedSenders,
            false => Parting::OfEverybody,
        }
    }
}

/// What lost calls have taken back, and no later call has restored.
#[derive(Default)]
pub struct Withdrawals {
    lists: BTreeMap<Sender, BTreeSet<List>>,
    /// The pairs that were taken back after their last restoration was sent, whether or not that call is lost.
    parted: BTreeMap<Pair, Parting>,
    /// The same for cancellations, with all that each has named. One takes back only its own draft's list.
    cancelled: BTreeMap<Pair, Vec<Arc<BTreeSet<Pseudonym>>>>,
    /// The erased ends of cancelled drafts. No later call names those, so they are not noted as lost.
    erased_ends: BTreeSet<Pseudonym>,
    /// The lost versions of each chart. Only the hubs can tell which of them are outdated.
    charts: BTreeMap<Pseudonym, BTreeSet<RecalledChart>>,
}

impl Withdrawals {
    /// Takes in the next event of the trail, whose call the ledger has unless it `is_lost`.
    pub fn add(&mut self, event: &Event, is_lost: bool) {
        let calls = event.link_call.iter();
        for mut chart in calls.flat_map(|call| call.charts(&event.pseudonyms)) {
            if is_lost {
                let versions = self.charts.entry(chart.id).or_default();
                for earlier in versions.iter() {
                    let is_outdated =
                        chart.updated_s.is_some() && chart.updated_s < earlier.updated_s;
                    chart.dropped.extend(match is_outdated {
                        true => chart.kept.difference(&earlier.kept),
                        false => earlier.kept.difference(&chart.kept),
                    });
                }
                versions.insert(chart);
            } else if let Some(earlier) = self.charts.get_mut(&chart.id) {
                earlier.retain(|version| version.updated_s.is_some());
            }
        }
        let Some((sender, lists)) = call_in(event) else {
            return;
        };
        let mut named = None;
        let all_named = || Arc::new(lists.iter().flatten().map(|id| id.pseudonym).collect());
        for pair in lists.iter().flat_map(pairs_in) {
            match event.action {
                Action::Unlinked => _ = self.parted.entry(pair).or_insert(Parting::Unconfirmed),
                Action::WithdrawalConfirmed => {
                    let known = self.parted.entry(pair);
                    known.and_modify(|known| *known = sender.parting().max(*known));
                }
                // The ledger refuses a cancellation only if the draft has been decided already.
                Action::DraftCancelled => {
                    let named = Arc::clone(named.get_or_insert_with(all_named));
                    self.cancelled.entry(pair).or_default().push(named);
                    self.parted.entry(pair).or_insert(Parting::Unconfirmed);
                }
                Action::LinksRestored => {
                    self.parted.remove(&pair);
                    self.cancelled.remove(&pair);
                }
                // A feed's withdrawal that found no link keeps no later one out.
                Action::Linked
                    if self.parted.get(&pair) == Some(&Parting::OfLimitedSenders)
                        && sender.is_limited =>
                {
                    self.parted.insert(pair, Parting::Unconfirmed);
                }
                _ => {}
            }
        }
        match event.action {
            Action::Unlinked if is_lost => self.lists.entry(sender).or_default().extend(lists),
            Action::DraftCancelled if is_lost => {
                let ends = lists.iter().flatten().map(|end| end.pseudonym);
                let erased = ends.filter(|end| !event.pseudonyms.contains(end));
                self.erased_ends.extend(erased);
                self.lists.entry(sender).or_default().extend(lists);
            }
            Action::RestorationConfirmed => {
                // A withdrawal may have been sent between the restoration and its confirmation.
                let stands = |list: &&List| !pairs_in(list).any(|it| self.parted.contains_key(&it));
                for (withdrawer, withdrawn) in &mut self.lists {
                    if !sender.is_limited || *withdrawer == sender {
                        for list in lists.iter().filter(stands) {
                            withdrawn.remove(list);
                        }
                    }
                }
            }
            _ => {}
        }
    }

    /// The sender's `list`, or else those of its pairs that are not known to be taken back.
    fn left_of(&self, sender: &Sender, list: List) -> Vec<List> {
        let ids = BTreeSet::from_iter(list.iter().map(|id| id.pseudonym));
        let stands = |pair: Pair| {
            let mut cancellations = self.cancelled.get(&pair).into_iter().flatten();
            self.parted.get(&pair) < Some(&sender.parting())
                && !cancellations.any(|named| named.is_subset(&ids))
        };
        if pairs_in(&list).all(stands) {
            return vec![list];
        }
        let pairs = list.into_iter().combinations(2);
        pairs.filter(|pair| pairs_in(pair).all(stands)).collect()
    }

    pub async fn recall(&self, app: &App, lost: &mut Lost) -> Result<()> {
        for (sender, lists) in &self.lists {
            let lists = Vec::from_iter(lists.iter().cloned());
            let lacking = send(app, sender, LinkAction::RecallWithdrawals, &lists).await?;
            let named = lacking.iter().flatten().map(|id| id.pseudonym);
            lost.withdrawals
                .extend(named.filter(|id| !self.erased_ends.contains(id)));
        }
        let charts = Vec::from_iter(self.charts.values().flatten().cloned());
        lost.links.extend(app.site.recall_charts(&charts).await?);
        Ok(())
    }
}

/// Sends the links of the lost `calls`.
pub async fn recall_links(
    app: &App,
    calls: &BTreeSet<i64>,
    withdrawals: &Withdrawals,
    lost: &mut Lost,
) -> Result<()> {
    let (mut sent, mut next) = (BTreeMap::<_, BTreeSet<List>>::new(), calls.first());
    while let Some(first) = next {
        let page = app.office.page(first - 1, 0..u64::MAX).await?;
        let mut alike = BTreeMap::<_, Vec<Vec<List>>>::new();
        for (id, event) in std::iter::zip(&page.ids, &page.events) {
            let due = (calls.contains(id) && makes_links(event)).then_some(event);
            let Some((sender, lists)) = due.and_then(call_in) else {
                continue;
            };
            let restores = event.action == Action::LinksRestored;
            let left = lists
                .into_iter()
                .flat_map(|list| withdrawals.left_of(&sender, list));
            let alike_sent = sent.entry((restores, sender.clone())).or_default();
            let lists = left.filter(|list| !alike_sent.contains(list)).collect();
            alike.entry((restores, sender)).or_default().push(lists);
        }
        for ((restores, sender), calls) in alike {
            let taken = send_calls(app, &sender, restores, &calls, lost).await?;
            sent.entry((restores, sender)).or_default().extend(taken);
        }
        next = page.last_id.and_then(|id| calls.range(id + 1..).next());
    }
    Ok(())
}

/// Sends many `calls` at once, and returns the lists of those that were taken. A call that was refused for a
/// placeholder is refused again, and takes no other with it.
async fn send_calls(
    app: &App,
    sender: &Sender,
    restores: bool,
    calls: &[Vec<List>],
    lost: &mut Lost,
) -> Result<Vec<List>> {
    let action = match restores {
        true => LinkAction::RecallRestorations,
        false => LinkAction::RecallLinks,
    };
    let (mut parts, mut taken) = (vec![calls], Vec::new());
    while let Some(part) = parts.pop() {
        let (lists, (earlier, later)) = (part.concat(), part.split_at(part.len() / 2));
        let links: usize = lists.iter().map(|list| LinkChange::links_in(list)).sum();
        if part.len() > 1 && links > LINKS_AT_ONCE {
            parts.extend([later, earlier]);
            continue;
        }
        let lacking = match send(app, sender, action, &lists).await {
            Err(Error::Link { .. }) => {
                if part.len() > 1 {
                    parts.extend([later, earlier]);
                }
                continue;
            }
            // No request is confirmed until this is over, so it must not wait for a quota.
            Err(_) if is_over_quota(app).await? => lists.clone(),
            outcome => outcome?,
        };
        lost.links
            .extend(lacking.iter().flatten().map(|id| id.pseudonym));
        taken.extend(lists);
    }
    Ok(taken)
}

async fn is_over_quota(app: &App) -> Result<bool> {
    let site = &app.site;
    let is_over = site.with_rules(|rules| !rules.quotas_used_up().is_empty());
    Ok(is_over.await?)
}

/// Returns the lists that the ledger lacks.
async fn send(
    app: &App,
    Sender { who, is_limited }: &Sender,
    action: fn(Vec<List>) -> LinkAction,
    lists: &[List],
) -> std::result::Result<Vec<List>, Error> {
    if lists.is_empty() {
        return Ok(Vec::new());
    }
    let reply = app.site.change_links(who, *is_limited, action, lists, &[]);
    let rows = reply.await?.still_linked.into_iter();
    Ok(rows.filter_map(|row| lists.get(row).cloned()).collect_vec())
}
