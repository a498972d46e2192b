//! The table of targets, by name.

mod folders;
mod messages;
mod models;
mod records;

use crate::Setup;

/// Every target, by name, and how many mutations it gets in about a second of `cargo test`.
pub const TARGETS: &[(&str, Setup, u64)] = &[
    ("csv", records::csv, 30_000),
    // It exhausts memory now and then, so its mutations go to a real site, where a Parquet sandbox
    // takes the blow.
    ("parquet", records::parquet, 0),
    ("psv", records::psv, 1_000),
    ("question", records::question, 30_000),
    ("fhir-export", records::fhir_export, 1_000),
    ("fhir-labels", records::fhir_labels, 1_000),
    ("fhir-mapping", records::fhir_mapping, 1_000),
    ("features", models::features, 1_000),
    ("mlp-settings", || models::settings("mlp"), 1_000),
    ("mlp-contribution", || models::contribution("mlp"), 1_000),
    ("ridge-settings", || models::settings("ridge"), 300),
    ("ridge-contribution", || models::contribution("ridge"), 100),
    ("trees-settings", || models::settings("trees"), 300),
    ("onnx", models::onnx, 30_000),
    ("to-hub", messages::to_hub, 3_000),
    ("to-site", messages::to_site, 3_000),
    ("ledger-entry", messages::entry, 10_000),
    ("certificate", messages::certificate, 1_000),
    ("invitation", folders::invitation, 1_000),
    ("site-settings", || folders::file("site-1/site.toml"), 1_000),
    ("hub-settings", || folders::file("hub-1/hub.toml"), 1_000),
    ("access-list", || folders::file("site-1/access.toml"), 1_000),
    ("trust", || folders::file("site-1/trust.json"), 1_000),
    (
        "checksums",
        || folders::file("site-1/checksums.json"),
        1_000,
    ),
];
