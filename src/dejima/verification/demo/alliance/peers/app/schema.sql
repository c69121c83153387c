CREATE TABLE booking (
    id INTEGER PRIMARY KEY,
    rider TEXT NOT NULL,
    car INTEGER NOT NULL,
    brand TEXT NOT NULL DEFAULT 'red',
    carrier TEXT NOT NULL DEFAULT 'red',
    stage TEXT NOT NULL DEFAULT 'booked',
    price_cents INTEGER NOT NULL DEFAULT 1000
);
