//! The [`Learner`] that hands slices to workers.

use std::sync::Arc;

use tamsin_learn::blend::Blending;
use tamsin_learn::ensemble::AtHome;
use tamsin_learn::features::Features;
use tamsin_learn::{Combiner, Error, Examiner, Flaw, Learner, Run, Seed, Tally, Trace, ensemble};
use tamsin_protocol::{Budget, Digest, ModelSpec, Part};

use crate::checkpoint::Checkpoint;
use crate::custody::Custody;
use crate::identity::Identity;
use crate::pool::{Pool, Workers};
use crate::run::WorkerRun;
use crate::serving::Form;

const CODE_VERSION: &str = "tamsin worker 5";
/// That of learners which use `tamsin.sklearn`. Their checkpoints under the other name may owe
/// something to an unseeded generator, or hold an export that gives other risks than its pipeline.
const SKLEARN_CODE_VERSION: &str = "tamsin worker 6";

pub struct WorkerLearner {
    identity: Digest,
    member_cost: Budget,
    may_hold_out: bool,
    traces_held_out: bool,
    pool: Arc<Pool>,
    form: Form,
}

impl WorkerLearner {
    pub fn new(spec: &ModelSpec, workers: Workers, custody: Arc<Custody>) -> Result<Self, Error> {
        let features = Arc::new(Features::parse(&spec.features)?);
        let wanted = Identity::in_spec(spec)?;
        let form = Form::new(&wanted, &features);
        let (member_cost, may_hold_out) = (wanted.sample.cost, wanted.hold_out);
        let traces_held_out = wanted.trace_held_out;
        let code_version = match wanted.fingerprint.contains_key("tamsin.sklearn") {
            true => SKLEARN_CODE_VERSION,
            false => CODE_VERSION,
        };
        let pool = Pool::new(wanted, form.clone(), workers, custody);
        // On other hardware it is another learner, whose lineage starts from nothing.
        let bits = [&pool.pinned.hardware, &pool.pinned.digest].map(String::as_bytes);
        Ok(Self {
            identity: Digest::of(code_version, &[&spec.trained().0, bits[0], bits[1]]),
            member_cost,
            may_hold_out,
            traces_held_out,
            pool: Arc::new(pool),
            form,
        })
    }
}

impl Examiner for WorkerLearner {
    fn examine(&self, checkpoint: &[u8]) -> Result<Budget, Flaw> {
        let checkpoint = Checkpoint::decode(checkpoint).map_err(Flaw::broken)?;
        self.form.with_own_runners().examine(checkpoint.export)
    }
}

impl Learner for WorkerLearner {
    fn identity(&self) -> Digest {
        self.identity
    }

    fn start(&self, seed: Seed) -> Result<Vec<u8>, Error> {
        Ok(Checkpoint {
            rows: 0,
            has_seen_sepsis: false,
            state: &seed,
            export: &[],
        }
        .encode())
    }

    fn run(&self, slices: u32) -> Box<dyn Run> {
        let pool = Arc::clone(&self.pool);
        let trace = self.traces_held_out.then(Trace::default);
        Box::new(WorkerRun::new(pool, self.form.clone(), slices, trace))
    }

    fn cluster_capacity(&self) -> Option<usize> {
        self.pool.cluster_capacity()
    }

    fn require_installed(&self) -> Result<(), Error> {
        self.pool.require_installed()
    }

    fn is_crowded_out(&self) -> bool {
        self.pool.is_crowded_out()
    }

    fn is_short_of_places(&self) -> bool {
        self.pool.is_short_of_places()
    }

    fn keep_places(&self, kept: usize) {
        self.pool.keep_places(kept);
    }

    fn examiner(&self) -> Option<&dyn Examiner> {
        Some(self)
    }

    fn tally(&self) -> Box<dyn Tally> {
        let tally = ensemble::tally(ensemble::Make::default(), |bytes| {
            let head = Checkpoint::decode(bytes)?;
            Ok((head.rows, head.has_seen_sepsis, head.export.to_vec()))
        });
        if self.form.shared {
            tally
        } else {
            Box::new(AtHome(tally))
        }
    }

    fn member_cost(&self) -> Budget {
        self.member_cost
    }

    fn serving_cost(&self, member: &Part) -> Result<Budget, Error> {
        ensemble::Runtime::cost(&self.form, member)
    }

    fn blending(&self) -> Blending {
        let usual = match self.form.shared {
            true => Blending::SHARED,
            false => Blending::HOME,
        };
        Blending {
            trusts_scores: !self.skips_unmeasured(),
            ..usual
        }
    }

    fn may_hold_out(&self) -> bool {
        self.may_hold_out
    }

    /// The same model specs have both.
    fn skips_unmeasured(&self) -> bool {
        self.traces_held_out
    }

    fn combiner(&self) -> Box<dyn Combiner> {
        let combiner = ensemble::combiner(self.form.with_own_runners());
        if self.form.shared {
            combiner
        } else {
            Box::new(AtHome(combiner))
        }
    }
}
