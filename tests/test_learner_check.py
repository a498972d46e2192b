"""`tamsin learner check` passes the example, and catches each way in which we spoil it."""

import hashlib
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from federation import ROOT, TAMSIN, tamsin
from puppetry import puppet

from tamsin.fingerprint import fingerprint

EXAMPLE = (ROOT / "python/examples/sepsis_net.py").read_text()
SEEDING = "torch.manual_seed(seed)  # For the dropout."
UNUSUAL_LAYER = ("nn.ReLU()", "nn.LogSoftmax(1)")
BLOAT = """class Bloat(nn.Module):
    def forward(self, x):
        return x + 0 * x[:1].repeat(1, 3_000_000).sum() if torch.jit.is_tracing() else x
"""

# For each flaw: the edits that plant it, and words from the trial that must fail and from its finding.
FLAWS = {
    "none": ([], None),
    "none, though it scales its inputs in place": (
        [(SEEDING, f"{SEEDING}\n        data.inputs[:] *= 2")],
        None,
    ),
    "unseeded dropout": ([(SEEDING, "")], ("two processes", "not seeded")),
    "forgotten optimizer": (
        [("[self.network, self.optimizer]", "[self.network]")],
        ("resumes from a checkpoint", "optimizer's state"),
    ),
    "scaler fitted on the first shard": (
        [
            ("EPOCHS = 4", "EPOCHS = 4\nFITTED = {}"),
            ("(data.inputs)", "(data.inputs - FITTED.setdefault('mean', data.inputs.mean(0)))"),
        ],
        ("shard that the worker trained before", "risks differ by up to"),
    ),
    "a state that notes the time": (
        [
            ("import torch\n", "import time\n\nimport torch\n"),
            (
                "    def stateful",
                "    def save(self):\n        return super().save() + b'%d' % time.time_ns()\n\n    def stateful",
            ),
        ],
        ("two processes", "writes something else as well"),
    ),
    "a layer that cannot be shared": ([UNUSUAL_LAYER], ("can serve", "LogSoftmax is not supported")),
    "an export that is not its model": (
        [
            (
                "    def stateful",
                "    def predict(self, inputs):\n        return super().predict(inputs) * 0.99\n\n    def stateful",
            )
        ],
        ("own risks", "where the learner's own `predict` gives"),
    ),
    "a small model at home that makes a huge value": (
        [
            ("shared = True", "shared = False"),
            ("nn.ReLU()", "Bloat()"),
            ("class SepsisNet", BLOAT + "class SepsisNet"),
        ],
        ("can serve", "no site could afford it"),
    ),
    "a false claim to be monotone": ([("shared = True", "monotone = True")], ("can serve", "not in Lactate")),
    "none, with that layer at home": ([UNUSUAL_LAYER, ("shared = True", "shared = False")], None),
}


@pytest.fixture(scope="module")
def checks(tmp_path_factory):
    def check(flaw, folder):
        source = EXAMPLE
        for old, new in FLAWS[flaw][0]:
            assert old in source
            source = source.replace(old, new)
        (folder / "net.py").write_text(source)
        worker = f"{sys.executable} -m tamsin.worker net.py"
        command = [TAMSIN, "learner", "check", "--json", worker]
        return subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, check=False)

    # Each check starts four workers, which spend their time importing PyTorch.
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // 4)) as pool:
        return {flaw: pool.submit(check, flaw, tmp_path_factory.mktemp("learner")) for flaw in FLAWS}


@pytest.mark.parametrize("flaw", FLAWS)
def test_check(checks, flaw):
    done, expected = checks[flaw].result(), FLAWS[flaw][1]
    last = json.loads(done.stdout)["findings"][-1]
    if expected:
        assert done.returncode == 1 and expected[0] in last["trial"] and expected[1] in last["fault"], last
    else:
        assert done.returncode == 0 and last["fault"] is None


@pytest.mark.parametrize("name", ["transformer", "boosted"])
def test_a_transformer_and_xgboost_pass(name):
    tamsin("learner", "check", f"{sys.executable} -m tamsin.worker {ROOT}/tests/learners/{name}.py")


@pytest.mark.parametrize(
    "example, count",
    [("gru", "torch.get_num_threads()"), ("trees", "min(pool['num_threads'] for pool in threadpool_info())")],
)
def test_a_learner_gets_its_threads_and_has_the_same_bits_on_one_core_as_on_all(tmp_path, example, count):
    source = (ROOT / f"python/examples/{example}.py").read_text()
    training = "    def train(self, data: "
    counting = f"    threads = 2\n\n    def train(self, data, seed):\n        assert {count} == 2\n        self.fit(data, seed)\n\n"
    source = "from threadpoolctl import threadpool_info\n" + source.replace(
        training, counting + "    def fit(self, data: "
    )
    (tmp_path / "net.py").write_text(
        source.replace("TREES = 200", "TREES = 12").replace("EPOCHS = 4", "EPOCHS = 1")
    )
    worker = f"{sys.executable} -m tamsin.worker {tmp_path}/net.py"
    # Only the first of the check's workers is kept to one core, and the others must agree with it.
    script = (
        f"mkdir {tmp_path}/first && exec taskset -c {max(os.sched_getaffinity(0))} {worker}; exec {worker}"
    )
    tamsin("learner", "check", f"sh -c '{script}'")


@pytest.mark.parametrize("own_setting", ["0", "None"])
def test_a_learner_may_use_the_name_threads_for_what_is_no_count(
    tmp_path: Path, strings: Path, own_setting: str
) -> None:
    learner = puppet(tmp_path)
    learner.write_text(learner.read_text().replace("    gpus = 0.5", f"    threads = {own_setting}"))
    tamsin("learner", "check", f"{sys.executable} -m tamsin.worker {learner}")


def test_the_fingerprint_covers_modules_beside_the_learner_and_their_libraries(tmp_path):
    (tmp_path / "net.py").write_text("import json\nfrom layers import block")
    (tmp_path / "layers.py").write_text("import torch")
    (tmp_path / "unrelated.py").write_text("import pandas")
    before = fingerprint(tmp_path / "net.py")
    assert set(before) == {"net.py", "layers.py", "torch", "numpy", "python", "tamsin"}

    (tmp_path / "layers.py").write_text("import torch\nWIDTH = 2")
    assert {item for item, _ in before.items() ^ fingerprint(tmp_path / "net.py").items()} == {"layers.py"}


def test_the_package_has_the_fingerprint_that_the_model_specs_of_9c4fe45_pin(tmp_path):
    """If this fails, see `_TRAINS_ALIKE` in fingerprint.py."""
    (tmp_path / "net.py").write_text("")
    pinned = "8dcde9350d21798cccaca50cd8f7cf781914fbdb63a04fd3e0e8f13d6595a11a"
    assert fingerprint(tmp_path / "net.py")["tamsin"] == pinned


def test_a_worker_pins_modules_on_a_path_that_the_learner_adds_and_runs_them_as_pinned(tmp_path: Path) -> None:
    (tmp_path / "team").mkdir()
    (settings := tmp_path / "team/settings.py").write_text("BATCH = 512")
    (tmp_path / "net.py").write_text(
        "import sys\nsys.path.insert(0, 'team')\ndef train():\n    import settings\n    return settings.BATCH"
    )
    worker = f"""
from pathlib import Path
from tamsin.fingerprint import pinning
with pinning(Path("net.py").resolve()) as found:
    import net
Path({str(settings)!r}).write_text("BATCH = 2048")
print(found["settings.py"], net.train())
"""
    said = subprocess.check_output([sys.executable, "-c", worker], cwd=tmp_path, text=True)
    assert said.split() == [hashlib.sha256(b"BATCH = 512").hexdigest(), "512"]


def test_a_worker_pins_the_module_that_was_imported_and_not_one_of_the_same_name(tmp_path: Path) -> None:
    (tmp_path / "team").mkdir()
    (tmp_path / "team/settings.py").write_text("BATCH = 512")
    (tmp_path / "settings.py").write_text("BATCH = 1")
    (tmp_path / "net.py").write_text("import sys\nsys.path.insert(0, 'team')\nimport settings\nsys.path.pop(0)")
    worker = """
from pathlib import Path
from tamsin.fingerprint import pinning
with pinning(Path("net.py").resolve()) as found:
    import net
print(found["settings.py"])
"""
    said = subprocess.check_output([sys.executable, "-c", worker], cwd=tmp_path, text=True)
    assert said.strip() == hashlib.sha256(b"BATCH = 512").hexdigest()


def test_the_fingerprint_covers_your_modules_elsewhere_on_the_path(tmp_path, monkeypatch):
    (tmp_path / "net.py").write_text("import shared_layers")
    (tmp_path / "lib").mkdir()
    monkeypatch.syspath_prepend(tmp_path / "lib")
    (tmp_path / "lib/shared_layers.py").write_text("WIDTH = 1")
    before = fingerprint(tmp_path / "net.py")
    (tmp_path / "lib/shared_layers.py").write_text("WIDTH = 2")
    assert fingerprint(tmp_path / "net.py") != before


def test_a_library_that_pip_put_on_the_path_is_named_by_its_version(tmp_path, monkeypatch):
    files = {
        "net.py": "import huge",
        "lib/huge/__init__.py": "",
        "lib/huge-2.0.dist-info/METADATA": "Name: huge\nVersion: 2.0+cu130\n",
        "lib/huge-2.0.dist-info/RECORD": "huge/__init__.py,,\n",
    }
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.syspath_prepend(tmp_path / "lib")
    assert fingerprint(tmp_path / "net.py")["huge"] == "2.0"
