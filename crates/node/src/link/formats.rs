//! Which wire format a link speaks.
//!
//! Each end names its formats in the TLS handshake (ALPN, RFC 7301), and the hub picks the newest that
//! both know. Each also names one last choice, under which the two only tell each other their formats
//! and hang up. That choice must never change, since it is how any two releases explain their mismatch.

use std::fmt;
use std::io;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

const LAST_CHOICE: &[u8] = b"tamsin-formats";

/// The wire formats that a release speaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Formats {
    /// The oldest of them.
    pub oldest: u8,
    /// The newest of them.
    pub newest: u8,
}

impl Formats {
    /// A release speaks one format. Raise it whenever the last release would misread a message.
    pub const SPOKEN: Self = Self {
        oldest: 12,
        newest: 12,
    };

    /// What to offer in a handshake, best first.
    pub(super) fn protocol_names(self) -> Vec<Vec<u8>> {
        let formats = (self.oldest..=self.newest).rev().map(protocol_name);
        formats.chain([LAST_CHOICE.into()]).collect()
    }

    /// The format that the handshake has `chosen`. Without one, the error is a [`Mismatch`].
    pub(super) async fn conclude(
        self,
        chosen: Option<Vec<u8>>,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<u8> {
        let mut formats = self.oldest..=self.newest;
        if let Some(format) = formats.find(|&format| chosen == Some(protocol_name(format))) {
            return Ok(format);
        }
        stream.write_all(&[self.oldest, self.newest]).await?;
        stream.flush().await?;
        let (oldest, newest) = (stream.read_u8().await?, stream.read_u8().await?);
        Err(self.mismatch(Some(Self { oldest, newest })))
    }

    /// Turns a failed handshake into a [`Mismatch`] if the peer did not even know the last choice.
    pub(super) fn explain(self, error: io::Error) -> io::Error {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(
                rustls::Error::NoApplicationProtocol
                | rustls::Error::AlertReceived(rustls::AlertDescription::NoApplicationProtocol),
            ) => self.mismatch(None),
            _ => error,
        }
    }

    fn mismatch(self, peer: Option<Self>) -> io::Error {
        io::Error::new(io::ErrorKind::InvalidData, Mismatch { own: self, peer })
    }
}

fn protocol_name(format: u8) -> Vec<u8> {
    format!("tamsin-wire/{format}").into_bytes()
}

impl fmt::Display for Formats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.oldest == self.newest {
            true => write!(f, "wire format {}", self.newest),
            false => write!(f, "wire formats {} to {}", self.oldest, self.newest),
        }
    }
}

/// The two ends of a link have no wire format in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mismatch {
    own: Formats,
    /// Nothing for a release from before formats were negotiated.
    peer: Option<Formats>,
}

impl Mismatch {
    /// The mismatch that `error` reports, if it is of that kind.
    pub fn of(error: &io::Error) -> Option<Self> {
        error.get_ref()?.downcast_ref().copied()
    }
}

impl std::error::Error for Mismatch {}

impl fmt::Display for Mismatch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let own = self.own;
        let peer = match self.peer {
            Some(formats) => formats.to_string(),
            None => "wire format 7 or older".into(),
        };
        let older = match self.peer.is_some_and(|peer| peer.newest > own.newest) {
            true => "this node",
            false => "the peer",
        };
        write!(
            f,
            "this node's release speaks {own}, and the peer's speaks {peer}; upgrade {older}"
        )
    }
}
