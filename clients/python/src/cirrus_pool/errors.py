"""The package's exceptions and warnings."""


class CirrusError(Exception):
    """A refused or failed call. `code` is the exchange's error code."""

    def __init__(
        self, message: str, code: str = "unavailable", leader: str = ""
    ) -> None:
        super().__init__(message)
        self.code = code
        self.leader = leader


class VerificationError(CirrusError):
    """A signature, proof or digest that does not match."""


class RecallWarning(UserWarning):
    """A view contains batches that the alliance has recalled."""
