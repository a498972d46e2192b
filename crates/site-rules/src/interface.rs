//! What passes between the rules and their driver.

use std::collections::BTreeSet;
use std::sync::Arc;

use itertools::Itertools;
#[cfg(doc)]
use tamsin_protocol::CALL_PATIENTS_MAX;
use tamsin_protocol::governance::{Governance, Unsound};
use tamsin_protocol::runs::RunNews;
use tamsin_protocol::sealing::{Credentials, Identity, Members};
use tamsin_protocol::trail::{Deposit, TrailMark};
use tamsin_protocol::{
    CallId, ConfigChange, Digest, ErasureOrder, Holding, Incarnation, LinkChange, LogIndex, Millis,
    Page, Pseudonym, Query, Receipt, Reply, Seal, SealedCopies, SignedConfiguration, SignedHead,
    Signer, SiteId, ToHub, TrainingPlans, Turn, Version,
};
use tamsin_tables::Set;

use super::memory::Note;
#[cfg(doc)]
use super::{Memory, Site};

/// What a site is told when it starts.
pub struct Settings {
    /// Which site this is, and which run of it.
    pub incarnation: Incarnation,
    /// The federation's name.
    pub origin: String,
    /// The federation as it was founded.
    pub founding: Governance,
    /// The site's identity key.
    pub signer: Signer,
    /// The same key, for sealing.
    pub identity: Box<dyn Identity>,
    /// The site's own secret.
    pub secret: [u8; 32],
    /// The length of a lease at the founding.
    pub lease_ms: Millis,
}

impl Settings {
    /// What the site seals and opens contributions with.
    pub fn credentials(&self) -> Credentials<'_> {
        Credentials {
            site: self.incarnation.site,
            origin: &self.origin,
            signer: &self.signer,
            identity: &*self.identity,
            secret: &self.secret,
        }
    }
}

/// What the rules need to read from the site's disk.
pub trait Disk {
    /// Every patient whose records are intact.
    fn holdings(&self) -> Vec<(Pseudonym, Holding)>;
    /// One patient's entry among them.
    fn holding(&self, pseudonym: Pseudonym) -> Option<Holding>;
    /// The holdings of frames that are not in use, but may be the ones that were confirmed.
    fn rivals(&self) -> Vec<(Pseudonym, Holding)> {
        Vec::new()
    }
}

/// Something to do for a client. Each names at most [`CALL_PATIENTS_MAX`] patients.
#[derive(Clone, Debug)]
pub enum ClientRequest {
    /// Before a load: puts patients on the roster, and finds out who is erased.
    Enrol(Vec<Pseudonym>),
    /// After a load: records what the disk now holds.
    Confirm(Vec<(Pseudonym, Holding)>),
    /// Erases patients.
    Erase(Vec<ErasureOrder>),
    /// Makes or withdraws links.
    Link(LinkChange),
    /// Asks a question.
    Query(Query),
    /// Changes the federation's configuration.
    Reconfigure(ConfigChange),
    /// See [`Call::ReconfigureIf`](tamsin_protocol::Call::ReconfigureIf). A leader of the previous release is not
    /// told of the condition.
    ReconfigureIf(tamsin_protocol::Digest, ConfigChange),
    /// Says how far the site's audit trail has come.
    MarkTrail(TrailMark),
    /// Has the ledger keep some of that trail.
    Deposit(Deposit),
    /// Has the ledger forget that the site lost records together with it.
    WriteOffUnknownLoss,
    /// Like [`Self::Confirm`], for a removed hospital's write-off, of which no hub hears.
    ConfirmHere(Vec<(Pseudonym, Holding)>),
    /// Says what has become of some runs that the site has on other machines.
    NoteRuns(RunNews),
    /// See [`Call::NoteUnsearched`](tamsin_protocol::Call::NoteUnsearched).
    NoteUnsearched,
}

impl ClientRequest {
    /// Whether it may be a step in removing a hospital, which a halt can be waiting for.
    pub(super) fn may_remove(&self) -> bool {
        matches!(self, Self::Reconfigure(_) | Self::Query(Query::Proposals))
    }
}

/// How a client request ended.
#[derive(Clone, Debug, PartialEq)]
pub enum Outcome {
    /// The patients whose records may be written, each with what was last confirmed. The rest are
    /// erased.
    Enrolled(Vec<(Pseudonym, Option<Holding>)>),
    /// What the hub replied, or why it did not.
    Reply(Reply),
}

/// What the driver has read back.
pub enum Recalled {
    /// Answers [`Output::Recall`], and says where the rest are, if there may be more.
    Receipts(Vec<Receipt>, Vec<tamsin_protocol::ListReceipt>, Option<u64>),
    /// Likewise for [`Output::RecallCopies`].
    Copies(Vec<SealedCopies>, Option<u64>),
    /// Answers either, and names the file that the disk cannot read.
    Unreadable(String),
}

/// Something for the driver to do.
#[derive(Debug)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Output {
    /// Sends a message on the link that last greeted.
    Send(ToHub),
    /// Closes that link.
    Hangup,
    /// Ends the process at once, and starts a new one. Another process has run as this site meanwhile.
    StartAgain,
    /// Sends a message to the hub of this number, which does not lead.
    SendTo(u8, ToHub),
    /// Ends a client request.
    Finish(CallId, Outcome),
    /// Saves the head and adds to the saved notes. Once that is durable, ends the client request,
    /// if any.
    Save {
        head: SignedHead,
        notes: Vec<Note>,
        then: Option<(CallId, Outcome)>,
    },
    /// Saves this in place of the last configuration, before any later output is carried out.
    Remember(Arc<SignedConfiguration>),
    /// Likewise for [`Memory::losses`].
    RememberLosses(Vec<(Pseudonym, Seal)>),
    /// Replaces [`Memory::unwritten`], before any later output is carried out. If that fails, nothing may be
    /// left of the last one.
    WitnessUnwritten(super::Unwritten),
    /// Makes every earlier save durable, with this head, and then deletes the [added logs](Memory::added).
    ForgetAddedLogs(SignedHead),
    /// Saves [`Memory::checked_trail`].
    RememberCheckedTrail(u64),
    /// Hands [`Site::trail_read`] the next page of the audit trail. Each new round begins at its first line.
    ReadTrail { round: u64, scope: TrailScope },
    /// Gives the [`Output::Save`] that follows a [`Note::Enrolled`] for each of these patients, who may be millions.
    SaveRoster(Set<Pseudonym>),
    /// Hands [`Site::recalled`] some receipts of the earlier [`Output::Save`]s, from this place on, unless the
    /// link changes first. The first place is zero.
    Recall(u64),
    /// Likewise for about [`RESTORED_BYTES`](tamsin_protocol::RESTORED_BYTES) of the copies of one turn.
    RecallCopies(Turn, u64),
    /// Makes every earlier save durable, with this head, and then the page. [`Site::kept`] hears how
    /// that went, even if the link has changed. If the page `replaces_all`, the earlier ones are deleted.
    Keep {
        head: SignedHead,
        page: Box<Page>,
        replaces_all: bool,
    },
    /// Trains by these plans.
    Follow(TrainingPlans),
    /// Erases patients. Each batch is answered by [`Site::contributed`], and each pseudonym by
    /// [`Site::purged`] and then by [`Site::retrained`]. No record may be destroyed for it before the
    /// receipts of every earlier [`Output::Save`] are durable, or saving them has failed.
    Erase {
        batch: u64,
        pseudonyms: Vec<Pseudonym>,
    },
    /// Reads these patients' frames, and sets their rows against what was confirmed.
    /// [`Site::compared`] hears the result, even if the link has changed.
    Compare(Vec<(Pseudonym, Option<Holding>)>),
    /// Leaves patients out of the model (true), or takes them back (false). Their records stay. The
    /// contribution that answers the next [`Output::Erase`] must show that.
    SetAside(Vec<(Pseudonym, bool)>),
    /// From the next [`Output::Erase`] on, these patients have a [reprieve](tamsin_protocol::Reprieve), and no
    /// others. A contribution [names](tamsin_protocol::Contribution::reprieved) those that training is using.
    Reprieve(BTreeSet<Pseudonym>),
    /// The purges of these patients need not be remembered any more.
    Attested(Vec<Pseudonym>),
    /// The same for the patients and stays that a welcome shows to be long gone, who may be millions.
    AttestedEarlier(Set<Pseudonym>),
    /// Serves new predictions from this version, leased until then. Once nothing can answer from it
    /// any more, the driver calls [`Site::released`]. A fence waits for those before `watermark`.
    /// A version is installed again, and so released again, as more of its members arrive.
    Install {
        version: Version,
        members: Members,
        watermark: LogIndex,
        until: Millis,
    },
    /// Extends the lease of every installed version from `watermark` on.
    Extend { watermark: LogIndex, until: Millis },
    /// Ends every lease at once. No later [`Output::Extend`] covers the versions installed so far.
    Withdraw,
}

/// Which lines of its audit trail a site checks against the ledger. Each includes the one before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum TrailScope {
    /// The erasures that the ledger is known to have accepted.
    #[default]
    Erasures,
    /// After a restore, also the withdrawals, and all calls that no recovery log accounts for.
    Restored,
}

/// How far a site has come with stopping.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Leaving {
    /// No new prediction gets a model, and some that had begun still hold one.
    Finishing,
    /// The last prediction has ended, and the site tells each hub that greets it.
    Ended,
    /// A leader has heard that.
    Heard,
}

/// Something that an operator should know.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    /// The ledger lacks a head that a hub signed.
    #[error(
        "the ledger has lost entries that this site saw; find out why, then run `tamsin recover`"
    )]
    Diverged,
    /// A hub sent a head that does not extend the last.
    #[error("a hub showed a history that contradicts the one this site has checked")]
    Forked,
    /// A hub asserted a member, a removal or a plan that the hospitals did not approve, or dropped
    /// one that they did.
    #[error("a hub showed members or a model that this site refuses: {0}")]
    Unapproved(Unsound),
    /// Each record is sound, but they do not continue those that the site has verified. Either two
    /// histories of the ledger have met, or a hub has conspired with former members.
    #[error(
        "a hub showed decisions that conflict with this site's: {0}; if the other hospitals agree \
         to them, run `tamsin recover --accept {1}`"
    )]
    Contested(Unsound, Digest),
    /// Two histories of the ledger gave this newcomer's number to two hospitals, and the other has
    /// kept it.
    #[error(
        "the ledger now knows this hospital as {0}; ask the other hospitals whether that is so, set \
         `site = {number}` in site.toml, restart, and run `tamsin recover`",
        number = .0.0
    )]
    Renumbered(SiteId),
    /// The hubs have started cold, and these members may know of entries that the ledger has lost.
    #[error(
        "the hubs cannot rule out that their disks are old, and wait to hear from {names}; start what is \
         down. If you cannot, and no hub or site was restored or rolled back, go on with \
         `tamsin recover --nothing-restored`, or else with `tamsin recover --without {names}`",
        names = .0.iter().join(",")
    )]
    Awaiting(Vec<SiteId>),
    /// The site holds no lease, and the leader cannot rule out that it was resumed from a snapshot.
    #[error(
        "the hubs give this site no lease until they hear more of the keepers, which have copies of \
         the ledger; start {names}, if need be with an empty `data/`; if no hub was resumed from a \
         snapshot, `tamsin recover --nothing-restored` also ends the wait",
        names = .0.iter().join(",")
    )]
    AwaitingKeepers(Vec<SiteId>),
    /// The ledger was found rolled back, though it continues the head on this site's disk.
    #[error(
        "the ledger was rolled back, and no operator has consented to its recovery; find out why, \
         then run `tamsin recover`"
    )]
    AwaitingConsent,
    /// Another site found the ledger rolled back.
    #[error("the ledger was rolled back, and waits for every site to vouch; see `tamsin recover`")]
    Halted,
    /// The same, once the recovery has taken a while.
    #[error("the ledger was rolled back, and is being recovered: {0}; see `tamsin recover`")]
    Recovering(tamsin_protocol::RecoveryProgress),
    /// These hospitals were left out of a recovery, and may have the only copy of a request.
    #[error(
        "the ledger was rolled back, and {names} may have the only copies of acknowledged erasure \
         requests; start each and run `tamsin recover` there, or give it up for good with `tamsin remove`",
        names = .0.iter().join(",")
    )]
    LacksCopies(Vec<SiteId>),
    /// The hub turned away what the site remembers.
    #[error("the ledger would not take back what this site remembers: {0}")]
    Unrestored(String),
    /// The site's disk cannot read what the ledger must be given back.
    #[error(
        "this site cannot give back what it remembers, because it cannot read {0}; mend its disk, or \
         leave this hospital out with `tamsin recover --without`"
    )]
    Unreadable(String),
    /// The ledger lacks the deeds of this many lines of the audit trail.
    #[error(
        "the ledger has lost erasures, withdrawals or cancellations that {0} lines of this site's audit \
         trail show, and nothing is served until an officer confirms them; `tamsin recover` lists them"
    )]
    TrailAhead(usize),
    /// The site cannot read its audit trail, for this reason.
    #[error(
        "this site does not serve, because it cannot check whether its audit trail shows erasures that \
         the ledger has lost: {0}"
    )]
    TrailUnchecked(String),
    /// A hub sent a version that is not the ledger's, or not made of what hospitals signed.
    #[error("a hub sent a forged version of the model: {0}")]
    Forged(&'static str),
    /// The other hospitals have removed the site.
    #[error(
        "this hospital was removed from the federation; keep its site running so \
         that it attests erasures"
    )]
    Removed,
    /// The same, and the ledger lacks a head that the site has seen. It signs no roster and no head
    /// in this history until its operator consents.
    #[error(
        "this hospital was removed from the federation, and the ledger has lost entries that it \
         saw. It attests erasures, but cannot be audited, and certificates call it silent; find out \
         why, then run `tamsin recover` here"
    )]
    RemovedAndDiverged,
}

/// An error ends the session; with trouble, it also ends the lease.
pub(super) type Verdict<T = ()> = Result<T, Option<Trouble>>;

/// Whether the members that saw an erased patient are worth a [handover](tamsin_protocol::handover_ms).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Handover {
    /// This hospital's members serve until their successors are trained.
    pub of_own_members: bool,
    /// The site keeps a version while the successors of the other hospitals' members travel.
    pub awaits_others: bool,
}
