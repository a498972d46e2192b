//! Why each shard of a lineage is in service or out of it, for the site's [`MemberReport`].

use tamsin_protocol::{Digest, Manifest, MemberReport};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// It has yet to have a whole member that learned from a record.
    Untrained,
    Trained,
    /// A patient or a stay was taken out of it after that.
    Retraining,
    /// It has come back with this checkpoint, which no load has replaced yet.
    Retrained(Digest),
}

/// The stage of each shard.
pub(super) struct Service(Vec<Stage>);

impl Service {
    pub fn new(shards: u32) -> Self {
        Self(vec![Stage::Untrained; shards as usize])
    }

    /// A shard has been trained to the end.
    pub fn note_whole(&mut self, shard: u32, has_records: bool) {
        let stage = &mut self.0[shard as usize];
        if !has_records {
            *stage = Stage::Untrained;
        } else if *stage == Stage::Untrained {
            *stage = Stage::Trained;
        }
    }

    pub fn note_taken_out(&mut self, shard: u32) {
        let stage = &mut self.0[shard as usize];
        if *stage != Stage::Untrained {
            *stage = Stage::Retraining;
        }
    }

    /// Accounts for a contribution. A member that `is_incumbent` serves while it is retrained.
    pub fn report(
        &mut self,
        manifest: &Manifest,
        is_incumbent: impl Fn(u32) -> bool,
    ) -> MemberReport {
        let mut report = MemberReport {
            slices: manifest.slices,
            ..MemberReport::default()
        };
        for ((shard, head), stage) in (0..).zip(&manifest.shards).zip(&mut self.0) {
            let lacking = manifest.slices - head.slices;
            *stage = match *stage {
                _ if lacking > 0 || is_incumbent(shard) => *stage,
                Stage::Retraining => Stage::Retrained(head.checkpoint),
                Stage::Retrained(checkpoint) if checkpoint != head.checkpoint => Stage::Trained,
                unchanged => unchanged,
            };
            if manifest.trimmed.binary_search(&shard).is_ok() {
                continue;
            }
            report.members_due += 1;
            match stage {
                Stage::Retraining => report.slices_retraining += lacking,
                Stage::Retrained(_) if lacking == 0 => report.retrained.push(shard),
                _ => report.slices_untrained += lacking,
            }
        }
        report
    }
}
