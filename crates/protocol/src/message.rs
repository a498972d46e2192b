//! What sites and hubs say to each other, over a link that may break at any time. It keeps order,
//! except that asking for a lease, and a lease that brings no new watermark, may overtake.

use std::sync::Arc;

use ed25519_dalek::VerifyingKey;
use serde::{Deserialize, Serialize};
use tamsin_transparency::Hash;

use crate::runs::RunNews;
use crate::sealing::{KeyCopy, Keyring, SealedContribution};
use crate::trail::{Deposit, TrailMark};
use crate::trail_check::{TrailLine, TrailStanding};
use crate::{
    Admitted, Answer, Application, Attestation, Bookmark, Commitment, ConfigChange, Denial, Digest,
    Endorsement, ErasureOrder, Fetch, Held, Incarnation, LinkChange, LinkRefusal, Linked, LogIndex,
    MemberReport, Millis, OmittedBuckets, Page, Piece, Provenance, Pseudonym, Query, Quota,
    Receipt, Reprieve, RosterSignature, RosterStatus, RosterSummary, Seal, SealedCopies,
    ShelvedCover, SignedConfiguration, SignedHead, SiteId, StatusList, StaysDigest, Unexplained,
    VersionUpdate, WantedCovers,
};

/// Matches a reply to its call.
pub type CallId = u64;

/// The most patients, or links, in one call.
pub const CALL_PATIENTS_MAX: usize = 50_000;

/// The lease of a site that keeps falling silent. It lasts from one grant to the next on a distant link.
pub const BRIEF_LEASE_MS: Millis = 1_000;

/// The most runs that one [`ToHub::Ended`] names.
pub const ENDED_RUNS_MAX: usize = 16;

/// From a site to the hub that greeted it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum ToHub {
    /// The first message of a session.
    Hello(Hello),
    /// A sign of life from a site that may not serve yet.
    Ping,
    /// Asks for a lease, at this time on the site's clock.
    Ask { asked_at: Millis },
    /// Before a welcome, and once even before the hello, asks that a lease which is still running
    /// go on, at this time on the site's clock.
    Renew { asked_at: Millis },
    /// The copies of the key under which the site seals its next offers.
    Keys(Arc<Keyring>),
    /// A contribution that owes nothing to the site's pending erasures up to `applied`. Of those up
    /// to `taken_in`, only its members owe anything, and only to patients who have a [`Reprieve`].
    Offer {
        applied: LogIndex,
        taken_in: LogIndex,
        contribution: Arc<SealedContribution>,
    },
    /// The site has checked this head, and left every version before its low watermark.
    Cosign(SignedHead),
    /// Answers [`ToSite::SignRoster`].
    RosterSignature(RosterSignature),
    /// The site has purged these patients, or has retrained without them too.
    Attest(Attestation),
    /// Something that wants a [`Reply`].
    Call(CallId, Call),
    /// Nobody waits for the reply to this call any more, so the hub may [drop it](Call::may_be_given_up).
    GiveUp(CallId),
    /// In place of a hello, from a hospital that is not a site yet.
    Apply(Application),
    /// The site has its copies on disk up to here, and asks for the next [`ToSite::Page`].
    Kept(Option<Bookmark>),
    /// Ahead of a session's first [`Self::Kept`]: how many unsaved pages the site has room for, and which
    /// erasures' sealed ids it remembers. Until then it has room for one, and remembers nothing.
    RoomForPages(u8, crate::KnownPlaces),
    /// These runs of the site will never answer a prediction again, so nothing need wait for their
    /// leases. If the sender's own run is among them, this is its last message.
    Ended(Vec<u64>),
    /// Right behind the hello, the fingerprints of the covers and of the keys that the site has from
    /// earlier sessions. The hub need not send those.
    Holds(Vec<Held>),
    /// The version at this log index has arrived, so the link has room for another.
    Received(LogIndex),
    /// Asks for other hospitals' members.
    Fetch(Fetch),
    /// Answers [`ToSite::Fetch`].
    Pieces(Vec<Piece>),
    /// Answers [`ToSite::RosterPart`], and asks for the next.
    RosterPartReceived,
    /// Before a welcome, an operator's word that no machine's disk has gone back in time.
    NothingRestored,
    /// An operator's word that no hub runs on a machine which the hubs have left.
    OldHubsOff,
    /// An operator's word that this removed hospital will never give its roster back.
    WriteOff(SiteId),
    /// Ahead of the hello, the erased stays that the site knows of, if any.
    ExpectsStays(StaysDigest),
    /// Right behind the hello, and whenever it changes.
    Unexplained(Unexplained),
    /// Goes with the [`Self::Offer`] that follows.
    MemberReport(MemberReport),
    /// The site's [standing](Hello::trail) has changed.
    Trail(TrailStanding),
    /// To each hub, the cover of an [`Self::Offer`], for other sites to collect. They need not know its
    /// tag if it is marked for a [round](ToSite::Round).
    Shelve {
        applied: LogIndex,
        round: Option<LogIndex>,
        cover: ShelvedCover,
    },
    /// Asks a hub for covers from its shelf.
    Collect(WantedCovers),
    /// In place of [`Self::Received`]: the site has given up the version at this log index, since it could
    /// collect only the covers with these digests.
    Missed {
        log_index: LogIndex,
        collected: Vec<Digest>,
    },
    /// Answers a brief lease: the site's process has been running lately, so any silences were its line's.
    Unpaused,
    /// To a hub that does not lead. Should it come to lead, these are the [`Self::Keys`] of this link's session,
    /// until others follow. Otherwise all sites would send theirs just when the new leader is busiest.
    SpareKeys(Arc<Keyring>),
    /// The site has [seals that are due](Welcome::lacks_seals), and waits for [`ToSite::WantsSeals`].
    HasSeals,
}

impl ToHub {
    /// Whether every signature in it is by whom it should be.
    pub fn is_authentic(
        &self,
        site: SiteId,
        key: &VerifyingKey,
        hubs: &[VerifyingKey],
        origin: &str,
    ) -> bool {
        match self {
            Self::Hello(hello) => hello.is_authentic(hubs, origin),
            Self::Cosign(head) => head.is_by(key, origin),
            Self::RosterSignature(roster_signature) => roster_signature.is_by(site, key, origin),
            Self::Offer { contribution, .. } => contribution.is_by(site, key, origin),
            Self::Attest(attestation) => attestation.is_by(site, key, origin),
            Self::Call(
                _,
                Call::Enrol { commitment, .. }
                | Call::Unenrol { commitment, .. }
                | Call::RestoreRoster { commitment, .. },
            ) => commitment.is_by(site, key, origin),
            Self::Call(_, Call::Reconfigure(change) | Call::ReconfigureIf(_, change)) => {
                change.is_by(site, key, origin)
            }
            // Only the ledger knows whose signature an application needs.
            Self::Apply(_) | Self::OldHubsOff | Self::WriteOff(_) => true,
            Self::Kept(_) | Self::Ended(_) | Self::RosterPartReceived | Self::NothingRestored => {
                true
            }
            Self::Unexplained(_) | Self::ExpectsStays(_) | Self::MemberReport(_) => true,
            Self::Trail(_) | Self::GiveUp(_) | Self::RoomForPages(..) => true,
            Self::Shelve { .. } | Self::Collect(_) | Self::Missed { .. } => true,
            Self::Unpaused | Self::SpareKeys(_) | Self::HasSeals => true,
            Self::Holds(_) | Self::Received(_) | Self::Fetch(_) | Self::Pieces(_) => true,
            Self::Ping | Self::Ask { .. } | Self::Renew { .. } | Self::Keys(_) | Self::Call(..) => {
                true
            }
        }
    }
}

/// A site introduces itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    /// Who it is.
    pub incarnation: Incarnation,
    /// The newest head that it remembers. If the ledger lacks that head, the ledger was rolled
    /// back.
    pub head: Option<SignedHead>,
    /// The newest configuration that it remembers.
    pub configuration: Option<Arc<SignedConfiguration>>,
    /// Whether an operator has told it to accept a ledger that was rolled back.
    pub recovering: bool,
    /// Whether it has records of patients whom it does not remember enrolling, as when only its
    /// mirror is current. Its head then says nothing of whom it holds.
    pub has_unnoted_records: bool,
    /// See `Memory::witnessed` in `tamsin-site-rules`. It can show a rollback even if the site's disk went
    /// back too.
    pub witnessed: Option<SignedHead>,
    /// See `Memory::may_have_forgotten` in `tamsin-site-rules`.
    pub may_have_forgotten: bool,
    /// The roster that it expects, from what its last session told it or else from its disk.
    pub roster: RosterSummary,
    /// What its other recovery logs remember.
    pub added: Box<AddedLogs>,
    /// How far it has come with checking its audit trail.
    pub trail: TrailStanding,
}

/// The recovery logs that a site has found beside its own, as after a restore. They may be of any age
/// and any history, so each of their heads can show that the ledger has lost entries.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AddedLogs {
    /// The last head of each. A log whose heads are all damaged has none.
    pub heads: Vec<Option<SignedHead>>,
    /// The last configuration of each.
    pub configurations: Vec<Arc<SignedConfiguration>>,
}

impl AddedLogs {
    /// Takes in one more log.
    pub fn add(
        &mut self,
        head: Option<SignedHead>,
        configuration: Option<Arc<SignedConfiguration>>,
    ) {
        if !self.heads.contains(&head) {
            self.heads.push(head);
        }
        let news = configuration.filter(|it| !self.configurations.contains(it));
        self.configurations.extend(news);
    }
}

impl Hello {
    /// Whether the site has a head, and nothing off its disk shows that this is its latest.
    pub fn is_unwitnessed(&self) -> bool {
        self.head.is_some() && self.witnessed.is_none()
    }

    /// Every head that it shows.
    pub fn heads(&self) -> impl Iterator<Item = &SignedHead> {
        let added = self.added.heads.iter().flatten();
        self.head.iter().chain(&self.witnessed).chain(added)
    }

    /// Every configuration that it shows.
    pub fn configurations(&self) -> impl Iterator<Item = &Arc<SignedConfiguration>> {
        self.configuration.iter().chain(&self.added.configurations)
    }

    /// Whether hubs signed all that it shows.
    pub fn is_authentic(&self, hubs: &[VerifyingKey], origin: &str) -> bool {
        (self.heads()).all(|head| hubs.iter().any(|hub| head.is_by(hub, origin)))
            && (self.configurations())
                .all(|signed| hubs.iter().any(|hub| signed.is_by(hub, origin)))
    }
}

/// What a site can ask of the ledger.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Call {
    /// Accepts requests.
    Erase(#[serde(with = "crate::orders")] Vec<ErasureOrder>),
    /// Makes or withdraws links.
    Link(LinkChange),
    /// Adds all of `pseudonyms` to the roster, whose root then is the committed one, or adds none.
    Enrol {
        pseudonyms: Vec<Pseudonym>,
        commitment: Commitment,
    },
    /// Records what the site holds.
    Confirm(Vec<(Pseudonym, Seal)>),
    /// Asks a question.
    Query(Query),
    /// Changes the federation's configuration.
    Reconfigure(ConfigChange),
    /// Says how far the site's audit trail has come.
    MarkTrail(TrailMark),
    /// Has the ledger keep some of that trail. It is answered as [`Query::Deposited`] is.
    Deposit(Deposit),
    /// Puts back requests and links that the ledger may have lost.
    RestoreRequests(Vec<Receipt>),
    /// The same, from the site's sealed copies.
    RestoreCopies(Vec<SealedCopies>),
    /// The same, from the receipts for the lists that the site has sent.
    RestoreLists(Vec<crate::ListReceipt>),
    /// Like [`Call::Enrol`], for patients whom the site has had already. The erasures among them
    /// wait for it anew. It may name the erased only while the ledger does not know the roster,
    /// or after a recovery if the hello has spoken of unnoted records.
    RestoreRoster {
        pseudonyms: Vec<Pseudonym>,
        commitment: Commitment,
    },
    /// Says that the ledger has all that the site remembers, and lets a halt end without the
    /// `excused` sites.
    Vouch { excused: Vec<SiteId> },
    /// Has the ledger remember that the site accepted its epoch, and has given back all it had.
    Endorse(Endorsement),
    /// Has the ledger remember whether the site may lack records that nobody can name.
    NoteUnknownLoss(bool),
    /// Says what has become of some runs that the site has on other machines.
    NoteRuns(RunNews),
    /// Like [`Call::Confirm`], for what the site has confirmed already. It waits for no keeper.
    RestoreSeals(Vec<(Pseudonym, Seal)>),
    /// Asks whether records of these patients, who are on the roster, may be loaded. It is answered
    /// once the keepers have a head that covers every enrolment so far.
    CheckLoad(Vec<Pseudonym>),
    /// Lets a halt end without these sites, as [`Call::Vouch`] does, but vouches for nothing.
    Excuse(Vec<SiteId>),
    /// Takes back a [`Call::Enrol`] of patients of whom the site has written nothing.
    Unenrol {
        pseudonyms: Vec<Pseudonym>,
        commitment: Commitment,
    },
    /// Comes ahead of requests for which nobody may have looked for rewritten numbers.
    NoteUnsearched,
    /// Like [`Call::Reconfigure`], but only while the hospitals' decisions and admissions have this
    /// [fingerprint](crate::governance::Governance::fingerprint).
    ReconfigureIf(Digest, ConfigChange),
    /// Asks which deeds of these lines the ledger [lacks](Reply::Lacks). It does those again that an officer
    /// has confirmed.
    CheckTrail(Vec<TrailLine>),
    /// In a recovery: the site may have enrolled these patients in lost entries, and has stored nothing of them.
    NoteUnwritten(Vec<Pseudonym>),
    /// Has the ledger remember whether it [lacks seals](Welcome::lacks_seals) of this site.
    NoteSealsDue(bool),
}

impl Call {
    /// Erases these persons, with all the identifiers that the ledger has linked to them.
    pub fn erase(pseudonyms: impl IntoIterator<Item = Pseudonym>) -> Self {
        Self::Erase(pseudonyms.into_iter().map(ErasureOrder::from).collect())
    }

    /// Whether nothing that the site remembers or sends later rests on this call.
    pub fn may_be_given_up(&self) -> bool {
        matches!(self, Self::Erase(_) | Self::Query(_))
    }

    /// How many patients or links it names, which [`CALL_PATIENTS_MAX`] limits.
    pub fn pseudonyms(&self) -> usize {
        match self {
            Self::Erase(orders) => crate::cut_requests::patients_in(orders),
            Self::Enrol { pseudonyms, .. }
            | Self::Unenrol { pseudonyms, .. }
            | Self::RestoreRoster { pseudonyms, .. }
            | Self::Query(
                Query::Erasures { pseudonyms, .. }
                | Query::Preview(pseudonyms)
                | Query::PreviewInList(_, pseudonyms)
                | Query::PreviewApprovals(pseudonyms),
            )
            | Self::CheckLoad(pseudonyms)
            | Self::Query(
                Query::Holders(pseudonyms)
                | Query::FormerHolders(pseudonyms)
                | Query::Namesakes(pseudonyms)
                | Query::Unclaimed(pseudonyms),
            ) => pseudonyms.len(),
            Self::CheckTrail(lines) => lines.iter().map(|line| line.deeds.len().max(1)).sum(),
            Self::Query(Query::Withdrawn(pairs) | Query::Grounds(pairs)) => 2 * pairs.len(),
            Self::Link(change) => change.links(),
            Self::Confirm(seals) | Self::RestoreSeals(seals) => seals.len(),
            Self::NoteUnwritten(pseudonyms) => pseudonyms.len(),
            Self::RestoreRequests(requests) => requests.len(),
            Self::RestoreLists(lists) => lists.iter().map(|it| it.pseudonyms().len().max(1)).sum(),
            // Only opening them would tell. A keeper cannot split a batch, so no length is refused.
            Self::RestoreCopies(copies) => copies.len(),
            Self::Vouch { excused } => excused.len(),
            Self::NoteRuns(news) => news.names().len(),
            Self::Query(_)
            | Self::Reconfigure(_)
            | Self::ReconfigureIf(..)
            | Self::MarkTrail(_)
            | Self::Deposit(_)
            | Self::Endorse(_)
            | Self::Excuse(_)
            | Self::NoteUnsearched
            | Self::NoteSealsDue(_)
            | Self::NoteUnknownLoss(_) => 0,
        }
    }
}

/// The outcome of a [`Call`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    /// It is in the ledger.
    Done,
    /// These requests are in the ledger, in the order asked. If links make a list long, they are only
    /// its first ones, and the rest must be sent again.
    Accepted(StatusList),
    /// The links are in the ledger.
    Linked(Box<Linked>),
    /// Nothing has changed, because of the list at this place, counted from zero.
    LinkRefused(usize, LinkRefusal),
    /// Nothing was enrolled, because these patients are erased.
    Erased(Vec<Pseudonym>),
    /// The answer to a query.
    Answer(Answer),
    /// It may or may not be done, for this reason, and is safe to try again.
    Unavailable(String),
    /// It is against the rules, for this reason.
    Forbidden(String),
    /// The site has been removed, and may only attest.
    Removed,
    /// The call has taken effect, but too few keepers have saved what the reply would report. It is
    /// safe to try again.
    Unkept,
    /// Nothing was enrolled, because an erasure may be about to take these patients with it.
    HeldBack(Vec<Pseudonym>),
    /// Nothing was enrolled, because these numbers were erased only for being on a patient's chart, and
    /// may be somebody else's.
    Unclaimed(Vec<Pseudonym>),
    /// The ledger lacks these deeds of a [`Call::CheckTrail`].
    Lacks {
        /// The lines, each with only those deeds.
        lines: Vec<TrailLine>,
        /// Whether a recovery has heard every hospital that could give them back.
        is_final: bool,
    },
}

impl Reply {
    /// What a client hears of a reply that is [unkept](Self::Unkept).
    pub fn unkept() -> Self {
        let reason = "too few of the hospitals that keep copies of the ledger have saved its latest \
                      entries, so a restored hub could lose them; `tamsin status` names those \
                      keepers; send this again once more of their sites are running";
        Self::Unavailable(reason.into())
    }

    /// The refusal of a call that would have to wait too long.
    pub fn overloaded() -> Self {
        Self::Unavailable("the hub is overloaded".into())
    }

    /// What a client hears of an identifier that is [held back](Self::HeldBack).
    pub fn held_back() -> Self {
        let reason = "an identifier is linked to an erased one, and the hubs cannot tell yet whether \
                      that link was withdrawn; try again once every hospital is back or removed";
        Self::Unavailable(reason.into())
    }
}

/// From a hub to a site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum ToSite {
    /// This hub leads. Sites stay linked to every hub, so that a takeover costs them no dialling.
    Greeting,
    /// The session begins.
    Welcome(Box<Welcome>),
    /// The ledger lacks the site's head, and no operator has told the site to accept that.
    Diverged,
    /// The ledger has the site's key under this number, and not under the one in its hello.
    Renumbered(SiteId),
    /// The ledger has grown; `proof` shows that it extends the head last sent.
    Head { head: SignedHead, proof: Vec<Hash> },
    /// Versions from `watermark` on may be served for `lease_ms`, counted from the asking.
    Grant {
        asked_at: Millis,
        lease_ms: Millis,
        watermark: LogIndex,
        hubs_voting: u32,
    },
    /// Like a grant, but only for a lease that is still running when this arrives. A hub that has
    /// started cold sends it while it finds out whether the ledger was rolled back. That is safe
    /// even if it was: the lost history ended before the lease did, so it cannot have fenced the
    /// site's version.
    Renewal {
        asked_at: Millis,
        lease_ms: Millis,
        watermark: LogIndex,
    },
    /// Erasures at this log index name the site as a holder.
    Erase {
        log_index: LogIndex,
        requests: Vec<Receipt>,
    },
    /// Requests and links for the site to keep: those that it has just sent, or the earlier
    /// erasures in the persons of its patients.
    Receipts(Vec<Receipt>),
    /// The receipts for those requests of a [`Call::Erase`] that took no other identifier along.
    Stubs(CallId, Vec<crate::ListStub>),
    /// Answers [`ToHub::Kept`], once there is news. If the page `replaces_all`, the site is no keeper,
    /// and drops the copies that it has. Each batch of copies may have an omission to be filled in.
    Page {
        page: Box<Page>,
        replaces_all: bool,
        omissions: Vec<crate::Omission>,
    },
    /// The ledger has the site's word that it has retrained: the [`Attestation`] with this root.
    Attested(Hash),
    /// Other hospitals' sender keys, as far as the next version needs new ones. A hospital that
    /// has yet to hear of this one has made no copy for it.
    Keys(Vec<(SiteId, Option<KeyCopy>)>),
    /// The newest version, which the site answers with [`ToHub::Received`] once it has all the covers.
    Version {
        version: VersionUpdate,
        provenance: Box<Provenance>,
    },
    /// Asks the site to sign the head last sent, together with its roster.
    SignRoster,
    /// The membership has changed, or what is trained. A site that finds itself removed gets
    /// pending erasures from then on, and nothing else.
    Configured(Arc<SignedConfiguration>),
    /// The outcome of a call.
    Reply(CallId, Reply),
    /// The outcome of an application, after which the link closes.
    Decision(Result<Admitted, Denial>),
    /// The hubs have started cold, and nobody is welcomed until more of these members are heard.
    /// After a welcome, it means that the halt cannot end without them.
    Awaiting(Vec<SiteId>),
    /// How far a long halt has come.
    Recovering(crate::RecoveryProgress),
    /// The ledger has lost nothing that was reported, so the welcome had all that the site ever confirmed.
    Whole,
    /// The site has said [`Call::NoteUnknownLoss`], and no operator has written that off.
    UnknownLoss,
    /// Asks for the site's own members.
    Fetch(Fetch),
    /// Answers [`ToHub::Fetch`].
    Pieces(Vec<Piece>),
    /// Patients whom the site must leave out of the model while a draft waits (true), or take back
    /// (false). The [`Self::Erase`] that follows, even an empty one, calls for the new offer.
    SetAside(Vec<(Pseudonym, bool)>),
    /// Answers a [`ToHub::Ended`] that names the sender's own run, after which the link closes.
    Farewell,
    /// The quotas that hold the site back, whenever they differ from what it was last told.
    QuotasUsedUp(Vec<Quota>),
    /// The reprieves that go with the [`Self::Erase`] that follows.
    Reprieves(Vec<Reprieve>),
    /// The site must make an offer that is clean through this log index.
    ReprievesEnded { through: LogIndex },
    /// Ahead of a welcome, some of a [`Welcome::roster`] that would be too long. If a patient is listed
    /// twice, the later listing counts. A stay that any listing calls owed is owed.
    RosterPart(Vec<(Pseudonym, RosterStatus)>),
    /// Ahead of a welcome, answers a [`ToHub::ExpectsStays`] that was right. The welcome then lists only
    /// the stays that the site owes.
    StaysAsExpected,
    /// The site gets no lease until the hub has heard more of these keepers.
    AwaitingKeepers {
        keepers: Vec<SiteId>,
        hubs_voting: u32,
    },
    /// How the hospitals' reports in the [`Self::Version`] that follows differ from those in the
    /// session's last.
    MemberReports(Arc<[(SiteId, Option<MemberReport>)]>),
    /// Earlier leaders gave the reprieves through this log index, so this one may take them for younger
    /// than they are.
    ReprievesInherited { through: LogIndex },
    /// In place of a welcome: the ledger is halted, and no member's operator has consented to its
    /// recovery.
    AwaitingConsent,
    /// For the rest of the session, the site is to [shelve](ToHub::Shelve) its covers.
    UseShelves,
    /// Answers [`ToHub::Collect`] with those that the hub has, each with its maker.
    Covers(Vec<(SiteId, ShelvedCover)>),
    /// A version will soon have new covers of these hospitals, which are in order. Each is to mark its first
    /// clean one for the round with this log index, and every site may collect those. As of the head last sent,
    /// none of their slots is clean of a later erasure.
    Round {
        log_index: LogIndex,
        holders: Arc<[SiteId]>,
    },
    /// Answers [`ToHub::HasSeals`]: the leader has time for one [`Call::RestoreSeals`] with so many.
    WantsSeals(usize),
}

impl ToSite {
    /// Whether every signature in it is by `hub`.
    pub fn is_authentic(&self, hub: &VerifyingKey, origin: &str) -> bool {
        match self {
            Self::Welcome(welcome) => {
                let configuration = welcome.configuration.as_ref();
                welcome.head.is_by(hub, origin)
                    && configuration.is_none_or(|signed| signed.is_by(hub, origin))
            }
            Self::Configured(signed) => signed.is_by(hub, origin),
            Self::Head { head, .. } => head.is_by(hub, origin),
            _ => true,
        }
    }
}

/// All that a site needs to catch up, whatever its disk remembers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Welcome {
    /// The ledger's head.
    pub head: SignedHead,
    /// Shows that it extends the head in the site's hello.
    pub proof: Vec<Hash>,
    /// Whether the ledger is halted for a recovery.
    pub halted: bool,
    /// Whether the ledger may lack something of the hello's [added logs](Hello::added).
    pub lacks_added: bool,
    /// Whether the ledger has the site's word that it has its whole roster.
    pub vouched: bool,
    /// Whether the site has put off giving back seals in a recovery, and has not given the last of them since.
    /// A patient who is listed without one may then have had confirmed records.
    pub lacks_seals: bool,
    /// If the ledger is halted, a site gives back no more seals than this, and puts off the rest.
    pub seals_in_halt_max: usize,
    /// Whether it lacks the site's word only because it has not heard the site since a cold start.
    pub unheard: bool,
    /// Who belongs, and what to train, unless the hello showed just that.
    pub configuration: Option<Arc<SignedConfiguration>>,
    /// The log index of the site's last pending erasure.
    pub last_erasure: LogIndex,
    /// Every pseudonym that the site has ever enrolled, except those in the `omitted` buckets or in a
    /// [`ToSite::RosterPart`]. Each erasure that the site owes is here or in a part.
    pub roster: Vec<(Pseudonym, RosterStatus)>,
    /// The parts of the roster that are just as the hello expected.
    pub omitted: OmittedBuckets,
    /// Those of them that wait in drafts, and that the site must not train on.
    pub set_aside: Vec<Pseudonym>,
    /// Those of them of whom the site has attested, in entries that are lost, that it stored nothing.
    pub stored_nothing: Vec<Pseudonym>,
    /// The run of this site that joined the ledger last.
    pub last_run: Option<u64>,
    /// The quotas that hold the site back.
    pub quotas_used_up: Vec<Quota>,
    /// The erased or set-aside patients whom its members may still have seen, oldest first.
    pub reprieves: Vec<Reprieve>,
    /// If the ledger lacks the site's head: the site's endorsement of a later epoch, and a proof
    /// that the ledger extends that.
    pub endorsement: Option<(Endorsement, Vec<Hash>)>,
}
