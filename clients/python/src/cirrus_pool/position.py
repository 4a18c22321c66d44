"""The position of a `PoolDataset`. See journal/dataset-position.md.

A plain pass is any iteration other than `iterate_epoch`. Training and evaluation make the
same calls, so where the position depends on which of them a pass was, the dataset raises
`PositionError`.
"""

import copy
import os
import warnings
import weakref
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any, TypeVar

import numpy as np
import torch
from torch.utils.data import get_worker_info

from .errors import PositionError

MAX_WORKER_COUNT = 1024
# The columns of a reader's row in shared memory: the revision that it describes, the
# loader's worker count and the unread minibatches of the resumed pass, and those of the last pass.
_REVISION, _RESUMED_WORKER_COUNT, _RESUMED_UNREAD_COUNT, _UNREAD_COUNT = range(4)
_COLUMN_COUNT = 5

Item = TypeVar("Item")
# It yields the minibatches of an epoch at the given steps, in the order of a segment count.
StepReader = Callable[[int, int, range], Generator[Item, None, None]]


@dataclass(eq=False)
class _Progress:
    """What one plain pass of this process has read. It outlives the pass."""

    steps: range
    is_resumed: bool = False
    # Whether another pass was under way when this one started.
    is_nested: bool = False
    read_count: int = 0
    is_exhausted: bool = False
    is_closed: bool = False

    def get_next_step(self) -> int:
        return min(
            self.steps.start + self.read_count * self.steps.step, self.steps.stop
        )

    def is_complete(self) -> bool:
        return self.read_count == len(self.steps)

    def is_sample(self) -> bool:
        """Return whether the pass was `next(iter(dataset))`, which has no effect."""
        is_abandoned = self.is_closed and not self.is_exhausted
        return is_abandoned and self.read_count <= 1 and len(self.steps) > 0

    def close(self) -> None:
        self.is_closed = True


class Position:
    """The epoch, the step at which it continues, and the plain passes since they were set.

    A `DataLoader` worker has a copy. Shared memory tells a persistent worker of each move,
    and tells all copies what the workers have read.
    """

    def __init__(self, step_count: int, segment_count: int) -> None:
        self.step_count = step_count
        # With the epoch, it selects the order. A checkpoint can change it.
        self.segment_count = segment_count
        self.epoch = 0
        # The step at which `iterate_epoch` continues, and the start of the first plain pass.
        self.step = self._plain_start = 0
        # The last argument of `set_epoch`, or -1.
        self._requested_epoch = -1
        # Whether the loaded checkpoint followed `set_epoch` and a whole plain pass of its epoch.
        self._is_epoch_finished = False
        # Whether `iterate_epoch` made the last move.
        self._is_tracked = False
        self._open_epoch_count = 0
        self._passes: list[_Progress] = []
        # The pass whose own `state_dict` was called last.
        self._checkpointed_pass: _Progress | None = None
        self._revision = 1
        # Only in a worker: whether it has made a pass, and the steps that it has loaded.
        self._is_used_worker = False
        # Only in a worker: whether its loader saves its state, as `StatefulDataLoader` does.
        self._is_stateful_worker = False
        self._loaded_worker_steps: range | None = None
        self._allocate_shared_memory()

    def _allocate_shared_memory(self) -> None:
        self._process_id = os.getpid()
        # Row 0 holds the last move. Row 1 + N is worker N's.
        with torch.inference_mode(False):
            shape = (1 + MAX_WORKER_COUNT, _COLUMN_COUNT)
            self._shared = torch.zeros(shape, dtype=torch.int64, device="cpu")
            self._shared.share_memory_()  # type: ignore[no-untyped-call]
        self._publish_move()
        _positions.add(self)

    def _get_shared_rows(self) -> np.ndarray:
        # A child process that is not a worker has a position of its own.
        if self._process_id != os.getpid() and not get_worker_info():
            self._allocate_shared_memory()
        return self._shared.numpy()

    def _list_worker_rows(self) -> np.ndarray:
        rows = self._get_shared_rows()[1:]
        current_rows: np.ndarray = rows[rows[:, _REVISION] == self._revision]
        return current_rows

    def _publish_move(self) -> None:
        # The loop's epoch when this copy was made or last followed a move. A worker's load leaves it.
        self._loop_epoch = self.epoch
        self._get_shared_rows()[0] = (
            self._revision,
            self.epoch,
            self._plain_start,
            self.segment_count,
            self._requested_epoch,
        )

    def __getstate__(self) -> dict[str, Any]:
        self._get_shared_rows()
        return vars(self)

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        _positions.add(self)
        # Only `multiprocessing` keeps the memory shared. Any other copy is independent.
        if not self._shared.is_shared():
            worker_rows = self._shared.numpy()[1:]
            self._allocate_shared_memory()
            self._shared.numpy()[1:] = worker_rows
            self._open_epoch_count, self._checkpointed_pass = 0, None
            self._passes = [copy.copy(progress) for progress in self._passes]
            for progress in self._passes:
                progress.close()

    def __deepcopy__(self, _: object) -> "Position":
        duplicate = copy.copy(self)
        duplicate.__setstate__({"_shared": self._shared.clone()})
        return duplicate

    def move_to(self, epoch: int, step: int, plain_start: int | None = None) -> None:
        """Set the position, and forget all passes."""
        if not 0 <= step <= self.step_count:
            raise ValueError(f"step is {step}; expected 0 to {self.step_count}")
        self.epoch, self.step, self._is_tracked = epoch, step, False
        self._plain_start = step if plain_start is None else plain_start
        self._passes, self._checkpointed_pass = [], None
        self._is_epoch_finished = False
        if not get_worker_info():
            self._revision += 1
            self._publish_move()

    def request_epoch(self, epoch: int) -> int:
        """Move to the start of `epoch`, unless it is about to resume. Return the discarded step."""
        is_first_request, self._requested_epoch = self._requested_epoch != epoch, epoch
        if self._is_epoch_finished and not self._plain_start and epoch == self.epoch:
            self.move_to(epoch, self.step, plain_start=self.step_count)
            self._is_epoch_finished = True
            return 0
        is_pending = not (
            self._is_tracked
            or any(progress.read_count for progress in self._list_plain_passes())
            or len(self._list_worker_rows())
        )
        if is_pending and epoch == self.epoch:
            if is_first_request:
                # A sample may have taken the empty pass of a resume at the last step.
                self._passes = []
            if not get_worker_info():
                self._publish_move()
            return 0
        discarded_step = self.step % self.step_count if is_pending else 0
        self.move_to(epoch, 0)
        return discarded_step

    def track_steps(
        self, read_remainder: Callable[[int, int], Iterator[Item]]
    ) -> Iterator[Item]:
        """Yield `read_remainder(epoch, step)` for `iterate_epoch`, and then start the next epoch."""
        self._check_tracked_start()
        epoch, start = self.epoch, self.step
        self._open_epoch_count += 1
        try:
            self._track_step(epoch, start)
            for step, minibatch in enumerate(read_remainder(epoch, start), start + 1):
                self._track_step(epoch, step)
                yield minibatch
        finally:
            self._open_epoch_count -= 1
            if self._is_tracked:
                # The plain passes inside the loop were not the training.
                self._track_step(self.epoch, self.step)
        self._track_step(epoch + 1, 0)

    def _track_step(self, epoch: int, step: int) -> None:
        self.move_to(epoch, step, plain_start=0)
        self._is_tracked = True

    def _check_tracked_start(self) -> None:
        passes = self._list_plain_passes()
        worker_rows = self._list_worker_rows()
        stopped_steps = [
            progress.get_next_step()
            for progress in passes
            if progress.read_count > 1 and not progress.is_complete()
        ]
        # The checkpoint may have been saved while a sample's iterator was open.
        is_sampled = self._plain_start in (1, self.step, self.step + 1)
        if not (self._is_tracked or self._is_epoch_finished or is_sampled):
            stopped_steps.append(self._plain_start)
        has_resumed = (
            any(progress.is_resumed and progress.read_count > 1 for progress in passes)
            or worker_rows[:, _RESUMED_WORKER_COUNT].any()
        )
        if stopped_steps or has_resumed or worker_rows[:, _UNREAD_COUNT].any():
            plain_step = stopped_steps[-1] if stopped_steps else "its step count"
            raise PositionError(
                f"a plain pass has read part of epoch {self.epoch}; if it trained, set dataset.step "
                f"to {plain_step}, or else to {self.step}, and then call iterate_epoch"
            )

    def _list_plain_passes(self) -> list[_Progress]:
        self._passes = [
            progress for progress in self._passes if not progress.is_sample()
        ]
        return self._passes

    def save_steps(self) -> dict[str, int]:
        """Return the position's entries of a checkpoint.

        If a plain pass has another step than `iterate_epoch`, the checkpoint holds both.
        """
        if get_worker_info():
            return self._save_worker_steps()
        state = {"epoch": self.epoch, "step": self.step}
        if self._is_tracked and self._open_epoch_count:
            return state
        plain_step = self._find_plain_step()
        if self._has_finished_epoch(plain_step):
            state["is_epoch_finished"], plain_step = True, 0
        if plain_step == self.step or (self._is_tracked and not plain_step):
            return state
        if self._is_tracked:
            return state | {"loop_step": plain_step}
        return state | {"step": plain_step, "iterate_epoch_step": self.step}

    def _has_finished_epoch(self, plain_step: int) -> bool:
        """Return whether a loop with `set_epoch` is between this epoch and the next."""
        if self._is_epoch_finished:
            return plain_step in (0, self.step_count)
        return (
            not (plain_step or self._is_tracked)
            and self._requested_epoch == self.epoch
            and any(progress.is_exhausted for progress in self._passes)
        )

    def _save_worker_steps(self) -> dict[str, int]:
        self._is_stateful_worker = True
        if self._loaded_worker_steps is not None:
            return _describe_steps(self.epoch, _Progress(self._loaded_worker_steps))
        if self._is_used_worker and self._passes and not self._passes[-1].is_closed:
            return _describe_steps(self.epoch, self._passes[-1])
        # A caller's generator starts the next pass only when its first minibatch is requested.
        self._follow_move()
        return {"epoch": self.epoch, "step": self._plain_start}

    def _find_plain_step(self) -> int:
        """Return the step of the plain pass that a checkpoint follows, or 0 if that has ended."""
        if self._checkpointed_pass and not self._checkpointed_pass.is_closed:
            return self._checkpointed_pass.get_next_step()
        rows = self._list_worker_rows()
        # Workers that have read everything may still be ahead of the loop.
        if rows[:, _UNREAD_COUNT].any() or (len(rows) and not self._is_tracked):
            raise PositionError(
                "the dataset cannot know how much of its workers' output a DataLoader has yielded; "
                "use iterate_epoch(num_workers=N) or torchdata's StatefulDataLoader, "
                "or between epochs call set_epoch before state_dict"
            )
        passes = [
            other
            for other in self._list_plain_passes()
            if other.read_count or other.is_complete()
        ]
        last_loops = [other for other in passes if not other.is_nested][-1:]
        # A loop that stops at the last minibatch is still in its epoch, until another one starts.
        finished = [
            other
            for other in passes
            if other.is_exhausted
            or (other.is_closed and other.is_complete() and other not in last_loops)
        ]
        unfinished = [other for other in passes if other not in finished]
        if not unfinished:
            return 0 if finished else self._plain_start
        has_finished_loop = not all(other.is_nested for other in finished)
        first = unfinished[0]
        if (
            len(unfinished) > 1
            or first.is_nested
            or (first.is_closed and has_finished_loop)
        ):
            raise PositionError(
                f"several plain passes have read epoch {self.epoch}; set dataset.step to that of "
                "the training, and evaluate on a second PoolDataset"
            )
        return first.get_next_step()

    def load_steps(self, state: dict[str, Any]) -> None:
        """Move to the position of `save_steps`."""
        self.move_to(
            state["epoch"],
            state.get("iterate_epoch_step", state["step"]),
            state.get("loop_step", state["step"]),
        )
        self._is_epoch_finished = state.get("is_epoch_finished", False)
        if "worker_count" in state:
            self._loaded_worker_steps = _list_saved_steps(state, self.step_count)
        elif get_worker_info():
            steps = select_worker_steps(self._plain_start, self.step_count)
            self._loaded_worker_steps = steps

    def start_pass(
        self, read_steps: StepReader[Item]
    ) -> tuple[_Progress, StepReader[Item], int]:
        """Return the progress of this process's part of a plain pass, its reader, and the revision."""
        if worker := get_worker_info():
            try:
                progress = self._start_worker_pass(worker.id, worker.num_workers)
            except PositionError as error:
                # A persistent worker forwards an error of `next`, but exits on one of `iter`.
                raise_error: StepReader[Item] = partial(_raise_on_read, error)
                return _Progress(range(0)), raise_error, self._revision
            self._passes = [progress]
            self.record_progress(progress, self._revision)
        else:
            passes = self._list_plain_passes()
            is_resumed = self._plain_start > 0 and self._is_resume_pending(passes)
            steps = range(self._plain_start if is_resumed else 0, self.step_count)
            is_nested = any(
                other.read_count and not other.is_closed for other in passes
            )
            progress = _Progress(steps, is_resumed, is_nested)
            passes.append(progress)
        if self._is_epoch_finished and not self._plain_start:
            read_steps = partial(_read_only_sample, read_steps)
        return progress, read_steps, self._revision

    def _is_resume_pending(
        self, passes: list[_Progress], worker_count: int = 0
    ) -> bool:
        """Return whether no pass has taken the loaded position, apart from sibling workers."""
        rows = self._list_worker_rows()
        rows = rows[rows[:, _RESUMED_WORKER_COUNT] > 0]
        resumed = next((other for other in passes if other.is_resumed), None)
        if resumed:
            is_enclosing = not resumed.is_closed and resumed.read_count > 1
            is_unfinished = not (resumed.is_complete() or is_enclosing)
        elif (rows[:, _RESUMED_WORKER_COUNT] == worker_count).all():
            return True
        else:
            is_unfinished = bool(rows[:, _RESUMED_UNREAD_COUNT].any())
        if is_unfinished:
            raise PositionError(
                f"an unfinished pass has taken the resume at step {self._plain_start}; set dataset.step "
                "to where this one starts, or take samples and evaluate on a second PoolDataset"
            )
        return False

    def _follow_move(self) -> None:
        """In a persistent worker, adopt the last move. Until its first pass, it has its siblings' copy."""
        if self._is_used_worker and self._loaded_worker_steps is None:
            revision, epoch, start, segment_count, self._requested_epoch = (
                self._get_shared_rows()[0].tolist()
            )
            if revision != self._revision:
                self.move_to(epoch, start)
                self._revision, self.segment_count = revision, segment_count
                self._loop_epoch = epoch

    def _start_worker_pass(self, worker_id: int, worker_count: int) -> _Progress:
        inherited_passes = [] if self._is_used_worker else self._list_plain_passes()
        self._follow_move()
        self._is_used_worker = True
        if (steps := self._loaded_worker_steps) is not None:
            self._loaded_worker_steps, self._plain_start = None, 0
            return _Progress(steps)
        row = self._get_shared_rows()[1 + worker_id]
        has_resumed = row[_REVISION] == self._revision and row[_RESUMED_WORKER_COUNT]
        is_resumed = self._plain_start > 0 and self._is_resume_pending(
            inherited_passes, 0 if has_resumed else worker_count
        )
        if self._plain_start and not is_resumed:
            self._plain_start, self._is_epoch_finished = 0, False
        steps = select_worker_steps(self._plain_start, self.step_count)
        return _Progress(steps, is_resumed)

    def record_progress(self, progress: _Progress, revision: int) -> None:
        """In a worker, tell the other copies of a pass that started at `revision`."""
        worker = get_worker_info()
        if not worker:
            return
        row = self._get_shared_rows()[1 + worker.id]
        if row[_REVISION] < revision:
            row[1:] = 0
        elif row[_REVISION] > revision:
            return
        row[_UNREAD_COUNT] = len(progress.steps) - progress.read_count
        if progress.is_resumed:
            row[_RESUMED_UNREAD_COUNT] = row[_UNREAD_COUNT]
            row[_RESUMED_WORKER_COUNT] = worker.num_workers
        row[_REVISION] = revision

    def check_worker_epoch(self) -> None:
        """Refuse a pass that `StatefulDataLoader.state_dict` started before `set_epoch`."""
        if not self._is_stateful_worker:
            return
        epoch = int(self._get_shared_rows()[0, 1])
        if epoch != self._loop_epoch:
            raise PositionError(
                f"the loader's workers have read ahead in epoch {self._loop_epoch}; "
                f"call set_epoch({epoch}) before the loader's state_dict"
            )

    def select_checkpointed_pass(self, progress: _Progress) -> None:
        """Make `save_steps` follow `progress`, whatever other passes there are."""
        self._checkpointed_pass = progress

    def hand_over(self, progress: _Progress) -> int:
        """Undo a load, because the pass of `progress` has loaded its own position.

        `StatefulDataLoader` loads when its iteration starts, which is after the loop's
        `set_epoch`. The result is the epoch that the caller expects.
        """
        epoch = self.epoch if self._requested_epoch < 0 else self._requested_epoch
        self.move_to(epoch, 0)
        self._passes = [progress]
        return epoch


def _read_only_sample(
    read_steps: StepReader[Item], epoch: int, segment_count: int, steps: range
) -> Generator[Item, None, None]:
    yield from read_steps(epoch, segment_count, steps[:1])
    if len(steps) > 1:
        raise PositionError(
            f"the checkpoint's loop has read all of epoch {epoch}; call set_epoch before "
            "this pass, or set dataset.step to 0 to read the epoch again"
        )


def _raise_on_read(error: PositionError, *_: object) -> Generator[Any, None, None]:
    yield from ()
    raise error


_positions: weakref.WeakSet[Position] = weakref.WeakSet()


def _prepare_fork() -> None:
    """Detach a child process's positions from its parent's, before it starts workers."""
    for position in list(_positions):
        position._get_shared_rows()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_prepare_fork)


class PlainPass(Iterator[Item]):
    """One plain pass. Its `state_dict` and `load_state_dict` serve `StatefulDataLoader`."""

    def __init__(self, position: Position, read_steps: StepReader[Item]) -> None:
        self._position, self._read_steps, self._is_loaded = position, read_steps, False
        self._start_pass()

    def _start_pass(self) -> None:
        position = self._position
        self._progress, read_steps, self._revision = position.start_pass(
            self._read_steps
        )
        self._epoch = self._expected_epoch = position.epoch
        self._minibatches = read_steps(
            position.epoch, position.segment_count, self._progress.steps
        )
        weakref.finalize(self, self._progress.close)

    def _follow_epoch(self) -> None:
        """Apply a `set_epoch` that came between the creation of this pass and its first minibatch."""
        position, progress = self._position, self._progress
        if get_worker_info():
            position.check_worker_epoch()
        elif position.epoch != self._epoch and not (
            progress.read_count or progress.is_closed or self._is_loaded
        ):
            self.close()
            self._start_pass()

    def __next__(self) -> Item:
        self._follow_epoch()
        if self._epoch != self._expected_epoch:
            # It cannot be an error: a loader may replay the end of a finished epoch, and discard it.
            warnings.warn(
                f"the loader resumes inside epoch {self._epoch}, "
                f"although the loop has called set_epoch({self._expected_epoch})",
                stacklevel=2,
            )
            self._expected_epoch = self._epoch
        try:
            minibatch = next(self._minibatches)
        except BaseException as error:
            self._progress.is_exhausted = isinstance(error, StopIteration)
            self._progress.close()
            if self._progress.is_exhausted and not self._progress.steps:
                # Only `next(iter(dataset))` shows this text.
                raise StopIteration(
                    f"no minibatch of epoch {self._epoch} remains after the checkpoint"
                ) from None
            raise
        self._progress.read_count += 1
        self._position.record_progress(self._progress, self._revision)
        return minibatch

    def close(self) -> None:
        """End the pass, and stop its threads."""
        self._minibatches.close()
        self._progress.close()

    def state_dict(self) -> dict[str, int]:
        """Return the position after the last minibatch of this iterator."""
        self._position.select_checkpointed_pass(self._progress)
        return _describe_steps(self._epoch, self._progress)

    def load_state_dict(self, state: dict[str, int]) -> None:
        """Continue from `state_dict`."""
        position, progress = self._position, self._progress
        self._minibatches.close()
        progress.steps = _list_saved_steps(state, position.step_count)
        progress.read_count, progress.is_resumed, self._is_loaded = 0, False, True
        self._epoch, self._expected_epoch = state["epoch"], position.hand_over(progress)
        self._minibatches = self._read_steps(
            self._epoch, position.segment_count, progress.steps
        )


def select_worker_steps(start: int, stop: int) -> range:
    """Return this process's share of the steps."""
    worker = get_worker_info()
    steps = range(start, stop)
    return steps[worker.id :: worker.num_workers] if worker else steps


def _describe_steps(epoch: int, progress: _Progress) -> dict[str, int]:
    return {
        "epoch": epoch,
        "step": progress.get_next_step(),
        "worker_count": progress.steps.step,
    }


def _list_saved_steps(state: dict[str, int], stop: int) -> range:
    worker = get_worker_info()
    worker_count = worker.num_workers if worker else 1
    if state["worker_count"] != worker_count:
        raise ValueError(
            f"the checkpoint is that of one of {state['worker_count']} workers, but there are {worker_count}"
        )
    return range(state["step"], stop, worker_count)
