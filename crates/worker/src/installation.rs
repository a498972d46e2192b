//! `hardware.toml`: what each learner computes on the hardware that one site trains it on.
//!
//! A model spec pins the code, which all hospitals share. The bits are each hospital's own affair,
//! since no hospital retrains another's shards. They are pinned here, and name the site's lineage,
//! so checkpoints from two kinds of hardware never meet in one chain.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tamsin_learn::features::Features;
use tamsin_learn::{Error, Stop};

use crate::identity::{Identity, SampleModel};
use crate::launch::{self, Launch};
use crate::link::Audience;
use crate::sample::Sample;
use crate::serving::Form;
use crate::source::Source;

const FILE: &str = "hardware.toml";
const PREAMBLE: &str = "# Written by `tamsin learner install`. Do not edit it.\n";

/// One learner at one site.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Installation {
    /// What its worker said of itself, and made of the sample on a processor.
    identity: Identity,
    /// What it made of the sample on the hardware that it trains on. Every worker must repeat this.
    pub(crate) pinned: SampleModel,
}

type Installations = BTreeMap<String, Installation>;

impl Installation {
    /// Starts a worker, to ask it and to see what it makes of these features.
    pub fn of(launch: &Launch, features: &Arc<Features>) -> Result<Self, Error> {
        let source = Source::new(launch, Audience::Author, None)?;
        let mut worker = source.start(&Stop::default())?;
        let claimed = worker.greeting().identity.clone();
        let sample = Sample::new(Form::new(&claimed, features));
        Ok(Self {
            identity: claimed.with_sample(sample.on_processor(&mut worker)?),
            pinned: sample.on_own_hardware(&mut worker)?,
        })
    }

    /// The learner's label in `workers.toml`.
    pub fn label(&self) -> String {
        self.identity.label()
    }

    /// What it trains on.
    pub fn hardware(&self) -> &str {
        &self.pinned.hardware
    }

    /// Lets a site train this learner, in place of any earlier installation of it.
    pub fn save(&self, launch: &Launch, site_folder: &Path) -> io::Result<()> {
        launch.save(site_folder, self.label())?;
        let mut all: Installations = launch::read(site_folder, FILE)?;
        all.retain(|_, other| !other.identity.is_same_learner(&self.identity));
        all.insert(self.label(), self.clone());
        launch::write(site_folder, FILE, PREAMBLE, &all)
    }

    /// How the site has installed the learner that a model spec asks for. Until it has, it is
    /// expected to have the hardware of whoever wrote that spec.
    pub(crate) fn find(site_folder: Option<&Path>, wanted: &Identity) -> Result<Self, Error> {
        let read = |folder| launch::read::<Installations>(folder, FILE);
        let all = (site_folder.map(read).transpose())
            .map_err(|error| Error::Training(error.to_string()))?;
        let found = (all.unwrap_or_default().into_values())
            .find(|installed| installed.identity.is_same_learner(wanted));
        Ok(found.unwrap_or_else(|| Self {
            identity: wanted.clone(),
            pinned: wanted.sample.clone(),
        }))
    }
}

#[cfg(test)]
mod tests {
    use tamsin_protocol::Layout;
    use tamsin_records::Row;

    use super::*;

    /// A site without a learner would neither purge nor serve its base.
    #[test]
    fn a_damaged_file_stops_only_the_training_of_members_and_is_named() {
        let identity = Identity {
            name: "trees".into(),
            shared: false,
            monotone: false,
            layout: Layout::BASE,
            fingerprint: BTreeMap::new(),
            sample: SampleModel::default(),
        };
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join(FILE), "format = [").unwrap();
        let learner = crate::learner(&identity.spec(0), Some(folder.path())).unwrap();

        let stay = [Row {
            label: Some(false),
            ..Row::empty(1)
        }];
        let trained = learner.train(learner.start([0; 32]).unwrap(), &[&stay], [0; 32]);
        let error = trained.unwrap_err().to_string();
        assert!(error.contains(FILE), "{error}");
    }
}
