//! Which identifiers are one person.
//!
//! Hospitals number their own patients, so a person is a set of identifiers joined by links, as in
//! a master patient index or FHIR's `Patient.link`. The ledger has only their pseudonyms.
//!
//! Three rules decide whom a request erases, so that nobody is erased on a guess:
//!
//! 1. Only stated identity joins: the links of an index or an officer, and a hospital's word on its own ids.
//!    An erasure follows those that [precede](PatientLink::is_followed_at) it. If somebody reviewed the
//!    request, it follows them only to the identifiers that were shown.
//! 2. A shared number reaches one hop, and only if its carriers agree.
//! 3. All else is a *draft*, which a person approves or cancels. A number that only a chart carries, and that
//!    nobody requested, is never erased.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{
    Assertion, Digest, ErasureStatus, Identifier, LogIndex, Position, Pseudonym, SiteId, Tag,
};

/// The most identifiers that links may join. A placeholder such as `UNKNOWN`, or a family's
/// insurance number, would otherwise make one person of a whole ward.
pub const PERSON_IDENTIFIERS_MAX: usize = 64;

/// The most drafts that a status or a preview names. Only a placeholder leaves more, and one reply may
/// have 50,000 statuses.
pub const DRAFTS_NAMED_MAX: usize = 256;

/// The most links in one page of a site's drafts.
pub const DRAFT_PAGE_LINKS: usize = 50_000;

/// Who made, withdrew or restored a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    /// The site that took the call.
    pub site: SiteId,
    /// Stands for the name of the caller's token or account.
    pub name: Tag,
}

/// One word on whether two identifiers are one person. Several lists may name the same two, and the
/// link holds while the word of any of them stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PatientLink {
    /// The two identifiers, the lesser first.
    pub ends: [Pseudonym; 2],
    /// The [`Identifier::system`] of each end.
    pub systems: [Tag; 2],
    /// Whether it holds.
    pub state: LinkState,
    /// Whether an end was erased already. A recovery can bring the link back without that erasure.
    /// No erasure follows such a link, so the ledger also shows as late one that may not hold.
    pub late: bool,
    /// Of a cancellation: whether other lists may still join the two. Releases that kept one word for
    /// each pair also set it on a link, if some other list had named the pair.
    pub seconded: bool,
    /// The list that put it in this state.
    pub list: ListMark,
    /// Who put it in this state.
    pub author: Author,
    /// When. The links of one list share their position.
    pub position: Position,
}

/// What a link remembers of its list. A position cannot tell a second list from the first one sent
/// again, since a restoration or a lost ledger gives the same list a new position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListMark {
    /// A short hash of the list's pseudonyms.
    pub hash: [u8; 4],
    /// Whether the list named an erased identifier.
    pub late: bool,
}

impl ListMark {
    /// The mark of every [question](LinkState::Questioned), which belongs to no sender's list.
    pub const QUESTION: Self = Self {
        hash: *b"ask?",
        late: false,
    };

    /// The mark of a hub's word that two charts agree, which belongs to no sender's list either.
    pub const MATCH: Self = Self {
        hash: *b"same",
        late: false,
    };

    /// The [`hash`](Self::hash) of a list of these pseudonyms, whatever their order and repeats.
    pub fn hash_of(list: impl Iterator<Item = Pseudonym>) -> [u8; 4] {
        let sorted = BTreeSet::from_iter(list);
        let parts = Vec::from_iter(sorted.iter().map(|pseudonym| &pseudonym.0[..]));
        let Digest([a, b, c, d, ..]) = Digest::of("tamsin list 1", &parts);
        [a, b, c, d]
    }

    /// The hash under which `hospital` sends this list once another hospital's feed has withdrawn it.
    pub fn hash_for(self, hospital: SiteId) -> [u8; 4] {
        let parts = [&self.hash[..], &hospital.0.to_be_bytes()];
        let Digest([a, b, c, d, ..]) = Digest::of("tamsin hospital's list 1", &parts);
        [a, b, c, d]
    }
}

/// Whether a link holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkState {
    /// It holds. Sending it again changes nothing.
    Made,
    /// It was wrong. Sending it again changes nothing, unless the sender asks to restore it.
    Withdrawn,
    /// It holds, and overrules every earlier withdrawal, even one that the ledger has lost.
    Restored,
    /// Its list was wrong. Other lists that had joined the same two still do.
    Cancelled,
    /// One end is a chart that carries the other, or once did. Such a word is always
    /// [late](PatientLink::late), since it is only [evidence](crate::Evidence).
    Carried,
    /// A hub asks whether two charts that share a number are one person, since one of them is erased.
    /// The word is always [late](PatientLink::late), and stands until its own draft is cancelled. It
    /// neither yields to a withdrawal of the pair nor overrules one.
    ///
    /// With [`ListMark::MATCH`] it is not late, and says that a request has found the two charts to agree.
    Questioned,
}

impl PatientLink {
    /// Whether it says that the two ends are one person.
    pub fn holds(&self) -> bool {
        !matches!(self.state, LinkState::Withdrawn | LinkState::Cancelled)
    }

    /// Whether it only suggests that the two ends are one person, and is nobody's statement that they are.
    pub fn is_suggestion(&self) -> bool {
        matches!(self.state, LinkState::Carried | LinkState::Questioned)
    }

    /// Whether it is a hub's word that the two ends [agree](ListMark::MATCH).
    pub fn is_match(&self) -> bool {
        self.state == LinkState::Questioned && self.list == ListMark::MATCH
    }

    /// Whether its sender has caused its draft, rather than whoever asked for the erased end.
    pub fn came_late(&self) -> bool {
        self.late && (self.state != LinkState::Carried || self.list.late)
    }

    /// Whether an erasure of one end, at `position`, takes the other end with it.
    pub fn is_followed_at(&self, position: Position) -> bool {
        self.holds() && !self.late && self.position.precedes(position)
    }

    /// Its end `pseudonym`, with the system of that.
    pub fn identifier(&self, pseudonym: Pseudonym) -> Identifier {
        let system = self.systems[usize::from(self.ends[1] == pseudonym)];
        Identifier { pseudonym, system }
    }

    /// The end that is not `pseudonym`.
    pub fn other_end(&self, pseudonym: Pseudonym) -> Identifier {
        let end = usize::from(self.ends[0] == pseudonym);
        Identifier {
            pseudonym: self.ends[end],
            system: self.systems[end],
        }
    }
}

/// A link of a draft: one end is erased, and the other waits for a decision. A draft is the waiting
/// links of one list to one erased person.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitingLink {
    /// The link, with the id of its draft in place of its position.
    pub link: PatientLink,
    /// The end that is erased.
    pub erased: Pseudonym,
    /// When the request for that end was accepted, since 1970. In an [`Answer::Drafts`](crate::Answer::Drafts)
    /// of wire format 9, it is when the link was made if that was later.
    pub since_ms: u64,
    /// The site that took the request for that end.
    pub asked_at: SiteId,
    /// The [`Origin::requester`] of that request, if it was recorded.
    pub requester: Option<Tag>,
}

impl WaitingLink {
    /// Lets it wait only since it was `made`, if that was after its end was erased.
    pub fn date(&mut self, made: Position, now_ms: u64) {
        self.since_ms = made.waits_since_ms(self.since_ms, now_ms);
    }

    /// The end that is not erased.
    pub fn waiting(&self) -> Identifier {
        self.link.other_end(self.erased)
    }
}

/// What the ledger knows of why an identifier waits in a draft.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grounds {
    /// What connects it with the erased person.
    pub tie: Tie,
    /// Whether that was said only after the request.
    pub came_late: bool,
    /// Whether its chart and the erased person's differ in sex, in date of birth and in order of birth.
    pub differences: [bool; 3],
    /// Whether it has the date of birth of one of the erased person's charts.
    pub agrees: bool,
    /// Whether its hospital has another chart with the number, or of that person, and has not merged the two.
    pub is_second_chart: bool,
    /// Whether another chart that has or had the number contradicts it.
    pub is_contested: bool,
}

/// What connects a waiting identifier with an erased person. Each tag is the [system](Identifier::system) of a number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Tie {
    /// Somebody has linked the two.
    Link,
    /// Their hospital has merged them.
    Merge,
    /// Its chart has a number of the person's.
    Number(Tag),
    /// That was so, until one of the charts lost the number.
    FormerNumber(Tag),
    /// It is itself a number that is or was on the person's chart.
    OnChart(Tag),
    /// It was in a draft before an upgrade, by a way that the rules no longer follow.
    Earlier,
}

/// Who and what caused the erasure of an identifier. It is written with the request and kept in its
/// receipt, and is no part of a certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// Stands for the name of whoever asked. The name stays at the site that took the request.
    pub requester: Tag,
    /// The identifier that was asked for, if that request took this one with it.
    pub erased_with: Option<Pseudonym>,
}

/// What a site asks the ledger to erase: one identifier, and the others of its person.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ErasureOrder {
    /// The identifier that was asked for.
    pub pseudonym: Pseudonym,
    /// The linked identifiers that were shown, approved or counted. No other is erased. Without
    /// such a list, the erasure follows every link that the ledger has.
    pub reviewed: Option<Vec<Pseudonym>>,
    /// The link whose draft this order approves. The call is refused if that link has changed.
    pub approves: Option<Box<PatientLink>>,
    /// See [`Origin::requester`].
    pub requester: Tag,
    /// What shows whether it only repeats an earlier request. It then opens no cancelled draft.
    pub occasion: Occasion,
}

/// What tells a new request for an erased identifier from a repeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Occasion {
    /// Stands for its case reference, by which the ledger knows a repeat at another hospital.
    pub case: Option<Tag>,
    /// Whether its own site has taken the same request before.
    pub is_repeat: bool,
    /// The list that it is part of. An identifier that an earlier order of that has taken along is no repeat.
    pub list: Option<crate::InList>,
}

impl From<Pseudonym> for ErasureOrder {
    fn from(pseudonym: Pseudonym) -> Self {
        Self {
            pseudonym,
            reviewed: None,
            approves: None,
            requester: Tag::default(),
            occasion: Occasion::default(),
        }
    }
}

impl ErasureOrder {
    /// How many identifiers it names.
    pub fn identifiers(&self) -> usize {
        1 + self.reviewed.as_ref().map_or(0, Vec::len)
    }
}

/// What a site can ask of the links.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkChange {
    /// The [`Author::name`] of the caller.
    pub author: Tag,
    /// Whether the caller speaks only for its own hospital. It then withdraws only its own lists, and
    /// no erasure follows its links from one other hospital's chart to another's.
    pub is_limited: bool,
    /// The [systems](Identifier::system) in which a limited caller's hospital numbers its own patients.
    pub local_systems: BTreeSet<Tag>,
    /// What to do.
    pub action: LinkAction,
    /// If the site has sent it before and heard no reply: how long the ledger was known to be then.
    pub first_sent_at: Option<LogIndex>,
}

/// The kinds of [`LinkChange`]. Each list of identifiers is one person.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LinkAction {
    /// Links every two identifiers of each list. A list in which a link was withdrawn is skipped
    /// whole, since its other links would join the same two identifiers.
    Add(Vec<Vec<Identifier>>),
    /// The same, and restores the links that were withdrawn.
    Restore(Vec<Vec<Identifier>>),
    /// Withdraws the link between every two identifiers of each list.
    Withdraw(Vec<Vec<Identifier>>),
    /// Cancels the list that these links of a draft came from, unless it was approved first.
    Cancel(Vec<PatientLink>),
    /// As [`Self::Add`], for links that an erasure needs first. They may use the quota kept for erasures.
    AddForErasure(Vec<Vec<Identifier>>),
    /// Replaces what the sender's hospital has said of each of these charts.
    Assert(Vec<Assertion>),
    /// Gives the links of these lists that state, all of them or none, although they are too many for
    /// one entry. See [`LongRequest`](crate::LongRequest). The reply says nothing of any list.
    Long(LinkState, Vec<Vec<Identifier>>),
    /// Changes nothing, and is answered as these lists of such a request would have been by themselves.
    Report(LinkState, Vec<Vec<Identifier>>),
}

impl LinkChange {
    /// A change that has not been sent before.
    pub fn new(author: Tag, action: LinkAction) -> Self {
        Self {
            author,
            action,
            first_sent_at: None,
            is_limited: false,
            local_systems: BTreeSet::new(),
        }
    }

    /// How many links a list of identifiers stands for.
    pub fn links_in(person: &[Identifier]) -> usize {
        person.len() * person.len().saturating_sub(1) / 2
    }

    /// How many links it names. A list that is too short to have one counts as one.
    pub fn links(&self) -> usize {
        match &self.action {
            LinkAction::Add(lists)
            | LinkAction::AddForErasure(lists)
            | LinkAction::Restore(lists)
            | LinkAction::Report(_, lists)
            | LinkAction::Withdraw(lists) => {
                lists.iter().map(|list| Self::links_in(list).max(1)).sum()
            }
            LinkAction::Long(_, lists) => lists.iter().map(|list| list.len().max(1)).sum(),
            LinkAction::Cancel(links) => links.len(),
            LinkAction::Assert(charts) => charts
                .iter()
                .map(|chart| 1 + chart.numbers_and_merges())
                .sum(),
        }
    }

    /// The identifiers that it names.
    pub fn pseudonyms(&self) -> Vec<Pseudonym> {
        match &self.action {
            LinkAction::Add(lists)
            | LinkAction::AddForErasure(lists)
            | LinkAction::Restore(lists)
            | LinkAction::Long(_, lists)
            | LinkAction::Report(_, lists)
            | LinkAction::Withdraw(lists) => {
                lists.iter().flatten().map(|end| end.pseudonym).collect()
            }
            LinkAction::Cancel(links) => links.iter().flat_map(|link| link.ends).collect(),
            LinkAction::Assert(charts) => {
                Vec::from_iter(charts.iter().map(|each| each.chart.identifier.pseudonym))
            }
        }
    }
}

/// What a [`LinkChange`] led to. Lists are counted from zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Linked {
    /// The requests that this site opened earlier, for the late links among them.
    pub erasures: Vec<ErasureStatus>,
    /// Those of the links that wait in drafts. A site that has linked two spellings of one id may approve these.
    pub waiting: Vec<WaitingLink>,
    /// The lists that were skipped, because a link in them was withdrawn.
    pub withdrawn: Vec<usize>,
    /// The withdrawn lists of which some identifiers are still one person through other links, or the
    /// charts that a link still joins to a former number.
    pub still_linked: Vec<usize>,
    /// The other words that wait in drafts.
    pub doubtful: Vec<WaitingLink>,
    /// The charts with a number that was left out, since too many of the hospital's charts carry it.
    pub crowded: Vec<usize>,
    /// The lists that other links join to further identifiers, each with the least identifier of that person.
    pub wider: Vec<(usize, Pseudonym)>,
}

/// Why a [`LinkChange`] or an [`ErasureOrder`] was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum LinkRefusal {
    /// See [`PERSON_IDENTIFIERS_MAX`].
    #[error(
        "it would make one person of more than {PERSON_IDENTIFIERS_MAX} identifiers; look for a \
         placeholder or a shared number among them"
    )]
    TooMany,
    /// An erasure cannot be undone, so neither can the links that it followed.
    #[error(
        "one of these identifiers is erased, so its links can no longer be withdrawn; if the link \
         waits in a draft, cancel that"
    )]
    Erased,
    /// Approving and cancelling are each conditional on the draft's links, so only one wins.
    #[error("somebody else has decided this draft meanwhile")]
    Decided,
    /// The ledger keeps every list that names a pair, and has room for only so many.
    #[error(
        "two of these identifiers are in too many different lists already; look for a feed that \
         keeps changing its row"
    )]
    TooManyLists,
}

/// What the erasure of an identifier leaves of its person, and what other requests have done.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remainder {
    /// The first 256 drafts in which a linked identifier waits.
    pub drafts: Vec<Position>,
    /// The first few linked identifiers that other requests are still erasing.
    pub unfinished: Vec<Pseudonym>,
    /// Whether a hospital held any of the erased identifiers, and has retrained without it.
    pub found: bool,
}

/// What erasing an identifier would find.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Preview {
    /// The other identifiers that it would erase, each with the author of a link that leads there.
    pub linked: Vec<(Identifier, Author)>,
    /// How many identifiers the person has, counting those that are erased already.
    pub identifiers: u32,
    /// The identifiers with records that it would leave in drafts, and so take out of the model.
    pub waiting: Vec<Pseudonym>,
    /// How many hospitals hold any of the person's identifiers, or else any of those that would wait.
    pub holders: u32,
    /// Whether its erasure has been accepted already.
    pub erased: bool,
    /// Whether a hospital holds or has held the person, or a chart that has this identifier as a number.
    pub was_held: bool,
    /// The person's other identifiers that are erased already.
    pub erased_others: Vec<Pseudonym>,
    /// The first 256 drafts in which an identifier of the person waits.
    pub drafts: Vec<Position>,
}
