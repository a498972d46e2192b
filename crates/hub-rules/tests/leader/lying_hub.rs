//! A real site, and a hub that signs whatever it likes. Site 1 is on the hub's side.

use std::sync::Arc;

use tamsin_protocol::governance::{Approval, Ballot, Change, Record, Unsound};
use tamsin_protocol::*;
use tamsin_site_rules as site;
use tamsin_site_rules::{Memory, Output, Settings, Site, Trouble};

use crate::script::*;

const VICTIM: u16 = 2;

struct Victim {
    site: Site,
    saved: Memory,
    trains: Option<TrainingPlans>,
}

fn signed(configuration: Configuration) -> Arc<SignedConfiguration> {
    let hub: Signer = Box::new(key(99));
    SignedConfiguration::sign(configuration, "test", &hub).into()
}

impl Victim {
    fn start(script: &Script, saved: Memory) -> Self {
        let settings = Settings {
            incarnation: Incarnation {
                site: SiteId(VICTIM),
                run: 0,
            },
            origin: "test".into(),
            founding: script.hub.state().governance().replay(&[]).unwrap(),
            signer: Box::new(key(VICTIM)),
            identity: Box::new(key(VICTIM)),
            secret: [0; 32],
            lease_ms: LEASE_MS,
        };
        Self {
            site: Site::new(settings, saved.clone()),
            saved,
            trains: None,
        }
    }

    /// A site that has heard the truth.
    fn of(script: &Script) -> Self {
        let mut victim = Self::start(script, Memory::default());
        assert_eq!(victim.welcome(script, truth(script)), None);
        victim
    }

    fn welcome(&mut self, script: &Script, shown: Configuration) -> Option<Trouble> {
        self.site.greeted();
        self.hear(ToSite::Welcome(Box::new(welcome(script, shown))))
    }

    fn hear(&mut self, message: ToSite) -> Option<Trouble> {
        self.site.receive(0, message, &Empty);
        for output in self.site.take_outputs() {
            match output {
                Output::Remember(signed) => self.saved.configuration = Some(signed),
                Output::Follow(plans) => self.trains = Some(plans),
                _ => {}
            }
        }
        self.site.trouble()
    }
}

fn welcome(script: &Script, shown: Configuration) -> Welcome {
    Welcome {
        head: script.head(99),
        proof: Vec::new(),
        halted: false,
        lacks_added: false,
        vouched: true,
        lacks_seals: false,
        seals_in_halt_max: 0,
        unheard: false,
        configuration: Some(signed(shown)),
        last_erasure: 0,
        set_aside: Vec::new(),
        stored_nothing: Vec::new(),
        last_run: None,
        quotas_used_up: Vec::new(),
        reprieves: Vec::new(),
        roster: Vec::new(),
        endorsement: None,
        omitted: Default::default(),
    }
}

fn truth(script: &Script) -> Configuration {
    script.hub.state().configuration()
}

/// The truth, and a decision that only these hospitals have signed.
fn asserting(script: &Script, change: Change, signers: &[u16]) -> Configuration {
    let governance = script.hub.state().governance();
    let proposal = governance.propose(SiteId(signers[0]), change, 0, PROPOSAL_MS);
    let id = proposal.id("test");
    let approve = |&site: &u16| Approval::sign(id, SiteId(site), &key(site));
    let approvals = signers.iter().map(approve).collect();
    let mut lie = truth(script);
    lie.records.push(Record::Decision(Ballot {
        proposal,
        approvals,
    }));
    lie
}

/// In a session, in a welcome, and after a restart with consent to a recovery.
#[track_caller]
fn assert_refused(script: &Script, lie: Configuration, reason: Unsound) {
    let refusal = Some(Trouble::Unapproved(reason));
    let mut victim = Victim::of(script);
    let (saved, trains) = (victim.saved.configuration.clone(), victim.trains.clone());
    assert_eq!(
        victim.hear(ToSite::Configured(signed(lie.clone()))),
        refusal
    );
    assert_eq!(victim.welcome(script, lie.clone()), refusal);
    assert_eq!(
        (&victim.saved.configuration, victim.trains),
        (&saved, trains)
    );

    let mut victim = Victim::start(script, victim.saved);
    victim.site.recover(Vec::new());
    assert_eq!(victim.welcome(script, lie), refusal);
    assert_eq!(victim.site.governance(), script.hub.state().governance());
    assert_eq!(victim.welcome(script, truth(script)), None);
}

#[test]
fn a_site_takes_no_member_on_the_word_of_hubs_and_one_hospital() {
    let (script, ticket, stranger) = (Script::founded(3), Ticket(key(100)), key(4).verifying_key());
    let admission = Record::Admission(
        ticket
            .application("test", &stranger, None)
            .admission(stranger),
    );
    let mut lie = truth(&script);
    lie.records.push(admission.clone());
    assert_refused(&script, lie, Unsound::Uninvited);

    let joining = |signers| {
        let mut shown = asserting(
            &script,
            ticket.invitation(None, Succession::New, [0; 32]).0,
            signers,
        );
        shown.records.push(admission.clone());
        shown
    };
    assert_refused(&script, joining(&[1]), Unsound::Unapproved);
    let mut victim = Victim::of(&script);
    assert_eq!(victim.welcome(&script, joining(&[1, 3])), None);
    assert_eq!(victim.site.membership().key(SiteId(4)), Some(&stranger));

    let mut twice = joining(&[1, 3]);
    let another = key(5).verifying_key();
    let again = ticket
        .application("test", &another, None)
        .admission(another);
    twice.records.push(Record::Admission(again));
    assert_refused(&script, twice, Unsound::Uninvited);
}

#[test]
fn a_site_takes_no_removal_on_their_word_not_even_its_own() {
    let script = Script::founded(3);
    for site in [VICTIM, 3] {
        let lie = asserting(&script, Change::Remove(SiteId(site)), &[1]);
        assert_refused(&script, lie, Unsound::Unapproved);
    }
    let approved = asserting(&script, Change::Remove(SiteId(VICTIM)), &[1, 3]);
    let trouble = Victim::of(&script).hear(ToSite::Configured(signed(approved)));
    assert_eq!(trouble, Some(Trouble::Removed));
}

#[test]
fn a_site_trains_and_serves_no_plan_on_their_word() {
    let mut script = Script::founded(3);
    let mut lie = truth(&script);
    lie.plans.serving = plan(9);
    let mut blank = Victim::start(&script, Memory::default());
    assert!(blank.welcome(&script, lie.clone()).is_some() && blank.trains.is_none());
    assert_refused(&script, lie, Unsound::WrongPlans);

    let mut lie = asserting(&script, Change::Train(plan(9).name()), &[1]);
    lie.plans.candidate = Some(plan(9));
    assert_refused(&script, lie, Unsound::Unapproved);

    script.decide(1, training(1));
    let mut swapped = truth(&script);
    swapped.plans.candidate = Some(plan(9));
    assert_refused(&script, swapped, Unsound::WrongPlans);
    let mut lie = asserting(&script, Change::Switch(plan(1).name()), &[1]);
    (lie.plans.serving, lie.plans.candidate) = (plan(1), None);
    assert_refused(&script, lie, Unsound::Unapproved);
}

#[test]
fn a_site_is_not_taken_back_to_earlier_members_or_an_earlier_model() {
    let mut script = Script::founded(4);
    for change in [removal(4), training(1), switching(1)] {
        let before = truth(&script);
        assert_eq!(script.decide(1, change), Some(Reply::Done));
        assert_refused(&script, before, Unsound::Undone);
    }
}

#[test]
fn what_a_removed_hospital_approved_counts_only_if_the_sites_own_operator_says_so() {
    let mut script = Script::founded(3);
    let late = asserting(&script, Change::Train(plan(9).name()), &[1, 3]);
    script.decide(1, removal(3));
    let mut shown = truth(&script);
    shown.records.extend(late.records);
    shown.plans.candidate = Some(plan(9));

    let mut victim = Victim::of(&script);
    victim.site.recover(Vec::new());
    victim.site.accept(Digest::default());
    let trouble = victim.welcome(&script, shown.clone());
    let Some(Trouble::Contested(Unsound::Outdated, fingerprint)) = trouble else {
        panic!("{trouble:?}");
    };
    assert_eq!(victim.trains, Some(truth(&script).plans));
    victim.site.accept(fingerprint);
    assert_eq!(victim.welcome(&script, shown.clone()), None);
    assert_eq!(victim.trains, Some(shown.plans));
    assert!(victim.site.membership().is_removed(SiteId(3)));
}

#[test]
fn a_fork_needs_the_sites_own_endorsement_of_a_later_epoch() {
    let lost = Script::new();
    let (mut script, memory) = (Script::started(2, &[], false), lost.memory(VICTIM));
    let before_the_halt = script.hub.state().head();
    script.show(memory.clone());
    let (after_the_halt, mut elsewhere) = (script.hub.state().head(), lost.hub.state().head());
    elsewhere.epoch = 1;
    let verdict = |head: tamsin_transparency::Head, signer| {
        let signer: Signer = Box::new(key(signer));
        let size = script.hub.state().last_index();
        let proof = (script.hub.state().tree()).consistency(head.size.min(size), size);
        let saved = Memory {
            head: memory.head,
            ..Memory::default()
        };
        let mut victim = Victim::start(&script, saved);
        victim.site.greeted();
        victim.hear(ToSite::Welcome(Box::new(Welcome {
            endorsement: Some((Endorsement::sign(head, "test", &signer), proof)),
            ..welcome(&script, truth(&script))
        })))
    };
    assert_eq!(verdict(after_the_halt, VICTIM), None);
    for (head, signer) in [
        (after_the_halt, 99),
        (before_the_halt, VICTIM),
        (elsewhere, VICTIM),
    ] {
        assert_eq!(verdict(head, signer), Some(Trouble::Forked));
    }
}

#[test]
fn a_site_purges_the_patients_whom_the_ledger_will_not_take_back() {
    let script = Script::founded(2);
    let saved = Memory {
        roster: [PATIENT].into(),
        ..Memory::default()
    };
    let mut site = Victim::start(&script, saved).site;
    let begin = |site: &mut Site| {
        site.greeted();
        let welcome = ToSite::Welcome(Box::new(welcome(&script, truth(&script))));
        site.receive(0, welcome, &Empty);
    };
    begin(&mut site);
    site.recalled(site::Recalled::Receipts(Vec::new(), Vec::new(), None));
    let call = site
        .take_outputs()
        .into_iter()
        .find_map(|output| match output {
            Output::Send(ToHub::Call(id, Call::RestoreRoster { .. })) => Some(id),
            _ => None,
        });
    let refusal = ToSite::Reply(call.unwrap(), Reply::Erased(vec![PATIENT]));
    site.receive(0, refusal, &Empty);
    begin(&mut site);
    assert!(site.is_connected());
    assert!(site.take_outputs().iter().any(
        |output| matches!(output, Output::Erase { pseudonyms, .. } if *pseudonyms == [PATIENT])
    ));
}
