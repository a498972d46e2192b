"""Names a learner's code and libraries, so that a site notices when they change."""

import ast
import hashlib
import importlib.metadata
import sys
from collections.abc import Iterator
from pathlib import Path

# The parts of this package that decide what a checkpoint holds.
_OWN_FILES = ["learner.py", "pytorch.py", "worker.py"]


def fingerprint(file: Path) -> dict[str, str]:
    """Hashes `file` and the modules beside it that it imports, and gives the versions of what they import."""
    sources: dict[Path, bytes] = {}
    libraries = {"numpy"}
    pending = [file]
    while pending:
        source = pending.pop()
        if source in sources:
            continue
        sources[source] = source.read_bytes()
        for module in _imports(sources[source]):
            top = module.partition(".")[0]
            beside = [*file.parent.glob(f"{top}.py"), *file.parent.glob(f"{top}/**/*.py")]
            if beside:
                pending += beside
            else:
                libraries |= {"torch", "onnx"} if module == "tamsin.pytorch" else {top}

    found = {str(source.relative_to(file.parent)): _hash(text) for source, text in sources.items()}
    found["python"] = f"{sys.version_info.major}.{sys.version_info.minor}"
    for module in libraries - sys.stdlib_module_names:
        found |= _versions(module)
    found["tamsin"] = _hash(b"".join(Path(__file__).with_name(name).read_bytes() for name in _OWN_FILES))
    return found


def _imports(source: bytes) -> Iterator[str]:
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom) and node.module and node.level == 0:
            yield node.module


def _versions(module: str) -> dict[str, str]:
    if module == "tamsin":
        return {}
    try:
        return {module: importlib.metadata.version(module)}
    except importlib.metadata.PackageNotFoundError:
        # Installed under another name, as sklearn is. This search is slow, so it comes second.
        names = importlib.metadata.packages_distributions().get(module, [])
        return {name: importlib.metadata.version(name) for name in names}


def _hash(text: bytes) -> str:
    return hashlib.sha256(text).hexdigest()
