//! One node's process group.

use std::fs;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process_group};

/// What a node's own process has used since it began.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// Its peak resident memory.
    pub peak_bytes: u64,
    /// Its resident memory now.
    pub resident_bytes: u64,
    /// In user and kernel mode, over all threads.
    pub cpu_seconds: f64,
}

/// A running node and whatever it started. Dropping it is `kill -9`.
pub(super) struct Process {
    node: Child,
    /// Kills the group when its input closes, so that no node outlives us even if we are killed.
    guard: Child,
    pub paused: bool,
}

impl Process {
    pub(super) fn spawn(command: &mut Command) -> io::Result<Self> {
        let mut node = command.process_group(0).spawn()?;
        let mut guard = Command::new("/bin/sh");
        guard.args(["-c", "trap '' HUP TERM; read _; kill -9 0"]).process_group(node.id().cast_signed());
        match guard.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn() {
            Ok(guard) => Ok(Self { node, guard, paused: false }),
            Err(error) => node.kill().and(Err(error)),
        }
    }

    pub(super) fn id(&self) -> u32 {
        self.node.id()
    }

    pub(super) fn signal(&self, signal: Signal) {
        // It fails only if the whole group has already ended.
        _ = kill_process_group(Pid::from_child(&self.node), signal);
    }

    pub(super) fn ended(&mut self) -> Option<ExitStatus> {
        self.node.try_wait().ok().flatten()
    }

    /// Needs Linux's `/proc`.
    pub(super) fn usage(&self) -> Option<Usage> {
        const TICKS_A_SECOND: f64 = 100.0;
        let read = |file| fs::read_to_string(format!("/proc/{}/{file}", self.id())).ok();
        let (status, stat) = (read("status")?, read("stat")?);
        let bytes =
            |key| Some(1024 * status.split_once(key)?.1.split_whitespace().next()?.parse::<u64>().ok()?);
        let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let ticks: f64 = times.filter_map(|field| field.parse::<f64>().ok()).sum();
        Some(Usage {
            peak_bytes: bytes("VmHWM:")?,
            resident_bytes: bytes("VmRSS:")?,
            cpu_seconds: ticks / TICKS_A_SECOND,
        })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        _ = self.node.wait();
        _ = self.guard.wait();
    }
}
