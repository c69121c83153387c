"""Scans, compares and transfers whole copies of tables."""
