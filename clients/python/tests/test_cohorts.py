"""Seeds and cohorts, against DuckDB's evaluation of the same predicates."""

import json
import random
import subprocess
import warnings

import duckdb
import pyarrow.parquet as pq
import pytest
from cirrus_pool import CohortWarning
from cirrus_pool.torch import PoolDataset

pytestmark = pytest.mark.filterwarnings("ignore::cirrus_pool.CohortWarning")


def list_rows(table):
    return list(
        zip(*(table[name].to_pylist() for name in table.column_names[:12]), strict=True)
    )


def select_rows(table, predicate):
    """Return the rows that DuckDB selects. A division by zero is NULL, as in SQLite."""
    connection = duckdb.connect(
        config={
            "threads": 1,
            "ieee_floating_point_ops": False,
            "error_on_division_by_zero": False,
        }
    )
    connection.register("source", table)
    query = f"SELECT coalesce({predicate}, false) FROM source"
    return table.filter(
        [is_selected for (is_selected,) in connection.sql(query).fetchall()]
    )


class PredicateGenerator:
    def __init__(self, table, schema, seed):
        self.table, self.random = table, random.Random(seed)
        columns = schema["columns"]
        self.numbers = [c["name"] for c in columns if c["type"] != "category"]
        self.categories = [c for c in columns if c["type"] == "category"]

    def draw_value(self, name):
        # DuckDB reads a literal without an exponent as a decimal.
        return f"{self.random.choice(self.table[name].drop_null()).as_py():.10e}"

    def draw_number(self, depth):
        name = self.random.choice(self.numbers)
        if depth == 0:
            return self.random.choice(
                [name, name.upper(), f'"{name}"', self.draw_value(name)]
            )
        left, right = self.draw_number(depth - 1), self.draw_number(depth - 1)
        if self.random.random() < 0.3:
            return f"(-({left}) / ({right}))"
        return f"{left} {self.random.choice('+-*')} {right}"

    def draw_atom(self):
        name, category = (
            self.random.choice(self.numbers),
            self.random.choice(self.categories),
        )
        negation = self.random.choice(["", "NOT "])
        operator = self.random.choice(["<", "<=", "=", "<>", "!=", ">=", ">"])
        low, high = sorted((self.draw_value(name) for _ in range(2)), key=float)
        value = self.random.choice(category["values"])
        return self.random.choice(
            [
                f"{name} {operator} {low}",
                f"{self.draw_number(self.random.randrange(3))} {operator} {self.draw_number(1)}",
                f"{name} {negation}BETWEEN {low} AND {high}",
                f"{name} {negation}IN ({low}, {high})",
                f"{self.draw_number(1)} IS {negation}NULL",
                f"{category['name']} {negation}IN ('{value}')",
                f"'{value}' {self.random.choice(['=', '<>'])} {category['name']}",
            ]
        )

    def draw_predicate(self, depth):
        if depth == 0:
            return self.draw_atom()
        left, right = (
            self.draw_predicate(self.random.randrange(depth)) for _ in range(2)
        )
        joined = f"{left} {self.random.choice(['AND', 'OR', 'or not'])} {right}"
        return self.random.choice(
            [joined, f"({joined})", f"NOT ({joined})", f"NOT {joined}"]
        )


def test_random_predicates_select_the_rows_that_duckdb_does(version):
    options = {"view": "published", "max_batch_count": 1}
    table = version.open_view("labs", **options).to_arrow()
    generator = PredicateGenerator(table, version.schemas["labs"], seed=0)
    partial_count = 0
    for index in range(200):
        predicate = generator.draw_predicate(index % 4)
        expected = select_rows(table, predicate)
        if len(expected):
            actual = version.open_view("labs", where=predicate, **options).to_arrow()
            assert actual.to_pandas().equals(expected.to_pandas()), predicate
        else:
            with pytest.raises(ValueError, match="the cohort is empty"):
                version.open_view("labs", where=predicate, **options)
        partial_count += 0 < len(expected) < len(table)
    assert partial_count > 150


@pytest.mark.parametrize("view", ["consensus", "published"])
@pytest.mark.parametrize("table", ["labs", "scans"])
def test_cohort_is_the_selected_rows_of_its_view(version, table, view):
    label = version.schemas["scans"]["columns"][1]["values"][1]
    predicate = {"labs": "age < 40 AND sex = 'F'", "scans": f"label = '{label}'"}[table]
    options = {"view": view, "max_batch_count": 2}
    expected = select_rows(version.open_view(table, **options).to_arrow(), predicate)
    cohort = version.open_view(table, where=predicate, **options)
    assert cohort.to_arrow().to_pylist() == expected.to_pylist()
    assert cohort.row_count == sum(batch["row_count"] for batch in cohort.batches)
    minibatches = PoolDataset(cohort, 500).iterate_epoch()
    assert sum(len(minibatch["label"]) for minibatch in minibatches) == len(expected)


def test_row_count_counts_the_rows_of_the_cohort(version):
    predicate = "sepsis = '1' AND age > 70"
    with warnings.catch_warnings():
        warnings.simplefilter("error", CohortWarning)
        version.open_view("labs", where="sex = 'F'", row_count=10)
    first, second = (
        version.open_view(
            "labs", where=predicate, row_count=20_500, seed=seed
        ).to_arrow()
        for seed in (0, 1)
    )
    assert len(select_rows(first, predicate)) == len(first) == 20_500
    assert len(set(list_rows(first) + list_rows(second))) > 0.999 * 41_000


def test_rare_cohort_warns_and_an_empty_one_is_refused(version):
    ages = version.open_view("labs", row_count=100_000).to_pandas()["age"]
    counts = ages[ages > 60].value_counts()
    rare = f"age = {(counts - 400).abs().idxmin()} AND sepsis = '1' AND sex = 'F'"
    with pytest.warns(CohortWarning, match="within the privacy noise"):
        version.open_view("labs", where=rare, row_count=100)
    for predicate, message in [
        ("age > 200", "no value of its columns"),
        ("age + lactate + troponin < 0", "0 of .* rows of the consensus model"),
        ("sex = 'f'", "not a value of column"),
    ]:
        with pytest.raises(ValueError, match=message):
            version.open_view("labs", where=predicate, row_count=1 << 40)


@pytest.mark.parametrize("options", [{"max_batch_count": 1}, {"row_count": 5000}])
def test_seeds_are_independent_and_seed_0_is_the_default(version, options):
    default, *draws = (
        list_rows(version.open_view("labs", **options, **seed).to_arrow())
        for seed in ({}, {"seed": 0}, {"seed": 1}, {"seed": 2**64 - 1})
    )
    assert draws[0] == default
    assert len({row for draw in draws for row in draw}) > 0.999 * 3 * len(default)
    with pytest.raises(ValueError, match="excludes the published view"):
        version.open_view("labs", view="published", seed=1)


def test_checkpoint_belongs_to_its_seed_and_cohort(version):
    state = PoolDataset(version.open_view("labs", row_count=99), 9).state_dict()
    for options in ({"seed": 1}, {"where": "age > 50"}):
        dataset = PoolDataset(version.open_view("labs", row_count=99, **options), 9)
        with pytest.raises(ValueError, match="the checkpoint has selection"):
            dataset.load_state_dict(state)


def test_pull_gives_the_rows_of_python(alliance, version, tmp_path):
    def pull_rows(*flags):
        flags += ("--version", version.number, "--output", tmp_path, "--json")
        output = alliance.run_as(
            "reader", "pool", "pull", "--table=labs", "--rows=300", *flags
        )
        return json.loads(output)

    report = pull_rows("--seed=7", "--where=age < 30")
    assert report["row_count"] == 300
    assert 0 < report["cohort_share"] < 0.5
    expected = version.open_view("labs", row_count=300, seed=7, where="age < 30")
    assert pq.read_table(tmp_path).to_pylist() == expected.to_arrow().to_pylist()
    for flags in (["--seed=8", "--where=age < 30"], ["--seed=7", "--where=age < 31"]):
        with pytest.raises(subprocess.CalledProcessError):
            pull_rows(*flags)
