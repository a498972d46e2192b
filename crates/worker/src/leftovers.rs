//! Ends the workers that a site's earlier processes left on this machine.
//!
//! A worker ends itself when its site hangs up, but a frozen wrapper never passes the hang-up on.
//! So a site carries a *mark* in `RLIMIT_RSS`, which Linux does not enforce. All that the site starts
//! inherits the mark, even through `setsid` or `env -i`, and python/src/tamsin/confinement.py puts 32
//! bits of it in the number of each scratch folder.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use rustix::io::Errno;
use rustix::process::{
    Pid, PidfdFlags, Resource, Rlimit, Signal, geteuid, getpid, pidfd_open, pidfd_send_signal,
    setrlimit,
};
use tamsin_protocol::Digest;

const PATIENCE: Duration = Duration::from_secs(60);

/// Returns once the site's earlier workers and their scratch folders are gone, and marks this
/// process in turn. The caller must know that no other process is running this site.
///
/// The mark depends on both `folder` and `key`: a copy of a site has the same key, and sites in two
/// containers may have the same folder.
pub fn end_earlier_workers(folder: &Path, key: &[u8]) -> io::Result<()> {
    let folder = folder.canonicalize()?;
    let identity = [folder.as_os_str().as_encoded_bytes(), key];
    let [a, b, c, d, e, f, g, ..] = Digest::of("tamsin site mark 1", &identity).0;
    // No machine has this much memory, and Python can still read the number as a signed one.
    let mark = u64::from_be_bytes([0x20, a, b, c, d, e, f, g]);

    let deadline = Instant::now() + PATIENCE;
    while let Err(error) = kill_marked(mark).and_then(|()| remove_scratch(mark)) {
        if Instant::now() > deadline {
            return Err(error);
        }
        thread::sleep(Duration::from_millis(10));
    }
    let limit = Rlimit {
        current: Some(mark),
        maximum: Some(mark),
    };
    if let Err(error) = setrlimit(Resource::Rss, limit) {
        tracing::warn!(%error, "RLIMIT_RSS is lowered, so no restart can end this site's frozen workers");
    }
    Ok(())
}

/// Signals every process that has the mark. Fails if any of them still had memory.
fn kill_marked(mark: u64) -> io::Result<()> {
    let mut outcome = Ok(());
    for entry in fs::read_dir("/proc")? {
        let number = entry?.file_name().to_string_lossy().parse().ok();
        let Some(process) = number.and_then(Pid::from_raw) else {
            continue;
        };
        if process == getpid() || !is_marked(process, mark) {
            continue;
        }
        // The mark is read again with the pidfd open, so a reused process id is never signalled.
        let killed = pidfd_open(process, PidfdFlags::empty()).and_then(|handle| {
            if is_marked(process, mark) {
                pidfd_send_signal(handle, Signal::KILL)?;
            }
            Ok(())
        });
        let id = process.as_raw_pid();
        if killed == Err(Errno::PERM) {
            tracing::warn!(id, "cannot end an earlier worker that runs as another user");
        } else if read(process, "status").contains("\nVmRSS:") {
            outcome = Err(io::Error::other(format!("process {id} does not end")));
        }
    }
    outcome
}

fn is_marked(process: Pid, mark: u64) -> bool {
    let limits = read(process, "limits");
    let hard_limit = limits.lines().find_map(|line| {
        line.strip_prefix("Max resident set")?
            .split_whitespace()
            .nth(1)
    });
    hard_limit.is_some_and(|limit| limit.parse() == Ok(mark))
}

/// Empty if the process has gone.
fn read(process: Pid, file: &str) -> String {
    let bytes = fs::read(format!("/proc/{}/{file}", process.as_raw_pid()));
    String::from_utf8_lossy(&bytes.unwrap_or_default()).into_owned()
}

fn remove_scratch(mark: u64) -> io::Result<()> {
    let entries = match fs::read_dir("/dev/shm") {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        entries => entries?,
    };
    for entry in entries {
        let entry = entry?;
        if !is_sites_scratch(&entry.file_name().to_string_lossy(), mark) {
            continue;
        }
        // Any user can make a file of this name, and must not keep the site from starting.
        let metadata = entry.metadata()?;
        if metadata.is_dir() && metadata.uid() == geteuid().as_raw() {
            open_up(entry.path())?;
            fs::remove_dir_all(entry.path())?;
        }
    }
    Ok(())
}

/// A folder's number is a set bit, the low 32 bits of its site's mark, and 29 random bits.
fn is_sites_scratch(name: &str, mark: u64) -> bool {
    name.strip_prefix("tamsin-scratch-")
        .and_then(|number| number.parse::<u64>().ok())
        .is_some_and(|number| number >> 29 == (1 << 32) | (mark & 0xFFFF_FFFF))
}

/// Lets even the folders that a learner has made unreadable be emptied. Follows no link.
fn open_up(folder: PathBuf) -> io::Result<()> {
    fs::set_permissions(&folder, Permissions::from_mode(0o700))?;
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            open_up(entry.path())?;
        }
    }
    Ok(())
}
