//! The erasures that the site has yet to see attested, and how far each has come.
//!
//! A debt is retrained in the lineage that contributes and forgotten in all others, then covered by a contribution,
//! then swept, and only then reported.

use std::collections::{BTreeMap, HashMap};
use std::mem::take;
use std::sync::Arc;

use tamsin_protocol::{Purge, Retirement, ShardHead, Token};

use crate::lineage::LineageId;
use crate::lineages::Lineages;
use crate::retirement::Register;
use crate::schedule::Ticket;
use crate::trainer::{Before, Change};

/// Patients who share a shard of the lineage that contributes, and so are retrained together.
#[derive(Clone)]
pub(crate) struct Debt {
    tokens: Vec<Token>,
    /// That lineage, its shard, and the checkpoints that it has trained without them. Nothing if the site knew
    /// nothing of them.
    retraining: Option<(LineageId, Retirement)>,
    awaiting: Vec<LineageId>,
}

enum Standing {
    Open,
    Reported(Arc<Debt>),
}

#[derive(Default)]
pub(crate) struct Debts {
    pub register: Register,
    standings: HashMap<Token, Standing>,
    retraining: BTreeMap<Ticket, Debt>,
    retrained: Vec<Debt>,
    /// Waiting for a sweep to take them.
    pub contributed: Vec<Debt>,
    next_ticket: Ticket,
}

impl Debts {
    /// `notes` are the journal's, from earlier processes that may not have finished.
    pub fn recover(notes: Vec<Arc<Purge>>) -> Self {
        Self { register: Register::recover(notes), ..Self::default() }
    }

    /// Of the distinct `tokens` of an order, those that need a new debt. A purge that was reported and is
    /// asked for again is reported again.
    pub fn sift(&mut self, mut tokens: Vec<Token>) -> Vec<Token> {
        tokens.retain(|token| match self.standings.get(token) {
            None => true,
            Some(Standing::Open) => false,
            Some(Standing::Reported(debt)) => {
                let debt = Debt::clone(debt);
                self.set_standing(&debt, || Standing::Open);
                self.retrained.push(debt);
                false
            }
        });
        tokens
    }

    /// Opens debts for patients who have just left the store, and takes them out of every lineage.
    pub fn open(&mut self, changes: Vec<Change>, lineages: &mut Lineages) {
        let mut groups = BTreeMap::<_, Vec<Change>>::new();
        for change in changes {
            self.standings.insert(change.token, Standing::Open);
            let is_known =
                !matches!(change.before, Before::Nothing) || self.register.has_retired(change.token);
            groups
                .entry((lineages.contributing().shard_of(change.token), is_known))
                .or_default()
                .push(change);
        }
        for ((_, is_known), changes) in groups {
            self.next_ticket += 1;
            let (ticket, mut awaiting) = (self.next_ticket, Vec::from_iter(lineages.leaving()));
            let (contributing, others) = lineages.active.split_first_mut().expect("one lineage contributes");
            let (work, waits) = contributing.erase(&changes, ticket);
            awaiting.extend(waits.then_some(contributing.id));
            for lineage in others {
                lineage.forget(&changes, ticket);
                awaiting.push(lineage.id);
            }
            let tokens = changes.iter().map(|change| change.token).collect();
            self.file(
                ticket,
                Debt { tokens, retraining: is_known.then_some((contributing.id, work)), awaiting },
            );
        }
        self.clear_forgotten(lineages);
    }

    /// Stops waiting for the lineages that had only to forget, and have.
    pub fn clear_forgotten(&mut self, lineages: &mut Lineages) {
        for lineage in &mut lineages.active {
            lineage.take_forgotten().into_iter().for_each(|ticket| self.clear(lineage.id, ticket, &[]));
        }
    }

    /// A lineage has done its part for a ticket.
    pub fn clear(&mut self, lineage: LineageId, ticket: Ticket, replacements: &[ShardHead]) {
        let Some(mut debt) = self.retraining.remove(&ticket) else { return };
        let was_awaited = debt.awaiting.extract_if(.., |awaited| *awaited == lineage).count() > 0;
        if let Some((_, work)) = debt.retraining.as_mut().filter(|(id, _)| was_awaited && *id == lineage) {
            work.replacements = replacements.to_vec();
        }
        self.file(ticket, debt);
    }

    /// A lineage has been dropped, checkpoints and all.
    pub fn forgive(&mut self, lineage: LineageId) {
        let tickets: Vec<Ticket> = self.retraining.keys().copied().collect();
        tickets.into_iter().for_each(|ticket| self.clear(lineage, ticket, &[]));
    }

    pub fn awaits_contribution(&self) -> bool {
        !self.retrained.is_empty()
    }

    pub fn contribute(&mut self) {
        self.contributed.extend(take(&mut self.retrained));
    }

    /// The purges to report for a debt that has been swept.
    pub fn settle(&mut self, debt: Debt) -> Vec<Purge> {
        let debt = Arc::new(debt);
        self.set_standing(&debt, || Standing::Reported(debt.clone()));
        self.register.purges(&debt.tokens, debt.retraining.as_ref().map(|(_, work)| work))
    }

    pub fn attested(&mut self, tokens: &[Token]) {
        tokens.iter().for_each(|token| drop(self.standings.remove(token)));
        self.register.close(tokens);
    }

    /// Whether none is open, apart from those that a sweep has taken.
    pub fn is_empty(&self) -> bool {
        self.retraining.is_empty() && self.retrained.is_empty() && self.contributed.is_empty()
    }

    fn file(&mut self, ticket: Ticket, debt: Debt) {
        if debt.awaiting.is_empty() {
            self.retrained.push(debt);
        } else {
            self.retraining.insert(ticket, debt);
        }
    }

    /// Leaves out the patients who have been attested.
    fn set_standing(&mut self, debt: &Debt, standing: impl Fn() -> Standing) {
        for &token in &debt.tokens {
            self.standings.entry(token).and_modify(|old| *old = standing());
        }
    }
}
