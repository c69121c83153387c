from contextlib import closing

import pytest

from dejima.backends.connect import open_database
from dejima.config.model import Alliance, PeerConfig
from dejima.frontends.sqlite_sessions.inference import describe_statement

SCHEMA = """
CREATE TABLE cab (id INTEGER PRIMARY KEY, plate TEXT, speed REAL, is_free BOOLEAN);
CREATE TABLE ride (id UUID PRIMARY KEY, cab_id INTEGER, day DATE);
"""


@pytest.fixture(scope="module")
def reader(tmp_path_factory):
    url = f"sqlite:///{tmp_path_factory.mktemp('inference')}/fleet.db"
    database = open_database(
        Alliance("test", {"fleet": ""}, {}, {}), PeerConfig("fleet", "", (), SCHEMA), url
    )
    with closing(database), closing(database.open_reader()) as reader:
        yield reader


@pytest.mark.parametrize(
    ("sql", "expected_parameter_types", "expected_column_types"),
    [
        ("INSERT INTO cab (speed, id) VALUES (:a, :b) RETURNING id + 1", "float integer", "bigint"),
        ("INSERT INTO ride SELECT :a, :b, :c", "uuid integer date", ""),
        ("INSERT INTO cab (id) VALUES (1) ON CONFLICT (id) DO UPDATE SET speed = :a", "float", ""),
        ("UPDATE cab SET speed = CASE WHEN id = :a THEN :b ELSE :c END", "integer float float", ""),
        (
            "UPDATE cab SET is_free = coalesce(:a, is_free) WHERE (id, speed) = (:b, :c)",
            "boolean integer float",
            "",
        ),
        (
            "DELETE FROM cab WHERE id IN (SELECT cab_id FROM ride WHERE id = :a) OR :b = id",
            "uuid integer",
            "",
        ),
        ("SELECT r.id FROM cab c, ride r WHERE r.id IN (:a, :b) AND c.id > :c", "uuid uuid integer", "uuid"),
        (
            "SELECT avg(id), sum(id), sum(speed) FROM cab HAVING count(*) > :a",
            "bigint",
            "float bigint float",
        ),
        (
            "WITH t AS (SELECT id * 2 AS n FROM cab) SELECT n, n > 1 FROM t WHERE n < :a",
            "integer",
            "bigint boolean",
        ),
        (
            "SELECT id / 2, length(plate) FROM cab WHERE plate LIKE :a LIMIT :b",
            "text bigint",
            "bigint bigint",
        ),
    ],
)
def test_types_follow_from_context(reader, sql, expected_parameter_types, expected_column_types):
    description = describe_statement(reader, sql)

    assert (
        " ".join(value for _, value in sorted(description.parameter_types.items()))
        == expected_parameter_types
    )
    assert " ".join(description.column_types) == expected_column_types
