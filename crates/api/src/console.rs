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

const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: [(&str, &str, &str); 12] = [
    (
        "",
        "text/html; charset=utf-8",
        include_str!("../console/index.html"),
    ),
    (
        "console.css",
        "text/css; charset=utf-8",
        include_str!("../console/console.css"),
    ),
    (
        "icon.svg",
        "image/svg+xml",
        include_str!("../console/icon.svg"),
    ),
    ("chain.js", SCRIPT, include_str!("../console/chain.js")),
    ("dom.js", SCRIPT, include_str!("../console/dom.js")),
    ("erase.js", SCRIPT, include_str!("../console/erase.js")),
    ("erasure.js", SCRIPT, include_str!("../console/erasure.js")),
    ("main.js", SCRIPT, include_str!("../console/main.js")),
    ("network.js", SCRIPT, include_str!("../console/network.js")),
    (
        "registry.js",
        SCRIPT,
        include_str!("../console/registry.js"),
    ),
    (
        "requests.js",
        SCRIPT,
        include_str!("../console/requests.js"),
    ),
    ("site.js", SCRIPT, include_str!("../console/site.js")),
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
    for (name, media_type, text) in FILES {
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
