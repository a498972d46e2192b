//! The faults that take a node back in time, and the promises that they may cost.
//!
//! A promise is released only when every copy of what it rests on is gone at once: see
//! [`World::release_lost_promises`].

use tamsin_protocol::governance::Record;
use tamsin_protocol::{Millis, RosterStatus, SignedHead, SiteId};
use tamsin_site_rules::Disk as _;
use tamsin_state::State;

use crate::disk::Disk;
use crate::env::{Env, Node};
use crate::oracle::site_id;
use crate::world::World;
use crate::{Patients, stays};

/// Whether a head shows a loss of which the ledger does not know.
fn is_news(ledger: &State, signed: &SignedHead) -> bool {
    !ledger.contains(&signed.head) && signed.head.epoch >= ledger.epoch()
}

impl World<'_> {
    pub(crate) fn swap_disk(&mut self, site: usize, until: Millis) {
        if self.is_spared(Node::Site(site)) {
            return;
        }
        self.crash(Node::Site(site), until);
        let backups = &self.backups[site];
        let backup = backups.get(self.env.dice.index(backups.len() + 1));
        let mut disk = backup.cloned().unwrap_or_default();
        disk.recovery_log.memory.may_have_forgotten = true;
        self.replace_disk(site, disk, until);
    }

    pub(crate) fn replace_disk(&mut self, site: usize, disk: Disk, until: Millis) {
        self.crash(Node::Site(site), until);
        let oracle = &mut self.env.oracle;
        oracle.copies.lose(&self.disks[site], &disk);
        self.disks[site] = disk;
        self.disks[site].recovery_log.memory.may_be_old = true;
        // Its machine is rebooted too, or else its witness would show what the disk has lost.
        self.disks[site].recovery_log.memory.witnessed = None;
        oracle.restore_disk(site, self.disks[site].traces());
        self.env.note(format_args!(
            "its disk now holds {:?}",
            self.disks[site].held
        ));
        self.release_lost_promises();
        self.release_lost_records(site);
    }

    /// Nobody can notice a rollback while all who know better are out of reach. So if a site that
    /// has saved a later head is healthy, it is kept so until the ledger halts, and every promise
    /// must hold throughout. So must they whoever is down, since the hubs either know their disks
    /// for copies or cannot vouch for them.
    pub(crate) fn roll_back_ledger(&mut self, until: Millis) {
        let length = self.ledger.entries().len();
        let length = length - self.env.dice.span(length as u64) as usize;
        self.roll_back_to(length, until);
    }

    /// By site: the size of the newest head that it has.
    pub(crate) fn sizes_seen(&self) -> Vec<usize> {
        let seen = |site: usize| {
            let head = match &self.sites[site] {
                Some(process) => process.site.head(),
                None => self.disks[site].recovery_log.memory.head,
            };
            head.map_or(0, |signed| signed.head.size as usize)
        };
        (0..self.admitted).map(seen).collect()
    }

    /// Returns how long those who know better stay down.
    pub(crate) fn roll_back_unseen(&mut self, until: Millis) -> Millis {
        let seen = self.sizes_seen();
        let length = (seen.iter().copied()).fold(self.ledger.entries().len(), usize::min);
        let back_at = until + 3 * self.env.scenario.lease_ms + 3_000;
        for site in (0..self.admitted).filter(|&site| seen[site] > length) {
            self.crash(Node::Site(site), back_at);
        }
        self.roll_back_to(length, until);
        back_at - self.env.now
    }

    /// A hub's state cannot be copied, so each starts anew and is made to believe that it has seen the
    /// ledger alive. That is promised to be safe only once three or more hospitals are keepers.
    pub(crate) fn resume_hubs(&mut self, until: Millis) -> Millis {
        let length = self.ledger.entries().len();
        let duration_ms = self.roll_back_unseen(until);
        let ledger = &self.env.oracle.ledger;
        let members = ledger.governance().membership().present().count();
        if members > 2 && ledger.keepers().len() > 2 {
            self.env.restored.fill(false);
            self.env.is_resumed.fill(true);
            self.env.oracle.is_resumed_unaware = true;
            self.env.oracle.is_just_resumed = true;
            self.env.counts.resumptions += u64::from(self.ledger.entries().len() < length);
        }
        duration_ms
    }

    pub(crate) fn roll_back_to(&mut self, length: usize, until: Millis) {
        self.ledger.roll_back(&mut self.env, length);
        let genesis = self.env.scenario.genesis();
        self.env.oracle.roll_back(&genesis, self.ledger.entries());

        let witness = (0..self.sites.len()).find(|&site| self.can_witness(site));
        self.env.oracle.witness = witness;
        (0..self.hubs.len()).for_each(|hub| self.crash(Node::Hub(hub), until));
        self.env.note(format_args!(
            "the ledger has {length} entries; witness {:?}",
            witness.map(Node::Site)
        ));

        let in_place = self.env.dice.one_in(3);
        self.env.restored.fill(!in_place);
        self.env.is_resumed.fill(false);
        self.env.oracle.is_resumed_unaware = false;
        self.env.oracle.is_just_resumed = false;
        self.env.is_intact = false;
        let oracle = &mut self.env.oracle;
        oracle.owed_configuration =
            witness.and_then(|site| self.disks[site].recovery_log.configuration().cloned());
        // What was claimed too early, and was opened again in the entries now lost, is claimed
        // once more.
        for (claim, made) in oracle.in_ledger().claims().into_iter().enumerate() {
            for (forgotten, missed) in oracle.forgotten.iter_mut().zip(&oracle.missed) {
                forgotten[claim] |= missed[claim] & made;
            }
        }
        oracle.is_unexposed_copy = witness.is_none();
        self.release_lost_promises();
        (0..self.sites.len()).for_each(|site| self.release_lost_records(site));
    }

    /// A site need not name records that it lost together with the ledger's note of them, if its
    /// disk has been swapped for one from before their load. It must still say that it may lack
    /// anyone, if the ledger has halted or is sure to. Only a fault calls this, so a site that
    /// forgets a loss of its own accord still breaks a promise.
    pub(crate) fn release_lost_records(&mut self, site: usize) {
        let (disk, oracle) = (&self.disks[site], &mut self.env.oracle);
        if !oracle.rolled_back {
            return;
        }
        let listings = oracle.ledger.listings(site_id(site)).into_iter();
        let confirmed = listings
            .filter(|(_, it)| matches!(it, RosterStatus::Held(Some(_))))
            .map(|(pseudonym, _)| pseudonym);
        let saved = disk
            .recovery_log
            .memory
            .losses
            .iter()
            .map(|&(pseudonym, _)| pseudonym);
        let reported = self.sites[site]
            .iter()
            .filter_map(|it| it.site.missing(|pseudonym| it.engine.holding(pseudonym)));
        let held = disk.acknowledged | disk.intact(site);
        let shown = (self.sites[site].as_ref()).map_or(Patients::default(), |it| it.shown_lost);
        let known = held | shown | confirmed.chain(saved).chain(reported.flatten()).collect();
        oracle.accountable[site] &= known;
        let is_exposed = oracle.heard || oracle.witness.is_some();
        if !is_exposed && !disk.recovery_log.memory.has_unknown_loss {
            oracle.answerable[site] &= known;
        }
    }

    /// Whether a site is a member in good health that knows of a loss of which the ledger does not.
    fn can_witness(&self, site: usize) -> bool {
        let ledger = &self.env.oracle.ledger;
        let Env { network, now, .. } = &self.env;
        // In mid-recovery a site is about to let go of what it knows.
        let process = self.sites[site]
            .as_ref()
            .filter(|process| !process.site.is_recovering());
        let heads = [
            self.disks[site].recovery_log.memory.head,
            process.and_then(|process| process.site.head()),
        ];
        (heads.iter()).all(|head| head.is_some_and(|head| is_news(ledger, &head)))
            && ledger.belongs(site_id(site))
            && !self.env.oracle.removed[site]
            && !self.env.machine(Node::Site(site)).is_stopping
            && self.env.machine(Node::Site(site)).paused_until <= *now
            && (0..self.hubs.len()).all(|hub| network.is_clear(site, hub, *now))
            && network.noticed_by <= *now
    }

    /// Releases the promises that rest on something of which neither the ledger nor any site has a
    /// copy. Sites that an operator has given up on do not count while they are away, nor does a
    /// halt wait for a removed hospital.
    pub(crate) fn release_lost_promises(&mut self) {
        let oracle = &mut self.env.oracle;
        if oracle.is_unexposed_copy {
            let ledger = &oracle.ledger;
            let is_exposable = self.disks.iter().enumerate().any(|(site, disk)| {
                let head = disk.recovery_log.memory.head;
                ledger.belongs(site_id(site)) && head.is_some_and(|head| is_news(ledger, &head))
            });
            oracle.is_unexposed_copy = is_exposable && !oracle.heard;
            if !is_exposable && !oracle.heard {
                oracle.promised = oracle.in_ledger();
            }
        }
        let (ledger, mut remembered) = (&oracle.ledger, oracle.in_ledger().accepted);
        let mut at_hand = remembered;
        let (promised, kept) = (oracle.promised, oracle.in_ledger());
        let lost = [
            promised.purged - kept.purged,
            promised.complete - kept.complete,
        ];
        let recovering = oracle.witness.is_some() || oracle.is_unexposed_copy || ledger.is_halted();
        let is_known = |id: SiteId| {
            let mut members = (0..self.disks.len()).filter(|&site| ledger.belongs(site_id(site)));
            let admits = |site: usize| {
                let known = self.disks[site].recovery_log.configuration();
                let records = known.iter().flat_map(|known| &known.records);
                let admissions = records
                    .filter(|it| matches!(it, Record::Admission(_)))
                    .count();
                usize::from(id.0) <= self.env.scenario.founders + admissions
            };
            ledger.member(id).is_some() || members.any(admits)
        };
        for (site, disk) in self.disks.iter().enumerate() {
            let id = site_id(site);
            let left_out = oracle.given_up[site] && !ledger.awaited().any(|awaited| awaited == id);
            remembered |= disk.recovery_log.requested();
            let is_away = oracle.removed[site]
                || (left_out && oracle.witness.is_none() && !oracle.is_unexposed_copy);
            if recovering && is_known(id) && !is_away {
                at_hand |= disk.recovery_log.requested();
            }
            let listed: Patients = ledger
                .listings(id)
                .into_iter()
                .map(|(pseudonym, _)| pseudonym)
                .collect();
            let saved = if is_known(id) {
                // A stay's request names its holder, which therefore need not remember it.
                disk.recovery_log.enrolled() | disk.held | stays::at(site)
            } else {
                Patients::default()
            };
            // A load that is under way has left no trace yet, and the site's process remembers it.
            let written = self.backups[site]
                .iter()
                .chain([disk])
                .fold(oracle.confirmed[site], |all, disk| all | disk.traces());
            for (forgotten, lost) in oracle.forgotten[site].iter_mut().zip(lost) {
                let relearned = listed - lost;
                *forgotten = (*forgotten - relearned) | (written - saved - listed);
            }
        }
        oracle.acknowledged &= remembered;
        oracle.promised.keep(at_hand);
        oracle.reportable.keep_within(oracle.promised);
    }
}
