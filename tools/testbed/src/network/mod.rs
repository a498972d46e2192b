//! A wide-area network between nodes that all run on this machine.
//!
//! Each node lives in a network namespace with two devices. Its packets for other nodes leave by a
//! TUN device, and the [relay] delays and paces them one by one. The nodes' own TCP therefore meets
//! real round trips, full queues and losses. Clients reach each node by a second device, at once.
//!
//! The namespaces have no names, so the kernel removes them, with their devices, when this process
//! and the nodes have ended. The machine's own network is never changed.

mod kernel;
mod line;
mod relay;

use std::io::Write;
use std::net::Ipv4Addr;
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tamsin_launcher::Spec;

use self::kernel::Namespace;
pub use self::relay::Carried;
use self::relay::{Port, Relay};

/// This and the nodes' addresses are in the block that RFC 2544 sets aside for benchmarks.
const CLIENTS: Ipv4Addr = Ipv4Addr::new(198, 19, 0, 1);

/// The two ends of every client cable. They are fixed, so that no address is ever resolved: the
/// kernel has room for 1,024 resolved neighbours in all namespaces together.
const CLIENT_END: &str = "02:00:00:00:00:01";
const NODE_END: &str = "02:00:00:00:00:02";

const RIGHTS: &str = "a network between the nodes needs Linux, /dev/net/tun and the right to make \
    network namespaces; run this as root, or in a container with CAP_SYS_ADMIN and CAP_NET_ADMIN";

/// What the links between the nodes are like.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// Between any two nodes, when the links are idle.
    pub round_trip: Duration,
    /// What a site's link carries in each direction, in Mbit/s.
    pub site_mbit: u32,
    /// The same for a hub.
    pub hub_mbit: u32,
}

/// The network of one federation. It carries packets until it is dropped.
pub struct Network {
    conditions: Conditions,
    /// In the order of the relay's ports.
    nodes: Vec<(String, Namespace)>,
    relay: Relay,
}

impl Network {
    /// Makes a network for the nodes of `spec`, and moves the calling thread into the clients'
    /// namespace for good. Only that thread, and those that it starts from now on, can reach the
    /// nodes. So call this before starting an asynchronous runtime.
    pub fn enter(spec: &Spec, conditions: Conditions) -> Result<Self> {
        let clients = Namespace::enter_new().context(RIGHTS)?;
        configure(&format!(
            "link set lo up\naddress add {CLIENTS}/32 dev lo\n"
        ))?;
        let (mut nodes, mut ports) = (Vec::new(), Vec::new());
        for (index, name) in spec.nodes().into_iter().enumerate() {
            let address = relay::address(index);
            let namespace = Namespace::enter_new().context(RIGHTS)?;
            let device = kernel::open_tun("nodes").context(RIGHTS)?;
            configure(&node_side(&name, address, &clients))?;
            clients.enter()?;
            configure(&client_side(&name, address))?;
            let mbit = match index < spec.sites {
                true => conditions.site_mbit,
                false => conditions.hub_mbit,
            };
            ports.push(Port::new(device, mbit));
            nodes.push((name, namespace));
        }
        Ok(Self {
            conditions,
            nodes,
            relay: Relay::start(ports, conditions.round_trip / 2)?,
        })
    }

    /// What it was made with.
    pub fn conditions(&self) -> Conditions {
        self.conditions
    }

    /// While a node is cut off, all packets between it and other nodes are lost. Its clients still
    /// reach it.
    pub fn set_cut_off(&self, node: &str, is_cut_off: bool) -> Result<()> {
        self.relay.port(self.index(node)?).set_cut_off(is_cut_off);
        Ok(())
    }

    /// Changes what one node's link carries in each direction.
    pub fn set_mbit(&self, node: &str, mbit: u32) -> Result<()> {
        self.relay.port(self.index(node)?).set_mbit(mbit);
        Ok(())
    }

    /// What each node's link has carried so far.
    pub fn carried(&self) -> impl Iterator<Item = (&str, Carried)> {
        let nodes = self.nodes.iter().enumerate();
        nodes.map(|(index, (name, _))| (name.as_str(), self.relay.port(index).carried()))
    }

    /// The flags that tell `tamsin init` where the nodes are.
    pub(crate) fn host_flags(&self) -> impl Iterator<Item = String> {
        let nodes = self.nodes.iter().enumerate();
        nodes.map(|(index, (name, _))| format!("--host={name}={}", relay::address(index)))
    }

    /// Does `work` in a node's namespace. A process that it starts stays there.
    pub(crate) fn inside<T: Send>(
        &self,
        node: &str,
        work: impl FnOnce() -> Result<T> + Send,
    ) -> Result<T> {
        let (_, namespace) = &self.nodes[self.index(node)?];
        let visit = || {
            namespace.enter()?;
            work()
        };
        thread::scope(|scope| scope.spawn(visit).join())
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    fn index(&self, node: &str) -> Result<usize> {
        let index = self.nodes.iter().position(|(name, _)| name == node);
        index.with_context(|| format!("{node} has no place on the network"))
    }
}

fn node_side(name: &str, address: Ipv4Addr, clients: &Namespace) -> String {
    let clients = clients.path();
    // The device's own queue is long, so that only the relay decides which packets are lost.
    format!(
        "link set lo up
        link set nodes txqueuelen 16384 up
        address add {address}/16 dev nodes
        link add clients address {NODE_END} type veth peer {name} address {CLIENT_END} netns {clients}
        link set clients up
        neighbour add {CLIENTS} lladdr {CLIENT_END} dev clients nud permanent
        route add {CLIENTS} dev clients src {address}\n"
    )
}

fn client_side(name: &str, address: Ipv4Addr) -> String {
    format!(
        "link set {name} up
        neighbour add {address} lladdr {NODE_END} dev {name} nud permanent
        route add {address} dev {name} src {CLIENTS}\n"
    )
}

/// Has `ip` carry out these lines in the calling thread's namespace.
fn configure(lines: &str) -> Result<()> {
    let mut ip = Command::new("ip")
        .args(["-batch", "-"])
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .context("a network between the nodes needs the command `ip`; install iproute2")?;
    let input = ip.stdin.as_mut().expect("it was given a pipe");
    input.write_all(lines.as_bytes())?;
    let output = ip.wait_with_output()?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "cannot lay out the network, because `ip` said: {}",
        said.trim()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io;
    use std::net::{TcpListener, TcpStream, UdpSocket};
    use std::time::Instant;

    use super::*;

    const CONDITIONS: Conditions = Conditions {
        round_trip: Duration::from_millis(40),
        site_mbit: 8,
        hub_mbit: 1000,
    };

    /// How long it takes to connect and to send so many bytes. A busy machine only adds to that, so
    /// the tests set lower bounds alone.
    fn transfer(network: &Network, from: &str, to: &str, bytes: usize) -> Result<Duration> {
        let address = relay::address(network.index(to)?);
        let listener = network.inside(to, || Ok(TcpListener::bind((address, 0))?))?;
        let started = Instant::now();
        let mut stream =
            network.inside(from, || Ok(TcpStream::connect(listener.local_addr()?)?))?;
        thread::spawn(move || stream.write_all(&vec![0; bytes]));
        let received = io::copy(&mut listener.accept()?.0, &mut io::sink())?;
        assert_eq!(received, bytes as u64);
        Ok(started.elapsed())
    }

    #[test]
    #[ignore = "needs root"]
    fn tcp_starts_slowly_and_the_narrower_link_sets_its_pace() -> Result<()> {
        let network = Network::enter(
            &Spec {
                hubs: 3,
                ..Spec::new(1)
            },
            CONDITIONS,
        )?;
        // Without slow start, the handshake and these bytes would take 62 ms.
        assert!(transfer(&network, "hub-1", "hub-2", 250_000)? > 4 * CONDITIONS.round_trip);
        for (from, to) in [("hub-3", "site-1"), ("site-1", "hub-3")] {
            assert!(transfer(&network, from, to, 1_000_000)? > Duration::from_secs(1));
        }
        let (_, sender) = network
            .carried()
            .find(|&(name, _)| name == "hub-1")
            .unwrap();
        assert!(
            sender.sent_bytes > 250_000 && sender.received_bytes < 50_000,
            "{sender:?}"
        );
        Ok(())
    }

    #[test]
    #[ignore = "needs root"]
    fn a_node_that_is_cut_off_hears_only_its_clients() -> Result<()> {
        let network = Network::enter(&Spec::new(1), CONDITIONS)?;
        let open = || Ok(UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 9000))?);
        let (site, hub) = (
            network.inside("site-1", open)?,
            network.inside("hub-1", open)?,
        );
        let to_site = (relay::address(0), 9000);
        let next_heard = || {
            let mut byte = [0];
            site.recv(&mut byte).map(|_| byte[0])
        };
        network.set_cut_off("site-1", true)?;
        hub.send_to(&[1], to_site)?;
        while network.relay.port(0).carried() == Carried::default() {
            thread::sleep(Duration::from_millis(5));
        }
        open()?.send_to(&[2], to_site)?;
        assert_eq!(next_heard()?, 2);
        network.set_cut_off("site-1", false)?;
        hub.send_to(&[3], to_site)?;
        assert_eq!(next_heard()?, 3);
        Ok(())
    }
}
