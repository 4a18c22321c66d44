"""Reads batches as the NumPy arrays that models take."""

import weakref
from collections import deque

import numpy as np

from .bridge import Message
from .view import PROBABILITIES_COLUMN, View

Arrays = dict[str, np.ndarray]


def list_feature_columns(view: View) -> list[Message]:
    """Return the selected columns other than the label, in the selected order."""
    columns = {column["name"]: column for column in view.schema["columns"]}
    names = columns if view.columns is None else view.columns
    return [
        columns[name]
        for name in names
        if name not in (view.schema["label"], PROBABILITIES_COLUMN)
    ]


def describe_row(view: View) -> dict[str, np.dtype]:
    """Return the type and shape of one row of each array, in the order in which they arrive."""
    columns = list_feature_columns(view)
    features: np.dtype
    if view.schema["kind"] == "scan":
        features = np.dtype(("u1", (1, columns[0]["height"], columns[0]["width"])))
    else:
        features = np.dtype(("<f4", (len(columns),)))
    (class_count,) = (
        len(column["values"])
        for column in view.schema["columns"]
        if column["name"] == view.schema["label"]
    )
    return {
        "label": np.dtype("<i8"),
        PROBABILITIES_COLUMN: np.dtype(("<f4", (class_count,))),
        "features": features,
    }


def slice_arrays(
    buffer: np.ndarray, row_types: dict[str, np.dtype], row_count: int
) -> Arrays:
    """Return consecutive parts of `buffer` as arrays of `row_count` rows."""
    arrays = {}
    offset = 0
    for name, row_type in row_types.items():
        arrays[name] = np.ndarray(row_count, row_type, buffer, offset)
        offset += arrays[name].nbytes
    return arrays


class ArrayPool:
    """Reuses the memory of arrays that nothing refers to, which saves faulting in its pages."""

    def __init__(self, view: View) -> None:
        self._row_types = describe_row(view)
        self._row_size = sum(row_type.itemsize for row_type in self._row_types.values())
        self._free_buffers: deque[np.ndarray] = deque(maxlen=1)

    def allocate_arrays(self, row_count: int) -> Arrays:
        """Return uninitialized arrays with the layout of those of `read_arrays`."""
        size = row_count * self._row_size
        buffer = self._free_buffers.pop() if self._free_buffers else None
        if buffer is None or len(buffer) < size:
            buffer = np.empty(size, np.uint8)
        # Every slice and tensor of the arrays keeps this array alive.
        lease = np.frombuffer(buffer.data, np.uint8)
        weakref.finalize(lease, self._free_buffers.append, buffer)
        arrays = slice_arrays(lease, self._row_types, row_count)
        return {
            name: arrays[name] for name in ("features", "label", PROBABILITIES_COLUMN)
        }


class ArrayReader:
    """Reads into one buffer, so each result is valid until the next read."""

    def __init__(self, view: View, is_shared: bool = False) -> None:
        """`is_shared` says that sibling processes are about to read the same batches."""
        self._view = view
        self._is_shared = is_shared
        self._row_types = describe_row(view)
        self._features = [column["name"] for column in list_feature_columns(view)]
        self._buffer = np.empty(0, np.uint8)

    def read_arrays(self, batch: Message) -> Arrays:
        """Return the `features`, `label` and `label_probabilities` of one batch."""
        self._view.call_reader(
            "read_arrays",
            self._allocate_payload,
            batch=batch,
            features=self._features,
            is_shared=self._is_shared,
        )
        return slice_arrays(self._buffer, self._row_types, batch["row_count"])

    def _allocate_payload(self, size: int) -> memoryview:
        if len(self._buffer) < size:
            self._buffer = np.empty(size, np.uint8)
        return self._buffer[:size].data


def read_arrays(view: View, batch: Message) -> Arrays:
    """Return the arrays of one batch, in their own memory."""
    return ArrayReader(view).read_arrays(batch)
