"""Waits while the exchange refits consensus models."""

import time
import warnings
from collections.abc import Collection

from .transport import Transport

# This outlasts a scan fit in progress and the next one, on a slow node.
MODEL_TIMEOUT_SECONDS = 300.0
MODEL_POLL_SECONDS = 0.2


def wait_for_models(transport: Transport, tables: Collection[str] | None) -> None:
    """Return once no model of `tables`, or else of any table, is pending."""
    deadline = time.monotonic() + MODEL_TIMEOUT_SECONDS
    pending = transport.call_storage("list-pending-models", {})
    for table in pending["tables"]:
        if tables is not None and table not in tables:
            continue
        # Sites that first publish after this version do not prolong the wait.
        request = {"table": table, "version": pending.get("version", 0)}
        while table in transport.call_storage("list-pending-models", request)["tables"]:
            if time.monotonic() > deadline:
                warnings.warn(
                    f"the consensus model of {table!r} is still being refitted; "
                    "a later version will have the new one",
                    stacklevel=3,
                )
                return
            time.sleep(MODEL_POLL_SECONDS)
