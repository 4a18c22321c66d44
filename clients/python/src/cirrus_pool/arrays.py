"""Reads batches as the NumPy arrays that models take."""

import numpy as np

from .bridge import Message
from .view import View

Arrays = dict[str, np.ndarray]

CODE_COUNT = 256


def list_feature_columns(view: View) -> list[Message]:
    """Return the selected columns other than the outcomes and a course's ID, in the selected order."""
    columns = {c["name"]: c for c in view.schema["columns"] if c["type"] != "course_id"}
    names = columns if view.columns is None else view.columns
    outcome_names = {outcome["name"] for outcome in view.outcomes}
    return [
        columns[name] for name in names if name in columns and name not in outcome_names
    ]


def describe_row(view: View) -> dict[str, np.dtype]:
    """Return the type and shape of one row of each array, in the order in which they arrive.

    A table's features are codes, which `FeatureDecoder` converts.
    """
    columns = list_feature_columns(view)
    features: np.dtype
    if view.schema["kind"] == "scan":
        features = np.dtype(("u1", (1, columns[0]["height"], columns[0]["width"])))
    else:
        features = np.dtype(("u1", (len(columns),)))
    if view.schema["kind"] == "course":
        return {
            "event": np.dtype("<i8"),
            "event_probability": np.dtype("<f4"),
            "features": features,
            "is_first_step": np.dtype("?"),
        }
    row_types: dict[str, np.dtype] = {}
    for outcome in view.outcomes:
        name = "label" if view.schema["label"] else outcome["name"]
        if name == "features":
            raise ValueError(
                "the outcome 'features' has the name of the features' array; use to_arrow()"
            )
        class_count = outcome["class_count"]
        row_types[name] = np.dtype("<i8" if class_count else "<f4")
        shape = (class_count,) if class_count else ()
        row_types[outcome["prediction_name"]] = np.dtype(("<f4", shape))
    return row_types | {"features": features}


def allocate_arrays(view: View, row_count: int) -> Arrays:
    """Return uninitialized arrays with the layout of `describe_row`."""
    row_types = describe_row(view)
    names = sorted(row_types, key=lambda name: name != "features")
    return {name: np.empty(row_count, row_types[name]) for name in names}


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
        """Return the arrays of `describe_row` for one batch."""
        self._view.call_reader(
            "read_arrays",
            self._allocate_payload,
            batch=batch,
            features=self._features,
            is_shared=self._is_shared,
        )
        arrays = {}
        offset = 0
        for name, row_type in self._row_types.items():
            arrays[name] = np.frombuffer(
                self._buffer, row_type, batch["row_count"], offset
            )
            offset += arrays[name].nbytes
        if self._view.schema["kind"] != "scan":
            # The codes arrive column by column.
            codes = arrays["features"]
            arrays["features"] = codes.reshape(codes.shape[::-1]).T.copy()
        return arrays

    def _allocate_payload(self, size: int) -> memoryview:
        if len(self._buffer) < size:
            self._buffer = np.empty(size, np.uint8)
        return self._buffer[:size].data


class FeatureDecoder:
    """Converts a table's codes to float32. That is the last step, because floats take four times the memory."""

    def __init__(self, view: View) -> None:
        names = [column["name"] for column in list_feature_columns(view)]
        self._has_codes = view.schema["kind"] != "scan"
        self._values = np.empty(len(names) * CODE_COUNT, "<f4")
        # Each row holds the index in `_values` of each column's first code.
        self._offsets = CODE_COUNT * np.arange(len(names))[np.newaxis]
        if self._has_codes:
            view.call_reader(
                "list_feature_values",
                lambda _: self._values.view(np.uint8).data,
                features=names,
            )

    def decode_arrays(self, arrays: Arrays) -> Arrays:
        """Return `arrays` with the values of its features."""
        if not self._has_codes:
            return arrays
        shape = arrays["features"].shape
        codes = (
            arrays["features"].reshape(-1, shape[-1])
            if shape[2:]
            else arrays["features"]
        )
        if len(self._offsets) < len(codes):
            # Broadcasting one row would be slower.
            self._offsets = self._offsets[:1].repeat(len(codes), axis=0)
        indexes = self._offsets[: len(codes)] + codes
        # No index wraps, but this mode is the fastest.
        values = self._values.take(indexes, mode="wrap")
        return arrays | {"features": values.reshape(shape)}


def read_arrays(view: View, batch: Message) -> Arrays:
    """Return the features of one batch, and its outcomes with their predictions, in their own memory."""
    return FeatureDecoder(view).decode_arrays(ArrayReader(view).read_arrays(batch))
