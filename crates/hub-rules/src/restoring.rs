//! How the leader takes back the requests, links and completions that sites have receipts for.

use std::collections::BTreeMap;

use itertools::Itertools;
use tamsin_protocol::{
    Account, Completion, CompletionDetail, Event, Pseudonym, Receipt, SealedCopies, Senders,
    SiteId, Subject,
};
use tamsin_state::State;
use tamsin_tables::filter_map_in_parts;

use super::entry_builder::{EntryBuilder, Outcome};

/// The account of the highest rank that one call has for each erasure.
type Latest = BTreeMap<Pseudonym, Account>;

impl EntryBuilder<'_> {
    /// No receipt costs quota: hubs issued them, and the ledger takes each only once.
    pub(super) fn restore(&mut self, site: SiteId, receipts: Vec<Receipt>) -> Outcome {
        let senders = Senders::of(self.state.governance().membership());
        let redeem = |receipt| self.receipt_key.redeem(receipt, &senders);
        self.restore_subjects(site, receipts.into_iter().filter_map(redeem).collect())
    }

    pub(super) fn restore_copies(&mut self, site: SiteId, copies: &[SealedCopies]) -> Outcome {
        let senders = Senders::of(self.state.governance().membership());
        let open = |sealed: &SealedCopies| {
            Some((
                sealed.name,
                self.receipt_key.redeem_copies(sealed, &senders)?,
            ))
        };
        let distinct = copies.iter().unique_by(|sealed| sealed.name);
        let (names, subjects): (Vec<_>, Vec<_>) = distinct.filter_map(open).unzip();
        if self.state.is_halted() {
            self.taken_back = names;
        }
        self.restore_subjects(site, subjects.concat())
    }

    fn restore_subjects(&mut self, site: SiteId, subjects: Vec<Subject>) -> Outcome {
        let state = self.state;
        let (mut accounts, mut links, mut completions) = (Vec::new(), Vec::new(), Vec::new());
        let (mut held, mut remarks, mut details) = (Vec::new(), Vec::new(), Vec::new());
        let (mut removed, mut holds) = (Vec::new(), state.fence_holds());
        let (mut starts, mut rows, mut ended) = (BTreeMap::new(), Vec::new(), Vec::new());
        for subject in subjects {
            match subject {
                Subject::Request(request) => accounts.push(Account::of_request(request, None)),
                Subject::Attributed(request, origin) => {
                    accounts.push(Account::of_request(request, Some(origin)));
                }
                Subject::Account(account) => accounts.push(account),
                Subject::Link(link) => links.push(link),
                Subject::Row(copy) => rows.push(copy),
                Subject::RowsEnded(last) => ended.push(last),
                Subject::Completion(completion) => completions.push(completion),
                Subject::Detail(detail) => details.push(detail),
                Subject::Held(pseudonym) => held.push(pseudonym),
                Subject::Remark(remark) => remarks.push(remark),
                Subject::RemovalKept(hospital) => removed.push(hospital),
                Subject::FenceHolds(earlier) => holds = holds.join(earlier),
                Subject::Move(run) => {
                    let is_lost = !state.moves().contains(&run);
                    self.events.extend(is_lost.then_some(Event::Moved(run)));
                }
                Subject::Enrolled(..) | Subject::FinalRoster(..) => {
                    self.roster_copies.push(subject)
                }
                Subject::Start(start) => {
                    let latest = starts.entry(start.site).or_insert(start);
                    *latest = start.max(*latest);
                }
            }
        }
        // The receipts of holders and of askers are bare, and nearly all add nothing to the keepers' copies.
        let told = accounts.iter().filter(|it| !it.is_bare());
        state.read_returned_ahead(told.map(|it| it.request.pseudonym).dedup());
        starts.retain(|_, start| state.lacks_start(*start));
        if !starts.is_empty() {
            self.events
                .push(Event::Starts(starts.into_values().collect()));
        }
        if holds != state.fence_holds() {
            self.events.push(Event::EarlierFenceHolds(holds));
        }
        removed.retain(|&hospital| state.is_doubtfully_removed(hospital));
        if !removed.is_empty() {
            self.events.push(Event::RemovalsKept(removed));
        }
        let held = those(&held, |&pseudonym| !state.was_surely_held(pseudonym));
        if !held.is_empty() {
            self.events.push(Event::WereHeld(held));
        }
        self.restore_rows(rows);
        self.restore_links(remarks, links.clone());
        ended.retain(|&last| !state.long_requests().has_ended(last));
        self.events.extend(ended.into_iter().map(Event::RowsEnded));
        let latest = self.restore_accounts(site, &accounts)?;
        self.question_late_carriers(&links);
        let completions = those(&completions, |it| lacks_completion(state, &latest, it));
        if !completions.is_empty() {
            self.events.push(Event::WereComplete(completions));
        }
        // The receipts of a completion name its holders again.
        let is_superseded = |detail| match detail {
            CompletionDetail::Purged { identifier, .. } => latest
                .get(&identifier)
                .is_some_and(|account| account.ending.is_some()),
            _ => false,
        };
        let details = those(&details, |&it| !is_superseded(it) && state.lacks_detail(it));
        if !details.is_empty() {
            self.events.push(Event::CompletionDetails(details));
        }
        Ok(())
    }

    fn restore_accounts(
        &mut self,
        site: SiteId,
        accounts: &[Account],
    ) -> Result<Latest, tamsin_protocol::Reply> {
        let mut latest = Latest::new();
        for account in accounts {
            let known = latest.entry(account.request.pseudonym).or_insert(*account);
            self.position = self.position.join(account.request.position);
            if account.rank() > known.rank() {
                *known = *account;
            }
        }
        // Each request comes back about five times, so those that the ledger has are sorted out side by side.
        let erasures = self.state.erasures();
        let requests = filter_map_in_parts(
            accounts,
            |&Account {
                 request, origin, ..
             }| {
                let known = erasures.request_for(request.pseudonym);
                let is_news = known.is_none_or(|known| request.asked && !known.asked);
                is_news.then_some((request, origin))
            },
        );
        self.restore_requests(site, requests)?;
        let (state, erasing) = (self.state, &self.erasing);
        let is_news = |account: &Account| {
            let pseudonym = account.request.pseudonym;
            let written = || state.erasures().request_for(pseudonym);
            let known = || erasing.get(&pseudonym).copied().or_else(written);
            let is_rival = || known().is_some_and(|known| !known.is_same_as(account.request));
            (!account.is_bare() || is_rival()) && state.yields_to(account)
        };
        let accounts = those(&Vec::from_iter(latest.values().copied()), is_news);
        if !accounts.is_empty() {
            self.events.push(Event::Accounts { site, accounts });
        }
        Ok(latest)
    }
}

/// The `rows` that are `wanted`, in order. Each takes several searches, so many are judged side by side.
fn those<T: Copy + Send + Sync>(rows: &[T], is_wanted: impl Fn(&T) -> bool + Sync) -> Vec<T> {
    filter_map_in_parts(rows, |row| is_wanted(row).then_some(*row))
}

/// Whether `completion` names a holder of the completion that stands, and is news.
fn lacks_completion(state: &State, latest: &Latest, completion: &Completion) -> bool {
    let pseudonym = completion.pseudonym;
    let times = Some(completion.times);
    match latest.get(&pseudonym).filter(|each| !each.is_bare()) {
        Some(account) if state.yields_to(account) => {
            account.ending.map(|(times, _)| times) == times
        }
        Some(_) if state.earlier_completion(pseudonym) != times => false,
        // Earlier releases gave no accounts.
        _ => state.lacks_completion(completion),
    }
}
