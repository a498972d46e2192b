//! The privacy office's console. Its files are public and built into the binary; all that it shows,
//! it asks the guarded routes for.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS,
};
use axum::response::Redirect;
use axum::routing::get;
use base64::prelude::{BASE64_STANDARD, Engine};
use sha2::{Digest, Sha256};

const PAGE: &str = "text/html; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

/// A file's name under `/console/`, its media type and its text.
macro_rules! embed {
    ($name:literal, $media_type:expr) => {
        (
            $name,
            $media_type,
            include_str!(concat!("../console/", $name)),
        )
    };
}

const FILES: &[(&str, &str, &str)] = &[
    ("", PAGE, include_str!("../console/index.html")),
    embed!("console.css", "text/css; charset=utf-8"),
    embed!("icon.svg", "image/svg+xml"),
    embed!("addenda.js", SCRIPT),
    embed!("chain.js", SCRIPT),
    embed!("dom.js", SCRIPT),
    embed!("draft.js", SCRIPT),
    embed!("drafts.js", SCRIPT),
    embed!("many-drafts.js", SCRIPT),
    embed!("erase.js", SCRIPT),
    embed!("erasure.js", SCRIPT),
    embed!("exporter.js", SCRIPT),
    embed!("follow.js", SCRIPT),
    embed!("list.js", SCRIPT),
    embed!("main.js", SCRIPT),
    embed!("network.js", SCRIPT),
    embed!("reach.js", SCRIPT),
    embed!("receipts.js", SCRIPT),
    embed!("registries.js", SCRIPT),
    embed!("requests.js", SCRIPT),
    embed!("retention.js", SCRIPT),
    embed!("search.js", SCRIPT),
    embed!("sign-in.js", SCRIPT),
    embed!("site.js", SCRIPT),
    embed!("stay.js", SCRIPT),
    embed!("trail.js", SCRIPT),
    embed!("typed.js", SCRIPT),
];

/// Nothing from elsewhere, no framing, and nothing inline but the style of the printable
/// certificate.
fn policy() -> String {
    let print_style = BASE64_STANDARD.encode(Sha256::digest(tamsin_proof::PRINT_STYLE));
    format!(
        "default-src 'none'; script-src 'self'; style-src 'self' 'sha256-{print_style}'; img-src 'self'; \
         connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    )
}

pub fn routes() -> Router {
    let to_console = || get(async || Redirect::temporary("/console/"));
    let mut router = Router::new()
        .route("/", to_console())
        .route("/console", to_console());
    for &(name, media_type, text) in FILES {
        let headers = [
            (CONTENT_TYPE, media_type),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (REFERRER_POLICY, "no-referrer"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router = router.route(
            &format!("/console/{name}"),
            get((headers, [(CONTENT_SECURITY_POLICY, policy())], text)),
        );
    }
    router
}
