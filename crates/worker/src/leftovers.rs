//! Ends what workers have left on this machine: one lost run, or all of a site's earlier processes.
//!
//! A worker ends itself when its site hangs up, but a frozen wrapper never passes the hang-up on.
//! So a site carries a *mark* in `RLIMIT_RSS`, which Linux does not enforce. All that the site starts
//! inherits the mark, even through `setsid` or `env -i`, and python/src/tamsin/confinement.py puts 32
//! bits of it in the number of each scratch folder. A run's processes carry that number in `RLIMIT_LOCKS`.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{
    Pid, PidfdFlags, Resource, Rlimit, Signal, WaitOptions, geteuid, getpid, getrlimit, pidfd_open,
    pidfd_send_signal, setrlimit, test_kill_process, wait, waitpid,
};
use tamsin_protocol::Digest;

const PATIENCE: Duration = Duration::from_secs(60);
/// The scheduler's thread may be waiting for this, and the sweeper tries again.
const RUN_PATIENCE: Duration = Duration::from_millis(500);

/// A site's mark begins with this. No machine has so much memory, and Python can still read the
/// number as a signed one.
const MARK_BYTE: u8 = 0x20;

const SITE_LIMIT: Limit = (Resource::Rss, "Max resident set");
const RUN_LIMIT: Limit = (Resource::Locks, "Max file locks");
const SCRATCH: &str = "tamsin-scratch-";

/// No setting lets Linux give a process a higher id.
const PROCESS_ID_MAX: i32 = 1 << 22;

/// A limit, and its name in /proc.
type Limit = (Resource, &'static str);
/// A limit, and the number that marks a process as its soft or its hard value.
type Mark = (Limit, u64);

/// Returns once the site's earlier workers and their scratch folders are gone, and marks this
/// process in turn. The caller must know that no other process is running this site, and must
/// not have started any program yet.
///
/// The mark depends on both `folder` and `key`: a copy of a site has the same key, and sites in two
/// containers may have the same folder.
pub fn end_earlier_workers(folder: &Path, key: &[u8]) -> io::Result<()> {
    let folder = folder.canonicalize()?;
    let identity = [folder.as_os_str().as_encoded_bytes(), key];
    let [a, b, c, d, e, f, g, ..] = Digest::of("tamsin site mark 1", &identity).0;
    let mark = u64::from_be_bytes([MARK_BYTE, a, b, c, d, e, f, g]);

    let is_sites = |number| bears_mark(number, mark);
    sweep((SITE_LIMIT, mark), is_sites, PATIENCE)?;
    reap_earlier_children()?;
    let limit = Rlimit {
        current: Some(mark),
        maximum: Some(mark),
    };
    if let Err(error) = setrlimit(Resource::Rss, limit) {
        tracing::warn!(%error, "RLIMIT_RSS is lowered, so no restart can end this site's frozen workers");
    }
    Ok(())
}

/// A site that has started itself again is still the parent of its earlier workers, which may take a moment
/// longer to end than to lose their memory.
fn reap_earlier_children() -> io::Result<()> {
    if matches!(wait(WaitOptions::NOHANG), Err(Errno::CHILD)) {
        return Ok(());
    }
    let is_running = |&it: &Pid| matches!(waitpid(Some(it), WaitOptions::NOHANG), Ok(None));
    for child in processes()?.filter(is_running) {
        thread::Builder::new().spawn(move || waitpid(Some(child), WaitOptions::empty()))?;
    }
    Ok(())
}

/// Whether the run of this number has inherited this process's mark. One that a daemon such as sshd
/// has started has not.
pub(crate) fn has_own_mark(number: u64) -> bool {
    let limit = getrlimit(Resource::Rss).maximum;
    limit.is_some_and(|mark| mark.to_be_bytes()[0] == MARK_BYTE && bears_mark(number, mark))
}

/// A run's number is a set bit, the low 32 bits of its site's mark, and 29 random bits.
fn bears_mark(number: u64, mark: u64) -> bool {
    number >> 29 == (1 << 32) | (mark & 0xFFFF_FFFF)
}

/// Returns once the processes and the scratch folder of the run of this number are gone.
pub(crate) fn end_run(number: u64) -> io::Result<()> {
    sweep((RUN_LIMIT, number), |other| other == number, RUN_PATIENCE)
}

/// Whether the run of this number is seen to have neither a process nor a folder, whoever's it was.
pub(crate) fn is_seen_gone(number: u64) -> io::Result<bool> {
    if may_hide_processes() {
        return Ok(false);
    }
    for process in processes()? {
        let limits = match fs::read_to_string(format!("/proc/{}/limits", process.as_raw_pid())) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => return Ok(false),
            limits => limits.unwrap_or_default(),
        };
        if has_mark(&limits, (RUN_LIMIT, number)) && read(process, "status").contains("\nVmRSS:") {
            return Ok(false);
        }
    }
    Ok(!fs::exists(format!("/dev/shm/{SCRATCH}{number}"))?)
}

/// What `whereabouts` in python/src/tamsin/machine.py would give in this process.
pub(crate) fn boot_and_space() -> io::Result<(String, String)> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let (processes, memory) = (
        fs::metadata("/proc/self/ns/pid")?.ino(),
        fs::metadata("/dev/shm")?.dev(),
    );
    Ok((
        boot.trim().into(),
        format!("{processes}-{memory}-{}", geteuid().as_raw()),
    ))
}

fn sweep(mark: Mark, is_its_folder: impl Fn(u64) -> bool, patience: Duration) -> io::Result<()> {
    let deadline = Instant::now() + patience;
    while let Err(error) = kill_marked(mark).and_then(|()| remove_scratch(&is_its_folder)) {
        if Instant::now() > deadline {
            return Err(error);
        }
        thread::sleep(Duration::from_millis(10));
    }
    Ok(())
}

/// Signals every process that has the mark. Fails if any of them still had memory.
fn kill_marked(mark: Mark) -> io::Result<()> {
    let mut outcome = Ok(());
    for process in processes()? {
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
        } else if may_have_memory(process) {
            outcome = Err(io::Error::other(format!("process {id} does not end")));
        }
    }
    outcome
}

/// Under `hidepid`, /proc hides a process with private memory even from its own user. A worker is one,
/// and so is every copy of it that a learner forks.
fn may_hide_processes() -> bool {
    match fs::read("/proc/self/mountinfo") {
        Ok(mounts) => String::from_utf8_lossy(&mounts).contains("hidepid="),
        Err(_) => true,
    }
}

/// Where /proc may hide some, every possible id is tried, and those of threads are found too.
fn processes() -> io::Result<Box<dyn Iterator<Item = Pid>>> {
    if may_hide_processes() {
        let setting = fs::read_to_string("/proc/sys/kernel/pid_max").unwrap_or_default();
        let ids = 1..=setting.trim().parse().unwrap_or(PROCESS_ID_MAX);
        let exists = |process: &Pid| test_kill_process(*process) != Err(Errno::SRCH);
        return Ok(Box::new(ids.filter_map(Pid::from_raw).filter(exists)));
    }
    let mut all = Vec::new();
    for entry in fs::read_dir("/proc")? {
        let number = entry?.file_name().to_string_lossy().parse().ok();
        all.extend(number.and_then(Pid::from_raw));
    }
    Ok(Box::new(all.into_iter()))
}

fn is_marked(process: Pid, mark: Mark) -> bool {
    match read(process, "limits").as_str() {
        "" => has_mark_though_hidden(process, mark),
        limits => has_mark(limits, mark),
    }
}

#[allow(
    unsafe_code,
    reason = "rustix reads another process's limit only while it sets it"
)]
fn has_mark_though_hidden(process: Pid, ((resource, _), number): Mark) -> bool {
    let mut limit = libc::rlimit64 {
        rlim_cur: 0,
        rlim_max: 0,
    };
    let id = process.as_raw_pid();
    // SAFETY: a null pointer sets no limit, and `limit` is valid during the call.
    let outcome = unsafe { libc::prlimit64(id, resource as _, std::ptr::null(), &mut limit) };
    outcome == 0 && [limit.rlim_cur, limit.rlim_max].contains(&number)
}

fn may_have_memory(process: Pid) -> bool {
    let has_ended = pidfd_open(process, PidfdFlags::empty()).and_then(|handle| {
        let ending = &mut [PollFd::new(&handle, PollFlags::IN)];
        Ok(poll(ending, Some(&Timespec::default()))? > 0)
    });
    // The id of a thread has no handle, and its process is found under its own id.
    if let Ok(true) | Err(Errno::SRCH | Errno::INVAL | Errno::NOENT) = has_ended {
        return false;
    }
    let status = read(process, "status");
    status.is_empty() || status.contains("\nVmRSS:")
}

fn has_mark(limits: &str, ((_, name), number): Mark) -> bool {
    let line = limits.lines().find_map(|line| line.strip_prefix(name));
    let mut soft_and_hard = line.unwrap_or_default().split_whitespace().take(2);
    soft_and_hard.any(|limit| limit.parse() == Ok(number))
}

/// Empty if the process has gone.
fn read(process: Pid, file: &str) -> String {
    let bytes = fs::read(format!("/proc/{}/{file}", process.as_raw_pid()));
    String::from_utf8_lossy(&bytes.unwrap_or_default()).into_owned()
}

fn remove_scratch(is_wanted: impl Fn(u64) -> bool) -> io::Result<()> {
    let entries = match fs::read_dir("/dev/shm") {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        entries => entries?,
    };
    for entry in entries {
        let entry = entry?;
        let name = entry.file_name();
        let number = name.to_str().and_then(|name| name.strip_prefix(SCRATCH));
        if !number
            .and_then(|number| number.parse().ok())
            .is_some_and(&is_wanted)
        {
            continue;
        }
        // Any user can make a file of this name, and must not keep the site from starting.
        let metadata = entry.metadata()?;
        if metadata.is_dir() && metadata.uid() == geteuid().as_raw() {
            open_up(entry.path())?;
            // A run's supervisor holds this lock while it lives, even if `hidepid` hides it from /proc.
            let folder = fs::File::open(entry.path())?;
            folder.try_lock()?;
            fs::remove_dir_all(entry.path())?;
        }
    }
    Ok(())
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
