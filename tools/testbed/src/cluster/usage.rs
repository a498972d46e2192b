//! Memory and processor time, from Linux's `/proc`.

use std::fs;

use crate::processes::children;

/// `/proc` counts in these on every architecture that we build for.
const TICKS_A_SECOND: f64 = 100.0;

/// What a node has used, with what it started: a hub's etcd member, or a site's workers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// The sum of each process's peak resident memory.
    pub peak_bytes: u64,
    /// In user and kernel mode, over all threads.
    pub cpu_seconds: f64,
}

impl Usage {
    /// Of one process alone.
    pub fn of_process(pid: u32) -> Option<Self> {
        let read = |file| fs::read_to_string(format!("/proc/{pid}/{file}")).ok();
        let peak_kib: u64 = read("status")?
            .split_once("VmHWM:")?
            .1
            .split_whitespace()
            .next()?
            .parse()
            .ok()?;
        let stat = read("stat")?;
        let user_and_kernel = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let ticks: f64 = user_and_kernel
            .filter_map(|field| field.parse::<f64>().ok())
            .sum();
        Some(Self {
            peak_bytes: 1024 * peak_kib,
            cpu_seconds: ticks / TICKS_A_SECOND,
        })
    }

    /// Of a process and its living descendants.
    pub(super) fn of_family(pid: u32) -> Option<Self> {
        let children = children(pid).into_iter().filter_map(Self::of_family);
        Some(children.fold(Self::of_process(pid)?, |sum, child| Self {
            peak_bytes: sum.peak_bytes + child.peak_bytes,
            cpu_seconds: sum.cpu_seconds + child.cpu_seconds,
        }))
    }

    /// Of this run and then a `later` one.
    pub(super) fn then(self, later: Self) -> Self {
        Self {
            peak_bytes: self.peak_bytes.max(later.peak_bytes),
            cpu_seconds: self.cpu_seconds + later.cpu_seconds,
        }
    }
}
