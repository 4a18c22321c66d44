"""Times the cirrus commands and the Python client's calls on small and large inputs."""

import argparse
import contextlib
import json
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .command_inputs import format_hourly_schema, write_hourly_records, write_workbook
from .command_timing import Results, Usage, measure_process, start_server

SIZES = ("small", "large", "history")
SITE_COUNT = 8
SMALL_BATCH_COUNT = 32
SMALL_PATIENT_COUNT = 30_000
SCAN_COUNTS = {"small": 5_000, "large": 100_000}
BATCH_ROW_COUNT = 10_000
# Bounds the memory of to_pandas, at about 3 MB for each batch.
MAX_LOADED_BATCH_COUNT = 500
OPERATOR, READER, AUDITOR = (
    f"--profile=alliance/{name}" for name in ("operator", "reader", "auditor")
)
SITE = "--dir=alliance/site-1"
CLIENT_SCRIPT = """
import time, cirrus_pool
open_version = lambda: cirrus_pool.open_version("alliance/reader", cache_directory="cache")
{setup}
start = time.perf_counter(), time.process_time()
{call}
print([time.perf_counter() - start[0], time.process_time() - start[1]])
"""


class Benchmark:
    """Runs commands against an alliance in the working directory."""

    def __init__(self, binary_directory: Path) -> None:
        self.binary_directory = binary_directory
        self.results = Results()
        self.size = SIZES[0]

    def build_command(self, arguments: str) -> list[object]:
        return [self.binary_directory / "cirrus", *arguments.split()]

    def run_command(self, arguments: str) -> Usage:
        return measure_process(self.build_command(arguments))[0]

    def run_at_sites(self, arguments: str) -> None:
        """Run a command for all sites at once, with {0} as the site's number."""
        commands = [arguments.format(site + 1) for site in range(SITE_COUNT)]
        with ThreadPoolExecutor(SITE_COUNT) as executor:
            list(executor.map(self.run_command, commands))

    def time_command(self, arguments: str, variant: str = "") -> None:
        name = f"{arguments.partition(' --')[0]} {variant}".strip()
        self.results.add_usage(name, self.size, self.run_command(arguments))

    def time_call(self, name: str, setup: str, call: str) -> None:
        """Time the Python statement `call` in a new process. Memory includes `setup`."""
        script = CLIENT_SCRIPT.format(setup=setup, call=call)
        usage, output = measure_process([sys.executable, "-c", script])
        wall_seconds, cpu_seconds = json.loads(output)
        usage = Usage(wall_seconds, cpu_seconds, usage.peak_mib)
        self.results.add_usage(name, self.size, usage)

    def start_alliance(self) -> None:
        self.run_command("simulate --table=scans --patients=1 --output=scans.npz")
        self.run_command("simulate --patients=1 --output=labs.csv")
        self.run_at_sites(
            f"simulate --site={{0}} --patients={SMALL_PATIENT_COUNT} --output=site-{{0}}.csv"
        )
        self.time_command(
            f"cluster up --dir=alliance --sites={SITE_COUNT} --schema=labs.schema.yaml"
        )
        self.time_command(f"alliance add-table {OPERATOR} --schema=scans.schema.yaml")
        labs_schema = Path("labs.schema.yaml").read_text()
        Path("hourly.schema.yaml").write_text(format_hourly_schema(labs_schema))
        self.run_command(f"alliance add-table {OPERATOR} --schema=hourly.schema.yaml")
        self.run_at_sites(
            "site train --dir=alliance/site-{0} --table=labs --input=site-{0}.csv"
        )

    def publish_batches(self, batch_count: int) -> None:
        self.run_at_sites(
            "site publish --dir=alliance/site-{0} --table=labs "
            f"--rows={BATCH_ROW_COUNT} --batches={batch_count // SITE_COUNT}"
        )
        # This waits for the consensus model, so that no timed command does.
        self.run_command(f"pool urls {READER} --table=labs --max-batches=1")

    def time_records(self, patient_count: int, site: str) -> None:
        """Time the commands that read or write patient records."""
        for extension in ("csv", "parquet"):
            flags = f"--patients={patient_count} --output=labs.{extension}"
            self.time_command(f"simulate {flags}", extension)
        write_workbook(Path("labs.csv"), Path("labs.xlsx"))
        for extension in ("csv", "parquet", "xlsx"):
            flags = f"{site} --table=labs --input=labs.{extension}"
            self.time_command(f"site check {flags}", extension)
        flags = f"{site} --table=labs --input=labs.csv --fit=both"
        # Without this setting, a refresh also waits for the next full minute.
        self.run_command(f"site configure {site} --announce-at=06:00")
        self.time_command(f"site train {flags}", "csv")
        self.run_command(f"site configure {site} --announce-at=")
        write_hourly_records(Path("labs.csv"), Path("hourly.csv"))
        flags = f"{site} --table=hourly --input=hourly.csv"
        self.time_command(f"site check {flags}", "derived")
        self.time_command(f"site train {flags} --fit=both", "derived")
        flags = f"--table=scans --patients={SCAN_COUNTS[self.size]} --output=scans.npz"
        self.time_command(f"simulate {flags}", "npz")
        flags = f"{site} --table=scans --input=scans.npz --one-row-per-patient"
        self.time_command(f"site check {flags}", "npz")
        self.time_command(f"site train {flags}", "npz")

    def time_log_readers(self, table: str) -> None:
        """Time the commands that read the pool log or the ledger, but no batch."""
        published = f"{READER} --table={table} --view=published"
        for arguments in (
            f"alliance status {OPERATOR} --wait=2m --nodes-only",
            f"alliance backup {OPERATOR} --output=ledger.backup",
            f"site status {SITE}",
            f"site publish {SITE} --table=labs",
            f"pool versions {READER}",
            f"pool show {READER}",
            f"pool urls {published}",
            f"audit export {AUDITOR} --output=ledger.jsonl",
            f"audit verify {AUDITOR} ledger.jsonl",
        ):
            self.time_command(arguments)
        self.time_call("open_version", "", "open_version()")
        self.time_call(
            "open_view",
            "version = open_version()",
            f"version.open_view({table!r}, view='published')",
        )
        self.time_dashboard()
        self.time_sharing_query("published", table)

    def time_batch_readers(self) -> None:
        """Time the commands that read or render batches."""
        for view in ("published", "consensus"):
            pull = f"pool pull {READER} --table=labs --view={view} --output=pulled"
            self.time_command(pull, view)
            if view == "consensus":
                self.time_command(pull, "again")
            shutil.rmtree("pulled")
            self.time_command(f"{pull} --where=age>65", f"{view} where")
            shutil.rmtree("pulled")
        evaluate = f"pool evaluate {READER} --table=labs --input=site-1.csv"
        self.time_command(evaluate)
        self.time_command(f"{evaluate} --target=age", "target")
        self.time_sharing_query("consensus", "labs", row_limit=10)
        self.time_sharing_query("consensus", "labs")
        setup = f"view = open_version().open_view('labs', max_batch_count={MAX_LOADED_BATCH_COUNT})"
        self.time_call("to_arrow", setup, "view.to_arrow()")
        self.time_call("to_pandas", f"import pandas; {setup}", "view.to_pandas()")
        shutil.rmtree("cache")

    def time_backup(self) -> None:
        """Time a full backup, its repeat, and a restore that finds no lost file."""
        backup = f"alliance backup {OPERATOR} --to=backup"
        self.time_command(backup, "full")
        self.time_command(backup, "again")
        self.time_command(f"alliance restore-files {OPERATOR} --from=backup")
        shutil.rmtree("backup")

    def time_classifier(self) -> None:
        """Time the download of the scan vote, after the sites have published."""
        self.run_at_sites(
            "simulate --table=scans --site={0} --patients=5000 --output=site-{0}.npz"
        )
        flags = "--dir=alliance/site-{0} --table=scans"
        self.run_at_sites(
            f"site train {flags} --input=site-{{0}}.npz --one-row-per-patient"
        )
        self.run_at_sites(f"site publish {flags} --rows={BATCH_ROW_COUNT}")
        classifier = f"pool classifier {READER} --table=scans --output=vote.npz"
        self.time_command(classifier, "first")
        self.time_command(classifier)

    def time_dashboard(self) -> None:
        command = self.build_command(f"dashboard {AUDITOR}")
        with start_server(command, Path("alliance/auditor/dashboard.token")) as server:
            server.measure_request("/sign-in", f"token={server.token}".encode())
            usage = max(map(server.measure_request, ("/", "/metrics")))
        self.results.add_usage("dashboard", self.size, usage)

    def time_sharing_query(
        self, view: str, table: str, row_limit: int | None = None
    ) -> None:
        command = self.build_command(f"pool serve {READER}")
        with start_server(command, Path("alliance/reader/gateway.token")) as server:
            path = f"/shares/cirrus/schemas/{view}/tables/{table}/query"
            usage = server.measure_request(
                path, json.dumps({"limitHint": row_limit}).encode()
            )
        self.results.add_usage(
            f"Delta {'limit' if row_limit else view}", self.size, usage
        )

    def time_administration(self) -> None:
        """Time the commands whose work should not depend on any input's size."""
        nodes = "--coordinator=127.0.0.1:7400 --storage=127.0.0.1:7401"
        suspend = f"alliance suspend {OPERATOR} --name=site-8 --reason=benchmark"
        added_column = "    - {name: weight, type: integer, min: 1, max: 250}\n"
        labs_schema = Path("labs.schema.yaml").read_text()
        Path("revised.schema.yaml").write_text(labs_schema + added_column)
        for arguments in (
            f"alliance alter-table {OPERATOR} --schema=revised.schema.yaml",
            f"alliance init --dir=unstarted {nodes}",
            f"alliance invite {OPERATOR} --role=reader --name=ada --output=invitation",
            "join --invitation=invitation --dir=ada",
            f"alliance set-cap {OPERATOR} --site=site-1 --epsilon-cap=12",
            f"alliance set-colluders {OPERATOR} --count=2",
            f"site budget {SITE}",
            f"site configure {SITE} --epsilon-cap=12",
            f"site score {SITE} --table=labs",
            f"site pause {SITE}",
            f"site stop-egress {SITE}",
            f"site resume {SITE}",
            suspend,
            f"alliance recall {OPERATOR} --site=site-8 --all --reason=benchmark",
            "cluster status --dir=alliance",
        ):
            self.time_command(arguments)

    def preload_history(self, release_count: int) -> None:
        self.run_command(f"alliance status {OPERATOR} --wait=2m")
        self.time_command("cluster down --dir=alliance")
        preload = [self.binary_directory / "cirrus-bench", "preload", "--signed"]
        coordinators = Path("alliance").glob("coordinator-*")
        measure_process([*preload, f"--releases={release_count}", *coordinators])
        self.time_command("cluster up --dir=alliance")

    def time_all(self, options: argparse.Namespace) -> None:
        self.start_alliance()
        added_count = options.batches - SMALL_BATCH_COUNT
        for size, batch_count in (("small", SMALL_BATCH_COUNT), ("large", added_count)):
            self.size = size
            self.publish_batches(batch_count)
            self.time_log_readers("labs")
            self.time_batch_readers()
            self.time_backup()
        self.time_classifier()
        self.size = "history"
        self.preload_history(options.history)
        self.time_log_readers("history")
        self.time_administration()
        self.size = "small"
        self.time_records(SMALL_PATIENT_COUNT, "--dir=alliance/site-2")
        self.size = "large"
        self.time_records(options.patients, "--dir=alliance/site-3")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary-directory", type=Path, default=Path("bin"))
    parser.add_argument("--batches", type=int, default=5_000, help="large pool")
    parser.add_argument("--patients", type=int, default=1_000_000, help="large extract")
    parser.add_argument("--history", type=int, default=100_000, help="added releases")
    options = parser.parse_args()
    benchmark = Benchmark(options.binary_directory.resolve())
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        try:
            benchmark.time_all(options)
        finally:
            if Path("alliance").exists():
                benchmark.run_command("cluster down --dir=alliance")
    print(f"\n{benchmark.results.format_table(SIZES)}")


if __name__ == "__main__":
    main()
