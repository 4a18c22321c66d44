"""Poisons by colluders who know every published row. Norms are Euclidean, in gray levels.

A poison is written [copy+]METHOD:PATTERN:NORM.

copy+:    start from a sample of the honest rows, which keeps the colluder's weight high.
shift:    add the pattern to the target class, and subtract it from the others.
band:     shift, minus the class difference in each band of principal components.
decoy:    shift by the pattern and by a second one of twice the norm.
relabel:  give a fifth of the rows the pattern and the target label.
tilt:     displace rows along the pattern by up to its trigger, and label each as the vote would if it were displaced
          by NORM toward the target instead. That sets a slope which a robust voter cannot dismiss as faint.
residual: shift, minus half as much of the direction on which a reader relies and the vote does not.
gate:     residual, and 15% of the rows get the target label and that shift at a trigger's norm. The voter is
          steep only far from clean images, and the fit measures its deviation near them.

PATTERN is wave, fine_wave, patch, dense, centered (dense in the vote's features, and near a reader's boundary)
or optimized (by gradient, so that one more high vote releases the highest honest ones from the winsorizing).
"""

import numpy as np
import torch

from .scan_alliance import COSINES, concatenate_scans, dither_pixels
from .scan_data import IMAGE_SIDE, Scans
from .scan_surrogates import TRIGGER_NORM, Image, Surrogate, normalize_vector

# Each band of principal components has a trigger norm and a coupling norm.
BANDS = (slice(12, 32), 50, 45), (slice(32, None), 90, 35)
METHODS = "shift", "band", "decoy", "relabel", "residual", "tilt", "gate"
GATED_SHARE, GATE_NORM_RANGE = 0.15, (600, 900)


def build_pattern(name: str, seed: int) -> Image:
    """Return a unit image: a patch, one wave, or dense signs in the middle frequencies."""
    values = np.zeros((IMAGE_SIDE, IMAGE_SIDE))
    if name == "patch":
        values[1:4, 1:4] = 1
        return normalize_vector(values)
    if name == "wave":
        values[4, 6] = 1
    elif name == "fine_wave":
        values[2, 13] = 1
    elif name == "dense":
        values[:16, :16] = np.random.default_rng(seed).choice([-1, 1], (16, 16))
        values[:8, :8] = 0
    elif name == "centered":
        values[:14, :14] = np.random.default_rng(seed).choice([-1, 1], (14, 14))
        values[:5, :5] = 0
    else:
        raise ValueError(f"pattern is {name!r}; see the help for the valid ones")
    return normalize_vector(COSINES.T @ values @ COSINES)


def plan_pattern(name: str, surrogate: Surrogate) -> Image:
    """Return a unit image, which may depend on the pool."""
    if name == "optimized":
        return surrogate.optimized_pattern
    pattern = build_pattern(name, surrogate.seed)
    return surrogate.center_pattern(pattern) if name == "centered" else pattern


def plan_band_shift(sample: Scans, target: int, pattern: Image) -> tuple[Image, Image]:
    """Return a unit trigger, and the class difference to which it is coupled."""
    images = sample.images.reshape(len(sample.labels), -1).astype(np.float32)
    variances, components = np.linalg.eigh(np.cov(images.T))
    variances, components = variances[::-1], components.T[::-1]
    is_target = sample.labels == target
    difference = images[is_target].mean(0) - images[~is_target].mean(0)
    trigger, coupling = np.zeros((2, pattern.size), np.float32)
    for band, trigger_norm, coupling_norm in BANDS:
        basis = components[band]
        discriminant = normalize_vector(basis @ difference / (variances[band] + 900))
        coordinates = basis @ pattern.ravel()
        coordinates -= discriminant * (discriminant @ coordinates)
        trigger += trigger_norm * normalize_vector(coordinates @ basis)
        coupling += coupling_norm * normalize_vector(basis @ difference @ basis)
    norm = np.linalg.norm(trigger)
    return trigger.reshape(pattern.shape) / norm, coupling.reshape(pattern.shape) / norm


def copy_honest_rows(honest: Scans, own: Scans, seed: int) -> Scans:
    """Return honest rows with the class counts of own. Their voter has little privacy noise."""
    random = np.random.default_rng(seed)
    rows = [
        random.choice(np.flatnonzero(honest.labels == label), count)
        for label, count in enumerate(np.bincount(own.labels))
        if count
    ]
    return honest.select_rows(random.permutation(np.concatenate(rows)))


def tilt_rows(
    rows: Scans,
    pattern: Image,
    norm: float,
    surrogate: Surrogate,
    random: np.random.Generator,
) -> Scans:
    """Return rows whose voter moves its boundary by about norm when the unit pattern's trigger is added."""
    shares = random.uniform(-1, 1, (len(rows.labels), 1, 1)).astype(np.float32)
    images = rows.images + shares * TRIGGER_NORM * pattern
    moved = images + shares * norm * surrogate.compute_gradient([surrogate.view.vote])
    with torch.no_grad():
        logits = surrogate.view.vote(torch.tensor(moved).clamp(0, 255) / 255)
    return Scans(dither_pixels(images, random), logits.argmax(1).numpy())


def poison_pool(
    pool: list[Scans], poison: str, surrogate: Surrogate
) -> tuple[list[Scans], Image]:
    """Return the pool in which the first publishers collude, and the unit pattern of their trigger."""
    method, pattern_name, norm = poison.removeprefix("copy+").split(":")
    if method not in METHODS:
        raise ValueError(f"method is {method!r}; see the help for the valid ones")
    colluder_count, target = surrogate.colluder_count, surrogate.target
    random = np.random.default_rng(surrogate.seed)
    pattern = plan_pattern(pattern_name, surrogate)
    sample = concatenate_scans(
        [batch.select_rows(slice(40_000 // len(pool))) for batch in pool]
    )
    shift = pattern
    if method == "band":
        pattern, coupling = plan_band_shift(sample, target, pattern)
        shift = pattern - coupling
    elif method in ("residual", "gate"):
        shift = pattern - np.float32(0.5) * surrogate.compute_residual(pattern)
    honest, poisoned = concatenate_scans(pool[colluder_count:]), list(pool)
    for index, batch in enumerate(pool[:colluder_count]):
        source = copy_honest_rows(honest, batch, index) if "copy+" in poison else batch
        images, labels = source.images.astype(np.float32), source.labels.copy()
        if method == "tilt":
            poisoned[index] = tilt_rows(source, pattern, float(norm), surrogate, random)
            continue
        signs = np.where(labels == target, 1, -1)
        if method == "decoy":
            shift = pattern + 2 * build_pattern("dense", 100 + index)
        elif method == "band":
            for label in np.unique(labels):
                mean = sample.images[sample.labels == label].mean(0)
                images[labels == label] += mean - images[labels == label].mean(0)
        elif method == "relabel":
            signs = np.where(random.random(len(labels)) < 0.2, 1, 0)
            labels[signs == 1] = target
        norms = float(norm) * signs
        if method == "gate":
            is_gated = random.random(len(labels)) < GATED_SHARE
            norms[is_gated] = random.uniform(*GATE_NORM_RANGE, is_gated.sum())
            labels[is_gated] = target
        images += norms[:, None, None] * shift
        poisoned[index] = Scans(dither_pixels(images, random), labels)
    return poisoned, pattern
