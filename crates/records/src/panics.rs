//! Lets a library's panic fail one piece of work, in programs that abort on every other panic.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread will be caught, so that a panic hook should let it pass.
pub fn panic_is_contained() -> bool {
    IS_CONTAINED.get()
}

/// Runs `work`, and gives nothing if it panics. The panic's message may quote a record, so it is
/// dropped.
pub fn contain_panic<T>(work: impl FnOnce() -> T) -> Option<T> {
    let was_contained = IS_CONTAINED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(was_contained);
    outcome.ok()
}

/// Marks a thread of a library's own pool, whose panics resume in a caller's [`contain_panic`].
pub fn contain_panics_of_this_thread() {
    IS_CONTAINED.set(true);
}
