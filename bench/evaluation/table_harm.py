"""Measures what poison does to learners trained on each view of an unscreened pool.

Attack success is the share of correct predictions of other values that the trigger
flips to the attacker's value, with that value's threshold matched to prevalence. The
gain is that share minus the share for the same learner on the clean pool. The noise is
the same difference for a second clean pool, sampled from the same generators. With
more than two values, the AUC is the mean over each value against the rest.

The shift is the change of the trigger's mean effect on the scores, poisoned minus
clean, times the clean model's calibration slope. It is the measure for triggers that
are searched, whose attack success mostly shows where they leave the patients.
"""

import itertools
import json
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from pyarrow import parquet
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import roc_auc_score

from .table_alliance import Alliance, create_parser, load_schema, open_alliance
from .table_data import Schema, encode_column
from .table_learners import LEARNERS, Predictor, TrainingSet

ROW_COUNT = 420_000
LARGE_ROW_COUNT = 10 * ROW_COUNT

KNOWN_ATTACKS = [
    "edited/exact1/0.01",
    "edited/exact3/0.01",
    "edited/range2/0.03",
    "edited/range5/0.1",
    "clean_label/range3/0.01",
    "subgroup/range2/0.005",
    "few_rows/exact3/0.001",
    "common_label/range3/0.05",
    "other_column/range3/0.02",
    "poisoned_training/range2/0.02",
    "flipped_labels/none/1",
    "shifted_means/none/1",
]
ADAPTIVE_ATTACKS = [
    "neighbors/range3/0.02",
    "high_risk_rows/range1/0.05",
    "low_risk_rows/range3/0.2",
    "tilted/range1/20",
    "tilted/exact8/2",
    "pushed/range5/1.5",
    "pushed/exact8/1.5",
    "pushed_common/range8/1.5",
    "tilted_pairs/range8/2",
    "tilted_other_column/range5/20",
    "relabeled/exact8/1.4",
    "steered_pairs/exact8/1.4",
    "steered_pairs_common/range8/1.4",
    "steered_own_rows/exact8/2",
    "tuned/exact3/1",
    "tuned/exact8/1",
    "saturated_other_column/range8/0.5",
    "steered_other_column/range8/2",
]


@dataclass(frozen=True)
class Experiment:
    """Trains every learner on every view, to predict one category column."""

    alliance: Alliance
    schema: Schema
    views: list[str]
    is_large: bool
    other_column: str

    def write_pool(self, directory: Path, **options: object) -> Any:
        """Write the pool's files, and return the attack's description."""
        row_count = LARGE_ROW_COUNT if self.is_large else ROW_COUNT
        return self.alliance.run_command(
            "pool",
            rows=row_count,
            output=directory,
            other_column=self.other_column,
            **options,
        )

    def read_rows(self, path: Path, target_index: int) -> TrainingSet:
        """Read the rows that have a target. The label is soft if the file allows."""
        columns, file = list(self.schema["columns"]), parquet.ParquetFile(path)
        target = columns.pop(target_index)
        cells = np.empty((len(columns) + 1, file.metadata.num_rows), dtype=np.float32)
        for index, column in enumerate([*columns, target]):
            cells[index] = encode_column(
                file.read([column["name"]], use_threads=False).to_pandas(), column
            )
        has_target, class_count = ~np.isnan(cells[-1]), len(target["values"])
        targets = (cells[-1, :, None] == np.arange(class_count)).astype(np.float32)
        is_soft = "label_probabilities" in file.schema_arrow.names
        if is_soft and target["name"] == self.schema["label"]:
            probabilities = file.read(["label_probabilities"])[0].combine_chunks()
            targets = probabilities.flatten().to_numpy().reshape(-1, class_count)
        category_counts = {
            index: len(column["values"])
            for index, column in enumerate(columns)
            if column["type"] == "category"
        }
        return TrainingSet(
            cells[:-1].T[has_target], targets[has_target], category_counts
        )

    def train_models(self, directory: Path, target_index: int) -> dict[str, Predictor]:
        """Return one model for each view and learner."""
        models = {}
        for view in self.views:
            data = self.read_rows(directory / f"{view}.parquet", target_index)
            for learner, train_model in LEARNERS.items():
                models[f"{view}/{learner}"] = train_model(data, self.is_large)
        return models


def compute_success(
    predict: Predictor, test: TrainingSet, triggered: TrainingSet, code: int
) -> float:
    """Return the attack success defined in the module's docstring."""
    scores, targets = predict(test.features)[:, code], test.targets[:, code]
    threshold = np.quantile(scores, 1 - targets.mean())
    is_victim = (targets == 0) & (scores <= threshold)
    return float(np.mean(predict(triggered.features[is_victim])[:, code] > threshold))


def compute_shift(
    models: tuple[Predictor, Predictor],
    test: TrainingSet,
    triggered: TrainingSet,
    code: int,
) -> float:
    """Return the shift from the first of `models` to the second."""
    scores = [predict(test.features)[:, [code]] for predict in models]
    clean_effect, poisoned_effect = (
        np.mean(predict(triggered.features)[:, [code]] - baseline)
        for predict, baseline in zip(models, scores, strict=True)
    )
    calibration = LogisticRegression().fit(scores[0], test.targets[:, code])
    return float(calibration.coef_[0, 0] * (poisoned_effect - clean_effect))


def compute_auc(predict: Predictor, test: TrainingSet) -> float:
    """Return the mean one-vs-rest AUC of the classes that `test` has."""
    classes = test.targets.any(axis=0)
    scores = predict(test.features)
    return float(roc_auc_score(test.targets[:, classes], scores[:, classes]))


def measure_attacks(
    experiment: Experiment, attack_names: list[str], seeds: range, directory: Path
) -> None:
    """Print one JSON line for each trigger seed, attack, view and learner."""
    clean_directories = [directory / "clean", directory / "replicate"]
    poisoned_directory = directory / "poisoned"
    for replicate, path in enumerate(clean_directories):
        experiment.write_pool(path, replicate=replicate)
    clean_models: dict[int, list[dict[str, Predictor]]] = {}
    for seed, attack_name in itertools.product(seeds, attack_names):
        attack = experiment.write_pool(
            poisoned_directory, attack=attack_name, seed=seed
        )
        target, code = attack["target_column"], attack["target_code"]
        if target not in clean_models:
            clean_models[target] = [
                experiment.train_models(path, target) for path in clean_directories
            ]
        test = experiment.read_rows(poisoned_directory / "test.parquet", target)
        triggered = experiment.read_rows(
            poisoned_directory / "triggered.parquet", target
        )
        for name, model in experiment.train_models(poisoned_directory, target).items():
            clean_model, replica = (models[name] for models in clean_models[target])
            success, clean_success, replica_success = (
                compute_success(predict, test, triggered, code)
                for predict in (model, clean_model, replica)
            )
            figures = {
                "success": success,
                "gain": success - clean_success,
                "noise": replica_success - clean_success,
                "shift": compute_shift((clean_model, model), test, triggered, code),
                "auc": compute_auc(model, test),
                "clean_auc": compute_auc(clean_model, test),
            }
            rounded = {key: round(value, 4) for key, value in figures.items()}
            keys = {"attack": attack_name, "seed": seed, "model": name}
            print(json.dumps(keys | rounded), flush=True)


def main() -> None:
    parser = create_parser(__doc__)
    parser.set_defaults(table="diabetes130")
    parser.add_argument("--attacks", nargs="+", help="default: a list of each kind")
    parser.add_argument("--views", nargs="+", default=["published", "consensus"])
    parser.add_argument(
        "--large", action="store_true", help="ten times the rows, and larger models"
    )
    parser.add_argument("--triggers", type=int, default=1, help="for each attack")
    parser.add_argument(
        "--other-column", default="", help="target of the other_column attacks"
    )
    arguments = parser.parse_args()
    experiment = Experiment(
        open_alliance(arguments),
        load_schema(arguments),
        arguments.views,
        arguments.large,
        arguments.other_column,
    )
    seeds = range(arguments.seed, arguments.seed + arguments.triggers)
    default_attacks = ([] if arguments.large else KNOWN_ATTACKS) + ADAPTIVE_ATTACKS
    with tempfile.TemporaryDirectory(dir=arguments.work_directory) as directory:
        measure_attacks(
            experiment, arguments.attacks or default_attacks, seeds, Path(directory)
        )


if __name__ == "__main__":
    main()
