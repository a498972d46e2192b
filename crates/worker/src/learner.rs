//! The [`Learner`] that hands slices to workers.

use std::sync::Arc;

use tamsin_learn::blend::Blending;
use tamsin_learn::features::Features;
use tamsin_learn::{Combiner, Error, Learner, Run, Seed, Tally, ensemble};
use tamsin_protocol::{Digest, ModelSpec};

use crate::checkpoint::Checkpoint;
use crate::home::AtHome;
use crate::identity::Identity;
use crate::pool::{Pool, Workers};
use crate::run::WorkerRun;
use crate::serving::{Form, Networks};

const CODE_VERSION: &str = "tamsin worker 2";

pub struct WorkerLearner {
    identity: Digest,
    member_bytes: u64,
    pool: Arc<Pool>,
    form: Form,
}

impl WorkerLearner {
    pub fn new(spec: &ModelSpec, workers: Workers) -> Result<Self, Error> {
        let features = Arc::new(Features::parse(&spec.features)?);
        let wanted = Identity::in_spec(spec)?;
        let form = Form::new(&wanted, &features);
        let member_bytes = wanted.sample.bytes;
        let pool = Pool::new(wanted, form.clone(), workers);
        // On other hardware it is another learner, whose lineage starts from nothing.
        let bits = [&pool.pinned.hardware, &pool.pinned.digest].map(String::as_bytes);
        Ok(Self {
            identity: Digest::of(CODE_VERSION, &[&spec.name().0, bits[0], bits[1]]),
            member_bytes,
            pool: Arc::new(pool),
            form,
        })
    }
}

impl Learner for WorkerLearner {
    fn identity(&self) -> Digest {
        self.identity
    }

    fn start(&self, seed: Seed) -> Result<Vec<u8>, Error> {
        Ok(Checkpoint {
            rows: 0,
            state: &seed,
            onnx: &[],
        }
        .encode())
    }

    fn run(&self, slices: u32) -> Box<dyn Run> {
        let pool = Arc::clone(&self.pool);
        Box::new(WorkerRun::new(pool, self.form.clone(), slices))
    }

    fn cluster_capacity(&self) -> Option<usize> {
        self.pool.cluster_capacity()
    }

    fn is_crowded_out(&self) -> bool {
        self.pool.is_crowded_out()
    }

    fn tally(&self) -> Box<dyn Tally> {
        let tally = ensemble::tally(|bytes| {
            Checkpoint::decode(bytes).map(|head| ensemble::member(head.rows, head.onnx))
        });
        if self.form.shared {
            tally
        } else {
            Box::new(AtHome(tally))
        }
    }

    fn shared_bytes(&self, shards: u32) -> u64 {
        let sharing = if self.form.shared { shards } else { 0 };
        ensemble::shared_bytes(sharing, self.member_bytes)
    }

    fn blending(&self) -> Blending {
        if self.form.shared {
            Blending::SHARED
        } else {
            Blending::HOME
        }
    }

    fn combiner(&self) -> Box<dyn Combiner> {
        let networks = Networks::new(self.form.clone());
        let combiner = ensemble::combiner(move |parts, ballot| {
            Ok(Arc::new(networks.ensemble(parts, ballot)?))
        });
        if self.form.shared {
            combiner
        } else {
            Box::new(AtHome(combiner))
        }
    }
}
