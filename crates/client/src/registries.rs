//! The calls that follow a registry.

use std::time::Duration;

use bytes::Bytes;
use reqwest::Method;
use reqwest::header::CONTENT_TYPE;
use tamsin_protocol::Pseudonym;

use crate::shapes::*;
use crate::{Client, Error};

/// A first list of millions takes minutes, and longer where old spellings of ids are looked for.
const LIST_TIMEOUT: Duration = Duration::from_secs(6 * 3_600);

impl Client {
    /// The registries that this site follows.
    pub async fn registries(&self) -> Result<Vec<Registry>, Error> {
        Ok(self.get::<Registries>("/v1/registries").await?.registries)
    }

    /// Sends a registry's whole list, and returns once its new patients' erasures are accepted.
    pub async fn send_registry_list(
        &self,
        registry: &str,
        file: Bytes,
        options: &ListOptions,
    ) -> Result<ListDifference, Error> {
        let path = format!("/v1/registries/{registry}/list");
        let patient_client = self.with_timeout(LIST_TIMEOUT);
        let request = patient_client.request(Method::POST, &path).query(options);
        let request = request.header(CONTENT_TYPE, "text/csv").body(file);
        patient_client.json(request).await
    }

    /// All who have left a registry's list and wait for a decision.
    pub async fn departures(&self, registry: &str) -> Result<Vec<Departure>, Error> {
        let mut all = Vec::<Departure>::new();
        loop {
            let after = all.last().map(|last| format!("?after={}", last.id));
            let after = after.unwrap_or_default();
            let path = format!("/v1/registries/{registry}/departures{after}");
            let page = self.get::<Departures>(&path).await?.departures;
            let is_last = page.len() < IDS_MAX;
            all.extend(page);
            if is_last {
                return Ok(all);
            }
        }
    }

    /// Those of them whom an earlier list names, with their patient ids.
    pub async fn name_departures(
        &self,
        registry: &str,
        earlier_list: Bytes,
        ignore: &str,
    ) -> Result<Departures, Error> {
        let path = format!("/v1/registries/{registry}/departures/name");
        let request = self
            .request(Method::POST, &path)
            .query(&[("ignore", ignore)]);
        self.json(request.header(CONTENT_TYPE, "text/csv").body(earlier_list))
            .await
    }

    /// Decides about up to [`IDS_MAX`] of them.
    pub async fn decide_departures(
        &self,
        registry: &str,
        decision: DepartureDecision,
        ids: &[Pseudonym],
    ) -> Result<DeparturesDecided, Error> {
        let (path, ids) = (format!("/v1/registries/{registry}/decisions"), ids.to_vec());
        self.post(&path, &DecideDepartures { decision, ids }).await
    }
}
