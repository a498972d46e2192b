"""A logistic regression that starts quickly, and misbehaves as told by the file that $FAULT names."""

import os
import time
from pathlib import Path

import numpy as np
from onnx import TensorProto, helper, numpy_helper

import tamsin


def is_a_sites_worker():
    """This process's parent is its supervisor, whose parent started the worker."""
    starter = Path(f"/proc/{os.getppid()}/stat").read_text().rpartition(")")[2].split()[1]
    return b"\0run\0" in Path(f"/proc/{starter}/cmdline").read_bytes()


class Flaky(tamsin.Learner):
    shared = True

    def __init__(self, inputs, seed):
        # The weights, and their momentum.
        self.state = np.random.default_rng(seed).normal(0, 0.01, (2, len(inputs))).astype(np.float32)
        if (pretrained := Path(__file__).with_name("pretrained.txt")).exists():
            self.state[0] += np.loadtxt(pretrained, np.float32)

    def train(self, data, seed):
        print("chatter about", data.inputs[0])
        weights, momentum = self.state
        for batch in np.array_split(np.random.default_rng(seed).permutation(len(data.labels)), 4):
            errors = 1 / (1 + np.exp(-data.inputs[batch] @ weights)) - data.labels[batch]
            momentum[:] = 0.9 * momentum + errors @ data.inputs[batch] / len(data.labels)
            weights -= 0.01 * momentum

        fault = Path(os.environ["FAULT"])
        match fault.exists() and fault.read_text():
            case "crash":
                os._exit(1)
            # Not when the command line tries the learner out.
            case "hang" if is_a_sites_worker():
                fault.with_suffix(".hanging").touch()
                time.sleep(3600)
            case "start slowly" if is_a_sites_worker():
                (fault.parent / f"starting-{os.getppid()}-{os.getpid()}").touch()
                while fault.exists():
                    time.sleep(0.05)
            case "stall":
                while fault.exists():
                    time.sleep(0.05)
            case "nan":
                weights[0] = np.nan
            case "raise":
                raise ValueError(f"chatter about {data.inputs[0]}")

    def save(self):
        return self.state.tobytes()

    def restore(self, state):
        self.state = np.frombuffer(state, np.float32).reshape(2, -1).copy()

    def predict(self, inputs):
        return 1 / (1 + np.exp(-inputs @ self.state[0]))

    def export(self):
        nodes = [helper.make_node("MatMul", ["x", "w"], ["z"]), helper.make_node("Sigmoid", ["z"], ["y"])]
        x, y = ([helper.make_tensor_value_info(name, TensorProto.FLOAT, None)] for name in "xy")
        weights = numpy_helper.from_array(self.state[0][:, None], "w")
        return helper.make_model(helper.make_graph(nodes, "flaky", x, y, [weights])).SerializeToString()
