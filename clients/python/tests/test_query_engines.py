"""Compares DuckDB's and Polars' answers, which use a file's statistics, with a full scan."""

import subprocess

import duckdb
import polars
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq
import pytest
from conftest import REPOSITORY_ROOT


def compare_with_full_scan(sources: list[str], expected: pa.Table) -> None:
    names = [name for name in expected.column_names if name != "label_probabilities"]
    assert any(expected[name].null_count for name in names)
    for name in names:
        cells, column = expected[name], polars.col(name)
        value = cells.drop_null()[0].as_py()
        for condition, predicate, mask in [
            ("IS NULL", column.is_null(), cells.is_null()),
            ("IS NOT NULL", column.is_not_null(), cells.is_valid()),
            (f"= '{value}'", column == value, pc.equal(cells, value)),
            (f"> '{value}'", column > value, pc.greater(cells, value)),
        ]:
            row_count = len(cells.filter(mask))
            filtered = duckdb.read_parquet(sources).filter(f'"{name}" {condition}')
            assert filtered.count("*").fetchall() == [(row_count,)], (name, condition)
            frame = polars.scan_parquet(sources).filter(predicate).select(polars.len())
            assert frame.collect().item() == row_count, (name, condition)
        extremes = pc.min_max(cells).as_py()
        totals = (len(cells) - cells.null_count, extremes["min"], extremes["max"])
        aggregates = f'count("{name}"), min("{name}"), max("{name}")'
        assert duckdb.read_parquet(sources).aggregate(aggregates).fetchall() == [totals]
        frame = polars.scan_parquet(sources).select(
            count=column.count(), min=column.min(), max=column.max()
        )
        assert frame.collect().row(0) == totals


def compare_files(paths) -> None:
    sources = sorted(map(str, paths))
    compare_with_full_scan(sources, pa.concat_tables(map(pq.read_table, sources)))


@pytest.mark.parametrize("kind", ["consensus", "published"])
def test_pulled_and_served_files_answer_like_a_full_scan(
    alliance, version, tmp_path, kind
):
    flags = ["--table=labs", f"--view={kind}", f"--version={version.number}"]
    alliance.run_as("reader", "pool", "pull", *flags, f"--output={tmp_path}")
    compare_files(tmp_path.iterdir())
    with alliance.start_server("reader", "pool", "serve") as url:
        urls = alliance.run_as("reader", "pool", "urls", *flags, f"--gateway={url}")
        expected = pq.read_table(tmp_path, columns=["lactate", "sex"])
        compare_with_full_scan(urls.split(), expected)


@pytest.mark.parametrize("release", [1, 2, 3])
def test_files_of_earlier_releases_answer_like_a_full_scan(tmp_path, release):
    subprocess.run(
        [
            *("go", "test", "-count=1", "./test/compatibility"),
            f"-run=TestStoredAllianceServesItsPool/release-{release}",
            f"-export-directory={tmp_path}",
        ],
        cwd=REPOSITORY_ROOT,
        check=True,
    )
    for kind in ("consensus", "published"):
        compare_files(tmp_path.glob(f"labs-{kind}-*"))
