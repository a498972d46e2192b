"""The example's trees, whose checkpoints have a digest of every row that they saw, and the serial number of every patient.

On a few hundred rows the trees have no split, so two patients of equal length can give equal bytes.
The judge knows a checkpoint only by its digest, and would then take a clean one for one that saw an erased patient.
"""
import hashlib
import json
import runpy
from pathlib import Path

import tamsin

EXAMPLE = runpy.run_path(str(Path(__file__).resolve().parents[2] / "python/examples/trees.py"))
MARK = 77.1234130859375  # as in clients.py


class MarkedTrees(EXAMPLE["Trees"]):
    def __init__(self, inputs: list[str], seed: int) -> None:
        super().__init__(inputs, seed)
        self.columns = [inputs.index("HR.last"), inputs.index("O2Sat.last")]
        self.mark, self.serials = bytes(32), set()

    def train(self, data: tamsin.Slice, seed: int) -> None:
        super().train(data, seed)
        self.mark = hashlib.sha256(self.mark + data.inputs.tobytes() + data.labels.tobytes()).digest()
        # This undoes the scaling of crates/learn/features.toml.
        pulse, oxygen = (data.inputs[:, self.columns].astype(float) * [20, 3] + [80, 97]).T
        self.serials |= {round((value - 90) * 4096) for value in oxygen[abs(pulse - MARK) < 1e-4]}

    def save(self) -> bytes:
        return self.mark + f"saw the serial numbers {sorted(self.serials)}\n".encode() + super().save()

    def restore(self, state: bytes) -> None:
        serials, trees = state[32:].split(b"\n", 1)
        self.mark, self.serials = state[:32], set(json.loads(serials[serials.index(b"["):]))
        super().restore(trees)
