//! The privacy office's side of an erasure: who asked, drafts, and the audit trail.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use tamsin_protocol::Pseudonym;
use tamsin_protocol::trail::TrailMark;
use utoipa::ToSchema;

use super::{LinkCall, Timestamp};

/// The most characters in a case reference.
pub const REFERENCE_CHARS_MAX: usize = 128;

/// A request to erase.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(examples(json!({"patient_ids": ["MRN-0012345"], "reference": "DSR-42"})))]
pub struct EraseRequest {
    /// The patients, by any one identifier each.
    #[schema(max_items = 50_000)]
    pub patient_ids: Vec<String>,
    /// The privacy office's name for the case. It is kept for good, so it must not name a patient.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(min_length = 1, max_length = 128)]
    pub reference: Option<String>,
    /// The ids of the linked identifiers that a preview has shown you, which may be none. No other
    /// linked identifier is then erased: one that was linked meanwhile waits in a draft, which the
    /// reply names. Left out, the request follows every link.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<String>>)]
    pub reviewed: Option<Vec<Pseudonym>>,
    /// Makes a draft for a second person even if none is needed, so that this call erases nothing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub draft_only: bool,
    /// First counts whom the list finds, and gives that as `reach` in the reply.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub with_reach: bool,
}

/// A request to see what erasing would do.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(examples(json!({"patient_ids": ["MRN-0012345"]})))]
#[serde(deny_unknown_fields)]
pub struct PreviewRequest {
    /// The patients, by any one identifier each.
    #[schema(max_items = 50_000)]
    pub patient_ids: Vec<String>,
    /// The case reference that the erasure would have. It is checked as for an erasure, and not kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(min_length = 1, max_length = 128)]
    pub reference: Option<String>,
}

/// An identifier that a link brings into an erasure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LinkedIdentifier {
    /// The id that its erasure would have.
    #[schema(value_type = String)]
    pub id: Pseudonym,
    /// Whose number it is, such as `site-2` or `national`.
    pub system: Option<String>,
    /// The site that sent the link.
    pub linked_at_site: String,
    /// The token or person that sent it. Only that site knows the name.
    pub linked_by: Option<String>,
    /// The sites that hold it. Only when one late link's draft is asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub holders: Option<Vec<String>>,
}

/// One request for an erasure, as the site that took it remembers it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Request {
    /// The case reference, if one was given.
    pub reference: Option<String>,
    /// The name of the access token, or of the person who was signed in.
    pub requested_by: String,
    /// The second person, if one was needed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub approved_by: Option<String>,
    /// When it was sent.
    pub requested_at: Timestamp,
    /// For the approval of a link's draft, who had asked for the patient's erasure. `requested_by` is then
    /// the first of the two persons, by whom the limits go. No reply has this; see [`Self::shown`].
    #[serde(skip)]
    pub on_behalf_of: Option<String>,
}

impl Request {
    /// As a reply gives it, which is in the name of whoever wanted the patient erased.
    pub fn shown(mut self) -> Self {
        if let Some(asker) = self.on_behalf_of.take() {
            let first_person = std::mem::replace(&mut self.requested_by, asker);
            let lone_approver = Some(first_person).filter(|who| *who != self.requested_by);
            self.approved_by = self.approved_by.or(lone_approver);
        }
        self
    }
}

/// Why something waits for a person.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DraftKind {
    /// A list of more patients than one person may erase alone, or a registry's that would erase much of a hospital.
    List,
    /// A link that no erasure has followed, between an erased person and identifiers that are not.
    LateLink,
}

/// Erasures that wait for approval. They are not requested yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Draft {
    /// Its name at this site.
    pub id: String,
    /// Why it waits.
    pub kind: DraftKind,
    /// How many identifiers it would erase, linked ones included. In a list of drafts, a long
    /// list has the number that it had when it was sent.
    pub patients: u64,
    /// How many of those it names itself, before links are followed. For a list, that is its patients.
    #[serde(default)]
    pub named: u64,
    /// Whether it is a list of single stays. The counts are then of stays.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_of_stays: bool,
    /// Present and true if the limit on the age of stays has made it. Cancelling it suspends that limit.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_batch: bool,
    /// For such a batch, the day before which its stays must have begun to be erased.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(format = Date)]
    pub admitted_before: Option<String>,
    /// Why it waits, in words. A link's draft always has this, and a list's if its registry's list would erase much of a hospital.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub why_drafted: Option<String>,
    /// How many of a list's patients are held, and each hospital's share. Only when one draft is asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reach: Option<super::ListReach>,
    /// The case reference, if one was given.
    pub reference: Option<String>,
    /// Its author; null for a link that another hospital sent.
    pub requested_by: Option<String>,
    /// When it began to wait.
    pub created_at: Timestamp,
    /// For a late link, when it must be decided: 72 hours after that. A long list has no deadline.
    pub due_at: Option<Timestamp>,
    /// Set if it was approved while no hub answered. Approve it again to finish.
    pub approved_by: Option<String>,
    /// For a late link, the erasure of the person that it was linked to.
    #[schema(value_type = Option<String>)]
    pub linked_to: Option<Pseudonym>,
    /// For a late link, the site that sent it.
    pub linked_at_site: Option<String>,
    /// The identifiers that links bring in. A list of drafts gives only those that a late link names,
    /// unless `review` is asked for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub linked: Vec<LinkedIdentifier>,
    /// The ids that its erasures would have now. Only when one draft, or `review`, is asked for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub erasures: Vec<Pseudonym>,
    /// A fingerprint of `erasures`, to pass when approving. It comes with `erasures`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub review: Option<String>,
}

/// All that waits for approval at a site.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Drafts {
    /// Oldest first.
    pub drafts: Vec<Draft>,
}

/// What was done, in the audit trail.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// Someone signed in.
    SignedIn,
    /// Someone signed out.
    SignedOut,
    /// A caller was turned away for want of a valid token or of the right to do something.
    Refused,
    /// Someone saw whether the network holds some patients.
    Previewed,
    /// Someone asked this site another question about some patients.
    LookedUp,
    /// Someone asked for erasures. It is written before the ledger hears of them.
    ErasureRequested,
    /// Someone sent links between identifiers.
    Linked,
    /// Someone sent links, and asked that those which had been withdrawn hold again.
    LinksRestored,
    /// Someone asked for links to be withdrawn.
    Unlinked,
    /// A link to an erased person became a draft.
    LateLinkHeld,
    /// A list became a draft.
    DraftOpened,
    /// A second person approved a draft.
    DraftApproved,
    /// The ledger accepted an approved list.
    DraftSubmitted,
    /// A draft was cancelled.
    DraftCancelled,
    /// This person's approval did nothing, because another decision had come first.
    ApprovalOvertaken,
    /// This person's cancellation did nothing, because another decision had come first.
    CancellationOvertaken,
    /// A certificate was given out.
    CertificateIssued,
    /// The requests of a period, or the trail itself, were exported.
    Exported,
    /// Missing records were given up.
    WrittenOff,
    /// Someone sent whole stays of these patients that can remove stored values.
    StaysReplaced,
    /// A change to the federation was proposed.
    Proposed,
    /// Another hospital's proposal was approved.
    ProposalApproved,
    /// A proposal was taken back.
    ProposalWithdrawn,
    /// Decisions that this site contested were accepted.
    DecisionsAccepted,
    /// Someone consented to going on with a ledger that was rolled back.
    RecoveryConsented,
    /// Someone declared an identifier system, or the form of its ids.
    SystemDeclared,
    /// Events were lost while no disk took them.
    EventsDropped,
    /// The site started.
    Started,
    /// At least `count` events are missing from the time between `since` and `at`, because the
    /// trail was emptied, restored or damaged.
    Gap,
    /// The ledger was recovered, and so could not vouch that the trail is whole.
    Unwitnessed,
    /// The ledger has requests to erase these patients of this hospital, from `asked_at_site`.
    PatientsErased,
    /// Links brought these further identifiers into a request that this site took.
    LinkedIdentifiersErased,
    /// The ledger has requests that this site took, and the trail has lost who asked.
    RequestRecovered,
    /// Someone vouched that a machine is gone, whose workers had not confirmed that they are clean.
    WorkersWrittenOff,
    /// Someone searched by a case reference or by a request's own id, and so named no patient.
    RequestsSearched,
    /// Someone saw which hospitals held an erased patient, without taking the certificate.
    RequestOpened,
    /// A request of this person under this reference was refused, or got no answer.
    RequestUnconfirmed,
    /// The site read the standby model whose version is the `detail`, at its start or once it was installed.
    StandbyLoaded,
    /// The standby model's file was removed.
    StandbyRemoved,
    /// The standby model's file is damaged or unreadable, so no standby would answer.
    StandbyDamaged,
    /// The standby model answered a prediction, because the federation's model could not.
    StandbyBegan,
    /// The standby model stopped answering, after `count` requests.
    StandbyEnded,
    /// Someone sent a registry's whole list, of `count` patients. In this event and the next six, the
    /// `reference` is the registry's name.
    RegistryListReceived,
    /// Someone compared a list with the registry's last one, which changed nothing.
    RegistryListCompared,
    /// These patients were new on the list. The ledger has their requests, or else they wait in the `draft`.
    RegistryJoined,
    /// These patients were on the registry's list, and are not any more.
    RegistryLeft,
    /// Every difference of the list that was last received has been dealt with.
    RegistryListTaken,
    /// Someone decided that these patients stay erased, although they have left the list.
    RegistryErasureKept,
    /// The ledger has lost the requests of these listed patients, who count as new on the next list.
    RegistryRequestsLost,
    /// No id of the list that the registry in `reference` last sent is or was held. The `detail` has the likely cause.
    RegistryListUnmatched,
    /// The ledger had lost these erasures, and the site asked for them again. Only earlier releases wrote
    /// this event and the next three.
    ErasuresRestored,
    /// The ledger lacks these requests, and the trail cannot show whether it had taken them. Somebody must ask again.
    RequestsLost,
    /// The ledger seems to lack links of these identifiers that were sent here from `since` on. Somebody must send them again.
    LinksLost,
    /// The same for withdrawals of links.
    WithdrawalsLost,
    /// Someone was about to write the model's inputs for these patients to a file, which no erasure reaches.
    InputsWritten,
    /// Someone set the limit on the age of stays to `count` years.
    RetentionLimitSet,
    /// Someone lifted that limit.
    RetentionLimitLifted,
    /// Someone sent an earlier date of admission, or the first, for these stored stays.
    StaysBackdated,
    /// The site closed a batch's draft, because not all of its stays were due any more.
    BatchWithdrawn,
    /// A load showed that stays are stored under two patients. Their ids follow each other in pairs.
    StaysDuplicated,
    /// The ledger accepted a withdrawal of these identifiers' links.
    WithdrawalConfirmed,
    /// The ledger accepted a restoration of these identifiers' links. Rows that it skipped are left out.
    RestorationConfirmed,
    /// An officer had the ledger do again what it had lost of an earlier line.
    LossConfirmed,
    /// An officer decided that the ledger goes on without what it lacks of an earlier line.
    LossDismissed,
    /// The site noted how to recognise stays that are erased or are to be, under any patient. Each stay's id is followed by a keyed hash of its encounter's id.
    StaysNamed,
    /// Someone sent new stays whose encounters' ids are those of other patients' erased stays. Each one's id is followed by that of such a stay.
    ErasedEncountersSent,
}

impl fmt::Display for Action {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// A line of the audit trail. It never holds a patient's id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// When, on this site's clock.
    pub at: Timestamp,
    /// The name of the access token or of the person; null for a stranger.
    pub who: Option<String>,
    /// What the identity provider called the person. Only when they sign in.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub display_name: Option<String>,
    /// What they did.
    pub action: Action,
    /// How many patients it concerned, or else how often it happened.
    pub count: u64,
    /// The case reference, if there is one.
    pub reference: Option<String>,
    /// The draft that it concerned.
    pub draft: Option<String>,
    /// When a link's draft is approved: who sent the link, or else which site.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub draft_author: Option<String>,
    /// When a link's draft is approved: who had asked for the patient's erasure, or else which site.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub asked_by: Option<String>,
    /// How many of the patients, at the end of the list, were not named but brought in by links.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub linked: Option<u64>,
    /// How many of those that it concerned are single stays, and not whole patients.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stays: Option<u64>,
    /// For `patients_erased`, the site that took the request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub asked_at_site: Option<String>,
    /// For a gap, when it began. For an erasure that was read from the ledger, when it was
    /// accepted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since: Option<Timestamp>,
    /// Whether the site had yet to compare its trail with the ledger since its start. Only the trail's own
    /// copies have this, and no reply does.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[schema(ignore)]
    pub precedes_check: bool,
    /// For a list's draft, whether it was opened by a release that looks for rewritten numbers. No reply has this either.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[schema(ignore)]
    pub was_searched: bool,
    /// How the pseudonyms of a link or a withdrawal were grouped. No reply has this either.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(ignore, value_type = Option<Object>)]
    pub link_call: Option<LinkCall>,
    /// For a gap, how far the ledger knew the trail to have come. No reply has this either.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(ignore, value_type = Option<Object>)]
    pub witnessed: Option<TrailMark>,
    /// Whether the site kept its recovery log beside the trail when it wrote this. No reply has this either.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[schema(ignore)]
    pub is_logged: bool,
    /// For a list's draft, the real numbers of which it names only rewritten ones. No reply has this either.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(ignore, value_type = Vec<String>)]
    pub unmeant: Vec<Pseudonym>,
    /// Whom the list of a request or of a draft found, if it was counted. No reply has this either.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(ignore, value_type = Option<Object>)]
    pub reach: Option<Box<super::ListReach>>,
    /// More, in words.
    pub detail: Option<String>,
    /// The patients, by the ids that their erasures have or would have.
    #[schema(value_type = Vec<String>)]
    pub pseudonyms: Vec<Pseudonym>,
}

/// Those who have signed in at a site through its identity provider.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct People {
    /// What each was last called, by the name that they are recorded under.
    pub people: BTreeMap<String, String>,
}

/// Some of the audit trail, to read on a screen.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LatestEvents {
    /// Newest first. An event about several patients gives only their count.
    pub events: Vec<Event>,
    /// What to pass as `before` for older events; null if there are none.
    pub older: Option<i64>,
    /// Every gap in the whole trail, oldest first.
    pub gaps: Vec<Event>,
    /// Every stretch of the trail for which a recovered ledger cannot vouch, oldest first.
    #[serde(default)]
    pub unwitnessed: Vec<Event>,
    /// False if no hub answered. The trail may then lack recent erasures, or a gap's mark.
    pub is_checked: bool,
    /// Whether the ledger knows how long the trail is now, so that any loss would be marked. It
    /// lags by about a second.
    pub is_witnessed: bool,
}

impl Event {
    /// Something that `who` does now.
    pub fn new(action: Action, who: &str) -> Self {
        Self {
            who: Some(who.into()),
            ..Self::anonymous(action)
        }
    }

    /// Something that happens now, by nobody known.
    pub fn anonymous(action: Action) -> Self {
        Self {
            at: Timestamp::now(),
            who: None,
            display_name: None,
            action,
            count: 1,
            reference: None,
            draft: None,
            draft_author: None,
            asked_by: None,
            linked: None,
            stays: None,
            precedes_check: false,
            was_searched: false,
            link_call: None,
            witnessed: None,
            is_logged: false,
            unmeant: Vec::new(),
            reach: None,
            asked_at_site: None,
            since: None,
            detail: None,
            pseudonyms: Vec::new(),
        }
    }

    /// The same event, concerning these patients.
    pub fn about(self, pseudonyms: Vec<Pseudonym>) -> Self {
        Self {
            count: pseudonyms.len() as u64,
            pseudonyms,
            ..self
        }
    }

    /// The same, concerning the draft with this id.
    pub fn of_draft(self, id: &str) -> Self {
        Self {
            draft: Some(id.into()),
            ..self
        }
    }

    /// The same, with some words that quote nothing of a request.
    pub fn detail(self, detail: &str) -> Self {
        Self {
            detail: Some(detail.into()),
            ..self
        }
    }
}
