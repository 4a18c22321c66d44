import pickle
import tracemalloc

import pytest
from cirrus_pool.batches import Selection, collect_batches
from cirrus_pool.log import Log
from cirrus_pool.merkle import PAGE_SIZE, Tree

LIMIT_NAME = "cirrus_pool.batches.MAX_LISTED_BATCH_COUNT"


class GeneratedLog(Log):
    def fetch_page(self, page_index):
        return [
            {
                "index": index,
                "kind": "batch" if index % 11 else "model",
                "table": "scans" if 200 < index < 600 else "labs",
                "site": f"site-{index % 3}",
                "row_count": index,
            }
            for index in range(self.tree.size)[page_index * PAGE_SIZE :][:PAGE_SIZE]
        ]


def select_batches(entry_count, max_count=None):
    recalls = [{"index": 700, "site": "site-1"}]
    log = GeneratedLog(None, Tree(entry_count))
    selection = Selection(log, "labs", ["site-1", "site-2"], recalls, recalls)
    return collect_batches(selection, max_count)[0]


@pytest.mark.parametrize("max_count", [None, 150])
def test_paged_batches_equal_the_list(monkeypatch, max_count):
    expected = select_batches(1000, max_count)
    monkeypatch.setattr(LIMIT_NAME, 1)
    paged = pickle.loads(pickle.dumps(select_batches(1000, max_count)))
    assert list(paged) == paged[:] == expected
    assert (paged[-1], paged[::-7]) == (expected[-1], expected[::-7])
    assert paged.row_count == sum(batch["row_count"] for batch in expected)
    with pytest.raises(IndexError):
        paged[len(expected)]


def test_listing_memory_is_bounded(monkeypatch):
    monkeypatch.setattr(LIMIT_NAME, 100)
    tracemalloc.start()
    batches = select_batches(100_000)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert len(batches) > 50_000
    assert peak_bytes < 2 << 20
