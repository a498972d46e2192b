//! What a welcome costs the leader's thread, the site's, and their link: `welcome PATIENTS`.
//!
//! It drives the rules alone and reads the thread's own clock, so its figures hold on a busy machine.
#![allow(clippy::unwrap_used, reason = "a failure ends the measurement")]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/leader/script.rs"]
mod script;

use std::collections::BTreeMap;

use rustix::time::{ClockId, clock_gettime};
use script::{BYSTANDER, HOLDER, LEASE_MS, Script, key};
use tamsin_protocol::holding::{Load, RowHash};
use tamsin_protocol::*;
use tamsin_site_rules::{Disk, Memory, Output, Settings, Site};

const SECRET: [u8; 32] = [0; 32];

struct Records(BTreeMap<Pseudonym, Holding>);

impl Disk for Records {
    fn holdings(&self) -> Vec<(Pseudonym, Holding)> {
        let holdings = self.0.iter().map(|(&id, holding)| (id, holding.clone()));
        holdings.collect()
    }

    fn holding(&self, pseudonym: Pseudonym) -> Option<Holding> {
        self.0.get(&pseudonym).cloned()
    }
}

/// How long this thread ran for `work`.
fn time_ms(work: impl FnOnce()) -> f64 {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    work();
    let time = clock_gettime(ClockId::ThreadCPUTime) - start;
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}

fn start(script: &Script, memory: Memory) -> Site {
    let settings = Settings {
        incarnation: script.memory(HOLDER).incarnation,
        origin: "test".into(),
        founding: script.hub.state().governance().replay(&[]).unwrap(),
        signer: Box::new(key(HOLDER)),
        identity: Box::new(key(HOLDER)),
        secret: SECRET,
        lease_ms: LEASE_MS,
    };
    Site::new(settings, memory)
}

fn welcome(title: &str, script: &mut Script, site: &mut Site, disk: &dyn Disk) {
    let (mut leader_steps_ms, mut bytes) = (Vec::new(), 0);
    script.said.clear();
    site.take_outputs();
    let mut site_ms = time_ms(|| site.greeted());
    while !site.is_connected() {
        for output in site.take_outputs() {
            if let Output::Send(message) = output {
                bytes += encoded_bytes(&message);
                leader_steps_ms.push(time_ms(|| match message {
                    ToHub::Hello(hello) => script.show(hello),
                    other => script.say(HOLDER, other),
                }));
            }
        }
        for said in script.said.drain(..) {
            if let (HOLDER, message @ (ToSite::Welcome(_) | ToSite::RosterPart(_))) = said {
                bytes += encoded_bytes(&message);
                site_ms += time_ms(|| site.receive(0, message, disk));
            }
        }
        script.unanswered.clear();
    }
    let leader_ms: f64 = leader_steps_ms.iter().sum();
    let longest_ms = leader_steps_ms.into_iter().fold(0.0, f64::max);
    println!("{leader_ms:9.1} {longest_ms:12.1} {site_ms:9.1} {bytes:11}  {title}");
}

fn main() {
    let count = std::env::args().nth(1).and_then(|text| text.parse().ok());
    let pseudonym = |patient: usize| {
        let digest = Digest::of("welcome", &[&patient.to_le_bytes()]);
        Pseudonym(*digest.0.first_chunk().unwrap())
    };
    let patients = Vec::from_iter((0..count.expect("usage: welcome PATIENTS")).map(pseudonym));
    let (stay, hour, hash) = (1, 1, 1);
    let load = Load {
        after: &[RowHash { stay, hour, hash }],
        ..Load::default()
    };
    let ((holding, _), mut script) = (load.holding(), Script::founded(2));
    let seal = holding.seal(&SECRET);
    for some in patients.chunks(CALL_PATIENTS_MAX) {
        let enrol = Call::Enrol {
            commitment: script.commitment(HOLDER, some),
            pseudonyms: some.to_vec(),
        };
        let confirm = Call::Confirm(some.iter().map(|&id| (id, seal)).collect());
        for call in [enrol, confirm] {
            assert_eq!(script.call(HOLDER, call), Some(Reply::Done));
        }
        // The script's quota is small, so each load comes on a day of its own.
        script.now += 24 * 3_600_000;
        script.entries.clear();
    }
    let disk = Records(patients.iter().map(|&id| (id, holding.clone())).collect());
    let hello = script.memory(HOLDER);
    let memory = Memory {
        head: hello.head,
        configuration: hello.configuration,
        roster: patients.iter().copied().collect(),
        confirmed: disk.0.clone(),
        ..Memory::default()
    };
    let listing_ms = time_ms(|| _ = script.hub.state().listings(SiteId(HOLDER)));
    println!("Looking up the whole roster takes the leader {listing_ms:.0} ms.");
    println!("leader ms longest step   site ms       bytes");
    let mut site = start(&script, memory);
    welcome("after a restart", &mut script, &mut site, &disk);
    welcome("after a broken link", &mut script, &mut site, &disk);
    script.call(BYSTANDER, Call::erase(patients.into_iter().take(2_000)));
    welcome("the same, in a storm", &mut script, &mut site, &disk);
    site = start(&script, Memory::default());
    welcome("with an empty disk", &mut script, &mut site, &script::Empty);
}
