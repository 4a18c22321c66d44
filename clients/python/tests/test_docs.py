"""Runs the `sh` and `python` blocks of the user guides, in one directory.

`console` blocks need root, other hosts or a real incident, and are not run.
"""

import contextlib
import functools
import json
import os
import re
import signal
import subprocess

import pytest
from conftest import CIRRUS, REPOSITORY_ROOT, Alliance, choose_address, run_cirrus

BLOCK_PATTERN = re.compile(r"^```(sh|python)\n(.*?)^```", re.MULTILINE | re.DOTALL)
BLOCK_TIMEOUT_SECONDS = 600

resolve_address = functools.cache(lambda _documented_address: choose_address())


def adapt_script(script):
    """Skip the build, use the fewest sites, and move each server to a free local port."""
    for pattern, replacement in {
        r"(?m)^make .*": "",
        r"(seq|--sites) 16\b": r"\1 6",
        r"\w+\.example:\d+": lambda match: resolve_address(match[0]),
        r"cirrus (dashboard|pool serve)": lambda match: (
            f"{match[0]} --listen {resolve_address(match[1])}"
        ),
        r"cirrus pool urls": rf"\g<0> --gateway http://{resolve_address('pool serve')}",
    }.items():
        script = re.sub(pattern, replacement, script)
    return script


def kill_process_group(process):
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)


def run_page(page, directory):
    """Run each block of `page`, and then stop its background commands."""
    blocks = BLOCK_PATTERN.findall((REPOSITORY_ROOT / page).read_text())
    assert blocks
    namespace = {}
    with contextlib.ExitStack() as cleanup, pytest.MonkeyPatch.context() as patch:
        patch.chdir(directory)
        patch.setenv("PATH", str(CIRRUS.parent), prepend=os.pathsep)
        patch.setenv("XDG_CACHE_HOME", str(directory))
        for language, code in blocks:
            if language == "python":
                exec(compile(code, page, "exec"), namespace)  # noqa: S102
                continue
            process = subprocess.Popen(
                ["bash", "-euxc", adapt_script(code)], process_group=0
            )
            cleanup.callback(kill_process_group, process)
            assert process.wait(BLOCK_TIMEOUT_SECONDS) == 0, code


@pytest.fixture(scope="module")
def readme_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("docs")
    try:
        run_page("README.md", directory)
        yield directory
    finally:
        run_cirrus("cluster", "down", "--dir", directory / "alliance")


@pytest.mark.parametrize(
    ("page", "expected_output"),
    [
        ("reading", "training/*.parquet"),
        ("hospital", "st-marys-reports/*.html"),
        ("input", "labs.csv"),
        ("audit", "trail/*.jsonl"),
        ("operations", "ledger.backup"),
    ],
)
def test_documented_commands_succeed(readme_directory, page, expected_output):
    run_page(f"docs/guide/{page}.md", readme_directory)
    assert list(readme_directory.glob(expected_output))


def test_both_clients_list_a_log_of_several_pages(readme_directory):
    # This cluster is used because the other tests read every batch of theirs.
    alliance = Alliance(readme_directory / "alliance")
    alliance.run_cluster_command("up")
    alliance.run_at_site(1, "publish", "--table=labs", "--batches=390")
    version = alliance.open_version()
    flags = ["--json", "--count=1000", f"--version={version.number}"]
    entries = json.loads(alliance.run_as("reader", "pool", "versions", *flags))[
        "entries"
    ]
    assert [entry["index"] for entry in entries] == list(range(version.number))
    assert list(version.list_entries()) == entries


def test_python_reader_follows_a_key_rotation(readme_directory):
    alliance = Alliance(readme_directory / "alliance")
    alliance.run_cluster_command("up")
    before = alliance.open_version()
    alliance.run_as("operator", "alliance", "rotate-keys")
    alliance.run_as("operator", "alliance", "retire-keys", "--force")
    assert alliance.open_version(before.number).citation == before.citation
    outdated = json.loads(alliance.run_as("operator", "alliance", "keys", "--json"))
    assert "reader" not in [member["name"] for member in outdated["outdated_members"]]
