CREATE TABLE ride (
    ride_id INTEGER PRIMARY KEY,
    vehicle_id INTEGER NOT NULL,
    seller TEXT NOT NULL,
    operator TEXT NOT NULL,
    status TEXT NOT NULL,
    fare_cents INTEGER NOT NULL
);
CREATE INDEX ride_by_vehicle ON ride (vehicle_id, status);
