"""Reads through `cirrus pool serve` with the real third-party clients."""

import json

import delta_sharing
import duckdb
import polars
import pytest
import urllib3


@pytest.fixture(scope="module")
def list_urls(alliance, version):
    # The gateway has a random port, which `pool urls` finds in the profile.
    with alliance.start_server("reader", "pool", "serve"):
        command = ["pool", "urls", "--table", "labs", "--version", version.number]
        yield lambda *flags: alliance.run_as("reader", *command, *flags).split()


def test_duckdb_and_polars_read_signed_urls(version, list_urls):
    expected = (
        version.open_view("labs")
        .to_arrow()
        .select(["age", "troponin", "sepsis"])
        .to_pydict()
    )
    assert (
        duckdb.read_parquet(list_urls()).select(*expected).pl().to_dict(as_series=False)
        == expected
    )
    assert (
        polars.scan_parquet(list_urls())
        .select(*expected)
        .collect()
        .to_dict(as_series=False)
        == expected
    )


def test_altered_and_expired_urls_and_missing_tokens_are_refused(list_urls):
    url = list_urls()[0]
    assert urllib3.request("HEAD", url).status == 200
    for refused in (
        url.replace("/consensus/", "/published/"),
        list_urls("--lifetime=-5s")[0],
    ):
        assert urllib3.request("GET", refused).status == 403
    assert urllib3.request("GET", url.partition("/files/")[0] + "/shares").status == 401


@pytest.mark.usefixtures("list_urls")
@pytest.mark.parametrize(
    ("table", "kind", "column"),
    [("labs", "consensus", "sepsis"), ("scans", "published", "image")],
)
def test_delta_sharing_reads_a_pinned_version(alliance, version, table, kind, column):
    profile = alliance.directory / "reader" / "gateway.share"
    tables = delta_sharing.SharingClient(profile).list_all_tables()
    assert delta_sharing.Table(table, "cirrus", kind) in tables
    frame = delta_sharing.load_as_pandas(
        f"{profile}#cirrus.{kind}.{table}", version=version.number
    )
    expected = version.open_view(table, view=kind).to_arrow()
    assert list(frame) == expected.column_names
    assert frame[column].tolist() == expected[column].to_pylist()


@pytest.mark.usefixtures("list_urls")
def test_delta_sharing_lists_only_the_files_of_a_limit(alliance, version):
    profile = json.loads((alliance.directory / "reader" / "gateway.share").read_text())

    def count_files(**query):
        response = urllib3.request(
            "POST",
            f"{profile['endpoint']}/shares/cirrus/schemas/consensus/tables/labs/query",
            headers={"Authorization": f"Bearer {profile['bearerToken']}"},
            json={"version": version.number, **query},
        )
        return sum("file" in json.loads(line) for line in response.data.splitlines())

    batches = version.open_view("labs").batches
    assert count_files(limitHint=batches[0]["row_count"], predicateHints=[]) == 1
    assert count_files(limitHint=batches[0]["row_count"] + 1) == 2
    assert count_files(limitHint=1, predicateHints=["age > 90"]) == len(batches)
    assert count_files(limitHint=1, jsonPredicateHints="{}") == len(batches)


def test_seed_and_names_in_any_case_select_the_rows_of_python(
    alliance, version, list_urls
):
    def list_ages(**options):
        return (
            version.open_view("labs", **options)
            .to_arrow()["age"]
            .fill_null(-1)
            .to_pylist()
        )

    urls = list_urls("--rows=1000", "--seed=3")
    expected = list_ages(row_count=1000, seed=3)
    assert polars.read_parquet(urls)["age"].fill_null(-1).to_list() == expected
    assert expected != list_ages(row_count=1000)
    assert urllib3.request("GET", urls[0].replace("-seed-3/", "-seed-4/")).status == 403

    share = alliance.directory / "reader" / "gateway.share"
    for name, options in {
        "CIRRUS.Rows-1000-Seed-3.LABS": {"row_count": 1000, "seed": 3},
        "cirrus.consensus-seed-2.Labs": {"max_batch_count": 1, "seed": 2},
    }.items():
        frame = delta_sharing.load_as_pandas(
            f"{share}#{name}", limit=1000, version=version.number
        )
        assert frame["age"].fillna(-1).tolist() == list_ages(**options)[:1000]
