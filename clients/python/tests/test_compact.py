"""Checks the decoder of compact scans against the Go implementation."""

import hashlib

import numpy as np
from cirrus_pool.compact import decode_records


def test_decoding_matches_the_specification() -> None:
    content = hashlib.shake_128(b"cirrus").digest(1000 * 112)
    images = decode_records(np.frombuffer(content, np.uint8).reshape(1000, 112))
    assert hashlib.sha256(images.tobytes()).hexdigest() == (
        "3f6846fe3d65637c3fa3b679bdcac59c8c5678e4b8835df8877335791273c6c6"
    )
