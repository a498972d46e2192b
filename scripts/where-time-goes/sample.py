"""Records what this machine's nodes do, until it is interrupted or terminated. It needs Linux and root.

    python scripts/where-time-goes/sample.py DIR samples.gz

It watches every `tamsin run` of a folder below DIR, and a hub's etcd member with it. Many times a second it notes
how many of their threads are runnable or wait for a disk, their processor time, and a hub's bytes on the network.
At the end it adds the timeline that they have logged meanwhile. Start the nodes with

    TAMSIN_LOG=warn,tamsin=info,tamsin::timeline=trace TAMSIN_LOG_FORMAT=json

On several machines, run it with --tell-time on the benchmark's, and with --clock on the others.
"""

import argparse
import contextlib
import gzip
import json
import os
import signal
import socket
import struct
import threading
import time
from datetime import datetime
from pathlib import Path
from typing import BinaryIO

SEARCH_EVERY_S = 0.5
ENDINGS = (signal.SIGINT, signal.SIGTERM)


def tell_time(port: int) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("", port))
        while True:
            _, asker = server.recvfrom(8)
            server.sendto(struct.pack("d", time.time()), asker)


def clock_offset(address: str) -> tuple[float, float]:
    """The quickest round trip to that clock, and how far it was then ahead of ours."""
    host, port = address.rsplit(":", 1)
    trips = []
    while len(trips) < 40:
        with socket.socket(type=socket.SOCK_DGRAM) as link, contextlib.suppress(TimeoutError):
            link.settimeout(0.5)
            sent = time.time()
            link.sendto(bytes(8), (host, int(port)))
            (theirs,) = struct.unpack("d", link.recv(8))
            trip = time.time() - sent
            trips.append((trip, theirs - sent - trip / 2))
    return min(trips)


def find_nodes(folder: Path) -> dict[int, str]:
    nodes = {}
    for pid in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, ValueError):
            program, command, home, *_ = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            if command == "run" and Path(program).name == "tamsin" and Path(home).is_relative_to(folder):
                nodes[int(pid)] = Path(home).name
    return nodes


def stolen_s() -> float:
    """How long this virtual machine's cores have waited for their host's."""
    with open("/proc/stat") as stat:
        return int(stat.readline().split()[8]) / os.sysconf("SC_CLK_TCK")


class Node:
    def __init__(self, pid: int, name: str, device: str) -> None:
        self.pid, self.name, self.device = pid, name, device
        self.family = [pid]
        self.stats: dict[str, int] = {}

    def find_children(self) -> None:
        if self.name.startswith("hub") and len(self.family) == 1:
            for stat in Path("/proc").glob("[0-9]*/stat"):
                with contextlib.suppress(OSError):
                    if int(stat.read_text().rpartition(") ")[2].split()[1]) == self.pid:
                        self.family.append(int(stat.parent.name))

    def threads(self) -> list[tuple[bytes, bytes]]:
        """The name and state of each."""
        found, stats = [], {}
        for pid in self.family:
            for thread in os.listdir(f"/proc/{pid}/task"):
                with contextlib.suppress(OSError):
                    file = self.stats.pop(thread, 0) or os.open(f"/proc/{pid}/task/{thread}/stat", 0)
                    stats[thread] = file
                    name, _, rest = os.pread(file, 64, 0).rpartition(b") ")
                    found.append((name.partition(b"(")[2], rest[:1]))
        for ended in self.stats.values():
            os.close(ended)
        self.stats = stats
        return found

    def traffic(self) -> list[int]:
        if self.name.startswith("hub"):
            for line in Path(f"/proc/{self.pid}/net/dev").read_text().splitlines():
                device, _, counts = line.partition(":")
                if device.strip() == self.device:
                    return [int(count) for count in counts.split()[0:9:8]]
        return [0, 0]

    def sample(self) -> list[float]:
        threads = self.threads()
        states = [state for _, state in threads]
        is_driving = (b"driver", b"R") in threads or (b"driver", b"D") in threads
        # This is how Linux numbers the clock of a process's processor time.
        cpu_s = sum(time.clock_gettime((~pid << 3) | 2) for pid in self.family)
        return [states.count(b"R"), states.count(b"D"), int(is_driving), round(cpu_s, 4), *self.traffic()]


def watch(args: argparse.Namespace, logs: dict[str, BinaryIO]) -> list[list]:
    nodes: dict[int, Node] = {}
    samples, searched_at = [], 0.0
    while not signal.sigtimedwait(ENDINGS, args.every - time.time() % args.every):
        if time.time() > searched_at + SEARCH_EVERY_S:
            for pid, name in find_nodes(args.folder).items():
                with contextlib.suppress(OSError):
                    nodes.setdefault(pid, Node(pid, name, args.device)).find_children()
                    if name not in logs:
                        logs[name] = Path(f"/proc/{pid}/fd/2").open("rb")  # noqa: SIM115
                        logs[name].seek(0, os.SEEK_END)
            searched_at = time.time()
        stolen = stolen_s()
        for node in list(nodes.values()):
            try:
                samples.append([time.time(), node.name, *node.sample(), stolen])
            except OSError:
                del nodes[node.pid]
    return samples


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("output", type=Path)
    parser.add_argument("--every", type=float, default=0.02, help="seconds between samples")
    parser.add_argument("--device", default="nodes", help="a hub's network device")
    parser.add_argument("--tell-time", type=int, metavar="PORT")
    parser.add_argument("--clock", metavar="HOST:PORT")
    args = parser.parse_args()
    logs: dict[str, BinaryIO] = {}
    signal.pthread_sigmask(signal.SIG_BLOCK, ENDINGS)
    if args.tell_time:
        threading.Thread(target=tell_time, args=[args.tell_time], daemon=True).start()
    trip, offset = clock_offset(args.clock) if args.clock else (0, 0)
    # Otherwise it would miss the busiest moments.
    os.nice(-10)
    rows = watch(args, logs)
    for name, log in logs.items():
        for line in log.read().splitlines():
            with contextlib.suppress(ValueError, KeyError):
                event = json.loads(line)
                if event.pop("target") == "tamsin::timeline" and event.pop("level"):
                    rows.append([datetime.fromisoformat(event.pop("timestamp")).timestamp(), name, event])
    with gzip.open(args.output, "wt", compresslevel=6) as output:
        print(json.dumps({"machine": socket.gethostname(), "clock_within_s": trip / 2}), file=output)
        for at, *rest in rows:
            print(json.dumps([round(at + offset, 4), *rest], separators=(",", ":")), file=output)


if __name__ == "__main__":
    main()
