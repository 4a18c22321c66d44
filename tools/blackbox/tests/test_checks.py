import pytest

from ..checks import CHECKS, find_violations
from ..focused_scenarios import FOCUSED_SCENARIOS
from ..history import History
from ..report import build_report
from .example_history import (
    LEAVES,
    NOTE,
    POOL_KEY,
    ROTATED_SCALAR,
    VALIDATORS,
    build_events,
    build_leaf,
    build_publish,
    build_trail,
    set_field,
    sign_checkpoint,
)
from .test_feature_checks import MUTATIONS as FEATURE_MUTATIONS

FAILING_SCORES = [{"validator": name, "statistics": [2]} for name in VALIDATORS[1:6]]
TRAIL = build_trail()
MODEL_LEAF = build_leaf(
    2, "", kind="model", source_indexes=[0], colluder_count=1, format=2
)
RECALL_LEAF = build_leaf(3, "a", kind="recall", format=2)
UPLOAD = build_events()["egress"]["requests"][0]
OTHER_POOL_KEY = f"other{POOL_KEY}"
NEW_POOL = {
    "kind": "new_pool",
    "pool_key": POOL_KEY,
    "version": 2,
    "backup_version": 2,
    "old_version": 2,
} | dict.fromkeys(("backup_start", "start", "restore_end", "end"), 0)

# For each check: the path of a field, its new value, and part of the expected message.
MUTATIONS = {
    "P1 egress": [
        ("file_a.has_canary", True, "patient identifier"),
        ("egress.leaks", ["generator.model"], "bytes of generator.model"),
        ("egress.requests.0.size", 20_000, "outside a batch"),
        (
            "egress.requests",
            [UPLOAD, UPLOAD | {"digest": "other"}],
            "match no manifest",
        ),
    ],
    "P2 durability": [
        ("full_read.failures", {"file-a": "not_found"}, "unreadable"),
        ("file_a.actual_digest", "other", "wrong bytes"),
        ("file_c.kind", "ignored", "never read back"),
        ("audit.trail", TRAIL[:6], "missing from the audit trail"),
        ("lookup.release", None, "later not_found"),
    ],
    "P3 budgets": [
        ("setup.caps.site-0", 0.999999, "over its cap"),
        ("audit.trail", [*TRAIL, TRAIL[1]], "charged twice"),
        ("audit.trail.1.charge.cost.micro_epsilon", 1, "not 1000000"),
        ("audit.trail.1", {}, "uncharged generator"),
        ("train.epsilon", 0.5, "misstates"),
    ],
    "P3 training": [
        ("train.rhos.0", 0.01497, "lost epsilon 1.006"),
        ("train.rhos.1", 0.015, "lost epsilon 1.000"),
        ("misread_input.status", 0, "not refused"),
        ("misread_input.error", "no such file", "not refused"),
        ("misread_input.spent_after.micro_epsilon", 2, "raised the spent budget"),
    ],
    "P4 release IDs": [
        ("log.leaves", [*LEAVES, build_leaf(2, "a")], "2 times"),
        ("log.leaves", [*LEAVES, build_leaf(2, "z")], "never published"),
        ("repeat.release.file_digest", "other", "different contents"),
        ("repeat.release.state", "rejected", "several outcomes"),
        ("repeat.release.state", "pending", "pending again"),
        ("repeat.rows", 11, "conflicting publish"),
        ("repeat.code", "over_budget", "not its first outcome"),
        ("repeat.code", "forbidden", "got forbidden"),
        ("repeat.code", "conflict", "identical repeat"),
    ],
    "P5 version order": [
        ("checkpoint.note", sign_checkpoint(LEAVES[:1]), "stale version 1 after 2"),
    ],
    "P5 checkpoints": [
        ("checkpoint.note", NOTE.replace("pool", "other", 1), "invalid signature"),
        ("checkpoint.note", sign_checkpoint(LEAVES[::-1]), "root of version 2 differs"),
        ("checkpoint.request.version", 1, "returned 2"),
        ("checkpoint.proof", None, "consistency proof"),
        ("log.leaves", LEAVES[:1], "beyond the final log"),
        ("rotation.kind", "ignored", "invalid signature"),
        ("relayed.prefix", None, "request for version 1 returned 2"),
        ("relayed.prefix.version", 2, "no prefix"),
        ("relayed.prefix.root_hash", "AAAA", "root of version 1 differs"),
        ("relayed.prefix.proof", None, "prefix proof"),
        ("relayed.note", sign_checkpoint(LEAVES[::-1], ROTATED_SCALAR), "relayed root"),
    ],
    "P5 pinned reads": [
        ("page.version", 3, "beyond the final log"),
        ("page.version", 1, "differs from the final log"),
        ("page.proof", ["AAAA"], "inclusion proof"),
        ("pull.digests", ["file-a", "file-b"], "other files"),
        ("log_index.model_index", 1, "model_index"),
        ("view.actual_digest", "other", "Cirrus-Digest"),
        ("second_view.digest", "other", "differs between reads"),
        ("second_view.pages_digest", "other", "rows of view differ"),
        ("second_view.is_earlier_layout", True, "null counts"),
    ],
    "P6 verdict order": [
        ("audit.trail", [*TRAIL, TRAIL[3]], "2 verdicts"),
        ("audit.trail.5", {}, "without an accepting verdict"),
        ("log.leaves", LEAVES[:1], "which the audit trail accepts"),
        ("log.leaves", [*LEAVES, build_leaf(2, "c")], "rejected release"),
        ("accepted.release.version", 2, "not at version 2"),
        ("file_c.role", "reader", "a reader downloaded file-c"),
        ("file_b.end", 5, "a reader downloaded file-b"),
    ],
    "P7 quorums": [
        ("audit.trail.3.scores.scores.0.validator", "site-2", "only 4 scores"),
        ("audit.trail.3.scores.scores.0.validator", "site-0", "ineligible"),
        ("audit.trail.3.scores.scores", FAILING_SCORES, "0 passes"),
        ("audit.trail.0.policy.colluder_count", 6, "5 passes"),
        ("audit.trail.2.submission.inspection", [2], "failed inspection"),
    ],
    "P7 validator outage": [
        (
            "pending",
            build_publish(6, "b", state="accepted", version=2) | {"end": 7},
            "four validators",
        ),
        ("pending.code", "overloaded", "validators were away"),
    ],
    "table members": [
        ("audit.trail.0.member_set.members", VALIDATORS[:-1], "non-members"),
        ("audit.trail.2.submission.manifest.site", "outsider", "['outsider']"),
        ("audit.trail.0.member_set.colluder_count", 2, "colluder count of 2"),
    ],
    "table removals": [("table_removal.end", 8, "its site was removed")],
    "sealed reads": [("read_without_tiles.code", "not_found", "gave not_found")],
    "backups": [
        ("backup.expected_digests", ["t", "v"], "lacks tile v"),
        ("backup.digests_by_file.u", "other", "wrong bytes"),
        ("backup.rewritten_files", ["t"], "rewrote"),
    ],
    "recalls": [
        (
            "recall",
            {"kind": "recall", "site": "site-0", "release_id": "a"},
            "not in the log",
        )
    ],
    "key rotation": [
        ("relayed.note", NOTE, "only a retired signature"),
        ("audit.start", 30, "only a retired signature"),
        ("retired_certificate.code", "answered", "retired authority"),
        ("revoked_follower.status", 0, "followed the rotation"),
    ],
    "screening": [("setup.mislabeled_sites", ["site-0"], "mislabeled release")],
    "scan views": [
        ("scan_view.copied_count", 1, "model 2 contains published pixels"),
        ("upgrade.kind", "ignored", "model 1 contains published pixels"),
    ],
    "revocation": [
        ("old_key.code", "answered", "answered get-latest"),
        ("old_key_at_storage.phase", "propagated", "answered get-checkpoint"),
    ],
    "new pool": [
        ("new_pool", NEW_POOL, "kept the pool ID"),
        ("new_pool", NEW_POOL | {"backup_version": 3}, "lost version 3"),
        ("new_pool", NEW_POOL | {"pool_key": OTHER_POOL_KEY}, "note of the old pool"),
    ],
    "open requests": [("open_request.code", "answered", "after its key's revocation")],
    "settings": [
        ("settings_read.values.cap", 9, "cap is 9"),
        ("settings_read.values", {}, "cap is False"),
        ("settings_read.values.node", True, "node is True"),
        ("setting.end", 30, "command set 9"),
    ],
    "overload": [
        ("site_refusal.retry_after_ms", 0, "site_refusal has no retry time"),
        ("read_error.code", "overloaded", "read_error has no retry time"),
        ("read_error.is_fault_free", True, "failed without a fault"),
    ],
    "upgrade": [("repeat.release", None, "failed while nodes were upgraded")],
    "audit trail": [
        ("audit.status", 1, "audit verify failed"),
        ("early_audit.trail.1", {}, "not a prefix"),
    ],
    "served models": [
        ("log.leaves", [*LEAVES, MODEL_LEAF], "only 1 publishers"),
        ("log.leaves", [*LEAVES, MODEL_LEAF, RECALL_LEAF], "recalled batch"),
    ],
    "broken links": [
        (
            "cut_link",
            {"kind": "cut_link", "start": 900, "end": 906, "ends": ["a", "b"]},
            "nothing was accepted",
        ),
    ],
    "liveness": [
        ("exit", {"kind": "exit", "name": "node", "status": 2, "log": ""}, "exited"),
        ("log", {"kind": "abort", "error": ""}, "aborted"),
        ("pending.is_hung", True, "ignored its --timeout"),
        ("read_error.code", "forbidden", "valid read"),
        ("lookup.release.state", "pending", "still pending"),
    ],
}


def test_correct_history_has_no_violations():
    assert find_violations(History(build_events().values())) == []


def test_every_check_has_a_mutation():
    assert MUTATIONS.keys() | FEATURE_MUTATIONS.keys() == CHECKS.keys()


@pytest.mark.parametrize(
    ("check", "path", "value", "expected"),
    [
        pytest.param(check, *case, id=f"{check}: {case[2]}")
        for check, cases in MUTATIONS.items()
        for case in cases
    ],
)
def test_mutation_is_detected(check, path, value, expected):
    events = build_events()
    set_field(events, path, value)
    violations = find_violations(History(events.values()))
    assert any(text.startswith(check) and expected in text for text in violations)


def test_read_concurrent_with_a_verdict_may_be_older():
    events = build_events()
    events["checkpoint"] |= {
        "start": 10.5,
        "note": sign_checkpoint(LEAVES[:1]),
        "proof": None,
    }
    assert find_violations(History(events.values())) == []


@pytest.mark.parametrize(
    ("version", "backup_start", "is_violation"),
    [(1, 0, False), (2, 0, True), (1, 999, True)],
)
def test_new_pool_may_lose_only_later_versions(version, backup_start, is_violation):
    events = build_events()
    events = {name: event for name, event in events.items() if event["kind"] != "view"}
    events["log"]["leaves"] = LEAVES[:1]
    events["new_pool"] = NEW_POOL | {
        "version": version,
        "backup_start": backup_start,
        "restore_end": 1000,
    }
    violations = find_violations(History(events.values()))
    assert any("is not at version 2" in text for text in violations) == is_violation


def test_history_without_faults_lacks_evidence():
    report = build_report(History(build_events().values()))
    assert "faults.storage.wipe" in report["missing_evidence"]


@pytest.mark.parametrize(
    ("listing_end", "sealed_end", "expected_count"), [(4, 2, 1), (30, 2, 0), (4, 1, 0)]
)
def test_repeat_is_evidence_only_after_its_release_was_sealed(
    listing_end, sealed_end, expected_count
):
    events = build_events()
    del events["pending"]
    events["tiles"]["end"] = listing_end
    events["tiles"]["sealed_ends"]["releases"] = sealed_end
    evidence = build_report(History(events.values()))["evidence"]
    assert evidence.get("sealed.repeats", 0) == expected_count


@pytest.mark.parametrize(
    ("fault_end", "sealed_end", "expected_count"), [(2, 0, 1), (30, 0, 0), (2, 1, 0)]
)
def test_fault_is_unsealed_only_before_a_listing_without_tiles(
    fault_end, sealed_end, expected_count
):
    events = build_events()
    events["tiles"]["sealed_ends"] = {
        "releases": 0,
        "leaves": 0,
        "hashes": 0,
        "events": sealed_end,
    }
    fault = {
        "kind": "fault",
        "role": "storage",
        "action": "kill",
        "start": 1,
        "end": fault_end,
    }
    evidence = build_report(History([*events.values(), fault]))["evidence"]
    assert evidence.get("unsealed_faults.storage.kill", 0) == expected_count


@pytest.mark.parametrize("name", FOCUSED_SCENARIOS)
def test_focused_scenario_without_its_faults_lacks_evidence(name):
    events = [*build_events().values(), {"kind": "focused_scenario", "name": name}]
    missing_evidence = build_report(History(events))["missing_evidence"]
    assert FOCUSED_SCENARIOS[name].required_evidence[0] in missing_evidence
