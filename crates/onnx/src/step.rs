//! The arithmetic. Every sum runs in the order written, and every function comes from `libm`.

use std::f32::consts::FRAC_1_SQRT_2;
use std::ops::Range;

/// Where a row lies in a network's memory.
pub type Row = Range<usize>;

/// Makes one row from earlier ones.
pub enum Step {
    /// Multiplies by a matrix, stored one output's weights after another.
    Dense(Row, Vec<f32>),
    /// Applies a function, which is also given the operator's `alpha`.
    Map(Row, Unary, f32),
    /// Combines two rows of one length, or a row and a single number.
    Zip(Row, Row, Binary),
    /// Shifts and scales to mean 0 and variance 1, given what to add to the variance.
    Standardise(Row, f32),
    Softmax(Row),
    Concatenate(Vec<Row>),
}

pub type Unary = fn(f32, f32) -> f32;
pub type Binary = fn(f32, f32) -> f32;

/// An operator that maps each number alone, and its default `alpha`.
pub fn unary(operator: &str) -> Option<(Unary, f32)> {
    Some(match operator {
        "Abs" => (|x, _| x.abs(), 0.0),
        "Elu" => (
            |x, alpha| if x < 0.0 { alpha * libm::expm1f(x) } else { x },
            1.0,
        ),
        "Erf" => (|x, _| libm::erff(x), 0.0),
        "Exp" => (|x, _| libm::expf(x), 0.0),
        "Gelu" => (|x, _| 0.5 * x * (1.0 + libm::erff(x * FRAC_1_SQRT_2)), 0.0),
        "LeakyRelu" => (|x, alpha| if x < 0.0 { alpha * x } else { x }, 0.01),
        "Neg" => (|x, _| -x, 0.0),
        "Relu" => (|x, _| larger(x, 0.0), 0.0),
        "Sigmoid" => (|x, _| 1.0 / (1.0 + libm::expf(-x)), 0.0),
        "Softplus" => (
            |x, _| larger(x, 0.0) + libm::log1pf(libm::expf(-x.abs())),
            0.0,
        ),
        "Sqrt" => (|x, _| x.sqrt(), 0.0),
        "Tanh" => (|x, _| libm::tanhf(x), 0.0),
        _ => return None,
    })
}

/// An operator that combines two numbers.
pub fn binary(operator: &str) -> Option<Binary> {
    Some(match operator {
        "Add" => |a, b| a + b,
        "Div" => |a, b| a / b,
        "Mul" => |a, b| a * b,
        "PRelu" => |x, slope| if x < 0.0 { slope * x } else { x },
        "Pow" => libm::powf,
        "Sub" => |a, b| a - b,
        _ => return None,
    })
}

/// Unlike `f32::max`, picks the same of two zeros on every processor.
pub fn larger(a: f32, b: f32) -> f32 {
    if a < b { b } else { a }
}

/// Making one number counts as this many multiply-adds, since those of a layer are vectorised and a
/// call of `pow` or `exp` is not.
const OPERATIONS_PER_NUMBER: usize = 64;

impl Step {
    /// The time that it takes to make a row of this length, counted in multiply-adds.
    pub fn operations(&self, length: usize) -> u64 {
        let products = match self {
            Self::Dense(_, weights) => weights.len(),
            _ => 0,
        };
        (products + OPERATIONS_PER_NUMBER * (length + 1)) as u64
    }

    pub fn heap_bytes(&self) -> usize {
        match self {
            Self::Dense(_, weights) => size_of_val(&weights[..]),
            Self::Concatenate(rows) => size_of_val(&rows[..]),
            _ => 0,
        }
    }

    pub fn run(&self, memory: &[f32], result: &mut [f32]) {
        let at = |row: &Row| &memory[row.clone()];
        match self {
            Self::Dense(row, weights) => {
                fill(
                    result,
                    weights
                        .chunks_exact(row.len())
                        .map(|weights| dot(weights, at(row))),
                );
            }
            Self::Map(row, function, alpha) => {
                fill(result, at(row).iter().map(|&x| function(x, *alpha)))
            }
            Self::Zip(left, right, function) => {
                fill(
                    result,
                    at(left)
                        .iter()
                        .cycle()
                        .zip(at(right).iter().cycle())
                        .map(|(&a, &b)| function(a, b)),
                );
            }
            Self::Standardise(row, epsilon) => {
                let mean = at(row).iter().sum::<f32>() / row.len() as f32;
                let variance =
                    at(row).iter().map(|x| (x - mean) * (x - mean)).sum::<f32>() / row.len() as f32;
                fill(
                    result,
                    at(row)
                        .iter()
                        .map(|x| (x - mean) / (variance + epsilon).sqrt()),
                );
            }
            Self::Softmax(row) => {
                let top = at(row).iter().copied().fold(f32::MIN, larger);
                fill(result, at(row).iter().map(|x| libm::expf(x - top)));
                let sum: f32 = result.iter().sum();
                result.iter_mut().for_each(|share| *share /= sum);
            }
            Self::Concatenate(rows) => fill(result, rows.iter().flat_map(at).copied()),
        }
    }
}

fn fill(result: &mut [f32], values: impl Iterator<Item = f32>) {
    result
        .iter_mut()
        .zip(values)
        .for_each(|(slot, value)| *slot = value);
}

/// Keeps sixteen running sums, which the compiler can vectorise without changing their order.
fn dot(weights: &[f32], row: &[f32]) -> f32 {
    let ((weights, last_weights), (row, last_row)) =
        (weights.as_chunks::<16>(), row.as_chunks::<16>());
    let mut sums = [0.0; 16];
    for (weights, row) in weights.iter().zip(row) {
        sums = std::array::from_fn(|lane| sums[lane] + weights[lane] * row[lane]);
    }
    let last: f32 = last_weights
        .iter()
        .zip(last_row)
        .map(|(weight, x)| weight * x)
        .sum();
    sums.iter().sum::<f32>() + last
}
