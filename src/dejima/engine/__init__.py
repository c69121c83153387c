"""The meaning of steps, views and putbacks, for every kind of database."""
