"""Verifies the signatures of manifests and scores, by the format in docs/reference/audit.md."""

import base64
import math
import struct
from collections.abc import Iterator
from contextlib import suppress

from .history import History, Json, get_release_key
from .notes import verify_signature

# A verification in Python takes several milliseconds, so the check takes evenly spaced releases.
MAX_RELEASE_COUNT = 250
DIGEST_FIELDS = ("generator_id", "content_digest", "summary_digest")


def encode_head(major_type: int, value: int) -> bytes:
    if value < 24:
        return bytes([major_type << 5 | value])
    size_code = next(code for code in range(4) if value < 256 ** (2**code))
    return bytes([major_type << 5 | 24 + size_code]) + value.to_bytes(2**size_code)


def encode_float(value: float) -> bytes:
    """Return the shortest encoding that keeps value."""
    for head, layout in ((b"\xf9", ">e"), (b"\xfa", ">f")):
        with suppress(OverflowError):
            packed = struct.pack(layout, value)
            if struct.unpack(layout, packed)[0] == value:
                return head + packed
    return b"\xfb" + struct.pack(">d", value)


def encode_cbor(value: object) -> bytes:
    """Return the core deterministic encoding of RFC 8949. Integers must not be negative."""
    match value:
        case bool():
            return b"\xf5" if value else b"\xf4"
        case int():
            return encode_head(0, value)
        case float():
            return encode_float(value)
        case bytes():
            return encode_head(2, len(value)) + value
        case str():
            return encode_head(3, len(value.encode())) + value.encode()
        case list():
            return encode_head(4, len(value)) + b"".join(map(encode_cbor, value))
        case dict():
            pairs = sorted(encode_cbor(k) + encode_cbor(v) for k, v in value.items())
            return encode_head(5, len(pairs)) + b"".join(pairs)
    raise TypeError(f"{value!r} has no CBOR encoding")


def encode_message(name: str, fields: Json) -> bytes:
    decoded = {
        key: bytes.fromhex(value) if key in DIGEST_FIELDS else value
        for key, value in fields.items()
    }
    return encode_cbor([name, 1, decoded])


def encode_score(submission: Json, score: Json) -> bytes:
    fields = {
        "sequence": submission["sequence"],
        "content_digest": submission["manifest"]["content_digest"],
        "validator": score["validator"],
        "statistics": list(map(float, score["statistics"])),
    }
    if "summary_digest" in score:
        fields["summary_digest"] = score["summary_digest"]
    return encode_message("cirrus score", fields)


def list_signed_items(history: History) -> Iterator[tuple[str, str, bytes, str]]:
    """Yield the description, signer, message and signature of each sampled manifest and score."""
    verdicts = history.list_trail_items("verdict")
    accepted = [v["sequence"] for v in verdicts if v["state"] == "accepted"]
    sampled = set(accepted[:: math.ceil(len(accepted) / MAX_RELEASE_COUNT) or 1])
    submissions = {
        item["sequence"]: item
        for item in history.list_trail_items("submission")
        if item["sequence"] in sampled
    }
    for submission in submissions.values():
        manifest = submission["manifest"]
        message = encode_message("cirrus manifest", manifest)
        subject = f"the manifest of {get_release_key(manifest)}"
        yield subject, manifest["site"], message, submission["signature"]
    for panel in history.list_trail_items("scores"):
        if scored := submissions.get(panel["sequence"]):
            for score in panel["scores"] or []:
                subject = f"a score of {get_release_key(scored['manifest'])}"
                message = encode_score(scored, score)
                yield subject, score["validator"], message, score["signature"]


def list_signing_keys(history: History) -> dict[str, list[bytes]]:
    """Any key that a site has had counts. check_revocation covers the use of a revoked one."""
    keys: dict[str, list[bytes]] = {}
    for member in history.list_trail_items("member") + history.list_trail_items(
        "new_key"
    ):
        if key := member.get("signing_key"):
            keys.setdefault(member["name"], []).append(base64.b64decode(key))
    return keys


def count_signatures(history: History) -> int:
    """A trail without signing keys gives no evidence."""
    return len(list(list_signed_items(history))) if list_signing_keys(history) else 0


def check_signatures(history: History) -> Iterator[str]:
    keys = list_signing_keys(history)
    for subject, signer, message, signature in (
        list_signed_items(history) if keys else ()
    ):
        decoded = base64.b64decode(signature)
        if not any(
            verify_signature(key, message, decoded) for key in keys.get(signer, [])
        ):
            yield f"{subject} is not signed by {signer}"
