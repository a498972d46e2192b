//! The bytes to and from a worker, wherever it runs.
//!
//! Each message is three fields, each after its length as a little-endian `u64`: a JSON header, the
//! learner's state, and a payload.

use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use rustix::net::sockopt::{Timeout, set_socket_timeout, socket_timeout};
use rustix::net::{Shutdown, shutdown};
use rustix::process::{Pid, Signal, kill_process};
use tamsin_learn::Error;

use crate::launch::Launch;

const FIELD_BYTES_MAX: u64 = 1 << 30;

/// How long a program that has been hung up on gets to end by itself. A worker uses the time to
/// remove its scratch folder.
const GRACE: Duration = Duration::from_secs(1);

/// Who reads what a worker prints.
#[derive(Clone, Copy, PartialEq)]
pub enum Audience {
    /// The learner's author. The records are synthetic, so everything is shown.
    Author,
    /// A site's log. A learner may print records, so only the kind and place of a failure come
    /// back.
    Site,
}

/// A program on this machine. Dropping it ends it and all that it has started.
pub struct Process(Child);

impl Process {
    /// Runs the learner's command, with a socket as its standard input and output. Unlike a pipe,
    /// that can time out without a thread to watch it.
    pub fn spawn(
        launch: &Launch,
        flags: &[&str],
        audience: Audience,
    ) -> Result<(Self, UnixStream), Error> {
        let [program, arguments @ ..] = &launch.command[..] else {
            return Err(Error::Training("the worker's command is empty".into()));
        };
        let spawn = || {
            let (ours, theirs) = UnixStream::pair()?;
            ours.set_read_timeout(Some(launch.timeout))?;
            ours.set_write_timeout(Some(launch.timeout))?;
            let child = Command::new(program)
                .args(arguments)
                .args(flags)
                .current_dir(&launch.directory)
                .stdin(OwnedFd::from(theirs.try_clone()?))
                .stdout(OwnedFd::from(theirs))
                .stderr(match audience {
                    Audience::Author => Stdio::inherit(),
                    Audience::Site => Stdio::null(),
                })
                .spawn()?;
            io::Result::Ok((Self(child), ours))
        };
        spawn().map_err(|error| Error::Training(format!("cannot run {program:?}: {error}")))
    }

    /// Whether the program has not ended, and none of its processes is frozen.
    pub fn is_running(&mut self) -> bool {
        !self.has_ended() && !family(Pid::from_child(&self.0)).into_iter().any(is_frozen)
    }

    fn has_ended(&mut self) -> bool {
        !matches!(self.0.try_wait(), Ok(None))
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let deadline = Instant::now() + GRACE;
        while !self.has_ended() {
            if Instant::now() > deadline {
                // The command may only wrap the worker. These calls fail only for what has gone.
                for process in family(Pid::from_child(&self.0)) {
                    _ = kill_process(process, Signal::KILL);
                }
                _ = self.0.wait();
            }
            thread::sleep(Duration::from_millis(2));
        }
    }
}

/// A process and its descendants.
fn family(process: Pid) -> Vec<Pid> {
    let threads = fs::read_dir(format!("/proc/{}/task", process.as_raw_pid()));
    let children: String = (threads.into_iter().flatten().flatten())
        .flat_map(|thread| fs::read_to_string(thread.path().join("children")))
        .collect();
    let children = children
        .split_whitespace()
        .filter_map(|child| Pid::from_raw(child.parse().ok()?));
    std::iter::once(process)
        .chain(children.flat_map(family))
        .collect()
}

fn is_frozen(process: Pid) -> bool {
    fs::read_to_string(format!("/proc/{}/status", process.as_raw_pid()))
        .is_ok_and(|status| status.contains("\nState:\tT"))
}

trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

pub struct Link {
    socket: Arc<OwnedFd>,
    stream: BufReader<Box<dyn Stream>>,
}

impl Link {
    /// `stream` runs over `socket`.
    pub fn new(socket: OwnedFd, stream: impl Read + Write + Send + 'static) -> Self {
        Self {
            socket: Arc::new(socket),
            stream: BufReader::new(Box::new(stream)),
        }
    }

    /// Makes a call that is waiting on this link fail, from any thread.
    pub fn interrupter(&self) -> impl FnOnce() + Send + use<> {
        let socket = Arc::clone(&self.socket);
        move || _ = shutdown(socket, Shutdown::Both)
    }

    pub fn send(&mut self, fields: [&[u8]; 3]) -> io::Result<()> {
        let stream = self.stream.get_mut();
        for field in fields {
            stream.write_all(&(field.len() as u64).to_le_bytes())?;
            stream.write_all(field)?;
        }
        stream.flush()
    }

    pub fn receive(&mut self) -> io::Result<[Vec<u8>; 3]> {
        Ok([self.field()?, self.field()?, self.field()?])
    }

    /// As [`Self::receive`], but gives up at `deadline` if nothing has come.
    pub fn receive_by(&mut self, deadline: Instant) -> io::Result<[Vec<u8>; 3]> {
        let left = deadline.saturating_duration_since(Instant::now());
        if left.is_zero() {
            return Err(ErrorKind::TimedOut.into());
        }
        let usual = socket_timeout(&self.socket, Timeout::Recv)?;
        set_socket_timeout(&self.socket, Timeout::Recv, Some(left))?;
        let message = self.receive();
        set_socket_timeout(&self.socket, Timeout::Recv, usual)?;
        message
    }

    fn field(&mut self) -> io::Result<Vec<u8>> {
        let mut length = [0; size_of::<u64>()];
        self.stream.read_exact(&mut length)?;
        let length = Some(u64::from_le_bytes(length)).filter(|length| *length <= FIELD_BYTES_MAX);
        let mut field = vec![0; length.ok_or(ErrorKind::InvalidData)? as usize];
        self.stream.read_exact(&mut field)?;
        Ok(field)
    }
}
