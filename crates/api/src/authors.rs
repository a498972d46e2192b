//! Every change to the federation, or to what this site vouches for, has an author in the audit
//! trail before it takes effect.

use tamsin_office::Event;

use crate::app::App;
use crate::problem::Result;

/// Saves `event`, and only then starts `change`. A caller who hangs up, or a crash, can therefore
/// leave an event whose change was not made, but never a change without its event.
pub async fn on_record<T>(
    app: &App,
    event: Event,
    change: impl AsyncFnOnce() -> Result<T, tamsin_site::Error>,
) -> Result<T> {
    app.office.record(event).await?;
    Ok(change().await?)
}
