//! Identifier systems, and the forms of their ids.

use axum::Json;
use axum::extract::State;
use tamsin_client::shapes::{SystemDeclaration, Systems};
use tamsin_office::{Action, Event};

use crate::app::App;
use crate::authors::on_record;
use crate::extract::{Object, Who};
use crate::problem::{Refusal, Result};

/// List the identifier systems
///
/// Wherever a patient's id is taken, `SYSTEM|VALUE` names a value in one of them.
#[utoipa::path(
    get, path = "/v1/systems", tag = "identifiers",
    responses((status = 200, description = "Every system that an id may name.", body = Systems))
)]
pub async fn list(State(app): State<App>) -> Result<Json<Systems>> {
    shown(&*app.site.systems().await?)
}

/// Declare an identifier system, or the form of its ids, for good
///
/// Do it before the system's first load, erasure or link, which otherwise declares that any id is
/// allowed. The same declaration again changes nothing.
#[utoipa::path(
    post, path = "/v1/systems", tag = "identifiers", request_body = SystemDeclaration,
    responses(
        (status = 200, description = "The declaration is in the ledger.", body = Systems),
        (status = 422, description = "The name is taken or another hospital's, or the form is unusable."),
    )
)]
pub async fn declare(
    State(app): State<App>,
    Who(caller): Who,
    Object(declaration, _room): Object<SystemDeclaration>,
) -> Result<Json<Systems>> {
    let declaration = declaration.to_ledger().ok_or_else(|| {
        Refusal::Invalid("another name for a system has that system's form, not its own".into())
    })?;
    let system = declaration.name.clone();
    let detail = format!("{:.128}", system.escape_debug().to_string());
    let event = Event::new(Action::SystemDeclared, &caller.name).detail(&detail);
    on_record(&app, event, || app.site.declare(declaration)).await?;
    tracing::info!(who = caller.name, system, "identifier system declared");
    shown(&app.site.known_systems())
}

fn shown(systems: &tamsin_site::Systems) -> Result<Json<Systems>> {
    let bare = systems.bare().ok_or_else(|| {
        tamsin_site::Error::unavailable("this site has yet to hear of its own admission")
    })?;
    Ok(Json(Systems {
        bare: bare.into(),
        declared: systems.declared().into_iter().map(Into::into).collect(),
        undeclared: systems.undeclared(),
        foreign: systems.foreign().into_iter().map(Into::into).collect(),
    }))
}
