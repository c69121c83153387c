"""CPU time and round trips of one write, for each kind of schema on which a safeguard does extra work.

Usage: python -m benchmarks.fix_costs
The script also runs on release 0.1.0, whose figures are those without the safeguards.
"""

import time
from collections import Counter
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.members import read_server_usage
from dejima.engine.interface import Step
from dejima.tools import postgresql
from tests.support.members import Member, build_step, define_share

WRITE_COUNT = 1000
TIMESTAMP = "2020-01-08T10:00:00+00:00"
SCHEMA = f"""CREATE TABLE cab (id int PRIMARY KEY, fare int, at timestamptz DEFAULT CURRENT_TIMESTAMP);
CREATE TABLE tariff (id int PRIMARY KEY, fare int); CREATE TABLE audit (id int);
INSERT INTO cab VALUES (1, 0, '{TIMESTAMP}'); INSERT INTO tariff VALUES (1, 1);"""
TRIGGER = """CREATE FUNCTION react() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {}; RETURN NULL; END $$;
CREATE TRIGGER react AFTER UPDATE ON cab FOR EACH ROW EXECUTE FUNCTION react()""".format
READER = "CREATE FUNCTION get_fare() RETURNS int STABLE RETURN (SELECT fare FROM tariff WHERE id = 1)"


def create_update(amount="1"):
    return lambda _: build_step(f"UPDATE cab SET fare = fare + {amount} WHERE id = 1")


def create_incoming_update(index):
    return Step(incoming=[("g", [("cab", (1,), (1, index, TIMESTAMP), (1, index + 1, TIMESTAMP))])])


CASES = {
    "sqlite: update": ("", create_update()),
    "sqlite: incoming update": ("", create_incoming_update),
    "postgresql: update": ("", create_update()),
    "postgresql: incoming update": ("", create_incoming_update),
    "postgresql: audit trigger": (TRIGGER("INSERT INTO audit VALUES (NEW.id)"), create_update()),
    "postgresql: notifying trigger": (TRIGGER("PERFORM pg_notify('fares', NEW.fare::text)"), create_update()),
    "postgresql: CHECK on a timestamp": ("ALTER TABLE cab ADD CHECK (at <= now())", create_update()),
    "postgresql: function that reads a table": (READER, create_update("get_fare()")),
}


def measure_case(url, schema, create_step):
    """Return the mean usage of a trial and its apply, after as many writes for warming up."""
    share = define_share("g.cab", "id, fare, at:timestamp", "SELECT id, fare, at FROM cab")
    with closing(Member(url, SCHEMA + schema, share)) as member:
        for index in range(2 * WRITE_COUNT):
            if index == WRITE_COUNT:
                initial_usage, start_seconds = read_server_usage(member.database), time.thread_time()
            trial = member.database.run_trial([create_step(index)])
            assert trial.operations, trial
            member.apply_trial(trial)
        usage = Counter({"peer CPU us": 1e6 * (time.thread_time() - start_seconds)})
        usage += read_server_usage(member.database) - initial_usage
    return {unit: amount / WRITE_COUNT for unit, amount in usage.items()}


def main():
    with TemporaryDirectory() as directory:
        server = Path(directory, "server")
        try:
            for index, (name, case) in enumerate(CASES.items()):
                url = f"sqlite:///{directory}/{index}.db"
                if name.startswith("postgresql"):
                    url = postgresql.create_database(server, f"case_{index}")
                usage = measure_case(url, *case)
                print(f"{name:42}" + "".join(f"{amount:9.1f} {unit}" for unit, amount in usage.items()))
        finally:
            postgresql.stop_server(server, "immediate")


if __name__ == "__main__":
    main()
