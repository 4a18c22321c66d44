"""Times a new Python process from `open_version` to its first shuffled minibatch. It needs Linux.

The memory is the peak of that process beyond its imports, plus the peak of `cirrus-reader`.
"""

import argparse
import json
import multiprocessing
import re
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import cirrus_pool
from cirrus_pool.bridge import supervisor
from cirrus_pool.torch import PoolDataset

RUN_COUNT = 5


def read_memory_mib(process: int | str, field: str) -> int:
    status = Path(f"/proc/{process}/status").read_text()
    return int(re.findall(rf"{field}:\s+(\d+)", status)[0]) >> 10


def measure_first_rows(options: argparse.Namespace, seed: int) -> dict[str, float]:
    imports_mib = read_memory_mib("self", "VmRSS")
    start = time.perf_counter()
    version = cirrus_pool.open_version(options.profile, options.version, cache_bytes=0)
    view = version.open_view(options.table)
    opened = time.perf_counter()
    # Any rank but the first must also find its first row.
    dataset = PoolDataset(
        view, 256, seed=seed, rank=options.rank, world_size=2 * options.rank + 1
    )
    next(iter(dataset))
    finished = time.perf_counter()
    reader_mib = read_memory_mib(supervisor.get_server().process_id, "VmHWM")
    return {
        "batches": view.batch_count,
        "open_s": round(opened - start, 3),
        "first_rows_s": round(finished - start, 3),
        "mib": read_memory_mib("self", "VmHWM") - imports_mib + reader_mib,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", required=True)
    parser.add_argument("--table", required=True)
    parser.add_argument("--version", type=int)
    parser.add_argument("--rank", type=int, default=0)
    options = parser.parse_args()
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(1, context, max_tasks_per_child=1) as executor:
        for seed in range(RUN_COUNT):
            run = executor.submit(measure_first_rows, options, seed)
            print(json.dumps(run.result()))


if __name__ == "__main__":
    main()
