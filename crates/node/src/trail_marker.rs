//! Marks a copy of the audit trail, and the recovery logs beside it, as one site's own.
//!
//! A limit on age and a waiting list follow from the trail, so another site's events could erase this
//! one's patients. The mark is the name of an empty file beside the database, and so is in each backup.

use std::fs::{self, File};
use std::io;
use std::path::Path;

const PREFIX: &str = "written-by-";

/// Makes and reads one site's mark.
pub struct TrailMarker(String);

impl TrailMarker {
    /// A site leaves a file of this name in a restored trail's folder when it takes a recovery log out of that.
    pub const HAD_LOG: &str = "had-a-recovery-log";

    /// The site with this public identity key. Names such as `site-1` recur in every federation.
    pub fn of(identity: &[u8; 32]) -> Self {
        Self(format!("{PREFIX}{}", hex::encode(&identity[..8])))
    }

    /// Whether `folder` has another site's mark. Earlier releases made none.
    pub fn is_foreign(&self, folder: &Path) -> io::Result<bool> {
        for entry in fs::read_dir(folder)? {
            let name = entry?.file_name().display().to_string();
            if name.starts_with(PREFIX) && name != self.0 {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Makes `folder` this site's, unless it is another's. Returns whether it is this site's now.
    pub fn claim(&self, folder: &Path) -> io::Result<bool> {
        fs::create_dir_all(folder)?;
        if self.is_foreign(folder)? {
            return Ok(false);
        }
        // A site with a full disk must still open its trail, and the next start makes the mark.
        _ = File::create(folder.join(&self.0));
        Ok(true)
    }
}
