//! The threads and the clock around the [`Scheduler`].

use std::thread::{self, Scope};
use std::time::Instant;

use super::inbox::{Commit, Inbox, Requests};
use crate::load::Intake;
use crate::report::Report;
use crate::scheduler::Scheduler;
use crate::scheduler::jobs::Job;

/// How far bulk training gives way to predictions, as the system's niceness.
const BULK_NICENESS: i32 = 10;

/// Steps the scheduler whenever something is asked or its alarm rings. Returns once it is told to
/// stop and nothing writes to the folder any more.
pub(crate) fn run(scheduler: Scheduler, inbox: &Inbox, report: &dyn Fn(Report)) {
    thread::scope(|scope| {
        // Dropped before the scope waits for the jobs, which stops their training.
        let mut scheduler = scheduler;
        let (origin, mut alarm) = (Instant::now(), None);
        loop {
            let Requests {
                plans,
                queued,
                set_aside,
                reprieved,
                attested,
                attested_earlier,
                commit,
                removal,
                finished,
                chains,
                samples,
                stop,
            } = inbox.take(alarm);
            if stop {
                return;
            }
            finished
                .into_iter()
                .for_each(|finished| scheduler.finish(finished));
            plans
                .into_iter()
                .for_each(|plans| scheduler.follow(plans.serving, plans.candidate));
            if let Some(patients) = reprieved {
                scheduler.reprieve(patients);
            }
            if let Some(removal) = removal {
                scheduler.finish_removal(removal);
            }
            scheduler.attested(&attested);
            for ids in attested_earlier {
                ids.parts().for_each(|part| scheduler.attested(&part));
            }
            // Before the commit, which may have the first records of one of these patients.
            scheduler.set_aside(set_aside);
            let committed = commit.map(|Commit { entries, done }| {
                scheduler.commit(entries);
                done
            });
            queued
                .into_iter()
                .for_each(|queued| scheduler.erase(queued.number, queued.pseudonyms));
            let step = scheduler.step(origin.elapsed());
            step.reports.into_iter().for_each(report);
            // Only now may the load return, so that what it found is reported first.
            drop(committed);
            step.jobs
                .into_iter()
                .for_each(|job| start(scope, job, inbox));
            // Sending fails only if the caller's thread has ended, and then nobody waits.
            chains
                .into_iter()
                .for_each(|(shard, answer)| _ = answer.send(scheduler.chain(shard)));
            for answer in samples {
                _ = answer.send(scheduler.candidate(origin.elapsed()));
                // Reading the checkpoints may have found damage, and so made work.
                inbox.post_quietly(|_| ());
            }
            scheduler
                .snapshot()
                .into_iter()
                .for_each(|snapshot| inbox.publish(snapshot));
            alarm = step.alarm.map(|alarm| origin + alarm);
        }
    });
}

/// Each job has a thread of its own, because a thread's priority can be lowered but never raised
/// again.
fn start<'scope>(scope: &'scope Scope<'scope, '_>, job: Job, inbox: &'scope Inbox) {
    let thread = thread::Builder::new()
        .name(job.name.to_owned())
        .spawn_scoped(scope, move || {
            if job.bulk {
                // It fails only if the thread is nicer already.
                _ = rustix::process::setpriority_process(
                    Some(rustix::thread::gettid()),
                    BULK_NICENESS,
                );
            }
            let finished = job.run();
            inbox.post_quietly(|requests| requests.finished.push(finished));
        });
    thread.expect("the system has room for a thread");
}
