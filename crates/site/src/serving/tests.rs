use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Barrier};
use std::time::Duration;

use tamsin_learn::blend::Bundle;
use tamsin_learn::{Combined, Combiner, Learner, Model, Run, Seed, Tally, ensemble};
use tamsin_node::lease_clock;
use tamsin_protocol::sealing::Members;
use tamsin_protocol::{Budget, Digest, LogIndex, Millis, Part, Parts, Presence, SiteId, Version};
use tamsin_records::Row;
use tokio::sync::mpsc::UnboundedSender;

use super::answering::BRIEF_MS;
use super::leased::{Delivery, Lease, Leased};
use super::{Installer, Serving};
use crate::combining::{Combining, ServingPlan, Verdicts};
use crate::extent::Extent;
use crate::input::Input;

struct Blank;

impl Model for Blank {
    fn risk(&self, _: &[Row]) -> f64 {
        0.0
    }

    fn risks(&self, _: &[Row]) -> Vec<f64> {
        Vec::new()
    }
}

fn serve(
    serving: &Serving,
    inputs: &UnboundedSender<Input>,
    log_index: LogIndex,
    watermark: LogIndex,
) {
    let version = Version {
        log_index,
        name: Digest([log_index as u8; 32]),
        ..Version::default()
    };
    let lease = Arc::new(Lease {
        log_index,
        until: Millis::MAX.into(),
        inputs: inputs.clone(),
    });
    serving.current.store(Some(Arc::new(Leased {
        model: Ok((Arc::new(Blank), Extent::default())),
        verdicts: Verdicts::default(),
        loaded: None,
        version,
        hospitals: BTreeSet::new(),
        source: None,
        lacks_members: false,
        lease,
    })));
    serving.watermark.store(watermark, Ordering::SeqCst);
}

#[test]
fn a_long_batch_starts_again_only_for_an_erasure() {
    for (watermark, answered_by) in [(1, 1), (2, 2)] {
        let (serving, (inputs, _inbox)) = (Serving::new(), tokio::sync::mpsc::unbounded_channel());
        serve(&serving, &inputs, 1, 1);
        let served = serving.predict_batch(|_, must_give_way| {
            serve(&serving, &inputs, 2, watermark);
            std::thread::sleep(std::time::Duration::from_millis(BRIEF_MS));
            (!must_give_way()).then_some(())
        });
        assert_eq!(served.unwrap().version, Digest([answered_by; 32]));
    }
}

#[test]
fn a_batch_stops_once_its_lease_has_ended() {
    let (serving, (inputs, _inbox)) = (Serving::new(), tokio::sync::mpsc::unbounded_channel());
    serve(&serving, &inputs, 1, 1);
    let served = serving.predict_batch(|_, must_give_way| {
        assert!(!must_give_way());
        let current = serving.current.load_full().unwrap();
        current.lease.until.store(0, Ordering::SeqCst);
        assert!(
            must_give_way(),
            "it goes on, although nobody may hear its answer"
        );
        None::<()>
    });
    assert!(served.is_err());
}

/// A learner whose members load only when a test lets them. Without them it serves at once.
#[derive(Clone)]
struct SlowToLoad {
    has_begun: Arc<Barrier>,
    may_end: Arc<Barrier>,
    is_ensemble: bool,
}

/// In an ensemble only a member with this model is slow.
const SLOW: u8 = 99;

/// Its risk is the sum of its members' models.
struct Sum(u8);

impl Model for Sum {
    fn risk(&self, _: &[Row]) -> f64 {
        self.0.into()
    }

    fn risks(&self, _: &[Row]) -> Vec<f64> {
        Vec::new()
    }
}

impl ensemble::Runtime for SlowToLoad {
    type Loaded = u8;

    fn cost(&self, _: &Part) -> Result<Budget, tamsin_learn::Error> {
        Ok(Budget::relaying(0))
    }

    fn load(&self, member: &Part) -> Result<u8, tamsin_learn::Error> {
        let model = ensemble::read_member(member)?.model[0];
        if model == SLOW {
            self.has_begun.wait();
            self.may_end.wait();
        }
        Ok(model)
    }

    fn ensemble(&self, members: Vec<u8>, _: ensemble::Ballot, _: usize) -> Arc<dyn Model> {
        Arc::new(Sum(members.iter().sum()))
    }
}

impl Combiner for SlowToLoad {
    fn combine(&mut self, members: &tamsin_learn::Members) -> Combined {
        if members.others.iter().any(|parts| !parts.is_empty()) {
            self.has_begun.wait();
            self.may_end.wait();
        }
        Combined {
            model: Some(Arc::new(Blank)),
            ..Combined::default()
        }
    }
}

impl Learner for SlowToLoad {
    fn identity(&self) -> Digest {
        Digest([0; 32])
    }

    fn start(&self, _: Seed) -> Result<Vec<u8>, tamsin_learn::Error> {
        unreachable!("it only serves")
    }

    fn run(&self, _: u32) -> Box<dyn Run> {
        unreachable!("it only serves")
    }

    fn tally(&self) -> Box<dyn Tally> {
        unreachable!("it only serves")
    }

    fn combiner(&self) -> Box<dyn Combiner> {
        match self.is_ensemble {
            true => ensemble::combiner(self.clone()),
            false => Box::new(self.clone()),
        }
    }
}

/// Its base loads at once.
fn over_a_base(members: SlowToLoad) -> Arc<dyn Learner> {
    let passable = || Arc::new(Barrier::new(1));
    let base = SlowToLoad {
        has_begun: passable(),
        may_end: passable(),
        is_ensemble: false,
    };
    tamsin_learn::blend::over(Arc::new(base), Arc::new(members))
}

#[test]
fn the_base_serves_under_its_own_name_while_a_member_is_slow_to_load() {
    let (serving, (inputs, mut inbox)) = (
        Arc::new(Serving::new()),
        tokio::sync::mpsc::unbounded_channel(),
    );
    let combining = Combining::new(SiteId(1), None);
    let mut installer = Installer::start(serving.clone(), combining, inputs).unwrap();
    let learner = SlowToLoad {
        has_begun: Arc::new(Barrier::new(2)),
        may_end: Arc::new(Barrier::new(2)),
        is_ensemble: false,
    };
    let mut install = |log_index: LogIndex| {
        let plan = ServingPlan {
            learner: over_a_base(learner.clone()),
            budget: Budget::WHOLE,
        };
        let version = Version {
            log_index,
            name: Digest([log_index as u8; 32]),
            presence: vec![Presence {
                site: SiteId(2),
                shards_serving: 1,
                shards_total: 1,
                share_serving: Some(1.0),
            }],
            ..Version::default()
        };
        let parts = |byte| Parts {
            shared: vec![Part::new(vec![byte])],
            home: Vec::new(),
        };
        let (base, members, shards) = (parts(0), parts(1), 1);
        let bundle = Bundle {
            score: None,
            scarcity: None,
            base,
            members,
            shards,
        }
        .pack();
        let members = Members {
            others: vec![(SiteId(2), bundle.shared.into())],
            ..Members::default()
        };
        installer.install(version, members, Some(plan), log_index, Millis::MAX);
    };
    let answer_from = |name: Digest| {
        let deadline = lease_clock::now() + 60_000;
        loop {
            match serving.predict(|_| ()) {
                Ok(served) if served.version == name => return served,
                _ => assert!(
                    lease_clock::now() < deadline,
                    "predictions wait for a member"
                ),
            }
            std::thread::sleep(Duration::from_millis(5));
        }
    };

    install(2);
    learner.has_begun.wait();
    answer_from(Version::name_of_base(Digest([2; 32])));
    // Another erasure comes before the member has loaded.
    install(3);
    let served = answer_from(Version::name_of_base(Digest([3; 32])));
    assert!(served.extent.is_partial());

    learner.may_end.wait();
    learner.has_begun.wait();
    learner.may_end.wait();
    answer_from(Digest([3; 32]));
    assert!(matches!(inbox.blocking_recv(), Some(Input::Released(2))));
}

#[test]
fn without_a_base_a_member_that_is_slow_to_load_costs_no_prediction() {
    let (serving, (inputs, _inbox)) = (
        Arc::new(Serving::new()),
        tokio::sync::mpsc::unbounded_channel(),
    );
    let combining = Combining::new(SiteId(1), None);
    let mut installer = Installer::start(serving.clone(), combining, inputs).unwrap();
    let learner = SlowToLoad {
        has_begun: Arc::new(Barrier::new(2)),
        may_end: Arc::new(Barrier::new(2)),
        is_ensemble: true,
    };
    let name = |log_index: LogIndex| Digest([log_index as u8; 32]);
    let part = |&model: &u8| {
        let member = ensemble::Member {
            make: ensemble::Make::default(),
            rows: 1,
            shard: 0,
            has_seen_sepsis: true,
            model: &[model],
        };
        member.part()
    };
    // Each version follows an erasure, and the leases of the older ones have run out.
    let mut install = |log_index: LogIndex, models: [u8; 3]| {
        let plan = ServingPlan {
            learner: Arc::new(learner.clone()),
            budget: Budget::WHOLE,
        };
        let version = Version {
            log_index,
            name: name(log_index),
            presence: vec![Presence {
                site: SiteId(2),
                shards_serving: 3,
                shards_total: 3,
                share_serving: Some(1.0),
            }],
            ..Version::default()
        };
        let members = Members {
            others: vec![(SiteId(2), models.iter().map(part).collect())],
            ..Members::default()
        };
        installer.extend(0, 0);
        installer.install(version, members, Some(plan), log_index, Millis::MAX);
    };
    let answer = || {
        let deadline = lease_clock::now() + 60_000;
        loop {
            match serving.predict(|model| model.risk(&[])) {
                Ok(served) => return served,
                _ => assert!(
                    lease_clock::now() < deadline,
                    "predictions wait for a member"
                ),
            }
            std::thread::sleep(Duration::from_millis(5));
        }
    };
    let name_of = |log_index, models: &[u8]| {
        let members = models.iter().map(|model| (SiteId(2), part(model).digest()));
        Version::name_of_some(name(log_index), &Vec::from_iter(members))
    };

    install(1, [1, 2, 4]);
    assert_eq!(answer().value, 7.0);
    install(2, [SLOW, 2, 4]);
    learner.has_begun.wait();
    let served = answer();
    assert_eq!((served.value, served.version), (6.0, name_of(2, &[2, 4])));
    assert!(served.extent.is_partial() && served.extent.shards_serving == 2);
    assert_ne!(served.version, name_of(2, &[4]));

    // Another erasure comes before the member has loaded.
    install(3, [SLOW, 8, 4]);
    let served = answer();
    assert_eq!((served.value, served.version), (4.0, name_of(3, &[4])));

    learner.may_end.wait();
    while answer().version != name(3) {
        std::thread::sleep(Duration::from_millis(5));
    }
    assert_eq!(answer().value, 111.0);
}

#[test]
fn a_version_with_too_few_members_waits_only_while_the_older_one_has_its_lease() {
    let (serving, (inputs, _inbox)) = (Serving::new(), tokio::sync::mpsc::unbounded_channel());
    let learner = SlowToLoad {
        has_begun: Arc::new(Barrier::new(1)),
        may_end: Arc::new(Barrier::new(1)),
        is_ensemble: true,
    };
    let delivery = Delivery {
        version: Version::default(),
        members: Members {
            missing: vec![(SiteId(2), Digest::default())],
            ..Members::default()
        },
        plan: Some(ServingPlan {
            learner: Arc::new(learner),
            budget: Budget::WHOLE,
        }),
        watermark: 2,
        lease: Arc::new(Lease {
            log_index: 2,
            until: Millis::MAX.into(),
            inputs: inputs.clone(),
        }),
    };
    let mut combining = Combining::new(SiteId(1), None);
    serve(&serving, &inputs, 1, 1);
    let waiting = serving.replace(&mut combining, Some(delivery));
    assert_eq!(serving.predict(|_| ()).unwrap().version, Digest([1; 32]));

    let older = Arc::downgrade(&serving.current.load_full().unwrap().lease);
    older.upgrade().unwrap().until.store(0, Ordering::SeqCst);
    assert!(serving.replace(&mut combining, waiting).is_none());
    let refusal = serving.predict(|_| ()).unwrap_err().to_string();
    assert!(refusal.contains("on their way") && older.upgrade().is_none());
}
