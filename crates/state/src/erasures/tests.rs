//! Holders and digests, against a plain model, with rows in memory and in a database.

use std::collections::{BTreeMap, BTreeSet};

use itertools::Itertools;
use proptest::prelude::*;
use tamsin_protocol::{
    Attestation, Attested, Claim, ErasureRequest, Holding, RosterDigests, RosterStatus, Work,
    fingerprint,
};
use tamsin_tables::{MemoryDatabase, adopt};

use super::*;

fn accept(erasures: &mut Erasures, log_index: u64, site: SiteId, id: Pseudonym) {
    let (request, count_before) = (ErasureRequest::new(id, 0), erasures.all().len());
    let before = erasures.begin_accepting(&[request])[0];
    erasures.accept(log_index, site, (request, before), false);
    erasures.end_accepting(log_index, count_before);
}

const SITES: [SiteId; 3] = [SiteId(1), SiteId(2), SiteId(3)];
const PATIENTS: u8 = 6;

#[derive(Clone, Copy, Debug)]
enum Step {
    Enrol,
    Unenrol,
    Confirm(u8),
    Accept,
    Assign,
    Attest,
    ReadAhead,
    Save,
}

#[derive(Default)]
struct Model {
    /// What the digests count each patient on each roster as.
    counted: BTreeMap<(Pseudonym, SiteId), RosterStatus>,
    accepted: BTreeSet<Pseudonym>,
    assigned: BTreeSet<Pseudonym>,
    attested: BTreeSet<(Pseudonym, SiteId)>,
}

fn patient(number: u8) -> Pseudonym {
    Pseudonym([1 + 40 * number; 16])
}

fn steps() -> impl Strategy<Value = Vec<(Step, SiteId, Pseudonym)>> {
    let step = prop_oneof![
        6 => Just(Step::Enrol),
        1 => Just(Step::Unenrol),
        4 => any::<u8>().prop_map(Step::Confirm),
        1 => Just(Step::Accept),
        1 => Just(Step::Assign),
        3 => Just(Step::Attest),
        1 => Just(Step::ReadAhead),
        2 => Just(Step::Save),
    ];
    let (site, id) = (
        prop::sample::select(&SITES),
        (0..PATIENTS).prop_map(patient),
    );
    prop::collection::vec((step, site, id), 0..100)
}

fn retrained(patient: Pseudonym) -> Attestation {
    Attestation {
        claim: Claim::Retrained,
        head: Default::default(),
        root: tamsin_transparency::Hash::EMPTY,
        purges: vec![Attested {
            pseudonyms: vec![patient],
            work: Work::nothing_stored(),
        }],
        signature: [0; 64].into(),
    }
}

fn check(erasures: &Erasures, model: &Model) {
    let mut digests = SITES.map(|_| RosterDigests::default());
    for id in (0..PATIENTS).map(patient) {
        let mut waiting = Vec::new();
        for (site, digests) in SITES.into_iter().zip(&mut digests) {
            let Some(&counted) = model.counted.get(&(id, site)) else {
                assert_eq!(erasures.listing(site, id), RosterStatus::Held(None));
                assert_eq!(erasures.has_confirmed(site, id), None);
                continue;
            };
            digests.toggle((id, counted));
            if model.attested.contains(&(id, site)) {
                assert_eq!(erasures.listing(site, id), RosterStatus::Attested);
                continue;
            }
            waiting.push(site);
            let has_confirmed = match counted {
                RosterStatus::Held(seal) => Some(seal.is_some()),
                _ => None,
            };
            assert_eq!(erasures.has_confirmed(site, id), has_confirmed);
            if model.assigned.contains(&id) {
                let owed = erasures.owed_listing(site, erasures.index_of(id));
                assert_eq!(
                    (owed.listing.1, owed.counted),
                    (RosterStatus::Owed, fingerprint((id, counted)))
                );
            } else {
                assert_eq!(erasures.listing(site, id), counted);
            }
        }
        assert_eq!(erasures.waiting_for(id).collect_vec(), waiting);
        let has_row = !waiting.is_empty() && !model.assigned.contains(&id);
        assert_eq!(erasures.holders.get(id).is_some(), has_row);
    }
    assert!(SITES.map(|site| erasures.roster_digests(site)) == digests);
}

proptest! {
    #[test]
    fn holders_and_digests_are_current_after_every_step(kept in 0..8_usize, steps in steps()) {
        let (mut erasures, mut model) = (Erasures::default(), Model::default());
        let mut database = MemoryDatabase::new(kept);
        for (log_index, (step, site, id)) in (1..).zip(steps) {
            let (key, is_assigned) = ((id, site), model.assigned.contains(&id));
            let counted = model.counted.get(&key).copied();
            match step {
                Step::Enrol => {
                    erasures.enrol(log_index, site, &[id]);
                    model.counted.entry(key).or_insert(match is_assigned {
                        true => RosterStatus::Attested,
                        false => RosterStatus::Held(None),
                    });
                }
                Step::Unenrol if !is_assigned && counted == Some(RosterStatus::Held(None)) => {
                    erasures.unenrol(site, id);
                    model.counted.remove(&key);
                }
                Step::Unenrol => {}
                Step::Confirm(key_byte) => {
                    let seal = Holding::default().seal(&[key_byte; 32]);
                    erasures.confirm(site, &[(id, seal)]);
                    if let Some(RosterStatus::Held(_)) = counted {
                        model.counted.insert(key, RosterStatus::Held(Some(seal)));
                    }
                }
                Step::Accept => {
                    accept(&mut erasures, log_index, site, id);
                    model.accepted.insert(id);
                }
                Step::Assign => {
                    erasures.assign(log_index);
                    model.assigned = model.accepted.clone();
                }
                Step::Attest => {
                    erasures.attest(log_index, site, &retrained(id), |_| false);
                    if is_assigned && counted.is_some() && model.attested.insert(key) {
                        let is_believed = erasures.sites_with_nothing(id).contains(&site);
                        assert_eq!(is_believed, counted == Some(RosterStatus::Held(None)));
                        model.counted.insert(key, RosterStatus::Attested);
                    }
                }
                Step::ReadAhead => erasures.read_holders_ahead((0..PATIENTS).map(patient)),
                Step::Save => {
                    let mut saved = database.save(&mut erasures, Erasures::clone);
                    adopt(&mut erasures, &mut saved);
                }
            }
            check(&erasures, &model);
        }
    }
}

#[test]
fn a_long_list_with_repeats_and_erased_patients_does_what_its_patients_do_one_by_one() {
    let id = |number: u32| Pseudonym((u128::from(number % 700 + 1) * 0x1234_5677).to_le_bytes());
    let seal = |number: u32| Holding::default().seal(&[number as u8; 32]);
    let [at_once, singly] = [usize::MAX, 1].map(|length| {
        let (mut erasures, mut database) = (Erasures::default(), MemoryDatabase::new(8));
        for (round, site) in (0..).zip([SITES[1], SITES[0], SITES[1]]) {
            let numbers = 200 * round..300 + 500 * round;
            for list in numbers.clone().map(id).collect_vec().chunks(length) {
                erasures.enrol(1, site, list);
            }
            for erased in (round..700).step_by(9).map(id) {
                accept(&mut erasures, 1, site, erased);
            }
            erasures.assign(1);
            let seals = (numbers.start..numbers.end + 50).map(|it| (id(it), seal(it)));
            for list in seals.collect_vec().chunks(length) {
                erasures.confirm(site, list);
            }
            erasures = database.save(&mut erasures, Erasures::clone);
        }
        let listings = |site| erasures.listings(site, &(0..700).map(id).collect_vec());
        SITES.map(|site| (listings(site), erasures.roster_digests(site)))
    });
    assert!(at_once == singly);
}
