//! Workers on a site's Ray cluster.
//!
//! Ray only places them. Whatever passes through Ray may be spilled to a disk, logged or kept for
//! lineage, so it is given the learner's source and two public certificates, and nothing else. The
//! site then speaks the ordinary worker protocol over a [`tunnel`] of its own to the node.
//!
//! The site's side of Ray is the *placer*, python/src/tamsin/placer.py. It takes [`Order`]s and
//! gives [`News`], a line of JSON each.

mod nodes;
mod tunnel;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io::{self, BufRead, BufReader, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tamsin_learn::Error;

use self::nodes::Nodes;
use self::tunnel::{Credentials, Entrance, SILENCE};
use crate::launch::{Launch, Ray};
use crate::link::{Audience, Link, Process};
use crate::whereabouts::Whereabouts;

/// A worker that is given nothing to do for this long exits. So it holds neither records nor a GPU
/// for a site that has no more use for it, whatever has become of that site.
pub const LINGER: Duration = Duration::from_secs(15);

/// By this time a worker that Ray had room for has started, and any idle one in its way has ended.
const CROWDING: Duration = LINGER.saturating_add(Duration::from_secs(5));

/// The placer reports every second, unless the head has stopped answering it.
const HEAD_SILENCE: Duration = Duration::from_secs(15);

/// The least time that a placer gets to load Ray and join. It sends no pulses, as a worker would.
const JOINING_PATIENCE: Duration = Duration::from_secs(60);

/// How often a machine is asked again to sweep a run.
const SWEEP_GAP: Duration = Duration::from_secs(2);

/// How long a learner's command gets to start and to sweep its machine.
const SWEEP_PATIENCE: Duration = Duration::from_secs(60);

#[derive(Serialize)]
#[serde(tag = "do", rename_all = "snake_case")]
enum Order<'a> {
    Join {
        ray: &'a Ray,
        site_certificate: String,
        linger_seconds: u64,
        rehearsal: bool,
    },
    Place {
        id: u64,
        avoid: &'a [String],
    },
    Release {
        id: u64,
    },
    Sweep {
        run: &'a Whereabouts,
    },
    /// In place of `Join`: sweep the placer's own machine, and end.
    SweepHere {
        runs: &'a [&'a Whereabouts],
    },
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum News {
    /// How many workers fit on each node, by Ray's id for it.
    Room(BTreeMap<String, usize>),
    Placed {
        id: u64,
        /// Absent if Ray lost the worker before it could say.
        node: Option<String>,
        outcome: Result<Entrance, String>,
    },
    /// Nothing is left of the runs of these numbers.
    Swept(Vec<u64>),
    Failed(String),
}

type Answer = (Option<String>, Result<Entrance, String>);

#[derive(Default)]
struct State {
    nodes: Nodes,
    /// The placements that Ray has yet to answer, and when each was asked for.
    awaited: HashMap<u64, (Sender<Answer>, Instant)>,
    placements: u64,
    /// When each worker that has been reached and is still held was last heard, by its placement.
    heard_at: HashMap<u64, Instant>,
    /// Whether the placer takes orders yet.
    has_joined: bool,
    /// When each run was last asked to be swept, and the runs that have been.
    sweeping: HashMap<u64, Instant>,
    swept: HashSet<u64>,
    /// Why the placer is of no more use.
    failure: Option<String>,
}

impl State {
    /// A run that waits between two slices holds its worker, which may have died or ended itself since.
    fn workers(&self, now: Instant) -> usize {
        let is_there = |heard_at: &&Instant| now < **heard_at + LINGER.max(SILENCE);
        self.heard_at.values().filter(is_there).count()
    }
}

/// One placer, and what it has said of the cluster. Its workers end with it.
pub struct Cluster {
    launch: Launch,
    credentials: Credentials,
    orders: Mutex<UnixStream>,
    state: Arc<Mutex<State>>,
    _placer: Process,
}

impl Cluster {
    /// Starts a placer, and does not wait for it.
    pub fn join(launch: &Launch, ray: &Ray, audience: Audience) -> Result<Arc<Self>, Error> {
        let credentials = Credentials::new();
        let (placer, orders) = Process::spawn(launch, &["--place"], audience)?;
        let state = Arc::<Mutex<State>>::default();
        let (news, its_state) = (orders.try_clone().map_err(failed)?, Arc::clone(&state));
        let patience = launch.timeout.max(JOINING_PATIENCE);
        news.set_read_timeout(Some(patience)).map_err(failed)?;
        let address = ray.address.clone();
        std::thread::spawn(move || {
            let why = listen(news, &its_state).unwrap_or_else(|_| "it does not answer".into());
            let mut state = lock(&its_state);
            state.failure = Some(format!("cannot use the Ray cluster at {address}: {why}"));
            state.awaited.clear();
        });
        let cluster = Self {
            launch: launch.clone(),
            credentials,
            orders: Mutex::new(orders),
            state,
            _placer: placer,
        };
        cluster.order(&Order::Join {
            ray,
            site_certificate: cluster.credentials.certificate(),
            linger_seconds: LINGER.as_secs(),
            rehearsal: audience == Audience::Author,
        });
        Ok(Arc::new(cluster))
    }

    /// Whether it still works, and with these settings.
    pub fn serves(&self, launch: &Launch) -> bool {
        self.launch == *launch && self.works()
    }

    /// Whether its placer has not failed.
    pub fn works(&self) -> bool {
        self.state().failure.is_none()
    }

    /// Whether a node has found that nothing is left of `run`. Until then, each call may ask again.
    pub fn sweep(&self, run: &Whereabouts) -> bool {
        let mut state = self.state();
        if state.swept.remove(&run.number) {
            state.sweeping.remove(&run.number);
            return true;
        }
        let last = state.sweeping.get(&run.number);
        if state.has_joined && last.is_none_or(|last| last.elapsed() > SWEEP_GAP) {
            state.sweeping.insert(run.number, Instant::now());
            drop(state);
            self.order(&Order::Sweep { run });
        }
        false
    }

    /// How many workers fit on the nodes that are fit to have them.
    pub fn capacity(&self) -> usize {
        self.state().nodes.capacity(Instant::now())
    }

    /// How many workers are held, and may still be there.
    pub fn workers(&self) -> usize {
        self.state().workers(Instant::now())
    }

    /// Whether a worker waits for a place that others are using.
    pub fn is_crowded(&self) -> bool {
        let state = self.state();
        let mut asked_at = state.awaited.values().map(|(_, asked_at)| asked_at);
        asked_at.any(|asked_at| asked_at.elapsed() > CROWDING)
    }

    /// Asks for a place for one worker.
    pub fn place(self: &Arc<Self>) -> Result<Placement, Error> {
        let (sender, answer) = mpsc::channel();
        let mut state = self.state();
        if let Some(failure) = &state.failure {
            return Err(Error::Training(failure.clone()));
        }
        let avoid = state.nodes.avoided(Instant::now())?;
        state.placements += 1;
        let id = state.placements;
        state.awaited.insert(id, (sender, Instant::now()));
        drop(state);
        self.order(&Order::Place { id, avoid: &avoid });
        Ok(Placement {
            cluster: Arc::clone(self),
            id,
            avoid,
            answer,
            waiting_since: Instant::now(),
            node: None,
            entrance: None,
        })
    }

    fn order(&self, order: &Order) {
        // If the placer has gone, the thread that listens to it finds out.
        _ = lock(&self.orders).write_all(line(order).as_bytes());
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }
}

impl Drop for Cluster {
    /// Killing the command is not enough if it only wraps the placer.
    fn drop(&mut self) {
        _ = lock(&self.orders).shutdown(Shutdown::Both);
    }
}

/// Has the machine that a learner's command leads to sweep those of `runs` that are its own, without
/// Ray. Returns the numbers of those of which nothing is left.
pub fn sweep_through(launch: &Launch, runs: &[&Whereabouts]) -> Vec<u64> {
    let ask = || {
        let (_placer, socket) = Process::spawn(launch, &["--place"], Audience::Site).ok()?;
        socket.set_read_timeout(Some(SWEEP_PATIENCE)).ok()?;
        (&socket)
            .write_all(line(&Order::SweepHere { runs }).as_bytes())
            .ok()?;
        let answer = BufReader::new(&socket).lines().next()?.ok()?;
        serde_json::from_str(&answer).ok()
    };
    match ask() {
        Some(News::Swept(numbers)) => numbers,
        _ => Vec::new(),
    }
}

fn line(order: &Order) -> String {
    serde_json::to_string(order).expect("an order is plain data") + "\n"
}

/// Takes in the placer's news until it fails, and returns its reason.
fn listen(news: UnixStream, state: &Mutex<State>) -> io::Result<String> {
    for line in BufReader::new(&news).lines() {
        match serde_json::from_str(&line?)? {
            News::Room(room) => {
                news.set_read_timeout(Some(HEAD_SILENCE))?;
                let mut state = lock(state);
                state.has_joined = true;
                state.nodes.update(room);
            }
            News::Swept(mut numbers) => {
                let mut state = lock(state);
                numbers.retain(|number| state.sweeping.contains_key(number));
                state.swept.extend(numbers);
            }
            News::Placed { id, node, outcome } => {
                if let Some((awaited, _)) = lock(state).awaited.remove(&id) {
                    _ = awaited.send((node, outcome));
                }
            }
            News::Failed(why) => return Ok(why),
        }
    }
    Ok("the connection ended; `tamsin learner check --site` shows more".into())
}

/// One worker's place on the cluster, or in its queue. It is given back when dropped.
pub struct Placement {
    cluster: Arc<Cluster>,
    id: u64,
    /// The nodes that Ray was told not to use for it.
    avoid: Vec<String>,
    answer: Receiver<Answer>,
    waiting_since: Instant,
    node: Option<String>,
    /// Present once the worker has been reached.
    entrance: Option<Entrance>,
}

impl Placement {
    /// The link to the worker, if it is placed within `patience`.
    pub fn poll(&mut self, patience: Duration) -> Result<Option<Link>, Error> {
        let (node, outcome) = match self.answer.recv_timeout(patience) {
            Ok(answer) => answer,
            Err(RecvTimeoutError::Timeout) => return self.keep_waiting().map(|()| None),
            Err(RecvTimeoutError::Disconnected) => {
                let failure = self.cluster.state().failure.clone();
                return Err(Error::Training(failure.unwrap_or_default()));
            }
        };
        self.node = node;
        let entrance = outcome.map_err(Error::Training)?;
        let link = self
            .cluster
            .credentials
            .enter(&entrance, SILENCE)
            .map_err(|error| {
                Error::Training(format!("cannot reach a worker at {entrance}: {error}"))
            })?;
        self.note_heard();
        self.entrance = Some(entrance);
        Ok(Some(link))
    }

    /// Whether Ray was told to avoid a node that may be used again, so that the place must be asked for anew.
    pub fn is_outdated(&self) -> bool {
        let avoided = self.cluster.state().nodes.avoided(Instant::now());
        avoided.is_ok_and(|avoided| self.avoid.iter().any(|node| !avoided.contains(node)))
    }

    /// The worker has just shown that it is there.
    pub fn note_heard(&self) {
        let mut state = self.cluster.state();
        state.heard_at.insert(self.id, Instant::now());
    }

    /// A link for the worker's next run. That it is answered shows that the process which carried
    /// the last run has ended.
    pub fn enter_again(&self, patience: Duration) -> io::Result<Link> {
        let entrance = self.entrance.as_ref().ok_or(io::ErrorKind::NotConnected)?;
        self.cluster.credentials.enter(entrance, patience)
    }

    /// The address of the worker's node, once it has been reached.
    pub fn address(&self) -> Option<String> {
        Some(self.entrance.as_ref()?.host.clone())
    }

    pub fn cluster(&self) -> Arc<Cluster> {
        Arc::clone(&self.cluster)
    }

    /// Keeps further workers off this one's node for a while. False if it never had one.
    pub fn shun(&self, why: &Error) -> bool {
        let Some(node) = &self.node else {
            return false;
        };
        tracing::warn!(node, %why, "avoiding a Ray node");
        (self.cluster.state().nodes).shun(node, why.clone(), Instant::now());
        true
    }

    /// Waiting behind our own workers is no trouble, however long they take.
    fn keep_waiting(&mut self) -> Result<(), Error> {
        let mut state = self.cluster.state();
        state.nodes.avoided(Instant::now())?;
        if state.workers(Instant::now()) > 0 {
            self.waiting_since = Instant::now();
        }
        let timeout = self.cluster.launch.timeout;
        if self.waiting_since.elapsed() < timeout {
            return Ok(());
        }
        let timeout = humantime::format_duration(timeout);
        Err(Error::Training(format!(
            "the Ray cluster has had no room for a worker in {timeout}"
        )))
    }
}

impl Drop for Placement {
    fn drop(&mut self) {
        let mut state = self.cluster.state();
        state.awaited.remove(&self.id);
        state.heard_at.remove(&self.id);
        drop(state);
        self.cluster.order(&Order::Release { id: self.id });
    }
}

fn failed(error: io::Error) -> Error {
    Error::Training(error.to_string())
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds this")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its placer never answers.
    fn cluster_of_two_nodes() -> Arc<Cluster> {
        let command = ["sh", "-c", "cat > /dev/null"].map(String::from);
        let launch = Launch::new(command.into(), ".".into());
        let ray = toml::from_str("address = 'nowhere'").unwrap();
        let cluster = Cluster::join(&launch, &ray, Audience::Site).unwrap();
        let room = [("a".into(), 1), ("b".into(), 1)];
        cluster.state().nodes.update(room.into());
        cluster
    }

    #[test]
    fn a_short_timeout_for_workers_leaves_a_placer_time_to_join() {
        let command = ["sh", "-c", "cat > /dev/null"].map(String::from);
        let mut launch = Launch::new(command.into(), ".".into());
        launch.timeout = Duration::from_secs(5);
        let ray = toml::from_str("address = 'nowhere'").unwrap();
        let cluster = Cluster::join(&launch, &ray, Audience::Site).unwrap();
        let patience = lock(&cluster.orders).read_timeout().unwrap();
        assert_eq!(patience, Some(JOINING_PATIENCE));
    }

    #[test]
    fn a_place_is_asked_for_again_once_an_avoided_node_is_the_only_one_left() {
        let cluster = cluster_of_two_nodes();
        let a_while_ago = Instant::now() - Duration::from_secs(11);
        cluster.state().nodes.shun("b", Error::Stopped, a_while_ago);
        let placement = cluster.place().unwrap();
        assert!(!placement.is_outdated());
        cluster.state().nodes.update([("b".into(), 1)].into());
        assert!(placement.is_outdated());
        assert!(!cluster.place().unwrap().is_outdated());
    }

    #[test]
    fn a_worker_that_is_held_but_no_longer_heard_does_not_count() {
        let cluster = cluster_of_two_nodes();
        let (placement, before) = (cluster.place().unwrap(), Instant::now());
        placement.note_heard();
        assert_eq!(cluster.state().workers(before), 1);
        assert_eq!(cluster.state().workers(Instant::now() + LINGER), 0);
    }
}
