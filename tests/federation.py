"""A federation of real processes."""

import hashlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import time
from collections import Counter
from pathlib import Path

import requests

ROOT = Path(__file__).resolve().parent.parent
TAMSIN = os.environ.get("TAMSIN", ROOT / "target/debug/tamsin")
PATIENCE_SECONDS = 120
PORT_BLOCK = 16

port_claims = []
federations_made: Counter[str] = Counter()


def tamsin(*arguments):
    done = subprocess.run([TAMSIN, *map(str, arguments)], capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
    return done.stdout


def eventually(condition):
    """Returns the first true value of `condition()`. A node that is still starting counts as false."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    while time.monotonic() < deadline:
        try:
            if value := condition():
                return value
        except requests.ConnectionError as error:
            value = error
        time.sleep(0.05)
    last = f"{value.status_code} {value.text}" if isinstance(value, requests.Response) else repr(value)
    raise TimeoutError(f"still false after {PATIENCE_SECONDS} s: {condition}, which last gave {last}")


def free_ports(count):
    """The first of `count` free ports in a row, below those that the kernel hands out.

    A port is free again while its node is down, so each block is claimed as the Rust tests claim it: by holding
    the UDP port of the same number until the test ends.
    """
    while True:
        # Browsers refuse port 10080.
        base = random.randrange(10_096, 20_000, PORT_BLOCK)
        earlier_claims = len(port_claims)
        try:
            for port in range(base, base + count, PORT_BLOCK):
                port_claims.append(socket.socket(type=socket.SOCK_DGRAM))
                port_claims[-1].bind(("127.0.0.1", port))
            for port in range(base, base + count):
                socket.create_server(("127.0.0.1", port)).close()
            return base
        except OSError:
            release_ports(earlier_claims)


def release_ports(kept: int) -> None:
    """Gives up all claims but the first `kept`."""
    while len(port_claims) > kept:
        port_claims.pop().close()


def key_flags() -> list[str]:
    """Keys decide each patient's shard, and who is held out. Under pytest they follow from the test's name and
    TAMSIN_TEST_SEED, so that no test passes or fails by their chance."""
    if not (test := os.environ.get("PYTEST_CURRENT_TEST", "").rpartition(" ")[0]):
        return []
    federations_made[test] += 1
    return [f"--insecure-test-keys={os.environ.get('TAMSIN_TEST_SEED', '0')}/{test}/{federations_made[test]}"]


class Federation:
    # A command through which nodes are started.
    wrapper: tuple[str, ...] = ()

    def __init__(self, folder, sites, *flags):
        if "--lease" not in flags:
            flags = (*flags, "--lease", "5s")
        tamsin("init", folder, "--sites", sites, "--base-port", free_ports(4 * (sites + 5)), *flags, *key_flags())
        self.adopt(folder)

    def adopt(self, folder: Path) -> None:
        """Takes on the federation in `folder`, of which no node runs yet."""
        self.folder = folder
        self.nodes = {
            node["name"]: node for node in json.loads((folder / "cluster.json").read_text())["nodes"]
        }
        self.sites = [name for name, node in self.nodes.items() if node["role"] == "site"]
        self.processes = {}

    def launch(self, name):
        with open(self.folder / f"{name}.log", "a") as log:
            command = [*self.wrapper, TAMSIN, "run", self.folder / name, "--log-format", "json"]
            self.processes[name] = subprocess.Popen(command, stderr=log, process_group=0)

    def start(self, *names):
        """Starts these nodes, or all, and waits until they answer."""
        for name in names or self.nodes:
            self.launch(name)
        for name in names or self.nodes:
            eventually(lambda: self.call(name, "/healthz").ok)
        return self

    def kill(self, name):
        process = self.processes.pop(name)
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()

    def lose_disk(self, site):
        """Kills a site once the ledger has its audit trail, and empties its `data/`.

        The trail is made long first, so that taking it back outlasts the site's first answers.
        """
        self.persist(site, "/v1/erasures/find", json={"patient_ids": [f"L-{n}" for n in range(40_000)]})
        eventually(lambda: self.persist(site, "/v1/audit-trail/latest")["is_witnessed"])
        self.kill(site)
        shutil.rmtree(self.folder / site / "data")

    def close(self):
        for name in list(self.processes):
            self.kill(name)
        for node in self.folder.glob("*-*"):
            self.witness(node.name).unlink(missing_ok=True)

    def witness(self, node: str) -> Path:
        """The file in memory that a reboot takes from the node."""
        name = hashlib.sha256(bytes((self.folder / node).resolve())).hexdigest()[:32]
        return Path(f"/dev/shm/tamsin-node-{os.geteuid()}-{name}")

    def url(self, name):
        return self.nodes[name]["url"]

    def token(self, name):
        return (self.folder / self.nodes[name]["token_file"]).read_text().strip()

    def call(self, name, path, **body):
        """GETs, or POSTs if there is a body, by default as the node's admin."""
        headers = body.pop("headers", {})
        if name in self.sites:
            headers.setdefault("Authorization", f"Bearer {self.token(name)}")
        with requests.Session() as session:
            session.trust_env = False
            options = {"headers": headers, "verify": self.folder / "ca.pem", "timeout": PATIENCE_SECONDS}
            return session.request("POST" if body else "GET", self.url(name) + path, **options, **body)

    def persist(self, name, path, **body):
        """The JSON of a call that is repeated for as long as the answer is 503."""
        (reply,) = eventually(lambda: (reply := self.call(name, path, **body)).status_code != 503 and [reply])
        assert reply.ok, reply.text
        return reply.json()

    def load(self, site, patients):
        """Gives each patient eight hours. Every fourth is septic, with a fast pulse and a fever."""
        rows = [
            f"{patient},1,{hour},{(125 if index % 4 == 0 else 70) + hour},{39.2 if index % 4 == 0 else 37},{int(index % 4 == 0)}\n"
            for index, patient in enumerate(patients)
            for hour in range(1, 9)
        ]
        table = "patient_id,encounter_id,hour,HR,Temp,SepsisLabel\n" + "".join(rows)
        self.persist(site, "/v1/records", data=table, headers={"Content-Type": "text/csv"})

    def erase(self, site, patients, wait="accepted"):
        """The ids of the erasures."""
        receipts = self.persist(site, f"/v1/erasures?wait={wait}", json={"patient_ids": patients})
        return [receipt["id"] for receipt in receipts["erasures"]]

    def settle(self, *sites: str) -> None:
        """Waits until these sites, or all that run, have trained all their records and serve one version."""

        def is_settled():
            running = [site for site in sites or self.sites if site in self.processes]
            statuses = [self.call(site, "/v1/status").json() for site in running]
            return (
                all(status["settled"] for status in statuses)
                and len({s["model_version"] for s in statuses}) == 1
            )

        eventually(is_settled)
