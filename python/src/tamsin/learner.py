"""What a model must offer to be trained by Tamsin."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, ClassVar

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import ArrayLike, NDArray


@dataclass(frozen=True)
class Slice:
    """What a step may draw on: its own slice, and before that all the earlier slices of its shard.

    They are whole stays, one row for each hour, in a fixed order. The step's own slice is never empty.
    """

    inputs: NDArray[np.float32]
    """Rows by inputs. Never NaN: 0 is normal or unknown, and the normal range is about -1 to 1."""
    labels: NDArray[np.float32]
    """1 where sepsis has begun or begins within six hours, else 0."""
    stays: NDArray[np.uint32]
    """Which stay each row belongs to, counted within the shard."""
    start: int
    """The first row of the step's own slice."""
    number: int
    """Which slice that is, counted from 0."""
    count: int
    """How many slices the shard has."""
    directions: Sequence[int]
    """For each input, 1 if risk must never fall as it rises, -1 if it must never rise, else 0."""

    def draw_rows(self, epochs: int, seed: int) -> NDArray[np.int64]:
        """Rows from all slices so far, as many as `epochs` passes over the step's own would take."""
        return _draw(len(self.labels), epochs * (len(self.labels) - self.start), seed)

    def draw_stays(self, epochs: int, seed: int) -> list[slice]:
        """The same for whole stays, each given as its range of rows."""
        import numpy as np

        starts = np.unique(self.stays, return_index=True)[1].tolist()
        stays = list(map(slice, starts, [*starts[1:], len(self.stays)]))
        new = sum(start >= self.start for start in starts)
        return [stays[index] for index in _draw(len(stays), epochs * new, seed)]


def _draw(population: int, count: int, seed: int) -> NDArray[np.int64]:
    """Shuffled passes over the population, of which the last may be cut short."""
    import numpy as np

    random = np.random.default_rng(seed)
    sizes = [min(population, count - drawn) for drawn in range(0, count, population)]
    return np.concatenate([random.choice(population, size, replace=False) for size in sizes])


class Learner(ABC):
    """One shard's model in training.

    Erasure is exact only if every method depends on nothing but its arguments and what `save` returns.
    `tamsin learner check` tests that.
    """

    # Off by default. Shared members bring every hospital what the others have learned; the gain over the same
    # members at home was not measured. It is off because only feed-forward networks can be checked before
    # another hospital runs them, and each adds to every prediction: a GRU from each of 80 shards would take
    # some 30 ms. Turn it on for a small network, if a hospital's own records are too few. See
    # journal/decisions/a-runtime-for-trees-and-sequences.md.
    shared: ClassVar[bool] = False
    """Whether every hospital serves this hospital's models. If not, they never leave it.

    Only feed-forward networks can be shared, and every prediction then runs those of all hospitals.
    """
    # Off by default. With it the learner is shown the inputs that have a direction, such as lactate; what
    # that gains a learner was not measured. It is off because most learners cannot promise that risk never
    # falls as such an input rises. Turn it on if yours is constrained to that, as boosted trees can be. See
    # journal/decisions/members-in-place-of-sums.md and journal/decisions/one-budget.md.
    monotone: ClassVar[bool] = False
    """Whether its models keep `Slice.directions`. If not, or if shared, the inputs that have one are always 0."""
    window: ClassVar[int | None] = None
    """The most hours that a sequence model reads for one prediction."""
    shards: ClassVar[int] = 4
    """How many shards suit it at each hospital, unless `--shards` says otherwise."""
    slices: ClassVar[int] = 4
    """How many slices suit it in each shard, unless `--slices` says otherwise."""

    threads: ClassVar[int] = 1
    """How many threads PyTorch, OpenMP and BLAS use for one shard.

    The bits may depend on it, so every hospital and every audit uses this many, however many cores it has.
    """
    cpus: ClassVar[float] = 1
    """How many processors a Ray cluster sets aside for each worker."""
    gpus: ClassVar[float] = 0
    """How much of a GPU each worker takes, at hospitals that have any. The others train on processors."""
    memory_gb: ClassVar[float] = 0
    """How much memory a Ray cluster sets aside for each worker."""
    device: ClassVar[str] = "cpu"
    """Where to train: "cpu" or "cuda". The worker sets it."""

    @classmethod
    def gpu(cls) -> str | None:
        """The kind of GPU that it would train on here, if any, with all else that decides the bits."""
        return None

    @abstractmethod
    def __init__(self, inputs: Sequence[str], seed: int) -> None:
        """Starts a model of the named inputs, such as "HR.last", taking all randomness from `seed`."""

    @abstractmethod
    def train(self, data: Slice, seed: int) -> None:
        """Takes the step for one slice, with all randomness from `seed`.

        Its work should be in proportion to that slice alone, or else slicing costs more than it saves.
        """

    @abstractmethod
    def save(self) -> bytes:
        """All state, the optimizer's included. Equal states must give equal bytes, which pickle's do not."""

    @abstractmethod
    def restore(self, state: bytes) -> None:
        """Takes up what `save` gave. Called on a new learner, whose seed must then no longer matter."""

    @abstractmethod
    def predict(self, inputs: NDArray[np.float32]) -> ArrayLike:
        """The trained model's own probability for each hour of one stay, which is no longer than `window`.

        Sites serve an export only if it gives the same, so this must not go through the export.
        """

    @abstractmethod
    def export(self) -> bytes:
        """An ONNX model from 1 by inputs to a probability, or from 1 by hours by inputs to one for each hour."""
