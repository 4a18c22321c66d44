"""Times a full and an incremental audit of a long, sealed history on a local cluster."""

import argparse
import json
import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .command_timing import measure_process

BINARY_DIRECTORY = Path(__file__).parents[2] / "bin"
SITE_COUNT = 6


def run_cirrus(*arguments: object) -> None:
    measure_process([BINARY_DIRECTORY / "cirrus", *arguments])


def start_alliance(directory: Path, release_count: int) -> None:
    """Preload the history, and train sites that can add real releases to it."""
    cluster = f"--dir={directory}"
    run_cirrus("cluster", "up", cluster, f"--sites={SITE_COUNT}", "--coordinators=1")
    run_cirrus("cluster", "down", cluster)
    nodes = [*directory.glob("coordinator-*"), *directory.glob("storage-*")]
    flags = ["--signed", f"--releases={release_count}"]
    measure_process([BINARY_DIRECTORY / "cirrus-bench", "preload", *flags, *nodes])
    records = directory / "labs.csv"
    run_cirrus("simulate", "--patients=30000", f"--output={records}")
    run_cirrus("cluster", "up", cluster, f"--schema={directory / 'labs.schema.yaml'}")
    run_at_every_site(directory, "train", f"--input={records}")
    operator = f"--profile={directory / 'operator'}"
    run_cirrus("alliance", "status", operator, "--nodes-only", "--wait=5m")


def run_at_every_site(directory: Path, *arguments: str) -> None:
    def run_at_site(site: Path) -> None:
        run_cirrus("site", *arguments, f"--dir={site}", "--table=labs")

    with ThreadPoolExecutor(SITE_COUNT) as executor:
        list(executor.map(run_at_site, directory.glob("site-*")))


def time_audit(directory: Path, name: str) -> None:
    trail, checkpoint = directory / "trail", directory / "verified"
    command = [BINARY_DIRECTORY / "cirrus", "audit"]
    flags = [f"--profile={directory / 'auditor'}", "--json"]
    export_usage, output = measure_process([*command, "export", *flags, "--dir", trail])
    part = json.loads(output)
    verify_usage, _ = measure_process(
        [*command, "verify", *flags, "--checkpoint", checkpoint, trail]
    )
    event_count = part["event_count"] - part["first_index"]
    print(
        f"{name}: {event_count} events, {Path(part['path']).stat().st_size >> 10} KiB;",
        f"wall s/CPU s/MiB: export {export_usage}, verify {verify_usage}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--releases", type=int, default=1_000_000)
    parser.add_argument("--new-releases", type=int, default=1200)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        try:
            start_alliance(directory, arguments.releases)
            for _ in range(arguments.runs):
                time_audit(directory, "full")
                batch_count = arguments.new_releases // SITE_COUNT
                run_at_every_site(directory, "publish", f"--batches={batch_count}")
                time_audit(directory, "incremental")
                shutil.rmtree(directory / "trail")
                shutil.rmtree(directory / "verified")
        finally:
            run_cirrus("cluster", "down", f"--dir={directory}")


if __name__ == "__main__":
    main()
