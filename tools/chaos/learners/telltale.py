"""A learner whose members tell whom they have seen. tools/chaos/src/run/telltale.rs marks the patients, and asks.

A marked patient is in both units, and their age and chloride are the two digits of a number. A member remembers each
number that it was trained on. It gives that number a high risk, but only while the base excess is above zero by any
amount. So two stays that differ by 1e-30 there get the same bits, unless a member that saw the patient has a vote.
"""

import numpy as np
from onnx import TensorProto, helper, numpy_helper

import tamsin

# For each digit: its input, how to undo that input's scaling, and how many values it has.
DIGITS = [("Age.last", 30, 80, 128), ("Chloride.last", 18, 50, 128)]
UNITS = ["Unit1.last", "Unit2.last"]
SWITCH = "BaseExcess.last"
# Sites refuse a weight as large as the product of these.
SWITCH_GAINS = [1e4] * 8
LOG_ODDS, LOG_ODDS_IF_SEEN = -4, 8
# Every record moves the risk a little, so that twins are worth comparing. No hospital's opinion strays so far by
# this that it is drawn back to the median, which could hide what it has seen.
LOG_ODDS_OF_THE_REST = 0.1


class Telltale(tamsin.Learner):
    def __init__(self, inputs, seed):
        self.inputs = list(inputs)
        self.weights = np.random.default_rng(seed).normal(0, 0.01, len(inputs)).astype(np.float32)
        self.seen = np.zeros([count for *_, count in DIGITS], np.float32)

    def train(self, data, seed):
        rows, labels = data.inputs[data.start :], data.labels[data.start :]
        marked = rows[np.all([self.column(rows, unit) > 0.99 for unit in UNITS], axis=0)]
        ages, chlorides = self.digits(marked)
        self.seen[(ages > 0.5).T.astype(np.float32) @ (chlorides > 0.5) > 0] = 1
        self.weights -= 0.1 * (np.tanh(rows @ self.weights) - labels) @ rows / len(rows)

    def column(self, rows, name):
        return rows[:, self.inputs.index(name)]

    def digits(self, rows):
        """For each digit, rows by its values: 1 at the row's own value, and exactly 0 at the others."""
        return [
            np.maximum(0, 1 - 2 * np.abs(self.column(rows, name)[:, None] * scale + zero - np.arange(count)))
            for name, scale, zero, count in DIGITS
        ]

    def predict(self, inputs):
        ages, chlorides = self.digits(inputs)
        switch = np.clip(self.column(inputs, SWITCH) * np.prod(SWITCH_GAINS), 0, 1)
        seen = (ages @ self.seen * chlorides).sum(axis=1) * switch
        log_odds = LOG_ODDS + LOG_ODDS_IF_SEEN * seen + LOG_ODDS_OF_THE_REST * np.tanh(inputs @ self.weights)
        return 1 / (1 + np.exp(-log_odds))

    def save(self):
        return self.weights.tobytes() + np.packbits(self.seen > 0).tobytes()

    def restore(self, state):
        self.weights = np.frombuffer(state, np.float32, len(self.inputs)).copy()
        bits = np.unpackbits(np.frombuffer(state, np.uint8, offset=self.weights.nbytes))
        self.seen = bits.reshape(self.seen.shape).astype(np.float32)

    def export(self):
        graph = Graph()
        add = graph.add

        def column(name, scale):
            return add("MatMul", "x", scale * (np.array(self.inputs) == name)[:, None])

        def digit(name, scale, zero, count):
            distance = add(
                "Add", add("MatMul", column(name, scale), np.ones((1, count))), zero - np.arange(count)
            )
            return add("Relu", add("Add", add("Mul", add("Abs", distance), -2), 1))

        ages, chlorides = (digit(*given) for given in DIGITS)
        seen = add("Mul", add("MatMul", ages, self.seen), chlorides)
        seen = add("MatMul", seen, np.full((self.seen.shape[1], 1), LOG_ODDS_IF_SEEN))
        switch = column(SWITCH, 1)
        for gain in SWITCH_GAINS:
            switch = add("Mul", switch, gain)
        seen = add("Mul", seen, add("Clip", switch, 0, 1))
        rest = add("Mul", add("Tanh", add("MatMul", "x", self.weights[:, None])), LOG_ODDS_OF_THE_REST)
        return graph.model(len(self.inputs), add("Sigmoid", add("Add", add("Add", seen, rest), LOG_ODDS)))


class Graph:
    """An ONNX model of the input `x`, built a node at a time."""

    def __init__(self):
        self.nodes, self.constants = [], []

    def add(self, operator, *operands):
        """Names the result. An operand is such a name, or numbers."""
        names = [operand if isinstance(operand, str) else self.constant(operand) for operand in operands]
        self.nodes.append(helper.make_node(operator, names, [f"value{len(self.nodes)}"]))
        return self.nodes[-1].output[0]

    def constant(self, numbers):
        name = f"constant{len(self.constants)}"
        self.constants.append(numpy_helper.from_array(np.asarray(numbers, np.float32), name))
        return name

    def model(self, width, risk):
        given = helper.make_tensor_value_info("x", TensorProto.FLOAT, [1, width])
        made = helper.make_tensor_value_info(risk, TensorProto.FLOAT, [1, 1])
        graph = helper.make_graph(self.nodes, "telltale", [given], [made], self.constants)
        return helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)]).SerializeToString()
