//! What the ledger keeps of a request that takes the leader several steps, so that the cuts do not decide who is erased.

use serde::{Deserialize, Serialize};

use crate::{
    Digest, ErasureOrder, Occasion, PatientLink, Position, Pseudonym, SiteId, Tag, encode,
};

/// Which list an order belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InList {
    /// The same list has the same name whenever it is sent again.
    pub name: Tag,
    /// Whether no order follows.
    pub is_last: bool,
}

impl InList {
    /// Makes one list of these `orders`. Approvals need none, since they cross no number, and a review has named its own.
    pub fn join(orders: &mut [ErasureOrder]) {
        let [first, _, ..] = orders else {
            return;
        };
        if first.approves.is_some() || first.occasion.list.is_some() {
            return;
        }
        let terms = encode(&(first.requester, first.occasion.case));
        let ids = Vec::from_iter(orders.iter().map(|order| order.pseudonym.0));
        let digest = Digest::of("tamsin list of orders 1", &[&terms, ids.as_flattened()]);
        Self::mark(orders, Tag(std::array::from_fn(|at| digest.0[at])), true);
    }

    /// Makes these `orders` a part of the list of this `name`, and says whether it `ends` with them.
    pub fn mark(orders: &mut [ErasureOrder], name: Tag, ends: bool) {
        for (left, order) in orders.iter_mut().rev().enumerate() {
            let is_last = ends && left == 0;
            order.occasion.list = Some(Self { name, is_last });
        }
    }
}

/// One of several steps of a list. Its later orders are judged as if this step had not been taken.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListStep {
    /// The site that has sent the list.
    pub site: SiteId,
    /// See [`InList::name`].
    pub list: Tag,
    /// The position of the step's requests.
    pub first: Position,
    /// The last position that it has given to a word.
    pub last: Position,
}

/// An order of an approval that has begun. Its draft can no longer be cancelled, and the leader carries
/// it out even if its site is never heard again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ApprovedOrder {
    /// The site that has sent it.
    pub site: SiteId,
    /// See [`ErasureOrder::approves`].
    pub link: PatientLink,
    /// The end of that link which is to be erased.
    pub waiting: Pseudonym,
    /// See [`ErasureOrder::reviewed`].
    pub reviewed: Option<Vec<Pseudonym>>,
    /// See [`ErasureOrder::requester`].
    pub requester: Tag,
}

impl ApprovedOrder {
    /// Nothing if `order` approves no draft.
    pub fn of(site: SiteId, order: &ErasureOrder) -> Option<Self> {
        Some(Self {
            site,
            link: **order.approves.as_ref()?,
            waiting: order.pseudonym,
            reviewed: order.reviewed.clone(),
            requester: order.requester,
        })
    }

    /// The order as its site has sent it.
    pub fn order(&self) -> ErasureOrder {
        ErasureOrder {
            pseudonym: self.waiting,
            reviewed: self.reviewed.clone(),
            approves: Some(Box::new(self.link)),
            requester: self.requester,
            occasion: Occasion::default(),
        }
    }

    /// All that it may erase.
    pub fn identifiers(&self) -> impl Iterator<Item = Pseudonym> {
        let reviewed = self.reviewed.iter().flatten().copied();
        reviewed.chain([self.waiting])
    }
}

impl ErasureOrder {
    /// The id of the draft that it approves.
    pub fn draft(&self) -> Option<Position> {
        self.approves.as_ref().map(|link| link.position)
    }

    /// Whether the two approve one draft, and must therefore travel in one call.
    pub fn shares_draft_with(&self, other: &Self) -> bool {
        self.draft().is_some() && self.draft() == other.draft()
    }
}

/// What `orders` count as against [the limit of a call](crate::CALL_PATIENTS_MAX). The approval of one draft always fits:
/// it has at most 63 persons, each with 64 charts that have 63 record numbers.
pub(crate) fn patients_in(orders: &[ErasureOrder]) -> usize {
    const APPROVED_A_PATIENT: usize = 8;
    let named: usize = orders.iter().map(ErasureOrder::identifiers).sum();
    match orders
        .iter()
        .all(|order| order.shares_draft_with(&orders[0]))
    {
        true => named.div_ceil(APPROVED_A_PATIENT).max(orders.len()),
        false => named,
    }
}
