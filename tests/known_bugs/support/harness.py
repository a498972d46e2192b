"""Runs a check, and drives a Tamsin cluster through its documented interface alone."""

import contextlib
import http.client
import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections import namedtuple
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path

import records

now = time.monotonic  # one clock for every process of this machine
cleanup = contextlib.ExitStack()
clusters_made = itertools.count(1)
NET_ERRORS = (OSError, http.client.HTTPException)


class Short(Exception):
    """The project falls short of the check."""


def need(holds, otherwise):
    if not holds:
        raise Short(otherwise)


def run(check):
    """Runs check(), ends all that it started, and prints its figure or its failure last."""
    stops = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP)

    def stopped(*_):
        for stop in stops:
            signal.signal(stop, signal.SIG_IGN)
        raise Short("stopped by a signal")

    for stop in stops:
        signal.signal(stop, stopped)
    try:
        with cleanup:
            code, line = 0, check()
    except Exception as error:  # noqa: BLE001
        traceback.print_exc()
        code, line = 1, str(error) if isinstance(error, Short) else repr(error)
    print(" ".join(line.split()), flush=True)
    os._exit(code)  # without waiting for threads that are still talking to dead nodes


def scratch():
    return Path(
        cleanup.enter_context(tempfile.TemporaryDirectory(prefix="check-", ignore_cleanup_errors=True))
    )


def spawn(argv, **options):
    process = subprocess.Popen(
        list(map(str, argv)),
        stdin=subprocess.DEVNULL,
        stderr=subprocess.STDOUT,
        start_new_session=True,
        **options,
    )
    cleanup.callback(end, process)
    return process


def end(process):
    if not getattr(process, "ended", False):  # once only: the number may be someone else's later
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        process.ended = True


def command(*argv, check=True, **options):
    process = spawn(argv, stdout=subprocess.PIPE, text=True, errors="replace", **options)
    said = process.communicate(timeout=1200)[0]
    end(process)
    name = " ".join(Path(word).name for word in map(str, argv[:4]))
    need(not check or process.returncode == 0, f"`{name}` exited {process.returncode}: {said[-150:]}")
    return process.returncode


@cache
def binary():
    if "TAMSIN" not in os.environ:
        command(
            "cargo", "build", "--release"
        )  # always: a binary left by an older commit would be judged instead
    return Path(os.environ.get("TAMSIN", "target/release/tamsin")).resolve()


def key_flags() -> tuple[str, ...]:
    """Keys decide each patient's shard, and who is held out. They follow from the script's name and
    TAMSIN_TEST_SEED, so that no verdict rests on their chance. Earlier releases lack the flag."""
    seed = f"{os.environ.get('TAMSIN_TEST_SEED', '0')}/{Path(sys.argv[0]).stem}/{next(clusters_made)}"
    flag = f"--insecure-test-keys={seed}"
    return (flag,) if command(binary(), "init", flag, "--help", check=False) == 0 else ()


def free_ports(count):
    while True:
        base = random.randrange(10000, 19000)
        with contextlib.suppress(OSError):
            for port in range(base, base + count):
                socket.create_server(("127.0.0.1", port)).close()
            return range(base, base + count)


class Reply(namedtuple("Reply", "status headers body")):
    """Status 0 stands for no answer."""

    def json(self):
        return json.loads(self.body)


class Cluster:
    lease = "5s"  # the scripts' waits assume it; None takes the program's default

    def __init__(self, sites, hubs=1, *flags):
        self.dir, self.fresh = scratch() / "net", scratch() / "net"
        self.ports = free_ports(4 * (sites + hubs) + 1)
        if "--approvals" not in flags and "--approvals" in subprocess.getoutput(f"{binary()} init --help"):
            flags += ("--approvals", 1)
        if "--lease" not in flags and self.lease:
            flags += ("--lease", self.lease)
        flags += key_flags()
        command(
            binary(), "init", self.dir, "--sites", sites, "--hubs", hubs, "--base-port", self.ports[0], *flags
        )
        shutil.copytree(self.dir, self.fresh)
        layout = json.loads((self.dir / "cluster.json").read_text())
        self.nodes = {node["name"]: node for node in layout["nodes"]}
        self.sites = [f"site-{n + 1}" for n in range(sites)]
        self.hubs = [f"hub-{n + 1}" for n in range(hubs)]
        self.tls = ssl.create_default_context(cafile=self.dir / layout["ca"]) if layout.get("ca") else None
        self.auth = {
            name: {"Authorization": "Bearer " + (self.dir / node["token_file"]).read_text().strip()}
            if node.get("token_file")
            else {}
            for name, node in self.nodes.items()
        }
        self.running, self.kept = {}, threading.local()
        self.start(*self.hubs, *self.sites)

    def start(self, *names):
        for name in names:
            with open(self.dir / f"{name}.log", "ab") as log:
                self.running[name] = spawn([binary(), "run", self.dir / name], stdout=log)
        for site in set(names) & set(self.sites):
            self.until(f"{site} answers", lambda: self.call(site, "/v1/status").status == 200)

    def signal(self, number, *names):
        for name in names:
            os.killpg(self.running[name].pid, number)
        time.sleep(0.2)  # signals land a moment later

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        for name in names:
            end(self.running.pop(name))

    def until(self, what, probe, limit_s=120, every_s=0.05):
        deadline = now() + limit_s
        while not (found := probe()):
            for name, process in list(self.running.items()):
                if process.poll() not in (None, -signal.SIGKILL):
                    raise Short(
                        f"{name} exited: {(self.dir / f'{name}.log').read_text(errors='replace')[-150:]}"
                    )
            need(now() < deadline, f"not within {limit_s} s: {what}")
            time.sleep(every_s)
        return found

    def connect(self, node):
        scheme, address = self.nodes[node]["url"].rstrip("/").split("://")
        if scheme == "https":
            return http.client.HTTPSConnection(address, timeout=90, context=self.tls)
        return http.client.HTTPConnection(address, timeout=90)

    def send(self, link, site, path, body=None, kind="application/json", auth=None):
        """A GET, or with a body a POST."""
        headers = self.auth[site] if auth is None else auth
        if body is None:
            return link.request("GET", path, headers=headers)
        link.request(
            "POST",
            path,
            body if isinstance(body, bytes) else json.dumps(body).encode(),
            {**headers, "Content-Type": kind},
        )

    def call(self, site, *request, **options):
        kept = vars(self.kept).pop(site, None)
        link = kept or self.connect(site)
        try:
            self.send(link, site, *request, **options)
            answer = link.getresponse()
            reply = Reply(answer.status, answer.headers, answer.read())
        except NET_ERRORS as error:  # a kept connection may just have gone idle
            return self.call(site, *request, **options) if kept else Reply(0, {}, repr(error).encode())
        vars(self.kept)[site] = link
        return reply

    def ask(self, site, path, *body, expect=200):
        """The JSON of a call that must succeed, retried while the site says that this is safe."""
        reply = self.until(
            f"{site} takes {path}", lambda: (r := self.call(site, path, *body)).status != 503 and r
        )
        need(reply.status == expect, f"{site} {path} gave {reply.status}, not {expect}: {reply.body[:150]}")
        return reply.json()

    def load(self, table_of, encode=records.parquet, chunk=100_000):
        def one(site):
            table = table_of(site)
            stored = sum(
                self.ask(site, "/v1/records", *encode(table.slice(at, chunk)))["stored"]
                for at in range(0, len(table), chunk)
            )
            need(stored == len(table), f"{site} stored {stored} of {len(table)} new rows")

        list(ThreadPoolExecutor(8).map(one, self.sites))

    def statuses(self):
        return [self.ask(site, "/v1/status") for site in self.sites]

    def total(self, field):
        return sum(status[field] for status in self.statuses())

    def settle(self, limit_s=180):
        def agreed():
            versions = {s["settled"] and s["serving"] and s["model_version"] for s in self.statuses()}
            return len(versions) == 1 and versions.pop()

        return self.until("every site is settled on one version", agreed, limit_s)

    def placements(self, site, patients):
        return dict(
            zip(
                patients,
                self.ask(site, "/v1/placements", {"patient_ids": patients})["placements"],
                strict=True,
            )
        )

    def on_disk(self, under=""):
        """Each of our patient ids that is in a file or a log, and where."""
        found = {}
        for folder, _, names in os.walk(self.dir / under):
            for path in (Path(folder, name) for name in names):
                with contextlib.suppress(FileNotFoundError):
                    content = bytes(path) + (path.read_bytes() if path.is_file() else b"")
                    found |= {id.decode(): path.relative_to(self.dir) for id in records.ID.findall(content)}
        return found

    def need_gone(self, patients, sites=None):
        found = self.on_disk(sites[0] if sites else "")
        left = sorted({str(found[patient]) for patient in patients if patient in found})
        need(not left, f"an erased id is still on disk, in {left[:3]}")
        for site in sites or self.sites:
            need(not any(self.placements(site, patients).values()), f"{site} still places an erased patient")

    def need_twin(self, people, erased):
        """Ends this cluster, and runs its fresh copy on the other patients, in another order and format."""

        def model():
            version = self.settle()
            batch = records.parquet(people.table(self.sites[0]).slice(0, 2000))
            replies = [self.ask(site, "/v1/predict/batch", *batch) for site in self.sites]
            need(all(r["model_version"] == version for r in replies), "settled sites disagree")
            need(
                len(replies[0]["risks"]) == 2000 and len(set(replies[0]["risks"])) > 100,
                "risks ignore the records",
            )
            return {
                "records": self.total("records"),
                "model_version": version,
                "risk bits": [r["risks"] for r in replies],
            }

        ours = model()
        self.kill(*self.running)
        self.dir = self.fresh
        self.start(*self.hubs, *self.sites)
        self.load(lambda site: records.shuffled(people.table(site, without=erased)), records.csv, chunk=9000)
        differ = [name for name, value in model().items() if value != ours[name]]
        need(not differ, f"a twin that never held the erased patients differs in {', '.join(differ)}")

    def certificate(self, erasure):
        self.ask(self.sites[0], f"/v1/erasures/{erasure}/certificate")
        return self.call(self.sites[0], f"/v1/erasures/{erasure}/certificate").body.decode()

    def verifies(self, text):
        file = self.dir.parent / "certificate.json"
        file.write_bytes(text.encode())
        return command(binary(), "verify", file, "--trust", self.dir / "trust.json", check=False) == 0


def leaves(text):
    """Where each string and number value lies in a JSON text."""
    return [m for m in re.finditer(r'"(?:[^"\\]|\\.)*"(\s*:)?|-?\d[\d.eE+-]*', text) if not m[1]]


def mutated(leaf, rng):
    """The JSON text with one character of this leaf changed for another of its kind, and no other byte touched."""
    text, chars = (
        leaf.string,
        re.finditer(r"\\u....|\\.|([0-9a-zA-Z])(?!=)", leaf[0]),
    )  # not base64's spare bits
    spots = [leaf.start() + m.start() for m in chars if m[1]]
    if not spots:
        return text[: leaf.start() + 1] + "x" + text[leaf.start() + 1 :]
    at = rng.choice(spots)
    kind = "12" if text[at].isdigit() else "ab" if text[at].islower() else "AB"
    return text[:at] + kind[text[at] == kind[0]] + text[at + 1 :]
