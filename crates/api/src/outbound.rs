//! How a site calls the hospital's own services: its webhook receiver and its identity provider.

use std::path::Path;
use std::time::Duration;

use reqwest::{Certificate, Client, Url};

const REPLY_LIMIT: Duration = Duration::from_secs(15);

/// A client for the service at `url`. It trusts the authorities in the file `ca` of the site's
/// `folder`, or else the system's, and follows no redirect.
///
/// Plain HTTP is private only while it stays on this machine. So a client either speaks only HTTPS,
/// or uses no proxy.
pub fn client(url: &Url, folder: &Path, ca: Option<&Path>) -> Result<Client, String> {
    let mut client = Client::builder()
        .timeout(REPLY_LIMIT)
        .redirect(reqwest::redirect::Policy::none());
    if url.scheme() == "https" {
        let authorities = match ca {
            Some(file) => authorities_in(&folder.join(file))?,
            None => system_authorities()?,
        };
        client = authorities
            .into_iter()
            .fold(client, reqwest::ClientBuilder::add_root_certificate)
            .https_only(true);
    } else {
        client = client.no_proxy();
    }
    client.build().map_err(|error| error.to_string())
}

fn authorities_in(file: &Path) -> Result<Vec<Certificate>, String> {
    let unusable = |reason: String| format!("{}: {reason}", file.display());
    let pem = std::fs::read(file).map_err(|error| unusable(error.to_string()))?;
    Certificate::from_pem_bundle(&pem).map_err(|error| unusable(error.to_string()))
}

/// Those in `SSL_CERT_FILE` and `SSL_CERT_DIR`, or else wherever the distribution keeps them. Systems
/// hold some that cannot be parsed, and those are passed over.
fn system_authorities() -> Result<Vec<Certificate>, String> {
    let found = rustls_native_certs::load_native_certs().certs.into_iter();
    let usable = found
        .filter(|der| rustls::RootCertStore::empty().add(der.clone()).is_ok())
        .flat_map(|der| Certificate::from_der(&der));
    Some(Vec::from_iter(usable))
        .filter(|authorities| !authorities.is_empty())
        .ok_or_else(|| {
            "this system has no certificate authorities; install its package `ca-certificates`, or \
             set `ca` or SSL_CERT_FILE"
                .into()
        })
}

/// A library's own message says little ("Request failed") without the errors beneath it.
pub fn causes(error: &dyn std::error::Error) -> String {
    match error.source() {
        Some(source) => format!("{error}: {}", causes(source)),
        None => error.to_string(),
    }
}

/// Whether nobody on the network can read or change what goes to `url`.
pub fn is_private_enough(url: &Url) -> bool {
    url.scheme() == "https"
        || url.scheme() == "http"
            && matches!(url.host_str(), Some("localhost" | "127.0.0.1" | "[::1]"))
}
