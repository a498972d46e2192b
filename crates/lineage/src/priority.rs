//! How bulk training shares a processor with predictions.

/// About a tenth of the share of a serving thread. Any lower, and a busy machine could starve an erasure.
const NICENESS: i32 = 10;

/// Since Linux 6.12, a thread that wakes interrupts one with a longer time slice at once, instead of at
/// the end of that slice. Asking for a long one therefore shortens others' waits, and costs no share.
const SLICE_NS: u64 = 20_000_000;

/// Makes the calling thread give way to predictions, for the rest of its life.
#[allow(unsafe_code, reason = "no safe wrapper offers this system call")]
pub(crate) fn give_way() {
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: NICENESS,
        sched_priority: 0,
        sched_runtime: SLICE_NS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel reads `size` bytes of `attributes`, and keeps no pointer to them.
    // It refuses only a thread that is nicer already, which then stays so.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}
