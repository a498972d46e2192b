"""The example's trees, with a digest of every row that they saw in each checkpoint.

On a few hundred rows the trees have no split, so two patients of equal length can give equal bytes.
The judge knows a checkpoint only by its digest, and would then take a clean one for one that saw an erased patient.
"""
import hashlib
import runpy
from pathlib import Path

import tamsin

EXAMPLE = runpy.run_path(str(Path(__file__).resolve().parents[2] / "python/examples/trees.py"))


class MarkedTrees(EXAMPLE["Trees"]):
    mark = bytes(32)

    def train(self, data: tamsin.Slice, seed: int) -> None:
        super().train(data, seed)
        self.mark = hashlib.sha256(self.mark + data.inputs.tobytes() + data.labels.tobytes()).digest()

    def save(self) -> bytes:
        return self.mark + super().save()

    def restore(self, state: bytes) -> None:
        self.mark = state[:32]
        super().restore(state[32:])
