//! How this site and the network are doing.

use std::sync::PoisonError;
use std::sync::atomic::Ordering;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use axum::Json;
use axum::extract::State;
use itertools::Itertools;
use tamsin_client::shapes::{
    Backlog, DEADLINE_MS, Identity, Keepers, Network, Presence, RosterState, ShardCounts,
    SiteOverview, Status, Timestamp, Waits,
};
use tamsin_office::{Action, Event};
use tamsin_protocol::overview::{Period, Standing};
use tamsin_protocol::{Answer, HospitalName, Query, Quota, SiteId};
use tamsin_site_rules::Trouble;

use super::drafts;
use crate::app::App;
use crate::extract::Who;
use crate::metrics::{self, Scrape};
use crate::problem::Result;

/// Metrics matter most when no hub answers, so a scrape waits only this long for one.
const HUB_PATIENCE: Duration = Duration::from_secs(2);

/// Check that the process is alive
#[utoipa::path(
    get, path = "/healthz", tag = "operations",
    responses((status = 200, description = "It is. Restarting it would not help.", body = String))
)]
pub async fn health() -> &'static str {
    "ok\n"
}

/// Check that a prediction would be answered
#[utoipa::path(
    get, path = "/readyz", tag = "operations",
    responses(
        (status = 200, description = "It would. The body is `ready`, or `standby` if the standby model would answer.", body = String),
        (status = 503, description = "It would not, and this is why."),
    )
)]
pub async fn readiness(State(app): State<App>) -> Result<&'static str> {
    match app.site.predict(|_| ()) {
        Ok(_) => Ok("ready\n"),
        Err(_) if app.site.standby().is_some() => Ok("standby\n"),
        Err(refusal) => Err(refusal.into()),
    }
}

/// Learn the name and roles that you call with
#[utoipa::path(
    get, path = "/v1/me", tag = "operations",
    responses((status = 200, description = "The token or the session is valid.", body = Identity))
)]
pub async fn identity(State(app): State<App>, Who(caller): Who) -> Result<Json<Identity>> {
    // The console asks this when someone signs in with a token, and at each reload. A person's
    // sign-in is in the trail already.
    if !caller.is_person() {
        let event = Event::new(Action::SignedIn, &caller.name);
        app.office.note_sparingly(event);
    }
    let roles = caller.roles.iter().map(ToString::to_string).collect();
    let site = app.site.config().id;
    let since_1970 = |time: SystemTime| time.duration_since(UNIX_EPOCH).unwrap_or_default();
    Ok(Json(Identity {
        name: caller.name.clone(),
        display_name: caller.display_name.clone(),
        expires_at: (caller.expires_at).map(|time| Timestamp(since_1970(time).as_millis() as u64)),
        roles,
        site: site.to_string(),
        site_name: app.site.names().await?.get(&site).map(ToString::to_string),
    }))
}

/// See this site's own view of itself
#[utoipa::path(
    get, path = "/v1/status", tag = "operations",
    responses((status = 200, description = "Given even when no hub can be reached.", body = Status))
)]
pub async fn status(State(app): State<App>) -> Result<Json<Status>> {
    status_of(&app).await.map(Json)
}

async fn status_of(app: &App) -> Result<Status> {
    let status = app.site.status().await?;
    let engine = status.engine;
    let (site, names) = (app.site.config().id, app.site.names().await?);
    let (workers_away, workers_trouble) = super::workers::away(app);
    let waits_ms = drafts::waits_ms(app);
    let registries = super::registries::followed(app);
    let is_removed = matches!(
        status.trouble,
        Some(Trouble::Removed | Trouble::RemovedAndDiverged)
    );
    let of_ledger = status.trouble.map(|trouble| trouble.to_string());
    let of_site = engine
        .trouble
        .or(app.office.trouble())
        .or_else(|| Some(app.site.engine().ensure_room().err()?.to_string()))
        .or_else(|| quota_trouble(&status.quotas_used_up))
        .or(workers_trouble)
        .or_else(|| super::workers::audit_trouble(app))
        .or_else(|| super::registries::trouble(&registries))
        .or(status.layout_trouble)
        .or_else(|| super::retention::trouble(app))
        .or(app.site.installed_standby().err())
        .or_else(|| app.site.standby_trouble())
        .or_else(|| super::registries::doubt(&registries));
    let trouble = match is_removed {
        // A removal never ends, and so must hide nothing.
        true => Some(
            [of_site, of_ledger, stranded_lists(app)]
                .into_iter()
                .flatten()
                .join("; also, "),
        ),
        false => of_ledger.or(of_site),
    };
    Ok(Status {
        registry_departures: registries.iter().map(|registry| registry.departures).sum(),
        workers_away,
        release: tamsin_node::release::description().into(),
        hubs_unreachable: status.hubs_unreachable,
        webhook_trouble: (app.webhook_trouble.lock())
            .unwrap_or_else(PoisonError::into_inner)
            .clone(),
        drafts_overdue: waits_ms
            .iter()
            .filter(|&&wait_ms| wait_ms >= DEADLINE_MS)
            .count() as u64,
        site: site.to_string(),
        name: names.get(&site).map(ToString::to_string),
        names: (names.iter())
            .map(|(site, name)| (site.to_string(), name.to_string()))
            .collect(),
        serving: status.refusal.is_none(),
        standby: crate::standby::status(app, status.refusal.is_some()),
        settled: status.settled,
        model_version: status.version,
        patients: engine.patients,
        patients_set_aside: engine.patients_set_aside,
        patients_unexplained: app.site.engine().patients_unexplained(),
        records: engine.records,
        records_missing: status.records_missing,
        implausible_records: app.implausible_records.borrow().clone(),
        contributing: app.site.config().contribute,
        places_for_erasures: engine.places_for_erasures,
        too_small_to_hide: engine.too_small_to_hide,
        rows_trained: engine.rows_trained,
        checkpoints: engine.checkpoints,
        checkpoint_bytes: engine.checkpoint_bytes,
        hubs_voting: status.hubs_voting,
        lease_ms: status.lease_ms,
        leader: status.leader.map(|hub| format!("hub-{hub}")),
        refusal: status.refusal.map(|refusal| refusal.to_string()),
        trouble,
        left_out: (status.left_out.into_iter())
            .map(|it| (it.site.to_string(), it.reason))
            .collect(),
        members_worth: status.worth.map(members_worth),
        drafts: (app.office.open_list_count() + waits_ms.len()) as u64,
    })
}

fn members_worth(worth: tamsin_learn::worth::Worth) -> tamsin_client::shapes::MembersWorth {
    let rounded = |points: f64| (100.0 * points).round() / 100.0;
    tamsin_client::shapes::MembersWorth {
        measured: worth.measured.map(rounded),
        at_most: rounded(worth.at_most),
        lacking_at_most: rounded(worth.lacking),
    }
}

fn stranded_lists(app: &App) -> Option<String> {
    (app.office.open_list_count() > 0).then(|| {
        "lists of patients to erase wait here as drafts, which a removed hospital cannot approve: send \
         each list to a member, and then cancel its draft"
            .into()
    })
}

fn quota_trouble(used_up: &[Quota]) -> Option<String> {
    let consequences = Vec::from_iter(used_up.iter().map(|quota| quota.consequence()));
    (!used_up.is_empty()).then(|| {
        format!(
            "this site has used up a quota of the ledger, so {}; if its traffic is genuine, raise \
             `site_quota_mib` in each hub.toml",
            consequences.join("; ")
        )
    })
}

/// Scrape metrics for Prometheus
#[utoipa::path(
    get, path = "/metrics", tag = "operations",
    responses((status = 200, description = "OpenMetrics text.", body = String, content_type = metrics::MEDIA_TYPE))
)]
pub async fn scrape(State(app): State<App>) -> Result<Scrape> {
    let ask = |query| tokio::time::timeout(HUB_PATIENCE, app.site.ask(query));
    let (answer, keepers) = tokio::join!(ask(Query::Backlog), ask(Query::Keepers));
    // A leader answers a removed hospital, but no longer tells it how many hubs vote.
    let is_told = !matches!(answer, Ok(Err(tamsin_site::Error::Removed)));
    let backlog = if let Ok(Ok(Answer::Backlog(backlog))) = answer {
        Some(backlog)
    } else {
        None
    };
    let (config, status) = (app.site.config(), status_of(&app).await?);
    // What was last heard from a hub that no longer answers must not keep the quorum alert quiet.
    let hubs_voting = is_told.then(|| backlog.map_or(0, |_| status.hubs_voting));
    let folders = [&config.data_dir].into_iter().chain(&config.mirror);
    let mut scrape = Scrape::new(folders, config.hubs.len(), hubs_voting);
    backlog.inspect(|backlog| scrape.backlog(backlog));
    if let Ok(Ok(Answer::Keepers(keepers))) = keepers {
        scrape.keepers(&keepers);
    }
    scrape.gauge(
        "serving",
        "Whether the federation's model would answer a prediction",
        status.serving,
    );
    scrape.gauge(
        "standby_installed",
        "Whether the site has a sound standby model",
        status.standby.is_some(),
    );
    scrape.gauge(
        "standby_serving",
        "Whether the standby model would answer a prediction",
        status.standby.is_some_and(|standby| standby.serving),
    );
    scrape.gauge(
        "standby_damaged",
        "Whether the standby model's file is damaged or unreadable",
        app.site.installed_standby().is_err(),
    );
    scrape.counter(
        "standby_answers",
        "Requests that the standby model has answered",
        app.standby_answers.load(Ordering::Relaxed),
    );
    scrape.gauge(
        "settled",
        "Whether nothing is left to train, purge or publish",
        status.settled,
    );
    if let Some(worth) = status.members_worth {
        if let Some(points) = worth.measured {
            let help = "The points of AUROC that the members add to the base, as measured";
            scrape.real_gauge("members_worth_points", help, points);
        }
        let help = "The most points of AUROC that the members which the site lacks may be worth";
        scrape.real_gauge("members_lacking_points", help, worth.lacking_at_most);
    }
    scrape.gauge("patients", "Patients held", status.patients);
    scrape.gauge("records", "Records held", status.records);
    scrape.gauge(
        "patients_set_aside",
        "Patients who are left out of the model while a draft waits",
        status.patients_set_aside,
    );
    scrape.gauge(
        "records_missing",
        "Whether records that were once confirmed are lacking",
        status.records_missing,
    );
    if let Some(findings) = &status.implausible_records {
        scrape.gauge(
            "records_implausible",
            "Whether the records held are grossly implausible as a whole",
            !findings.is_empty(),
        );
    }
    scrape.gauge(
        "trouble",
        "Whether the site's status names a trouble",
        status.trouble.is_some(),
    );
    scrape.gauge("drafts", "Drafts that wait for approval", status.drafts);
    scrape.gauge(
        "drafts_overdue",
        "Links' drafts past their 72 hours",
        status.drafts_overdue,
    );
    scrape.gauge(
        "registry_departures",
        "Patients who have left a registry's list, and wait for a decision",
        status.registry_departures,
    );
    let oldest_ms = drafts::waits_ms(&app).into_iter().max();
    scrape.gauge(
        "oldest_link_draft_seconds",
        "How long the oldest link's draft has waited",
        oldest_ms.unwrap_or(0) / 1000,
    );
    scrape.gauge("checkpoints", "Checkpoints on disk", status.checkpoints);
    scrape.gauge("checkpoint_bytes", "Their size", status.checkpoint_bytes);
    scrape.gauge(
        "webhook_failing",
        "Whether the receiver of the webhook does not take what is due",
        status.webhook_trouble.is_some(),
    );
    scrape.counter(
        "rows_trained",
        "Records fed to the learner",
        status.rows_trained,
    );
    scrape.requests(&app.requests);
    Ok(scrape)
}

/// See the whole network: its sites, its backlog and recent waits
#[utoipa::path(
    get, path = "/v1/network", tag = "operations",
    responses((status = 200, description = "As the leading hub sees it.", body = Network))
)]
pub async fn network(State(app): State<App>) -> Result<Json<Network>> {
    let answers = tokio::try_join!(app.site.ask(Query::Network), app.site.ask(Query::Keepers))?;
    let (network, keepers) = match answers {
        (Answer::Network(network), Answer::Keepers(keepers)) => (network, keepers),
        (Answer::Network(_), other) | (other, _) => return Err(other.into()),
    };
    let codes = |sites: &[SiteId]| sites.iter().map(SiteId::to_string).collect();
    let (backlog, names) = (network.backlog, app.site.names().await?);
    let waits = |&Period {
                     from_ms,
                     completed,
                     median_ms,
                     longest_ms,
                 }| Waits {
        from: Timestamp(from_ms),
        completed,
        median_ms,
        longest_ms,
    };
    let status = app.site.status().await?;
    Ok(Json(Network {
        as_of: Timestamp(backlog.as_of_ms),
        hubs: app.site.config().hubs.len() as u32,
        hubs_voting: status.hubs_voting,
        lease_ms: status.lease_ms,
        longest_lease_ms: network.longest_lease_ms,
        granted_lease_ms: network.granted_lease_ms,
        keepers: Keepers {
            sites: codes(&keepers.sites),
            failing: codes(&keepers.failing),
            quorum: keepers.quorum,
        },
        backlog: Backlog {
            open: backlog.open,
            overdue: backlog.overdue,
            addenda_open: backlog.addenda_open.into(),
            addenda_overdue: backlog.addenda_overdue.into(),
            drafts_overdue: network.drafts_overdue,
            blocked: network.blocked,
            complete: backlog.complete,
            oldest_accepted_at: backlog.oldest_accepted_ms.map(Timestamp),
        },
        sites: (network.sites.iter())
            .map(|standing| site_overview(standing, names.get(&standing.site)))
            .collect(),
        waits: network.waits.iter().map(waits).collect(),
    }))
}

fn site_overview(standing: &Standing, name: Option<&HospitalName>) -> SiteOverview {
    let (slot, coverage) = (standing.slot, standing.slot.coverage);
    SiteOverview {
        site: standing.site.to_string(),
        name: name.map(ToString::to_string),
        state: match (standing.removed, standing.away) {
            (true, _) => Presence::Removed,
            (_, true) => Presence::Away,
            _ => Presence::Online,
        },
        silent_ms: standing.silent_ms,
        enrolled: standing.enrolled,
        patients: standing.patients,
        share_serving: coverage.share(),
        shards: ShardCounts {
            serving: coverage.whole_shards,
            rolled_back: coverage.partial_shards,
            withdrawn: slot
                .shards
                .saturating_sub(coverage.whole_shards + coverage.partial_shards),
        },
        erasures_owed: standing.owed,
        over_quota: standing.over_quota,
        lagging: standing.lagging,
        may_be_with_old_hubs: standing.may_be_with_old_hubs,
        roster: match (standing.roster_known, standing.unheard) {
            (true, _) => RosterState::Known,
            (_, true) => RosterState::Unconfirmed,
            _ => RosterState::Unknown,
        },
    }
}
