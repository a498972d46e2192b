//! One task for each site's link. Signatures and contributions are checked here, side by side, so that
//! the driver's work for a message stays small.

use std::io;
use std::sync::Arc;

use ed25519_dalek::VerifyingKey;
use tamsin_node::Trust;
use tamsin_node::link::{FrameReader, Listener};
use tamsin_node::wire::{self, Inbox};
use tamsin_protocol::ToHub;
use tamsin_protocol::hub::LinkId;
use tokio::sync::mpsc;

use crate::driver::Input;
use crate::learners::Learners;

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
    for id in 0.. {
        let (key, reader, writer) = listener.accept().await;
        let link = Link {
            id,
            key,
            trust: Arc::clone(&trust),
            learners: Arc::clone(&learners),
            inputs: inputs.clone(),
        };
        let (outbox, queue) = mpsc::channel(wire::OUTBOX_MESSAGES);
        if inputs.send(Input::Connected(id, Box::new(key), outbox)).await.is_err() {
            return;
        }
        tokio::spawn(async move {
            let ended = tokio::select! {
                ended = wire::send_all(writer, queue) => ended,
                ended = link.receive_all(reader) => ended,
            };
            match ended {
                Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                    tracing::warn!(%error, "dropped a link")
                }
                ended => tracing::debug!(?ended, "a link ended"),
            }
            _ = link.inputs.send(Input::Disconnected(id)).await;
        });
    }
}

impl Link {
    async fn receive_all(&self, reader: FrameReader) -> io::Result<()> {
        let mut inbox = Inbox::new(reader);
        let mut claimed = None;
        loop {
            let message: ToHub = inbox.receive().await?;
            // The rules check this claim against the key before they believe anything else.
            if let ToHub::Hello(hello) = &message {
                claimed.get_or_insert(hello.lessee.site);
            }
            let Trust { hubs, origin, .. } = &*self.trust;
            let Some(site) = claimed.filter(|&site| message.is_authentic(site, &self.key, hubs, origin))
            else {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "a message is not authentic"));
            };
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
