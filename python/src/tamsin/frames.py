"""Turns a data frame into the tables that a site is sent."""

import re
from collections.abc import Iterator
from typing import Any

from tamsin.arguments import parts
from tamsin.errors import TamsinError

_STAY = ["patient_id", "encounter_id"]
_KEY = [*_STAY, "hour"]


def table_of(records: Any) -> Any:
    """An Arrow table that can be written as Parquet."""
    import pyarrow

    table = pyarrow.table(records)
    for index, field in enumerate(table.schema):
        # pyarrow can neither write nor select from the views in which Polars keeps text and categories.
        column = table.column(index)
        if pyarrow.types.is_dictionary(field.type) and pyarrow.types.is_string_view(field.type.value_type):
            column = column.cast(pyarrow.dictionary(field.type.index_type, pyarrow.large_string()))
        elif not pyarrow.types.is_string_view(field.type):
            continue
        table = table.set_column(index, field.name, column.cast(pyarrow.large_string()))
    # A filtered pandas frame brings its row numbers along.
    return table.drop_columns([name for name in table.column_names if name.startswith("__index_level_")])


def whole_patients(table: Any, rows_max: int) -> Iterator[Any]:
    """The indexes of all rows, in groups that part no patient. Only a group of one may pass `rows_max`."""
    import numpy
    import pyarrow.compute

    numbered = _numbered_keys(table, ["patient_id"])
    if numbered is None:
        yield from numpy.array_split(numpy.arange(len(table)), -(-len(table) // rows_max))
        return
    # Ids that a site may take for one must be in one group, where it can compare and count their rows.
    value = pyarrow.compute.replace_substring_regex(numbered["patient_id"], r"^.*\||[^\pL\pN]", "")
    value = pyarrow.compute.utf8_ltrim(pyarrow.compute.utf8_lower(value), "0")
    groups = numbered.set_column(0, "patient_id", value).group_by("patient_id", use_threads=False)
    patients = groups.aggregate([("row", "list")])["row_list"]
    for part in parts(pyarrow.compute.list_value_length(patients).to_pylist(), rows_max):
        yield numpy.sort(pyarrow.compute.list_flatten(patients[part]).to_numpy())


def _numbered_keys(table: Any, names: list[str]) -> Any:
    """These columns as text, with each `row`'s index. None if one is absent or odd, which a site will refuse."""
    import numpy
    import pyarrow

    table = table.rename_columns([_heading(name) for name in table.column_names])
    try:
        keys = {name: _as_text(table[name]) for name in names}
    except (KeyError, pyarrow.ArrowException):
        return None
    return pyarrow.table({**keys, "row": numpy.arange(len(table))})


def _as_text(column: Any) -> Any:
    """As a site reads it. Arrow would take a UUID's sixteen bytes for UTF-8."""
    import pyarrow

    if getattr(column.type, "extension_name", "") == "arrow.uuid":
        return pyarrow.array((value and str(value) for value in column.to_pylist()), pyarrow.large_string())
    return column.cast(pyarrow.large_string())


def _heading(written: str) -> str:
    """A site reads a heading whatever its capitals, spaces and punctuation."""
    return {name.replace("_", ""): name for name in _KEY}.get(re.sub(r"[\W_]", "", written.lower()), written)


def refuse_conflicts(table: Any) -> None:
    """Refuses two different rows under one key, and names both, which a site's refusal does not."""
    import numpy
    import pyarrow
    import pyarrow.compute

    numbered = _numbered_keys(table, _KEY)
    if numbered is None:
        return
    groups = numbered.group_by(_KEY).aggregate([("row", "min"), ("row", "list")]).combine_chunks()
    rows = pyarrow.compute.list_flatten(groups["row_list"]).to_numpy()
    firsts = groups["row_min"].take(pyarrow.compute.list_parent_indices(groups["row_list"])).to_numpy()
    rows, firsts = rows[rows != firsts], firsts[rows != firsts]
    for name, column in zip(table.column_names, table.columns):
        if _heading(name) in _KEY or not len(rows):
            continue
        try:
            # A site keeps 32 bits of each value.
            values = column.cast(pyarrow.float32(), safe=False).to_numpy()
        except pyarrow.ArrowException:
            continue
        later, first = values[rows], values[firsts]
        for at in numpy.flatnonzero((later != first) & ~(numpy.isnan(later) & numpy.isnan(first))):
            raise TamsinError(
                f"row {rows[at] + 1}, column {name}: differs from row {firsts[at] + 1}, "
                "which has the same patient, encounter and hour"
            )
