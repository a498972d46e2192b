//! One task for each site's link. Signatures and contributions are checked here, side by side, so that
//! the driver's work for a message stays small.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use ed25519_dalek::VerifyingKey;
use tamsin_node::Trust;
use tamsin_node::crowd::Crowd;
use tamsin_node::link::{FrameReader, FrameWriter, Listener};
use tamsin_node::wire::{self, Inbox};
use tamsin_protocol::hub::{self as rules, LinkId};
use tamsin_protocol::{SiteId, ToHub};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::Hub;
use crate::driver::Input;
use crate::learners::Learners;

/// Anybody can make a key and dial, so those that the ledger does not know get little room and little time.
const STRANGERS_MAX: usize = 64;
const STRANGER_STAY: Duration = Duration::from_secs(10);
const APPLICATION_BYTES_MAX: usize = 256;
/// What a site sends may go into an entry, and one that the ledger refuses would stop the hub for everyone.
const ENVELOPE_BYTES_MAX: usize = tamsin_ledger::ENTRY_BYTES_MAX / 2;

struct Link {
    id: LinkId,
    key: VerifyingKey,
    trust: Arc<Trust>,
    learners: Arc<Learners>,
    inputs: mpsc::Sender<Input>,
}

pub(crate) async fn accept_all(
    mut listener: Listener,
    trust: Arc<Trust>,
    learners: Arc<Learners>,
    inputs: mpsc::Sender<Input>,
) {
    let lobby = Crowd::new(STRANGERS_MAX);
    for id in 0.. {
        let (key, reader, writer) = listener.accept().await;
        let link = Link {
            id,
            key,
            trust: Arc::clone(&trust),
            learners: Arc::clone(&learners),
            inputs: inputs.clone(),
        };
        tokio::spawn(link.serve(reader, writer, lobby.clone()));
    }
}

impl Link {
    async fn serve(self, reader: FrameReader, writer: FrameWriter, lobby: Crowd) {
        let (key, hub) = (self.key, Hub { inputs: self.inputs.clone() });
        let find = move |rules: &rules::Hub| {
            rules.state().members().find(|(_, member)| member.key == key).map(|(site, _)| site)
        };
        let Some(site) = hub.inspect(find).await else { return };

        let (outbox, queue) = mpsc::channel(wire::OUTBOX_MESSAGES);
        _ = self.inputs.send(Input::Connected(self.id, Box::new(key), outbox)).await;
        let receiving = async {
            match site {
                Some(site) => self.receive_all(site, reader).await,
                None => {
                    let stay = timeout(STRANGER_STAY, self.receive_application(reader));
                    lobby.enter().hold(stay).await.ok_or(io::ErrorKind::TimedOut)??
                }
            }
        };
        let ended = tokio::select! {
            ended = wire::send_all(writer, queue) => ended,
            ended = receiving => ended,
        };
        match (site, ended) {
            (Some(site), Err(error)) if error.kind() == io::ErrorKind::InvalidData => {
                tracing::warn!(%site, %error, "dropped a link")
            }
            (_, ended) => tracing::debug!(?ended, "a link ended"),
        }
        _ = self.inputs.send(Input::Disconnected(self.id)).await;
    }

    /// A new site that this hub had not yet read of ends up here too. It is cut off, and dials again.
    async fn receive_application(&self, reader: FrameReader) -> io::Result<()> {
        let mut inbox = Inbox::within(reader, APPLICATION_BYTES_MAX, 0);
        if let application @ ToHub::Apply(_) = inbox.receive().await? {
            _ = self.inputs.send(Input::Message(self.id, Box::new(application))).await;
            // The link stays open for the decision.
            inbox.receive::<ToHub>().await?;
        }
        Err(io::Error::other("a stranger may only apply, once"))
    }

    async fn receive_all(&self, site: SiteId, reader: FrameReader) -> io::Result<()> {
        let mut inbox = Inbox::within(reader, ENVELOPE_BYTES_MAX, wire::BYTES_MAX);
        loop {
            let message: ToHub = inbox.receive().await?;
            if !message.is_authentic(site, &self.key, &self.trust.hubs, &self.trust.origin) {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "a message is not authentic"));
            }
            let fault = match &message {
                ToHub::Offer { contribution, .. } => self.learners.check(contribution).err(),
                _ => None,
            };
            let input = match fault {
                None => Input::Message(self.id, Box::new(message)),
                Some(error) => {
                    tracing::warn!(%site, %error, "rejected a contribution");
                    Input::Rejected(self.id, error.to_string())
                }
            };
            self.inputs.send(input).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
        }
    }
}
