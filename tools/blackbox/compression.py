"""Decodes the `cirrus-huffman` encoding of uploads with the system's libzstd."""

import ctypes
import ctypes.util
import functools
import io

UPLOAD_ENCODING = "cirrus-huffman"
BATCH_HEADER_SIZE = 40
MIN_CHUNK_SIZE, MAX_CHUNK_SIZE = 4 << 10, 60 << 10
# The magic number, no flags, and a window of 128 KiB (RFC 8878, section 3.1.1).
FRAME_HEADER = bytes.fromhex("28b52ffd0038")


@functools.cache
def load_zstd() -> ctypes.CDLL:
    library = ctypes.CDLL(ctypes.util.find_library("zstd") or "libzstd.so.1")
    library.ZSTD_decompress.argtypes = [ctypes.c_char_p, ctypes.c_size_t] * 2
    library.ZSTD_decompress.restype = ctypes.c_size_t
    return library


def decode_literals(coded: bytes, size: int) -> bytes:
    """Decode a Huffman table and four streams, as a block without sequences."""
    block = (0b1110 | size << 4 | len(coded) << 22).to_bytes(5, "little")
    block += coded + b"\0"
    frame = FRAME_HEADER + (0b101 | len(block) << 3).to_bytes(3, "little") + block
    output = ctypes.create_string_buffer(size)
    if load_zstd().ZSTD_decompress(output, size, frame, len(frame)) != size:
        raise ValueError(f"{len(coded)} coded bytes do not decode to {size}")
    return output.raw


def decompress_upload(body: bytes, row_count: int) -> bytes:
    """Return the content of body, for a row_count of at least MIN_CHUNK_SIZE.

    Bytes from a malformed chunk on stay as they are, so the result has no manifest's digest.
    """
    file, content = io.BytesIO(body), bytearray()
    while (start := file.tell()) < len(body):
        coded_size = int.from_bytes(file.read(2), "little")
        size = min(max(row_count, MIN_CHUNK_SIZE), MAX_CHUNK_SIZE)
        coded = file.read(coded_size or size)
        if file.tell() == len(body):
            # The content is a header and a whole number of bytes for each row.
            size = (BATCH_HEADER_SIZE - len(content)) % row_count or row_count
        try:
            if not coded or len(coded) < coded_size:
                raise ValueError("the chunk is truncated")
            if coded_size > 1:
                content += decode_literals(coded, size)
            else:
                content += coded * (size if coded_size else 1)
        except ValueError:
            return bytes(content) + body[start:]
    return bytes(content)
