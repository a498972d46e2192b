//! Where each version was published.

use serde::{Deserialize, Serialize};
use tamsin_protocol::{Digest, LogIndex, Version};
use tamsin_tables::{Map, tables};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Versions {
    /// Where each name was last published.
    published: Map<Digest, LogIndex>,
}

tables!(Versions: published);

impl Versions {
    pub(crate) fn insert(&mut self, name: Digest, log_index: LogIndex) {
        self.published.insert(name, log_index);
    }

    /// Where the version that is [served](Version::is_served_as) under this name was last published.
    pub(crate) fn get(&self, served: Digest) -> Option<LogIndex> {
        self.published.get(served).or_else(|| {
            let least = Version::least_name_behind(served);
            let (name, log_index) = self.published.starting_at(least).next()?;
            Version::is_served_as(name, served).then_some(log_index)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stopgaps_name_leads_to_its_version_and_a_mistyped_name_to_none() {
        let (mut versions, mut name) = (Versions::default(), Digest::of("test", &[]));
        versions.insert(name, 7);
        let some = Version::name_of_some(name, &[Digest([1; 32])]);
        for served in [name, Version::name_of_base(name), some] {
            assert_eq!(versions.get(served), Some(7));
        }
        name.0[31] ^= 1;
        assert_eq!(versions.get(name), None);
    }
}
