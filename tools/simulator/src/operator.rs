//! What people do: take backups, invite hospitals, consent to recoveries, and misuse a removed
//! hospital's key.

use ed25519_dalek::SigningKey;
use tamsin_protocol::governance::{Attachment, Change};
use tamsin_protocol::{
    Attestation, Attested, Call, Claim, ConfigChange, ErasureRequest, Hello, Incarnation, Millis,
    Pseudonym, ReceiptKey, SiteId, Succession, Ticket, ToHub, Work,
};
use tamsin_site_rules::Trouble;
use tamsin_state::State;

use crate::env::{Event, Node};
use crate::oracle::site_id;
use crate::scenario::{ORIGIN, blank_signer, signing_key, site_key};
use crate::world::World;
use crate::{Patients, Violation, hub, site};

/// How often the operator takes backups, looks for trouble and checks whether all is done.
const ROUNDS_MS: Millis = 500;

impl World<'_> {
    pub(crate) fn operate(&mut self, busy: bool) {
        for site in 0..self.sites.len() {
            if busy && self.env.dice.one_in(4) {
                self.backups[site].push(self.disks[site].clone());
            }
            self.consent(site, busy);
            if let Some(fingerprint) = self.contested(site) {
                self.env.counts.contests += 1;
                self.tell(site, site::Input::Accept(fingerprint));
            }
            if busy
                && self.env.scenario.hostile
                && self.env.oracle.knows_removed(site)
                && self.env.dice.one_in(3)
            {
                self.intrude(site);
            }
        }
        self.approve();
        if self.admitted < self.sites.len() && (busy || self.has_unaware_member()) {
            self.invite();
        }
        self.env.at(self.now() + ROUNDS_MS, Event::Operator);
    }

    /// Consents where a site asks for it, and now and then gives up on some of those that a halt
    /// waits for.
    fn consent(&mut self, site: usize, busy: bool) {
        let Some(process) = &self.sites[site] else {
            return;
        };
        let restless = busy || self.has_unaware_member();
        let (oracle, dice) = (&mut self.env.oracle, &mut self.env.dice);
        let alarmed = matches!(
            process.site.trouble(),
            Some(Trouble::Diverged | Trouble::Forked | Trouble::AwaitingConsent)
        );
        if alarmed && !oracle.rolled_back {
            oracle.violation = Some(Violation::FalseAlarm);
        }
        let is_awaiting = matches!(process.site.trouble(), Some(Trouble::Awaiting(_)));
        let is_waiting = oracle.ledger.is_halted() || (is_awaiting && oracle.rolled_back);
        let impatient = restless && is_waiting && dice.one_in(6);
        if (impatient || (alarmed && dice.one_in(2))) && !process.site.is_recovering() {
            let others = (0..self.sites.len()).filter(|&other| impatient && other != site);
            let without: Vec<usize> = others
                .filter(|&other| self.sites[other].is_none() || dice.one_in(4))
                .collect();
            without
                .iter()
                .for_each(|&other| oracle.given_up[other] = true);
            self.tell(
                site,
                site::Input::Recover(without.into_iter().map(site_id).collect()),
            );
        }
    }

    /// Whether a newcomer was admitted, and has not heard so.
    fn has_unaware_member(&self) -> bool {
        self.env
            .oracle
            .ledger
            .member(site_id(self.admitted))
            .is_some()
    }

    /// Each round, a member invites the next newcomer, and the newcomer applies with an invitation
    /// of an earlier one.
    fn invite(&mut self) {
        let newcomer = self.admitted;
        // Sites have the numbers of their machines, so one may join only after the one before.
        if self.env.oracle.ledger.members().count() < newcomer || !self.env.dice.one_in(3) {
            return;
        }
        let inviter = self.env.dice.index(newcomer);
        let ticket = |inviter: usize| {
            Ticket(SigningKey::from_bytes(
                &[(100 + 10 * newcomer + inviter) as u8; 32],
            ))
        };
        let (change, attachment) = ticket(inviter).invitation(None, Succession::New, [0; 32]);
        self.propose(inviter, change, attachment);
        let mut application =
            ticket(self.env.dice.index(newcomer)).application(ORIGIN, &site_key(newcomer), None);
        application.has_never_run = true;
        let link = self.env.serial();
        self.visit(0, link, newcomer, vec![ToHub::Apply(application)]);
    }

    pub(crate) fn admit(&mut self, site: SiteId) {
        if site == site_id(self.admitted) {
            self.env
                .at(self.now(), Event::Start(Node::Site(self.admitted)));
            self.admitted += 1;
            self.env.counts.admissions += 1;
        }
    }

    /// Shows what some old disk remembers, and then asks for all that a removed hospital may not
    /// have.
    fn intrude(&mut self, site: usize) {
        let (dice, ledger) = (&mut self.env.dice, &self.env.oracle.ledger);
        let disk = self.backups[site]
            .get(dice.index(self.backups[site].len() + 1))
            .unwrap_or(&self.disks[site]);
        let (head, configuration) = (
            disk.recovery_log.memory.head,
            disk.recovery_log.memory.configuration.clone(),
        );
        let hello = Hello {
            incarnation: Incarnation {
                site: site_id(site),
                run: 0,
            },
            head,
            configuration,
            recovering: true,
            has_unnoted_records: false,
            witnessed: None,
            may_have_forgotten: false,
            roster: Default::default(),
            added: Default::default(),
            trail: Default::default(),
        };
        let pseudonyms: Vec<_> = Patients(dice.bits().into()).pseudonyms().collect();
        let mut calls = forbidden_calls(site, &pseudonyms, ledger);
        // Its word on its own roster is taken, as its attestations are, so it tells no lie about
        // that.
        if self.env.oracle.witness.is_none() && ledger.knows_roster(site_id(site)) {
            calls.push(Call::Vouch {
                excused: ledger.awaited().collect(),
            });
        }
        let calls: Vec<ToHub> = calls.into_iter().map(|call| ToHub::Call(0, call)).collect();
        let strangers = pseudonyms
            .into_iter()
            .filter(|pseudonym| !self.env.oracle.enrolled[site].has(*pseudonym));
        let purges = vec![Attested {
            pseudonyms: strangers.collect(),
            work: Work::Listed(Vec::new()),
        }];
        let claim = [Claim::Purged, Claim::Retrained][self.env.counts.intrusions as usize % 2];
        let attestation = Attestation::sign(
            claim,
            purges,
            ledger.head(),
            site_id(site),
            ORIGIN,
            &blank_signer(),
        );

        self.env.counts.intrusions += 1;
        let (link, delay_ms) = (self.env.serial(), self.env.dice.span(2_000));
        self.visit(0, link, site, vec![ToHub::Hello(hello)]);
        self.visit(delay_ms, link, site, calls);
        // A hub hangs up on this, and drops the calls that it has yet to judge.
        self.visit(
            delay_ms + ROUNDS_MS,
            link,
            site,
            vec![ToHub::Attest(attestation)],
        );
        for process in (0..self.hubs.len())
            .filter_map(|hub| self.env.process(Node::Hub(hub)))
            .collect::<Vec<_>>()
        {
            self.env.at(
                self.now() + delay_ms + 2 * ROUNDS_MS,
                Event::Hub(process, hub::Input::Closed(link)),
            );
        }
    }

    /// Says the same to every hub. Only a leader listens.
    fn visit(&mut self, delay_ms: Millis, link: u64, site: usize, messages: Vec<ToHub>) {
        for hub in 0..self.hubs.len() {
            if let Some(process) = self.env.process(Node::Hub(hub)) {
                let visit = hub::Input::Visit(link, site, messages.clone());
                self.env
                    .at(self.now() + delay_ms, Event::Hub(process, visit));
            }
        }
    }
}

/// Erasing, bringing requests back with forged receipts, and removing another hospital.
fn forbidden_calls(site: usize, pseudonyms: &[Pseudonym], ledger: &State) -> Vec<Call> {
    let change = Change::Remove(site_id(0));
    let removal = (ledger.governance()).propose(site_id(site), change, ledger.epoch(), u64::MAX);
    let removal = ConfigChange::propose(removal, Attachment::None, ORIGIN, &signing_key(site));
    vec![
        Call::erase(pseudonyms.to_vec()),
        Call::RestoreRequests(
            pseudonyms
                .iter()
                .map(|&pseudonym| {
                    ReceiptKey([0; 32]).issue(ErasureRequest::new(pseudonym, 0), None)
                })
                .collect(),
        ),
        Call::Reconfigure(removal),
    ]
}
