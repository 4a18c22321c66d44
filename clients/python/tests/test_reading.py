import json
import os
import pickle
import shutil
import signal

import cirrus_pool
import pyarrow.parquet as pq
import pytest
import urllib3
from cirrus_pool import CirrusError, RecallWarning, VerificationError
from cirrus_pool.bridge import supervisor
from conftest import run_cirrus


@pytest.mark.parametrize("table", ["labs", "scans"])
@pytest.mark.parametrize("kind", ["consensus", "published"])
def test_rows_equal_those_of_the_go_client(alliance, version, tmp_path, table, kind):
    flags = [
        "--table",
        table,
        "--view",
        kind,
        "--version",
        version.number,
        "--max-batches",
        2,
    ]
    report = json.loads(
        alliance.run_as(
            "reader", "pool", "pull", *flags, "--output", tmp_path, "--json"
        )
    )
    expected = pq.read_table(tmp_path)
    actual = version.open_view(table, view=kind, max_batch_count=2).to_arrow()
    assert actual.cast(expected.schema).equals(expected)
    assert version.citation == report["citation"]


def test_filters_select_sites_and_columns(version):
    assert "label_probabilities" in version.open_view("labs").to_pandas()
    frame = version.open_view(
        "labs", view="published", sites=["site-3"], columns=["sepsis", "age"]
    ).to_pandas()
    assert (list(frame), len(frame)) == (["sepsis", "age"], 19_991)
    assert frame["age"].dtype == "Int64"


def test_paged_batches_equal_the_list(version, monkeypatch):
    expected = version.open_view("labs").batches
    assert isinstance(expected, list)
    monkeypatch.setattr("cirrus_pool.view.MAX_LISTED_BATCH_COUNT", 1)
    monkeypatch.setattr("cirrus_pool.view.LISTING_SIZE", 3)
    paged = pickle.loads(pickle.dumps(version.open_view("labs").batches))
    assert list(paged) == paged[:] == expected
    assert (paged[-1], paged[::-3]) == (expected[-1], expected[::-3])
    with pytest.raises(IndexError):
        paged[len(expected)]


def test_row_count_draws_the_same_rows_in_every_interface(alliance, version, tmp_path):
    view = version.open_view("labs", row_count=200_001)
    assert view.row_count > version.open_view("labs").row_count
    flags = ["--table=labs", f"--version={version.number}", "--rows=200001"]
    alliance.run_as("reader", "pool", "pull", *flags, f"--output={tmp_path}")
    expected = pq.read_table(tmp_path)
    assert len(expected) == 200_001
    assert view.to_arrow().cast(expected.schema).equals(expected)
    with alliance.start_server("reader", "pool", "serve") as url:
        urls = alliance.run_as("reader", "pool", "urls", *flags, f"--gateway={url}")
        served = urllib3.request("GET", urls.split()[-1]).data
    assert served == max(tmp_path.iterdir()).read_bytes()


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ({"table": "vitals"}, "expected one of"),
        ({"view": "raw"}, "expected 'consensus'"),
        ({"columns": ["weight"]}, "expected a subset"),
        ({"sites": ["site-1"]}, "belong to no site"),
        ({"sites": ["site-1"], "table": "scans"}, "belong to no site"),
        ({"sites": "site-1", "view": "published"}, "expected a list"),
        ({"sites": [], "view": "published"}, "expected a list"),
        ({"sites": ["site-1", "site1"], "view": "published"}, r'sites \["site1"\]'),
        ({"row_count": 0}, "expected 1 or more"),
        ({"row_count": 10, "view": "published"}, "excludes the published view"),
        ({"include_recalled": True}, "only the published view"),
    ],
)
def test_invalid_selection_names_its_cause(version, options, expected_message):
    with pytest.raises(ValueError, match=expected_message):
        version.open_view(**{"table": "labs", **options})


def test_checkpoint_of_another_key_is_refused(alliance, tmp_path):
    flags = ["--coordinator=a.invalid:1", "--storage=a.invalid:2"]
    run_cirrus("alliance", "init", f"--dir={tmp_path / 'other'}", *flags)
    other = json.loads((tmp_path / "other/operator/profile.json").read_text())
    path = shutil.copytree(alliance.directory / "reader", tmp_path / "reader")
    profile = json.loads((path / "profile.json").read_text())
    profile["pool_key"] = other["pool_key"]
    (path / "profile.json").write_text(json.dumps(profile))
    with pytest.raises(VerificationError):
        cirrus_pool.open_version(path)


def test_missing_profile_and_missing_view_have_their_own_errors(alliance, tmp_path):
    with pytest.raises(FileNotFoundError):
        cirrus_pool.open_version(tmp_path)
    with pytest.raises(CirrusError, match="version 1") as raised:
        alliance.open_version(1).open_view("labs")
    assert raised.value.code == "not_ready"


def test_open_view_survives_the_death_of_its_program(version):
    view = version.open_view("labs", max_batch_count=2)
    expected = view.to_arrow()
    os.kill(supervisor.get_server().process_id, signal.SIGKILL)
    assert view.to_arrow().equals(expected)


def test_every_version_is_consistent_with_the_latest(alliance, version):
    entries = list(version.list_entries())
    for number in range(version.number):
        assert list(alliance.open_version(number).list_entries()) == entries[:number]
    with pytest.raises(ValueError, match="does not exist"):
        alliance.open_version(10**6)


def test_cache_is_bounded_and_replaces_corrupt_files(alliance, version, tmp_path):
    capacity = 2_000_000
    view = alliance.open_version(
        version.number, cache_directory=tmp_path, cache_bytes=capacity
    ).open_view("labs", view="published")
    expected = [view.read_batch(batch) for batch in view.batches][-1]
    assert 0 < sum(path.stat().st_size for path in tmp_path.iterdir()) <= capacity
    for path in list(tmp_path.iterdir()):
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.unlink()
        path.write_bytes(content)
    assert view.read_batch(view.batches[-1]).equals(expected)


def test_pinned_read_needs_no_coordinator_and_fails_over(alliance, version):
    expected = version.open_view("labs").to_arrow()
    with alliance.kill_processes("coordinator", "storage-2"):
        assert (
            alliance.open_version(version.number, cache_bytes=0)
            .open_view("labs")
            .to_arrow()
            .equals(expected)
        )


def test_unwritable_cache_directory_does_not_stop_a_read(alliance, version, tmp_path):
    (tmp_path / "file").touch()
    uncached = alliance.open_version(
        version.number, cache_directory=tmp_path / "file" / "cache"
    )
    assert (
        uncached.open_view("labs")
        .to_arrow()
        .equals(version.open_view("labs").to_arrow())
    )


def test_recall_warns_earlier_versions_and_leaves_later_views(alliance, version):
    alliance.run_at_site(1, "publish", "--table", "labs", "--release-id", "suspect")
    earlier = alliance.open_version()
    alliance.run_as(
        "operator",
        "alliance",
        "recall",
        "--site",
        "site-1",
        "--release-id",
        "suspect",
        "--reason",
        "mislabeled",
    )
    later = alliance.open_version()

    def list_release_ids(source, **options):
        batches = source.open_view("labs", **options).batches
        return [batch["release_id"] for batch in batches]

    remaining = list_release_ids(later)
    assert "suspect" not in remaining
    assert list_release_ids(later, view="published") == remaining
    for source, options in [
        (earlier, {}),
        (earlier, {"view": "published"}),
        (later, {"view": "published", "include_recalled": True}),
    ]:
        with pytest.warns(RecallWarning, match="mislabeled"):
            assert list_release_ids(source, **options) == [*remaining, "suspect"]


def test_recalled_model_source_warns_a_reader_of_other_batches(alliance, version):
    alliance.run_at_site(7, "publish", "--table", "scans")
    earlier = alliance.open_version()
    flags = ["--site=site-7", "--table=scans", "--reason=blurred"]
    alliance.run_as("operator", "alliance", "recall", *flags)
    with pytest.warns(RecallWarning, match="model was fitted to .*blurred"):
        view = earlier.open_view("scans", max_batch_count=1)
    assert view.batches[0]["recall"] is None
    # The recall withdrew the model, and only a reader of that table waits for the next.
    assert alliance.open_version(tables=["labs"]).open_view("labs")
    latest = alliance.open_version().open_view("scans")
    assert latest.model_digest != view.model_digest


def test_unknown_table_is_refused_before_the_wait(alliance):
    with pytest.raises(ValueError, match="expected a subset"):
        alliance.open_version(tables=["lab"])


def test_withheld_class_is_no_recall():
    description = {
        "batch_count": 1,
        "row_count": 1,
        "warnings": None,
        "class_warnings": ["it withholds a class"],
    }
    with pytest.warns(cirrus_pool.WithheldClassWarning, match="withholds") as caught:
        cirrus_pool.View({"number": 1}, description, {"columns": []}, None)
    assert len(caught) == 1
