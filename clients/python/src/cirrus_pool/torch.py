"""A resumable PyTorch dataset of shuffled minibatches."""

import copy
import hashlib
import warnings
from collections.abc import Generator, Iterator
from typing import Any

import torch
from torch import distributed
from torch.utils.data import DataLoader, IterableDataset

from .arrays import list_feature_columns
from .courses import count_step_rows, get_max_length
from .order import SEGMENT_COUNT, BatchOrder
from .position import PlainPass, Position, select_worker_steps
from .shuffle import ShuffledRows, WindowLoader
from .view import RECALL_CHECK_INTERVAL_SECONDS, PagedBatches, View

Minibatch = dict[str, torch.Tensor]


class PoolDataset(IterableDataset[Minibatch]):
    """Yields each row of `view` once per epoch, across all ranks and workers.

    A minibatch holds `features`, `label` and `label_probabilities`. If the schema has
    `outcomes`, each has its own name and its prediction's instead. Table features are
    float32, with categories as indexes and NaN for missing cells. Scan features are
    uint8, of shape (rows, 1, 28, 28).

    A minibatch of courses holds `batch_size` whole courses on average, padded to one length:
    `features` and `observed` of shape (courses, steps, features), and `mask`, `event` and
    `event_probability` of shape (courses, steps). The probability is NaN after the event.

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
        self._has_default_ranks = rank is None and world_size is None
        default_rank, default_world_size = _get_default_ranks()
        rank = default_rank if rank is None else rank
        world_size = default_world_size if world_size is None else world_size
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
        self._batch_size, self._seed, self._world_size = batch_size, seed, world_size
        self._rows = range(
            rank * view.row_count // world_size,
            (rank + 1) * view.row_count // world_size,
        )
        self._step_count = -(-view.row_count // (batch_size * world_size))
        self._has_courses, min_step_rows = view.schema["kind"] == "course", 1
        if self._has_courses:
            step_rows = count_step_rows(view, batch_size)
            self._step_count = max(view.row_count // (step_rows * world_size), 1)
            min_step_rows = get_max_length(view) if world_size > 1 else 1
        if view.row_count // world_size < self._step_count * min_step_rows:
            raise ValueError(
                f"{view.row_count} rows cannot fill equal steps at {world_size} ranks; raise batch_size"
            )
        self._position = Position(self._step_count, SEGMENT_COUNT)

    def __len__(self) -> int:
        return self._step_count

    def __copy__(self) -> "PoolDataset":
        duplicate = object.__new__(type(self))
        vars(duplicate).update(vars(self), _position=copy.deepcopy(self._position))
        return duplicate

    @property
    def epoch(self) -> int:
        """The epoch, which selects the order."""
        return self._position.epoch

    @epoch.setter
    def epoch(self, epoch: int) -> None:
        self._position.move_to(epoch, self.step)

    @property
    def step(self) -> int:
        """The step at which `iterate_epoch` continues. Setting it also moves the next plain pass."""
        return self._position.step

    @step.setter
    def step(self, step: int) -> None:
        self._position.move_to(self.epoch, step)

    def __iter__(self) -> Iterator[Minibatch]:
        """Yield the whole epoch, or the rest of it in the first pass after a resume."""
        return PlainPass(self._position, self._read_steps)

    def _read_steps(
        self, epoch: int, segment_count: int, steps: range
    ) -> Generator[Minibatch, None, None]:
        if not steps:
            return
        self._check_world_size()
        self.view.warn_of_recalls()
        seed = [self._seed, epoch]
        order = BatchOrder(self.view, seed, segment_count)
        plans = order.list_windows(self._find_position(steps.start))
        loader = WindowLoader(self.view, seed, is_shared=steps.step > 1)
        with ShuffledRows(loader, plans, self._rows.stop) as rows:
            for step in steps:
                self.view.warn_of_recalls(RECALL_CHECK_INTERVAL_SECONDS)
                arrays = rows.read_rows(
                    self._find_position(step), self._find_position(step + 1)
                )
                yield {name: torch.from_numpy(array) for name, array in arrays.items()}

    def _check_world_size(self) -> None:
        _, world_size = _get_default_ranks()
        if self._has_default_ranks and world_size > self._world_size:
            raise ValueError(
                f"the dataset was created for {self._world_size} rank, but there are {world_size}; "
                "create it after init_process_group, or pass rank and world_size"
            )

    def __getstate__(self) -> dict[str, Any]:
        # A spawned worker has no process group.
        self._check_world_size()
        return vars(self)

    def iterate_epoch(self, **loader_options: Any) -> Iterator[Minibatch]:
        """Yield the rest of the epoch, tracking the position, then start the next.

        `loader_options`, such as `num_workers`, go to a `DataLoader`.
        """
        if not loader_options.get("in_order", True):
            raise ValueError("in_order is False; a position requires the epoch's order")

        def read_remainder(epoch: int, start: int) -> Iterator[Minibatch]:
            remainder = _EpochRemainder(self, epoch, start)
            if not loader_options:
                return iter(remainder)
            # A worker's warning does not reach the filters of this process.
            self.view.warn_of_recalls()
            return iter(DataLoader(remainder, batch_size=None, **loader_options))

        yield from self._position.track_steps(read_remainder)

    def set_epoch(self, epoch: int) -> None:
        """Move to the start of `epoch`, which selects the order. A position loaded in that epoch stays."""
        loaded_epoch = self.epoch
        if discarded_step := self._position.request_epoch(epoch):
            warnings.warn(
                f"set_epoch({epoch}) discards the resume at step {discarded_step} of epoch {loaded_epoch}; "
                "start the loop at dataset.epoch",
                stacklevel=2,
            )

    def state_dict(self) -> dict[str, Any]:
        """Return the position after the last minibatch that was consumed.

        It raises `PositionError` if that is unknown, as with the workers of a caller's `DataLoader`.
        """
        return {
            **self._position.save_steps(),
            "segment_count": self._position.segment_count,
            **self._describe_order(),
        }

    def load_state_dict(self, state: dict[str, Any]) -> None:
        """Resume from `state_dict`, which is the same at every rank."""
        expected = self._describe_order()
        if "segment_count" not in state:
            # Such a checkpoint has one segment for each batch.
            expected["selection"] = _compute_listing_digest(self.view)
        for name, value in expected.items():
            if state[name] != value:
                raise ValueError(
                    f"the checkpoint has {name} {state[name]!r}, but this dataset has {value!r}"
                )
        self._position.segment_count = state.get("segment_count", self.view.batch_count)
        self._position.load_steps(state)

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
        if self._has_courses:
            return self._rows.start + step * len(self._rows) // len(self)
        return min(
            self._rows.start + step * self._batch_size,
            self._rows.stop - (len(self) - step),
        )


def _get_default_ranks() -> tuple[int, int]:
    """Return the rank and the world size of the default process group."""
    if distributed.is_available() and distributed.is_initialized():
        return distributed.get_rank(), distributed.get_world_size()
    return 0, 1


class _EpochRemainder(IterableDataset[Minibatch]):
    """The minibatches of one epoch from the step `start` on, whatever the dataset's position."""

    def __init__(self, dataset: PoolDataset, epoch: int, start: int) -> None:
        self._dataset, self._epoch, self._start = dataset, epoch, start

    def __iter__(self) -> Iterator[Minibatch]:
        steps = select_worker_steps(self._start, len(self._dataset))
        segment_count = self._dataset._position.segment_count
        return self._dataset._read_steps(self._epoch, segment_count, steps)


def _compute_listing_digest(view: View) -> str:
    """Return the hash of the printed list of digests, which a checkpoint without a segment count holds."""
    digest = hashlib.sha256(f"[{view.model_digest!r}".encode())
    for batch in PagedBatches(view):
        digest.update(f", {batch['file_digest']!r}".encode())
    digest.update(b"]")
    return digest.hexdigest()
