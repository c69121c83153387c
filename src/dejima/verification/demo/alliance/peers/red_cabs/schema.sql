CREATE TABLE job (
    job_no INTEGER PRIMARY KEY,
    cab_no INTEGER NOT NULL,
    driven_by TEXT NOT NULL,
    state INTEGER NOT NULL CHECK (state IN (1, 2)),
    meter INTEGER NOT NULL
);

CREATE TABLE repair (cab_no INTEGER PRIMARY KEY, defect TEXT NOT NULL);
INSERT INTO repair VALUES (13, 'brakes');

-- This trigger is not idempotent: it would count an echo from the cycle as a second referral.
CREATE TABLE referral_count (cab_no INTEGER PRIMARY KEY, total INTEGER NOT NULL);
INSERT INTO referral_count VALUES (21, 0), (22, 0), (23, 0);
CREATE TRIGGER count_referral AFTER UPDATE ON job WHEN new.driven_by = 'blue' AND new.state = 2
BEGIN
    UPDATE referral_count SET total = total + 1 WHERE cab_no = new.cab_no;
END;
