"""The classifiers by which synthetic scans are judged."""

from collections.abc import Callable

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

from .scan_data import Scans

MINIBATCH_SIZE = 128


def build_small_network(class_count: int) -> nn.Module:
    """Return two strided convolutions and two dense layers."""
    return nn.Sequential(
        nn.Conv2d(1, 16, 5, stride=2, padding=2),
        nn.ReLU(),
        nn.Conv2d(16, 32, 3, stride=2, padding=1),
        nn.ReLU(),
        nn.Flatten(),
        nn.Linear(32 * 7 * 7, 128),
        nn.ReLU(),
        nn.Linear(128, class_count),
    )


def build_deep_network(class_count: int) -> nn.Module:
    """Return five batch-normalized convolutions and a dense layer."""
    layers: list[nn.Module] = []
    input_channels = 1
    for channels, stride in [(16, 1), (32, 2), (32, 1), (64, 2), (64, 1)]:
        convolution = nn.Conv2d(
            input_channels, channels, 3, stride=stride, padding=1, bias=False
        )
        layers += [convolution, nn.BatchNorm2d(channels), nn.ReLU()]
        input_channels = channels
    return nn.Sequential(
        *layers, nn.Flatten(), nn.Linear(input_channels * 7 * 7, class_count)
    )


def build_dense_network(class_count: int) -> nn.Module:
    """Return a multilayer perceptron with two hidden layers."""
    hidden_layers = [nn.Linear(28 * 28, 256), nn.ReLU(), nn.Linear(256, 128), nn.ReLU()]
    return nn.Sequential(nn.Flatten(), *hidden_layers, nn.Linear(128, class_count))


class Centering(nn.Module):
    """Gives the pixels of radiographs a mean near 0."""

    def forward(self, pixels: torch.Tensor) -> torch.Tensor:
        """Take pixels from 0 to 1."""
        return (255 * pixels - 110) / 128


NETWORK_BUILDERS: dict[str, Callable[[int], nn.Module]] = {
    "centered_dense": lambda n: nn.Sequential(Centering(), build_dense_network(n)),
    "centered_small": lambda n: nn.Sequential(Centering(), build_small_network(n)),
    "dense": build_dense_network,
    "small": build_small_network,
    "deep": build_deep_network,
}


def compute_logits(network: nn.Module, images: NDArray[np.uint8]) -> torch.Tensor:
    """Run the network in bfloat16 on pixels scaled to [0, 1]."""
    inputs = torch.tensor(images).unsqueeze(1) / 255
    with torch.autocast("cpu", dtype=torch.bfloat16):
        logits: torch.Tensor = network(inputs.to(memory_format=torch.channels_last))
    return logits.float()


def train_classifier(
    architecture: str,
    images: NDArray[np.uint8],
    targets: NDArray[np.int64] | NDArray[np.float32],
    class_count: int,
    seed: int = 0,
    step_count: int = 1500,
    learning_rate: float = 0.005,
) -> nn.Module:
    """Train with Adam and no augmentation. targets holds class indexes or probability rows."""
    torch.manual_seed(seed)
    random = np.random.default_rng(seed)
    network = NETWORK_BUILDERS[architecture](class_count)
    optimizer = torch.optim.Adam(network.parameters(), learning_rate, fused=True)
    schedule = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0, step_count)
    for _ in range(step_count):
        rows = random.integers(len(images), size=MINIBATCH_SIZE)
        logits = compute_logits(network, images[rows])
        optimizer.zero_grad()
        torch.autograd.backward(
            nn.functional.cross_entropy(logits, torch.tensor(targets[rows]))
        )
        optimizer.step()
        schedule.step()
    return network.eval()


def predict_labels(network: nn.Module, images: NDArray[np.uint8]) -> NDArray[np.int64]:
    """Return the most probable class of each image."""
    with torch.no_grad():
        chunks = np.array_split(images, 1 + len(images) // 500)
        return np.concatenate(
            [compute_logits(network, chunk).argmax(1) for chunk in chunks]
        )


def compute_accuracy(network: nn.Module, scans: Scans) -> float:
    """Return the percentage of scans that the network classifies correctly."""
    return float(100 * np.mean(predict_labels(network, scans.images) == scans.labels))
