//! A welcome lists only what a site does not know of its roster, and still finds out every old disk.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tamsin_protocol::CALL_PATIENTS_MAX;
use tamsin_protocol::*;
use tamsin_site_rules as site;
use tamsin_site_rules::{ClientRequest, Disk, Memory, Output, Site};

use crate::losses::{SECRET, holder, one_row};
use crate::script::*;

fn patients(numbers: Range<u128>) -> Vec<Pseudonym> {
    let spread = |number: u128| number.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835);
    let pseudonyms = numbers.map(|number| Pseudonym(spread(number).to_be_bytes()));
    Vec::from_iter(BTreeSet::from_iter(pseudonyms))
}

pub struct Records(pub BTreeMap<Pseudonym, Holding>);

impl Disk for Records {
    fn holdings(&self) -> Vec<(Pseudonym, Holding)> {
        self.0.clone().into_iter().collect()
    }

    fn holding(&self, pseudonym: Pseudonym) -> Option<Holding> {
        self.0.get(&pseudonym).cloned()
    }
}

/// Has the ledger take a load of the holder's, without the site's rules hearing of it.
fn load(script: &mut Script, patients: &[Pseudonym]) {
    let seal = one_row().seal(&SECRET);
    for some in patients.chunks(CALL_PATIENTS_MAX) {
        let enrol = Call::Enrol {
            commitment: script.commitment(HOLDER, some),
            pseudonyms: some.to_vec(),
        };
        let confirm = Call::Confirm(some.iter().map(|&id| (id, seal)).collect());
        for call in [enrol, confirm] {
            assert_eq!(script.call(HOLDER, call), Some(Reply::Done));
        }
    }
}

fn attest(script: &mut Script, pseudonyms: Vec<Pseudonym>) {
    let work = Work::Listed(Vec::new());
    let attestation = script.attestation(HOLDER, vec![Attested { pseudonyms, work }]);
    script.say(HOLDER, attestation);
    script.pass(2 * LEASE_MS, &[BYSTANDER]);
}

/// A ledger in which the holder has so many patients, and that site's disk at this moment.
fn holding(count: u128) -> (Script, Memory, Records) {
    let (mut script, patients) = (Script::founded(2), patients(0..count));
    load(&mut script, &patients);
    let confirmed = BTreeMap::from_iter(patients.iter().map(|&id| (id, one_row())));
    let hello = script.memory(HOLDER);
    let memory = Memory {
        head: hello.head,
        configuration: hello.configuration,
        roster: patients.into_iter().collect(),
        confirmed: confirmed.clone(),
        ..Memory::default()
    };
    (script, memory, Records(confirmed))
}

/// What passed at the start of one session.
#[derive(Default)]
struct Start {
    /// How many listings each part had, and then the welcome.
    listed: Vec<usize>,
    /// The size of the hello, the parts and the welcome.
    bytes: usize,
    erased: Vec<Pseudonym>,
}

/// Begins a session, and checks that the site ends with the ledger's roster.
fn connect_while(
    site: &mut Site,
    script: &mut Script,
    disk: &dyn Disk,
    mut between_parts: impl FnMut(&mut Script),
) -> Start {
    let mut start = Start::default();
    script.said.clear();
    script.unanswered.remove(&HOLDER);
    script.hub.disconnect(HOLDER.into());
    let holders_key = key(HOLDER).verifying_key();
    script.hub.connect(HOLDER.into(), holders_key);
    site.take_outputs();
    site.greeted();
    while let outputs = site.take_outputs()
        && !outputs.is_empty()
    {
        for output in outputs {
            match output {
                Output::Send(message) if start.listed.is_empty() => {
                    start.bytes += encoded_bytes(&message);
                    script.say(HOLDER, message);
                }
                Output::Send(message @ ToHub::RosterPartReceived) => {
                    between_parts(script);
                    script.say(HOLDER, message);
                }
                Output::Erase { pseudonyms, .. } => start.erased.extend(pseudonyms),
                _ => {}
            }
        }
        for (_, message) in script.said.extract_if(.., |(to, _)| *to == HOLDER) {
            start.listed.extend(match &message {
                ToSite::RosterPart(listings) => Some(listings.len()),
                ToSite::StaysAsExpected => None,
                ToSite::Welcome(welcome) => {
                    let truth = script.hub.state().listings(SiteId(HOLDER));
                    assert!(site.roster_shown_by(welcome) == truth);
                    Some(welcome.roster.len())
                }
                _ => continue,
            });
            start.bytes += encoded_bytes(&message);
            site.receive(script.now, message, disk);
        }
    }
    assert!(site.is_connected());
    start
}

fn connect(site: &mut Site, script: &mut Script, disk: &dyn Disk) -> Start {
    connect_while(site, script, disk, |_| ())
}

#[test]
fn a_site_that_kept_its_state_is_sent_nobody_after_a_restart_or_a_broken_link() {
    let (mut script, memory, disk) = holding(20_000);
    let mut site = holder(&script, memory);
    for _ in 0..3 {
        let start = connect(&mut site, &mut script, &disk);
        assert!(start.listed == [0] && start.erased.is_empty() && !site.records_missing());
        assert!(start.bytes < 2_000, "{}", start.bytes);
    }
}

#[test]
fn a_site_is_sent_just_the_erasures_that_it_owes_whether_it_has_heard_of_them_or_not() {
    let (mut script, memory, mut disk) = holding(2_000);
    let mut site = holder(&script, memory);
    script.call(BYSTANDER, Call::erase(patients(0..300)));
    let start = connect(&mut site, &mut script, &disk);
    assert_eq!((start.listed, start.erased), (vec![300], patients(0..300)));

    disk.0.retain(|id, _| !patients(0..100).contains(id));
    attest(&mut script, patients(0..100));
    script.call(BYSTANDER, Call::erase(patients(300..600)));
    for _ in 0..2 {
        let start = connect(&mut site, &mut script, &disk);
        assert_eq!(
            (start.listed, start.erased),
            (vec![500], patients(100..600))
        );
    }
}

#[test]
fn a_load_under_way_adds_only_its_own_patients_to_the_welcome() {
    let (mut script, memory, disk) = holding(2_000);
    let mut site = holder(&script, memory);
    connect(&mut site, &mut script, &disk);
    site.submit(script.now, ClientRequest::Enrol(patients(1_900..2_400)));
    assert_eq!(connect(&mut site, &mut script, &disk).listed, [100]);
    load(&mut script, &patients(2_000..2_400));
    script.call(BYSTANDER, Call::erase(patients(1_850..1_950)));
    assert_eq!(connect(&mut site, &mut script, &disk).listed, [550]);
}

#[test]
fn a_restored_backup_purges_whom_it_had_attested_and_misses_what_it_had_confirmed() {
    let (mut script, memory, backup) = holding(2_000);
    script.call(BYSTANDER, Call::erase(patients(7..8)));
    attest(&mut script, patients(7..8));
    load(&mut script, &patients(2_000..2_001));
    let mut site = holder(&script, memory);
    let start = connect(&mut site, &mut script, &backup);
    assert_eq!(start.erased, patients(7..8));
    assert!(start.listed[0] < 100);
    let missing = site.missing(|id| backup.holding(id)).unwrap();
    assert_eq!(Vec::from_iter(missing), patients(2_000..2_001));
}

#[test]
fn a_disk_that_changes_under_a_running_site_is_found_out_although_the_digests_agree() {
    let (mut script, memory, mut disk) = holding(2_000);
    let ([erased], [lost]) = (&patients(7..8)[..], &patients(8..9)[..]) else {
        unreachable!()
    };
    script.call(BYSTANDER, Call::erase([*erased]));
    attest(&mut script, vec![*erased]);
    disk.0.remove(erased);
    let mut site = holder(&script, memory);
    assert!(connect(&mut site, &mut script, &disk).erased.is_empty() && !site.records_missing());

    disk.0.insert(*erased, one_row());
    disk.0.remove(lost);
    let start = connect(&mut site, &mut script, &disk);
    assert_eq!((start.listed, start.erased), (vec![0], vec![*erased]));
    assert!(site.records_missing());
}

#[test]
fn an_emptied_site_gets_a_large_roster_in_parts_while_erasures_go_on() {
    let (mut script, ..) = holding(24_000);
    let (mut site, mut erased) = (holder(&script, Memory::default()), 0);
    let start = connect_while(&mut site, &mut script, &Empty, |script| {
        script.call(BYSTANDER, Call::erase(patients(erased..erased + 10)));
        erased += 10;
    });
    assert_eq!(start.listed, [10_000, 10_000, 4_000, 30]);
    assert_eq!(start.erased, patients(0..30));
    assert_eq!(site.missing(|_| None).unwrap().len(), 24_000 - 30);
}

#[test]
fn a_site_that_owes_much_is_told_in_parts_and_sent_nothing_else() {
    let (mut script, memory, disk) = holding(26_000);
    let mut site = holder(&script, memory);
    // At first it has heard of none. Then it has heard of some that are in a part, or in the welcome.
    for (owed, listed) in [
        (12_000, vec![10_000, 2_000]),
        (21_000, vec![10_000, 10_000, 1_000]),
        (22_000, vec![10_000, 10_000, 2_000]),
    ] {
        script.call(BYSTANDER, Call::erase(patients(0..owed)));
        let start = connect(&mut site, &mut script, &disk);
        assert_eq!(start.listed, listed);
        assert!(start.erased == patients(0..owed));
    }
}

#[test]
fn owed_stays_that_come_in_parts_stay_owed() {
    let (mut script, memory) = with_erased_stays(10);
    script.call(HOLDER, Call::erase(stays(10..11_000)));
    for memory in [memory, Memory::default()] {
        let mut site = holder(&script, memory);
        let start = connect(&mut site, &mut script, &Empty);
        assert!(start.listed.iter().all(|&count| count <= 10_000));
        assert!(start.erased == stays(10..11_000));
    }
}

fn stays(numbers: Range<u128>) -> Vec<Pseudonym> {
    Vec::from_iter(patients(numbers).iter().map(|patient| patient.stay(1)))
}

/// A ledger in which the holder has erased and attested so many stays, and what that site remembers.
fn with_erased_stays(count: u128) -> (Script, Memory) {
    let (mut script, mut memory, _) = holding(0);
    script.call(HOLDER, Call::erase(stays(0..count)));
    for some in stays(0..count).chunks(3_000) {
        attest(&mut script, some.to_vec());
    }
    for receipt in script.readable(HOLDER) {
        memory.recall(site::Note::Receipt(receipt));
    }
    (script, memory)
}

#[test]
fn a_site_that_knows_its_erased_stays_is_sent_only_those_that_it_owes() {
    let (mut script, memory) = with_erased_stays(3_000);
    let mut site = holder(&script, memory);
    assert_eq!(connect(&mut site, &mut script, &Empty).listed, [0]);
    for end in [3_010, 3_020] {
        script.call(HOLDER, Call::erase(stays(end - 10..end)));
        let start = connect(&mut site, &mut script, &Empty);
        let owed = stays(3_000..end);
        assert_eq!((start.listed, start.erased), (vec![owed.len()], owed));
    }
}

#[test]
fn a_site_that_lacks_an_erased_stay_is_sent_them_all_in_parts_and_keeps_them() {
    let (mut script, _) = with_erased_stays(21_000);
    let mut site = holder(&script, Memory::default());
    for last_part in [1_000, 1_001] {
        let listed = connect(&mut site, &mut script, &Empty).listed;
        assert_eq!(listed, [10_000, 10_000, last_part]);
        assert_eq!(connect(&mut site, &mut script, &Empty).listed, [0]);
        // Another run of the site erases one more.
        script.call(HOLDER, Call::erase(stays(21_000..21_001)));
        attest(&mut script, stays(21_000..21_001));
    }
}
