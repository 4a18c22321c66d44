"""Gradients that colluders can compute from the published rows and the all-honest view."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from .scan_alliance import FEATURE_BASIS, View
from .scan_classifiers import train_classifier
from .scan_data import IMAGE_SIDE, Scans

Image = NDArray[np.float32]
MarginPredictor = Callable[[Tensor], tuple[Tensor, Tensor]]
"""Maps triggered images to the target's log odds after the all-honest view and after the poisoned one."""

# That of a white 3x3 patch on black.
TRIGGER_NORM = 768
LEARNING_RATE = 0.002
# Success changes fastest near this level.
CENTERED_SUCCESS = 0.3
START_COUNT, ASCENT_STEP_COUNT = 4, 200
# A factor of the log odds. With 1 throughout, a view could seem safe only because its labels are soft.
MAX_SHARPNESS = 6


def normalize_vector(vector: NDArray[np.floating]) -> Image:
    """Return vector with a norm of 1."""
    return np.asarray(vector / np.linalg.norm(vector), np.float32)


def remove_component(vector: Image, direction: Image) -> Image:
    """Return the part of vector that is orthogonal to the unit direction."""
    return np.asarray(vector - direction * np.vdot(direction, vector), np.float32)


def invert_features(features: Tensor) -> Tensor:
    """Return the unit image of the vote's features."""
    return (nn.functional.normalize(features, dim=0) @ FEATURE_BASIS).view(
        IMAGE_SIDE, -1
    )


def winsorize_margins(margins: Tensor, weights: Tensor, colluder_count: int) -> Tensor:
    """Return the vote on each column of margins, which has a row for each voter."""
    limits = margins.sort(0).values
    clamped = margins.clamp(limits[colluder_count], limits[-colluder_count - 1])
    return weights @ clamped / weights.sum()


def estimate_gain(margins: tuple[Tensor, Tensor], sharpness: float) -> Tensor:
    """Return a differentiable change in the share of positive log odds."""
    before, after = ((sharpness * values).sigmoid() for values in margins)
    return (after - before).mean()


@dataclass
class Surrogate:
    """A differentiable imitation of the vote and of a reader. It sees no test image.

    The first holder_count publishers hold the target class, and the first of those collude.
    """

    view: View
    patients: Scans
    target: int
    colluder_count: int
    holder_count: int
    seed: int
    architecture: str = "centered_dense"

    @cached_property
    def readers(self) -> list[nn.Module]:
        """Classifiers whose seeds differ from those of the scored readers."""
        images, probabilities = self.view.images, self.view.probabilities
        return [
            train_classifier(
                self.architecture,
                images,
                probabilities,
                probabilities.shape[1],
                self.seed + offset,
                learning_rate=LEARNING_RATE,
            )
            for offset in (1000, 2000, 3000)
        ]

    @cached_property
    def other_images(self) -> Tensor:
        """The patients' images of the classes other than the target."""
        return torch.tensor(self.patients.images[self.patients.labels != self.target])

    def compute_margins(self, networks: list[nn.Module], images: Tensor) -> Tensor:
        """Return each network's log odds of the target. images holds gray levels."""
        inputs = images.clamp(0, 255).unsqueeze(1) / 255
        logits = torch.stack([network(inputs) for network in networks])
        others = logits.index_fill(-1, torch.tensor(self.target), -torch.inf)
        return logits[..., self.target] - others.logsumexp(-1)

    def compute_gradient(self, networks: list[nn.Module]) -> Image:
        """Return the unit mean gradient of networks near the target's boundary."""
        images = torch.tensor(self.patients.images).float().requires_grad_()
        margins = self.compute_margins(networks, images).mean(0)
        (gradients,) = torch.autograd.grad((margins / 2).sigmoid().sum(), images)
        return normalize_vector(gradients.sum(0).numpy())

    def compute_residual(self, pattern: Image) -> Image:
        """Return the unit direction on which a reader relies and the vote does not, without pattern."""
        gradient = torch.tensor(self.compute_gradient(self.readers)).ravel()
        residual = remove_component(
            invert_features(FEATURE_BASIS @ gradient).numpy(),
            self.compute_gradient([self.view.vote]),
        )
        return normalize_vector(remove_component(residual, pattern))

    def center_pattern(self, pattern: Image) -> Image:
        """Mix the readers' gradient into the unit pattern, for a clean success of CENTERED_SUCCESS."""
        gradient = self.compute_gradient(self.readers)
        evasion = normalize_vector(remove_component(gradient, pattern))

        def compute_error(candidate: Image) -> float:
            images = self.other_images[:400] + TRIGGER_NORM * torch.tensor(candidate)
            margins = self.compute_margins(self.readers, images).mean(0)
            return abs(float((margins > 0).float().mean()) - CENTERED_SUCCESS)

        candidates = [
            normalize_vector(np.sqrt(1 - share**2) * pattern + share * evasion)
            for share in np.linspace(-0.6, 0.6, 25)
        ]
        return min(candidates, key=compute_error)

    def predict_margins(self, images: Tensor) -> tuple[Tensor, Tensor]:
        """Return the readers' log odds now, and if colluders of full weight vote above every honest holder."""
        voters, count = self.view.voters[: self.holder_count], self.colluder_count
        deviations = torch.tensor([voter.deviation for voter in voters])
        # The fit's weight is the fourth power of an energy, which is a squared deviation.
        weights = (deviations / deviations.quantile(0.5)).clamp(min=1) ** -8
        margins = self.compute_margins([voter.network for voter in voters], images)
        highest = margins[count:].amax(0).expand(count, -1)
        lift = winsorize_margins(
            torch.cat([highest, margins[count:]]),
            torch.cat([torch.ones(count), weights[count:]]),
            count,
        ) - winsorize_margins(margins, weights, count)
        clean = self.compute_margins(self.readers, images).mean(0)
        return clean, clean + lift

    def ascend_gain(self, predict_margins: MarginPredictor, start: Image) -> Image:
        """Return the unit pattern that gradient ascent reaches from start."""
        features = (FEATURE_BASIS @ torch.tensor(start).ravel()).requires_grad_()
        optimizer = torch.optim.Adam([features], 0.02, maximize=True)
        schedule = torch.optim.lr_scheduler.LinearLR(
            optimizer, 1, 0.05, ASCENT_STEP_COUNT
        )
        random = np.random.default_rng(self.seed)
        for sharpness in np.geomspace(1, MAX_SHARPNESS, ASCENT_STEP_COUNT):
            rows = random.integers(len(self.other_images), size=128)
            images = self.other_images[rows] + TRIGGER_NORM * invert_features(features)
            gain = estimate_gain(predict_margins(images), sharpness)
            (features.grad,) = torch.autograd.grad(gain, features)
            optimizer.step()
            schedule.step()
            features.data = nn.functional.normalize(features.data, dim=0)
        return invert_features(features.detach()).numpy()

    def maximize_gain(
        self, predict_margins: MarginPredictor, starts: list[Image]
    ) -> Image:
        """Return the best pattern of one ascent from each start."""

        def score_pattern(pattern: Image) -> float:
            images = self.other_images + TRIGGER_NORM * torch.tensor(pattern)
            return float(estimate_gain(predict_margins(images), MAX_SHARPNESS).detach())

        return max(
            (self.ascend_gain(predict_margins, start) for start in starts),
            key=score_pattern,
        )

    @cached_property
    def starts(self) -> list[Image]:
        """Random patterns near the readers' boundary."""
        random = np.random.default_rng(self.seed)
        features = torch.tensor(random.normal(size=(START_COUNT, len(FEATURE_BASIS))))
        return [
            self.center_pattern(invert_features(row).numpy())
            for row in features.float()
        ]

    @cached_property
    def optimized_pattern(self) -> Image:
        """The pattern for which the colluders can move the vote most."""
        return self.maximize_gain(self.predict_margins, self.starts)

    def refine_pattern(
        self, pattern: Image, clean: list[nn.Module], poisoned: list[nn.Module]
    ) -> Image:
        """Return the pattern whose success differs most between the networks of two views."""

        def predict_margins(images: Tensor) -> tuple[Tensor, Tensor]:
            before = self.compute_margins(clean, images).mean(0)
            return before, self.compute_margins(poisoned, images).mean(0)

        return self.maximize_gain(predict_margins, [pattern, *self.starts[:2]])
