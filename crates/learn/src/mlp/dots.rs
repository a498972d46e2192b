//! The sums of a served network's units, in integers.
//!
//! Those are exact, so each processor's own instructions give the same bits.

use pulp::Arch;
use wide::{i8x16, i16x16, i32x8};

/// A unit's weights are padded with zeros to a multiple of this, which a sum takes at once.
pub const STRIDE: usize = 16;

/// So many units are summed side by side. They share the loading of the inputs, and the last additions.
pub const UNITS: usize = 8;

/// The sums of [`UNITS`] units, whose signed `weights` lie one unit after another.
// Inlined, so that it is compiled anew for each instruction set.
#[inline(always)]
pub fn dots(arch: Arch, weights: &[u8], inputs: &[i16]) -> [i32; UNITS] {
    let (weights, inputs) = (weights.as_chunks().0, inputs.as_chunks().0);
    let mut units: [&[[u8; STRIDE]]; UNITS] = [&[]; UNITS];
    for (number, unit) in units.iter_mut().enumerate() {
        *unit = &weights[number * inputs.len()..][..inputs.len()];
    }
    #[cfg(target_arch = "x86_64")]
    if let Some(simd) = crate::vectors::avx2_of(arch) {
        return with_avx2(simd, &units, inputs);
    }
    _ = arch;
    units.map(|weights| portably(weights, inputs))
}

fn portably(weights: &[[u8; STRIDE]], inputs: &[[i16; STRIDE]]) -> i32 {
    let mut sums = i32x8::ZERO;
    for (weights, inputs) in weights.iter().zip(inputs) {
        let weights = i8x16::new(weights.map(u8::cast_signed));
        sums += i16x16::from_i8x16(weights).dot(i16x16::new(*inputs));
    }
    sums.reduce_add()
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn with_avx2(
    pulp::x86::V3 { avx2, .. }: pulp::x86::V3,
    units: &[&[[u8; STRIDE]]; UNITS],
    inputs: &[[i16; STRIDE]],
) -> [i32; UNITS] {
    use pulp::bytemuck::{Zeroable, cast};

    let mut sums = [Zeroable::zeroed(); UNITS];
    for (index, &inputs) in inputs.iter().enumerate() {
        for unit in 0..UNITS {
            let weights = avx2._mm256_cvtepi8_epi16(cast(units[unit][index]));
            let terms = avx2._mm256_madd_epi16(weights, cast(inputs));
            sums[unit] = avx2._mm256_add_epi32(sums[unit], terms);
        }
    }
    // Each round adds neighbouring lanes, and so packs two vectors into one.
    for vectors in [4, 2] {
        for to in 0..vectors {
            sums[to] = avx2._mm256_hadd_epi32(sums[2 * to], sums[2 * to + 1]);
        }
    }
    let low = avx2._mm256_permute2x128_si256::<0x20>(sums[0], sums[1]);
    let high = avx2._mm256_permute2x128_si256::<0x31>(sums[0], sums[1]);
    cast(avx2._mm256_add_epi32(low, high))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::vectors::{every_arch, vectorised};

    proptest! {
        #[test]
        fn every_instruction_set_gives_the_exact_sums(
            (weights, inputs) in (1..20_usize).prop_flat_map(|strides| (
                prop::collection::vec(any::<u8>(), UNITS * STRIDE * strides),
                prop::collection::vec(-6144..=6144_i16, STRIDE * strides),
            ))
        ) {
            let term = |(weight, &input): (&u8, &i16)| i32::from(weight.cast_signed()) * i32::from(input);
            let sum = |unit: &[u8]| unit.iter().zip(&inputs).map(term).sum::<i32>();
            let exact = Vec::from_iter(weights.chunks(inputs.len()).map(sum));
            for arch in every_arch() {
                let sums = vectorised(arch, || dots(arch, &weights, &inputs));
                prop_assert_eq!(&sums[..], &exact, "{:?}", arch);
            }
        }
    }
}
