//! A typed call for each of a site's routes.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, HeaderValue};
use reqwest::redirect::{Action, Attempt, Policy};
use reqwest::{Body, Certificate, Method, RequestBuilder, StatusCode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tamsin_founding::{Directory, Listing, NodeRole};
use tamsin_protocol::{Digest, Pseudonym};
use tamsin_records::{Columns, Format, PatientId, Row, Series, Stay};

use crate::Error;
use crate::shapes::*;

/// Long enough for the largest load at a busy site.
const TIMEOUT: Duration = Duration::from_secs(120);

/// A request is given the time that it takes on a line this slow, since its progress cannot be seen.
const SLOWEST_BYTES_A_SECOND: usize = 32 << 10;

/// A client of one node. Clones share its connections. No call is repeated unless you
/// [`retry`](crate::retry) it.
#[derive(Clone, Debug)]
pub struct Client {
    name: Arc<str>,
    url: Arc<str>,
    http: reqwest::Client,
    authorization: Option<HeaderValue>,
    timeout: Duration,
    /// What the values of the rows that it is given are.
    columns: Columns,
}

fn read(path: &Path) -> Result<String, Error> {
    std::fs::read_to_string(path).map_err(|error| Error::Read(path.to_owned(), error))
}

/// Follows only a redirection that keeps the request. Any other would fetch a gateway's own page, whose
/// success would pass for the site's.
fn follow_unchanged(attempt: Attempt) -> Action {
    match attempt.status() {
        StatusCode::TEMPORARY_REDIRECT | StatusCode::PERMANENT_REDIRECT => {
            Policy::default().redirect(attempt)
        }
        _ => attempt.error("a gateway sent the request on to a page of its own"),
    }
}

fn directory(dir: &Path) -> Result<Directory, Error> {
    Directory::read(dir).map_err(|error| Error::Setup(error.to_string()))
}

/// Making a client.
impl Client {
    /// A client of the node at `url`, which trusts only the authority in the PEM file `ca`.
    pub fn new(url: &str, ca: &Path) -> Result<Self, Error> {
        if !reqwest::Url::parse(url).is_ok_and(|url| url.scheme() == "https") {
            return Err(Error::Setup(format!(
                "expected a URL like https://127.0.0.1:7100, not {url:?}"
            )));
        }
        let malformed = |_| Error::Setup(format!("{} is not a PEM certificate", ca.display()));
        let authority = Certificate::from_pem(read(ca)?.as_bytes()).map_err(malformed)?;
        // A proxy named in the environment is for the internet, not for a hospital's own site.
        let builder = reqwest::Client::builder()
            .no_proxy()
            .redirect(Policy::custom(follow_unchanged))
            .add_root_certificate(authority);
        let http = builder
            .connect_timeout(Duration::from_secs(10))
            .build()
            .map_err(malformed)?;
        let url: Arc<str> = url.trim_end_matches('/').into();
        Ok(Self {
            name: url.clone(),
            url,
            http,
            authorization: None,
            timeout: TIMEOUT,
            columns: Columns::default(),
        })
    }

    /// The node of this name in `dir/cluster.json`, with its admin token if it has one.
    pub fn named(dir: &Path, name: &str) -> Result<Self, Error> {
        let directory = directory(dir)?;
        let listing = directory
            .nodes
            .iter()
            .find(|node| node.name == name)
            .ok_or_else(|| {
                Error::Setup(format!(
                    "{} lists no node named {name:?}",
                    dir.join("cluster.json").display()
                ))
            })?;
        Self::listed(dir, &directory, listing)
    }

    /// Every site in `dir/cluster.json`, in order, with its admin token.
    pub fn sites(dir: &Path) -> Result<Vec<Self>, Error> {
        let directory = directory(dir)?;
        let sites = directory
            .nodes
            .iter()
            .filter(|node| node.role == NodeRole::Site);
        sites
            .map(|listing| Self::listed(dir, &directory, listing))
            .collect()
    }

    fn listed(dir: &Path, directory: &Directory, listing: &Listing) -> Result<Self, Error> {
        let client = Self {
            name: listing.name.as_str().into(),
            ..Self::new(&listing.url, &dir.join(&directory.ca))?
        };
        match &listing.token_file {
            Some(path) => client.with_token_file(&dir.join(path)),
            None => Ok(client),
        }
    }

    /// The same client, calling as the holder of `token`.
    pub fn with_token(&self, token: &str) -> Result<Self, Error> {
        let mut header = HeaderValue::try_from(format!("Bearer {}", token.trim()))
            .map_err(|_| Error::Setup("an access token is one line of plain text".into()))?;
        header.set_sensitive(true);
        Ok(Self {
            authorization: Some(header),
            ..self.clone()
        })
    }

    /// The same client, calling as the holder of the token in this file.
    pub fn with_token_file(&self, path: &Path) -> Result<Self, Error> {
        self.with_token(&read(path)?)
    }

    /// The same client, giving up on a call once the node has been silent for `timeout`.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self {
            timeout,
            ..self.clone()
        }
    }

    /// Such as `site-3`, or else the URL.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Such as `https://127.0.0.1:7100`.
    pub fn url(&self) -> &str {
        &self.url
    }
}

/// The routes.
impl Client {
    /// A client that can also send rows with the federation's further columns, which it asks for.
    pub async fn with_further_columns(&self) -> Result<Self, Error> {
        let FurtherColumns { further } = self.get("/v1/columns").await?;
        let columns = Columns::with_further(&further);
        Ok(Self {
            columns: columns.map_err(|error| Error::Setup(error.to_string()))?,
            ..self.clone()
        })
    }

    /// The standard columns, or those that [`Self::with_further_columns`] found.
    pub fn columns(&self) -> &Columns {
        &self.columns
    }

    /// Stores records, and returns once they are durable.
    pub async fn load(&self, format: Format, body: impl Into<Bytes>) -> Result<LoadReply, Error> {
        self.post_bytes("/v1/records", format.media_type(), body.into())
            .await
    }

    /// As [`Self::load`], for a table that may state its time. The reply names what was left out.
    /// The caller has judged the whole table, and vouches that this piece of it is plausible.
    pub async fn load_as_of(
        &self,
        format: Format,
        body: Bytes,
        as_of: Option<Timestamp>,
    ) -> Result<RecordsReply, Error> {
        let query = as_of.map(|time| format!("?as_of={time}"));
        let path = format!("/v1/records{}", query.unwrap_or_default());
        self.post_plausible(&path, format, body).await
    }

    /// Fails as [`Self::load_as_of`] would for this piece of a table, but stores nothing.
    /// The result is false if the site did not say that it had only checked.
    pub async fn check_load(&self, format: Format, body: Bytes) -> Result<bool, Error> {
        let request = self.request(
            Method::POST,
            "/v1/records?check_only=true&accept_implausible=true",
        );
        let request = request.header(CONTENT_TYPE, format.media_type()).body(body);
        let (status, _) = self.exchange(request).await?;
        Ok(status == StatusCode::NO_CONTENT)
    }

    /// Vouches for the records only if the site asks for that. An earlier release would refuse the parameter.
    async fn post_plausible<T: DeserializeOwned>(
        &self,
        path: &str,
        format: Format,
        body: Bytes,
    ) -> Result<T, Error> {
        match self
            .post_bytes(path, format.media_type(), body.clone())
            .await
        {
            Err(Error::Refused { problem, .. })
                if problem.detail.contains("`accept_implausible`") => {}
            outcome => return outcome,
        }
        let separator = if path.contains('?') { '&' } else { '?' };
        let path = format!("{path}{separator}accept_implausible=true");
        self.post_bytes(&path, format.media_type(), body).await
    }

    /// Stores stays that fit in one request.
    pub async fn load_stays(&self, stays: &[Stay]) -> Result<LoadReply, Error> {
        self.load(Format::Csv, self.columns.to_csv(stays)).await
    }

    /// Has each of these stays take the place of the stored one. The reply names those that the
    /// site refused.
    pub async fn load_whole_stays(
        &self,
        stays: &[Stay],
        options: StaysOptions,
    ) -> Result<StaysReply, Error> {
        let path = stays_path(options);
        let body = self.columns.to_csv(stays).into();
        match options.accept_implausible {
            true => self.post_plausible(&path, Format::Csv, body).await,
            false => self.post_bytes(&path, Format::Csv.media_type(), body).await,
        }
    }

    /// The same for stays that come from a `series` of exports.
    pub async fn load_exported_stays(
        &self,
        stays: &[Stay],
        series: Series,
        options: StaysOptions,
    ) -> Result<StaysReply, Error> {
        let table = String::from_utf8_lossy(&self.columns.to_csv(stays)).into_owned();
        let body = serde_json::to_vec(&ExportedStays { table, series });
        let body = body.expect("a series is plain data").into();
        let path = stays_path(options);
        let path = format!("{path}&accept_implausible={}", options.accept_implausible);
        self.post_bytes(&path, "application/json", body).await
    }

    /// The risk at the last of `hours`.
    pub async fn predict(&self, hours: &[Row]) -> Result<Prediction, Error> {
        self.predict_json(self.columns.to_question(hours).into())
            .await
    }

    /// The same, with the measurements that drove it.
    pub async fn explain(&self, hours: &[Row]) -> Result<Prediction, Error> {
        self.post_bytes(
            "/v1/predict?explain=true",
            "application/json",
            self.columns.to_question(hours).into(),
        )
        .await
    }

    /// The risk for a body that is already JSON.
    pub async fn predict_json(&self, body: Bytes) -> Result<Prediction, Error> {
        self.post_bytes("/v1/predict", "application/json", body)
            .await
    }

    /// A risk for each row of a table.
    pub async fn predict_batch(
        &self,
        format: Format,
        body: impl Into<Bytes>,
    ) -> Result<BatchPrediction, Error> {
        self.post_bytes("/v1/predict/batch", format.media_type(), body.into())
            .await
    }

    /// A risk for each row of each stay, in order.
    pub async fn predict_stays(&self, stays: &[Stay]) -> Result<BatchPrediction, Error> {
        self.predict_batch(Format::Csv, self.columns.to_csv(stays))
            .await
    }

    /// Asks for up to [`IDS_MAX`] erasures. The site replies when all have reached `wait`, or after
    /// 30 s.
    pub async fn erase(&self, patients: &[PatientId], wait: State) -> Result<Vec<Receipt>, Error> {
        self.erase_under(None, patients, None, wait).await
    }

    /// Says that each list of ids is one person, and returns once that is durable. It takes up to
    /// [`IDS_MAX`] ids in all.
    pub async fn link(&self, persons: &[Vec<PatientId>]) -> Result<LinkReply, Error> {
        self.post("/v1/links", &exposed_links(persons)).await
    }

    /// The same, also for links that were withdrawn.
    pub async fn restore_links(&self, persons: &[Vec<PatientId>]) -> Result<LinkReply, Error> {
        self.post("/v1/links?restore=true", &exposed_links(persons))
            .await
    }

    /// Replaces what this hospital has said of each chart, and returns once that is durable.
    pub async fn assert_charts(&self, charts: &Charts) -> Result<ChartsReply, Error> {
        self.post("/v1/charts", charts).await
    }

    /// Fixes the forms of these built-in systems, as their first use would.
    pub async fn use_systems(&self, names: Vec<String>) -> Result<Systems, Error> {
        self.post("/v1/systems/use", &SystemNames { names }).await
    }

    /// Withdraws such links. The site answers 409 if an end of one is erased.
    pub async fn withdraw_links(&self, persons: &[Vec<PatientId>]) -> Result<WithdrawReply, Error> {
        self.post("/v1/links/withdraw", &exposed_links(persons))
            .await
    }

    /// One erasure's progress.
    pub async fn erasure(&self, id: Pseudonym) -> Result<Erasure, Error> {
        self.get(&format!("/v1/erasures/{id}")).await
    }

    /// The progress of up to [`IDS_MAX`] erasures, in order.
    pub async fn lookup(&self, ids: &[Pseudonym]) -> Result<Vec<Option<Erasure>>, Error> {
        self.lookup_after(ids, State::Accepted).await
    }

    /// The same, but the site replies only when all have reached `wait`, or after 30 s.
    pub async fn lookup_after(
        &self,
        ids: &[Pseudonym],
        wait: State,
    ) -> Result<Vec<Option<Erasure>>, Error> {
        let lookup = Lookup {
            ids: ids.iter().map(Pseudonym::to_string).collect(),
        };
        let path = match wait {
            State::Accepted => "/v1/erasures/lookup".into(),
            later => format!("/v1/erasures/lookup?wait={later}"),
        };
        Ok(self.post::<Erasures>(&path, &lookup).await?.erasures)
    }

    /// A complete erasure's certificate, as a file for `tamsin verify`.
    pub async fn certificate(&self, id: Pseudonym) -> Result<Bytes, Error> {
        self.get_bytes(&format!("/v1/erasures/{id}/certificate"))
            .await
    }

    /// The certificates of up to [`CERTIFICATES_MAX`] complete erasures, in the order asked.
    pub async fn certificates(&self, ids: &[Pseudonym]) -> Result<Vec<Bytes>, Error> {
        let wanted = CertificateRequest {
            ids: ids.iter().map(Pseudonym::to_string).collect(),
        };
        let request = self.request(Method::POST, "/v1/erasures/certificates");
        let body = self.send(request.json(&wanted)).await?;
        let files = body.split(|&byte| byte == RECORD_SEPARATOR).skip(1);
        let files = Vec::from_iter(files.map(|file| body.slice_ref(file)));
        if files.len() != ids.len() {
            return Err(Error::Garbled {
                site: self.name.to_string(),
                reason: format!("it has {} certificates, not {}", files.len(), ids.len()),
            });
        }
        Ok(files)
    }

    /// Where this site keeps each of up to [`IDS_MAX`] patients.
    pub async fn placements(&self, patients: &[PatientId]) -> Result<Vec<Vec<Placement>>, Error> {
        Ok(self
            .post::<Placements>("/v1/placements", &exposed(patients))
            .await?
            .placements)
    }

    /// Which of up to [`IDS_MAX`] stays may go into a file of the model's inputs. The site notes their
    /// patients.
    pub async fn clear_inputs(&self, stays: &[Stay]) -> Result<Vec<bool>, Error> {
        let question = crate::shapes::InputsQuestion {
            patient_ids: stays
                .iter()
                .map(|stay| stay.patient.expose().into())
                .collect(),
            encounter_ids: stays.iter().map(|stay| stay.encounter.clone()).collect(),
        };
        let clearance: crate::shapes::InputsClearance =
            self.post("/v1/model/inputs/clearance", &question).await?;
        Ok(clearance.cleared)
    }

    /// Which of up to [`IDS_MAX`] patients must be sent again.
    pub async fn missing(&self, patients: &[PatientId]) -> Result<Missing, Error> {
        self.post("/v1/records/missing", &exposed(patients)).await
    }

    /// Gives up the missing records of up to [`IDS_MAX`] patients, or else of all. Says of how many
    /// it did.
    pub async fn write_off(&self, patients: Option<&[PatientId]>) -> Result<u64, Error> {
        let patient_ids = exposed(patients.unwrap_or_default()).patient_ids;
        let whose = WriteOff {
            patient_ids,
            all: patients.is_none(),
        };
        Ok(self
            .post::<WrittenOff>("/v1/records/write-off", &whose)
            .await?
            .written_off)
    }

    /// Names up to [`IDS_MAX`] patients whom the hospital knows. With `leave_out_others`, all have been named.
    pub async fn name_known(
        &self,
        patients: &[PatientId],
        leave_out_others: bool,
    ) -> Result<Explained, Error> {
        let known = KnownPatients {
            patient_ids: exposed(patients).patient_ids,
            leave_out_others,
        };
        self.post("/v1/records/known", &known).await
    }

    /// What a version is made of.
    pub async fn version(&self, model_version: Digest) -> Result<Version, Error> {
        self.get(&format!("/v1/versions/{model_version}")).await
    }

    /// The checkpoints behind one of this site's contributions.
    pub async fn contribution(&self, contribution: Digest) -> Result<Contribution, Error> {
        self.get(&format!("/v1/contributions/{contribution}")).await
    }

    /// The site's view of itself.
    pub async fn status(&self) -> Result<Status, Error> {
        self.get("/v1/status").await
    }

    /// What the federation trains, and whether a candidate is ready.
    pub async fn model(&self) -> Result<Model, Error> {
        self.get("/v1/model").await
    }

    /// The candidate's risk for each row of each stay, in order.
    pub async fn try_candidate(&self, stays: &[Stay]) -> Result<CandidatePrediction, Error> {
        let (path, body) = (
            "/v1/model/candidate/predict",
            self.columns.to_csv(stays).into(),
        );
        self.post_bytes(path, Format::Csv.media_type(), body).await
    }

    /// The served model's risks for the same rows, if its members had the weights 0 and 1.
    pub async fn try_weights(&self, stays: &[Stay]) -> Result<ServedWeights, Error> {
        let body = self.columns.to_csv(stays).into();
        self.post_bytes("/v1/model/weights", Format::Csv.media_type(), body)
            .await
    }

    /// Drops the candidate and its checkpoints.
    pub async fn abandon(&self) -> Result<Model, Error> {
        self.json(self.request(Method::DELETE, "/v1/model/candidate"))
            .await
    }
}

pub(crate) fn exposed(patients: &[PatientId]) -> PatientIds {
    PatientIds {
        patient_ids: patients
            .iter()
            .map(|patient| patient.expose().to_owned())
            .collect(),
    }
}

fn exposed_links(persons: &[Vec<PatientId>]) -> Links {
    let links = persons.iter().map(|ids| exposed(ids).patient_ids);
    Links {
        links: links.collect(),
    }
}

/// Any other route.
impl Client {
    /// Gets JSON.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        self.json(self.request(Method::GET, path)).await
    }

    /// Gets anything else.
    pub async fn get_bytes(&self, path: &str) -> Result<Bytes, Error> {
        self.send(self.request(Method::GET, path)).await
    }

    /// Posts JSON, and reads JSON.
    pub async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, Error> {
        self.json(self.request(Method::POST, path).json(body)).await
    }

    /// A request with this client's token and timeout.
    pub fn request(&self, method: Method, path: &str) -> RequestBuilder {
        let request = self
            .http
            .request(method, format!("{}{path}", self.url))
            .timeout(self.timeout);
        self.authorization.iter().fold(request, |request, token| {
            request.header(AUTHORIZATION, token)
        })
    }

    /// The body of a successful reply.
    pub async fn send(&self, request: RequestBuilder) -> Result<Bytes, Error> {
        Ok(self.exchange(request).await?.1)
    }

    pub(crate) async fn exchange(
        &self,
        request: RequestBuilder,
    ) -> Result<(StatusCode, Bytes), Error> {
        let (http, request) = request.build_split();
        let mut request = request.map_err(|error| self.unreachable(&error))?;
        let silence = request.timeout_mut().take().unwrap_or(self.timeout);
        let sent_bytes = request
            .body()
            .and_then(Body::as_bytes)
            .map_or(0, <[u8]>::len);
        let sending = Duration::from_secs((sent_bytes / SLOWEST_BYTES_A_SECOND) as u64);
        let mut reply = self.hear(silence + sending, http.execute(request)).await?;
        let status = reply.status();
        let kind = reply.headers().get(CONTENT_TYPE);
        let is_page = kind.is_some_and(|kind| kind.as_bytes().starts_with(b"text/html"));
        let path = reply.url().path();
        if status.is_success() && is_page && path.contains("/v1/") && !path.ends_with(".html") {
            return Err(Error::Garbled {
                site: self.name.to_string(),
                reason: "it is a web page, perhaps a gateway's".into(),
            });
        }
        let mut body = Vec::new();
        while let Some(chunk) = self.hear(silence, reply.chunk()).await? {
            body.extend_from_slice(&chunk);
        }
        if status.is_success() {
            return Ok((status, body.into()));
        }
        // A gateway in front of the site has errors of its own.
        let problem = serde_json::from_slice(&body).unwrap_or_else(|_| Problem {
            kind: "about:blank".into(),
            title: status.to_string(),
            status: status.as_u16(),
            detail: match status.is_server_error() {
                true => {
                    "a gateway gave this error, so the site may have carried out the request".into()
                }
                false => status.canonical_reason().unwrap_or_default().into(),
            },
            row: None,
            column: None,
            draft: None,
            list: None,
        });
        Err(Error::Refused {
            site: self.name.to_string(),
            problem: Box::new(problem),
        })
    }

    async fn post_bytes<T: DeserializeOwned>(
        &self,
        path: &str,
        kind: &'static str,
        body: Bytes,
    ) -> Result<T, Error> {
        self.json(
            self.request(Method::POST, path)
                .header(CONTENT_TYPE, kind)
                .body(body),
        )
        .await
    }

    pub(crate) async fn json<T: DeserializeOwned>(
        &self,
        request: RequestBuilder,
    ) -> Result<T, Error> {
        self.parse(&self.send(request).await?)
    }

    pub(crate) fn parse<T: DeserializeOwned>(&self, body: &[u8]) -> Result<T, Error> {
        serde_json::from_slice(body).map_err(|error| Error::Garbled {
            site: self.name.to_string(),
            reason: error.to_string(),
        })
    }

    /// Waits for the next part of a reply, for as long as the node may keep `silence`.
    async fn hear<T>(
        &self,
        silence: Duration,
        part: impl Future<Output = reqwest::Result<T>>,
    ) -> Result<T, Error> {
        match tokio::time::timeout(silence, part).await {
            Ok(part) => part.map_err(|error| self.unreachable(&error)),
            Err(_) => Err(Error::Unreachable {
                site: self.name.to_string(),
                reason: "operation timed out".into(),
                may_have_arrived: true,
            }),
        }
    }

    fn unreachable(&self, error: &reqwest::Error) -> Error {
        let mut cause: &dyn std::error::Error = error;
        while let Some(inner) = cause.source() {
            cause = inner;
        }
        Error::Unreachable {
            site: self.name.to_string(),
            reason: cause.to_string(),
            may_have_arrived: !error.is_connect(),
        }
    }
}

fn stays_path(options: StaysOptions) -> String {
    let mut path = format!("/v1/stays?replace={}", options.replace);
    path.extend(options.as_of.map(|time| format!("&as_of={time}")));
    path.extend((options.values_as_of).map(|time| format!("&values_as_of={time}")));
    path
}

#[cfg(test)]
mod tests;
