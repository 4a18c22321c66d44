"""Checks and evidence of schema revisions, recalls inside stripes, and accounting rules. See checks.py."""

from collections import Counter
from collections.abc import Iterator

from .accounting import convert_rho
from .history import History, Json, get_release_key
from .table_pulls import NULL_COLUMN

PUBLISHERS_PER_COLLUDER = 5
CAP_DELTA = 1e-7
# Covers the grid of orders in convert_rho.
EPSILON_TOLERANCE = 1.00001


def get_revision(item: Json) -> int:
    return int(item.get("revision", 1))


def list_entries(history: History, pull: Json, kind: str) -> list[Json]:
    entries = history.entries[: pull["version"]]
    return [e for e in entries if e["kind"] == kind and e["table"] == pull["table"]]


def get_view_revision(history: History, pull: Json) -> int:
    if pull["view"] == "consensus":
        return max(
            map(get_revision, list_entries(history, pull, "model")[-1:]), default=0
        )
    return max(map(get_revision, list_entries(history, pull, "batch")), default=1)


def list_recalled_releases(history: History, version: int) -> set[tuple[str, str]]:
    """The scenarios recall single releases."""
    entries = history.entries[:version]
    return {get_release_key(e) for e in entries if e["kind"] == "recall"}


def get_pull_key(pull: Json) -> str:
    return f"the {pull['view']} view of {pull['table']} at version {pull['version']} with {pull['flags']}"


def list_expected_batches(history: History, pull: Json) -> list[Json]:
    flags = pull["flags"]
    omitted = list_recalled_releases(history, pull["version"])
    batches = [
        batch
        for batch in list_entries(history, pull, "batch")
        if flags.get("include_recalled") or get_release_key(batch) not in omitted
        if batch["site"] in flags.get("site", batch["site"]).split(",")
    ]
    return batches[: flags.get("max_batches")]


def check_table_pulls(history: History) -> Iterator[str]:
    """A version returns the same values every time: those of its unrecalled batches, in its own schema."""
    schemas = {
        (event["table"], event["revision"]): event["columns"]
        for event in history.events["schema"]
    }
    stored_files = {event["digest"]: event for event in history.events["stored_file"]}
    first_results: dict[str, list[Json]] = {}
    for pull in history.events["table_pull"]:
        key = get_pull_key(pull)
        subject = f"{key} ({pull['stage']})"
        if first_results.setdefault(key, pull["files"]) != pull["files"]:
            yield f"{subject} differs from its first read"
        batches = list_expected_batches(history, pull)
        if [file["index"] for file in pull["files"]] != [b["index"] for b in batches]:
            yield f"{subject} has other batches than its log lists"
            continue
        revision = get_view_revision(history, pull)
        schema = schemas.get((pull["table"], revision))
        for file, batch in zip(pull["files"], batches):
            columns = file["columns"]
            # A consensus file adds the label's probabilities.
            names = [name for name in columns if not name.endswith("_probabilities")]
            if schema and names != schema:
                yield f"{subject} lacks the columns of revision {revision}: {names}"
            if file["row_count"] != batch["row_count"]:
                yield f"{subject} has {file['row_count']} rows of batch {batch['index']}"
            if pull["view"] == "consensus":
                if NULL_COLUMN in columns.values():
                    yield f"{subject} has a column without values"
            elif not (stored := stored_files.get(batch["file_digest"])):
                yield f"the stored file of batch {batch['index']} was never read"
            elif columns != dict.fromkeys(columns, NULL_COLUMN) | stored["columns"]:
                yield f"{subject} has other values than the stored batch {batch['index']}"


def check_revisions(history: History) -> Iterator[str]:
    """Compare batches, scores and models with the revisions that were passed to `site train`."""
    fits = [event for event in history.events["train"] if event["artifacts"]]
    revisions = {a["id"]: get_revision(fit) for fit in fits for a in fit["artifacts"]}
    stored_files = {event["digest"]: event for event in history.events["stored_file"]}
    schemas = {
        (e["table"], e["revision"]): e["columns"] for e in history.events["schema"]
    }
    for batch in history.batches:
        expected = revisions.get(batch["generator_id"], 1)
        if get_revision(batch) != expected:
            yield f"batch {batch['index']} does not have its generator's revision {expected}"
        schema = schemas.get((batch["table"], expected))
        stored = stored_files.get(batch["file_digest"])
        if schema and stored and list(stored["columns"]) != schema:
            yield f"batch {batch['index']} is not stored with the columns of revision {expected}"
    for manifest, validator in list_revised_scores(history):
        if not any(
            (fit["site"], fit.get("table")) == (validator, manifest["table"])
            and get_revision(fit) >= get_revision(manifest)
            for fit in fits
        ):
            yield f"{validator} scored {get_release_key(manifest)} without a reference of its revision"
    for model in history.entries:
        if model["kind"] == "model" and get_revision(model) > 1:
            sources = [history.entries[i] for i in model.get("source_indexes", [])]
            holders = {
                s["site"] for s in sources if get_revision(s) >= model["revision"]
            }
            if (
                sources
                and len(holders) < PUBLISHERS_PER_COLLUDER * model["colluder_count"]
            ):
                yield f"only {len(holders)} publishers hold the revision of model {model['index']}"
    for event in history.events["destructive_alter"]:
        if event["status"] == 0:
            yield "alter-table accepted a schema that drops columns"


def list_revised_scores(history: History) -> Iterator[tuple[Json, str]]:
    """Yield the manifest and the validator of each score of a later revision's batch."""
    manifests = {
        item["sequence"]: item["manifest"]
        for item in history.list_trail_items("submission")
    }
    for panel in history.list_trail_items("scores"):
        manifest = manifests[panel["sequence"]]
        if get_revision(manifest) > 1:
            yield from (
                (manifest, score["validator"]) for score in panel["scores"] or []
            )


def check_recalled_stripes(history: History) -> Iterator[str]:
    """A stripe keeps every accepted file, the recalled one included, which earlier versions need."""
    pooled = {batch["file_digest"] for batch in history.batches}
    for recall in history.events["packed_recall"]:
        stripe = recall["stripe"]
        for read in history.events["stripe_read"]:
            if read["digest"] != stripe["digest"]:
                continue
            subject = f"stripe {stripe['digest']} ({read['stage']})"
            if not read["stripe"] or read["stripe"]["files"] != stripe["files"]:
                yield f"{subject} no longer lists the same files"
            downloaded = {
                event["actual_digest"]
                for event in history.events["file"]
                if read["start"] <= event["start"] and event["end"] <= read["end"]
            }
            for digest in (pooled & set(stripe["files"])) - downloaded:
                role = "recalled file" if digest == recall["digest"] else "neighbour"
                yield f"{subject} did not return its {role} {digest}"


def compute_total(fits: list[Json], rule: str) -> float:
    """The total by renyi comes from the noise that the fits recorded, not from their charges."""
    if rule == "sum":
        return float(sum(fit["epsilon"] for fit in fits))
    rho = sum(fit["rho"] for fit in fits)
    return convert_rho(rho, CAP_DELTA) / EPSILON_TOLERANCE if rho else 0


def list_fits(history: History, site: str, before: float = float("inf")) -> list[Json]:
    return [
        artifact | {"epsilon": event["epsilon"], "rho": rho}
        for event in history.events["train"]
        if event["site"] == site and event["end"] < before
        for artifact, rho in zip(event["artifacts"], event["rhos"])
    ]


def list_used_fits(
    history: History, site: str, before: float = float("inf")
) -> list[Json]:
    """Return the references, and the generators of acknowledged batches, also those that a new pool lost."""
    generators = {
        event["release"]["generator_id"]
        for event in history.publishes
        if event["site"] == site and event["release"] and event["end"] < before
    }
    if before == float("inf"):
        generators |= {batch["generator_id"] for batch in history.batches}
        generators |= {c["artifact_id"] for c in history.list_trail_items("charge")}
    return [
        fit
        for fit in list_fits(history, site, before)
        if fit["id"] in generators or fit.get("kind") == "reference"
    ]


def check_accounting_rules(history: History) -> Iterator[str]:
    limits = {(e["site"], e["ledger"]): e for e in history.events["accounting_rule"]}
    for (site, ledger), limit in limits.items():
        total = compute_total(list_used_fits(history, site), limit["rule"])
        if total > limit["cap"]:
            yield f"{site} used epsilon {total} by {limit['rule']}, over the {ledger}'s cap of {limit['cap']}"
    for account in history.events["account"]:
        site, ledger = account["site"], account["ledger"]
        subject = f"the {ledger}'s account of {site} ({account['stage']})"
        limit = limits[site, ledger]
        if (account["rule"], account["cap"]) != (limit["rule"], limit["cap"]):
            yield f"{subject} has the cap {account['cap']} by {account['rule']}"
        all_fits = list_fits(history, site, account["start"])
        # The exchange learns of a fit only before its first use.
        fits = (
            all_fits
            if ledger == "site"
            else list_used_fits(history, site, account["start"])
        )
        if account["sum_epsilon"] < compute_total(fits, "sum"):
            yield f"{subject} hides a charge: its sum is {account['sum_epsilon']}"
        if account["sum_epsilon"] > compute_total(all_fits, "sum"):
            yield f"{subject} counts a charge twice: its sum is {account['sum_epsilon']}"
        if account["rho"] < sum(fit["rho"] for fit in fits) / EPSILON_TOLERANCE:
            yield f"{subject} understates rho as {account['rho']}"
        if usage := account["usage"]:
            if usage["renyi_epsilon"] < compute_total(fits, "renyi"):
                yield f"{subject} understates the total by renyi as {usage['renyi_epsilon']}"
            is_exceeded = compute_total(fits, limit["rule"]) > limit["cap"]
            if usage.get("is_exceeded", False) != is_exceeded:
                yield f"{subject} does not report is_exceeded={is_exceeded}"
    for event in history.events["rule_change"]:
        if not event["error"]:
            yield f"set-cap gave {event['site']} a rule by which it exceeds its cap"


def count_feature_evidence(history: History) -> Counter[str]:
    counts = count_pull_evidence(history) + count_stripe_evidence(history)
    return counts + count_accounting_evidence(history)


def count_pull_evidence(history: History) -> Counter[str]:
    counts: Counter[str] = Counter()
    packed_digests = {event["digest"] for event in history.events["packed_recall"]}
    keys = set()
    for pull in history.events["table_pull"]:
        view, revision = pull["view"], get_view_revision(history, pull)
        if get_pull_key(pull) in keys and pull["files"]:
            counts[f"repeated_pulls.{pull['stage']}.{view}.revision_{revision}"] += 1
        keys.add(get_pull_key(pull))
        if view == "published":
            counts["revisions.widened_files"] += sum(
                get_revision(batch) < revision
                for batch in list_expected_batches(history, pull)
            )
        recalled = list_recalled_releases(history, pull["version"])
        for batch in list_entries(history, pull, "batch"):
            if (
                batch["file_digest"] not in packed_digests
                or pull["stage"] == "before_recall"
            ):
                continue
            if get_release_key(batch) not in recalled:
                counts["recalled_pulls.earlier_version"] += 1
            elif pull["flags"].get("include_recalled"):
                counts["recalled_pulls.include_recalled"] += 1
            else:
                counts[f"recalled_pulls.{view}"] += 1
    highest_revisions: dict[str, int] = {}
    for batch in history.batches:
        highest = max(highest_revisions.get(batch["table"], 1), get_revision(batch))
        highest_revisions[batch["table"]] = highest
        counts["revisions.accepted_earlier_revision"] += get_revision(batch) < highest
    counts["revisions.refused_removals"] = sum(
        "hba1c" in event["error"] for event in history.events["destructive_alter"]
    )
    counts["revisions.scores"] = len(list(list_revised_scores(history)))
    return counts


def count_stripe_evidence(history: History) -> Counter[str]:
    counts: Counter[str] = Counter()
    sites = {batch["file_digest"]: batch["site"] for batch in history.batches}
    for recall in history.events["packed_recall"]:
        stripe = recall["stripe"]
        packed = [digest for digest in stripe["files"] if digest in sites]
        if recall["digest"] not in packed[1:-1]:
            continue
        counts["stripes.packed_files"] += len(packed)
        counts["stripes.recalled_beside_other_site"] += (
            len(set(map(sites.get, packed))) > 1
        )
        for read in history.events["stripe_read"]:
            if read["digest"] == stripe["digest"] and (current := read["stripe"]):
                counts[f"stripes.read_after.{read['stage']}"] += 1
                counts["stripes.reencoded"] += (
                    current["data_shard_count"] > stripe["data_shard_count"]
                )
                counts["stripes.moved"] += read["stage"] == "migration" and not (
                    set(current["nodes"]) <= set(stripe["nodes"])
                )
    for event in history.events["storage_counters"]:
        if event["stage"] == "collection":
            counts["stripes.collected_shards"] += event["collected_shard_count"]
        if event["stage"] == "repair":
            counts["stripes.repaired_shards"] += event["repaired_shard_count"]
    return counts


def count_accounting_evidence(history: History) -> Counter[str]:
    counts: Counter[str] = Counter()
    for account in history.events["account"]:
        counts[
            f"accounts.{account['stage']}.{account['ledger']}.{account['rule']}"
        ] += 1
        counts[f"accounting.reported_excess.{account['rule']}"] += (
            account["usage"] or {}
        ).get("is_exceeded", False)
    counts["accounting.refused_rule_changes"] = sum(
        "already spent" in event["error"] for event in history.events["rule_change"]
    )
    refused_sites = {
        event["site"]
        for event in history.events["publish"]
        if event["release_id"] == "past-cap" and event["code"] == "over_budget"
    }
    for limit in history.events["accounting_rule"]:
        site, rule = limit["site"], limit["rule"]
        counts[f"accounting.refused_by.{limit['ledger']}.{rule}"] += (
            site in refused_sites
            and compute_total(list_fits(history, site), rule) > limit["cap"]
        )
        counts["accounting.accepted_beyond_sum"] += (
            compute_total(list_used_fits(history, site), "sum") > limit["cap"]
        )
    return counts
