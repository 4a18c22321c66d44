"""Records the wall time, CPU time and peak memory of processes and HTTP requests on Linux."""

import contextlib
import os
import re
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path

READ_SIZE = 1 << 20


@dataclass(frozen=True, order=True)
class Usage:
    """The cost of one command or request."""

    wall_seconds: float
    cpu_seconds: float
    peak_mib: int

    def __str__(self) -> str:
        times = (
            f"{seconds:.{2 if seconds < 1 else 1 if seconds < 10 else 0}f}".lstrip("0")
            for seconds in (self.wall_seconds, self.cpu_seconds)
        )
        return f"{'/'.join(times)}/{self.peak_mib}"


def read_cpu_seconds(process_ids: Iterable[int]) -> float:
    """Return the total user and system time of those processes that still run."""
    tick_count = 0
    for process_id in process_ids:
        with contextlib.suppress(OSError):
            fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2]
            tick_count += sum(map(int, fields.split()[11:13]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def read_peak_mib(process_id: int) -> int:
    """Return the peak resident set size of a running process."""
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) >> 10


def measure_process(command: Sequence[object]) -> tuple[Usage, str]:
    """Run `command`, which must succeed, and return its usage and the start of its output."""
    with tempfile.TemporaryFile("w+") as output:
        start = time.perf_counter()
        process = subprocess.Popen(list(map(str, command)), stdout=output)
        _, status, resources = os.wait4(process.pid, 0)
        wall_seconds = time.perf_counter() - start
        process.returncode = os.waitstatus_to_exitcode(status)
        output.seek(0)
        # A child's ru_maxrss starts at this process's, so this process must stay small.
        text = output.read(READ_SIZE)
    if process.returncode:
        raise RuntimeError(
            f"{command} exited with {process.returncode}: {text[-2000:]}"
        )
    cpu_seconds = resources.ru_utime + resources.ru_stime
    return Usage(wall_seconds, cpu_seconds, resources.ru_maxrss >> 10), text


@dataclass
class Server:
    """A running dashboard or gateway, with a client that keeps its cookies."""

    process_id: int
    url: str
    token: str
    opener: urllib.request.OpenerDirector

    def measure_request(self, path: str, body: bytes | None = None) -> Usage:
        """Return the wall time of a request, with the server's CPU time and memory."""
        headers = {"Authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(self.url + path, body, headers)
        cpu_start, start = read_cpu_seconds([self.process_id]), time.perf_counter()
        with self.opener.open(request) as response:
            while response.read(READ_SIZE):
                pass
        return Usage(
            time.perf_counter() - start,
            read_cpu_seconds([self.process_id]) - cpu_start,
            read_peak_mib(self.process_id),
        )


@contextlib.contextmanager
def start_server(command: Sequence[object], token_path: Path) -> Iterator[Server]:
    """Run `command` on a free loopback port, whose URL it prints in its first line."""
    arguments = [*map(str, command), "--listen=127.0.0.1:0"]
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor()
    )
    with subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            (url,) = re.findall(r"http://\S+", process.stdout.readline())
            yield Server(process.pid, url, token_path.read_text(), opener)
        finally:
            process.terminate()


@dataclass
class Results:
    """The usage of each command, by input size."""

    rows: dict[str, dict[str, Usage]] = field(default_factory=dict)

    def add_usage(self, name: str, size: str, usage: Usage) -> None:
        """Record `usage` and print it."""
        self.rows.setdefault(name, {})[size] = usage
        print(f"{name} ({size}): {usage}", flush=True)

    def format_table(self, sizes: Sequence[str]) -> str:
        """Return one line for each command with several sizes, and one for the rest."""
        lines, others = ["|".join(["wall s/CPU s/MiB", *sizes])], []
        for name, row in self.rows.items():
            if len(row) > 1:
                cells = [str(row.get(size, "")) for size in sizes]
                lines.append("|".join([name, *cells]).rstrip("|"))
            else:
                others.append((max(row.values()), name))
        slowest = [f"{name} {usage}" for usage, name in sorted(others)[:-4:-1]]
        lines.append(f"slowest of {len(others)} others: {', '.join(slowest)}")
        return "\n".join(lines)
