//! Calls to etcd that ride out the loss of a member.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until, timeout};
use tonic::codegen::http::uri::PathAndQuery;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity};

use super::wire::Call;
use crate::Error;
use crate::settings::Pem;

/// How long one attempt has to itself. etcd drops a write that it forwarded to a dead leader
/// without a word, so waiting for an error would stall appends for far longer than the election
/// does.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
/// The pause once every member has refused outright.
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// Long enough for two elections.
const GIVE_UP_AFTER: Duration = Duration::from_secs(3);
const REPLY_BYTES_MAX: usize = 128 << 20;

/// Connections to all the members of a cluster.
#[derive(Clone)]
pub(crate) struct Client {
    channels: Arc<[Channel]>,
    /// The member to try first.
    preferred: Arc<AtomicUsize>,
    /// Changes whenever etcd is seen to have a new leader, and names the member to try first then.
    elections: watch::Sender<usize>,
    /// How much longer each attempt is waited for, in milliseconds.
    slack_ms: Arc<AtomicU64>,
}

impl Client {
    /// Connects lazily, and again whenever a connection breaks.
    pub fn new(urls: impl IntoIterator<Item = String>, pem: Option<&Pem>) -> Result<Self, Error> {
        let connect = |url: String| {
            channel(&url, pem).map_err(|error| {
                Error::Settings(format!(
                    "cannot use the etcd endpoint {url}; check it and its TLS files: {error:?}"
                ))
            })
        };
        let channels: Arc<[Channel]> = urls.into_iter().map(connect).collect::<Result<_, _>>()?;
        if channels.is_empty() {
            return Err(Error::Settings(
                "the ledger's settings must name an etcd endpoint".into(),
            ));
        }
        Ok(Self {
            channels,
            preferred: Arc::default(),
            elections: watch::Sender::default(),
            slack_ms: Arc::default(),
        })
    }

    pub fn members(&self) -> usize {
        self.channels.len()
    }

    /// Tries `member` first, now and after each election. One that has answered since may have been the leader.
    pub fn settle_on(&self, member: usize) {
        self.prefer(member);
        self.elections.send_if_modified(|home| {
            *home = member;
            false
        });
    }

    fn prefer(&self, member: usize) {
        self.preferred.store(member, Ordering::Relaxed);
    }

    /// A client on the same connections that tries `member` first.
    pub fn starting_at(&self, member: usize) -> Self {
        Self {
            preferred: Arc::new(member.into()),
            ..self.clone()
        }
    }

    /// Has each call that is under way start its round of the members again, because etcd has a new
    /// leader and has dropped whatever it had forwarded to the old one.
    pub fn repeat_pending_calls(&self) {
        self.elections.send_modify(|_| ());
    }

    /// Waits this much longer for every answer, since the members' disks are slow.
    pub fn set_slack(&self, slack: Duration) {
        (self.slack_ms).store(slack.as_millis() as u64, Ordering::Relaxed);
    }

    fn slack(&self) -> Duration {
        Duration::from_millis(self.slack_ms.load(Ordering::Relaxed))
    }

    /// Asks one member, once.
    pub async fn ask<C: Call>(
        &self,
        member: usize,
        request: C,
        limit: Duration,
    ) -> Result<C::Reply, Error> {
        let mut grpc = tonic::client::Grpc::new(self.channels[member].clone())
            .max_decoding_message_size(REPLY_BYTES_MAX);
        let call = async {
            grpc.ready().await.map_err(|error| error.to_string())?;
            let (method, codec) = (
                PathAndQuery::from_static(C::METHOD),
                tonic_prost::ProstCodec::default(),
            );
            let reply = grpc
                .unary(tonic::Request::new(request), method, codec)
                .await;
            reply
                .map(tonic::Response::into_inner)
                .map_err(|status| status.message().to_owned())
        };
        let reply = timeout(limit + self.slack(), call)
            .await
            .unwrap_or_else(|_| Err("no answer in time".into()));
        reply.map_err(|why| Error::Unavailable(format!("etcd member {}: {why}", member + 1)))
    }

    /// Asks the member that last answered, once.
    pub async fn ask_preferred<C: Call>(&self, request: C) -> Result<C::Reply, Error> {
        self.ask(
            self.preferred.load(Ordering::Relaxed),
            request,
            GIVE_UP_AFTER,
        )
        .await
    }

    /// Asks one member after another, without abandoning the earlier attempts, until any succeeds.
    /// The request may therefore take effect several times, even after this returns.
    pub async fn call<C: Call>(&self, request: C) -> Result<C::Reply, Error> {
        self.hedge(request, HEDGE_AFTER, GIVE_UP_AFTER).await
    }

    /// Like [`call`](Self::call), for megabytes, where early repeats would only add to the delay.
    pub async fn call_patiently<C: Call>(&self, request: C) -> Result<C::Reply, Error> {
        self.hedge(request, 6 * HEDGE_AFTER, 6 * GIVE_UP_AFTER)
            .await
    }

    async fn hedge<C: Call>(
        &self,
        request: C,
        gap: Duration,
        limit: Duration,
    ) -> Result<C::Reply, Error> {
        let (mut first, members) = (self.preferred.load(Ordering::Relaxed), self.channels.len());
        let deadline = Instant::now() + limit;
        let (mut attempts, mut elections) = (JoinSet::new(), self.elections.subscribe());
        let (mut attempt, mut failures) = (0, BTreeMap::new());
        loop {
            attempt += 1;
            let (client, request, member) = (
                self.clone(),
                request.clone(),
                (first + attempt - 1) % members,
            );
            attempts.spawn(async move { (member, client.ask(member, request, limit).await) });
            let mut next = Instant::now() + gap;
            loop {
                tokio::select! {
                    Some(Ok((answered, reply))) = attempts.join_next() => match reply {
                        Ok(reply) => {
                            self.prefer(answered);
                            return Ok(reply);
                        }
                        Err(error) => {
                            failures.insert(answered, error);
                            if attempt % members != 0 || Instant::now() >= deadline {
                                break;
                            }
                            next = Instant::now() + RETRY_AFTER;
                        }
                    },
                    () = sleep_until(next) => break,
                    _ = elections.changed() => {
                        (first, attempt) = (*elections.borrow(), 0);
                        break;
                    }
                }
            }
            if Instant::now() >= deadline {
                break;
            }
        }
        // No attempt begins this late, since etcd could have been rolled back meanwhile.
        let mut slack = std::pin::pin!(sleep_until(deadline + self.slack()));
        loop {
            tokio::select! {
                biased;
                () = &mut slack => break,
                _ = elections.changed() => break,
                ended = attempts.join_next() => match ended {
                    Some(Ok((_, Ok(reply)))) => return Ok(reply),
                    Some(_) => {}
                    None => break,
                }
            }
        }
        Err(unavailable(failures.into_values()))
    }
}

/// Gives etcd's own words, since members that answer may still refuse, as when they are full.
fn unavailable(failures: impl Iterator<Item = Error>) -> Error {
    let reasons = Vec::from_iter(failures.map(|failure| match failure {
        Error::Unavailable(reason) => reason,
        other => other.to_string(),
    }));
    Error::Unavailable(match reasons.is_empty() {
        true => "no quorum of etcd members answered".into(),
        false => format!("etcd did not take the call ({})", reasons.join("; ")),
    })
}

fn channel(url: &str, pem: Option<&Pem>) -> Result<Channel, tonic::transport::Error> {
    let mut endpoint = Endpoint::from_shared(url.to_owned())?
        .connect_timeout(Duration::from_secs(2))
        // etcd hangs up on clients that ping more often than every 5 s.
        .http2_keep_alive_interval(Duration::from_secs(6))
        .keep_alive_timeout(GIVE_UP_AFTER);
    if let Some(pem) = pem {
        let host = endpoint
            .uri()
            .host()
            .unwrap_or_default()
            .trim_matches(['[', ']']);
        let tls = ClientTlsConfig::new()
            .domain_name(host)
            .ca_certificate(Certificate::from_pem(&pem.ca))
            .identity(Identity::from_pem(&pem.certificate, &pem.key));
        endpoint = endpoint.tls_config(tls)?;
    }
    Ok(endpoint.connect_lazy())
}
