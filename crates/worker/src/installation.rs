//! `hardware.toml`: what each learner computes on the hardware that one site trains it on.
//!
//! A model spec pins the code, which all hospitals share. The bits are each hospital's own affair,
//! since no hospital retrains another's shards. They are pinned here, and name the site's lineage,
//! so checkpoints from two kinds of hardware never meet in one chain.

use std::io;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tamsin_learn::features::Features;
use tamsin_learn::{Error, Stop};

use crate::identity::{Identity, SampleModel, changed};
use crate::launch::{self, Launch};
use crate::link::Audience;
use crate::sample::Sample;
use crate::serving::Form;
use crate::source::Source;

const FILE: &str = "hardware.toml";
const PREAMBLE: &str = "# Written by `tamsin learner install`. Do not edit it.\n";

/// One learner, with one features file, at one site.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Installation {
    /// See [`Sample::inputs`]. Other features may leave the sample's risks as they are.
    inputs: String,
    /// What its worker said of itself, and made of the sample on a processor.
    identity: Identity,
    /// What it made of the sample on the hardware that it trains on. Every worker must repeat this.
    pub(crate) pinned: SampleModel,
}

#[derive(Default, Serialize, Deserialize)]
struct Installations {
    /// Oldest first.
    installed: Vec<Installation>,
}

impl Installation {
    /// Starts a worker, to ask it and to see what it makes of these features.
    pub fn of(launch: &Launch, features: &Arc<Features>) -> Result<Self, Error> {
        let source = Source::new(launch, Audience::Author, None)?;
        let mut worker = source.start(&Stop::default())?;
        let claimed = worker.greeting().identity.clone();
        let sample = Sample::new(Form::new(&claimed, features));
        Ok(Self {
            inputs: sample.inputs(),
            identity: claimed.with_sample(sample.on_processor(&mut worker)?),
            pinned: sample.on_own_hardware(&mut worker)?,
        })
    }

    /// The learner's label in `workers.toml`.
    pub fn label(&self) -> String {
        format!("{}-{:.4}", self.identity.label(), self.inputs)
    }

    /// What it trains on.
    pub fn hardware(&self) -> &str {
        &self.pinned.hardware
    }

    /// Lets a site train this learner, in place of any earlier installation of it with the same
    /// features.
    ///
    /// Refuses another command for a learner that is already pinned to these very bits. The two may
    /// differ in data that the sample does not bring into play, and the site would then build on
    /// the checkpoints of the one with the other.
    pub fn save(&self, launch: &Launch, site_folder: &Path) -> io::Result<()> {
        let mut all: Installations = launch::read(site_folder, FILE)?;
        let label = self.label();
        let is_twin = |other: &Self| other.label() == label && other.pinned == self.pinned;
        if all.installed.iter().any(is_twin)
            && let Some(present) = Launch::find(site_folder, &label)?
            && (&present.command, &present.directory) != (&launch.command, &launch.directory)
        {
            return Err(io::Error::other(format!(
                "{} already starts {label} with another command or from another directory, and \
                 cannot tell the two apart. If it is the same learner and has only moved, edit \
                 workers.toml. If its data or settings differ, change its source too, so that it \
                 becomes another learner",
                site_folder.display()
            )));
        }
        launch.save(site_folder, label)?;
        let is_earlier = |other: &&mut Self| other.is_of(&self.identity, &self.inputs);
        match all.installed.iter_mut().find(is_earlier) {
            Some(earlier) => earlier.clone_from(self),
            None => all.installed.push(self.clone()),
        }
        launch::write(site_folder, FILE, PREAMBLE, &all)
    }

    /// How the site has installed the learner that a model spec asks for. Until it has, it is
    /// expected to have the hardware of whoever wrote that spec.
    ///
    /// On another processor than that, the sample's risks are compared only to a part in a
    /// thousand, so two installations may fit. The oldest is taken: a later one never displaces it.
    pub(crate) fn find(
        site_folder: Option<&Path>,
        wanted: &Identity,
        sample: &Sample,
    ) -> Result<Self, Error> {
        let read = |folder| launch::read::<Installations>(folder, FILE);
        let all = (site_folder.map(read).transpose())
            .map_err(|error| Error::Training(error.to_string()))?;
        let inputs = sample.inputs();
        let mut installed = all.unwrap_or_default().installed.into_iter();
        let found = installed.find(|installed| installed.is_of(wanted, &inputs));
        Ok(found.unwrap_or_else(|| Self {
            inputs,
            identity: wanted.clone(),
            pinned: wanted.sample.clone(),
        }))
    }

    /// Refuses a learner other than the one that a model spec asks for, and says how it differs.
    pub(crate) fn require(&self, wanted: &Identity) -> Result<(), Error> {
        wanted.require_code(&self.identity)?;
        if wanted.sample.agrees(&self.identity.sample) {
            return Ok(());
        }
        Err(changed("its sample model is not the model spec's"))
    }

    fn is_of(&self, identity: &Identity, inputs: &str) -> bool {
        self.inputs == inputs && self.require(identity).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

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
            hold_out: false,
            trace_held_out: false,
            layout: Layout::BASE,
            fingerprint: BTreeMap::new(),
            sample: SampleModel::default(),
        };
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join(FILE), "format = [").unwrap();
        let learner = crate::learner(&identity.spec(0), Some(folder.path())).unwrap();

        let mut stay = [Row::empty(1)];
        (stay[0].values[0], stay[0].label) = (80.0, Some(false));
        let trained = learner.train(learner.start([0; 32]).unwrap(), &[&stay], [0; 32]);
        let error = trained.unwrap_err().to_string();
        assert!(error.contains(FILE), "{error}");
    }
}
