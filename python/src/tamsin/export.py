"""What a worker sends of a trained model. The format is described in crates/worker/src/export.rs.

NumPy and ONNX are imported late, so that the worker can configure them first.
"""

import builtins
import dis
import multiprocessing
import queue
import re
import struct
import warnings
from collections.abc import Iterator
from concurrent.futures import BrokenExecutor
from contextlib import contextmanager
from typing import Any

from tamsin.learner import Learner

# Making one number counts as this many multiply-adds, since a matrix product is the fastest of all kernels.
OPERATIONS_PER_NUMBER = 8

# The attribute that `blaming_records` sets on an error.
_FAILED_PART = "_tamsin_failed_part"
_MACHINE_ERRORS = MemoryError, OSError, ImportError, SystemError
# XGBoost, LightGBM and PyTorch report these with the same types as faults of the records.
_MACHINE_WORDS = re.compile(
    r"bad_m?alloc|\ballocat|out of memory|not enough memory|MemoryError|cuda|cudnn|cublas|start new thread"
    r"|temporarily unavailable|no space left",
    re.IGNORECASE,
)
# How a learner hears that a process of its own was killed or is late. A shell reports a signal as 128 plus its
# number, and `timeout` exits with 124.
_LOST_HELPER_ERRORS = BrokenExecutor, EOFError, multiprocessing.TimeoutError, queue.Empty
_LOST_HELPER_WORDS = re.compile(
    r"died with|\bkilled\b|SIGKILL|exited unexpectedly|timed out|exit status (124|129|1[3-5]\d)\b",
    re.IGNORECASE,
)
# A search quotes whole tracebacks, whose paths and lines of source may have any word.
_QUOTED_FRAME = re.compile(r'^  File ".*(\n    .*)*', re.MULTILINE)
# What a search puts between the reports of its fits.
_QUOTED_RULE = re.compile(r"^-{20,}$", re.MULTILINE)
_QUOTED_FRAMES = re.compile(r'^  File ".*(\n  .*)*', re.MULTILINE)
_QUOTED_PLACE = re.compile(r'^  File "(.*)", line \d+, in (.*)(?:\n    (\w*))?', re.MULTILINE)
_QUOTED_HANDLED_IMPORT = re.compile(
    r"^(Import|ModuleNotFound)Error\b.*(\n.+)*\n\nDuring handling", re.MULTILINE
)
_inexactness_collectors: list[list[str]] = []


class InexactExport(UserWarning):
    """An export would give some hours another risk than its learner does, in a way that the probe may miss."""


def report_inexact(reason: str) -> None:
    """Warns, except in a worker. A learner could silence a warning there, or catch it as an error."""
    if _inexactness_collectors:
        _inexactness_collectors[-1].append(reason)
    else:
        warnings.warn(reason, InexactExport, stacklevel=3)


@contextmanager
def collecting_inexactness() -> Iterator[list[str]]:
    """Gives a list that gains each reason which is passed to `report_inexact` meanwhile."""
    _inexactness_collectors.append([])
    try:
        yield _inexactness_collectors[-1]
    finally:
        _inexactness_collectors.pop()


@contextmanager
def blaming_records(part: str) -> Iterator[None]:
    """Notes on any error which part raised it. It keeps its type, since a learner may catch it itself."""
    try:
        yield
    except Exception as error:
        vars(error).setdefault(_FAILED_PART, part)
        raise


def failed_part(error: Exception) -> str | None:
    """The innermost part that `blaming_records` has noted on this error."""
    return vars(error).get(_FAILED_PART)


def is_fault_of_machine(error: BaseException) -> bool:
    """Whether this error, or one that led to it, speaks of memory, a file, a device, the installation or a lost helper."""
    for link in _chain(error):
        message = _own_words(link)
        if isinstance(link, _MACHINE_ERRORS) or _MACHINE_WORDS.search(message):
            return True
        if isinstance(link, _LOST_HELPER_ERRORS) or _LOST_HELPER_WORDS.search(message):
            return True
        if any(issubclass(kind, _MACHINE_ERRORS) for kind in _kinds_named_by(link)):
            return True
        if _is_from_fallback(link):
            return False
    return False


def follows_failed_import(error: BaseException) -> bool:
    """Whether an import failed before this error. The library may be optional, or only away for a moment."""
    return any(_is_from_fallback(link) or _QUOTED_HANDLED_IMPORT.search(str(link)) for link in _chain(error))


def _chain(error: BaseException) -> list[BaseException]:
    """This error, and then each that led to the one before."""
    chain = [error]
    while (earlier := chain[-1].__cause__ or chain[-1].__context__) is not None and earlier not in chain:
        chain.append(earlier)
    return chain


def _is_from_fallback(error: BaseException) -> bool:
    """Whether it arose while the learner did without a library. A handler that itself raises has given up."""
    if error.__cause__ is not None or not isinstance(error.__context__, ImportError):
        return False
    place, handler = error.__traceback__, error.__context__.__traceback__
    while place and place.tb_next:
        place = place.tb_next
    if place is None or handler is None or place.tb_frame is not handler.tb_frame:
        return True
    is_raise = dis.opname[place.tb_frame.f_code.co_code[place.tb_lasti]] == "RAISE_VARARGS"
    return not is_raise or isinstance(error, AssertionError)


def _own_words(error: BaseException) -> str:
    """Its text without frames, and without all that led to a failed import which a fit did without."""
    reports = []
    for report in _QUOTED_RULE.split(str(error)):
        imports = _QUOTED_HANDLED_IMPORT.finditer(report)
        ends = [handled.end() for handled in imports if not _quoted_handler_gives_up(handled)]
        reports.append(report[max(ends, default=0) :])
    return _QUOTED_FRAME.sub("", "".join(reports))


def _quoted_handler_gives_up(handled: re.Match[str]) -> bool:
    """Whether the next quoted error comes from a `raise` in the function that caught this failed import."""
    failed_import = handled.string[: handled.start()].rpartition("Traceback")[2]
    following = _QUOTED_FRAMES.search(handled.string, handled.end())
    handlers = _QUOTED_PLACE.findall(failed_import)
    places = _QUOTED_PLACE.findall(following[0]) if following else []
    if not handlers or not places:
        return False
    file, function, first_word = places[-1]
    return bool((file, function) == handlers[0][:2] and first_word == "raise")


def is_typical_of_records(error: Exception) -> bool:
    """Whether it is of a kind that libraries raise for too few or too uniform rows."""
    kinds = ValueError, ArithmeticError, LookupError, AssertionError, AttributeError, TypeError
    wraps_another = any(issubclass(kind, RuntimeError) for kind in _kinds_named_by(error))
    return isinstance(error, kinds) and not wraps_another


def _kinds_named_by(error: BaseException) -> list[type]:
    """A search reports its failed fits only as the text of a ValueError."""
    return [getattr(builtins, name, ValueError) for name in re.findall(r"\w+Error", _own_words(error))]


def withheld(reason: str) -> bytes:
    """What stands for an export that no site may serve. Sites leave its member out, and show the reason."""
    return struct.pack("<I", 0) + reason.encode()


def export(learner: Learner, probe: Any) -> bytes:
    """The learner's ONNX model, after its window, its cost and its own risks for the rows of `probe`."""
    import numpy

    model = learner.export()
    _refuse_converted(model)
    hours = learner.window or len(probe)
    # All rows but the first repeat until they reach the end of the window.
    later_rows = numpy.resize(probe[1:], (max(hours, len(probe)) - 1, probe.shape[1]))
    probe = numpy.concatenate([probe[:1], later_rows])
    stays = [probe[start : start + hours].copy() for start in range(0, len(probe), hours)]
    risks = [numpy.asarray(learner.predict(stay), "<f4").reshape(len(stay)) for stay in stays]
    # No site takes a worker's word for what a shared model costs.
    memory_bytes, operations = (0, 0) if learner.shared else cost(model, probe[-1])
    header = struct.pack("<IQQ", learner.window or 1, memory_bytes, operations)
    return header + numpy.concatenate(risks).tobytes() + model


def _refuse_converted(model: bytes) -> None:
    """Names the remedy for a model that comes straight from a converter such as skl2onnx."""
    if not isinstance(model, bytes | bytearray | memoryview):
        raise TypeError("`export` must return bytes; call `SerializeToString()` on an ONNX model")
    if b"ai.onnx.ml" not in bytes(model):
        return
    import onnx

    for node in onnx.load_from_string(model).graph.node:
        if node.domain == "ai.onnx.ml":
            raise ValueError(
                f"the export has {node.op_type}, and sites run no operator of ONNX-ML. Export with "
                "`tamsin.sklearn.export(classifier)`, or `tamsin.trees.export(booster)` for LightGBM and XGBoost"
            )


def cost(model: bytes, row: Any) -> tuple[int, int]:
    """The bytes that one run of a model makes, and its multiply-adds, found by running it on hours like `row`.

    A site's runtime cannot say this without running the model itself, and so risking the site.
    One run stands for all, since a site refuses a graph in which a shape depends on the inputs.
    """
    import numpy
    import onnx
    from onnx.reference import ReferenceEvaluator

    parsed = onnx.load_from_string(model)
    graph = parsed.graph
    if any(attribute.HasField("g") for node in graph.node for attribute in node.attribute):
        raise ValueError("a model with a Loop, Scan or If has no fixed cost, and cannot be served")
    weights = {tensor.name for tensor in graph.initializer}
    (given,) = (value for value in graph.input if value.name not in weights)
    dims = given.type.tensor_type.shape.dim
    hours = [dims[1].dim_value] if len(dims) == 3 else []
    inputs = {given.name: numpy.tile(row, (1, *hours, 1))}
    values: Any = ReferenceEvaluator(parsed).run(None, inputs, intermediate=True)

    memory_bytes = operations = 0
    for node in graph.node:
        operands, results = (
            [numpy.asarray(values[name]) for name in names if name] for names in (node.input, node.output)
        )
        made = sum(result.size for result in results)
        memory_bytes += sum(result.nbytes for result in results)
        operations += OPERATIONS_PER_NUMBER * made + _products(node.op_type, operands, made)
    return memory_bytes, operations


def _products(operator: str, operands: list[Any], made: int) -> int:
    """The multiply-adds of an operator that makes `made` numbers. Most read each operand once."""
    sizes = [int(operand.size) for operand in operands]
    match operator:
        case "Gather" | "Shape":
            return made
        case "MatMul" | "MatMulInteger":
            return made * int(operands[0].shape[-1])
        case "Gemm":
            return int((made * sizes[0] * sizes[1]) ** 0.5)
        case "Conv" | "ConvInteger" | "ConvTranspose":
            return made * sizes[1] // len(operands[1])
        case "RNN" | "GRU" | "LSTM":
            return sizes[0] // int(operands[0].shape[-1]) * (sizes[1] + sizes[2])
        case "Einsum" | "Attention":
            return made * max(max(operand.shape, default=1) for operand in operands)
    return sum(sizes)
