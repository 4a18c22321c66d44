"""The package's exceptions and warnings."""


class CirrusError(Exception):
    """A refused or failed call. `code` is the exchange's error code."""

    def __init__(self, message: str, code: str = "unavailable") -> None:
        super().__init__(message)
        self.code = code


class VerificationError(CirrusError):
    """A signature, proof or digest that does not match."""


class PositionError(RuntimeError):
    """A `PoolDataset` cannot know its position. The message says how to state it."""


class CohortWarning(UserWarning):
    """The rows that `where` selects may be mostly privacy noise."""


class RecallWarning(UserWarning):
    """A view contains batches that the alliance has recalled, or rows of a model of them."""


class WithheldClassWarning(UserWarning):
    """A consensus view lacks a class, because too few sites publish it."""


def create_error(message: str, code: str) -> Exception:
    """Return the exception for a failure that `cirrus-reader` reports."""
    if code in ("invalid", "not_found"):
        return ValueError(message)
    if code == "no_file":
        return FileNotFoundError(message)
    if code == "verification":
        return VerificationError(message, code)
    return CirrusError(message, code)
