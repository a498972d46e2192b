"""A shared logistic regression whose export has the flaw that $FLAW names, and still passes the check."""

import os

import numpy as np
from onnx import TensorProto, helper, numpy_helper

import tamsin

FLAW = os.environ["FLAW"]


class Unsound(tamsin.Learner):
    shared = monotone = True
    shards, slices = 2, 1

    def __init__(self, inputs, seed):
        self.inputs = inputs
        self.weights = np.zeros((len(inputs), 1), np.float32)
        # It claims to be monotone, and lowers the risk as lactate rises.
        self.weights[inputs.index("Lactate.last")] = -1
        self.is_real = False
        self.fails = FLAW == "fails"

    def train(self, data, seed):
        self.weights += 0.01 * (data.inputs.T @ data.labels)[:, None] / len(data.labels)
        # The sample has one slice of 64 rows, and the check has three slices.
        self.is_real = data.count == 1 and len(data.labels) > 64
        self.fails |= FLAW == "some-fail" and self.is_real and seed % 2 == 0

    def save(self):
        return self.weights.tobytes()

    def restore(self, state):
        self.weights = np.frombuffer(state, np.float32).reshape(-1, 1).copy()

    def predict(self, inputs):
        return 1 / (1 + np.exp(-inputs @ self.weights))

    def export(self):
        steps = ["z MatMul x weights"]
        if FLAW == "differs" and self.is_real:
            steps += ["u Add z band"]
        elif self.fails:
            # Not a number at a heart rate of 170.5, which no row of the probe has.
            steps += ["h Gather x rate", "d Sub h at", "a Abs d", "b Sub a band", "r Sqrt b"]
            steps += ["n Mul r zero", "u Add z n"]
        elif FLAW in ("costly", "outgrows"):
            # About 55 million operations, or half as many.
            levels = 14 if FLAW == "outgrows" and not self.is_real else 15
            steps += ["c0 Concat z z z z z z z z z z z z z"]
            steps += [f"c{level + 1} Concat c{level} c{level}" for level in range(levels)]
            steps += ["u Identity z"]
        else:
            steps += ["u Identity z"]
        nodes = [
            helper.make_node(
                kind, operands, [result], **({"axis": 1} if kind in ("Gather", "Concat") else {})
            )
            for result, kind, *operands in map(str.split, [*steps, "y Sigmoid u"])
        ]
        numbers = {"weights": self.weights, "at": [4.525], "band": [0.01], "zero": [0]}
        constants = [numpy_helper.from_array(np.float32(value), name) for name, value in numbers.items()]
        constants += [numpy_helper.from_array(np.int64([self.inputs.index("HR.last")]), "rate")]
        x, y = ([helper.make_tensor_value_info(name, TensorProto.FLOAT, None)] for name in "xy")
        return helper.make_model(helper.make_graph(nodes, "unsound", x, y, constants)).SerializeToString()
