"""An error that a shard's records cause costs its member and holds up no erasure. Any other is tried again."""

import subprocess
import sys
import traceback
from collections.abc import Callable
from concurrent.futures.process import BrokenProcessPool
from pathlib import Path

import pytest
from federation import Federation, eventually, tamsin

from tamsin.export import is_fault_of_machine

# The sample and `tamsin learner check` never have two slices.
LEARNER = """
from pathlib import Path

import numpy as np
from onnx import TensorProto, helper, numpy_helper

import tamsin
from tamsin.export import blaming_records


class LibraryError(Exception):
    pass


class Raising(tamsin.Learner):
    shards, slices = 1, 2

    def __init__(self, inputs, seed):
        self.weights = np.zeros(len(inputs), np.float32)

    def train(self, data, seed):
        self.is_depleted = data.count == 2 and not data.labels.any()
        is_broken = data.count == 2 and Path(__file__).with_name("broken").exists()
        self.weights -= 0.1 * (self.predict(data.inputs) - data.labels) @ data.inputs / len(data.labels)
        {in_train}

    def predict(self, inputs):
        return 1 / (1 + np.exp(-inputs @ self.weights))

    def save(self):
        return self.weights.tobytes()

    def restore(self, state):
        self.weights = np.frombuffer(state, np.float32).copy()
        {in_restore}

    def export(self):
        {in_export}
        nodes = [helper.make_node("MatMul", ["x", "w"], ["z"]), helper.make_node("Sigmoid", ["z"], ["y"])]
        x = helper.make_tensor_value_info("x", TensorProto.FLOAT, [1, len(self.weights)])
        y = helper.make_tensor_value_info("y", TensorProto.FLOAT, [1, 1])
        weights = numpy_helper.from_array(self.weights[:, None], "w")
        return helper.make_model(helper.make_graph(nodes, "raising", [x], [y], [weights])).SerializeToString()


def fail(is_due, error):
    if is_due:
        raise error


def need_library(is_away):
    try:
        fail(is_away, ImportError())
    except ImportError:
        fail(True, ValueError())
"""
PATIENTS = [f"P-{number}" for number in range(80)]
SEPTIC = PATIENTS[::4]


def start(
    federation: Callable[..., Federation],
    folder: Path,
    in_train: str,
    in_export: str = "pass",
    in_restore: str = "pass",
) -> tuple[Federation, str]:
    text = LEARNER.format(in_train=in_train, in_export=in_export, in_restore=in_restore)
    (folder / "raising.py").write_text(text)
    worker = f"{sys.executable} -m tamsin.worker {folder}/raising.py"
    net = federation(1, "--worker", worker).start()
    net.load("site-1", PATIENTS)
    net.settle()
    assert not net.persist("site-1", "/v1/status").get("left_out")
    return net, worker


def left_out_once_complete(net: Federation, worker: str, erasures: list[str]) -> object:
    for erasure in erasures:
        eventually(lambda: net.persist("site-1", f"/v1/erasures/{erasure}")["state"] == "complete")
    net.settle()
    tamsin("audit", net.folder / "site-1", "--worker", worker)
    return net.persist("site-1", "/v1/status").get("left_out")


@pytest.mark.parametrize(
    "in_train, in_export, reason",
    [
        ("assert not self.is_depleted", "pass", "`train` raises AssertionError"),
        ("pass", "fail(self.is_depleted, RuntimeError())", "the export raises RuntimeError"),
        (
            "with blaming_records('the fit'): fail(self.is_depleted, LibraryError())",
            "pass",
            "the fit raises LibraryError",
        ),
    ],
    ids=["train", "export", "fit"],
)
def test_erasures_complete_without_a_member_whose_learner_raises_on_what_is_left(
    federation: Callable[..., Federation], tmp_path: Path, in_train: str, in_export: str, reason: str
) -> None:
    net, worker = start(federation, tmp_path, in_train, in_export)
    assert reason in str(left_out_once_complete(net, worker, net.erase("site-1", SEPTIC)))
    net.load("site-1", [f"Q-{number}" for number in range(160)])
    assert not left_out_once_complete(net, worker, [])


@pytest.mark.parametrize(
    "in_train",
    [
        "fail(is_broken, ValueError())",
        "fail(is_broken and len(data.labels) < 1000, ValueError('std::bad_alloc'))",
        "with blaming_records('the fit'): fail(is_broken, ValueError('std::bad_alloc'))",
        "with blaming_records('the fit'): need_library(is_broken)",
    ],
    ids=["any rows", "memory", "memory in a fit", "import in a fit"],
)
def test_a_passing_fault_that_spares_the_sample_costs_no_member(
    federation: Callable[..., Federation], tmp_path: Path, in_train: str
) -> None:
    net, worker = start(federation, tmp_path, in_train)
    (tmp_path / "broken").touch()
    (erasure,) = net.erase("site-1", ["P-1"])
    eventually(lambda: "ValueError" in str(net.persist("site-1", "/v1/status").get("trouble")))
    assert net.persist("site-1", f"/v1/erasures/{erasure}")["state"] != "complete"
    (tmp_path / "broken").unlink()
    assert not left_out_once_complete(net, worker, [erasure])


@pytest.mark.parametrize(
    "in_train, in_restore, reason",
    [
        (
            "if self.is_depleted: self.weights[0] = 7",
            "assert self.weights[0] != 7",
            "`restore` raises AssertionError",
        ),
        (
            "if data.count == 2 and data.number == 1: assert self.is_restored and not self.is_depleted",
            "self.is_restored = True",
            "`train` raises AssertionError",
        ),
    ],
    ids=["restore", "needs an earlier slice"],
)
def test_erasures_complete_when_the_error_comes_with_an_earlier_slices_state(
    federation: Callable[..., Federation], tmp_path: Path, in_train: str, in_restore: str, reason: str
) -> None:
    net, worker = start(federation, tmp_path, in_train, in_restore=in_restore)
    assert reason in str(left_out_once_complete(net, worker, net.erase("site-1", SEPTIC)))
    net.load("site-1", [f"Q-{number}" for number in range(160)])
    assert not left_out_once_complete(net, worker, [])


def test_a_passing_fault_in_restore_costs_no_member(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    in_restore = "fail(Path(__file__).with_name('broken').exists(), ValueError())"
    net, worker = start(federation, tmp_path, "pass", in_restore=in_restore)
    (tmp_path / "broken").touch()
    (erasure,) = net.erase("site-1", ["P-1"])
    eventually(lambda: "ValueError" in str(net.persist("site-1", "/v1/status").get("trouble")))
    assert net.persist("site-1", f"/v1/erasures/{erasure}")["state"] != "complete"
    (tmp_path / "broken").unlink()
    assert not left_out_once_complete(net, worker, [erasure])


def test_an_error_that_wraps_a_fault_of_the_machine_is_one() -> None:
    wrapper = ValueError("the fit failed")
    assert not is_fault_of_machine(wrapper)
    wrapper.__cause__ = TimeoutError()
    assert is_fault_of_machine(wrapper)
    assert is_fault_of_machine(ValueError("All the 2 fits failed. FileNotFoundError: weights.npy"))


@pytest.mark.parametrize(
    "error",
    [
        subprocess.CalledProcessError(-9, "helper"),
        subprocess.CalledProcessError(137, "sh"),
        subprocess.TimeoutExpired("helper", 5),
        BrokenProcessPool(),
        EOFError(),
        RuntimeError("DataLoader worker (pid 7) is killed by signal: Killed."),
        RuntimeError("DataLoader worker (pid(s) 7) exited unexpectedly"),
    ],
    ids=repr,
)
def test_a_helper_that_is_killed_or_late_is_a_fault_of_the_machine(error: Exception) -> None:
    assert is_fault_of_machine(error)


def test_a_helper_that_gives_up_by_itself_may_have_failed_on_the_records() -> None:
    assert not is_fault_of_machine(subprocess.CalledProcessError(1, "helper"))


def test_a_shortage_that_strikes_only_long_stays_costs_no_member(
    federation: Callable[..., Federation], tmp_path: Path
) -> None:
    in_train = "fail(is_broken and np.bincount(data.stays).max() >= 200, ValueError())"
    net, worker = start(federation, tmp_path, in_train)
    table = "patient_id,encounter_id,hour,HR,SepsisLabel\n"
    table += "".join(f"long,1,{hour},80,0\n" for hour in range(1, 201))
    net.persist("site-1", "/v1/records", data=table, headers={"Content-Type": "text/csv"})
    net.settle()
    (tmp_path / "broken").touch()
    (erasure,) = net.erase("site-1", ["P-1"])
    eventually(lambda: "ValueError" in str(net.persist("site-1", "/v1/status")))
    (tmp_path / "broken").unlink()
    assert not left_out_once_complete(net, worker, [erasure])


def test_neither_a_path_nor_a_handled_import_makes_a_fault_of_the_machine() -> None:
    report = 'All fits failed.\n  File "/opt/cuda12/fit.py", line 1\n    allocate(y)\nValueError: one class'
    after_fallback = ValueError("one class")
    after_fallback.__context__ = ImportError()
    assert [is_fault_of_machine(error) for error in (ValueError(report), after_fallback)] == [False, False]
    after_fallback.__context__ = MemoryError()
    assert is_fault_of_machine(after_fallback)


@pytest.mark.parametrize("gives_up", [True, False])
def test_a_failed_import_is_a_fault_of_the_machine_if_its_handler_gives_up(gives_up: bool) -> None:
    with pytest.raises(ValueError) as raised:
        try:
            __import__("no_such_library")
        except ImportError:
            if gives_up:
                raise ValueError("large shards need that library") from None
            max([])
    assert is_fault_of_machine(raised.value) == gives_up
    raised.value.__suppress_context__ = False
    quoted = ValueError("All fits failed.\n" + "".join(traceback.format_exception(raised.value)))
    assert is_fault_of_machine(quoted) == gives_up


def test_a_handled_import_that_a_search_quotes_is_no_fault_of_the_machine() -> None:
    def quoted(error: Exception) -> ValueError:
        return ValueError("All fits failed.\n" + "".join(traceback.format_exception(error)))

    after_fallback, missing = ValueError("one class"), ModuleNotFoundError("No module named 'cuda'")
    after_fallback.__context__ = missing
    assert [is_fault_of_machine(quoted(error)) for error in (after_fallback, missing)] == [False, True]
    after_fallback.__context__ = ImportError("Missing optional dependency.\nInstall it.")
    after_fallback.__context__.__cause__ = missing
    assert not is_fault_of_machine(quoted(after_fallback))
