"""The slices that a worker has been sent of one shard.

NumPy and Arrow are imported late, so that the worker can configure them first.
"""

import mmap
import os
from typing import Any, Self

from tamsin.learner import Slice

# Made-up stays outnumber a shard's own by this many, which is enough for a learner that needs some of each class.
SPARE_STAYS = 256
# Each made-up slice after the first has this many more.
STAYS_A_SLICE = 64
MADE_UP_HOURS_MIN = 16
# So many rows stay in the processor's cache while their hidden inputs are cleared.
ROWS_AT_ONCE = 512


class Column:
    """An array in memory that grows without being copied, and that no learner can change for good.

    A learner that scaled its inputs in place would otherwise find them scaled at the next slice, but not
    after resuming from a checkpoint, and its erasures would not be exact.
    """

    def __init__(self, dtype: str) -> None:
        self.dtype = dtype
        self.memory = open(os.memfd_create("slices"), "wb")

    def __del__(self) -> None:
        self.memory.close()

    def append(self, values: Any) -> None:
        self.memory.write(values)
        self.memory.flush()

    def view(self) -> Any:
        """All the values. Writing to them changes only this view."""
        import numpy

        return numpy.frombuffer(mmap.mmap(self.memory.fileno(), 0, access=mmap.ACCESS_COPY), self.dtype)


class Shard:
    def __init__(self, monotone: bool = False) -> None:
        # See crates/worker/src/directions.rs, which hides the same inputs when the model is served.
        self.shown = ["0", "1", "-1"] if monotone else ["0"]
        self.directions: list[int] = []
        self.hidden: list[bool] = []
        self.inputs: list[str] = []
        self.probe: Any = None
        self.columns = Column("float32"), Column("float32"), Column("uint32")
        self.stays = 0
        self.rows = 0
        self.start = 0

    def append(self, arrow: bytearray) -> Self:
        import numpy
        import pyarrow.ipc

        batch = pyarrow.ipc.open_stream(arrow).read_next_batch()
        self.inputs = batch.schema.metadata[b"names"].decode().split("\n")
        codes = batch.schema.metadata[b"directions"].decode().split("\n")
        self.directions = [int(code) if code in self.shown else 0 for code in codes]
        inputs = batch["inputs"].values.to_numpy().reshape(-1, len(codes))
        probe = batch.schema.metadata[b"probe"].split()
        self.probe = numpy.array(probe, numpy.float32).reshape(-1, len(codes))
        self.hidden = [code not in self.shown for code in codes]
        self.probe[:, self.hidden] = 0
        for first in range(0, len(inputs), ROWS_AT_ONCE):
            rows = inputs[first : first + ROWS_AT_ONCE].copy()
            rows[:, self.hidden] = 0
            self.columns[0].append(rows)
        stays = batch["stay"].to_numpy() + self.stays
        for column, array in zip(self.columns[1:], (batch["label"].to_numpy(), stays), strict=True):
            column.append(array.astype(column.dtype, copy=False))
        self.stays = int(stays[-1]) + 1
        self.start, self.rows = self.rows, self.rows + len(batch)
        return self

    def newest(self, number: int, count: int) -> Slice:
        inputs, labels, stays = (column.view() for column in self.columns)
        return Slice(
            inputs.reshape(-1, len(self.inputs)), labels, stays, self.start, number, count, self.directions
        )

    def made_up(self, number: int, count: int, *, full_slices: int) -> Slice:
        """Random rows of both classes, which begin with those of the earlier slices.

        Each of the last `full_slices` has a stay as long as each of the shard's, and so needs as much memory.
        """
        import numpy

        full = numpy.bincount(self.columns[2].view(), minlength=self.stays + SPARE_STAYS)
        small = range(number + 1 - full_slices)
        slices = [numpy.zeros(STAYS_A_SLICE if each else SPARE_STAYS, numpy.intp) for each in small]
        slices += [full] * full_slices
        hours = numpy.concatenate(slices).clip(min=MADE_UP_HOURS_MIN)
        stays = numpy.arange(len(hours), dtype=numpy.uint32).repeat(hours)
        rows = numpy.arange(len(stays))
        labels = ((stays % 4 == 0) & (rows % 16 >= 8)).astype(numpy.float32)
        inputs = numpy.random.default_rng(0).random((len(rows), len(self.inputs)), numpy.float32)
        inputs += labels[:, None] / 16 - 0.5
        inputs[:, self.hidden] = 0
        return Slice(
            inputs, labels, stays, int(hours[: -len(slices[-1])].sum()), number, count, self.directions
        )
