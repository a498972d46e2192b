//! Expands an hour's inputs into the terms that the model weighs.

use std::convert::identity;

use pulp::{Arch, Simd, WithSimd};

use super::settings::{Settings, refusal};
use super::triangle;
use crate::Error;
use crate::features::{Direction, Features};
use crate::vectors::{LINE, gather, with_vectors};

/// Terms are whole numbers, and this one stands for 1.
pub(super) const ONE: f32 = 32.0;
/// No term is further from zero than this.
pub(super) const TERM_LIMIT: f32 = 127.0;

/// Bounds a checkpoint at 16 MB, and a solve at about a tenth of a second.
const TERMS_MAX: usize = 2000;
/// The products of more factors than this would be too many terms.
const FACTORS_MAX: usize = 4 * LINE;
const _: () = assert!(triangle::cells(FACTORS_MAX) > TERMS_MAX);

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
    bends: Ramps,
    factors: Ramps,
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

    fn at(&self, inputs: &[f32]) -> f32 {
        let sum: f32 = self.inputs.iter().map(|input| inputs[*input]).sum();
        self.start + self.slope * (sum.clamp(self.ends[0], self.ends[1]) - self.ends[0])
    }
}

/// Ramps that are worked out in vector steps.
struct Ramps {
    /// Each ramp's first input.
    inputs: Vec<u16>,
    /// The ramps that have further inputs, with each of those in order.
    further: Vec<(usize, usize)>,
    /// Zeros fill the last line of each of these.
    lows: Vec<f32>,
    highs: Vec<f32>,
    slopes: Vec<f32>,
    starts: Vec<f32>,
}

impl Ramps {
    fn new(ramps: &[Ramp]) -> Self {
        let field = |of: fn(&Ramp) -> f32| {
            let mut values = Vec::from_iter(ramps.iter().map(of));
            values.resize(ramps.len().next_multiple_of(LINE), 0.0);
            values
        };
        let further = (0..)
            .zip(ramps)
            .flat_map(|(number, ramp)| ramp.inputs[1..].iter().map(move |&input| (number, input)));
        Self {
            inputs: ramps.iter().map(|ramp| ramp.inputs[0] as u16).collect(),
            further: further.collect(),
            lows: field(|ramp| ramp.ends[0]),
            highs: field(|ramp| ramp.ends[1]),
            slopes: field(|ramp| ramp.slope),
            starts: field(|ramp| ramp.start),
        }
    }

    fn count(&self) -> usize {
        self.inputs.len()
    }

    /// Writes `finish` of what [`Ramp::at`] gives for each, and spoils the rest of the last vector.
    #[inline(always)]
    fn write<S: Simd>(
        &self,
        simd: S,
        inputs: &[f32],
        terms: &mut [f32],
        finish: impl Fn(S::f32s) -> S::f32s,
    ) {
        gather(inputs, &self.inputs, terms);
        for &(ramp, input) in &self.further {
            terms[ramp] += inputs[input];
        }
        let terms = vectors::<S>(terms, self.count());
        let (lows, highs) = (S::as_simd_f32s(&self.lows), S::as_simd_f32s(&self.highs));
        let (slopes, starts) = (S::as_simd_f32s(&self.slopes), S::as_simd_f32s(&self.starts));
        let fields = lows.0.iter().zip(highs.0).zip(slopes.0).zip(starts.0);
        for (term, (((&low, &high), &slope), &start)) in terms.iter_mut().zip(fields) {
            let along = simd.sub_f32s(clamp(simd, *term, low, high), low);
            *term = finish(simd.add_f32s(start, simd.mul_f32s(slope, along)));
        }
    }
}

/// The whole vectors that cover the first `count` of `terms`.
#[inline(always)]
fn vectors<S: Simd>(terms: &mut [f32], count: usize) -> &mut [S::f32s] {
    &mut S::as_mut_simd_f32s(terms).0[..count.div_ceil(S::F32_LANES)]
}

/// Processors' own minimum and maximum differ in what they make of zeros.
#[inline(always)]
fn clamp<S: Simd>(simd: S, value: S::f32s, low: S::f32s, high: S::f32s) -> S::f32s {
    let raised = simd.select_f32s(simd.less_than_f32s(value, low), low, value);
    simd.select_f32s(simd.less_than_f32s(high, raised), high, raised)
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
            bends: Ramps::new(&bends),
            factors: Ramps::new(&factors),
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
        terms.resize(self.width() + LINE, 0.0);
        let expansion = Expansion {
            basis: self,
            inputs,
            terms,
        };
        with_vectors(arch, expansion);
        terms.truncate(self.width());
    }
}

/// Each kind of term is written in whole vectors, since the remainders would cost more than those do. The
/// next kind overwrites the excess.
struct Expansion<'a> {
    basis: &'a Basis,
    inputs: &'a [f32],
    terms: &'a mut [f32],
}

impl WithSimd for Expansion<'_> {
    type Output = ();

    #[inline(always)]
    fn with_simd<S: Simd>(self, simd: S) {
        let (Basis { bends, factors, .. }, inputs) = (self.basis, self.inputs);
        self.terms[0] = ONE;
        let terms = &mut self.terms[1..];
        terms[..inputs.len()].copy_from_slice(inputs);
        for term in vectors::<S>(terms, inputs.len()) {
            *term = round(simd, flatten(simd, *term));
        }
        let terms = &mut terms[inputs.len()..];
        bends.write(
            simd,
            inputs,
            terms,
            #[inline(always)]
            |bend| round(simd, bend),
        );

        let (terms, mut values) = (&mut terms[bends.count()..], [0.0; FACTORS_MAX]);
        factors.write(simd, inputs, &mut values, identity);
        for (number, factor) in values[..factors.count()].iter().enumerate() {
            let row = vectors::<S>(&mut terms[triangle::cells(number)..], number + 1);
            let half = simd.splat_f32s(0.5 * factor);
            for (term, &other) in row.iter_mut().zip(S::as_simd_f32s(&values).0) {
                *term = round(simd, simd.mul_f32s(half, other));
            }
        }
    }
}

/// Ever flatter away from normal, since least squares would let extreme values dominate. The input appears
/// once in the magnitude, so not even rounding can reverse a direction.
#[inline(always)]
fn flatten<S: Simd>(simd: S, input: S::f32s) -> S::f32s {
    let distance = simd.add_f32s(simd.splat_f32s(3.0), simd.abs_f32s(input));
    let rest = simd.div_f32s(simd.splat_f32s(13.5), distance);
    let size = simd.sub_f32s(simd.splat_f32s(4.5), rest);
    simd.or_f32s(size, simd.and_f32s(input, simd.splat_f32s(-0.0)))
}

/// The whole-numbered term that stands for a value.
#[inline(always)]
fn round<S: Simd>(simd: S, value: S::f32s) -> S::f32s {
    let (low, high) = (simd.splat_f32s(-TERM_LIMIT), simd.splat_f32s(TERM_LIMIT));
    let term = clamp(simd, simd.mul_f32s(value, simd.splat_f32s(ONE)), low, high);
    let rounder = simd.splat_f32s(ROUNDER);
    simd.sub_f32s(simd.add_f32s(term, rounder), rounder)
}
