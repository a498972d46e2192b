//! Every route of a site, and who may call it.

mod asking;
mod cds;
mod charts;
mod decisions;
pub mod drafts;
mod erasure_lists;
pub mod erasures;
mod export;
mod export_lines;
mod inputs;
mod lease;
mod lineage;
mod links;
mod lists;
pub mod lost_lines;
mod members;
mod model;
mod predict;
mod preview;
mod proof;
mod proposals;
mod records;
mod recovery;
pub mod registries;
pub mod retention;
mod scoring;
mod search;
mod standby;
pub mod status;
mod stays;
mod systems;
mod trail;
mod workers;

use tamsin_node::access::Role::{Admin, Audit, Erase, Index, Load, Predict};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::app::App;
use crate::lane::Lane;

/// Any valid token.
const ANYONE: &[tamsin_node::access::Role] = &[Predict, Load, Index, Erase, Audit];

/// A lane for these roles that takes so many requests at a time, and its routes.
macro_rules! lane {
    ($roles:expr, $max_requests:literal => $($module:ident::$handler:ident),+) => {(
        Lane::new($roles, $max_requests),
        OpenApiRouter::new()$(.routes(routes!($module::$handler)))+,
    )};
}

/// The lanes, and the routes in each. An admin may call them all.
pub fn lanes() -> Vec<(Lane, OpenApiRouter<App>)> {
    vec![
        lane!(&[Predict], 2048 => predict::predict, cds::sepsis_risk),
        lane!(&[Predict], 64 => predict::predict_batch),
        lane!(&[Load], 256 => records::load, records::load_stays, systems::use_systems),
        lane!(&[Load, Index, Erase], 256 => links::link, charts::assert_charts, links::withdraw),
        // A storm may come as thousands of single requests, each waiting to be complete.
        lane!(&[Erase], 8192 => asking::erase, erasure_lists::send_erasure_list),
        lane!(&[Erase], 256 => preview::preview, drafts::approve, drafts::cancel),
        lane!(&[Erase], 256 => stays::erase_stays, stays::preview_stays),
        lane!(&[Erase], 4 => retention::preview_retention, retention::set_retention),
        lane!(&[Erase, Audit], 16 => retention::retention, retention::batch_contents),
        lane!(&[Erase], 4 => decisions::approve_many, decisions::cancel_many),
        lane!(&[Erase, Audit], 2048 =>
            erasures::list, erasures::addenda, erasures::erasure, erasures::lookup, preview::find,
            erasure_lists::erasure_list, erasure_lists::erasures_of_list,
            drafts::list, drafts::draft,
            records::placements, records::missing,
            lineage::version, lineage::contribution, lineage::shards, lineage::chain,
            model::model, status::network
        ),
        lane!(&[Erase, Audit], 16 => lists::read, search::search),
        lane!(&[Erase], 4 => registries::send_list, registries::name_departures),
        lane!(&[Erase], 16 => registries::decide_departures),
        lane!(&[Erase, Audit], 16 => registries::list_registries, registries::list_departures),
        lane!(&[Admin], 16 => members::invite, members::remove, systems::declare),
        lane!(&[Erase, Audit], 256 =>
            proof::certificate, proof::printable, proof::holders,
            proof::head, proof::entry, proof::keys
        ),
        lane!(&[Erase, Audit], 16 => proof::certificates),
        lane!(&[Erase, Audit], 4 => lost_lines::list_lost),
        lane!(&[Erase], 4 => lost_lines::decide_lost),
        lane!(&[Admin], 16 => recovery::consent, records::write_off, records::name_known, workers::write_off),
        lane!(&[Admin], 4 => model::propose, model::abandon, model::switch, scoring::note_score),
        lane!(&[Admin], 2 => scoring::try_candidate, scoring::try_weights),
        lane!(&[Admin], 2 => standby::check_standby, inputs::clear_inputs),
        lane!(&[Admin], 16 => proposals::approve, proposals::withdraw, lease::change),
        lane!(&[Erase, Audit], 16 => proposals::list, proposals::proposal),
        lane!(&[Erase, Audit], 4 => export::export, trail::export),
        lane!(&[Erase, Audit], 256 => trail::latest, trail::people),
        lane!(&[Audit], 4 => proof::audit),
        lane!(ANYONE, 64 => systems::list, records::columns),
        lane!(ANYONE, 256 => status::status, status::identity, status::scrape),
    ]
}

/// The routes that need no token. They say nothing of any patient.
pub fn public() -> OpenApiRouter<App> {
    OpenApiRouter::new()
        .routes(routes!(status::health))
        .routes(routes!(status::readiness))
        .routes(routes!(cds::discover))
}
