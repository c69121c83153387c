from contextlib import ExitStack, closing

import pytest

from dejima.backends.mysql.connection import Connection
from tests.support.members import AuditedMember


@pytest.fixture
def open_member(mysql_url):
    """Runs `schema` as MySQL reads it by default."""
    with ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(
            closing(AuditedMember(mysql_url, *arguments, **options))
        )


@pytest.fixture
def connect_directly(mysql_url):
    """A function that opens a connection, as another application of the member would."""
    with ExitStack() as stack:
        yield lambda: stack.enter_context(closing(Connection(mysql_url)))
