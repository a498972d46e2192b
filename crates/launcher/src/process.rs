//! One node's process group.

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process, kill_process_group};

/// A running node and whatever it started. Dropping it is `kill -9`.
pub(super) struct Process {
    node: Child,
    /// Kills the group when its input closes, so that no node outlives us even if we are killed.
    guard: Child,
}

impl Process {
    pub(super) fn spawn(command: &mut Command) -> io::Result<Self> {
        let mut node = command.process_group(0).spawn()?;
        let mut guard = Command::new("/bin/sh");
        guard
            .args(["-c", "trap '' HUP TERM; read _; kill -9 0"])
            .process_group(node.id().cast_signed());
        match guard
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
        {
            Ok(guard) => Ok(Self { node, guard }),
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

    /// Only the node is asked, and it stops whatever it has started.
    pub(super) fn ask_to_stop(&self) {
        _ = kill_process(Pid::from_child(&self.node), Signal::TERM);
    }

    pub(super) fn ended(&mut self) -> Option<ExitStatus> {
        self.node.try_wait().ok().flatten()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        _ = self.node.wait();
        _ = self.guard.wait();
    }
}
