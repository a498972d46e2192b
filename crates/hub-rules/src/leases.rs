//! Who may still be serving an old version, and so when an erasure is fenced.

use std::collections::{BTreeMap, VecDeque};

use tamsin_protocol::{
    BRIEF_LEASE_MS, Departure, Event, Incarnation, LogIndex, Millis, SignedHead, SiteId,
};
use tamsin_state::State;

#[derive(Default)]
struct Account {
    /// No whole lease of this process was asked for later than this.
    granted_at: Millis,
    /// By this time, each of its brief leases has run out.
    brief_until: Millis,
    cosigned: Option<SignedHead>,
}

impl Account {
    fn has_run_out(&self, state: &State, now: Millis) -> bool {
        now >= self.brief_until && has_run_out(state, now, self.granted_at)
    }
}

/// Whether every lease that was asked for by `granted_at` has ended.
fn has_run_out(state: &State, now: Millis, granted_at: Millis) -> bool {
    now >= granted_at + state.longest_lease_ms()
}

/// The leading hub's record of leases. It is all on that hub's own clock.
pub(super) struct Leases {
    accounts: BTreeMap<Incarnation, Account>,
    /// Low watermarks not yet fenced, each with a time after which no lease below it was granted.
    watermarks: VecDeque<(LogIndex, Millis)>,
    /// The runs that each site last said will never answer again.
    ended: BTreeMap<SiteId, Vec<u64>>,
    took_office_at: Millis,
    /// The change of the lease that has yet to settle, and a time after which no lease was granted for
    /// longer than that change says.
    change: Option<(LogIndex, Millis)>,
    /// Whether an operator has said so, and no entry has yet.
    pub(super) are_old_hubs_off: bool,
}

impl Leases {
    /// A new leader must assume that its predecessor granted every lease at the last moment.
    pub(super) fn inherit(state: &State, now: Millis) -> Self {
        let accounts = state.incarnations().iter().map(|&incarnation| {
            (
                incarnation,
                Account {
                    granted_at: now,
                    ..Account::default()
                },
            )
        });
        let mut leases = Self {
            accounts: accounts.collect(),
            watermarks: VecDeque::new(),
            ended: BTreeMap::new(),
            took_office_at: now,
            change: None,
            are_old_hubs_off: false,
        };
        leases.follow(state, now);
        leases
    }

    /// Catches up with an entry that was just written.
    pub(super) fn follow(&mut self, state: &State, now: Millis) {
        if self.change.map(|(changed_at, _)| changed_at) != state.lease_changed_at() {
            self.change = state.lease_changed_at().map(|changed_at| (changed_at, now));
        }
        self.watermarks
            .retain(|&(watermark, _)| watermark > state.fenced_watermark());
        if state.watermark()
            > self
                .watermarks
                .back()
                .map_or(state.fenced_watermark(), |&(watermark, _)| watermark)
        {
            self.watermarks.push_back((state.watermark(), now));
        }
    }

    pub(super) fn grant(&mut self, incarnation: Incarnation, now: Millis) {
        self.accounts.entry(incarnation).or_default().granted_at = now;
    }

    /// Notes a lease of at most [`BRIEF_LEASE_MS`].
    pub(super) fn grant_briefly(&mut self, incarnation: Incarnation, now: Millis) {
        self.accounts.entry(incarnation).or_default().brief_until = now + BRIEF_LEASE_MS;
    }

    /// A survey has missed these sites. If lost entries granted them leases, they did so before this
    /// leader took over.
    pub(super) fn assume_lost_grants(&mut self, sites: &[SiteId]) {
        for &site in sites {
            self.grant(Incarnation::unknown(site), self.took_office_at);
        }
    }

    /// The hubs' old machines may have granted these processes leases until `now`, on any version.
    pub(super) fn assume_old_hubs_grants(&mut self, runs: &[Incarnation], now: Millis) {
        for &run in runs {
            self.grant(run, now);
            self.watermarks.iter_mut().for_each(|(_, at)| *at = now);
        }
    }

    /// Whether `run` has signed a head that has the entry at `log_index`.
    pub(super) fn has_signed(&self, run: Incarnation, log_index: LogIndex) -> bool {
        let signed = self.accounts.get(&run).and_then(|it| it.cosigned);
        signed.is_some_and(|signed| signed.head.size >= log_index)
    }

    pub(super) fn cosign(&mut self, state: &State, incarnation: Incarnation, cosigned: SignedHead) {
        // An earlier run that never joined will never lapse either.
        let [first, last] = [0, u64::MAX].map(|run| Incarnation { run, ..incarnation });
        let has_not_joined =
            |run: &Incarnation, _: &mut Account| !state.incarnations().contains(run);
        self.accounts
            .extract_if(first..=last, has_not_joined)
            .for_each(drop);
        self.accounts.entry(incarnation).or_default().cosigned = Some(cosigned);
    }

    /// A signature is kept, since the process may join again and will not repeat it.
    pub(super) fn lapse(&mut self, incarnation: Incarnation) {
        let account = self.accounts.get(&incarnation);
        if account.is_some_and(|account| account.cosigned.is_none()) {
            self.accounts.remove(&incarnation);
        }
    }

    /// See [`ToHub::Ended`](tamsin_protocol::ToHub::Ended).
    pub(super) fn end(&mut self, site: SiteId, runs: Vec<u64>) {
        self.ended.insert(site, runs);
    }

    fn has_ended(&self, Incarnation { site, run }: Incarnation) -> bool {
        self.ended
            .get(&site)
            .is_some_and(|runs| runs.contains(&run))
    }

    /// The processes in the ledger whose last lease has run out, or was given up.
    pub(super) fn expired(&self, state: &State, now: Millis) -> impl Iterator<Item = Incarnation> {
        self.in_ledger(state)
            .filter(move |&(incarnation, account)| {
                self.has_ended(incarnation) || account.has_run_out(state, now)
            })
            .map(|(incarnation, _)| incarnation)
    }

    /// The highest low watermark that every process has either signed or cannot be serving below.
    pub(super) fn fence(&self, state: &State, now: Millis) -> Option<Event> {
        let signed = |account: &Account, watermark| {
            account
                .cosigned
                .filter(|signed| signed.head.watermark >= watermark)
        };
        if self.watermarks.is_empty() || state.waits_for_old_hubs() {
            return None;
        }
        let leased = self.in_ledger(state).filter(|&(incarnation, account)| {
            !self.has_ended(incarnation) && !account.has_run_out(state, now)
        });
        let signed_by_all = leased
            .map(|(_, account)| account.cosigned.map_or(0, |signed| signed.head.watermark))
            .fold(LogIndex::MAX, LogIndex::min);
        let &(watermark, _) = self.watermarks.iter().rfind(|&&(watermark, raised_at)| {
            watermark <= signed_by_all || has_run_out(state, now, raised_at)
        })?;
        assert!(
            state.fenced_watermark() < watermark && watermark <= state.watermark(),
            "invariant 8: a fence only moves forward, and never past the low watermark"
        );
        let departures = self.in_ledger(state).filter_map(|(incarnation, account)| {
            Some(Departure {
                site: incarnation.site,
                cosigned: signed(account, watermark)?,
            })
        });
        Some(Event::Fence {
            watermark,
            departures: departures.collect(),
        })
    }

    /// The event that settles a change of the lease, once it is due. The keepers must have the change
    /// first, among their `kept_size` entries. Otherwise a ledger could lose it unnoticed, and fence by
    /// the old length while longer leases run.
    pub(super) fn settle(&self, state: &State, now: Millis, kept_size: LogIndex) -> Option<Event> {
        let (changed_at, since) = self.change?;
        let longest_ms = state.longest_lease_ms();
        let longer_may_run = longest_ms > state.lease_ms() && now < since + longest_ms;
        (kept_size >= changed_at && !longer_may_run).then_some(Event::LeaseSettled { changed_at })
    }

    fn in_ledger(&self, state: &State) -> impl Iterator<Item = (Incarnation, &Account)> {
        let accounts = self
            .accounts
            .iter()
            .map(|(&incarnation, account)| (incarnation, account));
        accounts.filter(|(incarnation, _)| state.incarnations().contains(incarnation))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tamsin_protocol::{Genesis, Layout, ModelSpec, TrainingPlan};

    #[test]
    fn runs_that_cosign_and_never_ask_for_a_lease_do_not_pile_up() {
        let spec = ModelSpec {
            learner: "any".into(),
            seed: 0,
            features: String::new(),
            settings: String::new(),
            base: None,
        };
        let plan = TrainingPlan {
            spec,
            layout: Layout {
                shards: 1,
                slices: 1,
            },
            budget: tamsin_protocol::Budget::WHOLE,
        };
        let state = State::new(&Genesis {
            origin: "test".into(),
            sites: Vec::new(),
            plan,
            lease_ms: 1,
            approvals: None,
        });
        let cosigned = SignedHead {
            head: state.head(),
            signature: [0; 64].into(),
        };
        let mut leases = Leases::inherit(&state, 0);
        (0..100).for_each(|run| {
            leases.cosign(
                &state,
                Incarnation {
                    site: SiteId(1),
                    run,
                },
                cosigned,
            )
        });
        assert_eq!(leases.accounts.len(), 1);
    }
}
