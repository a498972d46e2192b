//! MLLP's framing: a byte before each message, and two after it.

use std::io;

use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite, AsyncWriteExt};

/// Leaves room for a laboratory's report with its PDF.
pub const MESSAGE_BYTES_MAX: usize = 4 << 20;
const START: u8 = 0x0b;
const END: u8 = 0x1c;

pub struct Frame {
    pub bytes: Vec<u8>,
    /// False if the message was too long, and only its start was kept.
    pub is_whole: bool,
}

/// The next message, or `None` if the stream ends before one does. Bytes between frames are skipped.
pub async fn read(stream: &mut (impl AsyncBufRead + Unpin)) -> io::Result<Option<Frame>> {
    let mut begun: Option<Frame> = None;
    loop {
        let buffer = stream.fill_buf().await?;
        if buffer.is_empty() {
            return Ok(None);
        }
        let is_mark = |byte: &u8| matches!(*byte, START | END);
        let length = buffer.iter().position(is_mark).unwrap_or(buffer.len());
        let mark = buffer.get(length).copied();
        if let Some(frame) = &mut begun {
            let room = MESSAGE_BYTES_MAX - frame.bytes.len();
            frame.bytes.extend(&buffer[..length.min(room)]);
            frame.is_whole &= length <= room;
        }
        stream.consume(length + usize::from(mark.is_some()));
        match mark {
            // A sender that gives up on a message begins the next without ending it.
            Some(START) => {
                begun = Some(Frame {
                    bytes: Vec::new(),
                    is_whole: true,
                })
            }
            Some(END) if begun.is_some() => return Ok(begun),
            _ => {}
        }
    }
}

/// Sends a frame in one write, since simple clients expect a reply in one read.
pub async fn write(stream: &mut (impl AsyncWrite + Unpin), message: &str) -> io::Result<()> {
    stream
        .write_all(&[&[START], message.as_bytes(), &[END, b'\r']].concat())
        .await?;
    stream.flush().await
}
