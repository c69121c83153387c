"""What `dejima history run --template` takes from the template's directory."""

import tomllib
from unittest.mock import Mock

import pytest

from dejima.errors import DejimaError
from dejima.verification.bench.benchmarks import generate_directory
from dejima.verification.bench.directory import add_peer_keys
from dejima.verification.bench.parameters import ChainParameters, DatabaseKind
from tests.support.deployments import invoke_command


def read_worker_counts(directory):
    files = directory.glob("peers/*/peer.toml")
    return {file.parent.name: tomllib.loads(file.read_text()).get("trial_workers") for file in files}


@pytest.mark.parametrize("worker_count", [0, 2])
def test_history_run_keeps_the_trial_workers_of_its_template(tmp_path, monkeypatch, worker_count):
    template, output_directory = tmp_path / "template", tmp_path / "output"
    generate_directory(ChainParameters(row_count=100, database=DatabaseKind.POSTGRESQL), template)
    add_peer_keys(template, min(read_worker_counts(template)), {"trial_workers": worker_count})
    monkeypatch.setattr(
        "dejima.verification.bench.runs.LocalCluster", Mock(side_effect=DejimaError("not started"))
    )

    with pytest.raises(DejimaError, match="not started"):
        invoke_command("history", "run", "--template", template, "--directory", output_directory)

    assert read_worker_counts(output_directory) == read_worker_counts(template)
