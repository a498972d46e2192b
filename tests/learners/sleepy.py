"""A logistic regression whose every slice takes $SLICE_SECONDS, and almost no processor."""

import os
import time
from collections.abc import Sequence

import numpy as np
from onnx import TensorProto, helper, numpy_helper

import tamsin


class Sleepy(tamsin.Learner):
    shared = True

    def __init__(self, inputs: Sequence[str], seed: int) -> None:
        self.weights = np.random.default_rng(seed).normal(0, 0.01, len(inputs)).astype(np.float32)

    def train(self, data: tamsin.Slice, seed: int) -> None:
        errors = self.predict(data.inputs) - data.labels
        self.weights -= 0.01 * errors @ data.inputs / len(errors)
        # After each step a site checks its worker on a sample of one slice, which is meant to be quick.
        if data.count > 1:
            time.sleep(float(os.environ["SLICE_SECONDS"]))

    def save(self) -> bytes:
        return self.weights.tobytes()

    def restore(self, state: bytes) -> None:
        self.weights = np.frombuffer(state, np.float32).copy()

    def predict(self, inputs: np.ndarray) -> np.ndarray:
        return 1 / (1 + np.exp(-inputs @ self.weights))

    def export(self) -> bytes:
        nodes = [helper.make_node("MatMul", ["x", "w"], ["z"]), helper.make_node("Sigmoid", ["z"], ["y"])]
        x, y = ([helper.make_tensor_value_info(name, TensorProto.FLOAT, None)] for name in "xy")
        weights = numpy_helper.from_array(self.weights[:, None], "w")
        return helper.make_model(helper.make_graph(nodes, "sleepy", x, y, [weights])).SerializeToString()
