"""One function for each promise. Each yields a message for every violation in a history."""

import base64
import bisect
import itertools
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator

from .accounting import convert_rho
from .feature_checks import (
    check_accounting_rules,
    check_recalled_stripes,
    check_revisions,
    check_table_pulls,
)
from .history import History, Json, get_release_key
from .merkle import PAGE_SIZE
from .notes import parse_checkpoint, verify_note
from .operation_checks import (
    check_backups,
    check_new_pools,
    check_open_requests,
    check_recalls,
    check_rotation,
    check_sealed_reads,
    check_settings,
    check_table_removals,
)
from .signatures import check_signatures

MIN_SCORE_COUNT = 5
PUBLISHERS_PER_COLLUDER = 5
DEFAULT_DELTA = 1e-9
# A first fit that records no input check pays for it with this much more noise.
INPUT_CHECK_NOISE_FACTOR = 1.006
# Smaller than the smallest model file, which has about 11 KB.
MAX_METADATA_SIZE = 4096
PERMANENT_REFUSALS = (
    "conflict",
    "forbidden",
    "invalid",
    "over_budget",
    "over_quota",
    "uncharged",
)
CONTENT_FIELDS = ("table", "generator_id", "file_digest", "file_size", "row_count")


def get_content(release: Json) -> tuple[object, ...]:
    return tuple(release[field] for field in CONTENT_FIELDS)


def decode_proof(event: Json) -> list[bytes]:
    return [base64.b64decode(item) for item in event["proof"] or []]


def check_egress(history: History) -> Iterator[str]:
    for event in history.events["file"]:
        if event["has_canary"]:
            yield f"file {event['digest']} contains a patient identifier"
    manifests = [item["manifest"] for item in history.list_trail_items("submission")]
    registered = {(*get_release_key(m), m["row_count"]) for m in manifests}
    content_digests = {manifest["content_digest"] for manifest in manifests}
    for event in history.events["egress"]:
        site, requests = event["site"], event["requests"]
        for source in event["leaks"]:
            yield f"{site} sent or logged bytes of {source}"
        upload_calls = {r["call"] for r in requests if r["digest"] in content_digests}
        unknown_digests = set()
        for request in requests:
            is_upload = request["call"] in upload_calls
            size = request["size"] - (request["body_size"] if is_upload else 0)
            if size > MAX_METADATA_SIZE:
                yield f"{site} sent {size} bytes outside a batch in {request['call']}"
            if is_upload and request["is_complete"]:
                unknown_digests |= {request["digest"]} - content_digests
        # Only a publish that failed explains an upload that the ledger never registered.
        failed_count = sum(
            (*get_release_key(publish), publish["rows"]) not in registered
            or not publish["release"]
            for publish in history.events["publish"]
            if publish["site"] == site
        )
        if len(unknown_digests) > failed_count:
            yield f"{site} uploaded {len(unknown_digests)} bodies that match no manifest"


def check_durability(history: History) -> Iterator[str]:
    for event in history.events["full_read"]:
        for digest, error in event["failures"].items():
            yield f"file {digest} is unreadable ({event['condition']}): {error}"
    for event in history.events["file"]:
        if event["actual_digest"] != event["digest"]:
            yield f"{event['node']} served wrong bytes for file {event['digest']}"
    downloaded = {event["actual_digest"] for event in history.events["file"]}
    submitted = {item["file_digest"] for item in history.list_trail_items("submission")}
    for key, events in history.acknowledgements.items():
        digest = events[0]["release"]["file_digest"]
        if digest not in downloaded:
            yield f"acknowledged release {key} was never read back"
        if digest not in submitted:
            yield f"acknowledged release {key} is missing from the audit trail"
    for event in history.events["lookup"]:
        key = get_release_key(event)
        earlier = history.acknowledgements.get(key)
        if not event["release"] and earlier and earlier[0]["end"] < event["start"]:
            yield f"acknowledged release {key} was later not_found"


def check_budgets(history: History) -> Iterator[str]:
    """Sum the epsilon that was passed to `site train`, not the exchange's figures."""
    costs = {
        (event["site"], artifact["id"]): round(event["epsilon"] * 1e6)
        for event in history.events["train"]
        for artifact in event["artifacts"]
    }
    charged = set()
    for event in history.trail:
        if charge := event.get("charge"):
            key = (event["actor"], charge["artifact_id"])
            if key in charged:
                yield f"artifact {key} was charged twice"
            if charge["cost"]["micro_epsilon"] != costs.get(key):
                yield f"artifact {key} was charged {charge['cost']}, not {costs.get(key)}"
            charged.add(key)
        if submission := event.get("submission"):
            manifest = submission["manifest"]
            if (manifest["site"], manifest["generator_id"]) not in charged:
                yield f"release {get_release_key(manifest)} has an uncharged generator"
    for batch in history.batches:
        key = (batch["site"], batch["generator_id"])
        charged.add(key)
        if batch["generator_cost"]["micro_epsilon"] != costs.get(key):
            yield f"entry {batch['index']} misstates its generator's cost of {costs.get(key)}"
    # check_accounting_rules compares these with each of their two caps.
    sites_with_rules = {event["site"] for event in history.events["accounting_rule"]}
    for site, cap in history.setup["caps"].items():
        spent = sum(costs.get(key, 0) for key in charged if key[0] == site) / 1e6
        if spent > cap and site not in sites_with_rules:
            yield f"{site} used epsilon {spent}, over its cap of {cap}"


def check_training(history: History) -> Iterator[str]:
    for event in history.events["train"]:
        for index, rho in enumerate(event["rhos"]):
            is_complete = index > 0 or event.get("has_gate")
            factor = 1 if is_complete else INPUT_CHECK_NOISE_FACTOR**2
            epsilon = convert_rho(rho * factor, DEFAULT_DELTA)
            # The tolerance covers the grid of orders in convert_rho.
            if epsilon > event["epsilon"] * 1.00001:
                yield f"a fit at {event['site']} lost epsilon {epsilon}, not {event['epsilon']}"
    for event in history.events["misread_input"]:
        if event["status"] != 1 or "site check" not in event["error"]:
            yield f"misread input was not refused: {event['error']}"
        if event["spent_after"] != event["spent_before"]:
            yield f"misread input raised the spent budget to {event['spent_after']}"


def check_release_ids(history: History) -> Iterator[str]:
    for key, count in Counter(map(get_release_key, history.batches)).items():
        if count > 1:
            yield f"release {key} is in the pool {count} times"
    for key, events in history.acknowledgements.items():
        if len({get_content(event["release"]) for event in events}) > 1:
            yield f"release {key} was acknowledged with different contents"
        decided = [event for event in events if event["release"]["state"] != "pending"]
        outcomes = {
            (e["release"]["state"], e["release"].get("version")) for e in decided
        }
        if len(outcomes) > 1:
            yield f"release {key} has several outcomes: {outcomes}"
        for event in events:
            is_pending = event["release"]["state"] == "pending"
            if is_pending and decided and decided[0]["end"] < event["start"]:
                yield f"release {key} was pending again after its verdict"
    requested_rows = defaultdict(set)
    for event in history.publishes:
        requested_rows[get_release_key(event)].add(event["rows"])
    for event in history.events["publish"]:
        key = get_release_key(event)
        if event["release"] and event["release"]["row_count"] != event["rows"]:
            yield f"a conflicting publish of {key} was acknowledged"
        if event["code"] == "conflict" and len(requested_rows[key]) == 1:
            yield f"an identical repeat of {key} was refused as a conflict"
        first = history.acknowledgements.get(key, [None])[0]
        is_repeat = (
            first
            and first["end"] < event["start"]
            and first["release"]["row_count"] == event["rows"]
        )
        # The scenario revokes one site's key, and that site is refused until it has joined again.
        is_revoked = event["code"] == "forbidden" and any(
            event["site"] == revocation["site"]
            for revocation in history.events["revocation"]
        )
        if is_repeat and event["code"] in PERMANENT_REFUSALS and not is_revoked:
            yield f"a repeat of {key} got {event['code']}, not its first outcome"
    for batch in history.batches:
        if batch["row_count"] not in requested_rows[get_release_key(batch)]:
            yield f"entry {batch['index']} was never published"


def check_version_order(history: History) -> Iterator[str]:
    """get-latest must return at least every version that any client saw before the call."""
    checkpoints = history.events["checkpoint"]
    observations = [(e["end"], parse_checkpoint(e["note"])[0]) for e in checkpoints]
    for events in history.acknowledgements.values():
        observations += [(e["end"], e["release"].get("version", 0)) for e in events]
    observations.sort()
    maxima = [0, *itertools.accumulate((version for _, version in observations), max)]
    for event in checkpoints:
        version = parse_checkpoint(event["note"])[0]
        minimum = maxima[bisect.bisect_left(observations, (event["start"], 0))]
        if event["call"] == "get-latest" and version < minimum:
            yield f"{event['node']} returned stale version {version} after {minimum}"


def check_checkpoints(history: History) -> Iterator[str]:
    for event in history.events["checkpoint"] + history.events["audit"]:
        version, root = parse_checkpoint(event["note"])
        request = event.get("request", {})
        if not any(verify_note(event["note"], key) for key in history.pool_keys):
            yield f"the note of version {version} has an invalid signature"
        if prefix := event.get("prefix"):
            yield from check_prefix(history, prefix, version, root)
            version, root = prefix["version"], base64.b64decode(prefix["root_hash"])
        sizes = sorted([version, request.get("known_version", 0)])
        if request.get("version", version) != version:
            yield f"a request for version {request['version']} returned {version}"
        if sizes[1] > len(history.leaves):
            yield f"version {sizes[1]} is beyond the final log"
        elif root != history.tree.compute_root(0, version):
            yield f"the root of version {version} differs from the final log"
        elif request and decode_proof(event) != history.tree.prove_consistency(*sizes):
            yield f"the consistency proof between versions {sizes} is invalid"


def check_prefix(
    history: History, prefix: Json, signed_version: int, signed_root: bytes
) -> Iterator[str]:
    """A storage node without a pool key proves that the requested version precedes a signed one."""
    tree, version = history.tree, prefix["version"]
    if not version < signed_version <= len(history.leaves):
        yield f"version {version} is no prefix of a version {signed_version} of the final log"
    elif signed_root != tree.compute_root(0, signed_version):
        yield f"the relayed root of version {signed_version} differs from the final log"
    elif decode_proof(prefix) != tree.prove_consistency(version, signed_version):
        yield f"the prefix proof of version {version} is invalid"


def check_pinned_reads(history: History) -> Iterator[str]:
    tree = history.tree
    for event in history.events["page"]:
        index, version = event["index"], event["version"]
        subject = f"page {index} of version {version} from {event['node']}"
        if version > len(history.leaves):
            yield f"{subject} is beyond the final log"
        elif (
            event["root"]
            != tree.compute_root(index, min(index + PAGE_SIZE, version)).hex()
        ):
            yield f"{subject} differs from the final log"
        elif decode_proof(event) != tree.prove_page(index, version):
            yield f"{subject} has an invalid inclusion proof"

    def list_entries(event: Json, kind: str) -> list[Json]:
        entries = history.entries[: event["version"]]
        return [
            e for e in entries if e["kind"] == kind and e["table"] == event["table"]
        ]

    for event in history.events["pull"]:
        entries = history.entries[: event["version"]]
        # The scenario recalls single releases.
        recalled = [
            (e["site"], e["release_id"]) for e in entries if e["kind"] == "recall"
        ]
        expected = [
            entry["file_digest"]
            for entry in list_entries(event, "batch")
            if (entry["site"], entry["release_id"]) not in recalled
        ]
        if sorted(event["digests"]) != sorted(expected):
            yield f"pool pull of version {event['version']} wrote other files than its log lists"
    for event in history.events["log_index"]:
        models = list_entries(event, "model")
        # A model entry with a reason withdraws the view.
        is_served = bool(models) and "reason" not in models[-1]
        model_index = models[-1]["index"] if is_served else -1
        if event["model_index"] != model_index:
            yield f"version {event['version']} has model_index {model_index}, not {event['model_index']}"
    view_digests: dict[tuple[str, bool], str] = {}
    page_digests: dict[str, str] = {}
    upgrade_end = max((e["end"] for e in history.events["upgrade"]), default=0)
    for event in history.events["view"]:
        if event["digest"] != event["actual_digest"]:
            yield f"{event['path']} does not match its Cirrus-Digest header"
        # An upgrade corrects the null counts, and may change no other part of a view.
        key = event["path"], event["is_earlier_layout"]
        if view_digests.setdefault(key, event["digest"]) != event["digest"]:
            yield f"{event['path']} differs between reads"
        pages_digest = event["pages_digest"]
        if page_digests.setdefault(event["path"], pages_digest) != pages_digest:
            yield f"the rows of {event['path']} differ between reads"
        if event["is_earlier_layout"] and event["end"] > upgrade_end:
            yield f"{event['path']} has the null counts of an earlier release"


def check_verdict_order(history: History) -> Iterator[str]:
    submissions = {
        item["sequence"]: item for item in history.list_trail_items("submission")
    }
    verdicts = history.list_trail_items("verdict")
    for sequence, count in Counter(verdict["sequence"] for verdict in verdicts).items():
        if count > 1:
            yield f"submission {sequence} has {count} verdicts"
    accepted = {
        (verdict["version"], submissions[verdict["sequence"]]["file_digest"])
        for verdict in verdicts
        if verdict["state"] == "accepted"
    }
    pooled = {(batch["index"] + 1, batch["file_digest"]) for batch in history.batches}
    for version, digest in pooled - accepted:
        yield f"version {version} added {digest} without an accepting verdict"
    for version, digest in accepted - pooled:
        yield f"version {version} lacks {digest}, which the audit trail accepts"
    batches = {get_release_key(batch): batch for batch in history.batches}
    last_pending: defaultdict[str, float] = defaultdict(float)
    for key, events in history.acknowledgements.items():
        batch = batches.get(key)
        for event in events:
            release = event["release"]
            if release["state"] == "pending":
                digest = release["file_digest"]
                last_pending[digest] = max(last_pending[digest], event["start"])
            elif release["state"] != "accepted":
                if batch:
                    yield f"{release['state']} release {key} is in the pool"
            elif not batch or (batch["index"] + 1, get_content(batch)) != (
                release["version"],
                get_content(release),
            ):
                yield f"accepted release {key} is not at version {release['version']}"
    pooled_digests = {batch["file_digest"] for batch in history.batches}
    for event in history.events["file"]:
        digest = event["digest"]
        is_unpooled = (
            digest not in pooled_digests or event["end"] < last_pending[digest]
        )
        if event["role"] == "reader" and is_unpooled:
            yield f"a reader downloaded {digest}, which was not in the pool"


def check_quorums(history: History) -> Iterator[str]:
    """Recount each accepting panel, by the rules of docs/design/panels.md for up to 60 sites."""
    policies = {e["index"]: e["policy"] for e in history.trail if "policy" in e}
    submissions = {
        item["sequence"]: item for item in history.list_trail_items("submission")
    }
    scores: defaultdict[int, dict[str, list[float]]] = defaultdict(dict)
    for event in history.trail:
        if panel := event.get("scores"):
            for score in panel["scores"] or []:
                scores[panel["sequence"]].setdefault(
                    score["validator"], score["statistics"]
                )
        if event.get("verdict", {}).get("state") == "accepted":
            submission = submissions[event["verdict"]["sequence"]]
            policy = policies[submission["policy_index"]]
            for problem in check_panel(
                submission, policy, scores[submission["sequence"]]
            ):
                yield f"release {get_release_key(submission['manifest'])} was accepted {problem}"


def check_panel(
    submission: Json, policy: Json, scores: dict[str, list[float]]
) -> Iterator[str]:
    def is_passing(statistics: list[float], thresholds: list[float]) -> bool:
        return all(
            value <= limit for value, limit in zip(statistics, thresholds, strict=True)
        )

    eligible = set(policy["validators"]) - {submission["manifest"]["site"]}
    pass_count = sum(
        is_passing(score, policy["reference_thresholds"]) for score in scores.values()
    )
    fail_count = len(scores) - pass_count
    if len(scores) < MIN_SCORE_COUNT:
        yield f"with only {len(scores)} scores"
    if ineligible := scores.keys() - eligible:
        yield f"with scores of ineligible validators {sorted(ineligible)}"
    if pass_count <= fail_count or pass_count < policy["colluder_count"] + bool(
        fail_count
    ):
        yield f"with {pass_count} passes and {fail_count} failures"
    if not is_passing(submission["inspection"], policy["inspection_thresholds"]):
        yield "despite a failed inspection"


def check_table_members(history: History) -> Iterator[str]:
    """Compare each policy, release and model with the table's member list at that time."""
    member_sets: dict[str, Json] = {}
    for event in history.trail:
        if table := event.get("table"):
            member_sets[table["name"]] = table.get("member_set", {})
        if change := event.get("member_set"):
            member_sets[change["table"]] = change
        if "policy" in event:
            item = event["policy"]
            sites = item["validators"]
        elif "submission" in event:
            item = event["submission"]["manifest"]
            sites = [item["site"]]
        elif "source_indexes" in event.get("entry", {}):
            item = event["entry"]
            sites = [history.entries[i]["site"] for i in item["source_indexes"]]
        else:
            continue
        member_set = member_sets.get(item["table"], {})
        if "members" not in member_set or "restore" in event:
            continue
        if outsiders := set(sites) - set(member_set["members"]):
            yield f"non-members {sorted(outsiders)} took part in {item['table']}"
        expected_count = member_set["colluder_count"]
        if item.get("colluder_count", expected_count) != expected_count:
            yield f"{item['table']} did not use its colluder count of {expected_count}"


def check_validator_outage(history: History) -> Iterator[str]:
    """This check of the quorum does not depend on the audit trail."""
    for outage in history.events["no_quorum"]:
        publishes = history.events["publish"]
        earlier = {
            get_release_key(e) for e in publishes if e["start"] < outage["start"]
        }
        for event in publishes:
            is_within = outage["start"] < event["start"] < outage["end"]
            if is_within and event["code"] == "overloaded":
                yield f"{get_release_key(event)} was refused because validators were away"
        for key in history.acknowledgements.keys() - earlier:
            for event in history.acknowledgements[key]:
                if (
                    event["release"]["state"] == "accepted"
                    and event["end"] < outage["end"]
                ):
                    yield f"release {key} was accepted while four validators ran"


def check_screening(history: History) -> Iterator[str]:
    for batch in history.batches:
        if batch["site"] in history.setup["mislabeled_sites"]:
            yield f"mislabeled release {get_release_key(batch)} is in the pool"


def check_scan_views(history: History) -> Iterator[str]:
    """A model that was fitted before the end of an upgrade may keep the published images."""
    first_index = max((e["version"] for e in history.events["upgrade"]), default=0)
    for event in history.events["scan_view"]:
        if event["copied_count"] and event["model_index"] >= first_index:
            yield f"the view of model {event['model_index']} contains published pixels"


def check_served_models(history: History) -> Iterator[str]:
    """Entries without a format are those of an earlier release, which withdrew nothing."""
    sources_by_table: dict[str, list[Json]] = {}
    recalled = set()
    for entry in history.entries:
        if entry["kind"] == "recall":
            recalled.add(get_release_key(entry))
        if entry["kind"] == "model":
            sources = [history.entries[i] for i in entry.get("source_indexes", [])]
            sources_by_table[entry["table"]] = sources
            publisher_count = len({source["site"] for source in sources})
            min_count = PUBLISHERS_PER_COLLUDER * entry["colluder_count"]
            if "format" in entry and 0 < publisher_count < min_count:
                yield f"model {entry['index']} has only {publisher_count} publishers"
        if entry["kind"] != "batch" and "format" in entry:
            for table, sources in sources_by_table.items():
                if recalled & set(map(get_release_key, sources)):
                    yield f"version {entry['index'] + 1} serves a {table} model of a recalled batch"


def check_revocation(history: History) -> Iterator[str]:
    """The leader refuses a revoked key at once, and other nodes when the change reaches them."""
    for revocation in history.events["revocation"]:
        for event in history.events["old_key"]:
            must_know = event["call"] == "get-latest" or event["phase"] == "propagated"
            is_revoked = event["start"] > revocation["end"]
            if must_know and is_revoked and event["code"] == "answered":
                yield f"{event['node']} answered {event['call']} for a revoked key"


def check_overload(history: History) -> Iterator[str]:
    for event in history.events["read_error"] + history.events["site_refusal"]:
        if event["code"] == "overloaded":
            if event.get("retry_after_ms", 0) <= 0:
                yield f"an overloaded {event['kind']} has no retry time"
        elif event.get("is_fault_free"):
            yield f"a read failed without a fault: {event['error']}"


def check_upgrade(history: History) -> Iterator[str]:
    for upgrade in history.events["upgrade"]:
        for event in history.events["publish"]:
            if (
                upgrade["start"] < event["end"] < upgrade["nodes_end"]
                and event["has_full_timeout"]
                and not event["release"]
                and event["code"] != "conflict"
                and event["site"] not in history.setup["mislabeled_sites"]
            ):
                yield f"the publish of {get_release_key(event)} failed while nodes were upgraded"


def check_broken_links(history: History) -> Iterator[str]:
    """One broken link must not stop the exchange."""
    for outage in history.events["cut_link"]:
        has_progress = any(
            events[0]["release"]["state"] == "accepted"
            and outage["start"] < events[0]["start"]
            and events[0]["end"] < outage["end"]
            for events in history.acknowledgements.values()
        )
        if not has_progress:
            yield f"nothing was accepted while the link {outage['ends']} was cut"


def check_audit_trail(history: History) -> Iterator[str]:
    for event in history.events["audit"]:
        if event["status"] != 0:
            yield f"audit verify failed: {event['error']}"
        if event["trail"] != history.trail[: len(event["trail"])]:
            yield "an earlier audit export is not a prefix of the last"


def check_liveness(history: History) -> Iterator[str]:
    for event in history.events["exit"]:
        yield f"{event['name']} exited with status {event['status']}: {event['log']}"
    for event in history.events["publish"]:
        if event.get("is_hung"):
            yield f"the publish of {get_release_key(event)} ignored its --timeout"
    for event in history.events["abort"]:
        yield f"the run was aborted: {event['error']}"
    for event in history.events["read_error"]:
        if event["code"] in ("malformed", "invalid", "forbidden"):
            yield f"a valid read was refused: {event['error']}"
    for key, events in history.acknowledgements.items():
        if all(event["release"]["state"] == "pending" for event in events):
            yield f"release {key} is still pending after the last fault"


CHECKS: dict[str, Callable[[History], Iterator[str]]] = {
    "P1 egress": check_egress,
    "P2 durability": check_durability,
    "P3 budgets": check_budgets,
    "P3 accounting rules": check_accounting_rules,
    "P3 training": check_training,
    "P4 release IDs": check_release_ids,
    "P5 version order": check_version_order,
    "P5 checkpoints": check_checkpoints,
    "P5 pinned reads": check_pinned_reads,
    "P5 table pulls": check_table_pulls,
    "P5 revisions": check_revisions,
    "P2 recalled stripes": check_recalled_stripes,
    "P6 verdict order": check_verdict_order,
    "P7 quorums": check_quorums,
    "P7 signatures": check_signatures,
    "P7 validator outage": check_validator_outage,
    "table members": check_table_members,
    "table removals": check_table_removals,
    "sealed reads": check_sealed_reads,
    "backups": check_backups,
    "recalls": check_recalls,
    "key rotation": check_rotation,
    "new pool": check_new_pools,
    "screening": check_screening,
    "scan views": check_scan_views,
    "served models": check_served_models,
    "revocation": check_revocation,
    "open requests": check_open_requests,
    "settings": check_settings,
    "overload": check_overload,
    "upgrade": check_upgrade,
    "broken links": check_broken_links,
    "audit trail": check_audit_trail,
    "liveness": check_liveness,
}
# The other checks compare with the final log, which an aborted run lacks.
CHECKS_WITHOUT_LOG = ("P5 version order", "open requests", "settings", "liveness")


def find_violations(history: History) -> list[str]:
    names = CHECKS if history.events["log"] else CHECKS_WITHOUT_LOG
    messages = (f"{name}: {text}" for name in names for text in CHECKS[name](history))
    return list(dict.fromkeys(messages))
