"""The write workload: publishes, retries, conflicts, and retraining past the cap."""

import contextlib
import json
import random
import re
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from .alliance import Alliance, Site
from .api import CallError, retry_call
from .history import Json

ROW_COUNT = 20_000
SITE_ZIPF = 1.1
# Of the publishes of a site that has scans; about 7% of all publishes.
SCAN_FRACTION = 0.1
MISLABELED_BATCH_COUNT = 10
TIMEOUT_S = 20
# A publish that runs this long after its --timeout is killed, and is a violation.
TIMEOUT_GRACE_S = 20
RETRAINING_EPSILONS = (1, 1.5, 1, 1)

Schedule = list[tuple[float, Callable[[], object]]]


def publish_batch(
    alliance: Alliance,
    site: Site,
    table: str,
    release_id: str,
    rows: int = ROW_COUNT,
    timeout_s: float = TIMEOUT_S,
    **flags: Any,
) -> Json:
    start = time.monotonic()
    request: Json = {"table": table, "release_id": release_id, "rows": rows} | flags
    request.setdefault("kill_after_s", timeout_s + TIMEOUT_GRACE_S)
    result = alliance.binary.try_command(
        "site publish",
        dir=site.directory,
        timeout=f"{timeout_s}s",
        json=True,
        **request,
    )
    releases = json.loads(result.stdout or "null")
    code = re.search(r"\((\w+)\)(;|$)", result.stderr)
    event = alliance.recorder.record_event(
        "publish",
        start=start,
        site=site.name,
        release=releases[0] if releases else None,
        is_hung=result.returncode < 0 and request["kill_after_s"] > timeout_s,
        has_full_timeout=min(timeout_s, request["kill_after_s"]) >= TIMEOUT_S,
        status=result.returncode,
        code=code[1] if code else "",
        error=result.stderr[-400:],
        **request,
    )
    if not releases:
        with contextlib.suppress(CallError):
            look_up_release(alliance, site, release_id)
    return event


def look_up_release(alliance: Alliance, site: Site, release_id: str) -> Json | None:
    """Return the leader's record of release_id, or None if it answers not_found."""
    start = time.monotonic()
    client = alliance.create_client(site.directory, timeout_s=3)
    try:
        release = client.call_leader("get-release", {"release_id": release_id})
    except CallError as error:
        if error.code != "not_found":
            raise
        release = None
    alliance.recorder.record_event(
        "lookup", start=start, site=site.name, release_id=release_id, release=release
    )
    return release


def publish_until_decided(
    alliance: Alliance, table: str, release_id: str, site_index: int = 0, **flags: Any
) -> None:
    def publish_once() -> None:
        site = alliance.sites[site_index]
        event = publish_batch(alliance, site, table, release_id, **flags)
        if not event["release"] or event["release"]["state"] == "pending":
            raise CallError(event["code"], event["error"])

    retry_call(publish_once, 180)


def plan_publishes(
    alliance: Alliance, phase: str, duration_s: float, per_minute: float
) -> Schedule:
    """Return Poisson arrivals at Zipf-distributed sites, with their repeats."""
    rng = random.Random(f"{alliance.seed}/publish/{phase}")
    honest_sites = [site for site in alliance.sites if not site.is_mislabeled]
    weights = [(rank + 1) ** -SITE_ZIPF for rank in range(len(honest_sites))]
    schedule: Schedule = []
    for index in range(round(duration_s * per_minute / 60)):
        site = rng.choices(honest_sites, weights)[0]
        table = site.tables[-1] if rng.random() < SCAN_FRACTION else "labs"
        publish = partial(publish_batch, alliance, site, table, f"{phase}-{index}")
        offset_s = rng.uniform(0, duration_s)
        for delay_s, attempt in plan_attempts(publish, rng):
            schedule.append((min(offset_s + delay_s, duration_s), attempt))
    for site in alliance.sites:
        for index in range(MISLABELED_BATCH_COUNT if site.is_mislabeled else 0):
            publish = partial(
                publish_batch, alliance, site, "labs", f"{phase}-mislabeled-{index}"
            )
            schedule += [(rng.uniform(0, duration_s), publish) for _ in range(2)]
    return sorted(schedule, key=lambda item: item[0])


def plan_attempts(publish: Callable[..., Json], rng: random.Random) -> Schedule:
    """Return the attempts for one release ID: concurrent, or up to 30 s apart."""
    second_attempt_delay_s = rng.choice([0, rng.uniform(0, 1), rng.uniform(1, 30)])
    first_attempts: list[Callable[[], object]] = [
        publish,
        partial(publish, rows=ROW_COUNT + 1),
        partial(publish, kill_after_s=rng.uniform(0.02, 0.3)),
        partial(publish, timeout_s=rng.randrange(30, 400) / 1000),
    ]
    if rng.random() < 0.2:
        return [(0, rng.choice(first_attempts)), (second_attempt_delay_s, publish)]
    return [(0, publish)]


def play_schedule(schedule: Schedule) -> None:
    """Start each operation at its offset, whether or not earlier ones have returned."""
    start = time.monotonic()
    with ThreadPoolExecutor(300) as executor:
        futures = []
        for offset_s, operation in schedule:
            time.sleep(max(0, start + offset_s - time.monotonic()))
            futures.append(executor.submit(operation))
        for future in futures:
            future.result()


def retrain_past_cap(alliance: Alliance, site: Site, duration_s: float) -> None:
    """Reach the cap exactly with two fits, and try two more.

    A site with an odd index first restores its backup, which erases the two charges.
    """
    start = time.monotonic()
    for index, epsilon in enumerate(RETRAINING_EPSILONS):
        time.sleep(max(0, start + index * duration_s / 5 - time.monotonic()))
        is_rolled_back = index == 2 and site.index % 2 == 1
        server = alliance.servers[site.name]
        if is_rolled_back:
            server.kill_process()
            server.restore_state()
            alliance.recorder.record_event(
                "fault", role="site", action="rollback", targets=[site.name]
            )
        artifacts = alliance.train_site(site, "labs", epsilon)
        if is_rolled_back:
            server.start_process()
        for artifact in artifacts:
            publish_retrained(
                alliance, site, f"retrained-{index}", generator=artifact["id"]
            )
    # A repeat must get its first outcome, although the newest generator is over the cap.
    publish_retrained(alliance, site, "retrained-0")


def publish_retrained(
    alliance: Alliance, site: Site, release_id: str, **flags: Any
) -> None:
    """Repeat the publish, so that a fault does not hide whether the cap allows it."""

    def publish_once() -> None:
        event = publish_batch(alliance, site, "labs", release_id, **flags)
        if event["status"] != 0 and event["code"] in ("unavailable", "outcome_unknown"):
            raise CallError(event["code"], event["error"])

    with contextlib.suppress(CallError):
        retry_call(publish_once, 20)


def train_on_misread_input(alliance: Alliance, site: Site) -> None:
    """Try to train on a file in which no patient's age is readable."""
    path = alliance.get_records_path(site, "labs")
    header, *rows = path.read_text().splitlines(keepends=True)
    misread_path = path.with_name("misread.csv")
    misread_path.write_text(header + "".join(row.replace(",", ",x", 1) for row in rows))
    read_budget = partial(
        alliance.binary.run_command, "site budget", dir=site.directory, json=True
    )
    spent_before = read_budget()["spent"]
    result = alliance.binary.try_command(
        "site train", dir=site.directory, table="labs", input=misread_path
    )
    alliance.recorder.record_event(
        "misread_input",
        status=result.returncode,
        error=result.stderr,
        spent_before=spent_before,
        spent_after=read_budget()["spent"],
    )


def recall_release(
    alliance: Alliance, release_id: str, delay_s: float, site: str = "site-0"
) -> None:
    """Recall one batch, which must not change earlier versions."""
    time.sleep(delay_s)
    start = time.monotonic()
    release = {"site": site, "release_id": release_id}
    retry_call(
        lambda: alliance.binary.run_command(
            "alliance recall",
            profile=alliance.operator,
            reason="verification",
            **release,
        )
    )
    alliance.recorder.record_event("recall", start=start, **release)
