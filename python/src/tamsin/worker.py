"""Trains slices for a site: `python -m tamsin.worker my_learner.py`.

Everything comes in on standard input and goes out on standard output, and nothing is written to a disk.
The protocol is described in crates/worker/src/process.rs.
"""

import importlib
import inspect
import json
import os
import random
import select
import struct
import sys
import threading
import traceback
from pathlib import Path
from typing import Any, BinaryIO

from tamsin.fingerprint import fingerprint
from tamsin.learner import Learner
from tamsin.shard import Shard

PROTOCOL = 2
LENGTH = struct.Struct("<Q")

# Numerical libraries choose their order of summation by thread count and processor unless told otherwise.
REPRODUCIBLE = {
    "OMP_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "OPENBLAS_NUM_THREADS": "1",
    "MKL_CBWR": "AVX2,STRICT",
    "ATEN_CPU_CAPABILITY": "avx2",
    "CUBLAS_WORKSPACE_CONFIG": ":4096:8",
}


def main() -> None:
    if len(sys.argv) != 2:
        sys.exit("usage: python -m tamsin.worker my_learner.py")
    # Whatever the learner prints goes to standard error, where it cannot corrupt a reply.
    replies = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    os.environ.update(REPRODUCIBLE)
    sys.dont_write_bytecode = True
    threading.Thread(target=exit_on_hangup, daemon=True).start()

    file = Path(sys.argv[1]).resolve()
    identity: dict[str, Any] = {"name": file.stem, "fingerprint": fingerprint(file)}
    kind = load(file)
    identity |= {"shared": kind.shared, "monotone": kind.monotone}
    identity |= {"layout": {"shards": kind.shards, "slices": kind.slices}}
    trainer = Trainer(kind)
    send(replies, {"protocol": PROTOCOL, "identity": identity})
    while answer(trainer, file, replies):
        pass


def exit_on_hangup() -> None:
    """Ends the worker, even in the middle of a slice, once the site has died or no longer wants that slice."""
    watcher = select.poll()
    watcher.register(sys.stdin, select.POLLHUP)
    watcher.poll()
    os._exit(0)


def answer(trainer: "Trainer", file: Path, replies: BinaryIO) -> bool:
    """Carries out one request, if the site is still there. A worker holds no model between two."""
    if (message := receive(sys.stdin.buffer)) is None:
        return False
    request, state, arrow = message
    match request["do"]:
        case "read":
            trainer.shard.append(arrow)
        case "forget":
            trainer.shard = Shard(trainer.kind.monotone)
        case _:
            try:
                trained = trainer.train(request, state, arrow)
            except Exception as error:
                send(replies, {"failure": describe(error, file, in_full=request["rehearsal"])})
            else:
                send(replies, {}, *trained)
    return True


def load(file: Path) -> type[Learner]:
    """The one learner that `file` defines."""
    sys.path.insert(0, str(file.parent))
    module = importlib.import_module(file.stem)
    found: list[type[Learner]] = [
        kind
        for _, kind in inspect.getmembers(module, inspect.isclass)
        if issubclass(kind, Learner) and kind.__module__ == module.__name__
    ]
    if len(found) != 1:
        sys.exit(f"{file.name} must define exactly one subclass of tamsin.Learner, not {len(found)}")
    return found[0]


class Trainer:
    """Trains. At a site each step gets a new learner, so nothing passes from shard to shard."""

    def __init__(self, kind: type[Learner]) -> None:
        self.kind = kind
        self.shard = Shard(kind.monotone)
        self.rehearsed: Learner | None = None

    def train(self, request: dict[str, Any], state: bytes, arrow: bytes) -> tuple[bytes, bytes]:
        shard = Shard(self.kind.monotone).append(arrow) if request["do"] == "sample" else self.shard
        if request["origin"] == "memory" and self.rehearsed is not None:
            learner = self.rehearsed
        else:
            learner = self.kind(shard.inputs, request["start_seed"])
        if request["origin"] == "state":
            learner.restore(state)
        if request["rehearsal"]:
            self.rehearsed = learner
            scramble_generators()
        learner.train(shard.newest(request["slice"], request["slices"]), request["seed"])
        return learner.save(), learner.export()


def scramble_generators() -> None:
    """Makes sure that a learner which relies on a generator that it did not seed shows it."""
    import numpy

    random.seed()
    numpy.random.seed()
    if torch := sys.modules.get("torch"):
        torch.seed()


def describe(error: Exception, file: Path, *, in_full: bool) -> str:
    """The kind and place of an error. Its message may quote a record, so only a rehearsal shows that."""
    if in_full:
        traceback.print_exception(error)
    frames = traceback.extract_tb(error.__traceback__)
    place = ([frame for frame in frames if Path(frame.filename).is_relative_to(file.parent)] or frames)[-1]
    return f"{type(error).__name__} at {Path(place.filename).name}:{place.lineno}"


def send(stream: BinaryIO, header: dict[str, Any], state: bytes = b"", payload: bytes = b"") -> None:
    fields = (json.dumps(header).encode(), state, payload)
    stream.write(b"".join(LENGTH.pack(len(field)) + field for field in fields))
    stream.flush()


def receive(stream: BinaryIO) -> tuple[dict[str, Any], bytes, bytes] | None:
    """The next request, or None once the site has gone."""
    try:
        header, state, payload = [stream.read(*LENGTH.unpack(stream.read(LENGTH.size))) for _ in range(3)]
    except struct.error:
        return None
    return json.loads(header), state, payload


if __name__ == "__main__":
    main()
