//! The lines of a period's account: each erasure, each further request for one, and each addendum.
//! Every line belongs to the period of its own time.

use std::collections::HashSet;
use std::ops::Range;

use futures_util::{Stream, StreamExt, stream};
use itertools::Itertools;
use tamsin_client::shapes::{Addendum, DEADLINE_MS, Erasure, Outcome, Request, Timestamp};
use tamsin_protocol::overview::{Feed, PAGE_MAX};
use tamsin_protocol::{Answer, Query, SiteId};
use tamsin_site::Error;

use super::erasures::shown;
use crate::app::App;
use crate::askers;

/// How many requests of this site are looked up in one call to the hub.
const LOOKED_UP_MAX: usize = 5_000;

/// What a line stands for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// The request that caused an erasure, at any hospital.
    Request,
    /// A request that this hospital took for a patient whom another request erases.
    Repeat,
    /// A holder that turned up after the erasure was purged.
    Addendum,
}

pub struct Line {
    pub kind: Kind,
    /// The hospital that took the request, or else the late holder.
    pub site: SiteId,
    /// The erasure, with this line's own asker, case and times.
    pub erasure: Erasure,
}

/// The hub's time if it gave that, and some lines.
pub type Page = (Option<Timestamp>, Vec<Line>);

/// All the lines of a period. The first page has the hub's time.
pub fn pages(app: App, period_ms: Range<u64>) -> impl Stream<Item = Result<Page, Error>> {
    requests(app.clone(), period_ms.clone())
        .chain(repeats(app.clone(), period_ms.clone()))
        .chain(addenda(app, period_ms))
}

fn requests(app: App, accepted_ms: Range<u64>) -> impl Stream<Item = Result<Page, Error>> {
    stream::try_unfold(Some(0), move |start| {
        let (app, accepted_ms) = (app.clone(), accepted_ms.clone());
        async move {
            let Some(start) = start else { return Ok(None) };
            let page = match app.site.ask(Query::Received { accepted_ms, start }).await? {
                Answer::Received(page) => page,
                other => return Err(other.into()),
            };
            // Whoever names an identifier after it went with a linked one makes a repeat.
            let erasures = page.erasures.iter();
            let caused = erasures.filter(|status| status.asker.erased_with.is_none());
            let lines = caused.map(|status| Line {
                kind: Kind::Request,
                site: status.asker.site,
                erasure: shown(&app, status),
            });
            let as_of = Some(Timestamp(page.as_of_ms));
            Ok(Some(((as_of, lines.collect()), page.next)))
        }
    })
}

/// The ledger has one request for each identifier, so only the audit trail knows of these.
fn repeats(app: App, period_ms: Range<u64>) -> impl Stream<Item = Result<Page, Error>> {
    let taken = app.office.requests_within(&period_ms);
    stream::iter(taken)
        .chunks(LOOKED_UP_MAX)
        .then(move |taken| {
            let app = app.clone();
            async move {
                let ids = taken.iter().map(|&(id, _)| id).collect();
                let statuses = app.site.lookup(ids).await?;
                let lines = taken
                    .iter()
                    .zip(statuses)
                    .filter_map(|((_, request), status)| {
                        // Without a status, the request was never accepted, and its sender was told so.
                        let status = status?;
                        let is_cause = status.asker.erased_with.is_none()
                            && askers::cause_of(&app, &status).as_ref() == Some(&**request);
                        (!is_cause).then(|| Line {
                            kind: Kind::Repeat,
                            site: app.site.config().id,
                            erasure: as_repeat(
                                shown(&app, &status),
                                &Request::clone(request).shown(),
                            ),
                        })
                    });
                Ok((None, lines.collect()))
            }
        })
}

fn as_repeat(erasure: Erasure, request: &Request) -> Erasure {
    Erasure {
        accepted_at: request.requested_at,
        due_at: Timestamp(request.requested_at.0 + DEADLINE_MS),
        reference: request.reference.clone(),
        requested_by: Some(request.requested_by.clone()),
        approved_by: request.approved_by.clone(),
        later_requests: Vec::new(),
        ..erasure
    }
}

fn addenda(app: App, period_ms: Range<u64>) -> impl Stream<Item = Result<Page, Error>> {
    stream::try_unfold((None, HashSet::new()), move |(after, mut seen)| {
        let (app, period_ms) = (app.clone(), period_ms.clone());
        async move {
            let query = Query::Feed {
                feed: Feed::AddendumOpened,
                after,
                limit: PAGE_MAX,
            };
            let (statuses, reached) = match app.site.ask(query).await? {
                Answer::Feed(_, None) => return Ok(None),
                Answer::Feed(statuses, reached) => (statuses, reached),
                other => return Err(other.into()),
            };
            // The feed has an erasure once for each of its addenda.
            let statuses = statuses
                .iter()
                .filter(|status| seen.insert(status.pseudonym));
            let lines = statuses.flat_map(|status| {
                let addenda = status.addenda.iter();
                let addenda = addenda.filter(|addendum| period_ms.contains(&addendum.accepted_ms));
                addenda.map(|addendum| Line {
                    kind: Kind::Addendum,
                    site: addendum.site,
                    erasure: as_addendum(shown(&app, status), addendum.into()),
                })
            });
            let lines = lines.collect_vec();
            Ok(Some(((None, lines), (reached, seen))))
        }
    })
}

fn as_addendum(erasure: Erasure, addendum: Addendum) -> Erasure {
    let is_open = addendum.completed_at.is_none();
    Erasure {
        state: addendum.state,
        waiting_for: Vec::from_iter(is_open.then_some(addendum.site)),
        accepted_at: addendum.accepted_at,
        fenced_at: addendum.fenced_at,
        purged_at: addendum.purged_at,
        completed_at: addendum.completed_at,
        earlier_completed_at: None,
        due_at: addendum.due_at,
        outcome: (!is_open).then_some(Outcome::Erased),
        addenda: Vec::new(),
        later_requests: Vec::new(),
        ..erasure
    }
}
