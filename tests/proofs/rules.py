"""Valid hand-written rules, and functions that run the prover on one share."""

from contextlib import closing, contextmanager
from dataclasses import dataclass, field, replace

from dejima.backends.connect import MEMORY_URL
from dejima.proofs.obligations import list_obligations
from dejima.proofs.solver import solve_obligation
from dejima.proofs.verdicts import Outcome, Verdict, examine_rule
from tests.support.members import Member, define_share


@dataclass(frozen=True)
class Case:
    """One share. An operation outside `options` is "reject", and one that is None is derived."""

    schema: str
    columns: str
    view: str
    options: dict = field(default_factory=dict)

    def with_rules(self, extra_schema="", **options):
        return replace(self, schema=f"{self.schema};{extra_schema}", options=options)


@contextmanager
def open_case(case, url=MEMORY_URL):
    """Yield the database, the share and its obligations."""
    options = dict.fromkeys(("on_insert", "on_update", "on_delete"), "reject") | case.options
    share, table = define_share("pool.item", case.columns, case.view, **options)
    with closing(Member(url, case.schema, (share, table))) as member:
        database, view = member.database, member.database.views["pool_item"]
        yield database, view, list_obligations(view, database.executor.backend.catalog, share.derives_rows)


def decide_case(case, url=MEMORY_URL):
    """Return the verdict on each rule."""
    with open_case(case, url) as (database, view, obligations):
        return [
            Verdict(Outcome.PROVED)
            if (result := solve_obligation(obligation)).is_proved
            else examine_rule(database.executor, view, obligation, result, seed=1)
            for obligation in obligations
        ]


SELECTION = Case(
    """CREATE TABLE cab (cab_no INTEGER PRIMARY KEY, state INTEGER, job INTEGER,
                         pooled BOOLEAN NOT NULL DEFAULT FALSE, note TEXT)""",
    "id, status:text, ride",
    """SELECT cab_no AS id, CASE state WHEN 0 THEN 'free' WHEN 1 THEN 'booked' END AS status, job AS ride
       FROM cab WHERE pooled""",
    {
        "on_insert": """INSERT INTO cab (cab_no, state, job, pooled)
            VALUES (new.id, CASE new.status WHEN 'free' THEN 0 WHEN 'booked' THEN 1 END, new.ride, TRUE)
            ON CONFLICT (cab_no) DO UPDATE SET state = excluded.state, job = excluded.job, pooled = TRUE""",
        "on_update": """UPDATE cab SET state = CASE new.status WHEN 'free' THEN 0 WHEN 'booked' THEN 1 END
            WHERE cab_no = old.id;
            UPDATE cab SET job = new.ride WHERE cab_no = old.id AND job IS DISTINCT FROM new.ride""",
        "on_delete": "UPDATE cab SET pooled = FALSE WHERE cab_no = old.id",
    },
)
ARITHMETIC = Case(
    "CREATE TABLE fare (code TEXT NOT NULL UNIQUE, mills INTEGER CHECK (mills <> 20), zone INTEGER)",
    "id:text, cents, zone",
    """SELECT code AS id, mills / 10 AS cents, coalesce(zone, 0) + 1 AS zone
       FROM fare WHERE zone IS NULL OR zone BETWEEN 0 AND 2""",
    {
        "on_insert": "INSERT INTO fare VALUES (new.id, new.cents * 10, nullif(new.zone - 1, 0))",
        "on_update": "UPDATE fare SET mills = new.cents * 10, zone = new.zone - 1 WHERE code = old.id",
        "on_delete": "UPDATE fare SET zone = 3 WHERE code IN (old.id)",
    },
)
JOIN = Case(
    """CREATE TABLE driver (driver_id INTEGER PRIMARY KEY, name TEXT NOT NULL UNIQUE);
       CREATE TABLE ride (ride_id INTEGER PRIMARY KEY, driver_id INTEGER NOT NULL REFERENCES driver)""",
    "id, name:text",
    "SELECT ride_id AS id, name FROM ride JOIN driver USING (driver_id)",
    {
        "on_insert": "INSERT INTO ride VALUES (new.id, (SELECT driver_id FROM driver WHERE name = new.name))",
        "on_update": """UPDATE ride SET driver_id = (SELECT d.driver_id FROM driver d WHERE name = new.name)
            WHERE ride_id = old.id""",
        "on_delete": "DELETE FROM ride WHERE ride_id = old.id",
    },
)
LEFT_JOIN = Case(
    """CREATE TABLE car (car_id INTEGER PRIMARY KEY);
       CREATE TABLE meter (car_id INTEGER PRIMARY KEY REFERENCES car, reading INTEGER NOT NULL)""",
    "id, reading",
    "SELECT car.car_id AS id, reading FROM car LEFT JOIN meter ON meter.car_id = car.car_id",
    {
        "on_insert": """INSERT INTO car VALUES (new.id);
            INSERT INTO meter SELECT new.id, new.reading WHERE new.reading IS NOT NULL""",
        "on_update": """DELETE FROM meter WHERE car_id = old.id;
            INSERT INTO meter SELECT new.id, new.reading WHERE new.reading IS NOT NULL""",
        "on_delete": "DELETE FROM meter WHERE car_id = old.id; DELETE FROM car WHERE car_id = old.id",
    },
)
UNION = Case(
    """CREATE TABLE own (id INTEGER PRIMARY KEY, fare INTEGER);
       CREATE TABLE referred (id INTEGER, fare INTEGER)""",
    "id, kind:text, fare",
    "SELECT id, 'own' AS kind, fare FROM own UNION ALL SELECT id, 'referred', fare FROM referred",
    {
        "on_insert": """INSERT INTO own SELECT new.id, new.fare WHERE new.kind = 'own';
            INSERT INTO referred SELECT new.id, new.fare WHERE new.kind <> 'own'""",
        "on_update": """DELETE FROM own WHERE id = old.id; DELETE FROM referred WHERE id = old.id;
            INSERT INTO own SELECT new.id, new.fare WHERE new.kind = 'own';
            INSERT INTO referred SELECT new.id, new.fare WHERE new.kind <> 'own'""",
        "on_delete": """DELETE FROM own WHERE id = old.id AND old.kind = 'own';
            DELETE FROM referred WHERE id = old.id""",
    },
)
DIFFERENCE = Case(
    "CREATE TABLE cab (id INTEGER NOT NULL); CREATE TABLE suspended (id INTEGER)",
    "id",
    "SELECT id FROM cab EXCEPT SELECT id FROM suspended",
    {
        "on_insert": """DELETE FROM suspended WHERE id = new.id;
            INSERT INTO cab SELECT new.id WHERE NOT EXISTS (SELECT * FROM cab WHERE id = new.id)""",
        "on_delete": "INSERT INTO suspended SELECT id FROM cab WHERE id = old.id",
    },
)
ANTIJOIN = replace(
    DIFFERENCE,
    schema="CREATE TABLE cab (id INTEGER PRIMARY KEY); CREATE TABLE suspended (id INTEGER NOT NULL)",
    view="""WITH barred AS (SELECT id FROM suspended)
            SELECT id FROM cab WHERE id NOT IN (SELECT id FROM barred)""",
)
ALL_TYPES = Case(
    """CREATE TABLE item (id UUID PRIMARY KEY NOT NULL, size DOUBLE PRECISION, is_open BOOLEAN, day DATE,
                          instant TIMESTAMPTZ, photo BYTEA, label VARCHAR(20), edited TIMESTAMPTZ)""",
    "id:uuid, size:float, is_open:boolean, day:date, instant:timestamp, photo:bytes, label:text",
    "SELECT id, size, is_open, day, instant, photo, label FROM item",
    {
        "on_update": """UPDATE item SET size = new.size, is_open = new.is_open, day = new.day,
            label = new.label, instant = new.instant, photo = new.photo, edited = CURRENT_TIMESTAMP
            WHERE id = old.id""",
    },
)
VALID_CASES = {
    "selection": SELECTION,
    "arithmetic": ARITHMETIC,
    "join": JOIN,
    "left_join": LEFT_JOIN,
    "union": UNION,
    "difference": DIFFERENCE,
    "antijoin": ANTIJOIN,
    "all_types": ALL_TYPES,
}
"""Each is valid in both dialects."""
