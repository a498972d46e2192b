"""Names a learner's code and libraries, so that a site notices when they change.

Weights and other data are pinned by their effect instead: see crates/worker/src/sample.rs.
"""

import ast
import contextlib
import functools
import hashlib
import importlib.metadata
import sys
from collections.abc import Iterator, Sequence
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from pathlib import Path
from types import CodeType, ModuleType

# The parts of this package that decide what a checkpoint holds.
_OWN_FILES = [
    "export.py",
    "learner.py",
    "libraries.py",
    "pytorch.py",
    "shard.py",
    "trees.py",
    "wire.py",
    "worker.py",
]
# Model specs pin the hash of those files, and that of each of `_OWN_LIBRARIES`, so a new one stops the training of
# every federation that upgrades. After a change that alters no sound checkpoint, the new hash goes here, and stands
# for the first that was released.
_TRAINS_ALIKE = {
    "824f644c8876826e5f7bdf0fa6cf43386b9ae88e4d10621be153a5a11c8a2f80": (
        "8dcde9350d21798cccaca50cd8f7cf781914fbdb63a04fd3e0e8f13d6595a11a"
    ),
    "a04cb5d82594a4a3f8840b20f6765086187ad5e0850587aff8f9bf3729203e88": (
        "703700d3fccb2655315129797462e0616f18f9c14056ccf12cc63eee44ae1e02"
    ),
}
# What its modules import on a learner's behalf.
_OWN_IMPORTS = {
    "tamsin.pytorch": {"torch", "onnx"},
    "tamsin.sklearn": {"tamsin.sklearn", "sklearn", "skl2onnx", "scipy", "onnx"},
    "tamsin.trees": {"onnx"},
}
# Modules that are pinned like libraries, so that a change to one stops only the learners that use it.
_OWN_LIBRARIES = {"tamsin.sklearn": ["onnx_ml.py", "rounding.py", "sklearn.py"]}
_LIBRARY_FOLDERS = {"site-packages", "dist-packages"}

# The text of each module of your own, as this process has hashed it.
_pinned: dict[Path, bytes] = {}


def fingerprint(file: Path) -> dict[str, str]:
    """Hashes `file` and the modules of your own that it imports, and gives the versions of the libraries."""
    sources, libraries = code_of(file)
    found = {name: _hash(text) for name, text in sources.items()}
    found["python"] = f"{sys.version_info.major}.{sys.version_info.minor}"
    for module in libraries - sys.stdlib_module_names:
        # What follows a plus, as in 2.11.0+cu130, names a build for some hardware. Each site pins its own.
        found |= {name: version.partition("+")[0] for name, version in versions(module).items()}
    found["tamsin"] = _hash_own(_OWN_FILES)
    return found


def code_of(file: Path) -> tuple[dict[str, bytes], set[str]]:
    """The text of `file` and of the modules of your own that it imports, and the libraries that they use."""
    files, libraries = files_of(file)
    return {name: _read(path) for name, path in files.items()}, libraries


def files_of(file: Path) -> tuple[dict[str, Path], set[str]]:
    """The same with each module's path in place of its text."""
    # A version says nothing of a module that lies elsewhere, on PYTHONPATH or installed for editing.
    elsewhere = [path for path in map(Path, sys.path) if path.name not in _LIBRARY_FOLDERS]
    sources: dict[str, Path] = {}
    libraries = {"numpy"}
    pending = [(file.name, file)]
    while pending:
        name, source = pending.pop()
        if name in sources:
            continue
        sources[name] = source
        for module in _imports(_read(source)):
            top = module.partition(".")[0]
            is_provided = top == "tamsin" or top in sys.stdlib_module_names
            if own := _find(top, [file.parent] if is_provided else [*_origin(top), file.parent, *elsewhere]):
                pending += own
            else:
                libraries |= _OWN_IMPORTS.get(module, {top})
    return sources, libraries


def _origin(module: str) -> list[Path]:
    """The folder from which it has been imported, by whatever means, unless that is one of libraries."""
    origin = Path(getattr(sys.modules.get(module), "__file__", None) or "")
    if origin.suffix != ".py" or not _LIBRARY_FOLDERS.isdisjoint(origin.parts):
        return []
    return [origin.parents[origin.stem == "__init__"]]


def _read(path: Path) -> bytes:
    return _pinned[place] if (place := path.absolute()) in _pinned else path.read_bytes()


@contextlib.contextmanager
def pinning(file: Path) -> Iterator[dict[str, str]]:
    """Import the learner within this. It gives the fingerprint, which is whole at the end.

    From then on this process imports your modules as they were hashed, even if `train` imports one after an edit.
    """
    found: dict[str, str] = {}
    folders = list(sys.path)
    sys.meta_path.insert(sys.meta_path.index(PathFinder), _PinnedFinder)
    _pin(file, found)
    yield found
    # The learner may have added a folder of your modules. What libraries add lies among themselves.
    whole = list(sys.path)
    added = [path for path in whole if path not in folders and _LIBRARY_FOLDERS.isdisjoint(Path(path).parts)]
    sys.path[:] = folders + added
    try:
        _pin(file, found)
    finally:
        sys.path[:] = whole


def _pin(file: Path, found: dict[str, str]) -> None:
    _pinned.update({path.absolute(): _read(path) for path in files_of(file)[0].values()})
    found |= fingerprint(file)


class _PinnedFinder:
    @staticmethod
    def find_spec(
        name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path, target)
        if spec and spec.origin and Path(spec.origin).absolute() in _pinned:
            spec.loader = _PinnedLoader(name, spec.origin)
        return spec


class _PinnedLoader(SourceFileLoader):
    def get_code(self, fullname: str) -> CodeType:
        return compile(_pinned[Path(self.path).absolute()], self.path, "exec", dont_inherit=True)


def _find(module: str, folders: list[Path]) -> list[tuple[str, Path]]:
    """The source files of a module or package, from the first folder that has it."""
    for folder in folders:
        if files := [*folder.glob(f"{module}.py"), *folder.glob(f"{module}/**/*.py")]:
            if _is_installed(module, folder):
                return []
            return [(str(file.relative_to(folder)), file) for file in files]
    return []


def _is_installed(module: str, folder: Path) -> bool:
    """Whether pip put it there, as with `--target`. It is then a library, and has a version."""
    lines = (line for record in folder.glob("*.dist-info/RECORD") for line in record.read_text().split("\n"))
    return any(line.startswith((f"{module}/", f"{module}.py,")) for line in lines)


def _imports(source: bytes) -> Iterator[str]:
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom) and node.module and node.level == 0:
            yield node.module
            if node.module == "tamsin":
                yield from (f"tamsin.{alias.name}" for alias in node.names)


@functools.cache
def versions(module: str) -> dict[str, str]:
    """Cached, so that a trainer reports the version that its supervisor imported, whatever is installed since."""
    if module == "tamsin":
        return {}
    if module in _OWN_LIBRARIES:
        return {module: _hash_own(_OWN_LIBRARIES[module])}
    try:
        return {module: importlib.metadata.version(module)}
    except importlib.metadata.PackageNotFoundError:
        # Installed under another name, as sklearn is. This search is slow, so it comes second.
        names = importlib.metadata.packages_distributions().get(module, [])
        return {name: importlib.metadata.version(name) for name in names}


def _hash_own(files: list[str]) -> str:
    found = _hash(b"".join(Path(__file__).with_name(name).read_bytes() for name in files))
    return _TRAINS_ALIKE.get(found, found)


def _hash(text: bytes) -> str:
    return hashlib.sha256(text).hexdigest()
