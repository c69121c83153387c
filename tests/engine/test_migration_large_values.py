"""A SQLite migration is applied under the length limit with which it was checked."""

from dejima.engine.refusals import MAX_RESULT_BYTES
from tests.engine.test_migration_replay import SCHEMA, Member, migrate_members


def test_column_is_dropped_beside_a_value_above_the_limit_of_client_sql(tmp_path):
    members = [Member(f"sqlite:///{tmp_path}/{name}.db", SCHEMA) for name in ("member", "copy")]
    for member in members:
        member.execute_directly(f"INSERT INTO staging VALUES (zeroblob({MAX_RESULT_BYTES + 1}), 1)")

    migrate_members(*members, "ALTER TABLE staging DROP COLUMN rank")

    columns_sql = "SELECT name FROM pragma_table_info('staging')"
    assert members[0].query_rows(columns_sql) == [("name",)]
    assert members[0].query_rows("SELECT length(name) FROM staging") == [(MAX_RESULT_BYTES + 1,)]
