//! The forecast, alone and against the whole scheduler with a learner whose slices take a known
//! time.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tamsin_learn::blend;
use tamsin_memory_disk::MemoryDisk;
use tamsin_protocol::{Layout, Pseudonym};

use super::rig::Setup;
use super::toy::{Person, Toy, marked, patient, pseudonym};
use crate::{Job, Placement, Report, Scenario, Scheduler, Timestamp};

/// So many people in each slice are never erased.
const STAYING: usize = 2;

fn consortium(shards: u32, slices: u32) -> Scenario {
    Scenario {
        layout: Layout { shards, slices },
        ..Scenario::CONSORTIUM
    }
}

/// One hospital's share of the consortium's requests, for four days.
fn hospital(shards: u32, slices: u32, cores: u32) -> Scenario {
    Scenario {
        hospitals: 1,
        cores,
        requests_a_day: 65.0,
        days: 4.0,
        storm_requests: 162,
        ..consortium(shards, slices)
    }
}

#[test]
fn a_lone_request_waits_for_the_slices_from_its_own_on() {
    let lone = Scenario {
        requests_a_day: 0.0,
        storm_requests: 1,
        ..hospital(2, 4, 1)
    };
    let slices = f64::from(4 - lone.requests()[0].at.slice);
    let forecast = lone.forecast();
    assert!((forecast.longest_wait_hours - 9.0 * slices).abs() < 1e-6);
    assert!((forecast.mean_serving - (1.0 - 9.0 * slices / 2.0 / 96.0)).abs() < 1e-6);
    assert_eq!(
        (forecast.least_serving, forecast.replayed),
        (0.5, slices / 8.0)
    );
    let alone = Scenario {
        has_base: false,
        ..lone
    };
    assert_eq!(alone.forecast().least_serving, 1.0 - slices / 8.0);
}

#[test]
fn a_hospital_is_short_of_members_for_as_long_as_it_replays_more_than_it_can_do_without() {
    let lone = |serving_needed| Scenario {
        requests_a_day: 0.0,
        storm_requests: 1,
        serving_needed,
        ..hospital(2, 1, 1)
    };
    let (short, enough) = (lone(0.6).forecast(), lone(0.5).forecast());
    assert!((short.time_short_at_a_hospital - 36.0 / 96.0).abs() < 1e-6);
    assert!((short.time_short - 36.0 / 96.0).abs() < 1e-3);
    assert_eq!(enough.time_short + enough.time_short_at_a_hospital, 0.0);
}

#[test]
fn a_flood_into_one_shard_starves_nobody() {
    let flood = Scenario {
        hospitals: 1,
        ..consortium(1, 50)
    };
    assert!(flood.forecast().longest_wait_hours <= 2.0 * 72.0);
}

#[test]
fn a_three_day_model_needs_small_shards_or_more_cores() {
    let (small, large) = (consortium(250, 4).forecast(), consortium(20, 50).forecast());
    assert!(
        small.longest_wait_hours < 30.0 && small.mean_serving > 0.9,
        "{small:?}"
    );
    assert!(
        large.longest_wait_hours > 60.0 && large.mean_serving < 0.2,
        "{large:?}"
    );
    let cluster = Scenario {
        cores: 16,
        ..consortium(20, 50)
    }
    .forecast();
    assert!(
        cluster.longest_wait_hours < 12.0 && cluster.mean_serving > 0.7,
        "{cluster:?}"
    );
}

#[test]
fn serving_while_retraining_keeps_every_member_if_it_lasts_two_runs() {
    let lasting = |serve_while_retraining_hours| {
        let scenario = Scenario {
            cores: 4,
            serve_while_retraining_hours,
            ..consortium(4, 50)
        };
        scenario.forecast()
    };
    let (strict, short, long) = (lasting(0.0), lasting(27.0), lasting(37.0));
    assert!(strict.mean_serving < 0.05, "{strict:?}");
    assert!((0.5..0.95).contains(&short.mean_serving), "{short:?}");
    assert!(
        long.least_serving == 1.0 && long.longest_wait_hours < 36.1,
        "{long:?}"
    );
}

#[test]
fn the_scheduler_does_as_forecast() {
    let scenarios = [
        hospital(20, 10, 1),
        hospital(20, 10, 8),
        hospital(100, 4, 1),
        Scenario {
            has_base: false,
            ..hospital(20, 10, 2)
        },
        Scenario {
            slices_grow: true,
            ..hospital(20, 10, 8)
        },
        Scenario {
            serve_while_retraining_hours: 48.0,
            ..hospital(8, 20, 8)
        },
        Scenario {
            serve_while_retraining_hours: 5.0,
            ..hospital(20, 10, 8)
        },
    ];
    scenarios.into_iter().for_each(|it| check(it, 0.001));
    // The forecast takes slices to be equally large, and these are not.
    let slow_to_read = Scenario {
        full_read_hours: 36.0,
        ..hospital(20, 10, 20)
    };
    check(slow_to_read, 0.08);
}

fn check(scenario: Scenario, tolerance: f64) {
    let (forecast, site) = (scenario.forecast(), Site::run(scenario));
    let mut waits = Vec::from_iter(site.waits_hours.values().copied());
    waits.sort_by(f64::total_cmp);
    assert_eq!(site.retrained, scenario.requests().len());
    let mean_serving = 1.0 - site.unserved_hours / (24.0 * scenario.days);
    for (name, forecast, real) in [
        (
            "median",
            forecast.median_wait_hours,
            waits[(waits.len() - 1) / 2],
        ),
        (
            "longest",
            forecast.longest_wait_hours,
            waits[waits.len() - 1],
        ),
        ("serving", forecast.mean_serving, mean_serving),
    ] {
        println!("{name}: forecast {forecast:.3}, real {real:.3}");
        assert!(
            (forecast / real - 1.0).abs() <= tolerance,
            "{name} in {scenario:?}"
        );
    }
    assert_eq!(site.purged, waits.len());
}

/// A scheduler on a clock that only the members' learner makes wait.
struct Site {
    scenario: Scenario,
    toy: Arc<Toy>,
    scheduler: Scheduler,
    /// Since the first request could come. Nothing takes time while it is `None`.
    now: Option<Duration>,
    alarm: Option<Duration>,
    /// By their end, and then by the order in which they began.
    jobs: BTreeMap<(Duration, usize), Job>,
    jobs_begun: usize,
    /// How many it holds.
    stays: usize,
    /// When each batch, and each patient, was asked for.
    batches: VecDeque<(u64, Duration)>,
    asked: HashMap<Pseudonym, Duration>,
    /// The patients whom a contribution may still have, oldest first.
    unfenced: VecDeque<(u64, Pseudonym)>,
    batch: u64,
    purged: usize,
    /// Until each patient is both fenced and retrained.
    waits_hours: HashMap<Pseudonym, f64>,
    retrained: usize,
    serving: f64,
    unserved_hours: f64,
}

impl Site {
    fn run(scenario: Scenario) -> Self {
        let Layout { shards, slices } = scenario.layout;
        let mut setup = Setup::replayed(shards, slices);
        setup.settings.threads = scenario.cores as usize;
        setup.toy.keeps_made.store(true, Ordering::SeqCst);
        if scenario.has_base {
            setup.plan.spec.base = Some(String::new());
            let duration_ms = duration(scenario.serve_while_retraining_hours).as_millis();
            setup.plan.spec = setup.plan.spec.serving_while_retraining(duration_ms as u64);
            setup.plan.learner = blend::over(Toy::new(true), setup.toy.clone());
        }
        let mut unused = BTreeMap::<Placement, Vec<Person>>::new();
        for person in 0..30 * shards * slices {
            let at = Placement::of(pseudonym(person), scenario.layout);
            unused.entry(at).or_default().push(person);
        }
        let requests = Vec::from_iter(scenario.requests().into_iter().map(|request| {
            let person = unused.get_mut(&request.at).and_then(Vec::pop);
            (duration(request.hour), person.unwrap())
        }));
        let people = unused.values().flat_map(|people| &people[..STAYING]);
        let people = people.chain(requests.iter().map(|(_, person)| person));
        let patients = Vec::from_iter(people.map(|&person| patient(person, 0)));

        let mut site = Self {
            scenario,
            scheduler: Scheduler::open(Arc::<MemoryDisk>::default(), &setup.settings).unwrap(),
            toy: setup.toy,
            now: None,
            alarm: None,
            jobs: BTreeMap::new(),
            jobs_begun: 0,
            stays: patients.iter().map(|patient| patient.stays.len()).sum(),
            batches: VecDeque::new(),
            asked: HashMap::new(),
            purged: 0,
            unfenced: VecDeque::new(),
            batch: 1,
            waits_hours: HashMap::new(),
            retrained: 0,
            serving: 0.0,
            unserved_hours: 0.0,
        };
        site.scheduler.follow(setup.plan, None);
        site.scheduler.erase(1, Vec::new());
        site.scheduler.load(patients).unwrap();
        site.step();
        site.work_until(Duration::ZERO);
        site.now = Some(Duration::ZERO);
        site.step();
        let reprieve = duration(scenario.serve_while_retraining_hours);
        let ends = requests.iter().filter(|_| !reprieve.is_zero());
        let mut events = Vec::from_iter(ends.map(|&(time, person)| (time + reprieve, person)));
        events.extend(requests);
        events.sort_by_key(|&(time, _)| time);
        let mut reprieved = BTreeSet::new();
        for (time, person) in events {
            site.work_until(time);
            site.pass(time);
            site.batch += 1;
            site.batches.push_back((site.batch, time));
            let erased = (!reprieved.remove(&pseudonym(person))).then(|| pseudonym(person));
            if let Some(erased) = erased {
                site.asked.insert(erased, time);
                site.unfenced.push_back((site.batch, erased));
                site.stays -= patient(person, 0).stays.len();
            }
            reprieved.extend(erased.filter(|_| !reprieve.is_zero()));
            site.scheduler.reprieve(reprieved.clone());
            site.scheduler.erase(site.batch, Vec::from_iter(erased));
            site.step();
        }
        site.work_until(Duration::MAX);
        site
    }

    fn work_until(&mut self, limit: Duration) {
        loop {
            let end = self.jobs.first_key_value().map(|(&(end, _), _)| end);
            let next = end.into_iter().chain(self.alarm).min();
            let Some(next) = next.filter(|&next| next <= limit) else {
                return;
            };
            self.pass(next);
            if end == Some(next) {
                let (_, job) = self.jobs.pop_first().unwrap();
                self.scheduler.finish(job.run());
            }
            self.step();
        }
    }

    fn pass(&mut self, until: Duration) {
        if let Some(now) = &mut self.now {
            let span = duration(24.0 * self.scenario.days);
            self.unserved_hours += (1.0 - self.serving) * hours(until.min(span) - span.min(*now));
            *now = until;
        }
    }

    fn step(&mut self) {
        // The first training has a day to itself, so that its pacing is long over.
        let start = Timestamp::ZERO + duration(24.0);
        let step = (self.scheduler).step(self.now.map_or(Timestamp::ZERO, |now| start + now));
        self.alarm = (self.now.and(step.alarm)).map(|alarm| alarm - start);
        step.reports.into_iter().for_each(|it| self.hear(it));
        let finished = Vec::from_iter(step.jobs.into_iter().filter_map(|job| self.begin(job)));
        if !finished.is_empty() {
            finished
                .into_iter()
                .for_each(|it| self.scheduler.finish(it));
            self.step();
        }
    }

    /// Runs a job's first stage, and charges for whatever the members' learner did in it.
    fn begin(&mut self, job: Job) -> Option<crate::Finished> {
        let rest = match job.advance() {
            ControlFlow::Continue(rest) => rest,
            ControlFlow::Break(finished) => return Some(finished),
        };
        let read = self.toy.stays_read.swap(0, Ordering::SeqCst) as f64 / self.stays as f64;
        let made = self
            .toy
            .made
            .lock()
            .drain(..)
            .next_back()
            .unwrap_or_default();
        let places = marked(&made).map(|it| Placement::of(pseudonym(it), self.scenario.layout));
        let training = places
            .max()
            .map(|at| self.scenario.training_hours(at.slice));
        let takes = duration(read * self.scenario.full_read_hours + training.unwrap_or(0.0));
        let end = self.now.map_or(Duration::ZERO, |now| now + takes);
        self.jobs_begun += 1;
        self.jobs.insert((end, self.jobs_begun), rest);
        None
    }

    fn hear(&mut self, report: Report) {
        let now = self.now.unwrap_or_default();
        let is_prompt = |asked: Duration| now.saturating_sub(asked) <= Duration::from_secs(1);
        match report {
            Report::Contribution {
                batch,
                contribution,
            } => {
                let heads = contribution.manifest.shards.iter();
                let Layout { shards, slices } = self.scenario.layout;
                let served: u32 = heads.map(|head| head.slices).sum();
                self.serving = f64::from(served) / f64::from(shards * slices);
                let is_clean = |(first, erased): &mut (u64, Pseudonym)| {
                    *first <= batch && !contribution.reprieved.contains(erased)
                };
                while let Some((_, fenced)) = self.unfenced.pop_front_if(is_clean) {
                    self.waits_hours
                        .insert(fenced, hours(now - self.asked[&fenced]));
                }
                while let Some((_, asked)) = self.batches.pop_front_if(|it| it.0 <= batch) {
                    assert!(is_prompt(asked), "a fence waited for a replay");
                }
            }
            Report::Purged(purges) => {
                for pseudonym in purges.iter().flat_map(|purge| &purge.pseudonyms) {
                    assert!(
                        is_prompt(
                            self.asked[pseudonym]
                                + duration(self.scenario.serve_while_retraining_hours)
                        ),
                        "a purge waited for a replay"
                    );
                    self.purged += 1;
                }
            }
            Report::Retrained(purges) => {
                let pseudonyms = purges.iter().flat_map(|purge| &purge.pseudonyms);
                for pseudonym in pseudonyms {
                    self.waits_hours
                        .insert(*pseudonym, hours(now - self.asked[pseudonym]));
                    self.retrained += 1;
                }
            }
            Report::StaysToRemove(_) | Report::Damaged(_) => {}
        }
    }
}

fn duration(hours: f64) -> Duration {
    Duration::from_secs_f64(3600.0 * hours)
}

fn hours(time: Duration) -> f64 {
    time.as_secs_f64() / 3600.0
}
