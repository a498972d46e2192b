//! What the ledger notes on a pair of identifiers, besides whether they are linked.
//!
//! Remarks travel with the links, in receipts and sealed copies, and so outlive the ledger. Most of
//! them keep the hubs' clocks from deciding who is erased. A ledger is *in doubt* while a hospital
//! that it has not heard may bring back lost entries. Those entries are older than what the ledger
//! writes meanwhile, yet a clock that was set back gives them the later positions. So an erasure
//! trusts the position of a word that was said in doubt only where the order was seen and noted.
//! Anywhere else the link becomes a draft.
//!
//! A hub that is resumed with its memory is in no doubt. So restorations and retractions are also noted
//! whenever any hospital is away. A restoration says which retractions it has seen, and a retraction which
//! restorations. Two that have not seen each other leave a draft wherever a clock would have to decide.

use serde::{Deserialize, Serialize};

use crate::{Evidence, Position, Pseudonym, SiteId, Tag};

/// A [`Remark`], and the pair that it is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairRemark {
    /// See [`PatientLink::ends`](crate::PatientLink::ends).
    pub ends: [Pseudonym; 2],
    /// What is noted.
    pub remark: Remark,
}

/// Each `list` is a [`ListMark::hash`](crate::ListMark::hash).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Remark {
    /// `site` sent this list after another site had, and so also shows any draft that comes of it.
    Repeated { list: [u8; 4], site: SiteId },
    /// The list was cancelled while its link had the position `draft`.
    Cancelled { list: [u8; 4], draft: Position },
    /// The list's word at `position` was said in doubt. A request follows it only if the ledger took
    /// that request from a client, and had this remark before its next cold start.
    MadeInDoubt { list: [u8; 4], position: Position },
    /// The list was cancelled in doubt, or while a hospital was away; or, if there is none, the pair was withdrawn.
    RetractedInDoubt {
        list: Option<[u8; 4]>,
        position: Position,
    },
    /// The list was restored at `position` by a ledger that had this many of those retractions against
    /// it. If there are more, one of them may be the last word. It says nothing for earlier words,
    /// since a request may lie between.
    Overruled {
        list: [u8; 4],
        retractions: u16,
        position: Position,
    },
    /// The list's word at `position` is known to be older than the request at `request`, which was held
    /// back from following it. That request still follows it once it comes back from a lost ledger.
    Precedes {
        list: [u8; 4],
        position: Position,
        request: Position,
    },
    /// The list's word at `position` is a restoration that was said at such a time, or came after one. A
    /// retraction that had not seen it may be the older of the two, and so leaves it as a draft.
    Unopposed { list: [u8; 4], position: Position },
    /// That word is no longer unopposed: a retraction is known to be later.
    TakenBack { list: [u8; 4], position: Position },
    /// The list's word at `position` is known to be later than the retraction at `retraction`.
    Outlasts {
        list: [u8; 4],
        position: Position,
        retraction: Position,
    },
    /// This very ledger took the list's word at `position` from a client, in doubt. Until its next cold start, whatever
    /// returns from lost entries is older.
    Fresh { list: [u8; 4], position: Position },
    /// The same for a [retraction in doubt](Self::RetractedInDoubt).
    FreshRetraction {
        list: Option<[u8; 4]>,
        position: Position,
    },
    /// The list's word at `position` came from a caller that speaks only for its own hospital.
    Limited { list: [u8; 4], position: Position },
    /// That word was found to join charts of other hospitals, so it only ever leads to a draft.
    Bridges { list: [u8; 4], position: Position },
    /// One end is a chart, and a hospital has said what the other end is to it.
    Evidence(Evidence),
    /// The request at `request` was found to cross between this chart and its number, or has approved
    /// the draft of this pair, which no link joins.
    Crossed { request: Position },
    /// Which of the two ends are ids that the hospital of a [limited](Self::Limited) sender gives out.
    Local([bool; 2]),
    /// The word at `position` waits in the draft with the id `draft`, because another draft has had its
    /// position as an id.
    Drafted { position: Position, draft: Position },
    /// No word up to `until`, on any pair, says whether its sender was [limited](Self::Limited).
    Unsourced { until: Position },
    /// The word at `position` was said at `time_ms`, since 1970, and a fast clock had left the positions
    /// ahead of that. This is of the third vocabulary.
    Dated { position: Position, time_ms: u64 },
    /// As [`Self::EnrolledEnd`], of either end. No leader makes it any more.
    Enrolled,
    /// A hospital has enrolled this end, and the other is erased. The pair is a draft even if a ledger that has
    /// lost entries lacks that hospital's roster. Such a ledger may lack the erasure too, and then erase this
    /// end, so the remark must say which it is. This is of the third vocabulary. The fourth also notes it on the
    /// drafts that it finds, so that none is lost for want of records.
    EnrolledEnd { is_lesser: bool },
    /// On the pair of a number with itself: it was requested under this [case](crate::Occasion::case), and a chart with it was
    /// left. This is of the fourth vocabulary.
    Asked { case: Tag },
}

impl Remark {
    /// The remark that a hospital has enrolled `end`, on its pair with the `erased` identifier.
    pub fn enrolled(end: Pseudonym, erased: Pseudonym) -> Self {
        Self::EnrolledEnd {
            is_lesser: end < erased,
        }
    }

    /// Ahead of every other in their order.
    pub const LEAST: Self = Self::Repeated {
        list: [0; 4],
        site: SiteId(0),
    };

    /// Whether it goes into receipts and sealed copies. The others would be false in another ledger.
    pub fn travels(self) -> bool {
        !matches!(self, Self::Fresh { .. } | Self::FreshRetraction { .. })
    }

    /// Whether sites keep a receipt for it. They cannot read the others, which only sealed copies have.
    pub fn has_receipt(self) -> bool {
        !matches!(self, Self::Drafted { .. } | Self::Unsourced { .. })
    }

    /// Whether a pair that has this remark need not keep `other`.
    pub fn covers(self, other: Self) -> bool {
        use Remark::{Cancelled, FreshRetraction, Overruled, TakenBack, Unopposed};
        match (self, other) {
            (Cancelled { list, draft }, Cancelled { list: l, draft: d }) => list == l && draft >= d,
            (
                Overruled {
                    list,
                    retractions,
                    position,
                },
                Overruled {
                    list: l,
                    retractions: r,
                    position: p,
                },
            ) => list == l && retractions >= r && position.precedes(p),
            (TakenBack { list, position }, Unopposed { .. }) => {
                other == Unopposed { list, position }
            }
            (
                FreshRetraction { list, position },
                FreshRetraction {
                    list: l,
                    position: p,
                },
            ) => list == l && p.precedes(position),
            (Self::Evidence(one), Self::Evidence(other)) => {
                (one.chart_is_lesser, one.hospital) == (other.chart_is_lesser, other.hospital)
                    && one >= other
            }
            _ => self == other,
        }
    }
}
