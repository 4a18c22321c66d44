"""Runs the cirrus binary, as a command or as a supervised server."""

import json
import shutil
import signal
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .api import CallError
from .history import Recorder


@dataclass
class Binary:
    path: Path

    def build_command(self, command: str, *paths: Path, **flags: object) -> list[str]:
        options = [f"--{name.replace('_', '-')}={flags[name]}" for name in flags]
        return [str(self.path), *command.split(), *map(str, paths), *options]

    def try_command(
        self, command: str, *paths: Path, kill_after_s: float = 240, **flags: object
    ) -> subprocess.CompletedProcess[str]:
        arguments = self.build_command(command, *paths, **flags)
        try:
            return subprocess.run(
                arguments,
                capture_output=True,
                text=True,
                timeout=kill_after_s,
                check=False,
            )
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(
                arguments, -signal.SIGKILL, "", "(killed)"
            )

    def run_command(self, command: str, **flags: Any) -> Any:
        """Raise CallError on failure. With json=True, return the parsed output."""
        result = self.try_command(command, **flags)
        if result.returncode != 0:
            raise CallError("command", f"{' '.join(result.args)}: {result.stderr}")
        return json.loads(result.stdout) if flags.get("json") else None


class Server:
    """A coordinator, storage node or site agent, as a child process."""

    def __init__(
        self,
        name: str,
        build_command: Callable[[], list[str]],
        state_directory: Path,
        recorder: Recorder,
    ) -> None:
        self.name = name
        self.state_directory = state_directory
        self.log_path = recorder.path.parent / "logs" / f"{name}.log"
        self._backup_directory = state_directory.with_suffix(".backup")
        self._build_command = build_command
        self._recorder = recorder
        self._process: subprocess.Popen[bytes] | None = None
        self._log_offset = 0

    def start_process(self) -> None:
        with self.log_path.open("ab") as log:
            self._log_offset = log.tell()
            self._process = subprocess.Popen(
                self._build_command(), stdout=log, stderr=log
            )

    def kill_process(self, may_have_exited: bool = False) -> None:
        if self._process is None:
            return
        status = self._process.poll()
        if status is not None and not may_have_exited:
            self._recorder.record_event(
                "exit", name=self.name, status=status, log=self.read_log()[-600:]
            )
        self._process.kill()
        self._process.wait()
        self._process = None

    def restart_process(self) -> None:
        """Restart as systemd does: with SIGTERM, and then the installed binary."""
        if self._process and self._process.poll() is None:
            self._process.terminate()
            self._process.wait(timeout=90)
            self._process = None
        self.kill_process()
        self.start_process()

    def send_signal(self, number: signal.Signals) -> None:
        if self._process:
            self._process.send_signal(number)

    def read_log(self) -> str:
        """Return the output since the last start."""
        return self.log_path.read_bytes()[self._log_offset :].decode(errors="replace")

    def back_up_state(self) -> None:
        shutil.rmtree(self._backup_directory, ignore_errors=True)
        shutil.copytree(self.state_directory, self._backup_directory)

    def delete_state(self) -> None:
        deleted = self.state_directory.with_suffix(".deleted")
        shutil.rmtree(self.state_directory.rename(deleted))

    def restore_state(self) -> None:
        restored = self.state_directory.with_suffix(".restored")
        shutil.copytree(self._backup_directory, restored)
        self.delete_state()
        restored.rename(self.state_directory)
