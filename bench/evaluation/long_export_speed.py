"""Compares the CPU time of 'cirrus site check' on a long export with DuckDB's load, pivot and join of it.

Usage: python -m bench.evaluation.long_export_speed CIRRUS DIRECTORY PATIENT_COUNT [RUN_COUNT]

DIRECTORY keeps the export, about 1 kB for each patient, and a later run reuses it. Only such a run shows the
right peak memory, which a child process inherits.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import duckdb

THREAD_COUNT = 2
VISIT_FIELDS = ["patient_id", "age", "sex", "sepsis"]
DUCKDB_QUERY = f"""
    SET threads = {THREAD_COUNT};
    CREATE TABLE results AS FROM 'long.csv';
    CREATE TABLE visits AS
    FROM (PIVOT results ON code USING first(value) GROUP BY patient_id, visit_id)
    JOIN 'visits.csv' USING (patient_id, visit_id);
"""


def write_export(cirrus: Path, patient_count: int) -> None:
    """Writes one line for each result, a file of visits, and their mapping."""
    subprocess.run(
        [cirrus, "simulate", "--patients", str(patient_count), "--output", "wide.csv"],
        check=True,
    )
    codes = [
        name for name in duckdb.read_csv("wide.csv").columns if name not in VISIT_FIELDS
    ]
    duckdb.execute(f"""
        SET threads = {THREAD_COUNT};
        CREATE VIEW wide AS SELECT *, 'v' || row_number() OVER () AS visit_id
        FROM read_csv('wide.csv', all_varchar = 1);
        COPY (SELECT visit_id, {", ".join(VISIT_FIELDS)} FROM wide) TO 'visits.csv';
        CREATE VIEW long AS UNPIVOT wide ON {", ".join(codes)} INTO NAME code VALUE value;
        COPY (SELECT patient_id, visit_id, code, value FROM long) TO 'long.csv';
    """)
    Path("wide.csv").unlink()
    Path("mapping.yaml").write_text(
        "long: {code: code, value: value}\ngroup_by: visit_id\njoins: [{file: visits.csv, key: visit_id}]\ncolumns:\n"
        + "".join(f"  {code}: {{codes: {code}}}\n" for code in codes)
    )


def measure_command(name: str, command: list[str]) -> None:
    start = time.monotonic()
    environment = os.environ | {"GOMAXPROCS": str(THREAD_COUNT)}
    with subprocess.Popen(
        command, stdout=subprocess.DEVNULL, env=environment
    ) as process:
        _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        sys.exit(f"{name} ended with wait status {status}")
    cpu_seconds, wall_seconds = (
        usage.ru_utime + usage.ru_stime,
        time.monotonic() - start,
    )
    print(
        f"{name}: {cpu_seconds:.2f} CPU s, {wall_seconds:.1f} s, {usage.ru_maxrss // 1024} MiB",
        flush=True,
    )


def main() -> None:
    if len(sys.argv) not in (4, 5):
        sys.exit(__doc__)
    cirrus, directory = Path(sys.argv[1]).resolve(), Path(sys.argv[2])
    directory.mkdir(parents=True, exist_ok=True)
    os.chdir(directory)
    if not Path("mapping.yaml").exists():
        write_export(cirrus, int(sys.argv[3]))
    arguments = [
        "--schema",
        "labs.schema.yaml",
        "--mapping",
        "mapping.yaml",
        "--input",
        "long.csv",
    ]
    for _ in range(int(sys.argv[4]) if len(sys.argv) == 5 else 3):
        measure_command("site check", [str(cirrus), "site", "check", *arguments])
        measure_command(
            "DuckDB",
            [sys.executable, "-c", f"import duckdb; duckdb.execute({DUCKDB_QUERY!r})"],
        )


if __name__ == "__main__":
    main()
