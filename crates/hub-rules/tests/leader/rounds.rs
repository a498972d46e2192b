//! The pace of versions, when forty hospitals share the leader's one narrow line.

use std::collections::VecDeque;

use tamsin_protocol::*;

use crate::members::offer_parts;
use crate::script::*;

const SITES: u16 = 40;
const BASE_BYTES: usize = 800;
/// Every base, to every site.
const ROUND_BYTES: usize = (SITES as usize).pow(2) * (BASE_BYTES + 200);
const BYTES_A_MS: usize = 6_250;
const ROUND_TRIP_MS: Millis = 40;
const STEP_MS: Millis = 10;

struct Line {
    script: Script,
    /// When the line will have sent all that it was given, counted in bytes and not in time.
    free_at: usize,
    /// When each site's word that it has received a version reaches the leader.
    answers: VecDeque<(Millis, u16, LogIndex)>,
    version_bytes: usize,
    longest_queue_ms: Millis,
    patients: u8,
    bases: usize,
}

impl Line {
    fn new() -> Self {
        let mut line = Self {
            script: Script::founded(SITES),
            free_at: 0,
            answers: VecDeque::new(),
            version_bytes: 0,
            longest_queue_ms: 0,
            patients: 0,
            bases: 0,
        };
        for site in 1..=SITES {
            let pseudonyms = Vec::from_iter((0..200).map(|byte| Pseudonym([byte; 16])));
            let commitment = line.script.commitment(site, &pseudonyms);
            let enrol = Call::Enrol {
                pseudonyms,
                commitment,
            };
            line.script.call(site, enrol);
        }
        line.pass(100);
        (1..=SITES).for_each(|site| line.offer(site));
        line.pass(2_000);
        (line.version_bytes, line.longest_queue_ms) = (0, 0);
        line
    }

    /// Erases a patient whom every hospital holds.
    fn erase(&mut self) -> Pseudonym {
        self.patients += 1;
        let patient = Pseudonym([self.patients; 16]);
        self.send(1, ToHub::Call(0, Call::erase([patient])));
        self.script.write_all();
        patient
    }

    /// `site` offers a new base that is clean of every erasure so far.
    fn offer(&mut self, site: u16) {
        self.bases += 1;
        let applied = self
            .script
            .hub
            .state()
            .erasures()
            .last_erasure(SiteId(site));
        let base = format!("{:BASE_BYTES$}", self.bases);
        offer_parts(&mut self.script, site, applied, &base, &[]);
    }

    fn send(&mut self, site: u16, message: ToHub) {
        self.script
            .hub
            .receive(self.script.now, site.into(), message);
    }

    fn slot(&self, site: u16) -> Slot {
        self.script.hub.state().member(SiteId(site)).unwrap().slot
    }

    fn pass(&mut self, duration_ms: Millis) {
        for _ in 0..duration_ms / STEP_MS {
            self.script.write_all();
            let now = self.script.now;
            for (site, message) in std::mem::take(&mut self.script.said) {
                if let ToSite::Version { version, .. } = &message {
                    let bytes = encoded_bytes(&message);
                    self.version_bytes += bytes;
                    self.free_at = self.free_at.max(now as usize * BYTES_A_MS) + bytes;
                    let sent_at = (self.free_at / BYTES_A_MS) as Millis;
                    self.longest_queue_ms = self.longest_queue_ms.max(sent_at - now);
                    let answer = (sent_at + ROUND_TRIP_MS, site, version.log_index);
                    self.answers.push_back(answer);
                }
            }
            self.script.now += STEP_MS;
            let now = self.script.now;
            while let Some((_, site, sent)) = self.answers.pop_front_if(|(at, ..)| *at <= now) {
                self.send(site, ToHub::Received(sent));
            }
            (1..=SITES).for_each(|site| self.send(site, ToHub::Ping));
        }
    }
}

#[test]
fn a_storm_waits_for_no_pace_and_costs_about_one_round_of_bases() {
    let mut line = Line::new();
    let patient = line.erase();
    let erased_at = line.script.hub.state().erasures().last_erasure(SiteId(1));
    for holder in 1..=SITES {
        // Records go on arriving at the holders that have finished.
        (1..=holder).for_each(|site| line.offer(site));
        line.pass(STEP_MS);
        assert_eq!(line.slot(holder).clean_through, erased_at);
    }
    for site in 1..=SITES {
        line.offer(site);
        let purge = Attested {
            pseudonyms: vec![patient],
            work: Work::Listed(Vec::new()),
        };
        line.send(site, line.script.attestation(site, vec![purge]));
        line.send(site, ToHub::Cosign(line.script.head(site)));
    }
    line.pass(STEP_MS);
    let status = line.script.hub.state().status(patient).unwrap();
    assert_eq!(status.stage, Stage::Complete);
    assert!(
        line.version_bytes < 2 * ROUND_BYTES,
        "{}",
        line.version_bytes
    );
}

#[test]
fn endless_erasures_leave_half_the_line_free_and_each_is_soon_in_a_version() {
    let (mut line, mut erasures) = (Line::new(), Vec::new());
    for step in 0..100_usize {
        line.erase();
        erasures.push(line.script.hub.state().erasures().last_erasure(SiteId(1)));
        for turn in 0..10 {
            (1..=4).for_each(|site| line.offer(4 * turn + site));
            line.pass(STEP_MS);
        }
        if let Some(earlier) = step.checked_sub(6) {
            assert!((1..=SITES).all(|site| line.slot(site).clean_through >= erasures[earlier]));
        }
    }
    let half = 10_000 * BYTES_A_MS / 2;
    assert!(
        line.version_bytes < half + ROUND_BYTES,
        "{}",
        line.version_bytes
    );
}

#[test]
fn new_records_take_little_of_the_line_and_every_hospitals_are_served_within_seconds() {
    let mut line = Line::new();
    for _ in 0..3 {
        let before = Vec::from_iter((1..=SITES).map(|site| line.slot(site)));
        for _ in 0..40 {
            (1..=SITES).for_each(|site| line.offer(site));
            line.pass(100);
        }
        assert!(
            (1..=SITES)
                .zip(before)
                .all(|(site, before)| line.slot(site) != before)
        );
    }
    let (bytes, queue_ms) = (line.version_bytes, line.longest_queue_ms);
    assert!(
        bytes < 12_000 * BYTES_A_MS / 5 && queue_ms < 50,
        "{bytes} bytes, {queue_ms} ms"
    );
}

#[test]
fn links_that_never_take_their_version_hold_up_no_erasure_for_good() {
    let mut line = Line::new();
    line.free_at = usize::MAX / 2;
    for _ in 0..3 {
        line.erase();
        let erased_at = line.script.hub.state().erasures().last_erasure(SiteId(1));
        (1..=SITES).for_each(|site| line.offer(site));
        line.pass(3_000);
        for site in 1..=SITES {
            let slot = line.slot(site);
            assert!(slot.clean_through == erased_at && slot.contribution.is_some());
        }
    }
}

/// Takes the versions that were sent. Returns their sites, and their bytes in all.
fn take_versions(script: &mut Script) -> (Vec<u16>, usize) {
    let (mut sites, mut bytes) = (Vec::new(), 0);
    for (site, message) in std::mem::take(&mut script.said) {
        if matches!(message, ToSite::Version { .. }) {
            sites.push(site);
            bytes += encoded_bytes(&message);
        }
    }
    (sites, bytes)
}

#[test]
fn a_very_long_version_goes_to_the_sites_in_turns_and_a_site_that_does_not_answer_loses_its_turn() {
    let sites = Vec::from_iter(1..=120);
    let mut script = Script::founded(120);
    script.pass(500, &sites);
    for &site in &sites {
        offer_parts(&mut script, site, 0, &format!("{site:4000}"), &[]);
    }
    script.said.clear();
    script.write_all();
    let (mut served, bytes) = take_versions(&mut script);
    assert!((19 << 20..21 << 20).contains(&bytes), "{bytes}");

    script.say(served[0], ToHub::Ping);
    let (next, _) = take_versions(&mut script);
    assert_eq!(next.len(), 1, "one answer makes room for one more site");
    served.extend(next);

    for _ in 0..18 {
        script.pass(50, &[]);
        let (next, bytes) = take_versions(&mut script);
        assert!(bytes < 21 << 20, "{bytes}");
        served.extend(next);
    }
    assert_eq!(served, sites);
}
