//! Remembers the layout that serves while another waits, so that a lost disk does not decide between them.
//!
//! A waiting layout takes over only if it is no worse than the one in service. An emptied site has neither,
//! and the first few records that come back would pass any layout. So it trains the remembered one until it has
//! all its records again, and only then tries the other. The note lies beside `site.toml`, which asks for that.

use std::io::{self, Write};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tamsin_node::SiteConfig;
use tamsin_protocol::Layout;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct InService {
    pub(crate) layout: Layout,
    /// Whether the site has lost its disk since, and has yet to train on all its records again.
    pub(crate) awaits_records: bool,
}

impl InService {
    /// What a site that starts now goes by.
    pub(crate) fn at_start(config: &SiteConfig, was_restored: bool) -> Option<Self> {
        let noted = Self::read(config).filter(|it| it.layout.is_possible())?;
        Some(Self {
            awaits_records: noted.awaits_records || was_restored,
            ..noted
        })
    }

    pub(crate) fn read(config: &SiteConfig) -> Option<Self> {
        serde_json::from_slice(&std::fs::read(path(config)).ok()?).ok()
    }

    /// Writes the note, or takes it away.
    pub(crate) fn save(note: Option<Self>, config: &SiteConfig) -> io::Result<()> {
        let path = path(config);
        let Some(note) = note else {
            return tamsin_files::remove(&path);
        };
        let json = serde_json::to_vec(&note)?;
        tamsin_files::replace(&path, &path.with_extension("draft"), |it| {
            it.write_all(&json)
        })
        .map(drop)
    }
}

fn path(config: &SiteConfig) -> PathBuf {
    config.folder.join("layout-in-service.json")
}
