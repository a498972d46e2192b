//! From a version down to its checkpoints.

use axum::Json;
use axum::extract::State;
use tamsin_client::shapes::{
    Chain, Checkpoint, Contribution, Shard, ShardOverview, ShardState, Shards, Slot, Version,
};
use tamsin_protocol::{Digest, ShardHead};

use crate::app::App;
use crate::extract::Named;
use crate::problem::{Refusal, Result};
use crate::{pools, standby};

/// List the contributions in any version ever served
///
/// A standby model has none, and is known only at the sites that have installed it.
#[utoipa::path(
    get, path = "/v1/versions/{model_version}", tag = "lineage", params(("model_version" = String, Path)),
    responses(
        (status = 200, description = "One for each site that took part.", body = Version),
        (status = 404, description = "No version has that name."),
    )
)]
pub async fn version(State(app): State<App>, Named(name): Named<Digest>) -> Result<Json<Version>> {
    // A standby's version is looked for first, since it must be found with no hub in reach.
    let origin = app.site.standby_origin(name).await;
    if let Ok(Some(origin)) = origin {
        return Ok(Json(Version {
            sites: Vec::new(),
            standby: Some(standby::shown(origin)),
        }));
    }
    let slots = match (app.site.version(name).await, origin) {
        (Err(tamsin_site::Error::NotFound), Err(unreadable)) => return Err(unreadable.into()),
        (slots, _) => slots?,
    };
    let sites = slots.into_iter().map(|(site, contribution)| Slot {
        site: site.to_string(),
        contribution,
    });
    Ok(Json(Version {
        sites: sites.collect(),
        standby: None,
    }))
}

/// List the checkpoints in one of this site's contributions
#[utoipa::path(
    get, path = "/v1/contributions/{contribution}", tag = "lineage", params(("contribution" = String, Path)),
    responses(
        (status = 200, description = "One for each shard.", body = Contribution),
        (status = 404, description = "This site made no contribution of that name."),
    )
)]
pub async fn contribution(
    State(app): State<App>,
    Named(name): Named<Digest>,
) -> Result<Json<Contribution>> {
    let [shards, base] = app.site.contribution(name).await?;
    let listed = |heads: &[ShardHead]| {
        let shard = |(head, shard): (&ShardHead, u32)| Shard {
            shard,
            slices: head.slices,
            checkpoint: head.checkpoint,
        };
        heads.iter().zip(0..).map(shard).collect()
    };
    Ok(Json(Contribution {
        shards: listed(&shards),
        base: listed(&base),
    }))
}

/// See what this site's shards are doing
#[utoipa::path(
    get, path = "/v1/shards", tag = "lineage",
    responses((status = 200, description = "Every shard of the lineage in service.", body = Shards))
)]
pub async fn shards(State(app): State<App>) -> Json<Shards> {
    let shards = app
        .site
        .engine()
        .status()
        .shards
        .into_iter()
        .zip(0..)
        .map(|(status, shard)| ShardOverview {
            shard,
            state: match status.state {
                tamsin_unlearn::ShardState::Serving => ShardState::Serving,
                tamsin_unlearn::ShardState::RolledBack => ShardState::RolledBack,
                tamsin_unlearn::ShardState::Retraining => ShardState::Retraining,
            },
            slices: status.slices,
            records: status.rows,
            replays: status.replays,
        });
    Json(Shards {
        shards: shards.collect(),
    })
}

/// List a shard's present checkpoints
#[utoipa::path(
    get, path = "/v1/shards/{shard}", tag = "lineage", params(("shard" = u32, Path)),
    responses(
        (status = 200, description = "Its chain.", body = Chain),
        (status = 404, description = "This site has no such shard."),
    )
)]
pub async fn chain(State(app): State<App>, Named(shard): Named<u32>) -> Result<Json<Chain>> {
    if shard as usize >= app.site.engine().status().shards.len() {
        return Err(Refusal::Unknown("shard"));
    }
    let links = pools::urgent(move || app.site.engine().chain(shard))
        .await
        .into_iter();
    let checkpoints = links.map(|link| Checkpoint {
        slices: link.slice + 1,
        checkpoint: link.digest,
    });
    Ok(Json(Chain {
        checkpoints: checkpoints.collect(),
    }))
}
