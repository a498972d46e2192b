//! What a lost ledger costs the leader's thread, phase by phase: `recovery SITES STORMS`.
//!
//! Each storm has 50,000 patients. It drives the rules alone, with all tables in memory, and reads the thread's
//! own clock, so its figures hold on a busy machine.
#![allow(clippy::unwrap_used, reason = "a failure ends the measurement")]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/leader/script.rs"]
mod script;

use std::collections::{BTreeMap, VecDeque};

use rustix::time::{ClockId, clock_gettime};
use script::{LEASE_MS, Script};
use tamsin_protocol::*;

type Rosters = BTreeMap<u16, Vec<Pseudonym>>;

fn thread_ms() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}

/// Gives each site's messages to the leader, one in each step, and prints what that costs.
fn phase(name: &str, script: &mut Script, mut queues: BTreeMap<u16, VecDeque<ToHub>>) {
    let (mut steps, entries) = (Vec::new(), script.entries.len());
    let mut idle: Vec<u16> = queues.keys().copied().collect();
    loop {
        let (start_ms, said) = (thread_ms(), script.said.len());
        for site in std::mem::take(&mut idle) {
            if let Some(message) = queues.get_mut(&site).and_then(VecDeque::pop_front) {
                idle.extend((!matches!(message, ToHub::Call(..))).then_some(site));
                script.hub.receive(script.now, site.into(), message);
            }
        }
        let was_busy = script.write_once();
        steps.push(thread_ms() - start_ms);
        let replies = script.said.drain(said..);
        idle.extend(replies.filter_map(|(to, it)| matches!(it, ToSite::Reply(..)).then_some(to)));
        if !was_busy && idle.is_empty() {
            break;
        }
    }
    let bytes: usize = script.entries[entries..].iter().map(encoded_bytes).sum();
    let (sum_ms, longest_ms) = (
        steps.iter().sum::<f64>(),
        steps.into_iter().fold(0.0, f64::max),
    );
    println!(
        "{sum_ms:8.0} ms, longest step {longest_ms:5.0}, {:4} MB of entries: {name}",
        bytes >> 20
    );
}

fn retraining(script: &Script, rosters: &Rosters) -> BTreeMap<u16, VecDeque<ToHub>> {
    let sites = Vec::from_iter(rosters.keys().copied());
    let of_site = |(&site, held): (&u16, &Vec<Pseudonym>)| {
        let applied = script.hub.state().erasures().last_erasure(SiteId(site));
        let (pseudonyms, work) = (held.clone(), Work::Listed(Vec::new()));
        let attestation = script.attestation(site, vec![Attested { pseudonyms, work }]);
        let offer = script::offer(&sites, applied, &format!("{site} {applied}"), 1);
        (site, offer.into_iter().chain([attestation]).collect())
    };
    rosters.iter().map(of_site).collect()
}

fn signing(script: &Script, sites: &[u16]) -> BTreeMap<u16, VecDeque<ToHub>> {
    let cosign = |&site| (site, [ToHub::Cosign(script.head(site))].into());
    sites.iter().map(cosign).collect()
}

/// A history of complete storms, and who held their patients.
fn lost_history(sites: &[u16], storms: usize) -> (Script, Rosters) {
    let (mut script, mut rosters) = (Script::founded(sites.len() as u16), Rosters::new());
    script.wall_ahead_ms = 1_800_000_000_000;
    for storm in 0..storms {
        let digest = |number: usize| Digest::of("storm", &[&encode(&(storm, number))]).0;
        let digests = Vec::from_iter((0..CALL_PATIENTS_MAX).map(digest));
        let pseudonym = |digest: &[u8; 32]| Pseudonym(*digest.first_chunk().unwrap());
        let mut held = Rosters::new();
        for digest in &digests {
            let first = usize::from(u16::from_le_bytes([digest[20], digest[21]]));
            for further in 0..if digest[22] < 75 { 2 } else { 1 } {
                let site = sites[(first + further) % sites.len()];
                held.entry(site).or_default().push(pseudonym(digest));
            }
        }
        for (&site, pseudonyms) in &held {
            let (commitment, pseudonyms) =
                (script.commitment(site, pseudonyms), pseudonyms.clone());
            rosters.entry(site).or_default().extend(&pseudonyms);
            script.call(
                site,
                Call::Enrol {
                    pseudonyms,
                    commitment,
                },
            );
        }
        script.pass(1_000, sites);
        script.call(1, Call::erase(digests.iter().map(pseudonym)));
        for (site, messages) in retraining(&script, &held) {
            messages
                .into_iter()
                .for_each(|it| script.hub.receive(script.now, site.into(), it));
        }
        script.pass(1_000, sites);
        sites.iter().for_each(|&site| script.cosign(site));
        let is_kept = |it: &ToSite| matches!(it, ToSite::Page { .. } | ToSite::Erase { .. });
        script.said.retain(|(_, message)| is_kept(message));
    }
    assert_eq!(script.hub.state().erasures().open().len(), 0);
    (script, rosters)
}

fn giving_back(lost: &Script, site: u16) -> VecDeque<ToHub> {
    let (receipts, copies) = (lost.readable(site), lost.copies(site).into_iter());
    let receipts = receipts
        .chunks(8_192)
        .map(|some| Call::RestoreRequests(some.to_vec()));
    let calls = copies
        .map(|batch| Call::RestoreCopies(vec![batch]))
        .chain(receipts);
    calls.map(|call| ToHub::Call(0, call)).collect()
}

fn main() {
    let mut numbers = std::env::args().skip(1).map(|text| text.parse().unwrap());
    let [count, storms]: [usize; 2] =
        [(); 2].map(|()| numbers.next().expect("usage: recovery SITES STORMS"));
    let sites = Vec::from_iter(1..=count as u16);
    let (lost, rosters) = lost_history(&sites, storms);

    let script = &mut Script::started(count as u16, &[], true);
    script.wall_ahead_ms = lost.wall_ahead_ms + 1_000_000;
    for _ in 0..2 {
        sites
            .iter()
            .for_each(|&site| script.show(lost.memory(site)));
        script.pass(LEASE_MS + 500, &[]);
    }
    let calls = sites.iter().map(|&site| (site, giving_back(&lost, site)));
    phase("take back the receipts and copies", script, calls.collect());
    let restore = |(&site, pseudonyms): (&u16, &Vec<Pseudonym>)| {
        let (commitment, pseudonyms) = (script.commitment(site, pseudonyms), pseudonyms.clone());
        let calls = [
            Call::RestoreRoster {
                pseudonyms,
                commitment,
            },
            Call::Vouch {
                excused: Vec::new(),
            },
        ];
        (site, calls.map(|call| ToHub::Call(0, call)).into())
    };
    let calls = rosters.iter().map(restore).collect();
    phase("take back the rosters, and assign", script, calls);
    assert!(!script.hub.state().is_halted());

    script.now += LEASE_MS;
    let hello = |&site: &u16| {
        script
            .hub
            .connect(site.into(), script::key(site).verifying_key());
        (site, [ToHub::Hello(script.memory(site))].into())
    };
    let hellos = sites.iter().map(hello).collect();
    phase("welcome, and give the keepers the history", script, hellos);
    let messages = retraining(script, &rosters);
    phase("attest", script, messages);
    script.pass(1_000, &sites);
    let signatures = signing(script, &sites);
    phase("fence and complete", script, signatures);
    let state = script.hub.state();
    println!(
        "{} are open; the keepers' history has {:?}",
        state.erasures().open().len(),
        state.reach()
    );
}
