//! Serves the shards' ONNX models as an ensemble.

use std::ops::Range;
use std::sync::Arc;

use tamsin_learn::ensemble::{self, Ballot, Runtime, read_member};
use tamsin_learn::features::Features;
use tamsin_learn::{Error, Flaw, Model, Vote};
use tamsin_onnx::Network;
use tamsin_protocol::{Budget, Part};
use tamsin_records::{Row, contain_panic};

use crate::directions;
use crate::export::{self, Export};
use crate::identity::Identity;
use crate::runners::{Runner, Runners};
use crate::session::Session;

/// A long stay gives up its runner after this many rows, so that a prediction never waits for it all.
const TURN_ROWS: usize = 16;

/// One shard's model, ready to run.
pub enum Scorer {
    /// It may come from any hospital, so it runs in our own interpreter, which counts its cost.
    Shared(Network),
    /// It comes from this site's own workers.
    Home(Box<Session>),
}

/// What all the members of one learner have in common.
#[derive(Clone)]
pub struct Form {
    pub features: Arc<Features>,
    pub shared: bool,
    /// Whether they see the inputs that have a direction.
    monotone: bool,
    runners: Arc<Runners>,
}

impl Form {
    pub fn new(learner: &Identity, features: &Arc<Features>) -> Self {
        Self {
            features: Arc::clone(features),
            shared: learner.shared,
            monotone: learner.monotone && !learner.shared,
            runners: Arc::default(),
        }
    }

    /// The same form, for members that are held to a budget of their own.
    pub fn with_own_runners(&self) -> Self {
        Self {
            runners: Arc::default(),
            ..self.clone()
        }
    }

    /// One member's outputs for a stay's rows from `first` on, given the inputs of all its rows.
    pub fn score(&self, scorer: &Scorer, inputs: &[f32], first: usize) -> Vec<f32> {
        let width = self.features.width();
        self.in_turns(first..inputs.len() / width, |runner, rows| {
            scorer.score(runner, inputs, width, rows)
        })
    }

    fn in_turns<T>(
        &self,
        rows: Range<usize>,
        score: impl Fn(&Runner, Range<usize>) -> Vec<T>,
    ) -> Vec<T> {
        let end = rows.end;
        let turn = |first: usize| score(&self.runners.take(), first..end.min(first + TURN_ROWS));
        rows.step_by(TURN_ROWS).flat_map(turn).collect()
    }

    /// Reads the export of the sample, and says what a member like it costs in all.
    pub fn vet(&self, export: &[u8]) -> Result<(Scorer, Budget), Error> {
        let vet = || {
            let cost = self.whole_cost(export)?;
            // The sample is too small to make a sensible model, and its model is never served.
            Ok((self.compare(export)?.0, cost))
        };
        vet().map_err(|why: String| {
            Error::Training(format!("the learner's model cannot be served: {why}"))
        })
    }

    /// Reads an export, and requires that it gives the learner's own risks in the runtime that will
    /// serve it.
    pub fn read(&self, bytes: &[u8]) -> Result<Scorer, String> {
        let (scorer, outputs) = self.compare(bytes)?;
        Export::read(bytes)?.require_telling(&outputs)?;
        Ok(scorer)
    }

    /// What a member with this export costs in all, unless [`Self::read`] would refuse it.
    pub fn examine(&self, bytes: &[u8]) -> Result<Budget, Flaw> {
        let cost = self.whole_cost(bytes).map_err(Flaw::broken)?;
        Budget::WHOLE.spend(cost).map_err(Flaw::broken)?;
        self.read(bytes).map(|_| cost).map_err(|reason| Flaw {
            reason,
            has_no_opinion: Export::read(bytes).is_ok_and(|export| export.has_no_opinion()),
        })
    }

    fn whole_cost(&self, export: &[u8]) -> Result<Budget, String> {
        let serving = self.measure(export)?;
        Ok(match self.shared {
            true => ensemble::shared_cost(export, serving),
            false => serving,
        })
    }

    /// Loads an export that agrees with its learner on the probe, and gives its outputs there.
    fn compare(&self, bytes: &[u8]) -> Result<(Scorer, Vec<f32>), String> {
        let (export, width) = (Export::read(bytes)?, self.features.width());
        let scorer = if self.shared {
            Scorer::Shared(self.network(export.onnx)?)
        } else {
            // The sample and the check have no plan's budget to keep such a model from RTen.
            let affordable = Budget::WHOLE.spend(self.measure(bytes)?);
            affordable.map_err(|overrun| format!("no site could afford it: {overrun}"))?;
            let session = Session::read(export.onnx, width, &self.runners.take())?;
            Scorer::Home(Box::new(session))
        };
        if scorer.window() != export.window {
            return Err(format!(
                "it takes {} hours at once, and the learner's `window` says {}",
                scorer.window(),
                export.window
            ));
        }
        let mut probe = export::probe_for(export.window, &self.features);
        directions::hide(&self.features, self.monotone, &mut probe);
        let outputs = match &scorer {
            Scorer::Home(session) => self.compare_stays(session, &export, &probe)?,
            Scorer::Shared(_) => self.score(&scorer, &probe, 0),
        };
        export.require_own_risks(0, &outputs)?;
        if self.monotone {
            let risks = |rows: &[f32]| match scorer.window() {
                1 => self.score(&scorer, rows, 0),
                // Rows that lie together would be taken for the hours of one stay.
                _ => Vec::from_iter(rows.chunks(width).map(|row| self.score(&scorer, row, 0)[0])),
            };
            directions::refute(&self.features, scorer.window(), risks)?;
        }
        Ok((scorer, outputs))
    }

    /// Compares every position of the window with the learner's own risks. The learner saw each stay
    /// whole, and a site hides the later hours, so a model that looks ahead is refused too: it would
    /// be served otherwise than it was trained.
    fn compare_stays(
        &self,
        session: &Session,
        export: &Export,
        probe: &[f32],
    ) -> Result<Vec<f32>, String> {
        let (window, width) = (session.window, self.features.width());
        let mut outputs = Vec::new();
        for (number, stay) in probe.chunks(window * width).enumerate() {
            let whole = session.score_whole(&self.runners.take(), stay)?;
            export.require_own_risks(number * window, &whole)?;
            // Each of these is a run of the whole window, so a long window is only sampled.
            for row in (0..whole.len() - 1).step_by(window.div_ceil(export::PROBE_ROWS)) {
                let served = session.score(&self.runners.take(), stay, row..row + 1);
                let verdict = export.require_own_risks(number * window + row, &served);
                verdict.or(Err(
                    "an hour's risk depends on later hours: a recurrent layer must not \
                                be bidirectional, and attention needs a causal mask",
                ))?;
            }
            outputs.extend(whole);
        }
        Ok(outputs)
    }

    /// What it takes to serve an export. This never runs the model, and is the same on any machine.
    fn measure(&self, bytes: &[u8]) -> Result<Budget, String> {
        if Export::withheld(bytes).is_some() {
            // It is refused when it is loaded, which leaves its hospital's other members in service.
            return Ok(Budget::relaying(0));
        }
        let (export, size) = (Export::read(bytes)?, bytes.len() as u64);
        let (loaded_bytes, operations) = if self.shared {
            let network = self.network(export.onnx)?;
            (network.memory_bytes(), network.operations())
        } else {
            (size.saturating_add(export.run_bytes), export.operations)
        };
        Ok(Budget {
            relay_bytes: 0,
            memory_bytes: size.saturating_add(loaded_bytes),
            operations,
        })
    }

    fn network(&self, onnx: &[u8]) -> Result<Network, String> {
        contain_panic(|| Network::read(onnx, self.features.width()))
            .ok_or("the interpreter failed on it")?
            .map_err(|why| format!("{why}. Only a feed-forward network can be `shared`"))
    }
}

impl Runtime for Form {
    type Loaded = Arc<Scorer>;

    fn cost(&self, member: &Part) -> Result<Budget, Error> {
        self.measure(read_member(member)?.model)
            .map_err(Error::Unservable)
    }

    fn load(&self, member: &Part) -> Result<Arc<Scorer>, Error> {
        let scorer = self.read(read_member(member)?.model);
        scorer.map(Arc::new).map_err(Error::Unservable)
    }

    fn ensemble(
        &self,
        members: Vec<Arc<Scorer>>,
        ballot: Ballot,
        runs_max: usize,
    ) -> Arc<dyn Model> {
        self.runners.set_limit(runs_max);
        Arc::new(Ensemble {
            form: self.clone(),
            members,
            ballot,
        })
    }
}

impl Scorer {
    /// The outputs for some `rows` of a stay, given its inputs. They are NaN where the model fails.
    fn score(&self, runner: &Runner, inputs: &[f32], width: usize, rows: Range<usize>) -> Vec<f32> {
        match self {
            Self::Shared(network) => {
                let mut scratch = Vec::new();
                let risk = |row: usize| {
                    let run = || network.run(&inputs[row * width..][..width], &mut scratch);
                    contain_panic(run).unwrap_or(f32::NAN)
                };
                rows.map(risk).collect()
            }
            Self::Home(session) => session.score(runner, inputs, rows),
        }
    }

    fn window(&self) -> usize {
        match self {
            Self::Shared(_) => 1,
            Self::Home(session) => session.window,
        }
    }

    fn reads_the_past(&self) -> bool {
        self.window() > 1
    }
}

struct Ensemble {
    form: Form,
    members: Vec<Arc<Scorer>>,
    ballot: Ballot,
}

impl Ensemble {
    fn reads_the_past(&self) -> bool {
        self.members.iter().any(|member| member.reads_the_past())
    }

    fn shown(&self, mut inputs: Vec<f32>) -> Vec<f32> {
        directions::hide(&self.form.features, self.form.monotone, &mut inputs);
        inputs
    }

    /// The risks at the rows of `inputs` from `first` on. A member that gives no probability for one
    /// abstains.
    fn score(&self, inputs: &[f32], first: usize) -> Vec<Vote> {
        let width = self.form.features.width();
        self.form
            .in_turns(first..inputs.len() / width, |runner, rows| {
                let score =
                    |member: usize| self.members[member].score(runner, inputs, width, rows.clone());
                self.ballot.count(rows.len(), score)
            })
    }

    /// The risks at a stay's rows from `first` on, by members that read the past. As in training,
    /// the past is the hours with a measurement.
    fn score_sequence(&self, stay: &[Row], first: usize) -> Vec<Vote> {
        let width = self.form.features.width();
        let all = self.shown(self.form.features.all(stay));
        let (mut sequence, mut votes) = (Vec::new(), Vec::new());
        for (place, (row, inputs)) in stay.iter().zip(all.chunks(width)).enumerate() {
            let past = sequence.len();
            sequence.extend(inputs);
            if place >= first {
                votes.extend(self.score(&sequence, past / width));
            }
            if !row.is_measured() {
                sequence.truncate(past);
            }
        }
        votes
    }
}

impl Model for Ensemble {
    fn risk(&self, stay: &[Row]) -> f64 {
        self.vote(stay).risk
    }

    fn risks(&self, stay: &[Row]) -> Vec<f64> {
        self.votes(stay).iter().map(|vote| vote.risk).collect()
    }

    fn vote(&self, stay: &[Row]) -> Vote {
        if self.reads_the_past() {
            self.score_sequence(stay, stay.len() - 1)[0]
        } else {
            self.score(&self.shown(self.form.features.last(stay)), 0)[0]
        }
    }

    fn votes(&self, stay: &[Row]) -> Vec<Vote> {
        if self.reads_the_past() {
            self.score_sequence(stay, 0)
        } else {
            self.score(&self.shown(self.form.features.all(stay)), 0)
        }
    }
}
