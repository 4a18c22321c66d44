"""Record a history of Cirrus under load and faults, and check it against the promises."""

import argparse
import json
import logging
import random
import resource
import shutil
import signal
import sys
from pathlib import Path

from .alliance import Alliance
from .focused_scenarios import FOCUSED_SCENARIOS, run_focused_scenario
from .history import Recorder, load_history
from .report import build_report
from .scenario import run_scenario

logger = logging.getLogger(__name__)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="python3 -m tools.blackbox", description=__doc__
    )
    add_flag = parser.add_argument
    add_flag("--output", type=Path, required=True, help="directory to create")
    add_flag("--binary", type=Path, default=Path("bin/cirrus"))
    add_mode = parser.add_mutually_exclusive_group().add_argument
    add_mode(
        "--operator", type=Path, help="operator profile of a running, empty exchange"
    )
    add_mode("--upgrade-from", type=Path, help="an earlier binary to start with")
    add_mode(
        "--scenario",
        choices=FOCUSED_SCENARIOS,
        help="run this instead of the main scenario; it ignores --duration",
    )
    add_flag(
        "--upgrade-order",
        choices=("tiers", "hosts"),
        default="tiers",
        help="all storage nodes first, or both nodes of each host in turn",
    )
    add_flag(
        "--seed", type=int, default=random.randrange(10**6), help="default: random"
    )
    add_flag("--sites", type=int, default=60, choices=range(16, 61), metavar="16..60")
    add_flag("--duration", type=float, default=100, help="seconds of load")
    add_flag("--batches-per-minute", type=float, default=500)
    add_flag("--readers", type=int, default=300)
    add_flag("--keep-state", action="store_true", help="keep the profiles and data")
    add_flag("--check-only", action="store_true", help="check the history in --output")
    return parser.parse_args()


def record_history(arguments: argparse.Namespace, recorder: Recorder) -> None:
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    (arguments.output / "logs").mkdir(parents=True)
    alliance = Alliance(
        arguments.binary.resolve(),
        arguments.upgrade_from and arguments.upgrade_from.resolve(),
        recorder,
        arguments.seed,
        arguments.sites,
        arguments.operator,
    )
    alliance.upgrade_order = arguments.upgrade_order
    try:
        load = arguments.batches_per_minute, arguments.readers
        if arguments.scenario:
            run_focused_scenario(alliance, arguments.scenario, *load)
        else:
            run_scenario(alliance, arguments.duration, *load)
    except Exception as error:
        logger.exception("the run was aborted")
        recorder.record_event("abort", error=repr(error))
    finally:
        alliance.kill_servers()
        if not arguments.keep_state:
            shutil.rmtree(alliance.directory)


def main() -> int:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    arguments = parse_arguments()
    history_path = arguments.output / "history.jsonl"
    logger.info("output directory: %s", arguments.output)
    if not arguments.check_only:
        if arguments.output.exists():
            sys.exit(f"--output {arguments.output} exists; name a new directory")
        record_history(arguments, Recorder(history_path))
    report = build_report(load_history(history_path))
    (arguments.output / "report.json").write_text(json.dumps(report, indent=2) + "\n")
    violations, missing_evidence = report["violations"], report["missing_evidence"]
    print(json.dumps(report["evidence"]), *violations[:20], sep="\n")
    print(f"result: {len(violations)} violations, missing evidence: {missing_evidence}")
    return 1 if violations or missing_evidence else 0


if __name__ == "__main__":
    sys.exit(main())
