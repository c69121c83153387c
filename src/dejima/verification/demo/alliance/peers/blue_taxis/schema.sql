CREATE TABLE trip (
    trip_id INTEGER PRIMARY KEY,
    taxi INTEGER NOT NULL,
    sold_by TEXT NOT NULL,
    phase TEXT NOT NULL CHECK (phase IN ('OPEN', 'DONE')),
    charge INTEGER NOT NULL,
    driver_pay INTEGER NOT NULL DEFAULT 0
);
