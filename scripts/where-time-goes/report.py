"""Prints where a storm's time went, from the benchmark's report and what sample.py saw on each machine.

    python scripts/where-time-goes/report.py result.json samples.gz ...

A machine computes while a thread of its node is runnable, and is on disk while one sleeps uninterruptibly. It
sends for as long as its bytes, in either direction, take at the rate of its line. Those can overlap. It waits when
it does none of them. A phase's shares count each machine from its last phase until it is done, or 90% are.
"""

import argparse
import bisect
import gzip
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from statistics import median

ASKER = "site-1"
#: What is logged this soon after the client's wait still belongs to the storm.
AFTERMATH_S = 0.5
LONG_BYTES = 20_000
#: A hub sends these by the hundred.
ROUND = ("Version", "Covers", "Pieces", "Page", "Erase", "Attest")
SHARES = ["computing", "sending", "disk", "waiting"]

Times = dict[str, float]


@dataclass
class Node:
    machine: str
    samples: list[list[float]] = field(default_factory=list)
    events: list[dict] = field(default_factory=list)
    #: For each direction, the spans in which its line was busy.
    line: list[list[tuple[float, float]]] = field(default_factory=list)

    def find(self, message: str, kind: str | None = None, log_index: int = 0) -> list[dict]:
        return [
            event
            for event in self.events
            if (event["message"], event.get("kind")) == (message, kind)
            and event.get("log_index", 0) >= log_index
        ]

    def lay_out_line(self, mbit: float) -> None:
        """A hub's bytes are its device's, so they include the ledger's. A site's are its messages."""
        self.line = []
        for column, message in [(5, "received"), (6, "sent")]:
            moved = [
                (a[0], b[column] - a[column]) for a, b in pairwise(self.samples) if b[column] > a[column]
            ]
            logged = [(event["at"], event["bytes"]) for event in self.events if event["message"] == message]
            # A message is logged before it is sent, and after it is received.
            sign = -1 if message == "received" and not moved else 1
            spans, free = [], -math.inf
            for at, size in sorted((sign * at, size) for at, size in moved or logged):
                start = max(free, at)
                free = start + size * 8 / mbit / 1e6
                spans.append((start, free) if sign == 1 else (-free, -start))
            self.line.append(sorted(spans))

    def spend(self, start: float, end: float) -> Counter:
        """The seconds that it spent in each way."""
        spent: Counter = Counter()
        for before, (at, runnable, on_disk, driving, cpu_s, _, _, stolen_s) in pairwise(self.samples):
            first, last = max(start, before[0]), min(end, at)
            if last <= first or cpu_s < before[4]:
                continue
            span, sending = last - first, max(overlap(spans, first, last) for spans in self.line)
            spent.update(
                all=span,
                computing=span * bool(runnable),
                sending=sending,
                disk=span * bool(on_disk),
                waiting=0 if runnable or on_disk else span - sending,
                driver=span * driving,
                runnable=span * runnable,
                stolen=(stolen_s - before[7]) * span / (at - before[0]),
                cores=(cpu_s - before[4]) * span / (at - before[0]),
            )
        return spent


def overlap(spans: list[tuple[float, float]], start: float, end: float) -> float:
    near = spans[max(0, bisect.bisect(spans, (start,)) - 1) : bisect.bisect(spans, (end,))]
    return sum(max(0, min(end, b) - max(start, a)) for a, b in near)


def read(paths: list[Path], began: float, seconds: float) -> dict[str, Node]:
    nodes: dict[str, Node] = {}
    for path in paths:
        with gzip.open(path, "rt") as lines:
            machine = json.loads(next(lines))["machine"]
            for at, name, *rest in map(json.loads, lines):
                if -0.1 <= (at := at - began) <= seconds + AFTERMATH_S:
                    node = nodes.setdefault(name, Node(machine))
                    if len(rest) > 1:
                        node.samples.append([at, *rest])
                    elif at >= 0:
                        node.events.append({"at": at, **rest[0]})
    return nodes


def rank(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def phases(nodes: dict[str, Node], outcome: dict) -> list[tuple[str, Times]]:
    """When each machine finished each phase."""
    sites = [name for name in nodes if name.startswith("site")]
    writes = sorted(
        (e["at"], name, e["events"], e["log_index"]) for name in nodes for e in nodes[name].find("writing")
    )

    def each(names: list[str], which: int, *wanted: str | int | None) -> Times:
        return {name: found[which]["at"] for name in names if (found := nodes[name].find(*wanted))}

    def entry(label: str, event: str, which: int) -> list[tuple[str, Times]]:
        at, hub, _, log_index = [write for write in writes if f'"{event}"' in write[2]][which]
        return [
            (f"{label} is built", {hub: at}),
            (f"{label} is written", each([hub], 0, "written", None, log_index)),
        ]

    erased_at = [log_index for *_, events, log_index in writes if '"Erase"' in events][-1]
    watermark = max(event["log_index"] for name in sites for event in nodes[name].find("sent", "Cosign"))
    long_pages = {
        name: page["at"]
        for name in sites
        for page in nodes[name].find("received", "Page")
        if page["bytes"] > LONG_BYTES
    }
    return [
        ("the call is sent", each([ASKER], 0, "sent", "Call.Erase")),
        ("the leader has it", each([writes[0][1]], 0, "received", "Call.Erase")),
        *entry("its entry", "Erase", -1),
        ("holders have their orders", each(sites, 0, "received", "Erase", erased_at)),
        ("holders have offered a base", each(sites, 0, "sent", "Offer", erased_at)),
        ("sites have the version", each(sites, 0, "installing", None, watermark)),
        ("sites have signed", each(sites, 0, "sent", "Cosign", watermark)),
        *entry("the fence", "Fence", -1),
        ("holders have attested", each(sites, -1, "sent", "Attest")),
        *entry("the last attestation's entry", "Attest", -1),
        ("keepers have their last long page", long_pages),
        ("the client has heard", {ASKER: outcome["wait_ms"]["max"] / 1000}),
    ]


def percents(spent: Counter, ways: list[str]) -> str:
    return " | ".join(f"{100 * spent[way] / (spent['all'] or 1):.0f}" for way in ways)


def print_phases(nodes: dict[str, Node], steps: list[tuple[str, Times]], leader: str) -> None:
    print("| phase | machines | 50% | 90% | last |", " | ".join(SHARES), "| leader's thread | its line |")
    print("|---" * 11 + "|")
    before: Times = {ASKER: 0}
    tails, since = [], 0.0
    for label, done in (step for step in steps if step[1]):
        most = rank(done.values(), 0.9)
        # A phase that has run beside others counts from the machine's orders.
        orders = dict(steps)["holders have their orders"]
        starts = {name: before.get(name, since) if since <= most else orders.get(name, 0) for name in done}
        spent = sum((nodes[name].spend(starts[name], min(done[name], most)) for name in done), Counter())
        times = " | ".join(f"{rank(done.values(), share):.2f}" for share in (0.5, 0.9, 1))
        of_leader = percents(nodes[leader].spend(since, most), ["driver", "sending"])
        print(f"| {label} | {len(done)} | {times} | {percents(spent, SHARES)} | {of_leader} |")
        if len(done) >= 10:
            tails.append((label, starts, done))
        if since <= most:
            before, since = done, most
    print(
        "\n| phase | who | began | ended | orders, kB | core-ms | runnable, ms | on disk, ms | stolen, ms | machines |"
    )
    print("|---" * 10 + "|")
    for label, starts, done in tails:
        order = sorted(done, key=done.__getitem__)
        for who, names in [
            ("all", order),
            ("last tenth", order[-len(order) // 10 :]),
            (order[-1], order[-1:]),
        ]:
            spent = [nodes[name].spend(starts[name], done[name]) for name in names]
            orders = median(sum(e["bytes"] for e in nodes[name].find("received", "Erase")) for name in names)
            work = " | ".join(
                f"{1000 * median(s[way] for s in spent):.0f}"
                for way in ("cores", "runnable", "disk", "stolen")
            )
            times = " | ".join(f"{median(at[name] for name in names):.2f}" for at in (starts, done))
            machines = len({nodes[name].machine for name in names})
            print(f"| {label} | {who} | {times} | {orders / 1000:.1f} | {work} | {machines} |")


def print_roles(nodes: dict[str, Node], leader: str, until: float) -> None:
    roles = defaultdict(list)
    for name, node in nodes.items():
        role = (
            "keepers"
            if node.find("sent", "Kept")
            else "other hubs"
            if name.startswith("hub")
            else "other sites"
        )
        roles[{leader: "the leader", ASKER: "the asker"}.get(name, role)].append(node)
    print(
        f"\n| until {until:.2f} s | machines |",
        " | ".join(SHARES),
        "| driver's thread | cores | stolen | MB sent |",
    )
    print("|---" * 10 + "|")
    for role, group in sorted(roles.items()):
        spent = sum((node.spend(0, until) for node in group), Counter())
        sent = sum(event["bytes"] for node in group for event in node.events if event["message"] == "sent")
        cores = " | ".join(f"{spent[way] / (spent['all'] or 1):.2f}" for way in ("cores", "stolen"))
        rest = f"{cores} | {sent / len(group) / 1e6:.2f}"
        print(f"| {role} | {len(group)} | {percents(spent, [*SHARES, 'driver'])} | {rest} |")


def print_node(name: str, node: Node) -> None:
    """Its entries, its long steps and its long messages, and then its totals by kind."""
    print(f"\n{name}:\n")
    totals: dict[str, Counter] = defaultdict(Counter)
    for event in node.events:
        size, seconds = event.get("bytes", 0), event.get("seconds", 0)
        totals[event["message"]][event.get("kind")] += size / 1e6 + seconds
        is_message = event["message"] in ("sent", "received")
        is_round = is_message and name.startswith("hub") and event["kind"] in ROUND
        if not is_round and (size > LONG_BYTES or seconds > 0.02):
            print(
                f"    {event['at']:.3f}",
                *(f"{v:.3f}" if isinstance(v, float) else v for v in list(event.values())[1:]),
            )
    for message, unit in [("sent", "MB"), ("received", "MB"), ("step", "s")]:
        print(
            f"    {message}, {unit}:",
            ", ".join(f"{kind} {n:.2f}" for kind, n in totals[message].most_common(7)),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("report", type=Path)
    parser.add_argument("samples", type=Path, nargs="+")
    parser.add_argument("--scenario", default="storm")
    parser.add_argument("--site-mbit", type=float, default=50)
    parser.add_argument("--hub-mbit", type=float, default=1000)
    parser.add_argument("--show", action="append", default=[], metavar="NODE", help="list what it did")
    args = parser.parse_args()
    outcome = json.loads(args.report.read_text())["scenarios"][args.scenario]
    nodes = read(args.samples, outcome["began_unix_s"], outcome["seconds"])
    for name, node in nodes.items():
        node.lay_out_line(args.hub_mbit if name.startswith("hub") else args.site_mbit)
    steps = phases(nodes, outcome)
    (leader,) = dict(steps)["the fence is built"]
    waits = ", ".join(
        f"{key} {outcome[key]['max']:.0f}" for key in ("acknowledged_ms", "fenced_ms", "wait_ms")
    )
    print(f"{waits}; {outcome['predictions']['refused']} predictions refused\n")
    print_phases(nodes, steps, leader)
    print_roles(nodes, leader, rank(dict(steps)["sites have signed"].values(), 0.9))
    for name in [leader, *args.show]:
        print_node(name, nodes[name])


if __name__ == "__main__":
    main()
