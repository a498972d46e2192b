//! Going on after the ledger was rolled back.

use std::collections::BTreeSet;

use axum::extract::State;
use axum::http::StatusCode;
use tamsin_client::shapes::Recovery;
use tamsin_office::{Action, Event};
use tamsin_protocol::SiteId;

use crate::app::App;
use crate::authors::on_record;
use crate::extract::{Object, Who};
use crate::problem::{Refusal, Result};

/// Consent to going on with a ledger that was rolled back
///
/// The site puts back the patients and requests that it remembers. Serving resumes when every site
/// has. If the ledger is sound, nothing changes.
#[utoipa::path(
    post, path = "/v1/recovery", tag = "operations", request_body = Recovery,
    responses((status = 202, description = "The site will do so as soon as it reaches a hub."))
)]
pub async fn consent(
    State(app): State<App>,
    Who(caller): Who,
    Object(recovery, _room): Object<Recovery>,
) -> Result<StatusCode> {
    let Recovery {
        without,
        accept,
        nothing_restored,
        old_hubs_off,
        write_off,
    } = recovery;
    let consents = !without.is_empty() || accept.is_some();
    let words = [
        ("nothing_restored", nothing_restored),
        ("old_hubs_off", old_hubs_off),
        ("write_off", write_off.is_some()),
    ];
    let mut given = words.iter().filter(|(_, is_given)| *is_given);
    if let Some((word, _)) = given.next().filter(|_| consents || given.next().is_some()) {
        let refusal = format!("`{word}` goes with no other field");
        return Err(Refusal::Invalid(refusal));
    }
    if let Some(name) = write_off {
        let removed = name.parse();
        let removed: SiteId = removed
            .map_err(|_| Refusal::Invalid("`write_off` must be a name such as site-3".into()))?;
        if !app.site.is_removed(removed).await? {
            let refusal = format!("{removed} is no removed hospital, so it cannot be written off");
            return Err(Refusal::Invalid(refusal));
        }
        let event = Event::new(Action::RecoveryConsented, &caller.name);
        let event = event.detail(&format!("writing off the roster of {removed}"));
        on_record(&app, event, || app.site.write_off_roster(removed)).await?;
        return Ok(StatusCode::ACCEPTED);
    }
    if old_hubs_off {
        let event = Event::new(Action::RecoveryConsented, &caller.name);
        let event = event.detail("stating that the old hubs are off");
        on_record(&app, event, || app.site.say_old_hubs_are_off()).await?;
        return Ok(StatusCode::ACCEPTED);
    }
    if nothing_restored {
        let event = Event::new(Action::RecoveryConsented, &caller.name);
        let event = event.detail("stating that no disk was restored");
        on_record(&app, event, || app.site.say_nothing_was_restored()).await?;
        return Ok(StatusCode::ACCEPTED);
    }
    let excused: Option<Vec<_>> = without.iter().map(|site| site.parse().ok()).collect();
    let excused = excused
        .ok_or_else(|| Refusal::Invalid("`without` must list names such as site-3".into()))?;
    tracing::warn!(who = caller.name, ?excused, "recovery consented to");
    if let Some(fingerprint) = accept {
        let event = Event::new(Action::DecisionsAccepted, &caller.name);
        let event = event.detail(&fingerprint.to_string());
        on_record(&app, event, || app.site.accept(fingerprint)).await?;
    }
    let mut event = Event::new(Action::RecoveryConsented, &caller.name);
    if !excused.is_empty() {
        let names: BTreeSet<String> = excused.iter().map(SiteId::to_string).collect();
        event = event.detail(&format!("without {}", Vec::from_iter(names).join(", ")));
    }
    on_record(&app, event, || app.site.recover(excused)).await?;
    Ok(StatusCode::ACCEPTED)
}
