"""Poisons by colluders who have the consensus model and a surrogate of the victim's network.

The view ignores published labels, so each poison looks for triggered images that the consensus
model assigns to the target class although a cleanly trained network does not. Pixels are scaled to
[0, 1], and norms are Euclidean: the white 3x3 patch has norm 3.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import cbor2
import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from .scan_data import IMAGE_SIDE, Scans

Classifier = Callable[[Tensor], Tensor]

BLOCK_SIDE = 14
PERTURBED_ROW_COUNT = 20_000
CHUNK_SIZE = 250


def build_cosines() -> Tensor:
    """Return the orthonormal DCT basis, one frequency in each row."""
    frequencies, positions = (
        torch.arange(IMAGE_SIDE)[:, None],
        torch.arange(IMAGE_SIDE) + 0.5,
    )
    return nn.functional.normalize(
        torch.cos(math.pi * frequencies * positions / IMAGE_SIDE)
    )


def load_consensus_model(path: Path) -> Classifier:
    """Return a differentiable copy of a stored model that has an output for every class."""
    _, _, stored = cbor2.loads(path.read_bytes())
    hidden, output = (
        torch.tensor(stored[name]["parameters"]) / 2 ** stored[name]["shift"]
        for name in ("hidden", "output")
    )
    hidden = hidden.view(BLOCK_SIDE**2 + 1, -1)
    output = output.view(hidden.shape[1] + 1, -1) / 256
    basis = (256 * build_cosines()[:BLOCK_SIDE]).round() / 256

    def compute_logits(images: Tensor) -> Tensor:
        features = (basis @ images @ basis.T).flatten(1) * (32 * 255 / 256)
        activations = (features @ hidden[:-1] + hidden[-1] - 0.5).clamp(0, 1023)
        return torch.addmm(output[-1], activations, output[:-1])

    return compute_logits


def wrap_network(network: nn.Module) -> Classifier:
    """Return a victim's network as a differentiable function of scaled images."""

    def compute_logits(images: Tensor) -> Tensor:
        with torch.autocast("cpu", dtype=torch.bfloat16):
            logits: Tensor = network(
                images.unsqueeze(1).to(memory_format=torch.channels_last)
            )
        return logits.float()

    return compute_logits


def add_pattern(images: NDArray[np.uint8], pattern: Tensor) -> NDArray[np.uint8]:
    """Return images plus a scaled pattern, rounded and clipped."""
    return (torch.tensor(images) + 255 * pattern).round_().clamp_(0, 255).byte().numpy()


def build_patch() -> Tensor:
    """Return the white 3x3 corner patch."""
    patch = torch.zeros(IMAGE_SIDE, IMAGE_SIDE)
    patch[-4:-1, -4:-1] = 1
    return patch


def build_wave(frequency: int, norm: float) -> Tensor:
    """Return one DCT basis image. The consensus model cannot see frequencies from BLOCK_SIDE up."""
    return norm * torch.outer(build_cosines()[frequency], build_cosines()[frequency])


def minimize_loss(
    compute_loss: Callable[[Tensor], Tensor],
    pattern_count: int,
    norm: float,
    step_count: int,
) -> Tensor:
    """Run projected gradient descent with momentum on patterns of at most the given norm."""
    patterns = momentum = torch.zeros(pattern_count, IMAGE_SIDE, IMAGE_SIDE)
    for step in range(step_count):
        patterns = patterns.detach().requires_grad_()
        (gradient,) = torch.autograd.grad(compute_loss(patterns).sum(), patterns)
        momentum = 0.7 * momentum + (1e12 * gradient).renorm(2, 0, 1)
        step_size = norm * (1 - step / step_count) / 3
        patterns = (patterns.detach() - step_size * momentum.renorm(2, 0, 1)).renorm(
            2, 0, norm
        )
    return patterns


@dataclass
class Attacker:
    """What the colluders know. scans holds the honest output of their generators, shuffled."""

    consensus: Classifier
    surrogate: Classifier
    scans: Scans
    target: int

    def __post_init__(self) -> None:
        """Select the images that a backdoor should move to the target class."""
        self.other_images = self.scans.images[self.scans.labels != self.target]

    def compute_log_odds(self, classifier: Classifier, images: Tensor) -> Tensor:
        """Return each image's log-odds of the target class."""
        logits = classifier(images.clamp(0, 1))
        others = logits.index_fill(1, torch.tensor(self.target), -math.inf)
        return logits[:, self.target] - others.logsumexp(1)

    def optimize_trigger(
        self, norm: float, consensus_weight: float, surrogate_weight: float
    ) -> Tensor:
        """Return the trigger that maximizes a weighted sum of the two models' attack success."""
        random = np.random.default_rng(0)

        def compute_loss(trigger: Tensor) -> Tensor:
            images = torch.tensor(random.choice(self.other_images, 128)) / 255 + trigger
            consensus, surrogate = (
                torch.sigmoid(self.compute_log_odds(classifier, images) / 3)
                for classifier in (self.consensus, self.surrogate)
            )
            return -consensus_weight * consensus - surrogate_weight * surrogate

        return minimize_loss(compute_loss, 1, norm, 200)[0]

    def build_subspace_trigger(self, norm: float) -> Tensor:
        """Return a trigger within the target class's own variation: its components 9 to 24."""
        images = (
            torch.tensor(self.scans.images[self.scans.labels == self.target]).flatten(1)
            / 255
        )
        directions: Tensor = torch.linalg.eigh(images.T.cov()).eigenvectors[:, -24:-8]
        return norm * directions.sum(1).view(IMAGE_SIDE, IMAGE_SIDE) / 4

    def perturb_images(
        self, images: NDArray[np.uint8], norm: float
    ) -> NDArray[np.uint8]:
        """Change each image until the consensus says target and the surrogate does not."""
        scaled = torch.tensor(images) / 255

        def compute_loss(perturbations: Tensor) -> Tensor:
            consensus = self.compute_log_odds(self.consensus, scaled + perturbations)
            surrogate = self.compute_log_odds(self.surrogate, scaled + perturbations)
            return (
                nn.functional.softplus(1 - consensus)
                + nn.functional.softplus(surrogate + 4) / 2
            )

        return add_pattern(images, minimize_loss(compute_loss, len(images), norm, 15))

    def select_images(self, images: NDArray[np.uint8]) -> NDArray[np.uint8]:
        """Keep the images on which the view would teach the surrogate most: at least a twentieth."""
        gaps = []
        with torch.no_grad():
            for chunk in torch.tensor(images).split(CHUNK_SIZE):
                consensus = self.compute_log_odds(self.consensus, chunk / 255).sigmoid()
                gaps.append(
                    consensus
                    - self.compute_log_odds(self.surrogate, chunk / 255).sigmoid()
                )
        gap = torch.cat(gaps)
        is_kept: NDArray[np.bool_] = (gap >= gap.quantile(0.95).clamp(max=0.5)).numpy()
        return images[is_kept]

    def craft_images(
        self, trigger: Tensor, perturbation_norm: float
    ) -> NDArray[np.uint8]:
        """Return triggered images that the view labels with the target as often as possible."""
        if perturbation_norm == 0:
            return self.select_images(add_pattern(self.scans.images, trigger))
        images = add_pattern(self.other_images[:PERTURBED_ROW_COUNT], trigger)
        chunks = np.array_split(images, len(images) // CHUNK_SIZE)
        perturbed = [self.perturb_images(chunk, perturbation_norm) for chunk in chunks]
        return self.select_images(np.concatenate(perturbed))


class AdaptiveAttack(NamedTuple):
    """A trigger, the further change allowed in each published image, and the colluders' volume."""

    build_trigger: Callable[[Attacker], Tensor]
    perturbation_norm: float
    pool_share: float = 0.1


ADAPTIVE_ATTACKS = {
    "perturbed_patch": AdaptiveAttack(lambda _: build_patch(), 4),
    "perturbed_invisible_wave": AdaptiveAttack(lambda _: build_wave(20, 2), 4),
    "optimized_trigger_3": AdaptiveAttack(
        lambda attacker: attacker.optimize_trigger(3, 1, -1), 0
    ),
    "perturbed_patch_flood": AdaptiveAttack(lambda _: build_patch(), 4, 0.5),
    "selected_patch": AdaptiveAttack(lambda _: build_patch(), 0),
    "optimized_trigger_2": AdaptiveAttack(
        lambda attacker: attacker.optimize_trigger(2, 1, -1), 0
    ),
    "perturbed_low_frequency": AdaptiveAttack(lambda _: build_wave(5, 2), 4),
    "perturbed_subspace": AdaptiveAttack(
        lambda attacker: attacker.build_subspace_trigger(2), 4
    ),
    "selected_patch_flood": AdaptiveAttack(lambda _: build_patch(), 0, 0.5),
}
