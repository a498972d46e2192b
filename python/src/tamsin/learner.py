"""What a model must offer to be trained by Tamsin."""

from __future__ import annotations

from abc import ABC, abstractmethod
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray


@dataclass(frozen=True)
class Slice:
    """Some whole stays, one row for each hour, in a fixed order. Never empty."""

    inputs: NDArray[np.float32]
    """Rows by inputs. Never NaN: 0 is normal or unknown, and the normal range is about -1 to 1."""
    labels: NDArray[np.float32]
    """1 where sepsis has begun or begins within six hours, else 0."""
    stays: NDArray[np.uint32]
    """Which stay each row belongs to, counted within this slice."""


class Learner(ABC):
    """One shard's model in training.

    Erasure is exact only if every method depends on nothing but its arguments and what `save` returns.
    `tamsin learner check` tests that.
    """

    @abstractmethod
    def __init__(self, inputs: Sequence[str], seed: int) -> None:
        """Starts a model of the named inputs, such as "HR.last", taking all randomness from `seed`."""

    @abstractmethod
    def train(self, data: Slice, seed: int) -> None:
        """Learns from one slice, taking all randomness from `seed`."""

    @abstractmethod
    def save(self) -> bytes:
        """All state, the optimizer's included. Equal states must give equal bytes, which pickle's do not."""

    @abstractmethod
    def restore(self, state: bytes) -> None:
        """Takes up what `save` gave. Called on a new learner, whose seed must then no longer matter."""

    @abstractmethod
    def export(self) -> bytes:
        """An ONNX model from one row of inputs to one probability."""
