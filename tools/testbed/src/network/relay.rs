//! The threads that move packets from one node's device to another's.
//!
//! A packet passes its sender's outgoing [`Line`], is in flight for half a round trip, and passes
//! its receiver's incoming one. Collectors do the first step and couriers the rest. A courier works
//! out every time from the packet's own schedule, so one that runs late does not slow a link down.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};

use super::line::Line;

const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 1);
const PACKET_BYTES_MAX: usize = 1500;

/// The ports are dealt out to this many collectors and as many couriers, so five hubs have their
/// own. Delivering a packet runs the receiver's TCP, which is too much for one thread at 1 Gbit/s.
const TEAMS: usize = 5;

/// A packet that is delivered more than this after its time counts as late.
const LATE: Duration = Duration::from_millis(5);

/// The address of the node at this port.
pub(super) fn address(port: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + port as u32)
}

/// The port that an IPv4 packet is for.
fn destination(packet: &[u8]) -> Option<usize> {
    let address = u32::from_be_bytes(*packet.get(16..)?.first_chunk()?);
    let port = address.checked_sub(FIRST_ADDRESS.to_bits())?;
    (packet[0] >> 4 == 4).then_some(port as usize)
}

/// What one node's link has carried. Bytes include the headers of IP and TCP, and retransmissions.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Carried {
    /// To other nodes.
    pub sent_bytes: u64,
    /// From other nodes.
    pub received_bytes: u64,
    /// How many packets the node received.
    pub packets: u64,
    /// How many of those came over 5 ms late, because this machine was too busy.
    pub late_packets: u64,
    /// How many were lost in either direction, at a full queue or because the link was cut.
    pub lost_packets: u64,
}

/// Where a node is plugged in.
pub(super) struct Port {
    device: File,
    mbit: AtomicU32,
    is_cut_off: AtomicBool,
    counters: Counters,
}

#[derive(Default)]
struct Counters {
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
    packets: AtomicU64,
    late_packets: AtomicU64,
    lost_packets: AtomicU64,
}

impl Port {
    pub(super) fn new(device: File, mbit: u32) -> Self {
        Self {
            device,
            mbit: mbit.into(),
            is_cut_off: false.into(),
            counters: Counters::default(),
        }
    }

    pub(super) fn set_cut_off(&self, is_cut_off: bool) {
        self.is_cut_off.store(is_cut_off, Relaxed);
    }

    pub(super) fn set_mbit(&self, mbit: u32) {
        self.mbit.store(mbit, Relaxed);
    }

    pub(super) fn carried(&self) -> Carried {
        let counters = &self.counters;
        Carried {
            sent_bytes: counters.sent_bytes.load(Relaxed),
            received_bytes: counters.received_bytes.load(Relaxed),
            packets: counters.packets.load(Relaxed),
            late_packets: counters.late_packets.load(Relaxed),
            lost_packets: counters.lost_packets.load(Relaxed),
        }
    }

    /// When a packet has passed one of this port's lines, or nothing if it is lost.
    fn pass(&self, line: &mut Line, offered: Instant, bytes: usize) -> Option<Instant> {
        let passed = match self.is_cut_off.load(Relaxed) {
            true => None,
            false => line.carry(offered, bytes, self.mbit.load(Relaxed)),
        };
        if passed.is_none() {
            self.counters.lost_packets.fetch_add(1, Relaxed);
        }
        passed
    }

    fn deliver(&self, packet: &[u8], due: Instant) {
        let (mut device, counters) = (&self.device, &self.counters);
        let Ok(bytes) = device.write(packet) else {
            counters.lost_packets.fetch_add(1, Relaxed);
            return;
        };
        counters.received_bytes.fetch_add(bytes as u64, Relaxed);
        counters.packets.fetch_add(1, Relaxed);
        if due.elapsed() > LATE {
            counters.late_packets.fetch_add(1, Relaxed);
        }
    }
}

struct Packet {
    to: usize,
    bytes: Vec<u8>,
}

/// Packets in the order of the times that they wait for.
#[derive(Default)]
struct Schedule {
    packets: BTreeMap<(Instant, u64), Packet>,
    added: u64,
}

impl Schedule {
    fn add(&mut self, due: Instant, packet: Packet) {
        self.added += 1;
        self.packets.insert((due, self.added), packet);
    }

    fn next_due(&self) -> Option<Instant> {
        self.packets.first_key_value().map(|(&(due, _), _)| due)
    }

    fn take_due(&mut self, now: Instant) -> Option<(Instant, Packet)> {
        let due = self.next_due().filter(|&due| due <= now)?;
        self.packets.pop_first().map(|(_, packet)| (due, packet))
    }
}

/// What all the threads share.
struct Switch {
    ports: Vec<Port>,
    flight: Duration,
    is_stopped: AtomicBool,
}

impl Switch {
    /// Reads what the nodes in `poll` send, and tells each packet's courier when it will arrive.
    fn collect(&self, mut poll: Poll, couriers: &[mpsc::Sender<(Instant, Packet)>]) {
        let mut lines = vec![Line::default(); self.ports.len()];
        let (mut events, mut buffer) = (Events::with_capacity(256), [0; PACKET_BYTES_MAX]);
        while !self.is_stopped.load(Relaxed) {
            // It fails only when a signal interrupts it.
            _ = poll.poll(&mut events, Some(Duration::from_millis(100)));
            for Token(from) in events.iter().map(|event| event.token()) {
                let port = &self.ports[from];
                let mut device = &port.device;
                while let Ok(length) = device.read(&mut buffer) {
                    let bytes = buffer[..length].to_vec();
                    if let Some(to) = destination(&bytes).filter(|&to| to < self.ports.len())
                        && let Some(sent) = port.pass(&mut lines[from], Instant::now(), length)
                    {
                        port.counters.sent_bytes.fetch_add(length as u64, Relaxed);
                        _ = couriers[to % TEAMS].send((sent + self.flight, Packet { to, bytes }));
                    }
                }
            }
        }
    }

    /// Takes packets over their receivers' lines. A courier hears of each packet a whole flight
    /// before it arrives, so nobody has to wake it.
    fn carry(&self, announced: &mpsc::Receiver<(Instant, Packet)>) {
        let mut lines = vec![Line::default(); self.ports.len()];
        let (mut in_flight, mut queued) = (Schedule::default(), Schedule::default());
        while !self.is_stopped.load(Relaxed) {
            let now = Instant::now();
            for (arrival, packet) in announced.try_iter() {
                in_flight.add(arrival, packet);
            }
            while let Some((arrival, packet)) = in_flight.take_due(now) {
                let (port, line) = (&self.ports[packet.to], &mut lines[packet.to]);
                if let Some(due) = port.pass(line, arrival, packet.bytes.len()) {
                    queued.add(due, packet);
                }
            }
            while let Some((due, packet)) = queued.take_due(now) {
                self.ports[packet.to].deliver(&packet.bytes, due);
            }
            let next_due = in_flight.next_due().into_iter().chain(queued.next_due());
            let wake = next_due.fold(now + self.flight / 2, Instant::min);
            thread::sleep(wake.saturating_duration_since(Instant::now()));
        }
    }
}

/// Moves packets until it is dropped.
pub(super) struct Relay {
    switch: Arc<Switch>,
    threads: Vec<JoinHandle<()>>,
}

impl Relay {
    /// Each packet will be in flight for this long, beyond its time on the two lines.
    pub(super) fn start(ports: Vec<Port>, flight: Duration) -> io::Result<Self> {
        let mut relay = Self {
            switch: Arc::new(Switch {
                ports,
                flight,
                is_stopped: false.into(),
            }),
            threads: Vec::new(),
        };
        let (couriers, inboxes): (Vec<_>, Vec<_>) = (0..TEAMS).map(|_| mpsc::channel()).unzip();
        for (team, inbox) in inboxes.into_iter().enumerate() {
            let (poll, couriers) = (Poll::new()?, couriers.clone());
            let ports = relay.switch.ports.iter().enumerate();
            for (index, port) in ports.skip(team).step_by(TEAMS) {
                let mut device = SourceFd(&port.device.as_raw_fd());
                poll.registry()
                    .register(&mut device, Token(index), Interest::READABLE)?;
            }
            relay.spawn(move |switch| switch.collect(poll, &couriers))?;
            relay.spawn(move |switch| switch.carry(&inbox))?;
        }
        Ok(relay)
    }

    pub(super) fn port(&self, index: usize) -> &Port {
        &self.switch.ports[index]
    }

    fn spawn(&mut self, work: impl FnOnce(&Switch) + Send + 'static) -> io::Result<()> {
        let switch = self.switch.clone();
        let thread = thread::Builder::new().name("relay".into()).spawn(move || {
            // A real network does not slow down when the nodes are busy. On Linux this favours the
            // calling thread alone. If it is refused, the share of late packets shows the harm.
            _ = rustix::process::nice(-15);
            work(&switch);
        })?;
        self.threads.push(thread);
        Ok(())
    }
}

impl Drop for Relay {
    fn drop(&mut self) {
        self.switch.is_stopped.store(true, Relaxed);
        for thread in self.threads.drain(..) {
            _ = thread.join();
        }
    }
}
