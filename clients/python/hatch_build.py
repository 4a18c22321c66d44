"""Compiles `cirrus-reader` into the wheel. GOOS and GOARCH select another platform."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface

# The program is statically linked, so it runs with any C library.
PLATFORM_TAGS = {
    "linux/amd64": "manylinux2014_x86_64.musllinux_1_1_x86_64",
    "linux/arm64": "manylinux2014_aarch64.musllinux_1_1_aarch64",
    "darwin/amd64": "macosx_12_0_x86_64",
    "darwin/arm64": "macosx_12_0_arm64",
    "windows/amd64": "win_amd64",
}


class ReaderBuildHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        repository = Path(self.root).resolve().parents[1]
        if not shutil.which("go") or not (repository / "go.mod").is_file():
            raise RuntimeError(
                "building cirrus-pool needs Go on the PATH and the whole Cirrus repository; "
                "install Go, or install a wheel that 'make wheels' built"
            )
        output = subprocess.check_output(["go", "env", "GOOS", "GOARCH"], text=True)
        platform = "/".join(output.split())
        name = "cirrus-reader.exe" if "windows" in platform else "cirrus-reader"
        self._directory = tempfile.TemporaryDirectory()
        # An editable install runs the clone's program, which 'make build' keeps current.
        is_editable = version == "editable"
        path = Path(repository / "bin" if is_editable else self._directory.name, name)
        flags = ["-trimpath", "-buildvcs=false", "-ldflags=-s -w", f"-o={path}"]
        subprocess.run(
            ["go", "build", *flags, "./cmd/cirrus-reader"],
            cwd=repository,
            env=os.environ | {"CGO_ENABLED": "0"},
            check=True,
        )
        if is_editable:
            return
        build_data["force_include"][str(path)] = f"cirrus_pool/{name}"
        build_data["pure_python"] = False
        if platform in PLATFORM_TAGS:
            build_data["tag"] = f"py3-none-{PLATFORM_TAGS[platform]}"
        else:
            build_data["infer_tag"] = True

    def finalize(self, *_: object) -> None:
        self._directory.cleanup()
