"""Saving, restoring and exporting for a PyTorch learner."""

import copy
import io
import json
import warnings
from abc import abstractmethod
from collections.abc import Iterator, Mapping, Sequence
from typing import Any, Protocol

import numpy as np
import torch
from numpy.typing import NDArray

from tamsin.learner import Learner, Slice

# With more threads, sums are split among them, and the bits depend on how many there are.
torch.set_num_threads(1)
torch.use_deterministic_algorithms(True)
# oneDNN divides its sums by the size of the processor's caches.
torch.backends.mkldnn.enabled = False  # type: ignore[assignment]
# Attention's fused path for inference cannot be exported.
torch.backends.mha.set_fastpath_enabled(False)


class Stateful(Protocol):
    """A module, optimizer or scheduler."""

    def state_dict(self) -> Mapping[str, Any]: ...

    def load_state_dict(self, state_dict: Any, /) -> Any: ...


class TorchLearner(Learner):
    """A learner that has only to build its network, train it, and list what has state.

    All that the network learns must be in its parameters and buffers.
    """

    network: torch.nn.Module
    """Maps rows by inputs to a logit for each row; or, with a `window`, stays by hours by inputs to one for
    each hour, which must not depend on later hours."""

    def __init__(self, inputs: Sequence[str], seed: int) -> None:
        self.inputs = inputs
        torch.manual_seed(seed)

    @classmethod
    def gpu(cls) -> str | None:
        if not torch.cuda.is_available():
            return None
        card = torch.cuda.get_device_properties(0)
        libraries = f"CUDA {torch.version.cuda}, cuDNN {torch.backends.cudnn.version()}"
        return f"{card.name} ({card.multi_processor_count} multiprocessors, {libraries})"

    @abstractmethod
    def stateful(self) -> Sequence[Stateful]:
        """Everything that training changes: the network, its optimizer, any scheduler."""

    def save(self) -> bytes:
        return _dump([part.state_dict() for part in self.stateful()])

    def restore(self, state: bytes) -> None:
        for part, saved in zip(self.stateful(), _load(state), strict=True):
            part.load_state_dict(saved)

    def predict(self, inputs: NDArray[np.float32]) -> NDArray[np.float32]:
        rows = torch.from_numpy(inputs)
        if self.window:
            rows = torch.nn.functional.pad(rows, (0, 0, 0, self.window - len(inputs)))[None]
        with torch.no_grad():
            return _array(self._for_serving()(rows).flatten()[: len(inputs)])

    def export(self) -> bytes:
        # Each export is traced afresh, since a trace keeps whatever values the network's code has read.
        hours = [self.window] if self.window else []
        file: Any = io.BytesIO()
        # The exporter's warnings are of its own age, and of shapes that vary, which these never do.
        with warnings.catch_warnings(action="ignore"):
            torch.onnx.export(
                self._for_serving(),
                (torch.zeros(1, *hours, len(self.inputs)),),
                file,
                input_names=["inputs"],
                output_names=["risk"],
                opset_version=17,
                do_constant_folding=False,
                dynamo=False,
            )
        return bytes(file.getvalue())

    def _for_serving(self) -> torch.nn.Module:
        """A copy of the network that gives probabilities, on the processor and without dropout."""
        return torch.nn.Sequential(copy.deepcopy(self.network), torch.nn.Sigmoid()).cpu().eval()


def batches_of_stays(
    data: Slice, epochs: int, size: int, seed: int, device: str = "cpu"
) -> Iterator[tuple[torch.Tensor, torch.Tensor, torch.Tensor]]:
    """`data.draw_stays`, `size` at a time: their inputs, their labels, and which hours are not padding."""
    columns = torch.from_numpy(data.inputs), torch.from_numpy(data.labels), torch.ones(len(data.labels)) > 0
    stays = data.draw_stays(epochs, seed)
    for first in range(0, len(stays), size):
        inputs, labels, is_real = (
            torch.nn.utils.rnn.pad_sequence([column[stay] for stay in stays[first:][:size]], batch_first=True)
            for column in columns
        )
        yield inputs.to(device), labels.to(device), is_real.to(device)


def _array(tensor: torch.Tensor) -> NDArray[Any]:
    return tensor.numpy(force=True)


def _dump(tree: object) -> bytes:
    """A line of JSON, then the tensors' bytes. Unlike a pickle, it depends on values alone and runs no code."""
    tensors: list[bytes] = []

    def encode(value: object) -> object:
        match value:
            case torch.Tensor():
                array = _array(value)
                tensors.append(array.tobytes())
                return {"tensor": [array.dtype.str, array.shape]}
            case Mapping():
                return {"dict": [[key, encode(item)] for key, item in value.items()]}
            case tuple():
                return {"tuple": [encode(item) for item in value]}
            case list():
                return [encode(item) for item in value]
        return value

    return b"".join([json.dumps(encode(tree)).encode(), b"\n", *tensors])


def _load(state: bytes) -> Any:
    stream = io.BytesIO(state)

    def decode(value: Any) -> Any:
        match value:
            case {"tensor": [dtype, shape]}:
                array = np.empty(shape, dtype)
                stream.readinto(array.reshape(-1).data)
                return torch.from_numpy(array)
            case {"dict": items}:
                return {key: decode(item) for key, item in items}
            case {"tuple": items}:
                return tuple(map(decode, items))
            case list():
                return list(map(decode, value))
        return value

    return decode(json.loads(stream.readline()))
