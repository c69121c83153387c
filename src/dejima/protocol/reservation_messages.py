"""The messages with which sessions of several members take turns at a row. See `Reservations`."""

from msgspec import Struct


class _Message(Struct, array_like=True, forbid_unknown_fields=True, gc=False):
    pass


class ReservationRequest(_Message, tag=80):
    queue_id: int
    request_id: int


class ReservationGrant(_Message, tag=81):
    queue_id: int
    request_id: int
    is_contended: bool
    """The request has waited for another peer."""


class ReservationEnd(_Message, tag=82):
    queue_id: int
    request_id: int


class ReservationNotice(_Message, tag=83):
    """Attempt `number` of the sender writes a row for which sessions queue at `host`."""

    number: int
    host: str
    queue_id: int


ReservationMessage = ReservationRequest | ReservationGrant | ReservationEnd | ReservationNotice
