//! All that the other tasks and threads send to the driver, over one bounded channel.

use ed25519_dalek::VerifyingKey;
use tamsin_hub_rules::{Hub, LinkId};
use tamsin_node::timeline::Described;
use tamsin_protocol::{Call, CallId, Entry, LogIndex, Query, Reply, ToHub, ToSite};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

use crate::Error;
use crate::database::StoredState;

/// Inputs beyond this many make links wait.
pub(crate) const INPUTS_MAX: usize = 4_096;

/// Where a reply goes.
pub(crate) type Caller = (LinkId, CallId);

pub(crate) enum Input {
    Connected(LinkId, Box<VerifyingKey>, mpsc::Sender<ToSite>),
    Disconnected(LinkId),
    /// The permit is the message's room in its link's window, given back once it is handled.
    Message(LinkId, Box<ToHub>, OwnedSemaphorePermit),
    /// More of a long message has arrived.
    Arriving(LinkId),
    /// The state in the hub's database, if it has one that the ledger agrees with.
    Restored(Option<Box<StoredState>>),
    Read {
        entries: Vec<Entry>,
        length: LogIndex,
        heartbeat: u64,
    },
    /// A touch is about to begin, beside an entry that is slow to arrive.
    Touching,
    /// That touch has succeeded.
    Touched,
    /// A [side touch](Hub::begin_side_touch) has ended, and whether it has succeeded.
    SideTouchEnded(bool),
    Written,
    /// The write in flight lost to another hub's.
    Overtaken,
    /// The write was given up, because the ledger may have lost entries since it was worked out.
    Warned,
    Proven(Caller, Box<Reply>),
    Inspect(Box<dyn FnOnce(&Hub) + Send>),
    /// The process is about to end, and waits for this signal.
    Stop(oneshot::Sender<()>),
    /// This hub's etcd member does not lead, and that of the hub with this number does, if one is named.
    HandedOver(Option<u8>),
    Failed(Error),
}

impl Input {
    /// What the timeline calls the step that handles it.
    pub(crate) fn kind(&self) -> String {
        match self {
            Self::Message(_, message, _) => message.kind(),
            Self::Written => "apply".into(),
            Self::Read { .. } => "follow".into(),
            _ => "other".into(),
        }
    }

    /// Whether the rules only take note of it, so that it need not cause a step.
    ///
    /// A step looks at every hospital, and every hospital asks for a lease five times a second. Those
    /// requests ride on the next write in any case. Nobody waits for its routine question about runs.
    pub(crate) fn can_wait_for_tick(&self) -> bool {
        match self {
            Self::Message(_, message, _) => matches!(
                **message,
                ToHub::Ask { .. } | ToHub::Ping | ToHub::Call(_, Call::Query(Query::Runs))
            ),
            other => matches!(other, Self::Arriving(_)),
        }
    }
}

/// Runs `look` on the driver's thread; nothing if the driver has stopped.
pub(crate) async fn inspect<T: Send + 'static>(
    inputs: &mpsc::Sender<Input>,
    look: impl FnOnce(&Hub) -> T + Send + 'static,
) -> Option<T> {
    let (reply, seen) = oneshot::channel();
    let look = Box::new(move |rules: &Hub| _ = reply.send(look(rules)));
    inputs.send(Input::Inspect(look)).await.ok()?;
    seen.await.ok()
}
