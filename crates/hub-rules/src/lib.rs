//! A hub's rules: who leads, what to write next, and what to tell the sites once it is written.
//!
//! One rule carries most of the weight: **nothing is said to a site except after a ledger write
//! that followed its asking**. A hub that was deposed, paused or cut off cannot write, so it cannot
//! grant a lease, acknowledge a request or answer from a stale state.
//!
//! The driver loops: feed it what arrives, call [`Hub::next_write`], perform the [`Write`], report
//! the outcome, and carry out [`Hub::take_outputs`]. One write is in flight at a time, so work
//! batches itself. Only [a touch](Hub::begin_side_touch) may run beside it.

mod asserting;
mod call_queue;
mod calls;
mod chart_versions;
mod depot;
mod draft_ids;
mod election;
mod entry_builder;
mod erasing;
mod fan_out;
mod fitness;
mod foresight;
mod gathering;
mod handover;
mod head_proofs;
mod laggards;
mod leader;
mod leases;
mod limited_linking;
mod linking;
mod listing;
mod long_linking;
mod moving;
mod output;
mod overlap;
mod overview;
mod owed_transfer;
mod pace;
mod portions;
mod questions;
mod quota;
mod reach;
mod reaching;
mod receipt_transfer;
mod reconfiguring;
mod recovery;
mod relay;
mod reprieves;
mod restoring;
mod roster_snapshot;
mod roster_transfer;
mod round;
mod sent_versions;
mod session;
mod settings;
mod shelf;
mod slots;
#[cfg(test)]
mod small_histories;
mod spare_keys;
mod stay_transfer;
mod trail_checking;
mod turns;
mod vacancy;
mod work;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ed25519_dalek::VerifyingKey;
use election::Election;
use fitness::Fitness;
pub use fitness::Rival;
use leader::LeaderState;
use listing::Listing;
pub use output::{Dispatch, LinkId, Output, Write};
pub use overview::{Counts, Overview};
use reach::Reach;
pub use reconfiguring::PROPOSALS_A_SITE_MAX;
use reprieves::Sightings;
use settings::GRACE_MS;
pub use settings::Settings;
pub use shelf::Shelf;
use spare_keys::SpareKeys;
use tamsin_protocol::overview::Keepers;
use tamsin_protocol::{
    CallId, Entry, Event, LogIndex, Millis, Precautions, Reply, RosterSnapshot, SiteId, ToHub,
    ToSite,
};
use tamsin_state::{State, quorum_of};
use tamsin_tables::tables;
use vacancy::{Stopping, Vacancy};
pub use work::Budget;

/// A follower that sees the heartbeat change this often under one settled leader knows that the
/// ledger was not just restored. One change proves nothing: it may be a lagging member catching up
/// with the copy.
const WITNESS_HEARTBEATS: u32 = 8;

/// A hub that takes over this soon after a pause may have been resumed together with all the others.
const AFTER_PAUSE_MS: Millis = 15_000;

enum Role {
    Following {
        quiet_since: Millis,
        heartbeat: Option<u64>,
    },
    Claiming,
    Leading(Box<LeaderState>),
}

/// One hub.
pub struct Hub {
    settings: Settings,
    state: State,
    role: Role,
    /// Whether this process has seen the ledger alive, or has led. Either way, the ledger itself
    /// says whether a survey is needed.
    witnessed: bool,
    /// When this hub applied the ledger's last entry.
    grown_at: Millis,
    sightings: Sightings,
    /// Whether that has ceased to count, which takes effect once no write is in flight.
    is_doubting: bool,
    /// See [`Hub::note_pause`].
    woke_at: Option<Millis>,
    precautions: Precautions,
    budget: Budget,
    listing: Listing,
    /// See [`Hub::vouch`].
    vouched_to: LogIndex,
    /// Changes of heartbeat seen since the last [`Event::Lead`].
    heartbeats_seen: u32,
    links: BTreeMap<LinkId, VerifyingKey>,
    spare_keys: SpareKeys,
    in_flight: Option<Write>,
    /// Whether the driver has yet to end a side touch, which may be one of an earlier term of office.
    has_side_touch: bool,
    /// See [`Hub::gathers_until`].
    gathers_until: Option<Millis>,
    hubs_voting: u32,
    election: Election,
    reach: Reach,
    fitness: Fitness,
    stopping: Option<Stopping>,
    vacancy: Option<Vacancy>,
    outputs: Vec<Output>,
}

tables!(Hub: state);

impl Hub {
    /// A follower that has read the ledger as far as `state`.
    pub fn new(settings: Settings, state: State, now: Millis) -> Self {
        Self {
            listing: Listing {
                other_hubs: usize::from(settings.hubs).saturating_sub(1),
                chosen_bytes: None,
            },
            settings,
            state,
            role: Role::Following {
                quiet_since: now,
                heartbeat: None,
            },
            witnessed: false,
            grown_at: now,
            sightings: Sightings::default(),
            is_doubting: false,
            woke_at: None,
            precautions: Precautions::default(),
            budget: Budget::DEFAULT,
            vouched_to: 0,
            heartbeats_seen: 0,
            links: BTreeMap::new(),
            spare_keys: SpareKeys::default(),
            in_flight: None,
            has_side_touch: false,
            gathers_until: None,
            hubs_voting: 0,
            election: Election::default(),
            reach: Reach::default(),
            fitness: Fitness::default(),
            stopping: None,
            vacancy: None,
            outputs: Vec::new(),
        }
    }

    /// What the ledger adds up to, as far as this hub has read.
    pub fn state(&self) -> &State {
        &self.state
    }

    /// Whether this hub believes that it leads.
    pub fn is_leading(&self) -> bool {
        matches!(self.role, Role::Leading(_))
    }

    /// Whether the hub's disk is a copy, and nothing but that disk says so yet.
    pub fn is_unmarked_copy(&self) -> bool {
        self.settings.restored && !self.witnessed
    }

    /// The ledger may have lost entries while this hub was out of touch. It goes on as if it had
    /// started cold.
    pub fn doubt_ledger(&mut self) {
        self.is_doubting = true;
    }

    /// This process has not run for some seconds, or its machine's clock has leapt. It may have been
    /// resumed from a snapshot of its memory. Call this before anything else that happens after the pause.
    pub fn note_pause(&mut self, now: Millis) {
        self.woke_at = Some(now);
        if let Role::Leading(leader) = &mut self.role {
            leader.keeping.continuity.note_pause(now);
        }
    }

    /// Has a few patients fill a step, as a simulation needs. Call it before the first [`Hub::next_write`].
    pub fn work_within(&mut self, budget: Budget) {
        self.budget = budget;
        if let Role::Leading(leader) = &mut self.role {
            leader.budget = budget;
        }
    }

    /// Takes the operators' choices. Call it before the first [`Hub::next_write`].
    pub fn take_precautions(&mut self, precautions: Precautions) {
        self.precautions = precautions;
    }

    /// Has a version list its covers once they have over so many bytes, to all sites together. Otherwise
    /// the leader goes by the speed of its line. Call it before the first [`Hub::next_write`].
    pub fn list_covers_from(&mut self, bytes: Option<usize>) {
        self.listing.chosen_bytes = bytes;
    }

    /// The hubs have proved that the ledger lost nothing before `log_index`, which
    /// [`State::to_vouch_for`] named. Only then may a survey end without enough keepers.
    pub fn vouch(&mut self, log_index: LogIndex) {
        self.vouched_to = log_index;
    }

    /// Whether the ledger, as far as this hub has read, is whole or else says what it lost.
    pub fn trusts_ledger(&self) -> bool {
        self.witnessed && !self.is_doubting && self.state.to_vouch_for().is_none()
    }

    /// Whether the driver should read the ledger and call [`Hub::observe`].
    pub fn is_following(&self) -> bool {
        matches!(self.role, Role::Following { .. })
    }

    /// How long `site` has been silent, if this hub leads.
    pub fn silence_ms(&self, now: Millis, site: SiteId) -> Option<Millis> {
        let Role::Leading(leader) = &self.role else {
            return None;
        };
        Some(leader.slots.silence_ms(now, site))
    }

    /// The members that are heard but are not keeping up, in order, if this hub leads. They get no
    /// leases, or only brief ones.
    pub fn lagging_sites(&self, now: Millis) -> Option<Vec<SiteId>> {
        let (Role::Leading(leader), state) = (&self.role, &self.state) else {
            return None;
        };
        let is_lagging = |&site: &SiteId| {
            leader.laggards.is_lagging(state, now, site)
                && state.belongs(site)
                && leader.slots.silence_ms(now, site) < state.away_after_ms()
        };
        let sites = state.members().map(|(site, _)| site);
        Some(sites.filter(is_lagging).collect())
    }

    /// The keepers and how they are doing, if this hub leads. While a handover is stuck, these are the
    /// former keepers, since every reply waits for them.
    pub fn keepers(&self, now: Millis) -> Option<Keepers> {
        let Role::Leading(leader) = &self.role else {
            return None;
        };
        let former = leader.keeping.failing_former_guard(&self.state, now);
        let sites = former.map_or(self.state.keepers().to_vec(), |guard| {
            [&guard.keepers[..], &guard.doubtfully_removed].concat()
        });
        let is_failing = |&site: &SiteId| !leader.keeping.is_sound(now, site);
        Some(Keepers {
            failing: sites.iter().copied().filter(is_failing).collect(),
            quorum: match self.state.has_three_hospitals() || sites.len() > 2 {
                true => quorum_of(&sites),
                false => 0,
            },
            sites,
        })
    }

    /// The federation as people want to see it. Only a leader knows who is away.
    pub fn overview(&self, now: Millis, wall_ms: u64) -> Overview<'_> {
        let overview = Overview::new(&self.state, wall_ms, |site| {
            self.silence_ms(now, site).unwrap_or(0)
        });
        match &self.role {
            Role::Leading(leader) => overview
                .with_lagging(self.lagging_sites(now).unwrap_or_default())
                .with_quotas(|site| leader.is_over_quota(site))
                .without_completions_from(leader.keeping.first_unsaved_completion(&self.state)),
            _ => overview,
        }
    }

    /// A recent snapshot that reaches `log_index` and that `site` answered. If there is none, one
    /// is begun: carry out the outputs, and ask again after more input.
    pub fn roster_snapshot(
        &mut self,
        now: Millis,
        log_index: LogIndex,
        site: SiteId,
    ) -> Option<Arc<RosterSnapshot>> {
        let Role::Leading(leader) = &mut self.role else {
            return None;
        };
        leader.roster_snapshot(&self.state, &mut self.outputs, now, log_index, site)
    }

    /// Sends the reply to an [`Output::Answer`], once the keepers have saved what it reports.
    pub fn answer(&mut self, now: Millis, link: LinkId, call: CallId, reply: Reply) {
        if let Role::Leading(leader) = &mut self.role {
            leader.answer(&self.state, &mut self.outputs, now, link, call, reply);
        }
    }

    /// How many of the ledger's entries the keepers are known to guard, if this hub leads.
    pub fn kept_size(&self) -> Option<LogIndex> {
        match &self.role {
            Role::Leading(leader) => Some(leader.keeping.kept_size()),
            _ => None,
        }
    }

    /// Takes what there is to do, in order.
    pub fn take_outputs(&mut self) -> Vec<Output> {
        std::mem::take(&mut self.outputs)
    }

    /// Notes how many hubs are up, caught up and voting.
    pub fn set_hubs_voting(&mut self, hubs_voting: u32) {
        self.hubs_voting = hubs_voting;
    }

    /// Notes whether this hub's own etcd member leads etcd, if the hub runs one. That hub takes over
    /// first, since its writes need one round trip where the others' need two.
    pub fn set_orders_writes(&mut self, now: Millis, orders_writes: Option<bool>) {
        self.election.set_orders_writes(now, orders_writes);
    }

    /// How many members reach this hub. A leader also counts those that it has just heard, since it
    /// closes links itself.
    pub fn sites_linked(&self, now: Millis) -> u32 {
        let linked: BTreeSet<_> = self.links.values().map(VerifyingKey::as_bytes).collect();
        let was_heard = |site| {
            self.silence_ms(now, site)
                .is_some_and(|ms| ms < 2 * GRACE_MS)
        };
        let members = self.state.members().filter(|(site, member)| {
            !member.removed && (linked.contains(member.key.as_bytes()) || was_heard(*site))
        });
        members.count() as u32
    }

    /// Notes the most members that reach any other hub which could lead. Call it several times a
    /// second.
    pub fn set_sites_linked_elsewhere(&mut self, now: Millis, sites: u32) {
        self.reach.compare(now, self.sites_linked(now), sites);
    }

    /// Skips to a state that the ledger is known to add up to, before anything is observed.
    pub fn restore(&mut self, state: State) {
        assert!(
            self.is_following() && self.state.last_index() == 0,
            "only a new hub skips entries"
        );
        self.state = state;
    }

    /// A follower has read the entries after [`State::last_index`], and the ledger's heartbeat.
    pub fn observe(&mut self, now: Millis, entries: &[Entry], latest_heartbeat: u64) {
        let Role::Following {
            quiet_since,
            heartbeat,
        } = &mut self.role
        else {
            return;
        };
        for entry in entries {
            self.state.apply(entry);
            self.grown_at = now;
            self.sightings.note(&self.state, now);
        }
        self.vacancy = entries.last().map_or(self.vacancy, Vacancy::left_by);
        if *heartbeat != Some(latest_heartbeat) || !entries.is_empty() {
            let mut events = entries.iter().flat_map(|entry| &entry.events);
            let has_new_leader = events.any(|event| matches!(event, Event::Lead { .. }));
            self.heartbeats_seen = match has_new_leader {
                true => 0,
                false => self
                    .heartbeats_seen
                    .saturating_add(heartbeat.is_some_and(|old| old != latest_heartbeat).into()),
            };
            self.witnessed |= self.heartbeats_seen >= WITNESS_HEARTBEATS;
            if has_new_leader {
                self.election.forget_silence();
            }
            self.election.end_silence(now);
            // A hub that has given way keeps the handicap that it took.
            (*quiet_since, *heartbeat) = (now.max(*quiet_since), Some(latest_heartbeat));
        }
    }

    /// A peer of this release has connected, and proven that it owns `key`.
    pub fn connect(&mut self, link: LinkId, key: VerifyingKey) {
        self.links.insert(link, key);
        if let Role::Leading(leader) = &mut self.role {
            leader.ungreeted.push(link);
        }
    }

    /// A link has broken.
    pub fn disconnect(&mut self, link: LinkId) {
        self.links.remove(&link);
        self.spare_keys.take(link);
        if let Role::Leading(leader) = &mut self.role {
            leader.forget(link);
        }
    }

    /// An authentic message has arrived.
    pub fn receive(&mut self, now: Millis, link: LinkId, message: ToHub) {
        let Some(key) = self.links.get(&link) else {
            return;
        };
        if let ToHub::SpareKeys(keyring) = message {
            self.spare_keys.keep(&self.state, link, keyring);
        } else if let Role::Leading(leader) = &mut self.role {
            if matches!(message, ToHub::Offer { .. })
                && let Some(keyring) = self.spare_keys.take(link)
            {
                leader.fall_back_on_keys(link, keyring);
            }
            leader.receive(&self.state, &mut self.outputs, now, link, key, message);
        }
    }

    /// More of a long message has arrived, which is as good a sign of life as the pings behind it.
    pub fn arriving(&mut self, now: Millis, link: LinkId) {
        if let Role::Leading(leader) = &mut self.role
            && let Some(key) = self.links.get(&link)
            && let Some(site) = self.state.site_of(key.as_bytes())
        {
            leader.hear(&self.state, now, site);
        }
    }

    /// Lets time pass, and returns the next write if one is due. Call it after every batch of
    /// input.
    pub fn next_write(&mut self, now: Millis, wall_ms: u64) -> Option<Write> {
        self.gathers_until = None;
        if let Role::Leading(leader) = &mut self.role {
            if self.vouched_to >= self.state.started_at() {
                leader.vouch();
            }
            leader.tick(&self.state, &mut self.outputs, now);
        }
        if self.in_flight.is_some() {
            return None;
        }
        if std::mem::take(&mut self.is_doubting) {
            (self.witnessed, self.heartbeats_seen) = (false, 0);
            // A follower too: the silence that it has measured may be its own absence.
            self.election.forget_silence();
            self.follow(now);
        }
        let (vacancy_wait_ms, handicap_ms) = (self.wait_for_vacancy_ms(), self.handicap_ms());
        // No other hub knows of this one's move, so it takes over to say so.
        let must_note_move = self.must_note_move();
        let vacancy_wait_ms = must_note_move.then_some(0).or(vacancy_wait_ms);
        let events = match &mut self.role {
            _ if self.stopping.is_some() => self.last_events(now)?,
            Role::Following {
                quiet_since,
                heartbeat,
            } => {
                let wait_ms = if self.settings.hubs == 1 {
                    0
                } else {
                    let is_cold = !self.witnessed;
                    self.election.wait_ms(&self.settings, is_cold, *quiet_since) + handicap_ms
                };
                if heartbeat.is_none() || now < *quiet_since + vacancy_wait_ms.unwrap_or(wait_ms) {
                    return None;
                }
                self.role = Role::Claiming;
                self.claim()
            }
            Role::Claiming => return None,
            Role::Leading(_) if must_note_move => vec![Event::Moved(self.settings.run)],
            // A leader that can reach the ledger, but few sites or none, gives another hub the
            // chance.
            Role::Leading(leader)
                if self.settings.hubs > 1
                    && (self.reach.gives_way(now, &self.state)
                        || leader.is_isolated(&self.state, now, self.reach.elsewhere())) =>
            {
                self.follow(now + GRACE_MS);
                return None;
            }
            Role::Leading(leader)
                if leader.is_trusted(&self.state)
                    && !self.reach.owes_fence(now, &self.state)
                    && let Some(successor) = self.fitness.take_successor(now) =>
            {
                leader.resignation(&self.state, now, Some(successor))
            }
            Role::Leading(leader) => {
                self.gathers_until = leader.gathers_until(&self.state, now);
                if self.gathers_until.is_some() {
                    return None;
                }
                leader.plan_version(&self.state, &mut self.outputs, now);
                let events = leader.next_events(&self.state, now, wall_ms)?;
                leader.gathering.note_write(now);
                events
            }
        };
        self.in_flight = Some(if events.is_empty() {
            Write::Touch(self.state.last_index())
        } else {
            Write::Append(
                self.state.last_index() + 1,
                Entry {
                    time_ms: wall_ms,
                    events,
                },
            )
        });
        self.in_flight.clone()
    }

    /// The entry with which this hub takes over.
    fn claim(&self) -> Vec<Event> {
        let Settings { index, run, .. } = self.settings;
        let mut events = Vec::new();
        if self.state.last_index() == 0 {
            let survey = match self.precautions.may_have_run_before {
                true => Event::Restored,
                false => Event::Survey,
            };
            events.extend([Event::Genesis(self.settings.genesis.clone()), survey]);
        } else if self.is_unmarked_copy()
            || (self.precautions.waits_for_all_sites && !self.witnessed)
        {
            events.push(Event::Restored);
        } else if !self.witnessed {
            events.push(Event::Survey);
        }
        events.extend(self.state.vocabulary().later().map(Event::Vocabulary));
        events.push(Event::Lead { hub: index, run });
        events
    }

    /// The entry in flight is slow to arrive, and the driver is about to touch the ledger beside it.
    pub fn touching(&mut self) {
        if let (Role::Leading(leader), Some(Write::Append(_, entry))) =
            (&mut self.role, &self.in_flight)
        {
            leader.note_askings(&self.state, &entry.events);
        }
    }

    /// That touch has found the ledger as long as it was before the entry.
    pub fn touched(&mut self, now: Millis) {
        if !self.is_doubting
            && let Role::Leading(leader) = &mut self.role
        {
            let touch = leader::Written {
                state: &self.state,
                events: &[],
                signer: &self.settings.signer,
                hubs_voting: self.hubs_voting,
                now,
            };
            leader.grant_noted(&touch, &mut self.outputs);
        }
    }

    /// The write in flight is durable.
    pub fn written(&mut self, now: Millis) {
        self.written_with(now, &mut |_| {});
    }

    /// The same, but `dispatch` is offered the outputs whenever urgent ones are ready. Holders and keepers
    /// can then start on a storm while the leader is still making its receipts and its reply.
    pub fn written_with(&mut self, now: Millis, dispatch: Dispatch) {
        let appended = match self.in_flight.take() {
            Some(Write::Append(log_index, entry)) => Some((log_index, entry)),
            Some(Write::Touch(_)) => None,
            None => return,
        };
        let quiet_ms = now.saturating_sub(self.grown_at);
        if let Some((log_index, entry)) = &appended {
            // Otherwise it was foreseen.
            if self.state.last_index() < *log_index {
                self.state.apply(entry);
            }
            self.grown_at = now;
            self.sightings.note(&self.state, now);
        }
        let entry = appended.map(|(_, entry)| entry);
        self.vacancy = entry.as_ref().and_then(Vacancy::left_by);
        if self.vacancy.is_some() {
            self.follow(now);
        } else if let Role::Leading(leader) = &mut self.role {
            let written = leader::Written {
                state: &self.state,
                events: entry.as_ref().map_or(&[], |entry| &entry.events),
                signer: &self.settings.signer,
                hubs_voting: self.hubs_voting,
                now,
            };
            leader.announce(&written, &mut self.outputs, dispatch);
        } else {
            self.reach.take_office(now, &self.state);
            self.fitness.take_office();
            self.election.forget_silence();
            let greet = |&link| Output::Send(link, ToSite::Greeting);
            self.outputs.extend(self.links.keys().map(greet));
            let mut leader = LeaderState::new(&self.state, now, &self.settings, &self.precautions);
            leader.listing = self.listing;
            leader.budget = self.budget;
            let quiet_ms = self.witnessed.then_some(quiet_ms);
            leader.slots.inherit(&self.state, now, quiet_ms);
            let (timers, sightings) = (&mut leader.slots.reprieves, self.sightings.clone());
            timers.take_over(&self.state, now, quiet_ms.unwrap_or(0), sightings);
            if self.woke_at.is_some_and(|at| now < at + AFTER_PAUSE_MS) {
                leader.keeping.continuity.note_pause(now);
            }
            self.witnessed = true;
            self.role = Role::Leading(Box::new(leader));
        }
    }

    /// The write in flight lost to another hub's, or the driver gave up on learning its outcome.
    pub fn overtaken(&mut self, now: Millis) {
        self.in_flight = None;
        self.follow(now);
    }

    fn follow(&mut self, quiet_since: Millis) {
        if self.is_leading() {
            self.outputs.extend(
                std::mem::take(&mut self.links)
                    .into_keys()
                    .map(Output::Close),
            );
        }
        self.role = Role::Following {
            quiet_since,
            heartbeat: None,
        };
    }
}
