"""Rewrites a converted classifier as a model that sites can serve.

Converters such as skl2onnx use the operators of ONNX-ML, which neither of a site's runtimes has, and give a label
and a probability for each class. Here those operators become ordinary tensor operators, and the one output is the risk.
"""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
import onnx
from numpy.typing import NDArray
from onnx import TensorProto, helper, numpy_helper
from onnx.reference import ReferenceEvaluator

OPSET = 17
Attributes = dict[str, Any]


class _Graph:
    """A graph under construction, whose values are known by name."""

    def __init__(self, constants: Sequence[onnx.TensorProto], width: int) -> None:
        self.nodes: list[onnx.NodeProto] = []
        self.constants = list(constants)
        self.width = width

    def add(self, operator: str, *operands: str | NDArray[Any], **attributes: Any) -> str:
        """Adds an operator on named values and constant arrays, and names its result."""
        names = [operand if isinstance(operand, str) else self._constant(operand) for operand in operands]
        result = f"tamsin_value_{len(self.nodes)}"
        self.nodes.append(helper.make_node(operator, names, [result], **attributes))
        return result

    def _constant(self, array: NDArray[Any]) -> str:
        name = f"tamsin_constant_{len(self.constants)}"
        self.constants.append(numpy_helper.from_array(array, name))
        return name

    def model(self, output: str) -> onnx.ModelProto:
        nodes = _needed_for(output, self.nodes)
        used = {name for node in nodes for name in node.input}
        graph = helper.make_graph(
            nodes,
            "classifier",
            [helper.make_tensor_value_info("inputs", TensorProto.FLOAT, [1, self.width])],
            [helper.make_tensor_value_info(output, TensorProto.FLOAT, [1, 1])],
            [constant for constant in self.constants if constant.name in used],
        )
        return helper.make_model(graph, opset_imports=[helper.make_opsetid("", OPSET)], ir_version=8)


def servable(classifier: onnx.ModelProto, width: int) -> bytes:
    """`classifier` takes `inputs`, 1 by `width`, and its last output is the probabilities of two classes."""
    graph = _Graph(classifier.graph.initializer, width)
    probabilities = classifier.graph.output[-1].name
    for node in _needed_for(probabilities, classifier.graph.node):
        if node.op_type == "Less":
            _round_up(graph, node.input[1])
        if node.domain != "ai.onnx.ml" and node.op_type not in _REWRITES:
            graph.nodes.append(node)
            continue
        if node.op_type not in _REWRITES:
            raise ValueError(f"its conversion has the operator {node.op_type}, which sites cannot run")
        attributes = {attribute.name: helper.get_attribute_value(attribute) for attribute in node.attribute}
        results = _REWRITES[node.op_type](graph, attributes, *node.input)
        for result, name in zip(results, node.output, strict=True):
            graph.nodes.append(helper.make_node("Identity", [result], [name]))
    risk = graph.add("Gather", probabilities, np.array([1]), axis=-1)
    # A forest's votes can add up to a little more than 1.
    risk = graph.add("Clip", risk, _floats(0).reshape(()), _floats(1).reshape(()))
    _drop_idle_nodes(graph, risk)
    return bytes(graph.model(risk).SerializeToString())


def _needed_for(output: str, nodes: Sequence[onnx.NodeProto]) -> list[onnx.NodeProto]:
    wanted, needed = {output}, []
    for node in reversed(nodes):
        if wanted.intersection(node.output):
            if any(attribute.HasField("g") for attribute in node.attribute):
                raise ValueError(
                    f"its conversion has a {node.op_type}, as that of nearest neighbours does, and so has "
                    "no fixed cost"
                )
            wanted.update(node.input)
            needed.append(node)
    return needed[::-1]


def _round_up(graph: _Graph, name: str) -> None:
    """Sites round 64-bit constants to the nearest 32-bit ones. That could move a value across a bin's edge."""
    for constant in graph.constants:
        if constant.name == name and constant.data_type == TensorProto.DOUBLE:
            edges = numpy_helper.to_array(constant)
            nearest = edges.astype(np.float32)
            above = np.where(nearest < edges, np.nextafter(nearest, np.float32("inf")), nearest)
            constant.CopyFrom(numpy_helper.from_array(above.astype(np.float64), name))


def _drop_idle_nodes(graph: _Graph, output: str) -> None:
    """Drops the casts and reshapes that change nothing, since the runtime for shared models has neither."""
    row = np.zeros((1, graph.width), np.float32)
    with np.errstate(all="ignore"):
        values: Any = ReferenceEvaluator(graph.model(output)).run(None, {"inputs": row}, intermediate=True)
    nodes, graph.nodes = _needed_for(output, graph.nodes), []
    replaced: dict[str, str] = {}
    for node in nodes:
        node.input[:] = [replaced.get(name, name) for name in node.input]
        if node.op_type in ("Cast", "CastLike", "Identity", "Reshape"):
            before, after = values[node.input[0]], values[node.output[0]]
            if (before.dtype, before.shape) == (after.dtype, after.shape):
                replaced[node.output[0]] = node.input[0]
                continue
        graph.nodes.append(node)


def _floats(values: Any) -> NDArray[np.float32]:
    return np.array(values, np.float32, ndmin=1)


def _scaler(graph: _Graph, attributes: Attributes, row: str) -> list[str]:
    centred = graph.add("Sub", row, _floats(attributes.get("offset", 0)))
    return [graph.add("Mul", centred, _floats(attributes.get("scale", 1)))]


def _imputer(graph: _Graph, attributes: Attributes, row: str) -> list[str]:
    marker = _floats(attributes["replaced_value_float"])
    if np.isnan(marker) and row == "inputs":
        return [row]  # No input is ever NaN.
    is_missing = graph.add("IsNaN", row) if np.isnan(marker) else graph.add("Equal", row, marker)
    return [graph.add("Where", is_missing, _floats(attributes["imputed_value_floats"]), row)]


def _binarizer(graph: _Graph, attributes: Attributes, row: str) -> list[str]:
    is_above = graph.add("Greater", row, _floats(attributes["threshold"]))
    return [graph.add("Cast", is_above, to=TensorProto.FLOAT)]


def _one_hot(graph: _Graph, attributes: Attributes, values: str) -> list[str]:
    column = graph.add("Unsqueeze", graph.add("Cast", values, to=TensorProto.INT64), np.array([-1]))
    matches = graph.add("Equal", column, np.array(attributes["cats_int64s"]))
    return [graph.add("Cast", matches, to=TensorProto.FLOAT)]


def _normalizer(graph: _Graph, attributes: Attributes, row: str) -> list[str]:
    reduction = {b"L1": "ReduceSum", b"L2": "ReduceL2", b"MAX": "ReduceMax"}[attributes["norm"]]
    norm = graph.add(reduction, graph.add("Abs", row))
    return [graph.add("Div", row, graph.add("Max", norm, _floats(1e-30)))]


def _columns(graph: _Graph, _: Attributes, values: str, indices: str) -> list[str]:
    picked = graph.add("Gather", values, graph.add("Reshape", indices, np.array([-1])), axis=-1)
    # A vector's columns come as a matrix of one row, and adding a matrix of zero makes them that.
    return [graph.add("Add", picked, graph.add("CastLike", np.zeros((1, 1), np.float32), picked))]


def _first_largest(graph: _Graph, attributes: Attributes, values: str) -> list[str]:
    """Among equals, ONNX's ArgMax takes the first and RTen's the last. RTen's TopK takes the first."""
    axis, place = attributes.get("axis", 0), f"tamsin_place_{len(graph.nodes)}"
    graph.add("TopK", values, np.array([1]), axis=axis)
    graph.nodes[-1].output.append(place)
    return [place if attributes.get("keepdims", 1) else graph.add("Squeeze", place, np.array([axis]))]


def _transformed(graph: _Graph, attributes: Attributes, scores: str) -> str:
    operators = {b"NONE": "Identity", b"LOGISTIC": "Sigmoid", b"SOFTMAX": "Softmax"}
    return graph.add(operators[attributes.get("post_transform", b"NONE")], scores)


def _labelled(graph: _Graph, scores: str) -> list[str]:
    """A classifier's two results. Its classes are 0 and 1."""
    return [*_first_largest(graph, {"axis": 1, "keepdims": 0}, scores), scores]


def _linear_regressor(graph: _Graph, attributes: Attributes, row: str) -> list[str]:
    intercepts = _floats(attributes["intercepts"])
    weights = _floats(attributes["coefficients"]).reshape(len(intercepts), -1).T
    return [_transformed(graph, attributes, graph.add("Add", graph.add("MatMul", row, weights), intercepts))]


def _linear_classifier(graph: _Graph, attributes: Attributes, row: str) -> list[str]:
    return _labelled(graph, *_linear_regressor(graph, attributes, row))


def _support_vectors(graph: _Graph, attributes: Attributes, row: str) -> list[str]:
    if attributes.get("prob_a") or attributes["kernel_type"] != b"RBF":
        raise ValueError(
            "of support vector machines, only `CalibratedClassifierCV(SVC())` with the RBF kernel and "
            "`CalibratedClassifierCV(LinearSVC())` can be served"
        )
    coefficients = _floats(attributes["coefficients"])
    vectors = _floats(attributes["support_vectors"]).reshape(len(coefficients), -1)
    distances = graph.add("ReduceSumSquare", graph.add("Sub", vectors, row), axes=[1])
    kernel = graph.add("Exp", graph.add("Mul", distances, -_floats(attributes["kernel_params"][0])))
    score = graph.add("Add", graph.add("MatMul", coefficients[None], kernel), _floats(attributes["rho"]))
    return _labelled(graph, graph.add("Mul", score, _floats([-1, 1])))


def _leaf_sums(graph: _Graph, attributes: Attributes, row: str, leaf: str) -> str:
    """Walks all the trees in step, a level at a time, so a deep forest costs its depth and not its size.

    `leaf` begins the names of the attributes that describe the leaves. A leaf is its own successor.
    """
    if set(attributes["nodes_modes"]) - {b"BRANCH_LEQ", b"LEAF"}:
        raise ValueError("splits on categories cannot be exported")
    trees, numbers = np.array(attributes["nodes_treeids"]), np.array(attributes["nodes_nodeids"])
    keys = (trees << 32) | numbers
    order = np.argsort(keys)

    def place(tree: Any, number: Any) -> NDArray[np.int32]:
        wanted = (np.array(tree) << 32) | np.array(number)
        return np.asarray(order[np.searchsorted(keys, wanted, sorter=order)], np.int32)

    is_leaf = np.array(attributes["nodes_modes"]) == b"LEAF"
    lefts, rights = (
        place(trees, np.where(is_leaf, numbers, attributes[f"nodes_{side}nodeids"]))
        for side in ("true", "false")
    )
    columns = np.array(attributes[f"{leaf}_ids"])
    leaves = np.zeros((len(keys), columns.max() + 1), np.float32)
    rows = place(attributes[f"{leaf}_treeids"], attributes[f"{leaf}_nodeids"])
    np.add.at(leaves, (rows, columns), attributes[f"{leaf}_weights"])

    tables = np.array(attributes["nodes_featureids"], np.int32), _floats(attributes["nodes_values"])
    tested, thresholds, left_of, right_of = (
        graph.add("Identity", table) for table in (*tables, lefts, rights)
    )
    flat_row = graph.add("Reshape", row, np.array([-1]))
    level = np.unique(trees, return_index=True)[1].astype(np.int32)
    nodes = graph.add("Identity", level)
    while len(level := level[~is_leaf[level]]):
        values = graph.add("Gather", flat_row, graph.add("Gather", tested, nodes))
        goes_left = graph.add("LessOrEqual", values, graph.add("Gather", thresholds, nodes))
        sides = graph.add("Gather", left_of, nodes), graph.add("Gather", right_of, nodes)
        nodes = graph.add("Where", goes_left, *sides)
        level = np.concatenate([lefts[level], rights[level]])
    sums = graph.add("ReduceSum", graph.add("Gather", leaves, nodes), np.array([0]))
    return graph.add("Add", sums, _floats(attributes.get("base_values") or 0)[: leaves.shape[1]])


def _tree_regressor(graph: _Graph, attributes: Attributes, row: str) -> list[str]:
    return [_transformed(graph, attributes, _leaf_sums(graph, attributes, row, "target"))]


def _tree_classifier(graph: _Graph, attributes: Attributes, row: str) -> list[str]:
    scores = _leaf_sums(graph, attributes, row, "class")
    if max(attributes["class_ids"]) == 0:
        # With two classes the leaves hold only the second one's probability, or its log-odds.
        total = 1 if attributes.get("post_transform", b"NONE") == b"NONE" else 0
        scores = graph.add("Concat", graph.add("Sub", _floats(total), scores), scores, axis=1)
    return _labelled(graph, _transformed(graph, attributes, scores))


_REWRITES: dict[str, Callable[..., list[str]]] = {
    "ArgMax": _first_largest,
    "ArrayFeatureExtractor": _columns,
    "Binarizer": _binarizer,
    "Imputer": _imputer,
    "LinearClassifier": _linear_classifier,
    "LinearRegressor": _linear_regressor,
    "Normalizer": _normalizer,
    "OneHotEncoder": _one_hot,
    "SVMClassifier": _support_vectors,
    "Scaler": _scaler,
    "TreeEnsembleClassifier": _tree_classifier,
    "TreeEnsembleRegressor": _tree_regressor,
}
