//! Runs plain loops with the widest vector instructions that the processor has.

use std::ops::{Deref, DerefMut};

use pulp::{Arch, Scalar128b, WithSimd};

/// Calls `work`, compiled for `arch`. That changes its speed and never its result.
///
/// Only inlined code is compiled anew, so the closure and the functions that it calls need
/// `#[inline(always)]`. [`Arch::dispatch`] alone would call most closures through a wrapper that is
/// not inlined, which the `FnOnce` bound here prevents.
#[inline(always)]
pub(crate) fn vectorised<T>(arch: Arch, work: impl FnOnce() -> T) -> T {
    arch.dispatch(work)
}

/// Runs `work` with the vectors of `arch`. Every processor has them of 128 bits, so those are the least.
#[inline(always)]
pub(crate) fn with_vectors<W: WithSimd>(arch: Arch, work: W) -> W::Output {
    match arch {
        Arch::Scalar => work.with_simd(Scalar128b),
        _ => arch.dispatch(work),
    }
}

/// How many floats a cache line has. No vector has more.
pub(crate) const LINE: usize = 16;

/// The allocator gives so many bytes a mapping of their own, so advice about them ends with them.
const HUGE_PAGES_FROM_BYTES: usize = 32 << 20;

/// Floats that begin at a cache line, so that no vector of them straddles two.
pub(crate) struct Aligned {
    padded: Vec<f32>,
    start: usize,
}

impl Aligned {
    pub fn zeros(count: usize) -> Self {
        let mut padded = vec![0.0; count + LINE];
        if size_of_val(&padded[..]) >= HUGE_PAGES_FROM_BYTES {
            ask_for_huge_pages(&mut padded);
        }
        let start = LINE - padded.as_ptr().addr() / size_of::<f32>() % LINE;
        padded.truncate(start + count);
        Self { padded, start }
    }
}

/// With pages of 4 kB, nearly every record that training draws would need a walk through the page tables.
#[allow(unsafe_code, reason = "the system has no other interface")]
fn ask_for_huge_pages(floats: &mut [f32]) {
    #[cfg(target_os = "linux")]
    {
        let huge_page = (2 << 20) / size_of::<f32>();
        let skipped = huge_page - floats.as_ptr().addr() / size_of::<f32>() % huge_page;
        let rest = &mut floats[skipped..];
        let bytes = size_of_val(&rest[..rest.len() / huge_page * huge_page]);
        // SAFETY: the range lies within the slice, and this advice changes none of its bytes.
        unsafe { libc::madvise(rest.as_mut_ptr().cast(), bytes, libc::MADV_HUGEPAGE) };
    }
    _ = floats;
}

impl Deref for Aligned {
    type Target = [f32];

    #[inline(always)]
    fn deref(&self) -> &[f32] {
        &self.padded[self.start..]
    }
}

impl DerefMut for Aligned {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [f32] {
        &mut self.padded[self.start..]
    }
}

/// Asks the processor to bring a line into its second-level cache, and does not wait for it.
#[inline(always)]
pub(crate) fn prefetch(address: *const f32) {
    #[cfg(target_arch = "x86_64")]
    if let Some(sse) = pulp::core_arch::x86::Sse::try_new() {
        sse._mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T1 }>(address.cast());
    }
    _ = address;
}

/// Fills `into` with the values at `places`.
#[inline(always)]
pub(crate) fn gather(values: &[f32], places: &[u16], into: &mut [f32]) {
    // Eight are read before any is written, which saves most of the loop's own work.
    let (eights, rest) = places.as_chunks::<8>();
    let (into_eights, into_rest) = into[..places.len()].as_chunks_mut::<8>();
    for (into, places) in into_eights.iter_mut().zip(eights) {
        let mut eight = [0.0; 8];
        for lane in 0..8 {
            eight[lane] = values[usize::from(places[lane])];
        }
        *into = eight;
    }
    for (into, &place) in into_rest.iter_mut().zip(rest) {
        *into = values[usize::from(place)];
    }
}

/// Eight rows of eight words as eight columns.
#[inline(always)]
pub(crate) fn transpose(arch: Arch, rows: [&[f32; 8]; 8]) -> [[f32; 8]; 8] {
    #[cfg(target_arch = "x86_64")]
    if let Some(pulp::x86::V3 { avx, .. }) = avx2_of(arch) {
        use pulp::bytemuck::cast;

        let mut columns = [[0.0; 8]; 8];
        for half in 0..2 {
            // Each holds this half of a row, and of the row four further down.
            let mut pairs = [avx._mm256_setzero_ps(); 4];
            for (row, pair) in pairs.iter_mut().enumerate() {
                let upper: [f32; 4] = rows[row].as_chunks().0[half];
                let lower: [f32; 4] = rows[row + 4].as_chunks().0[half];
                *pair = avx._mm256_set_m128(cast(lower), cast(upper));
            }
            let [a, b, c, d] = pairs;
            let lows = [avx._mm256_unpacklo_ps(a, b), avx._mm256_unpacklo_ps(c, d)];
            let highs = [avx._mm256_unpackhi_ps(a, b), avx._mm256_unpackhi_ps(c, d)];
            for (first, [ab, cd]) in [(4 * half, lows), (4 * half + 2, highs)] {
                columns[first] = cast(avx._mm256_shuffle_ps::<0x44>(ab, cd));
                columns[first + 1] = cast(avx._mm256_shuffle_ps::<0xee>(ab, cd));
            }
        }
        return columns;
    }
    _ = arch;
    std::array::from_fn(|column| rows.map(|row| row[column]))
}

/// The instructions up to AVX2, if `arch` has them.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(crate) fn avx2_of(arch: Arch) -> Option<pulp::x86::V3> {
    match arch {
        Arch::V3(simd) => Some(simd),
        Arch::V4(simd) => Some(*simd),
        _ => None,
    }
}

/// Each instruction set that this processor has.
#[cfg(test)]
pub(crate) fn every_arch() -> impl Iterator<Item = Arch> {
    let all = [
        Some(Arch::Scalar),
        #[cfg(target_arch = "x86_64")]
        pulp::x86::V3::try_new().map(Arch::V3),
        Some(Arch::new()),
    ];
    all.into_iter().flatten()
}
