"""Schedules the transactions that contend for the same rows."""
