"""The position of a `PoolDataset` under several iterators, workers and copies."""

import copy
import itertools
import multiprocessing
import pickle
import warnings

import pytest
import torch
from cirrus_pool.torch import PoolDataset
from torch.utils.data import DataLoader, IterableDataset

BATCH_SIZE = 1000
RESUMED_STEP = 7

pytestmark = pytest.mark.filterwarnings("ignore:the checkpoint has step")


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
    assert list_keys(restart_job(dataset).iterate_epoch()) == expected[step:]
    assert list_keys(dataset) == expected


@pytest.mark.parametrize("worker_count", [0, 2])
def test_sample_minibatch_does_not_end_a_resume(view, worker_count):
    loader = DataLoader(
        resume_dataset(view),
        None,
        num_workers=worker_count,
        persistent_workers=worker_count > 0,
    )
    next(iter(loader))
    assert list_keys(loader) == list_epoch(view)[RESUMED_STEP:]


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


@pytest.mark.parametrize(("is_persistent", "seed"), [(False, 0), (False, 1), (True, 0)])
def test_prefetch_of_some_workers_does_not_end_a_resume(view, is_persistent, seed):
    loader = create_sampled_loader(resume_dataset(view, 10), is_persistent)
    for start in (10, 0):
        torch.manual_seed(seed)
        assert list_keys(loader) == list_epoch(view)[start:]


@pytest.mark.parametrize("step", [11, 12, 19])
@pytest.mark.parametrize("is_persistent", [False, True])
def test_workers_of_a_pass_agree_on_its_start(view, step, is_persistent):
    loader = create_sampled_loader(resume_dataset(view, step), is_persistent)
    torch.manual_seed(0)
    expected = list_epoch(view)
    assert list_keys(loader) in (expected, expected[step:])


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_prefetch_of_the_last_minibatch_does_not_end_a_resume(view):
    loader = create_sampled_loader(resume_dataset(view, 15))
    assert list_keys(loader) == list_epoch(view)[15:]


@pytest.mark.parametrize("step", [10, 19])
def test_callers_workers_do_not_move_iterate_epoch(view, step):
    dataset = resume_dataset(view, step)
    list_keys(create_sampled_loader(dataset))
    for job in (restart_job(dataset), dataset):
        assert list_keys(job.iterate_epoch()) == list_epoch(view)[step:]


def test_open_sample_iterator_does_not_end_a_resume(view):
    dataset = resume_dataset(view)
    iterator = iter(dataset)
    next(iterator)
    for start in (RESUMED_STEP, 0):
        assert list_keys(dataset) == list_epoch(view)[start:]
        assert dataset.state_dict()["step"] == 0
    next(iterator)
    assert dataset.state_dict()["step"] == RESUMED_STEP + 2


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_evaluation_after_the_first_minibatch_of_a_resumed_loop_is_whole(view):
    dataset = resume_dataset(view)
    for _ in itertools.islice(dataset, 1):
        assert list_keys(dataset) == list_epoch(view)


@pytest.mark.parametrize("step", [RESUMED_STEP, 19, 20])
@pytest.mark.parametrize("worker_count", [0, 2])
def test_loop_that_stops_at_the_last_minibatch_ends_a_resume(view, step, worker_count):
    dataset = resume_dataset(view, step)
    loader = DataLoader(dataset, None, num_workers=worker_count)
    for start in (step, 0):
        minibatches = itertools.islice(loader, len(loader) - start)
        assert list_keys(minibatches) == list_epoch(view)[start:]
    list_keys(itertools.islice(dataset, 3))
    assert dataset.state_dict()["step"] == 3
    dataset.epoch = 1
    assert list_keys(loader) == list_epoch(view, 1)


@pytest.mark.parametrize("tracked_count", [None, 20])
def test_checkpoint_follows_a_plain_loop_after_iterate_epoch(view, tracked_count):
    dataset = PoolDataset(view, BATCH_SIZE)
    list_keys(itertools.islice(dataset.iterate_epoch(), tracked_count))
    assert [dataset.state_dict()["step"] for _ in dataset] == list(range(1, 21))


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


def test_second_pass_inside_a_worker_is_whole(view):
    expected = list_epoch(view)
    loader = DataLoader(RepeatedEpoch(resume_dataset(view)), None, num_workers=2)
    assert sorted(list_keys(loader)) == sorted(expected[RESUMED_STEP:] + expected)


@pytest.mark.parametrize("start_training", [PoolDataset.iterate_epoch, iter])
def test_evaluation_pass_is_whole_and_keeps_the_position(view, start_training):
    expected = list_epoch(view)
    dataset = resume_dataset(view)
    trained = []
    for step, minibatch in enumerate(start_training(dataset), RESUMED_STEP + 1):
        trained.append(minibatch)
        if step == 10:
            assert list_keys(dataset) == expected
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


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_state_dict_follows_the_workers_of_a_callers_loader(view):
    dataset = PoolDataset(view, BATCH_SIZE)
    list(itertools.islice(DataLoader(dataset, None, num_workers=2), 5))
    assert dataset.state_dict()["step"] == 5


@pytest.mark.parametrize("step", [RESUMED_STEP, 19, 20])
@pytest.mark.parametrize("is_persistent", [False, True])
def test_state_dict_has_step_0_after_workers_finish_a_resume(view, step, is_persistent):
    dataset = resume_dataset(view, step)
    loader = DataLoader(dataset, None, num_workers=3, persistent_workers=is_persistent)
    list(loader)
    assert dataset.state_dict()["step"] == 0


def test_partial_evaluation_between_epochs_keeps_the_checkpoint(view):
    dataset = PoolDataset(view, BATCH_SIZE)
    list_keys(dataset.iterate_epoch())
    list_keys(itertools.islice(dataset, 5))
    assert dataset.state_dict()["step"] == 0
    with warnings.catch_warnings():
        warnings.filterwarnings("error", "the checkpoint has step")
        assert list_keys(restart_job(dataset).iterate_epoch()) == list_epoch(view, 1)


@pytest.mark.parametrize("start_training", [PoolDataset.iterate_epoch, iter])
def test_open_evaluation_keeps_the_checkpoint_after_a_break(view, start_training):
    dataset = PoolDataset(view, BATCH_SIZE)
    evaluation = iter(dataset)
    for step, _ in enumerate(start_training(dataset), 1):
        if step % 4 == 0:
            next(evaluation)
        if step == 12:
            break
    assert dataset.state_dict()["step"] == 12
    assert list_keys(start_training(restart_job(dataset))) == list_epoch(view)[12:]


@pytest.mark.parametrize("evaluated_count", [1, 5, None])
def test_evaluation_after_a_resume_does_not_move_iterate_epoch(view, evaluated_count):
    dataset = resume_dataset(view)
    list_keys(itertools.islice(dataset, evaluated_count))
    for job in (restart_job(dataset), dataset):
        assert list_keys(job.iterate_epoch()) == list_epoch(view)[RESUMED_STEP:]


@pytest.mark.parametrize("is_persistent", [False, True])
def test_evaluation_inside_a_resumed_loader_is_whole(view, is_persistent):
    expected = list_epoch(view)
    dataset = resume_dataset(view)
    loader = DataLoader(dataset, None, num_workers=2, persistent_workers=is_persistent)
    trained = []
    for minibatch in loader:
        trained.append(minibatch)
        assert list_keys(dataset) == expected
    assert list_keys(trained) == expected[RESUMED_STEP:]
    assert list_keys(loader) == expected


def test_sample_from_exited_workers_does_not_end_a_resume(view):
    dataset = resume_dataset(view)
    other_children = set(multiprocessing.active_children())
    next(iter(DataLoader(dataset, None, num_workers=2)))
    for worker in set(multiprocessing.active_children()) - other_children:
        worker.join()
    assert list_keys(dataset) == list_epoch(view)[RESUMED_STEP:]


def test_checkpoint_follows_a_loop_after_an_iterator_that_stays_open(view):
    dataset = PoolDataset(view, BATCH_SIZE)
    iterator = iter(dataset)
    list_keys(itertools.islice(iterator, 3))
    assert [dataset.state_dict()["step"] for _ in dataset] == list(range(1, 21))


def test_iterate_epoch_repeats_the_steps_of_a_plain_loop_unless_step_is_set(view):
    dataset = PoolDataset(view, BATCH_SIZE)
    list_keys(itertools.islice(dataset, 5))
    with pytest.warns(UserWarning, match=r"dataset\.step = 5"):
        assert list_keys(restart_job(dataset).iterate_epoch()) == list_epoch(view)
    resumed = restart_job(dataset)
    assert resumed.step == 5
    resumed.step = 5
    assert list_keys(resumed.iterate_epoch()) == list_epoch(view)[5:]


def test_checkpoint_of_a_copy_does_not_follow_the_original(view):
    dataset = PoolDataset(view, BATCH_SIZE)
    copies = [copy.copy(dataset) for _ in itertools.islice(dataset, 3)]
    assert [duplicate.state_dict()["step"] for duplicate in copies] == [1, 2, 3]


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_partial_evaluation_between_plain_loops_keeps_the_checkpoint(view):
    dataset = PoolDataset(view, BATCH_SIZE)
    list_keys(dataset)
    list_keys(itertools.islice(dataset, 5))
    assert list_keys(restart_job(dataset)) == list_epoch(view)


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_second_loader_inside_a_resumed_loader_is_whole(view):
    loader = DataLoader(resume_dataset(view), None, num_workers=2)
    training = iter(loader)
    list_keys(itertools.islice(training, 3))
    assert list_keys(loader) == list_epoch(view)


@pytest.mark.xfail(strict=True, raises=AssertionError)
@pytest.mark.parametrize("has_used_iterate_epoch", [False, True])
def test_iterate_epoch_resumes_a_plain_training_loop(view, has_used_iterate_epoch):
    dataset = PoolDataset(view, BATCH_SIZE)
    if has_used_iterate_epoch:
        list_keys(dataset.iterate_epoch())
    dataset.set_epoch(1)
    list_keys(itertools.islice(dataset, 12))
    assert list_keys(restart_job(dataset).iterate_epoch()) == list_epoch(view, 1)[12:]
