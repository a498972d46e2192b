//! How a site calls the hospital's own services: its webhook receiver and its identity provider.

use std::path::Path;
use std::time::Duration;

use reqwest::{Certificate, Client, Url};

const SYSTEM_AUTHORITIES: &str = "/etc/ssl/certs/ca-certificates.crt";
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
        let file = folder.join(ca.unwrap_or(Path::new(SYSTEM_AUTHORITIES)));
        let unusable = |reason: String| format!("{}: {reason}", file.display());
        let pem = std::fs::read(&file).map_err(|error| unusable(error.to_string()))?;
        client = Certificate::from_pem_bundle(&pem)
            .map_err(|error| unusable(error.to_string()))?
            .into_iter()
            .fold(client, reqwest::ClientBuilder::add_root_certificate)
            .https_only(true);
    } else {
        client = client.no_proxy();
    }
    client.build().map_err(|error| error.to_string())
}

/// Whether nobody on the network can read or change what goes to `url`.
pub fn is_private_enough(url: &Url) -> bool {
    url.scheme() == "https"
        || url.scheme() == "http"
            && matches!(url.host_str(), Some("localhost" | "127.0.0.1" | "[::1]"))
}
