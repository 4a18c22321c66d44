"""Checks the computed order against a plain list of row counts."""

import numpy as np
import pytest
from cirrus_pool.order import WINDOW_BATCH_COUNT, BatchOrder


class ListedView:
    def __init__(self, row_counts):
        self.row_counts = row_counts
        self.first_rows = np.cumsum(row_counts) - row_counts
        self.batch_count = len(row_counts)
        self.row_count = int(row_counts.sum())
        self.lookup_count = 0

    def call_reader(self, call, positions):
        assert call == "locate_batches"
        self.lookup_count += len(positions)
        return [
            {
                "index": position,
                "first_row": int(self.first_rows[position]),
                "row_count": int(self.row_counts[position]),
            }
            for position in positions
        ]


def list_indexes(windows):
    return [location["index"] for window in windows for location in window.locations]


@pytest.mark.parametrize("batch_count", [1, 9, 20, 21, 199, 1000])
def test_each_batch_comes_once_and_any_row_is_found(batch_count):
    random = np.random.RandomState(batch_count)
    view = ListedView(random.choice([1, 3, 500], batch_count, p=[0.6, 0.39, 0.01]))
    windows = list(BatchOrder(view, [1, 0], 20).list_windows(0))
    assert sorted(list_indexes(windows)) == list(range(batch_count))
    assert len({window.index for window in windows}) == len(windows)
    assert [0] + [window.stop for window in windows] == [
        *(window.start for window in windows),
        view.row_count,
    ]
    for position, window in enumerate(windows):
        for row in (window.start, window.stop - 1):
            found = list(BatchOrder(view, [1, 0], 20).list_windows(row))
            assert found == windows[position:]


def test_rounds_sample_the_whole_history_in_an_order_of_the_seed():
    view = ListedView(np.ones(6400, int))
    orders = [
        list_indexes(BatchOrder(view, [0, epoch], 64).list_windows(0))
        for epoch in range(2)
    ]
    for order in orders:
        assert sorted(index // 100 for index in order[640:704]) == list(range(64))
    assert len(set(orders[0][:64]) & set(orders[1][:64])) < 8


def test_first_window_needs_few_lookups_at_any_row_of_a_long_history():
    view = ListedView(np.random.RandomState(0).randint(10_000, 30_000, 11_000_000))
    for row in np.linspace(0, view.row_count - 1, 20, dtype=np.int64).tolist():
        view.lookup_count = 0
        window = next(BatchOrder(view, [0, 0], 256).list_windows(row))
        assert window.start <= row < window.stop
        assert len(window.locations) <= WINDOW_BATCH_COUNT
        assert view.lookup_count <= 10 * 256
