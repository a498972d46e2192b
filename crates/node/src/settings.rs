//! `site.toml` and `hub.toml` as they are written. What each setting means is in
//! `init/templates.rs`, whose comments go into the files.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::num::NonZero;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use humantime::format_duration;
use serde::Deserialize;
use serde::de::IgnoredAny;
use tamsin_ledger::Backend;
use tamsin_protocol::governance::LEASES_MS;
use tamsin_protocol::{Allowance, Keep, Layout};

use crate::access::Role;
use crate::error::require;
use crate::{Error, Host};

const DAY: Duration = Duration::from_secs(24 * 3600);
const LEASES: RangeInclusive<Duration> =
    Duration::from_millis(*LEASES_MS.start())..=Duration::from_millis(*LEASES_MS.end());
const CERTIFICATE_LIFETIMES: RangeInclusive<Duration> =
    Duration::from_secs(3)..=DAY.saturating_mul(397);
const SESSION_LIFETIMES: RangeInclusive<Duration> = Duration::from_secs(1)..=DAY.saturating_mul(7);

/// The OpenID Connect provider through which people sign in to a site's console. Paths are relative
/// to the site's folder.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Oidc {
    /// The provider, exactly as its ID tokens name it.
    pub issuer: String,
    /// What the provider calls this site.
    pub client_id: String,
    /// The file with this site's secret at the provider, if it was given one.
    pub client_secret: Option<PathBuf>,
    /// The PEM file of the authorities that may certify the provider; by default the system's.
    pub ca: Option<PathBuf>,
    /// Where browsers find this site, if not where `[https]` says.
    pub site_url: Option<String>,
    /// What to ask for besides `openid`.
    #[serde(default = "default_scopes")]
    pub scopes: Vec<String>,
    /// Passed to the provider: `login` has it ask who is there, even if it remembers somebody.
    pub prompt: Option<String>,
    /// The claim that tells one person from another.
    #[serde(default = "default_id_claim")]
    pub id_claim: String,
    /// The claim that lists a person's groups.
    pub roles_claim: String,
    /// The roles that each group gives.
    pub roles: BTreeMap<String, BTreeSet<Role>>,
    /// How long a sign-in lasts.
    #[serde(default = "default_session_lifetime", with = "humantime_serde")]
    pub session_lifetime: Duration,
}

/// Where a site reports erasures that are complete or at risk. Paths are relative to its folder.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Webhook {
    /// The receiver.
    pub url: String,
    /// The file with the key that signs deliveries.
    pub secret: PathBuf,
    /// The PEM file of the authorities that may certify the receiver; by default the system's.
    pub ca: Option<PathBuf>,
    /// An erasure that is still open this long after its acceptance is at risk.
    #[serde(default = "default_at_risk_after", with = "humantime_serde")]
    pub at_risk_after: Duration,
}

/// How much one person may erase at a site before a second must approve.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    /// So many patients,
    pub above: u64,
    /// in all of that person's requests of so long a time.
    #[serde(default = "default_approval_window", with = "humantime_serde")]
    pub within: Duration,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Site {
    #[serde(rename = "format")]
    _format: IgnoredAny,
    pub site: NonZero<u16>,
    pub hubs: Vec<String>,
    #[serde(with = "humantime_serde")]
    pub lease: Duration,
    // Without it a site refuses while it lacks members that can matter. A slow model with a weight over
    // 0.05 is then refused for most of an ordinary day. Set it to 0 to answer all the same.
    // See journal/decisions/no-estimate-allows-an-answer.md.
    pub min_serving_share: Option<f64>,
    #[serde(default = "default_padded_id_width")]
    pub padded_id_width: u8,
    #[serde(default = "default_rewritten_ids")]
    pub rewritten_ids: bool,
    #[serde(default)]
    pub lost_former_secrets: Vec<String>,
    #[serde(default)]
    pub emptied_predecessors: Vec<String>,
    // Off by default. With it, a stay that its source has moved to another patient cannot be stored
    // twice and outlive an erasure. It is off because a table may number each patient's stays from 1.
    // Turn it on if the hospital's visit numbers are unique. See journal/decisions/unique-encounter-ids.md.
    #[serde(default)]
    pub unique_encounter_ids: bool,
    // Withholding, with `false`, is off by default. It keeps a small hospital's patients from the
    // other hospitals, which can otherwise pick out an erased stay 91% of the time at 2,000 stays.
    // It is off because 40 small hospitals that all withheld would be 8.5 points of AUROC worse.
    // Withhold if the status says that this hospital is too small to hide its patients, and that is
    // not acceptable. See journal/decisions/members-in-place-of-sums.md.
    pub contribute: Option<bool>,
    // Off by default. With a mirror, confirmed records outlive the loss or rot of one disk, and the
    // audit trail stays out of the ledger. Neither that gain nor the time that it adds to a load
    // was measured. It is off because it needs a second disk, which only the operator can name.
    // Turn it on wherever there is one, and above all if the records could not be sent again. See
    // journal/decisions/loss-by-content.md and journal/bugs/lone_disk_takes_the_trail.md.
    pub mirror: Option<PathBuf>,
    pub training: Training,
    pub https: Https,
    // Off by default. It tells another system of each erasure that is complete or at risk, so that
    // nobody has to poll; that gain was not measured. It is off because it needs a receiver and a
    // secret. Turn it on if the privacy office tracks requests elsewhere. See
    // journal/decisions/console-and-webhooks.md.
    pub webhook: Option<Webhook>,
    // Off by default. It keeps one slip or one stolen credential from erasing many patients for
    // good; that gain was not measured. It is off because requests above the limit wait for a
    // second person, whom a hospital may not have. Turn it on once two people may erase here. See
    // journal/decisions/the-audit-trail.md.
    pub approval: Option<Approval>,
    // Off by default. People sign in with their hospital accounts, so that access ends with the
    // account and nobody pastes a token; that gain was not measured. It is off because the site
    // must first be registered with a provider. Turn it on wherever people use the console. See
    // journal/decisions/signing-in.md.
    pub oidc: Option<Oidc>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Training {
    pub layout: Option<Layout>,
    pub checkpoints: Option<Keep>,
    pub threads: Option<NonZero<u8>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Https {
    pub listen: SocketAddr,
    pub host: Host,
    #[serde(default = "default_certificate_lifetime", with = "humantime_serde")]
    pub certificate_lifetime: Duration,
    // Off by default. Clients that trust the hospital's authority then need no further root; that
    // gain was not measured. It is off because somebody must renew such a certificate, whereas a
    // node renews its own. Turn it on if the federation's root cannot be installed in browsers or
    // in the EHR. See journal/decisions/keys-and-tls.md.
    pub own_certificate: Option<OwnCertificate>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OwnCertificate {
    pub chain: PathBuf,
    pub key: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hub {
    #[serde(rename = "format")]
    _format: IgnoredAny,
    pub hub: NonZero<u8>,
    pub listen: SocketAddr,
    #[serde(with = "humantime_serde")]
    pub lease: Duration,
    pub site_quota_mib: Option<NonZero<u32>>,
    pub site_reserve_mib: Option<u32>,
    // Off by default. After every cold start, hubs then serve nothing until all hospitals are
    // heard, and rely on neither keepers nor witnesses to show that no disk was rolled back. That gain was
    // not measured: the check of the promises never ran with it. It is off because one dead
    // hospital would stop all predictions whenever the hubs restart. Turn it on if a hub's /dev/shm
    // might be restored together with its disk. See
    // journal/bugs/rollback_in_place_serves_fenced_patient.md.
    #[serde(default)]
    pub wait_for_all_sites: bool,
    #[serde(default, deserialize_with = "groups_of_sites")]
    pub fail_together: Vec<Vec<tamsin_protocol::SiteId>>,
    // Unset by default, so that the leader goes by the speed of its line. At 0 the other hubs carry nearly
    // every base, which relieves the leader's line most, but adds a round trip to each single erasure. Set it
    // if that line is metered or shared. See journal/decisions/the-round-of-bases.md.
    pub list_covers_from_kib: Option<u32>,
    pub founding: Founding,
    pub ledger: Backend,
    pub https: Https,
}

/// Reads lists of names such as `site-3`.
fn groups_of_sites<'de, D: serde::Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<Vec<tamsin_protocol::SiteId>>, D::Error> {
    let parse = |name: String| name.parse().map_err(serde::de::Error::custom);
    let groups = Vec::<Vec<String>>::deserialize(deserializer)?.into_iter();
    groups
        .map(|group| group.into_iter().map(parse).collect())
        .collect()
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founding {
    pub learner: String,
    pub seed: u64,
    pub shards: u32,
    pub slices: u32,
    pub budget: tamsin_protocol::Budget,
    pub base: Option<String>,
}

/// The files of earlier releases lack the setting, and some of those releases stored such ids.
pub fn default_rewritten_ids() -> bool {
    true
}

/// The files of earlier releases lack the setting, and those releases stored ids of up to 128 bytes.
pub fn default_padded_id_width() -> u8 {
    128
}

fn default_at_risk_after() -> Duration {
    2 * DAY
}

fn default_approval_window() -> Duration {
    DAY
}

fn default_scopes() -> Vec<String> {
    vec!["profile".into()]
}

fn default_id_claim() -> String {
    "sub".into()
}

fn default_session_lifetime() -> Duration {
    DAY / 3
}

fn default_certificate_lifetime() -> Duration {
    90 * DAY
}

impl Site {
    pub fn check(&self, hubs: usize) -> Result<(), Error> {
        check_hubs(&self.hubs, hubs)?;
        require(
            self.min_serving_share
                .is_none_or(|share| (0.0..=1.0).contains(&share)),
            "min_serving_share must be from 0 to 1",
        )?;
        if let Some(oidc) = &self.oidc {
            check_duration("session_lifetime", oidc.session_lifetime, SESSION_LIFETIMES)?;
        }
        check_lease(self.lease)
            .and(self.training.layout.map_or(Ok(()), check_layout))
            .and(self.https.check())
    }
}

impl Hub {
    pub fn layout(&self) -> Layout {
        Layout {
            shards: self.founding.shards,
            slices: self.founding.slices,
        }
    }

    pub fn check(&self, hubs: usize) -> Result<(), Error> {
        let numbered = match &self.ledger {
            Backend::Embedded => (1, 1),
            Backend::Member(member) => (member.hub, member.members.len()),
            Backend::External(external) => {
                check_endpoints(&external.endpoints)?;
                (external.hub, external.hubs.into())
            }
        };
        let hub = self.hub.get();
        require(
            numbered == (hub, hubs),
            format_args!("[ledger] must describe hub {hub} of {hubs}"),
        )?;
        check_lease(self.lease)
            .and(check_layout(self.layout()))
            .and(self.https.check())
    }
}

impl Https {
    fn check(&self) -> Result<(), Error> {
        check_duration(
            "certificate_lifetime",
            self.certificate_lifetime,
            CERTIFICATE_LIFETIMES,
        )
    }
}

pub fn check_hubs(addresses: &[String], trusted: usize) -> Result<(), Error> {
    require(
        addresses.len() == trusted,
        format_args!("`hubs` must list the {trusted} of trust.json"),
    )?;
    addresses.iter().try_for_each(|hub| {
        let has_port = hub
            .rsplit_once(':')
            .is_some_and(|(_, port)| port.parse::<u16>().is_ok());
        require(
            has_port,
            format_args!("the hub address {hub:?} must have the form host:port"),
        )
    })
}

pub fn check_lease(lease: Duration) -> Result<(), Error> {
    check_duration("the lease", lease, LEASES)
}

pub fn check_layout(layout: Layout) -> Result<(), Error> {
    let (shards, slices) = (Layout::SHARDS_MAX, Layout::SLICES_MAX);
    require(
        layout.is_possible(),
        format_args!(
            "shards and slices must be at least 1, with at most {shards} shards and {slices} \
             slices in all"
        ),
    )
}

pub fn check_endpoints(endpoints: &[String]) -> Result<(), Error> {
    let is_url = |url: &String| {
        ["http://", "https://"]
            .iter()
            .any(|scheme| url.starts_with(scheme))
    };
    require(
        !endpoints.is_empty() && endpoints.iter().all(is_url),
        "name etcd by its client URLs, such as https://etcd-1.example.org:2379",
    )
}

fn check_duration(
    what: &str,
    value: Duration,
    range: RangeInclusive<Duration>,
) -> Result<(), Error> {
    let (least, most) = (
        format_duration(*range.start()),
        format_duration(*range.end()),
    );
    require(
        range.contains(&value),
        format_args!("{what} must be from {least} to {most}"),
    )
}

/// What each site may add to the ledger. An operator who lowers the daily quota wants a tight bound,
/// so there is then no reserve unless the settings name one.
pub fn allowance(quota_mib: Option<NonZero<u32>>, reserve_mib: Option<u32>) -> Allowance {
    let default = Allowance::DEFAULT;
    let daily_bytes = quota_mib.map_or(default.daily_bytes, |mib| u64::from(mib.get()) << 20);
    let reserve_bytes = match reserve_mib {
        Some(mib) => u64::from(mib) << 20,
        None if daily_bytes < default.daily_bytes => 0,
        None => default.reserve_bytes,
    };
    Allowance {
        daily_bytes,
        reserve_bytes,
    }
}
