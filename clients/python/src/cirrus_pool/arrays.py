"""Converts batches to the NumPy arrays that models take."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from .transport import Message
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


def allocate_arrays(view: View, row_count: int) -> Arrays:
    """Return uninitialized arrays with the layout of those of `read_arrays`."""
    columns = list_feature_columns(view)
    features: np.ndarray
    if view.schema["kind"] == "scan":
        features = np.empty(
            (row_count, 1, columns[0]["height"], columns[0]["width"]), np.uint8
        )
    else:
        features = np.empty((row_count, len(columns)), np.float32)
    class_count = len(_get_label_column(view)["values"])
    return {
        "features": features,
        "label": np.empty(row_count, np.int64),
        PROBABILITIES_COLUMN: np.empty((row_count, class_count), np.float32),
    }


def _get_label_column(view: View) -> Message:
    columns: list[Message] = view.schema["columns"]
    return next(column for column in columns if column["name"] == view.schema["label"])


def read_arrays(view: View, batch: Message) -> Arrays:
    """Return the `features`, `label` and `label_probabilities` of one batch."""
    table = view.open_file(batch).read(use_threads=False)
    label_column = _get_label_column(view)
    labels = _get_numbers(table, label_column).to_numpy().astype(np.int64)
    if view.model_digest:
        probabilities = (
            pc.list_flatten(table[PROBABILITIES_COLUMN])
            .to_numpy()
            .reshape(len(labels), -1)
        )
    else:
        probabilities = np.eye(len(label_column["values"]), dtype=np.float32)[labels]
    columns = list_feature_columns(view)
    if view.schema["kind"] == "scan":
        features = _get_pixels(table, columns[0])
    else:
        features = _stack_columns(
            [_get_numbers(table, column) for column in columns], len(labels)
        )
    return {"features": features, "label": labels, PROBABILITIES_COLUMN: probabilities}


def _get_pixels(table: pa.Table, column: Message) -> np.ndarray:
    (cells,) = table[column["name"]].chunks
    shape = (len(cells), 1, column["height"], column["width"])
    return np.ndarray(shape, np.uint8, cells.buffers()[1])


def _get_numbers(table: pa.Table, column: Message) -> pa.Array:
    (cells,) = table[column["name"]].chunks
    if column["type"] != "category":
        return cells
    return pc.index_in(cells.dictionary, pa.array(column["values"])).take(cells.indices)


def _stack_columns(columns: list[pa.Array], row_count: int) -> np.ndarray:
    """Return unsliced arrays as a float32 matrix, with NaN for each null.

    Arrow's own conversions branch on each cell, which random nulls make slow.
    """
    matrix = np.empty((len(columns), row_count), np.float32)
    validity = np.full((len(columns), -(-row_count // 8)), 0xFF, np.uint8)
    for index, cells in enumerate(columns):
        bitmap, values = cells.buffers()
        matrix[index] = np.frombuffer(values, cells.type.to_pandas_dtype(), row_count)
        if cells.null_count:
            validity[index] = np.frombuffer(bitmap, np.uint8, validity.shape[1])
    # The mask is -1 at each null, and a float with every bit set is a NaN.
    null_mask = (
        np.unpackbits(validity, axis=1, count=row_count, bitorder="little").view(
            np.int8
        )
        - 1
    )
    bits = matrix.view(np.int32)
    bits |= null_mask
    return matrix.T
