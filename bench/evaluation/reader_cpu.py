"""Prints the CPU time that a reader spends on 20,000 consensus rows, through `pool pull` and Python.

Each figure is the difference between a process that reads `--max-batches` and one that reads one
batch, so it includes the kernel and every child process, but no start-up.
"""

import argparse
import resource
import subprocess
import sys
import tempfile
from collections.abc import Callable

PYTHON_PROGRAM = """
import os, sys, time, cirrus_pool, cirrus_pool.torch
import_seconds = time.process_time()
profile, table, batch_count, directory = sys.argv[1:]
version = cirrus_pool.open_version(profile, cache_directory=directory)
view = version.open_view(table, max_batch_count=int(batch_count))
for _ in cirrus_pool.torch.PoolDataset(view, 256):
    pass
cirrus_pool.bridge.supervisor.stop_server()
print(import_seconds, flush=True)
os._exit(0)
"""

CommandBuilder = Callable[[argparse.Namespace, int, str], list[str]]


def build_pull_command(
    options: argparse.Namespace, batch_count: int, directory: str
) -> list[str]:
    selection = [f"--table={options.table}", f"--max-batches={batch_count}"]
    paths = [f"--profile={options.profile}", f"--output={directory}"]
    return [options.binary, "pool", "pull", *selection, *paths]


def build_python_command(
    options: argparse.Namespace, batch_count: int, directory: str
) -> list[str]:
    arguments = [options.profile, options.table, str(batch_count), directory]
    return [sys.executable, "-c", PYTHON_PROGRAM, *arguments]


def measure_cpu_seconds(
    options: argparse.Namespace, build_command: CommandBuilder, batch_count: int
) -> float:
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    with tempfile.TemporaryDirectory() as directory:
        command = build_command(options, batch_count, directory)
        output = subprocess.run(command, check=True, capture_output=True).stdout
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    # The time of the imports varies by more than that of all batches.
    import_seconds = float(output) if command[0] == sys.executable else 0
    seconds = after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime
    return seconds - import_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", required=True)
    parser.add_argument("--table", default="labs")
    parser.add_argument("--binary", default="bin/cirrus")
    parser.add_argument("--max-batches", type=int, default=192)
    options = parser.parse_args()
    for name, build_command in [
        ("pool pull", build_pull_command),
        ("PoolDataset", build_python_command),
    ]:
        seconds = measure_cpu_seconds(options, build_command, options.max_batches)
        seconds -= measure_cpu_seconds(options, build_command, 1)
        print(f"{name}: {1000 * seconds / (options.max_batches - 1):.1f} CPU ms")


if __name__ == "__main__":
    main()
