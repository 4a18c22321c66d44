"""The descriptors of real images, for a model that was trained on a table of textures."""

import base64

import numpy as np
import pyarrow as pa
from numpy.typing import ArrayLike

from .bridge import call_reader

REQUEST_PIXEL_BYTES = 8 << 20


def describe_textures(
    images: ArrayLike, *, channels: int, name: str = "image"
) -> pa.Table:
    """Return a row for each image, with the descriptor columns that a site would compute.

    `images` is uint8, of shape (N, height, width) or (N, height, width, 3). `name` and `channels`
    are those of the schema's texture. This needs no profile, and sends nothing to the pool.
    """
    array = np.asarray(images)
    if array.dtype != np.uint8 or array.ndim not in (3, 4):
        raise ValueError(
            f"images has dtype {array.dtype} and shape {array.shape}; "
            "expected uint8, and (N, height, width) or (N, height, width, 3)"
        )
    height, width, channel_count = (*array.shape, 1)[1:4]
    chunk_count = 1 + array.nbytes // REQUEST_PIXEL_BYTES
    tables = []
    for chunk in np.array_split(array, chunk_count):
        arguments = {
            "name": name,
            "channel_count": channels,
            "shape": {"Height": height, "Width": width, "ChannelCount": channel_count},
            "pixels": base64.b64encode(chunk.tobytes()).decode(),
        }
        result = call_reader({"call": "describe_textures", "textures": arguments})
        values = np.array(result["rows"], np.float32).reshape(-1, len(result["names"]))
        tables.append(pa.table(dict(zip(result["names"], values.T, strict=True))))
    return pa.concat_tables(tables)
