//! Which of several histories' times an erasure keeps: those of the latest [`Era`].
//!
//! No client is told anything until the keepers have saved it, and an era begins only once the ledger
//! has all that the keepers had saved. So whatever an era lacks of an earlier one was never reported,
//! and must not replace what the later era may have reported. That holds whether an account is the
//! ledger's own or comes back from a site, and in whatever order the sites return.
//!
//! Two histories can also share an era, or number theirs wrongly, if the ledger lost the entries that began
//! them. But only one of two histories can be saved by a quorum, so what this ledger knows to be saved stands
//! against any account of its epoch that contradicts it.
//!
//! If every copy of a history was out of reach, the ledger can even have reported a second completion, in an
//! earlier epoch. Both cannot stand. The ledger keeps its own, which is the one that clients were told last.

use tamsin_protocol::{
    Account, Era, LastEra, LogIndex, Pseudonym, SiteId, Steps, Subject, Vocabulary,
};

use super::keepers::KEEPERS_MAX;
use tamsin_tables::map_in_parts;

use crate::State;
use crate::across::erasures::reports::Reporter;
use crate::erasures::Located;
use crate::erasures::late_holdings::Moment;
use crate::recovery::earlier_completions::Returned;

impl State {
    /// Counts the entry being applied towards an era, and begins a new one after a survey or a halt, or
    /// if the entry `asks` for one.
    pub(crate) fn extend_era(&mut self, now: Moment, asks: bool) {
        if self.is_halted() || self.is_surveying() {
            return;
        }
        let LastEra {
            mut era,
            mut began_at,
            through,
        } = self.recovery.last_era;
        if asks || through + 1 < now.log_index || through < self.recovery.started_at() {
            if self.may_lack_reports() {
                return;
            }
            era = Era {
                epoch: self.epoch(),
                number: era.number + 1,
                began_ms: now.time_ms,
            };
            began_at = now.log_index;
            // The keepers' new accounts of these overrule any completion that nobody was told of.
            // Until a recovered ledger names keepers, they have been sent none of the later requests.
            let sent = if self.keepers().is_empty() {
                through
            } else {
                now.log_index
            };
            self.begin_restating(sent);
        }
        let through = now.log_index;
        self.recovery.last_era = LastEra {
            era,
            began_at,
            through,
        };
    }

    /// The first entry of the last era.
    pub fn era_began_at(&self) -> LogIndex {
        self.recovery.last_era.began_at
    }

    /// Whether the hospitals that a recovery has left out may have the only copies of something that
    /// was reported, because they and those that have lost their disks are a quorum of keepers.
    fn may_lack_reports(&self) -> bool {
        let mut given_up = self.recovery.guards.given_up.iter();
        if given_up.any(|&site| !self.knows_roster(site)) {
            return true;
        } else if !self.lacks_a_member() {
            return false;
        }
        let sites = || self.federation.governance().membership().present();
        let missing =
            sites().filter(|&site| !self.knows_roster(site) || self.has_unknown_loss(site));
        !self.has_three_hospitals() || 2 * missing.count() > sites().take(KEEPERS_MAX).count()
    }

    /// The latest era that has stood by the ledger's erasure.
    pub(crate) fn standing_era(&self, erased: Located) -> Era {
        let request = self.erasures.request_at(erased);
        let returned = self
            .recovery
            .earlier_completions
            .accounts
            .get(erased.pseudonym);
        let era = returned.map_or(Account::of_request(request, None).era, |known| known.era);
        self.era_behind(self.erasures.at(erased).accepted, era)
    }

    /// The latest era that has stood by something which this ledger has had `since` a log index, and
    /// which a site has given back from the era `returned`.
    pub(crate) fn era_behind(&self, since: LogIndex, returned: Era) -> Era {
        match since <= self.recovery.last_era.through {
            true => returned.max(self.recovery.last_era.era),
            false => returned,
        }
    }

    /// Whether `account` outranks what the ledger says of its erasure.
    pub fn yields_to(&self, account: &Account) -> bool {
        let pseudonym = account.request.pseudonym;
        let Some(erased) = self.erasures.locate(pseudonym) else {
            return true;
        };
        let returned = self.recovery.earlier_completions.accounts.get(pseudonym);
        let is_complete = self.completed_ms(pseudonym).is_some();
        // The steps decide nothing unless the ledger would adopt some.
        let steps = match account.steps.is_empty() || !self.is_halted() {
            true => account.steps,
            false => self.kept_steps(erased, &mut Reporter::new(self)),
        };
        let rank = self.standing_era(erased).rank(is_complete, steps);
        self.may_replace(is_complete)
            && !self.has_saved_completion(erased)
            && account.rank() > rank
            && !(returned.is_none() && self.has_completed_as(account))
            && !self.has_saved_otherwise(erased, account)
    }

    /// Whether this ledger has completed the erasure, and a quorum has the copies of that. Clients may have
    /// been told of it, so it stands against an account of any era.
    fn has_saved_completion(&self, erased: Located) -> bool {
        let is_saved = |(size, reach)| {
            (1..self.first_completion_beyond(size, reach))
                .contains(&self.erasures.at(erased).completed)
        };
        self.log.vocabulary() >= Vocabulary::THIRD && self.noted_as_saved().is_some_and(is_saved)
    }

    /// Whether a quorum has saved this ledger's own request, or one of its steps, and `account` has another.
    /// Nobody can then have been told of that account.
    fn has_saved_otherwise(&self, erased: Located, account: &Account) -> bool {
        let erasure = self.erasures.at(erased);
        let saved = 1..=self.noted_as_saved().map_or(0, |(size, _)| size);
        let is_own = self
            .recovery
            .earlier_completions
            .accounts
            .get(erased.pseudonym)
            .is_none();
        if self.log.vocabulary() < Vocabulary::THIRD
            || !is_own
            || erasure.restored
            || !saved.contains(&erasure.accepted)
            || account.era.epoch > self.epoch_at(erasure.accepted)
        {
            return false;
        } else if !self.erasures.request_at(erased).is_same_as(account.request) {
            return true;
        }
        let (fenced_ms, purged_ms) = match account.ending {
            Some((times, _)) => (Some(times.fenced_ms), Some(times.purged_ms)),
            None => (account.steps.fenced_ms, account.steps.purged_ms),
        };
        // A later time may be of this very history, if the person has grown and was fenced anew.
        let is_earlier = |theirs: Option<u64>, own: LogIndex| {
            saved.contains(&own) && theirs.is_some() && theirs < self.time_ms(own)
        };
        // Each of two hospitals is a quorum, so both histories may have been reported.
        self.has_three_hospitals()
            && (is_earlier(fenced_ms, erasure.first_fenced)
                || is_earlier(purged_ms, erasure.purged))
    }

    /// Outside a halt, clients are being told what the ledger says, even if no era has begun. So whatever
    /// it has as complete then stands against any account.
    pub(crate) fn may_replace(&self, is_complete: bool) -> bool {
        !is_complete || self.is_halted()
    }

    /// Whether this ledger's own entries show the very completion that `account` has.
    fn has_completed_as(&self, account: &Account) -> bool {
        let pseudonym = account.request.pseudonym;
        let is_complete = self.erasures.is_complete(pseudonym);
        let ending = account.ending.filter(|_| is_complete);
        ending.is_some_and(|(times, _)| {
            self.status(pseudonym).is_some_and(|status| {
                status.accepted_ms == account.request.accepted_ms
                    && status.completed_ms == Some(times.completed_ms)
            })
        })
    }

    /// Adopts each of the `accounts` that `site` has given back, if it outranks the ledger's.
    pub(crate) fn adopt(&mut self, log_index: LogIndex, site: SiteId, accounts: &[Account]) {
        // No other account bears on that of an identifier which has no links, so those are judged side by side.
        let are_distinct = accounts.is_sorted_by(|a, b| a.request.pseudonym < b.request.pseudonym);
        let verdicts = map_in_parts(accounts, |account| {
            let known = self.erasures.request_for(account.request.pseudonym);
            let is_alone = !account.request.linked && known.is_some_and(|known| !known.linked);
            (are_distinct && is_alone).then(|| self.yields_to(account))
        });
        for (account, verdict) in accounts.iter().zip(verdicts) {
            if !verdict.unwrap_or_else(|| self.yields_to(account)) {
                continue;
            }
            let pseudonym = account.request.pseudonym;
            let returned = Returned {
                log_index,
                era: account.era,
                ending: account.ending,
                steps: self.steps_to_adopt(account),
                serve_while_retraining_ms: account.serve_while_retraining_ms,
            };
            let accounts = &mut self.recovery.earlier_completions.accounts;
            accounts.insert(pseudonym, returned);
            if returned.steps.purged_ms.is_some() && self.erasures.is_assigned(pseudonym) {
                self.check_purge_after_halt(pseudonym);
            }
            if self.erasures.restate(log_index, site, account) {
                // The request has another place among the links, which changes what waits in drafts.
                self.accept(log_index, site, &[account.request], true);
                if account.request.linked
                    || self.persons.links.neighbours(pseudonym).next().is_some()
                {
                    self.erasures.doubt_persons([pseudonym].into_iter());
                }
            }
            self.note_given_back([pseudonym].into_iter());
        }
    }

    /// A ledger that has gone on since its halt may have served the patient after the fence in `account`,
    /// or reported steps of its own. It then keeps the steps that it has.
    fn steps_to_adopt(&self, account: &Account) -> Steps {
        if self.is_halted() {
            return account.steps;
        }
        let known = self.returned_steps(account.request.pseudonym);
        let in_order = |time_ms: u64| time_ms.max(account.request.accepted_ms);
        Steps {
            fenced_ms: known.fenced_ms.map(in_order),
            purged_ms: known.purged_ms.map(in_order),
            ..known
        }
    }

    /// The time of acceptance that an adopted account has fixed for `pseudonym`, if one has.
    pub(crate) fn adopted_acceptance_ms(&self, pseudonym: Pseudonym) -> Option<u64> {
        self.recovery.earlier_completions.accounts.get(pseudonym)?;
        Some(self.erasures.get(pseudonym)?.accepted_ms)
    }

    /// What the keepers save of a request. If this ledger has completed the erasure, the account
    /// follows with that completion's holders.
    pub(crate) fn kept_subject(&self, erased: Located, reporter: &mut Reporter) -> Subject {
        let request = self.erasures.request_at(erased);
        let ending = self.earlier_ending(request.pseudonym);
        if ending.is_none() && self.completed_ms(erased).is_some() {
            return self.subject_of(erased);
        }
        Subject::Account(Account {
            era: self.standing_era(erased),
            request,
            origin: self.erasures.origin(erased),
            ending,
            steps: self.kept_steps(erased, reporter),
            serve_while_retraining_ms: self.serve_while_retraining_ms(erased),
        })
    }
}
