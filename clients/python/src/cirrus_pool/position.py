"""The position of a `PoolDataset`, which several iterators and worker processes use."""

import contextlib
import copy
import multiprocessing
import os
import time
import weakref
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, TypeVar

import torch
from torch.utils.data import get_worker_info

MAX_WORKER_COUNT = 1024
# The columns of a worker's row in shared memory: the loader ID and index of its last
# resumed pass, its loader ID while it selects a start, the last revision it finished,
# and the revision and process ID of its last resumed minibatch.
_LOADER_ID, _PASS_INDEX, _PENDING_LOADER_ID, _FINISHED_REVISION = range(4)
_READ_REVISION, _PROCESS_ID, _COLUMN_COUNT = range(4, 7)

Item = TypeVar("Item")
# It yields the minibatches of an epoch at the given steps.
StepReader = Callable[[int, range], Iterator[Item]]


@dataclass(eq=False)
class _Loop:
    """A plain loop, which has yielded the steps in `range(start, step)`."""

    start: int
    step: int

    def is_sample(self) -> bool:
        """Return whether the loop may be `next(iter(dataset))`, which leaves a resume intact."""
        return self.step - self.start <= 1


class Position:
    """The epoch, and the number of its minibatches that have been consumed.

    Any pass but `iterate_epoch` is a plain one. It may be training or an evaluation, so:

    1. No plain pass changes `step`, at which `iterate_epoch` continues.
    2. Plain loops have their own step. `iterate_epoch` sets that too, and a plain pass
       that starts inside it does not count.
    3. A checkpoint holds both steps, and each kind of loop resumes from its own.
    4. A plain pass covers the whole epoch, except the first after `move_to`.

    A `DataLoader` worker has a copy. Shared memory tells a persistent worker of each
    `move_to`, and tells every copy that the resumed pass has reached its end. Workers never
    advance a step, because the caller may not consume what they prefetch.
    """

    def __init__(self, segment_count: int) -> None:
        # With the epoch, it selects the order. A checkpoint can change it.
        self.segment_count = segment_count
        self.epoch = 0
        self.step = 0
        # The start of the resumed plain pass, and the step of the last outermost plain loop.
        self._loop_start = self._loop_step = 0
        # Whether `iterate_epoch` made the last move, so that no plain pass resumes.
        self._is_tracked = False
        self._has_used_iterate_epoch = False
        # Whether the last move loaded a checkpoint whose `step` is that of a plain loop.
        self._is_loop_checkpoint = False
        self._open_epoch_count = 0
        self._is_resume_finished = False
        # The outermost loops. All but one are samples, unless the caller interleaves them.
        self._open_loops: list[_Loop] = []
        # The other open loops that have yielded since an outermost one did, the latest last.
        self._inner_loops: list[_Loop] = []
        # It counts the changes of a plain pass's start.
        self._revision = 0
        # It counts forks and pickles, of which a loader makes one for each worker.
        self._copy_count = 0
        self._worker_pass_count = 0
        self._allocate_shared_memory()

    def _allocate_shared_memory(self) -> None:
        self._process_id = os.getpid()
        # Row 0 holds the revision, epoch, start and segment count. Row 1 + N is worker N's.
        self._shared = torch.full(
            (1 + MAX_WORKER_COUNT, _COLUMN_COUNT), -1, dtype=torch.int64
        )
        self._shared.share_memory_()  # type: ignore[no-untyped-call]
        self._publish_start()
        _positions.add(self)

    def _publish_start(self) -> None:
        start = self._get_plain_start()
        self._shared[0, :4] = torch.tensor(
            [self._revision, self.epoch, start, self.segment_count]
        )

    def _detach_from_parent(self) -> None:
        """Give a child process that is not a worker its own memory, before it moves or starts workers."""
        if self._process_id != os.getpid() and not get_worker_info():
            self._allocate_shared_memory()

    def _prepare_copy(self) -> None:
        if not get_worker_info():
            self._refresh_resume()
            self._copy_count += 1

    def __getstate__(self) -> dict[str, Any]:
        self._prepare_copy()
        return vars(self)

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        _positions.add(self)
        # Only `multiprocessing` keeps the memory shared. Any other copy is independent.
        if not self._shared.is_shared():
            self._open_loops, self._inner_loops, self._open_epoch_count = [], [], 0
            self._allocate_shared_memory()

    def __deepcopy__(self, _: object) -> "Position":
        duplicate = copy.copy(self)
        duplicate.__setstate__({"_shared": self._shared.clone()})
        return duplicate

    def move_to(
        self,
        epoch: int,
        step: int,
        *,
        loop_step: int | None = None,
        is_tracked: bool = False,
    ) -> None:
        """Set the position. Plain passes resume from `loop_step` or `step`, unless `is_tracked`."""
        self._detach_from_parent()
        self.epoch, self.step, self._is_tracked = epoch, step, is_tracked
        self._loop_start = self._loop_step = step if loop_step is None else loop_step
        self._open_loops, self._inner_loops = [], []
        self._is_resume_finished = self._is_loop_checkpoint = False
        if not get_worker_info():
            self._revision += 1
            self._publish_start()

    def get_resume_step(self) -> int:
        """Return `step`, or the start of a plain pass after loading a plain loop's checkpoint."""
        if not self._is_loop_checkpoint:
            return self.step
        self._refresh_resume()
        return 0 if self._is_resume_finished else self._loop_start

    def replace_epoch(self, epoch: int) -> None:
        """Set the epoch and keep the step, unless a plain pass has finished the resume."""
        self._refresh_resume()
        if epoch != self.epoch:
            step = 0 if self._is_resume_finished else self.get_resume_step()
            self.move_to(epoch, step)

    @contextlib.contextmanager
    def track_epoch(self) -> Iterator[None]:
        """Give the position to an `iterate_epoch`, which is open until the context exits."""
        self.move_to(self.epoch, self.step, is_tracked=True)
        self._has_used_iterate_epoch = True
        self._open_epoch_count += 1
        try:
            yield
        finally:
            self._open_epoch_count -= 1

    def track_step(self, epoch: int, step: int) -> None:
        """Record that `iterate_epoch` has yielded `step` minibatches of `epoch`."""
        if self._is_tracked and self.epoch == epoch:
            self.step = self._loop_step = step
        else:
            self.move_to(epoch, step, is_tracked=True)

    def save_steps(self) -> dict[str, int]:
        """Return the position's entries of a checkpoint.

        If the two steps differ, `step` is the likelier one to be the training's, for
        callers and earlier releases that read it. The other has its own key.
        """
        if not get_worker_info():
            self._refresh_resume()
        loop_step = self._loop_step
        if self._inner_loops and self._is_inside_loop():
            # The outermost loop may be an iterator that the caller no longer uses.
            loop_step = self._inner_loops[-1].step
        state = {"epoch": self.epoch, "step": self.step}
        if loop_step == self.step:
            return state
        if self._has_used_iterate_epoch and not self._open_loops:
            return state | {"loop_step": loop_step}
        return state | {"step": loop_step, "iterate_epoch_step": self.step}

    def load_steps(self, state: dict[str, Any]) -> None:
        """Move to the position of `save_steps`, or of an earlier release's checkpoint."""
        self.move_to(
            state["epoch"],
            state.get("iterate_epoch_step", state["step"]),
            loop_step=state.get("loop_step", state["step"]),
        )
        self._is_loop_checkpoint = "iterate_epoch_step" in state
        self._has_used_iterate_epoch |= "loop_step" in state

    def start_pass(
        self, read_steps: StepReader[Item], step_count: int
    ) -> Iterator[Item]:
        """Return this process's minibatches of a plain pass over `step_count` steps."""
        worker = get_worker_info()
        if worker:
            start = self._find_worker_start(worker.id)
        else:
            self._refresh_resume()
            start = self._get_plain_start()
        if 0 < step_count <= start:
            # A loop that counts its steps never advances an empty pass.
            self._finish_resume(self._revision)
            if not worker:
                self._loop_step = 0
            return iter(())
        if not worker:
            return self._follow_loop(read_steps, step_count)
        steps = select_worker_steps(start, step_count)
        minibatches = read_steps(self.epoch, steps)
        if not start:
            return minibatches
        return self._follow_worker(
            minibatches, steps, step_count, self._revision, worker.id
        )

    def _is_inside_loop(self) -> bool:
        return not all(loop.is_sample() for loop in self._open_loops)

    def _get_plain_start(self) -> int:
        if self._is_tracked or self._is_resume_finished or self._is_inside_loop():
            return 0
        return self._loop_start

    def _is_inside_resumed_loader(self) -> bool:
        """Return whether a running worker has yielded a minibatch of the unfinished resume."""
        if not self._get_plain_start():
            return False
        rows = self._shared[1:]
        process_ids = rows[rows[:, _READ_REVISION] == self._revision, _PROCESS_ID]
        children = multiprocessing.active_children()
        return any(child.pid in process_ids.tolist() for child in children)

    def _finish_resume(self, revision: int) -> None:
        if worker := get_worker_info():
            self._shared[1 + worker.id, _FINISHED_REVISION].clamp_(min=revision)
        elif revision == self._revision:
            self._is_resume_finished = True
            self._revision += 1
            self._publish_start()

    def _has_finished_worker(self) -> bool:
        return self._revision in self._shared[1:, _FINISHED_REVISION]

    def _refresh_resume(self) -> None:
        """Learn, outside a worker, whether this process's workers have finished the resume."""
        self._detach_from_parent()
        if not self._is_resume_finished and self._has_finished_worker():
            self._is_resume_finished, self._loop_step = True, 0

    def _find_worker_start(self, worker_id: int) -> int:
        revision, epoch, start, segment_count = self._shared[0, :4].tolist()
        # At their first pass, all workers have the same copy, whenever each of them starts.
        if self._worker_pass_count and revision != self._revision:
            self.move_to(epoch, start)
            self._revision, self.segment_count = revision, segment_count
        self._worker_pass_count += 1
        if not self._loop_start or self._is_tracked:
            return 0
        return self._loop_start if self._vote_on_resume(worker_id) else 0

    def _vote_on_resume(self, worker_id: int) -> bool:
        """Return whether any worker started this pass before the resume was finished.

        All workers of the pass get the same result, whenever each of them starts it.
        """
        loader_id, pass_index = self._copy_count - worker_id, self._worker_pass_count
        rows = self._shared[1:]
        rows[worker_id, _PENDING_LOADER_ID] = loader_id
        is_resumed = self._get_plain_start() > 0 and not self._has_finished_worker()
        if is_resumed:
            rows[worker_id, _PASS_INDEX] = pass_index
            rows[worker_id, _LOADER_ID] = loader_id
        rows[worker_id, _PENDING_LOADER_ID] = -1
        if is_resumed:
            return True
        # A pending worker may have seen the resume unfinished, and not yet recorded that.
        while loader_id >= 0 and loader_id in rows[:, _PENDING_LOADER_ID]:
            time.sleep(0.001)
        resumed_indexes = rows[rows[:, _LOADER_ID] == loader_id, _PASS_INDEX]
        return bool((resumed_indexes >= pass_index).any())

    def _follow_worker(
        self,
        minibatches: Iterator[Item],
        steps: range,
        step_count: int,
        revision: int,
        worker_id: int,
    ) -> Iterator[Item]:
        row = self._shared[1 + worker_id]
        for step, minibatch in zip(steps, minibatches, strict=True):
            row[_PROCESS_ID], row[_READ_REVISION] = os.getpid(), revision
            # The caller may stop iterating after the epoch's last minibatch.
            if step == step_count - 1:
                self._finish_resume(revision)
            yield minibatch
        # A loader asks its workers in turn, so it has requested that minibatch by now.
        self._finish_resume(revision)

    def _follow_loop(
        self, read_steps: StepReader[Item], step_count: int
    ) -> Iterator[Item]:
        self._refresh_resume()
        is_inside_epoch = self._is_tracked and self._open_epoch_count > 0
        if is_inside_epoch or self._is_inside_resumed_loader():
            yield from read_steps(self.epoch, range(step_count))
        elif self._is_inside_loop():
            yield from self._follow_inner_loop(read_steps, step_count)
        else:
            yield from self._follow_outermost_loop(read_steps, step_count)

    def _follow_inner_loop(
        self, read_steps: StepReader[Item], step_count: int
    ) -> Iterator[Item]:
        loop, loops = _Loop(0, 0), self._inner_loops
        try:
            for minibatch in read_steps(self.epoch, range(step_count)):
                loop.step += 1
                loops[:] = [*(other for other in loops if other is not loop), loop]
                yield minibatch
        finally:
            if loop in loops:
                loops.remove(loop)

    def _follow_outermost_loop(
        self, read_steps: StepReader[Item], step_count: int
    ) -> Iterator[Item]:
        start, revision = self._get_plain_start(), self._revision
        # `move_to` replaces the list, and a position that it set during the pass stays.
        loop, loops = _Loop(start, start), self._open_loops
        loops.append(loop)
        try:
            for minibatch in read_steps(self.epoch, range(start, step_count)):
                loop.step += 1
                if loops is self._open_loops:
                    self._loop_step = loop.step
                    self._inner_loops.clear()
                if start and loop.step == step_count:
                    self._finish_resume(revision)
                yield minibatch
        finally:
            loops.remove(loop)
        if loops is self._open_loops:
            self._loop_step = 0


_positions: weakref.WeakSet[Position] = weakref.WeakSet()


def _prepare_fork() -> None:
    for position in list(_positions):
        position._prepare_copy()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_prepare_fork)


def select_worker_steps(start: int, stop: int) -> range:
    """Return this process's share of the steps."""
    worker = get_worker_info()
    steps = range(start, stop)
    return steps[worker.id :: worker.num_workers] if worker else steps
