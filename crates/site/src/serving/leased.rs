//! A version together with its lease: as it is delivered, and as it is ready to answer.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use arc_swap::ArcSwapOption;
use tamsin_learn::Model;
use tamsin_node::lease_clock;
use tamsin_protocol::sealing::Members;
use tamsin_protocol::{LogIndex, SiteId, Version};
use tokio::sync::mpsc::UnboundedSender;

use crate::combining::{Combining, ServingPlan, Verdicts, among_hospitals, hospitals_in};
use crate::error::Error;
use crate::extent::Extent;
use crate::input::Input;

/// The right to answer from one version. The rules hear when it is dropped.
pub(super) struct Lease {
    pub(super) log_index: LogIndex,
    pub(super) until: AtomicU64,
    pub(super) inputs: UnboundedSender<Input>,
}

impl Lease {
    pub(super) fn is_live(&self) -> bool {
        // The clock is read last, so a pause between the two reads can only err towards refusing.
        let until = self.until.load(Ordering::SeqCst);
        lease_clock::now() < until
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        _ = self.inputs.send(Input::Released(self.log_index));
    }
}

#[derive(Clone)]
pub(super) struct Delivery {
    pub(super) version: Version,
    pub(super) members: Members,
    pub(super) plan: Option<ServingPlan>,
    pub(super) watermark: LogIndex,
    pub(super) lease: Arc<Lease>,
}

/// Fields drop in order, so the model is gone before the rules hear that it is.
pub(super) struct Leased {
    pub(super) model: Result<(Arc<dyn Model>, Extent), Error>,
    pub(super) verdicts: Verdicts,
    /// Its members, for a stopgap that has no base.
    pub(super) loaded: Option<Mutex<Combining>>,
    /// Under the name of what is served of it.
    pub(super) version: Version,
    /// Those whose contributions it serves.
    pub(super) hospitals: BTreeSet<SiteId>,
    /// What it was made of. A stopgap has none.
    pub(super) source: Option<Delivery>,
    pub(super) lacks_members: bool,
    pub(super) lease: Arc<Lease>,
}

impl Leased {
    /// What may go on answering of it while `next` waits for members.
    pub(super) fn outlasting(
        self: Arc<Self>,
        next: &Delivery,
        next_has_model: bool,
        combining: &Combining,
    ) -> Option<Arc<Self>> {
        if !can_answer(&self.model) {
            return None;
        }
        if self.lease.log_index < next.watermark {
            // An erasure has ended it. Its last lease is used up only if there would be no model at all,
            // so that no fence waits for the default refusal.
            return (!next_has_model).then_some(self);
        }
        // A hospital may have been left out because it holds a patient who is held back.
        let kept = &self.hospitals & &hospitals_in(&next.members);
        if kept == self.hospitals {
            return Some(self);
        }
        let rest = self.among(kept, combining.another())?;
        can_answer(&rest.model).then(|| Arc::new(rest))
    }

    /// The same version on the same lease with only these hospitals, under a name of its own.
    fn among(&self, hospitals: BTreeSet<SiteId>, mut combining: Combining) -> Option<Self> {
        let delivery = self.source.as_ref()?;
        let (mut version, members) = among_hospitals(
            &delivery.version,
            &delivery.members,
            &hospitals,
            combining.site,
        );
        let model = combining.model(&version, &members, delivery.plan.as_ref());
        let subset = (
            "among",
            &hospitals,
            combining.served_name(version.name, &members),
        );
        version.name = Version::name_of_some(version.name, &subset);
        Some(Self {
            model,
            verdicts: combining.verdicts().clone(),
            loaded: combining.loaded_only().map(Mutex::new),
            version,
            hospitals,
            source: self.source.clone(),
            lacks_members: true,
            lease: Arc::clone(&self.lease),
        })
    }
}

pub(super) fn can_answer(model: &Result<(Arc<dyn Model>, Extent), Error>) -> bool {
    matches!(model, Ok((_, extent)) if extent.require_members().is_ok())
}

pub(super) fn live(place: &ArcSwapOption<Leased>) -> Option<Arc<Leased>> {
    place.load_full().filter(|leased| leased.lease.is_live())
}
