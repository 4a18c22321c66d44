"""Reads the pages of the exchange's Parquet files, to compare rows apart from metadata."""

import hashlib
import io
from dataclasses import dataclass
from typing import Any

# The types of Thrift's compact protocol that page headers use.
BOOLEAN_TYPES = (1, 2)
INTEGER_TYPES = (4, 5, 6)
STRUCT_TYPE = 12


@dataclass
class Pages:
    # Covers each page's type, value count, encodings and body.
    digest: str
    # Releases 0.1.0 to 0.3.0 wrote page statistics, with a false null count.
    is_earlier_layout: bool


def read_integer(stream: io.BytesIO) -> int:
    value, shift = 0, 0
    while True:
        byte = stream.read(1)[0]
        value |= (byte & 0x7F) << shift
        shift += 7
        if byte < 0x80:
            return (value >> 1) ^ -(value & 1)


def read_struct(stream: io.BytesIO) -> dict[int, Any]:
    fields: dict[int, Any] = {}
    field_id = 0
    while header := stream.read(1)[0]:
        field_id = field_id + (header >> 4) if header >> 4 else read_integer(stream)
        field_type = header & 0x0F
        if field_type == STRUCT_TYPE:
            fields[field_id] = read_struct(stream)
        elif field_type in INTEGER_TYPES:
            fields[field_id] = read_integer(stream)
        elif field_type not in BOOLEAN_TYPES:
            raise ValueError(f"a page header has a field of type {field_type}")
    return fields


def read_pages(file: bytes) -> Pages:
    body_size_field, data_header_field, statistics_field = 3, 5, 5
    footer_start = len(file) - 8 - int.from_bytes(file[-8:-4], "little")
    stream = io.BytesIO(file[4:footer_start] + b"\0")
    digest = hashlib.sha256()
    is_earlier_layout = False
    # Padding reads as an empty header.
    while header := read_struct(stream):
        statistics = header.get(data_header_field, {}).pop(statistics_field, None)
        is_earlier_layout |= statistics is not None
        digest.update(repr(header).encode() + stream.read(header[body_size_field]))
    return Pages(digest.hexdigest(), is_earlier_layout)
