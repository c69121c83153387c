CREATE TABLE zone (zone_id BIGINT PRIMARY KEY, name TEXT NOT NULL);
INSERT INTO zone SELECT n, 'Zone ' || n FROM seed_number WHERE n < $zone_count;

CREATE TABLE audit_log (
    audit_id BIGSERIAL PRIMARY KEY, table_name TEXT NOT NULL, operation TEXT NOT NULL, new_row JSONB NOT NULL,
    changed_at TIMESTAMPTZ NOT NULL DEFAULT now()
);
CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql AS $$$$
BEGIN
    NEW.updated_at = now();
    RETURN NEW;
END $$$$;
CREATE FUNCTION write_audit_log() RETURNS trigger LANGUAGE plpgsql AS $$$$
BEGIN
    INSERT INTO audit_log (table_name, operation, new_row) VALUES (TG_TABLE_NAME, TG_OP, to_jsonb(NEW));
    RETURN NULL;
END $$$$;

CREATE VIEW initial_vehicle AS
SELECT *, $zone_expression AS zone_id,
       TIMESTAMPTZ '2020-01-01 00:00Z' + vehicle_id * 7919 % 86400 * INTERVAL '1 second' AS free_since
FROM seed_vehicle;
CREATE VIEW initial_ride AS
SELECT *, fare_cents / 100.0 AS fare, TIMESTAMPTZ '2018-01-01 00:00Z' + ride_id * INTERVAL '1 second' AS requested_at,
       jsonb_build_object('seats', 1 + ride_id % 4) AS options
FROM seed_ride;

$member_schema
$triggers
DROP VIEW initial_vehicle, initial_ride;
ANALYZE;
