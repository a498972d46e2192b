//! One simulation: clients and faults for a while, then calm until everything has completed.
//! If some erasures then wait for people, those decide, and every erasure must complete.

use tamsin_protocol::{Millis, Query};
use tamsin_site_rules::{ClientRequest, Disk as _};

use crate::disk::Disk;
use crate::env::{Env, Event, Node};
use crate::hub::HubProcess;
use crate::keepers::Split;
use crate::ledger::Ledger;
use crate::oracle::site_id;
use crate::site::{self, SiteProcess};
use crate::{Counts, Fault, Patients, Scenario, Violation, charts, officers, stays};

/// How long after the last fault has ended everything must be complete: several of the slowest
/// retrains.
const HEALING_MS: Millis = 90_000;
/// More steps than this can only be nodes answering each other for ever.
const STEPS_MAX: u64 = 2_000_000;

pub(crate) struct World<'t> {
    pub env: Env<'t>,
    pub ledger: Ledger,
    /// Nothing for a node that is down.
    pub hubs: Vec<Option<HubProcess>>,
    pub sites: Vec<Option<SiteProcess>>,
    pub disks: Vec<Disk>,
    pub backups: Vec<Vec<Disk>>,
    /// By site, the runs that its later processes know to have ended.
    pub ended_runs: Vec<Vec<u64>>,
    /// How many sites have been founded or have joined.
    pub admitted: usize,
    /// Set between the two halves of a [`Fault::RollBackWithAKeeper`].
    pub split: Option<Split>,
}

impl<'t> World<'t> {
    pub fn new(scenario: Scenario, trace: Option<&'t mut dyn FnMut(String)>) -> Self {
        let Scenario {
            hubs,
            sites,
            founders,
            ..
        } = scenario;
        Self {
            env: Env::new(scenario, trace),
            ledger: Ledger::new(hubs),
            hubs: (0..hubs).map(|_| None).collect(),
            sites: (0..sites).map(|_| None).collect(),
            disks: vec![Disk::default(); sites],
            backups: vec![Vec::new(); sites],
            ended_runs: vec![Vec::new(); sites],
            admitted: founders,
            split: None,
        }
    }

    pub fn now(&self) -> Millis {
        self.env.now
    }

    pub fn nodes(&self) -> impl Iterator<Item = Node> + use<> {
        (0..self.hubs.len())
            .map(Node::Hub)
            .chain((0..self.admitted).map(Node::Site))
    }

    pub fn run(&mut self) -> Result<Counts, Violation> {
        let scenario = self.env.scenario.clone();
        self.env.note(format_args!("{scenario:?}"));
        self.nodes()
            .for_each(|node| self.env.soon(500, Event::Start(node)));
        self.env.at(0, Event::Operator);
        self.env.at(1_000, Event::Client);
        let first_fault = self.env.dice.within(0..=scenario.duration_ms / 2);
        self.env.at(first_fault, Event::Fault);
        self.run_until_finished(scenario.duration_ms + scenario.fault_ms)?;
        // The counts show what happened under faults, so they leave out the last decisions.
        let counts = self.conclude()?;
        let waiting = self.env.oracle.open();
        if !waiting.is_empty() {
            self.env.is_deciding_all = true;
            self.run_until_finished(self.now())?;
            self.check_saved_links()?;
        }
        Ok(Counts {
            completed_after_decisions: waiting.0.count_ones().into(),
            ..counts
        })
    }

    /// Each hospital writes off what it may have lost. Only then does an officer decide a draft, so that
    /// no decision hides a wait that should have ended with the write-off.
    fn decide_what_waits(&mut self) {
        let oracle = &self.env.oracle;
        if oracle.awaiting_people(oracle.open()).is_empty() {
            return;
        }
        let are_all_sure = !oracle.has_unsure_member();
        for site in 0..self.admitted {
            if are_all_sure {
                let drafts = ClientRequest::Query(Query::Drafts(None));
                self.tell(site, site::Input::Submit(drafts));
            }
            let process = self.sites[site].as_ref();
            if process.is_some_and(|process| process.site.has_unknown_loss()) {
                let write_off = ClientRequest::WriteOffUnknownLoss;
                self.tell(site, site::Input::Submit(write_off));
            }
        }
    }

    fn run_until_finished(&mut self, calm_at: Millis) -> Result<(), Violation> {
        loop {
            let event = self.env.next();
            let is_round = matches!(event, Event::Operator);
            if is_round && self.env.is_deciding_all {
                self.decide_what_waits();
            }
            self.step(event);
            self.check()?;
            let overdue = self.now() > calm_at + HEALING_MS || self.env.counts.steps > STEPS_MAX;
            if overdue || (is_round && self.now() > self.env.scenario.duration_ms) {
                match self.unfinished() {
                    None => return Ok(()),
                    Some(what) if overdue => return Err(Violation::Stuck(what)),
                    Some(_) => {}
                }
            }
        }
    }

    fn step(&mut self, event: Event) {
        let env = &mut self.env;
        env.counts.steps += 1;
        let busy = env.now < env.scenario.duration_ms;
        match event {
            Event::Start(node) => {
                env.note(format_args!("{node:?} starts"));
                match node {
                    Node::Hub(hub) => self.hubs[hub] = Some(HubProcess::start(env, hub)),
                    Node::Site(site) => {
                        let mut process = SiteProcess::start(env, site, &self.disks[site]);
                        process.site.note_ended_runs(&self.ended_runs[site]);
                        self.sites[site] = Some(process);
                    }
                }
            }
            Event::Hub(process, input) => {
                let Node::Hub(hub) = process.node else {
                    unreachable!("a hub's input goes to a hub")
                };
                self.hubs[hub]
                    .as_mut()
                    .expect("only live processes get input")
                    .handle(env, input);
            }
            Event::Site(process, input) => {
                let Node::Site(site) = process.node else {
                    unreachable!("a site's input goes to a site")
                };
                let process = self.sites[site]
                    .as_mut()
                    .expect("only live processes get input");
                process.handle(env, &mut self.disks[site], input);
            }
            Event::Exit(process, until) => self.exit(process, until),
            Event::Stutter(site, until) => self.stutter(site, until),
            Event::Admitted(site) => self.admit(site),
            Event::Ledger(from, request) => {
                let length = self.ledger.entries().len();
                self.ledger.handle(env, from, request);
                if env.oracle.rolled_back && self.ledger.entries().len() > length {
                    self.release_lost_promises();
                }
            }
            Event::Client if busy => self.client(),
            Event::Fault if busy && !env.scenario.faults.is_empty() => {
                let fault = match self.split {
                    Some(_) => Fault::RollBackWithAKeeper,
                    None => env.dice.pick(&env.scenario.faults),
                };
                let next = self.inject(fault)
                    + self.now()
                    + self.env.dice.span(self.env.scenario.fault_gap_ms);
                self.env.at(next, Event::Fault);
            }
            Event::Client | Event::Fault => {}
            Event::Operator => self.operate(busy),
        }
    }

    fn client(&mut self) {
        let Env { dice, scenario, .. } = &mut self.env;
        let site = dice.index(scenario.sites);
        let everyone = Patients((1 << scenario.patients) - 1);
        let one = Patients(1 << dice.within(0..=scenario.patients - 1));
        let few = (one | Patients((dice.bits() & dice.bits() & dice.bits()).into())) & everyone;
        let request = match dice.within(0..=19) {
            _ if scenario.links && dice.one_in(2) => officers::draw_request(&mut self.env),
            _ if scenario.charts && !dice.one_in(3) => charts::draw_request(dice, site),
            0..=7 if scenario.charts => {
                ClientRequest::Enrol((few & charts::CHARTS).pseudonyms().collect())
            }
            0..=7 => ClientRequest::Enrol(few.pseudonyms().collect()),
            8..=10 if scenario.has_stays() => stays::request(one, site),
            12 if scenario.has_stays() => stays::request(few, site),
            turn if scenario.lists && (10..=12).contains(&turn) => {
                let named = Vec::from_iter(few.pseudonyms());
                let orders = (0..=named.len()).map(|_| dice.pick(&named).into());
                ClientRequest::Erase(orders.collect())
            }
            8..=11 => ClientRequest::Erase(one.pseudonyms().map(Into::into).collect()),
            12 => ClientRequest::Erase(few.pseudonyms().map(Into::into).collect()),
            13 | 14 if scenario.reconfigures => {
                self.propose_something(site);
                return (self.env).soon(self.env.scenario.request_gap_ms, Event::Client);
            }
            _ => ClientRequest::Query(Query::Erasures {
                pseudonyms: everyone.pseudonyms().collect(),
                wait: None,
            }),
        };
        self.tell(site, site::Input::Submit(request));
        self.env
            .soon(self.env.scenario.request_gap_ms, Event::Client);
    }

    pub fn tell(&mut self, site: usize, input: site::Input) {
        if let Some(process) = self.env.process(Node::Site(site)) {
            self.env.at(self.now(), Event::Site(process, input));
        }
    }

    fn check(&mut self) -> Result<(), Violation> {
        for (site, (process, disk)) in self.sites.iter().zip(&self.disks).enumerate() {
            let exposed = process
                .as_ref()
                .map(|process| process.exposed(&self.env))
                .unwrap_or_default();
            self.env.oracle.watch(site, exposed, disk);
            let overdue = exposed & self.env.oracle.time_limits.overdue(self.env.now);
            if !overdue.is_empty() {
                return Err(Violation::ServesTooLong(site_id(site), overdue));
            }
            if self.env.scenario.always_serving
                && process
                    .as_ref()
                    .is_some_and(|p| p.has_stopped_serving(&self.env))
            {
                return Err(Violation::Refuses(site_id(site)));
            }
        }
        self.env.oracle.copies.check(&self.disks)?;
        self.env.oracle.violation.take().map_or(Ok(()), Err)
    }

    /// What is not yet as it should end up, if anything.
    fn unfinished(&self) -> Option<String> {
        let oracle = &self.env.oracle;
        let erasures = oracle.in_ledger();
        let mut open = oracle.open();
        if !self.env.is_deciding_all {
            open -= oracle.awaiting_people(open);
        }
        if oracle.ledger.is_halted() {
            return Some(format!(
                "the ledger waits for {:?} to vouch",
                Vec::from_iter(oracle.ledger.awaited())
            ));
        }
        if let Some(first) = open.pseudonyms().next() {
            let status = oracle.ledger.status(first);
            return Some(format!(
                "the erasures of {open:?} are not complete; the first is {status:?}"
            ));
        }
        let is_member = |site| oracle.ledger.belongs(site_id(site));
        let members = (0..self.sites.len()).filter(|&site| is_member(site));
        let everyone = members.fold(Patients::default(), |everyone, site| {
            everyone | self.disks[site].held
        });
        let mut everyone = everyone
            - oracle
                .persons
                .set_aside_for(erasures.accepted, &oracle.ledger);
        if let Some(behind_drafts) = oracle.persons.charts_behind_drafts() {
            // The model knows which charts wait in drafts. Of those behind them, it knows only which may.
            let aside =
                (0..self.sites.len()).flat_map(|site| oracle.ledger.set_aside_at(site_id(site)));
            everyone -= aside.collect::<Patients>() & behind_drafts;
        }
        (0..self.admitted).find_map(|site| {
            let (id, kept) = (site_id(site), self.disks[site].traces() & erasures.accepted);
            let Some(process) = &self.sites[site] else {
                return Some(format!("{id} is down"));
            };
            let serving = process.serving(&self.env);
            let settled = process.site.settled_at().is_some()
                && process.site.has_all_members()
                && process.engine.is_idle();
            if !kept.is_empty() {
                Some(format!("{id} still has {kept:?}"))
            } else if process.is_out_of_date(&self.env) {
                Some(format!("{id} has yet to notice that its link is closed"))
            } else if oracle.ledger.member(id).is_some() && !process.site.is_connected() {
                Some(format!("{id} has no session"))
            } else if process.is_scrubbing() {
                Some(format!("{id} has yet to scrub its records"))
            } else if is_member(site) && (!settled || serving != Some(everyone)) {
                Some(format!(
                    "{id} serves {serving:?}, the sites hold {everyone:?}, and settled is {settled}"
                ))
            } else {
                None
            }
        })
    }

    fn conclude(&mut self) -> Result<Counts, Violation> {
        let oracle = &self.env.oracle;
        for (site, (process, disk)) in self.sites.iter_mut().zip(&self.disks).enumerate() {
            let intact = disk.intact(site);
            let lost = oracle.accountable[site] - intact - oracle.ever.accepted;
            // A newcomer whose admission was lost has no ledger to set its disk against.
            let is_stranger = oracle.ledger.member(site_id(site)).is_none();
            let admits = |process: &mut SiteProcess| {
                // The status shows either as `records_missing`.
                let says_missing =
                    process.site.records_missing() || process.site.has_unknown_loss();
                (is_stranger && !process.site.is_connected()) || says_missing
            };
            if !lost.is_empty() && self.env.scenario.keeps_every_byte() {
                return Err(Violation::DestroyedRecords(site_id(site), lost));
            }
            let scenario = &self.env.scenario;
            if scenario.has_stays()
                && scenario.keeps_every_byte()
                && process.as_mut().is_some_and(admits)
            {
                return Err(Violation::FalseLoss(site_id(site)));
            }
            if !lost.is_empty() && !process.as_mut().is_some_and(admits) {
                return Err(Violation::SilentLoss(site_id(site), lost));
            }
            // A removed hospital may confirm nothing, so it cannot give a ledger its notes back.
            if let Some(SiteProcess {
                site: rules,
                engine,
                ..
            }) = process
                && !is_stranger
                && !oracle.removed[site]
                && !rules.has_unknown_loss()
            {
                let named = rules.missing(|pseudonym| engine.holding(pseudonym));
                let named: Patients = named.into_iter().flatten().collect();
                let unnamed = oracle.answerable[site] - intact - oracle.ever.accepted - named;
                if !unnamed.is_empty() {
                    return Err(Violation::SilentLoss(site_id(site), unnamed));
                }
            }
        }
        self.check_saved_links()?;
        let oracle = &self.env.oracle;
        self.env.counts += oracle.persons.counts();
        let erasures = oracle.in_ledger().complete.0.count_ones().into();
        Ok(Counts {
            simulated_ms: self.now(),
            erasures,
            ..self.env.counts
        })
    }

    fn check_saved_links(&mut self) -> Result<(), Violation> {
        let oracle = &mut self.env.oracle;
        for (site, disk) in self.disks.iter().enumerate() {
            if oracle.ledger.belongs(site_id(site)) {
                oracle.persons.show(&disk.recovery_log.links())?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tamsin_unlearn::Report;

    use super::*;

    /// Whether a run that had ended would go on, after `disturb` has been at its first site.
    fn goes_on(disturb: impl Fn(&mut Env, &mut SiteProcess)) -> bool {
        let mut world = World::new(Scenario::of(0), None);
        world.run().unwrap();
        disturb(&mut world.env, world.sites[0].as_mut().unwrap());
        world.unfinished().is_some()
    }

    /// Otherwise a site would be judged on a rollback, or on rot, of which it has yet to hear.
    #[test]
    fn a_run_goes_on_while_news_is_on_its_way_to_a_site() {
        assert!(!goes_on(|_, _| ()));
        assert!(goes_on(|env, site| env.close(site.greeted_by.unwrap())));
        let damage = || Report::Damaged(Vec::new());
        assert!(goes_on(|_, site| site.reports.push_back(damage())));
    }
}
