//! The [`Learner`] that hands slices to workers.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use tamsin_learn::features::Features;
use tamsin_learn::{Error, Learner, Merger, Model, Seed, Stop, Tally, ensemble};
use tamsin_protocol::{Contribution, Digest, ModelSpec, Part};
use tamsin_records::Row;

use crate::identity::Identity;
use crate::launch::Launch;
use crate::process::{Audience, Origin, Trained, Worker};
use crate::sample::Sample;
use crate::serving::{Networks, read_network};
use crate::slice::Slice;

const CODE_VERSION: &str = "tamsin worker 1";
const FORMAT: &[u8; 4] = b"wrk1";

/// Until a shard has rows, its `state` is its seed and it has no model, so that empty shards need
/// no worker.
struct Checkpoint<'a> {
    rows: u64,
    state: &'a [u8],
    onnx: &'a [u8],
}

impl<'a> Checkpoint<'a> {
    fn encode(&self) -> Vec<u8> {
        let state_bytes = (self.state.len() as u64).to_le_bytes();
        [
            FORMAT.as_slice(),
            &self.rows.to_le_bytes(),
            &state_bytes,
            self.state,
            self.onnx,
        ]
        .concat()
    }

    fn decode(bytes: &'a [u8]) -> Result<Self, Error> {
        let decode = || {
            let (rows, rest) = bytes.strip_prefix(FORMAT)?.split_first_chunk()?;
            let (state_bytes, rest) = rest.split_first_chunk()?;
            let (state, onnx) = rest.split_at_checked(u64::from_le_bytes(*state_bytes) as usize)?;
            Some(Self {
                rows: u64::from_le_bytes(*rows),
                state,
                onnx,
            })
        };
        decode().ok_or_else(|| Error::Malformed("checkpoint: not format wrk1".into()))
    }

    fn origin(&self) -> Origin<'a> {
        match self.state.try_into() {
            Ok(seed) if self.rows == 0 => Origin::Seed(seed),
            _ => Origin::State(self.state),
        }
    }
}

pub struct WorkerLearner {
    identity: Digest,
    wanted: Identity,
    sample: Sample,
    site_folder: Option<PathBuf>,
    /// At most one for each thread that trains. Starting PyTorch takes seconds, so they are kept.
    idle: Mutex<Vec<Worker>>,
    features: Arc<Features>,
    networks: Networks,
}

impl WorkerLearner {
    pub fn new(spec: &ModelSpec, site_folder: Option<&Path>) -> Result<Self, Error> {
        let features = Arc::new(Features::parse(&spec.features)?);
        Ok(Self {
            identity: Digest::of(CODE_VERSION, &[&spec.name().0]),
            wanted: Identity::in_spec(spec)?,
            sample: Sample::new(&features),
            site_folder: site_folder.map(Path::to_owned),
            idle: Mutex::default(),
            networks: Networks::new(Arc::clone(&features)),
            features,
        })
    }

    fn idle(&self) -> std::sync::MutexGuard<'_, Vec<Worker>> {
        self.idle
            .lock()
            .expect("nothing panics while it holds the list")
    }

    fn worker(&self, stop: &Stop) -> Result<Worker, Error> {
        let running = std::iter::from_fn(|| self.idle().pop())
            .find_map(|mut worker| worker.is_running().then_some(worker));
        if let Some(worker) = running {
            return Ok(worker);
        }
        let installed = self
            .site_folder
            .as_ref()
            .map(|folder| Launch::find(folder, &self.wanted))
            .transpose();
        let launch =
            installed.map_err(|error| Error::Training(error.to_string()))?.flatten().ok_or_else(|| {
                let label = self.wanted.label();
                Error::Training(format!(
                    "this site cannot start the learner {label}; run `tamsin learner install` here, with the model spec's weights and features"
                ))
            })?;
        let (worker, found) = Worker::start_until(&launch, Audience::Site, stop)?;
        self.wanted
            .clone()
            .without_sample()
            .require(&found)
            .map(|()| worker)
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

    fn train_until(
        &self,
        checkpoint: Vec<u8>,
        stays: &[&[Row]],
        seed: Seed,
        stop: &Stop,
    ) -> Result<Vec<u8>, Error> {
        let before = Checkpoint::decode(&checkpoint)?;
        let slice = Slice::new(&self.features, stays);
        if slice.rows == 0 {
            return Ok(checkpoint);
        }
        // On any failure the worker is dropped, so the retry gets a fresh one.
        let mut worker = self.worker(stop)?;
        let Trained { state, onnx } = worker.until(stop, |worker| {
            worker.train(before.origin(), &slice.arrow, seed)
        })?;
        read_network(&onnx, &self.features).map_err(|why| {
            Error::Training(format!("the learner's model cannot be served: {why}"))
        })?;
        // Not just at the start: each slice gets a new learner, which may read its weights afresh.
        let sample = worker.until(stop, |worker| self.sample.digest(worker))?;
        self.wanted
            .require(&self.wanted.clone().with_sample(sample))?;
        self.idle().push(worker);
        Ok(Checkpoint {
            rows: before.rows + slice.rows,
            state: &state,
            onnx: &onnx,
        }
        .encode())
    }

    fn tally(&self) -> Box<dyn Tally> {
        ensemble::tally(|bytes| {
            Checkpoint::decode(bytes).map(|head| ensemble::member(head.rows, head.onnx))
        })
    }

    fn check(&self, contribution: &Contribution) -> Result<(), Error> {
        ensemble::check_weights(contribution)?;
        self.networks.ensemble(&contribution.parts).map(drop)
    }

    fn merger(&self) -> Box<dyn Merger> {
        Box::new(ensemble::Concatenation)
    }

    fn model(&self, parts: &[Part]) -> Result<Arc<dyn Model>, Error> {
        Ok(Arc::new(self.networks.ensemble(parts)?))
    }
}
