//! Keepers that run a site's own rules take pages without a round trip each, and without pseudonyms that they know.

use std::collections::{BTreeMap, VecDeque};

use tamsin_protocol::*;
use tamsin_site_rules as site;

use crate::copies::recovered_from;
use crate::list_receipts::patients;
use crate::real_site::RealSite;
use crate::script::*;

const SITES: [u16; 7] = [1, 2, 3, 4, 5, 6, 7];
const HOLDERS: [u16; 2] = [1, 2];
/// The holders save no page, so a quorum needs all of these but one.
const KEEPERS: [u16; 5] = [3, 4, 5, 6, 7];

struct Keeper {
    number: u16,
    rules: site::Site,
    /// What is on its way from the hub.
    link: VecDeque<ToSite>,
    is_saving: Option<Page>,
    disk: Vec<SealedCopies>,
    /// The end of the last page on the disk.
    saved: Option<Bookmark>,
    has_asked: bool,
    replies: Vec<Reply>,
    fetched_bytes: usize,
}

impl Keeper {
    fn connect(&mut self, script: &mut Script) {
        self.link.clear();
        self.has_asked = false;
        self.rules.disconnected();
        self.rules.take_outputs();
        script.hub.disconnect(self.number.into());
        let key = key(self.number).verifying_key();
        script.hub.connect(self.number.into(), key);
        script.write_all();
        script.said.retain(|(to, _)| *to != self.number);
        self.rules.greeted();
        self.speak(script);
    }

    fn speak(&mut self, script: &mut Script) {
        self.rules.advance(script.now, &Empty);
        for output in self.rules.take_outputs() {
            match output {
                site::Output::Send(message) => {
                    self.has_asked |= matches!(message, ToHub::Kept(_));
                    script.say(self.number, message);
                }
                site::Output::Keep { page, .. } => {
                    assert!(self.is_saving.replace(*page).is_none());
                }
                site::Output::Hangup => panic!("it hung up: {:?}", self.rules.trouble()),
                _ => {}
            }
        }
    }

    /// Up to `count` messages arrive.
    fn listen(&mut self, script: &mut Script, count: usize) {
        let said = script.said.extract_if(.., |(to, _)| *to == self.number);
        for (_, message) in said {
            match message {
                ToSite::Reply(_, reply) => self.replies.push(reply),
                // The script's versions are made up, and it asks for the leases and makes the calls.
                ToSite::Version { .. } | ToSite::Grant { .. } | ToSite::Stubs(..) => {}
                other => self.link.push_back(other),
            }
        }
        for message in self.link.drain(..count.min(self.link.len())) {
            if matches!(message, ToSite::Page { .. }) {
                self.fetched_bytes += encoded_bytes(&message);
            }
            let shown = std::mem::discriminant(&message);
            self.rules.receive(script.now, message, &Empty);
            assert!(self.rules.is_connected(), "it hung up at {shown:?}");
        }
        self.speak(script);
    }

    fn end_write(&mut self, script: &mut Script, succeeds: bool) {
        let Some(page) = self.is_saving.take() else {
            return;
        };
        if succeeds {
            assert!(page.after.is_none() || page.after == self.saved, "a gap");
            self.saved = Some(page.next);
            self.disk.extend(page.copies);
        }
        self.rules.kept(script.now, self.saved.filter(|_| succeeds));
        self.speak(script);
    }
}

struct Federation {
    script: Script,
    keepers: Vec<Keeper>,
    list: Vec<Pseudonym>,
}

impl Federation {
    fn holding(patients_count: usize) -> Self {
        let (mut script, list) = (Script::founded(7), patients(0..patients_count));
        for holder in HOLDERS {
            let pseudonyms = Self::held_by(&list, holder);
            let commitment = script.commitment(holder, &pseudonyms);
            let enrol = Call::Enrol {
                commitment,
                pseudonyms,
            };
            assert_eq!(script.call(holder, enrol), Some(Reply::Done));
            script.offer(holder, 0, "with the patients");
        }
        script.pass(1_000, &SITES);
        script.stalled.extend(HOLDERS);
        let keeper = |number| Keeper {
            number,
            rules: RealSite::remembering(&script, number).rules,
            link: VecDeque::new(),
            is_saving: None,
            disk: script.copies(number),
            saved: script.bookmarks.get(&number).copied(),
            has_asked: false,
            replies: Vec::new(),
            fetched_bytes: 0,
        };
        let mut federation = Self {
            keepers: KEEPERS.map(keeper).into(),
            script,
            list,
        };
        federation.connect_all();
        federation.settle();
        federation
    }

    /// Some patients have both holders, and some have none.
    fn held_by(list: &[Pseudonym], holder: u16) -> Vec<Pseudonym> {
        let is_held = |id: &Pseudonym| id.0[usize::from(holder)] < 160;
        list.iter().copied().filter(is_held).collect()
    }

    fn connect_all(&mut self) {
        self.script.real.extend(KEEPERS);
        for keeper in &mut self.keepers {
            keeper.connect(&mut self.script);
        }
    }

    fn change_leader(&mut self) {
        self.change_leader_to(|_| ());
    }

    fn change_leader_to(&mut self, prepare: impl FnOnce(&mut Script)) {
        let now = self.script.now;
        self.script = self.script.successor();
        self.script.now = now;
        prepare(&mut self.script);
        self.script.stalled.extend(HOLDERS);
        HOLDERS
            .iter()
            .for_each(|&it| self.script.hello_with_lease(it));
        self.connect_all();
    }

    fn settle(&mut self) {
        let is_behind = |keeper: &Keeper, script: &Script| {
            !keeper.has_asked || keeper.saved.map(|it| it.reach) != Some(script.hub.state().reach())
        };
        for round in 0.. {
            self.script.pass(50, &SITES);
            for keeper in &mut self.keepers {
                keeper.listen(&mut self.script, usize::MAX);
                keeper.end_write(&mut self.script, true);
            }
            if round > 4 && !self.keepers.iter().any(|it| is_behind(it, &self.script)) {
                return;
            }
            assert!(round < 500, "the keepers do not catch up");
        }
    }

    fn ask(&mut self) {
        let call = Call::erase(self.list.iter().copied());
        self.script.say(KEEPERS[0], ToHub::Call(0, call));
    }

    fn attest(&mut self, holder: u16, claim: Claim) {
        let purges = vec![Attested {
            pseudonyms: Self::held_by(&self.list, holder),
            work: Work::Listed(Vec::new()),
        }];
        let ToHub::Attest(attestation) = self.script.attestation(holder, purges) else {
            unreachable!();
        };
        let attestation = Attestation {
            claim,
            ..attestation
        };
        self.script.say(holder, ToHub::Attest(attestation));
    }

    fn fence(&mut self) {
        for holder in HOLDERS {
            let erasures = self.script.hub.state().erasures();
            let applied = erasures.last_erasure(SiteId(holder));
            self.script.offer(holder, applied, "without");
        }
        self.script.pass(500, &SITES);
        SITES.iter().for_each(|&site| self.script.cosign(site));
    }

    /// The step with this number, of those that take the list from its request to its completion.
    fn take_step(&mut self, step: usize) {
        // The leader hangs up on a holder that takes long to offer.
        for holder in HOLDERS {
            self.script.hub.disconnect(holder.into());
            self.script.unanswered.remove(&holder);
            self.script.said.retain(|(to, _)| *to != holder);
            self.script.hello_with_lease(holder);
        }
        let is_welcome =
            |(to, it): &&(u16, ToSite)| HOLDERS.contains(to) && matches!(it, ToSite::Welcome(_));
        let deadline = self.script.now + LEASE_MS;
        while self.script.said.iter().filter(is_welcome).count() < HOLDERS.len() {
            assert!(self.script.now < deadline, "a holder is not welcomed");
            self.script.pass(50, &SITES);
        }
        match step {
            0 => self.ask(),
            1 => self.attest(1, Claim::Purged),
            2 => self.attest(2, Claim::Purged),
            3 => self.fence(),
            4 => self.attest(1, Claim::Retrained),
            _ => self.attest(2, Claim::Retrained),
        }
    }

    fn take_fetched_bytes(&mut self) -> usize {
        self.settle();
        let keepers = self.keepers.iter_mut();
        let bytes = keepers.map(|keeper| std::mem::take(&mut keeper.fetched_bytes));
        bytes.max().unwrap()
    }
}

type Told = (u64, Option<u64>, Option<u64>, Option<(u64, Finding)>);

fn told(status: &ErasureStatus) -> Told {
    let status = status.as_reported();
    let ending = status.completed_ms.zip(status.outcome);
    (
        status.accepted_ms,
        status.purged_ms,
        status.fenced_ms,
        ending,
    )
}

#[test]
fn a_keeper_is_sent_each_pseudonym_once_whoever_leads() {
    const COUNT: usize = 12_000;
    let mut federation = Federation::holding(COUNT);
    federation.take_step(0);
    assert!((16 * COUNT..19 * COUNT).contains(&federation.take_fetched_bytes()));
    for step in 1..4 {
        federation.take_step(step);
        assert!((100..3 * COUNT).contains(&federation.take_fetched_bytes()));
    }
    federation.change_leader();
    assert!((100..3 * COUNT).contains(&federation.take_fetched_bytes()));
    // A new leader takes attestations once it has made a version, for which it awaits every site's offer.
    (3..6).for_each(|step| federation.take_step(step));
    federation.script.pass(LEASE_MS, &SITES);
    assert!((100..4 * COUNT).contains(&federation.take_fetched_bytes()));
    assert_eq!(federation.script.hub.state().erasures().open().len(), 0);

    // What a keeper has saved last stands alone.
    let last = federation.keepers[0].disk.last().unwrap();
    let script = recovered_from(&federation.script, vec![last.clone()]);
    let back = federation.list.iter().filter_map(|&id| script.status(id));
    let back = Vec::from_iter(back);
    assert!(back.len() > 100);
    for status in back {
        let own = federation.script.status(status.pseudonym).unwrap();
        assert_eq!((told(&status), own.stage), (told(&own), Stage::Complete));
    }
}

#[test]
fn a_page_and_a_loads_head_do_not_wait_for_the_answer_to_the_page_before() {
    let mut federation = Federation::holding(30_000);
    let pages_for = |script: &Script| {
        let pages = script.said.iter().filter_map(|said| match said {
            (3, ToSite::Page { page, .. }) => Some((**page).clone()),
            _ => None,
        });
        Vec::from_iter(pages)
    };
    for id in patients(40_000..40_003) {
        federation.script.call(HOLDER, Call::erase([id]));
    }
    assert_eq!(pages_for(&federation.script).len(), 3);

    federation.ask();
    let before = pages_for(&federation.script);
    let bytes = before.iter().map(|it| SealedCopies::bytes_of(&it.copies));
    assert!((128_000..300_000).contains(&bytes.sum::<usize>()));
    federation.script.enrol(BYSTANDER, PATIENT);
    let [head] = &pages_for(&federation.script)[before.len()..] else {
        panic!("a head should follow at once");
    };
    assert!(head.copies.is_empty() && !head.is_last);
    assert_eq!(head.next.head, federation.script.hub.state().head());
}

/// Disks fail, links break and leaders change. Whenever the client has been told more, the ledger is lost.
#[test]
fn whatever_a_client_was_told_comes_back_from_any_two_keepers() {
    let (mut losses, mut failed_writes) = (0, 0);
    for seed in 0..12_u64 {
        let mut dice = blake3::Hasher::new()
            .update(&seed.to_le_bytes())
            .finalize_xof();
        let mut roll = |sides: u8| {
            let mut byte = [0];
            dice.fill(&mut byte);
            usize::from(byte[0] % sides)
        };
        let mut federation = Federation::holding(if seed < 2 { 9_000 } else { 300 });
        let (mut known, mut step) = (BTreeMap::new(), 0);
        let is_complete = |told: &Told| told.3.is_some();
        for round in 0.. {
            assert!(round < 2_000, "seed {seed} does not end");
            if !known.is_empty() && known.values().all(is_complete) {
                break;
            } else if roll(6) == 0 {
                // A new leader must be told again what the last one has not written.
                federation.take_step(if step < 6 { step } else { 3 + roll(3) });
                federation.ask();
                step += 1;
            } else if roll(60) == 0 {
                federation.change_leader();
            }
            let Federation {
                script,
                keepers,
                list,
            } = &mut federation;
            script.pass(50, &SITES);
            for keeper in keepers.iter_mut() {
                keeper.listen(script, roll(12));
                match roll(100) {
                    0 => keeper.connect(script),
                    1 | 2 => {
                        failed_writes += usize::from(keeper.is_saving.is_some());
                        keeper.end_write(script, false);
                    }
                    3..50 => keeper.end_write(script, true),
                    _ => {}
                }
            }
            let before = known.clone();
            for reply in std::mem::take(&mut keepers[0].replies) {
                if let Reply::Accepted(statuses) = reply {
                    let statuses = statuses.of(list).unwrap().into_iter().flatten();
                    known.extend(statuses.map(|status| (status.pseudonym, told(&status))));
                }
            }
            if known != before {
                let first = roll(5);
                let disks = [first, (first + 1 + roll(4)) % 5].map(|it| keepers[it].disk.clone());
                let recovered = recovered_from(script, disks.concat());
                for (&id, &(accepted_ms, purged_ms, fenced_ms, ending)) in &known {
                    let back = told(&recovered.status(id).expect("a request is lost"));
                    let merged = (
                        purged_ms.or(back.1),
                        fenced_ms.or(back.2),
                        ending.or(back.3),
                    );
                    assert_eq!(
                        back,
                        (accepted_ms, merged.0, merged.1, merged.2),
                        "seed {seed}"
                    );
                }
                losses += 1;
            }
        }
    }
    assert!(
        losses >= 30 && failed_writes >= 5,
        "{losses} {failed_writes}"
    );
}

#[test]
fn a_keeper_saves_no_page_whose_ids_it_would_fill_in_wrongly() {
    let seal = |patients: Vec<Pseudonym>| {
        let subjects = patients.iter().map(|&id| (Subject::Held(id), None));
        let place_of = |id| Some(patients.iter().position(|&it| it == id)? as u32);
        RECEIPT_KEY.seal_placed(subjects, place_of).remove(0)
    };
    let (ours, theirs) = (seal(patients(0..50)), seal(patients(1..51)));
    let (mut places, mut known) = (KnownPlaces::default(), KnownIds::default());
    let mut send = |batch: &PlacedCopies, known: &mut KnownIds| {
        let ((copies, omission), (head, reach)) = (places.abridge(batch), Default::default());
        let next = Bookmark { head, reach };
        let mut page = Page {
            after: Some(next),
            next,
            is_last: true,
            copies: vec![copies],
        };
        known.fill_in(&mut page, &[omission]).then_some(page.copies)
    };
    for _ in 0..2 {
        assert_eq!(send(&ours, &mut known), Some(vec![ours.sealed.clone()]));
    }
    assert_eq!(send(&theirs, &mut known), None);
    assert_eq!(known.places(), KnownPlaces::default());
    assert_eq!(send(&ours, &mut known), None);
}

#[test]
fn a_new_leader_takes_requests_before_it_has_restated_all_that_is_open_but_tells_nothing_of_the_rest()
 {
    let mut federation = Federation::holding(100);
    let held = Federation::held_by(&federation.list, 1);
    let (oldest, unasked, alone) = (held[0], held[1], Pseudonym([9; 16]));
    federation.take_step(0);
    // A holder that is away keeps these open.
    let open = patients(1_000..1_000 + tamsin_state::RESTATED_MAX + 10_000);
    for some in open.chunks(CALL_PATIENTS_MAX) {
        let enrol = Call::Enrol {
            commitment: federation.script.commitment(BYSTANDER, some),
            pseudonyms: some.to_vec(),
        };
        federation.script.call(BYSTANDER, enrol);
        federation.script.call(HOLDER, Call::erase(some.to_vec()));
    }
    federation.settle();
    federation.change_leader();
    assert!(federation.script.hub.state().restated_so_far().is_some());

    let Federation {
        script, keepers, ..
    } = &mut federation;
    keepers[0].replies.clear();
    keepers
        .iter_mut()
        .for_each(|it| it.listen(script, usize::MAX));
    let [early, late, ..] = KEEPERS;
    script.call(early, Call::erase([alone]));
    script.call(late, Call::erase([oldest]));
    let old_era = era_on(&keepers[0], oldest);
    // For each asker, how many keepers had the new era's account of each erasure when it was answered.
    let mut saved_at_replies = BTreeMap::new();
    for turn in 0.. {
        assert!(turn < 1_000, "a request is not answered");
        keepers[turn % 5].listen(script, usize::MAX);
        keepers[turn % 5].end_write(script, true);
        script.pass(50, &SITES);
        for (asker, reply) in script
            .said
            .extract_if(.., |(_, it)| matches!(it, ToSite::Reply(..)))
        {
            let savers = |id| keepers.iter().filter(|it| era_on(it, id) > old_era).count();
            if matches!(reply, ToSite::Reply(_, Reply::Accepted(_))) {
                saved_at_replies.insert(asker, [alone, oldest, unasked].map(savers));
            }
        }
        if saved_at_replies.contains_key(&late) {
            break;
        }
    }
    assert!(matches!(saved_at_replies[&early], [4 | 5, _, 0..4]));
    assert!(matches!(saved_at_replies[&late], [4 | 5, 4 | 5, _]));
}

#[test]
fn a_new_leader_restates_an_old_erasure_as_soon_as_somebody_asks_about_it() {
    let budget = tamsin_hub_rules::Budget {
        step: 20,
        short_call: 4,
    };
    let mut federation = Federation::holding(1_000);
    let held = Federation::held_by(&federation.list, 1);
    federation.take_step(0);
    federation.script.hub.work_within(budget);
    federation.settle();
    federation.change_leader_to(|script| script.hub.work_within(budget));

    let Federation {
        script, keepers, ..
    } = &mut federation;
    (keepers.iter_mut()).for_each(|it| it.listen(script, usize::MAX));
    let [repeater, reader, ..] = KEEPERS;
    let old_era = era_on(&keepers[0], held[0]);
    script.call(repeater, Call::erase([held[0]]));
    let (pseudonyms, wait) = (vec![held[1]], None);
    script.call(reader, Call::Query(Query::Erasures { pseudonyms, wait }));
    let statuses = script.hub.state().status_list(SiteId(reader), &held[1..2]);
    let answer = Reply::Answer(Answer::Erasures(statuses));
    script.hub.answer(script.now, reader.into(), 0, answer);

    let mut waiting = BTreeMap::from([(repeater, held[0]), (reader, held[1])]);
    for turn in 0..100 {
        script.pass(50, &SITES);
        let is_reply = |(_, it): &mut _| matches!(it, ToSite::Reply(..));
        for (asker, reply) in script.said.extract_if(.., is_reply) {
            assert!(!matches!(reply, ToSite::Reply(_, Reply::Unkept)));
            let id = waiting.remove(&asker).unwrap();
            assert!(keepers.iter().filter(|it| era_on(it, id) > old_era).count() >= 4);
        }
        if waiting.is_empty() {
            break;
        }
        keepers[turn % 5].listen(script, usize::MAX);
        keepers[turn % 5].end_write(script, true);
    }
    assert!(waiting.is_empty() && script.hub.state().restated_so_far().is_some());
}

/// The latest era of which `keeper` has an account of this erasure on its disk.
fn era_on(keeper: &Keeper, id: Pseudonym) -> Option<Era> {
    let copies = keeper.disk.iter();
    let receipts = copies.flat_map(|copies| RECEIPT_KEY.unseal(copies).unwrap());
    let eras = receipts.filter_map(|receipt| match receipt.subject {
        Subject::Account(it) if it.request.pseudonym == id => Some(it.era),
        _ => None,
    });
    eras.max()
}
