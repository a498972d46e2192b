//! Runs plain loops with the widest vector instructions that the processor has.

use pulp::Arch;

/// Calls `work`, compiled for `arch`. That changes its speed and never its result.
///
/// Only inlined code is compiled anew, so the closure and the functions that it calls need
/// `#[inline(always)]`. [`Arch::dispatch`] alone would call most closures through a wrapper that is
/// not inlined, which the `FnOnce` bound here prevents.
#[inline(always)]
pub(crate) fn vectorised<T>(arch: Arch, work: impl FnOnce() -> T) -> T {
    arch.dispatch(work)
}
