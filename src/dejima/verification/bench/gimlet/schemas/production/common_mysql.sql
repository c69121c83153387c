CREATE TABLE zone (zone_id BIGINT PRIMARY KEY, name TEXT NOT NULL);
INSERT INTO zone SELECT n, 'Zone ' || n FROM seed_number WHERE n < $zone_count;

CREATE TABLE audit_log (
    audit_id BIGINT AUTO_INCREMENT PRIMARY KEY, table_name TEXT NOT NULL, operation TEXT NOT NULL,
    new_row JSON NOT NULL, changed_at TIMESTAMPTZ NOT NULL DEFAULT now()
);

CREATE VIEW initial_vehicle AS
SELECT *, $mysql_zone_expression AS zone_id,
       TIMESTAMP '2020-01-01 00:00:00' + INTERVAL vehicle_id * 7919 % 86400 SECOND AS free_since
FROM seed_vehicle;
CREATE VIEW initial_ride AS
SELECT *, fare_cents / 100.0 AS fare, TIMESTAMP '2018-01-01 00:00:00' + INTERVAL ride_id SECOND AS requested_at,
       JSON_OBJECT('seats', 1 + ride_id % 4) AS options
FROM seed_ride;

$member_schema
$triggers
DROP VIEW initial_vehicle, initial_ride;
