"""Trains, publishes and reads a table of kind course."""

import json
import os
import subprocess
import sys

import delta_sharing
import meds
import numpy as np
import pandas as pd
import pyarrow.parquet as pq
import pytest
import torch
from cirrus_pool.torch import PoolDataset
from conftest import REPOSITORY_ROOT, Alliance, run_cirrus

SITE_COUNT = 6


@pytest.fixture(scope="module")
def own_alliance(tmp_path_factory):
    alliance = Alliance(tmp_path_factory.mktemp("courses"))
    input_path = alliance.directory / "input.csv"
    run_cirrus(
        "simulate",
        "--table=stays",
        "--site=1",
        "--patients=4000",
        "--output",
        input_path,
    )
    try:
        alliance.run_cluster_command(
            "up",
            "--sites",
            SITE_COUNT,
            "--schema",
            alliance.directory / "stays.schema.yaml",
        )
        flags = ["--table=stays", "--input", input_path, "--epsilon=5"]
        for number in range(1, SITE_COUNT + 1):
            alliance.run_at_site(number, "train", *flags)
        alliance.wait_for_calibration(SITE_COUNT)
        for number in range(1, SITE_COUNT + 1):
            alliance.run_at_site(number, "publish", "--table=stays")
        alliance.wait_for_consensus()
        yield alliance
    finally:
        alliance.run_cluster_command("down")


def open_view(alliance, **options):
    return alliance.open_version().open_view("stays", **options)


def list_courses(minibatches):
    """Return each course's features and events as bytes, without the padding."""
    return [
        torch.cat([features[mask], event[mask, None]], 1).numpy().tobytes()
        for minibatch in minibatches
        for features, event, mask in zip(
            minibatch["features"], minibatch["event"], minibatch["mask"], strict=True
        )
    ]


def test_view_has_whole_courses_that_persist(own_alliance):
    rows = open_view(own_alliance, row_count=200_000).to_pandas()
    courses = rows.groupby("patient_id")
    assert (rows.patient_id != rows.patient_id.shift()).fillna(True).sum() == len(
        courses
    )
    assert (courses.hour.diff().dropna() == 1).all()
    assert courses.age.nunique().max() == 1
    assert rows.heart_rate.corr(courses.heart_rate.shift()) > 0.6
    is_after_event = courses.sepsis.shift() == "1"
    assert rows.event_probability.isna().equals(
        is_after_event.rename("event_probability")
    )
    onset_count = (rows.sepsis[~is_after_event] == "1").sum()
    assert onset_count == pytest.approx(rows.event_probability.sum(), rel=0.25)


@pytest.mark.parametrize("kind", ["consensus", "published"])
def test_ranks_get_each_padded_course_once(own_alliance, kind):
    view = open_view(own_alliance, view=kind)
    datasets = [PoolDataset(view, 64, rank=rank, world_size=3) for rank in range(3)]
    minibatches = [minibatch for dataset in datasets for minibatch in dataset]
    assert len(minibatches) == 3 * len(datasets[0])
    assert np.mean(
        [len(minibatch["mask"]) for minibatch in minibatches]
    ) == pytest.approx(64, rel=0.2)
    rows = view.to_pandas()
    for name in ["sex", "ventilated", "sepsis"]:
        values = next(c["values"] for c in view.schema["columns"] if c["name"] == name)
        rows[name] = (
            rows[name]
            .astype(object)
            .map({value: code for code, value in enumerate(values)})
        )
    cells = rows[[*datasets[0].feature_names, "sepsis"]].to_numpy(
        np.float32, na_value=np.nan
    )
    expected = [
        cells[indexes].tobytes()
        for indexes in rows.groupby("patient_id").indices.values()
    ]
    assert sorted(list_courses(minibatches)) == sorted(expected)
    first = minibatches[0]
    assert first["features"].shape[1:] == (49, 9)
    assert torch.equal(first["observed"], first["features"].isfinite())
    is_at_risk = first["mask"] & (first["event"].cumsum(1) <= 1)
    assert torch.equal(first["event_probability"].isfinite(), is_at_risk)


def test_dataset_resumes_and_never_yields_an_empty_minibatch(own_alliance):
    view = open_view(own_alliance, row_count=3000)
    expected, dataset, resumed = (
        list(PoolDataset(view, 1)),
        PoolDataset(view, 1),
        PoolDataset(view, 1),
    )
    assert min(len(minibatch["mask"]) for minibatch in expected) >= 1
    steps = dataset.iterate_epoch()
    first = [next(steps) for _ in range(7)]
    resumed.load_state_dict(dataset.state_dict())
    assert list_courses([*first, *resumed.iterate_epoch()]) == list_courses(expected)


def test_cohort_selects_whole_courses_by_static_columns(own_alliance):
    rows = open_view(own_alliance, row_count=5000, where="age > 70").to_pandas()
    assert rows.age.min() > 70
    assert rows.groupby("patient_id").size().mean() > 10
    with pytest.raises(ValueError, match="only static columns"):
        open_view(own_alliance, where="lactate > 4")


@pytest.mark.parametrize(
    "options", [{"view": "published"}, {"max_batch_count": 2}, {"row_count": 20000}]
)
def test_course_of_a_cohort_has_its_id_in_the_view(own_alliance, options):
    whole = open_view(own_alliance, **options).to_pandas()
    expected = whole[whole.age > 70].reset_index(drop=True)
    if "row_count" in options:
        options = {"row_count": len(expected)}
    cohort = open_view(own_alliance, where="age > 70", **options).to_pandas()
    assert cohort.patient_id.tolist() == expected.patient_id.tolist()


def test_small_draw_has_the_ids_of_a_larger_one(own_alliance):
    larger = open_view(own_alliance, row_count=21000).to_pandas()
    for row_count in (100, 20100):
        smaller = open_view(own_alliance, row_count=row_count).to_pandas()
        assert smaller.equals(larger[:row_count])


def test_meds_files_pass_the_schemas_and_hold_every_cell(own_alliance, tmp_path):
    own_alliance.run_as(
        "reader",
        "pool",
        "pull",
        "--table=stays",
        "--rows=30000",
        "--format=meds",
        "--output",
        tmp_path,
    )
    paths = sorted((tmp_path / meds.data_subdirectory).iterdir())
    for schema, path in [
        *((meds.DataSchema, path) for path in paths),
        (meds.CodeMetadataSchema, tmp_path / meds.code_metadata_filepath),
        (meds.SubjectSplitSchema, tmp_path / meds.subject_splits_filepath),
    ]:
        schema.validate(pq.read_table(path))
    meds.DatasetMetadataSchema.validate(
        json.loads((tmp_path / meds.dataset_metadata_filepath).read_text())
    )
    events = pd.concat(map(pd.read_parquet, paths), ignore_index=True)
    rows = open_view(own_alliance, row_count=30_000).to_pandas()
    assert set(events.code) <= set(
        pd.read_parquet(tmp_path / meds.code_metadata_filepath).code
    )
    splits = pd.read_parquet(tmp_path / meds.subject_splits_filepath)
    assert sorted(splits.subject_id) == sorted(rows.patient_id.unique())
    hours = (events.time - pd.Timestamp("2000-01-01")) / pd.Timedelta(hours=1)
    assert hours.fillna(-1).groupby(events.subject_id).is_monotonic_increasing.all()
    assert hours[events.code == "age"].isna().all()
    lactates, is_lactate = rows.dropna(subset="lactate"), events.code == "lactate"
    assert events.subject_id[is_lactate].tolist() == lactates.patient_id.tolist()
    assert hours[is_lactate].tolist() == lactates.hour.tolist()
    assert events.numeric_value[is_lactate].tolist() == pytest.approx(
        lactates.lactate.tolist()
    )
    onsets = rows[rows.sepsis == "1"].groupby("patient_id", sort=False).hour.min()
    assert hours[events.code == "sepsis//1"].tolist() == onsets.tolist()


@pytest.mark.parametrize(
    ("first", "first_subdirectory", "second"),
    [
        ("meds", "", "parquet"),
        ("parquet", "", "meds"),
        ("parquet", "tuning", "parquet"),
    ],
)
def test_pull_refuses_a_tree_with_another_pull(
    own_alliance, tmp_path, first, first_subdirectory, second
):
    def pull_rows(file_format, directory):
        flags = ["--table=stays", "--rows=1000", f"--format={file_format}"]
        own_alliance.run_as("reader", "pool", "pull", *flags, "--output", directory)

    for _ in range(2):
        pull_rows(first, tmp_path / first_subdirectory)
    with pytest.raises(subprocess.CalledProcessError):
        pull_rows(second, tmp_path)


def test_commands_and_delta_sharing_take_courses(own_alliance):
    flags = ["--table=stays", "--json", "--input", own_alliance.directory / "input.csv"]
    auc = json.loads(own_alliance.run_as("reader", "pool", "evaluate", *flags))["auc"]
    # An onset's best possible AUC is about 0.7. Only later steps give more.
    assert 0.65 < auc < 0.8
    (report,) = own_alliance.directory.glob("site-1*/**/*.html")
    assert "Persistence" in report.read_text()
    share = own_alliance.directory / "reader" / "gateway.share"
    with own_alliance.start_server("reader", "pool", "serve"):
        actual = delta_sharing.load_as_pandas(f"{share}#cirrus.rows-90.stays")
    expected = open_view(own_alliance, row_count=90).to_pandas()
    assert list(actual) == list(expected)
    assert actual.patient_id.tolist() == expected.patient_id.tolist()


def test_example_trains_a_recurrent_network(own_alliance):
    example = REPOSITORY_ROOT / "clients/python/examples/early_warning.py"
    output = subprocess.check_output(
        [
            sys.executable,
            example,
            "--profile",
            own_alliance.directory / "reader",
        ],
        env=os.environ | {"XDG_CACHE_HOME": str(own_alliance.directory)},
        text=True,
    )
    # The fits' privacy noise moves the best possible AUC from 0.63 to 0.72.
    # It is that of the probabilities from which the example's validation events are drawn.
    rows = open_view(own_alliance, row_count=200_000, seed=1).to_pandas()
    rows = rows[rows.patient_id.duplicated()].dropna(subset="event_probability")
    is_event = rows.sepsis == "1"
    event_ranks = rows.event_probability.rank()[is_event]
    best_auc = (event_ranks.mean() - (len(event_ranks) + 1) / 2) / (~is_event).sum()
    assert best_auc > 0.6
    assert float(output.removeprefix("AUC")) > best_auc - 0.025
