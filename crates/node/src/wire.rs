//! Messages on a link.
//!
//! A message travels as an *envelope*: a frame with its length, and then frames with its bytes. An
//! empty frame is a keepalive. A link is dead only when no byte at all arrives on it.
//!
//! Messages keep their order, except that those which keep a lease alive may [overtake](Overtaking)
//! long ones, such as a welcome with a large roster. Inside an envelope, an empty frame says that the
//! next frame is such a message's whole envelope.

mod bounded;
mod last_list;
mod message;
mod sending;

use std::io;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tamsin_protocol::packing::unpack;
use tokio::time::{Instant, timeout};

use crate::link::FrameReader;
use crate::timeline;
use last_list::LastList;
pub use message::{Message, Overtaking};
pub use sending::send_all;

/// The first byte of an envelope that holds another one, compressed. No wire format has this number.
const PACKED: u8 = 0;
/// The same for one that holds a lookup without its patients, who are those of the [`LastList`].
const ABRIDGED: u8 = u8::MAX;
/// The longest frame that is read.
const FRAME_BYTES: usize = 256 << 10;
/// The most bytes of one envelope.
const BYTES_MAX: usize = 512 << 20;

const SILENCE_MAX: Duration = Duration::from_secs(5);
/// How often a receiver looks whether part of a frame has arrived.
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// Once parsed, a site's envelope may take this many times its bytes. Honest ones take less.
const SWELLING_MAX: usize = 8;
/// What an envelope of any size may take besides.
const PARSED_SLACK_BYTES: usize = 64 << 10;

/// How many messages may wait for a link. A peer that falls further behind is cut off, and catches
/// up from a new welcome.
pub const OUTBOX_MESSAGES: usize = 8_192;

fn invalid(problem: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem.into())
}

fn malformed() -> io::Error {
    invalid("the peer sent a message that is malformed or too large")
}

/// The first byte of an envelope is the link's [format](crate::link::Formats).
fn open_envelope<M: Message>(
    format: u8,
    envelope: &[u8],
    parsed_bytes_max: usize,
) -> io::Result<M> {
    match envelope {
        [first, rest @ ..] if *first == format => {
            bounded::from_bytes(rest, parsed_bytes_max).map_err(|_| malformed())
        }
        _ => Err(invalid(format!(
            "the peer agreed to wire format {format}, and then sent another"
        ))),
    }
}

enum Envelope {
    InTurn(Bytes),
    /// That of a message which has overtaken the one under way.
    Overtaking(Bytes),
}

/// The receiving end of a link.
pub struct Inbox {
    frames: FrameReader,
    envelope_bytes_max: usize,
    swelling_max: usize,
    /// The start of an envelope that was overtaken, and its full length.
    interrupted: Option<(BytesMut, usize)>,
    last_list: LastList,
}

impl Inbox {
    /// Reads messages from `frames`.
    pub fn new(frames: FrameReader) -> Self {
        Self {
            // A hub's answers can be lists of absent things, at one byte each.
            swelling_max: usize::MAX,
            ..Self::within(frames, BYTES_MAX)
        }
    }

    /// The same, from a peer that has no reason to send larger messages than this. Parsed, an
    /// envelope may take twice `envelope_bytes_max`.
    pub fn within(mut frames: FrameReader, envelope_bytes_max: usize) -> Self {
        frames.limit(FRAME_BYTES);
        Self {
            frames,
            envelope_bytes_max,
            swelling_max: SWELLING_MAX,
            interrupted: None,
            last_list: LastList::default(),
        }
    }

    /// The wire format that the two ends have agreed on.
    pub fn format(&self) -> u8 {
        self.frames.format()
    }

    /// The next message. It fails when the link closes, breaks or falls silent.
    pub async fn receive<M: Message>(&mut self) -> io::Result<M> {
        self.receive_noting(|| {}).await
    }

    /// The same, calling `progress` whenever more of the message has arrived. Keepalives do not
    /// count, since a peer whose rules hang still sends them.
    pub async fn receive_noting<M: Message>(
        &mut self,
        mut progress: impl FnMut(),
    ) -> io::Result<M> {
        match self.envelope(&mut progress).await? {
            Envelope::InTurn(envelope) => self
                .open_in_turn(&envelope)
                .inspect(|message| timeline::message("received", message, envelope.len())),
            Envelope::Overtaking(envelope) => {
                let message: M = self.open(&envelope)?;
                match message.overtaking() {
                    Some(_) => Ok(message),
                    None => Err(invalid("the peer sent a message out of its turn")),
                }
            }
        }
    }

    fn open_in_turn<M: Message>(&mut self, envelope: &[u8]) -> io::Result<M> {
        let message = match envelope {
            [ABRIDGED, plain @ ..] => {
                let message = self.open(plain)?;
                return self.last_list.restore(message).ok_or_else(malformed);
            }
            [PACKED, packed @ ..] if M::MAY_BE_PACKED => {
                let plain = unpack(packed, self.envelope_bytes_max);
                self.open(&plain.ok_or_else(malformed)?)?
            }
            plain => self.open(plain)?,
        };
        self.last_list.note(&message);
        Ok(message)
    }

    fn open<M: Message>(&self, envelope: &[u8]) -> io::Result<M> {
        let parsed_bytes_max =
            (envelope.len().saturating_mul(self.swelling_max)).min(2 * self.envelope_bytes_max);
        open_envelope(
            self.frames.format(),
            envelope,
            parsed_bytes_max + PARSED_SLACK_BYTES,
        )
    }

    async fn envelope(&mut self, progress: &mut impl FnMut()) -> io::Result<Envelope> {
        let (mut envelope, length) = match self.interrupted.take() {
            Some(interrupted) => interrupted,
            None => {
                let length = self.next_length(progress).await?;
                (BytesMut::with_capacity(length), length)
            }
        };
        while envelope.len() < length {
            progress();
            let frame = self.frame(progress).await?;
            if frame.is_empty() {
                self.interrupted = Some((envelope, length));
                return self.frame(progress).await.map(Envelope::Overtaking);
            }
            envelope.extend_from_slice(&frame);
        }
        if envelope.len() == length {
            Ok(Envelope::InTurn(envelope.freeze()))
        } else {
            Err(invalid("an envelope is longer than announced"))
        }
    }

    /// The length of the next envelope, if there is room for it.
    async fn next_length(&mut self, progress: &mut impl FnMut()) -> io::Result<usize> {
        let length = loop {
            match *self.frame(progress).await? {
                [] => {}
                [a, b, c, d] => break u32::from_le_bytes([a, b, c, d]) as usize,
                _ => return Err(invalid("the peer sent a malformed frame")),
            }
        };
        if length > self.envelope_bytes_max {
            return Err(invalid("the peer sent a message that is too large"));
        }
        Ok(length)
    }

    async fn frame(&mut self, progress: &mut impl FnMut()) -> io::Result<Bytes> {
        let mut heard_at = Instant::now();
        loop {
            let before = self.frames.bytes_received();
            if let Ok(frame) = timeout(LOOK_EVERY, self.frames.recv()).await {
                return frame?.ok_or_else(|| io::ErrorKind::UnexpectedEof.into());
            }
            if self.frames.bytes_received() > before {
                heard_at = Instant::now();
                progress();
            } else if heard_at.elapsed() >= SILENCE_MAX {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
    }
}
