"""A MySQL member `fleet`, which shares its table `cab` with the SQLite member `dispatcher`."""

from urllib.parse import urlsplit

from tests.support.alliances import AllianceBuilder

BROKEN_CAB_ID = 3
SCHEMA = """
CREATE TABLE cab (
    id INT AUTO_INCREMENT PRIMARY KEY, status VARCHAR(10) NOT NULL DEFAULT 'free', plate VARCHAR(10) UNIQUE);
CREATE TABLE ride (
    id BIGINT AUTO_INCREMENT PRIMARY KEY, cab_id INT NOT NULL, fare DECIMAL(8, 2) CHECK (fare >= 0),
    start_time DATETIME(6), note LONGTEXT, photo LONGBLOB,
    CONSTRAINT ride_cab FOREIGN KEY (cab_id) REFERENCES cab (id));
CREATE TABLE sample (
    id INT PRIMARY KEY, a_tiny TINYINT(1), a_unsigned BIGINT UNSIGNED, a_padded INT(5) ZEROFILL, a_year YEAR,
    a_bit BIT(10), a_float FLOAT, a_double DOUBLE, a_decimal DECIMAL(30, 4), a_date DATE, a_time TIME(3),
    a_datetime DATETIME(6), a_timestamp TIMESTAMP NULL, a_char CHAR(4), a_text TEXT, a_binary VARBINARY(9),
    a_enum ENUM('x', 'y'), a_set SET('x', 'y'), a_json JSON);
INSERT INTO sample (id) VALUES (1);
INSERT INTO sample VALUES (
    2, -128, 18446744073709551615, 42, 2030, b'1000000001', 0.5, -1.2345678901234567e-100,
    12345678901234567890.1234, '1999-12-31', '-838:59:58.250', '2030-03-31 01:30:00.000123',
    '2030-03-31 00:00:00', 'é', 'it''s \\\\ 🚕', x'00ff5c27', 'y', 'x,y', '{"a": [1]}');
"""
RESET_STATEMENTS = (
    *("DELETE FROM ride", "DELETE FROM cab", "DELETE FROM sample WHERE id > 2"),
    "INSERT INTO cab VALUES (1, 'free', 'A'), (2, 'free', 'B'), (3, 'free', 'C')",
)


def create_fleet_alliance(database_url, **fleet_keys):
    alliance = AllianceBuilder()
    alliance.add_peer("fleet", SCHEMA, database=database_url, **fleet_keys)
    alliance.add_peer("dispatcher", "CREATE TABLE car (id INTEGER PRIMARY KEY, status TEXT NOT NULL);")
    rule = {"when": f"new.id = {BROKEN_CAB_ID} AND new.status = 'booked'", "message": "out of service"}
    shares = {
        "fleet": "SELECT id, status FROM cab",
        "dispatcher": {"view": "SELECT id, status FROM car", "reject": [rule]},
    }
    return alliance.add_group("pool", shares, table="vehicle", columns={"id": "integer", "status": "text"})


def get_login(url):
    """Return the arguments of `pymysql.connect`."""
    parts = urlsplit(url)
    login = {"host": parts.hostname, "port": parts.port, "user": parts.username, "password": parts.password}
    return login | {"database": parts.path[1:]}


def get_booked_ids(cluster):
    """Read at the dispatcher."""
    rows = cluster.query_rows("dispatcher", "SELECT id FROM car WHERE status = 'booked' ORDER BY id")
    return [row[0] for row in rows]


def fetch_rows(connection, sql, parameters=None):
    with connection.cursor() as cursor:
        cursor.execute(sql, parameters)
        return list(cursor.fetchall())
