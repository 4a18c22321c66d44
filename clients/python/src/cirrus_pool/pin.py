"""Chooses the version that "latest" means while consensus models are being refitted."""

import time
import warnings
from collections.abc import Collection

from .merkle import Tree
from .profile import PoolState
from .transport import Message

# This outlasts a scan fit in progress and the next one, on a slow node.
MODEL_TIMEOUT_SECONDS = 300.0
MODEL_POLL_SECONDS = 0.2


class VersionPin:
    """Is `opened_tree`, unless its first use needs a model of `pending_tables`."""

    def __init__(
        self, state: PoolState, opened_tree: Tree, pending_tables: Collection[str]
    ) -> None:
        self._state, self._opened_tree = state, opened_tree
        self._pending_tables = pending_tables
        self._tree: Tree | None = None
        self._model_trees: dict[str, Tree] = {}

    def get_tree(self, tables: Collection[str] | None = None) -> Tree:
        """Return the tree. Only the first call waits, for the models of `tables` or all."""
        if self._tree is None:
            tree = self._wait_for_models(
                self._pending_tables if tables is None else tables
            )
            # Another thread may have pinned during the wait.
            self._tree = self._tree or tree
        return self._tree

    def get_model_tree(self, table: str) -> Tree:
        """Return the tree, or a later one if it precedes the new model of `table`."""
        model_tree = self._model_trees.get(table) or self._wait_for_models([table])
        return max(self.get_tree([table]), model_tree)

    def _wait_for_models(self, tables: Collection[str]) -> Tree:
        awaited_tables = [table for table in self._pending_tables if table in tables]
        if not awaited_tables:
            return self._opened_tree
        deadline = time.monotonic() + MODEL_TIMEOUT_SECONDS
        for table in awaited_tables:
            self._wait_for_model(table, deadline)
        tree = self._state.fetch_latest_tree()
        self._state.save_state()
        self._model_trees.update(dict.fromkeys(awaited_tables, tree))
        return tree

    def _wait_for_model(self, table: str, deadline: float) -> None:
        request = {"table": table, "version": self._opened_tree.size}
        while table in list_pending_tables(self._state, request):
            if time.monotonic() > deadline:
                warnings.warn(
                    f"the consensus model of {table!r} is still being refitted; "
                    "a later version will have the new one",
                    stacklevel=5,
                )
                return
            time.sleep(MODEL_POLL_SECONDS)


def list_pending_tables(state: PoolState, request: Message) -> list[str]:
    """Return the tables whose consensus models the exchange is refitting."""
    return list(state.transport.call_storage("list-pending-models", request)["tables"])
