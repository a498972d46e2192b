//! Expands an hour's inputs into the terms that the model weighs.

use pulp::Arch;

use super::settings::{Settings, refusal};
use super::triangle;
use crate::Error;
use crate::features::{Direction, Features};
use crate::vectors::vectorised;

/// Terms are whole numbers, and this one stands for 1.
pub(super) const ONE: f32 = 32.0;
/// No term is further from zero than this.
pub(super) const TERM_LIMIT: f32 = 127.0;

/// Bounds a checkpoint at 16 MB, and a solve at about a tenth of a second.
const TERMS_MAX: usize = 2000;

// A hospital shares at most two bytes for each term, and a few short headers.
const _: () = assert!(2 * TERMS_MAX as u64 + 1024 <= tamsin_protocol::Budget::BASE_BYTES);
/// Adding this to a small float rounds it to a whole number, which the float's low bits then spell.
const ROUNDER: f32 = 1.5 * (1 << 23) as f32;

/// A term as an integer. Unlike a cast, this is cheap in a vector register.
#[inline(always)]
pub(super) fn whole(term: f32) -> i8 {
    (term + ROUNDER).to_bits() as i8
}

/// The terms in order: a constant, each input, each bend's ramps, and each product of two factors.
pub(super) struct Basis {
    bends: Bends,
    factors: Vec<Ramp>,
    directions: Vec<Direction>,
}

/// A straight line in the sum of some inputs, level beyond both its ends.
struct Ramp {
    inputs: Vec<usize>,
    ends: [f32; 2],
    slope: f32,
    start: f32,
    direction: Direction,
}

impl Ramp {
    fn new(
        features: &Features,
        of: &[String],
        own_unit: bool,
        span: [f32; 2],
        onto: [f32; 2],
    ) -> Result<Self, Error> {
        let find = |name: &String| {
            let found = features.names().position(|input| input == name);
            found.ok_or_else(|| refusal(format!("the features file has no input {name:?}")))
        };
        let inputs = of.iter().map(find).collect::<Result<Vec<_>, _>>()?;
        let scale = |end, input| {
            if own_unit {
                features.scale(input, end)
            } else {
                end
            }
        };
        let ends: [f32; 2] = span.map(|end| inputs.iter().map(|input| scale(end, *input)).sum());
        let slope = (onto[1] - onto[0]) / (ends[1] - ends[0]);
        if !(ends[0] < ends[1]
            && slope.is_finite()
            && ends.iter().chain(&onto).all(|end| end.abs() < 1e6))
        {
            return Err(refusal(format!("{span:?} is not a rising span of {of:?}")));
        }
        let directions: Vec<_> = features.directions().collect();
        let of_sum = inputs.iter().map(|input| directions[*input]);
        Ok(Self {
            direction: of_sum
                .fold(Direction::Free, Direction::and)
                .times([slope; 2]),
            inputs,
            ends,
            slope,
            start: onto[0],
        })
    }

    /// Its values at both ends.
    fn range(&self) -> [f32; 2] {
        [
            self.start,
            self.start + self.slope * (self.ends[1] - self.ends[0]),
        ]
    }

    /// The direction of its product with another.
    fn direction_times(&self, other: &Self) -> Direction {
        (self.direction.times(other.range())).and(other.direction.times(self.range()))
    }

    #[inline(always)]
    fn at(&self, inputs: &[f32]) -> f32 {
        let sum: f32 = self.inputs.iter().map(|input| inputs[*input]).sum();
        self.start + self.slope * (sum.clamp(self.ends[0], self.ends[1]) - self.ends[0])
    }
}

/// Ramps of one input each. Every field has an array of its own, so that they are worked out in
/// vector steps.
struct Bends {
    inputs: Vec<usize>,
    lows: Vec<f32>,
    highs: Vec<f32>,
    slopes: Vec<f32>,
    starts: Vec<f32>,
}

impl Bends {
    fn new(ramps: &[Ramp]) -> Self {
        Self {
            inputs: ramps.iter().map(|ramp| ramp.inputs[0]).collect(),
            lows: ramps.iter().map(|ramp| ramp.ends[0]).collect(),
            highs: ramps.iter().map(|ramp| ramp.ends[1]).collect(),
            slopes: ramps.iter().map(|ramp| ramp.slope).collect(),
            starts: ramps.iter().map(|ramp| ramp.start).collect(),
        }
    }

    /// Writes what [`Ramp::at`] gives for each.
    #[inline(always)]
    fn write(&self, inputs: &[f32], terms: &mut [f32]) {
        for (term, input) in terms.iter_mut().zip(&self.inputs) {
            *term = inputs[*input];
        }
        let ends = self.lows.iter().zip(&self.highs);
        let lines = self.slopes.iter().zip(&self.starts);
        for (term, ((&low, &high), (slope, start))) in terms.iter_mut().zip(ends.zip(lines)) {
            // `clamp` would check its bounds each time, one lane after another.
            let raised = if *term < low { low } else { *term };
            let within = if raised > high { high } else { raised };
            *term = start + slope * (within - low);
        }
    }
}

impl Basis {
    pub fn new(features: &Features, settings: &Settings) -> Result<Self, Error> {
        let normal = vec![0.0; features.width()];
        let mut bends = Vec::new();
        for bend in &settings.bend {
            for input in bend.inputs.chunks(1) {
                for span in bend.knots.array_windows() {
                    let mut ramp =
                        Ramp::new(features, input, bend.own_unit, *span, [0.0, bend.height])?;
                    // Terms that are zero for a normal value give least away, and stay clear of the
                    // limit.
                    ramp.start -= ramp.at(&normal);
                    bends.push(ramp);
                }
            }
        }
        let factors = settings.factor.values();
        let factors = factors.map(|factor| {
            Ramp::new(
                features,
                &factor.of,
                factor.own_unit,
                factor.span,
                factor.onto,
            )
        });
        let factors = factors.collect::<Result<Vec<_>, _>>()?;
        let mut directions = vec![Direction::Free];
        directions.extend(features.directions());
        directions.extend(bends.iter().map(|ramp| ramp.direction));
        for (number, factor) in factors.iter().enumerate() {
            let others = factors[..=number].iter();
            directions.extend(others.map(|other| factor.direction_times(other)));
        }
        let width = directions.len();
        if width > TERMS_MAX {
            return Err(refusal(format!(
                "they make {width} terms, and the most is {TERMS_MAX}"
            )));
        }
        Ok(Self {
            bends: Bends::new(&bends),
            factors,
            directions,
        })
    }

    /// How many terms an hour has.
    pub fn width(&self) -> usize {
        self.directions.len()
    }

    /// For each term, which sign its weight may have.
    pub fn directions(&self) -> &[Direction] {
        &self.directions
    }

    /// Replaces `terms` with those of these inputs.
    pub fn expand(&self, arch: Arch, inputs: &[f32], terms: &mut Vec<f32>) {
        // The factors lie behind the terms until their products are made.
        terms.resize(self.width() + self.factors.len(), 0.0);
        let (all, factors) = terms.split_at_mut(self.width());
        vectorised(
            arch,
            #[inline(always)]
            || self.write(inputs, all, factors),
        );
        terms.truncate(self.width());
    }

    // Inlined, so that it is compiled anew for each instruction set.
    #[inline(always)]
    fn write(&self, inputs: &[f32], terms: &mut [f32], factors: &mut [f32]) {
        terms[0] = 1.0;
        let (flattened, rest) = terms[1..].split_at_mut(inputs.len());
        let (bends, products) = rest.split_at_mut(self.bends.inputs.len());
        // Ever flatter away from normal, since least squares would let extreme values dominate.
        // The input appears once in the magnitude, so not even rounding can reverse a direction.
        for (term, input) in flattened.iter_mut().zip(inputs) {
            *term = (4.5 - 13.5 / (3.0 + input.abs())).copysign(*input);
        }
        self.bends.write(inputs, bends);
        for (factor, ramp) in factors.iter_mut().zip(&self.factors) {
            *factor = ramp.at(inputs);
        }
        for (number, factor) in factors.iter().enumerate() {
            for (term, other) in products[triangle::row(number)].iter_mut().zip(&*factors) {
                *term = 0.5 * factor * other;
            }
        }
        for term in terms {
            *term = ((*term * ONE).clamp(-TERM_LIMIT, TERM_LIMIT) + ROUNDER) - ROUNDER;
        }
    }
}
