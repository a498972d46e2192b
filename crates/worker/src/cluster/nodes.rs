//! Which of a cluster's nodes are fit to train. It is told the time.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tamsin_learn::Error;

/// How long a node that failed is left alone. Ray gives up on a silent node sooner than this.
const SHUNNING: Duration = Duration::from_secs(120);
/// The same, when there is no other node to use.
const SHUNNING_OF_ALL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Nodes {
    /// How many workers fit on each. Absent until the cluster has said.
    room: Option<BTreeMap<String, usize>>,
    /// Since when, and why.
    shunned: BTreeMap<String, (Instant, Error)>,
}

impl Nodes {
    pub fn update(&mut self, mut room: BTreeMap<String, usize>) {
        room.retain(|_, workers| *workers > 0);
        self.room = Some(room);
    }

    pub fn shun(&mut self, node: &str, why: Error, now: Instant) {
        self.shunned.insert(node.into(), (now, why));
    }

    pub fn capacity(&mut self, now: Instant) -> usize {
        self.shunned.retain(|_, (since, _)| now < *since + SHUNNING);
        (self.room.iter().flatten())
            .filter(|(node, _)| !self.shunned.contains_key(*node))
            .map(|(_, workers)| workers)
            .sum()
    }

    /// The nodes that a new worker should not go to, or why it can go to none.
    pub fn avoided(&mut self, now: Instant) -> Result<Vec<String>, Error> {
        if self.capacity(now) == 0
            && let Some(room) = &self.room
        {
            let reasons = room.keys().filter_map(|node| self.shunned.get(node));
            match reasons.max_by_key(|(since, _)| since) {
                Some((since, why)) if now < *since + SHUNNING_OF_ALL => return Err(why.clone()),
                Some(_) => self.shunned.clear(),
                None => {
                    return Err(Error::Training(
                        "no node of the Ray cluster has the processors, memory and labels that \
                         one worker needs"
                            .into(),
                    ));
                }
            }
        }
        Ok(self.shunned.keys().cloned().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cluster() -> Nodes {
        let mut nodes = Nodes::default();
        nodes.update(
            [("head", 0), ("a", 2), ("b", 3)]
                .map(|(n, w)| (n.into(), w))
                .into(),
        );
        nodes
    }

    #[test]
    fn a_node_that_failed_is_left_alone_and_later_tried_again() {
        let (mut nodes, now) = (cluster(), Instant::now());
        nodes.shun("a", Error::Stopped, now);
        assert_eq!(nodes.capacity(now), 3);
        assert_eq!(nodes.avoided(now + SHUNNING_OF_ALL).unwrap(), ["a"]);
        assert_eq!(nodes.capacity(now + SHUNNING), 5);
    }

    #[test]
    fn with_no_node_left_the_last_reason_is_given_and_all_are_soon_tried_again() {
        let (mut nodes, now) = (cluster(), Instant::now());
        let later = now + Duration::from_secs(1);
        nodes.shun("b", Error::Stopped, now);
        nodes.shun("a", Error::UnlikeHardware("it is".into()), later);
        let refusal = nodes.avoided(later);
        assert!(matches!(refusal, Err(Error::UnlikeHardware(_))));
        assert!(nodes.avoided(later + SHUNNING_OF_ALL).unwrap().is_empty());
    }

    #[test]
    fn a_cluster_without_room_is_refused_only_once_it_has_said_so() {
        let (mut nodes, now) = (Nodes::default(), Instant::now());
        assert!(nodes.avoided(now).is_ok());
        nodes.update([("head".into(), 0)].into());
        assert!(nodes.avoided(now).is_err());
    }
}
