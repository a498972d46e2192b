//! What the state keeps of the identifiers that are [set aside](crate::across::persons::set_aside).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tamsin_protocol::{LogIndex, Pseudonym, SiteId};
use tamsin_tables::{Map, tables};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct SetAside {
    /// See [`Event::BeginSettingAside`](tamsin_protocol::Event::BeginSettingAside).
    pub(crate) has_begun: bool,
    pub(crate) identifiers: Map<Pseudonym, ()>,
    /// How many those are.
    pub(crate) count: u64,
    /// The same identifiers by holder, each with the log index at which that holder was told.
    pub(crate) held: Map<(SiteId, Pseudonym), LogIndex>,
    /// The holders of which a leased version may still have something that is set aside.
    pub(crate) unfenced: BTreeMap<SiteId, Unfenced>,
    /// Whether any link has ever had exactly one erased end. Until then no change can matter.
    pub(crate) has_waited: bool,
    /// Whether a [cut](crate::identities::stated::Person::is_cut) person has ever waited. A change far from its draft may make it whole.
    pub(crate) has_cut_person: bool,
    /// The identifiers near which the drafts must be looked at again before the entry ends.
    pub(crate) changed: BTreeSet<Pseudonym>,
    /// What the last entry changed at each holder: true for set aside, and false for taken back.
    pub(crate) changes: BTreeMap<SiteId, BTreeMap<Pseudonym, bool>>,
    /// The identifiers that the entry being applied has set aside, in groups, each with the erased
    /// identifiers that it is linked to. They are noted only if they may get reprieves.
    pub(crate) causes: Vec<(BTreeSet<Pseudonym>, BTreeSet<Pseudonym>)>,
}

tables!(SetAside: identifiers, held);

/// One holder's way to the fence.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Unfenced {
    /// Each log index at which it was told to set some aside, with the erasures that wait for that.
    pub(crate) orders: BTreeMap<LogIndex, BTreeSet<Pseudonym>>,
    /// The versions that await a fence, oldest first, each with how far its slot was clean then.
    pub(crate) versions: VecDeque<(LogIndex, LogIndex)>,
}

impl SetAside {
    pub(crate) fn begin_entry(&mut self) {
        self.changes.clear();
    }

    pub(crate) fn contains(&self, pseudonym: Pseudonym) -> bool {
        self.count > 0 && self.identifiers.get(pseudonym).is_some()
    }

    /// The version at `log_index` has made the slot of `site` clean through `through`.
    pub(crate) fn clear(&mut self, log_index: LogIndex, site: SiteId, through: LogIndex) {
        if let Some(unfenced) = self.unfenced.get_mut(&site) {
            unfenced.versions.push_back((log_index, through));
        }
    }
}
