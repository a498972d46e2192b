//! What the driver keeps for one link. All of it is bounded link by link, so that no site pays for
//! another.

use std::collections::{HashMap, VecDeque};

use tamsin_hub_rules::{LinkId, Output};
use tamsin_protocol::{Millis, ToHub, ToSite, encoded_bytes};
use tamsin_state::State;
use tokio::sync::mpsc;

use crate::answers::Question;

/// A site that asks for more replies than it reads is cut off at this many bytes of them.
const UNSENT_BYTES_MAX: usize = 64 << 20;
/// A receipt counts for far less than its size, since one honest call can bring back a million.
const RECEIPT_BYTES: usize = 20;
/// A site's queries beyond this many bytes are answered at once, and the site asks again.
const HELD_BYTES_MAX: usize = 4 << 20;

pub(crate) struct Peer {
    outbox: mpsc::Sender<ToSite>,
    /// For each message that may still be in the outbox, how many bytes it counts for.
    unsent: VecDeque<usize>,
    unsent_bytes: usize,
    held: Vec<Question>,
}

impl Peer {
    pub(crate) fn new(outbox: mpsc::Sender<ToSite>) -> Self {
        Self {
            outbox,
            unsent: VecDeque::new(),
            unsent_bytes: 0,
            held: Vec::new(),
        }
    }

    /// Returns whether there was room for the message.
    pub(crate) fn send(&mut self, message: ToSite) -> bool {
        let queued = self.outbox.max_capacity() - self.outbox.capacity();
        self.unsent_bytes -= self
            .unsent
            .drain(..self.unsent.len().saturating_sub(queued))
            .sum::<usize>();
        let bytes = match &message {
            ToSite::Reply(..) | ToSite::Page { .. } | ToSite::Pieces(_) => encoded_bytes(&message),
            ToSite::Stubs(..) => encoded_bytes(&message),
            ToSite::Receipts(receipts) => receipts.len() * RECEIPT_BYTES,
            _ => 0,
        };
        self.unsent.push_back(bytes);
        self.unsent_bytes += bytes;
        self.unsent_bytes <= UNSENT_BYTES_MAX && self.outbox.try_send(message).is_ok()
    }

    pub(crate) fn hold(&mut self, question: Question) {
        self.held.push(question);
    }

    /// Drops a query that its site has given up.
    pub(crate) fn hear(&mut self, message: &ToHub) {
        if let ToHub::GiveUp(call) = message {
            self.held.retain(|question| question.call != *call);
        }
    }

    /// The queries to answer now.
    pub(crate) fn take_due(&mut self, state: &State, now: Millis) -> Vec<Question> {
        let mut held_bytes = 0;
        let due = self.held.extract_if(.., |question| {
            question.is_due(state, now) || {
                held_bytes += question.bytes();
                held_bytes > HELD_BYTES_MAX
            }
        });
        due.collect()
    }
}

/// Takes and sends the messages that come before any other kind of output. Returns the links that had
/// no room, whose peers it removes so that no later message can follow a lost one.
pub(crate) fn send_first(
    peers: &mut HashMap<LinkId, Peer>,
    outputs: &mut Vec<Output>,
) -> Vec<LinkId> {
    let is_message = |output: &&Output| matches!(output, Output::Send(..));
    let count = outputs.iter().take_while(is_message).count();
    let mut full = Vec::new();
    for output in outputs.drain(..count) {
        if let Output::Send(link, message) = output
            && peers.get_mut(&link).is_some_and(|peer| !peer.send(message))
        {
            peers.remove(&link);
            full.push(link);
        }
    }
    full
}

#[cfg(test)]
mod tests {
    use tamsin_protocol::{ErasureRequest, Pseudonym, Query, ReceiptKey, Reply, SiteId};

    use super::*;

    #[test]
    fn early_messages_pass_no_other_output_and_none_follows_one_that_had_no_room() {
        let (outbox, queue) = mpsc::channel(2);
        let mut peers = HashMap::from([(1, Peer::new(outbox))]);
        let greeting = || Output::Send(1, ToSite::Greeting);
        let mut outputs = vec![greeting(), Output::Close(2), greeting()];
        assert!(send_first(&mut peers, &mut outputs).is_empty());
        assert_eq!((queue.len(), outputs.len()), (1, 2));

        let mut outputs = vec![greeting(), greeting(), greeting()];
        assert_eq!(send_first(&mut peers, &mut outputs), [1]);
        assert!(peers.is_empty());
    }

    #[test]
    fn a_query_that_is_given_up_is_held_no_longer() {
        let mut peer = Peer::new(mpsc::channel(1).0);
        for call in 0..3 {
            peer.hold(Question::new(SiteId(1), call, Query::Network, 0));
        }
        peer.hear(&ToHub::GiveUp(1));
        assert!(peer.held.iter().map(|question| question.call).eq([0, 2]));
    }

    #[test]
    fn a_site_that_reads_its_replies_gets_any_number_and_one_that_does_not_is_cut_off() {
        let (outbox, mut queue) = mpsc::channel(1_000);
        let (mut peer, reply) = (Peer::new(outbox), || {
            ToSite::Reply(0, Reply::Forbidden("x".repeat(1 << 20)))
        });
        assert!((0..100).all(|_| peer.send(reply()) && queue.try_recv().is_ok()));
        assert_eq!((0..100).take_while(|_| peer.send(reply())).count(), 63);
    }

    #[test]
    fn a_site_that_asks_for_receipts_and_does_not_read_them_is_cut_off() {
        let receipt = ReceiptKey([0; 32]).issue(ErasureRequest::new(Pseudonym::default(), 0), None);
        let (outbox, _queue) = mpsc::channel(1_000);
        let mut peer = Peer::new(outbox);
        let sent = (0..100).take_while(|_| peer.send(ToSite::Receipts(vec![receipt; 50_000])));
        assert!((3_000_000..4_000_000).contains(&(sent.count() * 50_000)));
    }
}
