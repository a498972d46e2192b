//! Every route of a site, and who may call it.

mod cds;
pub mod erasures;
mod export;
mod lineage;
mod members;
mod model;
mod predict;
mod proof;
mod records;
mod recovery;
pub mod status;

use tamsin_node::access::Role::{Admin, Audit, Erase, Load, Predict};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::app::App;
use crate::lane::Lane;

/// Any valid token.
const ANYONE: &[tamsin_node::access::Role] = &[Predict, Load, Erase, Audit];

/// The lanes, and the routes in each. An admin may call them all.
pub fn lanes() -> Vec<(Lane, OpenApiRouter<App>)> {
    let group = OpenApiRouter::new;
    vec![
        (
            Lane::new(&[Predict], 2048),
            group()
                .routes(routes!(predict::predict))
                .routes(routes!(cds::sepsis_risk)),
        ),
        (
            Lane::new(&[Predict], 64),
            group().routes(routes!(predict::predict_batch)),
        ),
        (
            Lane::new(&[Load], 256),
            group().routes(routes!(records::load)),
        ),
        // A storm may come as thousands of single requests, each waiting to be complete.
        (
            Lane::new(&[Erase], 8192),
            group().routes(routes!(erasures::erase)),
        ),
        (
            Lane::new(&[Erase, Audit], 2048),
            group()
                .routes(routes!(erasures::list))
                .routes(routes!(erasures::erasure))
                .routes(routes!(erasures::lookup))
                .routes(routes!(erasures::preview))
                .routes(routes!(records::placements))
                .routes(routes!(records::missing))
                .routes(routes!(model::model))
                .routes(routes!(lineage::version))
                .routes(routes!(lineage::contribution))
                .routes(routes!(lineage::shards))
                .routes(routes!(lineage::chain))
                .routes(routes!(status::network)),
        ),
        (
            Lane::new(&[Admin], 16),
            group()
                .routes(routes!(members::invite))
                .routes(routes!(members::remove)),
        ),
        (
            Lane::new(&[Erase, Audit], 256),
            group()
                .routes(routes!(proof::certificate))
                .routes(routes!(proof::printable))
                .routes(routes!(proof::head))
                .routes(routes!(proof::entry))
                .routes(routes!(proof::keys)),
        ),
        (
            Lane::new(&[Admin], 16),
            group()
                .routes(routes!(recovery::consent))
                .routes(routes!(records::write_off)),
        ),
        (
            Lane::new(&[Admin], 4),
            group()
                .routes(routes!(model::propose, model::abandon))
                .routes(routes!(model::switch)),
        ),
        (
            Lane::new(&[Erase, Audit], 4),
            group().routes(routes!(export::export)),
        ),
        (
            Lane::new(&[Audit], 4),
            group().routes(routes!(proof::audit)),
        ),
        (
            Lane::new(ANYONE, 256),
            group()
                .routes(routes!(status::status))
                .routes(routes!(status::identity))
                .routes(routes!(status::scrape)),
        ),
    ]
}

/// The routes that need no token. They say nothing of any patient.
pub fn public() -> OpenApiRouter<App> {
    OpenApiRouter::new()
        .routes(routes!(status::health))
        .routes(routes!(status::readiness))
        .routes(routes!(cds::discover))
}
