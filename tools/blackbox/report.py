"""Counts the evidence in a history, so that a run that exercised nothing cannot pass."""

from collections import Counter

from .checks import find_violations
from .egress import SCORE_FRAME_CALL
from .faults import NODE_ACTIONS, SITE_ACTIONS
from .feature_checks import count_feature_evidence
from .focused_scenarios import COMMON_EVIDENCE, FOCUSED_SCENARIOS
from .history import History, Json
from .maintenance import LINK_KINDS, PROCEDURES
from .operation_evidence import (
    REQUIRED_LOCAL_OPERATION_EVIDENCE,
    REQUIRED_OPERATION_EVIDENCE,
    count_focused_evidence,
    count_operation_evidence,
)
from .readers import READER
from .signatures import count_signatures

REQUIRED_EVIDENCE = [
    *(
        f"events.{kind}"
        for kind in (
            "log",
            "audit",
            "checkpoint",
            "page",
            "file",
            "view",
            "pull",
            "refusal",
            "no_quorum",
            "misread_input",
            "overload",
        )
    ),
    "releases.labs.accepted",
    "releases.scans.accepted",
    "releases.mislabeled.rejected",
    "releases.seen_pending",
    "releases.acknowledged_repeatedly",
    "publishes.conflict",
    "scores.of_summary",
    "scores.of_file",
    "signatures",
    "views.labs",
    "views.scans",
    "views.rendered_by_reader",
    "entries.withdrawal",
    "scan_views.drawn",
    "old_key.before.answered",
    "old_key.propagated.forbidden",
    "sites.at_cap",
    "sites.trained_past_cap",
    *(f"faults.site.{action}" for action in SITE_ACTIONS),
    *REQUIRED_OPERATION_EVIDENCE,
]
REQUIRED_LOCAL_EVIDENCE = [
    "egress.requests",
    "egress.score_frames",
    "panels.resumed",
    *(f"cut_links.{'-'.join(kinds)}" for kinds in LINK_KINDS),
    *(f"procedures_under_load.{name}" for name in PROCEDURES),
    "full_read.storage minority down",
    "full_read.coordinators down",
    *(
        f"faults.{role}.{action}"
        for role in ("coordinator", "storage")
        for action in NODE_ACTIONS
    ),
    *REQUIRED_LOCAL_OPERATION_EVIDENCE,
]
REQUIRED_UPGRADE_EVIDENCE = [
    "upgrade.under_load",
    "upgrade.earlier_views.labs",
    "upgrade.earlier_views.scans",
    "events.earlier_read",
    "events.earlier_publish",
]


def count_evidence(history: History) -> Counter[str]:
    counts = Counter(
        {f"events.{kind}": len(events) for kind, events in history.events.items()}
    )
    for event in history.events["publish"]:
        outcome = event["release"]["state"] if event["release"] else event["code"]
        counts[f"publishes.{outcome or 'failed'}"] += 1
    for (site, _), events in history.acknowledgements.items():
        release = events[-1]["release"]
        group = (
            "mislabeled"
            if site in history.setup["mislabeled_sites"]
            else release["table"]
        )
        counts[f"releases.{group}.{release['state']}"] += 1
        counts["releases.seen_pending"] += any(
            e["release"]["state"] == "pending" for e in events
        )
        counts["releases.acknowledged_repeatedly"] += (
            sum(e["kind"] == "publish" for e in events) > 1
        )
    for event in history.events["fault"]:
        if event["role"] != "site" and not history.is_under_load(event["start"]):
            counts["faults.after_load"] += 1
        if event.get("blocked_count") != 0:
            counts[f"faults.{event['role']}.{event['action']}"] += 1
    for event in history.events["cut_link"]:
        counts[f"cut_links.{event['link']}"] += event["blocked_count"] > 0
    for event in history.events["procedure"]:
        counts[f"procedures_under_load.{event['name']}"] += history.is_under_load(
            event["start"]
        )
    for event in history.events["full_read"]:
        counts[f"full_read.{event['condition']}"] += event["count"]
    for event in history.events["egress"]:
        counts["egress.requests"] += len(event["requests"])
        counts["egress.score_frames"] += sum(
            request["call"] == SCORE_FRAME_CALL for request in event["requests"]
        )
        counts["egress.bytes"] += sum(request["size"] for request in event["requests"])
    counts.update(
        f"read_errors.{event['code']}" for event in history.events["read_error"]
    )
    counts.update(f"entries.{entry['kind']}" for entry in history.entries)
    counts.update(f"views.{event['table']}" for event in history.events["view"])
    counts["views.rendered_by_reader"] = sum(
        event["node"] == READER for event in history.events["view"]
    )
    counts["entries.withdrawal"] = sum(
        entry["kind"] == "model" and "reason" in entry for entry in history.entries
    )
    for event in history.events["scan_view"]:
        origin = "copied" if event["copied_count"] else "drawn"
        counts[f"scan_views.{origin}"] += event["fragment_count"] > 0
    for event in history.events["old_key"]:
        counts[f"old_key.{event['phase']}.{event['code']}"] += 1
    for event in history.events["site_refusal"]:
        code = event["code"]
        counts[f"site_refusals.{code}"] += 1
    counts["signatures"] = count_signatures(history)
    counts += count_panel_evidence(history) + count_operation_evidence(history)
    counts += count_focused_evidence(history) + count_feature_evidence(history)
    return counts + count_exhausted_sites(history) + count_upgrade_evidence(history)


def count_panel_evidence(history: History) -> Counter[str]:
    """A node that resumes a lab batch's panel has no summary, so the panel scores the file."""
    tables = {
        item["sequence"]: item["manifest"]["table"]
        for item in history.list_trail_items("submission")
    }
    counts: Counter[str] = Counter()
    for panel in history.list_trail_items("scores"):
        scores = panel["scores"] or []
        file_count = sum("summary_digest" not in score for score in scores)
        counts["scores.of_file"] += file_count
        counts["scores.of_summary"] += len(scores) - file_count
        counts["panels.resumed"] += (
            tables[panel["sequence"]] == "labs" and file_count > 2
        )
    return counts


def count_upgrade_evidence(history: History) -> Counter[str]:
    counts: Counter[str] = Counter()
    for upgrade in history.events["upgrade"]:
        counts["upgrade.under_load"] += history.is_under_load(upgrade["end"])
        for view in history.events["view"]:
            counts[f"upgrade.earlier_views.{view['table']}"] += (
                view["end"] < upgrade["start"]
            )
    return counts


def count_exhausted_sites(history: History) -> Counter[str]:
    trained: Counter[str] = Counter()
    charged: Counter[str] = Counter()
    for event in history.events["train"]:
        trained[event["site"]] += round(event["epsilon"] * 1e6) * len(
            event["artifacts"]
        )
    for event in history.trail:
        if "charge" in event:
            charged[event["actor"]] += event["charge"]["cost"]["micro_epsilon"]
    counts: Counter[str] = Counter()
    for site, total in trained.items():
        cap = round(history.setup["caps"][site] * 1e6)
        counts["sites.at_cap"] += charged[site] == cap
        counts["sites.trained_past_cap"] += total > cap
    return counts


def build_report(history: History) -> Json:
    evidence = count_evidence(history)
    is_local = any(event["is_local"] for event in history.events["setup"])
    required = REQUIRED_EVIDENCE + (REQUIRED_LOCAL_EVIDENCE if is_local else [])
    if any(event["is_upgrade"] for event in history.events["setup"]):
        required += REQUIRED_UPGRADE_EVIDENCE
    for event in history.events["focused_scenario"]:
        required = COMMON_EVIDENCE + FOCUSED_SCENARIOS[event["name"]].required_evidence
    return {
        "violations": find_violations(history),
        "missing_evidence": [name for name in required if not evidence[name]],
        "evidence": dict(sorted(evidence.items())),
    }
