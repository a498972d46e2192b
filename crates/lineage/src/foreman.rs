//! The one thread that decides. It alone adds patients to the index and takes them out, so every lineage
//! hears of each change before it is given another job. It never waits for a sync or for a learner's training.

use std::collections::HashSet;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Instant;

use tamsin_protocol::Token;

use crate::checkpoint::Leftovers;
use crate::debts::Debts;
use crate::inbox::{Bulletin, Commit, Inbox, Orders, Requests};
use crate::lineage::Lineage;
use crate::lineages::Lineages;
use crate::pacing::{Pacing, Situation};
use crate::sweep::Sweeper;
use crate::trainer::{Before, Change, Job, Outlook, Tools, Urgency};
use crate::{Keep, Placement, Report, Status};

/// How far bulk training gives way to predictions, as the system's niceness.
const BULK_NICENESS: i32 = 10;

/// What the foreman starts with.
pub(crate) struct Foreman {
    pub tools: Arc<Tools>,
    pub inbox: Arc<Inbox>,
    pub report: Box<dyn Fn(Report) + Send + Sync>,
    pub keep: Keep,
    pub debts: Debts,
    pub sweeper: Sweeper,
}

/// The foreman, once it knows what to train and whom to erase first.
struct Shift {
    foreman: Foreman,
    lineages: Lineages,
    pacing: Pacing,
    /// The last order that every lineage has taken in, and those that came since.
    order: u64,
    orders: Option<Orders>,
    /// Patients dropped for damage. Checkpoints may have seen them although the store has nothing.
    lost: HashSet<Token>,
    threads: Vec<JoinHandle<()>>,
    /// Lineages take turns at free threads.
    turn: usize,
}

impl Foreman {
    pub fn run(mut self, leftovers: Leftovers) {
        let (mut courses, mut orders) = (None, None);
        let courses = loop {
            let requests = self.inbox.take(None);
            if requests.stop {
                return;
            }
            courses = requests.courses.or(courses);
            requests.orders.into_iter().for_each(|more| more.add(&mut orders));
            self.debts.attested(requests.attested);
            requests.commit.into_iter().for_each(|commit| self.commit(commit, &mut []));
            if let Some(courses) = courses.take_if(|_| orders.is_some()) {
                break courses;
            }
        };
        let lineages = Lineages::new(self.tools.clone(), self.keep, courses, leftovers);
        let (pacing, lost, threads) = Default::default();
        Shift { foreman: self, lineages, pacing, order: 0, orders, lost, threads, turn: 0 }.run();
    }

    /// Puts durable frames in the index, unless an erasure has overtaken them.
    fn commit(&self, commit: Commit, lineages: &mut [Lineage]) {
        for (entry, mut change) in commit.entries {
            let mut index = self.tools.store.index.write();
            if index.suppressed.contains(&change.token) {
                index.discard(entry.place);
                continue;
            }
            let was_damaged = index.damaged.contains(&change.token);
            let old = index.insert(change.token, entry).map(|old| old.summary.fingerprint);
            drop(index);
            if was_damaged {
                (self.report)(Report::Damaged(vec![change.token]));
            }
            change.before = match (old, change.before) {
                (None, _) => Before::Nothing,
                // Training may have gone on without them, even if the very same records are back.
                _ if was_damaged => Before::Unknown,
                (Some(old), _) if old == entry.summary.fingerprint => continue,
                (Some(_), records @ Before::Records(_)) => records,
                (Some(_), _) => Before::Unknown,
            };
            lineages.iter_mut().for_each(|lineage| lineage.load(&change));
        }
    }
}

impl Shift {
    fn run(mut self) {
        let mut requests = Requests::default();
        while !requests.stop {
            self.take_in(requests);
            let now = Instant::now();
            // Orders wait for the subtraction under way, or a steady stream would never leave a clean moment.
            if self.pacing.owes_order() {
                self.contribute_if_due(now);
            }
            if self.lineages.contributing().outlook() != Outlook::Retracting
                && let Some(orders) = self.orders.take()
            {
                self.erase(orders, now);
            }
            let contribution_due = self.contribute_if_due(now);
            self.hand_out_jobs(now);
            self.publish();
            let alarms =
                self.lineages.active.iter().flat_map(Lineage::alarms).chain(self.foreman.sweeper.alarms());
            requests =
                self.foreman.inbox.take(alarms.chain(contribution_due).filter(|&alarm| alarm > now).min());
        }
        // The folder stays locked until nothing writes to it any more.
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }

    /// Takes in what was asked, and the results of jobs that have ended.
    fn take_in(&mut self, requests: Requests) {
        let Foreman { debts, sweeper, report, .. } = &mut self.foreman;
        let purges: Vec<_> = sweeper.collect(debts).into_iter().flat_map(|debt| debts.settle(debt)).collect();
        if !purges.is_empty() {
            report(Report::Purged(purges));
        }
        debts.attested(requests.attested);
        for (rank, lineage) in self.lineages.active.iter_mut().enumerate() {
            for (ticket, replacements) in lineage.collect(rank == 0) {
                debts.clear(lineage.id, ticket, &replacements);
            }
        }
        match requests.courses {
            Some(courses) => self.lineages.follow(courses),
            None => self.lineages.arrange(),
        }
        self.lineages.drop_dismissed().into_iter().for_each(|lineage| debts.forgive(lineage));
        requests.commit.into_iter().for_each(|commit| self.foreman.commit(commit, &mut self.lineages.active));
        requests.orders.into_iter().for_each(|orders| orders.add(&mut self.orders));
        self.drop_damaged();
        let lineage = self.lineages.contributing();
        for (shard, answer) in
            requests.chains.into_iter().filter(|(shard, _)| *shard < lineage.course.layout.shards)
        {
            // The caller waits for this, and can only be gone if its thread is.
            let _ = answer.send(lineage.trainer.chain(shard));
        }
    }

    fn erase(&mut self, Orders { last, mut tokens }: Orders, now: Instant) {
        let Foreman { tools, debts, sweeper, .. } = &mut self.foreman;
        let wants_records = self.lineages.active.iter().any(|lineage| lineage.trainer.wants_old_records());
        tokens.sort_unstable();
        tokens.dedup();
        let forget = |token| {
            let records = wants_records.then(|| tools.store.read(token).ok().flatten()).flatten();
            let entry = tools.store.index.write().remove(token);
            sweeper.erased.extend(entry.map(|entry| entry.place));
            let seen = self.lost.remove(&token) || entry.is_some();
            Change {
                token,
                before: records.map_or(if seen { Before::Unknown } else { Before::Nothing }, Before::Records),
            }
        };
        let changes = debts.sift(tokens).into_iter().map(forget).collect();
        debts.open(changes, &mut self.lineages);
        self.order = self.order.max(last);
        self.pacing.take_order(now);
    }

    /// Treats damaged records as gone, so that the model is again a function of those that are present.
    fn drop_damaged(&mut self) {
        let index = &self.foreman.tools.store.index;
        let damaged = index.read().damaged.clone();
        for &token in &damaged {
            let entry = index.write().remove(token);
            entry.into_iter().for_each(|entry| index.write().discard(entry.place));
            self.lost.insert(token);
            for lineage in &mut self.lineages.active {
                let shard = Placement::of(token, lineage.course.layout).shard;
                lineage.trainer.erase(shard, &[Change { token, before: Before::Unknown }], None);
            }
        }
        if !damaged.is_empty() {
            (self.foreman.report)(Report::Damaged(damaged.into_iter().collect()));
        }
    }

    /// Reports a contribution if one is due, or else says when one will be.
    fn contribute_if_due(&mut self, now: Instant) -> Option<Instant> {
        let lineage = self.lineages.contributing_mut();
        let situation = Situation {
            outlook: lineage.outlook(),
            purges_wait: self.foreman.debts.awaits_contribution(),
            has_news: lineage.has_news(),
            is_current: lineage.trainer.is_current(),
        };
        let due = self.pacing.due(now, &situation)?;
        if due > now {
            return Some(due);
        }
        let contribution = Arc::new(lineage.contribute());
        (self.foreman.report)(Report::Contribution { order: self.order, contribution });
        self.foreman.debts.contribute();
        self.pacing.contributed(now, &situation);
        None
    }

    fn hand_out_jobs(&mut self, now: Instant) {
        self.threads.retain(|thread| !thread.is_finished());
        if let Some(job) = self.foreman.sweeper.next_job(&mut self.foreman.debts, now) {
            self.start("tamsin-sweep", job);
        }
        for urgency in [Urgency::Retraction, Urgency::Erasure, Urgency::Load] {
            while self.has_room_for(urgency) {
                let active = &mut self.lineages.active;
                let count = active.len();
                let mut turns = (1..=count).map(|step| (self.turn + step) % count);
                let Some((turn, job)) =
                    turns.find_map(|turn| Some((turn, active[turn].next_job(urgency, now)?)))
                else {
                    break;
                };
                self.turn = turn;
                self.start("tamsin-train", job);
            }
        }
    }

    fn has_room_for(&self, urgency: Urgency) -> bool {
        let Foreman { tools, sweeper, .. } = &self.foreman;
        let jobs = self.lineages.jobs();
        if urgency == Urgency::Retraction {
            // Brief, so they do not wait for other shards' jobs to end.
            return jobs < 2 * tools.threads;
        }
        // Training waits for the sweeper rather than keep more than 1.2 lineages on disk.
        let capacity: u64 = self.lineages.active.iter().map(|lineage| lineage.trainer.capacity()).sum();
        let crowded = 5 * (tools.vault.usage().0 + jobs as u64 + 1) > 6 * capacity;
        jobs < tools.threads && !(crowded && (sweeper.is_deleting() || tools.vault.has_trash()))
    }

    /// Each job has a thread of its own, because a thread's priority can be lowered but never raised again.
    fn start(&mut self, name: &str, job: Job) {
        let inbox = self.foreman.inbox.clone();
        let thread = thread::Builder::new().name(name.to_owned()).spawn(move || {
            if job.bulk {
                give_way();
            }
            (job.work)();
            inbox.mention(|_| ());
        });
        self.threads.push(thread.expect("the system has room for a thread"));
    }

    fn publish(&self) {
        let Foreman { inbox, debts, sweeper, .. } = &self.foreman;
        let (lineages, contributing) = (&self.lineages, self.lineages.contributing());
        let owes_nothing = self.orders.is_none() && !self.pacing.owes_order() && debts.is_empty();
        let status = Status {
            idle: owes_nothing && sweeper.is_idle() && lineages.is_idle(),
            layout: Some(contributing.course.layout),
            candidate: lineages.candidate(),
            candidate_ready: lineages.is_candidate_ready(),
            trouble: sweeper.trouble().or_else(|| lineages.active.iter().find_map(Lineage::trouble)),
            shards: contributing.shard_statuses(),
            ..Status::default()
        };
        let backlog_bytes = lineages.active.iter().map(|lineage| lineage.trainer.backlog_bytes()).sum();
        inbox.publish(Bulletin { status, course: Some(contributing.course.clone()), backlog_bytes });
    }
}

/// Lowers the priority of the calling thread.
fn give_way() {
    // It fails only if the thread is nicer already.
    let _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), BULK_NICENESS);
}
