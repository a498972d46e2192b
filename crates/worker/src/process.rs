//! One worker process, and what is said over its standard input and output.
//!
//! Each message is three fields, each after its length as a little-endian `u64`: a JSON header, the
//! learner's state, and a payload. The worker speaks first, to say who it is. The requests are:
//!
//! | `do` | payload | the worker |
//! |---|---|---|
//! | `read` | a slice, as an Arrow stream | keeps it after those that it has, and does not reply |
//! | `train` | | takes a step for the last slice that it has, drawing on them all |
//! | `sample` | a slice | trains on that alone, and keeps what it had |
//! | `forget` | | drops its slices, and does not reply |
//!
//! So a run sends each slice once. A reply has the new state, and an ONNX model as its payload. The
//! worker exits when its input ends, even in the middle of a slice.

use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tamsin_learn::{Error, Seed, Stop};

use crate::identity::Identity;
use crate::launch::Launch;
use crate::slice::Slice;

const PROTOCOL: u32 = 2;
const FIELD_BYTES_MAX: u64 = 1 << 30;

/// Who reads what a worker prints.
#[derive(Clone, Copy, PartialEq)]
pub enum Audience {
    /// The learner's author. The records are synthetic, so everything is shown.
    Author,
    /// A site's log. A learner may print records, so only the kind and place of a failure come
    /// back.
    Site,
}

/// Where training takes up.
#[derive(Clone, Copy)]
pub enum Origin<'a> {
    /// A new learner.
    Seed(Seed),
    /// A new learner, restored.
    State(&'a [u8]),
    /// The learner that trained last, as it is. Only `check` uses this, to find what a state leaves
    /// out.
    Memory,
}

/// What training a slice gives.
#[derive(Clone, PartialEq)]
pub struct Trained {
    pub state: Vec<u8>,
    pub onnx: Vec<u8>,
}

#[derive(Deserialize)]
struct Greeting {
    protocol: u32,
    #[serde(default)]
    identity: serde_json::Value,
}

/// One step of a run.
#[derive(Clone, Copy)]
pub struct Step<'a> {
    pub origin: Origin<'a>,
    pub seed: Seed,
    /// Which slice it is for, counted from zero, and how many the shard has. Empty ones count too.
    pub slice: u32,
    pub slices: u32,
}

#[derive(Serialize)]
#[serde(tag = "do", rename_all = "snake_case")]
enum Request {
    Read,
    Train(Training),
    Sample(Training),
    Forget,
}

#[derive(Serialize)]
struct Training {
    origin: &'static str,
    start_seed: u32,
    seed: u32,
    slice: u32,
    slices: u32,
    rehearsal: bool,
}

#[derive(Deserialize)]
struct Reply {
    failure: Option<String>,
}

/// Killed when dropped.
pub struct Worker {
    child: Child,
    link: BufReader<UnixStream>,
    timeout: Duration,
    audience: Audience,
}

impl Worker {
    pub fn start(launch: &Launch, audience: Audience) -> Result<(Self, Identity), Error> {
        Self::start_until(launch, audience, &Stop::default())
    }

    pub fn start_until(
        launch: &Launch,
        audience: Audience,
        stop: &Stop,
    ) -> Result<(Self, Identity), Error> {
        let [program, arguments @ ..] = &launch.command[..] else {
            return Err(Error::Training("the worker's command is empty".into()));
        };
        let spawn = || {
            // A socket, unlike a pipe, can time out without a thread to watch it.
            let (ours, theirs) = UnixStream::pair()?;
            ours.set_read_timeout(Some(launch.timeout))?;
            ours.set_write_timeout(Some(launch.timeout))?;
            let child = Command::new(program)
                .args(arguments)
                .current_dir(&launch.directory)
                .stdin(OwnedFd::from(theirs.try_clone()?))
                .stdout(OwnedFd::from(theirs))
                .stderr(if audience == Audience::Author {
                    Stdio::inherit()
                } else {
                    Stdio::null()
                })
                .spawn()?;
            io::Result::Ok(Self {
                child,
                link: BufReader::new(ours),
                timeout: launch.timeout,
                audience,
            })
        };
        let mut worker =
            spawn().map_err(|error| Error::Training(format!("cannot run {program:?}: {error}")))?;
        let (greeting, _): (Greeting, _) = worker.until(stop, |worker| {
            worker
                .receive()
                .map_err(|error| worker.explain(&error, "starting"))
        })?;
        if greeting.protocol != PROTOCOL {
            return Err(Error::Training(format!(
                "the worker speaks protocol {}, and this release speaks {PROTOCOL}",
                greeting.protocol
            )));
        }
        let identity = serde_json::from_value(greeting.identity).map_err(|error| {
            Error::Training(format!("the learner's class attributes are wrong: {error}"))
        })?;
        Ok((worker, identity))
    }

    /// Hands over the shard's next slice that has rows. After any error, here or below, the worker
    /// must be dropped.
    pub fn read(&mut self, slice: &Slice) -> Result<(), Error> {
        self.send(&Request::Read, &[], &slice.arrow)
            .map_err(|error| self.explain(&error, "reading"))
    }

    /// Trains the slice that was read last.
    pub fn train(&mut self, step: Step) -> Result<Trained, Error> {
        self.ask(Request::Train, step, &[])
    }

    /// Trains on `slice` alone, without disturbing a run.
    pub fn sample(&mut self, step: Step, slice: &Slice) -> Result<Trained, Error> {
        self.ask(Request::Sample, step, &slice.arrow)
    }

    /// Has it drop every slice, so that an idle worker holds nothing of any patient.
    pub fn forget(&mut self) -> Result<(), Error> {
        self.send(&Request::Forget, &[], &[])
            .map_err(|error| self.explain(&error, "forgetting"))
    }

    fn ask(
        &mut self,
        request: fn(Training) -> Request,
        step: Step,
        payload: &[u8],
    ) -> Result<Trained, Error> {
        let (origin, start_seed, state): (_, _, &[u8]) = match step.origin {
            Origin::Seed(seed) => ("seed", shorten(seed), &[]),
            Origin::State(state) => ("state", 0, state),
            Origin::Memory => ("memory", 0, &[]),
        };
        let request = request(Training {
            origin,
            start_seed,
            seed: shorten(step.seed),
            slice: step.slice,
            slices: step.slices,
            rehearsal: self.audience == Audience::Author,
        });
        match self
            .send(&request, state, payload)
            .and_then(|()| self.receive())
        {
            Ok((Reply { failure: None }, trained)) => Ok(trained),
            Ok((
                Reply {
                    failure: Some(failure),
                },
                _,
            )) => Err(Error::Training(format!(
                "the learner raised {failure:.200}"
            ))),
            Err(error) => Err(self.explain(&error, "training")),
        }
    }

    /// Runs `talk`, and hangs up if `stop` is requested meanwhile. After an error the worker must
    /// be dropped.
    pub fn until<T>(
        &mut self,
        stop: &Stop,
        talk: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let link = self
            .link
            .get_ref()
            .try_clone()
            .map_err(|error| Error::Training(error.to_string()))?;
        stop.interrupting(move || _ = link.shutdown(Shutdown::Both), || talk(self))?
    }

    /// Whether it is still there. A scheduler may end a worker that has been idle.
    pub fn is_running(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(None))
    }

    fn send(&mut self, request: &Request, state: &[u8], payload: &[u8]) -> io::Result<()> {
        let link = self.link.get_mut();
        for field in [&serde_json::to_vec(request)?, state, payload] {
            link.write_all(&(field.len() as u64).to_le_bytes())?;
            link.write_all(field)?;
        }
        Ok(())
    }

    fn receive<Header: DeserializeOwned>(&mut self) -> io::Result<(Header, Trained)> {
        let header = serde_json::from_slice(&self.field()?).map_err(|_| ErrorKind::InvalidData)?;
        Ok((
            header,
            Trained {
                state: self.field()?,
                onnx: self.field()?,
            },
        ))
    }

    fn field(&mut self) -> io::Result<Vec<u8>> {
        let mut length = [0; size_of::<u64>()];
        self.link.read_exact(&mut length)?;
        let length = Some(u64::from_le_bytes(length)).filter(|length| *length <= FIELD_BYTES_MAX);
        let mut field = vec![0; length.ok_or(ErrorKind::InvalidData)? as usize];
        self.link.read_exact(&mut field)?;
        Ok(field)
    }

    fn explain(&self, error: &io::Error, doing: &str) -> Error {
        Error::Training(match error.kind() {
            ErrorKind::WouldBlock | ErrorKind::TimedOut => {
                format!(
                    "the worker hung while {doing}: no answer in {}",
                    humantime::format_duration(self.timeout)
                )
            }
            ErrorKind::InvalidData => {
                format!("the worker wrote something else to its standard output while {doing}")
            }
            _ if self.audience == Audience::Author => format!("the worker crashed while {doing}"),
            _ => format!(
                "the worker crashed while {doing}; `tamsin learner check` shows what it prints"
            ),
        })
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        // These fail only if it has already gone.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// Every library takes a seed of 32 bits, and not all take more.
fn shorten([a, b, c, d, ..]: Seed) -> u32 {
    u32::from_le_bytes([a, b, c, d])
}
