"""Takes the lists that callers pass, and refuses whatever would be misread by iterating over it.

Iterating over a string gives its letters, and over a frame or a dictionary its headings.
"""

from collections.abc import Iterable, Mapping, Sequence
from datetime import date
from decimal import Decimal
from typing import Any, TypeVar

Item = TypeVar("Item")


def listed(items: Iterable[Item], name: str, kind: str = "id") -> list[Item]:
    """The items of the argument `name`, each of which is one `kind`."""
    if isinstance(items, str | bytes):
        raise TypeError(f"{name} must be a list of {kind}s, not one {kind}")
    if hasattr(items, "columns"):
        raise TypeError(f"{name} must be a list of {kind}s, not the whole frame; pass its column or its rows")
    if isinstance(items, Mapping):
        raise TypeError(f"{name} must be a list of {kind}s, not a dictionary")
    return list(items)


def listed_ids(ids: Iterable[str], name: str) -> list[str]:
    """A number has lost its leading zeros, and would name somebody else, so only text is taken."""
    texts = listed(ids, name)
    if not all(isinstance(text, str) for text in texts):
        raise TypeError(f"every id in {name} must be text")
    return texts


def plain(value: Any) -> Any:
    """A cell of a frame as a value of Python's own. NaN, NaT, NA and a masked value are None."""
    if type(value).__name__ in ("NAType", "MaskedConstant") or value != value:  # noqa: PLR0124
        return None
    # NumPy would give a bare count of nanoseconds for these.
    if type(value).__name__ in ("datetime64", "timedelta64"):
        return str(value)
    if isinstance(value, Decimal):
        return int(value) if value.is_finite() and value == int(value) else float(value)
    return value.item() if hasattr(value, "item") else value


def stated(value: Any) -> Any:
    """A field of a chart or of an hour as JSON has it."""
    value = plain(value)
    if isinstance(value, date):
        return value.isoformat()
    # A column of whole numbers becomes one of floats if any is missing.
    return int(value) if isinstance(value, float) and value.is_integer() else value


def parts(weights: Sequence[int], limit: int) -> list[slice]:
    """Cuts a list into runs that weigh at most `limit`, or that have one item."""
    starts, total = [], 0
    for index, weight in enumerate(weights):
        total += weight
        if index == 0 or total > limit:
            starts.append(index)
            total = weight
    return [slice(start, end) for start, end in zip(starts, [*starts[1:], len(weights)])]
