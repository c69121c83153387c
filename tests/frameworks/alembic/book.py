import os

import sqlalchemy as sa
from sqlalchemy.ext.automap import automap_base
from sqlalchemy.orm import Session

engine = sa.create_engine(sa.make_url(os.environ["DATABASE_URL"]).set(drivername="postgresql+psycopg"))
base = automap_base()
base.prepare(autoload_with=engine)
Ride, Receipt = base.classes.rides, base.classes.receipts


def book_ride(surcharge):
    with Session(engine) as session, session.begin():
        session.add(Ride(fare=20))
        ride = session.scalars(sa.select(Ride).filter_by(fare=20).with_for_update()).one()
        ride.fare += surcharge
        session.add(Receipt(ride_id=ride.id, method="card"))


book_ride(5)
try:
    book_ride(5000)
except sa.exc.IntegrityError as error:
    print(error)
