import json

import pyarrow.parquet as pq
import pytest
from cirrus_pool import RecallWarning, VerificationError
from cirrus_pool.log import Log
from cirrus_pool.transport import Transport


def replace_endpoint(monkeypatch, name, answer_request):
    call_storage = Transport.call_storage
    monkeypatch.setattr(
        Transport,
        "call_storage",
        lambda self, endpoint, request: (
            answer_request(request)
            if endpoint == name
            else call_storage(self, endpoint, request)
        ),
    )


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


def test_site_filter_stops_reading_the_log_once_it_is_full(version, monkeypatch):
    batches = version.open_view("labs", view="published").batches
    sites = list(dict.fromkeys(batch["site"] for batch in batches))[:2]
    unread = iter(batches)
    monkeypatch.setattr(Log, "list_entries", lambda _: unread)
    view = version.open_view("labs", view="published", sites=sites, max_batch_count=1)
    assert view.batches == batches[:1]
    assert list(unread)


def test_scan_model_of_release_1_still_selects_sites(version, monkeypatch):
    replace_endpoint(monkeypatch, "describe-model", lambda _: {"has_site_rows": True})
    assert version.open_view("scans", sites=["site-3"]).row_count == 19_991


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ({"table": "vitals"}, "expected one of"),
        ({"view": "raw"}, "expected 'consensus'"),
        ({"columns": ["weight"]}, "expected a subset"),
        ({"sites": ["site-1"]}, "belong to no site"),
        ({"sites": ["site-1"], "table": "scans"}, "belong to no site"),
        ({"sites": "site-1", "view": "published"}, "expected a subset"),
    ],
)
def test_invalid_selection_names_its_cause(version, options, expected_message):
    with pytest.raises(ValueError, match=expected_message):
        version.open_view(**{"table": "labs", **options})


@pytest.mark.parametrize(
    ("original", "forged"), [("site-1", "site-9"), ("cirrus-", "forged-")]
)
def test_forged_entries_and_checkpoints_are_refused(
    alliance, monkeypatch, original, forged
):
    call_storage = Transport.call_storage

    def forge_response(*arguments):
        return json.loads(
            json.dumps(call_storage(*arguments)).replace(original, forged)
        )

    monkeypatch.setattr(Transport, "call_storage", forge_response)
    with pytest.raises(VerificationError):
        alliance.open_version().open_view("labs")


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
    ).open_view("labs")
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
    alliance.wait_for_consensus()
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
    alliance.wait_for_consensus()


def test_named_tables_limit_the_wait_for_a_number(alliance, monkeypatch):
    responses = [{"tables": ["scans"]}]
    replace_endpoint(monkeypatch, "list-pending-models", lambda _: responses.pop())
    assert alliance.open_version(tables=["labs"]).number > 0


def test_unknown_table_is_refused_before_the_wait(alliance):
    with pytest.raises(ValueError, match="expected a subset"):
        alliance.open_version(tables=["lab"])


def test_latest_version_follows_the_pending_model(alliance, monkeypatch):
    def list_pending_models(request):
        if "table" not in request:
            return {"tables": ["scans"]}
        alliance.run_at_site(2, "publish", "--table", "scans")
        return {"tables": []}

    earlier_number = alliance.open_version().number
    replace_endpoint(monkeypatch, "list-pending-models", list_pending_models)
    assert alliance.open_version().number > earlier_number
