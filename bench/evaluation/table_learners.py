"""Outside learners for a category, trained on hard or soft labels."""

from collections.abc import Callable
from dataclasses import dataclass

import lightgbm
import numpy as np
import torch

Predictor = Callable[[np.ndarray], np.ndarray]
"""Maps features to a score for each row and class, on the scale of log odds."""

MLP_BATCH_SIZE = 512
MLP_EPOCH_COUNT = 3
MLP_WIDTH = 128


@dataclass(frozen=True)
class TrainingSet:
    """Features, with NaN for missing cells, and rows of class probabilities."""

    features: np.ndarray
    targets: np.ndarray
    category_counts: dict[int, int]
    """The number of values of each category feature, by feature index."""


def train_lightgbm(data: TrainingSet, is_large: bool) -> Predictor:
    """Fit 100 trees of 31 leaves, or 300 of 127 if `is_large`, for each class."""
    parameters = {
        "objective": "cross_entropy",
        "num_leaves": 127 if is_large else 31,
        "min_data_in_leaf": 50,
        "num_threads": 1,
        "force_row_wise": True,
        "verbose": -1,
    }
    categories, is_binary = list(data.category_counts), data.targets.shape[1] == 2
    boosters = [
        lightgbm.train(
            parameters,
            lightgbm.Dataset(data.features, targets, categorical_feature=categories),
            300 if is_large else 100,
        )
        for targets in np.ascontiguousarray(data.targets.T[int(is_binary) :])
    ]

    def predict_scores(features: np.ndarray) -> np.ndarray:
        scores = np.array(
            [b.predict(features, raw_score=True, num_threads=1) for b in boosters]
        ).T
        return np.hstack([-scores, scores]) if is_binary else scores

    return predict_scores


class InputLayer(torch.nn.Module):
    """Standardizes numbers, flags missing ones and one-hot encodes categories."""

    def __init__(self, data: TrainingSet) -> None:
        super().__init__()
        self.categories = list(data.category_counts)
        feature_indexes = range(data.features.shape[1])
        self.numbers = [i for i in feature_indexes if i not in data.category_counts]
        sample = torch.from_numpy(data.features[::17, self.numbers])
        self.means = sample.nanmean(0).nan_to_num()
        self.scales = (sample - self.means).square().nanmean(0).nan_to_num().sqrt()
        sizes = torch.tensor([count + 1 for count in data.category_counts.values()])
        self.offsets = 2 * len(self.numbers) + sizes.cumsum(0) - sizes
        self.width = 2 * len(self.numbers) + int(sizes.sum())

    def forward(self, features: torch.Tensor) -> torch.Tensor:
        numbers = (features[:, self.numbers] - self.means) / (self.scales + 1e-6)
        inputs = torch.zeros(len(features), self.width)
        inputs[:, : 2 * len(self.numbers)] = torch.cat(
            [numbers.nan_to_num().clamp(-6, 6), numbers.isnan()], dim=1
        )
        codes = (features[:, self.categories] + 1).nan_to_num()
        return inputs.scatter_(1, (codes + self.offsets).long(), 1.0)


def train_mlp(data: TrainingSet, is_large: bool) -> Predictor:
    """Fit two hidden layers with Adam. `is_large` doubles the width of the first."""
    torch.manual_seed(0)
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    input_layer, width = InputLayer(data), MLP_WIDTH * (2 if is_large else 1)
    network = torch.nn.Sequential(
        input_layer,
        torch.nn.Linear(input_layer.width, width),
        torch.nn.ReLU(),
        torch.nn.Linear(width, MLP_WIDTH // 2),
        torch.nn.ReLU(),
        torch.nn.Linear(MLP_WIDTH // 2, data.targets.shape[1] - 1),
        torch.nn.ZeroPad1d((1, 0)),  # The first class has logit 0.
    )
    features, targets = torch.from_numpy(data.features), torch.from_numpy(data.targets)
    batches = [
        rows
        for _ in range(MLP_EPOCH_COUNT)
        for rows in torch.split(torch.randperm(len(targets)), MLP_BATCH_SIZE)
    ]
    optimizer = torch.optim.Adam(network.parameters(), fused=True)
    schedule = torch.optim.lr_scheduler.OneCycleLR(optimizer, 0.004, len(batches))
    compute_loss = torch.nn.CrossEntropyLoss()
    for rows in batches:
        optimizer.zero_grad()
        compute_loss(network(features[rows]), targets[rows]).backward()
        optimizer.step()
        schedule.step()
    network.requires_grad_(False)

    def predict_scores(rows: np.ndarray) -> np.ndarray:
        probabilities = network(torch.from_numpy(rows)).double().softmax(1)
        return probabilities.logit(eps=1e-12).numpy()

    return predict_scores


LEARNERS = {"lightgbm": train_lightgbm, "mlp": train_mlp}
