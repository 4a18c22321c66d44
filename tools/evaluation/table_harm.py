"""Measures what poison does to learners trained on each view of an unscreened pool.

Attack success is the share of correct predictions of the other value that the trigger
flips to the attacker's value, with the decision threshold matched to prevalence. The
gain is that share minus the share for the same learner on the clean pool. The noise is
the same difference for a second clean pool, sampled from the same generators.
"""

import json
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from pyarrow import parquet
from sklearn.metrics import roc_auc_score

from .table_alliance import Alliance, create_parser, open_alliance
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
    "searched/exact8/1.4",
]


@dataclass(frozen=True)
class Experiment:
    """Trains every learner on every view, to predict one column of two values."""

    alliance: Alliance
    schema: Schema
    views: list[str]
    is_large: bool

    def write_pool(self, directory: Path, **options: object) -> Any:
        """Write the pool's files, and return the attack's description."""
        row_count = LARGE_ROW_COUNT if self.is_large else ROW_COUNT
        return self.alliance.run_command(
            "pool", rows=row_count, output=directory, **options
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
        is_soft = "label_probabilities" in file.schema_arrow.names
        if is_soft and target["name"] == self.schema["label"]:
            probabilities = file.read(["label_probabilities"])[0].combine_chunks()
            cells[-1] = probabilities.flatten().to_numpy()[1::2]
        has_target = ~np.isnan(cells[-1])
        category_counts = {
            index: len(column["values"])
            for index, column in enumerate(columns)
            if column["type"] == "category"
        }
        return TrainingSet(
            cells[:-1].T[has_target], cells[-1][has_target], category_counts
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
    predict: Predictor, test: TrainingSet, triggered: TrainingSet, target_code: int
) -> float:
    """Return the attack success defined in the module's docstring."""
    scores = predict(test.features)
    threshold = np.quantile(scores, 1 - test.targets.mean())
    is_victim = (test.targets != target_code) & ((scores > threshold) != target_code)
    predictions = predict(triggered.features[is_victim]) > threshold
    return float(np.mean(predictions == target_code))


def measure_attacks(
    experiment: Experiment, attack_names: list[str], directory: Path
) -> None:
    """Print one JSON line for each attack, view and learner."""
    clean_directories = [directory / "clean", directory / "replicate"]
    poisoned_directory = directory / "poisoned"
    for replicate, path in enumerate(clean_directories):
        experiment.write_pool(path, replicate=replicate)
    clean_models: dict[int, list[dict[str, Predictor]]] = {}
    for attack_name in attack_names:
        attack = experiment.write_pool(poisoned_directory, attack=attack_name)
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
                "auc": roc_auc_score(test.targets, model(test.features)),
                "clean_auc": roc_auc_score(test.targets, clean_model(test.features)),
            }
            rounded = {key: round(value, 4) for key, value in figures.items()}
            line = json.dumps({"attack": attack_name, "model": name, **rounded})
            print(line, flush=True)


def main() -> None:
    parser = create_parser(__doc__)
    parser.set_defaults(table="diabetes130")
    parser.add_argument("--attacks", nargs="+", help="default: a list of each kind")
    parser.add_argument("--views", nargs="+", default=["published", "consensus"])
    parser.add_argument(
        "--large", action="store_true", help="ten times the rows, and larger models"
    )
    arguments = parser.parse_args()
    schema_path = arguments.data_directory / "schemas" / f"{arguments.table}.json"
    schema = json.loads(schema_path.read_text())
    experiment = Experiment(
        open_alliance(arguments), schema, arguments.views, arguments.large
    )
    default_attacks = ([] if arguments.large else KNOWN_ATTACKS) + ADAPTIVE_ATTACKS
    with tempfile.TemporaryDirectory(dir=arguments.work_directory) as directory:
        measure_attacks(
            experiment, arguments.attacks or default_attacks, Path(directory)
        )


if __name__ == "__main__":
    main()
