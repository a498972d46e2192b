//! A leader that takes over in a storm, and welcomes its holders.

use tamsin_protocol::*;

use crate::script::*;

#[test]
fn the_holders_of_a_storm_are_all_welcomed_after_one_write() {
    const SITES: u16 = 40;
    let patient = |number: u32| {
        let hash = blake3::hash(&number.to_le_bytes());
        Pseudonym(*hash.as_bytes().first_chunk().unwrap())
    };
    let (mut script, all) = (
        Script::founded(SITES),
        Vec::from_iter((0..40_000).map(patient)),
    );
    let mut summaries = Vec::new();
    for (site, some) in (1..).zip(all.chunks(1_000)) {
        let (pseudonyms, commitment) = (some.to_vec(), script.commitment(site, some));
        script.call(
            site,
            Call::Enrol {
                pseudonyms,
                commitment,
            },
        );
        let digests = script.hub.state().erasures().roster_digests(SiteId(site));
        summaries.push(RosterSummary::new(&digests, some.len(), Vec::new()));
    }
    script.call(1, Call::erase(all));

    let mut successor = script.successor();
    for (site, roster) in (1..).zip(summaries) {
        let hello = Hello {
            recovering: false,
            roster,
            ..script.memory(site)
        };
        successor
            .hub
            .connect(site.into(), key(site).verifying_key());
        successor.hub.receive(0, site.into(), ToHub::Hello(hello));
    }
    successor.write_once();
    let owed = successor
        .said
        .iter()
        .filter_map(|(_, message)| match message {
            ToSite::Welcome(welcome) => Some(welcome.roster.len()),
            _ => None,
        });
    assert_eq!(Vec::from_iter(owed), [1_000; SITES as usize]);
}

#[test]
fn an_offer_needs_no_keys_if_its_link_has_brought_spare_ones() {
    for has_spare_keys in [true, false] {
        let mut script = Script::founded(2);
        let [ToHub::Keys(keyring), offer] = offer(&[1, 2], 0, "any", 1) else {
            panic!("keys go first");
        };
        script.hub.disconnect(HOLDER.into());
        script
            .hub
            .connect(HOLDER.into(), key(HOLDER).verifying_key());
        if has_spare_keys {
            script.say(HOLDER, ToHub::SpareKeys(keyring));
        }
        let hello = Hello {
            recovering: false,
            ..script.memory(HOLDER)
        };
        script.say(HOLDER, ToHub::Hello(hello));
        script.say(HOLDER, offer);
        let slot = script.hub.state().member(SiteId(HOLDER)).unwrap().slot;
        assert_eq!(slot.contribution.is_some(), has_spare_keys);
    }
}
