"""Records the operator's acknowledged commands, and the settings that the leader reports later."""

import time

from .alliance import Alliance
from .api import retry_call
from .history import Json


def run_operator_command(alliance: Alliance, command: str, **flags: object) -> None:
    retry_call(
        lambda: alliance.binary.run_command(
            f"alliance {command}", profile=alliance.operator, **flags
        )
    )


def record_setting(alliance: Alliance, name: str, value: object) -> None:
    """Record that an acknowledged command gave the setting `name` this value."""
    alliance.recorder.record_event("setting", name=name, value=value)


def set_epsilon_cap(alliance: Alliance, epsilon: float) -> None:
    """Set the cap of the last site, which has spent epsilon 4."""
    site = alliance.sites[-1].name
    run_operator_command(alliance, "set-cap", site=site, epsilon_cap=epsilon)
    record_setting(alliance, f"cap.{site}", epsilon)


def read_settings(alliance: Alliance) -> None:
    """Record the leader's settings by name. An absent name means False."""
    start = time.monotonic()

    def call_leader(name: str) -> Json:
        return retry_call(
            lambda: alliance.create_client(alliance.operator).call_leader(name, {})
        )

    directory = call_leader("get-directory")
    values: Json = {"colluder_count": directory["colluder_count"]}
    for field in ("coordinators", "storage_nodes", "next_storage_nodes"):
        values |= {f"node.{node['name']}": True for node in directory.get(field, [])}
    for table in directory["tables"]:
        values[f"revision.{table['name']}"] = 1 + len(table.get("later_revisions", []))
        for site in table.get("member_set", {}).get("members", []):
            values[f"table_member.{table['name']}.{site}"] = True
    for site in call_leader("get-status")["sites"]:
        values[f"cap.{site['name']}"] = site["cap"]["micro_epsilon"] / 1e6
        values[f"spent.{site['name']}"] = site["spent"]["micro_epsilon"] / 1e6
    member_list = call_leader("list-members")
    for member in member_list["members"]:
        values[f"suspension.{member['name']}"] = member.get("is_suspended", False)
    for invitation in member_list["invitations"] or []:
        values[f"invitation.{invitation['name']}"] = True
    alliance.recorder.record_event("settings_read", start=start, values=values)
