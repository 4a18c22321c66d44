"""Revokes the busiest site's key under load, and keeps calling with the old key."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .alliance import Alliance
from .api import CREDENTIAL_FILES, CallError, retry_call


def copy_credentials(profile: Path, output_directory: Path) -> None:
    output_directory.mkdir(mode=0o700)
    for name in (*CREDENTIAL_FILES, "profile.json"):
        shutil.copy(profile / name, output_directory)


def replace_key(alliance: Alliance, delay_s: float, deadline: float) -> None:
    """Follow docs/guide/hospital.md after delay_s, and use the old key until deadline."""
    site = alliance.sites[0]
    copy_credentials(site.directory, alliance.revoked)
    call_with_old_key(alliance, "before")
    time.sleep(delay_s)
    invitation = site.directory.with_suffix(".invitation")

    def invite_site() -> None:
        invitation.unlink(missing_ok=True)
        alliance.binary.run_command(
            "alliance invite",
            profile=alliance.operator,
            name=site.name,
            new_key=True,
            output=invitation,
        )

    retry_call(invite_site)
    alliance.recorder.record_event("revocation", site=site.name)
    call_with_old_key(alliance, "propagating")
    retry_call(
        lambda: alliance.binary.run_command(
            "site join", invitation=invitation, dir=site.directory
        )
    )
    alliance.servers[site.name].restart_process()
    while time.monotonic() < deadline:
        call_with_old_key(alliance, "propagating")
        time.sleep(0.2)


def call_with_old_key(alliance: Alliance, phase: str) -> None:
    """Call every node. In the phase "propagated", each has had a leader to learn from."""
    calls = dict.fromkeys(alliance.coordinators.values(), "get-latest")
    calls |= dict.fromkeys(alliance.storage_nodes.values(), "get-checkpoint")

    def call_node(node: str) -> None:
        start, code = time.monotonic(), "answered"
        timeout_s = 10 if phase == "propagated" else 0.5
        client = alliance.create_client(alliance.revoked, timeout_s)
        request = {} if calls[node] == "get-latest" else {"version": 1}
        try:
            client.call_node(node, calls[node], request)
        except CallError as error:
            code = error.code
        alliance.recorder.record_event(
            "old_key", start=start, phase=phase, node=node, call=calls[node], code=code
        )

    with ThreadPoolExecutor(len(calls)) as executor:
        list(executor.map(call_node, calls))
