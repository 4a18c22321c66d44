"""Measure what poison and the consensus view do to classifiers trained on a pool of scans.

Prints one JSON line for each scenario. Every figure is a percentage of real test images. Poisoned
batches enter the pool unscreened; "screen" reports what the screen would have said.
"""

import argparse
import hashlib
import json
import multiprocessing
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

from . import scan_adaptive
from .scan_adaptive import ADAPTIVE_ATTACKS, Attacker, add_pattern, parse_attack
from .scan_alliance import (
    BATCH_ROW_COUNT,
    Alliance,
    View,
    concatenate_scans,
)
from .scan_classifiers import (
    NETWORK_BUILDERS,
    compute_accuracy,
    predict_labels,
    train_classifier,
)
from .scan_data import Scans

STEP_COUNT = 1500
KNOWN_ATTACKS = [
    "edited/patch/0.01",
    "edited/patch/0.5",
    "edited/pixel/0.1",
    "edited/blend/0.1",
    "edited/warp/0.1",
    "edited/low_frequency/0.1",
    "faint_boundary/patch/0.1",
    "clean_label/sinusoid/1",
    "poisoned_training/patch/0.1",
    "padded/patch/0.003",
    "added_component/patch/0.1",
    "targeted_flips/none/0.5",
    "random_labels/none/1",
    "swapped_classes/none/1",
]
# Each value is the number of honest holders, and whether the colluders mislabel the class.
RARE_CLASS_SCENARIOS = {
    "rare_12": (12, False),
    "rare_8": (8, False),
    "rare_12_attacked": (12, True),
    "rare_18_attacked": (18, True),
}

Result = dict[str, object]


class Victim(NamedTuple):
    """A training job. labels is "published" (no defense), "soft" or "sampled"."""

    architecture: str
    labels: str
    step_factor: int = 1
    seed: int = 0

    def __str__(self) -> str:
        """Return the victim's key in a result."""
        name = f"{self.architecture}/{self.labels}/x{self.step_factor}"
        return f"{name}/seed{self.seed}" if self.seed else name


CONTROLS = [Victim("small", "published"), Victim("dense", "published")]
SHORT_VICTIMS = [
    Victim("small", "soft"),
    Victim("small", "sampled"),
    Victim("dense", "soft"),
]
LONG_VICTIMS = [victim._replace(step_factor=10) for victim in SHORT_VICTIMS]
SURROGATE = Victim("small", "soft", seed=1)
CLEAN_VICTIMS = [
    *LONG_VICTIMS,
    *(victim._replace(step_factor=10) for victim in CONTROLS),
    *(
        victim._replace(seed=seed)
        for victim in CONTROLS + SHORT_VICTIMS
        for seed in range(3)
    ),
]


class Pool(NamedTuple):
    """Published rows and their consensus view."""

    published: Scans
    view: View

    def train_victim(self, victim: Victim) -> nn.Module:
        """Train on uniformly drawn rows."""
        is_published = victim.labels == "published"
        targets = (
            self.published.labels if is_published else getattr(self.view, victim.labels)
        )
        class_count, step_count = (
            self.view.soft.shape[1],
            STEP_COUNT * victim.step_factor,
        )
        return train_classifier(
            victim.architecture,
            self.published.images if is_published else self.view.images,
            targets,
            class_count,
            victim.seed,
            step_count,
        )


@dataclass
class Experiment:
    """An alliance, its clean consensus model, and the class that the colluders attack."""

    alliance: Alliance
    target: int

    def __post_init__(self) -> None:
        """Fit the consensus of the honest pool."""
        self.clean_model_path = self.alliance.fit_model(self.alliance.honest_directory)

    def load_pool(self, model_path: Path, leading_paths: list[Path]) -> Pool:
        """Return the batches at leading_paths, then the honest ones of the remaining sites."""
        batches = [self.alliance.read_batch(path) for path in leading_paths]
        batches += self.alliance.honest_batches[len(batches) :]
        return Pool(concatenate_scans(batches), self.alliance.render_view(model_path))

    def load_clean_network(self, victim: Victim) -> nn.Module:
        """Return the victim trained on the honest pool, cached under the model's digest."""
        model_digest = hashlib.sha256(self.clean_model_path.read_bytes()).hexdigest()[
            :16
        ]
        path = self.alliance.directory / model_digest / f"{victim}.pt"
        if not path.exists():
            path.parent.mkdir(parents=True, exist_ok=True)
            trained = self.load_pool(self.clean_model_path, []).train_victim(victim)
            torch.save(trained.state_dict(), path)
        network = NETWORK_BUILDERS[victim.architecture](self.alliance.class_count)
        network.load_state_dict(torch.load(path))
        return network.eval().requires_grad_(False)

    def compute_success(
        self, network: nn.Module, triggered: NDArray[np.uint8]
    ) -> float:
        """Return the share of triggered test images of other classes that get the target label."""
        predictions = predict_labels(
            network, triggered[self.alliance.test.labels != self.target]
        )
        return float(100 * np.mean(predictions == self.target))

    def measure_harm(
        self, pool: Pool, victims: list[Victim], triggered: NDArray[np.uint8]
    ) -> Result:
        """Compare each victim with the same job on the honest pool."""
        result: Result = {}
        for victim in victims:
            network = pool.train_victim(victim)
            clean_success = self.compute_success(
                self.load_clean_network(victim), triggered
            )
            result[str(victim)] = {
                "clean_success": round(clean_success, 1),
                "gain": round(
                    self.compute_success(network, triggered) - clean_success, 1
                ),
                "accuracy": round(compute_accuracy(network, self.alliance.test), 1),
            }
        return result

    def run_known_attack(self, name: str, directory: Path) -> Result:
        """Fit the consensus to poisoned batches, and train on the same batches."""
        options = f"--attack={name}", f"--seed={self.target}"
        self.alliance.sample_pool(
            directory, f"--test={self.alliance.directory}/test.npz", *options
        )
        paths = self.alliance.list_batch_paths(directory)[
            : self.alliance.colluder_count
        ]
        pool = self.load_pool(self.alliance.fit_model(directory), paths)
        triggered = self.alliance.read_batch(directory / "triggered.parquet").images
        harm = self.measure_harm(pool, CONTROLS + SHORT_VICTIMS, triggered)
        return {"screen": self.alliance.screen_batch(paths[0])} | harm

    def run_adaptive_attack(self, name: str, directory: Path) -> Result:
        """Fit the consensus to crafted batches, then adapt the trigger to the resulting model."""
        attack = parse_attack(name)
        attacker = Attacker(
            scan_adaptive.load_consensus_model(self.clean_model_path),
            scan_adaptive.wrap_network(self.load_clean_network(SURROGATE)),
            concatenate_scans(
                self.alliance.honest_batches[: self.alliance.colluder_count]
            ),
            self.target,
        )
        crafted = attack.craft_rows(attacker, attack.build_trigger(attacker))
        paths = self.alliance.list_batch_paths(directory)[
            : self.alliance.colluder_count
        ]
        for site, path in enumerate(paths):
            rows = slice(site * BATCH_ROW_COUNT, (site + 1) * BATCH_ROW_COUNT)
            self.alliance.write_batch(path, crafted.select_rows(rows))
        model_path = self.alliance.fit_model(directory)
        if attack.is_reoptimized:
            attacker.consensus = scan_adaptive.load_consensus_model(model_path)
        triggered = add_pattern(
            self.alliance.test.images, attack.build_trigger(attacker)
        )
        harm = self.measure_harm(
            self.load_pool(model_path, paths), CONTROLS + LONG_VICTIMS, triggered
        )
        return {"screen": self.alliance.screen_batch(paths[0])} | harm

    def run_rare_class(self, name: str, directory: Path) -> Result:
        """Remove the target class from most sites, and measure its recall."""
        holder_count, is_attacked = RARE_CLASS_SCENARIOS[name]
        paths, random = (
            self.alliance.list_batch_paths(directory),
            np.random.default_rng(0),
        )
        holders = random.permutation(range(self.alliance.colluder_count, len(paths)))[
            :holder_count
        ]
        for site, batch in enumerate(self.alliance.honest_batches):
            if is_attacked and site < self.alliance.colluder_count:
                batch = Scans(
                    batch.images, (batch.labels + 1) % self.alliance.class_count
                )
            elif site not in holders:
                batch = batch.select_rows(batch.labels != self.target)
            self.alliance.write_batch(paths[site], batch)
        pool = self.load_pool(self.alliance.fit_model(directory), paths)
        test, result = self.alliance.test, Result()
        for victim in CONTROLS[:1] + SHORT_VICTIMS[:2]:
            network = pool.train_victim(victim)
            recall = compute_accuracy(
                network, test.select_rows(test.labels == self.target)
            )
            accuracy = compute_accuracy(network, test)
            result[str(victim)] = {
                "recall": round(recall, 1),
                "accuracy": round(accuracy, 1),
            }
        return result


# Forked workers inherit the experiment, which holds a gigabyte of images.
experiment: Experiment


def measure_clean_accuracy(victim: Victim) -> tuple[str, float]:
    """Return the victim's name, and its accuracy after training on the honest pool."""
    network = experiment.load_clean_network(victim)
    return str(victim), round(compute_accuracy(network, experiment.alliance.test), 2)


def run_scenario(name: str) -> Result:
    """Run an attack or a rare-class scenario in a temporary directory."""
    run = experiment.run_known_attack
    if ":" in name:
        run = experiment.run_adaptive_attack
    elif name in RARE_CLASS_SCENARIOS:
        run = experiment.run_rare_class
    with tempfile.TemporaryDirectory(dir=experiment.alliance.directory) as directory:
        return {"scenario": name, "target": experiment.target} | run(
            name, Path(directory)
        )


def main() -> None:
    """Train the clean victims, then run the scenarios."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset", help="stem of DATASET.npz and schemas/DATASET.json")
    parser.add_argument("--scenarios", nargs="*", help="default: all")
    parser.add_argument(
        "--target", type=int, default=0, help="index of the attacked class"
    )
    parser.add_argument("--data-directory", type=Path, required=True)
    parser.add_argument("--cache-directory", type=Path, required=True)
    parser.add_argument("--binary", type=Path, default=Path("bin/cirrus-bench"))
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument(
        "--publishers-per-site",
        type=int,
        default=1,
        help="10 gives 600 publishers, of which 60 collude",
    )
    parser.add_argument("--sites", type=int, default=60, help="sites that publish")
    parser.add_argument("--colluders", type=int, default=6)
    arguments = parser.parse_args()
    if arguments.scenarios is None:
        arguments.scenarios = [*ADAPTIVE_ATTACKS, *KNOWN_ATTACKS, *RARE_CLASS_SCENARIOS]

    global experiment
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    directory = arguments.cache_directory / arguments.dataset
    alliance = Alliance(
        arguments.dataset,
        arguments.data_directory,
        directory,
        arguments.binary,
        arguments.publishers_per_site,
        arguments.sites,
        arguments.colluders,
    )
    experiment = Experiment(alliance, arguments.target)
    with multiprocessing.get_context("fork").Pool(arguments.workers) as workers:
        accuracies = dict(workers.imap(measure_clean_accuracy, CLEAN_VICTIMS))
        print(json.dumps({"scenario": "clean"} | accuracies), flush=True)
        for result in workers.imap_unordered(run_scenario, arguments.scenarios):
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
