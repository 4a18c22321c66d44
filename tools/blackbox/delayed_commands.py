"""Delivers copies of each operator command after the command that reverses it."""

import math
from collections.abc import Callable
from functools import partial

from .alliance import Alliance
from .api import CallError, retry_call
from .faults import FaultInjector
from .node_changes import add_node, remove_node
from .raw_requests import RawRequest, finish_request, open_tls_socket
from .replay_proxy import intercept_requests
from .settings import (
    read_settings,
    record_setting,
    run_operator_command,
    set_epsilon_cap,
)

COMMANDS = ("set-cap", "suspend", "set-table", "set-colluders", "invite", "add-node")
# The storage node that each fault adds and removes.
NODES_BY_FAULT = {"delayed": "storage-6", "duplicated": "storage-7"}
REQUIRED_EVIDENCE = [
    f"late_requests.{fault}.{command}"
    for fault in NODES_BY_FAULT
    for command in COMMANDS
]
READ_PREFIXES = ("/v1/get-", "/v1/list-", "/v1/watch-")
CommandPair = tuple[Callable[[], None], Callable[[], None]]


def plan_command_pairs(alliance: Alliance, fault: str) -> dict[str, CommandPair]:
    """Return each of COMMANDS, and the command that reverses it."""
    run_command = partial(run_operator_command, alliance)
    site, invitee = alliance.sites[-2].name, f"{fault}-reader"

    def set_suspension(is_suspended: bool) -> None:
        name = alliance.auditor.name
        run_command("suspend", name=name, reason="verification", lift=not is_suspended)
        record_setting(alliance, f"suspension.{name}", is_suspended)

    def set_table_member(is_member: bool) -> None:
        change = {"add" if is_member else "remove": site}
        colluder_count = alliance.get_scan_colluder_count()
        run_command("set-table", table="scans", colluders=colluder_count, **change)
        record_setting(alliance, f"table_member.scans.{site}", is_member)

    def set_colluder_count(count: int) -> None:
        run_command("set-colluders", count=count)
        record_setting(alliance, "colluder_count", count)

    def invite_reader() -> None:
        output = alliance.directory / f"{invitee}.invitation"
        run_command("invite", name=invitee, role="reader", output=output)
        record_setting(alliance, f"invitation.{invitee}", True)

    def cancel_invitation() -> None:
        run_command("cancel-invitation", name=invitee)
        record_setting(alliance, f"invitation.{invitee}", False)

    node, colluder_count = NODES_BY_FAULT[fault], math.ceil(len(alliance.sites) / 10)
    return {
        "set-cap": (
            partial(set_epsilon_cap, alliance, 9),
            partial(set_epsilon_cap, alliance, 5),
        ),
        "suspend": (partial(set_suspension, True), partial(set_suspension, False)),
        "set-table": (
            partial(set_table_member, False),
            partial(set_table_member, True),
        ),
        "set-colluders": (
            partial(set_colluder_count, colluder_count + 1),
            partial(set_colluder_count, colluder_count),
        ),
        "invite": (invite_reader, cancel_invitation),
        "add-node": (
            partial(add_node, alliance, node),
            partial(remove_node, alliance, node),
        ),
    }


def capture_requests(
    alliance: Alliance, fault: str, run_command: Callable[[], None]
) -> list[RawRequest]:
    """Return the command's distinct writes. If fault is "delayed", only their retries reach a node."""
    requests: list[RawRequest] = []

    def intercept_request(request: RawRequest) -> bool:
        if request.path.startswith(READ_PREFIXES) or request in requests:
            return False
        requests.append(request)
        return fault == "delayed"

    with intercept_requests(alliance, alliance.operator, intercept_request):
        run_command()
    return requests


def run_delayed_commands(alliance: Alliance) -> None:
    deliveries = []
    for fault in NODES_BY_FAULT:
        pairs = plan_command_pairs(alliance, fault)
        for command, (run_first, run_reversal) in pairs.items():
            requests = capture_requests(alliance, fault, run_first)
            deliveries.append(
                partial(deliver_requests, alliance, fault, command, requests)
            )
            read_settings(alliance)
            run_reversal()
            deliveries[-1]()
    # A new leader must recognize the copies too.
    injector = FaultInjector(alliance, "coordinator")
    injector.restart_node(injector.find_leader())
    for deliver_again in deliveries:
        deliver_again()


def deliver_requests(
    alliance: Alliance, fault: str, command: str, requests: list[RawRequest]
) -> None:
    client = alliance.create_client(alliance.operator)

    def deliver_request(request: RawRequest) -> None:
        client.call_leader("get-latest", {})
        connection = open_tls_socket(alliance.operator, client.leader)
        code = finish_request(connection, request.encode_message())
        if code in ("not_leader", "transport"):
            raise CallError(code, f"{client.leader} did not decide {request.path}")
        alliance.recorder.record_event(
            "late_request", fault=fault, command=command, path=request.path, code=code
        )

    for request in requests:
        retry_call(partial(deliver_request, request))
    read_settings(alliance)
