//! A large hospital gives its seals back after the halt, and nothing waits for them.

use std::collections::BTreeMap;

use tamsin_protocol::*;
use tamsin_site_rules::{Disk, Memory, Note, Output, Recalled, Site, Trouble};

use crate::losses::{SECRET, holder, one_row};
use crate::real_site::consent;
use crate::rosters::Records;
use crate::script::*;

const PATIENTS: usize = 20_000;
const OTHERS: [u16; 2] = [2, 3];

fn patient(number: usize) -> Pseudonym {
    let digest = Digest::of("patient", &[&number.to_be_bytes()]);
    Pseudonym(*digest.0.first_chunk().unwrap())
}

/// The holder's own rules, and a hub that has lost its ledger.
struct Recovery {
    script: Script,
    site: Site,
    disk: Records,
    is_linked: bool,
    /// How many more of the leader's requests for seals reach the site.
    batches: usize,
    /// How many patients the leader has listed for the site.
    listed: usize,
    /// The patients whom the site has been told to purge.
    purged: Vec<Pseudonym>,
    /// How many patients it has saved on its roster one by one, and how many as a whole.
    saved: (usize, usize),
}

impl Recovery {
    fn begun(patients: usize) -> Self {
        let (lost, mut script) = (Script::founded(3), Script::started(3, &[], true));
        let disk = Records((0..patients).map(|it| (patient(it), one_row())).collect());
        let mut memory = Memory {
            head: Some(lost.head(99)),
            ..Memory::default()
        };
        for (id, holding) in disk.holdings() {
            memory.recall(Note::Enrolled(id));
            memory.recall(Note::Confirmed(id, Some(holding)));
        }
        for _ in 0..2 {
            (1..=3).for_each(|site| script.show(lost.memory(site)));
            script.pass(1_000, &[]);
        }
        let mut site = holder(&lost, memory);
        consent(&mut site, &[]);
        let mut this = Self {
            script,
            site,
            disk,
            is_linked: false,
            batches: 0,
            listed: 0,
            purged: Vec::new(),
            saved: (0, 0),
        };
        this.run();
        this
    }

    /// The halt is over, and the leader has yet to be given any seal that was put off.
    fn resumed(patients: usize) -> Self {
        let mut this = Self::begun(patients);
        for site in OTHERS {
            let excused = Vec::new();
            this.script.call(site, Call::Vouch { excused });
        }
        this.script.pass(LEASE_MS, &[]);
        assert!(!this.script.hub.state().is_halted());
        (OTHERS.into_iter()).for_each(|site| this.script.hello(site, 0, None));
        this.reconnect();
        assert!(this.site.is_connected());
        this
    }

    fn reconnect(&mut self) {
        self.is_linked = false;
        self.run();
    }

    fn empty_the_disk(&mut self) {
        self.site = holder(&self.script, Memory::default());
        self.disk = Records(BTreeMap::new());
        self.reconnect();
    }

    /// Lets a second pass.
    fn run(&mut self) {
        for _ in 0..20 {
            self.script.pass(50, &[]);
            self.site.advance(self.script.now, &self.disk);
            while self.step() {}
        }
    }

    fn step(&mut self) -> bool {
        let Self { script, site, .. } = self;
        if !std::mem::replace(&mut self.is_linked, true) {
            script.hub.disconnect(HOLDER.into());
            (script.hub).connect(HOLDER.into(), key(HOLDER).verifying_key());
            script.write_all();
            script.said.retain(|(to, _)| *to != HOLDER);
            site.take_outputs();
            site.greeted();
        }
        let outputs = site.take_outputs();
        let mut was_busy = !outputs.is_empty();
        for output in outputs {
            match output {
                Output::Send(message) => script.say(HOLDER, message),
                Output::Recall(_) => {
                    site.recalled(Recalled::Receipts(Vec::new(), Vec::new(), None))
                }
                Output::RecallCopies(..) => site.recalled(Recalled::Copies(Vec::new(), None)),
                Output::Erase { pseudonyms, .. } => self.purged.extend(pseudonyms),
                Output::Save { notes, .. } => {
                    let enrolled = notes.iter().filter(|it| matches!(it, Note::Enrolled(_)));
                    self.saved.0 += enrolled.count();
                }
                Output::SaveRoster(patients) => self.saved.1 += patients.iter().count(),
                Output::Hangup => self.is_linked = false,
                _ => {}
            }
        }
        for (_, message) in script.said.extract_if(.., |(to, _)| *to == HOLDER) {
            was_busy = true;
            match &message {
                ToSite::Page { .. } | ToSite::Version { .. } => continue,
                ToSite::WantsSeals(_) if self.batches == 0 => continue,
                ToSite::WantsSeals(_) => self.batches -= 1,
                ToSite::RosterPart(part) => self.listed += part.len(),
                ToSite::Welcome(welcome) => self.listed += welcome.roster.len(),
                _ => {}
            }
            site.receive(script.now, message, &self.disk);
        }
        was_busy
    }

    fn give(&mut self, batches: usize) {
        self.batches = batches;
        self.reconnect();
    }

    /// How many patients the ledger has the right seal of.
    fn sealed(&self) -> usize {
        let sealed = RosterStatus::Held(Some(one_row().seal(&SECRET)));
        let listings = self.script.hub.state().listings(SiteId(HOLDER));
        listings.iter().filter(|(_, it)| *it == sealed).count()
    }

    fn lacks_seals(&self) -> bool {
        self.script.hub.state().lacks_seals(SiteId(HOLDER))
    }
}

#[test]
fn a_request_finds_its_holder_before_the_seals_are_back() {
    let mut recovery = Recovery::resumed(PATIENTS);
    assert_eq!((recovery.sealed(), recovery.lacks_seals()), (1_024, true));
    let reply = recovery.script.call(2, Call::erase([patient(7)]));
    assert!(matches!(reply, Some(Reply::Accepted(_))));
    recovery.run();
    assert_eq!(recovery.purged, [patient(7)]);

    recovery.give(usize::MAX);
    assert_eq!(
        (recovery.sealed(), recovery.lacks_seals()),
        (PATIENTS - 1, false)
    );
    let events = recovery.script.entries.iter().flat_map(|it| &it.events);
    let batches = Vec::from_iter(events.filter_map(|event| match event {
        Event::Confirm { seals, .. } => Some(seals.len()),
        _ => None,
    }));
    assert_eq!(batches.len(), 4, "{batches:?}");
    assert!(!recovery.site.has_unknown_loss() && !recovery.site.records_missing());
}

#[test]
fn a_small_hospital_gives_its_seals_in_the_halt() {
    let recovery = Recovery::begun(100);
    assert_eq!((recovery.sealed(), recovery.lacks_seals()), (100, false));
}

#[test]
fn no_welcome_lists_a_roster_that_the_site_has_just_given_back() {
    for patients in [100, PATIENTS] {
        let mut recovery = Recovery::resumed(patients);
        for batches in [1, usize::MAX, 0] {
            recovery.give(batches);
        }
        assert_eq!((recovery.sealed(), recovery.listed), (patients, 0));
    }
}

#[test]
fn a_site_that_loses_its_disk_while_seals_are_due_cannot_tell_what_it_lacks() {
    let mut recovery = Recovery::resumed(PATIENTS);
    recovery.give(1);
    assert!((1_025..PATIENTS).contains(&recovery.sealed()));
    // The second time, only the ledger remembers the loss.
    for _ in 0..2 {
        recovery.empty_the_disk();
        assert!(recovery.site.has_unknown_loss() && !recovery.lacks_seals());
    }
}

#[test]
fn once_the_seals_are_back_a_lost_disk_has_its_patients_named() {
    let mut recovery = Recovery::resumed(PATIENTS);
    recovery.give(usize::MAX);
    recovery.empty_the_disk();
    assert!(!recovery.site.has_unknown_loss());
    assert_eq!(recovery.site.missing(|_| None).unwrap().len(), PATIENTS);
}

#[test]
fn an_emptied_site_makes_no_note_for_each_erased_patient() {
    let mut recovery = Recovery::resumed(100);
    let (script, pseudonyms) = (&mut recovery.script, Vec::from_iter((0..90).map(patient)));
    script.call(2, Call::erase(pseudonyms.clone()));
    let work = Work::Listed(Vec::new());
    script.say(
        HOLDER,
        script.attestation(HOLDER, vec![Attested { pseudonyms, work }]),
    );
    script.pass(1_000, &[]);
    recovery.empty_the_disk();
    assert_eq!(recovery.saved, (10, 90));
}

#[test]
fn the_status_follows_rosters_and_checks_of_trails() {
    let mut recovery = Recovery::begun(PATIENTS);
    let mut after = |call: Call| {
        recovery.script.call(2, call);
        (0..6).for_each(|_| recovery.run());
        match recovery.site.trouble() {
            Some(Trouble::Recovering(progress)) => progress.to_string(),
            other => panic!("{other:?}"),
        }
    };
    let text = |calls, stage| {
        format!(
            "it has 0 erasures and 20000 patients after {calls} calls (sites that have yet to \
             vouch: 1 not begun, 1 {stage})"
        )
    };
    let requests = Call::RestoreRequests(Vec::new());
    assert_eq!(after(requests), text(4, "giving back erasures"));
    let seals = Call::RestoreSeals(Vec::new());
    assert_eq!(after(seals), text(5, "giving back rosters"));
    for calls in [6, 7] {
        let check = Call::CheckTrail(Vec::new());
        assert_eq!(after(check), text(calls, "checking audit trails"));
    }
}
