//! What a link must know of the messages that it carries.

use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tamsin_protocol::{LogIndex, Part, ToHub, ToSite};

/// A message that may carry parts.
pub trait Message: Serialize + DeserializeOwned {
    /// The parts, if it is of the kind that has them.
    fn parts(&self) -> Option<&[Part]>;

    /// Puts them back.
    fn set_parts(&mut self, parts: Vec<Part>);

    /// Whether an earlier message with parts need not be sent any more.
    fn supersedes(&self) -> bool {
        self.parts().is_some()
    }

    /// When it may go ahead of a long message, if ever. Such messages keep their own order.
    fn overtaking(&self) -> Option<Overtaking>;

    /// The low watermark that the peer has heard of, once it has this message.
    fn watermark(&self) -> Option<LogIndex> {
        None
    }
}

/// When a message may go ahead of earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overtaking {
    /// It asks for a lease, which says nothing about what was sent before.
    Always,
    /// It gives a lease from this low watermark on. A site lets its lease cover every version that
    /// it installs later, unless that is below a watermark that it has heard of. So a lease that
    /// overtook the news of its own watermark could come to cover an older version, which is still
    /// on its way. It may overtake only once that news has been sent in its turn.
    OnceTold(LogIndex),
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

    fn overtaking(&self) -> Option<Overtaking> {
        matches!(self, Self::Ask { .. }).then_some(Overtaking::Always)
    }
}

impl Message for ToSite {
    fn parts(&self) -> Option<&[Part]> {
        match self {
            Self::Version { version, .. } => Some(&version.parts),
            Self::Coming(parts) => Some(parts),
            _ => None,
        }
    }

    fn set_parts(&mut self, parts: Vec<Part>) {
        match self {
            Self::Version { version, .. } => version.parts = parts.into(),
            Self::Coming(coming) => *coming = parts.into(),
            _ => {}
        }
    }

    fn supersedes(&self) -> bool {
        matches!(self, Self::Version { .. })
    }

    fn overtaking(&self) -> Option<Overtaking> {
        match *self {
            Self::Grant { watermark, .. } | Self::Renewal { watermark, .. } => {
                Some(Overtaking::OnceTold(watermark))
            }
            _ => None,
        }
    }

    fn watermark(&self) -> Option<LogIndex> {
        match self {
            Self::Welcome(welcome) => Some(welcome.head.head.watermark),
            Self::Head { head, .. } => Some(head.head.watermark),
            // No version below it follows either of these on the link.
            Self::Grant { watermark, .. } | Self::Renewal { watermark, .. } => Some(*watermark),
            _ => None,
        }
    }
}
