"""Plants violations in a history with a revision, a recall inside a stripe, and both accounting rules."""

import io
import json

import cbor2
import pyarrow
import pyarrow.parquet
import pytest

from ..accounting import convert_rho
from ..checks import CHECKS
from ..feature_checks import count_feature_evidence
from ..history import History
from ..signatures import count_signatures, encode_cbor, encode_message, encode_score
from ..table_pulls import NULL_COLUMN, describe_file
from .example_history import (
    build_leaf,
    build_publish,
    derive_point,
    encode_base64,
    set_field,
    sign_message,
)

FIRST_COLUMNS = {"age": "ages", "sepsis": "labels"}
WIDENED_COLUMNS = {"age": "ages", "ward": NULL_COLUMN, "sepsis": "labels"}
SECOND_COLUMNS = WIDENED_COLUMNS | {"ward": "wards"}
STRIPE = {
    "digest": "stripe",
    "data_shard_count": 1,
    "nodes": ["storage-1"],
    "files": ["file-a", "file-b", "unregistered", "file-c"],
}
# The rho of one fit at epsilon 3. A cap of 4.5 covers two.
RHO = 0.12
LEAVES = [
    build_leaf(0, "a"),
    build_leaf(1, "b"),
    build_leaf(2, "c", site="site-1", generator_id="revised", revision=2),
    build_leaf(3, "b", kind="recall"),
    build_leaf(4, "", kind="model", source_indexes=[0], colluder_count=1),
]


def build_pull(version, columns_by_index, view="published", **flags):
    files = [
        {"index": index, "row_count": 10, "columns": columns}
        for index, columns in columns_by_index.items()
    ]
    return {
        "kind": "table_pull",
        "stage": "restore",
        "table": "labs",
        "view": view,
        "version": version,
        "flags": flags,
        "files": files,
    }


def build_fit(site, artifact_id, **fields):
    return {
        "kind": "train",
        "start": 0,
        "site": site,
        "table": "labs",
        "epsilon": 3,
        "artifacts": [{"id": artifact_id, "kind": "generator"}],
        "rhos": [RHO],
    } | fields


def build_account(ledger, fit_count, usage):
    return {
        "kind": "account",
        "stage": "restore",
        "site": "site-0",
        "ledger": ledger,
        "rule": "renyi",
        "cap": 4.5,
        "sum_epsilon": 3 * fit_count,
        "rho": RHO * fit_count,
        "usage": usage,
    }


def build_trail():
    manifest = {
        "site": "site-1",
        "release_id": "c",
        "table": "labs",
        "revision": 2,
        "content_digest": "0c",
    }
    submission = {"sequence": 0, "manifest": manifest}
    score = {"validator": "site-2", "statistics": [0, 0.1], "summary_digest": "5a"}
    submission["signature"] = encode_base64(
        sign_message(encode_message("cirrus manifest", manifest), 1)
    )
    score["signature"] = encode_base64(sign_message(encode_score(submission, score), 2))
    members = [
        {"name": f"site-{scalar}", "signing_key": encode_base64(derive_point(scalar))}
        for scalar in (1, 2)
    ]
    return [
        {"submission": submission},
        {
            "scores": {"sequence": 0, "scores": [score]},
            "verdict": {"sequence": 0, "state": "accepted"},
        },
        {"member": members[0]},
        {"new_key": members[1]},
    ]


def build_events():
    rule = {"kind": "accounting_rule", "site": "site-0", "rule": "renyi", "cap": 4.5}
    schema = {"kind": "schema", "table": "labs"}
    usage = {"renyi_epsilon": convert_rho(3 * RHO, 1e-7), "is_exceeded": True}
    events = {
        "log": {"leaves": LEAVES},
        "audit": {"trail": build_trail()},
        "schema_1": schema | {"revision": 1, "columns": list(FIRST_COLUMNS)},
        "schema_2": schema | {"revision": 2, "columns": list(SECOND_COLUMNS)},
        "destructive_alter": {"status": 1, "error": "column hba1c was removed"},
        "first_fit": build_fit("site-0", "generator"),
        "second_fit": build_fit("site-0", "second"),
        "third_fit": build_fit("site-0", "third"),
        "revised_fit": build_fit("site-1", "revised", revision=2),
        "validator_fit": build_fit("site-2", "reference", revision=2),
        "first_publish": build_publish(2, "a"),
        # A new pool has lost it, so the log lacks it.
        "second_publish": build_publish(2, "lost", generator_id="second"),
        "refusal": build_publish(2, "past-cap")
        | {"release": None, "code": "over_budget"},
        "exchange_rule": rule | {"ledger": "exchange"},
        "site_rule": rule | {"ledger": "site"},
        "exchange_account": build_account("exchange", 2, None),
        "site_account": build_account("site", 3, usage),
        "rule_change": {"site": "site-0", "error": "below what it has already spent"},
        "early_pull": build_pull(2, {0: FIRST_COLUMNS, 1: FIRST_COLUMNS}),
        "late_pull": build_pull(4, {0: WIDENED_COLUMNS, 2: SECOND_COLUMNS}),
        "recalled_pull": build_pull(
            4,
            {0: WIDENED_COLUMNS, 1: WIDENED_COLUMNS},
            include_recalled=True,
            site="site-0",
        ),
        "view": build_pull(5, {0: FIRST_COLUMNS, 2: FIRST_COLUMNS}, "consensus"),
        "packed_recall": {"stripe": STRIPE, "digest": "file-b"},
        "stripe_read": {
            "stage": "migration",
            "digest": "stripe",
            "stripe": STRIPE | {"data_shard_count": 2, "nodes": ["storage-6"]},
        },
    }
    events["repeated_view"] = events["view"]
    for name in "abc":
        digest = f"file-{name}"
        columns = SECOND_COLUMNS if name == "c" else FIRST_COLUMNS
        events[f"file_{name}"] = {"kind": "file", "actual_digest": digest}
        events[f"stored_{name}"] = {
            "kind": "stored_file",
            "digest": digest,
            "columns": columns,
        }
    for name, event in events.items():
        start = event.get("start", 20)
        events[name] = {"kind": name, "start": start, "end": start + 1} | event
    return json.loads(json.dumps(events))


MUTATIONS = {
    "P5 table pulls": [
        ("repeated_view.files.0.columns.age", "other", "differs from its first read"),
        ("early_pull.files.0.columns", WIDENED_COLUMNS, "columns of revision 1"),
        ("late_pull.files.0.columns", FIRST_COLUMNS, "columns of revision 2"),
        ("view.files.0.columns", SECOND_COLUMNS, "columns of revision 1"),
        ("late_pull.files.0.columns.ward", "wards", "other values"),
        ("late_pull.files.0.columns.age", "shifted", "other values"),
        ("late_pull.files.1.columns.ward", NULL_COLUMN, "other values"),
        ("late_pull.files.1.row_count", 9, "9 rows"),
        ("view.files.0.columns.age", NULL_COLUMN, "column without values"),
        ("stored_a.digest", "other", "never read"),
        # The recall hides a neighbour, changes an earlier version, or has no effect.
        ("late_pull.files.0.index", 1, "other batches"),
        ("early_pull", build_pull(2, {0: FIRST_COLUMNS}), "other batches"),
        ("recalled_pull.flags.include_recalled", False, "other batches"),
        ("view.files.1.index", 1, "other batches"),
    ],
    "P5 revisions": [
        ("revised_fit.revision", 1, "generator's revision 1"),
        ("stored_c.columns", FIRST_COLUMNS, "not stored with the columns"),
        ("validator_fit.revision", 1, "without a reference"),
        (
            "log.leaves.4",
            build_leaf(
                4, "", kind="model", source_indexes=[0, 2], colluder_count=1, revision=2
            ),
            "only 1 publishers",
        ),
        ("destructive_alter.status", 0, "drops columns"),
    ],
    "P7 signatures": [
        ("audit.trail.0.submission.manifest.revision", 3, "manifest of"),
        ("audit.trail.0.submission.manifest.content_digest", "0d", "a score of"),
        ("audit.trail.1.scores.scores.0.statistics", [0, 0.2], "a score of"),
        ("audit.trail.1.scores.scores.0.summary_digest", "5b", "a score of"),
        ("audit.trail.1.scores.scores.0.validator", "site-1", "not signed by site-1"),
        ("audit.trail.3.new_key.name", "site-3", "not signed by site-2"),
    ],
    "P2 recalled stripes": [
        ("file_a.actual_digest", "other", "neighbour file-a"),
        ("file_c.start", 5, "neighbour file-c"),
        ("file_b.actual_digest", "other", "recalled file file-b"),
        ("stripe_read.stripe.files", ["file-a", "file-c"], "same files"),
        ("stripe_read.stripe", None, "same files"),
    ],
    "P3 accounting rules": [
        ("refusal.release", {"generator_id": "third"}, "by renyi, over the exchange's"),
        ("second_fit.rhos", [2 * RHO], "by renyi, over the site's"),
        ("site_rule.rule", "sum", "6.0 by sum, over the site's"),
        ("exchange_account.rule", "sum", "has the cap 4.5 by sum"),
        ("exchange_account.cap", 6, "has the cap 6"),
        ("exchange_account.sum_epsilon", 3, "hides a charge"),
        ("site_account.sum_epsilon", 6, "hides a charge"),
        ("site_account.sum_epsilon", 12, "counts a charge twice"),
        ("exchange_account.rho", RHO, "understates rho"),
        ("site_account.usage.renyi_epsilon", 4.5, "understates the total"),
        ("site_account.usage.is_exceeded", False, "is_exceeded=True"),
        ("rule_change.error", "", "a rule by which it exceeds"),
    ],
}


@pytest.mark.parametrize("check", MUTATIONS)
def test_correct_history_has_no_violations(check):
    assert list(CHECKS[check](History(build_events().values()))) == []


@pytest.mark.parametrize(
    ("check", "path", "value", "expected"),
    [
        pytest.param(check, *case, id=f"{check}: {case[0]}")
        for check, cases in MUTATIONS.items()
        for case in cases
    ],
)
def test_mutation_is_detected(check, path, value, expected):
    events = build_events()
    set_field(events, path, value)
    assert any(expected in text for text in CHECKS[check](History(events.values())))


@pytest.mark.parametrize(
    ("name", "path", "value"),
    [
        ("stripes.read_after.migration", "packed_recall.stripe.files", ["file-b"]),
        ("stripes.read_after.migration", "packed_recall.digest", "file-a"),
        ("stripes.recalled_beside_other_site", "log.leaves.2", build_leaf(2, "c")),
        ("stripes.reencoded", "stripe_read.stripe.data_shard_count", 1),
        ("stripes.moved", "stripe_read.stripe.nodes", ["storage-1"]),
        ("recalled_pulls.earlier_version", "early_pull.stage", "before_recall"),
        ("recalled_pulls.consensus", "packed_recall.digest", "file-a"),
        ("repeated_pulls.restore.consensus.revision_1", "view.version", 4),
        ("revisions.widened_files", "log.leaves.2", build_leaf(2, "c")),
        ("revisions.refused_removals", "destructive_alter.error", "timeout"),
        ("accounting.refused_rule_changes", "rule_change.error", "timeout"),
        ("accounting.refused_by.site.renyi", "refusal.code", "unavailable"),
        ("accounting.refused_by.site.renyi", "site_rule.cap", 10),
        ("accounting.accepted_beyond_sum", "second_publish.release", None),
        ("accounting.reported_excess.renyi", "site_account.usage", None),
    ],
)
def test_evidence_needs_its_event(name, path, value):
    events = build_events()
    assert count_feature_evidence(History(events.values()))[name] > 0
    set_field(events, path, value)
    assert count_feature_evidence(History(events.values()))[name] == 0


def test_description_depends_on_values_and_not_on_encoding():
    def describe_ages(ages, **options):
        wards = pyarrow.nulls(len(ages), pyarrow.string())
        file = io.BytesIO()
        table = pyarrow.table({"age": ages, "ward": wards})
        pyarrow.parquet.write_table(table, file, **options)
        return describe_file(file.getvalue())

    description = describe_ages([1, None, 2])
    assert description["row_count"] == 3
    assert description["columns"]["ward"] == NULL_COLUMN
    assert description == describe_ages([1, None, 2], use_dictionary=False)
    assert description != describe_ages([2, None, 1])


def test_signatures_are_evidence_only_with_signing_keys():
    events = build_events()
    assert count_signatures(History(events.values())) == 2
    del events["audit"]["trail"][2:]
    assert count_signatures(History(events.values())) == 0


def test_cbor_matches_an_independent_encoder():
    integers = [0, 23, 24, 255, 256, 65536, 2**32]
    floats = [0.0, 1.5, 65504.0, 100000.0, 0.1, 1e300, -4.0]
    value = {"long key": [*integers, *floats], "b": [True, b"bytes", "x" * 300]}
    assert encode_cbor(value) == cbor2.dumps(value, canonical=True)
