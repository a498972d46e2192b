//! What two hubs say on a line. Each message is its length and then its body, in pieces. The receiver
//! confirms each piece with one byte.

mod window;

use std::io;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use crate::ENTRY_BYTES_MAX;
use window::{PIECE_BYTES, Window};

/// A line on which nothing moves for this long is given up.
const SILENCE_MAX: Duration = Duration::from_secs(10);
const MESSAGE_BYTES_MAX: usize = 2 * ENTRY_BYTES_MAX;

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// One end of a line between two hubs. The ends take turns, and a turn ends with [`Self::say`] or
/// [`Self::finish`].
pub struct Conversation {
    line: Box<dyn Stream>,
    window: Window,
}

impl Conversation {
    /// Begins one on `line`.
    pub fn new(line: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> Self {
        let (line, window) = (Box::new(line), Window::new(Instant::now()));
        Self { line, window }
    }

    /// Sends the last message of a turn.
    pub async fn say(&mut self, message: &(impl Serialize + Sync)) -> io::Result<()> {
        self.send(message).await?;
        self.finish().await
    }

    /// Sends a message, as fast as the line carries it without a queue.
    pub async fn send(&mut self, message: &(impl Serialize + Sync)) -> io::Result<()> {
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

    /// Waits for the next message.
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
