import django
from django.apps import apps
from django.db import IntegrityError, transaction
from django.db.models import F

django.setup()
Ride, Receipt = apps.get_model("rides.Ride"), apps.get_model("rides.Receipt")


@transaction.atomic
def book_ride(surcharge):
    ride, _ = Ride.objects.select_for_update().get_or_create(fare=20)
    Ride.objects.filter(id__in=[ride.id]).update(fare=F("fare") + surcharge)
    Receipt.objects.bulk_create([Receipt(ride=ride, details={"surcharge": surcharge})])


book_ride(5)
try:
    book_ride(5000)
except IntegrityError as error:
    print(error)
