# Can the tests install PyTorch without its libraries for GPUs?

**The problem.** `target/venv` takes 7.1 GB, and most of that is for GPUs, which no test uses. PyPI has only the CUDA build for Linux, and PyTorch's own index could not be reached from where we tried this. conda-forge has a build for processors.

| option | size | result |
|---|---|---|
| conda-forge's Python and `pytorch-cpu`, with the venv made from that Python | 3.2 GB | 50 of 64 tests of workers failed, since that Python has no `os.memfd_create`. With that mended, the 25 tests of `learner check` and of the package passed. It also lacks `os.pidfd_open` and `signal.pidfd_send_signal`, by which four fault tests end exactly the processes that they froze. |
| The system's Python, with conda-forge's `torch` linked into the venv or named in a `.pth` file | the same | `import torch` fails, because it finds MKL only through the search path that is built into conda-forge's Python. |
| **PyPI's build, as before** | 7.1 GB | It works. |

We kept PyPI's build. The first option would need a second installer that users may not have, and a change to fault tests for the sake of 4 GB.
An index with the build for processors would need no change here: pip takes it from `PIP_EXTRA_INDEX_URL`. We could not test that.

**What the attempt found.** No worker could start under conda-forge's Python, which many data scientists use. `tamsin.machine` now supplies the missing function.
Calling the C library from `wire.py` and `shard.py` would have been plainer, but those files are part of every learner's fingerprint.
