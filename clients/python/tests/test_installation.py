"""Installs the package as users do, and reads with the program that it bundles."""

import os
import subprocess
import sys

from conftest import REPOSITORY_ROOT

SCRIPT = """
import sys, cirrus_pool, cirrus_pool.bridge
view = cirrus_pool.open_version(sys.argv[1], cache_bytes=0).open_view("labs", row_count=5)
print(len(view.to_arrow()), cirrus_pool.bridge.find_program())
"""


def test_wheel_holds_a_working_program(alliance, tmp_path):
    pip = [sys.executable, "-m", "pip", "--quiet"]
    source, target = REPOSITORY_ROOT / "clients" / "python", tmp_path / "installed"
    subprocess.run([*pip, "wheel", "--no-deps", "-w", tmp_path, source], check=True)
    (wheel,) = tmp_path.glob("*.whl")
    assert not wheel.name.endswith("-any.whl")
    subprocess.run([*pip, "install", "--no-deps", "-t", target, wheel], check=True)
    output = subprocess.check_output(
        [sys.executable, "-c", SCRIPT, alliance.directory / "reader"],
        env=os.environ | {"PYTHONPATH": str(target)},
        text=True,
    )
    assert output.split() == ["5", str(target / "cirrus_pool" / "cirrus-reader")]
