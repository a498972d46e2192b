//! Answers to sites' queries. The rules hand a query over only after a ledger write that followed
//! it.

use tamsin_hub_rules::Hub;
use tamsin_ledger::{Error as LedgerError, Ledger};
use tamsin_node::clock;
use tamsin_protocol::{
    Answer, CallId, Digest, Entry, Event, LogIndex, Millis, Query, Reply, SiteId, encoded_bytes,
};
use tamsin_state::State;

use crate::changeover::Reports;
use crate::tally::Tally;

/// No query is held longer than this.
const WAIT_MAX_MS: Millis = 30_000;
/// One answer reads this many entries for their deposits, or fewer once it has read this much. It
/// must cross a narrow link before the site's request expires.
const DEPOSITS_MAX: usize = 64;
const DEPOSITS_READ_BYTES: usize = 64 << 10;

/// A query that has not been answered yet.
pub(crate) struct Question {
    pub(crate) call: CallId,
    site: SiteId,
    query: Query,
    asked_at: Millis,
    /// How many of the erasures that it waits for have got there. Stages only move forward.
    reached: usize,
    /// About how much memory it takes.
    bytes: usize,
}

impl Question {
    pub(crate) fn new(site: SiteId, call: CallId, query: Query, now: Millis) -> Self {
        Self {
            bytes: size_of::<Self>() + encoded_bytes(&query),
            call,
            site,
            query,
            asked_at: now,
            reached: 0,
        }
    }

    /// Every step of the leader asks for this while the question is held.
    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether there is no reason to hold it any longer.
    pub(crate) fn is_due(&mut self, state: &State, now: Millis) -> bool {
        let Query::Erasures {
            pseudonyms,
            wait: Some((stage, wait_ms)),
        } = &self.query
        else {
            return true;
        };
        let has_reached = |pseudonym: &&_| {
            let reached = state.reported_stage(**pseudonym);
            reached.is_none_or(|reached| reached >= *stage)
        };
        self.reached += pseudonyms[self.reached..]
            .iter()
            .take_while(has_reached)
            .count();
        self.reached == pseudonyms.len() || now >= self.asked_at + WAIT_MAX_MS.min(*wait_ms)
    }

    /// How many patients it is about, counted to `most` at least, if the state is enough to answer it. Else zero.
    pub(crate) fn patients(&self, state: &State, most: usize) -> usize {
        match &self.query {
            Query::Erasures { pseudonyms, .. }
            | Query::Preview(pseudonyms)
            | Query::PreviewInList(_, pseudonyms)
            | Query::PreviewApprovals(pseudonyms)
            | Query::Namesakes(pseudonyms) => pseudonyms.len(),
            Query::Grounds(pairs) => pairs.len(),
            Query::Drafts(None) | Query::DraftsFrom(_) => {
                state.count_waiting_links(self.site, most)
            }
            _ => 0,
        }
    }

    /// The answer to a lookup, a preview or a list of drafts, for which the state is enough.
    pub(crate) fn look_patients_up(&self, state: &State) -> Answer {
        let unknown = || state.erasures().unknown_rosters().iter().copied().collect();
        let drafts = |links| Answer::Drafts(state.dated(links, clock::wall_ms()));
        match &self.query {
            &Query::DraftsFrom(start) => drafts(state.waiting_links_from(self.site, start)),
            Query::Drafts(None) => drafts(state.waiting_links(self.site)),
            Query::Drafts(Some(position)) => drafts(state.draft(*position)),
            Query::Erasures { pseudonyms, .. } => {
                Answer::Erasures(state.status_list(self.site, pseudonyms))
            }
            Query::Preview(pseudonyms) => Answer::Preview(state.previews(pseudonyms), unknown()),
            Query::PreviewInList(name, pseudonyms) => {
                let steps = (state.cut_requests()).steps_of(self.site, *name, clock::wall_ms());
                Answer::Preview(state.previews_in_list(steps, pseudonyms), unknown())
            }
            Query::PreviewApprovals(waiting) => {
                Answer::Preview(state.previews_of_approvals(waiting), Vec::new())
            }
            Query::Grounds(pairs) => Answer::Grounds(state.grounds(pairs)),
            Query::Namesakes(patients) => Answer::Namesakes(state.namesakes(self.site, patients)),
            _ => unreachable!("no other query names patients"),
        }
    }

    pub(crate) fn answer(
        &self,
        rules: &Hub,
        ledger: &dyn Ledger,
        reports: &mut Reports,
        tally: &mut Tally,
    ) -> Reply {
        let state = rules.state();
        let overview = || rules.overview(clock::now(), clock::wall_ms());
        let answer = match &self.query {
            Query::Erasures { .. }
            | Query::Preview(_)
            | Query::PreviewInList(..)
            | Query::PreviewApprovals(_)
            | Query::Grounds(_)
            | Query::Namesakes(_) => Ok(Some(self.look_patients_up(state))),
            &Query::LinksOfDraft(id) | &Query::Drafts(Some(id)) if state.is_draft_id_reused(id) => {
                let reason = "this draft is getting a new id; list the drafts again";
                return Reply::Unavailable(reason.into());
            }
            &Query::LinksOfDraft(id) | &Query::Drafts(Some(id))
                if state.is_approval_under_way(id) =>
            {
                let reason =
                    "this draft is approved, and its erasures are being written; ask again";
                return Reply::Unavailable(reason.into());
            }
            Query::LinksOfDraft(position) => {
                Ok(Some(Answer::LinksOfDraft(state.links_of_draft(*position))))
            }
            Query::ChartAuthors(draft) => {
                Ok(Some(Answer::ChartAuthors(state.chart_authors(*draft))))
            }
            Query::Drafts(_) | Query::DraftsFrom(_) => Ok(Some(self.look_patients_up(state))),
            Query::RoomForList => Ok(None),
            Query::Proof(_) => unreachable!("the prover's queue takes these"),
            Query::Version(name) => Ok(state.version(*name).map(Answer::Version)),
            Query::Contribution(name) => manifest(state, ledger, self.site, *name),
            Query::Changeover(progress) => {
                progress
                    .iter()
                    .for_each(|progress| reports.hear(clock::now(), self.site, progress));
                Ok(Some(Answer::Changeover(
                    reports.changeover(clock::now(), state),
                )))
            }
            Query::Sampling(sampling) => Ok(Some((reports.samples).answer(
                clock::now(),
                state,
                self.site,
                sampling,
            ))),
            Query::Proposals => {
                let open = state.open_proposals(clock::wall_ms());
                Ok(Some(Answer::Proposals(open.cloned().collect())))
            }
            Query::Holders(pseudonyms) => {
                let holders = |&pseudonym| state.erasures().waiting_for(pseudonym).collect();
                Ok(Some(Answer::Holders(
                    pseudonyms.iter().map(holders).collect(),
                )))
            }
            Query::Withdrawn(pairs) => {
                let answers = pairs.iter().map(|&pair| state.is_withdrawn(pair));
                Ok(Some(Answer::Withdrawn(answers.collect())))
            }
            Query::Within(range) => Ok(Some(Answer::Within(state.erasures().within(range)))),
            &Query::Trail(after) => Ok(state.trail_page(self.site, after).map(|mut page| {
                page.as_of_ms = Some(clock::wall_ms());
                Answer::Trail(page)
            })),
            Query::Deposited => {
                let member = state.member(self.site);
                Ok(member.map(|member| Answer::Deposited(member.deposited)))
            }
            &Query::Deposits(log_index) => deposits(state, ledger, self.site, log_index),
            Query::Runs => Ok(state
                .member(self.site)
                .map(|member| Answer::Runs(member.runs.iter().cloned().collect()))),
            Query::FormerErasers => {
                Ok(Some(Answer::FormerErasers(state.former_erasers(self.site))))
            }
            Query::FormerHolders(patients) => Ok(Some(Answer::FormerHolders(
                state.former_holders(self.site, patients),
            ))),
            Query::Unclaimed(ids) => Ok(Some(Answer::Unclaimed(state.unclaimed(ids)))),
            Query::LostSpellings => Ok(Some(Answer::LostSpellings(
                state.members_with_lost_spellings(),
            ))),
            Query::Backlog => Ok(Some(Answer::Backlog(overview().backlog()))),
            Query::Keepers => Ok(rules.keepers(clock::now()).map(Answer::Keepers)),
            Query::Network => Ok(Some(Answer::Network(tally.network(&overview()).into()))),
            &Query::Page { offset, limit } => {
                let (page, total) = overview().page(offset, limit);
                Ok(Some(Answer::Page(page, total)))
            }
            &Query::OpenAddenda { offset, limit } => {
                let (page, total) = overview().open_addenda(offset, limit);
                Ok(Some(Answer::Page(page, total)))
            }
            Query::Received { accepted_ms, start } => Ok(Some(Answer::Received(
                overview().received(accepted_ms, *start),
            ))),
            &Query::Feed { feed, after, limit } => {
                let (erasures, reached) = overview().feed(feed, after, limit);
                Ok(Some(Answer::Feed(erasures, reached)))
            }
        };
        match answer {
            Ok(answer) => Reply::Answer(answer.unwrap_or(Answer::NotFound)),
            Err(error) => Reply::Unavailable(error.to_string()),
        }
    }
}

/// Of one of the asker's own contributions, or of a removed hospital's, which may be switched off.
fn manifest(
    state: &State,
    ledger: &dyn Ledger,
    asker: SiteId,
    name: Digest,
) -> Result<Option<Answer>, crate::Error> {
    let mut makers = state
        .members()
        .filter(|(site, member)| *site == asker || member.removed);
    let found = makers.find_map(|(site, member)| {
        let mut history = member.contributions.iter();
        let (log_index, _) = history.rfind(|(_, included)| *included == Some(name))?;
        Some((site, log_index))
    });
    let Some((site, log_index)) = found else {
        return Ok(None);
    };
    let read = |log_index| Ok::<_, crate::Error>(Entry::from_bytes(&ledger.archived(log_index)?)?);
    Ok(Entry::manifest_at(log_index, site, read)?.map(|it| Answer::Contribution(it.into())))
}

/// Follows the asker's deposits back from the one at `log_index`.
fn deposits(
    state: &State,
    ledger: &dyn Ledger,
    asker: SiteId,
    mut log_index: LogIndex,
) -> Result<Option<Answer>, crate::Error> {
    let (mut deposits, mut read_bytes) = (Vec::new(), 0);
    while (1..=state.last_index()).contains(&log_index)
        && deposits.len() < DEPOSITS_MAX
        && read_bytes < DEPOSITS_READ_BYTES
    {
        let bytes = match ledger.archived(log_index) {
            Err(LedgerError::Damaged { .. } | LedgerError::Lost { .. }) => {
                if !deposits.is_empty() {
                    break;
                }
                let damaged = state.damaged_deposit(asker, log_index, clock::wall_ms());
                return Ok(damaged.map(Answer::DamagedDeposit));
            }
            other => other?,
        };
        read_bytes += bytes.len();
        let if_own = |event| match event {
            Event::Deposit { site, deposit } if site == asker => Some(deposit),
            _ => None,
        };
        let events = Entry::from_bytes(&bytes)?.events;
        let Some(deposit) = events.into_iter().find_map(if_own) else {
            break;
        };
        log_index = deposit.after.log_index;
        deposits.push(deposit);
    }
    Ok(Some(Answer::Deposits(deposits)))
}
