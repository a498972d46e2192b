//! Serving while retraining: its scenarios, and the oracle's check of its time limit.
//!
//! A handover is held to the same limit, with a duration of zero. The checks of the fence, the purge and
//! exactness are the same as without reprieves.

use std::collections::BTreeMap;

use tamsin_protocol::{Entry, Event, Layout, Millis, ModelSpec, Pseudonym, TrainingPlan};
use tamsin_state::State;

use crate::dice::Dice;
use crate::{
    FIRST_CHARTS_SEED, FIRST_STAYS_SEED, Fault, Patients, REPRIEVES_AND_STAYS_SEEDS, Scenario,
};

/// The hundred million seeds from this one on let members serve while they are retrained.
pub const FIRST_REPRIEVES_SEED: u64 = 700_000_000;
pub(crate) const REPRIEVES_SEEDS: std::ops::Range<u64> = FIRST_REPRIEVES_SEED..800_000_000;

const DURATIONS_MS: [Millis; 5] = [0, 1_500, 5_000, 12_000, 3_600_000];

impl Scenario {
    /// An ordinary scenario, or one with charts, whose members are slow and serve while retraining.
    pub(crate) fn about_reprieves(seed: u64) -> Self {
        let mut dice = Dice::new(seed, 0);
        let first_seed = if REPRIEVES_AND_STAYS_SEEDS.contains(&seed) {
            FIRST_STAYS_SEED
        } else if dice.one_in(8) {
            FIRST_CHARTS_SEED
        } else {
            0
        };
        let mut scenario = Self::of(seed - FIRST_REPRIEVES_SEED + first_seed);
        let is_rough = !scenario.always_serving;
        let added = [
            Fault::StopSite,
            Fault::StopHub,
            Fault::RestartSiteInPlace,
            Fault::ChangeLease,
        ];
        scenario
            .faults
            .extend(added.into_iter().filter(|_| is_rough && dice.one_in(3)));
        let durations_ms = [
            dice.pick(&DURATIONS_MS[1..]),
            dice.pick(&DURATIONS_MS),
            dice.pick(&DURATIONS_MS),
        ];
        Self {
            seed,
            serve_while_retraining_ms: Some(durations_ms),
            reconfigures: scenario.reconfigures || (is_rough && dice.one_in(3)),
            training_ms: dice.pick(&[500, 3_000, 14_000, 14_000]),
            narrow: is_rough && dice.one_in(4),
            ..scenario
        }
    }

    /// The second plan trains just what the first does, and the third is another model.
    pub(crate) fn plan_with_duration(&self, number: u64, duration_ms: Millis) -> TrainingPlan {
        let (shards, slices) = [(1, 4), (2, 3), (3, 1)][(self.seed + number / 2) as usize % 3];
        let spec = ModelSpec {
            learner: "sets".into(),
            // With this seed the members replay, and do not subtract.
            seed: !self.seed % 2,
            features: String::new(),
            settings: (number / 2).to_string(),
            base: Some(String::new()),
        };
        TrainingPlan {
            spec: spec.serving_while_retraining(duration_ms),
            layout: Layout { shards, slices },
            budget: tamsin_protocol::Budget::relaying(10_000),
        }
    }
}

/// By when no site may answer from a model of each patient who was erased under a duration. This goes
/// by true time and by the entries alone, never by the hubs' own account of the reprieves.
#[derive(Default)]
pub(crate) struct TimeLimits {
    /// When each was accepted, and that time.
    limits: BTreeMap<Pseudonym, (Millis, Millis)>,
    duration_ms: Millis,
}

impl TimeLimits {
    /// The ledger, which is `before`, is about to take `entry`.
    pub fn accept(&mut self, before: &State, entry: &Entry, now: Millis) {
        let sites = before.members().map(|(site, _)| site);
        let has_reprieves = self.duration_ms > 0 || before.plans().serving.spec.base.is_some();
        if !has_reprieves || before.is_halted() {
            return;
        }
        // These went out of the model when they were set aside.
        let set_aside = Patients::from_iter(sites.flat_map(|site| before.set_aside_at(site)));
        for event in &entry.events {
            let Event::Erase {
                requests,
                restored: false,
                ..
            } = event
            else {
                continue;
            };
            for request in requests {
                let id = request.pseudonym;
                let is_new =
                    before.erasures().get(id).is_none() && request.accepted_ms == entry.time_ms;
                // A single stay gets no approved duration, and so no reprieve while there is one.
                let is_strict = id.is_stay() && self.duration_ms > 0;
                if is_new && !is_strict && !set_aside.has(id) {
                    let limit = now + allowed_ms(before, self.duration_ms);
                    self.limits.insert(id, (now, limit));
                }
            }
        }
    }

    /// The ledger has taken an entry, which may have shortened the duration.
    pub fn follow(&mut self, ledger: &State, now: Millis) {
        let duration_ms = ledger.plans().serving.spec.serve_while_retraining_ms();
        if std::mem::replace(&mut self.duration_ms, duration_ms) > duration_ms {
            for (accepted_at, limit) in self.limits.values_mut() {
                let shorter = *accepted_at + allowed_ms(ledger, duration_ms);
                *limit = shorter.max(now + allowed_ms(ledger, 0)).min(*limit);
            }
        }
    }

    /// The ledger has lost entries. What it takes back falls under the strict rule.
    pub fn roll_back(&mut self, ledger: &State) {
        self.limits.clear();
        self.duration_ms = ledger.plans().serving.spec.serve_while_retraining_ms();
    }

    pub fn overdue(&self, now: Millis) -> Patients {
        let passed = self.limits.iter().filter(|(_, (_, limit))| now > *limit);
        passed.map(|(&pseudonym, _)| pseudonym).collect()
    }
}

/// The duration, or the least that stopping a member takes, on the slowest clock that a hub may have.
fn allowed_ms(ledger: &State, duration_ms: Millis) -> Millis {
    let stopping_ms = ledger.longest_lease_ms() + 2 * ledger.away_after_ms() + 1_000;
    (duration_ms.max(stopping_ms) * 1_000).div_ceil(975)
}
