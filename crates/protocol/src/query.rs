//! Questions that the leading hub answers from its state.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::governance::OpenProposal;
use crate::overview::{Backlog, Bookmark, Feed, Keepers, Network, Received};
use crate::sealing::{Sample, Sampling};
use crate::trail::{DamagedDeposit, Deposit, Deposited, TrailPage, TrailPlace};
use crate::{
    Digest, ErasureStatus, Grounds, Identifier, LogIndex, Manifest, Millis, PatientLink, Position,
    Preview, Pseudonym, Seal, SiteId, Stage, StatusList, Tag, WaitingLink,
};

/// How far a site has come with a candidate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The name of the candidate's model spec.
    pub candidate: Digest,
    /// Whether every shard has been trained to the end.
    pub ready: bool,
    /// How many in a hundred of the site's records it has learned from.
    pub percent_trained: u8,
    /// Why training fails, if it does.
    pub trouble: Option<String>,
}

impl Progress {
    /// The trouble of a site that is ready only if another hospital has members for it to answer with.
    pub const NO_MEMBER: &str =
        "the new model is not ready, because it has no base, and no hospital has a member to share";
}

/// A question. Like every call, it is answered only after a ledger write that followed it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    /// The status of some erasures.
    Erasures {
        /// Which ones.
        pseudonyms: Vec<Pseudonym>,
        /// Holds the answer until all have reached this stage, or for this long.
        wait: Option<(Stage, Millis)>,
    },
    /// What erasing these identifiers would find.
    Preview(Vec<Pseudonym>),
    /// The same as a part of the list with this [name](crate::InList::name), whose earlier steps do not count.
    PreviewInList(Tag, Vec<Pseudonym>),
    /// Whether the leader would take a long list now. It refuses the question if not, and else answers [`Answer::NotFound`].
    RoomForList,
    /// What approving the drafts in which these identifiers wait would erase. It is answered with [`Answer::Preview`].
    PreviewApprovals(Vec<Pseudonym>),
    /// The links that wait in the asking site's drafts, or in the one draft with this position.
    Drafts(Option<Position>),
    /// The links that cancelling the draft with this position withdraws.
    LinksOfDraft(Position),
    /// The contributions in a version.
    Version(Digest),
    /// The manifest of one of the asking site's contributions.
    Contribution(Digest),
    /// How far the sites are with the candidate. A site that trains it says here how far it is.
    Changeover(Option<Progress>),
    /// The proposals that wait for approvals.
    Proposals,
    /// Something about the parts of the candidate that a hospital is scoring.
    Sampling(Sampling),
    /// Erasures, counted.
    Backlog,
    /// The hospitals that keep copies of the ledger.
    Keepers,
    /// The whole federation.
    Network,
    /// Part of the list of all erasures, the most pressing first.
    Page {
        /// How many to skip.
        offset: u64,
        /// How many to give.
        limit: u32,
    },
    /// Part of the list of open addenda. It is answered with [`Answer::Page`].
    OpenAddenda {
        /// How many to skip.
        offset: u64,
        /// How many to give.
        limit: u32,
    },
    /// The next erasures of a feed.
    Feed {
        /// Which feed.
        feed: Feed,
        /// Where the reader left off.
        after: Option<Bookmark>,
        /// How many to give.
        limit: u32,
    },
    /// The next page of the erasures that were accepted in a period.
    Received {
        /// The period.
        accepted_ms: Range<u64>,
        /// Zero, or where the last page said to go on.
        start: usize,
    },
    /// The sites that hold each of the identifiers which wait in a link's draft.
    Holders(Vec<Pseudonym>),
    /// The ids of the erasures in a range of ids.
    Within(RangeInclusive<Pseudonym>),
    /// What the asking site's audit trail should have, from the start or from where it left off.
    Trail(Option<TrailPlace>),
    /// How far the asking site's deposits have come.
    Deposited,
    /// Its deposit in this entry, and some of those before it.
    Deposits(LogIndex),
    /// Something that can be checked without trusting the hub.
    Proof(Wanted),
    /// The runs that the asking site has on other machines.
    Runs,
    /// See `State::members_with_lost_spellings` in `tamsin-state`.
    LostSpellings,
    /// Whether a link between each of these two identifiers would be skipped as withdrawn.
    Withdrawn(Vec<[Pseudonym; 2]>),
    /// See `State::chart_authors` in `tamsin-state`.
    ChartAuthors(Position),
    /// The next page of [`Query::Drafts`], which begins with this draft.
    DraftsFrom(Position),
    /// See `State::former_erasers` in `tamsin-state`.
    FormerErasers,
    /// See `State::former_holders` in `tamsin-state`.
    FormerHolders(Vec<Pseudonym>),
    /// See `State::unclaimed` in `tamsin-state`.
    Unclaimed(Vec<Pseudonym>),
    /// Why the second identifier of each pair waits in a draft of the first.
    Grounds(Vec<[Pseudonym; 2]>),
    /// See `State::namesakes` in `tamsin-state`.
    Namesakes(Vec<Pseudonym>),
}

/// The proofs that a hub gives.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Wanted {
    /// The evidence that an erasure is complete.
    Certificate(Pseudonym),
    /// Text: the cosigned head, with the proof that it extends the head of size `since`.
    Head { since: Option<u64> },
    /// Text: the proof that this entry's header is under the cosigned head.
    Entry(LogIndex),
    /// Text: the keys with which sites cosign.
    Keys,
    /// A part of the signed extract of what the asking site has committed to, and of its annex. The parts
    /// are counted from zero, and must be asked for in turn.
    Extract { nonce: Digest, part: u32 },
}

/// The answer to the [`Query`] of the same name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// In the order asked; nothing for a pseudonym that nobody asked to erase.
    Erasures(StatusList),
    /// In the order asked, and perhaps only for the first ones; and the sites whose rosters are
    /// unknown, which may hold anyone.
    Preview(Vec<Preview>, Vec<SiteId>),
    /// Oldest first.
    Drafts(Vec<WaitingLink>),
    /// None if the draft has been decided, other than by its cancellation.
    LinksOfDraft(Vec<PatientLink>),
    /// In order of site.
    Version(Vec<(SiteId, Digest)>),
    /// What the contribution was made from.
    Contribution(Box<Manifest>),
    /// While there is a candidate, each site and what it has lately said of it.
    Changeover(Vec<(SiteId, Option<Progress>)>),
    /// As the hub has them. The site checks them.
    Proposals(Vec<OpenProposal>),
    /// To [`Sampling::Fetch`].
    Sample(Option<Box<Sample>>),
    /// To any other [`Sampling`].
    Whether(bool),
    /// Erasures, counted.
    Backlog(Backlog),
    /// The hospitals that keep copies of the ledger.
    Keepers(Keepers),
    /// The whole federation.
    Network(Box<Network>),
    /// The page, and the length of the whole list.
    Page(Vec<ErasureStatus>, u64),
    /// The erasures, and the bookmark of the last.
    Feed(Vec<ErasureStatus>, Option<Bookmark>),
    /// That page.
    Received(Received),
    /// In the order asked.
    Holders(Vec<Vec<SiteId>>),
    /// The first few of them.
    Within(Vec<Pseudonym>),
    /// The next page of that.
    Trail(TrailPage),
    /// That place.
    Deposited(Deposited),
    /// Newest first.
    Deposits(Vec<Deposit>),
    /// To [`Query::Deposits`], if the entry that it names is damaged.
    DamagedDeposit(DamagedDeposit),
    /// In the encoding of the proof crate, which the rules need not read.
    Proof(Bytes),
    /// The erasure is not complete.
    NotComplete,
    /// The ledger has no such thing.
    NotFound,
    /// The names of those runs.
    Runs(Vec<String>),
    /// Those members.
    LostSpellings(Vec<SiteId>),
    /// In the order asked.
    Withdrawn(Vec<bool>),
    /// Their names, each once.
    ChartAuthors(Vec<Tag>),
    /// Those predecessors.
    FormerErasers(Vec<(SiteId, Option<Seal>)>),
    /// Every predecessor, with a seal and those patients.
    FormerHolders(Vec<(SiteId, Option<Seal>, Vec<Pseudonym>)>),
    /// Those numbers.
    Unclaimed(Vec<Pseudonym>),
    /// In the order asked, and perhaps only for the first ones.
    Grounds(Vec<Grounds>),
    /// The same.
    Namesakes(Vec<Vec<Identifier>>),
}
