# The rows of an evicted member

## Problem

An eviction dissolved the dispatcher's group with a fleet, and left that fleet's vehicles as ordinary private rows. Bookings then committed
with vehicles that nobody dispatched.

## Options

| Option | Verdict |
|---|---|
| Delete the rows | It cascades to the apps' ride history. |
| Refuse every change of the dissolved group's views | The airport rows are in each origin fleet's group too, so one eviction would stop all hot writes. |
| Refuse the changes of rows that no remaining group shows | A new ride is also in the app's group, so it could still be assigned to the evicted fleet. |
| **That, and refuse each row that enters a view with a filter or a join** | Chosen |

None of the first three was built. The group's record keeps the views under another name, and they are maintained like proposed ones. So
a member without an unreleased group does no extra work.

A peer cannot tell who owns a row. If every app also sees every vehicle, and no ride is shared with fleets, a vehicle counts as still
shared and stays writable. Refusing those changes would also block the other fleets' vehicles after the eviction of an app.

## Measurement

On the `production` profile with eight fleets, 1,200 bookings in the 20 s after an eviction added no ride of the evicted fleet, as
contractor or as owner of the vehicle. None failed at the `SKIP LOCKED` dispatcher. At the ordered one, which read `dejima_absent_member` for the
vehicle but not for the partner, 57 of 600 got `member_evicted`.
