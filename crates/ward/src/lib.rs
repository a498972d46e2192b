//! Follows a hospital's HL7 v2 feed, scores each bed through its site, and alerts.
//!
//! A message passes the `listener`, is read by `hl7`, and is appended by the `census` to its
//! patient's file. Then `intake` acknowledges it. The `rounds` send the changed stay to the site,
//! `alerts` compares the answer with the threshold, and the `routes` show the `board`.
//!
//! The ward is an ordinary client of its site, and nothing here reaches the model. It follows the
//! `erasures`, keeps a record of `looks`, and raises `alarms` about itself.

mod alarms;
mod alerting;
mod alerts;
mod board;
mod census;
mod erasures;
mod event;
mod files;
mod forgetting;
mod hl7;
mod intake;
mod listener;
mod looks;
mod metrics;
mod mllp;
mod monitors;
mod patient;
mod readings;
mod registration;
mod rounds;
mod routes;
mod score;
mod scores;
pub mod shapes;
mod state;
pub mod synthetic;
#[cfg(test)]
mod tests;
mod visits;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
pub use ipnet::IpNet;
use jiff::tz::TimeZone;
use tamsin_api::serving::{Portal, Receiver, SignIn};
use tamsin_client::Client;
use tamsin_fhir::Mapping;
use tamsin_node::SiteConfig;
use tamsin_node::access::Role;
use tokio::net::TcpListener;
use tokio::sync::Notify;
use tokio::task::JoinSet;

pub use crate::alarms::Silence;
use crate::alarms::Watch;
use crate::census::Census;
use crate::event::{MINUTE, Millis, now};
use crate::hl7::message::Reader;
use crate::listener::Door;
use crate::looks::Looks;
use crate::routes::App;
use crate::scores::Scores;
use crate::shapes::Feed;
use crate::state::{State, Ward};

/// How many stays are with the site at a time.
const SCORERS: usize = 8;
/// A sender queues its messages while the ward is off, but may give up on a longer wait than this.
const ABSENCE_MAX: Millis = 15 * MINUTE;
const ANSWER_LIMIT: Duration = Duration::from_secs(10);

/// What a ward runs with.
pub struct Settings {
    /// The folder of the stays in progress.
    pub data: PathBuf,
    /// Where the feed connects.
    pub listen: SocketAddr,
    /// The addresses that may send, or none to admit any.
    pub senders: Vec<IpNet>,
    /// The authorities of the senders' certificates, if the feed must use TLS.
    pub sender_ca: Option<PathBuf>,
    /// Where the page is served.
    pub page: SocketAddr,
    /// Where browsers find the page, which an identity provider must know.
    pub page_url: String,
    /// The site's settings, for its certificate, tokens and identity provider.
    pub config: SiteConfig,
    /// A client that has the roles `predict` and `load`.
    pub site: Client,
    /// The hospital's codes and units.
    pub mapping: Mapping,
    /// The zone of times that state none.
    pub zone: TimeZone,
    /// How long the feed may be silent.
    pub silences: Vec<Silence>,
    /// Where alerts go.
    pub webhook: Option<Receiver>,
    /// How long a stay raises no alert after one, or after a snooze.
    pub snooze: Duration,
    /// How long a stay is kept after its end.
    pub keep: Duration,
}

/// Runs a ward. Returns only if it cannot go on.
pub async fn serve(settings: Settings) -> Result<()> {
    let config = &settings.config;
    let door = Door::new(
        settings.listen,
        settings.senders,
        settings.sender_ca.as_deref(),
        &config.tls.config,
    )?;
    let mapping = Arc::new(settings.mapping);
    let census = Census::open(&settings.data, mapping.clone(), ABSENCE_MAX)
        .with_context(|| format!("cannot keep stays in {}", settings.data.display()))?;
    let looks = Arc::new(Looks::open(settings.data.join("looks"), &config.secret)?);
    let portal = Portal {
        name: format!("{}-ward", config.id),
        url: settings.page_url,
        roles: &[Role::Ward],
        register: looks.clone(),
    };
    let sign_in = config
        .oidc
        .as_ref()
        .map(|oidc| SignIn::new(config, oidc, portal));
    let sign_in = sign_in.transpose()?.map(Arc::new);
    let bind = async |address, flag| {
        TcpListener::bind(address)
            .await
            .with_context(|| format!("cannot listen on {address}, which {flag} sets"))
    };
    let feed_port = bind(settings.listen, "--listen").await?;
    let page_port = bind(settings.page, "--page").await?;
    tracing::info!(feed = %feed_port.local_addr()?, page = %format_args!("https://{}", page_port.local_addr()?), patients = census.patients().len(), "the ward is listening");

    let (mut scores, mut feed) = (Scores::default(), Feed::default());
    for (&key, patient) in census.patients() {
        scores.note_change(key, Instant::now());
        feed.last_saved_at = feed.last_saved_at.max(Some(board::shown(patient.heard)));
    }
    // Admissions may go on arriving while the results have stopped.
    let values = census.patients().values().filter_map(|it| it.value_heard);
    let saved = feed.last_saved_at.map(|time| time.0.cast_signed());
    let heard = values.max().or(saved).unwrap_or_else(now);
    let reader = Arc::new(Reader {
        mapping: mapping.clone(),
        zone: settings.zone,
    });
    let ward = Arc::new(Ward {
        state: Mutex::new(State {
            census,
            scores,
            feed,
            watch: Watch::new(settings.silences, heard),
            alerts: 0,
            mapping,
        }),
        stay_changed: Notify::new(),
        alert_raised: Notify::new(),
        has_webhook: settings.webhook.is_some(),
        snooze: settings.snooze.as_millis() as Millis,
    });

    let mut tasks = JoinSet::new();
    tasks.spawn(listener::serve(feed_port, door, ward.clone(), reader));
    tasks.spawn(rounds::forget(
        ward.clone(),
        settings.keep.as_millis() as Millis,
    ));
    let site = settings.site.with_timeout(ANSWER_LIMIT);
    for _ in 0..SCORERS {
        tasks.spawn(rounds::score(ward.clone(), site.clone()));
    }
    tasks.spawn(erasures::follow(ward.clone(), site));
    let receiver = settings.webhook.map(Arc::new);
    tasks.spawn(rounds::announce(ward.clone(), receiver.clone()));
    if let Some(receiver) = receiver {
        tasks.spawn(alerts::deliver(ward.clone(), receiver));
    }
    let gate = config.access.clone();
    let router = routes::router(App {
        ward,
        gate,
        sign_in,
        looks,
    });
    // A ward that has stopped scoring or alerting must not go on looking well.
    tokio::select! {
        never = tamsin_api::serving::serve(page_port, &config.tls.config, router) => never,
        ended = tasks.join_next() => bail!("a part of the ward has stopped: {ended:?}"),
    }
}
