"""A resumable PyTorch dataset of shuffled minibatches."""

import copy
import hashlib
from collections.abc import Iterator
from typing import Any

import torch
from torch import distributed
from torch.utils.data import DataLoader, IterableDataset, get_worker_info

from .arrays import list_feature_columns
from .order import SEGMENT_COUNT, BatchOrder
from .shuffle import ShuffledRows, WindowLoader
from .view import PagedBatches, View

Minibatch = dict[str, torch.Tensor]


class PoolDataset(IterableDataset[Minibatch]):
    """Yields each row of `view` once per epoch, across all ranks and workers.

    A minibatch holds `features`, `label` and `label_probabilities`. Table features are
    float32, with categories as indexes and NaN for missing cells. Scan features are
    uint8, of shape (rows, 1, 28, 28).

    Every rank takes the same number of steps, of which the last two may be short.
    The order does not depend on the number of workers.
    """

    def __init__(
        self,
        view: View,
        batch_size: int,
        *,
        seed: int = 0,
        rank: int | None = None,
        world_size: int | None = None,
    ) -> None:
        is_distributed = distributed.is_available() and distributed.is_initialized()
        if rank is None:
            rank = distributed.get_rank() if is_distributed else 0
        if world_size is None:
            world_size = distributed.get_world_size() if is_distributed else 1
        if batch_size < 1 or not 0 <= rank < world_size:
            raise ValueError(
                f"expected batch_size >= 1 and 0 <= rank < world_size; got {batch_size}, {rank} and {world_size}"
            )
        self.view = view
        self.feature_names = [column["name"] for column in list_feature_columns(view)]
        if not self.feature_names:
            raise ValueError(
                f"columns is {view.columns!r}; expected at least one feature"
            )
        self._segment_count = SEGMENT_COUNT
        self.epoch = 0
        # The number of this epoch's minibatches that have been consumed.
        self.step = 0
        # The position of a plain `for` loop, which does not advance `step`.
        self._loop_step = 0
        self._batch_size, self._seed, self._world_size = batch_size, seed, world_size
        self._rows = range(
            rank * view.row_count // world_size,
            (rank + 1) * view.row_count // world_size,
        )
        self._step_count = -(-view.row_count // (batch_size * world_size))
        if view.row_count // world_size < self._step_count:
            raise ValueError(
                f"{view.row_count} rows cannot fill equal steps at {world_size} ranks; raise batch_size"
            )

    def __len__(self) -> int:
        return self._step_count

    def __iter__(self) -> Iterator[Minibatch]:
        steps = range(self.step, len(self))
        if worker := get_worker_info():
            steps = steps[worker.id :: worker.num_workers]
        seed = [self._seed, self.epoch]
        order = BatchOrder(self.view, seed, self._segment_count)
        plans = order.list_windows(self._find_position(self.step))
        is_shared = worker is not None and worker.num_workers > 1
        loader = WindowLoader(self.view, seed, is_shared)
        with ShuffledRows(loader, plans, self._rows.stop) as rows:
            for step in steps:
                arrays = rows.read_rows(
                    self._find_position(step), self._find_position(step + 1)
                )
                if not worker:
                    self._loop_step = step + 1
                yield {name: torch.from_numpy(array) for name, array in arrays.items()}
        # Only the first pass after a resume skips the consumed minibatches.
        self.set_epoch(self.epoch)

    def iterate_epoch(self, **loader_options: Any) -> Iterator[Minibatch]:
        """Yield the rest of the epoch, tracking the position, then start the next.

        `loader_options`, such as `num_workers`, go to a `DataLoader`.
        """
        self._loop_step = 0
        snapshot = copy.copy(self)
        loader = (
            DataLoader(snapshot, batch_size=None, **loader_options)
            if loader_options
            else snapshot
        )
        for minibatch in loader:
            self.step += 1
            yield minibatch
        self.set_epoch(self.epoch + 1)

    def set_epoch(self, epoch: int) -> None:
        """Move to the start of `epoch`, which selects the order."""
        self.epoch, self.step, self._loop_step = epoch, 0, 0

    def state_dict(self) -> dict[str, Any]:
        """Return the position after the last minibatch that was consumed.

        It cannot follow the workers of a caller's own `DataLoader`; pass `num_workers`
        to `iterate_epoch` instead.
        """
        step = max(self.step, self._loop_step)
        position = {"epoch": self.epoch, "step": step}
        return {
            **position,
            "segment_count": self._segment_count,
            **self._describe_order(),
        }

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """Resume from `state_dict`, which is the same at every rank."""
        expected = self._describe_order()
        if "segment_count" not in state:
            # Release 0.3.0 permuted all batches at once, which is one segment for each.
            expected["selection"] = _compute_listing_digest(self.view)
        for name, value in expected.items():
            if state[name] != value:
                raise ValueError(
                    f"the checkpoint has {name} {state[name]!r}, but this dataset has {value!r}"
                )
        self.set_epoch(state["epoch"])
        self.step = state["step"]
        self._segment_count = state.get("segment_count", self.view.batch_count)

    def _describe_order(self) -> dict[str, Any]:
        return {
            "version": self.view.version_number,
            "selection": self.view.compute_digest(),
            "seed": self._seed,
            "batch_size": self._batch_size,
            "world_size": self._world_size,
        }

    def _find_position(self, step: int) -> int:
        """Return the first row of `step`, leaving a row for each remaining step."""
        return min(
            self._rows.start + step * self._batch_size,
            self._rows.stop - (len(self) - step),
        )


def _compute_listing_digest(view: View) -> str:
    """Return the hash of the printed list of digests, which checkpoints of release 0.3.0 hold."""
    digest = hashlib.sha256(f"[{view.model_digest!r}".encode())
    for batch in PagedBatches(view):
        digest.update(f", {batch['file_digest']!r}".encode())
    digest.update(b"]")
    return digest.hexdigest()
