"""Runs the shell blocks of docs/postgresql.md, and compares their output with the #> lines."""

from urllib.parse import urlsplit

from dejima.tools import postgresql
from tests.support.manual import run_page


def test_guide_takes_an_application_into_an_alliance_and_out_again(postgresql_directory, tmp_path):
    url = postgresql.create_database(postgresql_directory, "taxi")
    port = str(urlsplit(url).port)
    output = run_page("postgresql.md", tmp_path / "city", ADMIN_URL=url, PGHOST="127.0.0.1", PGPORT=port)
    assert output.count("ERROR") == 1, output
