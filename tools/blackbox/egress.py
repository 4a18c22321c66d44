"""Summarizes the decrypted bytes that a site sent, and searches them for private data."""

import base64
import hashlib
import http.client
import io
import random
import re
import zipfile
from collections.abc import Iterator

from .alliance import CANARY, Alliance, Site
from .compression import UPLOAD_ENCODING, decompress_upload
from .history import Json

FRAGMENT_SIZE = 48
SCORE_FRAME_CALL = "score frame"
# An empty CBOR map.
PING = b"\xa0"


def sample_fragments(data: bytes, count: int) -> list[bytes]:
    """Return substrings of data with enough distinct bytes not to recur by chance."""
    rng = random.Random(0)
    offsets = [rng.randrange(len(data) - FRAGMENT_SIZE) for _ in range(50 * count)]
    fragments = [data[offset : offset + FRAGMENT_SIZE] for offset in offsets]
    return [fragment for fragment in fragments if len(set(fragment)) > 24][:count]


def list_private_fragments(alliance: Alliance, site: Site) -> dict[bytes, str]:
    """Map substrings of the site's records and models to the name of their source."""
    fragments = {CANARY.encode(): "canary"}
    for row in alliance.get_records_path(site, "labs").read_bytes().splitlines()[1:4]:
        fragments[row.partition(b",")[2][:FRAGMENT_SIZE]] = "labs.csv"
    if "scans" in site.tables:
        with zipfile.ZipFile(alliance.get_records_path(site, "scans")) as archive:
            images = archive.read("images.npy")
        fragments |= dict.fromkeys(sample_fragments(images, 8), "scans.npz")
    for path in site.directory.glob("artifacts/*.model"):
        fragments |= dict.fromkeys(sample_fragments(path.read_bytes(), 4), path.name)
    return fragments


def parse_requests(stream: bytes) -> Iterator[tuple[Json, bytes]]:
    """Yield a summary of each HTTP/1.1 request in stream, and what it sent in an encoding."""
    file = io.BytesIO(stream)
    while (line := file.readline()).endswith(b"\r\n"):
        headers = http.client.parse_headers(file)
        size = int(headers.get("Content-Length", 0))
        body = content = file.read(size)
        decoded = b"".join(decode_base64(value) for value in headers.values())
        if headers.get("Content-Encoding") == UPLOAD_ENCODING:
            content = decompress_upload(body, read_row_count(headers))
            decoded += content
        summary = {
            "call": "/".join(
                line.decode(errors="replace").rsplit(" ", 1)[0].split("/")[:3]
            ),
            "size": len(line) + len(str(headers)) + len(body),
            "body_size": len(body),
            "is_complete": len(body) == size,
            "digest": hashlib.sha256(content).hexdigest(),
        }
        yield summary, decoded
        if "Upgrade" in headers and not file.getvalue().startswith(
            (b"GET ", b"POST "), file.tell()
        ):
            yield from ((frame, b"") for frame in parse_frames(file))


def read_row_count(headers: http.client.HTTPMessage) -> int:
    """Return the manifest's row_count, which CBOR holds in two or four bytes."""
    manifest = decode_base64(headers.get("Cirrus-Manifest", ""))
    match = re.search(rb"irow_count(?:\x19(..)|\x1a(....))", manifest, re.DOTALL)
    return int.from_bytes(match[1] or match[2], "big") if match else 1


def parse_frames(file: io.BytesIO) -> Iterator[Json]:
    """Yield a summary of each frame of a score stream, except for the pings."""
    while header := file.read(4):
        size = int.from_bytes(header, "big")
        body = file.read(size)
        if body != PING:
            yield {
                "call": SCORE_FRAME_CALL,
                "size": len(header) + len(body),
                "body_size": len(body),
                "is_complete": len(body) == size,
                "digest": hashlib.sha256(body).hexdigest(),
            }


def decode_base64(value: str) -> bytes:
    try:
        return base64.urlsafe_b64decode(value + "==")
    except ValueError:
        return b""


def record_egress(alliance: Alliance, site: Site) -> None:
    fragments = list_private_fragments(alliance, site)
    requests = []
    leaks: set[str] = set()

    def search_bytes(data: bytes) -> None:
        leaks.update(name for fragment, name in fragments.items() if fragment in data)

    search_bytes(alliance.servers[site.name].log_path.read_bytes())
    for path in alliance.get_capture_directory(site).iterdir():
        stream = path.read_bytes()
        search_bytes(stream)
        for summary, decoded in parse_requests(stream):
            requests.append(summary)
            search_bytes(decoded)
    alliance.recorder.record_event(
        "egress", site=site.name, requests=requests, leaks=sorted(leaks)
    )
