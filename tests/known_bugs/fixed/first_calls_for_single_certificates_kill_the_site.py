"""A person has 64 ids at eight hospitals, so the certificate has 4.6 MB. 250 callers fetch it at once from a site that has
issued none yet, and has 250 MiB to spare. The site may refuse some, but must live (promise 120)."""

import contextlib
import resource
import signal
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path

from common import erase, put
from harness import NET_ERRORS, Cluster, need, run


def status_of_reply(caller: HTTPConnection) -> int:
    with contextlib.suppress(*NET_ERRORS):
        reply = caller.getresponse()
        reply.read()
        return reply.status
    return 0


def check() -> str:
    c = Cluster(8, 1, "--learner", "mlp", "--shards", 4, "--slices", 16)
    person = [f"id-{number}" for number in range(64)]
    for site in c.sites:
        ids = enumerate(person + [f"{site}-{number}" for number in range(80)])
        put(
            c,
            site,
            "".join(
                f"{id},e1,{h},{70 + n % 30 + h},{int(n % 4 == 0)}\n" for n, id in ids for h in range(1, 9)
            ),
        )
    c.settle()
    c.ask("site-1", "/v1/links", {"links": [person]})
    path = f"/v1/erasures/{erase(c, 'site-1', person[0])[0]['id']}/certificate"
    c.settle()
    c.until("there is a certificate", lambda: c.call("site-2", path).status == 200)
    process, callers = c.running["site-1"], [c.connect("site-1") for _ in range(250)]
    for caller in callers:
        caller.connect()
    used_kib = int(Path(f"/proc/{process.pid}/status").read_text().partition("VmData:")[2].split()[0])
    cap = (used_kib << 10) + (250 << 20)
    resource.prlimit(process.pid, resource.RLIMIT_DATA, (cap, cap))
    c.signal(signal.SIGSTOP, "hub-1")
    for caller in callers:
        c.send(caller, "site-1", path)
    c.signal(signal.SIGCONT, "hub-1")
    statuses = set(ThreadPoolExecutor(250).map(status_of_reply, callers))
    need(process.poll() is None and statuses <= {200, 503}, f"BUG: the callers got {statuses}")
    return f"ok: {statuses}"


run(check)
