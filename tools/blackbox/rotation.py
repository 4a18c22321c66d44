"""Rotates the certificate authority and the pool key twice under load, as docs/guide/operations.md says."""

import json
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from . import publishers
from .alliance import Alliance
from .api import CallError, retry_call
from .faults import FaultInjector
from .notes import replace_public_key
from .revocation import copy_credentials

OFFLINE_SITE_INDEX, ROLLED_BACK_SITE_INDEX = 8, 9


def run_operator_command(alliance: Alliance, command: str, **flags: object) -> None:
    retry_call(
        lambda: alliance.binary.run_command(
            f"alliance {command}", profile=alliance.operator, **flags
        )
    )


def update_profiles(alliance: Alliance) -> None:
    """The checker's clients follow a rotation through the product, as docs/reference/protocol.md says."""
    for profile in (alliance.reader, alliance.auditor):
        retry_call(partial(alliance.binary.run_command, "pool show", profile=profile))


def introduce_keys(alliance: Alliance) -> None:
    start = time.monotonic()
    run_operator_command(alliance, "rotate-keys")
    key_history = json.loads((alliance.operator / "key-history.json").read_text())
    pool_key = replace_public_key(
        alliance.founding_pool_key, key_history["changes"][-1]["pool_key"]
    )
    alliance.recorder.record_event("rotation", start=start, pool_key=pool_key)


@contextmanager
def stop_servers(alliance: Alliance, names: list[str]) -> Iterator[None]:
    for name in names:
        alliance.servers[name].kill_process()
    yield
    for name in names:
        alliance.servers[name].start_process()


def call_with_retired_certificate(alliance: Alliance, profile: Path) -> None:
    """Trust the new authority, so that only the node can refuse the connection."""
    shutil.copy(alliance.reader / "ca.pem", profile)
    client = alliance.create_client(profile)
    for node in (alliance.coordinators | alliance.storage_nodes).values():
        code = "answered"
        try:
            client.call_node(node, "get-reader-directory", {})
        except CallError as error:
            code = "unknown_authority" if "UNKNOWN_CA" in str(error) else error.code
        alliance.recorder.record_event("retired_certificate", node=node, code=code)


def follow_with_revoked_key(alliance: Alliance) -> None:
    """A key that was revoked before the rotation must not get a certificate of the new authority."""
    profile = alliance.directory / "revoked-follower"
    copy_credentials(alliance.revoked, profile)
    result = alliance.binary.try_command("pool show", profile=profile)
    alliance.recorder.record_event(
        "revoked_follower", status=result.returncode, error=result.stderr[-400:]
    )


def run_rotations(alliance: Alliance) -> None:
    """One site and one storage node miss the first rotation. The second is forced at once, as after a theft."""
    retired_profile = alliance.directory / "retired-certificate"
    copy_credentials(alliance.reader, retired_profile)
    offline_names = [alliance.sites[OFFLINE_SITE_INDEX].name]
    if alliance.is_local:
        offline_names.append(max(alliance.storage_nodes))
    with stop_servers(alliance, offline_names):
        introduce_keys(alliance)
        if alliance.is_local:
            leader = FaultInjector(alliance, "coordinator").find_leader()
            with stop_servers(alliance, [leader]):
                alliance.servers[leader].restore_state()
        update_profiles(alliance)
        run_operator_command(alliance, "retire-keys", wait="8s", force=True)
        publishers.publish_until_decided(alliance, "labs", "after-rotation")
    publishers.publish_until_decided(
        alliance, "labs", "after-rotation", OFFLINE_SITE_INDEX
    )
    alliance.wait_until_healthy()

    introduce_keys(alliance)
    run_operator_command(alliance, "retire-keys", force=True)
    update_profiles(alliance)
    rolled_back_name = alliance.sites[ROLLED_BACK_SITE_INDEX].name
    with stop_servers(alliance, [rolled_back_name]):
        alliance.servers[rolled_back_name].restore_state()
    publishers.publish_until_decided(
        alliance, "labs", "after-rotation", ROLLED_BACK_SITE_INDEX
    )
    alliance.wait_until_healthy()
    # Every site must have followed by itself.
    for site in alliance.sites:
        retry_call(partial(publishers.look_up_release, alliance, site, "first-labs"))
    alliance.recorder.record_event("retirement")
    call_with_retired_certificate(alliance, retired_profile)
    follow_with_revoked_key(alliance)
