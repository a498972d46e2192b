//! No site can fill the ledger, or crowd out another, and nothing legal is too large.

use tamsin_hub_rules::Output;
use tamsin_protocol::CALL_PATIENTS_MAX;
use tamsin_protocol::*;

use crate::links::{change, withdraw};
use crate::lost_links::give_back;
use crate::script::*;

/// Well below what the ledger takes.
const ENTRY_BYTES_MAX: usize = 8 << 20;

pub fn pseudonyms(batch: usize, count: usize) -> Vec<Pseudonym> {
    (0..count)
        .map(|index| Pseudonym(((batch as u128 + 1) << 64 | index as u128).to_le_bytes()))
        .collect()
}

fn purge(pseudonyms: Vec<Pseudonym>, slices: u32) -> Purge {
    let retired = (1..=slices)
        .map(|slices| ShardHead {
            slices,
            checkpoint: Digest::default(),
        })
        .collect();
    let (spec, layout) = (Digest::default(), Layout { shards: 1, slices });
    Purge {
        pseudonyms,
        retirements: vec![Retirement {
            spec,
            layout,
            shard: 0,
            retired,
            replacements: Vec::new(),
        }],
    }
}

#[test]
fn a_removed_hospital_can_attest_what_it_owes_once_and_nothing_else() {
    let mut script = Script::new();
    script.decide(BYSTANDER, removal(HOLDER));
    script.erase();
    script.pass(2 * LEASE_MS, &[BYSTANDER]);
    script.hello(HOLDER, 0, None);
    let before = script.entries.len();
    let request = ErasureRequest::new(Pseudonym([9; 16]), 1);
    let (new, commitment) = (
        pseudonyms(0, 1),
        script.commitment(HOLDER, &pseudonyms(0, 1)),
    );
    for call in [
        Call::erase(new.clone()),
        Call::Enrol {
            pseudonyms: new.clone(),
            commitment,
        },
        Call::RestoreRoster {
            pseudonyms: new.clone(),
            commitment,
        },
        Call::Confirm(vec![(PATIENT, Holding::default().seal(&[0; 32]))]),
        Call::Query(Query::Network),
    ] {
        assert_eq!(script.call(HOLDER, call), Some(Reply::Removed));
    }
    let (id, reply) = script.propose(HOLDER, removal(BYSTANDER));
    assert_eq!(reply, Some(Reply::Removed));
    assert_eq!(script.approve(HOLDER, id), Some(Reply::Removed));
    script.call(
        HOLDER,
        Call::RestoreRequests(vec![ReceiptKey([2; 32]).issue(request, None)]),
    );
    script.call(
        HOLDER,
        Call::Vouch {
            excused: Vec::new(),
        },
    );
    let attest = |script: &mut Script, purges: Vec<Purge>| {
        script.hello(HOLDER, 0, None);
        let attested = |Purge {
                            pseudonyms,
                            retirements,
                        }| Attested {
            pseudonyms,
            work: Work::Listed(retirements),
        };
        let attestation = script.attestation(HOLDER, purges.into_iter().map(attested).collect());
        script.say(HOLDER, attestation);
        script.pass(100, &[BYSTANDER]);
    };
    let owed = || purge(vec![PATIENT], 1);
    for junk in [
        vec![],
        vec![purge(new.clone(), 1)],
        vec![owed(), purge(new, 1)],
        vec![owed(), purge(Vec::new(), 1)],
        vec![owed(), owed()],
        vec![purge(vec![PATIENT], 70_000)],
    ] {
        attest(&mut script, junk);
    }
    assert_eq!(script.entries.len(), before);
    (0..3).for_each(|_| attest(&mut script, vec![owed()]));
    assert_eq!(
        (script.stage(), script.entries.len()),
        (Stage::Complete, before + 1)
    );
}

#[test]
fn a_member_that_floods_uses_up_its_own_quota_and_delays_no_other_request() {
    let mut script = Script::new();
    for batch in 0..20 {
        script.hub.receive(
            script.now,
            1,
            ToHub::Call(1, Call::erase(pseudonyms(batch, CALL_PATIENTS_MAX))),
        );
    }
    let before = script.hub.state().last_index();
    assert_eq!(script.erase(), before + 1);
    assert!(
        script.hub.state().erasures().open().len() == 1
            && script.ledger_bytes() < QUOTA_BYTES as usize / 4
    );
    let refused =
        |said: &&(u16, ToSite)| matches!(said, (HOLDER, ToSite::Reply(_, Reply::Unavailable(_))));
    assert_eq!(script.said.iter().filter(refused).count(), 12);
    assert!(matches!(
        script.call(HOLDER, Call::erase(pseudonyms(20, CALL_PATIENTS_MAX))),
        Some(Reply::Unavailable(_))
    ));
    assert_eq!(
        script.enrol(BYSTANDER, Pseudonym([9; 16])),
        Some(Reply::Done)
    );
}

#[test]
fn withdrawals_leave_quota_for_erasures_and_cost_none_to_give_back() {
    let mut flooded = Script::new();
    let mut batch = 0;
    for identifiers in [PERSON_IDENTIFIERS_MAX, 8, 2] {
        while let Some(Reply::Linked(_)) =
            flooded.call(HOLDER, withdraw(&pseudonyms(batch, identifiers)))
        {
            batch += 1;
        }
    }
    let erasures = || Call::erase(pseudonyms(1_000_000, 1_000));
    let is_refused = |reply| matches!(reply, None | Some(Reply::Unavailable(_)));
    assert!(!is_refused(flooded.call(HOLDER, erasures())));
    let link = |action| change(action, &[pseudonyms(2_000_000, 2)]);
    assert!(is_refused(flooded.call(HOLDER, link(LinkAction::Add))));
    assert!(!is_refused(
        flooded.call(HOLDER, link(LinkAction::AddForErasure))
    ));

    let mut recovering = Script::new();
    for count in [CALL_PATIENTS_MAX, 1_000, 30, 1] {
        while !is_refused(recovering.call(HOLDER, Call::erase(pseudonyms(batch, count)))) {
            batch += 1;
        }
    }
    recovering.call(HOLDER, give_back(LinkState::Made, 0, 1));
    let previews = recovering.hub.state().previews(&[PATIENT]);
    assert_eq!(previews[0].identifiers, 2);
}

#[test]
fn a_member_cannot_fill_the_ledger_with_contributions_and_its_erasures_complete_all_the_same() {
    let mut script = Script::new();
    for round in 0..200 {
        script.offer_shards(HOLDER, 0, &round.to_string(), Layout::SHARDS_MAX as usize);
        script.pass(250, &[HOLDER, BYSTANDER]);
    }
    assert!((QUOTA_BYTES / 4..QUOTA_BYTES / 2).contains(&(script.ledger_bytes() as u64)));

    let erased_at = script.erase();
    script.offer_shards(HOLDER, erased_at, "clean", Layout::SHARDS_MAX as usize);
    let (before, batch) = (
        script.ledger_bytes(),
        Attestation::batches(vec![purge(vec![PATIENT], 15_000)]).remove(0),
    );
    script.say(HOLDER, script.attestation(HOLDER, batch));
    script.pass(4 * LEASE_MS, &[HOLDER, BYSTANDER]);
    assert_eq!(script.stage(), Stage::Complete);
    assert!(script.is_included(HOLDER));
    assert!(
        script.ledger_bytes() < before + 10_000,
        "the list is abridged"
    );
}

#[test]
fn a_version_with_more_manifests_than_an_entry_takes_is_published_whole() {
    let sites: Vec<u16> = (1..=70).collect();
    let mut script = Script::founded(70);
    for &site in &sites {
        for message in offer(&sites, 0, "", Layout::SHARDS_MAX as usize) {
            script.hub.receive(0, site.into(), message);
        }
    }
    script.pass(500, &sites);
    assert!(script.ledger_bytes() > 32 << 20);
    assert!(
        script
            .entries
            .iter()
            .all(|entry| encoded_bytes(entry) < ENTRY_BYTES_MAX)
    );
    for site in sites.into_iter().map(SiteId) {
        let (log_index, _) = script
            .hub
            .state()
            .member(site)
            .unwrap()
            .slot_at(LogIndex::MAX)
            .unwrap();
        let read = |log_index| Ok::<_, ()>(script.entries[log_index as usize - 1].clone());
        assert_eq!(
            Entry::manifest_at(log_index, site, read)
                .unwrap()
                .unwrap()
                .shards
                .len(),
            16_384
        );
    }
}

#[test]
fn purges_of_any_size_are_attested_in_batches_that_the_hub_takes() {
    let mut purges: Vec<Purge> = (0..300)
        .map(|batch| purge(pseudonyms(batch, 3), 1_500))
        .collect();
    purges.extend([
        purge(pseudonyms(300, 200_000), 15_000),
        purge(pseudonyms(301, 1), Layout::SLICES_MAX),
    ]);
    let batches = Attestation::batches(purges.clone());
    assert!(
        batches
            .iter()
            .all(|batch| batch.iter().map(encoded_bytes).sum::<usize>() <= Attestation::BYTES_MAX)
    );

    let leaves = |pseudonyms: &[Pseudonym], work: Digest| {
        pseudonyms
            .iter()
            .map(|&pseudonym| (pseudonym, work))
            .collect::<Vec<_>>()
    };
    let attested = batches.iter().flatten();
    assert_eq!(
        attested
            .clone()
            .filter(|purge| matches!(purge.work, Work::Abridged(_)))
            .count(),
        1
    );
    let expected = purges
        .into_iter()
        .flat_map(|purge| leaves(&purge.pseudonyms, Work::Listed(purge.retirements).digest()));
    assert!(
        attested
            .flat_map(|purge| leaves(&purge.pseudonyms, purge.work.digest()))
            .eq(expected)
    );
}

#[test]
fn a_member_cannot_hold_the_leader_with_questions_that_are_short_to_ask_and_long_to_answer() {
    let mut script = Script::new();
    for batch in 0..3 {
        let pseudonyms = pseudonyms(batch, CALL_PATIENTS_MAX);
        script.call(
            HOLDER,
            Call::Enrol {
                commitment: script.commitment(HOLDER, &pseudonyms),
                pseudonyms,
            },
        );
    }
    let extract = Query::Proof(Wanted::Extract {
        nonce: Digest::default(),
        part: 0,
    });
    for (query, most) in [(Query::Network, 64), (extract, 1)] {
        (0..1_000).for_each(|id| {
            script
                .hub
                .receive(script.now, 1, ToHub::Call(id, Call::Query(query.clone())))
        });
        script.hub.next_write(script.now, script.now).unwrap();
        script.hub.written(script.now);
        let answers = script
            .hub
            .take_outputs()
            .iter()
            .filter(|out| matches!(out, Output::Answer(..)))
            .count();
        assert!(
            (1..=most).contains(&answers),
            "{answers} of {query:?} after one write"
        );
        script.write_all();
    }
}

#[test]
fn a_removed_hospital_cannot_keep_the_leader_busy_with_listing_its_roster() {
    let mut script = Script::new();
    for batch in 0..4 {
        let pseudonyms = pseudonyms(batch, CALL_PATIENTS_MAX);
        script.call(
            HOLDER,
            Call::Enrol {
                commitment: script.commitment(HOLDER, &pseudonyms),
                pseudonyms,
            },
        );
    }
    script.decide(BYSTANDER, removal(HOLDER));
    let is_welcomed = |script: &mut Script| {
        let is_part = |said: &mut (u16, ToSite)| matches!(said, (HOLDER, ToSite::RosterPart(_)));
        while script.said.extract_if(.., is_part).count() > 0 {
            script.say(HOLDER, ToHub::RosterPartReceived);
        }
        script
            .said
            .drain(..)
            .any(|said| matches!(said, (HOLDER, ToSite::Welcome(_))))
    };
    let welcomed = (0..100).filter(|_| {
        script.hello(HOLDER, 0, None);
        is_welcomed(&mut script)
    });
    assert!((3..30).contains(&welcomed.count()));
    script.pass(1_000, &[BYSTANDER]);
    assert!(is_welcomed(&mut script), "it must still be able to attest");
}

#[test]
fn a_member_cannot_hold_up_versions_by_proposing_candidates() {
    let mut script = Script::new();
    script.enrol(BYSTANDER, Pseudonym([9; 16]));
    script.call(BYSTANDER, Call::erase([Pseudonym([9; 16])]));
    script.offer(BYSTANDER, script.hub.state().last_index(), "clean");
    // It keeps its slot, and leaves the leader with no offer that could fill it.
    script.decide(BYSTANDER, training(1));
    script.offer(BYSTANDER, 0, "stale");
    let erased_at = script.erase();
    script.offer(HOLDER, erased_at, "clean");
    for _ in 0..30 {
        script.decide(BYSTANDER, training(1));
        script.pass(1_000, &[HOLDER, BYSTANDER]);
    }
    assert_eq!(script.stage(), Stage::Fenced);
}

/// A new leader, to which three leased sites have said that they lack their rosters of this length.
fn greeted_by_sites_without_rosters(sites: [u16; 3], patients: usize) -> Script {
    let mut before = Script::founded(3);
    for site in sites {
        let pseudonyms = pseudonyms(site.into(), patients);
        let commitment = before.commitment(site, &pseudonyms);
        let enrol = Call::Enrol {
            pseudonyms,
            commitment,
        };
        before.call(site, enrol);
        before.offer(site, 0, "trained");
    }
    before.pass(1_000, &sites);

    let mut script = Script::started(3, &before.entries, false);
    for site in sites {
        let hello = Hello {
            recovering: false,
            has_unnoted_records: false,
            witnessed: None,
            ..before.memory(site)
        };
        script.hub.connect(site.into(), key(site).verifying_key());
        script.hub.receive(0, site.into(), ToHub::Hello(hello));
    }
    script.write_once();
    assert!(!script.hub.state().is_surveying());
    script
}

#[test]
fn a_new_leader_sends_rosters_one_part_a_write_and_renews_every_lease_meanwhile() {
    let sites = [1, 2, 3];
    let mut script = greeted_by_sites_without_rosters(sites, CALL_PATIENTS_MAX);
    let (mut listed, mut welcomed) = ([0; 3], Vec::new());
    for _ in 0..20 {
        script.said.clear();
        for site in sites {
            let asked_at = script.now;
            script
                .hub
                .receive(asked_at, site.into(), ToHub::Renew { asked_at });
        }
        script.write_once();
        let (mut listed_in_write, mut renewed) = (0, Vec::new());
        for (site, message) in std::mem::take(&mut script.said) {
            let patients = match message {
                ToSite::RosterPart(listings) => {
                    script
                        .hub
                        .receive(script.now, site.into(), ToHub::RosterPartReceived);
                    listings.len()
                }
                ToSite::Welcome(welcome) => {
                    welcomed.push(site);
                    welcome.roster.len()
                }
                ToSite::Renewal { .. } => {
                    renewed.push(site);
                    0
                }
                _ => 0,
            };
            listed[usize::from(site) - 1] += patients;
            listed_in_write += patients;
        }
        assert!(listed_in_write <= 10_000, "{listed_in_write} in one write");
        renewed.sort();
        assert_eq!(renewed, sites);
        script.now += 400;
    }
    welcomed.sort();
    assert_eq!(welcomed, sites);
    assert_eq!(listed, [CALL_PATIENTS_MAX; 3]);
}

#[test]
fn a_new_leader_welcomes_large_rosters_a_write_apart_and_renews_the_leases_of_those_who_wait() {
    let sites = [1, 2, 3];
    let mut script = greeted_by_sites_without_rosters(sites, 10_000);
    for turn in sites {
        script.said.clear();
        for site in sites {
            let asked_at = script.now;
            (script.hub).receive(asked_at, site.into(), ToHub::Renew { asked_at });
        }
        script.write_once();
        let told = |is_wanted: fn(&ToSite) -> bool| -> Vec<u16> {
            let said = script.said.iter().filter(|(_, it)| is_wanted(it));
            said.map(|&(site, _)| site).collect()
        };
        assert_eq!(told(|it| matches!(it, ToSite::Welcome(_))), [turn]);
        // Those who were welcomed before ask as well, so their welcomes are still on their way.
        let mut renewed = told(|it| matches!(it, ToSite::Renewal { .. }));
        renewed.sort();
        assert_eq!(renewed, sites);
        script.now += 400;
    }
}

/// A ledger that was lost whole, and waits only for the holder.
fn awaiting_the_holder() -> Script {
    let mut script = Script::started(2, &[], true);
    script.show(Script::new().memory(BYSTANDER));
    script.hello(HOLDER, 0, None);
    let excused = Vec::new();
    script.call(BYSTANDER, Call::Vouch { excused });
    script.pass(LEASE_MS + 500, &[]);
    assert!(script.hub.state().awaited().eq([SiteId(HOLDER)]));
    script
}

fn checksums() -> Call {
    let seal = Holding::default().seal(&[0; 32]);
    Call::RestoreSeals(vec![(PATIENT, seal); CALL_PATIENTS_MAX])
}

#[test]
fn a_site_gives_back_more_than_its_quota_in_a_halt_and_has_all_of_it_afterwards() {
    let mut script = awaiting_the_holder();
    for _ in 0..=QUOTA_BYTES as usize / encoded_bytes(&checksums()) {
        assert_eq!(script.call(HOLDER, checksums()), Some(Reply::Done));
    }
    let excused = Vec::new();
    script.call(HOLDER, Call::Vouch { excused });
    script.pass(500, &[]);
    assert!(!script.hub.state().is_halted());
    script.hello(HOLDER, 0, None);
    assert_eq!(script.enrol(HOLDER, PATIENT), Some(Reply::Done));
}

#[test]
fn a_site_that_gives_back_too_much_can_neither_fill_the_ledger_nor_hold_the_halt() {
    let mut script = awaiting_the_holder();
    let calls = 3 * QUOTA_BYTES as usize / encoded_bytes(&checksums());
    assert!(!(0..calls).all(|_| script.call(HOLDER, checksums()) == Some(Reply::Done)));
    // It tries again, with its head from the lost history.
    script.show(Script::new().memory(HOLDER));
    script.pass(500, &[]);
    let state = script.hub.state();
    assert!(!state.is_halted() && !state.knows_roster(SiteId(HOLDER)));
}
