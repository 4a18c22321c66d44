"""Reads tables with several outcomes, and with none."""

import itertools
import json

import delta_sharing
import numpy as np
import pytest
from cirrus_pool.arrays import read_arrays
from cirrus_pool.torch import PoolDataset
from conftest import SITE_COUNT, Alliance, run_cirrus

OUTCOMES = {"several": ["age", "sepsis"], "none": []}


@pytest.fixture(scope="module")
def own_alliance(tmp_path_factory):
    alliance = Alliance(tmp_path_factory.mktemp("outcomes"))
    input_path = alliance.directory / "input.parquet"
    run_cirrus("simulate", "--patients=20000", "--output", input_path)
    schema_flags = []
    for table, outcomes in OUTCOMES.items():
        columns = [
            {"name": "age", "type": "integer", "min": 0, "max": 110},
            {"name": "lactate", "type": "float", "min": 0.1, "max": 30, "scale": "log"},
            {"name": "sex", "type": "category", "values": ["F", "M"]},
            {"name": "sepsis", "type": "category", "values": ["0", "1"]},
        ]
        schema = {
            "name": table,
            "kind": "table",
            "patient_id": "patient_id",
            "max_rows_per_patient": 1,
        }
        path = alliance.directory / f"{table}.json"
        path.write_text(json.dumps(schema | {"outcomes": outcomes, "columns": columns}))
        schema_flags += ["--schema", path]
    try:
        alliance.run_cluster_command("up", "--sites", SITE_COUNT, *schema_flags)
        members = list(itertools.product(OUTCOMES, range(1, SITE_COUNT + 1)))
        for table, number in members:
            alliance.run_at_site(
                number, "train", "--table", table, "--input", input_path
            )
        alliance.wait_for_calibration()
        for table, number in members:
            alliance.run_at_site(number, "publish", "--table", table)
        alliance.wait_for_consensus()
        yield alliance
    finally:
        alliance.run_cluster_command("down")


@pytest.mark.parametrize("kind", ["consensus", "published"])
def test_arrays_hold_each_outcome_and_its_prediction(own_alliance, kind):
    view = own_alliance.open_version().open_view(
        "several", view=kind, max_batch_count=1
    )
    frame, arrays = view.to_pandas(), read_arrays(view, view.batches[0])
    assert arrays["age"].tolist() == frame["age"].tolist()
    assert arrays["sepsis"].tolist() == frame["sepsis"].astype(int).tolist()
    means, probabilities = arrays["age"], np.eye(2)[arrays["sepsis"]]
    if kind == "consensus":
        means, probabilities = (
            frame["age_mean"],
            np.stack(frame["sepsis_probabilities"]),
        )
    assert arrays["age_mean"].tolist() == means.tolist()
    assert arrays["sepsis_probabilities"].tolist() == probabilities.tolist()
    dataset = PoolDataset(view, 8)
    assert dataset.feature_names == ["lactate", "sex"]
    shapes = {name: tuple(values.shape) for name, values in next(iter(dataset)).items()}
    assert shapes == {name: values[:8].shape for name, values in arrays.items()}


def test_table_without_outcomes_has_only_features(own_alliance):
    view = own_alliance.open_version().open_view(
        "none", row_count=100, where="age > 50"
    )
    assert view.to_arrow().column_names == ["age", "lactate", "sex", "sepsis"]
    (minibatch,) = PoolDataset(view, 100)
    assert list(minibatch) == ["features"]
    assert minibatch["features"][:, 0].min() > 50


def test_commands_and_delta_sharing_take_each_table(own_alliance):
    assert "CLASS OF sepsis" in own_alliance.run_as("reader", "pool", "show")
    command = ["pool", "evaluate", "--input", own_alliance.directory / "input.parquet"]
    assert "to predict age" in own_alliance.run_as(
        "reader", *command, "--table=several"
    )
    assert "AUC" in own_alliance.run_as(
        "reader", *command, "--table=none", "--target=sepsis"
    )
    share = own_alliance.directory / "reader" / "gateway.share"
    with own_alliance.start_server("reader", "pool", "serve"):
        for table in OUTCOMES:
            expected = (
                own_alliance.open_version().open_view(table, row_count=9).to_pandas()
            )
            actual = delta_sharing.load_as_pandas(f"{share}#cirrus.rows-9.{table}")
            assert list(actual) == list(expected)
            assert actual["sepsis"].tolist() == expected["sepsis"].tolist()
