//! Finds out whether a learner is exact, by training the same slices in ways that must agree.

use std::sync::Arc;

use serde::Serialize;
use tamsin_learn::Error;
use tamsin_learn::features::Features;
use tamsin_records::Row;

use crate::identity::Identity;
use crate::launch::Launch;
use crate::process::{Audience, Origin, Step, Trained, Worker};
use crate::sample::Sample;
use crate::serving::Form;
use crate::slice::Slice;

const SLICES: usize = 3;

/// The result of one trial.
#[derive(Debug, Serialize)]
pub struct Finding {
    /// What a sound learner does.
    pub trial: &'static str,
    /// What went wrong, and the usual cause. `None` if nothing did.
    pub fault: Option<String>,
}

/// Runs the trials on `stays`, which must be synthetic, and stops at the first that fails.
///
/// Each trial adds one way to go wrong to those before it, so that the first failure points at its
/// cause.
pub fn check(
    launch: &Launch,
    features: &Arc<Features>,
    stays: &[&[Row]],
) -> Result<(Identity, Vec<Finding>), Error> {
    let shard = |stays: &[&[Row]]| -> Vec<Slice> {
        stays
            .chunks(stays.len().div_ceil(SLICES))
            .map(|stays| Slice::new(features, stays))
            .collect()
    };
    let (ours, others) = stays.split_at(stays.len() / 2);
    let (identity, [mut first, mut second, mut third, mut fourth]) = start_together(launch)?;
    let slices = shard(ours);
    let reference = straight_through(&mut first, &slices, 1)?;
    let trials = Trials {
        form: Form::new(&identity, features),
        probe: features.all(others[0]),
        slices,
        other_slices: shard(others),
        reference,
    };

    type Trial<'a> = &'a mut dyn FnMut() -> Result<Option<String>, Error>;
    let steps: [(_, Trial); 4] = [
        ("exports a model that sites can serve", &mut || {
            Ok(trials.serve())
        }),
        ("trains the same in two processes", &mut || {
            trials.train_again(&mut second)
        }),
        (
            "is not swayed by the shard that the worker trained before",
            &mut || trials.follow_another_shard([&mut first, &mut third]),
        ),
        ("resumes from a checkpoint in a fresh process", &mut || {
            trials.resume(&mut fourth)
        }),
    ];
    let mut findings: Vec<Finding> = Vec::new();
    for (trial, run) in steps {
        if findings.iter().all(|finding| finding.fault.is_none()) {
            findings.push(Finding {
                trial,
                fault: run()?,
            });
        }
    }
    // Last of all, so that the trials found their workers fresh.
    Ok((
        identity.with_sample(Sample::new(features).digest(&mut second)?),
        findings,
    ))
}

/// Starting a worker takes far longer than its trial.
fn start_together<const N: usize>(launch: &Launch) -> Result<(Identity, [Worker; N]), Error> {
    let started = std::thread::scope(|scope| {
        let starting: [_; N] =
            std::array::from_fn(|_| scope.spawn(|| Worker::start(launch, Audience::Author)));
        starting.map(|thread| thread.join().expect("starting a worker never panics"))
    });
    let (workers, mut identities): (Vec<_>, Vec<_>) =
        started.into_iter().collect::<Result<_, _>>()?;
    Ok((
        identities.remove(0),
        workers.try_into().ok().expect("all of them started"),
    ))
}

/// Trains a shard without ever restoring.
fn straight_through(
    worker: &mut Worker,
    slices: &[Slice],
    shard_seed: u8,
) -> Result<Vec<Trained>, Error> {
    worker.forget()?;
    let train = |(index, slice): (usize, &Slice)| {
        let origin = if index == 0 {
            Origin::Seed([shard_seed; 32])
        } else {
            Origin::Memory
        };
        worker.read(slice)?;
        worker.train(step(origin, index))
    };
    slices.iter().enumerate().map(train).collect()
}

fn step(origin: Origin, index: usize) -> Step {
    Step {
        origin,
        seed: [index as u8; 32],
        slice: index as u32,
        slices: SLICES as u32,
    }
}

struct Trials {
    form: Form,
    /// Inputs on which to compare two models.
    probe: Vec<f32>,
    slices: Vec<Slice>,
    other_slices: Vec<Slice>,
    /// What the first worker made of `slices`.
    reference: Vec<Trained>,
}

impl Trials {
    fn serve(&self) -> Option<String> {
        self.reference
            .iter()
            .find_map(|trained| self.form.read(&trained.onnx).err())
    }

    fn train_again(&self, fresh: &mut Worker) -> Result<Option<String>, Error> {
        let again = straight_through(fresh, &self.slices, 1)?;
        Ok(self.compare(
            0,
            &again,
            "Something random is not seeded: derive dropout, shuffling and the first weights from the seeds given",
        ))
    }

    fn resume(&self, fresh: &mut Worker) -> Result<Option<String>, Error> {
        fresh.read(&self.slices[0])?;
        let resume = |index: usize| {
            fresh.read(&self.slices[index])?;
            let state = &self.reference[index - 1].state;
            fresh.train(step(Origin::State(state), index))
        };
        let resumed = (1..self.slices.len())
            .map(resume)
            .collect::<Result<Vec<_>, _>>()?;
        Ok(self.compare(
            1,
            &resumed,
            "Saving and restoring loses something: most often the optimizer's state, a scheduler or a random generator",
        ))
    }

    /// One worker has already trained our shard, and one has not. Some leaks show only in the one,
    /// some in the other.
    fn follow_another_shard(&self, workers: [&mut Worker; 2]) -> Result<Option<String>, Error> {
        let cause = "Something outlives the learner, such as a global or a cache, and carries one shard into another";
        let mut fault = None;
        for worker in workers {
            straight_through(worker, &self.other_slices, 2)?;
            fault = fault.or(self.compare(0, &straight_through(worker, &self.slices, 1)?, cause));
        }
        Ok(fault)
    }

    /// Describes the first difference between `found` and the reference from slice `first` on.
    fn compare(&self, first: usize, found: &[Trained], cause: &str) -> Option<String> {
        let pairs = self.reference[first..].iter().zip(found);
        let (index, (wanted, found)) = (first..)
            .zip(pairs)
            .find(|(_, (wanted, found))| wanted != found)?;
        let same = wanted
            .state
            .iter()
            .zip(&found.state)
            .filter(|(a, b)| a == b)
            .count();
        let total = wanted.state.len().max(found.state.len());
        let model = match self.largest_change(wanted, found) {
            _ if wanted.onnx == found.onnx => "the exported model is the same".into(),
            Some(change) => format!("the exported model's risks differ by up to {change:.1e}"),
            None => "the exported model differs".into(),
        };
        Some(format!(
            "after slice {index}, {} of {total} bytes of the state differ, and {model}. {cause}",
            total - same
        ))
    }

    fn largest_change(&self, one: &Trained, other: &Trained) -> Option<f32> {
        let [one, other] = [one, other].map(|trained| {
            let scorer = self.form.read(&trained.onnx).ok()?;
            Some(scorer.score(&self.probe, self.form.features.width(), 0))
        });
        let changes = one?.into_iter().zip(other?).map(|(a, b)| (a - b).abs());
        changes.reduce(f32::max)
    }
}
