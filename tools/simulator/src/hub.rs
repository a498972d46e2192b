//! Drives a production [`Hub`] as its daemon does.

use tamsin_hub_rules::{Hub, LinkId, Output, Rival, Settings, Shelf, Write};
use tamsin_protocol::{
    Allowance, Answer, Entry, LogIndex, Millis, Precautions, Query, Reply, ToHub, ToSite,
};
use tamsin_state::State;

use crate::database::Database;
use crate::env::{Env, Event, Node, Process};
use crate::ledger::Request;
use crate::recovery_log::RECEIPT_KEY;
use crate::scenario::{blank_signer, site_key};

const TICK_MS: Millis = 100;
/// A write with no answer after this long is given up, though it may still land.
const GIVE_UP_MS: Millis = 3_000;

#[allow(clippy::large_enum_variant, reason = "most inputs are messages")]
pub(crate) enum Input {
    Tick,
    /// The time has come for a write that the hub held back.
    Wake,
    /// The process is told to stop, and the ledger names this successor.
    Stop(Option<u8>),
    Connect(LinkId, usize),
    Message(LinkId, ToHub),
    /// From somebody who is no site's process, on a link of their own, with the key of this site.
    Visit(LinkId, usize, Vec<ToHub>),
    Closed(LinkId),
    Page {
        entries: Vec<Entry>,
        heartbeat: u64,
    },
    Outcome {
        attempt: u64,
        written: bool,
    },
}

pub(crate) struct HubProcess {
    process: Process,
    hub: Hub,
    shelf: Shelf,
    database: Option<Database>,
    /// The log index that the read in flight starts after.
    reading: Option<LogIndex>,
    /// The write in flight, and when it began.
    writing: Option<(u64, Millis)>,
    /// Whether that write is a slow entry, and the touch in flight beside it.
    is_slow: bool,
    touching: Option<u64>,
    /// The side touch in flight, and when it began.
    side_touch: Option<(u64, Millis)>,
    /// When, by the world's clock, the next [`Input::Wake`] comes.
    wakes_at: Millis,
    /// Whether it has got the hello of the oracle's witness, as leader, since its last write began.
    has_met_witness: bool,
}

impl HubProcess {
    pub fn start(env: &mut Env, index: usize) -> Self {
        let process = env.boot(Node::Hub(index));
        let genesis = env.scenario.genesis();
        let state = State::new(&genesis);
        let (index, hubs) = (index as u8 + 1, env.scenario.hubs as u8);
        let settings = Settings {
            index,
            hubs,
            run: process.run,
            genesis,
            signer: blank_signer(),
            restored: env.restored[usize::from(index) - 1],
            receipt_key: RECEIPT_KEY,
            allowance: Allowance::DEFAULT,
        };
        env.soon(TICK_MS, Event::Hub(process, Input::Tick));
        let mut hub = Hub::new(settings, state, env.clock(process.node));
        hub.take_precautions(Precautions {
            may_have_run_before: env.oracle.rolled_back,
            ..Precautions::default()
        });
        hub.work_within(crate::budgets::of(&env.scenario));
        hub.list_covers_from(env.scenario.lists_covers.then_some(0));
        if std::mem::take(&mut env.is_resumed[usize::from(index) - 1]) {
            (0..16).for_each(|heartbeat| hub.observe(env.clock(process.node), &[], heartbeat));
        }
        Self {
            process,
            hub,
            shelf: Shelf::default(),
            database: Database::for_seed(env.scenario.seed),
            reading: None,
            writing: None,
            is_slow: false,
            touching: None,
            side_touch: None,
            wakes_at: 0,
            has_met_witness: false,
        }
    }

    pub fn is_leading(&self) -> bool {
        self.hub.is_leading()
    }

    pub fn handle(&mut self, env: &mut Env, input: Input) {
        let (node, latency_ms) = (self.process.node, env.scenario.latency_ms);
        let now = env.clock(node);
        match input {
            Input::Tick => self.tick(env, now),
            Input::Wake => {}
            Input::Stop(successor) => self.hub.resign(successor),
            Input::Connect(link, site) => self.hub.connect(link, site_key(site)),
            // In every other scenario, one cover in eight is on no shelf, so that sites give versions up.
            Input::Message(_, ToHub::Shelve { cover, .. })
                if env.scenario.seed.is_multiple_of(2) && cover.digest().0[0] < 32 => {}
            Input::Message(link, message)
                if env.network.carries(link) && Shelf::takes(&message) =>
            {
                env.note(format_args!("{node:?} gets on {link}: {message:?}"));
                let site = env.network.site_at(link).expect("a link has a site");
                let answer = self
                    .shelf
                    .receive(now, crate::oracle::site_id(site), message);
                answer.into_iter().for_each(|it| env.send_to_site(link, it));
            }
            Input::Message(link, message) if env.network.carries(link) => {
                env.note(format_args!("{node:?} gets on {link}: {message:?}"));
                self.has_met_witness |= matches!(message, ToHub::Hello(_))
                    && self.hub.is_leading()
                    && env.network.site_at(link) == env.oracle.witness;
                self.hub.receive(now, link, message);
            }
            Input::Message(..) => {}
            Input::Visit(link, site, messages) => {
                env.note(format_args!(
                    "{node:?} gets from a visitor on {link}: {messages:?}"
                ));
                if matches!(messages[0], ToHub::Hello(_) | ToHub::Apply(_)) {
                    self.hub.connect(link, site_key(site));
                }
                messages
                    .into_iter()
                    .for_each(|message| self.hub.receive(now, link, message));
            }
            Input::Closed(link) => self.hub.disconnect(link),
            Input::Page { entries, heartbeat } => {
                if self.reading.take() == Some(self.hub.state().last_index()) {
                    self.hub.observe(now, &entries, heartbeat);
                }
            }
            Input::Outcome { attempt, written } => {
                if self.touching.take_if(|ours| *ours == attempt).is_some() && written {
                    self.hub.touched(now);
                }
                if self
                    .side_touch
                    .take_if(|(ours, _)| *ours == attempt)
                    .is_some()
                {
                    self.hub.end_side_touch(now, written);
                }
                match self.writing.take_if(|(ours, _)| *ours == attempt) {
                    Some(_) if written => self.hub.written(now),
                    Some(_) => self.hub.overtaken(now),
                    None => {}
                }
            }
        }
        env.is_intact |= self.hub.trusts_ledger();
        if let Some((log_index, _)) = self.hub.state().to_vouch_for()
            && env.is_intact
        {
            self.hub.vouch(log_index);
        }
        if let Some(write) = self.hub.next_write(now, env.now + env.wall_offset_ms) {
            crate::budgets::check(env, &write);
            let attempt = env.serial();
            env.oracle.is_resumed_unaware &= !std::mem::take(&mut self.has_met_witness);
            if self.hub.begin_side_touch() {
                self.side_touch = Some((attempt, now));
            } else {
                self.writing = Some((attempt, now));
                env.counts.writes_beside_a_touch += u64::from(self.side_touch.is_some());
            }
            let length_ms = match write {
                Write::Append(..) => env.length_ms(GIVE_UP_MS),
                Write::Touch(_) => 0,
            };
            (self.is_slow, self.touching) = (length_ms > 0, None);
            let delay_ms = match node {
                Node::Hub(hub) => env.delay_ms(hub),
                Node::Site(_) => 0,
            };
            let arrival = env.now + length_ms + delay_ms + env.dice.span(latency_ms);
            env.at(
                arrival,
                Event::Ledger(self.process, Request::Write { attempt, write }),
            );
        }
        if let Some(until) = self.hub.gathers_until() {
            let due_at = env.now + until - now;
            if !(env.now + 1..=due_at).contains(&self.wakes_at) {
                self.wakes_at = due_at;
                env.at(due_at, Event::Hub(self.process, Input::Wake));
            }
        }
        if let Some(size) = self.hub.kept_size() {
            env.oracle.may_report(size);
        }
        if let (Node::Hub(hub), true) = (node, !self.hub.is_unmarked_copy()) {
            env.restored[hub] = false;
        }
        if let Some(database) = &mut self.database {
            database.advance(&mut self.hub);
        }
        // Answering a query gives further outputs.
        while let outputs = self.hub.take_outputs()
            && !outputs.is_empty()
        {
            for output in outputs {
                self.carry_out(env, output);
            }
        }
    }

    fn tick(&mut self, env: &mut Env, now: Millis) {
        env.at(env.now + TICK_MS, Event::Hub(self.process, Input::Tick));
        self.shelf.tidy(now, self.hub.state());
        self.compare_delays(env, now);
        if self
            .writing
            .take_if(|(_, since)| now >= *since + GIVE_UP_MS)
            .is_some()
        {
            self.hub.overtaken(now);
        }
        let is_overdue = |(_, since): &mut (u64, Millis)| now >= *since + GIVE_UP_MS;
        if self.side_touch.take_if(is_overdue).is_some() {
            self.hub.end_side_touch(now, false);
        }
        if self.is_slow && self.writing.is_some() && self.touching.is_none() {
            self.hub.touching();
            let attempt = *self.touching.insert(env.serial());
            let write = Write::Touch(self.hub.state().last_index());
            env.soon(
                env.scenario.latency_ms,
                Event::Ledger(self.process, Request::Write { attempt, write }),
            );
        }
        if self.hub.is_following() && self.reading.is_none() {
            let log_index = *self.reading.insert(self.hub.state().last_index());
            env.soon(
                env.scenario.latency_ms,
                Event::Ledger(
                    self.process,
                    Request::Read {
                        from: log_index + 1,
                    },
                ),
            );
        }
    }

    /// The others' reports may be wrong: those that are down or cut off still look quick.
    fn compare_delays(&mut self, env: &Env, now: Millis) {
        let Node::Hub(own) = self.process.node else {
            unreachable!("this is a hub")
        };
        let rivals = (0..env.scenario.hubs).filter(|&hub| hub != own);
        let rivals = Vec::from_iter(rivals.map(|hub| Rival {
            hub: hub as u8 + 1,
            delay_ms: env.delay_ms(hub),
            sites_linked: u32::MAX,
        }));
        self.hub.compare_delays(now, env.delay_ms(own), &rivals);
    }

    fn carry_out(&mut self, env: &mut Env, output: Output) {
        match output {
            Output::Send(_, ToSite::Decision(Ok(admitted))) => {
                env.at(env.now, Event::Admitted(admitted.site))
            }
            Output::Send(link, message) => {
                if let ToSite::Grant { lease_ms, .. } = message {
                    let is_brief =
                        lease_ms == 1_000 && self.hub.state().granted_lease_ms() > lease_ms;
                    env.counts.brief_leases += u64::from(is_brief);
                    env.oracle.hub_grants_lease();
                }
                if matches!(message, ToSite::Welcome(_))
                    && let Some(site) = env.network.site_at(link)
                {
                    let roster = self.hub.state().listings(crate::oracle::site_id(site));
                    env.oracle.welcomed_with.insert(link, roster);
                }
                env.send_to_site(link, message);
            }
            Output::Close(link) => env.close(link),
            Output::Answer(link, site, id, query) => {
                let state = self.hub.state();
                let answer = match query {
                    Query::Erasures { pseudonyms, .. } => {
                        Answer::Erasures(state.status_list(site, &pseudonyms))
                    }
                    Query::Preview(pseudonyms) => {
                        Answer::Preview(state.previews(&pseudonyms), Vec::new())
                    }
                    Query::PreviewApprovals(waiting) => {
                        Answer::Preview(state.previews_of_approvals(&waiting), Vec::new())
                    }
                    Query::LinksOfDraft(draft) => Answer::LinksOfDraft(state.links_of_draft(draft)),
                    Query::Drafts(None) => Answer::Drafts(state.waiting_links(site)),
                    _ => unreachable!("clients ask nothing else"),
                };
                let now = env.clock(self.process.node);
                self.hub.answer(now, link, id, Reply::Answer(answer));
            }
        }
    }
}
