"""Conformance tests take `open_member` and run on every backend. A backend adds a `<name>_url` fixture."""

from contextlib import ExitStack, closing

import psycopg
import pytest

from tests.database.members import AuditedMember

BACKENDS = ["sqlite", "postgresql"]


@pytest.fixture
def sqlite_url(tmp_path):
    return f"sqlite:///{tmp_path}/member.db"


@pytest.fixture(params=BACKENDS)
def database_url(request):
    """The URL of an empty database."""
    return request.getfixturevalue(f"{request.param}_url")


@pytest.fixture
def open_member(database_url):
    with ExitStack() as stack:
        yield lambda *arguments, url=database_url, **options: stack.enter_context(
            closing(AuditedMember(url, *arguments, **options))
        )


@pytest.fixture
def connect_directly(postgresql_url):
    """A function that opens a PostgreSQL connection, as another application of the member would."""
    with ExitStack() as stack:
        yield lambda: stack.enter_context(closing(psycopg.connect(postgresql_url, autocommit=True)))
