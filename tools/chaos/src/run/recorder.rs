//! Clients of every site that write down each request and its reply.

use std::collections::HashSet;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use bytes::Bytes;
use serde::Deserialize;
use tamsin_client::shapes::{LoadReply, Network, Presence, Receipt, State, Status, Version};
use tamsin_client::{Client, Error};
use tamsin_node::Trust;
use tamsin_node::access::{self, Role};
use tamsin_protocol::{Digest, Pseudonym};
use tamsin_records::{Format, Stay};
use tokio::sync::watch;

use super::patients::Patients;
use super::{lock, telltale};
use crate::record::*;

/// Longer than a pause, so that we hear what a site says as it wakes.
const TIMEOUT: Duration = Duration::from_secs(40);

/// How many hospitals may join in one run.
pub(super) const NEWCOMERS_MAX: usize = 8;

/// Each call returns `None` unless it succeeded. The record has the rest.
pub(super) struct Recorder {
    pub patients: Patients,
    /// Every version that has answered a prediction.
    pub versions: Mutex<HashSet<Digest>>,
    founders: Vec<Client>,
    newcomers: [OnceLock<Client>; NEWCOMERS_MAX],
    /// Of site 1, with a token that may link but not erase.
    pub index: Option<Client>,
    /// Whether loads, links and the clients' erasures wait before they are sent.
    writes_held: watch::Sender<bool>,
    trust: Trust,
    began: (Instant, Micros),
    /// The first failure to write takes the file's place, and is reported at the end.
    file: Mutex<std::io::Result<BufWriter<File>>>,
}

/// Written down when it is dropped, so that the record has a request even if we stop waiting for
/// its reply.
struct Call<'a, T, E: FnOnce(Reply<T>) -> Exchange> {
    recorder: &'a Recorder,
    site: Site,
    sent: Micros,
    exchange: Option<E>,
    reply: Reply<T>,
}

impl<T, E: FnOnce(Reply<T>) -> Exchange> Drop for Call<'_, T, E> {
    fn drop(&mut self) {
        let (span, reply) = (
            Span(self.sent, self.recorder.now()),
            std::mem::replace(&mut self.reply, Reply::Silence),
        );
        if let Some(exchange) = self.exchange.take() {
            self.recorder
                .write(&Event::Call(self.site, span, exchange(reply)));
        }
    }
}

impl Recorder {
    pub(super) fn create(path: &Path, federation: &Path, patients: Patients) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot create {}", path.display()))?;
        let recorder = Self {
            index: None,
            writes_held: watch::Sender::new(false),
            patients,
            versions: Mutex::default(),
            founders: Client::sites(federation)?
                .iter()
                .map(|site| site.with_timeout(TIMEOUT))
                .collect(),
            newcomers: Default::default(),
            trust: Trust::read(&federation.join("trust.json"))?,
            began: (
                Instant::now(),
                SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as Micros,
            ),
            file: Mutex::new(Ok(BufWriter::new(file))),
        };
        recorder.write(&Event::Format(FORMAT));
        Ok(recorder)
    }

    /// Makes the token of [`Self::index`], in the folder that site 1 runs from.
    pub(super) fn authorise_index(&mut self, federation: &Path) -> Result<()> {
        let token = access::create(&federation.join("site-1"), "index", &[Role::Index], None)?;
        self.index = Some(self.site(1).with_token(&token)?);
        Ok(())
    }

    pub(super) fn founders(&self) -> &[Client] {
        &self.founders
    }

    /// How many sites were ever admitted.
    pub(super) fn site_count(&self) -> usize {
        self.founders.len() + self.newcomers.iter().map_while(OnceLock::get).count()
    }

    pub(super) fn site(&self, site: Site) -> &Client {
        let mut sites = self
            .founders
            .iter()
            .chain(self.newcomers.iter().map_while(OnceLock::get));
        sites.nth(site - 1).expect("only admitted sites are called")
    }

    pub(super) fn welcome(&self, newcomer: &Client) {
        self.newcomers[self.site_count() - self.founders.len()]
            .get_or_init(|| newcomer.with_timeout(TIMEOUT));
    }

    /// While they are held, the version comes to a standstill. Predictions and look-ups go on.
    pub(super) fn hold_writes(&self, are_held: bool) {
        self.writes_held.send_replace(are_held);
    }

    pub(super) async fn until_writable(&self) {
        _ = self.writes_held.subscribe().wait_for(|held| !held).await;
    }

    pub(super) fn now(&self) -> Micros {
        self.began.1 + self.began.0.elapsed().as_micros() as Micros
    }

    pub(super) fn write(&self, event: &Event) {
        let line = serde_json::to_string(event)
            .expect("an event has no map, and so no key that JSON refuses");
        let mut file = lock(&self.file);
        if let Ok(Err(error)) = file.as_mut().map(|file| writeln!(file, "{line}")) {
            *file = Err(error);
        }
    }

    pub(super) fn flush(&self) -> Result<()> {
        let mut file = lock(&self.file);
        Ok(file
            .as_mut()
            .map_err(|error| anyhow::anyhow!("cannot write the record: {error}"))?
            .flush()?)
    }

    async fn call<'a, T: Clone, F: Future<Output = Result<T, Error>>>(
        &'a self,
        site: Site,
        request: impl FnOnce(&'a Client) -> F,
        exchange: impl FnOnce(Reply<T>) -> Exchange,
    ) -> Option<T> {
        self.exchange(site, request, exchange).await.ok()
    }

    async fn exchange<'a, T: Clone, F: Future<Output = Result<T, Error>>>(
        &'a self,
        site: Site,
        request: impl FnOnce(&'a Client) -> F,
        exchange: impl FnOnce(Reply<T>) -> Exchange,
    ) -> Result<T, Error> {
        let mut call = Call {
            recorder: self,
            site,
            sent: self.now(),
            exchange: Some(exchange),
            reply: Reply::Silence,
        };
        let outcome = request(self.site(site)).await;
        call.reply = match &outcome {
            Ok(value) => Reply::Ok(value.clone()),
            Err(Error::Refused { problem, .. }) => {
                Reply::Refused(problem.status, problem.kind.clone())
            }
            Err(Error::Unreachable { .. }) => Reply::Silence,
            Err(error) => Reply::Garbled(error.to_string()),
        };
        outcome
    }

    pub(super) async fn predict(
        &self,
        site: Site,
        question: usize,
        as_batch: bool,
    ) -> Option<Answer> {
        let request = |client| self.patients.ask(client, question, as_batch);
        let exchange = |reply| match reply {
            Reply::Ok((answer, Some(is_wholly_marked))) => Exchange::Standby(
                question,
                StandbyAnswer {
                    answer,
                    is_wholly_marked,
                },
            ),
            Reply::Ok((answer, None)) => Exchange::Predict(question, Reply::Ok(answer)),
            Reply::Refused(status, kind) => {
                Exchange::Predict(question, Reply::Refused(status, kind))
            }
            Reply::Silence => Exchange::Predict(question, Reply::Silence),
            Reply::Garbled(reason) => Exchange::Predict(question, Reply::Garbled(reason)),
        };
        // To callers, who wait for the federation's model, a standby's answer is none.
        let (answer, None) = self.call(site, request, exchange).await? else {
            return None;
        };
        lock(&self.versions).insert(answer.version);
        Some(answer)
    }

    /// Asks about those of the patients who are watched.
    pub(super) async fn probe(&self, site: Site, patients: &[Patient]) -> Option<()> {
        let mut watched = patients.to_vec();
        watched.retain(|&patient| telltale::is_watched(patient));
        if watched.is_empty() {
            return Some(());
        }
        let request = |client| telltale::ask(client, &watched);
        let exchange = |reply| Exchange::Probe(watched.clone(), reply);
        self.call(site, request, exchange).await.map(drop)
    }

    pub(super) async fn load(
        &self,
        site: Site,
        delivery: Delivery,
        stays: &[Stay],
    ) -> Option<LoadReply> {
        self.until_writable().await;
        let body = Bytes::from(tamsin_records::to_csv(stays));
        self.call(
            site,
            |client| client.load(Format::Csv, body),
            |reply| Exchange::Load(delivery, reply),
        )
        .await
    }

    pub(super) async fn erase(
        &self,
        site: Site,
        patients: &[Patient],
        wait: State,
    ) -> Option<Vec<Receipt>> {
        let ids = self.patients.names_at(site, patients);
        let exchange = |reply| Exchange::Erase(patients.to_vec(), wait, reply);
        self.call(site, |client| client.erase(&ids, wait), exchange)
            .await
    }

    pub(super) async fn lookup(&self, site: Site, ids: &[Pseudonym]) -> Option<Vec<Option<State>>> {
        let request = async |client: &Client| {
            let erasures = match ids {
                [id] => match client.erasure(*id).await {
                    Err(error) if error.status() == Some(404) => vec![None],
                    other => vec![Some(other?)],
                },
                _ => client.lookup(ids).await?,
            };
            let standings = erasures.into_iter().map(|erasure| {
                erasure.map(|erasure| Standing {
                    state: erasure.state,
                    purged_at: erasure.purged_at.map(|time| time.0),
                    completed_at: erasure.completed_at.map(|time| time.0),
                })
            });
            Ok(standings.collect::<Vec<_>>())
        };
        let exchange = |reply| Exchange::Lookup(ids.to_vec(), reply);
        let standings = self.call(site, request, exchange).await?;
        Some(standings.into_iter().map(|it| Some(it?.state)).collect())
    }

    pub(super) async fn waiting_for(&self, site: Site, id: Pseudonym) {
        let request = |client| async move {
            Ok(Client::erasure(client, id)
                .await?
                .waiting_for
                .iter()
                .filter_map(|it| site_number(it))
                .collect())
        };
        self.call(site, request, |reply| Exchange::WaitingFor(id, reply))
            .await;
    }

    pub(super) async fn outcome(&self, site: Site, id: Pseudonym) {
        #[derive(Deserialize)]
        struct Erasure {
            state: State,
            outcome: Option<Outcome>,
            addenda: Option<serde::de::IgnoredAny>,
        }
        let request = |client| async move {
            let erasure: Erasure = Client::get(client, &format!("/v1/erasures/{id}")).await?;
            let outcome = match (erasure.outcome, erasure.addenda) {
                (Some(Outcome::NotFound), Some(_)) => Some(Outcome::FoundLater),
                (outcome, _) => outcome,
            };
            Ok((erasure.state, outcome))
        };
        self.call(site, request, |reply| Exchange::Outcome(id, reply))
            .await;
    }

    /// Links with the authority to erase. A link that comes late is a draft, which the client then approves.
    pub(super) async fn link(&self, site: Site, pair: [Patient; 2]) -> bool {
        self.until_writable().await;
        let persons = &[self.patients.names_at(site, &pair)];
        let request = |client| async move {
            for draft in Client::link(client, persons).await?.drafts {
                Client::approve_draft(client, &draft, None).await?;
            }
            Ok(())
        };
        let exchange = |reply| Exchange::Link(pair, reply);
        self.call(site, request, exchange).await.is_some()
    }

    /// Links at site 1 without the authority to erase, and says whether that made a draft.
    pub(super) async fn link_only(&self, index: &Client, pair: [Patient; 2]) -> Option<bool> {
        let persons = &[self.patients.names_at(1, &pair)];
        let request = |_| async { Ok(!index.link(persons).await?.drafts.is_empty()) };
        self.call(1, request, |reply| Exchange::LinkOnly(pair, reply))
            .await
    }

    pub(super) async fn drafts(&self, site: Site) -> Option<Vec<Pseudonym>> {
        #[derive(Deserialize)]
        struct Drafts {
            drafts: Vec<Draft>,
        }
        #[derive(Deserialize)]
        struct Draft {
            linked_to: Option<Pseudonym>,
        }
        let request = |client| async move {
            let Drafts { drafts } = Client::get(client, "/v1/drafts").await?;
            Ok(drafts.iter().filter_map(|it| it.linked_to).collect())
        };
        self.call(site, request, Exchange::Drafts).await
    }

    pub(super) async fn withdraw(&self, site: Site, pair: [Patient; 2]) -> Result<(), Error> {
        let persons = &[self.patients.names_at(site, &pair)];
        let request =
            |client| async move { Client::withdraw_links(client, persons).await.map(drop) };
        let exchange = |reply| Exchange::Withdraw(pair, reply);
        self.exchange(site, request, exchange).await
    }

    pub(super) async fn models(&self, site: Site) -> Option<Models> {
        let request = |client| async move {
            let model = Client::model(client).await?;
            Ok(Models {
                serving: model.serving.spec,
                candidate: model.candidate.map(|it| it.spec),
            })
        };
        self.call(site, request, Exchange::Models).await
    }

    pub(super) async fn sites(&self, site: Site) -> Option<Sites> {
        let request = |client| async move {
            let Network { sites, .. } = Client::get(client, "/v1/network").await?;
            let [members, removed] = [false, true].map(|removed| {
                let these = sites
                    .iter()
                    .filter(|it| (it.state == Presence::Removed) == removed);
                these.filter_map(|it| site_number(&it.site)).collect()
            });
            Ok(Sites { members, removed })
        };
        self.call(site, request, Exchange::Sites).await
    }

    pub(super) async fn certificate(&self, site: Site, id: Pseudonym) {
        let request =
            |client| async move { Ok(self.verify(&Client::certificate(client, id).await?)) };
        self.call(site, request, |reply| Exchange::Certificate(id, reply))
            .await;
    }

    fn verify(&self, file: &[u8]) -> Result<Certified, String> {
        tamsin_proof::verify(file, &self.trust).map_err(|reason| reason.to_string())?;
        read_certificate(file).map_err(|error| error.to_string())
    }

    pub(super) async fn placements(&self, site: Site, patients: &[Patient]) -> Option<Vec<bool>> {
        let ids = &self.patients.ids_at(site, patients);
        let request = |client| async move {
            Ok(Client::placements(client, ids)
                .await?
                .iter()
                .map(|places| !places.is_empty())
                .collect())
        };
        self.call(site, request, |reply| {
            Exchange::Placements(patients.to_vec(), reply)
        })
        .await
    }

    pub(super) async fn status(&self, site: Site) -> Option<Status> {
        self.call(site, Client::status, Exchange::Status).await
    }

    /// `Some(None)` is a refusal that asking again will not change.
    pub(super) async fn version(&self, site: Site, name: Digest) -> Option<Option<Version>> {
        let outcome = self.exchange(
            site,
            |client| client.version(name),
            |reply| Exchange::Version(name, reply),
        );
        final_answer(outcome.await)
    }

    /// `Some(None)` is a refusal that asking again will not change.
    pub(super) async fn contribution(&self, site: Site, name: Digest) -> Option<Option<()>> {
        let exchange = |reply| Exchange::Contribution(name, reply);
        let outcome = self.exchange(site, |client| client.contribution(name), exchange);
        final_answer(outcome.await.map(drop))
    }
}

fn final_answer<T>(outcome: Result<T, Error>) -> Option<Option<T>> {
    match outcome {
        Err(error) if error.is_transient() && error.status().is_none_or(|status| status == 503) => {
            None
        }
        outcome => Some(outcome.ok()),
    }
}

/// Reads it as an outsider would, as plain JSON.
fn read_certificate(file: &[u8]) -> serde_json::Result<Certified> {
    #[derive(Deserialize)]
    struct Evidence {
        id: Pseudonym,
        holders: Vec<Holder>,
    }
    #[derive(Deserialize)]
    struct Holder {
        site: Site,
        retirements: Vec<Retirement>,
        purge: Option<Purge>,
    }
    #[derive(Deserialize)]
    struct Purge {
        retirements: Vec<Retirement>,
    }
    #[derive(Deserialize)]
    struct Retirement {
        retired: Vec<Retired>,
    }
    #[derive(Deserialize)]
    struct Retired {
        checkpoint: Digest,
    }
    let document: serde_json::Value = serde_json::from_slice(file)?;
    let Evidence { id, holders } = Evidence::deserialize(&document["content"]["evidence"])?;
    let purges = holders.iter().flat_map(|holder| &holder.purge);
    let retirements = (holders.iter().flat_map(|holder| &holder.retirements))
        .chain(purges.flat_map(|purge| &purge.retirements));
    let retired = retirements
        .flat_map(|it| &it.retired)
        .map(|it| it.checkpoint)
        .collect();
    let recovered = document["content"]["summary"]["recovered"] == true;
    let addenda = document["content"]["evidence"]["supplement"]["addenda"].as_array();
    let addenda = addenda.into_iter().flatten();
    let late_holders = addenda.map(|addendum| Site::deserialize(&addendum["site"]));
    Ok(Certified {
        id,
        holders: holders.iter().map(|holder| holder.site).collect(),
        late_holders: late_holders.collect::<Result<_, _>>()?,
        retired,
        recovered,
    })
}
