"""A trigger's NOTIFY is lost for writes that do not use the SQL port, so the operator is warned."""

from dejima.tools.check import check_alliance


def test_check_and_peer_log_name_the_notifying_trigger(cluster, alliance_directory):
    [warning] = {entry["cause"] for entry in cluster.read_log("a") if entry["event"] == "schema_warning"}
    assert "trigger announce_event on table event" in warning and "change feed" in warning
    assert check_alliance(alliance_directory).warnings[warning] == ["a"]
