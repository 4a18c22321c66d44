"""Measure what replacing, adding and rebuilding a storage node writes, and its effect on publishes."""

import argparse
import json
import shutil
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

COORDINATOR_COUNT = 3
FILL_SECONDS = 25
FILL_RATE = 3600
PEAK_RATE = 500
PEAK_SCAN_FRACTION = 0.1
PHASE_SECONDS = 25
# The last change of a phase ends in the gap before the next.
GAP_SECONDS = 6
# The shards of a replaced layout are deleted 20 s later.
COLLECTION_SECONDS = 25
MAX_PENDING_SHARDS = 20

Status = dict[str, int]


def is_redundant(statuses: list[Status]) -> bool:
    return all(status["is_fully_redundant"] for status in statuses)


def is_change_complete(statuses: list[Status]) -> bool:
    """Unlike is_redundant, ignore the shards of publishes that are in progress."""
    file_count = max(status["file_count"] for status in statuses)
    return all(
        file_count
        - status["file_count"]
        + status["missing_shard_count"]
        + status["outdated_layout_count"]
        <= MAX_PENDING_SHARDS
        for status in statuses
    )


def choose_addresses(count: int) -> list[str]:
    with ExitStack() as stack:
        listeners = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            for _ in range(count)
        ]
        return [f"127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]


class Exchange:
    """Coordinators and storage nodes, each a child process."""

    def __init__(self, cirrus: Path, directory: Path, node_count: int) -> None:
        self.cirrus = cirrus
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.node_count = node_count
        addresses = choose_addresses(COORDINATOR_COUNT + node_count)
        command = [str(cirrus), "alliance", "init", "--dir", str(directory)]
        command += ["--coordinator", ",".join(addresses[:COORDINATOR_COUNT])]
        command += ["--storage", ",".join(addresses[COORDINATOR_COUNT:])]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def start_node(self, name: str) -> None:
        role = name.split("-")[0]
        command = [str(self.cirrus), role, "--dir", str(self.directory / name)]
        self.processes[name] = subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def stop_node(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def list_storage_nodes(self) -> list[str]:
        return [name for name in self.processes if name.startswith("storage")]

    def run_as_operator(self, *arguments: str) -> str:
        command = [str(self.cirrus), "alliance", *arguments]
        command += ["--profile", str(self.directory / "operator")]
        result = subprocess.run(command, check=False, capture_output=True, text=True)
        return result.stdout

    def wait_until(self, is_done: Callable[[list[Status]], bool]) -> list[Status]:
        """Return the status of each storage node, once all answer and is_done holds."""
        while True:
            nodes = json.loads(self.run_as_operator("status", "--json"))["nodes"]
            statuses = [
                node.get("storage") for node in nodes if node["role"] == "storage"
            ]
            if all(statuses) and is_done(statuses):
                return statuses
            time.sleep(0.5)

    def count_written_bytes(self) -> dict[int, int]:
        """Return the bytes that each storage process has sent to its disk, by PID."""
        counts = {}
        for name in self.list_storage_nodes():
            pid = self.processes[name].pid
            lines = Path(f"/proc/{pid}/io").read_text().splitlines()
            counts[pid] = int(dict(line.split(": ") for line in lines)["write_bytes"])
        return counts

    def add_node(self) -> None:
        self.node_count += 1
        name = f"storage-{self.node_count}"
        arguments = ["add-node", "--role", "storage", "--name", name]
        arguments += ["--address", choose_addresses(1)[0]]
        self.run_as_operator(*arguments, "--output", str(self.directory / name))
        self.start_node(name)

    def remove_node(self) -> None:
        name = self.list_storage_nodes()[0]
        self.run_as_operator("remove-node", "--name", name)
        self.stop_node(name)
        shutil.rmtree(self.directory / name / "data")

    def replace_node(self) -> None:
        self.add_node()
        self.remove_node()

    def wipe_node(self) -> None:
        name = self.list_storage_nodes()[0]
        self.stop_node(name)
        shutil.rmtree(self.directory / name / "data")
        self.start_node(name)

    def list_changes(self) -> dict[str, Callable[[], None]]:
        return {
            "replace": self.replace_node,
            "rebuild": self.wipe_node,
            "add": self.add_node,
        }


def start_load(
    exchange: Exchange,
    bench: Path,
    output: Path,
    rates: list[tuple[int, int]],
    scan_fraction: float = 0,
) -> subprocess.Popen[str]:
    """Start a workload of (seconds, batches a minute) phases, and return when its load begins."""
    phases = []
    duration = 0
    for seconds, rate in rates:
        phases.append({"at_s": duration, "batches_per_minute": rate})
        duration += seconds
    workload = {
        "name": "storage_growth",
        "seed": 41,
        "duration_s": duration,
        "cluster": {"coordinators": 1, "storage_nodes": 1, "sites": 20},
        "publish": {"site_zipf": 0.9, "scan_fraction": scan_fraction, "phases": phases},
    }
    workload_path = output.with_suffix(".json")
    workload_path.write_text(json.dumps(workload))
    command = [str(bench), "run", "--workload", str(workload_path)]
    command += ["--output", str(output)]
    command += ["--profile", str(exchange.directory / "operator")]
    process = subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
    )
    assert process.stderr is not None
    for line in process.stderr:
        if "starting the load" in line:
            start_time = line.split("start_unix_time=")[1].split()[0]
            time.sleep(max(0, int(start_time) + 1 - time.time()))
            break
    return process


def measure_written_bytes(exchange: Exchange, bench: Path, output: Path) -> None:
    start_load(exchange, bench, output, [(FILL_SECONDS, FILL_RATE)]).communicate()
    for name, change in exchange.list_changes().items():
        time.sleep(COLLECTION_SECONDS)
        statuses = exchange.wait_until(is_redundant)
        share = sum(status["stored_bytes"] for status in statuses) / len(statuses)
        before = exchange.count_written_bytes()
        start_time = time.monotonic()
        change()
        exchange.wait_until(is_redundant)
        after = exchange.count_written_bytes()
        written = sum(count - before.get(pid, 0) for pid, count in after.items())
        print(
            f"{name}: wrote {written / share:.2f} times one node's {share / 1e6:.0f} MB "
            f"in {time.monotonic() - start_time:.1f} s"
        )


def measure_latency(exchange: Exchange, bench: Path, output: Path) -> None:
    """Repeat each change for a whole phase, because one takes only seconds in a pool this small."""
    changes = {
        "no change": lambda: time.sleep(1),
        "replace": exchange.replace_node,
        "add": exchange.add_node,
        "rebuild": exchange.wipe_node,
    }
    node_count = len(exchange.list_storage_nodes())
    rates = [(FILL_SECONDS, FILL_RATE)]
    rates += [(GAP_SECONDS, PEAK_RATE), (PHASE_SECONDS, PEAK_RATE)] * len(changes)
    process = start_load(exchange, bench, output, rates, PEAK_SCAN_FRACTION)
    phase_end = time.monotonic() + FILL_SECONDS - 1
    change_counts = dict.fromkeys(changes, 0)
    for name, change in changes.items():
        phase_end += GAP_SECONDS + PHASE_SECONDS
        time.sleep(max(0, phase_end - PHASE_SECONDS - time.monotonic()))
        while time.monotonic() < phase_end:
            if len(exchange.list_storage_nodes()) > node_count:
                exchange.remove_node()
            change()
            exchange.wait_until(is_change_complete)
            change_counts[name] += 1
    process.communicate()
    report = json.loads((output / "report.json").read_text())
    for name, phase in zip(changes, report["phases"][2::2], strict=True):
        latencies = ", ".join(
            f"{table} {ms['p50']}/{ms['p99']}/{ms['max']} of {ms['count']}"
            for table, ms in phase["latency_ms"].items()
        )
        print(f"{name} ({change_counts[name]} times): p50/p99/max ms: {latencies}")
    print("violations:", report["violations"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measure", choices=["bytes", "latency"])
    parser.add_argument("--binaries", type=Path, default=Path("bin"))
    parser.add_argument("--storage-nodes", type=int, default=15)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        exchange = Exchange(
            arguments.binaries / "cirrus",
            Path(directory, "alliance"),
            arguments.storage_nodes,
        )
        try:
            for profile in sorted(exchange.directory.glob("*-[0-9]*")):
                exchange.start_node(profile.name)
            exchange.run_as_operator("status", "--wait", "30s")
            measure = {"bytes": measure_written_bytes, "latency": measure_latency}
            bench = arguments.binaries / "cirrus-bench"
            measure[arguments.measure](exchange, bench, Path(directory, "run"))
        finally:
            for name in list(exchange.processes):
                exchange.stop_node(name)


if __name__ == "__main__":
    main()
