"""One large statement does not make later ones with the same words lock its table."""

import pytest

from tests.frontends.postgresql_relay.member import get_result


@pytest.mark.parametrize(
    ("template", "key_count"),
    [
        ("SELECT worker FROM job WHERE id IN ({})", 60_000),
        ("UPDATE job SET worker = 1 WHERE id IN ({})", 60_000),
        ("UPDATE job SET worker = 2 * id WHERE id IN ({})", 12_000),
    ],
    ids=["long read", "long write", "many rows"],
)
def test_short_list_after_a_long_one_locks_only_its_keys(cluster, connect, template, key_count):
    cluster.commit_transaction("a", "INSERT INTO job SELECT generate_series(1, 12000)")
    connection = connect()
    connection.execute(f"BEGIN; {template.format(','.join(map(str, range(key_count))))}; ROLLBACK")
    connection.execute(f"BEGIN; {template.format('1, 2')}; UPDATE item SET value = 1 WHERE id = 1")
    cluster.commit_transaction("a", "UPDATE job SET worker = 3 WHERE id = 3")
    assert get_result(connection, "COMMIT") == "COMMIT"
