//! Lets large requests run together only while the machine has memory for them all.
//!
//! Each lane is bounded, but the bounds add up to more than a small machine has. So a request is
//! promised the most that it may come to use. What the others use already is counted twice, as a
//! promise and as memory that is gone, which errs towards waiting.

use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

/// Promises up to this much in all are made without a look at the machine. Beside them a request
/// counts as alone, and must leave them their memory.
const NEGLIGIBLE_BYTES: usize = 64 << 20;
/// A promise is made at once if this many like it would fit.
const SMALL_PROMISES: usize = 64;
/// Nothing announces that memory has become free, so a waiting request looks this often.
const LOOK_PERIOD: Duration = Duration::from_millis(50);

/// The memory of this process, which all its lanes share.
pub static MEMORY: Memory = Memory::new(spare_bytes);

pub struct Memory {
    promised_bytes: Mutex<usize>,
    /// Is told how many of the addresses that count against the process can be used again.
    spare_bytes: fn(usize) -> usize,
}

impl Memory {
    pub const fn new(spare_bytes: fn(usize) -> usize) -> Self {
        Self {
            promised_bytes: Mutex::new(0),
            spare_bytes,
        }
    }

    /// The most that one request could take, if it were alone.
    pub fn bytes_for_one(&self) -> usize {
        let reusable_bytes = are_addresses_limited().then(freed_bytes);
        (self.spare_bytes)(reusable_bytes.unwrap_or(0)).saturating_sub(NEGLIGIBLE_BYTES)
    }
}

/// What one request may come to use. It ends when it is dropped.
pub struct Promise {
    memory: &'static Memory,
    /// Changed only under the lock of `memory`.
    bytes: AtomicUsize,
}

impl Promise {
    pub fn new(memory: &'static Memory) -> Self {
        let bytes = AtomicUsize::new(0);
        Self { memory, bytes }
    }

    /// Ends the promise for now. A request does that before it waits, or two could wait for each other.
    pub fn suspend(&self) {
        self.try_resize(0);
    }

    /// Waits until the promise can be of this size.
    pub async fn resize(&self, bytes: usize) {
        while !self.try_resize(bytes) {
            self.suspend();
            tokio::time::sleep(LOOK_PERIOD).await;
        }
    }

    /// A request that is alone has nobody to wait for. [`Memory::bytes_for_one`] bounds it.
    pub fn try_resize(&self, bytes: usize) -> bool {
        let promised = self.memory.promised_bytes.lock();
        let mut promised = promised.unwrap_or_else(PoisonError::into_inner);
        let others = *promised - self.bytes.load(Ordering::Relaxed);
        let total = others + bytes;
        let fits = others <= NEGLIGIBLE_BYTES
            || total <= NEGLIGIBLE_BYTES.max(*promised)
            || total.min(SMALL_PROMISES * bytes) <= (self.memory.spare_bytes)(0);
        if fits {
            *promised = total;
            self.bytes.store(bytes, Ordering::Relaxed);
        }
        fits
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        self.suspend();
    }
}

/// Each limit that counts memory which is mapped, even if it was given back, and what it counts.
const OWN_LIMITS: [(&str, &str); 2] = [
    ("Max address space", "VmSize:"),
    ("Max data size", "VmData:"),
];

/// For each version of control groups: what precedes the process's group in `/proc/self/cgroup`,
/// where the groups are, the file with a group's limit, and what counts against that. Cached files
/// do not, since they give way when memory is short.
const GROUP_VERSIONS: [(&str, &str, &str, &str); 2] = [
    (
        ":memory:/",
        "/sys/fs/cgroup/memory",
        "memory.limit_in_bytes",
        "total_rss ",
    ),
    ("0::/", "/sys/fs/cgroup", "memory.max", "anon "),
];

/// Whether the process has one of [`OWN_LIMITS`].
pub fn are_addresses_limited() -> bool {
    let limits = fs::read_to_string("/proc/self/limits").unwrap_or_default();
    (OWN_LIMITS.iter()).any(|(limit, _)| number_after(&limits, limit).is_some())
}

/// Keeps freed memory from being lost to other threads. Call it before any thread is started.
///
/// glibc keeps what a thread has freed for that thread, and by default learns to do so with blocks
/// of up to 32 MiB. So each thread that had once made a large reply would hold its size for good.
/// A limit on addresses counts the small blocks too, so under one all threads share a heap.
#[allow(unsafe_code, reason = "the allocator has no other interface")]
pub fn share_freed_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it takes numbers, and changes only where later allocations are made.
    unsafe {
        const KEPT_BYTES_MAX: i32 = 4 << 20;
        libc::mallopt(libc::M_MMAP_THRESHOLD, KEPT_BYTES_MAX);
        libc::mallopt(libc::M_TRIM_THRESHOLD, KEPT_BYTES_MAX);
        if are_addresses_limited() {
            libc::mallopt(libc::M_ARENA_MAX, 1);
        }
    }
}

/// What the allocator has mapped and does not use. It starts again from zero at 4 GiB.
#[allow(unsafe_code, reason = "the allocator has no other interface")]
fn freed_bytes() -> usize {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: it takes nothing, locks what it reads, and returns numbers.
    return unsafe { libc::mallinfo() }.fordblks as u32 as usize;
    #[cfg(not(all(target_os = "linux", target_env = "gnu")))]
    0
}

/// How much more this process can take, by the machine's memory, by its own limits and by those of
/// its control groups. Whatever the system does not tell counts as endless.
fn spare_bytes(reusable_bytes: usize) -> usize {
    let read = |path: &Path| fs::read_to_string(path).unwrap_or_default();
    let [machine, status, limits, groups] =
        ["meminfo", "self/status", "self/limits", "self/cgroup"]
            .map(|name| read(&Path::new("/proc").join(name)));
    let kilobytes = |text, label| Some(number_after(text, label)? << 10);
    let under_limit = |(limit, used)| {
        Some(
            number_after(&limits, limit)?.saturating_sub(kilobytes(&status, used)?)
                + reusable_bytes,
        )
    };
    let in_groups = GROUP_VERSIONS
        .iter()
        .flat_map(|&(marker, root, limit, used)| {
            let group = groups.lines().find_map(|line| line.split_once(marker));
            let group = Path::new(root).join(group.unwrap_or_default().1);
            let in_group = |group: &Path| {
                let limit: usize = read(&group.join(limit)).trim().parse().ok()?;
                Some(limit.saturating_sub(number_after(&read(&group.join("memory.stat")), used)?))
            };
            Vec::from_iter(group.ancestors().filter_map(in_group))
        });
    let spare = OWN_LIMITS.into_iter().filter_map(under_limit);
    let spare = spare.chain(in_groups);
    let spare = spare.chain(kilobytes(&machine, "MemAvailable:"));
    spare.min().unwrap_or(usize::MAX)
}

/// The first word after `label`, on the line that begins with it, if that is a number.
fn number_after(text: &str, label: &str) -> Option<usize> {
    let rest = text.lines().find_map(|line| line.strip_prefix(label))?;
    rest.split_whitespace().next()?.parse().ok()
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[cfg(test)]
mod tests {
    use std::hint::black_box;

    use super::*;

    #[test]
    fn a_thread_keeps_nothing_of_a_large_reply() {
        const REPLY_BYTES: usize = 30 << 20;
        share_freed_memory();
        let kept_bytes = freed_bytes();
        // The allocator would learn from the first to keep the second.
        for _ in 0..2 {
            drop(black_box(vec![1_u8; REPLY_BYTES]));
        }
        assert!(freed_bytes() < kept_bytes + REPLY_BYTES / 2);
    }
}
