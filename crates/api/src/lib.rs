//! A node's HTTP interface: routes, console, metrics and webhooks.
//!
//! A request passes the `server` (TLS, connections), `admission` (token or `sign_in`, role, a place
//! in its `lane`), its route's `contract`, `extract` (a bounded, checked body) and one of the
//! `routes`, which asks the [`Site`]. Any of them may answer with a `problem`.

mod admission;
mod app;
mod askers;
mod authors;
mod console;
mod contract;
mod deposits;
mod error;
mod extract;
mod fetches;
mod grounds;
mod hospitals;
mod hub;
mod lane;
mod list_looks;
mod memory;
mod metrics;
mod openapi;
mod outbound;
mod own_hospital;
mod pace;
mod parquet_sandbox;
mod period;
mod piece_sizes;
mod plausibility;
mod pools;
mod problem;
mod reach;
mod reference;
mod repoll;
mod retrieval;
mod review;
mod routes;
mod schemas;
mod server;
mod sign_in;
mod spreadsheet;
mod standby;
mod tries;
mod warnings;
mod webhook;
mod workflows;

use std::sync::Arc;

use app::AppState;
use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::from_fn_with_state;
use axum::routing::get;
pub use error::Error;
pub use hub::serve_hub;
pub use memory::share_freed_memory;
pub use parquet_sandbox::parquet_sandbox;
pub use server::listen;
use sign_in::SignIn;
use tamsin_fhir::Mapping;
use tamsin_office::{Office, Owner};
use tamsin_records::Columns;
use tamsin_site::{Site, trail_disks};
use tokio::net::TcpListener;

/// Connects an [opened](Site::open) site to the hubs, serves its clients and delivers its webhooks. Returns only if it cannot start.
pub async fn serve(listener: TcpListener, site: Site) -> Result<(), Error> {
    let columns = Columns::with_further(&site.config().trust.terms.columns)?;
    let mapping = Mapping::of_site(&site.config().folder, &columns)?;
    let config = site.config();
    // The hubs must hear of an unchecked trail with the site's first word. Other starts need not wait for the trail.
    let opens_trail_first = site.with_rules(|rules| rules.must_open_trail_first()).await;
    let opens_trail_first = opens_trail_first.unwrap_or(true);
    if !opens_trail_first {
        site.connect();
    }
    let owner = Owner::of(config.signing_key.verifying_key().as_bytes());
    let office =
        Office::open(&trail_disks(config), owner, config.approval).map_err(Error::Thread)?;
    office.note_start(site.was_restored());
    let opened = office.opened();
    _ = site
        .with_rules(move |rules| rules.trail_opened(opened))
        .await;
    if opens_trail_first {
        site.connect();
    }
    let sign_in =
        (config.oidc.as_ref()).map(|settings| SignIn::new(config, settings, office.clone()));
    let app = Arc::new(AppState {
        sign_in: sign_in.transpose()?.map(Arc::new),
        deposits: deposits::Deposits::new(site.clone(), office.clone()),
        office,
        waiting_links: Default::default(),
        link_fetches: Default::default(),
        implausible_records: Default::default(),
        list_looks: Default::default(),
        list_turn: Default::default(),
        retention: Default::default(),
        returned_stays: Default::default(),
        trail_place: Default::default(),
        trail_marks: Default::default(),
        site,
        columns,
        mapping,
        requests: Default::default(),
        standby_answers: Default::default(),
        webhook_trouble: Default::default(),
    });
    let config = app.site.config();
    if let Some(settings) = &config.webhook {
        tokio::spawn(webhook::Notifier::new(&app, settings)?.run());
    }
    tokio::spawn(routes::drafts::watch_links(app.clone()));
    tokio::spawn(standby::keep_trail(app.clone()));
    tokio::spawn(plausibility::watch(app.clone()));
    tokio::spawn(routes::retention::enforce(app.clone()));
    tokio::spawn(workflows::follower::run(app.clone()));
    tokio::spawn(workflows::returned_stays::watch(app.clone()));
    if let Some(reads) = app.site.take_trail_reads() {
        tokio::spawn(routes::lost_lines::read_for_check(app.clone(), reads));
    }

    let mut router = Router::from(routes::public()).route_layer(from_fn_with_state(
        app.requests.clone(),
        metrics::time_request,
    ));
    for (lane, routes) in routes::lanes() {
        let routes = routes.route_layer(from_fn_with_state(app.clone(), workflows::gate::hold));
        router = router.merge(admission::guard(lane, app.clone(), contract::bind(routes)));
    }
    let document = bytes::Bytes::from(openapi::document());
    let router = router
        .with_state(app.clone())
        .route(
            "/openapi.json",
            get(([(CONTENT_TYPE, "application/json")], document)),
        )
        .merge(console::routes())
        .merge(sign_in::routes(app.sign_in.clone()));
    server::serve(listener, &config.tls, router).await
}
