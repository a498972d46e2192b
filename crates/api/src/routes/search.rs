//! Finding erasures by whatever a privacy office has to hand.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use axum::Json;
use axum::extract::State;
use futures_util::future::try_join_all;
use itertools::Itertools;
use tamsin_client::shapes::{IDS_MAX, MatchedBy, MatchedDraft, Matches, Search};
use tamsin_office::{Action, Event, List, in_file_order};
use tamsin_protocol::{Answer, DRAFTS_NAMED_MAX, ErasureStatus, Pseudonym, Query};
use tamsin_records::PatientId;
use tamsin_site::Error;

use crate::admission::Pass;
use crate::app::App;
use crate::extract::Object;
use crate::problem::Result;
use crate::reach::PERSONS_AT_ONCE;
use crate::review::link_draft_id;
use crate::{askers, pools};

/// Fewer digits would match other people's erasures by chance.
const ID_DIGITS_MIN: usize = 8;
const ID_DIGITS: usize = 2 * size_of::<Pseudonym>();
/// What an erasure of a case takes while it is sorted, and then in the reply.
const MEMORY_AN_ERASURE: usize = 2 * size_of::<ErasureStatus>() + 200;

/// Search for erasures by a patient's or an encounter's id, a case reference or an erasure's own id
///
/// A reference is known only at the site that took the request, and is matched whole, whatever its
/// capitals. An erasure's id may be cut short, as the console shows it. That and an encounter's id
/// are looked for only if the text finds nothing else. The reply says how each erasure was found, and names the drafts in
/// which the patient or a part of the case waits.
#[utoipa::path(
    post, path = "/v1/erasures/search", tag = "erasures", request_body = Search,
    responses((status = 200, description = "The erasures that the text names in any of these ways.", body = Matches))
)]
pub async fn search(
    State(app): State<App>,
    pass: Pass,
    Object(Search { text }, _room): Object<Search>,
) -> Result<Json<Matches>> {
    let (text, caller) = (text.trim(), &pass.caller);
    let ids = Vec::from_iter(PatientId::new(text));
    let (patient, not_a_patient_id) = match app.site.identify_for_lookup(&ids).await {
        Ok(pseudonyms) => (pseudonyms.first().copied(), None),
        Err(Error::Identifier { rule, .. }) => (None, Some(rule)),
        Err(error) => return Err(error.into()),
    };
    app.deposits.ensure_fetched().await?;
    let (mut found, is_known_patient) = match patient {
        Some(patient) => of_patient(&app, patient).await?,
        None => (Found::default(), false),
    };
    let case = of_case(&app, &pass, text).await?;
    let is_case = !case.is_empty();
    found.erasures.extend(case.erasures);
    found.drafts.extend(case.drafts);
    let mut is_encounter = false;
    if found.is_empty() && !is_known_patient {
        found = of_encounter(&app, text).await?;
        is_encounter = !found.is_empty();
    }
    let mut is_request_id = false;
    if let Some(range) = ids_beginning_with(text).filter(|_| found.is_empty()) {
        match app.site.ask(Query::Within(range)).await? {
            Answer::Within(ids) => found = Found::by(MatchedBy::RequestId, ids, Vec::new()),
            other => return Err(other.into()),
        }
        is_request_id = !found.is_empty();
    }

    let searched = Event::new(Action::RequestsSearched, &caller.name);
    if is_case {
        // Any other text may be a patient's id, and must stay out of the trail.
        let reference = Some(text.to_owned()).filter(|_| !is_known_patient);
        let event = Event {
            reference,
            ..searched
        };
        app.office.record(event.detail("by case reference")).await?;
    } else if is_request_id {
        app.office.record(searched.detail("by request id")).await?;
    }
    if is_encounter {
        let stays = found.erasures.iter().map(|&(id, _)| id).collect();
        let event = Event::new(Action::LookedUp, &caller.name).about(stays);
        app.office.record(event.detail("erasures")).await?;
    }
    // Nearly any text has the form of a patient's id. One that turns out to be something else, and
    // that no patient has, was no look-up of a patient.
    if let Some(patient) =
        patient.filter(|_| is_known_patient || !(is_case || is_request_id || is_encounter))
    {
        let event = Event::new(Action::LookedUp, &caller.name).about(vec![patient]);
        app.office.record(event.detail("erasures")).await?;
    }

    let (erasures, matched_by) = found.erasures.into_iter().unique_by(|&(id, _)| id).unzip();
    let has_more_drafts =
        found.drafts.iter().unique_by(|draft| &draft.id).count() >= DRAFTS_NAMED_MAX;
    let drafts = found.drafts.into_iter().unique_by(|draft| draft.id.clone());
    Ok(Json(Matches {
        erasures,
        matched_by,
        not_a_patient_id,
        drafts: drafts.collect(),
        has_more_drafts,
    }))
}

#[derive(Default)]
struct Found {
    erasures: Vec<(Pseudonym, MatchedBy)>,
    drafts: Vec<MatchedDraft>,
}

impl Found {
    fn by(matched_by: MatchedBy, erasures: Vec<Pseudonym>, drafts: Vec<(String, bool)>) -> Self {
        let draft = |(id, is_of_stays)| MatchedDraft {
            id,
            is_of_stays,
            matched_by,
        };
        Self {
            erasures: erasures.into_iter().map(|id| (id, matched_by)).collect(),
            drafts: drafts.into_iter().map(draft).collect(),
        }
    }

    fn is_empty(&self) -> bool {
        self.erasures.is_empty() && self.drafts.is_empty()
    }
}

/// The erasures and drafts of the patient and of her stays under any of her identifiers, and whether
/// anything at all is known of her.
async fn of_patient(app: &App, patient: Pseudonym) -> Result<(Found, bool)> {
    // The drafts are read first, so that one which is approved meanwhile is found one way or the other.
    let lists = app.office.open_lists();
    let person = app.site.preview(&[patient]).await?.0.remove(0);
    let linked = person.linked.iter().map(|(other, _)| other.pseudonym);
    let others = linked.chain(person.erased_others.iter().copied());
    let identifiers = Vec::from_iter(std::iter::once(patient).chain(others).unique());
    let stays = identifiers
        .iter()
        .map(|id| erased_stays(app, id.patient_and_stays()));
    let stays = try_join_all(stays).await?.into_iter().flatten();
    let all = identifiers.iter().copied().chain(stays).collect();
    let statuses = app
        .site
        .lookup(all)
        .await?
        .into_iter()
        .flatten()
        .collect_vec();
    // What is erased already waits for nothing, though a list still names it.
    let is_erased = |id| statuses.iter().any(|status| status.pseudonym == id);
    let unerased = identifiers
        .iter()
        .filter(|&&id| !is_erased(id))
        .collect_vec();
    let waits = |&id: &Pseudonym| {
        unerased.iter().any(|own| id.patient_range().contains(own)) && !is_erased(id)
    };
    let mut drafts = wanted(lists, |list| list.patients.all().iter().any(waits));
    drafts.extend(person.drafts.iter().map(|&id| (link_draft_id(id), false)));
    let is_shown = |status: &&ErasureStatus| match status.pseudonym.is_stay() {
        true => status.asker.erased_with.is_none(),
        false => status.pseudonym == patient,
    };
    let erasures = statuses.iter().filter(is_shown);
    let erasures = erasures.map(|status| status.pseudonym).collect();
    let found = Found::by(MatchedBy::Patient, erasures, drafts);
    let is_known = !found.is_empty() || person.holders > 0 || person.identifiers > 1;
    Ok((found, is_known))
}

async fn of_encounter(app: &App, encounter: &str) -> Result<Found> {
    let (site, encounter) = (app.site.clone(), encounter.to_owned());
    let mut stays = pools::bulk(move || site.engine().erased_stays_called(&encounter)).await;
    stays.truncate(IDS_MAX);
    let statuses = app.site.lookup(stays).await?.into_iter().flatten();
    let stays = statuses.map(|status| status.asker.erased_with.unwrap_or(status.pseudonym));
    Ok(Found::by(
        MatchedBy::EncounterId,
        stays.collect(),
        Vec::new(),
    ))
}

async fn erased_stays(app: &App, range: RangeInclusive<Pseudonym>) -> Result<Vec<Pseudonym>> {
    let ids = app.site.erasures_within(range).await?.into_iter();
    Ok(ids.filter(|id| id.is_stay()).collect_vec())
}

async fn of_case(app: &App, pass: &Pass, reference: &str) -> Result<Found> {
    let lowercase = Some(reference.to_lowercase());
    let mut drafts = wanted(app.office.open_lists(), |list| {
        list.request.reference.as_deref().map(str::to_lowercase) == lowercase
    });
    // The trail also has requests that never reached the ledger.
    let case = app.office.case(reference);
    let bytes = case.len() * MEMORY_AN_ERASURE;
    pass.lane.require_memory(&pass.room, bytes).await?;
    let statuses = app.site.lookup(case).await?;
    let mut statuses = Vec::from_iter(statuses.into_iter().flatten());
    statuses.extend(following(app, &statuses).await?);
    // Otherwise the first page of a long case could look finished while a later one is not.
    statuses.sort_by_key(ErasureStatus::is_finished);
    drafts.extend(
        statuses
            .iter()
            .flat_map(|status| &status.drafts)
            .map(|&id| (link_draft_id(id), false)),
    );
    let erasures = statuses.iter().map(|status| status.pseudonym).collect();
    Ok(Found::by(MatchedBy::Reference, erasures, drafts))
}

/// The ids of those `lists` that are wanted, each with whether it has single stays.
fn wanted(lists: Vec<(String, List)>, is_wanted: impl Fn(&List) -> bool) -> Vec<(String, bool)> {
    let wanted = lists.into_iter().filter(|(_, list)| is_wanted(list));
    wanted.map(|(id, list)| (id, list.is_of_stays())).collect()
}

/// The erasures that other hospitals have since requested of further identifiers of these patients.
async fn following(app: &App, case: &[ErasureStatus]) -> Result<Vec<ErasureStatus>> {
    let mut following = Vec::new();
    for some in case.chunks(PERSONS_AT_ONCE) {
        let ids = some.iter().map(|status| status.pseudonym);
        let ids = ids.filter(|id| !id.is_stay()).collect_vec();
        let (persons, _) = app.site.preview(&ids).await?;
        let others = persons.into_iter().flat_map(|person| person.erased_others);
        let others = in_file_order(others).dedup();
        let others = others.filter(|&id| app.office.requests(id).is_empty());
        let statuses = app.site.lookup(others.collect()).await?;
        let ids = HashSet::<_>::from_iter(ids);
        let follows = |status: &ErasureStatus| {
            status.follows.is_some_and(|id| ids.contains(&id))
                && askers::case_followed(app, status).is_some()
        };
        following.extend(statuses.into_iter().flatten().filter(follows));
    }
    Ok(following)
}

fn ids_beginning_with(text: &str) -> Option<RangeInclusive<Pseudonym>> {
    let digits = (text.len() >= ID_DIGITS_MIN).then(|| text.to_ascii_lowercase())?;
    let first = format!("{digits:0<ID_DIGITS$}").parse().ok()?;
    let last = format!("{digits:f<ID_DIGITS$}").parse().ok()?;
    Some(first..=last)
}
