"""Atomic file writes, and a bounded disk cache that processes can share."""

import contextlib
import os
import tempfile
from collections.abc import Callable
from pathlib import Path

import pyarrow as pa
import xxhash

CHECKSUM_LENGTH = 16
# Eviction lists the directory, so it runs once per this fraction of the capacity.
EVICTION_FRACTION = 0.05


def replace_file(path: Path, *chunks: bytes, is_durable: bool = False) -> None:
    """Write `chunks` to `path`, so that no reader sees a partial file."""
    descriptor, temporary_path = tempfile.mkstemp(dir=path.parent, suffix=".tmp")
    try:
        with open(descriptor, "wb") as file:
            file.writelines(chunks)
            if is_durable:
                file.flush()
                os.fsync(descriptor)
        os.replace(temporary_path, path)
    finally:
        Path(temporary_path).unlink(missing_ok=True)


def _compute_checksum(content: bytes | pa.Buffer) -> bytes:
    checksum = xxhash.xxh3_128()
    checksum.update(content)
    return checksum.digest()


class FileCache:
    """Stores each file after its checksum, and evicts the least recently used.

    A file's SHA-256 digest is verified on download. The checksum detects later corruption.
    """

    def __init__(self, directory: Path, capacity_bytes: int) -> None:
        self._directory = directory
        self._capacity_bytes = capacity_bytes
        self._bytes_until_eviction = 0.0

    def read_file(self, name: str, download: Callable[[], bytes]) -> pa.Buffer:
        """Return the named file. A missing or corrupt one is downloaded.

        A full or read-only cache directory only makes reads slower.
        """
        path = self._directory / f"{name}.cirrus-cache"
        with contextlib.suppress(OSError), pa.memory_map(str(path)) as file:
            expected_checksum, cached = file.read(CHECKSUM_LENGTH), file.read_buffer()
            if _compute_checksum(cached) == expected_checksum:
                with contextlib.suppress(OSError):
                    os.utime(path)
                return cached
        content = download()
        if (size := len(content) + CHECKSUM_LENGTH) <= self._capacity_bytes:
            with contextlib.suppress(OSError):
                self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
                self._reserve_space(size)
                replace_file(path, _compute_checksum(content), content)
        return pa.py_buffer(content)

    def _reserve_space(self, size: int) -> None:
        if size > self._bytes_until_eviction:
            self._bytes_until_eviction = max(
                size, EVICTION_FRACTION * self._capacity_bytes
            )
            self._evict_files(self._capacity_bytes - self._bytes_until_eviction)
        self._bytes_until_eviction -= size

    def _evict_files(self, retained_bytes: float) -> None:
        files = []
        for path in self._directory.glob("*.cirrus-cache"):
            with contextlib.suppress(FileNotFoundError):
                status = path.stat()
                files.append((status.st_mtime_ns, status.st_size, path))
        for _, size, path in sorted(files, reverse=True):
            retained_bytes -= size
            if retained_bytes < 0:
                path.unlink(missing_ok=True)
