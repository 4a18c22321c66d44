"""Seeded sequences of training, evaluations and checkpoints, against a model that is one position."""

import itertools
import json
import random

import pytest
from cirrus_pool.torch import PoolDataset
from torch.utils.data import DataLoader

STEP_COUNT = 10
SEED_COUNT = 150
OPERATION_COUNT = 40


class StepDataset(PoolDataset):
    """Yields the epoch and step of each minibatch instead of its rows."""

    def _read_steps(self, epoch, steps):
        return ([epoch, step] for step in steps)


def list_steps(epoch, start=0):
    return [[epoch, step] for step in range(start, STEP_COUNT)]


class Job:
    """A training job. In the model, only training and `set_epoch` change `epoch` and `step`."""

    def __init__(self, view, seed):
        self.view, self.random = view, random.Random(seed)
        self.epoch = self.step = 0
        self.start_process()

    def start_process(self):
        self.dataset = StepDataset(self.view, -(-self.view.row_count // STEP_COUNT))
        self.training = self.evaluation = None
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
        self.epoch, self.step = self.random.randrange(5), 0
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
        if self.random.random() < 0.02:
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


@pytest.mark.filterwarnings("ignore:the checkpoint has step")
@pytest.mark.parametrize("job_type", [IterateEpochJob, PlainLoopJob])
def test_only_training_moves_the_position(version, job_type):
    view = version.open_view("labs", max_batch_count=1)
    for seed in range(SEED_COUNT):
        job, history = job_type(view, seed), []
        try:
            for _ in range(OPERATION_COUNT):
                common = [*[job.train_steps] * 4, job.restart_process, job.set_epoch]
                operation = job.random.choice(common + job.list_operations())
                history.append(operation.__name__)
                operation()
                job.require_exact_resume()
        except AssertionError as error:
            error.add_note(f"seed {seed}, operations {history}")
            raise
