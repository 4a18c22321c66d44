"""Expands compact scans to their pixels, exactly as specified in docs/scans.md."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from .transport import Message

SIDE = 28
BLOCK_SIDE = 16
BAND_SIZE = 16
PLANE_WIDTHS = ((6, 5, 5), (4, 3, 3, 3, 3), (3, 3, 2, 2, 2, 2, 2))
BASIS_SCALE = 256
MEAN_STEP = 29
# The intermediate arrays of this many images fit in the processor's cache.
CHUNK_SIZE = 256


def _build_basis() -> np.ndarray:
    frequency, position = np.ogrid[:BLOCK_SIDE, :SIDE]
    norm = np.sqrt(np.minimum(frequency + 1, 2) / SIDE)
    cosines = norm * np.cos(np.pi * frequency * (position + 0.5) / SIDE)
    # Every sum is a multiple of 1/BASIS_SCALE that float32 holds exactly.
    return (np.rint(BASIS_SCALE * cosines) / BASIS_SCALE).astype(np.float32)


BASIS = _build_basis()
POSITIONS = sorted(
    range(1, BLOCK_SIDE**2),
    key=lambda index: (index // BLOCK_SIDE) ** 2 + (index % BLOCK_SIDE) ** 2,
)


def _dequantize_records(records: np.ndarray) -> np.ndarray:
    """Return one row for each frequency, with one column for each record."""
    scale_offset = 2 * BAND_SIZE * len(PLANE_WIDTHS)
    words = np.ascontiguousarray(records[:, :scale_offset].view("<i2").T)
    scales = np.ascontiguousarray(records[:, scale_offset:].T, np.int32)
    coefficients = np.zeros((BLOCK_SIDE**2, len(records)), np.float32)
    coefficients[0] = MEAN_STEP * scales[-1]
    band = 0
    for plane, widths in enumerate(PLANE_WIDTHS):
        remaining = words[plane * BAND_SIZE :][:BAND_SIZE]
        for width in widths:
            levels = (2 * (remaining >> (16 - width)) + 1) * scales[band] ** 2
            positions = POSITIONS[band * BAND_SIZE :][:BAND_SIZE]
            coefficients[positions] = (levels + (8 << width)) >> (width + 4)
            remaining = remaining << width
            band += 1
    return coefficients


def decode_records(records: np.ndarray) -> np.ndarray:
    """Return the uint8 images, of shape (N, 28, 28), of N rows of record bytes."""
    images = np.empty((len(records), SIDE, SIDE), np.uint8)
    for start in range(0, len(records), CHUNK_SIZE):
        chunk = slice(start, start + CHUNK_SIZE)
        blocks = _dequantize_records(records[chunk]).T.copy()
        # Products of one image at a time are too small for BLAS to start threads.
        partial = np.rint(blocks.reshape(-1, BLOCK_SIDE, BLOCK_SIDE) @ BASIS)
        pixels = BASIS.T @ partial
        images[chunk] = np.rint(pixels, out=pixels).clip(0, 255, out=pixels)
    return images


def expand_file(schema: Message, stored: bytes) -> bytes:
    """Return the Parquet file with every pixel for a verified file of the published view."""
    names = [c["name"] for c in schema["columns"] if c.get("encoding") == "compact"]
    if not names:
        return stored
    table = pq.read_table(pa.py_buffer(stored), use_threads=False)
    index = table.schema.get_field_index(f"{names[0]}_compact_record")
    (cells,) = table.column(index).chunks
    shape = (len(cells), cells.type.byte_width)
    images = decode_records(np.ndarray(shape, np.uint8, cells.buffers()[1]))
    field = pa.field(names[0], pa.binary(SIDE * SIDE), nullable=False)
    column = pa.Array.from_buffers(field.type, len(cells), [None, pa.py_buffer(images)])
    table = table.set_column(index, field, column)
    output = pa.BufferOutputStream()
    pq.write_table(
        table,
        output,
        compression="none",
        use_dictionary=[schema["label"]],
        write_statistics=False,
        store_schema=False,
    )
    return bytes(output.getvalue())
