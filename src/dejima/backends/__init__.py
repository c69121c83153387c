"""One back end for each kind of database. `connect.py` selects it."""
