//! The privacy office's calls: references, previews, drafts and the audit trail.

use std::collections::BTreeMap;

use reqwest::Method;
use reqwest::header::CONTENT_TYPE;
use tamsin_protocol::Pseudonym;
use tamsin_records::PatientId;
use tamsin_records::headings::plain;

use crate::client::exposed;
use crate::shapes::*;
use crate::{Client, Error};

impl Client {
    /// Like [`erase`](Self::erase), under a case reference, and confined to the linked identifiers
    /// that were [`reviewed`](EraseRequest::reviewed). If the list needs a second person, the error
    /// names its [draft](Error::draft).
    pub async fn erase_under(
        &self,
        reference: Option<&str>,
        patients: &[PatientId],
        reviewed: Option<&[Pseudonym]>,
        wait: State,
    ) -> Result<Vec<Receipt>, Error> {
        let request = EraseRequest {
            patient_ids: exposed(patients).patient_ids,
            reference: reference.map(String::from),
            reviewed: reviewed.map(<[_]>::to_vec),
            draft_only: false,
            with_reach: false,
        };
        Ok(self.request_erasures(&request, wait).await?.erasures)
    }

    /// The same for any request.
    pub async fn request_erasures(
        &self,
        request: &EraseRequest,
        wait: State,
    ) -> Result<Receipts, Error> {
        self.post(&format!("/v1/erasures?wait={wait}"), request)
            .await
    }

    /// What erasing up to [`IDS_MAX`] patients would do. It requests nothing.
    pub async fn preview(&self, patients: &[PatientId]) -> Result<Preview, Error> {
        self.post("/v1/erasures/preview", &exposed(patients)).await
    }

    /// Fails if a request to erase would be refused for these ids or this reference.
    pub async fn check_erasures(&self, question: &PreviewRequest) -> Result<(), Error> {
        let request = self.request(Method::POST, "/v1/erasures/preview?check_only=true");
        self.send(request.json(question)).await.map(drop)
    }

    /// The patients that a file lists, or its faults. The columns with the `ignored` headings are
    /// left out.
    pub async fn read_list(&self, file: Vec<u8>, ignored: &[String]) -> Result<PatientList, Error> {
        // The site compares only the letters and digits of a heading.
        let ignored: Vec<_> = ignored.iter().map(|heading| plain(heading)).collect();
        let path = format!("/v1/lists/read?ignore={}", ignored.join(","));
        let request = self.request(Method::POST, &path);
        self.json(request.header(CONTENT_TYPE, "text/csv").body(file))
            .await
    }

    /// The erasures that `text` names, as a patient's id, a case reference or an erasure's own id.
    pub async fn search(&self, text: &str) -> Result<Matches, Error> {
        let text = text.into();
        self.post("/v1/erasures/search", &Search { text }).await
    }

    /// The erasures of up to [`IDS_MAX`] patients, in order.
    pub async fn find(&self, patients: &[PatientId]) -> Result<Vec<Option<Erasure>>, Error> {
        let found: Erasures = self.post("/v1/erasures/find", &exposed(patients)).await?;
        Ok(found.erasures)
    }

    /// What waits for approval at this site, oldest first.
    pub async fn drafts(&self) -> Result<Vec<Draft>, Error> {
        Ok(self.get::<Drafts>("/v1/drafts").await?.drafts)
    }

    /// One draft, with every identifier that approving it would erase now.
    pub async fn draft(&self, id: &str) -> Result<Draft, Error> {
        self.get(&format!("/v1/drafts/{id}")).await
    }

    /// Approves another person's draft, which requests its erasures. Pass the [`Draft::review`] that
    /// you were shown; without one, the site refuses if links have added to the draft.
    pub async fn approve_draft(
        &self,
        id: &str,
        review: Option<&str>,
    ) -> Result<Vec<Receipt>, Error> {
        let query = review.map_or(String::new(), |review| format!("?review={review}"));
        let request = self.request(Method::POST, &format!("/v1/drafts/{id}/approve{query}"));
        Ok(self.json::<Receipts>(request).await?.erasures)
    }

    /// Cancels a draft.
    pub async fn cancel_draft(&self, id: &str) -> Result<(), Error> {
        let request = self.request(Method::POST, &format!("/v1/drafts/{id}/cancel"));
        self.send(request).await.map(drop)
    }

    /// Like [`drafts`](Self::drafts), and each link's draft has all that [`draft`](Self::draft) gives
    /// but for the holders.
    pub async fn drafts_to_review(&self) -> Result<Vec<Draft>, Error> {
        Ok(self.get::<Drafts>("/v1/drafts?review=true").await?.drafts)
    }

    /// Approves up to [`DECISIONS_MAX`] drafts. Each that is refused has a problem in the result.
    pub async fn approve_drafts(
        &self,
        drafts: &[ChosenDraft],
    ) -> Result<Vec<DraftDecision>, Error> {
        self.decide_drafts("/v1/drafts/approve", drafts).await
    }

    /// Cancels up to [`DECISIONS_MAX`] drafts. Each that is refused has a problem in the result.
    pub async fn cancel_drafts(&self, drafts: &[ChosenDraft]) -> Result<Vec<DraftDecision>, Error> {
        self.decide_drafts("/v1/drafts/cancel", drafts).await
    }

    async fn decide_drafts(
        &self,
        path: &str,
        drafts: &[ChosenDraft],
    ) -> Result<Vec<DraftDecision>, Error> {
        let drafts = drafts.to_vec();
        let reply: DraftDecisions = self.post(path, &ChosenDrafts { drafts }).await?;
        Ok(reply.decisions)
    }

    /// What those who signed in here are called, by the names that they are recorded under.
    pub async fn people(&self) -> Result<BTreeMap<String, String>, Error> {
        Ok(self.get::<People>("/v1/people").await?.people)
    }

    /// The newest events of this site's audit trail, or those `before` an earlier page's end.
    pub async fn latest_events(&self, before: Option<i64>) -> Result<LatestEvents, Error> {
        let query = before.map_or(String::new(), |before| format!("?before={before}"));
        self.get(&format!("/v1/audit-trail/latest{query}")).await
    }

    /// This site's audit trail from `from` until now, oldest first.
    pub async fn audit_trail(&self, from: Timestamp) -> Result<Vec<Event>, Error> {
        let lines = (self.get_bytes(&format!("/v1/audit-trail?from={from}"))).await?;
        let events = serde_json::Deserializer::from_slice(&lines).into_iter();
        (events.collect::<Result<_, _>>()).map_err(|error| Error::Garbled {
            site: self.name().into(),
            reason: error.to_string(),
        })
    }
}
