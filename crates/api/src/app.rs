//! The state that a site's routes share.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::num::NonZeroU8;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64};

use tamsin_client::shapes::Implausibility;
use tamsin_fhir::Mapping;
use tamsin_office::Office;
use tamsin_protocol::trail::TrailPlace;
use tamsin_protocol::{Pseudonym, WaitingLink};
use tamsin_records::Columns;
use tamsin_site::Site;
use tokio::sync::{Mutex, Notify, RwLock, watch};

use crate::deposits::Deposits;
use crate::fetches::Fetches;
use crate::list_looks::ListLooks;
use crate::metrics::Requests;
use crate::sign_in::SignIn;

/// What every route of a site can reach.
pub type App = Arc<AppState>;

pub struct AppState {
    pub site: Site,
    pub office: Office,
    pub deposits: Deposits,
    /// The links in the drafts that the ledger keeps for this site, as last heard.
    pub waiting_links: watch::Sender<Vec<WaitingLink>>,
    /// Whoever wants those to be fresh waits for one of these.
    pub link_fetches: Fetches,
    /// What is implausible about the records as a whole, once they have been looked at.
    pub implausible_records: watch::Sender<Option<Vec<Implausibility>>>,
    /// How far this process has copied the ledger's erasures into the audit trail.
    pub trail_place: Mutex<Option<TrailPlace>>,
    pub trail_marks: TrailMarks,
    pub list_looks: ListLooks,
    pub list_turn: ListTurn,
    pub retention: Enforcement,
    pub returned_stays: ReturnedStays,
    /// The columns that the federation's records have.
    pub columns: Columns,
    /// Which FHIR codes are which measurements, at this hospital.
    pub mapping: Mapping,
    /// Absent if the site has no identity provider.
    pub sign_in: Option<Arc<SignIn>>,
    pub requests: Requests,
    /// How many requests the standby model has answered since the process began.
    pub standby_answers: AtomicU64,
    /// Why the receiver of the webhook does not take what is due.
    pub webhook_trouble: std::sync::Mutex<Option<String>>,
}

/// What this process has told the ledger of the audit trail's length.
#[derive(Default)]
pub struct TrailMarks {
    /// The id of the last event in a mark that the keepers have confirmed.
    pub confirmed: AtomicI64,
    /// Whether an answer has waited for the ledger in vain since the last mark.
    pub is_cut_off: AtomicBool,
}

/// Lets a site take one list at a time, so that each is compared with all of the one before.
#[derive(Default)]
pub struct ListTurn {
    pub turn: Mutex<()>,
    /// The registry whose list is being taken.
    pub in_progress: watch::Sender<Option<String>>,
}

/// What the routes share with the task that enforces the limit on the age of stays.
#[derive(Default)]
pub struct Enforcement {
    /// Rung when the site should look for old stays at once.
    pub changed: Notify,
    /// Loads that have dates of admission share this, and whoever judges a batch has it alone.
    pub dates: RwLock<()>,
    /// Why some due stays could not be asked for in the last round.
    pub obstacle: tokio::sync::watch::Sender<Option<String>>,
    /// Each caller's last preview.
    pub previews: Mutex<HashMap<String, ShownStays>>,
}

/// What the routes share with the task that looks for erased stays under linked ids.
#[derive(Default)]
pub struct ReturnedStays {
    /// For each stay that has had a draft, whether the disk is known to have it as set aside or as taken back.
    pub settled: Mutex<BTreeMap<Pseudonym, bool>>,
    /// The patients of the erased stays whose names the trail lacks, once a load has needed them.
    pub patients_of_unnamed: Mutex<Option<BTreeSet<Pseudonym>>>,
}

/// The years of a limit that was previewed, the stays that it would remove, and the preview's review.
pub type ShownStays = (NonZeroU8, Vec<Pseudonym>, tamsin_office::Reviewed);
