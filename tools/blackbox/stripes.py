"""Recalls batches inside stripes, which are then re-encoded, collected, repaired and moved."""

import base64
import json
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from . import final_reads, publishers
from .alliance import SMALL_NODE, Alliance, Site
from .api import CallError, Client, retry_call
from .backups import back_up_ledger
from .history import Json
from .maintenance import kill_nodes, record_procedure, start_nodes
from .restores import restore_and_resume
from .scenario import stop_storage_minority
from .settings import run_operator_command
from .table_pulls import MODEL_TIMEOUT_S, TablePuller

# Its batches are so small that a burst reaches the rate at which an unmodified node packs them.
TABLE = "vitals"
SCHEMA = f"""name: {TABLE}
kind: table
patient_id: patient_id
max_rows_per_patient: 2
label: sepsis
columns:
  - {{name: age, type: integer, max: 110}}
  - {{name: sex, type: category, values: [F, M]}}
  - {{name: heart_rate, type: integer, min: 20, max: 250, scale: linear}}
  - {{name: sepsis, type: category, values: ["0", "1"]}}
"""
ROW_COUNT = 10_000
BURST_BATCH_COUNT = 24
MAX_BURST_COUNT = 6
BURST_PAUSE_S = 1
MIN_PACKED_COUNT = 3
PACKED_FILES_KEY = 4
# A node deletes a replaced shard after 20 s.
COLLECTION_DELAY_S = 25
STAGES = ("recall", "degraded_recall", "collection", "repair", "migration", "restore")
REQUIRED_EVIDENCE = [
    *(f"procedures_under_load.{stage}" for stage in STAGES),
    *(f"stripes.read_after.{stage}" for stage in STAGES),
    "stripes.recalled_beside_other_site",
    "stripes.reencoded",
    "stripes.moved",
    "stripes.collected_shards",
    "stripes.repaired_shards",
    "recalled_pulls.earlier_version",
    "recalled_pulls.published",
    "recalled_pulls.include_recalled",
    "recalled_pulls.consensus",
]


def run_stripes(alliance: Alliance) -> None:
    rng = random.Random(f"{alliance.seed}/stripes")
    back_up_ledger(alliance, "first")
    scenario = StripeScenario(alliance)
    scenario.add_table()
    names = sorted(alliance.storage_nodes)

    with record_procedure(alliance, "recall"):
        scenario.recall_packed_batch("healthy", names)
    scenario.read_stripes("recall")

    # This stripe gets a smaller k. Its shards are replaced and collected after the recall.
    stopped = rng.sample(names, 2)
    with record_procedure(alliance, "degraded_recall"):
        kill_nodes(alliance, stopped)
        scenario.recall_packed_batch("degraded", sorted(set(names) - set(stopped)))
        scenario.read_files("degraded_recall", list(alliance.storage_nodes.values()))
        start_nodes(alliance, stopped)
    with record_procedure(alliance, "collection"):
        scenario.wait_for_collection()
    scenario.read_stripes("collection")

    with record_procedure(alliance, "repair"):
        wiped = rng.sample(names, 2)
        kill_nodes(alliance, wiped)
        for name in wiped:
            alliance.servers[name].delete_state()
        start_nodes(alliance, wiped)
    scenario.record_counters("repair")
    scenario.read_stripes("repair")

    with record_procedure(alliance, "migration"):
        lost = rng.choice(sorted(set(names) - {SMALL_NODE}))
        alliance.add_node("storage-6")
        alliance.servers[lost].kill_process()
        alliance.remove_node(lost)
    scenario.read_stripes("migration")

    with record_procedure(alliance, "restore"):
        kill_nodes(alliance, alliance.coordinators)
        restore_and_resume(alliance, rng, backup=alliance.get_backup_path("first"))
    scenario.read_stripes("restore")


def decode_layout(encoded: str) -> Json:
    """Decode the base64 CBOR of a protocol.Layout. Only a stripe has "files"."""
    # The other scenarios need only the standard library.
    import cbor2

    fields = cbor2.loads(base64.b64decode(encoded))
    digest, _, _, _, data_shard_count, nodes, _, revision, *options = fields
    packed_files = options[0].get(PACKED_FILES_KEY, []) if options else []
    return {
        "digest": digest.hex(),
        "data_shard_count": data_shard_count,
        "nodes": nodes,
        "revision": revision,
        "files": [file[0].hex() for file in packed_files],
    }


class StripeScenario:
    def __init__(self, alliance: Alliance) -> None:
        self._alliance = alliance
        self._sites = [
            s for s in alliance.sites if not s.is_retraining and not s.is_mislabeled
        ]
        self._puller = TablePuller(alliance, TABLE)
        # The "packed_recall" events.
        self._recalls: list[Json] = []

    def add_table(self) -> None:
        alliance = self._alliance
        path = alliance.directory / f"{TABLE}.yaml"
        path.write_text(SCHEMA)
        run_operator_command(alliance, "add-table", schema=path)

        def train_site(site: Site) -> None:
            if not alliance.train_site(site, TABLE):
                raise CallError("not_ready", f"{site.name} did not train {TABLE}")

        def publish_first(site: Site) -> None:
            publishers.publish_until_decided(alliance, TABLE, "vitals", site.index)

        with ThreadPoolExecutor(4) as executor:
            list(
                executor.map(lambda s: retry_call(partial(train_site, s)), self._sites)
            )
            list(executor.map(publish_first, self._sites))

    def recall_packed_batch(self, name: str, running_nodes: list[str]) -> None:
        """Publish bursts until a stripe has accepted batches on both sides of one, and recall that."""
        for index in range(MAX_BURST_COUNT):
            known_digests = set(self._list_stripes())
            self._publish_burst(f"{name}-{index}", running_nodes)
            entries = final_reads.download_entries(self._alliance)
            batches = {e["file_digest"]: e for e in entries if e["kind"] == "batch"}
            candidates = [
                (stripe, [batches[d] for d in stripe["files"] if d in batches])
                for digest, stripe in self._list_stripes().items()
                if digest not in known_digests
            ]
            for stripe, packed in sorted(candidates, key=lambda item: -len(item[1])):
                sites = {e["site"] for e in packed if e["table"] == TABLE}
                if len(packed) >= MIN_PACKED_COUNT and len(sites) > 1:
                    inner = [e for e in packed[1:-1] if e["table"] == TABLE]
                    self._recall_batch(stripe, inner[len(inner) // 2], len(entries))
                    return
        raise RuntimeError(f"{MAX_BURST_COUNT} bursts formed no stripe of two sites")

    def _recall_batch(self, stripe: Json, batch: Json, earlier_version: int) -> None:
        alliance = self._alliance
        self._puller.pull_view("before_recall", "published", earlier_version)
        publishers.recall_release(alliance, batch["release_id"], 0, batch["site"])
        event = alliance.recorder.record_event(
            "packed_recall",
            stripe=stripe,
            digest=batch["file_digest"],
            earlier_version=earlier_version,
            later_version=retry_call(self._require_served_version, MODEL_TIMEOUT_S),
        )
        self._recalls.append(event)

    def _require_served_version(self) -> int:
        """A recall of a model's source withdraws the consensus view until the refit."""
        entries = final_reads.download_entries(self._alliance)
        models = [e for e in entries if e["kind"] == "model" and e["table"] == TABLE]
        if not models or "reason" in models[-1]:
            raise CallError("not_ready", f"{TABLE} has no consensus view")
        return len(entries)

    def _publish_burst(self, name: str, running_nodes: list[str]) -> None:
        """Pause the storage nodes while the uploads queue, so that they arrive together."""
        servers = [self._alliance.servers[node] for node in running_nodes]
        with ThreadPoolExecutor(len(self._sites)) as executor:
            for server in servers:
                server.send_signal(signal.SIGSTOP)
            futures = [
                executor.submit(self._publish_batches, site, name)
                for site in self._sites
            ]
            time.sleep(BURST_PAUSE_S)
            for server in servers:
                server.send_signal(signal.SIGCONT)
            for future in futures:
                future.result()

    def _publish_batches(self, site: Site, name: str) -> None:
        start = time.monotonic()
        result = self._alliance.binary.try_command(
            "site publish",
            dir=site.directory,
            table=TABLE,
            release_id=name,
            rows=ROW_COUNT,
            batches=BURST_BATCH_COUNT,
            timeout="60s",
            json=True,
        )
        releases = {
            r["release_id"]: r for r in json.loads(result.stdout or "null") or []
        }
        suffixes = ["", *(f".{n}" for n in range(2, BURST_BATCH_COUNT + 1))]
        for suffix in suffixes:
            self._alliance.recorder.record_event(
                "publish",
                start=start,
                site=site.name,
                table=TABLE,
                release_id=name + suffix,
                rows=ROW_COUNT,
                release=releases.get(name + suffix),
                has_full_timeout=True,
                status=result.returncode,
                code="",
                error=result.stderr[-400:],
            )

    def _list_stripes(self) -> dict[str, Json]:
        """Return the committed stripes by digest. Only a node's profile may read layouts."""
        alliance = self._alliance
        profile = alliance.node_profiles / min(alliance.storage_nodes)
        client = Client(profile, list(alliance.coordinators.values()))
        version = final_reads.get_latest_version(alliance)
        request = {"layout_revision": 0, "version": version}
        stripes = {}
        while True:
            page = retry_call(
                partial(client.call_leader, "get-catalog-changes", request)
            )
            for layout in map(decode_layout, page["layouts"] or []):
                request["layout_revision"] = layout["revision"]
                if layout["files"]:
                    stripes[layout["digest"]] = layout
            request["version"] += len(page["leaves"] or [])
            if not page.get("has_more"):
                return stripes

    def record_counters(self, stage: str) -> Json:
        client = self._alliance.create_client(self._alliance.operator)
        statuses = [
            retry_call(partial(client.call_node, address, "get-storage-status", {}))
            for address in self._alliance.storage_nodes.values()
        ]
        counters = {
            name: sum(status[name] for status in statuses)
            for name in ("collected_shard_count", "repaired_shard_count")
        }
        return self._alliance.recorder.record_event(
            "storage_counters", stage=stage, **counters
        )

    def wait_for_collection(self) -> None:
        """Wait until the last stripe is re-encoded, and the nodes have deleted what that replaced."""
        stripe = self._recalls[-1]["stripe"]

        def require_reencoding() -> None:
            current = self._list_stripes()[stripe["digest"]]
            if current["data_shard_count"] == stripe["data_shard_count"]:
                raise CallError("not_ready", f"stripe {current} is not re-encoded")

        retry_call(require_reencoding)
        time.sleep(COLLECTION_DELAY_S)
        self.record_counters("collection")

    def read_stripes(self, stage: str) -> None:
        """Read from a restarted majority, which has nothing in memory."""
        with stop_storage_minority(self._alliance, stage) as nodes:
            self.read_files(stage, nodes)
        self._alliance.wait_until_healthy()

    def read_files(self, stage: str, nodes: list[str]) -> None:
        alliance, stripes = self._alliance, self._list_stripes()
        entries = final_reads.download_entries(alliance)
        batches = {e["file_digest"]: e for e in entries if e["kind"] == "batch"}
        pull_view = partial(self._puller.pull_view, stage)
        for recall in self._recalls:
            stripe = recall["stripe"]
            digests = set(stripe["files"]) & batches.keys()
            start = time.monotonic()
            final_reads.download_files(alliance, stage, nodes, digests, "reader")
            alliance.recorder.record_event(
                "stripe_read",
                start=start,
                stage=stage,
                digest=stripe["digest"],
                stripe=stripes.get(stripe["digest"]),
            )
            pull_view("published", recall["earlier_version"])
            pull_view("published", recall["later_version"])
        version = self._recalls[-1]["later_version"]
        indexes = pull_view("published", version, include_recalled=True)
        self._puller.record_stored_files([entries[index] for index in indexes])
        pull_view("consensus", version)
