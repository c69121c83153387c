"""The PostgreSQL baseline, on a real server."""

import json
import subprocess
import sys
from pathlib import Path


def test_baseline_commits_contended_updates_in_one_order_on_all_databases(tmp_path):
    options = [
        "--keys=zipf",
        "--clients=4",
        "--duration=2",
        "--warmup=0",
        f"--json={tmp_path / 'report.json'}",
    ]
    command = [sys.executable, "-m", "benchmarks.two_phase_commit", *options]
    subprocess.run(command, cwd=Path(__file__).parents[3], check=True)

    report = json.loads((tmp_path / "report.json").read_text())
    assert report["verified"] is True
    assert report["committed_per_second"] > 0
