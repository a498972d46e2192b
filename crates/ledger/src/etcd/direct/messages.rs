//! What two hubs say on a line. Each message is its length and then its body, in pieces. The receiver
//! confirms each piece with one byte.

use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use super::window::{PIECE_BYTES, Window};
use crate::ENTRY_BYTES_MAX;
use crate::archive::Tip;
use crate::etcd::member::Line;

/// A line on which nothing moves for this long is given up.
const SILENCE_MAX: Duration = Duration::from_secs(10);
const MESSAGE_BYTES_MAX: usize = 2 * ENTRY_BYTES_MAX;

/// Asks for the entries from one tip to another. A hub whose archive does not pass through `target`
/// hangs up.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Request {
    pub after: Tip,
    pub target: Tip,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Reply {
    /// The next entries, and the tip that they lead to in the sender's archive.
    Entries(Vec<Bytes>, Tip),
    /// The log that leads to the target never had the caller's tip.
    Diverged,
}

/// One end of a line. Only one end may have messages under way at a time.
pub(super) struct Messages {
    line: Line,
    window: Window,
}

impl Messages {
    pub fn new(line: Line) -> Self {
        let window = Window::new(Instant::now());
        Self { line, window }
    }

    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let body = postcard::to_extend(message, Vec::new()).map_err(io::Error::other)?;
        patiently(self.line.write_u32(body.len() as u32)).await?;
        for piece in body.chunks(PIECE_BYTES) {
            while !self.window.try_send(Instant::now()) {
                self.await_confirmations().await?;
            }
            patiently(self.line.write_all(piece)).await?;
        }
        patiently(self.line.flush()).await
    }

    /// Waits until the other end has all that was sent.
    pub async fn finish(&mut self) -> io::Result<()> {
        while !self.window.is_empty() {
            self.await_confirmations().await?;
        }
        Ok(())
    }

    async fn await_confirmations(&mut self) -> io::Result<()> {
        patiently(self.line.flush()).await?;
        patiently(self.line.read_u8()).await?;
        self.window.confirm(Instant::now());
        Ok(())
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let length = patiently(self.line.read_u32()).await? as usize;
        if length > MESSAGE_BYTES_MAX {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let mut body = vec![0; length];
        for piece in body.chunks_mut(PIECE_BYTES) {
            patiently(async {
                self.line.read_exact(piece).await?;
                self.line.write_u8(0).await?;
                self.line.flush().await
            })
            .await?;
        }
        postcard::from_bytes(&body).map_err(io::Error::other)
    }
}

async fn patiently<T>(step: impl Future<Output = io::Result<T>>) -> io::Result<T> {
    timeout(SILENCE_MAX, step).await?
}
