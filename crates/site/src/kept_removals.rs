//! Keeps the removal of a hospital through a restore of every node.
//!
//! A restore keeps the audit trail's folder, so a copy of the configuration lies there too. A site that
//! finds a later removal in such a copy shows it to the hubs, which halt if they have lost it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use tamsin_node::SiteConfig;
use tamsin_protocol::SignedConfiguration;
use tamsin_protocol::governance::Governance;
use tamsin_protocol::site::Memory;

use crate::recovery_log::{CONFIGURATION, FOLDER, read_whole, write_whole_in};

fn trail_folder(config: &SiteConfig) -> PathBuf {
    config.data_dir.join("office")
}

fn removals(governance: &Governance) -> usize {
    let membership = governance.membership();
    membership.all().count() - membership.present().count()
}

/// Saves `signed`, whose records add up to `governance`, if it has a removal.
pub(crate) fn keep(config: &SiteConfig, signed: &SignedConfiguration, governance: &Governance) {
    if removals(governance) > 0 {
        save_in(&trail_folder(config), signed);
    }
}

/// Gives `memory` the configuration of a copy that has further removals, and renews the site's own copy.
pub(crate) fn recall(config: &SiteConfig, memory: &mut Memory) {
    let (trust, folder) = (&config.trust, trail_folder(config));
    let saved = memory.configuration.as_ref();
    let records = saved.map_or(&[][..], |signed| &signed.configuration.records);
    let Ok(mut known) = trust.governance().replay(records) else {
        return;
    };
    // The trails of backups lie in folders of their own until they are merged.
    let backups = fs::read_dir(&folder).into_iter().flatten().flatten();
    for folder in backups.map(|entry| entry.path()).chain([folder]) {
        // Only the recovery log may tell a site of its own removal, which shows that no load came later.
        if let Ok(Some(copy)) = read_whole::<SignedConfiguration>(&folder, CONFIGURATION)
            && trust.hubs.iter().any(|hub| copy.is_by(hub, &trust.origin))
            && let Ok(later) = known.follow(&copy.configuration.records)
            && removals(&later) > removals(&known)
            && later.membership().is_present(config.id)
        {
            save_in(&config.data_dir.join(FOLDER), &copy);
            (known, memory.configuration) = (later, Some(Arc::new(copy)));
        }
    }
    if let Some(signed) = &memory.configuration {
        keep(config, signed, &known);
    }
}

/// A site whose disk is full must still start and erase, and its next start tries again.
fn save_in(folder: &Path, signed: &SignedConfiguration) {
    let save = || -> io::Result<()> {
        fs::create_dir_all(folder)?;
        write_whole_in(folder, CONFIGURATION, signed)
    };
    if let Err(error) = save() {
        tracing::warn!(%error, folder = %folder.display(), "cannot save a copy of the membership");
    }
}
