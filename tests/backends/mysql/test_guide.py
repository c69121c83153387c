"""Runs the shell blocks of docs/mysql.md, and compares their output with the #> lines."""

from urllib.parse import urlsplit

from dejima.tools import mysql
from tests.support.manual import run_page


def test_guide_takes_an_application_into_an_alliance_and_out_again(mysql_directory, tmp_path):
    url = urlsplit(mysql.get_database_url(mysql_directory, ""))
    mysql.run_sql(url.geturl(), "CREATE DATABASE taxi")
    environment = {"ADMIN": url.username, "MYSQL_PWD": url.password, "MYSQL_TCP_PORT": str(url.port)}
    output = run_page("mysql.md", tmp_path / "city", **environment)
    assert output.count("ERROR ") == 1 and " in 0 requests" not in output, output
