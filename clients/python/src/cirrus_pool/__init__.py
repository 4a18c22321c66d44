"""Verified access to a Cirrus pool.

>>> version = cirrus_pool.open_version("reader")
>>> frame = version.open_view("labs").to_pandas()
"""

from .errors import (
    CirrusError,
    CohortWarning,
    PositionError,
    RecallWarning,
    VerificationError,
    WithheldClassWarning,
)
from .textures import describe_textures
from .version import Version, open_version
from .view import View

__all__ = [
    "CirrusError",
    "CohortWarning",
    "PositionError",
    "RecallWarning",
    "VerificationError",
    "Version",
    "View",
    "WithheldClassWarning",
    "describe_textures",
    "open_version",
]
