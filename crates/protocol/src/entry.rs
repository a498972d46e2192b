//! What the ledger holds.

use std::num::NonZeroU16;
use std::ops::RangeInclusive;

use ed25519_dalek::{Signature, VerifyingKey};
use serde::{Deserialize, Serialize};
use tamsin_transparency::{Hash, Tree, leaf_hash, root_of};

use crate::encoding::encode;
use crate::governance::{Approval, Attachment, Ballot, Governance, OpenProposal, Proposal};
use crate::packing::{pack, unpack};
use crate::runs::RunNews;
use crate::systems::Declaration;
use crate::trail::{Deposit, TrailMark};
use crate::{
    Account, Admission, Attestation, Commitment, Completion, CompletionDetail, Configuration,
    Coverage, Digest, Endorsement, ErasureRequest, FenceHolds, LogIndex, Manifest, Millis, Origin,
    PairRemark, PatientLink, Pseudonym, Quota, Reach, Seal, SignedHead, SiteId, Slot, Start,
    TrainingPlan, Vocabulary,
};

/// The first byte of an ordinary entry.
const FORMAT: u8 = 5;
/// The first byte of an entry whose other bytes are [packed](pack).
const PACKED_FORMAT: u8 = 6;
/// Entries of these sizes are packed, since the leader sends each to every other hub. The ledger takes
/// no larger ones.
const PACKED_BYTES: RangeInclusive<usize> = 32 << 10..=32 << 20;

/// One write to the ledger: all that the leading hub decided since its last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// The hub's wall clock, since 1970. It is shown to people, and decides only when
    /// invitations expire.
    pub time_ms: u64,
    /// What happened, in order.
    pub events: Vec<Event>,
}

/// Why bytes from the ledger are not an entry.
#[derive(Debug, thiserror::Error)]
pub enum UnreadableEntry {
    /// A newer release wrote it.
    #[error(
        "the ledger has an entry of format {0}, and this release reads formats {FORMAT} and \
         {PACKED_FORMAT}; upgrade this hub"
    )]
    Format(u8),
    /// Every hub once ran a newer release than this one.
    #[error(
        "the ledger uses the events of vocabulary {0}, and this release reads those up to {newest}; \
         upgrade this hub",
        newest = Vocabulary::NEWEST.0
    )]
    Vocabulary(u8),
    /// It is not what its format says.
    #[error("the ledger has a malformed entry")]
    Malformed,
}

impl Entry {
    /// The bytes to append.
    pub fn to_bytes(&self) -> Vec<u8> {
        let plain = encode(&(FORMAT, self));
        match PACKED_BYTES.contains(&plain.len()) {
            true => [&[PACKED_FORMAT], &pack(&plain[1..])[..]].concat(),
            false => plain,
        }
    }

    /// The inverse of [`Entry::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, UnreadableEntry> {
        let parse = |plain: &[u8]| postcard::from_bytes(plain).or(Err(UnreadableEntry::Malformed));
        let entry: Self = match bytes {
            [FORMAT, plain @ ..] => parse(plain)?,
            [PACKED_FORMAT, packed @ ..] => {
                parse(&unpack(packed, *PACKED_BYTES.end()).ok_or(UnreadableEntry::Malformed)?)?
            }
            [format, ..] => return Err(UnreadableEntry::Format(*format)),
            [] => return Err(UnreadableEntry::Malformed),
        };
        for event in &entry.events {
            if let Event::Vocabulary(vocabulary) = *event
                && vocabulary > Vocabulary::NEWEST
            {
                return Err(UnreadableEntry::Vocabulary(vocabulary.0));
            }
        }
        Ok(entry)
    }

    /// The entry as statements that can each be shown without the others.
    pub fn facts(&self) -> Vec<Fact> {
        let mut facts = Vec::new();
        for event in &self.events {
            match event {
                &Event::Erase {
                    site,
                    ref requests,
                    restored,
                } => {
                    facts.extend(requests.iter().map(|&request| Fact::ErasureRequest {
                        site,
                        request,
                        restored,
                    }));
                }
                Event::Accounts { site, accounts } => {
                    facts.push(Fact::Other(digest(event)));
                    facts.extend(accounts.iter().map(|account| Fact::ErasureRequest {
                        site: *site,
                        request: account.request,
                        restored: true,
                    }));
                }
                Event::Person(identifiers) => facts.push(Fact::Person(identifiers.clone())),
                Event::Publish(publication) => {
                    facts.push(Fact::Version {
                        name: publication.name,
                    });
                    facts.extend(publication.changes.iter().map(|change| Fact::Slot {
                        site: change.site,
                        clean_through: change.slot.clean_through,
                        contribution: change.slot.contribution.zip(change.manifest),
                    }));
                }
                Event::Fence {
                    watermark,
                    departures,
                } => {
                    facts.push(Fact::Fence {
                        watermark: *watermark,
                        departures: departures.clone(),
                    });
                }
                Event::Attest { site, attestation } => {
                    let Attestation {
                        root, signature, ..
                    } = *attestation;
                    facts.push(Fact::Attestation {
                        site: *site,
                        root,
                        signature,
                    });
                }
                other => facts.push(Fact::Other(digest(other))),
            }
        }
        facts
    }

    /// The manifest of the contribution that was put in the slot of `site` at `log_index`.
    pub fn manifest_at<E>(
        log_index: LogIndex,
        site: SiteId,
        read: impl Fn(LogIndex) -> Result<Self, E>,
    ) -> Result<Option<Manifest>, E> {
        for log_index in (1..=log_index).rev() {
            for event in read(log_index)?.events {
                if let Event::Describe {
                    site: described,
                    manifest,
                } = event
                    && described == site
                {
                    return Ok(Some(manifest));
                }
            }
        }
        Ok(None)
    }

    /// The Merkle tree of [`Entry::facts`].
    pub fn fact_tree(&self) -> Tree {
        self.facts().iter().map(Fact::leaf).collect()
    }
}

fn digest(value: &impl Serialize) -> Digest {
    Digest::of("tamsin event 1", &[&encode(value)])
}

/// One change to the `State` in `tamsin-state`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Event {
    /// The first event of all.
    Genesis(Genesis),
    /// A hub takes over. Every write is a compare-and-swap, so its predecessor can write no more.
    Lead { hub: u8, run: u64 },
    /// A site's process may be granted leases, and must be waited for.
    Join(Incarnation),
    /// Its last lease has run out, and no later hub need wait for it.
    Lapse(Incarnation),
    /// Pseudonyms enter a site's roster.
    Enrol {
        site: SiteId,
        pseudonyms: Vec<Pseudonym>,
        commitment: Commitment,
    },
    /// What a site now holds of some patients.
    Confirm {
        site: SiteId,
        seals: Vec<(Pseudonym, Seal)>,
    },
    /// Requests that `site` took are *accepted*; or accepted again, if it has `restored` them to a
    /// ledger that lost them.
    Erase {
        site: SiteId,
        requests: Vec<ErasureRequest>,
        restored: bool,
    },
    /// These erased identifiers are one person. Those of their erasures that had no person yet now
    /// wait for all the others.
    Person(Vec<Pseudonym>),
    /// Links are made, restored, withdrawn or cancelled.
    Link(Vec<PatientLink>),
    /// `site` has sent links that were waiting in drafts already, so it lists those drafts too. Only
    /// earlier releases wrote this, for what is now a [`Remark::Repeated`](crate::Remark::Repeated).
    ShowDrafts {
        site: SiteId,
        links: Vec<[Pseudonym; 2]>,
    },
    /// A site has given back receipts for erasures that were complete in lost entries.
    WereComplete(Vec<Completion>),
    /// What the next version will have of `site`. A version's manifests may be too large for one
    /// entry.
    Describe { site: SiteId, manifest: Manifest },
    /// A new version.
    Publish(Publication),
    /// No site serves a version from before `watermark`: each signed so, or its lease ran out.
    Fence {
        watermark: LogIndex,
        departures: Vec<Departure>,
    },
    /// A holder has purged some patients, or has retrained without them too.
    Attest {
        site: SiteId,
        attestation: Attestation,
    },
    /// A change that an operator made at `site`.
    Reconfigure { site: SiteId, change: ConfigChange },
    /// Somebody has shown a signed head that is not in this log. A new epoch begins, in which no
    /// member's roster is known, and all stops.
    Halt { epoch: u32 },
    /// The log takes back what it has lost of a configuration.
    Reinstate(Box<Configuration>),
    /// `site` may have enrolled patients in a history that is lost, so its roster is not known.
    Doubt { site: SiteId },
    /// All that `site` remembers is in this log.
    Vouch { site: SiteId },
    /// The halt need not wait for `site`. Erasures still do.
    Excuse { site: SiteId },
    /// The halt is over: it waits for no site, and every lease from before it has run out.
    Resume,
    /// A newcomer becomes the next site.
    Admit(Admission),
    /// A proposal has enough approvals, and takes effect.
    Enact(Box<Ballot>),
    /// How far the audit trail of `site` has come.
    MarkTrail { site: SiteId, mark: TrailMark },
    /// What caused the erasures that the event before it has opened, in their order. Each count says
    /// how many in a row have that origin.
    Attribute(Vec<(usize, Option<Origin>)>),
    /// A hub has started cold, so the log may have lost its end. Nothing is done until the members
    /// have been listened to.
    Survey,
    /// The same, for a log that was taken from a copy, so that the hubs cannot vouch for it.
    Restored,
    /// The survey is over. These members were not heard, and may hold anyone until they are.
    Surveyed { unheard: Vec<SiteId> },
    /// One of those, or an [absent](Event::Absent) member, has shown that it knows of no loss.
    Heard { site: SiteId },
    /// `site` has accepted this history, whatever it knew of earlier epochs.
    Endorse {
        site: SiteId,
        endorsement: Endorsement,
    },
    /// The halt is as good as over, and this many more of the erasures that it took back go to their
    /// holders. [`Event::Resume`] does that for the rest, which must be few.
    Assign(usize),
    /// This many more erasures become complete if they are done. A step that concerned too many of
    /// them at once has left them for later.
    Judge(usize),
    /// A site has given back receipts which say that hospitals held these erased identifiers.
    WereHeld(Vec<Pseudonym>),
    /// Only earlier releases wrote this, for what is now [`Event::Remarks`]. It changes no person.
    EarlierRemarks(Vec<PairRemark>),
    /// Some of the audit trail of `site`, which only that site can read.
    Deposit { site: SiteId, deposit: Deposit },
    /// `site` has lost records together with the ledger, or its operator has written those off.
    UnknownLoss { site: SiteId, stands: bool },
    /// What has become of some runs that `site` has on other machines.
    NoteRuns { site: SiteId, news: RunNews },
    /// Remarks on pairs. They come ahead of the links that they qualify, and may by themselves change
    /// which links stand, or which a request follows.
    Remarks(Vec<PairRemark>),
    /// From here on, the identifiers that wait in drafts are left out of the model, and fences wait
    /// for that. Entries that an earlier release wrote must still fence what they did then.
    BeginSettingAside,
    /// These hospitals are the keepers from now on. They confirm nothing until a quorum of the former
    /// keepers, or of all the former members, has saved a head that has this event.
    Keepers(Vec<SiteId>),
    /// That quorum has saved such a head.
    HandedOver,
    /// A survey has not heard these members, and the keepers have shown that nothing which was reported
    /// is lost. Their rosters are known. Entries that nobody was told of may have granted them leases.
    Absent(Vec<SiteId>),
    /// A site has given back more of what lost entries said of complete erasures.
    CompletionDetails(Vec<CompletionDetail>),
    /// Every hub reads this vocabulary, so later entries may use it.
    Vocabulary(Vocabulary),
    /// The keepers have saved the change of the lease in the entry at `changed_at`, and every longer
    /// lease has run out. Leases are now granted and waited for by the new length.
    LeaseSettled { changed_at: LogIndex },
    /// The leader is stopping, so no hub need wait to find it silent. The `successor` goes first.
    Resign { successor: Option<u8> },
    /// `site` has given back these accounts of erasures that the ledger has. Each replaces what the
    /// ledger says of its erasure, if it is from a later [`Era`](crate::Era) or adds the completion.
    Accounts {
        site: SiteId,
        accounts: Vec<Account>,
    },
    /// A recovery goes on without a member that may hold a longer lease than this log knows of. No
    /// erasure is fenced until [`Event::ReleaseFences`].
    HoldFences,
    /// Any such lease has run out, and so has any from the hubs' [old machines](Event::Moved).
    ReleaseFences,
    /// A site has given back a receipt for holds that lost entries began or ended.
    EarlierFenceHolds(FenceHolds),
    /// A site has given back receipts which say that a quorum had saved the removals of these hospitals.
    RemovalsKept(Vec<SiteId>),
    /// Starts that are later than those which the ledger knows. Their processes join in this entry, or
    /// a site has given back their receipts.
    Starts(Vec<Start>),
    /// `site` has [unexplained](crate::Unexplained) patients whom an erasure may miss, or has none any more.
    Unexplained { site: SiteId, stands: bool },
    /// A quorum of the keepers has saved a head of `size` entries, and the copies up to `reach`.
    Saved { size: LogIndex, reach: Reach },
    /// While this is true, no erasure becomes purged or complete. The leader has taken a step without
    /// hearing the keepers, and only they could show that the log has lost a holder's enrolment.
    HoldLastSteps(bool),
    /// These members are [absent](Event::Absent), and no operator's word was needed to show that they
    /// know of no loss of anything reported.
    SpokenFor(Vec<SiteId>),
    /// The keepers get copies of the roster of `site`, whose removal a quorum has saved.
    CopyRoster { site: SiteId },
    /// That whole roster is back in this log.
    RosterReturned { site: SiteId },
    /// Pseudonyms that are not erased leave a site's roster, since their load was refused before it wrote anything.
    Unenrol {
        site: SiteId,
        pseudonyms: Vec<Pseudonym>,
        commitment: Commitment,
    },
    /// While this `stands`, the restored audit trail of `site` may have a withdrawal that the ledger has lost.
    LinksToShow { site: SiteId, stands: bool },
    /// `site` has spent so many `bytes` of its reserve, and has yet to earn them back.
    ReserveSpent { site: SiteId, bytes: u64 },
    /// The unexplained patients of `site` may be rewritten numbers, and have no padding. This holds until
    /// its next [`Event::Unexplained`].
    UnexplainedNumbers { site: SiteId },
    /// Patients were linked or erased although nobody had looked for rewritings of their numbers.
    Unsearched,
    /// `site` has spent so many `bytes` of a daily quota, and has yet to earn them back.
    QuotaSpent {
        site: SiteId,
        quota: Quota,
        bytes: u64,
    },
    /// A long request of links is accepted whole, or a site has given back rows of one. This is of the third vocabulary.
    LongRequest(Box<crate::LongRequest>),
    /// The links in this entry complete these rows of long requests. This is of the third vocabulary.
    RowsWritten(Vec<crate::Position>),
    /// A site has given back every pair of the long request which ends at this position. This is of the
    /// third vocabulary.
    RowsEnded(crate::Position),
    /// The keepers have been heard by a new leader, or by one that may have been resumed with its memory, so
    /// a new [`Era`](crate::Era) begins. This is of the third vocabulary.
    BeginEra,
    /// The keepers are to get the era's accounts of this many more open erasures, and later eras begin with a batch
    /// of that size. This is of the fourth vocabulary.
    Restate(usize),
    /// Whether `site` has put off giving back some of what it had confirmed in lost entries. Meanwhile the ledger
    /// cannot tell it what its disk lacks. This is of the fourth vocabulary.
    SealsDue { site: SiteId, stands: bool },
    /// This run of a hub took a copy of the ledger to another machine, here or in lost entries. The old hubs may still
    /// grant leases, so no erasure is fenced until every hospital has left them. This is of the fourth vocabulary.
    Moved(u64),
    /// The old hubs grant these sites no more leases. Each process joins, since it may hold a last one. This is of
    /// the fourth vocabulary.
    LeftOldHubs(Vec<Incarnation>),
    /// Erasures stop waiting for the roster of this removed hospital, and name it as unsure until it gives that back.
    /// This is of the fourth vocabulary.
    WriteOff { site: SiteId },
    /// The list whose orders precede this takes several steps. This is of the fourth vocabulary.
    ListStep(crate::ListStep),
    /// What is left of the approvals whose orders precede this. This is of the fourth vocabulary.
    Approved(Vec<crate::ApprovedOrder>),
    /// The requests at this position have this [case](crate::Occasion::case). This is of the fourth vocabulary.
    Case(crate::Position, crate::Tag),
    /// The keepers are to get the era's accounts of these erasures ahead of their batches, if they are open. This is
    /// of the fourth vocabulary.
    RestateAhead(Vec<Pseudonym>),
}

/// The terms on which a federation starts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Genesis {
    /// The federation's name, which every signature covers.
    pub origin: String,
    /// The founding sites' keys, in order.
    pub sites: Vec<VerifyingKey>,
    /// What they train.
    pub plan: TrainingPlan,
    /// The length of a lease, until the hospitals approve another.
    pub lease_ms: Millis,
    /// How many hospitals must agree to a change, unless it is a majority.
    pub approvals: Option<NonZeroU16>,
}

impl Genesis {
    /// The federation before anything is decided.
    pub fn governance(&self) -> Governance {
        Governance::new(&self.origin, &self.sites, self.approvals, self.plan.name())
    }
}

/// One run of one site's process. A second copy of a site cannot speak for the first one's lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    /// The site.
    pub site: SiteId,
    /// Drawn at random when the process starts.
    pub run: u64,
}

impl Incarnation {
    /// Stands for any process of `site` to which lost entries may have granted a lease.
    pub fn unknown(site: SiteId) -> Self {
        Self {
            site,
            run: u64::MAX,
        }
    }

    /// Stands for any process of `site` with a lease from the hubs' old machines, of which no entry need tell.
    pub fn of_old_hubs(site: SiteId) -> Self {
        let run = u64::MAX - 1;
        Self { site, run }
    }
}

/// A version, as the difference from the one before.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Publication {
    /// The hash of the contributions in it.
    pub name: Digest,
    /// The slots that differ.
    pub changes: Vec<SlotChange>,
}

/// A site's new place in a version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SlotChange {
    /// Whose slot.
    pub site: SiteId,
    /// What it becomes.
    pub slot: Slot,
    /// The hash of the site's last [`Event::Describe`], unless its contribution is withdrawn.
    pub manifest: Option<Digest>,
}

impl SlotChange {
    /// Replaces `slot` with the contribution of this name and manifest, or with none.
    pub fn new(
        site: SiteId,
        slot: Slot,
        clean_through: LogIndex,
        contribution: Option<(Digest, &Manifest)>,
    ) -> Self {
        let slot = match contribution {
            None => Slot {
                contribution: None,
                clean_through,
                coverage: Coverage::default(),
                ..slot
            },
            Some((name, manifest)) => Slot {
                contribution: Some(name),
                clean_through,
                shards: manifest.shards.len() as u32,
                coverage: Coverage::of(manifest),
            },
        };
        Self {
            site,
            slot,
            manifest: contribution.map(|(_, manifest)| digest(manifest)),
        }
    }
}

/// A site's signature on a head, by which it has left every version before that head's low
/// watermark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Departure {
    /// Who signed.
    pub site: SiteId,
    /// What it signed.
    pub cosigned: SignedHead,
}

/// What an operator can do towards changing the whole federation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ConfigChange {
    /// Opens a proposal, with its maker's approval.
    Propose(Box<OpenProposal>),
    /// Agrees to the proposal with this id.
    Approve(Digest, Approval),
    /// Takes back a proposal of the site's own.
    Withdraw(Digest),
    /// Fixes what the name of an identifier system means.
    Declare(Declaration),
}

impl ConfigChange {
    /// Opens `proposal`, with the approval of its maker, whose key is `key`.
    pub fn propose(
        proposal: Proposal,
        attachment: Attachment,
        origin: &str,
        key: &impl ed25519_dalek::Signer<Signature>,
    ) -> Self {
        let approvals = vec![Approval::sign(proposal.id(origin), proposal.by, key)];
        let ballot = Ballot {
            proposal,
            approvals,
        };
        Self::Propose(Box::new(OpenProposal { ballot, attachment }))
    }

    /// Whether all that it proposes or approves, it does in the name of `site`.
    pub(crate) fn is_by(&self, site: SiteId, key: &VerifyingKey, origin: &str) -> bool {
        let is_own = |approval: &Approval, id| approval.site == site && approval.is_by(key, id);
        match self {
            Self::Propose(open) => {
                let proposal = &open.ballot.proposal;
                let is_own =
                    |approval| proposal.by == site && is_own(approval, proposal.id(origin));
                matches!(&open.ballot.approvals[..], [approval] if is_own(approval))
            }
            Self::Approve(id, approval) => is_own(approval, *id),
            Self::Withdraw(_) | Self::Declare(_) => true,
        }
    }
}

/// A leaf of an entry's own Merkle tree.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each variant mirrors an event")]
pub enum Fact {
    ErasureRequest {
        site: SiteId,
        request: ErasureRequest,
        restored: bool,
    },
    Version {
        name: Digest,
    },
    Slot {
        site: SiteId,
        clean_through: LogIndex,
        contribution: Option<(Digest, Digest)>,
    },
    Fence {
        watermark: LogIndex,
        departures: Vec<Departure>,
    },
    Attestation {
        site: SiteId,
        root: Hash,
        signature: Signature,
    },
    Other(Digest),
    Person(Vec<Pseudonym>),
}

impl Fact {
    /// Its leaf hash.
    pub fn leaf(&self) -> Hash {
        leaf_hash(&encode(self))
    }
}

/// A leaf of the ledger's Merkle tree: one for each entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// The entry's log index.
    pub log_index: LogIndex,
    /// The entry's time.
    pub time_ms: u64,
    /// The root of the entry's facts.
    pub facts: Hash,
    /// The root of all sites' roster roots after the entry, in order of site.
    pub rosters: Hash,
    /// The epoch after the entry; see [`Event::Halt`].
    pub epoch: u32,
}

impl Header {
    /// What [`Header::rosters`] is for these roots.
    pub fn rosters_root(roots: impl Iterator<Item = Hash>) -> Hash {
        root_of(&Vec::from_iter(roots.map(|root| leaf_hash(&root.0))))
    }

    /// The leaf itself.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(self)
    }

    /// Its leaf hash.
    pub fn leaf(&self) -> Hash {
        leaf_hash(&self.to_bytes())
    }
}
