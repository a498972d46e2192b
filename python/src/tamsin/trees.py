"""Exporting the trees of LightGBM and XGBoost.

The model has only ordinary tensor operators, which every ONNX runtime has and runs quickly. It decides every
split at once, which tells each node its successor, and then walks all the trees in step.
"""

import json
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from onnx import TensorProto, helper, numpy_helper


class _Split(NamedTuple):
    """Goes left if the input is at most the threshold. A tree is a split, or a leaf's log-odds."""

    input: int
    threshold: float
    left: "_Split | float"
    right: "_Split | float"


def export(booster: Any, log_odds: float = 0.0) -> bytes:
    """The ONNX model of a binary booster of LightGBM or XGBoost, with `log_odds` added to its own.

    It may also be a fitted `LGBMClassifier` or `XGBClassifier`. After early stopping, pass that and not its booster:
    the classifier predicts with the trees up to the best round, and XGBoost's booster with all of them.
    """
    booster = _booster_of(booster)
    is_lightgbm = type(booster).__module__.startswith("lightgbm")
    width = booster.num_feature() if is_lightgbm else booster.num_features()
    forest = _Forest(_lightgbm_trees(booster) if is_lightgbm else _xgboost_trees(booster))

    # Each library keeps its intercept in its own way, so it is found from the predictions. Those also show
    # whatever else the booster has that plain trees cannot say.
    probe = np.random.default_rng(0).normal(size=(16, width)).astype(np.float32)
    if is_lightgbm:
        risks, margins = booster.predict(probe), booster.predict(probe, raw_score=True)
    else:
        risks, margins = (booster.inplace_predict(probe, predict_type=kind) for kind in ("value", "margin"))
    intercepts = margins - np.array([forest.walk(row) for row in probe])
    if np.ptp(intercepts) > 1e-3 or not np.allclose(risks, 1 / (1 + np.exp(-margins)), atol=1e-5):
        raise ValueError("only a sum of plain trees with the binary logistic objective can be exported")
    return forest.onnx(width, float(intercepts[0]) + log_odds)


def _booster_of(model: Any) -> Any:
    if hasattr(model, "booster_"):
        return model.booster_
    if not hasattr(model, "get_booster"):
        return model
    booster = model.get_booster()
    best = booster.attr("best_iteration")
    return booster if best is None else booster[: int(best) + 1]


def _lightgbm_trees(booster: Any) -> Iterator[_Split | float]:
    def read(node: dict[str, Any]) -> _Split | float:
        if "leaf_value" in node:
            return float(node["leaf_value"])
        if node["decision_type"] != "<=" or node["missing_type"] == "Zero":
            raise ValueError("splits on categories, or on zero as missing, cannot be exported")
        children = read(node["left_child"]), read(node["right_child"])
        return _Split(node["split_feature"], _float_below(node["threshold"], or_equal=True), *children)

    return (read(tree["tree_structure"]) for tree in booster.dump_model()["tree_info"])


def _xgboost_trees(booster: Any) -> Iterator[_Split | float]:
    def read(tree: dict[str, Any], node: int) -> _Split | float:
        value = float(np.float32(tree["split_conditions"][node]))
        if tree["left_children"][node] < 0:
            return value
        if tree["split_type"][node] != 0:
            raise ValueError("splits on categories cannot be exported")
        children = (read(tree, tree[side][node]) for side in ("left_children", "right_children"))
        return _Split(tree["split_indices"][node], _float_below(value, or_equal=False), *children)

    model = json.loads(booster.save_raw("json"))["learner"]["gradient_booster"]["model"]
    return (read(tree, 0) for tree in model["trees"])


def _float_below(bound: float, *, or_equal: bool) -> float:
    """The greatest 32-bit float that goes left, so that no input changes sides."""
    nearest = np.float32(bound)
    goes_left = float(nearest) <= bound if or_equal else float(nearest) < bound
    return float(nearest if goes_left else np.nextafter(nearest, np.float32("-inf")))


class _Forest:
    """The nodes of all the trees, as columns. A leaf is its own successor."""

    def __init__(self, trees: Iterator[_Split | float]) -> None:
        nodes: list[tuple[int, float, int, int, float]] = []
        self.depth = 0

        def add(node: _Split | float, depth: int) -> int:
            self.depth = max(self.depth, depth)
            if isinstance(node, _Split):
                left, right = add(node.left, depth + 1), add(node.right, depth + 1)
                nodes.append((node.input, node.threshold, left, right, 0))
            else:
                nodes.append((0, 0, len(nodes), len(nodes), node))
            return len(nodes) - 1

        self.roots = np.array([add(tree, 0) for tree in list(trees) or [0.0]], np.int32)
        kinds = np.int32, np.float32, np.int32, np.int32, np.float32
        self.columns: list[NDArray[Any]] = list(map(np.array, zip(*nodes, strict=True), kinds))

    def walk(self, row: NDArray[np.float32]) -> float:
        tested, thresholds, lefts, rights, leaves = self.columns
        successors, nodes = np.where(row[tested] <= thresholds, lefts, rights), self.roots
        for _ in range(self.depth):
            nodes = successors[nodes]
        return float(leaves[nodes].sum(dtype=np.float64))

    def onnx(self, width: int, intercept: float) -> bytes:
        """The same steps as `walk`, and a sigmoid."""
        constants = dict(
            zip(["tested", "thresholds", "lefts", "rights", "leaves"], self.columns, strict=True)
        )
        constants |= {"nodes0": self.roots, "flat": np.array([-1]), "intercept": np.array([intercept], "f4")}
        steps = [
            "row Reshape inputs flat",
            "values Gather row tested",
            "goes_left LessOrEqual values thresholds",
            "successors Where goes_left lefts rights",
            *(f"nodes{level + 1} Gather successors nodes{level}" for level in range(self.depth)),
            f"reached Gather leaves nodes{self.depth}",
            "sum ReduceSum reached",
            "log_odds Add sum intercept",
            "risk Sigmoid log_odds",
        ]
        graph = helper.make_graph(
            [helper.make_node(kind, operands, [result]) for result, kind, *operands in map(str.split, steps)],
            "trees",
            [helper.make_tensor_value_info("inputs", TensorProto.FLOAT, [1, width])],
            [helper.make_tensor_value_info("risk", TensorProto.FLOAT, [1])],
            [numpy_helper.from_array(array, name) for name, array in constants.items()],
        )
        model = helper.make_model(graph, opset_imports=[helper.make_opsetid("", 17)], ir_version=8)
        return bytes(model.SerializeToString())
