//! Making room in an etcd that has reached its quota.
//!
//! A full etcd raises an alarm, and refuses every write until somebody lifts that, whatever room it has
//! by then. Its files are mostly old revisions, since the ledger keeps only seconds of entries there.

use std::time::Duration;

use super::client::Client;
use super::wire::{Alarm, Compact, Defragment, Status};
use crate::Error;

/// A member answers nothing while it rewrites its file.
const LIMIT: Duration = Duration::from_secs(60);

/// etcd gives this refusal the same code as others that pass by themselves, so only its words tell.
pub(super) fn is_full(error: &Error) -> bool {
    matches!(error, Error::Unavailable(reason) if reason.contains("database space exceeded"))
}

/// Drops the old revisions, shrinks each member's file, and lifts the alarms. A member that is still
/// too full raises its own again.
pub(super) async fn make_room(client: &Client) -> Result<(), Error> {
    let revision = client.call(Status {}).await?.header.revision;
    let compact = Compact {
        revision,
        physical: true,
    };
    // This fails if another hub has just done it.
    _ = client.ask_preferred(compact).await;
    for member in 0..client.members() {
        if let Err(error) = client.ask(member, Defragment {}, LIMIT).await {
            tracing::warn!(%error, "cannot shrink a member's database");
        }
    }
    for raised in client.call(Alarm::default()).await?.alarms {
        if let Some(lifting) = raised.lifting_if_for_space() {
            client.call(lifting).await?;
        }
    }
    Ok(())
}
