"""Runs the query of a WITH HOLD cursor before the vote, where the server would run it during COMMIT.

A failure or a delay after the vote could no longer roll the transaction back.
"""

from dejima.backends.postgresql.syntax import POSTGRESQL_SYNTAX
from dejima.sql.tokens import Tokens

_ROWS_NAME = "dejima_held_rows"

FILL_SQL = f"""DO $$ DECLARE held refcursor; was_on_row boolean; remaining_count bigint; BEGIN
    FOR held IN SELECT name FROM pg_catalog.pg_cursors
        WHERE is_holdable AND is_scrollable AND creation_time >= pg_catalog.transaction_timestamp()
            AND statement LIKE '%{_ROWS_NAME}%'
    LOOP
        BEGIN
            MOVE RELATIVE 0 FROM held;
            was_on_row := FOUND;
        EXCEPTION WHEN object_not_in_prerequisite_state THEN
            CONTINUE; -- It failed in a savepoint, and COMMIT drops it.
        END;
        MOVE FORWARD ALL FROM held;
        GET DIAGNOSTICS remaining_count = ROW_COUNT;
        IF was_on_row OR remaining_count > 0 THEN
            MOVE BACKWARD remaining_count + 1 FROM held;
        END IF;
    END LOOP;
END $$"""
"""Computes all rows of the transaction's cursors from `build_stored_cursor`, and keeps their positions."""


def build_stored_cursor(sql: str) -> str:
    """Return the DECLARE ... WITH HOLD in `sql`, changed so that it stores each row that it computes.

    Return `sql` itself if the server will refuse it.
    """
    tokens = Tokens(sql, POSTGRESQL_SYNTAX)
    declare_index = next(index for index, token in enumerate(tokens.items) if token.text != ";")
    query_index = tokens.find_token(declare_index + 2, "for") + 1
    end_index = tokens.find_token(query_index)
    locking_index = tokens.find_token(query_index, "for")
    has_row_locks = locking_index < end_index and tokens[locking_index + 1] != "read"
    if tokens[declare_index] != "declare" or tokens[end_index] != ";" or has_row_locks:
        return sql
    options = [tokens[index] for index in range(declare_index + 2, query_index)]
    return (
        f"{tokens.get_text(declare_index, declare_index + 2)} SCROLL "
        f"{' '.join(word for word in options if word not in ('no', 'scroll'))} "
        f"WITH {_ROWS_NAME} AS MATERIALIZED ({tokens.get_text(query_index, end_index)}) "
        f"SELECT * FROM {_ROWS_NAME}{sql[tokens.items[end_index - 1].end :]}"
    )
