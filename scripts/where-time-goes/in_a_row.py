"""Prints where the time of storms in a row went, from what sample.py saw on each machine.

    python scripts/where-time-goes/in_a_row.py storms.jsonl samples.gz ...

Each line of storms.jsonl is a list that site-1 took, with its `number`, and the Unix times at which the client
`began`, had it `accepted` and saw it `complete`. Single erasures may run beside the storms, so a storm's
messages are told from theirs by size. One hub must lead throughout.
The first table has every storm. Those of report.py follow for the slowest.
"""

import argparse
import json
from pathlib import Path

from report import ASKER, LONG_BYTES, Node, Times, print_node, print_phases, print_roles, rank, read


def phases(nodes: dict[str, Node], storm: dict) -> list[tuple[str, Times]]:
    """When each machine finished each phase."""
    sites = [name for name in nodes if name.startswith("site")]
    seconds = storm["complete"] - storm["began"]
    writes = sorted(
        ((name, e) for name in nodes for e in nodes[name].find("writing")), key=lambda w: w[1]["at"]
    )
    erasing = [(hub, write) for hub, write in writes if '"Erase"' in write["events"]]
    leader, entry = max(erasing, key=lambda pair: pair[1]["bytes"])

    def first(names: list[str], message: str, kind: str | None, log_index: int) -> Times:
        found = {name: nodes[name].find(message, kind, log_index) for name in names}
        return {name: events[0]["at"] for name, events in found.items() if events}

    def longest(names: list[str], message: str, kind: str) -> Times:
        found = {name: nodes[name].find(message, kind) for name in names}
        return {name: max(events, key=lambda e: e["bytes"])["at"] for name, events in found.items() if events}

    def last_long(kind: str) -> Times:
        times = [e["at"] for e in nodes[ASKER].find("sent", kind) if e["bytes"] > LONG_BYTES]
        return {ASKER: times[-1]} if times else {}

    def next_entry(event: str, after: float) -> int:
        later = (write for _, write in writes if write["at"] > after and f'"{event}"' in write["events"])
        return next(later)["log_index"]

    offered = first(sites, "sent", "Offer", entry["log_index"])
    heard = nodes[leader].find("received", "Offer", entry["log_index"])[len(offered) - 1]["at"]
    # A single erasure may raise the watermark earlier, but only this version is rid of the whole storm.
    version = next_entry("Publish", max(heard, *offered.values()))
    signed = first(sites, "sent", "Cosign", version)
    fence = next_entry("Fence", max(signed.values()))
    steps = [
        ("the call is sent", longest([ASKER], "sent", "Call.Erase")),
        ("the leader has it", longest([leader], "received", "Call.Erase")),
        ("its entry is built", {leader: entry["at"]}),
        ("its entry is written", first([leader], "written", None, entry["log_index"])),
        ("holders have their orders", first(sites, "received", "Erase", entry["log_index"])),
        ("holders have offered a base", offered),
        ("holders have attested", longest(sites, "sent", "Attest")),
        ("sites have signed", signed),
        ("the fence is written", first([leader], "written", None, fence)),
        ("the asker hears that it is accepted", longest([ASKER], "received", "Reply.Accepted")),
        ("its deposit's last long piece is sent", last_long("Call.Deposit")),
        ("the client has its 202", {ASKER: storm["accepted"] - storm["began"]}),
        ("the client has heard", {ASKER: seconds}),
    ]
    return [(label, done) for label, done in steps if done]


def print_storms(storms: dict[int, list[tuple[str, Times]]]) -> None:
    print("| storm: median, last |", " | ".join(map(str, storms)), "|")
    print("|---" * (len(storms) + 1) + "|")
    for label in dict.fromkeys(label for steps in storms.values() for label, _ in steps):
        cells = []
        for done in (dict(steps).get(label, {}) for steps in storms.values()):
            shares = (0.5, 1)[: len(done)]
            cells.append(", ".join(f"{rank(done.values(), share):.2f}" for share in shares))
        print(f"| {label} |", " | ".join(cells), "|")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("storms", type=Path)
    parser.add_argument("samples", type=Path, nargs="+")
    parser.add_argument("--storm", type=int, metavar="NUMBER", help="show this one in full, not the slowest")
    parser.add_argument("--site-mbit", type=float, default=50)
    parser.add_argument("--hub-mbit", type=float, default=1000)
    args = parser.parse_args()
    storms = {storm["number"]: storm for storm in map(json.loads, args.storms.read_text().splitlines())}
    seconds = {number: storm["complete"] - storm["began"] for number, storm in storms.items()}
    shown = max(seconds, key=seconds.__getitem__) if args.storm is None else args.storm

    def nodes_in(number: int) -> dict[str, Node]:
        return read(args.samples, storms[number]["began"], seconds[number])

    steps = {number: phases(nodes_in(number), storm) for number, storm in storms.items()}
    print_storms(steps)
    print(f"\nStorm {shown}:\n")
    nodes = nodes_in(shown)
    for name, node in nodes.items():
        node.lay_out_line(args.hub_mbit if name.startswith("hub") else args.site_mbit)
    (leader,) = dict(steps[shown])["its entry is built"]
    print_phases(nodes, steps[shown], leader)
    print_roles(nodes, leader, rank(dict(steps[shown])["sites have signed"].values(), 0.9))
    for name in (leader, ASKER):
        print_node(name, nodes[name])


if __name__ == "__main__":
    main()
