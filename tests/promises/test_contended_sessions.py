"""Sessions of two members that lock one row and then update it, as an ORM does, wait instead of failing."""

from concurrent.futures import ThreadPoolExecutor

import psycopg

from tests.support.alliances import WITH_MYSQL_PARTNER, create_item_alliance

pytestmark = WITH_MYSQL_PARTNER

ORIGINS = "aacc"
COMMIT_COUNT = 40


def test_most_transactions_commit_at_the_first_try(start_alliance):
    cluster = start_alliance(create_item_alliance("ab", "bc"))

    def increment_row(peer):
        """Return the values that the committed transactions have read, and the number of conflicts."""
        values, conflict_count = [], 0
        with psycopg.connect(cluster.manifest.peers[peer].sql_url, autocommit=True) as connection:
            while len(values) < COMMIT_COUNT:
                try:
                    with connection.transaction():
                        [value] = connection.execute(
                            "SELECT value FROM item WHERE id = 1 FOR UPDATE"
                        ).fetchone()
                        connection.execute("UPDATE item SET value = %s WHERE id = 1", [value + 1])
                except psycopg.errors.SerializationFailure:
                    conflict_count += 1
                else:
                    values.append(value)
        return values, conflict_count

    with ThreadPoolExecutor(len(ORIGINS)) as executor:
        results = list(executor.map(increment_row, ORIGINS))

    total_count = len(ORIGINS) * COMMIT_COUNT
    assert sorted(value for values, _ in results for value in values) == list(range(total_count))
    assert sum(conflict_count for _, conflict_count in results) < total_count / 4
    assert cluster.query_rows("b", "SELECT value FROM item WHERE id = 1") == [(total_count,)]
