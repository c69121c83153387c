"""Unmodified MySQL clients and frameworks."""

import subprocess
import sys
from pathlib import Path

import pytest
import sqlalchemy
from sqlalchemy import orm

from tests.frontends.mysql_port.fleet import BROKEN_CAB_ID, get_booked_ids, get_login

DIRECTORY = Path(__file__).parent


def run_program(*command, script=""):
    process = subprocess.run(command, input=script, capture_output=True, text=True, check=False)
    assert process.returncode == 0, process.stderr
    return process


def test_mysql_client(cluster):
    options = [
        f"--{name}={value}" for name, value in get_login(cluster.manifest.peers["fleet"].sql_url).items()
    ]
    script = f"""
        UPDATE cab SET status = "booked" WHERE id = 1;
        UPDATE cab SET status = "booked" WHERE id = {BROKEN_CAB_ID};
        USE fleet
        BEGIN; UPDATE pool_vehicle SET status = 'booked' WHERE id = 2; COMMIT;
        SELECT id, status FROM pool_vehicle ORDER BY id;
        SHOW VARIABLES LIKE 'autocomm_t';
    """
    process = run_program("mysql", "--no-defaults", *options, "--force", "-N", script=script)
    assert process.stdout == "1\tbooked\n2\tbooked\n3\tfree\nautocommit\tON\n"
    assert (
        process.stderr.count("ERROR") == 1
        and "ERROR 1644 (45000) at line 3: out of service" in process.stderr
    )
    assert get_booked_ids(cluster) == [1, 2]


def test_django(cluster):
    process = run_program(
        sys.executable, DIRECTORY / "book_with_django.py", cluster.manifest.peers["fleet"].sql_url
    )
    assert "cab = models.ForeignKey('Cab', models.DO_NOTHING)" in process.stdout
    assert get_booked_ids(cluster) == [1, 2]


def test_node_mysql2(cluster):
    fleet = cluster.manifest.peers["fleet"]
    run_program("node", DIRECTORY.parent / "node" / "book-with-mysql2.js", fleet.sql_url, fleet.database_url)
    assert get_booked_ids(cluster) == [1, 2]


def test_sqlalchemy(cluster):
    url = cluster.manifest.peers["fleet"].sql_url.replace("mysql:", "mysql+pymysql:")
    engine = sqlalchemy.create_engine(url, pool_pre_ping=True)

    class Model(orm.DeclarativeBase):
        pass

    class Cab(Model):
        __table__ = sqlalchemy.Table("cab", Model.metadata, autoload_with=engine)

    Model.metadata.create_all(engine)
    assert {"cab", "ride"} < set(sqlalchemy.inspect(engine).get_table_names())
    with orm.Session(engine) as session:
        session.get(Cab, 1, with_for_update=True).status = "booked"
        with pytest.raises(sqlalchemy.exc.IntegrityError, match="Duplicate entry"), session.begin_nested():
            session.add(Cab(plate="a"))
        session.add_all(new_cabs := [Cab(plate=plate, status="booked") for plate in "DE"])
        session.commit()
        expected_ids = [1, *(cab.id for cab in new_cabs)]
        session.get(Cab, BROKEN_CAB_ID).status = "booked"
        with pytest.raises(sqlalchemy.exc.DatabaseError, match="out of service"):
            session.commit()
    engine.dispose()
    assert get_booked_ids(cluster) == expected_ids
