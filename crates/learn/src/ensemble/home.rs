//! Keeps a learner's members at their hospital, and other hospitals' members out.

use tamsin_protocol::Parts;

use crate::{Combined, Combiner, Error, Members, Seed, Tally};

/// Wraps a tally or a combiner.
pub struct AtHome<T: ?Sized>(pub Box<T>);

impl Tally for AtHome<dyn Tally> {
    fn insert(&mut self, shard: u32, checkpoint: &[u8]) -> Result<(), Error> {
        self.0.insert(shard, checkpoint)
    }

    fn remove(&mut self, shard: u32, checkpoint: &[u8]) -> Result<(), Error> {
        self.0.remove(shard, checkpoint)
    }

    fn parts(&self, noise: Seed) -> Parts {
        let mut parts = self.0.parts(noise);
        parts.home.append(&mut parts.shared);
        parts
    }
}

impl Combiner for AtHome<dyn Combiner> {
    fn combine(&mut self, members: &Members) -> Combined {
        self.combine_with_votes(members, &[], false)
    }

    /// What another hospital sends is refused unread: the runtime for these members need not be
    /// safe from a hostile model.
    fn combine_with_votes(
        &mut self,
        members: &Members,
        votes: &[f64],
        base_has_seen_sepsis: bool,
    ) -> Combined {
        let own = Members {
            own: members.own,
            others: Vec::new(),
            budget: members.budget,
        };
        let unasked = || Error::Malformed("contribution: this learner shares no members".into());
        let senders = (0..members.others.len()).filter(|&place| !members.others[place].is_empty());
        Combined {
            refused: senders.map(|place| (place, unasked())).collect(),
            ..self.0.combine_with_votes(&own, votes, base_has_seen_sepsis)
        }
    }

    fn loaded_only(&self) -> Option<Box<dyn Combiner>> {
        Some(Box::new(AtHome(self.0.loaded_only()?)))
    }
}

#[cfg(test)]
mod tests {
    use tamsin_protocol::{Budget, Part};

    use super::*;
    use crate::ensemble;

    struct Incurious;

    impl Combiner for Incurious {
        fn combine(&mut self, members: &Members) -> Combined {
            assert!(members.others.is_empty(), "a stranger's member was read");
            Combined::default()
        }
    }

    #[test]
    fn no_member_leaves_and_none_from_elsewhere_is_read() {
        let mut tally = AtHome(ensemble::tally(ensemble::Make::default(), |bytes| {
            Ok((1, true, bytes.to_vec()))
        }));
        tally.insert(0, b"ours").unwrap();
        let parts = tally.parts([0; 32]);
        assert_eq!((parts.shared.len(), parts.home.len()), (0, 1));

        let mut combiner = AtHome::<dyn Combiner>(Box::new(Incurious));
        let hostile = [Part::new(b"theirs".to_vec())];
        let combined = combiner.combine(&Members {
            own: None,
            others: vec![&[], &hostile],
            budget: Budget::WHOLE,
        });
        assert!(matches!(combined.refused[..], [(1, _)]));
    }
}
