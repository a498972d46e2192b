//! Messages on a link.
//!
//! A message is a few *blobs*: an envelope, then those parts of its version or contribution that
//! the last such message did not have. A blob is a frame with its length and then frames with its
//! bytes. An empty frame is a keepalive. A link is dead only when no byte at all arrives on it.
//!
//! A site's first blob may instead name the parts that it has kept from its link to an earlier
//! leader. They then count as the last message's.

mod bounded;
mod exchange;

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tamsin_protocol::{Digest, Part, ToHub, ToSite};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use crate::link::{FrameReader, FrameWriter};
pub use exchange::Exchange;

/// The first byte of every envelope.
const FORMAT: u8 = 7;
/// The first byte of a blob that names kept parts, whose digests follow.
const KEPT: u8 = 0;
const FRAME_BYTES: usize = 256 << 10;
/// The most bytes of one envelope, and of one message's parts.
pub const BYTES_MAX: usize = 512 << 20;
/// What a part counts for besides its bytes, so that empty ones are not free.
const PART_OVERHEAD_BYTES: usize = size_of::<Part>();

const KEEPALIVE: Duration = Duration::from_secs(1);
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

/// A message that may carry parts. Each that does supersedes the one before.
pub trait Message: Serialize + DeserializeOwned {
    /// The parts, if it is of the kind that has them.
    fn parts(&self) -> Option<&[Part]>;
    /// Puts them back.
    fn set_parts(&mut self, parts: Vec<Part>);
}

impl Message for ToHub {
    fn parts(&self) -> Option<&[Part]> {
        if let Self::Offer { contribution, .. } = self {
            Some(&contribution.members)
        } else {
            None
        }
    }

    fn set_parts(&mut self, parts: Vec<Part>) {
        if let Self::Offer { contribution, .. } = self {
            Arc::make_mut(contribution).members = parts;
        }
    }
}

impl Message for ToSite {
    fn parts(&self) -> Option<&[Part]> {
        if let Self::Version { version, .. } = self {
            Some(&version.parts)
        } else {
            None
        }
    }

    fn set_parts(&mut self, parts: Vec<Part>) {
        if let Self::Version { version, .. } = self {
            version.parts = parts.into();
        }
    }
}

/// A stretch of a message's parts. A version of 400 hospitals in which one has changed is a few of
/// these, where a list of digests would be far longer than the change.
#[derive(Serialize, Deserialize)]
enum Stretch {
    /// So many of the last such message's parts, from this one on.
    Kept { start: usize, count: usize },
    /// The next blob.
    New,
}

/// `peer_has` gives the place of each part in the last such message.
fn stretches(parts: &[Part], peer_has: &HashMap<Digest, usize>) -> Vec<Stretch> {
    let mut stretches = Vec::new();
    for part in parts {
        match (peer_has.get(&part.digest()), stretches.last_mut()) {
            (Some(&at), Some(Stretch::Kept { start, count })) if at == *start + *count => {
                *count += 1
            }
            (Some(&start), _) => stretches.push(Stretch::Kept { start, count: 1 }),
            (None, _) => stretches.push(Stretch::New),
        }
    }
    stretches
}

fn invalid(problem: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem.into())
}

/// Sends all that is put in `outbox`, until it is closed or the link breaks.
pub async fn send_all<M: Message>(
    frames: FrameWriter,
    outbox: mpsc::Receiver<M>,
) -> io::Result<()> {
    send_all_in(&Exchange::default(), frames, outbox).await
}

/// The same, on a link whose [`Inbox`] shares `exchange`.
pub async fn send_all_in<M: Message>(
    exchange: &Exchange,
    mut frames: FrameWriter,
    mut outbox: mpsc::Receiver<M>,
) -> io::Result<()> {
    let mut peer_has = HashMap::new();
    let mut batch = Vec::new();
    loop {
        match timeout(KEEPALIVE, outbox.recv_many(&mut batch, OUTBOX_MESSAGES)).await {
            Ok(0) => return Ok(()),
            Ok(_) => {}
            Err(_) => frames.feed(&[]).await?,
        }
        if let Some(digests) = exchange.take_kept_here() {
            let digests = digests.iter().flat_map(|digest| digest.0);
            send_blob(
                &mut frames,
                &Vec::from_iter([KEPT].into_iter().chain(digests)),
            )
            .await?;
        }
        if let Some(digests) = exchange.take_kept_by_peer() {
            peer_has = digests.into_iter().zip(0..).collect();
        }
        let newest = batch.iter().rposition(|message| message.parts().is_some());
        if newest.is_some() {
            exchange.set_sending_parts(true);
        }
        for (index, message) in batch.drain(..).enumerate() {
            let parts = match message.parts() {
                Some(_) if Some(index) != newest => continue,
                parts => parts,
            };
            let stretches = stretches(parts.unwrap_or_default(), &peer_has);
            let envelope =
                postcard::to_stdvec(&(FORMAT, &message, &stretches)).map_err(io::Error::other)?;
            send_blob(&mut frames, &envelope).await?;
            if let Some(parts) = parts {
                for part in parts
                    .iter()
                    .filter(|part| !peer_has.contains_key(&part.digest()))
                {
                    send_blob(&mut frames, part.bytes()).await?;
                }
                peer_has = parts.iter().map(Part::digest).zip(0..).collect();
            }
        }
        frames.flush().await?;
        if newest.is_some() {
            exchange.set_sending_parts(false);
        }
    }
}

async fn send_blob(frames: &mut FrameWriter, blob: &[u8]) -> io::Result<()> {
    frames
        .feed(
            &u32::try_from(blob.len())
                .map_err(io::Error::other)?
                .to_le_bytes(),
        )
        .await?;
    for chunk in blob.chunks(FRAME_BYTES) {
        frames.feed(chunk).await?;
    }
    Ok(())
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

/// The receiving end of a link.
pub struct Inbox {
    frames: FrameReader,
    last_parts: Vec<Part>,
    envelope_bytes_max: usize,
    parts_bytes_max: usize,
    swelling_max: usize,
    exchange: Exchange,
    is_first_blob: bool,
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
        let mut room = self.envelope_bytes_max;
        let mut envelope = self.blob(&mut room, &mut progress).await?;
        if std::mem::take(&mut self.is_first_blob)
            && let [KEPT, digests @ ..] = &envelope[..]
        {
            let digests = digests.as_chunks().0.iter().copied().map(Digest);
            self.exchange.set_kept_by_peer(digests.collect());
            envelope = self.blob(&mut room, &mut progress).await?;
        }
        let parsed_bytes_max =
            (envelope.len().saturating_mul(self.swelling_max)).min(2 * self.envelope_bytes_max);
        let (mut message, stretches) =
            open_envelope::<M>(&envelope, parsed_bytes_max + PARSED_SLACK_BYTES)?;
        drop(envelope);
        if message.parts().is_some() {
            let (mut parts, mut room) = (Vec::new(), self.parts_bytes_max);
            for stretch in stretches {
                match stretch {
                    Stretch::New => {
                        take(&mut room, PART_OVERHEAD_BYTES)?;
                        parts.push(Part::new(self.blob(&mut room, &mut progress).await?));
                    }
                    Stretch::Kept { start, count } => {
                        let kept = (self.last_parts.get(start..start.saturating_add(count)))
                            .ok_or_else(|| invalid("the peer named parts that it never sent"))?;
                        for part in kept {
                            take(&mut room, PART_OVERHEAD_BYTES + part.bytes().len())?;
                        }
                        parts.extend_from_slice(kept);
                    }
                }
            }
            self.last_parts.clone_from(&parts);
            message.set_parts(parts);
        }
        Ok(message)
    }

    async fn blob(&mut self, room: &mut usize, progress: &mut impl FnMut()) -> io::Result<Bytes> {
        let length = loop {
            match *self.frame(progress).await? {
                [] => {}
                [a, b, c, d] => break u32::from_le_bytes([a, b, c, d]) as usize,
                _ => return Err(invalid("the peer sent a malformed frame")),
            }
        };
        take(room, length)?;
        // Copied, so that a part that lives long does not pin the link's buffer.
        let mut blob = BytesMut::with_capacity(length);
        while blob.len() < length {
            progress();
            blob.extend_from_slice(&self.frame(progress).await?);
        }
        if blob.len() == length {
            Ok(blob.freeze())
        } else {
            Err(invalid("a blob is longer than announced"))
        }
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
