//! Which of a lineage's members a site would serve. A layout or a candidate is judged by that before it
//! takes over.

use std::cell::RefCell;
use std::collections::BTreeMap;

use tamsin_learn::{Examiner, Flaw};
use tamsin_protocol::{Budget, Digest};

use crate::checkpoint::Checkpoint;

/// What was found of one member.
pub(crate) struct Verdict {
    member: Digest,
    cost: Result<Budget, Flaw>,
}

impl Verdict {
    /// Nothing if the checkpoint cannot be read. It is trained again once it is to be contributed.
    pub fn on(member: &Checkpoint, examiner: &dyn Examiner) -> Option<Self> {
        Some(Self {
            member: member.digest(),
            cost: examiner.examine(&member.state().ok()?),
        })
    }
}

/// The verdict on each shard's last member. It stands while an erasure leaves the shard without one.
#[derive(Default)]
pub(super) struct Verdicts(RefCell<BTreeMap<u32, Verdict>>);

impl Verdicts {
    /// A job has left a shard with this `member`, and may have examined what it made.
    pub fn note(&mut self, shard: u32, member: Digest, examined: Option<Verdict>) {
        let verdicts = self.0.get_mut();
        let mut known = examined.into_iter().chain(verdicts.remove(&shard));
        let verdict = known.find(|verdict| verdict.member == member);
        verdicts.extend(verdict.map(|verdict| (shard, verdict)));
    }

    /// Judges a lineage by each shard's whole member, in order. It examines those that no job has.
    pub fn soundness<'a>(
        &self,
        members: impl Iterator<Item = Option<&'a Checkpoint>>,
        examiner: &dyn Examiner,
        mut budget: Budget,
    ) -> Soundness {
        let (mut verdicts, mut soundness) = (self.0.borrow_mut(), Soundness::default());
        for (shard, member) in (0..).zip(members) {
            if member.is_some_and(|member| member.ancestry.rows == 0) {
                continue;
            }
            soundness.with_records += 1;
            let verdict = match (member, verdicts.remove(&shard)) {
                (Some(member), known) => known
                    .filter(|known| known.member == member.digest())
                    .or_else(|| Verdict::on(member, examiner)),
                (None, known) => known,
            };
            let Some(mut verdict) = verdict else {
                soundness.has_unexamined |= member.is_none();
                continue;
            };
            if let (None, Err(flaw)) = (member, &mut verdict.cost) {
                // The reason may quote a risk that an erased member gave.
                flaw.reason = "its last one could not be served, and it is being retrained".into();
            }
            let spend = |cost| budget.spend(cost).map_err(Flaw::broken);
            match verdict.cost.clone().and_then(spend) {
                Ok(left) => budget = left,
                Err(flaw) => drop(soundness.flaws.insert(shard, flaw)),
            }
            verdicts.insert(shard, verdict);
        }
        soundness
    }
}

/// How far a lineage's members can be served.
#[derive(Default)]
pub(super) struct Soundness {
    /// By shard, why a site would leave its member out.
    pub flaws: BTreeMap<u32, Flaw>,
    /// Whether some shard lost its member before that was examined.
    pub has_unexamined: bool,
    /// How many shards have records.
    pub with_records: usize,
}

impl Soundness {
    /// Of the shards that have records.
    pub fn share_flawed(&self) -> f64 {
        self.flaws.len() as f64 / self.with_records.max(1) as f64
    }
}
