"""Fault injection. Coordinators, storage nodes and sites fail concurrently."""

import itertools
import random
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

from .alliance import Alliance
from .api import CallError, retry_call
from .history import Json
from .publishers import publish_batch

DISK_ACTIONS = ("wipe", "rollback", "corrupt")
NODE_ACTIONS = ("kill", "pause", "partition", *DISK_ACTIONS)
SITE_ACTIONS = ("kill", "pause", "partition", "rollback")
RECOVERY_TIMEOUT_S = 90


def corrupt_files(directory: Path, rng: random.Random) -> None:
    """Flip three bits in each file of over 4 KiB under directory."""
    for path in sorted(directory.rglob("*")):
        if path.is_file() and (size := path.stat().st_size) > 4096:
            with path.open("r+b") as file:
                for offset in rng.sample(range(size), 3):
                    file.seek(offset)
                    value = file.read(1)[0]
                    file.seek(offset)
                    file.write(bytes([value ^ 1 << rng.randrange(8)]))


class FaultInjector:
    """Injects a seeded sequence of faults into the servers of one role."""

    def __init__(self, alliance: Alliance, role: str) -> None:
        self._alliance, self._role = alliance, role
        self._rng = random.Random(f"{alliance.seed}/faults/{role}")
        self._client = alliance.create_client(alliance.operator, timeout_s=3)

    def fail_nodes(self, deadline: float) -> None:
        """Fail a minority at a time, and let it recover as the docs require."""
        is_storage = self._role == "storage"
        names = sorted(
            self._alliance.storage_nodes if is_storage else self._alliance.coordinators
        )
        for action in self._cycle_actions((*NODE_ACTIONS, "kill_all"), deadline):
            self._rng.shuffle(names)
            if not is_storage and self._rng.random() < 0.8:
                names.sort(key=self.find_leader().__ne__)
            # Undetected corruption adds to the next fault, so it affects only one node.
            counts = {"kill_all": len(names), "corrupt": 1}
            with self._inject_fault(
                action, names[: counts.get(action, len(names) // 2)]
            ):
                time.sleep(0.5 if action == "kill_all" else self._rng.uniform(2, 6))
            # Storage gets no time to repair missed writes: an acknowledgement must suffice.
            if not is_storage or action in DISK_ACTIONS:
                self._wait_for_recovery(names)

    def restart_node(self, name: str) -> None:
        """Kill and start the node, and wait for its recovery."""
        self._alliance.servers[name].kill_process()
        self._alliance.servers[name].start_process()
        self._wait_for_recovery([name])

    def fail_sites(self, deadline: float) -> None:
        names = [
            s.name for s in self._alliance.sites if s.is_proxied and not s.is_retraining
        ]
        for action in self._cycle_actions(SITE_ACTIONS, deadline):
            count = max(1, len(self._alliance.sites) // 10)
            with self._inject_fault(action, self._rng.sample(names, count)):
                time.sleep(self._rng.uniform(2, 8))

    @contextmanager
    def prevent_quorum(self) -> Iterator[None]:
        """Leave four validators running, and publish batches that must stay pending."""
        sites = self._alliance.sites
        running = [site.name for site in sites[:3] + sites[-1:]]
        paused = [site.name for site in sites if site.name not in running]
        with self._inject_fault("pause", paused):
            start = time.monotonic()
            with ThreadPoolExecutor(8) as executor:
                futures = [
                    executor.submit(
                        publish_batch,
                        self._alliance,
                        site,
                        "labs",
                        f"no-quorum-{index}",
                        timeout_s=6,
                    )
                    # sites[-2] is paused, so its publish tests the command's timeout.
                    for index, site in enumerate(
                        sites[:2] + 4 * [sites[2]] + sites[-2:]
                    )
                ]
            for future in futures:
                future.result()
            # Four old pending releases are no reason to refuse sites[2].
            publish_batch(self._alliance, sites[2], "labs", "backlog", timeout_s=3)
            yield
            self._alliance.recorder.record_event("no_quorum", start=start)

    def _cycle_actions(
        self, actions: tuple[str, ...], deadline: float
    ) -> Iterator[str]:
        """Yield actions in a random order until deadline, and each at least once."""
        shuffled = self._rng.sample(actions, len(actions))
        for index, action in enumerate(itertools.cycle(shuffled)):
            time.sleep(self._rng.uniform(1, 4))
            if index >= len(actions) and time.monotonic() > deadline:
                return
            yield action

    @contextmanager
    def _inject_fault(self, action: str, names: list[str]) -> Iterator[None]:
        servers = [self._alliance.servers[name] for name in names]
        event: Json = {"start": time.monotonic(), "action": action, "targets": names}
        if action == "partition":
            self._alliance.network.start_partition(names)
            yield
            event["blocked_count"] = self._alliance.network.heal_partition(names)
        elif action == "pause":
            for server in servers:
                server.send_signal(signal.SIGSTOP)
            yield
            for server in servers:
                server.send_signal(signal.SIGCONT)
        else:
            for server in servers:
                server.send_signal(signal.SIGSTOP)  # Makes the crashes simultaneous.
            for server in servers:
                server.kill_process()
                if action == "wipe":
                    server.delete_state()
                elif action == "rollback":
                    server.restore_state()
                elif action == "corrupt":
                    corrupt_files(
                        server.state_directory, random.Random(self._rng.random())
                    )
            yield
            for server in servers:
                server.start_process()
        self._alliance.recorder.record_event("fault", role=self._role, **event)

    def find_leader(self) -> str:
        """Return the leader's name, or any coordinator's if none leads."""
        with suppress(CallError):
            retry_call(lambda: self._client.call_leader("get-latest", {}), 5)
        names = {address: name for name, address in self._alliance.coordinators.items()}
        return names[self._client.leader]

    def _wait_for_recovery(self, names: list[str]) -> None:
        start = time.monotonic()
        remaining = list(names)

        def require_recovery() -> None:
            while remaining:
                self._require_recovered(remaining[-1])
                remaining.pop()

        error = ""
        try:
            retry_call(require_recovery, RECOVERY_TIMEOUT_S)
        except CallError as failure:
            error = str(failure)
        self._alliance.recorder.record_event(
            "recovery", start=start, role=self._role, error=error
        )
        if error:
            raise RuntimeError(f"no recovery within {RECOVERY_TIMEOUT_S} s: {error}")

    def _require_recovered(self, name: str) -> None:
        if self._role == "storage":
            address = self._alliance.storage_nodes[name]
            status = self._client.call_node(address, "get-storage-status", {})
            if not status["is_fully_redundant"]:
                raise CallError("not_ready", f"{name} reports {status}")
        elif "replica joined the group" not in self._alliance.servers[name].read_log():
            raise CallError("not_ready", f"{name} has not joined the group")
