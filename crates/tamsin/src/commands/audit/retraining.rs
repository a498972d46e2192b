//! How many shards an audit retrains at once.

use std::sync::mpsc::{self, Sender};
use std::time::Duration;

use rayon::prelude::*;
use tamsin_learn::{Learner, Stop};
use tamsin_protocol::ShardId;
use tamsin_unlearn::{Error, Inspection, Retrained};

/// How often to look how much of the cluster is left for the audit.
const GLANCE: Duration = Duration::from_millis(500);

/// Retrains on all of this machine's cores, or on the learner's cluster. There it takes half at most,
/// and none of the places that `places_for_erasures` says the site needs now. A shard that has to
/// give way loses only the slice that it was training. The results come in any order.
pub fn retrain_all(
    inspection: &Inspection,
    learner: &dyn Learner,
    shards: &[ShardId],
    progress: impl Fn(u64) + Sync,
    places_for_erasures: impl Fn() -> usize,
) -> Result<Vec<Retrained>, Error> {
    let has_cluster = learner.cluster_capacity().is_some();
    let (on_cluster, here): (Vec<ShardId>, Vec<ShardId>) = shards
        .iter()
        .partition(|shard| has_cluster && matches!(shard, ShardId::Member(_)));
    let retrain_here = |shard| inspection.retrain(shard, &progress);
    let retrained: Result<Vec<_>, _> = here.into_par_iter().map(retrain_here).collect();
    let (mut retrained, mut waiting) = (retrained?, on_cluster.into_iter());
    let (finish, finished) = mpsc::channel();
    std::thread::scope(|scope| {
        let mut begun: Vec<Turns> = Vec::new();
        while retrained.len() < shards.len() {
            let capacity = learner.cluster_capacity().unwrap_or(1);
            let left = capacity.saturating_sub(places_for_erasures());
            let share = left.min(capacity.div_ceil(2));
            for shard in waiting.by_ref().take(share.saturating_sub(begun.len())) {
                let ((sender, turns), finish, progress) = (mpsc::channel(), &finish, &progress);
                scope.spawn(move || {
                    _ = finish.send(inspection.retrain_in_turns(shard, progress, turns));
                });
                begun.push(Turns {
                    shard,
                    sender,
                    present: None,
                });
            }
            for (rank, turns) in begun.iter_mut().enumerate() {
                if rank < share {
                    turns.go_on();
                } else {
                    turns.give_way();
                }
            }
            learner.keep_places(share);
            if let Some(done) = finished.recv_timeout(GLANCE).ok().transpose()? {
                begun.retain(|turns| turns.shard != done.shard);
                retrained.push(done);
            }
        }
        Ok(retrained)
    })
}

/// Tells one shard's thread when it may train. Dropping it ends the thread.
struct Turns {
    shard: ShardId,
    sender: Sender<Stop>,
    present: Option<Stop>,
}

impl Turns {
    fn go_on(&mut self) {
        if self.present.is_none() {
            let turn = self.present.insert(Stop::default());
            // A thread that has ended has sent its result.
            _ = self.sender.send(turn.clone());
        }
    }

    fn give_way(&mut self) {
        if let Some(turn) = self.present.take() {
            turn.request();
        }
    }
}

impl Drop for Turns {
    fn drop(&mut self) {
        self.give_way();
    }
}
