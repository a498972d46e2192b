"""Trains slices for a site: `python -m tamsin.worker my_learner.py`.

With `--place`, which only a site adds, it has workers placed on a Ray cluster instead.
Everything comes in on standard input and goes out on standard output, and nothing can be written to a disk.
The protocol is described in crates/worker/src/process.rs.
"""

import importlib
import inspect
import os
import random
import select
import sys
import threading
import traceback
from pathlib import Path
from typing import Any, BinaryIO

from tamsin import machine
from tamsin.confinement import confine
from tamsin.export import (
    InexactExport,
    blaming_records,
    collecting_inexactness,
    export,
    failed_part,
    follows_failed_import,
    is_fault_of_machine,
    is_typical_of_records,
    withheld,
)
from tamsin.fingerprint import pinning
from tamsin.learner import Learner, Slice
from tamsin.libraries import import_ahead
from tamsin.shard import Shard
from tamsin.supervisor import RUN_IS_OVER, fork_trainers, pulsing
from tamsin.wire import Replies, receive

PROTOCOL = 6

# Begins the state of a shard whose `train` has raised. The reason follows, and its later slices give the same.
NO_STATE = b"\0tamsin: no state\0"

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
    if len(sys.argv) < 2 or sys.argv[2:] not in ([], ["--place"]):
        sys.exit("usage: python -m tamsin.worker my_learner.py")
    # Whatever the learner prints goes to standard error, where it cannot corrupt a reply.
    output = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    os.environ.update(REPRODUCIBLE)
    # OpenMP's threads would otherwise spin for milliseconds while they wait, and keep a busy machine's cores from
    # the thread that they wait for.
    os.environ.setdefault("GOMP_SPINCOUNT", "2000")
    sys.dont_write_bytecode = True

    file = Path(sys.argv[1]).resolve()
    if sys.argv[2:]:
        from tamsin.placer import place_workers

        threading.Thread(target=exit_on_hangup, daemon=True).start()
        return place_workers(file, load(file), output)

    machine.keep_memory_private()
    replies = Replies(output)
    with pulsing(replies):
        import_ahead(file)
    confine(fork_trainers(replies))
    # A program that the learner starts must not hold the site's connection open, or read from it.
    # Nothing is read ahead, so that the supervisor sees a `forget` that comes in the middle of a step.
    requests = os.fdopen(os.dup(0), "rb", buffering=0)
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    keep_from_forks([requests.fileno(), output.fileno()])
    with pinning(file) as fingerprint:
        kind = load(file)
    identity: dict[str, Any] = {"name": file.stem, "fingerprint": fingerprint}
    use_threads(kind.threads)
    identity |= {"shared": kind.shared, "monotone": kind.monotone}
    identity |= {"layout": {"shards": kind.shards, "slices": kind.slices}}
    processor, gpu = machine.processor(), kind.gpu() if kind.gpus else None
    hardware = f"{gpu} with {processor}" if gpu else processor
    trainer = Trainer(kind, "cuda" if gpu else "cpu")
    greeting = {"protocol": PROTOCOL, "identity": identity, "hardware": hardware, "processor": processor}
    replies.send(greeting | {"ends": [machine.name_of(end.fileno()) for end in (requests, output)]})
    while answer(trainer, file, requests, replies):
        pass


def keep_from_forks(descriptors: list[int]) -> None:
    """A forked copy that held the connection open would keep the site from noticing that the worker has died."""

    def let_go() -> None:
        nothing = os.open(os.devnull, os.O_RDWR)
        # The list is emptied, since the copy may use these numbers for other files before it forks in turn.
        while descriptors:
            os.dup2(nothing, descriptors.pop(), inheritable=False)
        os.close(nothing)

    os.register_at_fork(after_in_child=let_go)


def use_threads(threads: object) -> None:
    """Applies to the libraries that the learner's file has imported. Any others keep to one thread.

    A learner written for 6881317d may use the name for a setting of its own, so what is no count means one thread.
    """
    if not isinstance(threads, int) or threads <= 1:
        return
    from threadpoolctl import threadpool_limits

    threadpool_limits(threads)
    if torch := sys.modules.get("torch"):
        torch.set_num_threads(threads)


def exit_on_hangup() -> None:
    """Ends the placer, even while it waits for Ray, once the site has died or no longer wants it."""
    watcher = select.poll()
    watcher.register(sys.stdin, select.POLLHUP)
    watcher.poll()
    os._exit(0)


def answer(trainer: "Trainer", file: Path, requests: BinaryIO, replies: Replies) -> bool:
    """Carries out one request, if the site is still there. A worker holds no model between two."""
    if (message := receive(requests)) is None:
        return False
    request, state, arrow = message
    match request["do"]:
        case "read":
            trainer.shard.append(arrow)
        case "rewind":
            trainer.shard = Shard(trainer.kind.monotone)
        case "forget":
            os._exit(RUN_IS_OVER)
        case _:
            replies.owe()
            try:
                trained = trainer.train(request, state, arrow)
            except Exception as error:
                replies.send({"failure": describe(error, file, in_full=request["rehearsal"])})
            else:
                replies.send({}, *trained)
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
    # Sites hide the inputs that have a direction from every shared member, so it must train without them.
    found[0].monotone = found[0].monotone and not found[0].shared
    return found[0]


class Trainer:
    """Trains. At a site each step gets a new learner, so nothing passes from shard to shard."""

    def __init__(self, kind: type[Learner], device: str) -> None:
        self.kind = kind
        self.device = device
        self.shard = Shard(kind.monotone)
        self.rehearsed: Learner | None = None

    def train(self, request: dict[str, Any], state: bytes, arrow: bytearray) -> tuple[bytes, bytes]:
        if state.startswith(NO_STATE):
            return state, withheld(state.removeprefix(NO_STATE).decode())
        shard = Shard(self.kind.monotone).append(arrow) if request["do"] == "sample" else self.shard
        self.kind.device = "cpu" if request["on_processor"] else self.device
        if not request["rehearsal"]:
            seed_generators(request["start_seed"] ^ request["seed"])
        if request["origin"] == "memory" and self.rehearsed is not None:
            learner = self.rehearsed
        else:
            learner = self.kind(shard.inputs, request["start_seed"])
        saved, method = None, "`restore`"
        try:
            if request["origin"] == "state":
                learner.restore(state)
            if request["rehearsal"]:
                self.rehearsed = learner
                seed_generators(None)
            method = "`train`"
            # An export that `train` makes may be the one that `export` returns.
            with collecting_inexactness() as reasons:
                take_step(learner, shard.newest(request["slice"], request["slices"]), request["seed"])
                saved = learner.save()
                with blaming_records("the export"):
                    exported = export(learner, shard.probe)
        except Exception as error:
            if (
                request["rehearsal"]
                or request["do"] == "sample"
                or not self.is_fault_of_records(error, request)
            ):
                raise
            part = failed_part(error)
            # The error's own text may quote a record.
            reason = f"{part or method} raises {type(error).__name__} on this shard's records"
            if saved is None:
                # A scikit-learn learner fits afresh at each step, so its next slice may give a model.
                saved = b"" if part and is_stateless(learner) else NO_STATE + reason.encode()
            return saved, withheld(reason)
        return saved, unless_inexact(exported, reasons, request)

    def is_fault_of_records(self, error: Exception, request: dict[str, Any]) -> bool:
        """Whether the shard's records allow no model. The site also has the step taken twice before it agrees.

        A learner's own code can fail for any reason. So it must show that it trains on more rows than the shard
        has, which a shortage or an outage would not let it do. It gets to the failed slice as a shard does,
        by way of the saved state of each earlier one.
        """
        if is_fault_of_machine(error):
            return False
        if failed_part(error) and is_typical_of_records(error) and not follows_failed_import(error):
            return True
        try:
            state = None
            with collecting_inexactness():
                for number in range(request["slice"] + 1):
                    learner = self.kind(self.shard.inputs, request["start_seed"])
                    if state is not None:
                        learner.restore(state)
                    # The state that is restored last must be of as many rows as the real one.
                    full_slices = max(0, number + 1 - max(0, request["slice"] - 1))
                    data = self.shard.made_up(number, request["slices"], full_slices=full_slices)
                    take_step(learner, data, request["seed"])
                    state = learner.save()
                export(learner, self.shard.probe)
        except Exception:
            return False
        return True


def is_stateless(learner: Learner) -> bool:
    adapter = sys.modules.get("tamsin.sklearn")
    return adapter is not None and type(learner).save is adapter.SklearnLearner.save


def take_step(learner: Learner, data: Slice, seed: int) -> None:
    if adapter := sys.modules.get("tamsin.sklearn"):
        adapter.seed_step(learner, seed)
    learner.train(data, seed)


def seed_generators(seed: int | None) -> None:
    """Seeds the libraries' global generators, or with None scrambles them.

    A rehearsal scrambles them, so that a learner which relies on them shows it. A site seeds them, since a
    learner may draw on them only for larger slices than any rehearsal has.
    """
    import numpy

    random.seed(seed)
    numpy.random.seed(seed)
    if torch := sys.modules.get("torch"):
        torch.manual_seed(random.getrandbits(63))


def unless_inexact(exported: bytes, reasons: list[str], request: dict[str, Any]) -> bytes:
    """An inexact export fails a rehearsal. At a site it is withheld, so that the shard's erasures complete.

    The sample's model is never served, and model specs pin its bytes, so it is exported in any case.
    """
    if not reasons or request["do"] == "sample":
        return exported
    if request["rehearsal"]:
        raise InexactExport(reasons[0])
    return withheld(reasons[0])


def describe(error: Exception, file: Path, *, in_full: bool) -> str:
    """The kind and place of an error. Its message may quote a record, so only a rehearsal shows that."""
    if in_full:
        traceback.print_exception(error)
    frames = traceback.extract_tb(error.__traceback__)
    place = ([frame for frame in frames if Path(frame.filename).is_relative_to(file.parent)] or frames)[-1]
    kind_and_place = f"{type(error).__name__} at {Path(place.filename).name}:{place.lineno}"
    if not in_full:
        return kind_and_place
    if isinstance(error, PermissionError):
        return f"{kind_and_place}: a worker can write only in its temporary folder, and was refused {error}"
    return f"{kind_and_place}: {error}"


if __name__ == "__main__":
    main()
