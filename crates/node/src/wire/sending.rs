//! The sending end of a link.

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use tamsin_protocol::LogIndex;
use tamsin_protocol::packing::pack;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::{ABRIDGED, LastList, Message, OUTBOX_MESSAGES, Overtaking, PACKED};
use crate::link::FrameWriter;
use crate::timeline;

const KEEPALIVE: Duration = Duration::from_secs(1);
/// Messages get the chance to overtake whenever a busy link has taken this many more bytes.
const TURN_BYTES: usize = 16 << 10;
/// A shorter envelope fits in one packet as it is.
const PACKED_BYTES_MIN: usize = 1 << 10;

/// Sends all that is put in `outbox`, until it is closed or the link breaks.
pub async fn send_all<M: Message>(
    frames: FrameWriter,
    outbox: mpsc::Receiver<M>,
) -> io::Result<()> {
    let mut sender = Sender {
        frames,
        outbox,
        waiting: VecDeque::new(),
        told: None,
        turn_bytes: 0,
        last_list: LastList::default(),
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
    frames: FrameWriter,
    outbox: mpsc::Receiver<M>,
    /// What has been taken from the outbox, and has not begun to be sent.
    waiting: VecDeque<M>,
    /// The highest low watermark of the messages that were sent whole, and in their turn.
    told: Option<LogIndex>,
    /// Sent since the link was idle, or since messages could last overtake.
    turn_bytes: usize,
    last_list: LastList,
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
        while let Some(message) = self.waiting.pop_front() {
            if message.is_replaceable() && self.waiting.iter().any(M::is_replaceable) {
                continue;
            }
            let watermark = message.watermark();
            self.send(message).await?;
            self.told = self.told.max(watermark);
        }
        self.frames.flush().await
    }

    async fn send(&mut self, mut message: M) -> io::Result<()> {
        if message.overtaking().is_some() {
            // A later one of its kind must not go ahead of it.
            self.turn_bytes = 0;
        }
        let is_abridged = self.last_list.abridge(&mut message);
        let bytes = self.envelope(message, is_abridged)?;
        let length = u32::try_from(bytes.len()).map_err(io::Error::other)?;
        self.frames.feed(&length.to_le_bytes()).await?;
        for chunk in bytes.chunks(TURN_BYTES) {
            if self.turn_bytes >= TURN_BYTES {
                self.turn_bytes = 0;
                // Nothing can overtake what TLS holds, so that is kept short.
                self.frames.flush().await?;
                self.take_from_outbox();
                while let Some(message) = self.take_overtaking() {
                    self.frames.feed(&[]).await?;
                    self.frames.feed(&self.envelope(message, false)?).await?;
                }
            }
            self.frames.feed(chunk).await?;
            self.turn_bytes += chunk.len();
        }
        Ok(())
    }

    /// The first waiting message of the kinds that overtake, if it may now.
    fn take_overtaking(&mut self) -> Option<M> {
        let mut waiting = self.waiting.iter().enumerate();
        match waiting.find_map(|(place, message)| Some((place, message.overtaking()?)))? {
            (_, Overtaking::OnceTold(watermark)) if Some(watermark) > self.told => None,
            (place, _) => self.waiting.remove(place),
        }
    }

    fn envelope(&self, message: M, is_abridged: bool) -> io::Result<Vec<u8>> {
        let bytes = postcard::to_stdvec(&(self.frames.format(), &message));
        let mut bytes = bytes.map_err(io::Error::other)?;
        if is_abridged {
            bytes.insert(0, ABRIDGED);
        } else if message.is_repetitive() && bytes.len() >= PACKED_BYTES_MIN {
            bytes = [&[PACKED], &pack(&bytes)[..]].concat();
        }
        timeline::message("sent", &message, bytes.len());
        Ok(bytes)
    }
}
