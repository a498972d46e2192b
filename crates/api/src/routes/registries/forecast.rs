//! Whom taking a list would erase: its new patients, the identifiers that are linked to them, and how
//! much of each hospital those are.

use std::collections::HashSet;

use tamsin_client::shapes::{IDS_MAX, ListForecast};
use tamsin_office::{Action, Reach, Reviewed};
use tamsin_protocol::Pseudonym;

use super::reading::Newcomers;
use super::sending::Taking;
use crate::app::App;
use crate::problem::{Refusal, Result};
use crate::review::{LINKED_MAX, Names, Review, fingerprint};
use crate::routes::links::reach_spellings;
use crate::{pools, reach};

/// Refuses unless the `joined` and their linked identifiers are those that the review `shown` stands for,
/// or what an interrupted try has left of those.
pub async fn confirm(taking: &Taking, joined: &mut [Newcomers], shown: &Reviewed) -> Result<()> {
    // A list that is sent again after a lost reply erases nobody.
    if joined.is_empty() || is_as_shown(taking, joined, Vec::new(), shown).await? {
        return Ok(());
    }
    let reason = if !taking.app.office.is_interrupted(&taking.registry) {
        "this call erased nobody: the list's new patients or their links are no longer those that \
         you were shown, so review it again"
    } else if is_as_shown(taking, joined, sent_since_review(taking).await?, shown).await? {
        return Ok(());
    } else {
        "an earlier list was interrupted, and may have erased some of these patients; the others or \
         their links are not those that you were shown, so review it again"
    };
    Err(Refusal::Invalid(reason.into()))
}

async fn is_as_shown(
    taking: &Taking,
    joined: &mut [Newcomers],
    sent: Vec<Pseudonym>,
    shown: &Reviewed,
) -> Result<bool> {
    let (forecast, _) = of(taking, joined, sent).await?;
    Ok(Reviewed::from(&*forecast.review).fingerprint == shown.fingerprint)
}

/// The identifiers in the requests and drafts that this sender has made under this case since the review.
async fn sent_since_review(taking: &Taking) -> Result<Vec<Pseudonym>> {
    let Taking {
        app,
        registry,
        who,
        reference,
        ..
    } = taking;
    let Some(since) = app.office.list_reviewed_at(registry, who) else {
        return Ok(Vec::new());
    };
    let (mut sent, mut after) = (HashSet::new(), Some(0));
    while let Some(id) = after {
        let page = app.office.page(id, since.0..u64::MAX).await?;
        for event in page.events {
            if matches!(event.action, Action::ErasureRequested | Action::DraftOpened)
                && event.who.as_ref() == Some(who)
                && event.reference.as_ref() == Some(reference)
            {
                sent.extend(event.pseudonyms);
            }
        }
        after = page.last_id;
    }
    Ok(Vec::from_iter(sent))
}

/// Also notes in `joined` which linked identifiers it found, so that taking the list erases no others.
/// The forecast's `review` covers those that were `sent` already too.
pub async fn of(
    taking: &Taking,
    joined: &mut [Newcomers],
    sent: Vec<Pseudonym>,
) -> Result<(ListForecast, Reach)> {
    let (app, who) = (&taking.app, &taking.who);
    let (names, mut counter) = (Names::new(app), reach::Counter::default());
    let (mut all, mut seen, mut linked) = (sent, HashSet::new(), Vec::new());
    for newcomers in joined {
        let ids = newcomers.ids_to_erase(app).await?;
        let asked = app.site.identify_for_lookup(&ids).await?;
        reach_spellings(app, who, false, &ids).await?;
        let (previews, _) = app.site.preview_within(LINKED_MAX, &asked).await?;
        counter.add(app, &asked, &previews).await?;
        all.extend(&asked);
        let others = Review::from_previews(asked, &previews).linked();
        newcomers.reviewed = Some(others.iter().map(|(other, _)| other.pseudonym).collect());
        for other in others {
            if seen.insert(other.0.pseudonym) && linked.len() < IDS_MAX {
                linked.push(names.describe(&other));
            }
        }
    }
    all.extend(&seen);
    let reach = counter.finish(app).await?;
    let is_drafted_in_part = !all.is_empty() && app.office.is_drafted_in_part(&taking.registry);
    let (office, who, large_percents) = (app.office.clone(), who.clone(), reach.large_percents());
    let review = move || Reviewed {
        fingerprint: fingerprint(&all),
        needs_approval: is_drafted_in_part || office.needs_approval(&who, &all),
        large_percents,
    };
    let review = pools::bulk(review).await;
    let forecast = ListForecast {
        review: review.to_string(),
        needs_approval: review.needs_approval,
        linked_total: seen.len() as u64,
        linked,
    };
    Ok((forecast, reach))
}

/// Whom the `joined` find now. Unlike a forecast, this links no old spelling and notes nothing.
pub async fn reach_of(app: &App, joined: &[Newcomers]) -> Result<Reach> {
    let mut counter = reach::Counter::default();
    for newcomers in joined {
        let ids = newcomers.ids_to_erase(app).await?;
        counter
            .add_ids(app, &ids, newcomers.reviewed.is_some())
            .await?;
    }
    counter.finish(app).await
}
