"""The demo's client: books and completes rides, prints each outcome and checks the final state."""

import itertools
import time
from collections import Counter
from collections.abc import Callable, Container, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

from rich.console import Console
from rich.markup import escape

from dejima.client import Client, ClientError, OverloadedError, PendingError, RejectedError, UnavailableError

FIRST_RIDE_ID = 1001
RIDERS = ("Ada", "Bao", "Chidi", "Dalia", "Emre", "Farah", "Goran")
ABSENCE_CODES = ("connection_failed", "draining", "not_ready", "peer_unreachable")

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


@dataclass(eq=False)
class Write:
    peer: str
    sql: str
    ride: Ride
    action: str
    idempotency_key: str | None = None
    """Set once its outcome has been unknown."""


class BookingScenario:
    def __init__(self, clients: Mapping[str, Client], console: Console) -> None:
        self.outcomes: Counter[str] = Counter()
        self.unfinished_writes: list[Write] = []
        """Those that are pending or have timed out, and the completions that an absent member has delayed."""
        self._clients = clients
        self._console = console
        self._expected_members: dict[int, set[str]] = {}
        self._referral_count = 0
        self._absent_members: set[str] = set()

    def generate_steps(self) -> Iterator[Callable[[], None]]:
        """Yield an endless series of functions, each of which books a ride or completes rides."""
        identities = zip(itertools.count(FIRST_RIDE_ID), itertools.cycle(RIDERS))
        for offset in itertools.cycle(range(3)):
            direct = Ride(*next(identities), 1 + offset, "red", "red")
            referred = Ride(*next(identities), 21 + offset, "red", "blue")
            out_of_service = Ride(*next(identities), 13, "red", "red")
            conflicting = Ride(*next(identities), referred.vehicle_id, "blue", "blue")
            yield from (
                partial(self._book_ride, each) for each in (direct, referred, out_of_service, conflicting)
            )
            yield partial(self._complete_rides, referred, conflicting)  # At most one of them was booked.
            yield partial(self._complete_rides, direct)

    def recover_members(self) -> None:
        """Report each member that is back, and repeat the unfinished writes that need no absent one."""
        for member in sorted(self._absent_members):
            with suppress(ClientError):
                self._clients[member].execute_query("SELECT 1")
                self._absent_members.remove(member)
                self._console.print(f"[bold]{member}[/] is [green]back[/]")
        for write in self.unfinished_writes.copy():
            if self._absent_members.isdisjoint(write.ride.get_members()):
                self.unfinished_writes.remove(write)
                self._run_write(write)

    def find_violations(self, clients: Mapping[str, Client]) -> Iterator[str]:
        """Compare the members' base tables with the outcomes of this scenario's transactions."""
        for ride_id, expected in self._expected_members.items():
            if (actual := set(_read_copies(clients, ride_id))) != expected:
                yield f"ride {ride_id} is stored at {sorted(actual)}, expected {sorted(expected)}"
        [[total]] = clients["red_cabs"].execute_query("SELECT sum(total) FROM referral_count").rows
        if (total or 0) != self._referral_count:
            yield f"red_cabs counted {total} referrals, expected {self._referral_count}"

    def _book_ride(self, ride: Ride) -> None:
        self._expected_members[ride.ride_id] = set()
        self._run_write(Write("app", BOOKING_SQL, ride, f"books vehicle {ride.vehicle_id} for {ride.rider}"))

    def _complete_rides(self, *rides: Ride) -> None:
        for ride in rides:
            self._run_write(Write(*COMPLETIONS[ride.operator], ride, f"completes ride {ride.ride_id}"))

    def _run_write(self, write: Write) -> None:
        """Run `write`, and print its outcome. A completion needs a committed booking."""
        ride, is_booking = write.ride, write.sql is BOOKING_SQL
        if not (is_booking or self._expected_members[ride.ride_id]):
            if any(other.ride is ride for other in self.unfinished_writes):
                self.unfinished_writes.append(write)
            return
        start_time, label = time.monotonic(), f"[bold]{write.peer}[/] {write.action}"
        try:
            self._clients[write.peer].execute_statement(
                write.sql, ride._asdict(), expected_row_count=1, idempotency_key=write.idempotency_key
            )
        except RejectedError as error:
            self.outcomes["rejected"] += 1
            self._console.print(f"{label}: [red]rejected[/] by {error.peer}: {error.message}")
        except PendingError as error:
            write.idempotency_key = error.idempotency_key
            self.unfinished_writes.append(write)
            self._console.print(f"{label}: [yellow]pending[/], and will be repeated with the same key")
        except OverloadedError:  # No member is absent, but the machine is slow.
            self.unfinished_writes.append(write)
        except UnavailableError as error:
            self.outcomes["unavailable"] += 1
            self.unfinished_writes += [] if is_booking else [write]
            if error.code in ABSENCE_CODES:
                self._absent_members.add(error.peer or write.peer)
            self._console.print(f"{label}: [yellow]unavailable[/]: {escape(error.message)}")
        else:
            self.outcomes["committed"] += 1
            self._expected_members[ride.ride_id] = ride.get_members()
            self._referral_count += not is_booking and ride.seller != ride.operator
            self._print_commit(label, ride, time.monotonic() - start_time)

    def _print_commit(self, label: str, ride: Ride, seconds: float) -> None:
        """Print how each member stores `ride`."""
        cycle = ", around the cycle dispatcher - red_cabs - blue_taxis" * (ride.seller != ride.operator)
        self._console.print(f"{label}: [green]committed[/] in {1000 * seconds:.0f} ms{cycle}")
        with suppress(UnavailableError, OverloadedError):
            for member, row in _read_copies(self._clients, ride.ride_id, ride.get_members()).items():
                values = ", ".join(f"{column}={value!r}" for column, value in row.items())
                self._console.print(
                    f"    {member:<11} {RIDE_TABLES[member][0]}({values})", style="dim", markup=False
                )


def _read_copies(
    clients: Mapping[str, Client], ride_id: int, peers: Container[str] = RIDE_TABLES
) -> dict[str, dict[str, Any]]:
    copies = {}
    for peer, (table, key, columns) in RIDE_TABLES.items():
        if peer in peers:
            sql = f"SELECT {columns} FROM {table} WHERE {key} = :id"
            result = clients[peer].execute_query(sql, {"id": ride_id})
            for row in result.rows:
                copies[peer] = dict(zip(result.columns, row, strict=True))
    return copies
