//! The hospital's last [`Score`] in a file, so that a site which restarts while its members are being
//! retrained still knows what they are worth.
//!
//! The file has only what the other hospitals have been told: a few rounded means over hundreds of
//! patients. It is not synced. Without it the members count as unmeasured.

use std::path::PathBuf;
use std::sync::Arc;

use tamsin_protocol::{Digest, Score};
use tamsin_store::{Disk, Secret, salvage};

use crate::training_plan::TrainingPlan;

pub(crate) struct SavedScore {
    disk: Arc<dyn Disk>,
    secret: Secret,
    path: PathBuf,
    /// What the file has: a check, and then the score. It is empty if there is no file.
    bytes: Vec<u8>,
}

impl SavedScore {
    pub fn open(disk: Arc<dyn Disk>, secret: Secret, path: PathBuf) -> Self {
        let bytes = salvage::read_all(&*disk, &path).unwrap_or_default();
        Self {
            disk,
            secret,
            path,
            bytes,
        }
    }

    /// Nothing if the file is damaged, or is of other members than this training plan's.
    pub fn of(&self, plan: &TrainingPlan) -> Option<Score> {
        let (score, _) = Score::take_from(self.bytes.get(size_of::<Digest>()..)?)?;
        (self.encode(plan, score) == self.bytes).then_some(score)
    }

    /// Has the file hold this score, or deletes it. After a failure, the next call tries again.
    pub fn save(&mut self, plan: &TrainingPlan, score: Option<Score>) {
        let bytes = score.map_or(Vec::new(), |score| self.encode(plan, score));
        if bytes == self.bytes {
            return;
        }
        let (disk, path) = (&self.disk, &self.path);
        let saved = match score {
            None => disk.remove(path),
            Some(_) => {
                (disk.write(path, 0, &bytes)).and_then(|()| disk.truncate(path, bytes.len() as u64))
            }
        };
        match saved {
            Ok(()) => self.bytes = bytes,
            Err(error) => tracing::warn!(%error, "cannot save the members' score"),
        }
    }

    fn encode(&self, plan: &TrainingPlan, score: Score) -> Vec<u8> {
        let shape = [plan.layout.shards, plan.layout.slices].map(u32::to_le_bytes);
        let (spec, score) = (plan.spec.trained(), score.to_bytes());
        let check = (self.secret).hash("score", &[&spec.0, shape.as_flattened(), &score]);
        [&check.0[..], &score].concat()
    }
}
