//! The erasures that the site has yet to see attested, and how far each has come.
//!
//! A debt is retrained in every lineage, then covered by a contribution, then swept, and only then reported.

use std::collections::{BTreeMap, HashMap};
use std::mem::take;
use std::sync::Arc;

use tamsin_protocol::{Purge, Retirement, ShardHead, Token};

use crate::Placement;
use crate::lineage::LineageId;
use crate::lineages::Lineages;
use crate::schedule::Ticket;
use crate::trainer::{Before, Change};

/// Patients who share a shard in every lineage, and so are retrained together.
#[derive(Clone)]
pub(crate) struct Debt {
    purge: Purge,
    /// The journal keeps this for as long as we do.
    note: Arc<Purge>,
    /// The lineages that have yet to retrain, each with its place in the purge's retirements.
    awaiting: Vec<(LineageId, Option<usize>)>,
}

enum Standing {
    /// The journal has this note from an earlier process, which may not have finished.
    Recovered(Arc<Purge>),
    Open,
    Reported(Arc<Debt>),
}

#[derive(Default)]
pub(crate) struct Debts {
    standings: HashMap<Token, Standing>,
    retraining: BTreeMap<Ticket, Debt>,
    retrained: Vec<Debt>,
    /// Waiting for a sweep to take them.
    pub contributed: Vec<Debt>,
    /// Notes for the journal, which must have them before anything of theirs is deleted.
    pub notes: Vec<Arc<Purge>>,
    next_ticket: Ticket,
}

impl Debts {
    pub fn recover(notes: Vec<Purge>) -> Self {
        let mut debts = Self::default();
        for note in notes.into_iter().map(Arc::new) {
            debts
                .standings
                .extend(note.tokens.iter().map(|&token| (token, Standing::Recovered(note.clone()))));
        }
        debts
    }

    /// Of the distinct `tokens` of an order, those that need a new debt. A purge that was reported and is
    /// asked for again is reported again.
    pub fn sift(&mut self, mut tokens: Vec<Token>) -> Vec<Token> {
        tokens.retain(|token| match self.standings.get(token) {
            None | Some(Standing::Recovered(_)) => true,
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
        let mut groups = BTreeMap::<_, (Vec<Change>, Option<Arc<Purge>>)>::new();
        for change in changes {
            let recovered = match self.standings.insert(change.token, Standing::Open) {
                Some(Standing::Recovered(note)) => Some(note),
                _ => None,
            };
            let shards = lineages
                .active
                .iter()
                .map(|lineage| Placement::of(change.token, lineage.course.layout).shard);
            let held = !matches!(change.before, Before::Nothing);
            let key = (
                shards.collect::<Vec<_>>(),
                recovered.as_ref().map(|note| note.tokens[0]),
                held || recovered.is_some(),
            );
            groups.entry(key).or_insert((Vec::new(), recovered)).0.push(change);
        }
        for ((_, _, seen), (changes, recovered)) in groups {
            self.next_ticket += 1;
            let mut retirements = recovered.map_or(Vec::new(), |note| note.retirements.clone());
            let mut awaiting: Vec<_> = lineages.leaving().map(|lineage| (lineage, None)).collect();
            for lineage in &mut lineages.active {
                let (retirement, waits) = lineage.erase(&changes, self.next_ticket);
                let place = seen.then(|| merge(&mut retirements, retirement));
                awaiting.extend(waits.then_some((lineage.id, place)));
            }
            let purge = Purge { tokens: changes.iter().map(|change| change.token).collect(), retirements };
            let mut note = purge.clone();
            note.retirements.iter_mut().for_each(|retirement| retirement.replacements.clear());
            let note = Arc::new(note);
            self.notes.extend(seen.then(|| note.clone()));
            self.file(self.next_ticket, Debt { purge, note, awaiting });
        }
    }

    /// A lineage has retrained for a ticket.
    pub fn clear(&mut self, lineage: LineageId, ticket: Ticket, replacements: &[ShardHead]) {
        let Some(mut debt) = self.retraining.remove(&ticket) else { return };
        for (_, place) in debt.awaiting.extract_if(.., |(awaited, _)| *awaited == lineage) {
            if let Some(place) = place {
                debt.purge.retirements[place].replacements = replacements.to_vec();
            }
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
    pub fn settle(&mut self, mut debt: Debt) -> Vec<Purge> {
        for Retirement { retired, replacements, .. } in &mut debt.purge.retirements {
            // A patient who was loaded but not yet trained leaves the checkpoints as they were.
            retired.retain(|head| !replacements.contains(head));
        }
        let debt = Arc::new(debt);
        self.set_standing(&debt, || Standing::Reported(debt.clone()));
        apportion(&debt.purge)
    }

    pub fn attested(&mut self, tokens: Vec<Token>) {
        tokens.iter().for_each(|token| drop(self.standings.remove(token)));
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
        for &token in &debt.note.tokens {
            self.standings.entry(token).and_modify(|old| *old = standing());
        }
    }
}

/// Names for each patient only the checkpoints from their own slice on. Those before it were retired for another
/// patient, and may rightly have served after this one's erasure was fenced.
fn apportion(shared: &Purge) -> Vec<Purge> {
    let mut purges: Vec<Purge> = Vec::new();
    for &token in &shared.tokens {
        let mut retirements = shared.retirements.clone();
        for Retirement { layout, retired, replacements, .. } in &mut retirements {
            let slice = Placement::of(token, *layout).slice;
            retired.retain(|head| head.slices > slice);
            replacements.retain(|head| head.slices > slice);
        }
        // Tokens are in order, and so are their slices.
        match purges.last_mut().filter(|last| last.retirements == retirements) {
            Some(last) => last.tokens.push(token),
            None => purges.push(Purge { tokens: vec![token], retirements }),
        }
    }
    purges
}

/// Adds to the retirement of the same shard of the same lineage, if there is one. Says where it went.
fn merge(retirements: &mut Vec<Retirement>, mut new: Retirement) -> usize {
    let subject = |retirement: &Retirement| (retirement.recipe, retirement.layout, retirement.shard);
    let Some(place) = retirements.iter().position(|old| subject(old) == subject(&new)) else {
        retirements.push(new);
        return retirements.len() - 1;
    };
    let old = &mut retirements[place];
    new.retired.retain(|head| !old.retired.contains(head));
    old.retired.extend(new.retired);
    old.replacements = new.replacements;
    place
}
