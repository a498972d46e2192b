//! What a history of storms adds up to must never change, however the state keeps it.
#![allow(clippy::unwrap_used, reason = "a failure ends the test")]

use ed25519_dalek::SigningKey;
use itertools::Itertools;
use tamsin_protocol::*;
use tamsin_state::State;
use tamsin_tables::{MemoryDatabase, adopt};

const SITES: u16 = 5;
const PATIENTS: usize = 12_000;

/// A die that always falls alike for the same `numbers`.
fn die(numbers: [usize; 3], sides: usize) -> usize {
    let digest = Digest::of(
        "die",
        &[numbers.map(|it| (it as u64).to_le_bytes()).as_flattened()],
    );
    u32::from_le_bytes(*digest.0.first_chunk().unwrap()) as usize % sides
}

fn patient(number: usize) -> Pseudonym {
    let digest = Digest::of("patient", &[&(number as u64).to_le_bytes()]);
    Pseudonym(*digest.0.first_chunk().unwrap())
}

/// One in `sides` of all patients, chosen anew for each `purpose` and `site`.
fn some(purpose: usize, site: SiteId, sides: usize) -> Vec<Pseudonym> {
    let is_chosen = |&number: &usize| die([purpose, site.0.into(), number], sides) == 0;
    (0..PATIENTS).filter(is_chosen).map(patient).collect()
}

fn sites() -> impl Iterator<Item = SiteId> {
    (1..=SITES).map(SiteId)
}

fn genesis() -> Genesis {
    let key = |site: SiteId| SigningKey::from_bytes(&[site.0 as u8; 32]).verifying_key();
    let spec = ModelSpec {
        learner: String::new(),
        seed: 0,
        features: String::new(),
        settings: String::new(),
        base: None,
    };
    Genesis {
        origin: "test".into(),
        sites: sites().map(key).collect(),
        plan: TrainingPlan {
            spec,
            layout: Layout {
                shards: 1,
                slices: 1,
            },
            budget: Budget::NONE,
        },
        lease_ms: 1,
        approvals: None,
    }
}

/// After the first round, some of the patients are erased already, and so gain a late holder.
fn load(round: usize, site: SiteId) -> [Event; 2] {
    let pseudonyms = some(round, site, [4, 200][round.min(1)]);
    let seal = |id: &Pseudonym| (*id, Holding::default().seal(&[id.0[0] ^ round as u8; 32]));
    let seals = pseudonyms.iter().step_by(2).map(seal).collect();
    let commitment = Commitment {
        root: tamsin_transparency::Hash::EMPTY,
        signature: [0; 64].into(),
    };
    [
        Event::Enrol {
            site,
            pseudonyms,
            commitment,
        },
        Event::Confirm { site, seals },
    ]
}

/// It names some patients twice, some whom nobody holds, and some who are erased already.
fn erase(round: usize, site: SiteId, sides: usize) -> Event {
    let named = some(100 + round, site, sides);
    let repeats = named.iter().step_by(50);
    let request = |(&id, place)| ErasureRequest {
        asked: die([200 + round, 0, place], 10) > 0,
        ..ErasureRequest::new(id, die([300 + round, 0, place], 3) as u64)
    };
    Event::Erase {
        site,
        requests: named.iter().chain(repeats).zip(0..).map(request).collect(),
        restored: false,
    }
}

/// It also names patients whom the site does not owe, and the first of them twice.
fn attest(site: SiteId, claim: Claim, mut pseudonyms: Vec<Pseudonym>) -> Event {
    pseudonyms.push(pseudonyms[0]);
    let rest = pseudonyms.split_off(pseudonyms.len() / 3);
    let purges = [
        (pseudonyms, Work::nothing_stored()),
        (rest, Work::Abridged(Digest([1; 32]))),
    ];
    let attestation = Attestation {
        claim,
        head: Default::default(),
        root: tamsin_transparency::Hash::EMPTY,
        purges: purges
            .map(|(pseudonyms, work)| Attested { pseudonyms, work })
            .into(),
        signature: [0; 64].into(),
    };
    Event::Attest { site, attestation }
}

/// Each round leaves work to the next, and the last one none.
fn history(vocabularies: &[Vocabulary]) -> Vec<Vec<Event>> {
    let mut founding = vec![Event::Genesis(genesis())];
    founding.extend(vocabularies.iter().copied().map(Event::Vocabulary));
    founding.extend(sites().map(|site| Event::Vouch { site }));
    let mut entries = vec![founding];
    for (round, sides) in [2, 500, 3, 1_000].into_iter().enumerate() {
        let (slow, is_last) = (SiteId(1 + round as u16), round == 3);
        entries.push(sites().flat_map(|site| load(round, site)).collect());
        entries.push(vec![
            erase(round, slow, sides),
            erase(round, SiteId(SITES), 300),
        ]);
        let erased_at = entries.len() as LogIndex;
        let purge = |site| attest(site, Claim::Purged, some(400 + round, site, 2));
        entries.push(sites().map(purge).collect());
        let quick = sites()
            .filter(|&site| site != slow || is_last)
            .collect_vec();
        let clean = |&site| SlotChange::new(site, Slot::default(), erased_at, None);
        entries.push(vec![Event::Publish(Publication {
            name: Digest([round as u8; 32]),
            changes: quick.iter().map(clean).collect(),
        })]);
        let (watermark, departures) = (entries.len() as LogIndex, Vec::new());
        let sides = if is_last { 1 } else { 2 };
        let retrain = |site| attest(site, Claim::Retrained, some(500 + round, site, sides));
        entries.push(quick.into_iter().map(retrain).collect());
        entries.push(vec![Event::Fence {
            watermark,
            departures,
        }]);
    }
    entries
}

/// All that a client or a site can be told of the erasures.
fn report(state: &State) -> String {
    let (erasures, patients) = (state.erasures(), (0..PATIENTS).map(patient).collect_vec());
    let steps = |&id: &Pseudonym| {
        let (attested, fences) = (erasures.attestations(id), erasures.fences(id));
        let purges = sites().map(|site| erasures.early_purge(site, id));
        (
            erasures.get(id),
            attested.collect_vec(),
            fences.collect_vec(),
            purges.collect_vec(),
        )
    };
    let of_site = |site| {
        let first = state.trail_page(site, None).unwrap();
        let pages = std::iter::successors(Some(first), |page| {
            (page.has_more).then(|| state.trail_page(site, Some(page.reached)).unwrap())
        });
        (
            state
                .listings(site)
                .into_iter()
                .map(fingerprint)
                .collect_vec(),
            erasures.roster_digests(site),
            (erasures.owed_indexes(site), erasures.count_at(site)),
            (pages.flat_map(|page| page.items))
                .map(|item| (item.pseudonym, item.is_held))
                .collect_vec(),
        )
    };
    let statuses = state.statuses(&patients).into_iter().flatten();
    let status = |it: ErasureStatus| {
        let times = (it.accepted_ms, it.fenced_ms, it.purged_ms, it.completed_ms);
        let addenda = it.addenda.iter().map(|late| (late.site, late.completed_ms));
        (
            it.stage,
            it.outcome,
            times,
            addenda.collect_vec(),
            it.waiting_for,
        )
    };
    let report = (
        state.head().root,
        statuses.map(status).collect_vec(),
        patients.iter().map(steps).collect_vec(),
        sites().map(of_site).collect_vec(),
        (
            erasures.open_indexes(),
            erasures.open_by_age(),
            erasures.aging(),
        ),
        erasures.completed_indexes().iter().collect_vec(),
    );
    format!("{report:?}")
}

/// The digest of the reports after each entry. Every fourth is saved, if there is a `database`.
fn digest(vocabularies: &[Vocabulary], mut database: Option<MemoryDatabase>) -> String {
    let (mut state, mut digest) = (State::new(&genesis()), Digest([0; 32]));
    for (time_ms, events) in (10..).zip(history(vocabularies)) {
        state.apply(&Entry { time_ms, events });
        if let Some(database) = database.as_mut().filter(|_| time_ms % 4 == 0) {
            let mut saved = database.save(&mut state, State::clone);
            adopt(&mut state, &mut saved);
        }
        digest = Digest::of("report", &[&digest.0, report(&state).as_bytes()]);
    }
    assert!(state.erasures().open_indexes().is_empty());
    assert!(state.erasures().completed_indexes().len() > PATIENTS / 2);
    digest.to_string()
}

// Both digests are those of dbdcff31, which kept each holder of an erasure in a row of its own, and took each
// step for one erasure at a time.

#[test]
fn storms_add_up_to_what_they_did_with_rows_in_a_database() {
    let vocabularies = [Vocabulary::SECOND, Vocabulary::THIRD, Vocabulary::FOURTH];
    assert_eq!(
        digest(&vocabularies, Some(MemoryDatabase::new(64))),
        "9bdda67aba9773d2292652bc8b74f7b4c016f6161778d24ec2391e432e0ff7b9"
    );
}

#[test]
fn storms_of_the_first_vocabulary_add_up_to_what_they_did() {
    assert_eq!(
        digest(&[], None),
        "839f0b188ebb687c7dc15d20c4767a5cddcb143ef7ef23340d749bb893c9ebf6"
    );
}
