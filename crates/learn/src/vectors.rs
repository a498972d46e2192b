//! Runs plain loops with the widest vector instructions that the processor has.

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
