//! Turns a stay into one vector of inputs for each hour, from that stay's own past alone.

mod direction;
mod file;
mod history;
mod made_up;
mod panel;
mod signal;

use std::ops::Range;

use pulp::Arch;
use tamsin_records::{Columns, Row};

pub use self::direction::Direction;
use self::history::{History, Passage, Summary};
use self::panel::Panel;
use self::signal::Signal;
use crate::Error;

/// The features file that ships with Tamsin.
pub const DEFAULT_FEATURES: &str = include_str!("../../features.toml");

/// No input is further from zero than this, however absurd the record.
pub const INPUT_LIMIT: f32 = 6.0;

const FORMAT: u32 = 1;
const SIGNALS_MAX: usize = 64;

/// One number for each signal. Keeping each summary in its own array lets an hour pass in vector
/// steps.
type Lanes = [f32; SIGNALS_MAX];

/// A checked features file.
pub struct Features {
    columns: Columns,
    signals: Vec<Signal>,
    inputs: Vec<Input>,
    /// Where each input lies in a table of all summaries of all signals.
    places: Vec<u16>,
    panel: Panel,
    one_hour: Passage,
    arch: Arch,
}

struct Input {
    name: String,
    signal: usize,
    summary: Summary,
    direction: Direction,
}

impl Features {
    /// Reads the text of a features file.
    pub fn parse(text: &str) -> Result<Self, Error> {
        let refuse = |why: String| Error::ModelSpec(format!("features file: {why}"));
        let file: file::File = toml::from_str(text).map_err(|error| refuse(error.to_string()))?;
        if file.format != FORMAT {
            return Err(refuse(format!(
                "format {} is unknown; this release reads {FORMAT}",
                file.format
            )));
        }
        if file.signal.len() > SIGNALS_MAX {
            return Err(refuse(format!(
                "it may declare at most {SIGNALS_MAX} signals"
            )));
        }
        let columns = Columns::with_further(&file.columns);
        let mut features = Self {
            columns: columns.map_err(|error| refuse(error.to_string()))?,
            signals: Vec::new(),
            inputs: Vec::new(),
            places: Vec::new(),
            panel: Panel::new(&[]),
            one_hour: Passage::of(1),
            arch: Arch::new(),
        };
        for declared in &file.signal {
            features
                .declare(declared, &file.signal)
                .map_err(|why| refuse(format!("signal {:?}: {why}", declared.name)))?;
        }
        if features.inputs.is_empty() {
            return Err(refuse("it declares no summaries".into()));
        }
        features.panel = Panel::new(&features.signals);
        Ok(features.placed())
    }

    fn placed(mut self) -> Self {
        let place = |input: &Input| (input.summary as usize * SIGNALS_MAX + input.signal) as u16;
        self.places = self.inputs.iter().map(place).collect();
        self
    }

    fn declare(
        &mut self,
        declared: &file::Declaration,
        all: &[file::Declaration],
    ) -> Result<(), String> {
        let signal = self.signals.len();
        self.signals
            .push(Signal::new(declared, &self.columns, &self.signals, all)?);
        for name in &declared.summaries {
            let summary =
                Summary::named(name).ok_or_else(|| format!("no summary is named {name:?}"))?;
            self.inputs.push(Input {
                name: format!("{}.{name}", declared.name),
                signal,
                summary,
                direction: summary.direction(self.signals[signal].direction),
            });
        }
        Ok(())
    }

    /// The further columns that it declares.
    pub fn further_columns(&self) -> Vec<String> {
        self.columns.further()
    }

    /// Refuses a federation whose records have other columns where these features would look.
    pub fn require_columns(&self, founded_with: &[String]) -> Result<(), Error> {
        if founded_with.starts_with(&self.further_columns()) {
            return Ok(());
        }
        Err(Error::ModelSpec(format!(
            "features file: this federation was founded with `columns = {founded_with:?}`, which \
             cannot change"
        )))
    }

    /// How many inputs an hour has.
    pub fn width(&self) -> usize {
        self.inputs.len()
    }

    /// The inputs' names in order, such as `HR.last`.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.inputs.iter().map(|input| input.name.as_str())
    }

    /// For each input in order, which way a model may respond to it. For LightGBM these are the
    /// `monotone_constraints`, with the [`Direction::Level`] inputs left out.
    pub fn directions(&self) -> impl Iterator<Item = Direction> {
        self.inputs.iter().map(|input| input.direction)
    }

    /// Leaves out every input that has a direction. That is how a learner which cannot be
    /// constrained keeps the directions.
    #[must_use]
    pub fn undirected(mut self) -> Self {
        self.inputs
            .retain(|input| input.direction == Direction::Free);
        self.placed()
    }

    /// Which inputs tell when and how often things were measured, and nothing of their values.
    pub fn habits(&self) -> impl Iterator<Item = usize> {
        (0..self.width()).filter(|input| self.inputs[*input].summary.is_habit())
    }

    /// Each signal's name, and which inputs summarise it.
    pub fn signals(&self) -> impl Iterator<Item = (&str, Range<usize>)> {
        let start = |signal| self.inputs.partition_point(|input| input.signal < signal);
        let numbered = self.signals.iter().enumerate();
        numbered
            .map(move |(number, signal)| (signal.name.as_str(), start(number)..start(number + 1)))
    }

    /// Where `value`, in the unit of this input's signal, lies on the input's scale.
    pub fn scale(&self, input: usize, value: f32) -> f32 {
        self.signals[self.inputs[input].signal].scale(value)
    }

    /// The inputs at the stay's last row.
    pub fn last(&self, stay: &[Row]) -> Vec<f32> {
        let (mut history, mut inputs) = (History::new(self), vec![0.0; self.width()]);
        if let Some((last, earlier)) = stay.split_last() {
            earlier.iter().for_each(|row| history.push(row));
            history.push_and_write(last, &mut inputs);
        }
        inputs
    }

    /// The inputs at every row of the stay, one row after another.
    pub fn all(&self, stay: &[Row]) -> Vec<f32> {
        let mut all = Vec::with_capacity(stay.len() * self.width());
        self.each(stay, |_, inputs| all.extend(inputs));
        all
    }

    /// Calls `visit` with each row of the stay and the inputs at that row.
    pub fn each(&self, stay: &[Row], mut visit: impl FnMut(&Row, &[f32])) {
        let (mut history, mut inputs) = (History::new(self), vec![0.0; self.width()]);
        for row in stay {
            history.push_and_write(row, &mut inputs);
            visit(row, &inputs);
        }
    }

    /// The same for the rows that a learner trains on: those with a measurement. So it learns the
    /// same from a source that leaves the other hours out.
    pub fn each_example(&self, stay: &[Row], mut visit: impl FnMut(&Row, &[f32])) {
        self.each_chosen_example(stay, Some, &mut visit);
    }

    /// The same for only those of them of which `choose` makes something. The others cost less.
    pub fn each_chosen_example<'a, T>(
        &self,
        stay: &'a [Row],
        mut choose: impl FnMut(&'a Row) -> Option<T>,
        mut visit: impl FnMut(T, &[f32]),
    ) {
        let (mut history, mut inputs) = (History::new(self), vec![0.0; self.width()]);
        for row in stay {
            match row.is_measured().then(|| choose(row)).flatten() {
                Some(chosen) => {
                    history.push_and_write(row, &mut inputs);
                    visit(chosen, &inputs);
                }
                None => history.push(row),
            }
        }
    }
}

#[cfg(test)]
mod tests;
