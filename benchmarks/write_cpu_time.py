"""Measures the CPU time per shared write of `dejima bench gimlet`, from outside the benchmark.

Usage: `python benchmarks/write_cpu_time.py ARGUMENTS`, with the arguments of `dejima bench gimlet`. It
imports nothing from dejima, so it also measures an earlier release with that release's interpreter.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import psutil

START_MESSAGE = "Running for"
MARGIN_SECONDS = 2.0
"""The load begins within this time after `START_MESSAGE`."""


def read_cpu_seconds(directory):
    """Return the CPU time of the nodes and of the PostgreSQL servers, by kind and pid."""
    seconds = {}
    for pid_file in directory.rglob("*.pid"):
        kind = "postgresql" if pid_file.name == "postmaster.pid" else "nodes"
        root = psutil.Process(int(pid_file.read_text().partition("\n")[0]))
        for process in (root, *root.children(recursive=True)):
            with suppress(psutil.NoSuchProcess):
                seconds[kind, process.pid] = sum(process.cpu_times()[:4])
    return seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--warmup", type=float, default=5)
    parser.add_argument("--duration", type=float, default=20)
    options, arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="dejima-bench-") as temporary_directory:
        directory, report_file = (
            Path(temporary_directory, "alliance"),
            Path(temporary_directory, "report.json"),
        )
        command = [sys.executable, "-m", "dejima", "bench", "gimlet", *arguments]
        command += [f"--warmup={options.warmup}", f"--duration={options.duration}"]
        command += [f"--directory={directory}", f"--json={report_file}"]
        with subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        ) as process:
            lines = []
            while (line := process.stderr.readline()) and not line.startswith(START_MESSAGE):
                lines.append(line)
            if not line:
                sys.exit("".join(lines))
            time.sleep(options.warmup + MARGIN_SECONDS)
            start_time, initial_seconds = time.monotonic(), read_cpu_seconds(directory)
            time.sleep(options.duration - MARGIN_SECONDS)
            end_time, final_seconds = time.monotonic(), read_cpu_seconds(directory)
            errors = process.stderr.read()
        if process.returncode:
            sys.exit(f"the benchmark failed with exit_code={process.returncode}: {errors}")
        report = json.loads(report_file.read_text())
    write_count = report["committed_per_second"] * (end_time - start_time)
    milliseconds = dict.fromkeys(("nodes", "postgresql"), 0.0)
    for key, seconds in final_seconds.items():
        milliseconds[key[0]] += 1000 * (seconds - initial_seconds.get(key, 0.0)) / write_count
    latencies = {name: report["classes"][name] for name in ("standard", "hot")}
    print(
        f"{report['committed_per_second']:.0f} writes/s",
        *(f"{name} {entry['p50_ms']}/{entry['p99_ms']} ms" for name, entry in latencies.items()),
        f"steal {report['machine']['steal_percent']}%",
        *(f"{kind} {value:.2f}" for kind, value in milliseconds.items()),
        f"total {sum(milliseconds.values()):.2f} ms per write",
        sep=", ",
    )


if __name__ == "__main__":
    main()
