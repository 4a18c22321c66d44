"""The position of a `PoolDataset`, which several iterators and worker processes use."""

import copy
import itertools
import os
import weakref
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, TypeVar

import torch
from torch.utils.data import get_worker_info

MAX_WORKER_COUNT = 1024

Item = TypeVar("Item")
# It yields the minibatches of an epoch at the given steps.
StepReader = Callable[[int, range], Iterator[Item]]


@dataclass(eq=False)
class _Loop:
    """A plain loop, and the number of the epoch's minibatches up to its last one."""

    step: int


class Position:
    """The epoch, and the number of its minibatches that have been consumed.

    `iterate_epoch` advances `step`. Any other pass is a plain one, and covers the whole
    epoch. The exception is the first after `move_to`, which resumes at `step`.

    A `DataLoader` worker has a copy. Shared memory tells a persistent worker of each
    `move_to`, and tells every copy that workers have finished the resumed pass.
    """

    def __init__(self, segment_count: int) -> None:
        # With the epoch, it selects the order. A checkpoint can change it.
        self.segment_count = segment_count
        self.epoch = 0
        self.step = 0
        # Whether `iterate_epoch` owns `step`, so that plain passes do not move it.
        self._is_tracked = False
        self._open_loops: list[_Loop] = []
        self._last_loop = _Loop(0)
        # It counts the changes of a plain pass's start.
        self._revision = 0
        self._worker_pass_count = 0
        self._allocate_shared_memory()

    def _allocate_shared_memory(self) -> None:
        self._process_id = os.getpid()
        # Row 0 holds the revision, epoch, start and segment count. Row 1 + N holds the
        # revision and the ID of the last resumed pass that worker N finished.
        self._shared = torch.full((1 + MAX_WORKER_COUNT, 4), -1, dtype=torch.int64)
        self._shared.share_memory_()  # type: ignore[no-untyped-call]
        self._publish_start()
        _positions.add(self)

    def _publish_start(self) -> None:
        start = self._get_plain_start()
        self._shared[0] = torch.tensor(
            [self._revision, self.epoch, start, self.segment_count]
        )

    def _detach_from_parent(self) -> None:
        """Give a child process that is not a worker its own memory, before it moves or starts workers."""
        if self._process_id != os.getpid() and not get_worker_info():
            self.get_step()
            self._allocate_shared_memory()

    def __getstate__(self) -> dict[str, Any]:
        self._detach_from_parent()
        return vars(self)

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        _positions.add(self)
        # Only `multiprocessing` keeps the memory shared. Any other copy is independent.
        if not self._shared.is_shared():
            self._open_loops = []
            self.get_step()
            self._allocate_shared_memory()

    def __deepcopy__(self, _: object) -> "Position":
        duplicate = copy.copy(self)
        duplicate.__setstate__({"_shared": self._shared.clone()})
        return duplicate

    def move_to(self, epoch: int, step: int, *, is_tracked: bool = False) -> None:
        """Set the position. If `is_tracked`, plain passes do not resume from it."""
        self._detach_from_parent()
        self.epoch, self.step, self._is_tracked = epoch, step, is_tracked
        self._open_loops, self._last_loop = [], _Loop(0)
        if not get_worker_info():
            self._revision += 1
            self._publish_start()

    def track_step(self, epoch: int, step: int) -> None:
        """Record that `iterate_epoch` has yielded `step` minibatches of `epoch`."""
        if self._is_tracked and self.epoch == epoch:
            self.step = step
        else:
            self.move_to(epoch, step, is_tracked=True)

    def get_step(self) -> int:
        """Return the step at which `iterate_epoch` starts."""
        if not self._is_tracked and self.step and self._list_finished_passes():
            self.step = 0
        return self.step

    def count_consumed_steps(self) -> int:
        """Return the step of a checkpoint."""
        if self._is_tracked:
            return self.step
        loop = self._open_loops[-1] if self._open_loops else self._last_loop
        return max(self.get_step(), loop.step)

    def start_pass(
        self, read_steps: StepReader[Item], step_count: int
    ) -> Iterator[Item]:
        """Return this process's minibatches of a plain pass over `step_count` steps."""
        worker = get_worker_info()
        if not worker:
            return self._follow_loop(read_steps, step_count)
        # The workers of one pass have consecutive seeds.
        base_seed = worker.seed - worker.id
        pass_id = hash((base_seed, worker.num_workers, self._worker_pass_count))
        start = self._find_worker_start(worker.id, pass_id)
        steps = select_worker_steps(start, step_count)
        minibatches = read_steps(self.epoch, steps)
        if not start:
            return minibatches
        return self._follow_worker(minibatches, len(steps), worker.id, pass_id)

    def _get_plain_start(self) -> int:
        return 0 if self._is_tracked or self._open_loops else self.step

    def _list_finished_passes(self) -> dict[int, int]:
        """Return the ID of the resumed pass that each worker has finished."""
        records = self._shared[1:]
        workers = (records[:, 0] == self._revision).nonzero().flatten().tolist()
        return {worker: int(records[worker, 1]) for worker in workers}

    def _find_worker_start(self, worker_id: int, pass_id: int) -> int:
        revision, epoch, start, segment_count = self._shared[0].tolist()
        # At their first pass, all workers have the same copy, whenever each of them starts.
        if self._worker_pass_count and revision != self._revision:
            self.move_to(epoch, start)
            self._revision, self.segment_count = revision, segment_count
        self._worker_pass_count += 1
        finished = self._list_finished_passes()
        # Another worker may finish this pass before this one starts it.
        if worker_id in finished or set(finished.values()) - {pass_id}:
            return 0
        return self._get_plain_start()

    def _follow_worker(
        self, minibatches: Iterator[Item], count: int, worker_id: int, pass_id: int
    ) -> Iterator[Item]:
        yield from itertools.islice(minibatches, max(0, count - 1))
        # This precedes the last minibatch, after which the caller may stop iterating.
        self._shared[1 + worker_id, 1] = pass_id
        self._shared[1 + worker_id, 0] = self._revision
        yield from minibatches

    def _follow_loop(
        self, read_steps: StepReader[Item], step_count: int
    ) -> Iterator[Item]:
        self.get_step()
        loop, loops = _Loop(self._get_plain_start()), self._open_loops
        is_outermost = not loops
        if is_outermost:
            self._last_loop = loop
        loops.append(loop)
        try:
            for minibatch in read_steps(self.epoch, range(loop.step, step_count)):
                loop.step += 1
                yield minibatch
        finally:
            loops.remove(loop)
        # `move_to` replaces the list, and a position that it set during the pass stays.
        if is_outermost and loops is self._open_loops and not self._is_tracked:
            self.move_to(self.epoch, 0)


_positions: weakref.WeakSet[Position] = weakref.WeakSet()


def _detach_positions() -> None:
    for position in list(_positions):
        position._detach_from_parent()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_detach_positions)


def select_worker_steps(start: int, stop: int) -> range:
    """Return this process's share of the steps."""
    worker = get_worker_info()
    steps = range(start, stop)
    return steps[worker.id :: worker.num_workers] if worker else steps
