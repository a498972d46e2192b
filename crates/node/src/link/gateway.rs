//! Passing the gateways between a hospital and a hub: an HTTP proxy, and a firewall or an ingress
//! that goes by the TLS server name.
//!
//! Neither has to be trusted, because the connection's own TLS runs through them from end to end.

use std::error::Error as _;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use http::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use rustls::pki_types::ServerName;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tower_service::Service;

/// Shorter than the limit on a whole handshake, so that the log can blame a silent proxy.
const TUNNEL_LIMIT: Duration = Duration::from_secs(8);

/// Opens a connection to `address` (`host:port`), through the environment's proxy if it names one.
pub(super) async fn open(address: &str) -> io::Result<TcpStream> {
    let (proxy, exceptions) = (variable("HTTPS_PROXY"), variable("NO_PROXY"));
    match proxy_for(address, &proxy, &exceptions)? {
        None => TcpStream::connect(address).await,
        Some(proxy) => tunnel(&proxy, address).await,
    }
}

/// The server name for the handshake with `address`. TLS sends none for an IP address, so that of
/// the `peer` stands in for a host that is no DNS name.
pub(super) fn server_name(address: &str, peer: IpAddr) -> ServerName<'static> {
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    ServerName::try_from(host.to_owned()).unwrap_or(peer.into())
}

/// An environment variable that may also be written in lower case. It is empty if it is not set.
fn variable(name: &str) -> String {
    let values = [name.into(), name.to_lowercase()].map(std::env::var);
    let mut set = values.into_iter().flatten();
    set.find(|value| !value.is_empty()).unwrap_or_default()
}

fn proxy_for(address: &str, proxy: &str, exceptions: &str) -> io::Result<Option<Intercept>> {
    // A proxy would look for a loopback address on its own machine.
    let is_loopback = |socket: SocketAddr| socket.ip().is_loopback();
    if proxy.is_empty() || address.parse().is_ok_and(is_loopback) {
        return Ok(None);
    }
    // The message does not quote the variable, which may hold a password.
    let unusable =
        || io::Error::other("HTTPS_PROXY must have the form http://[USER:PASSWORD@]HOST:PORT");
    let matcher = Matcher::builder().https(proxy).no(exceptions);
    let matcher = matcher.build_strict().map_err(|_| unusable())?;
    match matcher.intercept(&destination(address)?) {
        Some(proxy) if proxy.uri().scheme_str() != Some("http") => Err(unusable()),
        chosen => Ok(chosen),
    }
}

fn destination(address: &str) -> io::Result<Uri> {
    Uri::try_from(format!("https://{address}")).map_err(io::Error::other)
}

async fn tunnel(proxy: &Intercept, address: &str) -> io::Result<TcpStream> {
    let mut tunnel = Tunnel::new(proxy.uri().clone(), HttpConnector::new());
    if let Some(credentials) = proxy.basic_auth() {
        tunnel = tunnel.with_auth(credentials.clone());
    }
    let cause = match timeout(TUNNEL_LIMIT, tunnel.call(destination(address)?)).await {
        Ok(Ok(stream)) => return Ok(stream.into_inner()),
        Ok(Err(error)) => match error.source() {
            Some(source) => format!("{error}: {source}"),
            None => error.to_string(),
        },
        Err(_) => "it did not answer in time".into(),
    };
    Err(io::Error::other(format!(
        "HTTPS_PROXY {}: {cause}; have the proxy allow CONNECT to that address, or list the host in \
         NO_PROXY",
        proxy.uri()
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hub_is_proxied_unless_it_is_excepted_or_on_a_loopback_address() {
        for (address, exceptions, is_proxied) in [
            ("hub.example:7101", "", true),
            ("[2001:db8::1]:7101", "other.example", true),
            ("hub.example:7101", "other.example, .example", false),
            ("10.1.2.3:7101", "10.0.0.0/8", false),
            ("127.0.0.1:7101", "", false),
            ("[::1]:7101", "", false),
        ] {
            let proxy = proxy_for(address, "proxy.example:3128", exceptions).unwrap();
            assert_eq!(proxy.is_some(), is_proxied, "{address}");
        }
    }

    #[test]
    fn a_proxy_that_cannot_be_used_is_not_bypassed_and_its_password_is_not_quoted() {
        for proxy in [
            "socks5://me:hunter2@proxy.example",
            "https://me:hunter2@proxy.example",
            "http://me:hunter2@proxy example",
        ] {
            let message = proxy_for("hub.example:7101", proxy, "").unwrap_err();
            let message = message.to_string();
            assert!(message.contains("HTTPS_PROXY") && !message.contains("hunter2"));
        }
    }
}
