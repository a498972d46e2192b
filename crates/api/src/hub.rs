//! A hub's health and metrics. They hold only totals, so they need no token.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::routing::get;
use tamsin_hub::{Health, Hub};
use tamsin_node::HubConfig;
use tokio::net::TcpListener;

use crate::metrics::Scrape;
use crate::problem::{Refusal, Result};
use crate::{routes, server};

type Watched = State<Arc<(Hub, HubConfig)>>;

/// Serves `/healthz`, `/readyz` and `/metrics` for a hub.
pub async fn serve_hub(listener: TcpListener, hub: Hub, config: &HubConfig) -> ! {
    let router = Router::new()
        .route("/healthz", get(routes::status::health))
        .route("/readyz", get(readiness))
        .route("/metrics", get(scrape))
        .with_state(Arc::new((hub, config.clone())));
    server::serve(listener, &config.tls, router).await
}

/// A hub is ready when it could lead: it has read the whole ledger, and votes in a quorum.
async fn readiness(State(watched): Watched) -> Result<&'static str> {
    let (hub, config) = &*watched;
    match health_of(hub)? {
        Health {
            caught_up: false, ..
        } => Err(unavailable("this hub has not caught up with the ledger")),
        Health { halted: true, .. } => Err(unavailable(
            "the ledger was rolled back, and is not yet recovered",
        )),
        health if 2 * health.hubs_voting as usize <= config.trust.hubs.len() => {
            Err(unavailable("no quorum is voting"))
        }
        Health { voting: false, .. } => Err(unavailable(
            "this hub is catching up with the others, and does not vote yet",
        )),
        Health {
            is_fresh: false, ..
        } => Err(unavailable(
            "this hub has not heard from the ledger for some seconds",
        )),
        _ => Ok("ready\n"),
    }
}

async fn scrape(State(watched): Watched) -> Result<Scrape> {
    let (hub, config) = &*watched;
    let health = health_of(hub)?;
    let mut scrape = Scrape::new(
        [&config.data_dir],
        config.trust.hubs.len(),
        Some(health.hubs_voting),
    );
    scrape.gauge("leading", "Whether this hub leads", health.leading);
    scrape.gauge(
        "halted",
        "Whether the ledger was found rolled back and is not yet recovered",
        health.halted,
    );
    scrape.gauge(
        "ledger_last_index",
        "Entries of the ledger that this hub has read",
        health.log_index,
    );
    let integrity = health.integrity;
    scrape.gauge(
        "ledger_damaged",
        "Whether this hub's archive has damage that is not yet repaired",
        integrity.damaged,
    );
    scrape.counter(
        "ledger_scrubs",
        "Times that this hub has verified its whole archive",
        integrity.passes,
    );
    scrape.counter(
        "ledger_repairs",
        "Segments of this hub's archive that were repaired from other hubs",
        integrity.repairs,
    );
    // Part of the ledger would show erasures as open that were complete long ago.
    if health.caught_up {
        scrape.backlog(&health.backlog);
    }
    if let Some(keepers) = &health.keepers {
        scrape.keepers(keepers);
    }
    scrape.real_gauge(
        "longest_step_seconds",
        "The longest time in the last minute or two for which this hub was too busy to hear a site",
        health.longest_step.as_secs_f64(),
    );
    scrape.lagging_sites(&health.lagging_sites);
    Ok(scrape)
}

fn health_of(hub: &Hub) -> Result<Health> {
    hub.health()
        .ok_or_else(|| unavailable("this hub is starting, stopping or stuck"))
}

fn unavailable(reason: &str) -> Refusal {
    tamsin_site::Error::unavailable(reason).into()
}
