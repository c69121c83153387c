"""Emulates a PostgreSQL session for a member whose database is SQLite."""
