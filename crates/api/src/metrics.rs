//! Prometheus metrics. Labels are routes as written in the code and statuses, so no id can get into
//! one.

use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::time::Instant;

use axum::extract::{MatchedPath, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use prometheus_client::encoding::{EncodeLabelSet, text};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::{Metric, Registry};
use rustix::fs::StatVfs;
use tamsin_node::release;
use tamsin_protocol::SiteId;
use tamsin_protocol::overview::{Backlog, Keepers};

pub const MEDIA_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

const BUCKETS_SECONDS: [f64; 12] = [
    0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.5, 1.0, 5.0, 30.0,
];

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct Outcome {
    route: String,
    status: u16,
}

/// How many requests were answered, and how quickly.
#[derive(Clone)]
pub struct Requests(Family<Outcome, Histogram, fn() -> Histogram>);

impl Default for Requests {
    fn default() -> Self {
        Self(Family::new_with_constructor(|| {
            Histogram::new(BUCKETS_SECONDS)
        }))
    }
}

impl Requests {
    /// Counts a request whose head arrived at `start`, and whose reply is ready now.
    pub fn count(&self, route: &MatchedPath, response: &Response, start: Instant) {
        let outcome = Outcome {
            route: route.as_str().into(),
            status: response.status().as_u16(),
        };
        let seconds = start.elapsed().as_secs_f64();
        self.0.get_or_create(&outcome).observe(seconds);
    }
}

/// Counts the requests of a route that needs no token. [`admission`](crate::admission) counts the
/// others.
pub async fn time_request(
    State(requests): State<Requests>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let start = Instant::now();
    let response = next.run(request).await;
    requests.count(&route, &response, start);
    response
}

/// One reply to Prometheus. It is put together when asked for, so no value in it can be stale.
pub struct Scrape(Registry);

impl Scrape {
    /// Starts with what every node reports. `folders` are those that it writes to.
    pub fn new<'a>(
        folders: impl IntoIterator<Item = &'a PathBuf>,
        hubs: usize,
        hubs_voting: Option<u32>,
    ) -> Self {
        let mut scrape = Self(Registry::with_prefix("tamsin"));
        let labels = [
            ("version", release::VERSION.to_owned()),
            ("wire_format", release::WIRE_FORMAT.to_string()),
            ("vocabulary", release::VOCABULARY.to_string()),
            ("folder_format", release::FOLDER_FORMAT.to_string()),
        ];
        scrape.add("build", "What the node runs", Info::new(labels));
        scrape.gauge("hubs", "Hubs in the federation", hubs as u64);
        if let Some(voting) = hubs_voting {
            scrape.gauge(
                "hubs_voting",
                "Hubs that are up, caught up and voting",
                voting,
            );
        }
        let share_free = |disk: &StatVfs| disk.f_bavail as f64 / disk.f_blocks.max(1) as f64;
        let disks = folders.into_iter().flat_map(rustix::fs::statvfs);
        if let Some(disk) = disks.min_by(|a, b| share_free(a).total_cmp(&share_free(b))) {
            scrape.gauge(
                "disk_size_bytes",
                "Size of the data folder's disk, or of the mirror's if that is fuller",
                disk.f_blocks * disk.f_frsize,
            );
            scrape.gauge(
                "disk_free_bytes",
                "Room left on it",
                disk.f_bavail * disk.f_frsize,
            );
        }
        scrape
    }

    /// Adds a whole number that may rise and fall.
    pub fn gauge(&mut self, name: &str, help: &str, value: impl Into<u64>) {
        let gauge = Gauge::<u64, AtomicU64>::default();
        gauge.set(value.into());
        self.add(name, help, gauge);
    }

    /// The same for a fraction.
    pub fn real_gauge(&mut self, name: &str, help: &str, value: f64) {
        let gauge = Gauge::<f64, AtomicU64>::default();
        gauge.set(value);
        self.add(name, help, gauge);
    }

    /// Adds a number that only rises.
    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.add(name, help, ConstCounter::new(value));
    }

    pub fn requests(&mut self, requests: &Requests) {
        self.add(
            "http_request_seconds",
            "Time from a request's head to its reply",
            requests.0.clone(),
        );
    }

    pub fn keepers(&mut self, keepers: &Keepers) {
        let (named, failing) = (keepers.sites.len() as u64, keepers.failing.len() as u64);
        self.gauge("keepers", "Hospitals that keep copies of the ledger", named);
        self.gauge(
            "keepers_saving",
            "Keepers that are up and save what they are sent",
            named - failing,
        );
        self.gauge(
            "keepers_quorum",
            "Keepers that must save a request before it is acknowledged",
            keepers.quorum as u64,
        );
    }

    pub fn lagging_sites(&mut self, sites: &[SiteId]) {
        let help = "Hospitals that this hub hears as leader, but that are not keeping up";
        self.gauge("sites_lagging", help, sites.len() as u64);
        let lagging = Family::<[(&str, String); 1], Gauge>::default();
        for site in sites {
            lagging.get_or_create(&[("site", site.to_string())]).set(1);
        }
        let help = "One series for each of those hospitals";
        self.add("site_lagging", help, lagging);
    }

    pub fn backlog(&mut self, backlog: &Backlog) {
        let oldest_ms = backlog.oldest_accepted_ms.map_or(0, |accepted_ms| {
            backlog.as_of_ms.saturating_sub(accepted_ms)
        });
        self.gauge(
            "erasures_open",
            "Erasures that are not complete, across the network",
            backlog.open,
        );
        self.gauge(
            "erasures_overdue",
            "Open erasures past their 72 hours",
            backlog.overdue,
        );
        self.counter(
            "addenda",
            "Holders that have ever turned up after an erasure was complete",
            backlog.addenda.into(),
        );
        self.gauge(
            "addenda_open",
            "Holders that turned up after an erasure was complete, and have yet to finish erasing",
            backlog.addenda_open,
        );
        self.gauge(
            "addenda_overdue",
            "Open addenda past their own 72 hours",
            backlog.addenda_overdue,
        );
        self.gauge(
            "oldest_open_erasure_seconds",
            "Age of the oldest open erasure",
            oldest_ms / 1000,
        );
        self.counter(
            "erasures_completed",
            "Erasures completed, across the network",
            backlog.complete,
        );
    }

    fn add(&mut self, name: &str, help: &str, metric: impl Metric) {
        self.0.register(name, help, metric);
    }
}

impl IntoResponse for Scrape {
    fn into_response(self) -> Response {
        let mut body = String::new();
        text::encode(&mut body, &self.0).expect("writing to a string cannot fail");
        ([(CONTENT_TYPE, MEDIA_TYPE)], body).into_response()
    }
}
