"""A load runs on a host other than those of the members."""

from dejima.verification.bench.benchmarks import generate_directory
from dejima.verification.bench.directory import is_mysql_member
from dejima.verification.bench.parameters import ChainParameters, DatabaseKind


def test_mysql_members_are_known_on_a_host_that_started_no_node(tmp_path):
    generate_directory(ChainParameters(row_count=10, database=DatabaseKind.ALL), tmp_path)
    peers = (path.name for path in (tmp_path / "peers").iterdir())
    assert {peer for peer in peers if is_mysql_member(tmp_path, peer)} == {"origin_1", "relay_2"}
