"""Pins a version of the pool and reads its verified log."""

import operator
import os
import uuid
import warnings
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path
from typing import Literal

from .bridge import Message, call_reader
from .errors import CohortWarning
from .view import LISTING_SIZE, View

DEFAULT_CACHE_BYTES = 20 << 30


class Version:
    """An immutable state of the pool: the first `number` entries of its log."""

    def __init__(self, session: Message, description: Message) -> None:
        self.number: int = description["number"]
        self.citation: str = description["citation"]
        # Those of the consensus views. A published view can have a later revision.
        self.schemas: dict[str, Message] = description["schemas"]
        self._unsupported_tables: dict[str, str] = description.get(
            "unsupported_tables", {}
        )
        self._context = {
            "session": session,
            "number": self.number,
            "citation": self.citation,
        }

    def list_entries(self) -> Iterator[Message]:
        """Yield the verified log entries, in order."""
        for start in range(0, self.number, LISTING_SIZE):
            request = {"call": "list_entries", "start": start, "count": LISTING_SIZE}
            yield from call_reader(self._context | request)

    def open_view(
        self,
        table: str,
        *,
        view: Literal["consensus", "published"] = "consensus",
        sites: Collection[str] | None = None,
        columns: Sequence[str] | None = None,
        max_batch_count: int | None = None,
        row_count: int | None = None,
        include_recalled: bool = False,
        seed: int = 0,
        where: str | None = None,
    ) -> View:
        """Select rows of `table`.

        The consensus view resists poison, and is the one to train on. It has as many rows
        as were published, or exactly `row_count`. The published view is the accepted
        batches, without the recalled ones unless `include_recalled`.

        Each `seed` is an independent draw of the consensus view. `where` is an SQL predicate,
        and `row_count` counts the rows for which it is true. Without a `row_count`, it reads
        the view once to count them. Any other view opens in the same time at any history.
        """
        if table in self._unsupported_tables:
            raise ValueError(self._unsupported_tables[table])
        if table not in self.schemas:
            raise ValueError(
                f"table is {table!r}; expected one of {list(self.schemas)}"
            )
        if view not in ("consensus", "published"):
            raise ValueError(f"view is {view!r}; expected 'consensus' or 'published'")
        if sites is not None and (isinstance(sites, str) or not len(sites)):
            raise ValueError(f"sites is {sites!r}; expected a list of site names")
        selection = {
            "table": table,
            "view": view,
            "sites": None if sites is None else sorted(set(sites)),
            "max_batch_count": _convert_count("max_batch_count", max_batch_count),
            "row_count": _convert_count("row_count", row_count),
            "include_recalled": bool(include_recalled),
        }
        # The defaults have no key, because checkpoints hold a digest of the selection.
        if operator.index(seed):
            if not 0 < seed < 1 << 64:
                raise ValueError(f"seed is {seed}; expected 0 to 2**64 - 1")
            selection["seed"] = operator.index(seed)
        if where is not None:
            if not isinstance(where, str) or not where:
                raise ValueError(f"where is {where!r}; expected an SQL predicate")
            selection["where"] = where
        context = self._context | {"selection": selection}
        description = call_reader(context | {"call": "open_view"})
        if warning := description.get("cohort_warning"):
            warnings.warn(warning, CohortWarning, stacklevel=2)
        return View(context, description, description["schema"], columns)


def _convert_count(name: str, count: int | None) -> int:
    """Return 0 for None, as the Go client expects."""
    if count is None:
        return 0
    if count < 1:
        raise ValueError(f"{name} is {count}; expected 1 or more")
    return operator.index(count)


def open_version(
    profile_directory: str | os.PathLike[str],
    number: int | None = None,
    *,
    tables: Collection[str] | None = None,
    cache_directory: str | os.PathLike[str] | None = None,
    cache_bytes: int = DEFAULT_CACHE_BYTES,
) -> Version:
    """Pin version `number`, or else the latest, as the member in `profile_directory`.

    The exchange refits a consensus model after a site's first batch, a suspension or
    a recall. The latest version then waits for the models of `tables`, or of all.
    """
    if cache_directory is None:
        cache_directory = Path(os.getenv("XDG_CACHE_HOME") or "~/.cache", "cirrus-pool")
    session = {
        "id": uuid.uuid4().hex,
        "profile": str(Path(profile_directory).expanduser().resolve()),
        "cache_directory": str(Path(cache_directory).expanduser().resolve()),
        "cache_bytes": int(cache_bytes),
    }
    description = call_reader(
        {
            "call": "open_version",
            "session": session,
            "is_latest": number is None,
            "number": 0 if number is None else operator.index(number),
            "tables": None if tables is None else list(tables),
        }
    )
    for table in description["pending_tables"] or ():
        warnings.warn(
            f"the consensus model of {table!r} is still being refitted; "
            "a later version will have the new one",
            stacklevel=2,
        )
    return Version(session, description)
