"""Requests whose headers precede the revocation of their key, and whose last byte follows it."""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from . import publishers
from .alliance import Alliance, Site
from .api import CallError, retry_call
from .egress import decode_base64
from .raw_requests import (
    RawRequest,
    build_request,
    finish_request,
    open_tls_socket,
)
from .replay_proxy import intercept_requests
from .revocation import replace_key
from .settings import read_settings, run_operator_command, set_epsilon_cap

# Lets the nodes authorize the headers before the revocation.
HEADER_DELAY_S = 1
CONTROL_CAP, LOWERED_CAP = 9, 5
REQUIRED_EVIDENCE = [
    f"open_requests.{outcome}./v1/{call}"
    for outcome in ("valid_key_answered", "revoked_key")
    for call in (
        "charge-artifact",
        "uploads",
        "set-limits",
        "get-latest",
        "get-checkpoint",
    )
]


def run_open_requests(alliance: Alliance) -> None:
    """Each set of requests first runs without a revocation, to show that it is valid."""
    site = alliance.sites[0]
    client = alliance.create_client(site.directory)
    account = retry_call(lambda: client.call_leader("get-account", {}))
    charge = build_request("charge-artifact", account["charges"][0])
    hold_site_requests = partial(hold_requests, alliance, site.directory, [charge])
    with hold_site_requests(
        [capture_upload(alliance, site, "valid-key")], is_revoked=False
    ):
        pass
    with hold_site_requests(
        [capture_upload(alliance, site, "revoked-key")], is_revoked=True
    ):
        replace_key(alliance, delay_s=0, deadline=0)
        wait_for_refusals(alliance, alliance.revoked)
    publishers.publish_until_decided(alliance, "labs", "new-key")
    revoke_operator(alliance)


def revoke_operator(alliance: Alliance) -> None:
    profile = alliance.join_operator("second-operator")
    cap = {"micro_epsilon": CONTROL_CAP * 10**6, "pico_delta": 10**5}
    request = build_request("set-limits", {"site": alliance.sites[-1].name, "cap": cap})
    with hold_requests(alliance, profile, [request], [], is_revoked=False):
        pass
    set_epsilon_cap(alliance, LOWERED_CAP)
    with hold_requests(alliance, profile, [request], [], is_revoked=True):
        run_operator_command(
            alliance,
            "invite",
            name=profile.name,
            role="operator",
            new_key=True,
            output=profile.with_suffix(".new-key"),
        )
        wait_for_refusals(alliance, profile)
    read_settings(alliance)


def capture_upload(alliance: Alliance, site: Site, release_id: str) -> RawRequest:
    """Return the site's signed upload of release_id, which no node has received."""
    uploads = []

    def intercept_request(request: RawRequest) -> bool:
        if is_upload := request.path == "/v1/uploads":
            uploads.append(request)
        return is_upload

    def require_upload() -> RawRequest:
        publishers.publish_batch(alliance, site, "labs", release_id, timeout_s=3)
        for upload in uploads:
            if release_id.encode() in decode_base64(upload.headers["Cirrus-Manifest"]):
                return upload
        raise CallError("not_ready", f"{site.name} has not uploaded {release_id}")

    agent = alliance.servers[site.name]
    with intercept_requests(alliance, site.directory, intercept_request):
        agent.restart_process()
        upload = retry_call(require_upload)
        agent.kill_process()
    agent.start_process()
    return upload


def wait_for_refusals(alliance: Alliance, profile: Path) -> None:
    """Wait until every storage node refuses a new request with the key of profile."""
    client = alliance.create_client(profile)

    def require_refusal(node: str) -> None:
        try:
            client.call_node(node, "get-checkpoint", {"version": 1})
        except CallError as error:
            if error.code == "forbidden":
                return
        raise CallError(
            "not_ready", f"{node} does not refuse the key of {profile.name}"
        )

    for node in alliance.storage_nodes.values():
        retry_call(partial(require_refusal, node))


@contextmanager
def hold_requests(
    alliance: Alliance,
    profile: Path,
    leader_writes: list[RawRequest],
    storage_writes: list[RawRequest],
    is_revoked: bool,
) -> Iterator[None]:
    """Withhold the last byte of each write, and of one read at each node, until the block ends."""
    client = alliance.create_client(profile)
    retry_call(lambda: client.call_leader("get-latest", {}))
    targets = [
        (client.leader, request)
        for request in [*leader_writes, build_request("get-latest", {})]
    ]
    targets += [
        (node, request)
        for request in [
            *storage_writes,
            build_request("get-checkpoint", {"version": 1}),
        ]
        for node in alliance.storage_nodes.values()
    ]
    held = []
    for node, request in targets:
        connection = open_tls_socket(profile, node)
        connection.sendall(request.encode_message()[:-1])
        held.append((node, request, connection))
    time.sleep(HEADER_DELAY_S)
    yield
    for node, request, connection in held:
        alliance.recorder.record_event(
            "open_request",
            node=node,
            path=request.path,
            is_revoked=is_revoked,
            code=finish_request(connection, request.body[-1:]),
        )
