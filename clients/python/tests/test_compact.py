"""Checks the decoder of compact scans against the Go implementation."""

import hashlib

import numpy as np
from cirrus_pool.compact import decode_records


def test_decoding_matches_the_specification() -> None:
    content = hashlib.shake_128(b"cirrus").digest(1000 * 112)
    images = decode_records(np.frombuffer(content, np.uint8).reshape(1000, 112))
    assert hashlib.sha256(images.tobytes()).hexdigest() == (
        "2975155a0221ec1148736e9c27772ca6d0e01dbb706a8668bd7786e3a6d3c331"
    )
