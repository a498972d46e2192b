//! A leader, and sites that say only what a test tells them to.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ed25519_dalek::{Signer, SigningKey};
use tamsin_hub_rules::{Hub, Output, Settings, Write};
use tamsin_protocol::Allowance;
use tamsin_protocol::governance::{Approval, Attachment, Change};
use tamsin_protocol::sealing::{Keyring, SealedContribution, WrappedKey};
use tamsin_protocol::*;
use tamsin_site_rules as site;
use tamsin_state::State;

pub const LEASE_MS: Millis = 5_000;
pub const PROPOSAL_MS: Millis = 3_600_000;
pub const QUOTA_BYTES: u64 = 64 << 20;
pub const RECEIPT_KEY: ReceiptKey = ReceiptKey([1; 32]);
pub const PATIENT: Pseudonym = Pseudonym([7; 16]);
pub const HOLDER: u16 = 1;
pub const BYSTANDER: u16 = 2;

pub fn key(number: u16) -> SigningKey {
    let [high, low] = number.to_be_bytes();
    let mut secret = [low; 32];
    secret[0] ^= high;
    SigningKey::from_bytes(&secret)
}

pub fn spec() -> ModelSpec {
    ModelSpec {
        learner: "any".into(),
        seed: 0,
        features: String::new(),
        settings: String::new(),
        base: None,
    }
}

pub fn plan(seed: u64) -> TrainingPlan {
    TrainingPlan {
        spec: ModelSpec { seed, ..spec() },
        layout: Layout {
            shards: 1,
            slices: 1,
        },
        budget: tamsin_protocol::Budget::relaying(1 << 20),
    }
}

pub fn removal(site: u16) -> (Change, Attachment) {
    (Change::Remove(SiteId(site)), Attachment::None)
}

pub fn training(seed: u64) -> (Change, Attachment) {
    (
        Change::Train(plan(seed).name()),
        Attachment::Plan(plan(seed)),
    )
}

pub fn switching(seed: u64) -> (Change, Attachment) {
    (Change::Switch(plan(seed).name()), Attachment::None)
}

pub fn hub(index: u8, hubs: u8, sites: u16, restored: bool) -> Hub {
    let mut hub = unvouched_hub(index, hubs, sites, restored);
    hub.vouch(LogIndex::MAX);
    hub
}

/// A hub that has no word from the witnesses, as after a reboot or a rollback.
pub fn unvouched_hub(index: u8, hubs: u8, sites: u16, restored: bool) -> Hub {
    let allowance = Allowance {
        daily_bytes: QUOTA_BYTES,
        reserve_bytes: 0,
    };
    hub_allowing(allowance, index, hubs, sites, restored)
}

pub fn hub_allowing(allowance: Allowance, index: u8, hubs: u8, sites: u16, restored: bool) -> Hub {
    let genesis = Genesis {
        origin: "test".into(),
        sites: (1..=sites).map(|site| key(site).verifying_key()).collect(),
        plan: plan(0),
        lease_ms: LEASE_MS,
        approvals: None,
    };
    let state = State::new(&genesis);
    Hub::new(
        Settings {
            index,
            hubs,
            run: 0,
            genesis,
            signer: Box::new(key(99)),
            restored,
            receipt_key: RECEIPT_KEY,
            allowance,
        },
        state,
        0,
    )
}

/// A keyring for these sites, and an offer under it. Hubs can tell no ciphertext from nonsense.
pub fn offer(readers: &[u16], applied: LogIndex, content: &str, shards: usize) -> [ToHub; 2] {
    let copy = |&site: &u16| (SiteId(site), WrappedKey::default());
    let keyring = Keyring(readers.iter().map(copy).collect());
    let head = ShardHead {
        slices: 1,
        checkpoint: Digest::of("test", &[content.as_bytes()]),
    };
    let contribution = Arc::new(SealedContribution {
        manifest: Manifest {
            spec: spec().name(),
            slices: 1,
            shards: vec![head; shards],
            shared: digest_of_names([].into_iter()),
            ..Manifest::default()
        },
        keyring: keyring.root(),
        parts: Vec::new(),
        signature: [0; 64].into(),
    });
    let offer = ToHub::Offer {
        applied,
        taken_in: applied,
        contribution,
    };
    [ToHub::Keys(Arc::new(keyring)), offer]
}

/// A site's disk, with no records on it.
pub struct Empty;

impl site::Disk for Empty {
    fn holdings(&self) -> Vec<(Pseudonym, Holding)> {
        Vec::new()
    }

    fn holding(&self, _: Pseudonym) -> Option<Holding> {
        None
    }
}

/// A leader with two sites. Site 1 holds the patient. Link numbers are site numbers.
pub struct Script {
    pub hub: Hub,
    pub now: Millis,
    /// What the wall clock showed when `now` was zero.
    pub wall_ahead_ms: u64,
    /// How far the sites' clocks are ahead of `now`.
    pub sites_ahead_ms: Millis,
    pub said: Vec<(u16, ToSite)>,
    /// The queries that the hub has been told to answer.
    pub queries: Vec<Query>,
    pub entries: Vec<Entry>,
    /// Sites save each page of copies as it comes, unless they are among the `stalled`.
    pub bookmarks: BTreeMap<u16, Bookmark>,
    pub stalled: BTreeSet<u16>,
    /// These sites ask for their pages themselves.
    pub real: BTreeSet<u16>,
    /// For each site, the last version that it will say it has received, when it next speaks.
    pub unanswered: BTreeMap<u16, LogIndex>,
    /// Every list that a site has sent, from which it fills in the stubs of its receipts.
    pub orders: Vec<(u16, Vec<ErasureOrder>)>,
}

impl Script {
    pub fn new() -> Self {
        let mut script = Self::founded(2);
        script.enrol(HOLDER, PATIENT);
        script.offer(HOLDER, 0, "with the patient");
        script.offer(BYSTANDER, 0, "without");
        script.pass(1_000, &[HOLDER, BYSTANDER]);
        script
    }

    /// As [`Script::founded`], with leases of this length.
    pub fn founded_with_lease(sites: u16, lease_ms: Millis) -> Self {
        let mut entries = Self::founded(sites).entries;
        let Event::Genesis(genesis) = &mut entries[0].events[0] else {
            panic!("a ledger begins with its genesis");
        };
        genesis.lease_ms = lease_ms;
        let mut script = Self::started(sites, &entries, false);
        (1..=sites).for_each(|site| script.hello(site, 0, None));
        script
    }

    /// A hub that starts cold on these entries.
    pub fn started(sites: u16, entries: &[Entry], restored: bool) -> Self {
        Self::of(hub(1, 1, sites, restored), entries)
    }

    pub fn of(hub: Hub, entries: &[Entry]) -> Self {
        let mut script = Self {
            hub,
            now: 0,
            wall_ahead_ms: 0,
            sites_ahead_ms: 0,
            said: Vec::new(),
            queries: Vec::new(),
            entries: entries.to_vec(),
            bookmarks: BTreeMap::new(),
            stalled: BTreeSet::new(),
            real: BTreeSet::new(),
            unanswered: BTreeMap::new(),
            orders: Vec::new(),
        };
        script.hub.observe(0, entries, 0);
        script.write_all();
        script
    }

    /// A hub that has followed this one and takes over, so that it makes no survey.
    pub fn successor(&self) -> Self {
        let mut hub = hub(1, 1, self.hub.state().members().count() as u16, false);
        hub.observe(0, &self.entries, 0);
        (1..16).for_each(|heartbeat| hub.observe(0, &[], heartbeat));
        let mut script = Self::of(hub, &[]);
        assert!(!script.hub.state().is_surveying());
        script.entries.splice(..0, self.entries.clone());
        script.bookmarks.clone_from(&self.bookmarks);
        script
    }

    /// Every site has been heard, and holds nobody.
    pub fn founded(sites: u16) -> Self {
        let mut script = Self::started(sites, &[], true);
        (1..=sites).for_each(|site| script.hello(site, 0, None));
        (1..=sites).for_each(|site| {
            _ = script.call(
                site,
                Call::Vouch {
                    excused: Vec::new(),
                },
            )
        });
        script
    }

    pub fn write_all(&mut self) {
        while self.write_once() {}
    }

    /// One turn of the leader. Returns whether it did anything.
    pub fn write_once(&mut self) -> bool {
        self.write_once_with(|script| script.hub.written(script.now))
    }

    /// The same, but `succeed` tells the leader that its write is durable.
    pub fn write_once_with(&mut self, succeed: impl FnOnce(&mut Self)) -> bool {
        let write = self.hub.next_write(self.now, self.now + self.wall_ahead_ms);
        if let Some(Write::Append(_, entry)) = &write {
            self.entries.push(entry.clone());
        }
        if write.is_some() {
            succeed(self);
        }
        let outputs = self.hub.take_outputs();
        let was_busy = write.is_some() || !outputs.is_empty();
        for output in outputs {
            match output {
                Output::Send(link, message) => {
                    self.keep(link as u16, &message);
                    if let ToSite::Version { version, .. } = &message {
                        self.unanswered.insert(link as u16, version.log_index);
                    }
                    self.said.push((link as u16, message));
                }
                Output::Close(link) => self.hub.disconnect(link),
                Output::Answer(.., query) => self.queries.push(query),
            }
        }
        was_busy
    }

    /// Asks for the next page of copies, after a welcome or a page.
    fn keep(&mut self, site: u16, message: &ToSite) {
        match message {
            _ if self.real.contains(&site) => return,
            ToSite::Welcome(welcome) if !welcome.halted => {}
            ToSite::Page { page, .. } if !self.stalled.contains(&site) => {
                self.bookmarks.insert(site, page.next);
            }
            _ => return,
        }
        let kept = ToHub::Kept(self.bookmarks.get(&site).copied());
        self.hub.receive(self.now, site.into(), kept);
    }

    /// The sealed copies that `site` was sent.
    pub fn copies(&self, site: u16) -> Vec<SealedCopies> {
        let copies = self.said.iter().flat_map(|said| match said {
            (to, ToSite::Page { page, .. }) if *to == site => &page.copies[..],
            _ => &[],
        });
        copies.cloned().collect()
    }

    /// The receipts that `site` was sent and can read.
    pub fn readable(&self, site: u16) -> Vec<Receipt> {
        let said = self.said.iter().filter(|(to, _)| *to == site);
        let receipts = said.flat_map(|(_, message)| match message {
            ToSite::Erase { requests, .. } | ToSite::Receipts(requests) => requests.clone(),
            ToSite::Stubs(_, stubs) => {
                let lists = stubs.iter().map(|stub| self.fill_in(site, stub));
                lists
                    .flat_map(|list| RECEIPT_KEY.open_list(&list).unwrap())
                    .collect()
            }
            _ => Vec::new(),
        });
        receipts.collect()
    }

    /// A script gives many calls one number, so this finds the call by the stub's tag.
    pub fn fill_in(&self, site: u16, stub: &ListStub) -> ListReceipt {
        let sent = self.orders.iter().filter(|(sender, _)| *sender == site);
        let mut lists = sent.filter_map(|(_, orders)| stub.fill_in(orders));
        let genuine = lists.find(|list| RECEIPT_KEY.open_list(list).is_some());
        genuine.expect("a stub is for a call that its site has made")
    }

    /// All that `site` could give back, sealed or not.
    pub fn receipts(&self, site: u16) -> Vec<Receipt> {
        let copies = self.copies(site);
        let unsealed = copies
            .iter()
            .flat_map(|copy| RECEIPT_KEY.unseal(copy).unwrap());
        unsealed.chain(self.readable(site)).collect()
    }

    pub fn say(&mut self, site: u16, message: ToHub) {
        self.send(site, message);
        self.write_all();
    }

    fn send(&mut self, site: u16, message: ToHub) {
        if let ToHub::Call(_, Call::Erase(orders)) = &message {
            self.orders.push((site, orders.clone()));
        }
        if let Some(log_index) = self.unanswered.remove(&site)
            && !matches!(message, ToHub::Hello(_))
        {
            let received = ToHub::Received(log_index);
            self.hub.receive(self.now, site.into(), received);
        }
        self.hub.receive(self.now, site.into(), message);
    }

    /// Time passes, in which `awake` keep asking for leases.
    pub fn pass(&mut self, duration_ms: Millis, awake: &[u16]) {
        for _ in 0..duration_ms / 50 {
            self.now += 50;
            for &site in awake {
                let asked_at = self.now + self.sites_ahead_ms;
                self.send(site, ToHub::Ask { asked_at });
            }
            self.write_all();
        }
    }

    pub fn hello(&mut self, site: u16, run: u64, head: Option<SignedHead>) {
        let incarnation = Incarnation {
            site: SiteId(site),
            run,
        };
        self.show(Hello {
            incarnation,
            head,
            configuration: None,
            recovering: false,
            has_unnoted_records: false,
            witnessed: head,
            may_have_forgotten: false,
            roster: Default::default(),
            added: Default::default(),
            trail: Default::default(),
        });
    }

    pub fn show(&mut self, hello: Hello) {
        let site = hello.incarnation.site.0;
        self.hub.disconnect(site.into());
        self.hub.connect(site.into(), key(site).verifying_key());
        self.say(site, ToHub::Hello(hello));
    }

    /// `site` connects, and says that it still holds a lease.
    pub fn hello_with_lease(&mut self, site: u16) {
        self.hub.connect(site.into(), key(site).verifying_key());
        self.say(site, ToHub::Renew { asked_at: self.now });
        let hello = Hello {
            recovering: false,
            ..self.memory(site)
        };
        self.say(site, ToHub::Hello(hello));
    }

    /// What `site` would show if it knew all that this hub does, and an operator had told it to
    /// recover.
    pub fn memory(&self, site: u16) -> Hello {
        let signer: tamsin_protocol::Signer = Box::new(key(99));
        let configuration =
            SignedConfiguration::sign(self.hub.state().configuration(), "test", &signer);
        let incarnation = Incarnation {
            site: SiteId(site),
            run: 0,
        };
        Hello {
            incarnation,
            head: Some(self.head(99)),
            configuration: Some(configuration.into()),
            recovering: true,
            has_unnoted_records: false,
            witnessed: Some(self.head(99)),
            may_have_forgotten: false,
            roster: Default::default(),
            added: Default::default(),
            trail: Default::default(),
        }
    }

    /// The reply, unless the hub gives none.
    pub fn call(&mut self, site: u16, call: Call) -> Option<Reply> {
        let before = self.said.len();
        self.say(site, ToHub::Call(0, call));
        self.said[before..].iter().find_map(|said| match said {
            (to, ToSite::Reply(_, reply)) if *to == site => Some(reply.clone()),
            _ => None,
        })
    }

    /// The proposal's id, and the reply.
    pub fn propose(
        &mut self,
        site: u16,
        (change, attachment): (Change, Attachment),
    ) -> (Digest, Option<Reply>) {
        let (state, expires_ms) = (self.hub.state(), self.now + PROPOSAL_MS);
        let proposal =
            (state.governance()).propose(SiteId(site), change, state.epoch(), expires_ms);
        let id = proposal.id("test");
        let change = ConfigChange::propose(proposal, attachment, "test", &key(site));
        (id, self.call(site, Call::Reconfigure(change)))
    }

    pub fn approve(&mut self, site: u16, id: Digest) -> Option<Reply> {
        let approval = Approval::sign(id, SiteId(site), &key(site));
        self.call(site, Call::Reconfigure(ConfigChange::Approve(id, approval)))
    }

    /// `site` proposes, and every site that is connected approves. Returns the reply to `site`.
    pub fn decide(&mut self, site: u16, change: (Change, Attachment)) -> Option<Reply> {
        let (id, reply) = self.propose(site, change);
        if reply == Some(Reply::Done) {
            let sites = self.hub.state().members().count() as u16;
            (1..=sites).for_each(|site| _ = self.approve(site, id));
            assert!(self.hub.state().governance().is_decided(id));
        }
        reply
    }

    pub fn commitment(&self, site: u16, pseudonyms: &[Pseudonym]) -> Commitment {
        let added: Vec<_> = pseudonyms.iter().map(|pseudonym| pseudonym.0).collect();
        let root = self
            .hub
            .state()
            .member(SiteId(site))
            .unwrap()
            .roster
            .root_with(&added);
        Commitment {
            root,
            signature: key(site).sign(b"links check this"),
        }
    }

    pub fn enrol(&mut self, site: u16, pseudonym: Pseudonym) -> Option<Reply> {
        self.call(
            site,
            Call::Enrol {
                pseudonyms: vec![pseudonym],
                commitment: self.commitment(site, &[pseudonym]),
            },
        )
    }

    pub fn restore(&mut self, site: u16, pseudonym: Pseudonym) -> Option<Reply> {
        self.call(
            site,
            Call::RestoreRoster {
                pseudonyms: vec![pseudonym],
                commitment: self.commitment(site, &[pseudonym]),
            },
        )
    }

    pub fn ledger_bytes(&self) -> usize {
        self.entries.iter().map(encoded_bytes).sum()
    }

    pub fn offer(&mut self, site: u16, applied: LogIndex, content: &str) {
        self.offer_shards(site, applied, content, 1);
    }

    pub fn offer_shards(&mut self, site: u16, applied: LogIndex, content: &str, shards: usize) {
        let all: Vec<u16> = self.hub.state().members().map(|(site, _)| site.0).collect();
        for message in offer(&all, applied, content, shards) {
            self.say(site, message);
        }
    }

    /// Returns the log index of the pending erasure.
    pub fn erase(&mut self) -> LogIndex {
        self.say(BYSTANDER, ToHub::Call(0, Call::erase([PATIENT])));
        self.hub.state().erasures().get(PATIENT).unwrap().accepted
    }

    pub fn head(&self, signer: u16) -> SignedHead {
        SignedHead {
            head: self.hub.state().head(),
            signature: key(signer).sign(b"links check this"),
        }
    }

    pub fn cosign(&mut self, site: u16) {
        self.say(site, ToHub::Cosign(self.head(site)));
    }

    pub fn attest(&mut self, site: u16) {
        self.say(
            site,
            self.attestation(
                site,
                vec![Attested {
                    pseudonyms: vec![PATIENT],
                    work: Work::Listed(vec![]),
                }],
            ),
        );
    }

    pub fn attestation(&self, site: u16, purges: Vec<Attested>) -> ToHub {
        let SignedHead { head, signature } = self.head(site);
        ToHub::Attest(Attestation {
            claim: Claim::Retrained,
            head,
            root: Attestation::tree(&purges).root(),
            purges,
            signature,
        })
    }

    pub fn stage(&self) -> Stage {
        self.hub.state().status(PATIENT).unwrap().stage
    }

    pub fn is_included(&self, site: u16) -> bool {
        self.hub
            .state()
            .member(SiteId(site))
            .unwrap()
            .slot
            .contribution
            .is_some()
    }
}
