"""Usage: book_with_django.py SQL_URL. Books cabs 1 and 2, and fails to book cab 3."""

import sys
from datetime import UTC, datetime
from decimal import Decimal
from urllib.parse import urlsplit

import django
import pymysql
import pytest
from django.conf import settings
from django.core.management import call_command
from django.db import DatabaseError, IntegrityError, models, transaction

pymysql.install_as_MySQLdb()
url = urlsplit(sys.argv[1])
login = {"HOST": url.hostname, "PORT": url.port, "USER": url.username, "PASSWORD": url.password}
settings.configure(
    DATABASES={"default": {"ENGINE": "django.db.backends.mysql", "NAME": url.path[1:], **login}}
)
django.setup()


class Cab(models.Model):
    status = models.CharField(max_length=10, default="free")
    plate = models.CharField(max_length=10, unique=True)

    class Meta:
        app_label, db_table = "fleet", "cab"


class Ride(models.Model):
    cab = models.ForeignKey(Cab, models.CASCADE)
    fare = models.DecimalField(max_digits=8, decimal_places=2)
    start_time = models.DateTimeField()
    note = models.TextField()
    photo = models.BinaryField()

    class Meta:
        app_label, db_table = "fleet", "ride"


VALUES = {
    "fare": Decimal("12.50"),
    "start_time": datetime(2030, 3, 31, 1, 30, 0, 123, UTC),
    "note": "it's \\ 100% 🚕",
    "photo": b"\0\xff'",
}


@transaction.atomic
def book_cab(plate):
    cab = Cab.objects.select_for_update().get(plate__iexact=plate)
    cab.status = "booked"
    cab.save()
    with pytest.raises(IntegrityError), transaction.atomic():
        Cab.objects.create(plate=plate)
    return Ride.objects.create(cab=cab, **VALUES)


ride = book_cab("a")
assert Ride.objects.values(*VALUES).get(id=ride.id, note__contains="\\ 100%") == VALUES
book_cab("b")
with pytest.raises(DatabaseError, match="out of service"):
    book_cab("c")
assert Ride.objects.filter(cab__status="booked").update(fare=models.F("fare") + 1) == 2
assert Ride.objects.aggregate(total=models.Sum("fare")) == {"total": Decimal(27)}
cab, is_created = Cab.objects.get_or_create(plate="D")
Ride.objects.bulk_create([Ride(cab=cab, **VALUES) for _ in range(2)])
assert Ride.objects.filter(cab=cab).delete() == (2, {"fleet.Ride": 2})
assert is_created and cab.delete() == (1, {"fleet.Cab": 1})
with transaction.atomic():
    call_command("inspectdb", "ride")
