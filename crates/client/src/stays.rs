//! The routes that erase single stays.

use crate::client::Client;
use crate::error::Error;
use crate::shapes::{EraseStays, Receipt, Receipts, State, StaysPreview};

impl Client {
    /// Erases stays of this hospital, and leaves their patients' other stays.
    pub async fn erase_stays(
        &self,
        request: &EraseStays,
        wait: State,
    ) -> Result<Vec<Receipt>, Error> {
        let path = format!("/v1/erasures/stays?wait={wait}");
        Ok(self.post::<Receipts>(&path, request).await?.erasures)
    }

    /// What erasing them would remove. It requests nothing.
    pub async fn preview_stays(&self, request: &EraseStays) -> Result<StaysPreview, Error> {
        self.post("/v1/erasures/stays/preview", request).await
    }
}
