"""The demo's client: books and completes rides, prints each outcome and checks the final state."""

import itertools
import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from typing import Any, NamedTuple

from rich.console import Console

from dejima.client import Client, RejectedError

FIRST_RIDE_ID = 1001
RIDERS = ("Ada", "Bao", "Chidi", "Dalia", "Emre", "Farah", "Goran")

BOOKING_SQL = """INSERT INTO booking (id, rider, car, brand, carrier, price_cents)
VALUES (:ride_id, :rider, :vehicle_id, :seller, :operator, 800 + abs(random() % 2000))"""
COMPLETIONS = {
    "red": ("red_cabs", "UPDATE job SET state = 2 WHERE job_no = :ride_id"),
    "blue": (
        "blue_taxis",
        "UPDATE trip SET phase = 'DONE', driver_pay = charge / 2 WHERE trip_id = :ride_id",
    ),
}
RIDE_TABLES = {
    "app": ("booking", "id", "rider, car, stage, price_cents"),
    "dispatcher": ("ride", "ride_id", "vehicle_id, status, fare_cents"),
    "red_cabs": ("job", "job_no", "cab_no, state, meter"),
    "blue_taxis": ("trip", "trip_id", "taxi, phase, charge, driver_pay"),
}
"""(base table, key, displayed columns) by peer."""


class Ride(NamedTuple):
    ride_id: int
    rider: str
    vehicle_id: int
    seller: str
    operator: str

    def get_members(self) -> set[str]:
        return {"app", "dispatcher", COMPLETIONS[self.seller][0], COMPLETIONS[self.operator][0]}


class BookingScenario:
    def __init__(self, clients: Mapping[str, Client], console: Console) -> None:
        self.outcomes: Counter[str] = Counter()
        self._clients = clients
        self._console = console
        self._expected_members: dict[int, set[str]] = {}
        self._referral_count = 0

    def generate_steps(self) -> Iterator[Callable[[], None]]:
        """Yield an endless series of functions, each of which runs one transaction."""
        identities = zip(itertools.count(FIRST_RIDE_ID), itertools.cycle(RIDERS))
        for offset in itertools.cycle(range(3)):
            direct = Ride(*next(identities), 1 + offset, "red", "red")
            referred = Ride(*next(identities), 21 + offset, "red", "blue")
            yield partial(self._book_ride, direct)
            yield partial(self._book_ride, referred)
            yield partial(self._book_ride, Ride(*next(identities), 13, "red", "red"))
            yield partial(self._book_ride, Ride(*next(identities), referred.vehicle_id, "blue", "blue"))
            yield partial(self._complete_ride, referred)
            yield partial(self._complete_ride, direct)

    def find_violations(self) -> Iterator[str]:
        """Compare the members' base tables with the outcomes of this scenario's transactions."""
        for ride_id, expected in self._expected_members.items():
            if (actual := set(self._read_copies(ride_id))) != expected:
                yield f"ride {ride_id} is stored at {sorted(actual)}, expected {sorted(expected)}"
        [[total]] = self._clients["red_cabs"].execute_query("SELECT sum(total) FROM referral_count").rows
        if total != self._referral_count:
            yield f"red_cabs counted {total} referrals, expected {self._referral_count}"

    def _book_ride(self, ride: Ride) -> None:
        is_committed = self._run_write(
            "app", BOOKING_SQL, ride, f"books vehicle {ride.vehicle_id} for {ride.rider}"
        )
        self._expected_members[ride.ride_id] = ride.get_members() if is_committed else set()

    def _complete_ride(self, ride: Ride) -> None:
        fleet, sql = COMPLETIONS[ride.operator]
        if (
            self._run_write(fleet, sql, ride, f"completes ride {ride.ride_id}")
            and ride.seller != ride.operator
        ):
            self._referral_count += 1

    def _run_write(self, peer: str, sql: str, ride: Ride, action: str) -> bool:
        """Run `sql` at `peer`, print how each member stores `ride`, and return whether it committed."""
        start_time = time.monotonic()
        try:
            self._clients[peer].execute_statement(sql, ride._asdict(), expected_row_count=1)
        except RejectedError as error:
            self.outcomes["rejected"] += 1
            self._console.print(
                f"[bold]{peer}[/] {action}: [red]rejected[/] by {error.peer}: {error.message}"
            )
            return False
        self.outcomes["committed"] += 1
        latency_ms = (time.monotonic() - start_time) * 1000
        cycle = (
            ", around the cycle dispatcher - red_cabs - blue_taxis" if ride.seller != ride.operator else ""
        )
        self._console.print(f"[bold]{peer}[/] {action}: [green]committed[/] in {latency_ms:.0f} ms{cycle}")
        for member, row in self._read_copies(ride.ride_id).items():
            values = ", ".join(f"{column}={value!r}" for column, value in row.items())
            self._console.print(
                f"    {member:<11} {RIDE_TABLES[member][0]}({values})", style="dim", markup=False
            )
        return True

    def _read_copies(self, ride_id: int) -> dict[str, dict[str, Any]]:
        copies = {}
        for peer, (table, key, columns) in RIDE_TABLES.items():
            result = self._clients[peer].execute_query(
                f"SELECT {columns} FROM {table} WHERE {key} = :id", {"id": ride_id}
            )
            for row in result.rows:
                copies[peer] = dict(zip(result.columns, row, strict=True))
        return copies
