"""What the bugs of overload share: many patients, a limit on memory, and clients that keep asking."""

import asyncio
import contextlib
import json
import random
import resource
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from urllib.parse import urlsplit

from common import STAY
from harness import Cluster, Reply, binary, cleanup, end, need, now, spawn

IS_CONTROL = "control" in sys.argv
HEADER = "patient_id,encounter_id,hour,HR,SepsisLabel\n"
LONGEST_LIST = 50_000


class DefaultCluster(Cluster):
    """With the program's own lease."""

    lease = None


def numbered(prefix: str, count: int) -> list[str]:
    return [f"{prefix}{number:08}" for number in range(count)]


def batches(items: list, size: int = LONGEST_LIST) -> list[list]:
    return [items[at : at + size] for at in range(0, len(items), size)]


def shuffled(items: list[str]) -> list[str]:
    return random.Random(0).sample(items, len(items))


def persist(c: Cluster, site: str, *request: object, limit_s: float = 200) -> Reply:
    """Sends a request again after a 503 or no reply, as a client should. Returns the last reply."""
    deadline = now() + limit_s
    while (reply := c.call(site, *request)).status in (0, 503) and now() < deadline:
        time.sleep(1)
    return reply


def prepare(c: Cluster, site: str, path: str, *body: object) -> dict:
    """The JSON of a call of the set-up."""
    reply = persist(c, site, path, *body)
    need(reply.status in (200, 202), f"set-up: {path} got {reply.status}: {reply.body[:150]}")
    return reply.json()


def load_stays(c: Cluster, site: str, stays: list[tuple[str, str]], hours: int) -> None:
    """Loads these pairs of a patient and an encounter. Random values keep stays from looking like copies."""
    rng = random.Random(str(stays[0]))
    table = "".join(
        f"{patient},{encounter},{hour},{rng.uniform(60, 120):.2f},{int(number % 12 == 11 and hour == hours)}\n"
        for number, (patient, encounter) in enumerate(stays)
        for hour in range(1, hours + 1)
    )
    prepare(c, site, "/v1/records?accept_implausible=true", (HEADER + table).encode(), "text/csv")


def load_patients(c: Cluster, site: str, patients: list[str], hours: int = 1) -> None:
    for batch in batches(patients):
        load_stays(c, site, [(patient, f"e{patient}") for patient in batch], hours)


def load_bystanders(c: Cluster, site: str) -> None:
    """Patients whom nobody erases, so that there is always a model."""
    load_patients(c, site, numbered("bystander", 1000), hours=5)


def predicts(c: Cluster, site: str) -> bool:
    return c.call(site, "/v1/predict", STAY).status == 200


def accepts_a_request(c: Cluster, site: str) -> bool:
    return c.call(site, "/v1/erasures", {"patient_ids": [f"nobody-{now()}"]}).status == 202


class Probe:
    """Tries something on a thread of its own, with a pause between tries, until it is stopped."""

    def __init__(self, works: Callable[[], bool], pause_s: float = 1) -> None:
        self.failures, self.longest_outage_s = 0, 0.0
        self.stopping = threading.Event()
        self.thread = threading.Thread(target=self.repeat, args=(works, pause_s), daemon=True)
        self.thread.start()
        cleanup.callback(self.stopping.set)

    def repeat(self, works: Callable[[], bool], pause_s: float) -> None:
        last_success = now()
        while not self.stopping.wait(pause_s):
            has_worked = works()
            self.longest_outage_s = max(self.longest_outage_s, now() - last_success)
            if has_worked:
                last_success = now()
            else:
                self.failures += 1

    def stop(self) -> "Probe":
        """Waits for the try that is under way."""
        self.stopping.set()
        self.thread.join()
        return self


def restart_with_memory(c: Cluster, site: str, mebibytes: int) -> None:
    end(c.running.pop(site))
    with open(c.dir / f"{site}.log", "ab") as log:
        command = ["prlimit", f"--data={mebibytes << 20}", binary(), "run", c.dir / site]
        c.running[site] = spawn(command, stdout=log)
    c.until(f"{site} predicts", lambda: predicts(c, site))


def runs_out_of_memory(c: Cluster, site: str, within_s: float) -> bool:
    with contextlib.suppress(subprocess.TimeoutExpired):
        c.running[site].wait(within_s)
        log = (c.dir / f"{site}.log").read_text(errors="replace")
        need("memory allocation" in log, f"{site} exited for another reason: {log[-150:]}")
        return True
    return False


def send_at_once(c: Cluster, site: str, requests: list[tuple[str, dict | None]]) -> list[bytes]:
    """Opens a connection for each path and body, and only then sends them all. Returns the raw replies."""
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    address = urlsplit(c.nodes[site]["url"])

    async def exchange(link: tuple[asyncio.StreamReader, asyncio.StreamWriter], request: tuple) -> bytes:
        (reader, writer), (path, body) = link, request
        content = json.dumps(body) if body else ""
        headers = c.auth[site] | {"Host": address.netloc, "Connection": "close"}
        headers |= {"Content-Type": "application/json", "Content-Length": len(content)}
        head = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        writer.write(f"{'POST' if body else 'GET'} {path} HTTP/1.1\r\n{head}\r\n{content}".encode())
        try:
            return await reader.read()
        except OSError:
            return b""
        finally:
            writer.transport.abort()

    async def exchange_all() -> list[bytes]:
        links = []
        for batch in batches(requests, 100):
            dials = (asyncio.open_connection(address.hostname, address.port, ssl=c.tls) for _ in batch)
            links += await asyncio.gather(*dials)
        return await asyncio.gather(*map(exchange, links, requests))

    return asyncio.run(exchange_all())
