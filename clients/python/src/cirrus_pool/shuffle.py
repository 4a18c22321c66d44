"""The deterministic order of a view's rows in one epoch."""

import bisect
import itertools
from concurrent.futures import Executor, Future

import numpy as np

from .arrays import Arrays, read_arrays
from .view import View

# Rows are mixed among this many batches, which bounds memory.
WINDOW_BATCH_COUNT = 8


class ShuffledRows:
    """Permutes the batches, and then the rows of each window of consecutive batches.

    It uses `RandomState`, whose stream NumPy keeps constant across releases.
    """

    def __init__(self, view: View, seed: int, epoch: int, executor: Executor) -> None:
        self._seed = [seed, epoch]
        self._view, self._executor = view, executor
        order = np.random.RandomState(self._seed).permutation(len(view.batches))
        self._windows = [
            [view.batches[index] for index in order[start : start + WINDOW_BATCH_COUNT]]
            for start in range(0, len(order), WINDOW_BATCH_COUNT)
        ]
        sizes = (
            sum(batch["row_count"] for batch in window) for window in self._windows
        )
        self._offsets = list(itertools.accumulate(sizes, initial=0))
        self._window_index = -1
        self._arrays: Arrays = {}
        self._row_order = np.empty(0, dtype=int)
        self._reads: dict[int, list[Future[Arrays]]] = {}

    def read_rows(self, start: int, stop: int) -> Arrays:
        """Return the rows from `start` to `stop`. Increasing ranges are fastest."""
        parts = []
        while start < stop:
            index = bisect.bisect_right(self._offsets, start) - 1
            if index != self._window_index:
                self._load_window(index)
            rows = self._row_order[
                start - self._offsets[index] : stop - self._offsets[index]
            ]
            parts.append(
                {name: array.take(rows, axis=0) for name, array in self._arrays.items()}
            )
            start += len(rows)
        return parts[0] if len(parts) == 1 else _concatenate_arrays(parts)

    def _load_window(self, index: int) -> None:
        # The next window is read while the caller consumes this one.
        self._reads = {
            other: self._reads.get(other)
            or [
                self._executor.submit(read_arrays, self._view, batch)
                for batch in self._windows[other]
            ]
            for other in range(index, min(index + 2, len(self._windows)))
        }
        self._arrays = _concatenate_arrays(
            [read.result() for read in self._reads.pop(index)]
        )
        self._row_order = np.random.RandomState([*self._seed, index]).permutation(
            len(self._arrays["label"])
        )
        self._window_index = index


def _concatenate_arrays(parts: list[Arrays]) -> Arrays:
    return {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}
