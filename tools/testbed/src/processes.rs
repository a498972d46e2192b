//! Processes that are not our own children, from Linux's `/proc`.

use std::fs;

use rustix::process::{Pid, Signal, kill_process};

pub(crate) fn children(parent: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{parent}/task")).into_iter();
    let lists: String = threads
        .flatten()
        .flatten()
        .flat_map(|thread| fs::read_to_string(thread.path().join("children")))
        .collect();
    lists.split_whitespace().flat_map(str::parse).collect()
}

/// A process's children, and then theirs.
pub fn descendants(parent: u32) -> Vec<u32> {
    let children = children(parent);
    let others = children.iter().copied().flat_map(descendants).collect();
    [children, others].concat()
}

/// The living processes of the session that `leader` began.
pub(crate) fn in_session(leader: u32) -> Vec<u32> {
    let member = |entry: fs::DirEntry| {
        let process = entry.file_name().to_str()?.parse().ok()?;
        let stat = fs::read_to_string(entry.path().join("stat")).ok()?;
        let mut fields = stat.rsplit_once(')')?.1.split_whitespace();
        let (state, session) = (fields.next()?, fields.nth(2)?);
        (state != "Z" && session.parse() == Ok(leader)).then_some(process)
    };
    let entries = fs::read_dir("/proc").into_iter().flatten().flatten();
    entries.filter_map(member).collect()
}

/// Whether a process has neither ended nor begun to stop. SIGSTOP is left to one of its threads,
/// and the others work on until that one is given a processor.
pub(crate) fn is_running(process: u32) -> bool {
    let threads = fs::read_dir(format!("/proc/{process}/task")).into_iter();
    let state = |thread: fs::DirEntry| {
        let stat = fs::read_to_string(thread.path().join("stat")).ok()?;
        stat.rsplit_once(')')?.1.trim_start().chars().next()
    };
    let states: String = threads.flatten().flatten().filter_map(state).collect();
    states.contains(['R', 'S', 'D']) && !states.contains('T')
}

/// Signals those of the processes that have not ended.
pub fn signal_all(processes: &[u32], signal: Signal) {
    for &process in processes {
        if let Some(process) = Pid::from_raw(process.cast_signed()) {
            _ = kill_process(process, signal);
        }
    }
}
