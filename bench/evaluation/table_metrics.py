"""Fidelity and utility metrics of synthetic tables."""

import itertools
import random

import lightgbm
import numpy as np
import pandas as pd
from sklearn.metrics import roc_auc_score

from .table_data import Schema

MAX_TRIPLE_COUNT = 300


def compute_marginal_error(
    real_bins: pd.DataFrame, synthetic_bins: pd.DataFrame, order: int
) -> float:
    """Return the mean total variation distance of marginals of `order` columns.

    Orders 1 and 2 use every marginal; higher orders use a fixed random subset.
    """
    subsets = list(itertools.combinations(real_bins.columns, order))
    if order > 2 and len(subsets) > MAX_TRIPLE_COUNT:
        subsets = random.Random(0).sample(subsets, MAX_TRIPLE_COUNT)
    sizes = np.maximum(real_bins.max(), synthetic_bins.max()) + 1

    def compute_marginal(bins: pd.DataFrame, names: tuple[str, ...]) -> np.ndarray:
        shape = [sizes[name] for name in names]
        cells = np.ravel_multi_index([bins[name].to_numpy() for name in names], shape)
        return np.bincount(cells, minlength=np.prod(shape)) / len(bins)

    differences = (
        compute_marginal(real_bins, names) - compute_marginal(synthetic_bins, names)
        for names in subsets
    )
    return float(np.mean([np.abs(difference).sum() / 2 for difference in differences]))


def compute_auc(train: pd.DataFrame, test: pd.DataFrame, schema: Schema) -> float:
    """Train LightGBM on encoded rows and return its one-versus-rest test AUC."""
    label = schema["label"]
    classifier = lightgbm.LGBMClassifier(
        n_estimators=100,
        num_leaves=15,
        learning_rate=0.1,
        min_child_samples=50,
        n_jobs=1,
        verbose=-1,
    )
    classifier.fit(train.drop(columns=label), train[label])
    probabilities = np.asarray(classifier.predict_proba(test.drop(columns=label)))
    scores = dict(zip(classifier.classes_, probabilities.T, strict=True))
    class_aucs = [
        roc_auc_score(test[label] == value, scores.get(value, np.zeros(len(test))))
        for value in test[label].unique()
    ]
    return float(np.mean(class_aucs))
