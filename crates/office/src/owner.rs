//! Refuses a copy of the audit trail that has [another site's mark](TrailMarker).

use std::path::Path;

use tamsin_node::TrailMarker;

use crate::database::Fault;

/// The site whose trail it is.
pub struct Owner(TrailMarker);

impl Owner {
    /// The site with this public identity key.
    pub fn of(identity: &[u8; 32]) -> Self {
        Self(TrailMarker::of(identity))
    }

    /// Refuses a `folder` with another site's mark.
    pub(crate) fn check(&self, folder: &Path) -> Result<(), Fault> {
        match self.0.is_foreign(folder)? {
            true => Err(Fault::Foreign(folder.into())),
            false => Ok(()),
        }
    }

    /// Makes `folder` this site's, unless it is another's.
    pub(crate) fn claim(&self, folder: &Path) -> Result<(), Fault> {
        let is_own = self.0.claim(folder)?;
        is_own.then_some(()).ok_or(Fault::Foreign(folder.into()))
    }
}
