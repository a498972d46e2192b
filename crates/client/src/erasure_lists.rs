//! Sending a list of erasures as one object, and following it.

use crate::shapes::{EraseRequest, Erasure, ErasureList, Erasures, State};
use crate::{Client, Error};

impl Client {
    /// Like [`request_erasures`](Self::request_erasures), but the reply has counts, and no receipt for each patient.
    pub async fn send_erasure_list(
        &self,
        request: &EraseRequest,
        wait: State,
    ) -> Result<ErasureList, Error> {
        self.post(&format!("/v1/erasure-lists?wait={wait}"), request)
            .await
    }

    /// A list that this site took, once it has reached `wait` or the site has waited as long as it will.
    pub async fn erasure_list(&self, id: &str, wait: State) -> Result<ErasureList, Error> {
        self.get(&format!("/v1/erasure-lists/{id}?wait={wait}"))
            .await
    }

    /// The erasures in these `rows` of a list, which are counted from 0, once they have reached `wait`.
    pub async fn erasures_of_list(
        &self,
        id: &str,
        rows: std::ops::Range<usize>,
        wait: State,
    ) -> Result<Vec<Option<Erasure>>, Error> {
        let (offset, limit) = (rows.start, rows.len());
        let path =
            format!("/v1/erasure-lists/{id}/erasures?offset={offset}&limit={limit}&wait={wait}");
        Ok(self.get::<Erasures>(&path).await?.erasures)
    }
}
