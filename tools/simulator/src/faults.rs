//! What goes wrong.

use tamsin_protocol::Millis;

use crate::env::{Event, Node};
use crate::network::Way;
use crate::world::World;

/// A kind of fault. Each ends by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// A hub dies, most often the leader.
    CrashHub,
    /// A site dies, and loses what it had not saved.
    CrashSite,
    /// Every node dies at once.
    CrashAll,
    /// A hub freezes.
    PauseHub,
    /// A site freezes.
    PauseSite,
    /// A hub cannot reach some sites, one way or both.
    PartitionHub,
    /// A site cannot reach some hubs, one way or both.
    PartitionSite,
    /// A node's links break, with messages under way.
    BreakLinks,
    /// One hub or all cannot reach the ledger.
    LoseLedger,
    /// A site dies, and comes back with an empty disk or an old copy.
    SwapDisk,
    /// A site loses power in the midst of its work, and with it some of what it had not synced.
    LosePower,
    /// A few of a site's file calls fail.
    FailDisk,
    /// A site's disk is full, and stays so until the site has purged all that it owes.
    FillDisk,
    /// A bit flips in a site's records or checkpoints.
    Rot,
    /// Some blocks of a site's records cannot be read for a while, and are then as they were.
    FailReads,
    /// A site changes its layout.
    Reshard,
    /// The hubs die, and come back with a shorter ledger.
    RollBackLedger,
    /// The hubs' wall clocks jump, either way.
    JumpWallClock,
    /// A minority of hubs dies, the leader among them, and etcd holds an election.
    LoseMinority,
    /// The ledger goes back to what one site last saw, and those that know better stay down for
    /// longer than the hubs listen.
    RollBackUnseen,
    /// Up to four keepers die at once, and some of them lose their disks.
    StrikeKeepers,
    /// The hubs' machines reboot, so that they cannot vouch for the ledger.
    RebootHubs,
    /// Some sites go down, and the ledger later loses all that they missed. Of the others, one goes back
    /// with it and cannot tell, a few are restored, and the rest stay down.
    RollBackWithAKeeper,
    /// A site is stopped cleanly, and gives up its lease.
    StopSite,
    /// A hub is stopped cleanly, most often the leader, which resigns.
    StopHub,
    /// A site dies, and its next process gives up the lease for it.
    RestartSiteInPlace,
    /// A hospital proposes another length of lease.
    ChangeLease,
    /// As [`Self::RollBackUnseen`], but the hubs come back with their memory, and so make no survey.
    ResumeHubs,
    /// A hub's disk turns slow, most often the leader's.
    SlowHub,
    /// A site freezes for seconds again and again, and runs for a moment in between.
    StutterSite,
}

impl Fault {
    /// Those that may be mixed freely.
    pub(crate) const MIXABLE: [Self; 17] = [
        Self::CrashHub,
        Self::CrashSite,
        Self::CrashAll,
        Self::PauseHub,
        Self::PauseSite,
        Self::PartitionHub,
        Self::PartitionSite,
        Self::BreakLinks,
        Self::LoseLedger,
        Self::SwapDisk,
        Self::LosePower,
        Self::FailDisk,
        Self::FillDisk,
        Self::Rot,
        Self::Reshard,
        Self::RollBackLedger,
        Self::JumpWallClock,
    ];
}

/// The longest that etcd takes to elect a leader.
const ELECTION_MS: Millis = 1_700;

impl World<'_> {
    /// Injects one fault, and returns the least time before the next.
    pub(crate) fn inject(&mut self, fault: Fault) -> Millis {
        let (hubs, sites) = (self.hubs.len(), self.sites.len());
        let leader = self
            .hubs
            .iter()
            .position(|hub| hub.as_ref().is_some_and(|hub| hub.is_leading()));
        let dice = &mut self.env.dice;
        let hub = leader
            .filter(|_| !dice.one_in(4))
            .unwrap_or(dice.index(hubs));
        let (site, mut some) = (dice.index(sites), dice.bits() | dice.bits());
        let ways = dice.pick(&[
            &[Way::ToHub, Way::ToSite][..],
            &[Way::ToHub],
            &[Way::ToSite],
        ]);
        let until = self.env.now + dice.span(self.env.scenario.fault_ms);
        let mut some = || {
            some = some.rotate_right(1);
            some & 1 == 1
        };
        self.env.counts.faults += 1;
        self.env.note(format_args!(
            "FAULT {fault:?} ({:?}, {:?}) until {until}",
            Node::Hub(hub),
            Node::Site(site)
        ));
        match fault {
            Fault::CrashHub => self.crash(Node::Hub(hub), until),
            Fault::CrashSite => self.crash(Node::Site(site), until),
            Fault::CrashAll => self.nodes().for_each(|node| self.crash(node, until)),
            Fault::PauseHub => self.pause(Node::Hub(hub), until),
            Fault::PauseSite => self.pause(Node::Site(site), until),
            Fault::SlowHub => self.env.slow_until[hub] = until,
            Fault::StutterSite => self.stutter(site, until),
            Fault::PartitionHub => (0..sites)
                .filter(|_| some())
                .for_each(|site| self.block(site, hub, ways, until)),
            Fault::PartitionSite => (0..hubs)
                .filter(|_| some())
                .for_each(|hub| self.block(site, hub, ways, until)),
            Fault::BreakLinks if self.env.oracle.witness.is_some() => {}
            Fault::BreakLinks => self.env.sever(
                if some() {
                    Node::Site(site)
                } else {
                    Node::Hub(hub)
                },
                true,
            ),
            Fault::LoseLedger if some() => self.ledger.cut_off(hub, until),
            Fault::LoseLedger => (0..hubs).for_each(|hub| self.ledger.cut_off(hub, until)),
            Fault::SwapDisk => self.swap_disk(site, until),
            Fault::LosePower if self.is_spared(Node::Site(site)) => {}
            Fault::LosePower => {
                self.lose_power(site);
                self.crash(Node::Site(site), until);
            }
            Fault::FailDisk => self.fail_disk(site),
            Fault::FillDisk => self.fill_disk(site, until),
            Fault::Rot => self.rot(site, until),
            Fault::FailReads => self.fail_reads(site, until),
            Fault::Reshard => self.reshard(site),
            Fault::RollBackLedger => self.roll_back_ledger(until),
            Fault::RollBackUnseen => return self.roll_back_unseen(until),
            Fault::ResumeHubs => return self.resume_hubs(until),
            Fault::StrikeKeepers => self.strike_keepers(until),
            Fault::RebootHubs => self.reboot_hubs(until),
            Fault::RollBackWithAKeeper => return self.roll_back_with_a_keeper(until),
            Fault::StopSite => self.stop(Node::Site(site), until),
            Fault::StopHub => self.stop(Node::Hub(hub), until),
            Fault::RestartSiteInPlace => self.restart_in_place(site),
            Fault::ChangeLease => self.change_lease(site),
            Fault::JumpWallClock => {
                let offset_ms = self.env.dice.within(0..=1 << 40);
                self.env.oracle.persons.clock_went_back |= offset_ms < self.env.wall_offset_ms;
                self.env.wall_offset_ms = offset_ms;
            }
            Fault::LoseMinority => {
                let elected = self.env.now + self.env.dice.within(0..=ELECTION_MS);
                (0..hubs).for_each(|hub| self.ledger.cut_off(hub, elected));
                (0..hubs / 2).for_each(|next| self.crash(Node::Hub((hub + next) % hubs), until));
                return (until - self.env.now).max(self.env.scenario.lease_ms);
            }
        }
        0
    }

    pub(crate) fn is_spared(&self, node: Node) -> bool {
        self.env
            .oracle
            .witness
            .is_some_and(|witness| node == Node::Site(witness))
    }

    pub(crate) fn crash(&mut self, node: Node, until: Millis) {
        if self.is_spared(node) || self.env.machine_mut(node).run.take().is_none() {
            return;
        }
        match node {
            Node::Hub(hub) => self.hubs[hub] = None,
            Node::Site(site) => self.sites[site] = None,
        }
        let abruptly = self.env.oracle.witness.is_none() && self.env.dice.one_in(2);
        self.env.sever(node, abruptly);
        let restart = until + self.env.dice.span(500);
        self.env.at(restart, Event::Start(node));
    }

    pub(crate) fn stutter(&mut self, site: usize, until: Millis) {
        let wakes_at = self.env.now + self.env.dice.within(2_000..=4_000);
        if wakes_at <= until {
            self.pause(Node::Site(site), wakes_at);
            let again_at = wakes_at + self.env.dice.within(200..=1_200);
            self.env.at(again_at, Event::Stutter(site, until));
        }
    }

    fn pause(&mut self, node: Node, until: Millis) {
        if !self.is_spared(node) {
            let machine = self.env.machine_mut(node);
            machine.paused_until = machine.paused_until.max(until);
        }
    }

    fn block(&mut self, site: usize, hub: usize, ways: &[Way], until: Millis) {
        if !self.is_spared(Node::Site(site)) {
            ways.iter()
                .for_each(|&way| self.env.network.block(site, hub, way, until));
        }
    }
}
