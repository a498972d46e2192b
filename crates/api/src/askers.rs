//! Which of the requests that this site took has caused an erasure. The others only asked again.

use std::collections::{BTreeSet, HashMap, HashSet};

use itertools::Itertools;
use tamsin_client::shapes::{IDS_MAX, Request, Timestamp};
use tamsin_office::Patients;
use tamsin_protocol::{Asker, ErasureOrder, ErasureStatus, LogIndex, Pseudonym, Tag, WaitingLink};

use crate::app::App;
use crate::review::Review;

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
    // A request that got no 202 may still have taken effect, but not after the next one was made.
    let first = own.reduce(|first, next| {
        let has_failed = app.office.was_unconfirmed(&first) && next.requested_at <= accepted_at;
        if has_failed { next } else { first }
    })?;
    // The same person may have asked again after the trail had lost their first request.
    let may_be_repeat = (app.office).may_be_repeat(asked_for, accepted_at, first.requested_at);
    (!may_be_repeat).then_some(first)
}

/// The reference under which this site took the patient's first request, if this erasure came later, as
/// when another hospital has approved a draft that the request left.
pub fn case_followed(app: &App, status: &ErasureStatus) -> Option<String> {
    // If this site took it, it had a case of its own, which the trail has lost.
    let first = (status.follows).filter(|_| status.asker.site != app.site.config().id)?;
    app.office.requests(first).into_iter().next()?.reference
}

/// Adds to the `statuses` of what approving the link's draft `id` asked for those of its other identifiers.
pub async fn with_the_rest_of_draft(
    app: &App,
    id: &str,
    mut statuses: Vec<ErasureStatus>,
) -> Result<Vec<ErasureStatus>, tamsin_site::Error> {
    let approved = app.office.approved_links(id).unwrap_or_default();
    let known = BTreeSet::from_iter(statuses.iter().map(|status| status.pseudonym));
    let rest = approved.all().iter().filter(|id| !known.contains(id));
    let rest = rest.copied().collect_vec();
    if !rest.is_empty() {
        statuses.extend(app.site.lookup(rest).await?.into_iter().flatten());
    }
    Ok(statuses)
}

/// What shows the hubs which orders of a request only repeat earlier ones.
pub struct Occasions {
    case: Option<Tag>,
    repeated: HashSet<Pseudonym>,
}

impl Occasions {
    /// Finds the ids of those `earlier` requests that this site had acknowledged `before` under this case, or to
    /// this sender if there is none.
    pub fn of(
        app: &App,
        who: &str,
        reference: Option<&str>,
        earlier: Vec<(Request, Vec<Pseudonym>)>,
        before: Timestamp,
    ) -> Self {
        let is_same = |(earlier, _): &(Request, _)| {
            let is_same_case = match reference {
                Some(_) => earlier.reference.as_deref() == reference,
                None => earlier.requested_by == who,
            };
            is_same_case && earlier.requested_at < before && !app.office.was_unconfirmed(earlier)
        };
        let same = earlier.into_iter().filter(is_same);
        Self {
            case: reference.map(|text| app.site.tag_of(&format!("case {text}"))),
            repeated: same.flat_map(|(_, ids)| ids).collect(),
        }
    }

    pub fn mark(&self, mut orders: Vec<ErasureOrder>) -> Vec<ErasureOrder> {
        for order in &mut orders {
            order.occasion.case = self.case;
            order.occasion.is_repeat = self.repeated.contains(&order.pseudonym);
        }
        orders
    }
}

/// The erasures of all the identifiers of some erased persons.
pub struct ErasedPersons {
    others: HashMap<Pseudonym, Vec<Pseudonym>>,
    statuses: HashMap<Pseudonym, ErasureStatus>,
}

impl ErasedPersons {
    /// Those of the persons because of whom these `links` wait.
    pub async fn behind(app: &App, links: &[WaitingLink]) -> Result<Self, tamsin_site::Error> {
        let erased = links.iter().map(|each| each.erased).unique().collect_vec();
        let (persons, _) = app.site.preview(&erased).await?;
        let others = persons.into_iter().map(|person| person.erased_others);
        let others: HashMap<_, _> = erased.into_iter().zip(others).collect();
        let all = others.values().flatten().copied().unique().collect_vec();
        let mut statuses = HashMap::new();
        for some in all.chunks(IDS_MAX) {
            let found = app.site.lookup(some.to_vec()).await?.into_iter().flatten();
            statuses.extend(found.map(|status| (status.pseudonym, status)));
        }
        Ok(Self { others, statuses })
    }

    /// The request on whose behalf a link's draft erases, if it waits because of these `erasures`. If this
    /// site took none for the person, only the hospital that took the first is known.
    ///
    /// The whole person counts, since the `erasures` may themselves be of drafts that another hospital approved.
    pub fn request<'a>(
        &'a self,
        app: &App,
        erasures: impl Iterator<Item = &'a ErasureStatus> + Clone,
    ) -> Option<Request> {
        let others = erasures
            .clone()
            .filter_map(|status| self.others.get(&status.pseudonym))
            .flatten()
            .filter_map(|id| self.statuses.get(id))
            .sorted_by_key(|status| status.accepted_ms);
        let all = erasures.chain(others).collect_vec();
        let repeat =
            |status: &ErasureStatus| app.office.requests(status.pseudonym).into_iter().next();
        let own = all
            .iter()
            .find_map(|status| cause_of(app, status).or_else(|| repeat(status)));
        own.map(Request::shown).or_else(|| {
            let first = all.iter().min_by_key(|status| status.accepted_ms)?;
            Some(Request {
                reference: None,
                requested_by: first.asker.site.to_string(),
                approved_by: None,
                requested_at: Timestamp(first.accepted_ms),
                on_behalf_of: None,
            })
        })
    }
}

/// Divides the `review` of some waiting `links` by the askers and the cases that are [behind](ErasedPersons::request) them.
pub async fn by_case(
    app: &App,
    review: &Review,
    links: &[WaitingLink],
) -> Result<Vec<(Request, Patients)>, tamsin_site::Error> {
    let erased = links.iter().map(|each| each.erased).collect();
    let erasures = app.site.lookup(erased).await?;
    let persons = ErasedPersons::behind(app, links).await?;
    let mut behind = HashMap::new();
    for (each, status) in links.iter().zip(erasures) {
        let lost = || tamsin_site::Error::unavailable("the ledger has lost an erasure meanwhile");
        let request = persons.request(app, status.iter()).ok_or_else(lost)?;
        behind.entry(each.waiting().pseudonym).or_insert(request);
    }
    let parts = review.patients_by(|id| (&behind[&id].requested_by, &behind[&id].reference));
    let with_request = |patients: Patients| (behind[&patients.asked()[0]].clone(), patients);
    Ok(parts.into_values().map(with_request).collect())
}

/// The requests that this site took for an erasure: its cause, and the first few of the others.
pub fn requests_for(app: &App, status: &ErasureStatus) -> (Option<Request>, Vec<Request>) {
    let mut requests = app.office.requests(status.pseudonym);
    if requests.is_empty() {
        return (None, requests);
    }
    let cause = cause_of(app, status);
    requests.retain(|request| Some(request) != cause.as_ref());
    let others = requests.into_iter().map(Request::shown);
    (cause.map(Request::shown), others.collect())
}

/// One request on its way to the ledger. The trail notes it as unconfirmed if this is dropped before
/// [`Self::confirm`], as when the request is refused or its sender hangs up.
pub struct Attempt<'a> {
    app: &'a App,
    who: &'a str,
    reference: Option<String>,
    /// How much of the ledger the site had seen, if the sender had asked before under another case.
    seen: Option<LogIndex>,
    is_confirmed: bool,
}

impl<'a> Attempt<'a> {
    pub fn new(app: &'a App, who: &'a str, reference: Option<String>) -> Self {
        Self {
            app,
            who,
            reference,
            seen: None,
            is_confirmed: false,
        }
    }

    /// Call this before the request is sent, if the sender has [other cases](other_cases) for its patients.
    pub async fn note_head(&mut self) -> Result<(), tamsin_site::Error> {
        let head = self.app.site.with_rules(|rules| rules.head()).await?;
        self.seen = head.map(|signed| signed.head.size);
        Ok(())
    }

    /// A site that crashes cannot note which requests it left unanswered. But it saves the ledger's head
    /// before every 202, so it has answered no earlier request for an erasure that lay beyond its head.
    pub async fn confirm(mut self, statuses: &[ErasureStatus]) {
        self.is_confirmed = true;
        let Some(seen) = self.seen else { return };
        let new = statuses
            .iter()
            .filter(|status| status.asker.taken_in > seen);
        let requests = (self.app.office).requests_among(new.map(|status| status.pseudonym));
        for reference in other_cases(self.who, self.reference.as_deref(), &requests) {
            self.app.office.note_unconfirmed(self.who, reference);
        }
        // The request is durable whatever the disk does now, and the site's status reports a broken one.
        _ = self.app.office.sync().await;
    }
}

/// The further references under which `who` has made any of these `requests`.
pub fn other_cases(
    who: &str,
    reference: Option<&str>,
    requests: &[(Request, Vec<Pseudonym>)],
) -> BTreeSet<Option<String>> {
    let requests = requests.iter().map(|(request, _)| request);
    let others =
        requests.filter(|it| it.requested_by == who && it.reference.as_deref() != reference);
    others.map(|request| request.reference.clone()).collect()
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        if !self.is_confirmed {
            self.app
                .office
                .note_unconfirmed(self.who, self.reference.take());
        }
    }
}
