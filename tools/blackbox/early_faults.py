"""Every node fault before the first seal, and again while the first tiles are written."""

from concurrent.futures import ThreadPoolExecutor

from . import sealing
from .alliance import Alliance
from .api import retry_call
from .faults import NODE_ACTIONS, FaultInjector
from .scenario import back_up_nodes

# More records than a run has, so that nothing is sealed.
UNREACHED_SEAL_RECORD_COUNT = 10**6
DEFAULT_SEAL_RECORD_COUNT = 1024
ROLES = ("coordinator", "storage")
REQUIRED_EVIDENCE = [
    *(
        f"unsealed_faults.{role}.{action}"
        for role in ROLES
        for action in (*NODE_ACTIONS, "kill_all")
    ),
    "sealed.lookups",
    "sealed.audit_exports",
]


def run_early_faults(alliance: Alliance) -> None:
    back_up_nodes(alliance)
    inject_each_fault(alliance)
    retry_call(lambda: sealing.list_tiles(alliance))
    # Each coordinator gets the flag when a fault restarts it.
    alliance.seal_record_count = DEFAULT_SEAL_RECORD_COUNT
    inject_each_fault(alliance)
    sealing.wait_for_tiles(alliance)


def inject_each_fault(alliance: Alliance) -> None:
    injectors = [FaultInjector(alliance, role) for role in ROLES]
    with ThreadPoolExecutor(len(injectors)) as executor:
        list(executor.map(lambda injector: injector.fail_nodes(deadline=0), injectors))
