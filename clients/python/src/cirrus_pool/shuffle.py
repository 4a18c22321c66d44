"""The deterministic order of a view's rows in one epoch."""

import array
import bisect
import itertools
from concurrent.futures import Executor

import numpy as np

from .arrays import Arrays, allocate_arrays, read_arrays
from .transport import Message
from .view import View

# Rows are mixed among this many batches, which bounds memory.
WINDOW_BATCH_COUNT = 8


class Window:
    """The permuted rows of several batches, which `executor` reads in the background."""

    def __init__(
        self, view: View, batches: list[Message], seed: list[int], executor: Executor
    ) -> None:
        offsets = np.cumsum([batch["row_count"] for batch in batches])
        positions = np.random.RandomState(seed).permutation(offsets[-1])
        self._arrays = allocate_arrays(view, len(positions))
        self._reads = [
            executor.submit(self._scatter_batch, view, batch, batch_positions)
            for batch, batch_positions in zip(
                batches, np.split(positions, offsets[:-1]), strict=True
            )
        ]

    def get_rows(self, start: int, stop: int) -> Arrays:
        """Return slices that share the window's memory, once every batch is read."""
        while self._reads:
            self._reads[-1].result()
            self._reads.pop()
        return {name: values[start:stop] for name, values in self._arrays.items()}

    def _scatter_batch(self, view: View, batch: Message, positions: np.ndarray) -> None:
        for name, values in read_arrays(view, batch).items():
            _view_as_records(self._arrays[name])[positions] = _view_as_records(values)


class ShuffledRows:
    """Permutes the batches, and then the rows of each window of consecutive batches.

    It uses `RandomState`, whose stream NumPy keeps constant across releases.
    """

    def __init__(
        self, view: View, row_counts: np.ndarray, seed: list[int], executor: Executor
    ) -> None:
        self._view, self._seed, self._executor = view, seed, executor
        self._order = np.random.RandomState(seed).permutation(len(row_counts))
        window_starts = np.arange(0, len(row_counts), WINDOW_BATCH_COUNT)
        sizes = np.add.reduceat(row_counts[self._order], window_starts, dtype=np.int32)
        self._offsets = array.array(
            "q", itertools.accumulate(map(int, sizes), initial=0)
        )
        self._open_windows: dict[int, Window] = {}
        self._window_index = -1

    def read_rows(self, start: int, stop: int) -> Arrays:
        """Return the rows from `start` to `stop`. Increasing ranges are fastest."""
        parts = []
        while start < stop:
            index = bisect.bisect_right(self._offsets, start) - 1
            if index != self._window_index:
                self._move_to_window(index)
            offset = self._offsets[index]
            parts.append(
                self._open_windows[index].get_rows(start - offset, stop - offset)
            )
            start = self._offsets[index + 1]
        return parts[0] if len(parts) == 1 else _concatenate_arrays(parts)

    def _move_to_window(self, index: int) -> None:
        # The next window is read while the caller consumes this one.
        self._open_windows = {
            other: self._open_windows.get(other) or self._open_window(other)
            for other in range(index, min(index + 2, len(self._offsets) - 1))
        }
        self._window_index = index

    def _open_window(self, index: int) -> Window:
        positions = self._order[index * WINDOW_BATCH_COUNT :][:WINDOW_BATCH_COUNT]
        batches = [self._view.batches[position] for position in positions]
        return Window(self._view, batches, [*self._seed, index], self._executor)


def _concatenate_arrays(parts: list[Arrays]) -> Arrays:
    return {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}


def _view_as_records(array: np.ndarray) -> np.ndarray:
    """Return each row as one opaque element, which NumPy copies with one `memcpy`."""
    matrix = np.ascontiguousarray(array).reshape(len(array), -1)
    return matrix.view(f"V{matrix[0].nbytes}")[:, 0]
