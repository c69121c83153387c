-- Initial rows are a function of their keys, so each member computes equal copies without coordination.
CREATE TABLE seed_number (n BIGINT PRIMARY KEY);
INSERT INTO seed_number
WITH RECURSIVE series(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM series WHERE n < $max_number)
SELECT n FROM series;

CREATE TABLE seed_vehicle (
    vehicle_id BIGINT PRIMARY KEY, fleet_id BIGINT, dispatcher_id BIGINT, partner_id BIGINT,
    dispatcher_count BIGINT
);
INSERT INTO seed_vehicle
WITH fleet(fleet_id, first_id, vehicle_count, even_dispatcher, odd_dispatcher, even_partner, odd_partner)
    AS (VALUES $fleets)
SELECT first_id + n, fleet_id,
       CASE (first_id + n) % 2 WHEN 0 THEN even_dispatcher ELSE odd_dispatcher END,
       CASE (first_id + n) % 2 WHEN 0 THEN even_partner ELSE odd_partner END,
       CASE WHEN (first_id + n) % 20 < 2 THEN 2 ELSE 1 END
FROM fleet CROSS JOIN seed_number WHERE n < vehicle_count;

CREATE VIEW seed_ride AS
SELECT vehicle_id * $rides_per_vehicle + n AS ride_id, $first_app + (vehicle_id + n) % $app_count AS app_id,
       dispatcher_id, CASE n % 5 WHEN 0 THEN partner_id ELSE fleet_id END AS fleet_id,
       fleet_id AS serving_fleet_id, vehicle_id, (vehicle_id + 7 * n) % $zone_count AS pickup_zone,
       (vehicle_id + 13 * n) % $zone_count AS dropoff_zone, 500 + (vehicle_id * 31 + n * 17) % 4000 AS fare_cents
FROM seed_vehicle CROSS JOIN seed_number WHERE n < $rides_per_vehicle;

$member_schema
DROP VIEW seed_ride;
DROP TABLE seed_vehicle;
DROP TABLE seed_number;
