from contextlib import ExitStack
from uuid import uuid4

import pymysql
import pytest

from dejima.tools import mysql
from tests.frontends.mysql_port.fleet import RESET_STATEMENTS, create_fleet_alliance, get_login
from tests.support.clusters import run_command


@pytest.fixture(scope="module")
def alliance_directory(tmp_path_factory, mysql_directory):
    alliance = create_fleet_alliance(mysql.create_member_database(mysql_directory, uuid4().hex))
    return alliance.write_directory(tmp_path_factory.mktemp("fleet"))


@pytest.fixture(scope="module")
def read_token(alliance_directory):
    return run_command("token", "create", alliance_directory, "fleet", "--read-only").stdout.strip()


@pytest.fixture(scope="module")
def module_cluster(start_module_alliance, alliance_directory, read_token):
    return start_module_alliance(alliance_directory)


@pytest.fixture
def cluster(module_cluster):
    module_cluster.commit_when_available("fleet", *RESET_STATEMENTS)
    return module_cluster


@pytest.fixture
def connect(cluster):
    """A function that opens a connection to the port, or to `url`, by default in autocommit mode."""
    with ExitStack() as stack:

        def open_connection(url=None, **options):
            login = get_login(url or cluster.manifest.peers["fleet"].sql_url)
            connection = pymysql.connect(**login | {"autocommit": True, "ssl_disabled": True} | options)
            stack.callback(connection._force_close)
            return connection

        yield open_connection
