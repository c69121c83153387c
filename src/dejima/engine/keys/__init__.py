"""Follows a shared row through an update of its key."""
