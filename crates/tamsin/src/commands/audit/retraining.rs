//! How many shards an audit retrains at once.

use std::sync::mpsc;
use std::time::Duration;

use rayon::prelude::*;
use tamsin_learn::Learner;
use tamsin_protocol::ShardId;
use tamsin_unlearn::{Error, Retrained};

/// How often to look whether the cluster has room for more.
const GLANCE: Duration = Duration::from_millis(200);

/// Retrains on all of this machine's cores, or on half of the learner's cluster: the site's
/// erasures need the rest. The results come in any order.
pub fn retrain_all(
    learner: &dyn Learner,
    shards: &[ShardId],
    retrain: impl Fn(&ShardId) -> Result<Retrained, Error> + Sync,
) -> Result<Vec<Retrained>, Error> {
    if learner.cluster_capacity().is_none() {
        return shards.par_iter().map(&retrain).collect();
    }
    let (finish, finished) = mpsc::channel();
    let (mut begun, mut retrained) = (0, Vec::new());
    std::thread::scope(|scope| {
        while retrained.len() < shards.len() {
            let share = learner.cluster_capacity().unwrap_or(1).div_ceil(2);
            while begun < shards.len().min(retrained.len() + share) {
                let (shard, finish, retrain) = (&shards[begun], finish.clone(), &retrain);
                scope.spawn(move || finish.send(retrain(shard)).is_ok());
                begun += 1;
            }
            retrained.extend(finished.recv_timeout(GLANCE).ok().transpose()?);
        }
        Ok(retrained)
    })
}
