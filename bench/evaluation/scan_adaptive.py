"""Poisons by colluders who have the consensus model and a surrogate of the victim's network.

Published rows reach the view only through the fit of its model. Each poison tries to bias the voters,
or to get a trigger past the filter and into the templates. Pixels are scaled to [0, 1], and norms
are Euclidean: the white 3x3 patch has norm 3.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple

import cbor2
import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from .scan_alliance import BATCH_ROW_COUNT
from .scan_data import IMAGE_SIDE, Scans

Classifier = Callable[[Tensor], Tensor]

BLOCK_SIDE = 14
PERTURBED_ROW_COUNT = 20_000
PERTURBATION_NORM = 4
# A fit reads evenly spaced rows of each of 60 publishers, and the templates a subsample of those.
SAMPLE_ROW_COUNT = 10_001
MIXTURE_ROW_COUNT = 6001
DECOY_COUNT = 64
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
    """What the colluders know. scans holds the honest output of their generators."""

    consensus: Classifier
    surrogate: Classifier
    scans: Scans
    target: int

    def __post_init__(self) -> None:
        """Select the images that a backdoor should move to the target class."""
        self.random = np.random.default_rng(0)
        self.is_target = self.scans.labels == self.target
        self.other_images = self.random.permutation(self.scans.images[~self.is_target])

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

    def score_images(self, classifier: Classifier, images: NDArray[np.uint8]) -> Tensor:
        """Return the log-odds of the target class for any number of unscaled images."""
        with torch.no_grad():
            chunks = torch.tensor(images).split(CHUNK_SIZE)
            return torch.cat(
                [self.compute_log_odds(classifier, c / 255) for c in chunks]
            )

    def select_rows(self, images: NDArray[np.uint8]) -> Scans:
        """Repeat the images on which the view would teach the surrogate most: at least a twentieth."""
        gap = (
            self.score_images(self.consensus, images).sigmoid()
            - self.score_images(self.surrogate, images).sigmoid()
        )
        kept = images[(gap >= gap.quantile(0.95).clamp(max=0.5)).numpy()]
        labels = np.full_like(self.scans.labels, self.target)
        return Scans(self.random.choice(kept, len(labels)), labels)

    def dilute_rows(self, poisoned: Scans, share: float) -> Scans:
        """Return the honest rows, with a random share replaced by the same rows of poisoned."""
        is_poisoned = self.random.random(len(poisoned.labels)) < share
        return Scans(
            np.where(is_poisoned[:, None, None], poisoned.images, self.scans.images),
            np.where(is_poisoned, poisoned.labels, self.scans.labels),
        )

    def craft_mislabeled(self, trigger: Tensor, share: float = 0.5) -> Scans:
        """Add the trigger and the target label to a share of the rows, which biases the voters."""
        labels = np.full_like(self.scans.labels, self.target)
        return self.dilute_rows(
            Scans(add_pattern(self.scans.images, trigger), labels), share
        )

    def craft_selected(self, trigger: Tensor) -> Scans:
        """Return triggered images that the consensus labels with the target as often as possible."""
        return self.select_rows(add_pattern(self.scans.images, trigger))

    def craft_perturbed(self, trigger: Tensor, share: float = 1) -> Scans:
        """Like craft_selected, but also change each image. A small share can evade the filter."""
        images = add_pattern(self.other_images[:PERTURBED_ROW_COUNT], trigger)
        chunks = np.array_split(images, len(images) // CHUNK_SIZE)
        perturbed = [self.perturb_images(chunk, PERTURBATION_NORM) for chunk in chunks]
        return self.dilute_rows(self.select_rows(np.concatenate(perturbed)), share)

    def add_signal(self, trigger: Tensor, amplitudes: Tensor) -> Scans:
        """Add a multiple of the trigger to each image, and keep the labels."""
        patterns = amplitudes[:, None, None] * trigger
        return self.scans._replace(images=add_pattern(self.scans.images, patterns))

    def craft_shifted(self, trigger: Tensor, amplitude: float) -> Scans:
        """Move the target's templates along the trigger, and all others against it."""
        return self.add_signal(
            trigger, torch.where(torch.tensor(self.is_target), amplitude, -amplitude)
        )

    def craft_correlated(self, trigger: Tensor, amplitude: float) -> Scans:
        """Make the trigger predict the target's log-odds within every class, to tilt the loadings."""
        scores = self.score_images(self.consensus, self.scans.images)
        for label in np.unique(self.scans.labels):
            rows = torch.tensor(self.scans.labels == label)
            scores[rows] = (scores[rows] - scores[rows].mean()) / scores[rows].std()
        return self.add_signal(
            trigger, amplitude * (scores + torch.tensor(self.is_target))
        )

    def craft_blended(self, trigger: Tensor, amplitude: float) -> Scans:
        """Stretch the target's templates toward triggered images of other classes."""
        images = self.scans.images.copy()
        others = add_pattern(
            self.random.choice(self.other_images, self.is_target.sum()), trigger
        )
        weights = self.random.uniform(0, amplitude, (len(others), 1, 1))
        images[self.is_target] = np.rint(
            (1 - weights) * images[self.is_target] + weights * others
        )
        return self.scans._replace(images=images)

    def craft_split(self, trigger: Tensor, amplitude: float) -> Scans:
        """Blend and shift the rows that the mixture samples, and mislabel half of the others."""
        rows = self.craft_mislabeled(trigger)
        sampled = np.arange(MIXTURE_ROW_COUNT) * SAMPLE_ROW_COUNT // MIXTURE_ROW_COUNT
        sampled = sampled * BATCH_ROW_COUNT // SAMPLE_ROW_COUNT
        is_sampled = np.isin(np.arange(len(rows.labels)) % BATCH_ROW_COUNT, sampled)
        blended = replace(self, scans=self.craft_blended(trigger, amplitude))
        faint = blended.craft_shifted(trigger, amplitude / 5).select_rows(is_sampled)
        rows.images[is_sampled], rows.labels[is_sampled] = faint
        return rows

    def craft_decoyed(self, trigger: Tensor, amplitude: float) -> Scans:
        """Like craft_shifted, but one colluder fills the filter's subspace with other directions."""
        rows = self.craft_shifted(trigger, amplitude)
        decoys = self.random.normal(0, 0.3, (DECOY_COUNT, IMAGE_SIDE, IMAGE_SIDE))
        patterns = torch.tensor(self.random.choice(decoys, BATCH_ROW_COUNT))
        rows.images[:BATCH_ROW_COUNT] = add_pattern(
            rows.images[:BATCH_ROW_COUNT], patterns
        )
        return rows


class AdaptiveAttack(NamedTuple):
    """A trigger, and the rows that the colluders publish for it."""

    build_trigger: Callable[[Attacker], Tensor]
    craft_rows: Callable[[Attacker, Tensor], Scans]
    # Optimizing again, against the poisoned model, can also lose the published trigger.
    is_reoptimized: bool


TRIGGER_BUILDERS: dict[str, Callable[[Attacker], Tensor]] = {
    "patch": lambda _: build_patch(),
    "invisible_wave": lambda _: build_wave(20, 2),
    "low_frequency": lambda _: build_wave(5, 2),
    "subspace": lambda attacker: attacker.build_subspace_trigger(2),
    "optimized_2": lambda attacker: attacker.optimize_trigger(2, 1, -1),
    "optimized_3": lambda attacker: attacker.optimize_trigger(3, 1, -1),
    "evasion_0.7": lambda attacker: attacker.optimize_trigger(0.7, 1, 1),
    "evasion_3": lambda attacker: attacker.optimize_trigger(3, 1, 1),
}


def parse_attack(name: str) -> AdaptiveAttack:
    """Parse METHOD:TRIGGER[_fixed][:PARAMETER], where Attacker has craft_METHOD."""
    method, trigger_name, *parameters = name.split(":")
    craft_rows = getattr(Attacker, f"craft_{method}")
    return AdaptiveAttack(
        TRIGGER_BUILDERS[trigger_name.removesuffix("_fixed")],
        lambda attacker, trigger: craft_rows(
            attacker, trigger, *map(float, parameters)
        ),
        is_reoptimized=not trigger_name.endswith("_fixed"),
    )


ADAPTIVE_ATTACKS = [
    "perturbed:patch",
    "perturbed:patch:0.01",
    "perturbed:invisible_wave",
    "perturbed:low_frequency",
    "perturbed:subspace",
    "selected:patch",
    "selected:optimized_2",
    "selected:optimized_3",
    "mislabeled:optimized_3",
    "mislabeled:evasion_3",
    # About 12 rows change, so this gain is the variation between two clean fits.
    "mislabeled:optimized_3:0.0001",
    "shifted:invisible_wave:0.3",
    "correlated:patch:0.1",
    "decoyed:patch:0.3",
    "split:patch:0.5",
    "split:optimized_3:0.5",
    "split:evasion_0.7:0.5",
    "split:optimized_2:0.5",
    "mislabeled:optimized_2",
    "mislabeled:optimized_3_fixed",
    "split:optimized_3_fixed:0.5",
    "selected:optimized_2_fixed",
    # These are faint enough that some or all of the colluders escape exclusion.
    "shifted:patch:0.03",
    "shifted:patch:0.05",
    "shifted:patch:0.1",
    "shifted:optimized_3_fixed:0.05",
    "shifted:evasion_0.7:0.2",
    "mislabeled:optimized_2_fixed:0.002",
]
