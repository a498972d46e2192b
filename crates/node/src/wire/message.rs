//! What a link must know of the messages that it carries.

use serde::Serialize;
use serde::de::DeserializeOwned;
use tamsin_protocol::{
    Answer, CALL_PATIENTS_MAX, Call, LogIndex, Pseudonym, Query, Reply, ToHub, ToSite,
};

use crate::timeline::Described;

/// A message of either direction.
pub trait Message: Serialize + DeserializeOwned + Described {
    /// Whether messages of this direction may arrive compressed. A hub must know what parsing a
    /// message will cost it from the bytes that it has read, so sites compress nothing.
    const MAY_BE_PACKED: bool = false;

    /// Whether it lists things that differ in little but their pseudonyms or tags, and so is worth compressing.
    fn is_repetitive(&self) -> bool {
        false
    }

    /// Whether it need not be sent if a later message of its kind is waiting too.
    fn is_replaceable(&self) -> bool {
        false
    }

    /// The patients that it names, if a lookup of the same may follow.
    fn list(&self) -> Vec<Pseudonym> {
        Vec::new()
    }

    /// Those patients, if it is a lookup.
    fn looked_up(&mut self) -> Option<&mut Vec<Pseudonym>> {
        None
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
    fn is_replaceable(&self) -> bool {
        matches!(self, Self::Offer { .. })
    }

    fn list(&self) -> Vec<Pseudonym> {
        match self {
            Self::Call(_, call) if call.pseudonyms() > CALL_PATIENTS_MAX => Vec::new(),
            Self::Call(_, Call::Erase(orders)) => orders.iter().map(|it| it.pseudonym).collect(),
            Self::Call(_, Call::Query(Query::Erasures { pseudonyms, .. })) => pseudonyms.clone(),
            _ => Vec::new(),
        }
    }

    fn looked_up(&mut self) -> Option<&mut Vec<Pseudonym>> {
        match self {
            Self::Call(_, Call::Query(Query::Erasures { pseudonyms, .. })) => Some(pseudonyms),
            _ => None,
        }
    }

    fn overtaking(&self) -> Option<Overtaking> {
        matches!(self, Self::Ask { .. }).then_some(Overtaking::Always)
    }
}

impl Message for ToSite {
    const MAY_BE_PACKED: bool = true;

    fn is_repetitive(&self) -> bool {
        match self {
            Self::Reply(
                _,
                Reply::Answer(Answer::Proof(_) | Answer::Sample(_) | Answer::Deposits(_)),
            ) => false,
            Self::Version { version, .. } => version.listed.is_some(),
            other => matches!(
                other,
                Self::Erase { .. } | Self::Receipts(_) | Self::Stubs(..) | Self::Reply(..)
            ),
        }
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
