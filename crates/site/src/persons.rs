//! Linking identifiers into persons, and asking what an erasure would find.

use std::collections::BTreeSet;

use tamsin_protocol::{
    Answer, CALL_PATIENTS_MAX, DRAFT_PAGE_LINKS, Grounds, Identifier, LinkAction, LinkChange,
    LinkRefusal, LinkState, Linked, PERSON_IDENTIFIERS_MAX, PatientLink, Position, Preview,
    Pseudonym, Query, Reply, STEP_PAIRS, SiteId, Tag, WaitingLink,
};
use tamsin_records::PatientId;
use tamsin_site_rules::ClientRequest;

use crate::{Error, Site};

impl Site {
    /// Makes, restores or withdraws the links within each list, as `action` says, in the name of
    /// `who`, who may be [limited](LinkChange::is_limited) to speaking for this hospital. The lists
    /// were made of `ids`.
    ///
    /// The leader takes all the lists or none. If they are too long for one reply, it is then asked
    /// what has become of them, a part at a time.
    pub async fn change_links(
        &self,
        who: &str,
        is_limited: bool,
        action: fn(Vec<Vec<Identifier>>) -> LinkAction,
        lists: &[Vec<Identifier>],
        ids: &[PatientId],
    ) -> Result<Linked, Error> {
        let is_too_long = |list: &Vec<_>| list.len() > PERSON_IDENTIFIERS_MAX;
        if let Some(row) = lists.iter().position(is_too_long) {
            let refusal = LinkRefusal::TooMany;
            return Err(Error::Link { row, refusal });
        }
        let mut named = BTreeSet::new();
        let local = ids
            .iter()
            .filter(|&id| is_limited && named.insert(id.split().0));
        let systems = self.known_systems();
        let local = local
            .filter(|id| systems.is_of_this_hospital(id))
            .filter_map(|id| systems.key(id).0);
        let local_systems = BTreeSet::from_iter(local.map(|system| self.tag_of(system)));
        let change = |action| LinkChange {
            is_limited,
            local_systems: local_systems.clone(),
            ..LinkChange::new(self.tag_of(who), action)
        };
        let weight = |list: &Vec<Identifier>| LinkChange::links_in(list).max(1);
        let is_long = lists.iter().map(weight).sum::<usize>() > CALL_PATIENTS_MAX;
        let (state, whole) = match action(lists.to_vec()) {
            LinkAction::Add(whole) if is_long => (LinkState::Made, whole),
            LinkAction::Restore(whole) if is_long => (LinkState::Restored, whole),
            LinkAction::Withdraw(whole) if is_long => (LinkState::Withdrawn, whole),
            action => return self.send_links(change(action)).await,
        };
        self.send_links(change(LinkAction::Long(state, whole)))
            .await?;
        let (mut all, mut kept) = (Linked::default(), 0);
        for some in batches(lists, STEP_PAIRS, weight) {
            let report = LinkAction::Report(state, some.to_vec());
            let linked = self.send_links(change(report)).await?;
            all.erasures.extend(linked.erasures);
            all.waiting.extend(linked.waiting);
            all.doubtful.extend(linked.doubtful);
            let wider = linked.wider.into_iter();
            all.wider
                .extend(wider.map(|(row, least)| (kept + row, least)));
            for (rows, more) in [
                (&mut all.crowded, linked.crowded),
                (&mut all.withdrawn, linked.withdrawn),
                (&mut all.still_linked, linked.still_linked),
            ] {
                rows.extend(more.into_iter().map(|row| kept + row));
            }
            kept += some.len();
        }
        Ok(all)
    }

    /// The links that wait in this site's drafts, oldest first; or those of one `draft`, which any
    /// site may open.
    pub async fn waiting_links(&self, draft: Option<Position>) -> Result<Vec<WaitingLink>, Error> {
        let (mut all, mut query) = (Vec::new(), Query::Drafts(draft));
        loop {
            let page = match self.ask(query.clone()).await {
                Ok(Answer::Drafts(page)) => page,
                other => return Err(other?.into()),
            };
            // The last page may have ended in the middle of the draft with which this one begins.
            if let Query::DraftsFrom(start) = query {
                all.retain(|each: &WaitingLink| each.link.position < start);
            }
            let last = page
                .get(DRAFT_PAGE_LINKS - 1)
                .map(|last| last.link.position);
            all.extend(page);
            match last {
                Some(start) => query = Query::DraftsFrom(start),
                None => return Ok(all),
            }
        }
    }

    /// The links that cancelling `draft` takes back, or that repeat its cancellation. There are none
    /// if it was decided otherwise.
    pub async fn links_of_draft(&self, draft: Position) -> Result<Vec<PatientLink>, Error> {
        match self.ask(Query::LinksOfDraft(draft)).await? {
            Answer::LinksOfDraft(links) => Ok(links),
            other => Err(other.into()),
        }
    }

    /// Cancels the list that a draft came from, unless somebody has approved the draft first.
    pub async fn cancel_draft(&self, who: &str, draft: Position) -> Result<(), Error> {
        let links = self.links_of_draft(draft).await?;
        if links.is_empty() {
            let refusal = LinkRefusal::Decided;
            return Err(Error::Link { row: 0, refusal });
        }
        let change = LinkChange::new(self.tag_of(who), LinkAction::Cancel(links));
        self.send_links(change).await?;
        Ok(())
    }

    /// What stands in the ledger for the caller named `who`. It is the same at every hospital.
    pub fn tag_of(&self, who: &str) -> Tag {
        self.config.pseudonym_key.tag(who)
    }

    /// Whether `site` is this one, or one that it has succeeded.
    pub fn is_this_hospital(&self, site: SiteId) -> bool {
        self.known_systems().is_same_hospital(site, self.config.id)
    }

    /// What erasing these identifiers would find, and the sites that may hold anyone because their
    /// rosters are unknown.
    pub async fn preview(
        &self,
        pseudonyms: &[Pseudonym],
    ) -> Result<(Vec<Preview>, Vec<SiteId>), Error> {
        self.preview_within(usize::MAX, pseudonyms).await
    }

    /// The same for a part of the list of this `name`, which may have taken some steps already. It is refused once
    /// links add more than `linked_max` identifiers in all.
    pub async fn preview_in_list(
        &self,
        name: Tag,
        linked_max: usize,
        pseudonyms: &[Pseudonym],
    ) -> Result<Vec<Preview>, Error> {
        let query = |some| Query::PreviewInList(name, some);
        Ok(self.previews(query, linked_max, pseudonyms).await?.0)
    }

    /// A [preview](Self::preview) that is refused once links add more than `linked_max` identifiers in all.
    pub async fn preview_within(
        &self,
        linked_max: usize,
        pseudonyms: &[Pseudonym],
    ) -> Result<(Vec<Preview>, Vec<SiteId>), Error> {
        self.previews(Query::Preview, linked_max, pseudonyms).await
    }

    /// What approving the drafts in which these identifiers wait would erase.
    pub async fn preview_approvals(&self, waiting: &[Pseudonym]) -> Result<Vec<Preview>, Error> {
        let answer = self.previews(Query::PreviewApprovals, usize::MAX, waiting);
        Ok(answer.await?.0)
    }

    async fn previews(
        &self,
        query: impl Fn(Vec<Pseudonym>) -> Query,
        linked_max: usize,
        pseudonyms: &[Pseudonym],
    ) -> Result<(Vec<Preview>, Vec<SiteId>), Error> {
        let (mut all, mut unknown, mut linked) = (Vec::new(), Vec::new(), 0);
        while all.len() < pseudonyms.len() {
            let rest = &pseudonyms[all.len()..];
            let some = &rest[..rest.len().min(CALL_PATIENTS_MAX)];
            match self.ask(query(some.to_vec())).await? {
                Answer::Preview(previews, sites) if (1..=some.len()).contains(&previews.len()) => {
                    linked += previews.iter().map(|one| one.linked.len()).sum::<usize>();
                    if linked > linked_max {
                        return Err(Error::TooMuch(format!(
                            "the ids of one request may have at most {linked_max} linked \
                             identifiers in all; send them in parts"
                        )));
                    }
                    all.extend(previews);
                    unknown = sites;
                }
                other => return Err(other.into()),
            }
        }
        Ok((all, unknown))
    }

    /// Why the second identifier of each pair waits in a draft of the first.
    pub async fn grounds(&self, pairs: &[[Pseudonym; 2]]) -> Result<Vec<Grounds>, Error> {
        let open = |answer| match answer {
            Answer::Grounds(some) => Ok(some),
            other => Err(other.into()),
        };
        self.ask_in_parts(pairs, Query::Grounds, open).await
    }

    /// For each patient, the other identifiers under which this hospital may send the same stays.
    pub(crate) async fn namesakes(
        &self,
        patients: &[Pseudonym],
    ) -> Result<Vec<Vec<Identifier>>, Error> {
        let open = |answer| match answer {
            Answer::Namesakes(some) => Ok(some),
            other => Err(other.into()),
        };
        self.ask_in_parts(patients, Query::Namesakes, open).await
    }

    /// Asks about each of `items`, of which an answer may cover only the first ones.
    async fn ask_in_parts<Item: Clone, Part>(
        &self,
        items: &[Item],
        query: fn(Vec<Item>) -> Query,
        open: fn(Answer) -> Result<Vec<Part>, Error>,
    ) -> Result<Vec<Part>, Error> {
        let mut all = Vec::new();
        while all.len() < items.len() {
            let some = items[all.len()..].iter().take(CALL_PATIENTS_MAX / 2);
            let part = open(self.ask(query(some.cloned().collect())).await?)?;
            if part.is_empty() {
                return Err(Error::unavailable("the hub has left a question unanswered"));
            }
            all.extend(part);
        }
        Ok(all)
    }

    /// Whether a link between each of these two would be skipped, because it was withdrawn.
    pub async fn are_withdrawn(&self, pairs: &[[Pseudonym; 2]]) -> Result<Vec<bool>, Error> {
        let open = |answer| match answer {
            Answer::Withdrawn(some) => Ok(some),
            other => Err(other.into()),
        };
        self.ask_in_parts(pairs, Query::Withdrawn, open).await
    }

    pub(crate) async fn send_links(&self, change: LinkChange) -> Result<Linked, Error> {
        match self.call(ClientRequest::Link(change)).await? {
            Reply::Linked(linked) => Ok(*linked),
            other => Err(other.into()),
        }
    }
}

/// Cuts `items` into runs that weigh at most `limit`, or that have one item.
pub(crate) fn batches<T>(items: &[T], limit: usize, weight: impl Fn(&T) -> usize) -> Vec<&[T]> {
    let (mut batches, mut start, mut total) = (Vec::new(), 0, 0);
    for (index, item) in items.iter().enumerate() {
        total += weight(item);
        if total > limit && index > start {
            batches.push(&items[start..index]);
            (start, total) = (index, weight(item));
        }
    }
    batches.push(&items[start..]);
    batches
}
