//! Which of the requests that this site took has caused an erasure. The others only asked again.

use tamsin_client::shapes::{Request, Timestamp};
use tamsin_protocol::{Asker, ErasureStatus};

use crate::app::App;

/// The request that caused this erasure, if this site took it and its audit trail still has it.
pub fn cause_of(app: &App, status: &ErasureStatus) -> Option<Request> {
    let asker = status.asker;
    if asker.site != app.site.config().id {
        return None;
    }
    let asked_for = asker.erased_with.unwrap_or(status.pseudonym);
    let is_asker = |who: &String| {
        let mark = || Asker::mark(status.pseudonym, app.site.tag_of(who));
        asker.mark.is_none_or(|recorded| recorded == mark())
    };
    let accepted_at = Timestamp(status.accepted_ms);
    let requests = app.office.requests(asked_for).into_iter();
    let own = requests.filter(|request| {
        is_asker(&request.requested_by) || request.approved_by.iter().any(is_asker)
    });
    // A request that was turned down may still have taken effect, but not after the next one was made.
    let first = own.reduce(|first, next| {
        let has_failed = app.office.was_unconfirmed(&first) && next.requested_at <= accepted_at;
        if has_failed { next } else { first }
    })?;
    // The same person may have asked again after the trail had lost their first request.
    let may_be_repeat =
        first.requested_at > accepted_at && app.office.may_lack_request(asked_for, accepted_at);
    (!may_be_repeat).then_some(first)
}

/// The requests that this site took for an erasure: its cause, and the first few of the others.
pub fn requests_for(app: &App, status: &ErasureStatus) -> (Option<Request>, Vec<Request>) {
    let mut requests = app.office.requests(status.pseudonym);
    if requests.is_empty() {
        return (None, requests);
    }
    let cause = cause_of(app, status);
    requests.retain(|request| Some(request) != cause.as_ref());
    (cause, requests)
}
