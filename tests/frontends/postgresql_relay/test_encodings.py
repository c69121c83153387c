"""Captured rows and lock keys are the same in every client encoding."""

from contextlib import suppress
from itertools import product

import pytest

from dejima.backends.postgresql.sessions.encodings import find_codec
from tests.frontends.postgresql_relay.member import get_result


@pytest.mark.parametrize("encoding", ["SJIS", "EUC_JP", "WIN1252"])
def test_captured_row_keeps_its_characters(connect, encoding):
    body = "\uff0d\uff5e\u2212\U0001f695"
    connect().execute("INSERT INTO note VALUES (1, %s)", [body])
    assert get_result(connect(client_encoding=encoding), "UPDATE note SET body = body || '!'") == "UPDATE 1"
    assert get_result(connect(), "SELECT body FROM note") == [(f"{body}!",)]


def test_row_of_any_length_is_captured_in_an_encoding_with_undefined_bytes(connect):
    connection = connect(client_encoding="WIN1252")
    connection.execute("INSERT INTO note SELECT id, repeat('x', id) FROM generate_series(1000, 1255) AS id")
    assert get_result(connection, "SELECT count(*), current_setting('client_encoding') FROM note") == [
        (256, "WIN1252")
    ]


@pytest.mark.parametrize(
    "encoding", ["SJIS", "SHIFT_JIS_2004", "EUC_JP", "EUC_JIS_2004", "EUC_KR", "GBK", "WIN1252", "KOI8R"]
)
def test_codec_agrees_with_the_server(connect, encoding):
    connection, codec, texts = connect(), find_codec(encoding), {}
    connection.execute(
        "CREATE FUNCTION pg_temp.decode(bytea, name) RETURNS text LANGUAGE plpgsql "
        "AS 'BEGIN RETURN convert_from($1, $2); EXCEPTION WHEN OTHERS THEN RETURN NULL; END'"
    )
    pairs = product(range(0x81, 0x100), range(0x40, 0x100))
    for data in map(bytes, [*zip(range(1, 0x100)), *pairs, (0x8F, 0xA2, 0xC3)]):
        with suppress(UnicodeError):
            if len(text := data.decode(codec)) == 1:
                texts[data] = text
    query = "SELECT data, pg_temp.decode(data, %s) FROM unnest(%s::bytea[]) AS data"
    expected = {data: text for data, text in connection.execute(query, [encoding, list(texts)]) if text}
    assert len(expected) > 200
    assert {data: texts[data] for data in expected} == expected
    assert all(text.encode(codec).decode(codec) == text for text in expected.values())
