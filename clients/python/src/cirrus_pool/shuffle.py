"""Mixes the rows of each window of batches, which threads read ahead."""

import contextlib
import functools
import threading
from collections.abc import Iterator

import numpy as np

from .arrays import ArrayReader, Arrays, FeatureDecoder, allocate_arrays
from .bridge import Message
from .courses import ShuffledCourses, clear_padding, get_max_length
from .order import WindowPlan
from .view import View, create_executor


class WindowLoader:
    """Owns the threads that read batches, and their buffers."""

    def __init__(self, view: View, seed: list[int], is_shared: bool) -> None:
        self.view = view
        self.seed = seed
        self.executor = create_executor()
        self._is_shared = is_shared
        self._local = threading.local()

    def read_arrays(self, batch: Message) -> Arrays:
        """Return arrays that are valid until this thread's next call."""
        if not hasattr(self._local, "reader"):
            self._local.reader = ArrayReader(self.view, self._is_shared)
        arrays: Arrays = self._local.reader.read_arrays(batch)
        return arrays


class Window:
    """The permuted rows of several batches, which `loader` reads in the background."""

    def __init__(self, loader: WindowLoader, plan: WindowPlan) -> None:
        self.plan = plan
        self._loader = loader
        self._arrays = allocate_arrays(loader.view, plan.stop - plan.start)
        # The executor starts tasks in order, so a read never waits for one that is queued.
        self._batches = loader.executor.submit(
            loader.view.call_reader, "get_batches", locations=plan.locations
        )
        self._positions = loader.executor.submit(self._permute_rows)
        self._reads = [
            loader.executor.submit(self._scatter_batch, index)
            for index in range(len(plan.locations))
        ]

    def get_rows(self, start: int, stop: int) -> Arrays:
        """Return slices that share the window's memory, once every batch is read."""
        while self._reads:
            self._reads[-1].result()
            self._reads.pop()
        return self._select_rows(start - self.plan.start, stop - self.plan.start)

    def _select_rows(self, start: int, stop: int) -> Arrays:
        return {name: values[start:stop] for name, values in self._arrays.items()}

    def _create_random(self) -> np.random.RandomState:
        return np.random.RandomState([*self._loader.seed, self.plan.index])

    def _order_rows(self, row_count: int) -> np.ndarray:
        return self._create_random().permutation(row_count)

    def _permute_rows(self) -> list[np.ndarray]:
        offsets = np.cumsum([location["row_count"] for location in self.plan.locations])
        return np.split(self._order_rows(offsets[-1]), offsets[:-1])

    def _scatter_batch(self, index: int) -> None:
        arrays = self._loader.read_arrays(self._batches.result()[index])
        positions = self._positions.result()[index]
        for name, values in arrays.items():
            _view_as_records(self._arrays[name])[positions] = _view_as_records(values)


class CourseWindow(Window):
    """Permutes whole courses, and returns those that start in a range of rows."""

    @functools.cached_property
    def _courses(self) -> ShuffledCourses:
        max_length = get_max_length(self._loader.view)
        return ShuffledCourses(self._arrays, max_length, self._create_random())

    def _select_rows(self, start: int, stop: int) -> Arrays:
        return self._courses.pad_courses(start, stop)

    def _order_rows(self, row_count: int) -> np.ndarray:
        return np.arange(row_count)


class ShuffledRows(contextlib.AbstractContextManager["ShuffledRows"]):
    """Reads the windows of `plans` up to the row `stop`, one ahead of the caller."""

    def __init__(
        self, loader: WindowLoader, plans: Iterator[WindowPlan], stop: int
    ) -> None:
        self._loader = loader
        self._plans = plans
        self._stop = stop
        self._windows: list[Window] = []
        self._decoder = FeatureDecoder(loader.view)
        self._has_courses = loader.view.schema["kind"] == "course"

    def __exit__(self, *_: object) -> None:
        self._loader.executor.shutdown(wait=False, cancel_futures=True)

    def read_rows(self, start: int, stop: int) -> Arrays:
        """Return the rows from `start` to `stop`, which follow those of the last call."""
        parts = []
        while start < stop:
            if not self._windows or self._windows[0].plan.stop <= start:
                self._move_to_row(start)
            parts.append(self._windows[0].get_rows(start, stop))
            start = self._windows[0].plan.stop
        arrays = parts[0] if len(parts) == 1 else _concatenate_arrays(parts)
        arrays = self._decoder.decode_arrays(arrays)
        return clear_padding(arrays) if self._has_courses else arrays

    def _move_to_row(self, row: int) -> None:
        windows = self._windows
        windows[:] = [window for window in windows if window.plan.stop > row]
        while len(windows) < 2 and not (windows and windows[0].plan.stop >= self._stop):
            plan = next(self._plans)
            if plan.stop > row:
                window_type = CourseWindow if self._has_courses else Window
                windows.append(window_type(self._loader, plan))


def _concatenate_arrays(parts: list[Arrays]) -> Arrays:
    return {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}


def _view_as_records(array: np.ndarray) -> np.ndarray:
    """Return each row as one opaque element, which NumPy copies with one `memcpy`."""
    matrix = array.reshape(len(array), -1)
    return matrix.view(f"V{matrix[0].nbytes}")[:, 0]
