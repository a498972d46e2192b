"""A logistic regression that starts quickly, and that a test can watch and hold up.

$STRINGS names a folder. While it has a file `hold`, a real slice keeps its processor busy. $GPU pretends that the
machine has a GPU of that name, on which dropout would draw other numbers.
"""

import contextlib
import os
import sys
from pathlib import Path

import numpy as np
from onnx import TensorProto, helper, numpy_helper

import tamsin

# As if Ray had ended this worker while it started.
with contextlib.suppress(FileNotFoundError):
    if "--place" not in sys.argv:
        Path(os.environ["STRINGS"], "lose-one").unlink()
        os._exit(1)


class Puppet(tamsin.Learner):
    shards, slices = 4, 2
    gpus = 0.5

    @classmethod
    def gpu(cls):
        return os.environ.get("GPU")

    def __init__(self, inputs, seed):
        self.weights = np.random.default_rng(seed).normal(0, 0.01, len(inputs)).astype(np.float32)
        if (pretrained := Path(__file__).with_name("pretrained.txt")).exists():
            self.weights += np.loadtxt(pretrained, np.float32)

    def train(self, data, seed):
        random = np.random.default_rng([seed, self.device == "cuda"])
        for batch in np.array_split(random.permutation(len(data.labels)), 4):
            errors = 1 / (1 + np.exp(-data.inputs[batch] @ self.weights)) - data.labels[batch]
            self.weights -= 0.01 * errors @ data.inputs[batch] / len(data.labels)
        # Other processors round otherwise.
        self.weights *= np.float32(os.environ.get("ROUNDING", "1"))

        if data.count > 1:
            strings = Path(os.environ["STRINGS"])
            for kind, secret in [("record", data.inputs[-1].tobytes()), ("checkpoint", self.save())]:
                print(secret.hex(), flush=True)
                (strings / f"{kind}-{seed}").write_bytes(secret)
            if (strings / "hold").exists():
                (strings / f"held-{os.getpid()}").touch()
            while (strings / "hold").exists():
                pass

    def save(self):
        return self.weights.tobytes()

    def restore(self, state):
        self.weights = np.frombuffer(state, np.float32).copy()

    def predict(self, inputs):
        return 1 / (1 + np.exp(-inputs @ self.weights))

    def export(self):
        nodes = [helper.make_node("MatMul", ["x", "w"], ["z"]), helper.make_node("Sigmoid", ["z"], ["y"])]
        shapes = {"x": [1, len(self.weights)], "y": [1, 1]}
        x, y = ([helper.make_tensor_value_info(name, TensorProto.FLOAT, shapes[name])] for name in "xy")
        weights = numpy_helper.from_array(self.weights[:, None], "w")
        return helper.make_model(helper.make_graph(nodes, "puppet", x, y, [weights])).SerializeToString()
