"""The position of a `PoolDataset` under several iterators, workers and copies."""

import collections
import copy
import itertools
import json
import multiprocessing
import pickle
import random

import pytest
import torch
from cirrus_pool import PositionError
from cirrus_pool.torch import PoolDataset
from torch.utils.data import DataLoader, IterableDataset
from torchdata.stateful_dataloader import StatefulDataLoader

BATCH_SIZE = 1000
RESUMED_STEP = 7
STEP_COUNT = 10


@pytest.fixture(scope="module")
def view(version):
    return version.open_view("labs", max_batch_count=1)


def list_keys(minibatches):
    return [hash(minibatch["features"].numpy().tobytes()) for minibatch in minibatches]


def list_epoch(view, epoch=0):
    dataset = PoolDataset(view, BATCH_SIZE)
    dataset.set_epoch(epoch)
    return list_keys(dataset)


def restart_job(dataset):
    resumed = PoolDataset(dataset.view, BATCH_SIZE)
    resumed.load_state_dict(dataset.state_dict())
    return resumed


def resume_dataset(view, step=RESUMED_STEP):
    dataset = PoolDataset(view, BATCH_SIZE)
    dataset.load_state_dict(dataset.state_dict() | {"step": step})
    return dataset


@pytest.mark.parametrize("step", [RESUMED_STEP, 19, 20])
@pytest.mark.parametrize("is_persistent", [False, True])
def test_workers_resume_once_and_then_read_whole_epochs(view, step, is_persistent):
    expected = list_epoch(view)
    dataset = resume_dataset(view, step)
    loader = DataLoader(dataset, None, num_workers=3, persistent_workers=is_persistent)
    for start in (step, 0, 0):
        # The workers of each pass then have the same seeds.
        torch.manual_seed(0)
        assert list_keys(loader) == expected[start:]
    assert list_keys(dataset) == expected


class PrefetchCounter:
    """A `collate_fn` that lets a test wait for the workers' prefetch."""

    def __init__(self):
        self.semaphore = multiprocessing.Semaphore(0)

    def __call__(self, minibatch):
        self.semaphore.release()
        return minibatch


def create_sampled_loader(dataset, is_persistent=False):
    """Return a loader with 4 workers that has yielded one minibatch and prefetched up to 8 more."""
    counter = PrefetchCounter()
    fetch_count = min(9, len(dataset) - dataset.step)
    loader = DataLoader(
        dataset,
        None,
        num_workers=4,
        collate_fn=counter,
        persistent_workers=is_persistent,
    )
    torch.manual_seed(0)
    iterator = iter(loader)
    next(iterator)
    for _ in range(fetch_count):
        assert counter.semaphore.acquire(timeout=300)
    return loader


@pytest.mark.parametrize("step", [11, 12, 19])
@pytest.mark.parametrize("is_persistent", [False, True])
def test_workers_of_a_pass_agree_on_its_start(view, step, is_persistent):
    loader = create_sampled_loader(resume_dataset(view, step), is_persistent)
    expected = list_epoch(view)
    # The workers have read the whole resumed pass, and cannot know that the loader dropped it.
    assert list_keys(loader) == expected


@pytest.mark.parametrize("step", [RESUMED_STEP, 18, 20])
@pytest.mark.parametrize("worker_count", [0, 2])
def test_loop_that_stops_at_the_last_minibatch_ends_a_resume(view, step, worker_count):
    dataset = resume_dataset(view, step)
    loader = DataLoader(dataset, None, num_workers=worker_count)
    for start in (step, 0):
        minibatches = itertools.islice(loader, len(loader) - start)
        assert list_keys(minibatches) == list_epoch(view)[start:]
    dataset.set_epoch(1)
    assert list_keys(loader) == list_epoch(view, 1)


@pytest.mark.parametrize("start_method", ["spawn", "forkserver"])
def test_pickled_workers_resume_once(view, start_method):
    dataset = resume_dataset(view, 18)
    loader = DataLoader(
        dataset, None, num_workers=2, multiprocessing_context=start_method
    )
    assert list_keys(loader) == list_epoch(view)[18:]
    assert list_keys(dataset) == list_epoch(view)


@pytest.mark.parametrize("start_method", ["fork", "spawn"])
def test_persistent_workers_follow_set_epoch_and_load_state_dict(view, start_method):
    dataset = PoolDataset(view, BATCH_SIZE)
    loader = DataLoader(
        dataset,
        None,
        num_workers=2,
        persistent_workers=True,
        multiprocessing_context=start_method,
    )
    for epoch in range(3):
        dataset.set_epoch(epoch)
        assert list_keys(loader) == list_epoch(view, epoch)
    dataset.load_state_dict(resume_dataset(view).state_dict())
    assert list_keys(loader) == list_epoch(view)[RESUMED_STEP:]
    assert list_keys(loader) == list_epoch(view)


class RepeatedEpoch(IterableDataset):
    def __init__(self, dataset):
        self.dataset = dataset

    def __iter__(self):
        return itertools.chain(self.dataset, self.dataset)


@pytest.mark.parametrize("start_training", [PoolDataset.iterate_epoch, iter])
def test_evaluation_pass_is_whole_and_keeps_the_position(view, start_training):
    expected = list_epoch(view)
    dataset = resume_dataset(view)
    trained = []
    for step, minibatch in enumerate(start_training(dataset), RESUMED_STEP + 1):
        trained.append(minibatch)
        if step == 10:
            assert list_keys(dataset) == expected
            if start_training is not iter:
                assert list_keys(DataLoader(dataset, None, num_workers=2)) == expected
        assert dataset.state_dict()["step"] == step
    assert list_keys(trained) == expected[RESUMED_STEP:]


@pytest.mark.parametrize(
    "duplicate",
    [copy.copy, copy.deepcopy, lambda dataset: pickle.loads(pickle.dumps(dataset))],
)
def test_copy_has_its_own_position(view, duplicate):
    dataset = resume_dataset(view)
    for resumed in (duplicate(dataset), dataset):
        loader = DataLoader(resumed, None, num_workers=2)
        assert list_keys(loader) == list_epoch(view)[RESUMED_STEP:]
        assert list_keys(loader) == list_epoch(view)


def require_epochs_in_child(dataset, expected):
    loader = DataLoader(dataset, None, num_workers=2, persistent_workers=True)
    assert list_keys(loader) == expected[0][RESUMED_STEP:]
    dataset.set_epoch(1)
    assert list_keys(loader) == expected[1]


def test_child_process_has_its_own_position(view):
    dataset = resume_dataset(view)
    expected = [list_epoch(view, epoch) for epoch in range(2)]
    child = multiprocessing.get_context("fork").Process(
        target=require_epochs_in_child, args=(dataset, expected)
    )
    child.start()
    child.join()
    assert child.exitcode == 0
    assert list_keys(dataset) == expected[0][RESUMED_STEP:]


def test_unordered_loader_is_refused(view):
    with pytest.raises(ValueError, match="in_order"):
        next(resume_dataset(view).iterate_epoch(num_workers=2, in_order=False))


def test_second_pass_inside_a_worker_is_whole(view):
    expected = list_epoch(view)
    loader = DataLoader(RepeatedEpoch(resume_dataset(view)), None, num_workers=1)
    assert list_keys(loader) == expected[RESUMED_STEP:] + expected


def test_checkpoint_of_a_copy_does_not_follow_the_original(view):
    dataset = PoolDataset(view, BATCH_SIZE)
    copies = [copy.copy(dataset) for _ in itertools.islice(dataset, 4)]
    assert [duplicate.state_dict()["step"] for duplicate in copies[1:]] == [2, 3, 4]


LOOPS = {
    "iterate_epoch": lambda dataset: dataset.iterate_epoch,
    "plain": lambda dataset: lambda: dataset,
    "loader": lambda dataset: DataLoader(dataset, None, num_workers=2).__iter__,
    "persistent loader": lambda dataset: (
        DataLoader(dataset, None, num_workers=2, persistent_workers=True).__iter__
    ),
}


@pytest.mark.filterwarnings("error:set_epoch")
@pytest.mark.parametrize("step", [RESUMED_STEP, 20])
@pytest.mark.parametrize("loop", LOOPS)
def test_usual_loop_keeps_the_loaded_position(view, loop, step):
    dataset = resume_dataset(view, step)
    start_loop = LOOPS[loop](dataset)
    for epoch, start in [(0, step), (1, 0)]:
        dataset.set_epoch(epoch)
        assert list_keys(start_loop()) == list_epoch(view, epoch)[start:]


def test_set_epoch_reports_a_discarded_resume_and_rewinds_a_read_epoch(view):
    dataset = resume_dataset(view)
    with pytest.warns(UserWarning, match="discards the resume at step 7 of epoch 0"):
        dataset.set_epoch(2)
    list_keys(itertools.islice(dataset.iterate_epoch(), 3))
    dataset.set_epoch(2)
    assert list_keys(dataset.iterate_epoch()) == list_epoch(view, 2)


@pytest.mark.parametrize("start_training", [PoolDataset.iterate_epoch, iter])
def test_sample_minibatch_does_not_end_a_resume(view, start_training):
    dataset = resume_dataset(view)
    next(iter(DataLoader(dataset, None)))
    assert list_keys(start_training(dataset)) == list_epoch(view)[RESUMED_STEP:]


@pytest.mark.parametrize("worker_count", [0, 2, 4])
@pytest.mark.parametrize("is_persistent", [False, True])
def test_pass_after_an_abandoned_resume_is_refused(view, worker_count, is_persistent):
    dataset = resume_dataset(view, 10)
    loader = create_sampled_loader(dataset, is_persistent)
    for attempt in (
        DataLoader(dataset, None, num_workers=worker_count),
        dataset.iterate_epoch(),
    ):
        with pytest.raises(PositionError, match="dataset.step"):
            list(attempt)
    dataset.step = 10
    assert list_keys(loader) == list_epoch(view)[10:]


def test_persistent_workers_survive_a_refused_pass(view):
    dataset = resume_dataset(view, 10)
    loader = create_sampled_loader(dataset, is_persistent=True)
    with pytest.raises(PositionError, match="has taken the resume at step 10"):
        list(loader)
    dataset.step = 10
    assert list_keys(loader) == list_epoch(view)[10:]


def test_pass_beside_a_resumed_pass_of_one_minibatch_is_refused(view):
    dataset = resume_dataset(view)
    for _ in itertools.islice(dataset, 1):
        with pytest.raises(PositionError, match="has taken the resume at step 7"):
            list(dataset)


@pytest.mark.parametrize("count", [5, 19, None])
def test_state_dict_refuses_to_follow_the_workers_of_a_callers_loader(view, count):
    dataset = PoolDataset(view, BATCH_SIZE)
    list(itertools.islice(DataLoader(dataset, None, num_workers=2), count))
    with pytest.raises(PositionError, match="iterate_epoch.*StatefulDataLoader"):
        dataset.state_dict()
    dataset.set_epoch(1)
    assert list_keys(restart_job(dataset)) == list_epoch(view, 1)


@pytest.mark.parametrize("worker_count", [0, 2])
def test_whole_evaluation_between_epochs_keeps_the_checkpoint(view, worker_count):
    dataset = PoolDataset(view, BATCH_SIZE)
    list_keys(dataset.iterate_epoch())
    list_keys(DataLoader(dataset, None, num_workers=worker_count))
    for job in (restart_job(dataset), dataset):
        assert list_keys(job.iterate_epoch()) == list_epoch(view, 1)


@pytest.mark.parametrize("first_count", [3, None])
def test_state_dict_refuses_to_choose_between_plain_passes(view, first_count):
    dataset = PoolDataset(view, BATCH_SIZE)
    list_keys(itertools.islice(dataset, first_count))
    list_keys(itertools.islice(dataset, 5))
    with pytest.raises(PositionError, match="several plain passes"):
        dataset.state_dict()


@pytest.mark.parametrize("has_used_iterate_epoch", [False, True])
def test_iterate_epoch_after_a_plain_loop_requires_a_step(view, has_used_iterate_epoch):
    dataset = PoolDataset(view, BATCH_SIZE)
    if has_used_iterate_epoch:
        list_keys(dataset.iterate_epoch())
    else:
        dataset.set_epoch(1)
    list_keys(itertools.islice(dataset, 12))
    assert list_keys(restart_job(dataset)) == list_epoch(view, 1)[12:]
    for job in (restart_job(dataset), dataset):
        with pytest.raises(PositionError, match="set dataset.step to 12, or else to 0"):
            next(job.iterate_epoch())
        job.step = 12
        assert list_keys(job.iterate_epoch()) == list_epoch(view, 1)[12:]


@pytest.mark.parametrize(
    "create_mode", [torch.inference_mode, lambda: torch.device("meta")]
)
def test_dataset_ignores_the_modes_under_which_it_is_created(view, create_mode):
    with create_mode():
        dataset = resume_dataset(view)
    assert list_keys(dataset.iterate_epoch()) == list_epoch(view)[RESUMED_STEP:]


class StepDataset(PoolDataset):
    """Yields the epoch and step of each minibatch instead of its rows."""

    def __init__(self, view):
        super().__init__(view, -(-view.row_count // STEP_COUNT))

    def _read_steps(self, epoch, _segment_count, steps):
        return ([epoch, step] for step in steps)


def list_steps(epoch, start=0):
    return [[epoch, step] for step in range(start, STEP_COUNT)]


class DelegatingDataset(IterableDataset):
    """Wraps a dataset as a user's transform does."""

    def __init__(self, dataset):
        self.dataset = dataset

    def __iter__(self):
        yield from self.dataset

    def state_dict(self):
        return self.dataset.state_dict()

    def load_state_dict(self, state):
        self.dataset.load_state_dict(state)


LOADER_OPTIONS = [
    {},
    {"num_workers": 3},
    {"num_workers": 2, "persistent_workers": True},
    {"num_workers": 2, "snapshot_every_n_steps": 4},
]


@pytest.mark.parametrize("is_wrapped", [False, True])
@pytest.mark.parametrize("options", LOADER_OPTIONS)
def test_stateful_loader_resumes_from_every_step(view, options, is_wrapped):
    def train_epochs(first_epoch, state):
        dataset = StepDataset(view)
        source = DelegatingDataset(dataset) if is_wrapped else dataset
        loader = StatefulDataLoader(source, None, **options)
        loader.load_state_dict(state)
        for epoch in range(first_epoch, 3):
            dataset.set_epoch(epoch)
            for minibatch in loader:
                yield minibatch, copy.deepcopy(loader.state_dict())

    minibatches, states = zip(*train_epochs(1, {}), strict=True)
    assert list(minibatches) == list_steps(1) + list_steps(2)
    for step in range(1, STEP_COUNT + 4):
        resumed = list(train_epochs(minibatches[step - 1][0], states[step - 1]))
        assert [minibatch for minibatch, _ in resumed] == list(minibatches[step:])
        if step in (3, STEP_COUNT):
            (epoch, _), state = resumed[0]
            repeated = [minibatch for minibatch, _ in train_epochs(epoch, state)]
            assert repeated == list(minibatches[step + 1 :])


@pytest.mark.parametrize("options", LOADER_OPTIONS)
def test_stateful_loader_starts_the_epoch_after_a_finished_one(view, options):
    loader = StatefulDataLoader(StepDataset(view), None, **options)
    assert list(loader) == list_steps(0)
    dataset = StepDataset(view)
    resumed = StatefulDataLoader(dataset, None, **options)
    resumed.load_state_dict(loader.state_dict())
    dataset.set_epoch(1)
    assert list(resumed) == list_steps(1)


@pytest.mark.parametrize("worker_count", [0, 2])
def test_stateful_loader_resumes_real_rows_and_checks_its_dataset(view, worker_count):
    def load_state(dataset):
        resumed = StatefulDataLoader(dataset, None, num_workers=worker_count)
        resumed.load_state_dict(state)
        return resumed

    dataset = PoolDataset(view, BATCH_SIZE)
    dataset.set_epoch(2)
    loader = StatefulDataLoader(dataset, None, num_workers=worker_count)
    for _ in itertools.islice(loader, RESUMED_STEP):
        list_keys(itertools.islice(dataset, 2))
        state = loader.state_dict()
    expected = list_epoch(view, 2)[RESUMED_STEP:]
    assert list_keys(load_state(PoolDataset(view, BATCH_SIZE))) == expected
    with pytest.raises(ValueError, match="the checkpoint has seed"):
        list(load_state(PoolDataset(view, BATCH_SIZE, seed=1)))
    if not worker_count:
        dataset.set_epoch(3)
        with pytest.warns(UserWarning, match=r"inside epoch 2.*set_epoch\(3\)"):
            assert list_keys(load_state(dataset)) == expected


class Job:
    """A training job. In the model, only training and `set_epoch` change `epoch` and `step`."""

    def __init__(self, view, seed):
        self.view, self.random = view, random.Random(seed)
        self.epoch = self.step = 0
        self.start_process()

    def start_process(self):
        self.dataset = StepDataset(self.view)
        self.training = self.evaluation = None
        self.has_repeated_epoch = False
        # Whether the next plain pass may be the rest of an epoch.
        self.is_resume_pending = False

    def save_state(self):
        return json.loads(json.dumps(self.dataset.state_dict()))

    def restart_process(self):
        state = self.save_state()
        self.start_process()
        self.dataset.load_state_dict(state)
        self.is_resume_pending = True

    def set_epoch(self):
        self.training, self.is_resume_pending = None, False
        self.epoch, self.step = self.epoch + self.random.randint(1, 5), 0
        self.dataset.set_epoch(self.epoch)

    def train_steps(self):
        if self.training is None:
            self.training, self.is_resume_pending = self.start_training(), False
        count = self.random.randint(2, 5)
        minibatches = list(itertools.islice(self.training, count))
        assert minibatches == list_steps(self.epoch, self.step)[:count]
        self.step += len(minibatches)
        if len(minibatches) < count:
            self.training, self.step = None, 0
            self.epoch += self.epoch_increment
            self.has_repeated_epoch = not self.epoch_increment

    def evaluate_steps(self, count):
        minibatches = list(itertools.islice(self.dataset, count))
        if not self.is_resume_pending:
            assert minibatches == list_steps(self.epoch)[:count]

    def read_sample(self):
        self.evaluate_steps(1)

    def evaluate_part(self):
        self.evaluate_steps(self.random.randint(2, STEP_COUNT))

    def evaluate_epoch(self):
        self.evaluate_steps(None)

    def advance_open_evaluation(self):
        self.evaluation = self.evaluation or iter(self.dataset)
        for _ in range(self.random.randint(1, 3)):
            if next(self.evaluation, None) is None:
                self.evaluation = iter(self.dataset)

    def list_evaluations(self):
        return [self.read_sample, self.evaluate_part, self.evaluate_epoch]

    def require_exact_resume(self):
        resumed = type(self)(self.view, 0)
        resumed.dataset.load_state_dict(self.save_state())
        assert list(resumed.start_training()) == list_steps(self.epoch, self.step)


class IterateEpochJob(Job):
    """It trains with `iterate_epoch`, and evaluates at any time."""

    epoch_increment = 1

    def start_training(self):
        return self.dataset.iterate_epoch()

    def break_training(self):
        self.training = None

    def evaluate_with_workers(self):
        minibatches = list(DataLoader(self.dataset, None, num_workers=2))
        assert self.is_resume_pending or minibatches == list_steps(self.epoch)

    def list_operations(self):
        operations = [self.break_training, self.advance_open_evaluation]
        if self.random.random() < 0.01:
            operations.append(self.evaluate_with_workers)
        return operations + self.list_evaluations()


class PlainLoopJob(Job):
    """It trains with plain loops, and evaluates inside them."""

    epoch_increment = 0

    def start_training(self):
        return iter(self.dataset)

    def break_and_restart(self):
        self.training = None
        self.restart_process()

    def evaluate_and_train(self):
        self.advance_open_evaluation()
        self.train_steps()

    def evaluate_and_break(self):
        self.advance_open_evaluation()
        self.break_and_restart()

    def list_operations(self):
        if self.training is None:
            return [self.break_and_restart]
        operations = [self.evaluate_and_train, self.evaluate_and_break]
        return [self.break_and_restart, *operations, *self.list_evaluations()]


@pytest.mark.filterwarnings("ignore:set_epoch")
@pytest.mark.parametrize("job_type", [IterateEpochJob, PlainLoopJob])
def test_position_is_right_or_refused(version, job_type):
    view = version.open_view("labs", max_batch_count=1)
    outcomes = collections.Counter()
    for seed in range(150):
        job, history = job_type(view, seed), []
        for _ in range(40):
            common = [*[job.train_steps] * 4, job.restart_process, job.set_epoch]
            operation = job.random.choice(common + job.list_operations())
            history.append(operation.__name__)
            try:
                operation()
                job.require_exact_resume()
                outcomes["right"] += 1
            except PositionError:
                is_ambiguous = job.has_repeated_epoch or job.step == STEP_COUNT
                assert is_ambiguous or "evaluat" in "".join(history), history
                outcomes["refused"] += 1
                job.training, job.evaluation, job.is_resume_pending = None, None, True
                job.dataset.step = job.step
                history.clear()
            except AssertionError as error:
                error.add_note(f"seed {seed}, operations {history}")
                raise
    assert outcomes["right"] > 2 * outcomes["refused"] > 0


def restart_step_job(dataset):
    resumed = StepDataset(dataset.view)
    resumed.load_state_dict(json.loads(json.dumps(dataset.state_dict())))
    return resumed


@pytest.mark.filterwarnings("error:set_epoch")
@pytest.mark.parametrize("worker_count", [0, 2])
def test_checkpoint_after_a_plain_epoch_does_not_repeat_it(view, worker_count):
    dataset = StepDataset(view)
    dataset.set_epoch(1)
    list(dataset)
    dataset = restart_step_job(restart_step_job(dataset))
    loader = DataLoader(dataset, None, num_workers=worker_count)
    assert next(iter(loader)) == [1, 0]
    for epoch, expected in [(1, []), (2, list_steps(2))]:
        dataset.set_epoch(epoch)
        if epoch == 1:
            again = restart_step_job(dataset)
            again.set_epoch(1)
            assert list(again) == []
        assert list(loader) == expected


def test_pass_after_a_finished_epoch_requires_set_epoch(view):
    dataset = StepDataset(view)
    dataset.set_epoch(1)
    list(dataset)
    with pytest.raises(PositionError, match="has read all of epoch 1"):
        list(restart_step_job(dataset))
    # To iterate_epoch, a whole plain pass is an evaluation.
    resumed = restart_step_job(dataset)
    resumed.set_epoch(1)
    assert list(resumed.iterate_epoch()) == list_steps(1)


def test_sample_after_a_checkpoint_at_the_last_step_keeps_the_resume(view):
    dataset = StepDataset(view)
    dataset.step = STEP_COUNT
    dataset = restart_step_job(dataset)
    with pytest.raises(StopIteration, match="no minibatch of epoch 0 remains"):
        next(iter(dataset))
    dataset.set_epoch(0)
    assert list(dataset) == []


@pytest.mark.parametrize("is_wrapped", [False, True])
@pytest.mark.parametrize("worker_count", [0, 2])
def test_stateful_checkpoint_before_set_epoch(view, worker_count, is_wrapped):
    dataset = StepDataset(view)
    source = DelegatingDataset(dataset) if is_wrapped else dataset
    loader = StatefulDataLoader(source, None, num_workers=worker_count)
    # This starts the next pass, and its workers read ahead.
    loader.state_dict()
    dataset.set_epoch(3)
    try:
        assert list(loader) == list_steps(3)
    except PositionError as error:
        assert worker_count and "before the loader's state_dict" in str(error)


class GatedDataset(DelegatingDataset):
    """Starts its pass only once `gate` is set."""

    def __init__(self, dataset):
        super().__init__(dataset)
        self.gate = torch.multiprocessing.Event()

    def __iter__(self):
        self.gate.wait()
        yield from self.dataset


def test_worker_that_starts_its_pass_after_set_epoch_refuses_the_old_epoch(view):
    source = GatedDataset(StepDataset(view))
    loader = StatefulDataLoader(source, None, num_workers=2)
    loader.state_dict()
    source.dataset.set_epoch(3)
    source.gate.set()
    with pytest.raises(PositionError, match="before the loader's state_dict"):
        list(loader)
