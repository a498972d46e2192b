//! One conversation with a leading hub, from its welcome on.

use std::collections::VecDeque;
use std::sync::Arc;

use tamsin_transparency::{Hash, Head, verify_consistency};

use super::errands::Enrolment;
use super::holdings::Holdings;
use super::{Core, Disk, Output, Trouble};
use crate::hub::CALL_TOKENS_MAX;
use crate::{
    Attestation, Call, CallId, Contribution, Digest, Holding, Millis, Position, Presence, Purge, Reply,
    Request, SignedHead, ToHub, ToSite, Token, Welcome,
};

/// The most purges under one signature, which keeps an attestation well within an entry.
const ATTESTATION_PURGES_MAX: usize = 256;

/// An error ends the session; with trouble, it also ends the lease.
pub(super) type Verdict<T = ()> = Result<T, Option<Trouble>>;

pub(super) struct Session {
    pub(super) head: SignedHead,
    pub(super) halted: bool,
    pub(super) holdings: Holdings,
    pub(super) enrolment: Option<Enrolment>,
    /// The newest errand that this session has sent.
    pub(super) errands_sent: CallId,
    /// Whether `head` extends the site's own. Only in a recovery may it not.
    consistent: bool,
    lease_ms: Millis,
    /// Each order to the trainer, with the last duty that it covers. Older ones cannot be offered.
    orders: VecDeque<(u64, Position)>,
    /// Erased patients whom the disk had at the welcome, and may have still.
    lingering: Vec<Token>,
    unsent_offer: Option<(u64, Arc<Contribution>)>,
    unsent_purges: Vec<Purge>,
    /// The order and name of the latest contribution.
    latest: Option<(u64, Digest)>,
    /// The name of the site's contribution in the newest version.
    seated: Option<Digest>,
    cosigned_floor: Option<Position>,
    /// A roll call not yet answered: its head, and the root of the roster at that head.
    roll: Option<(Head, Hash)>,
    vouch: Option<CallId>,
}

fn extends(old: Option<SignedHead>, new: SignedHead, proof: &[Hash]) -> bool {
    old.is_none_or(|SignedHead { head: old, .. }| {
        old.floor <= new.head.floor
            && verify_consistency(old.size, old.root, new.head.size, new.head.root, proof)
    })
}

impl Session {
    pub(super) fn open(core: &mut Core, welcome: Welcome, disk: &dyn Disk) -> Verdict<Self> {
        let Welcome { head, proof, halted, lease_ms, courses, last_duty, roster, requests } = welcome;
        let consistent = extends(core.head, head, &proof);
        if !(consistent || (halted && core.recovery.is_some())) {
            return Err(Some(Trouble::Forked));
        }
        let (holdings, arrears) =
            Holdings::reconcile(core.settings.lessee.site, core.settings.secret, &roster, disk.holdings());
        let mut session = Self {
            head,
            halted,
            holdings,
            enrolment: None,
            errands_sent: 0,
            consistent,
            lease_ms: lease_ms.min(core.settings.lease_ms),
            orders: VecDeque::new(),
            lingering: arrears.on_disk,
            unsent_offer: None,
            unsent_purges: Vec::new(),
            latest: None,
            seated: None,
            cosigned_floor: None,
            roll: None,
            vouch: None,
        };
        core.loading.iter().for_each(|&token| session.holdings.expect(token));
        session.accept(core, head);
        session.save(core, requests);
        core.trouble = halted.then_some(Trouble::Halted);
        core.outputs.extend([Output::Follow(courses), Output::Attested(arrears.attested)]);
        session.order(core, last_duty, arrears.to_erase);
        session.confirm(core, &arrears.unconfirmed);
        core.records_missing = session.holdings.lacks_records(disk);
        if halted {
            core.serving.withdraw(&mut core.outputs);
            session.call(core, Call::Reinstate(disk.membership()));
            for requests in disk.requests().chunks(CALL_TOKENS_MAX) {
                session.call(core, Call::Restore(requests.to_vec()));
            }
        } else {
            core.recovery = None;
        }
        Ok(session)
    }

    pub(super) fn receive(&mut self, core: &mut Core, now: Millis, message: ToSite) -> Verdict {
        match message {
            ToSite::Head { head, proof } if extends(Some(self.head), head, &proof) => self.accept(core, head),
            ToSite::Head { .. } => return Err(Some(Trouble::Forked)),
            ToSite::Grant { asked_at, floor, hubs_voting } => {
                core.hubs_voting = hubs_voting;
                core.serving.grant(&mut core.outputs, asked_at.min(now), self.lease_ms, floor);
            }
            ToSite::Duty { position, requests } => {
                let tokens: Vec<Token> = requests.iter().map(|request| request.token).collect();
                tokens.iter().for_each(|&token| self.holdings.owe(token));
                self.order(core, position, tokens);
                // A second copy, in case the site that took the requests loses its own.
                self.save(core, requests);
            }
            ToSite::Attested(tokens) => {
                tokens.iter().for_each(|&token| self.holdings.discharge(token));
                core.outputs.push(Output::Attested(tokens));
            }
            ToSite::Version { version, yours } => {
                self.seated = yours;
                if yours.is_some() && matches!(core.trouble, Some(Trouble::Rejected(_))) {
                    core.trouble = None;
                }
                core.serving.install(&mut core.outputs, version, self.head.head.floor);
            }
            ToSite::Roll => self.roll = Some((self.head.head, self.holdings.root())),
            ToSite::Courses(courses) => {
                core.outputs.push(Output::Follow(courses));
                self.order(core, self.last_duty(), Vec::new());
            }
            ToSite::Membership(membership) => {
                core.outputs.push(Output::Remember(membership));
                self.save(core, Vec::new());
            }
            ToSite::Removed => {
                core.serving.withdraw(&mut core.outputs);
                core.trouble = Some(Trouble::Removed);
            }
            ToSite::Rejected(reason) => core.trouble = Some(Trouble::Rejected(reason)),
            ToSite::Reply(id, Reply::Done) if self.vouch == Some(id) => {
                // All that the site remembered is in the new history, so it can let go of the old.
                (self.consistent, core.recovery) = (true, None);
                self.accept(core, self.head);
                self.save(core, Vec::new());
            }
            ToSite::Reply(id, reply) => return self.replied(core, id, reply),
            ToSite::Greeting | ToSite::Welcome(_) | ToSite::Diverged | ToSite::Decision(_) => {
                return Err(None);
            }
        }
        Ok(())
    }

    /// Returns whether the site may ask for a lease.
    pub(super) fn advance(&mut self, core: &mut Core, disk: &dyn Disk) -> Verdict<bool> {
        while self.lingering.pop_if(|token| disk.holding(*token).is_none()).is_some() {}
        core.caught_up |= self.lingering.is_empty();
        self.send_enrolment(core);
        let all_enrolled = self.holdings.strays().len() == 0;
        if self.halted {
            if all_enrolled && self.vouch.is_none() {
                let excused = core.recovery.clone().unwrap_or_default();
                self.vouch = Some(self.call(core, Call::Vouch { excused }));
            }
            return Ok(false);
        }
        self.send_errands(core)?;
        core.records_missing = self.holdings.lacks_records(disk);
        if core.caught_up && all_enrolled {
            self.send_offer(core);
            self.send_attestations(core);
            self.answer_roll(core);
        }
        let floor = self.head.head.floor;
        if self.cosigned_floor < Some(floor) && core.serving.has_left(floor) {
            self.cosigned_floor = Some(floor);
            core.send(ToHub::Cosign(SignedHead::sign(
                self.head.head,
                &core.settings.origin,
                &core.settings.signer,
            )));
            self.save(core, Vec::new());
        }
        Ok(core.caught_up)
    }

    fn answer_roll(&mut self, core: &mut Core) {
        if let Some((head, root)) = self.roll.take_if(|(head, _)| core.serving.has_left(head.floor)) {
            let settings = &core.settings;
            let presence =
                Presence::sign(head, root, settings.lessee.site, &settings.origin, &settings.signer);
            core.send(ToHub::Present(presence));
            self.save(core, Vec::new());
        }
    }

    fn accept(&mut self, core: &mut Core, head: SignedHead) {
        self.head = head;
        if self.consistent {
            core.head = Some(head);
        }
    }

    fn save(&self, core: &mut Core, requests: Vec<Request>) {
        core.outputs.extend(core.head.map(|head| Output::Save { head, requests, then: None }));
    }

    pub(super) fn call(&self, core: &mut Core, call: Call) -> CallId {
        let id = core.next_call();
        core.send(ToHub::Call(id, call));
        id
    }

    pub(super) fn confirm(&mut self, core: &mut Core, holdings: &[(Token, Holding)]) {
        for seals in self.holdings.confirm(holdings).chunks(CALL_TOKENS_MAX) {
            self.call(core, Call::Confirm(seals.to_vec()));
        }
    }

    fn order(&mut self, core: &mut Core, last_duty: Position, tokens: Vec<Token>) {
        core.last_order += 1;
        self.orders.push_back((core.last_order, last_duty));
        core.outputs.push(Output::Erase { order: core.last_order, tokens });
    }

    fn last_duty(&self) -> Position {
        self.orders.back().map_or(0, |&(_, last_duty)| last_duty)
    }

    /// Erases patients that no duty names, so that no ledger position could mark a contribution as stale.
    pub(super) fn erase_before_offering(&mut self, core: &mut Core, tokens: Vec<Token>) {
        let last_duty = self.last_duty();
        self.orders.clear();
        self.order(core, last_duty, tokens);
    }

    pub(super) fn contributed(&mut self, core: &Core, order: u64, contribution: Arc<Contribution>) {
        self.latest = Some((order, contribution.name(core.settings.lessee.site)));
        self.unsent_offer = Some((order, contribution));
    }

    fn send_offer(&mut self, core: &mut Core) {
        let Some((order, contribution)) = self.unsent_offer.take() else { return };
        let covered = self.orders.partition_point(|&(given, _)| given <= order);
        if covered > 0 {
            self.orders.drain(..covered - 1);
            core.send(ToHub::Offer { applied: self.orders[0].1, contribution });
        }
    }

    pub(super) fn purged(&mut self, purges: Vec<Purge>) {
        self.unsent_purges.extend(purges);
    }

    fn send_attestations(&mut self, core: &mut Core) {
        let mut purges = Vec::new();
        for Purge { tokens, retirements } in std::mem::take(&mut self.unsent_purges) {
            let (owed, unowed): (Vec<Token>, Vec<Token>) =
                tokens.iter().partition(|&&token| self.holdings.is_owed(token));
            core.outputs.extend((!unowed.is_empty()).then_some(Output::Attested(unowed)));
            let chunks = owed.chunks(CALL_TOKENS_MAX / ATTESTATION_PURGES_MAX);
            purges.extend(
                chunks.map(|tokens| Purge { tokens: tokens.to_vec(), retirements: retirements.clone() }),
            );
        }
        for purges in purges.chunks(ATTESTATION_PURGES_MAX) {
            let settings = &core.settings;
            let attestation = Attestation::sign(
                purges.to_vec(),
                self.head.head,
                settings.lessee.site,
                &settings.origin,
                &settings.signer,
            );
            core.send(ToHub::Attest(attestation));
        }
    }

    pub(super) fn is_settled(&self, core: &Core) -> bool {
        let is_seated = |(order, name)| order == core.last_order && self.seated == Some(name);
        self.latest.is_some_and(is_seated) && self.holdings.owes_nothing()
    }
}
