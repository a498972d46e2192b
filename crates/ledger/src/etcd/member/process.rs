//! An etcd process that cannot outlive its hub.

use std::collections::VecDeque;
use std::io::{self, BufRead, BufReader};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustix::process::{Signal, getpid, getppid, set_parent_process_death_signal};
use tokio::sync::oneshot;

use crate::error::At;
use crate::etcd::pace::PART_BYTES;
use crate::etcd::parts::MEMBER_PARTS_MAX;
use crate::settings::url;
use crate::{Address, Error, Member, blocking, locked};

const HEARTBEAT_MS: u32 = 50;
const LINES_KEPT: usize = 60;

/// Which cluster a member with no data yet is part of. One that has data knows.
pub(super) struct Bootstrap {
    /// Its members, as `name=peer URL` separated by commas.
    pub members: String,
    /// A name never used before, if the cluster is new.
    pub new_token: Option<String>,
    /// The member's id, if it joins as a learner.
    pub learner: Option<u64>,
}

/// How the process ended.
pub(super) struct Exit {
    /// By a signal from outside, which says nothing against its data.
    pub killed: bool,
    /// The end of its log.
    pub log_tail: String,
}

/// The name of this flag changed in etcd 3.6.
const SKIP_SAN_FLAG: &str = "--peer-skip-client-san-verification";
const SKIP_SAN_FLAG_BEFORE_3_6: &str = "--experimental-peer-skip-client-san-verification";

/// The installed etcd.
pub(super) struct Program {
    pub is_3_6_or_later: bool,
}

impl Program {
    pub async fn find(path: &Path) -> Result<Self, Error> {
        let path = path.to_owned();
        let help = blocking(move || {
            Command::new(&path).arg("--help").output().map_err(|error| {
                Error::Settings(format!(
                    "cannot run {}: {error}. A network of several hubs needs etcd 3.4 or later; \
                     on Debian or Ubuntu, run `apt-get install etcd-server`",
                    path.display()
                ))
            })
        })
        .await?;
        let help = String::from_utf8_lossy(&[help.stdout, help.stderr].concat()).into_owned();
        Ok(Self {
            is_3_6_or_later: help.contains(SKIP_SAN_FLAG),
        })
    }

    /// The member listens for its peers at `behind_gate`.
    pub fn command(
        &self,
        settings: &Member,
        dir: &Path,
        bootstrap: &Bootstrap,
        behind_gate: SocketAddr,
        election_timeout: Duration,
    ) -> Command {
        let own = &settings.members[usize::from(settings.hub - 1)];
        let listen = listen_ip(own).to_string();
        let mut command = Command::new(&settings.program);
        // etcd refuses to start if a variable and a flag set the same thing.
        for (name, _) in
            std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"ETCD_"))
        {
            command.env_remove(name);
        }
        command
            .arg(format!("--name=hub-{}", settings.hub))
            .args(["--data-dir".as_ref(), dir.as_os_str()])
            .arg(format!(
                "--listen-client-urls={}",
                url(&listen, own.client_port)
            ))
            .arg(format!("--listen-peer-urls=https://{behind_gate}"))
            .arg(format!("--advertise-client-urls={}", own.client_url()))
            .arg(format!("--initial-advertise-peer-urls={}", own.peer_url()))
            .arg(format!("--initial-cluster={}", bootstrap.members))
            .arg(bootstrap.new_token.as_ref().map_or_else(
                || "--initial-cluster-state=existing".to_owned(),
                |token| format!("--initial-cluster-token={token}"),
            ))
            .arg(format!(
                "--election-timeout={}",
                election_timeout.as_millis()
            ))
            .arg(format!("--heartbeat-interval={HEARTBEAT_MS}"))
            .args([
                "--pre-vote=true",
                "--logger=zap",
                "--log-level=warn",
                "--enable-grpc-gateway=false",
            ])
            // The default keeps 100,000 requests in memory.
            .arg("--snapshot-count=2000")
            .arg(format!("--quota-backend-bytes={}", 8u64 << 30))
            .arg(format!(
                "--max-request-bytes={}",
                (MEMBER_PARTS_MAX + 1) * PART_BYTES
            ))
            // The supervisor makes its own checks; etcd's would refuse for 5 s after any
            // reconnection.
            .arg("--strict-reconfig-check=false")
            // The authority signs only for hubs, and a hub may dial out from an address not in its
            // name.
            .arg(match self.is_3_6_or_later {
                true => SKIP_SAN_FLAG,
                false => SKIP_SAN_FLAG_BEFORE_3_6,
            });
        for side in ["--", "--peer-"] {
            let tls = &settings.tls;
            command.arg(format!("{side}client-cert-auth"));
            for (flag, path) in [
                ("trusted-ca-file", &tls.ca),
                ("cert-file", &tls.certificate),
                ("key-file", &tls.key),
            ] {
                command.arg(format!("{side}{flag}")).arg(path);
            }
        }
        command
    }
}

/// etcd binds only to IP addresses.
pub(super) fn listen_ip(address: &Address) -> IpAddr {
    let named = if address.host == "localhost" {
        Ipv4Addr::LOCALHOST
    } else {
        Ipv4Addr::UNSPECIFIED
    };
    address.host.parse().unwrap_or(named.into())
}

/// A running member. Dropping this kills it.
pub(super) struct Process {
    child: Arc<Mutex<Child>>,
    exit: oneshot::Receiver<Exit>,
}

impl Process {
    pub async fn spawn(mut command: Command) -> Result<Self, Error> {
        let program = Path::new(command.get_program()).to_owned();
        command
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(Stdio::piped());
        die_with_this_process(&mut command);
        let (started, start) = oneshot::channel();
        // The death signal comes when the *thread* that spawned the child ends, so the child gets a
        // thread of its own that lasts as long as it does.
        let thread = std::thread::Builder::new()
            .name("etcd-member".into())
            .spawn(move || {
                let mut child = match command.spawn() {
                    Ok(child) => child,
                    Err(error) => return drop(started.send(Err(error))),
                };
                let log = child.stderr.take().expect("stderr was piped");
                let (child, (exited, exit)) = (Arc::new(Mutex::new(child)), oneshot::channel());
                drop(started.send(Ok(Self {
                    child: child.clone(),
                    exit,
                })));
                let log_tail = follow(log);
                let killed = locked(&child)
                    .wait()
                    .is_ok_and(|status| status.signal().is_some());
                drop(exited.send(Exit { killed, log_tail }));
            });
        thread.at(&program)?;
        start
            .await
            .unwrap_or_else(|gone| Err(io::Error::other(gone)))
            .at(&program)
    }

    pub async fn exited(&mut self) -> Exit {
        (&mut self.exit).await.unwrap_or(Exit {
            killed: true,
            log_tail: String::new(),
        })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // Waiting frees its ports and folder for whoever comes next. Both calls are harmless after
        // an exit.
        let mut child = locked(&self.child);
        let _ = child.kill().and_then(|()| child.wait());
    }
}

/// Passes the member's log on, and returns its last lines.
fn follow(log: impl io::Read) -> String {
    let mut lines = VecDeque::new();
    for line in BufReader::new(log).split(b'\n').map_while(Result::ok) {
        let line = String::from_utf8_lossy(&line).into_owned();
        tracing::debug!(target: "etcd", "{line}");
        if lines.len() == LINES_KEPT {
            lines.pop_front();
        }
        lines.push_back(line);
    }
    Vec::from(lines).join("\n")
}

#[allow(
    unsafe_code,
    reason = "only the child can ask for its own death signal"
)]
fn die_with_this_process(command: &mut Command) {
    let parent = getpid();
    let request = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // The hub may have died between the fork and the request.
        if getppid() == Some(parent) {
            Ok(())
        } else {
            Err(io::ErrorKind::Interrupted.into())
        }
    };
    // SAFETY: between fork and exec the closure makes two system calls, and neither allocates nor
    // locks.
    unsafe { command.pre_exec(request) };
}
