//! Following a registry, which sends its whole list each time.
//!
//! `reading` sets a list against the last one, and `taking` requests the erasures of those who are new.
//! Those who have left the list stay erased, and wait as *departures* until a person decides.

mod forecast;
mod matching;
mod reading;
mod sending;
mod standing;
mod taking;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use axum::Json;
use axum::extract::{Request, State};
use serde::Deserialize;
use tamsin_client::shapes::{
    DecideDepartures, Departure, DepartureDecision, Departures, DeparturesDecided, IDS_MAX,
    ListDifference, ListOptions, ListState, Registries, Registry,
};
use tamsin_lists::Listed;
use tamsin_office::{Action, Event, Reviewed, registry_event};
use tamsin_protocol::Pseudonym;
use utoipa::IntoParams;

use self::matching::Matching;
use self::sending::Taking;
use super::lists;
use crate::app::App;
use crate::extract::{Named, Object, Params, Upload, Who, limit_ids};
use crate::problem::{Refusal, Result};
use crate::review::link_draft_id;
use crate::workflows::follower;
use crate::{pools, reference};

const NAME_CHARS_MAX: usize = 64;
/// The trail names the new patients of a dry run up to this many, since it shows whether they are held.
const PREVIEWED_MAX: u64 = 1_000;
const UNKNOWN: Refusal = Refusal::Unknown("registry");

/// The registries that this site follows, as its audit trail has them.
pub fn followed(app: &App) -> Vec<Registry> {
    // This is held, so that no list begins or ends while the trail is read.
    let in_progress = app.list_turn.in_progress.borrow();
    let mut registries = app.office.registries();
    for registry in &mut registries {
        if in_progress.as_ref() == Some(&registry.name) {
            registry.state = ListState::InProgress;
        }
    }
    registries
}

/// What an operator should know if a list was not taken whole.
pub fn trouble(registries: &[Registry]) -> Option<String> {
    let is_interrupted = |registry: &&Registry| registry.state == ListState::Interrupted;
    let name = &registries.iter().find(is_interrupted)?.name;
    Some(format!(
        "the last list of the registry {name} was interrupted, so some of its patients may not be \
         erased; send it again"
    ))
}

/// What an operator should know if a list matched nobody, or would erase much of a hospital.
pub fn doubt(registries: &[Registry]) -> Option<String> {
    let doubts = registries
        .iter()
        .filter_map(|Registry { name, trouble, .. }| {
            Some(format!("for the registry {name}, {}", trouble.as_ref()?))
        });
    doubts.reduce(|first, next| format!("{first}. Also, {next}"))
}

/// List the registries that this site follows
#[utoipa::path(
    get, path = "/v1/registries", tag = "registries",
    responses((status = 200, description = "Each with what became of its last list.", body = Registries))
)]
pub async fn list_registries(State(app): State<App>) -> Result<Json<Registries>> {
    app.deposits.ensure_fetched().await?;
    let mut registries = followed(&app);
    if !registries.is_empty() {
        let links = app.site.waiting_links(None).await?;
        for registry in &mut registries {
            let listed = app.office.registry_list(&registry.name).unwrap_or_default();
            let own = links.iter().filter(|each| listed.contains(&each.erased));
            let drafts = BTreeSet::from_iter(own.map(|each| each.link.position));
            registry
                .drafts
                .extend(drafts.into_iter().map(link_draft_id));
        }
    }
    Ok(Json(Registries { registries }))
}

/// Send a registry's whole list, and erase those who are new on it
///
/// The file is read as by `POST /v1/lists/read`, but may have 8 million lines and 256 MiB. If it has
/// any fault, nothing is changed. Those who have left the list stay erased, and wait for a decision.
/// Check `drafts` and `reach.trouble` in the reply: a list may wait for a person, or match nobody.
/// A first list of millions takes minutes, and the site goes on with it even if you hang up. After a
/// 503, send the list again: that costs only what was left to do.
#[utoipa::path(
    post, path = "/v1/registries/{name}/list", tag = "registries",
    params(("name" = String, Path), ListOptions),
    request_body(content(("text/csv")), description = "The file's bytes, whatever they are."),
    responses(
        (status = 200, description = "Every new patient's request is durable, or waits in one of the `drafts`.", body = ListDifference),
        (status = 404, description = "The site follows no registry of that name, and `first` is not set."),
        (status = 413, description = "The list is over 256 MiB."),
    )
)]
pub async fn send_list(
    State(app): State<App>,
    Who(caller): Who,
    Named(name): Named<String>,
    Params(options): Params<ListOptions>,
    request: Request,
) -> Result<Json<ListDifference>> {
    app.deposits.ensure_fetched().await?;
    match options.first {
        true => check_name(&name)?,
        false => _ = app.office.registry_list(&name).ok_or(UNKNOWN)?,
    }
    let reference = reference::check(options.reference.as_ref().unwrap_or(&name), &[])?;
    let upload = reading::upload(request).await?;
    let taking = Taking {
        app,
        registry: name,
        who: caller.name.clone(),
        reference,
        review: options.review.as_deref().map(Reviewed::from),
        allows_unmatched: options.allow_unmatched,
    };
    pools::finish(take(taking, upload, options)).await.map(Json)
}

fn check_name(name: &str) -> Result<()> {
    let is_allowed = |c: char| c.is_ascii_lowercase() || c.is_ascii_digit() || c == '-';
    let begins_with_letter = name.starts_with(|c: char| c.is_ascii_lowercase());
    if begins_with_letter && name.len() <= NAME_CHARS_MAX && name.chars().all(is_allowed) {
        return Ok(());
    }
    Err(Refusal::Invalid(format!(
        "a registry's name must begin with a letter, and have at most {NAME_CHARS_MAX} lower-case \
         letters, digits and hyphens"
    )))
}

async fn take(taking: Taking, upload: Upload, options: ListOptions) -> Result<ListDifference> {
    let (app, name) = (&taking.app, &taking.registry);
    let _turn = app.list_turn.turn.lock().await;
    let last_list = app.office.registry_list(name).unwrap_or_default();
    let mut kept_for_good = vec![name.clone(), taking.reference.clone()];
    kept_for_good.dedup();
    let suspects = app.office.suspects(name).unwrap_or_default();
    let mut comparison = reading::compare(
        app,
        upload,
        options.ignore,
        kept_for_good,
        last_list,
        suspects,
    )
    .await?;
    if comparison.difference.needs_replace && matching::is_mended(&taking, &comparison).await? {
        comparison.difference.needs_replace = false;
    }
    let mut difference = comparison.difference.clone();
    if let Some(shown) = &taking.review {
        forecast::confirm(&taking, &mut comparison.joined, shown).await?;
    }
    if options.dry_run {
        if (1..=PREVIEWED_MAX).contains(&difference.joined) {
            let previewed = registry_event(Action::Previewed, &taking.who, name);
            app.office
                .note(previewed.about(comparison.joined[0].pseudonyms.clone()));
        }
        let (forecast, mut reach) =
            forecast::of(&taking, &mut comparison.joined, Vec::new()).await?;
        let matching = Matching::of(&taking, &comparison, &mut reach).await?;
        difference.reach = matching.shown(&taking);
        difference.forecast = Some(forecast);
    }
    if options.dry_run || (difference.needs_replace && !options.replace) {
        // A short list shows whether somebody is on the registry's, so the trail notes who asked.
        let compared = Event {
            count: difference.listed,
            ..registry_event(Action::RegistryListCompared, &taking.who, name)
        };
        app.office.record_if_room(compared).await?;
        if !options.dry_run {
            return Err(Refusal::Invalid(format!(
                "nothing was changed: this list lacks {} patients, which is most of the last one, \
                 and would erase {} others; check that it is the right file and is whole, and then \
                 send it with `replace`",
                difference.left, difference.joined
            )));
        }
    } else {
        app.list_turn.in_progress.send_replace(Some(name.clone()));
        let outcome = taking.run(comparison).await;
        app.list_turn.in_progress.send_replace(None);
        difference = outcome?;
    }
    let mut registries = app.office.registries().into_iter();
    if let Some(registry) = registries.find(|registry| registry.name == *name) {
        difference.drafts.splice(..0, registry.drafts);
    }
    difference.why_drafted = app.office.why_drafted(name);
    difference.last_change = app.office.last_change(name);
    Ok(difference)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Window {
    /// Begin after the departure with this id.
    #[param(value_type = Option<String>, nullable = false, pattern = "^[0-9a-f]{32}$")]
    after: Option<Pseudonym>,
    /// How many to give: 50,000 unless told fewer.
    #[param(format = "uint64", nullable = false)]
    limit: Option<u64>,
}

/// List those who have left a registry's list, and wait for a decision
#[utoipa::path(
    get, path = "/v1/registries/{name}/departures", tag = "registries",
    params(("name" = String, Path), Window),
    responses(
        (status = 200, description = "One page.", body = Departures),
        (status = 404, description = "The site follows no registry of that name."),
    )
)]
pub async fn list_departures(
    State(app): State<App>,
    Named(name): Named<String>,
    Params(Window { after, limit }): Params<Window>,
) -> Result<Json<Departures>> {
    app.deposits.ensure_fetched().await?;
    let limit = limit.map_or(IDS_MAX, |limit| limit.min(IDS_MAX as u64) as usize);
    let page = app.office.departures(&name, after, limit);
    let mut page = page.ok_or(UNKNOWN)?;
    standing::mark_erased(&app, &mut page.departures).await?;
    Ok(Json(page))
}

/// Find the patient ids of those who have left a registry's list
///
/// The site keeps no ids, so send an earlier list that still had these patients. Nothing is changed.
#[utoipa::path(
    post, path = "/v1/registries/{name}/departures/name", tag = "registries",
    params(("name" = String, Path), lists::Options),
    request_body(content(("text/csv")), description = "An earlier list of the registry."),
    responses(
        (status = 200, description = "The first 50,000 departures that the file names.", body = Departures),
        (status = 404, description = "The site follows no registry of that name."),
        (status = 413, description = "The list is over 256 MiB."),
    )
)]
pub async fn name_departures(
    State(app): State<App>,
    Who(caller): Who,
    Named(name): Named<String>,
    Params(lists::Options { ignore }): Params<lists::Options>,
    request: Request,
) -> Result<Json<Departures>> {
    app.deposits.ensure_fetched().await?;
    let waiting = app.office.departures(&name, None, usize::MAX);
    let Departures { total, departures } = waiting.ok_or(UNKNOWN)?;
    let waiting: HashMap<_, _> = departures.into_iter().map(|it| (it.id, it)).collect();
    let visit = move |named: &mut BTreeMap<Pseudonym, Departure>, id, listed: Listed| {
        if let Some(departure) = waiting.get(&id).filter(|_| named.len() < IDS_MAX) {
            let patient_id = Some(listed.id.expose().into());
            named.insert(
                id,
                Departure {
                    patient_id,
                    ..departure.clone()
                },
            );
        }
    };
    let upload = reading::upload(request).await?;
    let (named, _) = reading::gather(&app, upload, ignore, BTreeMap::new(), visit).await?;
    let event = registry_event(Action::LookedUp, &caller.name, &name);
    let event = event.about(named.keys().copied().collect());
    app.office.record_if_room(event).await?;
    let mut departures = Vec::from_iter(named.into_values());
    standing::mark_erased(&app, &mut departures).await?;
    Ok(Json(Departures { total, departures }))
}

/// Decide about patients who have left a registry's list
///
/// Only a patient who is erased can be kept erased. The others go on waiting, and are counted in `not_erased`.
/// An id that no hospital ever held stays blocked, and is counted in `never_held` too.
#[utoipa::path(
    post, path = "/v1/registries/{name}/decisions", tag = "registries",
    params(("name" = String, Path)), request_body = DecideDepartures,
    responses(
        (status = 200, description = "The decision is in the audit trail.", body = DeparturesDecided),
        (status = 404, description = "The site follows no registry of that name."),
    )
)]
pub async fn decide_departures(
    State(app): State<App>,
    Who(caller): Who,
    Named(name): Named<String>,
    Object(DecideDepartures { decision, ids }, _room): Object<DecideDepartures>,
) -> Result<Json<DeparturesDecided>> {
    limit_ids(ids.len())?;
    app.deposits.ensure_fetched().await?;
    let erased = standing::erased_among(&app, &ids).await?;
    let decided = match decision {
        DepartureDecision::KeepErased => app.office.keep_erased(&name, &caller.name, ids, &erased),
    };
    let decided = decided.ok_or(UNKNOWN)?;
    follower::witness(&app).await?;
    Ok(Json(decided))
}
