"""The PostgreSQL wire protocol, in front of either kind of database."""
