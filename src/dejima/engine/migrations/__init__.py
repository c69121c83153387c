"""Checks and records changes of a member's schema and of its set of managed tables."""
