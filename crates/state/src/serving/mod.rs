//! Which versions may be served, by which processes, and for how long.

pub(crate) mod lease_lengths;
pub(crate) mod reprieves;
pub(crate) mod versions;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tamsin_protocol::{Digest, Genesis, Header, Incarnation, LogIndex, SiteId, Start};
use tamsin_tables::tables;
use tamsin_transparency::Branch;

use self::lease_lengths::{LeaseLengths, LostLeases};
use self::reprieves::Reprieves;
use self::versions::Versions;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Serving {
    pub(crate) lease: LeaseLengths,
    pub(crate) lost_leases: LostLeases,
    pub(crate) reprieves: Reprieves,
    incarnations: BTreeSet<Incarnation>,
    starts: BTreeMap<SiteId, Start>,
    versions: Versions,
    watermark: LogIndex,
    fenced_watermark: LogIndex,
    /// The entry that published the newest version, and the way to its name among the facts.
    publication: Option<(Header, Branch)>,
}

tables!(Serving: versions);

impl Serving {
    pub(crate) fn new(genesis: &Genesis) -> Self {
        Self {
            lease: LeaseLengths::settled(genesis.lease_ms),
            lost_leases: LostLeases::default(),
            reprieves: Reprieves::default(),
            incarnations: BTreeSet::new(),
            starts: BTreeMap::new(),
            versions: Versions::default(),
            watermark: 0,
            fenced_watermark: 0,
            publication: None,
        }
    }

    pub(crate) fn join(&mut self, incarnation: Incarnation) {
        self.incarnations.insert(incarnation);
    }

    pub(crate) fn lapse(&mut self, incarnation: Incarnation) {
        self.incarnations.remove(&incarnation);
    }

    pub(crate) fn note_start(&mut self, start: Start) {
        self.starts.insert(start.site, start);
    }

    pub(crate) fn note_version(&mut self, name: Digest, log_index: LogIndex) {
        self.versions.insert(name, log_index);
    }

    pub(crate) fn note_publication(&mut self, header: Header, fact: Branch) {
        self.publication = Some((header, fact));
    }

    pub(crate) fn raise_watermark(&mut self, log_index: LogIndex) {
        self.watermark = log_index;
    }

    pub(crate) fn fence(&mut self, watermark: LogIndex) {
        self.fenced_watermark = watermark;
    }

    pub(crate) fn incarnations(&self) -> &BTreeSet<Incarnation> {
        &self.incarnations
    }

    pub(crate) fn starts(&self) -> &BTreeMap<SiteId, Start> {
        &self.starts
    }

    pub(crate) fn versions(&self) -> &Versions {
        &self.versions
    }

    pub(crate) fn watermark(&self) -> LogIndex {
        self.watermark
    }

    pub(crate) fn fenced_watermark(&self) -> LogIndex {
        self.fenced_watermark
    }

    pub(crate) fn publication(&self) -> &Option<(Header, Branch)> {
        &self.publication
    }
}
