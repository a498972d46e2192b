//! Finding the single stays that a privacy office wants erased.

use std::sync::Arc;

use tamsin_protocol::Pseudonym;
use tamsin_unlearn::StoredStay;
use tokio::task::spawn_blocking;

use crate::{Error, Site};

impl Site {
    /// The stay that each of these patients has at this hospital under the encounter id at the same place.
    /// It fails unless each is stored or erased, because the erasure of a mistyped id would be
    /// certified while the real stay remained.
    pub async fn find_stays(
        &self,
        pseudonyms: Vec<Pseudonym>,
        encounters: Vec<String>,
    ) -> Result<Vec<StoredStay>, Error> {
        self.ensure_caught_up().await?;
        let (engine, asked) = (Arc::clone(&self.engine), pseudonyms.clone());
        let find = move || {
            let stays = std::iter::zip(asked, encounters);
            stays
                .map(|(patient, encounter)| engine.stay(patient, &encounter))
                .collect()
        };
        let found: Result<Vec<_>, _> = spawn_blocking(find).await.map_err(|_| Error::stopping())?;
        let found = found?;
        let Some(row) = found.iter().position(Option::is_none) else {
            return Ok(found.into_iter().flatten().collect());
        };
        if self.missing().await?.contains(&pseudonyms[row]) || self.has_unknown_loss().await? {
            return Err(Error::unavailable(format!(
                "row {}: this site has lost records that may include the stay, so nothing was erased; \
                 have them sent again or written off, as `tamsin missing` shows, and then ask again",
                row + 1
            )));
        }
        Err(Error::UnknownStay { row })
    }
}
