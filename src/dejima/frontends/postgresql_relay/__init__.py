"""Relays the messages of a SQL client to its own backend on the member's PostgreSQL server."""
