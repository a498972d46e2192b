//! What a storm costs the leader's thread, step by step: `storm SITES PATIENTS STORM ROUNDS`.
//!
//! It drives the rules alone and reads the thread's own clock, so its figures hold on a busy machine.
//! One patient in five is held by two to six hospitals, as in the benchmark.
#![allow(clippy::unwrap_used, reason = "a failure ends the measurement")]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/leader/script.rs"]
mod script;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::hint::black_box;
use std::thread;

use itertools::Itertools;
use rustix::time::{ClockId, clock_gettime};
use script::Script;
use tamsin_hub_rules::Dispatch;
use tamsin_protocol::trail::TrailPlace;
use tamsin_protocol::*;
use tamsin_state::State;

thread_local! {
    /// How long other threads have spent on applying entries during this step.
    static BESIDE_MS: Cell<f64> = const { Cell::new(0.0) };
    /// The second state, while it has all the entries.
    static SPARE: Cell<Option<State>> = const { Cell::new(None) };
    static KEEPS_SPARE: Cell<bool> = const { Cell::new(true) };
}

/// How long this thread has run.
fn now_ms() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e3 + time.tv_nsec as f64 / 1e6
}

/// The milliseconds that each step took in each round, on the leader's thread and before the writes.
#[derive(Default)]
struct Steps(Vec<(&'static str, [f64; 2])>);

impl Steps {
    fn time<T>(&mut self, name: &'static str, work: impl FnOnce() -> T) {
        let start_ms = now_ms();
        black_box(work());
        self.0.push((name, [now_ms() - start_ms, BESIDE_MS.take()]));
    }

    fn print_medians(&self) {
        for name in self.0.iter().map(|&(name, _)| name).unique() {
            let [own, beside] = [0, 1].map(|thread| {
                let times = self.0.iter().filter(|(other, _)| *other == name);
                let times = times.map(|(_, ms)| ms[thread]).sorted_by(f64::total_cmp);
                times.as_slice()[times.len() / 2]
            });
            println!("{own:8.1} ms, and {beside:5.1} before the writes  {name}");
        }
    }
}

fn pseudonym(patient: usize) -> Pseudonym {
    let digest = Digest::of("storm", &[&patient.to_le_bytes()]);
    Pseudonym(*digest.0.first_chunk().unwrap())
}

fn by_holder(patients: &[Pseudonym], sites: u16) -> BTreeMap<u16, Vec<Pseudonym>> {
    let mut held = BTreeMap::<u16, Vec<Pseudonym>>::new();
    for &patient in patients {
        let dice = patient.0.as_chunks().0.iter().copied();
        let dice = dice.map(u16::from_le_bytes).collect_vec();
        let count = if dice[7] % 5 == 0 { 2 + dice[6] % 5 } else { 1 };
        let holders = dice[..count.into()].iter().map(|die| 1 + die % sites);
        for site in holders.unique() {
            held.entry(site).or_default().push(patient);
        }
    }
    held
}

/// Gives the leader all these messages at once, and lets it write until it is idle.
fn deliver(script: &mut Script, messages: Vec<(u16, ToHub)>) {
    for (site, message) in messages {
        script.hub.receive(script.now, site.into(), message);
    }
    write_all(script);
}

fn write_all(script: &mut Script) {
    while script.write_once_with(|script| write(script, &mut |_| {})) {}
}

/// Ends the write in flight as a hub does, which applies each entry to a second state on another thread.
fn write(script: &mut Script, dispatch: Dispatch) {
    let Some(entry) = script.hub.entry_in_flight().cloned() else {
        return script.hub.written_with(script.now, dispatch);
    };
    let state = script.hub.state();
    let (mut foreseen, is_large) = (
        SPARE.take().unwrap_or_else(|| state.clone()),
        state.is_worth_a_copy(&entry),
    );
    let apply = |state: &mut State| {
        let timed = || (now_ms(), state.apply(&entry), now_ms());
        let (start_ms, (), end_ms) = thread::scope(|scope| scope.spawn(timed).join().unwrap());
        end_ms - start_ms
    };
    BESIDE_MS.set(BESIDE_MS.get() + apply(&mut foreseen));
    let mut before = script.hub.written_as(script.now, foreseen, dispatch);
    if is_large || !KEEPS_SPARE.get() {
        return thread::spawn(|| drop(before)).join().unwrap();
    }
    apply(&mut before);
    SPARE.set(Some(before));
}

/// Times the requests of a hundred single erasures, with a second state that is kept and with a new copy for each.
fn singles(script: &mut Script, steps: &mut Steps) {
    for (name, keeps_spare) in [
        ("100 single requests", true),
        ("(the same, each on a new copy)", false),
    ] {
        KEEPS_SPARE.set(keeps_spare);
        steps.time(name, || {
            for _ in 0..100 {
                let patient = pseudonym(usize::MAX - script.hub.state().erasures().all().len());
                deliver(script, vec![(1, ToHub::Call(0, Call::erase([patient])))]);
            }
        });
    }
    KEEPS_SPARE.set(true);
}

fn follow_trail(state: &State, site: u16, mut place: Option<TrailPlace>) -> Option<TrailPlace> {
    loop {
        let page = black_box(state.trail_page(SiteId(site), place).unwrap());
        place = Some(page.reached);
        if !page.has_more {
            return place;
        }
    }
}

fn storm(script: &mut Script, steps: &mut Steps, sites: &[u16], patients: &[Pseudonym]) {
    let held = by_holder(patients, sites.len() as u16);
    let place = follow_trail(script.hub.state(), 1, None);
    let call = ToHub::Call(0, Call::erase(patients.iter().copied()));
    steps.time("build the entry", || {
        script.hub.receive(script.now, 1, call);
        script.hub.next_write(script.now, script.now)
    });
    let mut moments = vec![now_ms()];
    steps.time("apply it, copy it and reply", || {
        write(script, &mut |_| moments.push(now_ms()));
        write_all(script);
    });
    steps.0.push((
        "(of which until holders are told)",
        [moments[1] - moments[0], 0.0],
    ));
    steps
        .0
        .push(("(and until keepers are)", [moments[2] - moments[0], 0.0]));

    let erasures = script.hub.state().erasures();
    let erased_at = erasures.get(patients[0]).unwrap().accepted;
    let offers = held.keys().flat_map(|&site| {
        let content = format!("{site} {erased_at}");
        script::offer(sites, erased_at, &content, 1).map(|message| (site, message))
    });
    let offers = offers.collect();
    steps.time("publish", || deliver(script, offers));

    let attestations = held.into_iter().map(|(site, pseudonyms)| {
        let work = Work::Listed(Vec::new());
        let purges = vec![Attested { pseudonyms, work }];
        (site, script.attestation(site, purges))
    });
    let attestations = attestations.collect();
    steps.time("attest", || deliver(script, attestations));

    SPARE.take();
    script.pass(500, sites);
    let cosign = |&site| (site, ToHub::Cosign(script.head(site)));
    let cosignatures = sites.iter().map(cosign).collect();
    steps.time("fence, complete and copy", || deliver(script, cosignatures));

    let state = script.hub.state();
    steps.time("look all up", || state.status_list(SiteId(1), patients));
    let mut statuses = state.statuses(patients).into_iter();
    assert!(statuses.all(|status| status.unwrap().stage == Stage::Complete));
    steps.time("every site's audit trail", || {
        for &site in sites {
            follow_trail(state, site, place);
        }
    });
    steps.time("(a snapshot of the state)", || state.clone());
}

fn main() {
    let numbers = std::env::args().skip(1).map(|text| text.parse().unwrap());
    let [sites, patients, size, rounds]: [usize; 4] = numbers
        .collect_array()
        .expect("usage: storm SITES PATIENTS STORM ROUNDS");
    let mut script = Script::founded(sites as u16);
    script.wall_ahead_ms = 1_800_000_000_000;
    let patients = Vec::from_iter((0..patients).map(pseudonym));
    for (site, held) in by_holder(&patients, sites as u16) {
        for pseudonyms in held.chunks(CALL_PATIENTS_MAX) {
            let enrol = Call::Enrol {
                commitment: script.commitment(site, pseudonyms),
                pseudonyms: pseudonyms.to_vec(),
            };
            assert_eq!(script.call(site, enrol), Some(Reply::Done));
        }
        script.offer(site, 0, &site.to_string());
    }
    let (sites, mut steps) = (Vec::from_iter(1..=sites as u16), Steps::default());
    for some in patients.chunks(size).take(rounds) {
        script.pass(2_000, &sites);
        steps.time("(a thousand idle steps)", || {
            (0..1_000).for_each(|_| _ = script.write_once())
        });
        script.said.clear();
        script.entries.clear();
        storm(&mut script, &mut steps, &sites, some);
        singles(&mut script, &mut steps);
    }
    steps.print_medians();

    let mut bytes = BTreeMap::<&str, usize>::new();
    for (_, message) in &script.said {
        let kind = match message {
            ToSite::Erase { .. } => "erasures for holders",
            ToSite::Receipts(_) | ToSite::Stubs(..) => "receipts",
            ToSite::Page { .. } => "copies",
            ToSite::Reply(..) => "the reply",
            ToSite::Attested(_) => "confirmed attestations",
            _ => continue,
        };
        *bytes.entry(kind).or_default() += encoded_bytes(message);
    }
    let entries = script.entries.iter().map(|entry| entry.to_bytes().len());
    bytes.insert("entries, for each other hub", entries.sum());
    for (kind, bytes) in bytes {
        println!("{:8} kB  {kind}", bytes / 1_000);
    }
    println!("The ledger's root is {}.", script.hub.state().head().root);
}
