//! Approving or cancelling many drafts with one request. Each is checked and recorded just as if it
//! had come alone.

use axum::Json;
use axum::extract::State;
use futures_util::future::join_all;
use tamsin_client::shapes::{
    ChosenDraft, ChosenDrafts, DECISIONS_MAX, DraftDecision, DraftDecisions, IDS_MAX,
};
use tamsin_protocol::ErasureStatus;

use super::drafts::{self, Shown};
use super::erasures::{Options, receipt};
use crate::admission::Pass;
use crate::app::App;
use crate::extract::Object;
use crate::problem::{Refusal, Result};

/// So many decisions share their writes to the ledger and to the audit trail.
const AT_ONCE: usize = 128;
/// The decisions that are under way together have at most this many patients, unless there is only one.
const PATIENTS_AT_ONCE: usize = 2 * IDS_MAX;
/// The memory that a patient takes while the draft is being decided, and afterwards in the reply.
const MEMORY_UNDER_WAY: usize = 2_000;
const MEMORY_IN_REPLY: usize = 250;

#[derive(Clone, Copy)]
enum Verdict {
    Approve,
    Cancel,
}

/// Approve many drafts
///
/// The rules are those for one draft. A draft that is refused has a `problem` in the reply, and the
/// others are approved all the same. After a 503 some may be approved, and it is safe to send all again.
#[utoipa::path(
    post, path = "/v1/drafts/approve", tag = "drafts", request_body = ChosenDrafts,
    responses((status = 200, description = "What became of each draft.", body = DraftDecisions))
)]
pub async fn approve_many(
    State(app): State<App>,
    pass: Pass,
    Object(chosen, _room): Object<ChosenDrafts>,
) -> Result<Json<DraftDecisions>> {
    decide_all(&app, &pass, Verdict::Approve, &chosen.drafts).await
}

/// Cancel many drafts
///
/// The rules are those for one draft. A draft that is refused has a `problem` in the reply, and the
/// others are cancelled all the same. After a 503 some may be cancelled, and it is safe to send all again.
#[utoipa::path(
    post, path = "/v1/drafts/cancel", tag = "drafts", request_body = ChosenDrafts,
    responses((status = 200, description = "What became of each draft.", body = DraftDecisions))
)]
pub async fn cancel_many(
    State(app): State<App>,
    pass: Pass,
    Object(chosen, _room): Object<ChosenDrafts>,
) -> Result<Json<DraftDecisions>> {
    decide_all(&app, &pass, Verdict::Cancel, &chosen.drafts).await
}

async fn decide_all(
    app: &App,
    pass: &Pass,
    verdict: Verdict,
    chosen: &[ChosenDraft],
) -> Result<Json<DraftDecisions>> {
    if chosen.len() > DECISIONS_MAX {
        return Err(Refusal::Invalid(format!(
            "a request may decide at most {DECISIONS_MAX} drafts; send them in parts"
        )));
    }
    let patients_in = |draft: &ChosenDraft| {
        let list = app.office.list(&draft.id);
        list.map_or(1, |list| list.patients.all().len())
    };
    let sizes = Vec::from_iter(chosen.iter().map(patients_in));
    let patients: usize = sizes.iter().sum();
    let mut bytes = MEMORY_UNDER_WAY * patients.min(PATIENTS_AT_ONCE);
    if let Verdict::Approve = verdict {
        bytes += MEMORY_IN_REPLY * patients;
    }
    pass.lane.require_memory(&pass.room, bytes).await?;

    let (who, mut decisions) = (&pass.caller.name, Vec::new());
    while decisions.len() < chosen.len() {
        let done = decisions.len();
        let some = &chosen[done..][..count_at_once(&sizes[done..])];
        let outcomes = join_all(some.iter().map(|draft| decide(app, who, verdict, draft))).await;
        for (draft, outcome) in some.iter().zip(outcomes) {
            let (erasures, problem) = match outcome {
                Ok(statuses) => (statuses.iter().map(receipt).collect(), None),
                Err(refusal) if refusal.is_transient() => return Err(refusal),
                Err(refusal) => (Vec::new(), Some(refusal.into_problem())),
            };
            let id = draft.id.clone();
            decisions.push(DraftDecision {
                id,
                erasures,
                problem,
            });
        }
    }
    drafts::refresh(app).await;
    Ok(Json(DraftDecisions { decisions }))
}

/// How many of the drafts that have these numbers of patients are decided together next.
fn count_at_once(sizes: &[usize]) -> usize {
    let mut patients = 0;
    let fitting = sizes.iter().take(AT_ONCE).take_while(|&size| {
        patients += size;
        patients <= PATIENTS_AT_ONCE
    });
    fitting.count().max(1)
}

async fn decide(
    app: &App,
    who: &str,
    verdict: Verdict,
    ChosenDraft { id, review }: &ChosenDraft,
) -> Result<Vec<ErasureStatus>> {
    let shown = Shown {
        review: review.clone(),
    };
    match verdict {
        Verdict::Approve => drafts::approve_one(app, who, id, shown, Options::default()).await,
        Verdict::Cancel => drafts::cancel_one(app, who, id, shown)
            .await
            .map(|()| Vec::new()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_drafts_under_way_are_bounded_by_their_patients() {
        assert_eq!(count_at_once(&[1; 500]), AT_ONCE);
        assert_eq!(count_at_once(&[IDS_MAX; 40]), 2);
        assert_eq!(count_at_once(&[10 * IDS_MAX, 1]), 1);
    }
}
