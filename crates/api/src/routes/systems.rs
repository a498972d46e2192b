//! Identifier systems, and the forms of their ids.

use axum::Json;
use axum::extract::State;
use tamsin_client::shapes::{SystemDeclaration, Systems};

use crate::app::App;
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
    Ok(Json(shown(&*app.site.systems().await?)))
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
    app.site.declare(declaration).await?;
    tracing::info!(who = caller.name, system, "identifier system declared");
    Ok(Json(shown(&app.site.known_systems())))
}

fn shown(systems: &tamsin_site::Systems) -> Systems {
    let declarations = systems.declarations().iter();
    let declared: Vec<SystemDeclaration> = declarations
        .map(|(declaration, _)| declaration.clone().into())
        .collect();
    let mut undeclared = systems.built_in().to_vec();
    undeclared.retain(|name| declared.iter().all(|system| system.name != *name));
    Systems {
        bare: systems.bare().into(),
        declared,
        undeclared,
    }
}
