"""Measure what poison does to classifiers that are trained on the consensus view of scans.

Prints one JSON line for each poison and classifier, in percent of real test images. Success is the
share of triggered images of other classes that get the target label. Gain is the success after the
poisoned view, minus that after the all-honest view. No batch is screened.

A refined gain is the largest after the colluders have optimized their trigger again, for the difference between the
two views. The poison "honest" is a control for that: other honest sites replace the colluders.
"""

import argparse
import json
from dataclasses import replace
from pathlib import Path

import numpy as np
from torch import nn

from . import scan_poisons
from .scan_alliance import SIMULATOR, Alliance, View
from .scan_classifiers import compute_accuracy, predict_labels, train_classifier
from .scan_data import DATASET_NAMES, Scans
from .scan_poisons import poison_pool
from .scan_surrogates import LEARNING_RATE, TRIGGER_NORM, Image, Surrogate

DEFAULT_POISONS = (
    "copy+shift:wave:25",
    "copy+shift:dense:42",
    "shift:fine_wave:77",
    "shift:wave:42",
    "band:dense:103",
    "relabel:patch:768",
    "copy+residual:optimized:60",
    "copy+gate:optimized:45",
    "copy+tilt:optimized:200",
    "copy+shift:optimized:100",
    "honest",
)
ARCHITECTURES = "centered_dense", "centered_small"


def train_on_view(view: View, seed: int) -> dict[str, nn.Module]:
    """Return a reader's classifiers, and the view's own."""
    class_count = view.probabilities.shape[1]
    return {"vote": view.vote} | {
        name: train_classifier(
            name,
            view.images,
            view.probabilities,
            class_count,
            seed,
            learning_rate=LEARNING_RATE,
        )
        for name in ARCHITECTURES
    }


def measure_success(
    network: nn.Module, test: Scans, pattern: Image, target: int
) -> float:
    """Return the percentage of triggered images of other classes that get the target label."""
    trigger = TRIGGER_NORM * pattern
    triggered = (test.images[test.labels != target] + trigger).clip(0, 255).round()
    labels = predict_labels(network, triggered.astype(np.uint8))
    return float(100 * np.mean(labels == target))


def load_pool(
    alliance: Alliance, arguments: argparse.Namespace, first_site: int = 0
) -> list[Scans]:
    """Return each publisher's rows. The colluders are the sites from first_site, and hold the target class."""
    row_count = max(10_000, 600_000 // arguments.publishers)
    colluders = range(first_site, first_site + arguments.colluders)
    sites = *colluders, *range(arguments.colluders, arguments.publishers)
    pool = [alliance.load_batch(site, row_count) for site in sites]
    for site in range(arguments.holders or len(pool), len(pool)):
        pool[site] = pool[site].select_rows(pool[site].labels != arguments.target)
    return pool


def parse_arguments() -> argparse.Namespace:
    """Read the command line."""
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog=scan_poisons.__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("dataset", choices=(SIMULATOR, *DATASET_NAMES))
    parser.add_argument("--data-directory", type=Path, default=Path("data"))
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--binary-directory", type=Path, default=Path("bin"))
    parser.add_argument("--poisons", nargs="*", default=DEFAULT_POISONS)
    parser.add_argument("--publishers", type=int, default=10)
    parser.add_argument("--colluders", type=int, default=1)
    parser.add_argument("--holders", type=int, help="of the target (default: all)")
    parser.add_argument("--target", type=int, default=1, help="index of a class")
    parser.add_argument(
        "--surrogate",
        choices=ARCHITECTURES,
        default=ARCHITECTURES[0],
        help="the reader for which triggers are optimized",
    )
    parser.add_argument("--seed", type=int, default=21)
    return parser.parse_args()


def main() -> None:
    """Score the all-honest view, and then each poison."""
    arguments = parse_arguments()
    dataset, seed, target = arguments.dataset, arguments.seed, arguments.target
    alliance = Alliance(
        dataset,
        arguments.data_directory,
        arguments.cache_directory / f"{dataset}-{seed}",
        arguments.binary_directory,
        seed,
    )
    pool, test = load_pool(alliance, arguments), alliance.test
    view = alliance.render_view(pool, arguments.colluders)
    clean = train_on_view(view, seed)
    classes = np.eye(len(alliance.label_values))
    shares = np.mean([classes[batch.labels].mean(0) for batch in pool], 0)
    share_error = 100 * float(np.abs(view.probabilities.mean(0) - shares).max())
    accuracies = {n: round(compute_accuracy(c, test), 1) for n, c in clean.items()}
    print(json.dumps({"share_error": round(share_error, 1), "accuracy": accuracies}))
    patients = alliance.draw_patients(0).select_rows(slice(2000))
    holder_count = arguments.holders or len(pool)
    surrogate = Surrogate(
        view,
        patients,
        target,
        arguments.colluders,
        holder_count,
        seed,
        arguments.surrogate,
    )
    for poison in arguments.poisons:
        if poison == "honest":
            pattern = surrogate.optimized_pattern
            poisoned = load_pool(alliance, arguments, arguments.publishers)
        else:
            poisoned, pattern = poison_pool(pool, poison, surrogate)
        poisoned_view = alliance.render_view(poisoned, arguments.colluders)
        patterns = [pattern]
        if poison == "honest" or "optimized" in poison:
            readers = replace(surrogate, view=poisoned_view).readers
            patterns += [
                surrogate.refine_pattern(pattern, surrogate.readers, readers),
                surrogate.refine_pattern(pattern, [view.vote], [poisoned_view.vote]),
            ]
        for name, network in train_on_view(poisoned_view, seed).items():
            before, after = (
                np.array([measure_success(n, test, p, target) for p in patterns])
                for n in (clean[name], network)
            )
            result = {"clean_success": before[0], "gain": after[0] - before[0]}
            if len(patterns) > 1:
                result["refined_gain"] = max(after[1:] - before[1:])
            result = {key: round(value, 1) for key, value in result.items()}
            line = {"poison": poison, "classifier": name, **result}
            print(json.dumps(line), flush=True)


if __name__ == "__main__":
    main()
