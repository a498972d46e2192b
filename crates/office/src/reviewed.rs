//! What a review has shown, as the text that its sender gives back with the list.

use std::collections::BTreeMap;
use std::fmt;

use tamsin_protocol::SiteId;

const DRAFT: &str = "draft";

/// Its text is the fingerprint, and then perhaps `.draft` and a part like `.2-95` for each large share.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reviewed {
    /// Names the identifiers that would be erased.
    pub fingerprint: String,
    /// Whether they were said to wait for a second person. They then do, whatever has changed since.
    pub needs_approval: bool,
    /// See [`Reach::large_percents`](crate::Reach::large_percents).
    pub large_percents: BTreeMap<SiteId, u64>,
}

impl From<&str> for Reviewed {
    fn from(text: &str) -> Self {
        let share = |part: &str| {
            let (site, percent) = part.split_once('-')?;
            Some((
                SiteId(site.parse().ok()?),
                percent.parse::<u8>().ok()?.into(),
            ))
        };
        let mut parts = text.split('.');
        Self {
            fingerprint: parts.next().unwrap_or_default().into(),
            needs_approval: parts.clone().any(|part| part == DRAFT),
            large_percents: parts.filter_map(share).collect(),
        }
    }
}

impl fmt::Display for Reviewed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.fingerprint)?;
        if self.needs_approval {
            write!(f, ".{DRAFT}")?;
        }
        let mut shares = self.large_percents.iter();
        shares.try_for_each(|(site, percent)| write!(f, ".{}-{percent}", site.0))
    }
}
