"""The order of a view's batches in one epoch, from any row on, without listing the view.

The batches are divided into equal segments, in log order. Each round takes the next batch
of every segment, starting from a random one, and permutes those. So every round samples
the whole history evenly, and the rows before a round follow from the rows before a few
batches, which storage nodes know. A view with no more batches than segments is one round.

It uses `RandomState`, whose stream NumPy keeps constant across releases.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from .bridge import Message
from .view import View

# Rows are mixed among this many batches, which bounds memory.
WINDOW_BATCH_COUNT = 8
SEGMENT_COUNT = 256
# Batches have about equal sizes, so a search for a round rarely needs more guesses.
MAX_GUESS_COUNT = 4


@dataclass
class WindowPlan:
    """The batches whose rows are mixed to give the epoch's rows from `start` to `stop`."""

    index: int
    start: int
    stop: int
    locations: list[Message]


class BatchOrder:
    """A permutation of the batches of `view` that depends on `seed`."""

    def __init__(self, view: View, seed: list[int], segment_count: int) -> None:
        self._view = view
        self._seed = seed
        segment_count = min(segment_count, view.batch_count)
        bounds = np.arange(segment_count + 1, dtype=np.int64)
        bounds = bounds * view.batch_count // segment_count
        self._starts = bounds[:-1]
        self._lengths = np.diff(bounds)
        random = np.random.RandomState([*seed, 0, 0])
        self._offsets = random.randint(self._lengths, dtype=np.int64)
        self._round_count = int(self._lengths.max())
        self._round_window_count = -(-segment_count // WINDOW_BATCH_COUNT)

    def list_windows(self, row: int) -> Iterator[WindowPlan]:
        """Yield the windows from the one that holds `row` on."""
        first_round, start = self._find_round(row)
        for round_index in range(first_round, self._round_count):
            locations = self._locate_round(round_index)
            for offset in range(0, len(locations), WINDOW_BATCH_COUNT):
                selected = locations[offset : offset + WINDOW_BATCH_COUNT]
                stop = start + sum(location["row_count"] for location in selected)
                index = round_index * self._round_window_count
                if stop > row:
                    index += offset // WINDOW_BATCH_COUNT
                    yield WindowPlan(index, start, stop, selected)
                start = stop

    def _list_positions(self, step_counts: np.ndarray | int) -> np.ndarray:
        positions: np.ndarray = (self._offsets + step_counts) % self._lengths
        return positions + self._starts

    def _locate_batches(self, positions: np.ndarray) -> list[Message]:
        locations: list[Message] = self._view.call_reader(
            "locate_batches", positions=positions.tolist()
        )
        return locations

    def _locate_round(self, round_index: int) -> list[Message]:
        positions = self._list_positions(round_index)[self._lengths > round_index]
        seed = [*self._seed, round_index, 1] if round_index else self._seed
        order = np.random.RandomState(seed).permutation(len(positions))
        return self._locate_batches(positions[order])

    def _find_first_rows(self, positions: np.ndarray) -> np.ndarray:
        locations = self._locate_batches(positions)
        return np.array([location["first_row"] for location in locations], np.int64)

    def _find_round(self, row: int) -> tuple[int, int]:
        """Return the round that holds `row` or one just before it, and its first row."""
        round_row_count = self._view.row_count / self._round_count
        if row < round_row_count:
            return 0, 0
        first_rows = self._find_first_rows(self._starts)
        segment_row_counts = np.diff(first_rows, append=self._view.row_count)
        origin_rows = self._find_first_rows(self._list_positions(0))

        def count_rows_before(round_index: int) -> int:
            step_counts = np.minimum(round_index, self._lengths)
            rows = self._find_first_rows(self._list_positions(step_counts))
            has_wrapped = self._offsets + step_counts >= self._lengths
            return int((rows - origin_rows + has_wrapped * segment_row_counts).sum())

        low, low_row = 0, 0
        high, high_row = self._round_count, self._view.row_count
        guess_count = 0
        while high - low > 1 and row - low_row >= round_row_count:
            middle = (low + high) // 2
            if guess_count < MAX_GUESS_COUNT:
                middle = low + (high - low) * (row - low_row) // (high_row - low_row)
                middle = max(middle, low + 1)
            guess_count += 1
            middle_row = count_rows_before(middle)
            if middle_row <= row:
                low, low_row = middle, middle_row
            else:
                high, high_row = middle, middle_row
        return low, low_row
