"""Each case of `dejima bench maintenance` does its work and verifies the copies."""

import json

import pytest

from tests.support.clusters import run_command


@pytest.mark.parametrize(
    ("case", "database"),
    [("archive-by-time", "sqlite"), ("bulk-update", "sqlite"), ("add-column", "postgresql")],
)
def test_case_is_measured_and_verified(tmp_path, case, database):
    options = "--rows", "400", "--changed-rows", "100", "--batch-rows", "40", "--rate", "10"
    run_command(
        "bench", "maintenance", case, *options, "--database", database, "--json", tmp_path / "report.json"
    )

    report = json.loads((tmp_path / "report.json").read_text())
    assert report["verified"]
    assert report[case]["write_count"] > 0
