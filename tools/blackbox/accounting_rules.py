"""Sites reach caps of both accounting rules, while restores and rollbacks erase their charges."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

from . import publishers
from .alliance import Alliance, Site
from .api import CallError, retry_call
from .backups import back_up_ledger
from .early_faults import inject_each_fault
from .maintenance import kill_nodes, record_procedure
from .new_pool import lose_and_restore_ledger
from .restores import restore_and_resume, restore_old_disks
from .scenario import back_up_nodes
from .settings import run_operator_command

# After epsilon 2, a cap of 4.5 covers the first two fits by each rule, and not the third.
EPSILONS = {"sum": (1, 1.5, 1), "renyi": (3, 3, 3)}
STAGES = ("new_pool", "restore_backup", "restore_old_disks")
REQUIRED_EVIDENCE = [
    *(f"procedures_under_load.{stage}" for stage in STAGES),
    *(
        f"accounts.{stage}.{ledger}.{rule}"
        for stage in STAGES
        for ledger in ("exchange", "site")
        for rule in EPSILONS
    ),
    *(
        f"accounting.refused_by.{ledger}.{rule}"
        for ledger in ("exchange", "site")
        for rule in EPSILONS
    ),
    *(f"accounting.reported_excess.{rule}" for rule in EPSILONS),
    "accounting.accepted_beyond_sum",
    "accounting.refused_rule_changes",
    "new_pool.lost_versions",
]


@dataclass
class Account:
    """A site whose lower cap has limiting_rule. Its other cap has the rule renyi."""

    site: Site
    limiting_rule: str
    generator: str = ""

    def get_rule(self, ledger: str) -> str:
        is_lower = self.get_cap(ledger) == min(map(self.get_cap, ("site", "exchange")))
        return self.limiting_rule if is_lower else "renyi"

    def get_cap(self, ledger: str) -> float:
        return self.site.local_cap if ledger == "site" else self.site.exchange_cap


def run_accounting_rules(alliance: Alliance) -> None:
    rng = random.Random(f"{alliance.seed}/accounting")
    sites = [site for site in alliance.sites if site.is_retraining]
    accounts = list(map(Account, sites, ("renyi", "sum", "renyi", "sum")))
    repeat_rules = partial(set_exchange_rules, alliance, accounts)

    def change_rules_and_fit() -> None:
        repeat_rules()
        for account in accounts:
            rule = account.get_rule("site")
            alliance.binary.run_command(
                "site configure", dir=account.site.directory, accounting=rule
            )
            record_rule(alliance, account, "site")
        fit_generators(alliance, accounts, 0)

    # The restored ledger has neither the rules nor the charges.
    with record_procedure(alliance, "new_pool"):
        lose_and_restore_ledger(
            alliance, "new_pool", 0, change_rules_and_fit, repeat_rules
        )
    read_accounts(alliance, accounts, "new_pool")

    back_up_ledger(alliance, "second")
    back_up_nodes(alliance)
    local_sites = [site for site in sites if site.local_cap < site.exchange_cap]
    servers = [alliance.servers[site.name] for site in local_sites]
    for server in servers:
        server.kill_process()
        server.back_up_state()
        server.start_process()
    with ThreadPoolExecutor(1) as executor:
        faults = executor.submit(inject_each_fault, alliance)
        fit_generators(alliance, accounts, 1)
        faults.result()
    with record_procedure(alliance, "restore_backup"):
        kill_nodes(alliance, alliance.coordinators)
        restore_and_resume(alliance, rng, backup=alliance.get_backup_path("second"))
    read_accounts(alliance, accounts, "restore_backup")

    # A rolled-back site fits past its own cap, and meets an exchange that has just been restored.
    for server in servers:
        server.kill_process()
        server.restore_state()
    generators = [fit_generator(alliance, account, 2) for account in accounts]
    with record_procedure(alliance, "restore_old_disks"):
        restore_old_disks(alliance, rng, is_storage_late=False)
        for server in servers:
            server.start_process()
    for account, generator in zip(accounts, generators):
        publish_past_cap(alliance, account.site, generator)
    result = alliance.binary.try_command(
        "alliance set-cap",
        profile=alliance.operator,
        site=accounts[0].site.name,
        accounting="sum",
    )
    alliance.recorder.record_event(
        "rule_change", site=accounts[0].site.name, error=result.stderr
    )
    read_accounts(alliance, accounts, "restore_old_disks")


def record_rule(alliance: Alliance, account: Account, ledger: str) -> None:
    alliance.recorder.record_event(
        "accounting_rule",
        site=account.site.name,
        ledger=ledger,
        rule=account.get_rule(ledger),
        cap=account.get_cap(ledger),
    )


def set_exchange_rules(alliance: Alliance, accounts: list[Account]) -> None:
    for account in accounts:
        rule = account.get_rule("exchange")
        run_operator_command(
            alliance, "set-cap", site=account.site.name, accounting=rule
        )
        record_rule(alliance, account, "exchange")


def fit_generator(alliance: Alliance, account: Account, fit_index: int) -> str:
    epsilon = EPSILONS[account.limiting_rule][fit_index]
    artifacts = alliance.train_site(account.site, "labs", epsilon)
    if not artifacts:
        raise RuntimeError(f"{account.site.name} refused fit {fit_index}")
    return str(artifacts[0]["id"])


def fit_generators(alliance: Alliance, accounts: list[Account], fit_index: int) -> None:
    def fit_and_publish(account: Account) -> None:
        generator = fit_generator(alliance, account, fit_index)
        publishers.publish_until_decided(
            alliance,
            "labs",
            f"fit-{fit_index}",
            account.site.index,
            generator=generator,
        )
        account.generator = account.generator or generator

    with ThreadPoolExecutor(len(accounts)) as executor:
        list(executor.map(fit_and_publish, accounts))


def publish_past_cap(alliance: Alliance, site: Site, generator: str) -> None:
    """Repeat the publish until it is acknowledged or refused for its cost."""

    def publish_once() -> None:
        event = publishers.publish_batch(
            alliance, site, "labs", "past-cap", generator=generator
        )
        if not event["release"] and event["code"] != "over_budget":
            raise CallError(event["code"], event["error"])

    retry_call(publish_once)


def read_accounts(alliance: Alliance, accounts: list[Account], stage: str) -> None:
    """Read both ledgers, after a publish has shown that the site has reconciled them."""
    client = alliance.create_client(alliance.operator)
    for account in accounts:
        site = account.site
        publishers.publish_until_decided(
            alliance, "labs", f"read-{stage}", site.index, generator=account.generator
        )
        start = time.monotonic()
        status = retry_call(partial(client.call_leader, "get-status", {}))
        balances = {
            "exchange": next(s for s in status["sites"] if s["name"] == site.name),
            "site": alliance.binary.run_command(
                "site budget", dir=site.directory, json=True
            ),
        }
        for ledger, balance in balances.items():
            alliance.recorder.record_event(
                "account",
                start=start,
                stage=stage,
                site=site.name,
                ledger=ledger,
                rule=balance["cap"].get("accounting", "sum"),
                cap=balance["cap"]["micro_epsilon"] / 1e6,
                sum_epsilon=balance["spent"]["micro_epsilon"] / 1e6,
                rho=balance["spent"].get("pico_rho", 0) / 1e12,
                usage=balance.get("usage"),
            )
