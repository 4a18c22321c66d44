"""Real ENOSPC, on a tmpfs for each node. It needs the right to mount; see make/blackbox.mk."""

import errno
import random
import shutil
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from . import final_reads, publishers
from .alliance import Alliance
from .faults import FaultInjector
from .maintenance import record_procedure
from .processes import Server

DISK_SIZE = 8 << 30
# The space that a disk has left after it shrinks, and that FILLER_NAME then takes.
FILLER_SIZE = 128 << 20
FILLER_NAME = "filler"
REFILL_INTERVAL_S = 0.05
FULL_S = 8
PROCEDURES = ("full_storage_disks", "full_minority_disks", "full_coordinator_disks")
REQUIRED_EVIDENCE = [
    *(f"procedures_under_load.{name}" for name in PROCEDURES),
    "events.full_disks",
    "full_read.disks full",
    "full_read.restarted on full disks",
]


def run_full_disks(alliance: Alliance) -> None:
    with ExitStack() as mounts:
        for name in alliance.coordinators | alliance.storage_nodes:
            mounts.enter_context(mount_tmpfs(alliance.servers[name]))
        alliance.wait_until_healthy()
        with record_procedure(alliance, "full_storage_disks"):
            read_from_full_disks(alliance)
        with record_procedure(alliance, "full_minority_disks"):
            publish_with_full_minority(alliance)
        coordinators = list(alliance.coordinators)
        with (
            record_procedure(alliance, "full_coordinator_disks"),
            fill_disks(alliance, coordinators),
        ):
            restart_nodes(alliance, coordinators)
            time.sleep(FULL_S)


def read_from_full_disks(alliance: Alliance) -> None:
    names, nodes = list(alliance.storage_nodes), list(alliance.storage_nodes.values())
    entries = final_reads.download_entries(alliance)
    # A full node serves only the versions that its catalog already has.
    for node in nodes:
        final_reads.download_log(alliance, [node], len(entries))
    digests = {entry["file_digest"] for entry in entries if entry["kind"] == "batch"}
    with fill_disks(alliance, names):
        final_reads.download_files(alliance, "disks full", nodes, digests, "reader")
        restart_nodes(alliance, names)
        final_reads.download_files(
            alliance, "restarted on full disks", nodes, digests, "reader"
        )


def publish_with_full_minority(alliance: Alliance) -> None:
    """Fill the disks of the leader, a follower and two storage nodes."""
    rng = random.Random(f"{alliance.seed}/full-disks")
    leader = FaultInjector(alliance, "coordinator").find_leader()
    follower = rng.choice(sorted(alliance.coordinators.keys() - {leader}))
    names = [leader, follower, *rng.sample(sorted(alliance.storage_nodes), 2)]
    with fill_disks(alliance, names):
        publishers.publish_until_decided(alliance, "labs", "minority-full")
        restart_nodes(alliance, names)
        time.sleep(FULL_S)
        publishers.publish_until_decided(alliance, "labs", "minority-restarted")


def restart_nodes(alliance: Alliance, names: list[str]) -> None:
    for name in names:
        alliance.servers[name].kill_process()
        alliance.servers[name].start_process()


@contextmanager
def mount_tmpfs(server: Server) -> Iterator[None]:
    """Keep the server's state on a tmpfs until the block ends. Each move restarts it."""
    directory = server.state_directory

    def move_state(*command: str) -> None:
        server.kill_process()
        copy = shutil.copytree(directory, directory.with_suffix(".moved"))
        subprocess.run([*command, directory], check=True)
        for path in directory.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        shutil.copytree(copy, directory, dirs_exist_ok=True)
        shutil.rmtree(copy)
        server.start_process()

    move_state("mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE}", "tmpfs")
    try:
        yield
    finally:
        move_state("umount")


def resize_disk(directory: Path, size: int) -> None:
    subprocess.run(["mount", "-o", f"remount,size={size}", directory], check=True)


def write_until_full(directory: Path) -> None:
    try:
        with (directory / FILLER_NAME).open("ab", buffering=0) as file:
            while True:
                file.write(bytes(1 << 20))
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise


@contextmanager
def fill_disks(alliance: Alliance, names: list[str]) -> Iterator[None]:
    """Leave the nodes no free byte for FULL_S, and until the block ends."""
    directories = [alliance.servers[name].state_directory for name in names]
    is_finished = threading.Event()

    def take_freed_space() -> None:
        while not is_finished.wait(REFILL_INTERVAL_S):
            for directory in directories:
                write_until_full(directory)

    for directory in directories:
        resize_disk(directory, shutil.disk_usage(directory).used + FILLER_SIZE)
        write_until_full(directory)
    start = time.monotonic()
    with ThreadPoolExecutor(1) as executor:
        refill = executor.submit(take_freed_space)
        try:
            time.sleep(FULL_S)
            yield
        finally:
            is_finished.set()
        refill.result()
    for directory in directories:
        (directory / FILLER_NAME).unlink()
        resize_disk(directory, DISK_SIZE)
    alliance.recorder.record_event("full_disks", start=start, targets=names)
