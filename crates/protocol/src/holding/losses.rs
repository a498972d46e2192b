//! The checksums of a patient's lost records.

use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::checksum::Checksum;

/// How many losses of one patient's records are kept apart. Further ones are added to the last.
pub(super) const LOSSES_MAX: usize = 3;

type Places = [Checksum; LOSSES_MAX];

const NONE: Places = [Checksum {
    sum: 0,
    edges: 0,
    rows: 0,
}; LOSSES_MAX];

/// Behaves and is stored as an array. A site has three holdings of each patient in memory, and nearly none
/// has lost anything, so empty places take no room there.
#[derive(Clone, Debug, Default)]
pub(super) struct Losses(Option<Box<Places>>);

impl From<Places> for Losses {
    fn from(places: Places) -> Self {
        Self((places != NONE).then(|| Box::new(places)))
    }
}

impl Deref for Losses {
    type Target = Places;

    fn deref(&self) -> &Places {
        self.0.as_deref().unwrap_or(&NONE)
    }
}

impl DerefMut for Losses {
    fn deref_mut(&mut self) -> &mut Places {
        self.0.get_or_insert_with(Box::default)
    }
}

impl Serialize for Losses {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (**self).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Losses {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Places::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn losses_are_stored_as_their_array_and_come_back_without_room_if_there_are_none() {
        let mut some = NONE;
        some[1].edges = 1;
        for places in [NONE, some] {
            let bytes = postcard::to_stdvec(&places).unwrap();
            let losses: Losses = postcard::from_bytes(&bytes).unwrap();
            assert_eq!((*losses, losses.0.is_some()), (places, places != NONE));
            assert_eq!(postcard::to_stdvec(&losses).unwrap(), bytes);
        }
    }
}
