"""Runs `dejima bench gimlet` through a kill, a pause and a partition of each role, and prints one table.

Options that this script does not know go to `dejima bench gimlet`.
"""

import argparse
import json
import subprocess
import sys
from itertools import product
from pathlib import Path

from dejima.verification.bench.report import Report

KINDS = ("kill", "pause", "partition")
NODES = {
    "witness": "witness_1",
    "participant": "fleet_3",
    "coordinator": "app_1",
    "broadcaster": "app_1",
    "queue-host": "airport_1",
}
FAULT_AT_SECONDS = 5
FAULT_SECONDS = 3
DURATION_SECONDS = 16
HEADERS = (
    *("role", "fault", "normal", "p99", "refused", "stall", "refusal", "later"),
    *("local", "failed", "seals", "locks", "serves", "ready", "verified"),
)


def run_case(role: str, kind: str, fleet_count: int, json_file: Path, options: list[str]) -> Report | None:
    fault = f"--fault={kind}:{NODES[role]}:{FAULT_AT_SECONDS}:{FAULT_SECONDS}"
    if role == "coordinator":
        fault += f":{NODES['participant']}"
    elif role == "broadcaster":
        fault += f":{NODES['participant']}:fleet_{fleet_count}"  # Only a tariff change reaches both.
        options = [*options, "--tariff-origins=1"]
    json_file.unlink(missing_ok=True)
    arguments = [fault, f"--duration={DURATION_SECONDS}", f"--fleets={fleet_count}", f"--json={json_file}"]
    command = [sys.executable, "-m", "dejima", "bench", "gimlet", "--scale=0.01", *arguments, *options]
    subprocess.run(command, stdout=subprocess.DEVNULL)
    return json.loads(json_file.read_text()) if json_file.exists() else None


def list_cells(report: Report) -> list[object]:
    fault = report["fault"]

    def get_figure(*keys: str) -> object:
        value = fault["phases"]
        for key in keys:
            if key not in value:
                return "-"
            value = value[key]
        return "inf" if value is None else round(value)

    return [
        get_figure("avoiding_peer", "before", "p99_ms"),
        get_figure("avoiding_peer", "fault_from_250ms", "p99_ms"),
        get_figure("avoiding_peer", "fault", "infinite_count"),
        round(fault["longest_stall_ms"]),
        get_figure("touching_peer", "fault", "unwarranted_refusals", "max_ms"),
        get_figure("touching_peer", "fault_from_1s", "unwarranted_refusals", "p99_ms"),
        get_figure("local_elsewhere", "fault", "p99_ms"),
        get_figure("local_elsewhere", "fault", "infinite_count"),
        report["counters"].get("seals", 0),
        fault["undecided_after_1s"],
        fault["first_service_seconds"],
        fault["recovery_seconds"],
        report["verified"],
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("output_directory", type=Path, help="receives the JSON report of each run")
    parser.add_argument("--roles", nargs="+", choices=NODES, default=list(NODES))
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--fleets", type=int, default=60)
    arguments, options = parser.parse_known_args()
    rows, is_verified = [list(HEADERS)], True
    for role, kind in product(arguments.roles, arguments.kinds):
        json_file = arguments.output_directory / f"{role}-{kind}.json"
        report = run_case(role, kind, arguments.fleets, json_file, options)
        cells = list_cells(report) if report else ["?"] * (len(HEADERS) - 2)
        rows.append([role, kind, *map(str, cells)])
        is_verified &= bool(report and report["verified"])
        print(*rows[-1], file=sys.stderr)
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        print(*map(str.rjust, row, widths))
    sys.exit(not is_verified)


if __name__ == "__main__":
    main()
