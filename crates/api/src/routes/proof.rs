//! What an outsider can check: certificates, and the ledger in the text formats of C2SP.

use std::sync::atomic::{AtomicUsize, Ordering};

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{Html, IntoResponse, Response};
use axum::{Extension, Json};
use futures_util::future::try_join_all;
use serde::Deserialize;
use serde_json::json;
use tamsin_client::shapes::{
    BODY_BYTES_MAX, CERTIFICATES_MAX, CertificateRequest, RECORD_SEPARATOR,
};
use tamsin_office::{Action, Event};
use tamsin_proof::audit::Challenge;
use tamsin_proof::{Certificate, Evidence, Explanation, Holding, Signed};
use tamsin_protocol::{LogIndex, Millis, Pseudonym, Query, Stage, Wanted, encoded_bytes};
use tokio::sync::Semaphore;
use utoipa::IntoParams;

use crate::admission::Pass;
use crate::app::App;
use crate::extract::{self, Named, Params, Who};
use crate::pools;
use crate::problem::{Refusal, Result};

const NEW_PROOF_PATIENCE_MS: Millis = 5_000;

/// How much evidence all requests for many certificates may await from the hub at once. Erasures
/// share that link, and this much takes a regional one about as long as the question's round trip.
static AWAITED_EVIDENCE: Semaphore = Semaphore::const_new(32);

/// The size of the last certificate's evidence. That grows with the hospitals and with a person's
/// identifiers, to megabytes. So a request takes this much room before it asks, and the rest afterwards.
static LAST_EVIDENCE_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Get the certificate of a complete erasure
///
/// Keep it byte for byte, and check it with `tamsin verify`.
#[utoipa::path(
    get, path = "/v1/erasures/{id}/certificate", tag = "proof", params(("id" = String, Path)),
    responses(
        (status = 200, description = "The certificate.", body = Object),
        (status = 404, description = "No erasure has that id."),
        (status = 409, description = "The erasure is not complete yet."),
    )
)]
pub async fn certificate(
    State(app): State<App>,
    Extension(pass): Extension<Pass>,
    Named(id): Named<Pseudonym>,
) -> Result<impl IntoResponse> {
    Ok((
        [(CONTENT_TYPE, "application/json")],
        issue(
            app,
            Action::CertificateIssued,
            &pass,
            id,
            |certificate, _| certificate.to_json(),
        )
        .await?,
    ))
}

/// Get the certificates of several complete erasures
///
/// The reply is a JSON text sequence (RFC 7464), in the order asked: the byte 0x1E stands before
/// each certificate. Each is a file of its own for `tamsin verify`.
#[utoipa::path(
    post, path = "/v1/erasures/certificates", tag = "proof", request_body = CertificateRequest,
    responses(
        (status = 200, description = "The certificates.", body = String, content_type = "application/json-seq"),
        (status = 404, description = "No erasure has one of the ids."),
        (status = 409, description = "One of the erasures is not complete yet."),
    )
)]
pub async fn certificates(
    State(app): State<App>,
    Extension(pass): Extension<Pass>,
    extract::Object(CertificateRequest { ids }, _room): extract::Object<CertificateRequest>,
) -> Result<impl IntoResponse> {
    if ids.len() > CERTIFICATES_MAX {
        return Err(Refusal::Invalid(format!(
            "a request may ask for at most {CERTIFICATES_MAX} certificates; send the ids in parts"
        )));
    }
    let ids = ids
        .iter()
        .map(|id| id.parse().map_err(|_| Refusal::Unknown("erasure")));
    let ids = ids.collect::<Result<Vec<Pseudonym>>>()?;
    expect_evidence(&pass, ids.len()).await?;
    let evidence = fetch_in_room(&app, &pass, &ids).await?;
    make_room_for(&pass, &evidence).await?;
    let write = |(&id, evidence)| {
        let site = app.site.clone();
        pools::bulk(move || {
            site.certify(id, evidence)
                .map(|(certificate, _)| certificate.to_json())
        })
    };
    let files = try_join_all(Vec::from_iter(ids.iter().zip(evidence).map(write))).await?;
    let mut body = Vec::with_capacity(files.iter().map(|file| 1 + file.len()).sum());
    for (id, file) in ids.into_iter().zip(files) {
        body.push(RECORD_SEPARATOR);
        body.extend_from_slice(file.as_bytes());
        let event = Event::new(Action::CertificateIssued, &pass.caller.name);
        app.office.note(event.about(vec![id]));
    }
    Ok(([(CONTENT_TYPE, "application/json-seq")], body))
}

/// Fetches the evidence for all `ids`. If that is far more than the call has room for, it keeps none of it
/// while it waits for room, and then fetches it again.
async fn fetch_in_room(app: &App, pass: &Pass, ids: &[Pseudonym]) -> Result<Vec<Evidence>> {
    loop {
        let (fetched_bytes, room_bytes) = (&AtomicUsize::new(0), pass.room.bytes());
        let fetch = |id: Pseudonym| async move {
            let _turn = AWAITED_EVIDENCE.acquire().await;
            let evidence = fetch_evidence(app, id).await?;
            let bytes = encoded_bytes(&evidence);
            let earlier_bytes = fetched_bytes.fetch_add(bytes, Ordering::Relaxed);
            let fits = earlier_bytes + bytes < 2 * room_bytes || room_bytes >= BODY_BYTES_MAX;
            Ok::<_, Refusal>(fits.then_some(evidence))
        };
        let fetched = try_join_all(Vec::from_iter(ids.iter().copied().map(fetch))).await?;
        if fetched.iter().all(Option::is_some) {
            return Ok(fetched.into_iter().flatten().collect());
        }
        drop(fetched);
        pass.lane
            .widen(&pass.room, fetched_bytes.load(Ordering::Relaxed))
            .await?;
    }
}

async fn expect_evidence(pass: &Pass, certificates: usize) -> Result<()> {
    let bytes = certificates * LAST_EVIDENCE_BYTES.load(Ordering::Relaxed);
    // This is only a guess, so nobody is refused for lack of that much memory.
    pass.lane.widen_towards(&pass.room, bytes).await.map(drop)
}

async fn make_room_for(pass: &Pass, evidence: &[Evidence]) -> Result<()> {
    let bytes: usize = evidence.iter().map(encoded_bytes).sum();
    LAST_EVIDENCE_BYTES.store(bytes / evidence.len().max(1), Ordering::Relaxed);
    pass.lane.widen(&pass.room, bytes).await
}

/// Get a certificate as a page to print
#[utoipa::path(
    get, path = "/v1/erasures/{id}/certificate.html", tag = "proof", params(("id" = String, Path)),
    responses(
        (status = 200, description = "A page that needs no other file.", body = String, content_type = "text/html"),
        (status = 404, description = "No erasure has that id."),
        (status = 409, description = "The erasure is not complete yet."),
    )
)]
pub async fn printable(
    State(app): State<App>,
    Extension(pass): Extension<Pass>,
    Named(id): Named<Pseudonym>,
) -> Result<Html<String>> {
    app.deposits.ensure_fetched().await?;
    let (people, hospitals) = (app.office.people(), app.site.names().await?);
    let name_of = |who: String| people.get(&who).cloned().unwrap_or(who);
    let mut notes = Vec::new();
    let status = app.site.lookup(vec![id]).await?.pop().flatten();
    let requests = status.map(|status| crate::askers::requests_for(&app, &status));
    let (cause, repeats) = requests.unwrap_or_default();
    if let Some(request) = cause {
        notes.extend(request.reference.map(|text| ("Case reference", text)));
        notes.push(("Requested by", name_of(request.requested_by)));
        notes.extend(request.approved_by.map(|who| ("Approved by", name_of(who))));
    }
    for repeat in repeats {
        let (who, when) = (name_of(repeat.requested_by), repeat.requested_at);
        notes.push(("Asked again by", format!("{who}, at {when}")));
        notes.extend(
            repeat
                .reference
                .map(|text| ("Case reference of that request", text)),
        );
        notes.extend(
            repeat
                .approved_by
                .map(|who| ("That request was approved by", name_of(who))),
        );
    }
    let write = move |certificate: &Signed<Certificate>, explanation: &Explanation| {
        certificate.printable(explanation, &notes, &hospitals)
    };
    issue(app, Action::CertificateIssued, &pass, id, write)
        .await
        .map(Html)
}

/// See which hospitals held an erased patient, and what each deleted
///
/// These are a certificate's facts without its proof, and the audit trail tells the two apart.
#[utoipa::path(
    get, path = "/v1/erasures/{id}/holders", tag = "proof", params(("id" = String, Path)),
    responses(
        (status = 200, description = "`holders`, each with its `site`, the `erasure` of the identifier that it held, and its `role`: `request`, `addendum`, `linked_erasure` or `possible_match`. One that `is_signed` has its `retirements`, or `unlisted` if the ledger had no room for those.", body = Object),
        (status = 404, description = "No erasure has that id."),
        (status = 409, description = "The erasure is not complete yet."),
    )
)]
pub async fn holders(
    State(app): State<App>,
    Extension(pass): Extension<Pass>,
    Named(id): Named<Pseudonym>,
) -> Result<impl IntoResponse> {
    let write = |certificate: &Signed<Certificate>, _: &Explanation| {
        let holdings = certificate.content.evidence.holdings().into_iter();
        let holders = holdings.map(
            |Holding {
                 site,
                 identifier,
                 role,
                 proof,
             }| {
                json!({
                    "site": site.to_string(),
                    "erasure": identifier,
                    "role": role,
                    "is_signed": proof.is_some(),
                    "retirements": proof.map(|it| it.all_retirements()).unwrap_or_default(),
                    "unlisted": proof.is_some_and(|it| it.is_unlisted()),
                })
            },
        );
        json!({ "holders": Vec::from_iter(holders) }).to_string()
    };
    let body = issue(app, Action::RequestOpened, &pass, id, write).await?;
    Ok(([(CONTENT_TYPE, "application/json")], body))
}

/// Clients fetch certificates by the thousand, so the work gives way to predictions.
async fn issue(
    app: App,
    action: Action,
    pass: &Pass,
    id: Pseudonym,
    write: impl FnOnce(&Signed<Certificate>, &Explanation) -> String + Send + 'static,
) -> Result<String> {
    expect_evidence(pass, 1).await?;
    let evidence = fetch_in_room(&app, pass, &[id]).await?.remove(0);
    make_room_for(pass, std::slice::from_ref(&evidence)).await?;
    let site = app.site.clone();
    let work = move || {
        site.certify(id, evidence)
            .map(|(certificate, explanation)| write(&certificate, &explanation))
    };
    let text = pools::bulk(work).await?;
    let event = Event::new(action, &pass.caller.name).about(vec![id]);
    app.office.note(event);
    Ok(text)
}

async fn fetch_evidence(app: &App, id: Pseudonym) -> Result<Evidence> {
    let mut evidence = app.site.proof(Wanted::Certificate(id)).await;
    if let Err(tamsin_site::Error::NotComplete) = evidence {
        await_new_proof(app, id).await?;
        evidence = app.site.proof(Wanted::Certificate(id)).await;
        if let Err(tamsin_site::Error::NotComplete) = evidence {
            evidence = Err(tamsin_site::Error::unavailable(
                "this erasure is complete, but the ledger has lost its proof and waits for \
                 hospitals to give that again",
            ));
        }
    }
    if let Err(tamsin_site::Error::NotFound) = evidence {
        super::erasures::require_every_member_heard(app).await?;
    }
    Ok(evidence?)
}

/// An erasure whose completion the ledger has lost stays complete, but has a certificate only once
/// its holders have attested again. Waits a little for that, and refuses one that is really open.
async fn await_new_proof(app: &App, id: Pseudonym) -> Result<(), tamsin_site::Error> {
    let status = app.site.lookup(vec![id]).await?.pop().flatten();
    if status.is_none_or(|status| status.as_reported().stage < Stage::Complete) {
        return Err(tamsin_site::Error::NotComplete);
    }
    let query = Query::Erasures {
        pseudonyms: vec![id],
        wait: Some((Stage::Complete, NEW_PROOF_PATIENCE_MS)),
    };
    app.site.ask(query).await.map(drop)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Since {
    /// The size of a head that you have. The reply then starts with the proof that the new one
    /// extends it, as in <https://c2sp.org/tlog-witness>.
    #[param(nullable = false)]
    since: Option<u64>,
}

/// Get the ledger's head, signed by the hub and cosigned by the sites
#[utoipa::path(
    get, path = "/v1/ledger/head", tag = "proof", params(Since),
    responses(
        (status = 200, description = "A <https://c2sp.org/tlog-checkpoint>.", body = String),
        (status = 404, description = "The ledger is shorter than `since`."),
    )
)]
pub async fn head(
    State(app): State<App>,
    Params(Since { since }): Params<Since>,
) -> Result<String> {
    Ok(app.site.proof(Wanted::Head { since }).await?)
}

/// Prove that an entry's header is in the ledger
#[utoipa::path(
    get, path = "/v1/ledger/entries/{log_index}", tag = "proof", params(("log_index" = u64, Path)),
    responses(
        (status = 200, description = "A <https://c2sp.org/tlog-proof> whose extra data is the leaf.", body = String),
        (status = 404, description = "The ledger has no entry there."),
    )
)]
pub async fn entry(State(app): State<App>, Named(log_index): Named<LogIndex>) -> Result<String> {
    Ok(app.site.proof(Wanted::Entry(log_index)).await?)
}

/// List the keys that sign heads
///
/// The founders' are those of `trust.json`, in another spelling.
#[utoipa::path(
    get, path = "/v1/ledger/keys", tag = "proof",
    responses((status = 200, description = "A signed-note verifier key on each line: hubs, then sites.", body = String))
)]
pub async fn keys(State(app): State<App>) -> Result<String> {
    let sites: String = app.site.proof(Wanted::Keys).await?;
    Ok(tamsin_proof::hub_keys(&app.site.config().trust) + &sites)
}

/// Get what the ledger has of this site, signed by a hub, for `tamsin audit`
///
/// With `pause_loads`, loads then wait until the next call, for ten seconds at most.
#[utoipa::path(
    post, path = "/v1/audit", tag = "proof",
    request_body(content = Object, description = "`nonce`, 64 random hexadecimal digits, and `pause_loads`."),
    responses((status = 200, description = "The signed extract, and the site's roster.", body = Object))
)]
pub async fn audit(
    State(app): State<App>,
    Who(caller): Who,
    body: extract::Object<Challenge>,
) -> Result<Response> {
    tracing::info!(
        who = caller.name,
        pause_loads = body.0.pause_loads,
        "audit requested"
    );
    let statement = app.site.statement(body.0).await?;
    Ok(pools::urgent(move || Json(statement).into_response()).await)
}
