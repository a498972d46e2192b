"""Imports a learner's libraries in the supervisor, so that no trainer pays for it."""

import contextlib
import gc
import importlib
import os
import tempfile
from pathlib import Path

from tamsin.confinement import Scratch
from tamsin.fingerprint import code_of, versions

# For each library, the modules that training would import. Only these are imported ahead, because they are known to
# bear a fork: they initialise no GPU, and keep no file open that a trainer could write. Each trainer imports any
# other library for itself.
_FORK_SAFE = {
    "numpy": ["numpy.random", "pyarrow.ipc", "pandas", "onnx.reference.ops"],
    "torch": ["torch", "torch._dynamo", "torch.onnx.utils"],
    "lightgbm": ["lightgbm"],
    "xgboost": ["xgboost"],
    "scipy": ["scipy"],
    "sklearn": ["sklearn"],
    "skl2onnx": ["skl2onnx"],
}


def import_ahead(file: Path) -> None:
    """Any failure is left for the trainer to meet and report."""
    # PyTorch otherwise initialises CUDA to learn whether there is a GPU, and no forked process can then use it.
    os.environ["PYTORCH_NVML_BASED_CUDA_CHECK"] = "1"
    scratch = Scratch()
    tempfile.tempdir = str(scratch.path)
    with contextlib.suppress(OSError, SyntaxError):
        for library in sorted(code_of(file)[1] & _FORK_SAFE.keys()):
            versions(library)
            for module in _FORK_SAFE[library]:
                with contextlib.suppress(Exception):
                    importlib.import_module(module)
    scratch.remove()
    del os.environ["PYTORCH_NVML_BASED_CUDA_CHECK"]
    # PyTorch has named its cache after the folder that has just been removed.
    os.environ.pop("TORCHINDUCTOR_CACHE_DIR", None)
    # A trainer's garbage collector would otherwise touch, and so copy, every page of these modules.
    gc.freeze()
