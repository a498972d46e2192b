//! The runs that a site has on other machines. The ledger keeps their names, so that a site which
//! loses its disk still knows where a worker may have its patients.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// How many runs the ledger keeps for one site, and how many one call may name.
pub const RUNS_MAX: usize = 4_096;
const NAME_BYTES_MAX: usize = 256;

/// What has become of some runs. A name says where its run is, and nothing of any patient.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunNews {
    /// They are about to be sent records.
    Begun(Vec<String>),
    /// Nothing is left of them.
    Gone(Vec<String>),
}

impl RunNews {
    /// The runs that it concerns.
    pub fn names(&self) -> &[String] {
        let (Self::Begun(names) | Self::Gone(names)) = self;
        names
    }

    /// The part that would change `known`, or why it is refused.
    pub fn beyond(mut self, known: &BTreeSet<String>) -> Result<Self, &'static str> {
        let is_too_long = |name: &String| name.len() > NAME_BYTES_MAX;
        if self.names().len() > RUNS_MAX || self.names().iter().any(is_too_long) {
            return Err("the runs are too many, or their names too long");
        }
        match &mut self {
            Self::Gone(names) => names.retain(|name| known.contains(name)),
            Self::Begun(names) => {
                names.retain(|name| !known.contains(name));
                if known.len() + names.len() > RUNS_MAX {
                    return Err("too many of this site's runs are under way or away");
                }
            }
        }
        Ok(self)
    }

    /// Brings the names of the `known` runs up to date.
    pub fn apply(&self, known: &mut BTreeSet<String>) {
        match self {
            Self::Begun(names) => known.extend(names.iter().cloned()),
            Self::Gone(names) => names.iter().for_each(|name| _ = known.remove(name)),
        }
    }
}
