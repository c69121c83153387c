# The history checker omitted a refused booking's second dispatcher

**Found by.** A developer (a model), with `history run` on `production`, seed 5.

**Symptom.** 15 bookings were reported as P4 violations: each was `peer_unreachable` for the other dispatcher, which had a fault then.

**Cause.** The check was wrong. A dispatcher can claim a vehicle that its fleet shares with both dispatchers, so the write needs both. The client
of a refused booking learns no vehicle, and the checker then left the second dispatcher out. In that run, 791 committed bookings had such a
vehicle, in 6 of the 100 zones. All 56 refusals that named the other dispatcher were in those zones.

**Fix.** The second dispatcher counts as needed if the refusal names it and the zone has a vehicle of both. In any other zone it is still a violation.

**Cost.** In those zones, the checker cannot tell whether the dispatcher chose such a vehicle.

**Test.** `test_refused_booking_needs_a_second_dispatcher_only_in_a_zone_with_a_vehicle_of_both` in `tests/verification/bench/test_gimlet_workload.py`
