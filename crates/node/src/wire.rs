//! Messages on a link.
//!
//! A message is a few *blobs*: an envelope, then those parts of its version or contribution that
//! the last such message did not have. A blob is a frame with its length and then frames with its
//! bytes. An empty frame is a keepalive. A link is dead only when no byte at all arrives on it.
//!
//! A site's first blob may instead name the parts that it has kept from its link to an earlier
//! leader. They then count as the last message's.
//!
//! Messages keep their order, except that those which keep a lease alive may [overtake](Overtaking)
//! long ones. Inside a blob, an empty frame says that the next frame is such a message's envelope.

mod bounded;
mod exchange;
mod message;
mod sending;

use std::io;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use serde::{Deserialize, Serialize};
use tamsin_protocol::{Digest, Part};
use tokio::time::{Instant, timeout};

use crate::link::FrameReader;
pub use exchange::Exchange;
pub use message::{Message, Overtaking};
pub use sending::{send_all, send_all_in};

/// The first byte of every envelope.
const FORMAT: u8 = 8;
/// The first byte of a blob that names kept parts, whose digests follow.
const KEPT: u8 = 0;
/// The longest frame that is read.
const FRAME_BYTES: usize = 256 << 10;
/// The most bytes of one envelope, and of one message's parts.
pub const BYTES_MAX: usize = 512 << 20;
/// What a part counts for besides its bytes, so that empty ones are not free.
const PART_OVERHEAD_BYTES: usize = size_of::<Part>();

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

/// A stretch of a message's parts. A version of 400 hospitals in which one has changed is a few of
/// these, where a list of digests would be far longer than the change.
#[derive(Serialize, Deserialize)]
enum Stretch {
    /// So many of the last such message's parts, from this one on.
    Kept { start: usize, count: usize },
    /// The next blob.
    New,
}

fn invalid(problem: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem.into())
}

/// Reads an envelope: a message without its parts, and where to find those.
fn open_envelope<M: Message>(
    envelope: &[u8],
    parsed_bytes_max: usize,
) -> io::Result<(M, Vec<Stretch>)> {
    match envelope {
        [FORMAT, rest @ ..] => bounded::from_bytes(rest, parsed_bytes_max)
            .map_err(|_| invalid("the peer sent a message that is malformed or too large")),
        _ => Err(invalid(format!(
            "the peer does not speak wire format {FORMAT}; run the same release on both"
        ))),
    }
}

enum Piece {
    Blob(Bytes),
    /// The envelope of a message that has overtaken the blob under way.
    Overtaking(Bytes),
}

/// A message whose parts are still arriving.
struct Unfinished {
    envelope: Bytes,
    stretches: std::vec::IntoIter<Stretch>,
    parts: Vec<Part>,
    /// How many more bytes its parts may take.
    room: usize,
}

impl Unfinished {
    /// Takes the kept parts that come next, and returns whether a new one follows them.
    fn awaits_blob(&mut self, last_parts: &[Part]) -> io::Result<bool> {
        for stretch in &mut self.stretches {
            let Stretch::Kept { start, count } = stretch else {
                take(&mut self.room, PART_OVERHEAD_BYTES)?;
                return Ok(true);
            };
            let kept = (last_parts.get(start..start.saturating_add(count)))
                .ok_or_else(|| invalid("the peer named parts that it never sent"))?;
            for part in kept {
                take(&mut self.room, PART_OVERHEAD_BYTES + part.bytes().len())?;
            }
            self.parts.extend_from_slice(kept);
        }
        Ok(false)
    }
}

/// The receiving end of a link.
pub struct Inbox {
    frames: FrameReader,
    last_parts: Vec<Part>,
    envelope_bytes_max: usize,
    parts_bytes_max: usize,
    swelling_max: usize,
    exchange: Exchange,
    is_first_blob: bool,
    unfinished: Option<Unfinished>,
    /// The start of a blob that was overtaken, and its full length.
    interrupted: Option<(BytesMut, usize)>,
}

impl Inbox {
    /// Reads messages from `frames`.
    pub fn new(frames: FrameReader) -> Self {
        Self {
            // A hub's answers can be lists of absent things, at one byte each.
            swelling_max: usize::MAX,
            ..Self::within(frames, BYTES_MAX, BYTES_MAX)
        }
    }

    /// The same, from a peer that has no reason to send larger messages than this. Parsed, an
    /// envelope may take twice `envelope_bytes_max`.
    pub fn within(
        mut frames: FrameReader,
        envelope_bytes_max: usize,
        parts_bytes_max: usize,
    ) -> Self {
        frames.limit(FRAME_BYTES);
        Self {
            frames,
            last_parts: Vec::new(),
            envelope_bytes_max,
            parts_bytes_max,
            swelling_max: SWELLING_MAX,
            exchange: Exchange::default(),
            is_first_blob: true,
            unfinished: None,
            interrupted: None,
        }
    }

    /// Has it work together with the sender that was given `exchange`.
    pub fn sharing(mut self, exchange: &Exchange) -> Self {
        self.exchange = exchange.clone();
        self
    }

    /// Spares the peer sending these parts. Call it before anything is sent or any part received.
    pub fn keep(&mut self, parts: &[Part]) {
        self.last_parts = parts.to_vec();
        let digests = parts.iter().map(Part::digest).collect();
        self.exchange.set_kept_here(digests);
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
        loop {
            let blob = match self.piece(&mut progress).await? {
                Piece::Blob(blob) => blob,
                Piece::Overtaking(envelope) => {
                    let (message, _) = self.open::<M>(&envelope)?;
                    return match message.overtaking() {
                        Some(_) => Ok(message),
                        None => Err(invalid("the peer sent a message out of its turn")),
                    };
                }
            };
            let mut unfinished = match (self.unfinished.take(), &blob[..]) {
                (Some(mut unfinished), _) => {
                    unfinished.parts.push(Part::new(blob));
                    unfinished
                }
                (None, [KEPT, digests @ ..]) if std::mem::take(&mut self.is_first_blob) => {
                    let digests = digests.as_chunks().0.iter().copied().map(Digest);
                    self.exchange.set_kept_by_peer(digests.collect());
                    continue;
                }
                (None, _) => {
                    self.is_first_blob = false;
                    let (message, stretches) = self.open::<M>(&blob)?;
                    if message.parts().is_none() {
                        return Ok(message);
                    }
                    Unfinished {
                        envelope: blob,
                        stretches: stretches.into_iter(),
                        parts: Vec::new(),
                        room: self.parts_bytes_max,
                    }
                }
            };
            if unfinished.awaits_blob(&self.last_parts)? {
                self.unfinished = Some(unfinished);
            } else {
                let (mut message, _) = self.open::<M>(&unfinished.envelope)?;
                self.last_parts.clone_from(&unfinished.parts);
                message.set_parts(unfinished.parts);
                return Ok(message);
            }
        }
    }

    fn open<M: Message>(&self, envelope: &[u8]) -> io::Result<(M, Vec<Stretch>)> {
        let parsed_bytes_max =
            (envelope.len().saturating_mul(self.swelling_max)).min(2 * self.envelope_bytes_max);
        open_envelope(envelope, parsed_bytes_max + PARSED_SLACK_BYTES)
    }

    async fn piece(&mut self, progress: &mut impl FnMut()) -> io::Result<Piece> {
        let (mut blob, length) = match self.interrupted.take() {
            Some(interrupted) => interrupted,
            None => {
                let length = self.next_length(progress).await?;
                // Copied, so that a part that lives long does not pin the link's buffer.
                (BytesMut::with_capacity(length), length)
            }
        };
        while blob.len() < length {
            progress();
            let frame = self.frame(progress).await?;
            if frame.is_empty() {
                self.interrupted = Some((blob, length));
                return self.frame(progress).await.map(Piece::Overtaking);
            }
            blob.extend_from_slice(&frame);
        }
        if blob.len() == length {
            Ok(Piece::Blob(blob.freeze()))
        } else {
            Err(invalid("a blob is longer than announced"))
        }
    }

    /// The length of the next blob, if there is room for it.
    async fn next_length(&mut self, progress: &mut impl FnMut()) -> io::Result<usize> {
        let length = loop {
            match *self.frame(progress).await? {
                [] => {}
                [a, b, c, d] => break u32::from_le_bytes([a, b, c, d]) as usize,
                _ => return Err(invalid("the peer sent a malformed frame")),
            }
        };
        let mut envelope_room = self.envelope_bytes_max;
        let parts_room = self.unfinished.as_mut().map(|message| &mut message.room);
        take(parts_room.unwrap_or(&mut envelope_room), length)?;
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

fn take(room: &mut usize, bytes: usize) -> io::Result<()> {
    *room = room
        .checked_sub(bytes)
        .ok_or_else(|| invalid("the peer sent a message that is too large"))?;
    Ok(())
}
