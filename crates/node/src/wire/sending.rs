//! The sending end of a link.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::time::Duration;

use tamsin_protocol::{Digest, LogIndex, Part};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::{Exchange, FORMAT, KEPT, Message, OUTBOX_MESSAGES, Overtaking, Stretch};
use crate::link::FrameWriter;

const KEEPALIVE: Duration = Duration::from_secs(1);
/// Messages get the chance to overtake whenever a busy link has taken this many more bytes.
const TURN_BYTES: usize = 16 << 10;

/// Sends all that is put in `outbox`, until it is closed or the link breaks.
pub async fn send_all<M: Message>(
    frames: FrameWriter,
    outbox: mpsc::Receiver<M>,
) -> io::Result<()> {
    send_all_in(&Exchange::default(), frames, outbox).await
}

/// The same, on a link whose [`Inbox`](super::Inbox) shares `exchange`.
pub async fn send_all_in<M: Message>(
    exchange: &Exchange,
    frames: FrameWriter,
    outbox: mpsc::Receiver<M>,
) -> io::Result<()> {
    let mut sender = Sender {
        exchange: exchange.clone(),
        frames,
        outbox,
        waiting: VecDeque::new(),
        peer_has: HashMap::new(),
        told: None,
        turn_bytes: 0,
    };
    loop {
        match timeout(KEEPALIVE, sender.outbox.recv()).await {
            Ok(None) => return Ok(()),
            Ok(Some(message)) => sender.waiting.push_back(message),
            Err(_) => sender.frames.feed(&[]).await?,
        }
        sender.send_waiting().await?;
    }
}

struct Sender<M> {
    exchange: Exchange,
    frames: FrameWriter,
    outbox: mpsc::Receiver<M>,
    /// What has been taken from the outbox, and has not begun to be sent.
    waiting: VecDeque<M>,
    /// The place of each part in the last message that had any.
    peer_has: HashMap<Digest, usize>,
    /// The highest low watermark of the messages that were sent whole, and in their turn.
    told: Option<LogIndex>,
    /// Sent since the link was idle, or since messages could last overtake.
    turn_bytes: usize,
}

impl<M: Message> Sender<M> {
    fn take_from_outbox(&mut self) {
        while self.waiting.len() < OUTBOX_MESSAGES
            && let Ok(message) = self.outbox.try_recv()
        {
            self.waiting.push_back(message);
        }
    }

    async fn send_waiting(&mut self) -> io::Result<()> {
        self.turn_bytes = 0;
        self.take_from_outbox();
        if let Some(digests) = self.exchange.take_kept_here() {
            let digests = digests.iter().flat_map(|digest| digest.0);
            let blob = Vec::from_iter([KEPT].into_iter().chain(digests));
            self.send_blob(&blob).await?;
        }
        while let Some(message) = self.waiting.pop_front() {
            if let Some(digests) = self.exchange.take_kept_by_peer() {
                self.peer_has = digests.into_iter().zip(0..).collect();
            }
            let (has_parts, watermark) = (message.parts().is_some(), message.watermark());
            if has_parts {
                if self.waiting.iter().any(M::supersedes) {
                    continue;
                }
                self.exchange.set_sending_parts(true);
            }
            self.send(message).await?;
            self.told = self.told.max(watermark);
            if has_parts && self.waiting.iter().all(|later| later.parts().is_none()) {
                self.frames.flush().await?;
                self.exchange.set_sending_parts(false);
            }
        }
        self.frames.flush().await
    }

    async fn send(&mut self, message: M) -> io::Result<()> {
        let parts = message.parts().map(<[Part]>::to_vec);
        let stretches = stretches(parts.as_deref().unwrap_or_default(), &self.peer_has);
        if message.overtaking().is_some() {
            // A later one of its kind must not go ahead of it.
            self.turn_bytes = 0;
        }
        self.send_blob(&envelope(message, &stretches)?).await?;
        if let Some(parts) = parts {
            for part in &parts {
                if !self.peer_has.contains_key(&part.digest()) {
                    self.send_blob(part.bytes()).await?;
                }
            }
            self.peer_has = parts.iter().map(Part::digest).zip(0..).collect();
        }
        Ok(())
    }

    async fn send_blob(&mut self, blob: &[u8]) -> io::Result<()> {
        let length = u32::try_from(blob.len()).map_err(io::Error::other)?;
        self.frames.feed(&length.to_le_bytes()).await?;
        for chunk in blob.chunks(TURN_BYTES) {
            if self.turn_bytes >= TURN_BYTES {
                self.turn_bytes = 0;
                // Nothing can overtake what TLS holds, so that is kept short.
                self.frames.flush().await?;
                self.take_from_outbox();
                while let Some(message) = self.take_overtaking() {
                    self.frames.feed(&[]).await?;
                    self.frames.feed(&envelope(message, &[])?).await?;
                }
            }
            self.frames.feed(chunk).await?;
            self.turn_bytes += chunk.len();
        }
        Ok(())
    }

    /// The first waiting message of the kinds that overtake, if it may now.
    fn take_overtaking(&mut self) -> Option<M> {
        if self.exchange.keeps_order() {
            return None;
        }
        let mut waiting = self.waiting.iter().enumerate();
        match waiting.find_map(|(place, message)| Some((place, message.overtaking()?)))? {
            (_, Overtaking::OnceTold(watermark)) if Some(watermark) > self.told => None,
            (place, _) => self.waiting.remove(place),
        }
    }
}

fn envelope(message: impl Message, stretches: &[Stretch]) -> io::Result<Vec<u8>> {
    postcard::to_stdvec(&(FORMAT, &message, stretches)).map_err(io::Error::other)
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
