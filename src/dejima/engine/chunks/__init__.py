"""Runs and encodes large transactions in chunks."""
