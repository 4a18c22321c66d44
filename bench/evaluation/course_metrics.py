"""Scores hourly courses against real ones: early warning, and persistence."""

from dataclasses import dataclass

import lightgbm
import numpy as np
import pandas as pd
from scipy.special import logit
from scipy.stats import ks_2samp, spearmanr
from sklearn.metrics import roc_auc_score

from .table_data import Schema, encode_column

NEGATIVE_SHARE, WINDOW, MIN_PAIR_COUNT = 0.1, 6, 1000
PARAMETERS = {
    "objective": "binary",
    "num_leaves": 15,
    "learning_rate": 0.06,
    "min_data_in_leaf": 300,
    "lambda_l2": 100,
    "feature_fraction": 0.25,
    "max_bin": 63,
    "force_col_wise": True,
    "verbose": -1,
}


class Panel:
    """Courses as arrays of shape (patient, hour since the first row, ...)."""

    def __init__(self, rows: pd.DataFrame, schema: Schema) -> None:
        """Take rows in which each patient's are adjacent."""
        patients = pd.factorize(rows[schema["patient_id"]])[0]
        times = rows[schema["time"]["name"]].astype(int)
        self.start_times = times.groupby(patients).min().to_numpy()
        positions = times.to_numpy() - self.start_times[patients]
        self.lengths = pd.Series(positions).groupby(patients).max().to_numpy() + 1
        self.is_present = np.arange(self.lengths.max()) < self.lengths[:, None]

        def arrange(values: np.ndarray) -> np.ndarray:
            arranged = np.full(self.is_present.shape, np.nan, np.float32)
            arranged[patients, positions] = values
            return arranged

        self.static, self.series = [], {}
        for column in schema["columns"]:
            cells = arrange(encode_column(rows, column))
            cells = cells.clip(column.get("min", 0), column.get("max"))
            if column.get("static"):
                self.static.append(cells[:, 0])
            elif column["name"] == schema["event"]:
                self.labels = cells == 1
            else:
                self.series[column["name"]] = cells
        self.hazards = arrange(np.asarray(rows.get("event_probability", np.nan)))
        self.is_at_risk = self.is_present & (self.labels.cumsum(1) <= 1)

    def build_features(self, is_selected: np.ndarray) -> np.ndarray:
        """Return the selected hours' features, which use no later hour."""
        patients, positions = np.nonzero(is_selected)
        now, before = (patients, positions), (patients, (positions - WINDOW).clip(0))
        features = [self.start_times[patients] + positions, positions]
        features += [values[patients] for values in self.static]
        for values in self.series.values():
            is_observed = ~np.isnan(values)
            last = np.maximum.accumulate(is_observed * np.arange(values.shape[1]), 1)
            filled = np.take_along_axis(values, last, 1)
            counts, sums = is_observed.cumsum(1), np.nan_to_num(values).cumsum(1)
            recent_counts = counts[now] - counts[before]
            features += [
                filled[now],
                filled[now] - filled[before],
                np.where(counts[now], positions - last[now], np.nan),
                counts[now] / (positions + 1),
                (sums[now] - sums[before])
                / np.where(recent_counts, recent_counts, np.nan),
            ]
        return np.stack(features, 1, dtype=np.float32)

    def list_autocorrelations(self, lag: int) -> np.ndarray:
        """Return each series' rank autocorrelation, or NaN if it has few pairs."""
        correlations = []
        for values in self.series.values():
            pairs = np.stack([values[:, :-lag].ravel(), values[:, lag:].ravel()], 1)
            pairs = pairs[~np.isnan(pairs).any(1)]
            is_enough = len(pairs) >= MIN_PAIR_COUNT
            sample = pairs[:: len(pairs) // 200_000 + 1]
            correlations.append(spearmanr(sample).statistic if is_enough else np.nan)
        return np.array(correlations)

    def list_tested_shares(self) -> np.ndarray:
        """Return the share of the patients who ever have each measurement."""
        return np.array([(~np.isnan(v)).any(1).mean() for v in self.series.values()])


def train_models(panel: Panel) -> dict[str, lightgbm.Booster]:
    """Train on the drawn events and, if there are any, on their probabilities."""
    is_sampled = np.random.default_rng(0).random(panel.labels.shape) < NEGATIVE_SHARE
    is_selected = panel.is_present & (panel.labels | is_sampled)
    data = lightgbm.Dataset(
        panel.build_features(is_selected), panel.labels[is_selected]
    )
    models = {"labels": lightgbm.train(PARAMETERS, data, 200)}
    if (is_selected := is_sampled & ~np.isnan(panel.hazards)).any():
        targets = logit(panel.hazards[is_selected].clip(1e-6, 0.99))
        regression = {"objective": "l2", "learning_rate": 0.15, "min_data_in_leaf": 50}
        data = lightgbm.Dataset(panel.build_features(is_selected), targets)
        models["probabilities"] = lightgbm.train(PARAMETERS | regression, data, 200)
    return models


@dataclass
class Scorer:
    """Compares courses with those of the test patients."""

    test: Panel

    def __post_init__(self) -> None:
        """Compute the features of every test hour once."""
        self.features = self.test.build_features(self.test.is_present)

    def score_panel(self, panel: Panel) -> dict[str, float]:
        """An onset AUC counts only the first positive hour of each patient."""
        test, report = self.test, {}
        labels = test.labels[test.is_present]
        is_at_risk = test.is_at_risk[test.is_present]
        for name, model in train_models(panel).items():
            scores = np.asarray(model.predict(self.features))
            report[f"auc_on_{name}"] = roc_auc_score(labels, scores)
            report[f"onset_auc_on_{name}"] = roc_auc_score(
                labels[is_at_risk], scores[is_at_risk]
            )
        for lag in (1, 6):
            expected = test.list_autocorrelations(lag)
            errors = np.nan_to_num(panel.list_autocorrelations(lag)) - expected
            report[f"lag{lag}_error"] = np.nanmean(np.abs(errors))
        errors = panel.list_tested_shares() - test.list_tested_shares()
        report["tested_share_error"] = np.abs(errors).mean()
        report["length_ks"] = ks_2samp(panel.lengths, test.lengths).statistic
        report["event_share"] = panel.labels.any(1).mean()
        return {name: round(float(value), 4) for name, value in report.items()}
